//! A tenant's rows in order of id, which lets a scroll resume without reading every id again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_blockfile::Corruption;

use super::Segment;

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
        let mut ids = rows.clone().map(read_id).collect::<Result<Vec<_>, Corruption>>()?;
        ids.sort_unstable();
        let order: Arc<[u32]> = ids.into_iter().map(|(_, row)| row).collect();
        self.id_orders.0.lock().insert(rows.start, order.clone());
        Ok(order)
    }
}
