//! Groups rows into the bodies of bulk requests.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ops::{ControlFlow, Range};

use anyhow::Result;
use tokio::sync::mpsc;

use super::checkpoint::Checkpoint;
use super::mapping::{LineSummary, Mapping};
use super::source::{Row, Source};

/// A batch ends with the row that takes its text past this size.
const TARGET_BATCH_BYTES: usize = 4 << 20;

const EXPIRED_APPEND: &str = "the interrupted import may have applied this `append`, and its idempotency key has \
                              expired; check the document";

const EXPIRED_PREDECESSOR: &str = "the interrupted import may have applied this row, and its idempotency key has \
                                   expired; repeating it could undo a later row of its id; check the document";

/// Consecutive rows of the file. A resumed import forms the same batches.
#[derive(Default)]
pub struct Batch {
    pub first_row_index: u64,
    /// The rows that are not superseded.
    pub rows: Vec<Row>,
    /// With `--no-overwrite`, how many rows are left out because a later one has their key.
    pub superseded_count: u64,
    /// How many of `rows` have a defect only because the batch is expired.
    pub unrepeatable_count: u64,
    /// One bulk line for each row without a defect.
    pub body: Vec<u8>,
    /// The hashes of the lines' document keys.
    pub key_hashes: HashSet<u128>,
    /// For each line, the hash of its document's key if it is a put.
    pub put_key_hashes: Vec<Option<u64>>,
    /// For each line, its [`LineSummary::may_be_outdated`].
    pub may_be_outdated: Vec<bool>,
    /// Whether applying its lines twice changes the result: it has an `append`, or a row that would undo a later one.
    pub is_unrepeatable: bool,
    /// Whether its keys had expired when it was formed, so that it lacks the rows that must not apply twice.
    pub is_expired: bool,
    /// Whether an interrupted import may have sent it. The upload sets this.
    pub is_repetition: bool,
    /// The keys of the lines without a version, and whether one of those is a patch.
    unconditional_keys: HashMap<u128, bool>,
    /// The size of `rows`, or of their lines where those are longer.
    byte_count: usize,
}

impl Batch {
    fn add_row(&mut self, mut row: Row, row_index: u64, mapping: &Mapping, omissions: &Omissions) {
        if self.byte_count == 0 {
            self.first_row_index = row_index;
            self.is_expired = omissions.expired_batches.contains(&row_index);
        }
        let start = self.body.len();
        let line = mapping.append_line(&row, row_index, &mut self.body);
        self.byte_count += row.json.len().max(self.body.len() - start);
        let undoes_later_row = |line: &LineSummary| {
            let last_rows = omissions.last_unrepeatable_rows.get(&line.key_hash);
            !line.is_conditional
                && last_rows.is_some_and(|it| it.conditional > row_index || line.is_patch && it.partial > row_index)
        };
        match line {
            Ok(line) if omissions.last_row_indexes.get(&line.key_hash).is_some_and(|&index| index > row_index) => {
                self.body.truncate(start);
                self.superseded_count += 1;
                return;
            }
            Ok(line) if self.is_expired && (line.has_append || undoes_later_row(&line)) => {
                self.body.truncate(start);
                self.unrepeatable_count += 1;
                row.defect = Some(if line.has_append { EXPIRED_APPEND } else { EXPIRED_PREDECESSOR }.to_owned());
            }
            Ok(line) => {
                self.key_hashes.insert(line.key_hash);
                self.put_key_hashes.push(line.is_put.then_some(line.key_hash as u64));
                self.may_be_outdated.push(line.may_be_outdated);
                let has_patch = self.unconditional_keys.get(&line.key_hash).copied();
                self.is_unrepeatable |=
                    line.has_append || has_patch.is_some_and(|it| line.is_conditional || it && line.requires_absence);
                if !line.is_conditional {
                    *self.unconditional_keys.entry(line.key_hash).or_default() |= line.is_patch;
                }
            }
            Err(error) => row.defect = Some(format!("{error:#}")),
        }
        self.rows.push(row);
    }
}

/// Identifies the valid rows that must not be sent.
struct Omissions {
    /// With `--no-overwrite`, the last row of each key that has several. An earlier one would block it.
    last_row_indexes: HashMap<u128, u64>,
    expired_batches: Vec<u64>,
    /// It has the keys of the expired batches.
    last_unrepeatable_rows: HashMap<u128, UnrepeatableRows>,
}

/// The indexes of a key's last rows that do not apply a second time, or 0.
#[derive(Default)]
struct UnrepeatableRows {
    /// A row with a version, which the repetition of any earlier row would undo.
    conditional: u64,
    /// A row with `append` or an `if_version` of 0. An earlier patch would undo a part of it. An earlier put or deletion
    /// returns the document to a state that the file gave it.
    partial: u64,
}

/// Calls `visit` with each valid row's line and index.
fn visit_lines(source: &mut Source, mapping: &Mapping, mut visit: impl FnMut(LineSummary, u64)) -> Result<()> {
    let mut row_index = 0;
    source.run_pass(false, &mut |row| {
        if let Ok(line) = mapping.append_line(&row, row_index, &mut Vec::new()) {
            visit(line, row_index);
        }
        row_index += 1;
        ControlFlow::Continue(())
    })
}

/// Returns the last unrepeatable rows of each key that has an unconditional row in `rows`.
fn find_unrepeatable_rows(
    source: &mut Source,
    mapping: &Mapping,
    rows: Range<u64>,
) -> Result<HashMap<u128, UnrepeatableRows>> {
    let mut last_rows = HashMap::<_, UnrepeatableRows>::new();
    if !rows.is_empty() {
        visit_lines(source, mapping, |line, row_index| match last_rows.entry(line.key_hash) {
            Entry::Occupied(mut entry) if line.is_conditional => entry.get_mut().conditional = row_index,
            _ if line.is_conditional || !rows.contains(&row_index) => {}
            Entry::Occupied(mut entry) if line.has_append || line.requires_absence => {
                entry.get_mut().partial = row_index
            }
            entry => _ = entry.or_default(),
        })?;
    }
    Ok(last_rows)
}

fn find_last_duplicates(source: &mut Source, mapping: &Mapping) -> Result<HashMap<u128, u64>> {
    let mut keys = Vec::new();
    if mapping.no_overwrite && mapping.get_id_column().is_some() {
        visit_lines(source, mapping, |line, row_index| keys.push((line.key_hash, row_index)))?;
    }
    keys.sort_unstable();
    Ok(keys.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1]).collect())
}

/// Reads the rows after `checkpoint` on a thread of its own. The last item is an error or `None`.
pub fn read_batches(
    mut source: Source,
    mapping: Mapping,
    checkpoint: &Checkpoint,
    max_rows: usize,
) -> Result<mpsc::Receiver<Result<Option<Batch>>>> {
    let (sender, receiver) = mpsc::channel(2);
    let skipped_count = checkpoint.get_row_count();
    let last_row_indexes = find_last_duplicates(&mut source, &mapping)?;
    let expired_batches = checkpoint.list_expired_batches();
    let expired_end = expired_batches.iter().max().map_or(0, |index| index.saturating_add(max_rows as u64));
    let last_unrepeatable_rows = find_unrepeatable_rows(&mut source, &mapping, skipped_count..expired_end)?;
    let omissions = Omissions { last_row_indexes, expired_batches, last_unrepeatable_rows };
    std::thread::spawn(move || {
        let (mut batch, mut row_count) = (Batch::default(), 0);
        let result = source.read_rows(&mut |row| {
            if row_count >= skipped_count {
                batch.add_row(row, row_count, &mapping, &omissions);
            }
            row_count += 1;
            let is_full = batch.rows.len() >= max_rows || batch.byte_count >= TARGET_BATCH_BYTES;
            if is_full && sender.blocking_send(Ok(Some(std::mem::take(&mut batch)))).is_err() {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        });
        let last_batch = (batch.byte_count > 0).then_some(Ok(Some(batch)));
        for item in last_batch.into_iter().chain([result.map(|()| None)]) {
            // A failure means that the import has already ended with another error.
            let _ = sender.blocking_send(item);
        }
    });
    Ok(receiver)
}
