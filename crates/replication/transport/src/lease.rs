//! Ties what a callee does and holds for a call to its caller's interest in it.
//!
//! The caller sends one *finish notice* per leased call. That of an unanswered call is sent at once. That of an answered
//! call waits for the connection's next frame or tick, so a busy connection sends no frame for it. A notice is a one-way
//! message, which a peer of version 1 ignores.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use raftsearch_runtime::{HashMap, Instant};

use crate::ServiceId;
use crate::channel::Channel;
use crate::frame::{MessageHeader, MessageKind};

/// The service of finish notices.
pub(crate) const FINISH_SERVICE: ServiceId = ServiceId::MAX;
/// A smaller [`ResourceTable`] is not searched for expired entries.
const MIN_SWEEP_LENGTH: usize = 1024;

/// A value that is kept only for the effect of dropping it.
pub type Resource = Arc<dyn Any + Send + Sync>;

/// The caller's interest in a call. Dropping it cancels the call, or releases the callee's [`Resource`].
pub struct CallLease {
    channel: Arc<Channel>,
    call_id: u32,
    pub(crate) is_answered: AtomicBool,
}

impl CallLease {
    pub(crate) fn new(channel: Arc<Channel>, call_id: u32) -> Self {
        Self { channel, call_id, is_answered: AtomicBool::new(false) }
    }
}

impl Drop for CallLease {
    fn drop(&mut self) {
        let header =
            MessageHeader { service: FINISH_SERVICE, call_id: self.call_id, ..MessageHeader::new(MessageKind::OneWay) };
        if *self.is_answered.get_mut() {
            self.channel.defer_message(header);
        } else {
            // The callee drops all resources of a connection that has closed.
            self.channel.send_message(header, &[]).ok();
        }
    }
}

/// The resources of one connection's incoming calls. They are dropped outside the lock.
#[derive(Default)]
pub(crate) struct ResourceTable(Mutex<Resources>);

#[derive(Default)]
struct Resources {
    /// The deadline and the resource of each call id.
    entries: HashMap<u32, (Instant, Resource)>,
    sweep_length: usize,
}

impl ResourceTable {
    /// Adds a call. Those whose notices have not come by their deadlines are removed whenever the table has doubled.
    pub fn insert(&self, call_id: u32, resource: Resource, now: Instant, deadline: Instant) {
        let mut _expired = Vec::new();
        let mut table = self.0.lock();
        if table.entries.len() >= table.sweep_length {
            _expired.extend(table.entries.extract_if(|_, (deadline, _)| *deadline < now));
            table.sweep_length = MIN_SWEEP_LENGTH.max(2 * table.entries.len());
        }
        table.entries.insert(call_id, (deadline, resource));
    }

    /// Replaces the resource of a call, or drops `resource` if the call is finished.
    pub fn replace(&self, call_id: u32, mut resource: Resource) {
        if let Some((_, current)) = self.0.lock().entries.get_mut(&call_id) {
            std::mem::swap(current, &mut resource);
        }
    }

    pub fn remove(&self, call_id: u32) {
        let _entry = self.0.lock().entries.remove(&call_id);
    }

    pub fn clear(&self) {
        let _table = std::mem::take(&mut *self.0.lock());
    }
}
