//! Describes a shard's documents to other collections.

use std::num::NonZeroU32;

use raftsearch_model::{DocumentKey, ShardId, ShardRange};

use crate::{KeyLayout, ShardMap};

impl From<ShardRange> for KeyLayout {
    fn from(range: ShardRange) -> Self {
        range.modulus.map_or(Self::Tenant, |modulus| Self::Hash(modulus.get()))
    }
}

/// Returns whether the document with `key` is in `range`.
pub fn is_key_in_range(key: &DocumentKey, range: ShardRange) -> bool {
    let layout = KeyLayout::from(range);
    let routing_key = layout.compute_key(layout.compute_digest(&key.tenant), key.compute_hash());
    routing_key.is_some_and(|routing_key| (range.keys.first..=range.keys.last).contains(&routing_key))
}

impl ShardMap {
    /// Returns the documents that `shard` can have.
    pub fn describe_range(&self, shard: ShardId) -> ShardRange {
        let modulus = if let KeyLayout::Hash(modulus) = self.get_layout() { NonZeroU32::new(modulus) } else { None };
        ShardRange { modulus, keys: self.get_range(shard) }
    }

    /// Returns whether `shard` can have documents of `range`.
    pub fn may_overlap_range(&self, shard: ShardId, range: ShardRange) -> bool {
        KeyLayout::from(range).may_share_documents(range.keys, self.get_layout(), self.get_range(shard))
    }
}
