//! A tenant's rows in order of id, which lets a scroll resume without reading every id again.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;

use super::Segment;

/// The rows that are sorted without a check for an interruption.
const RUN_LENGTH: usize = 1 << 13;

/// The order of each tenant that was scrolled past its first page, by the tenant's first row.
#[derive(Default)]
pub(super) struct IdOrders(Mutex<BTreeMap<u32, Arc<[u32]>>>);

impl Segment {
    /// Returns `rows`, which are all those of one tenant, in ascending order of id.
    pub fn load_id_order(&self, rows: Range<u32>) -> Result<Arc<[u32]>, Corruption> {
        if let Some(order) = self.id_orders.0.lock().get(&rows.start) {
            return Ok(order.clone());
        }
        let read_id = |row| Ok((self.read_id(row, self.read_row_header(row)?)?, row));
        let ids = rows.clone().take_while(|_| !should_stop(50)).map(read_id);
        let order = sort_rows(ids.collect::<Result<Vec<_>, Corruption>>()?);
        if !should_stop(0) {
            self.id_orders.0.lock().insert(rows.start, order.clone());
        }
        Ok(order)
    }
}

/// Sorts runs of `ids` and merges them, because one sort of a million ids cannot be interrupted.
fn sort_rows(mut ids: Vec<(impl Ord, u32)>) -> Arc<[u32]> {
    ids.chunks_mut(RUN_LENGTH).take_while(|run| !should_stop(run.len() * 100)).for_each(<[_]>::sort_unstable);
    // The runs are ordered by their first elements, which are distinct.
    let mut runs: BinaryHeap<_> = ids.chunks(RUN_LENGTH).map(Reverse).collect();
    let mut order = Vec::with_capacity(ids.len());
    while let Some(mut run) = runs.peek_mut().filter(|_| !should_stop(100)) {
        order.extend(run.0.split_off_first().map(|(_, row)| row));
        if run.0.is_empty() {
            PeekMut::pop(run);
        }
    }
    order.into()
}
