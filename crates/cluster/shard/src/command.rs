//! The entries of a shard's log.
//!
//! ```text
//! format version u8 | kind u8 | clock id u64 | time u64 | key count u32 | sorted key hashes u64 | body
//! ```
//!
//! The header has fixed offsets, so the leader stamps an entry and hit validation tests it without decoding documents.
//! From version 4 on, a keyed write ends with the byte length of its origin as a u32, so that holds for its identity too.
//! From version 6 on, a role index may follow the body, which the highest bit of the kind announces.

use std::borrow::Borrow;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use raftsearch_model::{Change, DocumentKey, FormatVersion, LogIndex, NodeId, Operation};
use raftsearch_runtime::Runtime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{DeletedVersion, Fence, Import, SplitPlan, VersionOrigin, WriteOrigin};

const STAMP_OFFSET: usize = 2;
const KIND_OFFSET: usize = 1;
const ROLE_INDEX_FLAG: u8 = 0x80;
const HEADER_BYTES: usize = 22;
const WRITE_KIND: u8 = 0;
const DROP_KIND: u8 = 1;
const COMPACT_KIND: u8 = 2;
const PURGE_KIND: u8 = 3;
const SWITCH_FORMAT_KIND: u8 = 4;
const REWRITE_SEGMENT_KIND: u8 = 5;
const IMPORT_KIND: u8 = 32;
const SET_FENCE_KIND: u8 = 33;
const RAISE_VERSIONS_KIND: u8 = 34;
const ERASE_KEYS_KIND: u8 = 6;
const TRIM_DELETIONS_KIND: u8 = 7;
const SEAL_KIND: u8 = 8;
const SPLIT_KIND: u8 = 35;
const RELEASE_KIND: u8 = 36;

/// Identifies all attempts of one write, so that a coordinator may always retry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptId {
    /// The coordinator's node.
    pub node: NodeId,
    /// A random number that the coordinator draws at each start.
    pub session: u64,
    /// The write's number within the session.
    pub sequence: u64,
    /// The coordinator no longer waits for any write of this session to this shard with a lower sequence number.
    pub floor: u64,
}

/// A client's `Idempotency-Key`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Idempotency {
    /// The header's value.
    pub key: String,
    /// What the key stands for.
    pub scope: IdempotencyScope,
}

/// The operations that an [`Idempotency`] key stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdempotencyScope {
    /// The write to the document of the first operation.
    Document,
    /// All lines of a bulk request for this shard.
    Shard,
    /// The same key as [`IdempotencyScope::Shard`], in an entry that has only the first lines. The output of either
    /// entry is that of whichever was applied first.
    FirstPart {
        /// The [`compute_fingerprint`] of all lines.
        fingerprint: u64,
    },
    /// Lines that follow a [`IdempotencyScope::FirstPart`].
    LaterPart {
        /// The [`compute_fingerprint`] of all lines.
        fingerprint: u64,
        /// The number of lines before these.
        offset: u64,
    },
    /// Another write, whose output an entry without operations asks for. It needs version 3. See [`encode_lookup`].
    Lookup {
        /// The hash of that write's key and scope.
        scoped_key: [u8; 16],
        /// The fingerprint that the record must have, if any.
        fingerprint: Option<u64>,
        /// The hashes under which the same write of another caller is recorded.
        shared_keys: [Option<[u8; 16]>; 2],
    },
    /// A write whose leader has removed the operations that had a result. It needs version 4.
    Repetition {
        /// The hash of the write's original key and scope.
        scoped_key: [u8; 16],
        /// The fingerprint that the record must have, if any.
        fingerprint: Option<u64>,
        /// The hashes under which the same write of another caller is recorded.
        shared_keys: [Option<[u8; 16]>; 2],
    },
}

/// A change to a shard.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Applies operations in order. They share the entry's log index as their version.
    Write {
        /// The coordinator's deduplication id.
        attempt: AttemptId,
        /// The client's deduplication key.
        idempotency: Option<Idempotency>,
        /// Operations that fit the collection's settings.
        operations: Vec<Operation>,
    },
    /// Drops the shard. Every later write fails with `collection_not_found`.
    Drop,
    /// A [`Command::Drop`] that also removes the documents, because the shard remains to answer lookups. It needs version 4.
    DropDocuments,
    /// Seals the memtable and merges segments. It changes no document.
    Compact,
    /// A [`Command::Compact`] that merges as lazily as a full memtable would during bulk writes. It needs version 4.
    Seal,
    /// Rewrites every file that holds a deleted or superseded document. It changes no document.
    Purge,
    /// Switches the shard to a version above 1, as any entry of that version does.
    SwitchFormat(FormatVersion),
    /// Rewrites one segment of an earlier format version. It changes no document.
    RewriteSegment,
    /// Stores changes of the shards that a reindex replaces.
    Import(Import),
    /// Keeps the external versions of another collection's deletions. Unlike an import, it is fenced as a write is.
    RaiseVersions(Vec<DeletedVersion>),
    /// A [`Command::RaiseVersions`] of a restore job, which the end of that job fences. It needs version 5.
    RestoreVersions(Vec<DeletedVersion>, WriteOrigin),
    /// Stops or resumes the writes, or retires the shard.
    SetFence(Fence),
    /// Removes the older half of the change feed's deletions, and the external versions that are over an hour old. Only the
    /// release of version 2 commits it, and it has no effect from version 3 on.
    TrimDeletions,
    /// A [`Command::Purge`] that also erases the keys which the change feed retains of deleted documents.
    EraseKeys {
        /// The log index of the last deletion whose key is erased.
        last_version: LogIndex,
    },
    /// Retires the shard in favor of two children, unless it is fenced or dropped. It needs version 4.
    Split(Box<SplitPlan>),
    /// Removes the documents of a shard that has been split. It needs version 4.
    Release,
}

impl Command {
    /// Returns the log entry, which the leader passes through [`Stamper::stamp_time`].
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Write { attempt, idempotency, operations } => {
                encode_write(FormatVersion::V1, *attempt, idempotency.as_ref(), operations)
            }
            Self::Drop => encode_header(FormatVersion::V1, DROP_KIND, &[], 0).into(),
            Self::DropDocuments => encode_header(FormatVersion::V4, DROP_KIND, &[], 0).into(),
            Self::Seal => encode_header(FormatVersion::V4, SEAL_KIND, &[], 0).into(),
            Self::Compact => encode_header(FormatVersion::V1, COMPACT_KIND, &[], 0).into(),
            Self::Purge => encode_header(FormatVersion::V1, PURGE_KIND, &[], 0).into(),
            Self::SwitchFormat(version) => encode_header(*version, SWITCH_FORMAT_KIND, &[], 0).into(),
            Self::RewriteSegment => encode_header(FormatVersion::V2, REWRITE_SEGMENT_KIND, &[], 0).into(),
            Self::Import(import) => encode_import(IMPORT_KIND, import),
            Self::RaiseVersions(versions) => {
                encode_import(RAISE_VERSIONS_KIND, &Import { deleted_versions: versions.clone(), ..Import::default() })
            }
            Self::RestoreVersions(versions, origin) => {
                let import = Import { deleted_versions: versions.clone(), ..Import::default() };
                encode_entry(
                    FormatVersion::V5,
                    RAISE_VERSIONS_KIND,
                    Vec::new(),
                    &(&import, list_origins(&import), origin),
                )
            }
            Self::SetFence(fence) => encode_entry(FormatVersion::V2, SET_FENCE_KIND, Vec::new(), fence),
            Self::Split(plan) => encode_entry(FormatVersion::V4, SPLIT_KIND, Vec::new(), plan),
            Self::Release => encode_header(FormatVersion::V4, RELEASE_KIND, &[], 0).into(),
            Self::TrimDeletions => encode_header(FormatVersion::V2, TRIM_DELETIONS_KIND, &[], 0).into(),
            Self::EraseKeys { last_version } => {
                let mut entry = encode_header(FormatVersion::V2, ERASE_KEYS_KIND, &[], size_of::<LogIndex>());
                entry.put_u64_le(*last_version);
                entry.into()
            }
        }
    }
}

/// Returns the log entry of a [`Command::Write`]. `version` must not exceed the cluster version.
pub fn encode_write(
    version: FormatVersion,
    attempt: AttemptId,
    idempotency: Option<&Idempotency>,
    operations: &[impl Borrow<Operation> + Serialize],
) -> Bytes {
    encode_keyed_write(version, attempt, idempotency.zip(Some(&WriteOrigin::default())), operations)
}

/// Like [`encode_write`], for a write whose idempotency key has an origin.
pub fn encode_keyed_write(
    version: FormatVersion,
    attempt: AttemptId,
    identity: Option<(&Idempotency, &WriteOrigin)>,
    operations: &[impl Borrow<Operation> + Serialize],
) -> Bytes {
    let key_hashes = operations.iter().map(|operation| operation.borrow().key.compute_hash()).collect();
    let (idempotency, origin) = identity.unzip();
    let operations = &EncodedOperations { operations, keeps_guards: version >= FormatVersion::V5 };
    if let Some(origin) = origin.filter(|_| version >= FormatVersion::V4) {
        let origin_bytes = postcard::experimental::serialized_size(origin).expect("an origin has a known length");
        let body = (attempt, idempotency, operations, origin, (origin_bytes as u32).to_le_bytes());
        return encode_entry(version, WRITE_KIND, key_hashes, &body);
    }
    match origin.filter(|&origin| version >= FormatVersion::V3 && *origin != WriteOrigin::default()) {
        Some(origin) => encode_entry(version, WRITE_KIND, key_hashes, &(attempt, idempotency, operations, origin)),
        None => encode_entry(version, WRITE_KIND, key_hashes, &(attempt, idempotency, operations)),
    }
}

/// Returns an entry without operations whose output is that of an earlier write with the alias and the idempotency key of
/// `entry`, or else that of a fenced write. Returns `None` if `entry` has no such key.
pub fn encode_lookup(entry: &[u8]) -> Option<Bytes> {
    let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
    let write = write.decode().ok()?;
    let (scoped_key, fingerprint) = write.compute_identity()?;
    let fingerprint = (!write.accepts_any_fingerprint).then_some(fingerprint);
    let scope = IdempotencyScope::Lookup { scoped_key, fingerprint, shared_keys: write.compute_shared_keys() };
    let idempotency = Idempotency { key: String::new(), scope };
    Some(encode_keyed_write(FormatVersion::V3, write.attempt, Some((&idempotency, &write.origin)), &[] as &[Operation]))
}

/// Returns `entry`, which is a write, a lookup or a [`Command::RaiseVersions`], with `role_index`: the metadata index of
/// the last change of roles that its coordinator knew. A shard keeps the highest role index, and refuses a write with a lower
/// one as a frozen shard does. An entry without one has 0, and any other value needs version 6.
pub fn attach_role_index(entry: Bytes, role_index: LogIndex) -> Bytes {
    if role_index == 0 {
        return entry;
    }
    let mut entry = BytesMut::from(entry);
    entry[KIND_OFFSET] |= ROLE_INDEX_FLAG;
    entry.put_u64_le(role_index);
    entry.freeze()
}

fn list_origins(import: &Import) -> Vec<Option<VersionOrigin>> {
    import.deleted_versions.iter().map(|version| version.origin).collect()
}

/// Only a shard of version 3 records origins, so an import that has any may be of that version.
fn encode_import(kind: u8, import: &Import) -> Bytes {
    let key_hashes = import.changes.iter().map(|change| change.get_key().compute_hash()).collect();
    let origins = list_origins(import);
    match kind == IMPORT_KIND && origins.iter().all(Option::is_none) {
        true => encode_entry(FormatVersion::V2, kind, key_hashes, import),
        false => encode_entry(FormatVersion::V3, kind, key_hashes, &(import, origins)),
    }
}

fn encode_entry(version: FormatVersion, kind: u8, mut key_hashes: Vec<u64>, body: &impl Serialize) -> Bytes {
    key_hashes.sort_unstable();
    let body_bytes = postcard::experimental::serialized_size(body).expect("a body has a known length");
    let mut entry = encode_header(version, kind, &key_hashes, body_bytes);
    let body_start = entry.len();
    entry.resize(body_start + body_bytes, 0);
    postcard::to_slice(body, &mut entry[body_start..]).expect("the entry has room for the body");
    entry.into()
}

struct EncodedOperations<'a, T> {
    operations: &'a [T],
    keeps_guards: bool,
}

impl<T: Borrow<Operation>> Serialize for EncodedOperations<'_, T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.operations.iter().map(|it| it.borrow().borrow_for_encoding(self.keeps_guards)))
    }
}

/// Returns the hash by which a shard tells a retry of `operations` from another write with the same key. It ignores
/// [`Change::Guarded`], so that a retry is recognized across the upgrade of a cluster or a client.
pub fn compute_fingerprint(operations: &[impl Borrow<Operation> + Serialize]) -> u64 {
    let operations = EncodedOperations { operations, keeps_guards: false };
    xxh3_64(&postcard::to_stdvec(&operations).expect("operations have a known length"))
}

fn encode_header(version: FormatVersion, kind: u8, key_hashes: &[u64], body_bytes: usize) -> Vec<u8> {
    let mut entry = Vec::with_capacity(HEADER_BYTES + size_of_val(key_hashes) + body_bytes);
    entry.put_slice(&[version.into(), kind]);
    entry.put_bytes(0, 2 * size_of::<u64>());
    entry.put_u32_le(key_hashes.len() as u32);
    key_hashes.iter().for_each(|&hash| entry.put_u64_le(hash));
    entry
}

/// A reading of one process's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) clock_id: u64,
    pub(crate) time_ms: u64,
}

/// Writes a leader's time into entries, which is how idempotency keys expire identically on every replica. Create one
/// per process. The time is monotonic and names its process, so no step of a wall clock can expire a key early.
#[derive(Clone)]
pub struct Stamper {
    runtime: Runtime,
    clock_id: u64,
}

impl Stamper {
    /// Creates a stamper with a random clock id.
    pub fn new(runtime: &Runtime) -> Self {
        Self { runtime: runtime.clone(), clock_id: runtime.random.generate_u64() }
    }

    /// Returns `entry` with the current time, or `None` if it is no entry of a format that this release proposes.
    /// Copies the entry only if its buffer is shared.
    pub fn stamp_time(&self, entry: Bytes) -> Option<Bytes> {
        Entry::parse(&entry).filter(|(_, entry)| !matches!(entry, Entry::TrimDeletions))?;
        let mut entry = BytesMut::from(entry);
        let mut stamp = &mut entry[STAMP_OFFSET..];
        stamp.put_u64_le(self.clock_id);
        stamp.put_u64_le(self.runtime.now().as_nanos() / 1_000_000);
        Some(entry.freeze())
    }
}

/// Returns the [`Stamp::clock_id`] of an `entry` that [`Entry::parse`] accepts.
pub(crate) fn get_clock_id(entry: &[u8]) -> u64 {
    (&entry[STAMP_OFFSET..]).get_u64_le()
}

/// Returns the encoded [`Stamp`] of an `entry` that [`Entry::parse`] accepts.
pub(crate) fn get_stamp_bytes(entry: &[u8]) -> &[u8] {
    &entry[STAMP_OFFSET..][..size_of::<Stamp>()]
}

/// Returns whether `entry` may change the document whose [`raftsearch_model::DocumentKey::compute_hash`] is `key_hash`.
/// This is true of a drop, of a retirement, of a split, and of any entry that this release cannot parse.
pub fn may_write_key(entry: &[u8], key_hash: u64) -> bool {
    list_written_keys(entry)
        .is_none_or(|hashes| hashes.binary_search_by_key(&key_hash, |hash| u64::from_le_bytes(*hash)).is_ok())
}

/// Returns the ascending little-endian key hashes of which [`may_write_key`] is true, or `None` if it is true of all.
pub fn list_written_keys(entry: &[u8]) -> Option<&[[u8; 8]]> {
    match Entry::parse(entry).map(|(_, entry)| entry) {
        Some(Entry::Write(write) | Entry::Import(write)) => Some(write.key_hashes),
        Some(
            Entry::Compact
            | Entry::Seal
            | Entry::Release
            | Entry::Purge
            | Entry::SwitchFormat
            | Entry::RewriteSegment
            | Entry::EraseKeys(_)
            | Entry::RaiseVersions(_)
            | Entry::TrimDeletions,
        ) => Some(&[]),
        Some(Entry::SetFence(fence)) => (fence != Fence::Retired).then_some(&[]),
        Some(Entry::Drop | Entry::Split(_)) | None => None,
    }
}

/// An entry whose header is parsed.
pub(crate) enum Entry<'a> {
    Write(EncodedWrite<'a>),
    Drop,
    Compact,
    Seal,
    Purge,
    SwitchFormat,
    RewriteSegment,
    EraseKeys(LogIndex),
    TrimDeletions,
    Import(EncodedWrite<'a>),
    RaiseVersions(EncodedWrite<'a>),
    SetFence(Fence),
    Split(Box<SplitPlan>),
    Release,
}

pub(crate) struct EncodedWrite<'a> {
    /// The version of the encoding of `body`.
    pub(crate) version: FormatVersion,
    pub(crate) stamp: Stamp,
    pub(crate) role_index: LogIndex,
    key_hashes: &'a [[u8; 8]],
    pub(crate) body: &'a [u8],
}

pub(crate) struct DecodedWrite {
    pub(crate) origin: WriteOrigin,
    pub(crate) version: FormatVersion,
    pub(crate) attempt: AttemptId,
    /// The client's key, and a hash of the operations.
    pub(crate) idempotency: Option<(Idempotency, u64)>,
    /// Whether a record of the key stands for this write whatever its hash. The scoped key of a later part covers all
    /// lines, and where the part ends depends on the cluster version.
    pub(crate) accepts_any_fingerprint: bool,
    pub(crate) operations: Vec<Operation>,
}

impl<'a> Entry<'a> {
    /// Also returns the version that `entry` needs. Returns `None` if it is truncated, or has an unknown format version or kind.
    pub(crate) fn parse(entry: &'a [u8]) -> Option<(FormatVersion, Self)> {
        let (mut header, mut rest) = entry.split_at_checked(HEADER_BYTES)?;
        let version = FormatVersion::try_from(header.get_u8()).ok()?;
        let (mut kind, mut role_index, mut required_version) = (header.get_u8(), 0, version);
        if kind & ROLE_INDEX_FLAG != 0 {
            let (body, suffix) = rest.split_last_chunk()?;
            (kind, role_index, rest) = (kind & !ROLE_INDEX_FLAG, LogIndex::from_le_bytes(*suffix), body);
            required_version = version.max(FormatVersion::V6);
        }
        let mut parse_write = || {
            let stamp = Stamp { clock_id: header.get_u64_le(), time_ms: header.get_u64_le() };
            let (key_hashes, body) = rest.split_at_checked(header.get_u32_le() as usize * size_of::<u64>())?;
            Some(EncodedWrite { version, stamp, role_index, key_hashes: key_hashes.as_chunks().0, body })
        };
        let entry = match kind {
            WRITE_KIND => Self::Write(parse_write()?),
            DROP_KIND => Self::Drop,
            COMPACT_KIND => Self::Compact,
            PURGE_KIND => Self::Purge,
            _ if version == FormatVersion::V1 => return None,
            SWITCH_FORMAT_KIND => Self::SwitchFormat,
            REWRITE_SEGMENT_KIND => Self::RewriteSegment,
            IMPORT_KIND => Self::Import(parse_write()?),
            RAISE_VERSIONS_KIND if version >= FormatVersion::V3 => Self::RaiseVersions(parse_write()?),
            SEAL_KIND if version >= FormatVersion::V4 => Self::Seal,
            SPLIT_KIND if version >= FormatVersion::V4 => Self::Split(postcard::from_bytes(rest).ok()?),
            RELEASE_KIND if version >= FormatVersion::V4 => Self::Release,
            SET_FENCE_KIND => Self::SetFence(postcard::from_bytes(rest).ok()?),
            TRIM_DELETIONS_KIND => Self::TrimDeletions,
            ERASE_KEYS_KIND => Self::EraseKeys(LogIndex::from_le_bytes(*rest.first_chunk()?)),
            _ => return None,
        };
        Some((required_version, entry))
    }
}

/// Splits the end of a keyed write of version 4 into its operations and its origin.
fn split_origin(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, origin_length) = bytes.split_last_chunk()?;
    Some(rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*origin_length) as usize)?))
}

impl EncodedWrite<'_> {
    pub(crate) fn iter_key_hashes(&self) -> impl ExactSizeIterator<Item = u64> {
        self.key_hashes.iter().map(|hash| u64::from_le_bytes(*hash))
    }

    /// Returns whether several operations have a key with `key_hash`.
    pub(crate) fn is_key_repeated(&self, key_hash: u64) -> bool {
        let first_index = self.key_hashes.partition_point(|hash| u64::from_le_bytes(*hash) < key_hash);
        self.key_hashes.get(first_index + 1) == Some(&key_hash.to_le_bytes())
    }

    pub(crate) fn decode_import(&self) -> postcard::Result<Import> {
        Ok(self.decode_import_with_origin()?.0)
    }

    /// Only a [`Command::RestoreVersions`] has another origin than the default.
    pub(crate) fn decode_import_with_origin(&self) -> postcard::Result<(Import, WriteOrigin)> {
        let (mut import, mut remainder) = postcard::take_from_bytes::<Import>(self.body)?;
        if self.version >= FormatVersion::V3 {
            let origins: Vec<Option<VersionOrigin>>;
            (origins, remainder) = postcard::take_from_bytes(remainder)?;
            import.deleted_versions.iter_mut().zip(origins).for_each(|(version, origin)| version.origin = origin);
        }
        let origin = (self.version >= FormatVersion::V5).then(|| postcard::from_bytes(remainder)).transpose()?;
        Ok((import, origin.unwrap_or_default()))
    }

    pub(crate) fn decode(&self) -> postcard::Result<DecodedWrite> {
        self.decode_with(|bytes| postcard::take_from_bytes(bytes))
    }

    /// Decodes an entry of version 4 or later, with a placeholder for its first operation and without the others.
    pub(crate) fn decode_identity(&self) -> Option<DecodedWrite> {
        let write = self.decode_with(|bytes| {
            let first = postcard::from_bytes::<(usize, DocumentKey)>(bytes);
            Ok((Vec::from_iter(first.map(|(_, key)| Operation { key, change: Change::Delete, if_version: None })), &[]))
        });
        write.ok()
    }

    /// `decode_operations` also returns the bytes after the operations.
    fn decode_with(
        &self,
        decode_operations: impl FnOnce(&[u8]) -> postcard::Result<(Vec<Operation>, &[u8])>,
    ) -> postcard::Result<DecodedWrite> {
        let ((attempt, idempotency), mut operation_bytes) =
            postcard::take_from_bytes::<(_, Option<Idempotency>)>(self.body)?;
        let mut origin = WriteOrigin::default();
        if self.version >= FormatVersion::V4 && idempotency.is_some() {
            let (rest, origin_bytes) =
                split_origin(operation_bytes).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
            (operation_bytes, origin) = (rest, postcard::from_bytes(origin_bytes)?);
        }
        let (operations, origin_bytes) = decode_operations(operation_bytes)?;
        if self.version == FormatVersion::V3 && !origin_bytes.is_empty() {
            origin = postcard::from_bytes(origin_bytes)?;
            operation_bytes = &operation_bytes[..operation_bytes.len() - origin_bytes.len()];
        }
        let add_fingerprint = |idempotency: Idempotency| match idempotency.scope {
            IdempotencyScope::FirstPart { fingerprint }
            | IdempotencyScope::Repetition { fingerprint: Some(fingerprint), .. }
            | IdempotencyScope::Lookup { fingerprint: Some(fingerprint), .. } => (idempotency, fingerprint),
            _ if operations.iter().any(|it| matches!(it.change, Change::Guarded(_))) => {
                (idempotency, compute_fingerprint(&operations))
            }
            _ => (idempotency, xxh3_64(operation_bytes)),
        };
        Ok(DecodedWrite {
            version: self.version,
            origin,
            attempt,
            accepts_any_fingerprint: self.version >= FormatVersion::V3
                && matches!(
                    idempotency.as_ref().map(|idempotency| idempotency.scope),
                    Some(
                        IdempotencyScope::LaterPart { .. }
                            | IdempotencyScope::Lookup { fingerprint: None, .. }
                            | IdempotencyScope::Repetition { fingerprint: None, .. }
                    )
                ),
            idempotency: idempotency.map(add_fingerprint),
            operations,
        })
    }
}
