//! Coalesced notifications of changes.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::GroupId;

/// The changes since the previous call of [`Subscription::wait_for_changes`].
#[derive(Debug, Default)]
pub struct Changes {
    /// The groups whose replica was added, opened, replaced or removed, or changed its leader, configuration, readiness
    /// or quorum contact.
    pub groups: BTreeSet<GroupId>,
    /// Whether some node's liveness changed.
    pub has_liveness_changed: bool,
}

#[derive(Default)]
struct Pending {
    changes: Mutex<Changes>,
    notify: Notify,
}

/// A receiver of changes. Its memory is bounded by the number of groups.
pub struct Subscription(Arc<Pending>);

impl Subscription {
    /// Waits for at least one change. Dropping the future loses nothing.
    pub async fn wait_for_changes(&mut self) -> Changes {
        loop {
            let changes = std::mem::take(&mut *self.0.changes.lock());
            if changes.has_liveness_changed || !changes.groups.is_empty() {
                return changes;
            }
            self.0.notify.notified().await;
        }
    }
}

/// The sending side of all subscriptions.
#[derive(Default)]
pub(crate) struct Subscribers(Mutex<Vec<Weak<Pending>>>);

impl Subscribers {
    pub fn subscribe(&self) -> Subscription {
        let pending = Arc::default();
        self.0.lock().push(Arc::downgrade(&pending));
        Subscription(pending)
    }

    pub fn notify(&self, groups: &[GroupId], has_liveness_changed: bool) {
        self.0.lock().retain(|subscriber| {
            let Some(pending) = subscriber.upgrade() else { return false };
            let mut changes = pending.changes.lock();
            changes.groups.extend(groups);
            changes.has_liveness_changed |= has_liveness_changed;
            pending.notify.notify_one();
            true
        });
    }
}
