//! Slow syncs, full disks, delayed metadata and a lost metadata majority, each aimed at one step of a split.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_multiraft::GroupId;
use rand::seq::IndexedRandom;

use super::FaultInjector;
use crate::SplitStep;
use crate::scenario::choose;

#[derive(Clone, Copy, Debug)]
enum SplitFault {
    /// The disks of the parent's nodes are slow.
    SlowSyncs,
    /// The disk of one of the parent's nodes is full, or every disk.
    FullDiskDuringSplit,
    /// The metadata leader's messages to one node are held.
    DelayedMetadata,
    /// A majority of the metadata's voters is paused, with as few of the parent's nodes as possible.
    LostMetadataMajority,
}

impl FaultInjector<'_> {
    /// Injects one fault into most splits until the virtual time `end`.
    pub async fn aim_at_splits(&self, end: Duration) {
        let (cluster, runtime) = (self.cluster, self.cluster.simulation.get_runtime());
        if !self.scenario.has_splits || self.scenario.expects_availability {
            return;
        }
        loop {
            let step = choose(&mut cluster.get_generator(), &SplitStep::ALL);
            let deadline = runtime.now() + end.saturating_sub(cluster.simulation.get_elapsed());
            let Ok(parent) = runtime.timeout_at(deadline, cluster.wait_for_split_step(step)).await else { return };
            let faults = [
                SplitFault::SlowSyncs,
                SplitFault::FullDiskDuringSplit,
                SplitFault::DelayedMetadata,
                SplitFault::LostMetadataMajority,
            ];
            let fault = choose(&mut cluster.get_generator(), &faults);
            if cluster.sample_event(0.7) {
                let _shared = self.exclusion.read().await;
                tracing::info!(?fault, ?step, %parent, "begin");
                self.inject_split_fault(fault, parent).await;
                metrics::counter!("simulator_faults_total", "fault" => format!("{fault:?}")).increment(1);
            }
        }
    }

    async fn inject_split_fault(&self, fault: SplitFault, parent: GroupId) {
        let cluster = self.cluster;
        let (mut members, configurations) = (cluster.list_members(), cluster.find_newest_configurations());
        let is_voter =
            |group, node| configurations.get(&group).is_some_and(|it| it.iter_voters().any(|it| it.node == node));
        match fault {
            SplitFault::SlowSyncs => {
                members.retain(|member| is_voter(parent, member.id));
                join_all(members.iter().map(|member| member.faults.count_during(self.slow_disk(member)))).await;
            }
            SplitFault::FullDiskDuringSplit => {
                members.retain(|member| is_voter(parent, member.id));
                let member = members.choose(&mut cluster.get_generator()).cloned();
                if let Some(member) = member {
                    member.faults.count_during(self.fill_disks(&member)).await;
                }
            }
            SplitFault::DelayedMetadata => {
                let (network, member) = (cluster.simulation.get_network(), cluster.choose_member());
                if let Some(leader) = cluster.find_replica(member.id, GroupId::METADATA).and_then(|it| it.get_leader())
                {
                    let leader = cluster.get_member(leader);
                    network.block_link(&leader.host, &member.host);
                    leader.faults.count_during(member.faults.count_during(self.sleep_during_fault())).await;
                    network.heal();
                }
            }
            SplitFault::LostMetadataMajority => {
                members.retain(|member| is_voter(GroupId::METADATA, member.id));
                members.sort_by_key(|member| is_voter(parent, member.id));
                members.truncate(members.len().div_ceil(2));
                join_all(members.iter().map(|member| member.faults.count_during(self.pause_process(member)))).await;
            }
        }
    }
}
