//! The fields of a partition's rows by position, which otherwise take a read of each row's record.
//!
//! A table is built once searches have read as many records of its partition as that takes. It changes no result.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::PLAIN_TEXT_FIELD;
use raftsearch_runtime::{MemoryUse, Reservation, should_stop};

use super::Segment;
use super::format::Partition;
use crate::text::TextLayout;

/// A smaller partition is not worth an entry.
const MIN_CACHED_ROWS: u32 = 64;
/// A search computes a weight for each name of a table.
const MAX_NAMES: usize = 256;
/// The time of reading the layout of a row whose record follows the previous one.
const ROW_COST_NS: usize = 300;
/// One search adds at most this many rows to a table.
const MAX_STEP_ROWS: u32 = 1 << 14;

/// The index of each name of a field.
pub(crate) type FieldNames = BTreeMap<String, u32>;

/// Adjacent fields of one row that have one name.
#[derive(Clone, Copy)]
pub(crate) struct FieldRun {
    pub first_position: u32,
    pub name_index: u32,
}

/// Calls `visit` for the runs of `layout` in ascending order, of which the first starts at 0. Adds new names to `names`.
pub(crate) fn visit_field_runs(layout: &TextLayout, names: &mut FieldNames, mut visit: impl FnMut(FieldRun)) {
    let mut visit_run = |first_position, name: &str| {
        let name_count = names.len() as u32;
        let name_index = names.get(name).copied().unwrap_or_else(|| *names.entry(name.into()).or_insert(name_count));
        visit(FieldRun { first_position, name_index });
    };
    let fields = layout.get_fields().unwrap_or_default();
    if fields.first().is_none_or(|field| field.first_position > 0) {
        visit_run(0, PLAIN_TEXT_FIELD);
    }
    for run in fields.chunk_by(|left, right| left.name == right.name) {
        visit_run(run[0].first_position, &run[0].name);
    }
}

/// The runs of the first rows of a partition.
pub(crate) struct FieldTable {
    pub names: Arc<FieldNames>,
    /// By row of the partition, the index of its first run, and then the number of runs.
    run_starts: Vec<u32>,
    runs: Vec<FieldRun>,
    memory: Reservation,
}

impl FieldTable {
    /// Returns the runs of `row`, which counts from the partition's first row.
    #[inline]
    pub fn get_runs(&self, row: u32) -> &[FieldRun] {
        &self.runs[self.run_starts[row as usize] as usize..self.run_starts[row as usize + 1] as usize]
    }

    fn count_rows(&self) -> u32 {
        self.run_starts.len() as u32 - 1
    }

    /// Adds up to `row_count` more rows. Returns false if the table is too large.
    fn append_rows(&mut self, segment: &Segment, partition: &Partition, row_count: u32) -> Result<bool, Corruption> {
        let rows = partition.get_tenant_rows().skip(self.count_rows() as usize).take(row_count as usize);
        for row in rows.take_while(|_| !should_stop(ROW_COST_NS)) {
            let layout = ReadScope::run_step(|| Ok(segment.read_record(row)?.header.layout.into_owned()))?;
            visit_field_runs(&layout, Arc::make_mut(&mut self.names), |run| self.runs.push(run));
            self.run_starts.push(self.runs.len() as u32);
        }
        if self.count_rows() == partition.row_count {
            self.run_starts.shrink_to_fit();
            self.runs.shrink_to_fit();
        }
        let name_bytes: usize = self.names.keys().map(|name| size_of::<(String, u32)>() + name.len()).sum();
        let run_bytes = self.run_starts.capacity() * size_of::<u32>() + self.runs.capacity() * size_of::<FieldRun>();
        self.memory.resize((name_bytes + run_bytes) as u64);
        Ok(self.names.len() <= MAX_NAMES && !segment.file.get_runtime().memory.is_exceeded(MemoryUse::TenantIndexes))
    }
}

enum Entry {
    /// The first rows.
    Partial(FieldTable),
    /// A search is adding rows.
    Busy,
    Complete(Arc<FieldTable>),
    TooLarge,
}

/// By partition.
#[derive(Default)]
pub(crate) struct FieldTables(Mutex<BTreeMap<u32, Entry>>);

impl Segment {
    /// Returns the table of `partition` if it is complete. Otherwise the caller reads `read_count` records, and the table
    /// gets as many rows.
    pub fn load_field_table(
        &self,
        partition: &Partition,
        read_count: u32,
    ) -> Result<Option<Arc<FieldTable>>, Corruption> {
        // Reading the other records from the disk would cost more than the table saves.
        if partition.row_count < MIN_CACHED_ROWS || read_count == 0 || self.records.exceeds_memory() {
            return Ok(None);
        }
        let mut entries = self.field_tables.0.lock();
        match entries.get(&partition.index) {
            Some(Entry::Complete(table)) => return Ok(Some(table.clone())),
            Some(Entry::Busy | Entry::TooLarge) => return Ok(None),
            Some(Entry::Partial(_)) | None => {}
        }
        let Ok(memory) = self.file.get_runtime().memory.try_reserve(MemoryUse::TenantIndexes, 1) else {
            return Ok(None);
        };
        let mut table = match entries.insert(partition.index, Entry::Busy) {
            Some(Entry::Partial(table)) => table,
            _ => FieldTable { names: Arc::default(), run_starts: vec![0], runs: Vec::new(), memory },
        };
        drop(entries);
        let result = table.append_rows(self, partition, read_count.clamp(MIN_CACHED_ROWS, MAX_STEP_ROWS));
        let entry = match result {
            Ok(false) => Entry::TooLarge,
            _ if table.count_rows() == partition.row_count => Entry::Complete(Arc::new(table)),
            _ => Entry::Partial(table),
        };
        self.field_tables.0.lock().insert(partition.index, entry);
        result.map(|_| None)
    }
}
