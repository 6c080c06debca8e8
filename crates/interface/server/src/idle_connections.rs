//! Closes the connections that have been idle for longest, when a new one finds the node at its limit.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::deadline::ConnectionDeadline;

/// A connection that was used more recently is likely to get its next request while it is closed.
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
/// A scan visits every connection, so it is rare and closes several.
const SCAN_INTERVAL: Duration = Duration::from_millis(100);
const CLOSED_SHARE_DIVISOR: usize = 16;

/// The connections within the limits. A request does not touch it.
#[derive(Default)]
pub(crate) struct IdleConnections(Mutex<State>);

#[derive(Default)]
struct State {
    /// By their addresses.
    deadlines: HashMap<usize, Arc<ConnectionDeadline>>,
    /// The time of the last scan, and whether it found an idle connection.
    last_scan: Option<(Instant, bool)>,
}

/// Removes its connection when it is dropped.
pub(crate) struct Registration<'a>(&'a IdleConnections, usize);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().deadlines.remove(&self.1);
    }
}

impl IdleConnections {
    pub fn register_connection(&self, deadline: &Arc<ConnectionDeadline>) -> Registration<'_> {
        let address = Arc::as_ptr(deadline).addr();
        self.0.lock().deadlines.insert(address, deadline.clone());
        Registration(self, address)
    }

    /// Returns whether connections are closing, or have just closed.
    pub fn close_oldest_connections(&self) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if let Some((_, has_closed)) = state.last_scan.filter(|&(time, _)| now < time + SCAN_INTERVAL) {
            return has_closed;
        }
        let idle_times = state.deadlines.values().filter_map(|deadline| Some((deadline.get_idle_start()?, deadline)));
        let mut idle_times = Vec::from_iter(idle_times.filter(|&(start, _)| start + MIN_IDLE_TIME <= now));
        idle_times.sort_unstable_by_key(|&(start, _)| start);
        idle_times.truncate(state.deadlines.len().div_ceil(CLOSED_SHARE_DIVISOR));
        idle_times.iter().for_each(|(_, deadline)| deadline.expire_if_idle());
        let has_closed = !idle_times.is_empty();
        state.last_scan = Some((now, has_closed));
        has_closed
    }
}
