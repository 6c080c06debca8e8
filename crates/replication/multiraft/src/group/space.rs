//! Which entries a group accepts while a disk is short of space.
//!
//! The metadata group is exempt: its few entries use the reserve, so that the cluster can still be repaired.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use raftsearch_model::LogIndex;

use super::requests::refuse_proposals;
use super::{Action, Context, Group};
use crate::driver::Proposal;
use crate::handle::ABSENT;
use crate::log::LogEntry;
use crate::wire::{Body, Envelope, ReportedHealth, SnapshotAdvice};
use crate::{EntryClass, GroupId, GroupMember, ProposeError, ReplicaId};

/// Bulk writes wait while the unapplied bytes exceed the headroom divided by this. An entry takes space in the log and
/// again in a segment, and other leaders fill the same disk at the same time.
const IN_FLIGHT_DIVISOR: u64 = 8;
/// A smaller bulk write is an application's edit, which a minority of full disks does not stop.
const MIN_LOAD_BYTES: usize = 4 << 10;
/// The last space of a disk, which only votes, drops and the metadata may take.
const VOTE_RESERVE_BYTES: u64 = 64 << 10;
/// The zeros that the WAL writes ahead cover this much, so it needs no reserve file.
const MAX_UNRESERVED_BYTES: u64 = 128 << 10;
/// Each request for a larger reserve file costs a follower a retransmission, so it asks for this multiple of its need.
const RESERVE_GROWTH_FACTOR: u64 = 4;
/// A full follower counts as refusing its next entries once this many probes have shown that it did not store them.
const MIN_REJECTION_COUNT: u32 = 3;

#[derive(PartialEq)]
enum LogSpace {
    Reserved,
    /// The reserve file is growing.
    Requested,
    Unavailable,
}

impl Context {
    /// Returns the disk space that the queued records and `entry_bytes` more will take in the WAL.
    fn count_log_bytes(&self, entry_bytes: u64) -> u64 {
        (self.writer.get_pending_bytes() + entry_bytes) * self.writer.get_log().count_copies()
    }

    /// Returns the bytes that the WAL's files can grow by. A measurement counts a batch twice while it is being written, so
    /// the reserve file may hold more.
    fn count_free_log_bytes(&self) -> u64 {
        self.space.free_bytes.max(self.shared.disk_budget.get_reserve_file_bytes())
    }

    /// Returns whether `entry_bytes` would leave less than `reserve_bytes` to the WAL of a full disk.
    fn exhausts_log(&self, entry_bytes: u64, reserve_bytes: u64) -> bool {
        let log = self.writer.get_log();
        self.peers.own_health.is_disk_full
            && self.shared.tuning.max_reserve_file_bytes > 0
            && self.count_log_bytes(entry_bytes) + reserve_bytes
                > self.count_free_log_bytes() + log.get_preallocated_bytes()
    }

    /// Returns whether the entry `data` is larger than the reserve file of a full peer is expected to be, so that it would
    /// block all later entries. Reserve files follow the stored data, so that of a node with space is the estimate.
    fn exceeds_peer_reserve(&self, data: &[u8]) -> bool {
        !self.peers.own_health.is_disk_full
            && self.shared.tuning.max_reserve_file_bytes > 0
            && data.len() as u64 > self.shared.disk_budget.get_reserve_file_bytes().max(MAX_UNRESERVED_BYTES)
    }

    /// Returns whether the log looks exhausted only because a large batch is taking its space from the reserve file.
    pub(super) fn is_consuming_reserve_file(&self) -> bool {
        self.exhausts_log(0, VOTE_RESERVE_BYTES)
            && self.count_log_bytes(0) > MAX_UNRESERVED_BYTES
            && self.shared.disk_budget.get_reserve_file_bytes() > VOTE_RESERVE_BYTES
    }

    /// Asks the reserve file to cover writes of `entry_bytes`. A queued record cannot be withdrawn, so without its space it
    /// would block the WAL, and with that every vote and deletion, if another program filled the disk.
    fn request_log_space(&self, entry_bytes: u64, has_writes: impl FnOnce() -> bool) -> LogSpace {
        let log_bytes = self.count_log_bytes(entry_bytes);
        let reserve_bytes = (log_bytes + MAX_UNRESERVED_BYTES).min(self.shared.tuning.max_reserve_file_bytes);
        if log_bytes <= MAX_UNRESERVED_BYTES || !has_writes() {
            LogSpace::Reserved
        } else if reserve_bytes > self.space.free_bytes + self.count_log_bytes(0) {
            LogSpace::Unavailable
        } else if self.shared.disk_budget.request_log_space(reserve_bytes) {
            LogSpace::Reserved
        } else {
            LogSpace::Requested
        }
    }

    /// Returns whether the rate limit admits the single write `data` to the group of `descriptor`, and if so charges it.
    fn admit_throttled_write(&mut self, descriptor: &Bytes, data: &[u8]) -> bool {
        // A full leader hands over instead, and a rate alone would use up any reserve in time.
        if self.space.lacks_checkpoint_space && !self.peers.own_health.is_disk_full {
            return false;
        }
        // A tenant's small writes have their own share, so that its large ones do not stop them.
        let tenant = self.shared.factory.hash_tenant(descriptor, data) ^ u64::from(data.len() < MIN_LOAD_BYTES);
        self.write_throttle.admit_write(tenant, data.len() as f64 / self.space.margin_bytes as f64, self.now)
    }

    /// Returns whether the reserve file must cover the command `data`. On a full disk, [`Self::exhausts_log`] decides on
    /// deletions instead.
    fn needs_reserve_file(&self, data: &[u8]) -> bool {
        (data.len() as u64 > MAX_UNRESERVED_BYTES && !self.peers.own_health.is_disk_full)
            || self.shared.factory.classify_entry(data) != EntryClass::Maintenance
    }

    pub(super) fn is_write(&self, entry: &LogEntry) -> bool {
        entry.is_command() && self.shared.factory.classify_entry(&entry.data) != EntryClass::Maintenance
    }
}

impl Group {
    /// Returns `None` if `member` is not live.
    pub(super) fn find_member_health(&self, context: &Context, member: &GroupMember) -> Option<ReportedHealth> {
        if member.replica == self.raft.id {
            return Some(context.peers.own_health);
        }
        context.peers.get_live_member(member).map(|peer| peer.health)
    }

    fn has_quorum_with_space(&self, context: &Context) -> bool {
        let has_space =
            |voter: &GroupMember| self.find_member_health(context, voter).is_some_and(|health| !health.is_disk_full);
        self.configuration.has_quorum(has_space)
    }

    /// Returns whether a live member's disk is full, and the voters with space are no majority.
    pub(super) fn lacks_majority_with_space(&self, context: &Context) -> bool {
        let is_full = |member| self.find_member_health(context, member).is_some_and(|health| health.is_disk_full);
        self.configuration.iter_members().any(is_full) && !self.has_quorum_with_space(context)
    }

    /// Refuses the queued proposals that must not take space now.
    pub(super) fn refuse_proposals_without_space(&mut self, context: &mut Context) {
        // Without a leader, full disks may be what keeps the group from electing one.
        let is_responsible = self.is_leader() || self.raft.leader_id == raft::INVALID_ID;
        if self.id == GroupId::METADATA || !is_responsible || self.handle.lacks_majority() {
            return;
        }
        let list_healths =
            || self.configuration.iter_members().filter_map(|member| self.find_member_health(context, member));
        let refuses_loads = list_healths().any(|health| health.is_disk_full);
        let refuses_writes = self.lacks_majority_with_space(context);
        let has_backlog = list_healths().any(|health| health.delays_bulk_writes && !health.is_disk_full);
        self.withdrawal.max_deletion_bytes.take_if(|_| !refuses_writes);
        let max_deletion_bytes = self.withdrawal.max_deletion_bytes.unwrap_or(usize::MAX);
        let max_in_flight_bytes =
            (context.space.headroom_bytes.max(0) as u64 + context.space.margin_bytes) / IN_FLIGHT_DIVISOR;
        let mut in_flight_bytes = context.shared.unapplied_bytes.load(Relaxed);
        // The unapplied entries of a stalled group do not stop the other groups.
        let mut has_entries_in_flight = self.handle.tail_bytes.load(Relaxed) > 0;
        let (mut errors, mut accepted_bytes) = (Vec::new(), 0);
        let refused_proposals = Vec::from_iter(self.proposals.extract_if(.., |proposal| {
            let delays_bulk_writes = has_backlog || (has_entries_in_flight && in_flight_bytes > max_in_flight_bytes);
            let exhausts_log = context.exhausts_log(accepted_bytes + proposal.data.len() as u64, VOTE_RESERVE_BYTES);
            let class =
                (refuses_loads || delays_bulk_writes).then(|| context.shared.factory.classify_entry(&proposal.data));
            let is_throttled = has_backlog && class == Some(EntryClass::Write);
            errors.push(match class {
                Some(EntryClass::Write | EntryClass::BulkWrite) if refuses_writes => ProposeError::DiskFull,
                Some(EntryClass::BulkWrite) if refuses_loads && proposal.data.len() >= MIN_LOAD_BYTES => {
                    ProposeError::DiskFull
                }
                Some(EntryClass::Maintenance) if refuses_writes && context.exceeds_peer_reserve(&proposal.data) => {
                    ProposeError::DiskFull
                }
                Some(EntryClass::Maintenance) if proposal.data.len() > max_deletion_bytes => ProposeError::DiskFull,
                Some(EntryClass::BulkWrite) if delays_bulk_writes => ProposeError::Overloaded,
                _ if exhausts_log && !context.shared.factory.is_drop_entry(&proposal.data) => {
                    // The leadership moves to a replica with space, if there is one.
                    if refuses_writes { ProposeError::DiskFull } else { ProposeError::NotLeader { hint: None } }
                }
                _ if is_throttled && !context.admit_throttled_write(self.handle.get_descriptor(), &proposal.data) => {
                    ProposeError::Overloaded
                }
                _ => {
                    accepted_bytes += proposal.data.len() as u64;
                    in_flight_bytes += proposal.data.len() as u64;
                    has_entries_in_flight = true;
                    return false;
                }
            });
            true
        }));
        for (proposal, error) in refused_proposals.into_iter().zip(errors) {
            refuse_proposals(context, std::iter::once(proposal), error);
        }
    }

    /// Returns whether the queued proposals wait for the reserve file to grow.
    pub(super) fn awaits_log_space(&mut self, context: &mut Context) -> bool {
        let entry_bytes = self.proposals.iter().map(|proposal| proposal.data.len() as u64).sum();
        let needs_reserve = |proposal: &Proposal| context.needs_reserve_file(&proposal.data);
        let log_space = context.request_log_space(entry_bytes, || {
            self.id != GroupId::METADATA && self.proposals.iter().any(needs_reserve)
        });
        if log_space == LogSpace::Requested {
            self.probe_idle_log(context);
            return true;
        }
        if log_space == LogSpace::Reserved {
            return false;
        }
        let error =
            if context.peers.own_health.is_disk_full { ProposeError::DiskFull } else { ProposeError::Overloaded };
        refuse_proposals(context, self.proposals.extract_if(.., |proposal| needs_reserve(proposal)), error);
        false
    }

    /// Only an append shows that a disk hangs, and none is in flight while entries wait for the reserve file.
    fn probe_idle_log(&mut self, context: &mut Context) {
        if context.writer.get_pending_bytes() == 0 && context.space_probe_tick < context.tick {
            context.space_probe_tick = context.tick;
            self.write_probe_record(context);
        }
    }

    /// Returns whether the reserve file does not cover the writes in `envelope` yet. The leader then sends them again.
    pub(super) fn lacks_log_space(&mut self, context: &mut Context, envelope: &Envelope) -> bool {
        let Body::Append { entries, .. } = &envelope.body else { return false };
        let needs_reserve = |entry: &LogEntry| entry.is_command() && context.needs_reserve_file(&entry.data);
        let has_writes = || self.id != GroupId::METADATA && entries.iter().any(needs_reserve);
        let entry_bytes: u64 = entries.iter().map(LogEntry::get_size).sum();
        let log_space = context.request_log_space(entry_bytes, has_writes);
        if log_space == LogSpace::Requested {
            context
                .request_log_space(RESERVE_GROWTH_FACTOR * (entry_bytes + context.writer.get_pending_bytes()), || true);
            self.probe_idle_log(context);
        } else if log_space == LogSpace::Unavailable {
            context.oversized_append = Some((entry_bytes, context.tick));
        }
        log_space != LogSpace::Reserved
    }

    /// Resigns in favor of a majority of full followers that refuse this leader's entries, so that the next leader
    /// overwrites them. Otherwise it may [withdraw](super::withdrawal) them. Returns whether it has stopped leading.
    ///
    /// The election takes some of their vote reserve. Refused deletions alone do not justify it, because their retries
    /// would cause one after the other.
    pub(super) fn resign_if_entries_are_refused(&mut self, context: &mut Context) -> bool {
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.is_leader()) else {
            return false;
        };
        let is_refusing = |voter: &GroupMember| {
            leadership
                .get_follower(voter.replica)
                .is_some_and(|follower| follower.rejection_count >= MIN_REJECTION_COUNT)
                && self.find_member_health(context, voter).is_some_and(|health| health.is_disk_full)
        };
        if !self.configuration.has_quorum(is_refusing) {
            let can_store =
                |voter: &GroupMember| leadership.is_in_contact(context, voter.replica) && !is_refusing(voter);
            return self.configuration.iter_voters().any(is_refusing)
                && !self.configuration.has_quorum(can_store)
                && self.withdraw_refused_entries(context, false);
        }
        let successors = Vec::from_iter(self.configuration.voters.iter().copied().filter(is_refusing));
        self.record_refusal(context);
        let is_drop = |data: &[u8]| context.shared.factory.is_drop_entry(data);
        let mut entries = self.raft.store().iter_cached(self.raft.raft_log.committed + 1);
        let must_resign = self.handle.is_commit_stalled()
            && self.may_abandon_entries(context)
            && (entries.any(|(_, entry)| !entry.is_command() || context.is_write(entry) || is_drop(&entry.data))
                || self.proposals.iter().any(|proposal| is_drop(&proposal.data)));
        drop(entries);
        if must_resign {
            tracing::warn!(group = %self.id, "resigning, because a majority has no space for the uncommitted entries");
            self.resign_to(context, &successors);
        }
        must_resign || self.withdraw_refused_entries(context, true)
    }

    /// Returns whether the append in `envelope` would leave this follower no space to vote.
    fn takes_vote_reserve(&self, context: &Context, envelope: &Envelope) -> bool {
        let Body::Append { entries, .. } = &envelope.body else { return false };
        let is_limited = |entry: &LogEntry| entry.is_command() && !context.shared.factory.is_drop_entry(&entry.data);
        // Half of the reserve is for the entries that a leader with slightly more space has accepted.
        self.id != GroupId::METADATA
            && context.exhausts_log(entries.iter().map(LogEntry::get_size).sum(), VOTE_RESERVE_BYTES / 2)
            && entries.iter().any(is_limited)
    }

    /// Returns whether this follower ignores the append in `envelope`, to keep what is left of its reserve. It then
    /// cannot receive later deletions either, so it asks for a snapshot, which is fetched once it would free space.
    pub(super) fn refuses_append(&mut self, context: &mut Context, envelope: &Envelope) -> bool {
        if self.takes_vote_reserve(context, envelope) && !self.has_quorum_with_space(context) {
            return true;
        }
        if let Some(index) = context.shared.blocked_snapshots.find_purge_index(self.id, context.now)
            && self
                .configuration
                .has_quorum(|voter| context.peers.get_live_member(voter).is_some_and(|peer| !peer.health.is_disk_full))
        {
            self.request_snapshot(context, envelope.from, index);
            return true;
        }
        let refusal_tick = self.space_refusal_tick.take();
        let (Some(allowance_bytes), Body::Append { previous, commit_index, entries }) =
            (context.write_allowance_bytes.filter(|_| self.id != GroupId::METADATA), &envelope.body)
        else {
            return false;
        };
        // Deletions would wait forever behind an entry that no majority stores.
        if *commit_index <= previous.index && !self.has_quorum_with_space(context) {
            return false;
        }
        // An answer to a probe makes the leader send the entries again.
        let is_recent = refusal_tick.is_some_and(|tick| context.tick < tick + context.quorum_ticks);
        if is_recent || entries.is_empty() {
            self.space_refusal_tick = refusal_tick;
            return is_recent;
        }
        let is_write = |entry: &&LogEntry| context.is_write(entry);
        if let Some(remainder) =
            allowance_bytes.checked_sub(entries.iter().filter(is_write).map(LogEntry::get_size).sum())
        {
            context.write_allowance_bytes = Some(remainder);
            return false;
        }
        self.space_refusal_tick = Some(context.tick);
        self.request_snapshot(context, envelope.from, *commit_index);
        true
    }

    fn request_snapshot(&mut self, context: &mut Context, leader: ReplicaId, min_index: LogIndex) {
        self.set_ready_index(context, ABSENT);
        if let Some(leader) = self.find_route(leader) {
            let advice = SnapshotAdvice { min_index, source: leader.node, is_required: true };
            context.actions.push((self.id, Action::FetchSnapshot(advice)));
        }
    }
}
