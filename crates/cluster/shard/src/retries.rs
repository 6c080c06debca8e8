//! Recognizes the retry of a write that has an `Idempotency-Key`.
//!
//! A write is recorded under its scoped key, with a fingerprint of its operations. From version 3 on, a record also has the
//! names that the write came through, and the result of each bulk line is recorded by its number in the request's body.
//! Attempts that send a shard different lines of one body therefore apply each line once.
//!
//! A lookup fences its key against the attempts that resolved their alias before it did, so that a late one cannot apply in
//! the collection that the alias has left.

use std::borrow::Cow;
use std::collections::BTreeSet;

use raftsearch_model::{FormatVersion, LogIndex, Operation, WriteOptions};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128, xxh3_128_with_seed};

use crate::checkpoint::deserialize_last_field;
use crate::command::DecodedWrite;
use crate::idempotency::{Record, ScopedKey, compute_scoped_key};
use crate::key_table::KeyTable;
use crate::output::{LineResult, Output};
use crate::{Idempotency, IdempotencyScope, compute_fingerprint};

/// The request that a keyed write is a part of. Entries below version 3 omit it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOrigin {
    /// A hash of the name of the collection or alias that the request was sent to.
    name_hash: Option<u64>,
    /// A hash of a bulk request's header and all of its lines.
    bulk_hash: Option<u128>,
    /// The index of each of the write's operations among those lines, in ascending order.
    line_numbers: Vec<usize>,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_last_field")]
    alias_resolution: Option<AliasResolution>,
}

/// When an attempt has resolved the alias that its request was sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AliasResolution {
    /// The result of [`hash_header`]. A collision only makes an outdated attempt resolve its alias again.
    header_hash: u64,
    metadata_index: LogIndex,
}

/// Returns a hash of the `Idempotency-Key` header in `idempotency_key`, which is the same for every API key.
fn hash_header(idempotency_key: &str) -> u64 {
    xxh3_64(idempotency_key.rsplit(WriteOptions::TENANT_SCOPE_PREFIX).next().unwrap_or_default().as_bytes())
}

impl WriteOrigin {
    /// Creates the origin of a single write to the collection or alias `name`.
    pub fn new(name: &str) -> Self {
        Self { name_hash: Some(xxh3_64(name.as_bytes())), ..Self::default() }
    }

    /// Creates the origin of a bulk request to `name`. Its `lines` include the refused ones.
    pub fn from_bulk_request(name: &str, idempotency_key: &str, lines: &[Operation]) -> Self {
        let mut hasher = Xxh3::with_seed(hash_header(idempotency_key));
        lines.iter().for_each(|line| hasher.update(&compute_fingerprint(&[line]).to_le_bytes()));
        Self { bulk_hash: Some(hasher.digest128()), ..Self::new(name) }
    }

    /// Returns the origin of the entry that has the lines at `line_numbers`.
    pub fn with_line_numbers(&self, line_numbers: &[usize]) -> Self {
        Self { line_numbers: line_numbers.to_vec(), ..*self }
    }

    /// Returns the origin of an attempt that has resolved its alias in the metadata at `metadata_index`.
    pub fn with_alias_resolution(&self, idempotency_key: &str, metadata_index: LogIndex) -> Self {
        let resolution = AliasResolution { header_hash: hash_header(idempotency_key), metadata_index };
        Self { alias_resolution: Some(resolution), ..self.clone() }
    }

    /// Returns the origin of an attempt that has found its restore job in the metadata at `metadata_index`. All restores
    /// share one name, which no alias can have, and one key. So one lookup fences the earlier attempts of all of them.
    pub fn with_restore_resolution(&self, metadata_index: LogIndex) -> Self {
        Self { name_hash: Self::new("@").name_hash, ..self.with_alias_resolution("", metadata_index) }
    }

    /// Returns the first and the last line number as one number, which is the fingerprint of a record of line results.
    fn encode_line_range(&self) -> u64 {
        let [first, last] = [self.line_numbers.first(), self.line_numbers.last()].map(|it| *it.unwrap_or(&0) as u64);
        first << 32 | last
    }

    /// Returns whether the lines overlap `range`, which is a result of [`WriteOrigin::encode_line_range`].
    fn overlaps_line_range(&self, range: u64) -> bool {
        let own_range = self.encode_line_range();
        own_range >> 32 <= u64::from(range as u32) && range >> 32 <= u64::from(own_range as u32)
    }

    /// Returns the record that fences earlier attempts through the same alias. Its fingerprint is the metadata index.
    fn create_alias_fence(&self) -> Option<PendingRecord> {
        let AliasResolution { header_hash, metadata_index } = self.alias_resolution?;
        let key = xxh3_128_with_seed(&header_hash.to_le_bytes(), self.name_hash?).to_le_bytes();
        Some(PendingRecord { key, fingerprint: metadata_index, extension: None })
    }

    /// Returns whether a lookup of another attempt has resolved the alias later, and so to another collection.
    pub(crate) fn is_fenced(&self, table: &KeyTable) -> anyhow::Result<bool> {
        let Some(fence) = self.create_alias_fence() else { return Ok(false) };
        Ok(table.find_record(&fence.key, |record| record.fingerprint > fence.fingerprint)?.unwrap_or(false))
    }

    /// Fences the attempts that have resolved the alias before this one.
    pub(crate) fn fence_earlier_attempts(&self, table: &mut KeyTable) -> anyhow::Result<()> {
        if let Some(fence) = self.create_alias_fence()
            && table.find_record(&fence.key, |record| record.fingerprint)? < Some(fence.fingerprint)
        {
            fence.insert(table, &Output::Dropped);
        }
        Ok(())
    }
}

/// What follows the output in the record of an entry of version 3.
#[derive(Serialize, Deserialize)]
struct RecordExtension {
    name_hashes: Vec<u64>,
    /// It is empty in a record under a scoped key.
    line_numbers: Vec<usize>,
}

struct DecodedRecord {
    key: ScopedKey,
    fingerprint: u64,
    output: Output,
    extension: Option<RecordExtension>,
}

impl DecodedRecord {
    fn read(table: &KeyTable, key: ScopedKey) -> anyhow::Result<Option<Self>> {
        let decode = |record: Record<'_>| {
            let (output, remainder) = postcard::take_from_bytes(record.output)?;
            let extension = (!remainder.is_empty()).then(|| postcard::from_bytes(remainder)).transpose()?;
            Ok(Self { key, fingerprint: record.fingerprint, output, extension })
        };
        table.find_record(&key, decode)?.transpose()
    }
}

/// What a shard remembers of a write.
#[derive(Default)]
pub(crate) struct EarlierResults {
    /// The record of an earlier write with the same key and operations.
    equal_write: Option<DecodedRecord>,
    /// Whether the write's scoped key has a record of other operations.
    is_key_taken: bool,
    /// The number of entries that have applied lines of the same bulk request.
    entry_count: u128,
    /// The result of each of the write's lines in those entries. It is empty if there are no such entries.
    pub(crate) lines: Vec<Option<LineResult>>,
}

impl EarlierResults {
    /// Returns the fingerprint of the earlier write with the same key and operations.
    pub(crate) fn get_fingerprint(&self) -> Option<u64> {
        self.equal_write.as_ref().map(|record| record.fingerprint)
    }

    /// Returns the write's output if none of its `operations` may be applied.
    pub(crate) fn find_final_output(&self, operations: &[Operation]) -> Option<Output> {
        if let Some(record) = &self.equal_write {
            return Some(record.output.clone());
        }
        if self.lines.is_empty() {
            return self.is_key_taken.then_some(Output::IdempotencyConflict);
        }
        // A line must not overwrite a later line of its document.
        let mut new_keys = BTreeSet::new();
        for (operation, result) in operations.iter().zip(&self.lines) {
            if result.is_none() {
                new_keys.insert(&operation.key);
            } else if new_keys.contains(&operation.key) {
                return Some(Output::IdempotencyConflict);
            }
        }
        self.lines.iter().all(Option::is_some).then(|| Output::Lines(self.lines.clone()))
    }

    /// Returns the output of a shard that will never apply the write, if it remembers any.
    pub(crate) fn into_output(self) -> Option<Output> {
        self.find_final_output(&[]).or((!self.lines.is_empty()).then_some(Output::Lines(self.lines)))
    }

    /// Removes the `operations` that have a result.
    pub(crate) fn retain_new_operations(&self, operations: &mut Vec<Operation>) {
        let mut results = self.lines.iter();
        operations.retain(|_| results.next().is_none_or(Option::is_none));
    }

    /// Adds the earlier results to the `output` of the new operations.
    pub(crate) fn merge_output(&self, output: Output) -> Output {
        if self.lines.is_empty() || output == Output::Malformed {
            return output;
        }
        let mut new_results = output.into_line_results().into_iter().flatten();
        Output::Lines(self.lines.iter().map_while(|result| result.or_else(|| new_results.next())).map(Some).collect())
    }
}

/// A record that lacks only its output.
pub(crate) struct PendingRecord {
    key: ScopedKey,
    fingerprint: u64,
    extension: Option<RecordExtension>,
}

impl PendingRecord {
    pub(crate) fn insert(&self, table: &mut KeyTable, output: &Output) {
        let bytes = match &self.extension {
            Some(extension) => postcard::to_stdvec(&(output, extension)),
            None => postcard::to_stdvec(output),
        };
        table.insert_record(self.key, self.fingerprint, &bytes.expect("an output has a known length"));
    }
}

impl DecodedWrite {
    pub(crate) fn is_lookup(&self) -> bool {
        matches!(self.idempotency, Some((Idempotency { scope: IdempotencyScope::Lookup { .. }, .. }, _)))
    }

    /// Returns the scoped key and the fingerprint of a write that has an idempotency key.
    pub(crate) fn compute_identity(&self) -> Option<(ScopedKey, u64)> {
        let (idempotency, fingerprint) = self.idempotency.as_ref()?;
        Some((compute_scoped_key(idempotency, self.operations.first().map(|operation| &operation.key)), *fingerprint))
    }

    /// Returns the keys under which the same bulk lines of another caller are recorded, from version 3 on. The first
    /// stands for all private keys. It covers the lines and a tenant, so only a caller that may write them can use it.
    /// The second is that of a caller without `tenants`, if this write's key is private.
    pub(crate) fn compute_shared_keys(&self) -> [Option<ScopedKey>; 2] {
        let Some((Idempotency { key, scope }, fingerprint)) = &self.idempotency else { return [None; 2] };
        let lines = match *scope {
            _ if self.version < FormatVersion::V3 => return [None; 2],
            IdempotencyScope::Document => return [None; 2],
            IdempotencyScope::Lookup { shared_keys, .. } | IdempotencyScope::Repetition { shared_keys, .. } => {
                return shared_keys;
            }
            IdempotencyScope::Shard | IdempotencyScope::FirstPart { .. } => (*fingerprint, 0),
            IdempotencyScope::LaterPart { fingerprint, offset } => (fingerprint, offset),
        };
        let private_header = key.rsplit_once(WriteOptions::TENANT_SCOPE_PREFIX).map(|(_, header)| header);
        let tenant = self.operations.first().map(|operation| &operation.key.tenant);
        // No scoped key's encoding has a 2 after its first string.
        let bytes = postcard::to_stdvec(&(private_header.unwrap_or(key), 2_u8, tenant, lines));
        [
            Some(xxh3_128(&bytes.expect("strings have a known length")).to_le_bytes()),
            private_header.map(|key| compute_scoped_key(&Idempotency { key: key.to_owned(), scope: *scope }, None)),
        ]
    }

    /// Returns the fingerprint that release 0.1.0, which rounds integers beyond 64 bits, gave the same request.
    fn compute_version_1_fingerprint(&self) -> Option<u64> {
        let is_whole =
            matches!(self.idempotency.as_ref()?.0.scope, IdempotencyScope::Document | IdempotencyScope::Shard);
        let rounded = self.operations.iter().map(|it| it.round_wide_integers().map_or(Cow::Borrowed(it), Cow::Owned));
        (is_whole && self.version >= FormatVersion::V3).then(|| compute_fingerprint(&Vec::from_iter(rounded)))
    }

    /// Returns the key of the line results of the bulk request's entry with `entry_number`.
    fn compute_line_key(&self, entry_number: u128) -> Option<ScopedKey> {
        let bytes = [self.origin.bulk_hash?, entry_number].map(u128::to_le_bytes);
        Some(xxh3_128(bytes.as_flattened()).to_le_bytes())
    }

    /// A lookup ignores the writes through other names. An entry below version 3 may have come through any name.
    fn accepts_record(&self, record: &DecodedRecord) -> bool {
        let hashes = record.extension.as_ref().zip(self.origin.name_hash);
        !self.is_lookup() || hashes.is_none_or(|(extension, hash)| extension.name_hashes.contains(&hash))
    }

    /// Returns the keys of which one has a record if [`DecodedWrite::find_earlier_results`] finds any.
    pub(crate) fn list_record_keys(&self) -> impl Iterator<Item = ScopedKey> {
        let [shared_key, public_key] = self.compute_shared_keys();
        [self.compute_identity().map(|(key, _)| key), shared_key, public_key, self.compute_line_key(0)]
            .into_iter()
            .flatten()
    }

    pub(crate) fn find_earlier_results(&self, table: &KeyTable) -> anyhow::Result<EarlierResults> {
        let mut earlier = EarlierResults::default();
        let Some((own_key, fingerprint)) = self.compute_identity() else { return Ok(earlier) };
        for key in [own_key].into_iter().chain(self.compute_shared_keys().into_iter().flatten()) {
            let Some(record) = DecodedRecord::read(table, key)?.filter(|it| self.accepts_record(it)) else { continue };
            if self.accepts_any_fingerprint
                || record.fingerprint == fingerprint
                || self.compute_version_1_fingerprint() == Some(record.fingerprint)
            {
                return Ok(EarlierResults { equal_write: Some(record), ..earlier });
            }
            earlier.is_key_taken |= key == own_key;
        }
        while let Some(key) = self.compute_line_key(earlier.entry_count)
            && let Some(line_range) = table.find_record(&key, |record| record.fingerprint)?
        {
            earlier.entry_count += 1;
            // Decoding every record for every entry would take time quadratic in the lines of the request.
            if (earlier.lines.is_empty() || self.origin.overlaps_line_range(line_range))
                && let Some(record) = DecodedRecord::read(table, key)?
                && self.accepts_record(&record)
            {
                earlier.lines.resize(self.origin.line_numbers.len(), None);
                let line_numbers = record.extension.into_iter().flat_map(|extension| extension.line_numbers);
                for (number, result) in line_numbers.zip(record.output.into_line_results()) {
                    if let Ok(index) = self.origin.line_numbers.binary_search(&number) {
                        earlier.lines[index] = result;
                    }
                }
            }
        }
        Ok(earlier)
    }

    /// Adds the name that the write came through to the record of an equal write.
    pub(crate) fn record_name(&self, table: &mut KeyTable, earlier: EarlierResults) {
        if let Some(DecodedRecord { key, fingerprint, output, extension: Some(mut extension) }) = earlier.equal_write
            && let Some(hash) = self.origin.name_hash.filter(|hash| !extension.name_hashes.contains(hash))
        {
            extension.name_hashes.push(hash);
            PendingRecord { key, fingerprint, extension: Some(extension) }.insert(table, &output);
        }
    }

    /// Returns the records that the write's output belongs in.
    pub(crate) fn prepare_records(&self, earlier: &EarlierResults) -> Vec<PendingRecord> {
        let Some((own_key, fingerprint)) = self.compute_identity() else { return Vec::new() };
        let [shared_key, public_key] = self.compute_shared_keys();
        let keys = [
            ((!earlier.is_key_taken).then_some(own_key), fingerprint, Vec::new()),
            (public_key.and(shared_key), fingerprint, Vec::new()),
            (
                self.compute_line_key(earlier.entry_count),
                self.origin.encode_line_range(),
                self.origin.line_numbers.clone(),
            ),
        ];
        let create_record = |(key, fingerprint, line_numbers): (Option<ScopedKey>, _, _)| {
            let extension = RecordExtension { name_hashes: Vec::from_iter(self.origin.name_hash), line_numbers };
            Some(PendingRecord {
                key: key?,
                fingerprint,
                extension: (self.version >= FormatVersion::V3).then_some(extension),
            })
        };
        keys.into_iter().filter_map(create_record).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use raftsearch_model::{DocumentKey, Token, WriteEffect};
    use raftsearch_simulation::Simulation;

    use super::*;
    use crate::idempotency::{Retention, TableManifest};
    use crate::output::Outcome;
    use crate::{AttemptId, create_placeholder};

    fn create_write(line_numbers: &[usize]) -> DecodedWrite {
        let scope = IdempotencyScope::LaterPart { fingerprint: 1, offset: line_numbers[0] as u64 };
        DecodedWrite {
            origin: WriteOrigin::from_bulk_request("name", "key", &[]).with_line_numbers(line_numbers),
            version: FormatVersion::V3,
            attempt: AttemptId { node: 1, session: 1, sequence: 1, floor: 1 },
            idempotency: Some((Idempotency { key: "key".to_owned(), scope }, 1)),
            accepts_any_fingerprint: true,
            operations: vec![create_placeholder(&DocumentKey::new("", "1")); line_numbers.len()],
        }
    }

    #[test]
    fn an_entry_decodes_only_the_first_record_and_those_that_overlap_its_lines() {
        let host = Simulation::new(0).add_host("host");
        let mut table =
            KeyTable::load(&host.start(), Path::new("/"), Retention::default(), TableManifest::default()).unwrap();
        let result = (
            Token { issuer: 1, shard: 0, split_id: Default::default(), index: 1 },
            Outcome::Written(WriteEffect::Updated),
        );
        for first_line in [0, 10, 20, 30, 40] {
            let write = create_write(&[first_line, first_line + 5]);
            let record = write.prepare_records(&write.find_earlier_results(&table).unwrap()).pop().unwrap();
            match first_line {
                10 | 40 => table.insert_record(record.key, record.fingerprint, &[u8::MAX]),
                _ => record.insert(&mut table, &Output::Lines(vec![Some(result); 2])),
            }
        }
        let earlier = create_write(&[25, 27, 30]).find_earlier_results(&table).unwrap();
        assert_eq!((earlier.entry_count, earlier.lines), (5, vec![Some(result), None, Some(result)]));
    }
}
