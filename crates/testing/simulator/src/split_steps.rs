//! Detects the steps of a split, so that faults can be aimed at each.

use std::time::Duration;

use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_shard::ShardReader;

use crate::Cluster;
use crate::inspection::read_state;

/// It is shorter than a round trip.
const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// The moment at which the first node has taken a step of a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SplitStep {
    /// The metadata has `Begin`.
    Begun,
    /// The metadata has `Decide`.
    Decided,
    /// The parent has applied `Split`.
    Fenced,
    /// A child has a replica.
    Derived,
    /// A child has a leader.
    Elected,
}

impl SplitStep {
    /// The steps in their order.
    pub const ALL: [Self; 5] = [Self::Begun, Self::Decided, Self::Fenced, Self::Derived, Self::Elected];
}

impl Cluster {
    /// Waits until a split that begins after this call has reached `step`, and returns the group of its parent.
    pub async fn wait_for_split_step(&self, step: SplitStep) -> GroupId {
        let list_states = || {
            let members = self.list_members().into_iter();
            members.filter_map(|member| read_state(self.find_replica(member.id, GroupId::METADATA)?))
        };
        let min_group = list_states().map(|state| state.next_group).max().unwrap_or(0);
        loop {
            self.simulation.sleep(POLL_INTERVAL).await;
            let Some(state) = list_states().max_by_key(|state| state.index) else { continue };
            for (&parent, split) in state.splits.iter().filter(|(_, split)| split.first_group >= min_group) {
                let has_replica = |group, is_match: fn(&ReplicaHandle) -> bool| {
                    let members = self.list_members().into_iter();
                    members.filter_map(|member| self.find_replica(member.id, GroupId(group))).any(|it| is_match(&it))
                };
                let is_split = |replica: &ReplicaHandle| {
                    replica.get_reader().and_then(|it| it.downcast_ref::<ShardReader>()?.get_split()).is_some()
                };
                let is_reached = match step {
                    SplitStep::Begun => true,
                    SplitStep::Decided => split.decision.is_some() || has_replica(parent, is_split),
                    SplitStep::Fenced => has_replica(parent, is_split),
                    SplitStep::Derived => has_replica(split.first_group, |_| true),
                    SplitStep::Elected => has_replica(split.first_group, |replica| replica.get_leader().is_some()),
                };
                if is_reached {
                    return GroupId(parent);
                }
            }
        }
    }
}
