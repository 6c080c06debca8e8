//! Hashes that stored data depends on.

use raftsearch_model::DocumentKey;
use xxhash_rust::xxh3::xxh3_64;

use crate::segment::format::InlineString;

/// Returns the hash that identifies `term` in every dictionary.
#[inline]
pub(crate) fn hash_term(term: &str) -> u64 {
    xxh3_64(term.as_bytes())
}

/// Maps `hash` to `0..slot_count`, preserving the order of hashes.
#[inline]
pub(crate) fn get_home_slot(hash: u64, slot_count: usize) -> usize {
    ((u128::from(hash) * slot_count as u128) >> 64) as usize
}

/// Returns every slot of a linear-probing table once, from the home slot of `hash`.
#[inline]
pub(crate) fn probe_slots(hash: u64, slot_count: usize) -> impl Iterator<Item = usize> {
    let home = get_home_slot(hash, slot_count);
    (home..home + slot_count).map(move |slot| if slot < slot_count { slot } else { slot - slot_count })
}

/// A tenant's name with its hash. Lookups compare the name, so a collision never mixes tenants.
#[derive(Clone, Copy)]
pub(crate) struct HashedTenant<'a> {
    pub name: &'a str,
    pub inline_name: InlineString<16>,
    pub hash: u64,
}

impl<'a> HashedTenant<'a> {
    pub fn new(name: &'a str) -> Self {
        Self { name, inline_name: InlineString::new(name), hash: DocumentKey::hash_tenant(name) }
    }
}

/// A document's key with its hashes.
#[derive(Clone, Copy)]
pub(crate) struct HashedKey<'a> {
    pub tenant: HashedTenant<'a>,
    pub id: &'a str,
    pub hash: u64,
}

impl<'a> HashedKey<'a> {
    pub fn new(tenant: HashedTenant<'a>, id: &'a str) -> Self {
        Self { tenant, id, hash: DocumentKey::hash_id(tenant.hash, id) }
    }

    /// Returns a hash whose high bits depend on all bits of `hash`. A reindex and the change feed deliver keys in order of
    /// `hash`, so in a table that used its high bits they would form one cluster.
    #[inline]
    pub fn mix_hash(&self) -> u64 {
        self.hash.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

impl<'a> From<&'a DocumentKey> for HashedKey<'a> {
    fn from(key: &'a DocumentKey) -> Self {
        Self::new(HashedTenant::new(&key.tenant), &key.id)
    }
}

/// A slot of a hash table whose keys are stored elsewhere: 11 bits of the key's hash and a 21-bit index plus 1.
/// An empty slot is 0.
pub(crate) mod tagged_slot {
    const INDEX_MASK: u32 = (1 << 21) - 1;

    /// The low bits of a key's hash select its shard and the high bits its home slot, so the tag uses the middle ones.
    #[inline]
    pub fn encode(hash: u64, index: u32) -> u32 {
        hash as u32 & !INDEX_MASK | (index + 1)
    }

    /// Returns the index in `slot` if its tag is that of `hash`.
    #[inline]
    pub fn decode(slot: u32, hash: u64) -> Option<u32> {
        if (slot ^ hash as u32) & !INDEX_MASK == 0 { (slot & INDEX_MASK).checked_sub(1) } else { None }
    }
}
