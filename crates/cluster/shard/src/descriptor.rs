//! What a replica needs to know to open without the metadata group.

use bytes::Bytes;
use raftsearch_model::{CollectionId, CollectionSettings, ShardId};
use serde::{Deserialize, Serialize};

use crate::versioned::{decode_versioned, encode_versioned};

/// The immutable identity and settings of a shard. All of its replicas have the same one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    /// The collection's unique id.
    pub collection: CollectionId,
    /// The shard's number.
    pub shard: ShardId,
    /// The collection's settings.
    pub settings: CollectionSettings,
}

impl ShardDescriptor {
    /// Returns the descriptor of the shard's Raft group.
    pub fn encode(&self) -> Bytes {
        encode_versioned(self)
    }

    /// Decodes the result of [`ShardDescriptor::encode`].
    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        decode_versioned("shard descriptor", bytes)
    }
}
