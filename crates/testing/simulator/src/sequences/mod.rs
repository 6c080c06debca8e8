//! Sequences of faults and requests that independent random faults almost never form. Each begins in a healthy cluster.

mod disks;
mod identities;
mod requests;
mod rollbacks;

use raftsearch_simulation::Generator;
use rand::Rng;

use crate::faults::FaultInjector;
use crate::scenario::choose;
use crate::workload::Workload;

/// The method that [`Workload::check_fault_sequence`] calls for a variant describes it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum FaultSequence {
    FailedSync,
    FailedSnapshotSync,
    RollbackAfterCrash,
    RollbackBesidePausedLeader,
    RollbackBeforeGrowth,
    IsolationAfterGrowth,
    CloneOfStoppedNode,
    AdoptedMove,
    LostMetadataReply,
    LostReindexTarget,
    StalledLeader,
    OldExternalVersions,
}

impl FaultSequence {
    /// Samples the sequence of a run, if it has one.
    pub fn sample(generator: &mut Generator, initial_member_count: u64) -> Option<Self> {
        let mut sequences = vec![Self::FailedSync, Self::OldExternalVersions];
        match initial_member_count {
            1 => sequences.extend([Self::RollbackBeforeGrowth, Self::IsolationAfterGrowth].repeat(4)),
            _ => sequences.extend([
                Self::FailedSnapshotSync,
                Self::RollbackAfterCrash,
                Self::RollbackBesidePausedLeader,
                Self::LostMetadataReply,
                Self::LostReindexTarget,
                Self::StalledLeader,
                Self::CloneOfStoppedNode,
                Self::AdoptedMove,
            ]),
        }
        generator.random_bool(0.7).then(|| choose(generator, &sequences))
    }
}

impl Workload<'_> {
    /// Runs `sequence` if the cluster tolerates it, and repeats the checks of progress.
    pub async fn check_fault_sequence(
        &self,
        sequence: FaultSequence,
        injector: &FaultInjector<'_>,
    ) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        if cluster.has_damaged_member() {
            return Ok(());
        }
        injector.drain_destroyed_nodes().await?;
        client.wait_until_converged().await?;
        cluster.wait_until_healthy().await?;
        let (node_count, replica_count) = (cluster.list_members().len(), client.replica_count.get());
        tracing::info!(?sequence, node_count, "beginning a sequence of faults");
        match sequence {
            FaultSequence::FailedSync => {
                self.fail_syncs_before_power_loss().await?;
                self.fail_identity_syncs().await?;
            }
            FaultSequence::FailedSnapshotSync if replica_count >= 2 => self.fail_snapshot_syncs().await?,
            FaultSequence::RollbackAfterCrash if replica_count >= 3 => self.roll_back_after_crash(injector).await?,
            FaultSequence::RollbackBesidePausedLeader if replica_count == 3 => {
                self.roll_back_beside_paused_leader().await?
            }
            FaultSequence::RollbackBeforeGrowth if node_count == 1 => self.roll_back_before_growth().await?,
            FaultSequence::IsolationAfterGrowth if cluster.list_all_members().len() == 1 => {
                self.isolate_after_growth().await?
            }
            FaultSequence::CloneOfStoppedNode if node_count >= 2 => self.clone_stopped_node().await?,
            FaultSequence::AdoptedMove if node_count >= 2 => self.move_and_adopt_node().await?,
            FaultSequence::LostMetadataReply if node_count >= 3 => cluster.check_lost_metadata_reply().await?,
            FaultSequence::LostReindexTarget if node_count >= 3 => cluster.check_lost_reindex_target().await?,
            FaultSequence::StalledLeader if node_count >= 3 => cluster.check_stalled_leader(injector).await?,
            FaultSequence::OldExternalVersions => {
                cluster.check_old_external_versions(replica_count).await?;
                cluster.check_reclaimed_memtables(replica_count).await?;
            }
            _ => return Ok(()),
        }
        metrics::counter!("simulator_fault_sequences_total", "sequence" => format!("{sequence:?}")).increment(1);
        self.check_progress().await
    }
}
