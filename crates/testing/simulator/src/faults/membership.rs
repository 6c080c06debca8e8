//! Nodes that join, are drained, or fail for good.

use super::FaultInjector;
use crate::SimulatedNode;
use crate::convergence::PROGRESS_TIMEOUT;

const MAX_NODE_COUNT: usize = 7;

impl FaultInjector<'_> {
    pub(super) fn join_node(&self) -> bool {
        let members = self.cluster.list_members();
        let is_allowed = self.are_lasting_faults_allowed.get()
            && members.len() < MAX_NODE_COUNT
            && (members.len() > 1 || members[0].is_ready());
        is_allowed.then(|| self.cluster.join_node()).is_some()
    }

    /// Returns whether enough nodes stay if `member` goes. If not, it adds a node for a later attempt.
    fn prepare_departure(&self, member: &SimulatedNode) -> bool {
        let required_count = self.scenario.collection.replicas.unwrap_or(1) as usize;
        let members = self.cluster.list_members();
        let others = || members.iter().filter(|other| other.id != member.id && !other.is_leaving.get());
        if others().count() < required_count {
            self.join_node();
            return false;
        }
        self.are_lasting_faults_allowed.get() && !member.is_leaving.get() && others().all(|other| other.is_ready())
    }

    pub(super) async fn drain_node(&self, member: &SimulatedNode) -> bool {
        let is_allowed = member.is_ready() && self.prepare_departure(member);
        if is_allowed {
            // `finish_drains` repeats a request that fails.
            drop(self.cluster.drain_member(member).await);
        }
        is_allowed
    }

    /// Stops a node for good. Its replicas are replaced after the delay, or sooner if the operator drains it.
    pub(super) async fn destroy_node(&self, member: &SimulatedNode) -> bool {
        // One of two replicas is replaced only when its node returns with another disk.
        let has_majority = self.scenario.collection.replicas >= Some(3);
        let is_allowed = has_majority && self.can_lose_disk(member) && self.prepare_departure(member);
        if is_allowed {
            self.note_state_loss();
            member.host.cut_power();
            member.is_retired.set(true);
            member.record_disk_loss();
            if self.cluster.sample_event(0.5) {
                drop(self.cluster.drain_member(member).await);
            }
        }
        is_allowed
    }

    /// Drains the nodes that have failed for good.
    pub async fn drain_destroyed_nodes(&self) -> Result<(), String> {
        let members = self.cluster.list_all_members();
        members.iter().filter(|member| member.is_retired.get()).for_each(|member| member.is_leaving.set(true));
        self.finish_drains().await
    }

    /// Repeats every drain request until it is accepted. A node that gets a new disk id before it has learned of its
    /// removal joins as a new node, so a damaged node is drained until it exits.
    pub async fn finish_drains(&self) -> Result<(), String> {
        for member in self.cluster.list_all_members().into_iter().filter(|member| member.is_leaving.get()) {
            let drain = async || {
                self.cluster.drain_member(&member).await?;
                let may_rejoin = member.is_damaged.get() && !member.is_retired.get();
                if may_rejoin { Err(format!("the drained node {} has not exited", member.id)) } else { Ok(()) }
            };
            self.cluster.wait_until(PROGRESS_TIMEOUT, drain).await?;
        }
        Ok(())
    }
}
