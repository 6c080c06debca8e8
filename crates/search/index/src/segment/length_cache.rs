//! The lengths of a partition's rows without some fields, which otherwise take a read of every record.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// A smaller partition is not worth an entry.
const MIN_CACHED_ROWS: usize = 64;
/// The cache is emptied when it has this many lengths for each row of its segment.
const MAX_LENGTHS_PER_ROW: usize = 3;

/// The index of a partition, and the hash of the names of the hidden fields.
pub(crate) type LengthKey = (u32, u128);

#[derive(Default)]
pub(crate) struct LengthCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    lengths: BTreeMap<LengthKey, Arc<[u32]>>,
    length_count: usize,
}

impl LengthCache {
    pub fn find_lengths(&self, key: LengthKey) -> Option<Arc<[u32]>> {
        self.0.lock().lengths.get(&key).cloned()
    }

    pub fn insert_lengths(&self, key: LengthKey, lengths: &Arc<[u32]>, segment_row_count: u32) {
        if lengths.len() >= MIN_CACHED_ROWS {
            let mut entries = self.0.lock();
            if entries.length_count + lengths.len() > MAX_LENGTHS_PER_ROW * segment_row_count as usize {
                *entries = Entries::default();
            }
            if entries.lengths.insert(key, lengths.clone()).is_none() {
                entries.length_count += lengths.len();
            }
        }
    }
}
