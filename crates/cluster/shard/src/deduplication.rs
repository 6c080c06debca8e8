//! The tables by which a shard recognizes a repeated write, and what they tell a leader before it logs one.
//!
//! A repetition may arrive after a purge has erased its documents, so it must not bring their text back to the disk. The
//! leader therefore removes the operations that have a result, and logs the rest. Only applying that entry decides its output.
//! It also removes all operations of a write whose role index is outdated.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_model::{DocumentKey, FormatVersion, Operation};

use crate::attempts::{AttemptState, AttemptTable};
use crate::command::{DecodedWrite, Entry};
use crate::key_table::KeyTable;
use crate::output::{Output, create_placeholder, create_repeated_refusal};
use crate::{
    Fence, Idempotency, IdempotencyScope, ShardReader, attach_role_index, encode_keyed_write, is_lookup_entry,
};

/// How long [`ShardReader::may_repeat_write`] waits for a thread that reads a file of the tables.
const LOCK_TIMEOUT: Duration = Duration::from_micros(200);

pub(crate) struct DeduplicationTables {
    pub attempts: AttemptTable,
    pub idempotency: KeyTable,
    /// Whether `idempotency` may lack the keys of writes that a reindex has copied. Only a forced recovery that release 0.5.0
    /// has planned sets it.
    pub has_lost_keys: bool,
}

/// What a retired or dropped shard answers to a write.
pub struct RetiredAnswer {
    /// The output that the shard remembers, or else a refusal.
    pub output: Bytes,
    /// Whether `output` comes from an earlier request with the same idempotency key, and holds only if the shard was not
    /// dropped before this request, because the collection's name may have been reused. That of a lookup always holds.
    pub is_from_earlier_request: bool,
}

/// The attempts that a shard has applied before its split.
pub struct FinalAttempts(AttemptTable);

impl FinalAttempts {
    /// Returns the shard's output for `entry`, if that is a write. A child answers one that only repeats an idempotency key.
    pub fn find_output(&self, entry: &[u8]) -> Option<Bytes> {
        let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
        Some(match self.0.get_state(&write.decode().ok()?.attempt) {
            AttemptState::Applied(output) => output,
            AttemptState::Abandoned => Output::Abandoned.encode(),
            AttemptState::New => Output::Dropped.encode(),
        })
    }
}

impl DeduplicationTables {
    pub fn answer_write(&self, write: &DecodedWrite) -> anyhow::Result<RetiredAnswer> {
        let (output, is_keyed) = match self.attempts.get_state(&write.attempt) {
            AttemptState::Applied(output) => (Some(output), false),
            AttemptState::Abandoned => (Some(Output::Abandoned.encode()), false),
            AttemptState::New => {
                let earlier = write.find_earlier_results(&self.idempotency)?;
                if self.has_lost_keys && write.idempotency.is_some() && earlier.find_final_output(&[]).is_none() {
                    (Some(Output::KeysLost.encode()), false)
                } else {
                    (earlier.into_output().map(|output| output.encode()), true)
                }
            }
        };
        let is_from_earlier_request = is_keyed && output.is_some() && !write.is_lookup();
        Ok(RetiredAnswer { output: output.unwrap_or_else(|| Output::Dropped.encode()), is_from_earlier_request })
    }
}

impl ShardReader {
    /// Returns whether the shard remembers no idempotency key.
    pub fn is_keyless(&self) -> bool {
        self.tables.lock().idempotency.is_empty()
    }

    /// Returns `None` unless the shard has applied its split.
    pub fn copy_final_attempts(&self) -> Option<FinalAttempts> {
        self.get_split().map(|_| FinalAttempts(self.tables.lock().attempts.clone()))
    }

    /// Returns the output of `entry` if it is a write to a retired shard, or a lookup in a dropped one. Their tables get no
    /// more records, so any replica answers without its log.
    pub fn answer_retired_write(&self, entry: &[u8]) -> Option<anyhow::Result<RetiredAnswer>> {
        let is_final = || self.get_fence() == Fence::Retired || self.has_drop_entry() && is_lookup_entry(entry);
        if !(self.is_dropped() && is_final()) {
            return None;
        }
        let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
        let refuse = |_| Ok(RetiredAnswer { output: Output::Malformed.encode(), is_from_earlier_request: false });
        Some(write.decode().map_or_else(refuse, |write| self.tables.lock().answer_write(&write)))
    }

    /// Returns false if [`ShardReader::remove_repeated_operations`] would not change `entry`. It decodes no document and
    /// reads no file.
    pub fn may_repeat_write(&self, entry: &[u8]) -> bool {
        let write = match Entry::parse(entry) {
            Some((_, Entry::Write(write))) if self.has_later_role(&write) && write.iter_key_hashes().len() > 0 => {
                return true;
            }
            Some((version, Entry::Write(write))) if version >= FormatVersion::V4 => write.decode_identity(),
            _ => None,
        };
        write.filter(|write| !write.operations.is_empty()).is_some_and(|write| {
            let mut keys = write.list_record_keys();
            self.tables.try_lock_for(LOCK_TIMEOUT).is_none_or(|tables| {
                tables.attempts.get_state(&write.attempt) != AttemptState::New
                    || keys.any(|key| tables.idempotency.may_have_record(&key))
            })
        })
    }

    /// Returns an entry with the effect and the output of `entry`, but without the operations that have a result. Call it
    /// only if [`ShardReader::may_repeat_write`]. It may block, and fails if a file is damaged.
    pub fn remove_repeated_operations(&self, entry: Bytes) -> anyhow::Result<Bytes> {
        let Some((version, Entry::Write(encoded))) = Entry::parse(&entry) else { return Ok(entry) };
        let Ok(mut write) = encoded.decode() else { return Ok(entry) };
        let role_index = encoded.role_index;
        if self.has_later_role(&encoded) || self.tables.lock().attempts.get_state(&write.attempt) != AttemptState::New {
            let entry = encode_keyed_write(version, write.attempt, None, &[] as &[Operation]);
            return Ok(attach_role_index(entry, role_index));
        }
        let Some((scoped_key, fingerprint)) = write.compute_identity() else { return Ok(entry) };
        let earlier = write.find_earlier_results(&self.tables.lock().idempotency)?;
        let fingerprint = (!write.accepts_any_fingerprint).then(|| earlier.get_fingerprint().unwrap_or(fingerprint));
        let scope = IdempotencyScope::Repetition { scoped_key, fingerprint, shared_keys: write.compute_shared_keys() };
        if earlier.get_fingerprint().is_some() {
            write.operations.clear();
        } else if earlier.lines.iter().any(Option::is_some) {
            // The order of a document's lines is checked, so a placeholder keeps a key that a new line has too.
            let new_lines = write.operations.iter().zip(&earlier.lines).filter(|(_, result)| result.is_none());
            let new_keys = BTreeSet::from_iter(new_lines.map(|(operation, _)| operation.key.clone()));
            for (operation, result) in write.operations.iter_mut().zip(&earlier.lines) {
                if result.is_some() {
                    *operation = create_placeholder(new_keys.get(&operation.key).unwrap_or(&DocumentKey::new("", "")));
                } else if *operation == create_placeholder(&operation.key) {
                    *operation = create_repeated_refusal(&operation.key);
                }
            }
        } else {
            return Ok(entry);
        }
        let idempotency = Idempotency { key: String::new(), scope };
        let entry = encode_keyed_write(version, write.attempt, Some((&idempotency, &write.origin)), &write.operations);
        Ok(attach_role_index(entry, role_index))
    }
}

impl DecodedWrite {
    /// Returns whether a record has expired since the leader removed its operations. Those that still have a result must
    /// have been removed from `self`.
    pub(crate) fn lacks_operations(&self) -> bool {
        matches!(self.idempotency, Some((Idempotency { scope: IdempotencyScope::Repetition { .. }, .. }, _)))
            && (self.operations.is_empty() || self.operations.iter().any(|it| *it == create_placeholder(&it.key)))
    }
}
