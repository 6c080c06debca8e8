//! Groups rows into the bodies of bulk requests.

use std::collections::HashSet;
use std::ops::ControlFlow;

use anyhow::Result;
use tokio::sync::mpsc;

use super::mapping::Mapping;
use super::source::{Row, Source};

/// A batch ends with the row that takes its text past this size.
const TARGET_BATCH_BYTES: usize = 4 << 20;

/// Consecutive rows of the file.
#[derive(Default)]
pub struct Batch {
    pub rows: Vec<Row>,
    /// One bulk line for each row without a defect.
    pub body: Vec<u8>,
    /// The hashes of the lines' document keys.
    pub key_hashes: HashSet<u64>,
    /// The size of `rows`.
    row_byte_count: usize,
}

impl Batch {
    fn add_row(&mut self, mut row: Row, row_index: u64, mapping: &Mapping) {
        match mapping.append_line(&row, row_index, &mut self.body) {
            Ok(key_hash) => drop(self.key_hashes.insert(key_hash)),
            Err(error) => row.defect = Some(format!("{error:#}")),
        }
        self.row_byte_count += row.json.len();
        self.rows.push(row);
    }
}

/// Reads the rows after the first `skipped_count` on a thread of its own. The last item is an error or `None`.
pub fn read_batches(
    source: Source,
    mapping: Mapping,
    skipped_count: u64,
    max_rows: usize,
) -> mpsc::Receiver<Result<Option<Batch>>> {
    let (sender, receiver) = mpsc::channel(2);
    std::thread::spawn(move || {
        let (mut batch, mut row_count) = (Batch::default(), 0);
        let result = source.read_rows(&mut |row| {
            if row_count >= skipped_count {
                batch.add_row(row, row_count, &mapping);
            }
            row_count += 1;
            let is_full =
                batch.rows.len() >= max_rows || batch.row_byte_count.max(batch.body.len()) >= TARGET_BATCH_BYTES;
            if is_full && sender.blocking_send(Ok(Some(std::mem::take(&mut batch)))).is_err() {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        });
        let last_batch = (!batch.rows.is_empty()).then_some(Ok(Some(batch)));
        for item in last_batch.into_iter().chain([result.map(|()| None)]) {
            // A failure means that the import has already ended with another error.
            let _ = sender.blocking_send(item);
        }
    });
    receiver
}
