//! Which entries a group accepts while a disk is short of space.
//!
//! The metadata group is exempt: its few entries use the reserve, so that the cluster can still be repaired.

use std::sync::atomic::Ordering::Relaxed;

use super::requests::refuse_proposals;
use super::{Action, Context, Group};
use crate::handle::ABSENT;
use crate::log::LogEntry;
use crate::wire::{Body, Envelope, NodeHealth, SnapshotAdvice};
use crate::{EntryClass, GroupId, Member, ProposeError};

/// Bulk writes wait while the unapplied bytes exceed the headroom divided by this. An entry takes space in the log and
/// again in a segment, and other leaders fill the same disk at the same time.
const IN_FLIGHT_DIVISOR: u64 = 8;
/// A smaller bulk write is an application's edit, which a minority of full disks does not stop.
const MIN_LOAD_BYTES: usize = 16 << 10;

/// What the disks of a group's replicas allow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Restriction {
    DelayBulkWrites,
    RefuseLoads,
    RefuseWrites,
}

impl Group {
    /// Returns `None` if `member` is not live.
    fn find_member_health(&self, context: &Context, member: &Member) -> Option<NodeHealth> {
        if member.replica == self.raft.id {
            return Some(context.peers.own_health);
        }
        context.peers.get_live_member(member).map(|peer| peer.health)
    }

    fn has_quorum_with_space(&self, context: &Context) -> bool {
        let has_space =
            |voter: &Member| self.find_member_health(context, voter).is_some_and(|health| !health.is_disk_full);
        self.configuration.has_quorum(has_space)
    }

    fn find_restriction(&self, context: &Context) -> Option<Restriction> {
        let list_healths =
            || self.configuration.iter_members().filter_map(|member| self.find_member_health(context, member));
        if !list_healths().any(|health| health.is_disk_full) {
            list_healths().any(|health| health.delays_bulk_writes).then_some(Restriction::DelayBulkWrites)
        } else if (self.is_leader() && context.peers.own_health.is_disk_full) || !self.has_quorum_with_space(context) {
            Some(Restriction::RefuseWrites)
        } else {
            Some(Restriction::RefuseLoads)
        }
    }

    /// Refuses the queued proposals that must not take space now.
    pub(super) fn refuse_proposals_without_space(&mut self, context: &Context) {
        // Without a leader, full disks may be what keeps the group from electing one.
        let is_responsible = self.is_leader() || self.raft.leader_id == raft::INVALID_ID;
        if self.id == GroupId::METADATA || !is_responsible || !self.handle.has_quorum_contact() {
            return;
        }
        let restriction = self.find_restriction(context);
        let max_in_flight_bytes =
            (context.space.headroom_bytes.max(0) as u64 + context.space.margin_bytes) / IN_FLIGHT_DIVISOR;
        let mut in_flight_bytes = context.shared.unapplied_bytes.load(Relaxed);
        // The unapplied entries of a stalled group do not stop the other groups.
        let mut has_entries_in_flight = self.handle.tail_bytes.load(Relaxed) > 0;
        let refused_proposals = self.proposals.extract_if(.., |proposal| {
            let classify_entry = || context.shared.factory.classify_entry(&proposal.data);
            let is_refused = match restriction {
                Some(Restriction::RefuseWrites) => classify_entry() != EntryClass::Maintenance,
                Some(Restriction::RefuseLoads) if proposal.data.len() < MIN_LOAD_BYTES => false,
                None if !has_entries_in_flight || in_flight_bytes <= max_in_flight_bytes => false,
                _ => classify_entry() == EntryClass::BulkWrite,
            };
            if !is_refused {
                in_flight_bytes += proposal.data.len() as u64;
                has_entries_in_flight = true;
            }
            is_refused
        });
        let error = match restriction {
            None | Some(Restriction::DelayBulkWrites) => ProposeError::Overloaded,
            Some(Restriction::RefuseLoads | Restriction::RefuseWrites) => ProposeError::DiskFull,
        };
        refuse_proposals(context, refused_proposals, error);
    }

    /// Returns whether this follower ignores the append in `envelope`, to keep what is left of its reserve. It then
    /// cannot receive later deletions either, so it asks for a snapshot, which is fetched once it would free space.
    pub(super) fn refuses_append(&mut self, context: &mut Context, envelope: &Envelope) -> bool {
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
        let is_write = |entry: &&LogEntry| {
            entry.is_command() && context.shared.factory.classify_entry(&entry.data) != EntryClass::Maintenance
        };
        if let Some(remainder) =
            allowance_bytes.checked_sub(entries.iter().filter(is_write).map(LogEntry::get_size).sum())
        {
            context.write_allowance_bytes = Some(remainder);
            return false;
        }
        self.space_refusal_tick = Some(context.tick);
        self.set_ready_index(context, ABSENT);
        if let Some(leader) = self.find_route(envelope.from) {
            let advice = SnapshotAdvice { min_index: *commit_index, source: leader.node, is_required: true };
            context.actions.push((self.id, Action::FetchSnapshot(advice)));
        }
        true
    }
}
