//! Serves the pages of the change feed. They hold no state on the node.

use std::time::Duration;

use raftsearch_coordinator::protocol::{ChangesCall, Response};
use raftsearch_runtime::{Instant, Pool};

use super::{DroppedError, Service};

/// How long a call waits for a lagging replica before another replica is asked.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);

impl Service {
    pub(super) async fn read_changes(&self, call: ChangesCall, deadline: Instant) -> Result<Response, DroppedError> {
        let replicas = self.get_replicas(call.collection)?;
        let Some(replica) = replicas.find_replica(call.shard).filter(|replica| replica.is_ready()) else {
            return Ok(Response::Changes(None));
        };
        let catch_up = replica.handle.wait_until_applied(call.minimum_index);
        let catch_up_deadline = deadline.min(self.runtime.now() + CATCH_UP_TIMEOUT);
        if !matches!(self.runtime.timeout_at(catch_up_deadline, catch_up).await, Ok(Ok(()))) {
            return Ok(Response::Changes(None));
        }
        let (reader, runtime) = (replica.reader.clone(), self.runtime.clone());
        let read = move || if runtime.now() < deadline { reader.read_changes(&call.query) } else { Ok(None) };
        let job = self.runtime.run_blocking(Pool::Compute, read);
        let result = self.runtime.timeout_at(deadline, job).await.unwrap_or(Ok(None));
        if replica.reader.is_dropped() {
            return Err(DroppedError);
        }
        Ok(Response::Changes(result.inspect_err(|error| replica.report_error(error)).ok().flatten()))
    }
}
