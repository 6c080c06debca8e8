//! What a replica needs to know to open without the metadata group.

use anyhow::Context;
use bytes::Bytes;
use raftsearch_model::tagged::{decode_tagged, encode_tagged};
use raftsearch_model::{
    CollectionId, CollectionSettings, FormatError, FormatVersion, KeyRange, ShardId, SplitId, encode_with_extensions,
    split_version,
};
use raftsearch_routing::ShardEntry;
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

/// The end of a descriptor, by which a forced recovery rebuilds a generation that the metadata has lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DescriptorExtension {
    /// The collection's name. It is empty below version 3.
    pub name: String,
    /// The recovery epoch in which the generation began.
    pub first_epoch: u64,
    /// The shard's routing keys, from version 4 on.
    #[serde(default, with = "raftsearch_model::tagged")]
    pub range: Option<KeyRange>,
    /// The shard, its parent, and so on up to a founding shard. Only the child of a split of version 5 has it.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Vec::is_empty")]
    pub ancestry: Vec<(ShardId, ShardEntry)>,
}

impl DescriptorExtension {
    /// Returns how many shards the splits up to that of `descriptor` have added to its collection, each with two shard
    /// numbers. It is 0 for a split below version 5, whose replicas may run a release that knows no such count.
    pub(crate) fn count_added_shards(&self, descriptor: &ShardDescriptor) -> u32 {
        match self.get_split_id().is_absent() {
            true => 0,
            false => descriptor.shard.saturating_sub(descriptor.settings.shards) / 2 + 1,
        }
    }

    /// Returns the split that has created the shard.
    pub fn get_split_id(&self) -> SplitId {
        self.ancestry.first().map(|(_, entry)| entry.split_id).unwrap_or_default()
    }
}

impl ShardDescriptor {
    /// Returns a descriptor without an extension.
    pub fn encode(&self) -> Bytes {
        self.encode_extended(&())
    }

    /// Returns the descriptor of the shard's Raft group. `extension` is a [`DescriptorExtension`].
    pub fn encode_extended(&self, extension: &impl Serialize) -> Bytes {
        match self.initial_version >= FormatVersion::V4 {
            true => encode_tagged(&[self.initial_version.into()], &(self, extension)).into(),
            false => encode_with_extensions(self.initial_version, self, &(), extension).into(),
        }
    }

    /// Decodes a descriptor, and ignores its extension.
    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        Ok(Self::decode_extended(bytes).context("cannot decode the shard descriptor")?.0)
    }

    /// Decodes a descriptor. A missing extension has its default value.
    pub fn decode_extended(bytes: &[u8]) -> Result<(Self, DescriptorExtension), FormatError> {
        let (initial_version, body) = split_version(bytes)?;
        let (descriptor, extension): (Self, Option<_>) = if initial_version >= FormatVersion::V4 {
            decode_tagged(body)?
        } else {
            let (descriptor, remainder) = postcard::take_from_bytes(body).map_err(FormatError::Malformed)?;
            (descriptor, postcard::from_bytes(remainder).ok())
        };
        Ok((Self { initial_version, ..descriptor }, extension.unwrap_or_default()))
    }
}
