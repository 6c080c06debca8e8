//! Flow control, retransmission, and entries that are no longer in memory.

use std::sync::atomic::Ordering::Relaxed;

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use raftsearch_model::LogIndex;
use raftsearch_runtime::Pool;
use raftsearch_wal::{RecordLocation, WalError};

use super::{Context, Group};
use crate::ReplicaId;
use crate::driver::{Command, WalRead};
use crate::log::{LogEntry, take_locations};
use crate::record::read_entry;
use crate::wire::{Body, Envelope};

/// A follower is probed again after this many heartbeat responses without progress.
const STALLED_RESPONSE_LIMIT: u32 = 2;
const MAX_CONCURRENT_WAL_READS: usize = 4;
/// The unacknowledged appends above which nothing more is read from the WAL for a follower.
const MAX_INFLIGHT_WAL_APPENDS: usize = 2;
/// A group whose tail is below this fraction of its limit is not throttled because of other groups.
const EXEMPT_TAIL_DIVISOR: u64 = 64;

impl Group {
    /// Returns whether the unapplied bytes exceed `factor` times their limit.
    pub(super) fn is_backlogged(&self, context: &Context, factor: u64) -> bool {
        let tuning = &context.shared.tuning;
        let tail_bytes = self.handle.tail_bytes.load(Relaxed);
        tail_bytes > factor * tuning.max_group_unapplied_bytes
            || (tail_bytes > tuning.max_group_unapplied_bytes / EXEMPT_TAIL_DIVISOR
                && context.shared.unapplied_bytes.load(Relaxed) > factor * tuning.max_node_unapplied_bytes)
    }

    pub(super) fn handle_append(&mut self, context: &mut Context, envelope: Envelope) {
        let Body::Append { previous, .. } = envelope.body else { return };
        if self.refuses_append(context, &envelope) || self.lacks_log_space(context, &envelope) {
            return;
        }
        let log = &self.raft.raft_log;
        // Dropping appends must not stop the tail from draining. The factor leaves room for a leader at its own limit.
        let can_drain = self.handle.get_applied_index() < log.committed || !self.is_log_durable();
        if can_drain && self.is_backlogged(context, 2) {
            return;
        }
        if envelope.term >= self.raft.term {
            if previous.index == log.committed && !log.match_term(previous.index, previous.term) {
                // Heartbeats decide whether this is a divergence.
                return;
            }
            self.election.contact_tick = context.tick;
        }
        self.step(context, envelope);
    }

    pub(super) fn handle_append_response(&mut self, context: &Context, envelope: Envelope) {
        let (term, replica) = (envelope.term, envelope.from);
        let accepted_index = match envelope.body {
            Body::AppendAccepted { index, .. } => Some(index),
            _ => None,
        };
        if term == self.raft.term && accepted_index.is_some_and(|index| index > self.raft.raft_log.last_index()) {
            return;
        }
        if accepted_index.is_none()
            && let Some(follower) = self.find_follower(term, replica)
        {
            follower.rejection_count = follower.rejection_count.saturating_add(1);
        }
        self.step(context, envelope);
        if !self.is_leader() || term != self.raft.term {
            return;
        }
        let Some(progress) = self.raft.mut_prs().get_mut(replica) else { return };
        // `raft-rs` 0.7 lets a late rejection move the next index back below the matched one.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        // It also stays in the probe state when an empty probe confirms the matched index.
        if progress.state == ProgressState::Probe && accepted_index == Some(progress.matched) {
            progress.become_replicate();
            if progress.matched < self.raft.raft_log.last_index() {
                self.raft.send_append(replica);
            }
        }
    }

    /// Probes a follower that answers heartbeats but makes no progress. Returns whether the group must be processed.
    pub(super) fn retransmit_if_stalled(&mut self, replica: ReplicaId) -> bool {
        let Some(progress) = self.raft.prs().get(replica) else { return false };
        let (matched_index, is_probing) = (progress.matched, progress.state == ProgressState::Probe);
        let is_lagging = is_probing || matched_index < self.raft.raft_log.last_index();
        let Some(follower) = self.find_follower(self.raft.term, replica) else { return false };
        let has_advanced = std::mem::replace(&mut follower.previous_matched_index, matched_index) != matched_index;
        follower.stalled_count = if is_lagging && !has_advanced { follower.stalled_count + 1 } else { 0 };
        if has_advanced {
            follower.rejection_count = 0;
        }
        if is_probing || follower.stalled_count >= STALLED_RESPONSE_LIMIT {
            self.send_entries(replica, Vec::new());
        }
        is_lagging
    }

    /// Sends `entries`, which start at the follower's next index. Without entries, this is a probe.
    fn send_entries(&mut self, replica: ReplicaId, entries: Vec<LogEntry>) {
        let Some(next_index) = self.raft.prs().get(replica).map(|progress| progress.next_idx) else { return };
        if next_index <= self.raft.store().get_start_index() {
            return;
        }
        let Ok(log_term) = self.raft.raft_log.term(next_index - 1) else { return };
        if let Some(progress) = self.raft.mut_prs().get_mut(replica)
            && (progress.state == ProgressState::Probe || !entries.is_empty())
        {
            progress.update_state(next_index - 1 + entries.len() as u64);
        }
        let message = Message {
            msg_type: MessageType::MsgAppend,
            from: self.raft.id,
            to: replica,
            term: self.raft.term,
            index: next_index - 1,
            log_term,
            commit: self.raft.raft_log.committed,
            entries: entries.into_iter().zip(next_index..).map(|(entry, index)| entry.into_raft(index)).collect(),
            ..Message::default()
        };
        self.raft.msgs.push(message);
    }

    /// Serves the followers whose next entry is in the WAL but not in memory, to which `raft-rs` sends nothing.
    pub(super) fn serve_lagging_followers(&mut self, context: &mut Context) {
        let follower_count = self.leadership.as_ref().map_or(0, |leadership| leadership.followers.len());
        for offset in 0..follower_count {
            let Some(follower) = self.leadership.as_ref().map(|leadership| &leadership.followers[offset]) else {
                break;
            };
            let (replica, log) = (follower.member.replica, self.raft.store());
            let Some(progress) = self.raft.prs().get(replica) else { continue };
            let is_uncached = (log.get_start_index() + 1..log.get_first_cached_index()).contains(&progress.next_idx);
            if !is_uncached || progress.is_paused() {
                continue;
            }
            if progress.state == ProgressState::Probe {
                self.send_entries(replica, Vec::new());
            } else if !follower.is_reading
                && progress.ins.count() < MAX_INFLIGHT_WAL_APPENDS
                && context.wal_read_count < MAX_CONCURRENT_WAL_READS
            {
                self.start_wal_read(context, replica, progress.next_idx);
            } else if !follower.is_reading && progress.ins.count() == 0 {
                context.groups_awaiting_wal_read.insert(self.id);
            }
        }
    }

    fn start_wal_read(&mut self, context: &mut Context, replica: ReplicaId, first_index: LogIndex) {
        let entries = self.raft.store().iter_evicted(first_index);
        let locations = take_locations(entries, context.shared.tuning.max_append_bytes);
        let Some(follower) = self.find_follower(self.raft.term, replica).filter(|_| !locations.is_empty()) else {
            return;
        };
        follower.is_reading = true;
        self.spawn_wal_read(context, replica, first_index, locations);
    }

    /// Reads the evicted entries above the checkpoint of a damaged replica back into memory. No checkpoint can replace
    /// them, so they must be written again before the WAL can advance. If they exceed the memory for entries, the WAL keeps them.
    pub(super) fn reload_evicted_entries(&mut self, context: &mut Context) {
        let (log, first_index) = (self.raft.store(), self.get_checkpoint().index + 1);
        if std::mem::replace(&mut self.has_reloaded_entries, true) {
            return;
        }
        let locations = take_locations(log.iter_evicted(first_index), context.shared.tuning.max_node_unapplied_bytes);
        if first_index + locations.len() as u64 == log.get_first_cached_index() {
            self.spawn_wal_read(context, self.raft.id, first_index, locations);
        }
    }

    fn spawn_wal_read(
        &self,
        context: &mut Context,
        replica: ReplicaId,
        first_index: LogIndex,
        locations: Vec<RecordLocation>,
    ) {
        let (group, term) = (self.id, self.raft.term);
        context.wal_read_count += 1;
        let (shared, wal) = (context.shared.clone(), context.writer.get_log().clone());
        let job = move || {
            let mut entries = Vec::with_capacity(locations.len());
            for (index, location) in (first_index..).zip(locations) {
                match read_entry(&wal, group, index, location) {
                    Ok(entry) => entries.push(entry),
                    Err(error) if matches!(error.downcast_ref(), Some(WalError::Released { .. })) => break,
                    Err(error) => {
                        tracing::warn!(%group, index, "an entry cannot be read from the WAL: {error:#}");
                        break;
                    }
                }
            }
            shared.send(Command::FinishWalRead(WalRead { group, term, replica, first_index, entries }));
        };
        context.shared.runtime.tasks.spawn_blocking(Pool::Disk, Box::new(job));
    }

    pub fn finish_wal_read(&mut self, read: WalRead) {
        if read.replica == self.raft.id {
            let log = self.raft.mut_store();
            // The applier of a reopened replica reads the entries at their present locations.
            if self.handle.is_damaged()
                && read.first_index > log.get_start_index()
                && read.first_index + read.entries.len() as u64 == log.get_first_cached_index()
            {
                log.extend_cache_backward(read.entries);
            }
            return;
        }
        let Some(follower) = self.find_follower(read.term, read.replica) else { return };
        follower.is_reading = false;
        let Some(progress) = self.raft.mut_prs().get_mut(read.replica) else { return };
        if progress.state != ProgressState::Replicate || progress.next_idx != read.first_index || progress.is_paused() {
            return;
        }
        if read.entries.is_empty() {
            // The entry is unreadable, so it is compacted and the follower gets a snapshot.
            progress.become_probe();
            progress.next_idx = read.first_index;
            progress.pause();
            self.discard_log_through(read.first_index);
        } else {
            self.send_entries(read.replica, read.entries);
        }
    }
}
