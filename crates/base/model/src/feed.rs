//! The change feed: its positions, changes and cursor.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_SHARD_IDS;
use crate::{
    CollectionId, Document, DocumentKey, Error, ErrorReason, Filter, HiddenFields, LogIndex, Position, ShardId,
    SplitId, VectorEncoding,
};

const CURSOR_FORMAT: u8 = 1;

/// The sort key of a change within its shard: its version, and the hash of its document's key.
pub type ChangeOrder = (LogIndex, u64);

/// How much of one shard's changes a reader has received. It is valid on every replica. The default value precedes all
/// documents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPosition {
    /// The reader has all changes of earlier versions.
    pub version: LogIndex,
    /// If it has only some changes of `version`, the highest key hash among them.
    pub key_hash: Option<u64>,
    /// The log index at which the reader began, or 0 once `version` has passed it. It needs no earlier deletion.
    pub start: LogIndex,
}

impl FeedPosition {
    /// Returns the position that follows all changes through `version`.
    pub fn after_version(version: LogIndex) -> Self {
        Self { version, ..Self::default() }
    }

    /// Returns the order of the last change that the reader has.
    pub fn get_order(&self) -> ChangeOrder {
        (self.version, self.key_hash.unwrap_or(u64::MAX))
    }

    /// Returns whether the reader may lack a change through `index`.
    pub fn is_behind(&self, index: LogIndex) -> bool {
        self.get_order() < Self::after_version(index).get_order()
    }

    /// Returns the log index that a replica must have applied to continue from this position.
    pub fn get_minimum_index(&self) -> LogIndex {
        self.version.max(self.start)
    }
}

/// The latest change of one document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DocumentChange {
    /// A put or a patch left this document.
    Written(Document),
    /// The document was deleted.
    Deleted {
        /// The document.
        key: DocumentKey,
        /// The log index of the deletion.
        version: LogIndex,
    },
}

impl DocumentChange {
    /// Returns the document's key.
    pub fn get_key(&self) -> &DocumentKey {
        match self {
            Self::Written(Document { key, .. }) | Self::Deleted { key, .. } => key,
        }
    }

    /// Returns the log index of the change.
    pub fn get_version(&self) -> LogIndex {
        match self {
            Self::Written(Document { version, .. }) | Self::Deleted { version, .. } => *version,
        }
    }

    /// Returns about how much memory the change takes.
    pub fn estimate_byte_count(&self) -> usize {
        match self {
            Self::Written(document) => document.estimate_byte_count(),
            Self::Deleted { key, .. } => size_of::<Self>() + key.tenant.len() + key.id.len(),
        }
    }
}

/// Selects the next changes of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeQuery {
    /// The reader's position.
    pub after: FeedPosition,
    /// The tenant, or `None` for all.
    pub tenant: Option<String>,
    /// What written documents must match, with its times resolved.
    pub filter: Option<Filter>,
    /// The most changes to return, from 1.
    pub limit: usize,
    /// The most bytes of changes to return, as [`DocumentChange::estimate_byte_count`] counts them.
    pub max_bytes: usize,
    /// Whether the first change is returned even if it exceeds `max_bytes`.
    pub requires_progress: bool,
    /// Whether documents carry their vectors.
    pub include_vector: bool,
    /// Whether deletions are returned. Without them a position expires only by a forced recovery.
    pub include_deletions: bool,
}

/// The result of a [`ChangeQuery`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardChanges {
    /// The changes, by ascending [`ChangeOrder`].
    pub changes: Vec<DocumentChange>,
    /// The position after them.
    pub next: FeedPosition,
    /// Whether the replica has no further change. `next.version` is then its applied index.
    pub is_complete: bool,
}

/// Why a [`FeedPosition`] cannot be continued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FeedExpiry {
    /// A deletion that the reader lacks has left the retention.
    #[error("deletions that it has not returned are no longer retained")]
    Retention,
    /// A purge has erased the key of a deletion that the reader lacks.
    #[error("a purge has erased the ids of deletions that it has not returned")]
    Purge,
    /// A forced recovery may have lost changes that the reader has.
    #[error("a forced recovery may have lost changes that it has returned")]
    Recovery,
}

impl FeedExpiry {
    /// Returns the reason of the error.
    pub fn get_reason(self) -> ErrorReason {
        if self == Self::Recovery { ErrorReason::LostHistory } else { ErrorReason::Deletions }
    }
}

/// Identifies a shard's log up to an index, at cluster version 3. The default value stands for an unknown log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryHash([u8; 3]);

impl HistoryHash {
    /// Truncates `hash`, because a cursor has one for each shard.
    pub fn new(hash: u64) -> Self {
        let [first, second, third, ..] = hash.to_le_bytes();
        Self([first.max(1), second, third])
    }

    /// Returns whether both hashes are known and differ.
    pub fn contradicts(self, other: Self) -> bool {
        self != other && ![self, other].contains(&Self::default())
    }
}

/// What a cursor of cluster version 3 has instead of one of [`FeedCursor::last_entries`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedHistory {
    /// The view's log index minus [`FeedPosition::get_minimum_index`].
    pub index_offset: LogIndex,
    /// The hash at the view's log index.
    pub hash: HistoryHash,
}

/// A reader's position in all shards of a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// The collection's unique id.
    pub collection: CollectionId,
    /// The Raft group of its shard 0.
    pub first_group: u64,
    /// The tenant that the positions are valid for, or `None` for all.
    pub tenant: Option<String>,
    /// The shard that the next page asks first, so that none is starved.
    pub next_shard: ShardId,
    /// A hash of the ids of the splits that decide which of `positions` cover the tenant. Its encoding is in `next_shard`.
    #[serde(skip)]
    pub split_digest: SplitId,
    /// The position in each shard.
    pub positions: Vec<FeedPosition>,
    /// For each shard that was read, an entry that covers the views that its changes came from. The position itself would
    /// not do, because a later write may have superseded a change before it.
    #[serde(skip)]
    pub last_entries: Vec<Option<Position>>,
    /// It is empty unless `last_entries` is.
    #[serde(skip)]
    pub version_3_hashes: Vec<FeedHistory>,
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let packed = Self { next_shard: self.split_digest.pack(self.next_shard), ..self.clone() };
        let mut bytes = postcard::to_stdvec(&(CURSOR_FORMAT, packed)).map_err(|_| fmt::Error)?;
        let mut records = self.version_3_hashes.clone();
        if !self.last_entries.is_empty() {
            // One record more than there are shards tells these from hashes.
            let entries = self.last_entries.iter().zip(&self.positions).map(encode_last_entry);
            records = entries.chain([FeedHistory::default()]).collect();
        }
        if !records.is_empty() {
            bytes = postcard::to_extend(&records, bytes).map_err(|_| fmt::Error)?;
        }
        formatter.write_str(&encode_checked(bytes))
    }
}

impl FromStr for FeedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        decode_cursor(text).ok_or_else(|| {
            Error::invalid_request(format!("`cursor` is \"{text:.64}\", which no page of changes returned"))
        })
    }
}

fn decode_cursor(text: &str) -> Option<FeedCursor> {
    const MAX_CURSOR_BYTES: usize = 1024 + 64 * MAX_SHARD_IDS;
    let body = decode_checked(text, MAX_CURSOR_BYTES)?;
    let ((format, mut cursor), remainder) = postcard::take_from_bytes::<(u8, FeedCursor)>(&body).ok()?;
    (cursor.next_shard, cursor.split_digest) = SplitId::unpack(cursor.next_shard);
    let records: Vec<FeedHistory> =
        if remainder.is_empty() { Vec::new() } else { postcard::from_bytes(remainder).ok()? };
    match records.len() > cursor.positions.len() {
        true => cursor.last_entries = records.iter().zip(&cursor.positions).map(decode_last_entry).collect(),
        false => cursor.version_3_hashes = records,
    }
    (format == CURSOR_FORMAT).then_some(cursor)
}

/// Returns `bytes` and their checksum in base64.
pub(crate) fn encode_checked(mut bytes: Vec<u8>) -> String {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

/// Decodes a result of [`encode_checked`] whose length is at most `max_length`.
pub(crate) fn decode_checked(text: &str, max_length: usize) -> Option<Vec<u8>> {
    let bytes = URL_SAFE_NO_PAD.decode(Some(text).filter(|text| text.len() <= max_length)?).ok()?;
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then(|| body.to_vec())
}

/// Packs a last entry into a record of version 3, because the Rust client of release 0.3.0 decodes and re-encodes cursors.
/// Its index is close to the position's, so the record has their difference, in zigzag encoding and plus 1.
fn encode_last_entry((entry, position): (&Option<Position>, &FeedPosition)) -> FeedHistory {
    let Some(entry) = entry else { return FeedHistory::default() };
    let offset = entry.index.abs_diff(position.version) << 1 | u64::from(entry.index >= position.version);
    let [low_byte, other_bytes @ ..] = entry.leadership.to_le_bytes();
    FeedHistory { index_offset: offset << 8 | u64::from(low_byte), hash: HistoryHash(other_bytes) }
}

fn decode_last_entry((record, position): (&FeedHistory, &FeedPosition)) -> Option<Position> {
    let (offset, HistoryHash([second, third, fourth])) = (record.index_offset >> 8, record.hash);
    let index = match offset % 2 {
        0 => position.version.wrapping_sub(offset / 2),
        _ => position.version.wrapping_add(offset / 2),
    };
    (offset > 0)
        .then(|| Position { index, leadership: u32::from_le_bytes([record.index_offset as u8, second, third, fourth]) })
}

/// Where a page of changes begins.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum FeedStart {
    /// Before all documents that exist.
    #[default]
    Beginning,
    /// After all writes that are acknowledged.
    Now,
    /// After an earlier page.
    Cursor(FeedCursor),
}

/// Asks for a page of a collection's changes.
#[derive(Clone, Debug, PartialEq)]
pub struct ChangesRequest {
    /// Where the page begins.
    pub start: FeedStart,
    /// The tenant, or `None` for all.
    pub tenant: Option<String>,
    /// What written documents must match. The server sets it to the API key's filter, and a client does not send it.
    pub filter: Option<Filter>,
    /// What is removed from documents. The server sets it like `filter`.
    pub hidden_fields: HiddenFields,
    /// The most changes of the page.
    pub limit: usize,
    /// Whether documents carry their vectors.
    pub include_vector: bool,
    /// The JSON form of those vectors.
    pub vector_encoding: VectorEncoding,
    /// Whether deletions are returned.
    pub include_deletions: bool,
    /// The deadline.
    pub timeout: Duration,
}

impl Default for ChangesRequest {
    fn default() -> Self {
        Self {
            start: FeedStart::Beginning,
            tenant: None,
            filter: None,
            hidden_fields: HiddenFields::default(),
            limit: 1000,
            include_vector: false,
            vector_encoding: VectorEncoding::Array,
            include_deletions: true,
            timeout: Duration::from_secs(10),
        }
    }
}

/// A page of a collection's changes.
#[derive(Clone, Debug, PartialEq)]
pub struct ChangesPage {
    /// The changes. Those of one document have ascending versions, within and across pages.
    pub changes: Vec<DocumentChange>,
    /// The start of the next page.
    pub cursor: FeedCursor,
    /// If false, the reader has every write that was acknowledged before the request.
    pub has_more: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_keeps_its_last_entries() {
        let entries = [(0, 0), (99, 1), (100, 0), (100, u32::MAX), (1 << 51, 256)];
        let entries = entries.map(|(index, leadership)| Some(Position { index, leadership }));
        let cursor = FeedCursor {
            collection: 1,
            first_group: 2,
            tenant: None,
            next_shard: 3,
            split_digest: SplitId::from_random(u64::MAX),
            positions: vec![FeedPosition::after_version(100); 6],
            last_entries: entries.into_iter().chain([None]).collect(),
            version_3_hashes: Vec::new(),
        };
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
    }
}
