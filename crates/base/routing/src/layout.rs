//! Computes routing keys.

use raftsearch_model::{CollectionSettings, KeyRange, Routing, RoutingKey, compute_tenant_digest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Selects the prefix of a document's routing key. The suffix is always a hash of the tenant and the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyLayout {
    /// The prefix is the document's key hash modulo this number, which is the first shard count.
    Hash(u32),
    /// The prefix is the tenant's digest.
    Tenant,
}

impl KeyLayout {
    /// Returns the layout of a new generation with `settings`.
    pub fn from_settings(settings: &CollectionSettings) -> Self {
        match settings.routing {
            Routing::Hash => Self::Hash(settings.shards),
            Routing::Tenant => Self::Tenant,
        }
    }

    /// Returns the range of all routing keys.
    pub fn get_full_range(self) -> KeyRange {
        let last_prefix = match self {
            Self::Hash(modulus) => u64::from(modulus).wrapping_sub(1),
            Self::Tenant => u64::MAX,
        };
        KeyRange { first: RoutingKey(0), ..KeyRange::from_prefix(last_prefix) }
    }

    /// Returns the routing keys that the documents of `tenant` can have.
    pub fn compute_tenant_range(self, tenant: &str) -> KeyRange {
        self.compute_digest(tenant).map_or(self.get_full_range(), KeyRange::from_prefix)
    }

    /// Returns the digest of `tenant`, if [`Self::compute_key`] needs it.
    pub(crate) fn compute_digest(self, tenant: &str) -> Option<u64> {
        (self == Self::Tenant).then(|| compute_tenant_digest(tenant))
    }

    /// Returns the routing key of the document with `key_hash`, or `None` if that depends on a missing `tenant_digest`.
    #[inline]
    pub fn compute_key(self, tenant_digest: Option<u64>, key_hash: u64) -> Option<RoutingKey> {
        let prefix = match self {
            Self::Hash(modulus) => key_hash % u64::from(modulus),
            Self::Tenant => tenant_digest?,
        };
        // A shard's hash tables use the bits of `key_hash`. If a range fixed its high bits, all keys would collide there.
        Some(RoutingKey::new(prefix, xxh3_64(&key_hash.to_le_bytes())))
    }

    /// Returns whether a document in `range` of this layout can be in `other_range` of `other`.
    pub(crate) fn may_share_documents(self, range: KeyRange, other: Self, other_range: KeyRange) -> bool {
        if self == other {
            return range.intersect(other_range).is_some();
        }
        let get_only_prefix =
            |KeyRange { first, last }| Some(first.get_halves().0).filter(|it| *it == last.get_halves().0);
        match (self, other, get_only_prefix(range).zip(get_only_prefix(other_range))) {
            (Self::Hash(modulus), Self::Hash(other_modulus), Some((prefix, other_prefix))) => {
                let divisor = u64::from(compute_greatest_common_divisor(modulus, other_modulus));
                prefix % divisor == other_prefix % divisor
            }
            _ => true,
        }
    }
}

fn compute_greatest_common_divisor(left: u32, right: u32) -> u32 {
    if right == 0 { left } else { compute_greatest_common_divisor(right, left % right) }
}
