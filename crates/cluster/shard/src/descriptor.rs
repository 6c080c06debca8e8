//! What a replica needs to know to open without the metadata group.

use anyhow::Context;
use bytes::Bytes;
use raftsearch_model::{CollectionId, CollectionSettings, FormatVersion, ShardId, decode_versioned, encode_versioned};
use serde::{Deserialize, Serialize};

/// The immutable identity and settings of a shard. All of its replicas have the same one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    /// The collection's unique id.
    pub collection: CollectionId,
    /// The shard's number.
    pub shard: ShardId,
    /// The collection's settings.
    pub settings: CollectionSettings,
    /// The shard's format version before its first entry, and that of the descriptor's encoding.
    #[serde(skip)]
    pub initial_version: FormatVersion,
}

impl ShardDescriptor {
    /// Returns the descriptor of the shard's Raft group.
    pub fn encode(&self) -> Bytes {
        encode_versioned(self.initial_version, self).into()
    }

    /// Decodes the result of [`ShardDescriptor::encode`].
    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        let (initial_version, descriptor) = decode_versioned(bytes).context("cannot decode the shard descriptor")?;
        Ok(Self { initial_version, ..descriptor })
    }
}
