//! The change feed with one cursor for each shard, so that a reader recovers each shard by itself.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use crate::feed::{decode_checked, encode_checked};
use crate::limits::{MAX_RESULT_WINDOW, check_limit};
use crate::{
    ChangeQuery, Content, DocumentChange, DocumentKey, Error, ExportedVersion, FeedPosition, KeyRange, LogIndex,
    Result, ShardId, Token, VectorEncoding,
};

/// The most cursors of one request.
pub const MAX_SHARD_CURSORS: usize = 256;
/// The most keys of one request.
pub const MAX_READ_KEYS: usize = 10_000;
const MAX_ENCODED_LENGTH: usize = 256;
/// The first bytes of the encodings. That of a [`crate::FeedCursor`] is 1.
const CURSOR_FORMAT: u8 = 2;
const RANGE_FORMAT: u8 = 3;

fn encode_opaque(format: u8, value: &impl Serialize) -> String {
    encode_checked(postcard::to_stdvec(&(format, value)).expect("a cursor or a range has a known length"))
}

fn decode_opaque<T: DeserializeOwned>(format: u8, field: &str, text: &str) -> Result<T> {
    let decoded =
        decode_checked(text, MAX_ENCODED_LENGTH).and_then(|bytes| postcard::from_bytes::<(u8, T)>(&bytes).ok());
    decoded.filter(|(found, _)| *found == format).map(|(_, value)| value).ok_or_else(|| {
        Error::invalid_request(format!("`{field}` is \"{text:.64}\", which `shard_changes` did not return"))
    })
}

/// A reader's position in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCursor {
    /// Names the shard, and an entry that covers the views that the reader's changes came from.
    pub token: Token,
    /// The position.
    pub position: FeedPosition,
    /// The reader has the external versions of the deletions through this log index.
    pub deleted_versions_index: LogIndex,
    /// See [`ShardChangesRequest::hash_selection`].
    pub selection_hash: u32,
}

impl fmt::Display for ShardCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_opaque(CURSOR_FORMAT, self))
    }
}

impl FromStr for ShardCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        decode_opaque(CURSOR_FORMAT, "cursor", text)
    }
}

/// The documents that one shard can have, in a form that a collection with other shards can test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRange {
    /// The shard count with which a generation under `hash` routing began, or `None` under `tenant` routing.
    pub modulus: Option<std::num::NonZeroU32>,
    /// The routing keys.
    pub keys: KeyRange,
}

impl fmt::Display for ShardRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_opaque(RANGE_FORMAT, self))
    }
}

impl FromStr for ShardRange {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        decode_opaque(RANGE_FORMAT, "range", text)
    }
}

/// Where new cursors begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ShardStart {
    /// Before all documents that exist.
    Beginning,
    /// After all writes that are acknowledged.
    Now,
}

/// What a request reads of one shard.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardRead {
    /// The reader's position.
    pub cursor: ShardCursor,
    /// A later position that the shard must also have.
    pub token: Option<Token>,
    /// Unless it is empty, the documents that are read instead of the changes.
    pub keys: Vec<DocumentKey>,
    /// Whether the external versions of deleted documents follow the last change.
    pub include_deleted_versions: bool,
}

impl From<ShardCursor> for ShardRead {
    fn from(cursor: ShardCursor) -> Self {
        Self { cursor, token: None, keys: Vec::new(), include_deleted_versions: false }
    }
}

/// Asks for new cursors, or for a page of each of some shards.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardChangesRequest {
    /// Asks for a cursor of each shard, instead of `shards`.
    pub start: Option<ShardStart>,
    /// The reads.
    pub shards: Vec<ShardRead>,
    /// The tenant, or `None` for all.
    pub tenant: Option<String>,
    /// Whether the pages list [`compute_content_hash`] of each document, instead of changes.
    pub lists_hashes: bool,
    /// Limits the hashes to those of this range.
    pub range: Option<ShardRange>,
    /// The most changes or hashes of each page.
    pub limit: usize,
    /// The JSON form of vectors.
    pub vector_encoding: VectorEncoding,
    /// The deadline.
    pub timeout: Duration,
}

impl Default for ShardChangesRequest {
    fn default() -> Self {
        Self {
            start: None,
            shards: Vec::new(),
            tenant: None,
            lists_hashes: false,
            range: None,
            limit: 1000,
            vector_encoding: VectorEncoding::Array,
            timeout: Duration::from_secs(10),
        }
    }
}

impl ShardChangesRequest {
    /// Returns a hash of the fields that must be equal in all requests of one cursor.
    pub fn hash_selection(&self) -> u32 {
        let bytes = postcard::to_stdvec(&(&self.tenant, self.lists_hashes, self.range));
        xxh3_64(&bytes.expect("a selection has a known length")) as u32
    }

    /// Checks the request, as far as that does not depend on the collection.
    pub fn check(&self) -> Result<()> {
        check_limit("`limit`", self.limit, MAX_RESULT_WINDOW)?;
        check_limit("the length of `shards`", self.shards.len(), MAX_SHARD_CURSORS)?;
        let keys = || self.shards.iter().flat_map(|read| &read.keys);
        check_limit("the total length of `keys`", keys().count(), MAX_READ_KEYS)?;
        let selection_hash = self.hash_selection();
        let needs_changes = |read: &ShardRead| !read.keys.is_empty() || read.include_deleted_versions;
        let violations = [
            (self.limit == 0, "`limit` is 0, but it must be at least 1"),
            (self.start.is_some() != self.shards.is_empty(), "the request needs exactly one of `start` and `shards`"),
            (self.range.is_some() && !self.lists_hashes, "`range` requires `hashes`"),
            (
                self.lists_hashes && self.shards.iter().any(needs_changes),
                "`hashes` excludes `keys` and `include_deleted_versions`",
            ),
            (
                self.shards.iter().any(|read| read.cursor.selection_hash != selection_hash),
                "`tenant`, `hashes` or `range` differs from that of the request that has started a `cursor`",
            ),
            (
                keys().any(|key| self.tenant.as_ref().is_some_and(|tenant| *tenant != key.tenant)),
                "`keys` has a document of another tenant than `tenant`",
            ),
        ];
        violations
            .into_iter()
            .find(|(is_violated, _)| *is_violated)
            .map_or(Ok(()), |(_, it)| Err(Error::invalid_request(it)))
    }
}

/// The result for one shard.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardPage {
    /// The shard.
    pub shard: ShardId,
    /// Its documents. It is absent if the collection lacks the shard.
    pub range: Option<ShardRange>,
    /// The start of the next page. After an expiry for the reason `deletions` it skips those, and after any other `error` it
    /// is that of the request.
    pub cursor: ShardCursor,
    /// If false, the reader has every write that was acknowledged before the request, or all of its `keys`.
    pub has_more: bool,
    /// The current state of documents that have changed, or of the first `keys`.
    pub changes: Vec<DocumentChange>,
    /// The [`compute_content_hash`] of documents.
    pub hashes: Vec<(DocumentKey, u64)>,
    /// The external versions of the deletions that this page or an earlier one has passed.
    pub deleted_versions: Vec<ExportedVersion>,
    /// If the shard has been split, the cursors that replace `cursor`.
    pub children: Vec<ShardCursor>,
    /// Why the page is empty.
    pub error: Option<Error>,
}

impl ShardPage {
    /// Creates a page that makes no progress.
    pub fn new(cursor: ShardCursor, range: Option<ShardRange>) -> Self {
        Self {
            shard: cursor.token.shard,
            range,
            cursor,
            has_more: true,
            changes: Vec::new(),
            hashes: Vec::new(),
            deleted_versions: Vec::new(),
            children: Vec::new(),
            error: None,
        }
    }

    /// Returns about how much memory the page takes.
    pub fn estimate_byte_count(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.deleted_versions[..]) + count_item_bytes(&self.changes, &self.hashes)
    }
}

fn count_item_bytes(changes: &[DocumentChange], hashes: &[(DocumentKey, u64)]) -> usize {
    let key_bytes: usize = hashes.iter().map(|(key, _)| key.tenant.len() + key.id.len()).sum();
    changes.iter().map(DocumentChange::estimate_byte_count).sum::<usize>() + size_of_val(hashes) + key_bytes
}

/// What a replica reads for a [`ShardPage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PageQuery {
    /// Changes, without the deletions of documents that exist again.
    Changes(ChangeQuery),
    /// The hashes of the documents among some changes.
    Hashes(ChangeQuery),
    /// The first of these documents, with at most the `max_bytes` of the query, whose position stays.
    Keys(ChangeQuery, Vec<DocumentKey>),
}

/// The result of a [`PageQuery`].
#[derive(Debug, Serialize, Deserialize)]
pub struct PageReply {
    /// The changes, and the next position.
    pub changes: crate::ShardChanges,
    /// See [`ShardPage::hashes`].
    pub hashes: Vec<(DocumentKey, u64)>,
}

impl PageReply {
    /// Returns about how much memory the reply takes.
    pub fn estimate_byte_count(&self) -> usize {
        count_item_bytes(&self.changes.changes, &self.hashes)
    }
}

/// Returns a hash that is equal for equal contents in all collections.
pub fn compute_content_hash(content: &Content) -> u64 {
    xxh3_64(&postcard::to_stdvec(content).expect("a content has a known length"))
}
