//! Groups rows into the bodies of bulk requests.

use std::collections::HashSet;

use anyhow::Result;
use tokio::sync::mpsc;

use super::mapping::Mapping;
use super::source::{Row, Rows};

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
}

/// Reads the rows after the first `skipped_count` on a thread of its own. An error is the last item.
pub fn read_batches(
    mut rows: Rows,
    mapping: Mapping,
    skipped_count: u64,
    max_rows: usize,
) -> mpsc::Receiver<Result<Batch>> {
    let (sender, receiver) = mpsc::channel(2);
    std::thread::spawn(move || {
        let mut send_batches = || -> Result<()> {
            rows.by_ref().take(skipped_count as usize).try_for_each(|row| row.map(drop))?;
            loop {
                let batch = read_batch(&mut rows, &mapping, max_rows)?;
                if batch.rows.is_empty() || sender.blocking_send(Ok(batch)).is_err() {
                    return Ok(());
                }
            }
        };
        if let Err(error) = send_batches() {
            // A failure means that the import has already ended with another error.
            let _ = sender.blocking_send(Err(error));
        }
    });
    receiver
}

fn read_batch(rows: &mut Rows, mapping: &Mapping, max_rows: usize) -> Result<Batch> {
    let (mut batch, mut byte_count) = (Batch::default(), 0);
    for row in rows.take(max_rows) {
        let mut row = row?;
        match mapping.append_line(&row, &mut batch.body) {
            Ok(key_hash) => drop(batch.key_hashes.insert(key_hash)),
            Err(error) => row.defect = Some(format!("{error:#}")),
        }
        byte_count += row.json.len();
        batch.rows.push(row);
        if byte_count.max(batch.body.len()) >= TARGET_BATCH_BYTES {
            break;
        }
    }
    Ok(batch)
}
