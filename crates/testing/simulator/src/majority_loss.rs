//! Takes the majority from a shard of a healthy cluster, so that the right responses are known exactly.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Change, Consistency, DocumentKey, ErrorCode, Operation, SearchRequest, ShardId, WriteOptions};
use raftsearch_multiraft::{Configuration, GroupId, GroupMember};
use raftsearch_runtime::Pool;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::SimulatedNode;
use crate::convergence::REQUEST_TIMEOUT;
use crate::faults::FaultInjector;
use crate::scenario::choose;
use crate::workload::Workload;

/// The promised time from the loss of a majority until writes are refused.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// How long a refusal may take after [`REFUSAL_DELAY`]. It allows for one call to each replica.
const MAX_REFUSAL_LATENCY: Duration = Duration::from_millis(250);
/// It outlasts [`REFUSAL_DELAY`] and the default timeout of a write.
const OUTAGE_DURATION: Duration = Duration::from_secs(8);
/// It outlasts the repair of a group after the loss of a disk.
const REPAIR_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outage {
    Kill,
    Pause,
    Isolation,
    /// The node answers heartbeats and reads, but stores no entry.
    HungLog,
}

fn is_moving(configuration: &Configuration) -> bool {
    let is_target = |voter: &GroupMember| configuration.target.voters.contains(&voter.node);
    configuration.is_joint() || !configuration.voters.iter().all(is_target)
}

impl Workload<'_> {
    /// Disables a majority of one shard. Every other node must refuse writes to each shard without a majority, and name
    /// exactly those in a `linearizable` search.
    pub async fn check_majority_loss(&self, injector: &FaultInjector<'_>) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        if client.replica_count.get() < 2 || cluster.has_damaged_member() {
            return Ok(());
        }
        cluster.wait_until_healthy().await?;
        let shards = client.get_shards(&cluster.choose_member()).await?;
        self.check_outage(&Vec::from_iter(shards.iter().map(|status| status.shard)), injector).await
    }

    /// Disables a majority of the voters of a moving one of `shards`, or else of the first one.
    async fn check_outage(&self, shards: &[ShardId], injector: &FaultInjector<'_>) -> Result<(), String> {
        let cluster = self.client.cluster;
        let list_configurations = |members: &[Rc<SimulatedNode>]| {
            Vec::from_iter(shards.iter().map(|&shard| (shard, cluster.find_shard_configuration(members, shard))))
        };
        let (outage, failed_nodes) = {
            let configurations = list_configurations(&cluster.list_members());
            let mut configurations = configurations.iter().filter_map(|(_, configuration)| configuration.as_deref());
            let moving = configurations.clone().find(|configuration| is_moving(configuration));
            metrics::counter!("simulator_majority_losses_during_moves_total").increment(moving.is_some().into());
            let configuration = moving.or(configurations.next()).ok_or("no shard has a replica")?;
            let mut voters = Vec::from_iter(configuration.voters.iter().map(|voter| voter.node));
            voters.sort_unstable();
            let generator = &mut *cluster.get_generator();
            let failed_nodes = Vec::from_iter(voters.choose_multiple(generator, voters.len().div_ceil(2)).copied());
            (choose(generator, &[Outage::Kill, Outage::Pause, Outage::Isolation, Outage::HungLog]), failed_nodes)
        };
        let (failed_members, other_members): (Vec<_>, Vec<_>) =
            cluster.list_members().into_iter().partition(|member| failed_nodes.contains(&member.id));
        // The replicas that a moving shard lists are not its voters, and a step of its move may end during the outage.
        let list_lost_shards = || {
            let has_quorum =
                |configuration: &Configuration| configuration.has_quorum(|it| !failed_nodes.contains(&it.node));
            let configurations = list_configurations(&other_members).into_iter();
            Vec::from_iter(
                configurations.filter(|(_, it)| !it.as_deref().is_some_and(has_quorum)).map(|(shard, _)| shard),
            )
        };
        let has_metadata_majority = || {
            let configuration = cluster.find_newest_configurations().remove(&GroupId::METADATA);
            configuration.is_some_and(|it| it.has_quorum(|voter| !failed_nodes.contains(&voter.node)))
        };
        let lost_shards = list_lost_shards();
        tracing::info!(?outage, ?failed_nodes, ?lost_shards, "shards lose their majority");
        for member in &failed_members {
            match outage {
                Outage::Kill => member.host.kill(),
                Outage::Pause => member.host.pause(),
                Outage::Isolation => cluster.isolate_member(member),
                Outage::HungLog => member.host.set_pool_latency(Pool::Log, OUTAGE_DURATION..=OUTAGE_DURATION),
            }
        }
        let end_outage = async |member: &Rc<SimulatedNode>| {
            cluster.keep_stopped(member, cluster.simulation.sleep(OUTAGE_DURATION)).await;
            member.host.resume();
            injector.reset_pool_latencies(member);
        };
        let check_member = async |member: &Rc<SimulatedNode>| {
            cluster.simulation.sleep(REFUSAL_DELAY).await;
            let current_shards = list_lost_shards();
            let overdue_shards = lost_shards.iter().filter(|shard| current_shards.contains(shard));
            let writes = join_all(overdue_shards.map(|&shard| self.check_refusal(member, shard, outage)));
            futures::join!(writes, self.check_shard_lists(member, &current_shards, outage, has_metadata_majority()));
        };
        futures::join!(
            join_all(failed_members.iter().map(end_outage)),
            // Only a write shows that a log hangs.
            join_all(lost_shards.iter().map(|&shard| self.write_to_shard(&other_members[0], shard))),
            join_all(other_members.iter().map(check_member)),
        );
        cluster.simulation.get_network().heal();
        metrics::counter!("simulator_majority_losses_total").increment(1);
        self.check_progress().await
    }

    async fn check_refusal(&self, member: &SimulatedNode, shard: ShardId, outage: Outage) {
        let cluster = self.client.cluster;
        let start = cluster.simulation.get_elapsed();
        let result = self.write_to_shard(member, shard).await;
        let latency = cluster.simulation.get_elapsed() - start;
        if !matches!(&result, Some(Err(error)) if error.code == ErrorCode::NoQuorum) || latency > MAX_REFUSAL_LATENCY {
            let node = member.id;
            let message = format!(
                "after {outage:?}, node {node} answered a write to shard {shard} in {latency:?} with {result:?}"
            );
            cluster.report_violation("refusal", message);
        }
    }

    /// Under tenant routing, searches a tenant of each shard, so both tenants that have lost a shard and ones that have not.
    async fn check_shard_lists(
        &self,
        member: &SimulatedNode,
        lost_shards: &[ShardId],
        outage: Outage,
        has_metadata_majority: bool,
    ) {
        if outage == Outage::HungLog {
            return;
        }
        let mut requests = vec![self.create_search()];
        if !self.client.get_settings().routing.is_hash() {
            let shards = self.client.list_shards().into_iter();
            requests.extend(shards.map(|shard| self.create_covering_search(&self.find_key(shard))));
        }
        let check = |request| self.check_shard_list(member, request, lost_shards, outage, has_metadata_majority);
        join_all(requests.into_iter().map(check)).await;
    }

    async fn check_shard_list(
        &self,
        member: &SimulatedNode,
        request: SearchRequest,
        lost_shards: &[ShardId],
        outage: Outage,
        has_metadata_majority: bool,
    ) {
        let request = SearchRequest { consistency: Consistency::Linearizable, tokens: Vec::new(), ..request };
        let span = {
            let history = self.client.history.borrow();
            history
                .find_split_span(&request.tenant, history.reindexes.len(), |_| true)
                .expect("the last reindex has finished")
        };
        let is_searched = |shard: &ShardId| self.client.get_settings().routing.is_hash() || span.contains(shard);
        let lost_shards = &Vec::from_iter(lost_shards.iter().copied().filter(is_searched));
        let knows_shards = self.client.cluster.find_own_collection(member.id).is_some();
        let Some(result) = self.client.search(member, request).await else { return };
        // A node that joined just before the outage may have no metadata. It must still refuse the search.
        if !knows_shards && result.as_ref().is_err_and(|error| error.code == ErrorCode::NoQuorum) {
            return;
        }
        let named_shards =
            result.as_ref().map_or_else(|error| &error.unreachable_shards, |page| &page.unreachable_shards);
        let must_succeed = lost_shards.is_empty() && has_metadata_majority;
        if named_shards != lost_shards || (must_succeed && result.is_err()) {
            let (node, error) = (member.id, result.as_ref().err());
            let message =
                format!("after {outage:?}, node {node} named {named_shards:?}, expected {lost_shards:?}: {error:?}");
            self.client.cluster.report_violation("shard list", message);
        }
    }

    /// Writes, reads and searches through every node after a group has lost a majority of its disks. Any request may fail,
    /// but no answer may lack an acknowledged write.
    pub async fn check_stopped_cluster(&self) {
        let (client, cluster) = (self.client, self.client.cluster);
        client.inspect_ranges();
        for member in &cluster.list_members() {
            if client.history.borrow().has_current_ranges() {
                join_all(client.list_shards().into_iter().map(|shard| self.write_to_shard(member, shard))).await;
            } else {
                // Without the ranges, no key can be chosen by its shard. These cover the tenants of the clients.
                join_all(self.keys.iter().map(|key| {
                    let key = DocumentKey::new(key.tenant.as_str(), format!("final-{}", key.id));
                    let operation = Operation { key, change: Change::Put(self.create_content()), if_version: None };
                    client.write(member, operation, WriteOptions::default())
                }))
                .await;
            }
            join_all(self.keys.iter().map(|key| client.get_document(member, key.clone(), REQUEST_TIMEOUT))).await;
            let (consistency, tokens) = (Consistency::Linearizable, Vec::new());
            client
                .search(member, SearchRequest { consistency, tokens, allow_partial: true, ..self.create_search() })
                .await;
        }
        client.check_history();
        metrics::counter!("simulator_stopped_clusters_total").increment(1);
    }

    /// Wipes one disk, and rolls another one back in place or to the disk that it has replaced. A shard may stop, but must
    /// not serve its old state.
    pub async fn check_wipe_with_rollback(&self) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        if client.replica_count.get() < 2 || cluster.has_damaged_member() {
            return Ok(());
        }
        cluster.wait_until_healthy().await?;
        let mut members = cluster.list_members();
        members.shuffle(&mut *cluster.get_generator());
        let (wiped, rolled_back) = (&members[0], &members[1]);
        let image = rolled_back.host.get_disk().create_image();
        if cluster.sample_event(0.5) {
            tracing::info!(node = rolled_back.id, "replacing a disk that will return");
            rolled_back.host.cut_power();
            rolled_back.host.get_disk().wipe();
            client.wait_until_converged().await?;
            cluster.wait_until_healthy().await?;
        }
        self.write_to_every_shard(wiped).await?;
        client.wait_until_converged().await?;
        tracing::info!(wiped = wiped.id, rolled_back = rolled_back.id, "wiping a disk and rolling another one back");
        wiped.host.cut_power();
        wiped.host.get_disk().wipe();
        rolled_back.host.kill();
        rolled_back.host.get_disk().restore_image(&image);
        rolled_back.is_damaged.set(true);
        cluster.simulation.sleep(REPAIR_DURATION).await;
        let read =
            async |shard| client.get_document(&cluster.choose_member(), self.find_key(shard), REQUEST_TIMEOUT).await;
        join_all(client.list_shards().into_iter().map(read)).await;
        client.check_history();
        metrics::counter!("simulator_wipes_with_rollback_total").increment(1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use raftsearch_model::CollectionRequest;
    use raftsearch_node::Tuning;
    use raftsearch_simulation::Simulation;

    use super::*;
    use crate::convergence::PROGRESS_TIMEOUT;
    use crate::{Client, Cluster, Scenario};

    /// Runs `steps` on three nodes that should be available, and returns the names of the failed checks.
    fn list_failed_checks(steps: impl AsyncFnOnce(&Workload, &Cluster)) -> Vec<String> {
        let cluster = Cluster::new(Simulation::new(0), 3, 0, Tuning::create_for_simulation());
        cluster.run(async {
            let request = CollectionRequest { shards: Some(2), ..CollectionRequest::new(1) };
            let client = Client::create_collection(&cluster, &request).await.unwrap();
            client.wait_until_converged().await.unwrap();
            let scenario = Scenario::sample(&mut cluster.simulation.create_generator());
            steps(&Workload::new(&client, &Scenario { expects_availability: true, ..scenario }), &cluster).await;
        });
        Vec::from_iter(BTreeSet::from_iter(cluster.list_violations().into_iter().map(|violation| violation.check)))
    }

    #[test]
    fn a_queued_write_and_an_incomplete_shard_list_are_violations() {
        let checks = list_failed_checks(async |workload, cluster| {
            let leader = workload.client.get_shards(&cluster.get_member(1)).await.unwrap()[0].leader.unwrap();
            let member = cluster.get_member(leader);
            cluster.isolate_member(&member);
            // The leader has not noticed its isolation yet.
            workload.check_refusal(&member, 0, Outage::Isolation).await;
            workload.check_shard_lists(&member, &[0, 1, 2], Outage::Isolation, false).await;
        });
        assert_eq!(checks, ["refusal", "shard list"]);
    }

    #[test]
    fn a_failed_search_without_a_lost_shard_is_a_violation() {
        let checks = list_failed_checks(async |workload, cluster| {
            // The invalid request fails without naming a shard.
            let request = SearchRequest { limit: usize::MAX / 2, ..workload.create_search() };
            workload.check_shard_list(&cluster.get_member(1), request, &[], Outage::Kill, true).await;
        });
        assert_eq!(checks, ["shard list"]);
    }

    #[test]
    fn a_shard_that_loses_its_majority_during_a_move_refuses_writes_and_is_named() {
        let has_learner: fn(&Configuration) -> bool = |it| is_moving(it) && !it.learners.is_empty();
        for (seed, is_due) in (0..32).zip([has_learner, Configuration::is_joint].into_iter().cycle()) {
            let cluster = Cluster::new(Simulation::new(seed), 4, 0, Tuning::create_for_simulation());
            cluster.run(async {
                let request = CollectionRequest { shards: Some(4), ..CollectionRequest::new(1) };
                let client = Client::create_collection(&cluster, &request).await.unwrap();
                client.wait_until_converged().await.unwrap();
                cluster.wait_until_healthy().await.unwrap();
                let scenario = Scenario::sample(&mut cluster.simulation.create_generator());
                cluster.join_node();
                let is_reached = || {
                    let members = cluster.list_members();
                    (0..4).filter_map(|shard| cluster.find_shard_configuration(&members, shard)).any(|it| is_due(&it))
                };
                assert!(cluster.simulation.wait_until(PROGRESS_TIMEOUT, is_reached).await, "seed {seed} has no move");
                let injector = FaultInjector::new(&cluster, &scenario);
                Workload::new(&client, &scenario).check_outage(&[0, 1, 2, 3], &injector).await.unwrap();
            });
            assert_eq!(cluster.list_violations(), [], "seed {seed}");
        }
    }

    #[test]
    fn a_failed_request_to_a_node_without_a_recorded_fault_is_a_violation() {
        let checks = list_failed_checks(async |workload, cluster| {
            cluster.isolate_member(&cluster.get_member(1));
            for _ in 0..20 {
                workload.send_request().await;
            }
        });
        assert_eq!(checks, ["availability"]);
    }

    #[test]
    fn a_lost_write_of_a_stopped_cluster_is_a_violation() {
        let checks = list_failed_checks(async |workload, cluster| {
            let members = cluster.list_members();
            let images = Vec::from_iter(members.iter().map(|member| member.host.get_disk().create_image()));
            for _ in 0..20 {
                workload.send_request().await;
            }
            members.iter().zip(&images).for_each(|(member, image)| member.restore_disk(image, true));
            cluster.wait_until_healthy().await.unwrap();
            workload.check_stopped_cluster().await;
        });
        assert!(checks.contains(&"StaleRead".to_owned()), "{checks:?}");
    }
}
