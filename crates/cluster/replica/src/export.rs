//! Serves the pages of exports, and keeps each export's view between them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_coordinator::protocol::{ExportCall, ExportReply, ExportStart, Response};
use raftsearch_index::{RowAddress, View};
use raftsearch_model::limits::MAX_DIMENSIONS;
use raftsearch_model::{ShardId, get_epoch};
use raftsearch_runtime::{Instant, Pool};

use super::{DroppedError, Origin, Service};

/// An export whose next page is not requested within this time ends.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a new export waits for a lagging replica before another replica is asked.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// Each export can keep the files and the memory of one replica from being freed.
const MAX_EXPORTS: usize = 256;

struct Export {
    /// The collection's first group, and the shard.
    owner: (u64, ShardId),
    view: Arc<View>,
    expiry: Instant,
}

/// The unfinished exports, by their random ids.
#[derive(Default)]
pub(crate) struct ExportTable(Mutex<BTreeMap<u64, Export>>);

impl ExportTable {
    pub fn remove_expired(&self, now: Instant) {
        // The views are freed outside the lock.
        let _expired: Vec<_> = self.0.lock().extract_if(.., |_, export| export.expiry < now).collect();
    }

    /// Ends the exports for which `is_evicted(collection, shard, view)`. It is called for the most recently read first.
    pub fn evict(&self, mut is_evicted: impl FnMut(u64, ShardId, &View) -> bool) {
        let describe = |(&id, export): (&u64, &Export)| (export.expiry, id, export.owner, export.view.clone());
        let mut exports: Vec<_> = self.0.lock().iter().map(describe).collect();
        exports.sort_by_key(|&(expiry, ..)| Reverse(expiry));
        for (_, id, (collection, shard), view) in exports {
            if is_evicted(collection, shard, &view) {
                let _export = self.0.lock().remove(&id);
            }
        }
    }
}

impl Service {
    pub(super) async fn export_page(
        &self,
        call: ExportCall,
        origin: Origin,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        let replicas = self.get_replicas(call.collection)?;
        let (replica, owner) = (replicas.find_replica(call.shard), (call.collection, call.shard));
        let mut current_replica = None;
        if let ExportStart::New { minimum_index } = call.start {
            let Some(replica) =
                crate::find_requested_replica(&replicas, call.shard)?.filter(|replica| replica.is_ready())
            else {
                return Ok(Response::Export(None));
            };
            let deadline = self.runtime.now() + CATCH_UP_TIMEOUT;
            let result = self.runtime.timeout_at(deadline, replica.handle.wait_until_applied(minimum_index)).await;
            if replica.reader.is_dropped() {
                return Err(DroppedError);
            }
            current_replica = matches!(result, Ok(Ok(()))).then_some(replica);
        }
        // This node's coordinator has admitted its own pages. The wait precedes the choice of the view, which a purge may evict.
        let mut _permit = None;
        if origin == Origin::Remote {
            let dimensions = replica.map_or(MAX_DIMENSIONS as u32, |it| it.reader.get_descriptor().settings.dimensions);
            let (max_bytes, now) = (View::compute_max_page_bytes(dimensions), self.runtime.now());
            let Some(permit) = self.export_limiter.acquire_permit(max_bytes, now + (deadline - now) / 4).await else {
                return Ok(Response::Overloaded);
            };
            _permit = Some(permit);
        }
        let source = match call.start {
            ExportStart::New { .. } if self.exports.0.lock().len() >= MAX_EXPORTS => return Ok(Response::Overloaded),
            ExportStart::New { .. } => {
                let Some(replica) = current_replica else { return Ok(Response::Export(None)) };
                let view = replica.reader.get_view();
                if replica.reader.is_dropped() {
                    return Err(DroppedError);
                }
                Some((self.runtime.random.generate_u64(), view, RowAddress::default()))
            }
            ExportStart::Continue { export: id, row } => {
                let exports = self.exports.0.lock();
                exports.get(&id).filter(|export| export.owner == owner).map(|export| (id, export.view.clone(), row))
            }
        };
        let Some((id, view, start)) = source else {
            return crate::find_requested_replica(&replicas, call.shard).map(|_| Response::Export(None));
        };
        let (position, document_count) = (view.get_log_index(), view.get_document_count());
        // A forced recovery may have lost writes that the earlier export saw, and so brought back older versions.
        let since = if get_epoch(call.since) == get_epoch(position) && call.since <= position { call.since } else { 0 };
        let job_view = view.clone();
        let (documents, next) =
            match self.runtime.run_blocking(Pool::Compute, move || job_view.export_page(start, since)).await {
                Ok(page) => page,
                Err(error) => {
                    replica.inspect(|replica| replica.report_error(&error));
                    return Ok(Response::Export(None));
                }
            };
        let export = Export { owner, view, expiry: self.runtime.now() + IDLE_TIMEOUT };
        let _previous = match next {
            Some(_) => self.exports.0.lock().insert(id, export),
            None => self.exports.0.lock().remove(&id),
        };
        Ok(Response::Export(Some(ExportReply { position, document_count, documents, next: next.map(|row| (id, row)) })))
    }
}
