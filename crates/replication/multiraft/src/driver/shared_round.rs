//! Delays the WAL batch of a round until the peers' entries have arrived.
//!
//! With independent rounds, an entry waits for its leader's round and `fdatasync`, and then for a follower's. The nodes
//! of a small cluster therefore start their rounds together: each sends its entries in a frame that announces the round,
//! and then syncs its own and its peers' entries in one batch. See `journal/design/shared-rounds.md`.

use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;
use smallvec::SmallVec;

/// The longest wait of a batch for the peers' announcements.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_micros(500);
/// No batch waits for a peer that has announced no round for this long, because it is idle, paused or unreachable.
const PARTICIPATION_TIMEOUT: Duration = Duration::from_millis(50);

struct Participant {
    node: NodeId,
    announcement_time: Instant,
    /// Whether the announcement is later than the start of the last batch.
    has_arrived: bool,
}

#[derive(Default)]
pub(super) struct SharedRound {
    participants: SmallVec<[Participant; 4]>,
    /// When the next batch starts at the latest. It is `None` once the round's batch has started.
    batch_deadline: Option<Instant>,
}

impl SharedRound {
    /// Records that this node has announced a round.
    pub fn begin(&mut self, now: Instant) {
        self.participants.retain(|peer| now - peer.announcement_time < PARTICIPATION_TIMEOUT);
        self.batch_deadline.get_or_insert(now + ANNOUNCEMENT_TIMEOUT);
    }

    /// Records that `node` has announced a round.
    pub fn record_announcement(&mut self, node: NodeId, now: Instant) {
        self.participants.retain(|peer| peer.node != node);
        self.participants.push(Participant { node, announcement_time: now, has_arrived: true });
    }

    /// Gives the entries of a peer that has missed the round's batch a batch of their own.
    pub fn add_batch(&mut self, now: Instant) {
        self.batch_deadline = Some(now);
    }

    pub fn get_batch_deadline(&self) -> Option<Instant> {
        self.batch_deadline
    }

    pub fn is_batch_due(&self, now: Instant) -> bool {
        self.batch_deadline.is_some_and(|time| time <= now || self.participants.iter().all(|peer| peer.has_arrived))
    }

    pub fn record_batch_start(&mut self) {
        self.batch_deadline = None;
        self.participants.iter_mut().for_each(|peer| peer.has_arrived = false);
    }
}
