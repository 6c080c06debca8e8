//! The keys by which documents are assigned to shards. The crate `routing` computes them.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CollectionSettings, Error, FormatVersion, Result, ShardId};

/// The random id of a split. The numbers of its children can repeat after a rollback or a forced recovery, but this does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SplitId(u32);

impl SplitId {
    /// Tokens and cursors have an id above these bits of a shard number, because clients of release 0.4.0 decode both.
    const SHARD_BITS: u32 = crate::limits::MAX_SHARD_IDS.ilog2();
    const BITS: u32 = u32::BITS - Self::SHARD_BITS;

    /// Creates the id of a new split. It is never the default value.
    pub fn from_random(random: u64) -> Self {
        Self((random % ((1 << Self::BITS) - 1)) as u32 + 1)
    }

    /// Returns whether this is the default value, which founding shards and splits below format version 5 have.
    pub fn is_absent(&self) -> bool {
        self.0 == 0
    }

    /// Returns one number for `shard` and the id. It is `shard` itself if the id is absent.
    pub fn pack(self, shard: ShardId) -> u32 {
        self.0 << Self::SHARD_BITS | shard
    }

    /// Reverses [`Self::pack`].
    pub(crate) fn unpack(number: u32) -> (ShardId, Self) {
        (number % (1 << Self::SHARD_BITS), Self(number >> Self::SHARD_BITS))
    }
}

/// How a collection assigns documents to shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Routing {
    /// Each tenant's documents are hashed over all shards.
    #[default]
    Hash,
    /// Shards own ranges of tenants, and a tenant lies in as few shards as it fills.
    Tenant,
}

impl Routing {
    /// Returns whether this is the default, which a request to an earlier release must omit.
    pub fn is_hash(&self) -> bool {
        *self == Self::Hash
    }

    /// Checks that a collection with the setting `multi_tenant` can have this routing at `cluster_version`.
    pub fn check(self, multi_tenant: bool, cluster_version: FormatVersion) -> Result<()> {
        match self {
            Self::Hash => Ok(()),
            Self::Tenant if multi_tenant => cluster_version.check_feature(FormatVersion::V4, "`routing` \"tenant\""),
            Self::Tenant => Err(Error::invalid_request("`routing` is \"tenant\", but `multi_tenant` is false")),
        }
    }
}

impl CollectionSettings {
    /// The default of `max_shard_documents` under [`Routing::Tenant`].
    pub const DEFAULT_MAX_SHARD_DOCUMENTS: u32 = 1_100_000;

    /// Returns the document count above which a shard is split, if there is one.
    pub fn resolve_max_shard_documents(&self) -> Option<u32> {
        self.max_shard_documents.or((self.routing == Routing::Tenant).then_some(Self::DEFAULT_MAX_SHARD_DOCUMENTS))
    }

    /// Checks that a cluster at `cluster_version` can store `max_shard_documents`.
    pub fn check_max_shard_documents(&self, cluster_version: FormatVersion) -> Result<()> {
        self.max_shard_documents
            .map_or(Ok(()), |_| cluster_version.check_feature(FormatVersion::V4, "`max_shard_documents`"))
    }
}

impl fmt::Display for Routing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Routing {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// A position in the order by which a collection's documents are divided among its shards, as 32 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String)]
pub struct RoutingKey(pub u128);

impl RoutingKey {
    /// Creates a key from its high and its low half.
    #[inline]
    pub fn new(prefix: u64, suffix: u64) -> Self {
        Self(u128::from(prefix) << 64 | u128::from(suffix))
    }

    /// Returns the arguments of [`Self::new`].
    #[inline]
    pub fn get_halves(self) -> (u64, u64) {
        ((self.0 >> 64) as u64, self.0 as u64)
    }
}

impl fmt::Display for RoutingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl fmt::Debug for RoutingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl From<RoutingKey> for String {
    fn from(key: RoutingKey) -> Self {
        key.to_string()
    }
}

impl TryFrom<String> for RoutingKey {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_valid = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let key = u128::from_str_radix(&text, 16).ok().filter(|_| is_valid);
        key.map(Self).ok_or_else(|| format!("the routing key \"{text:.64}\" does not consist of 32 hexadecimal digits"))
    }
}

/// The routing keys from `first` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct KeyRange {
    /// The lowest key.
    pub first: RoutingKey,
    /// The highest key.
    pub last: RoutingKey,
}

impl KeyRange {
    /// Creates the range of all keys with `prefix`.
    pub fn from_prefix(prefix: u64) -> Self {
        Self { first: RoutingKey::new(prefix, 0), last: RoutingKey::new(prefix, u64::MAX) }
    }

    /// Returns whether `key` is in the range.
    pub fn contains(self, key: RoutingKey) -> bool {
        (self.first..=self.last).contains(&key)
    }

    /// Returns the keys that are also in `other`, if there are any.
    pub fn intersect(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }
}

/// The result of the split of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SplitResult {
    /// The two new shards. The first has the lower routing keys.
    pub shards: Vec<u32>,
}
