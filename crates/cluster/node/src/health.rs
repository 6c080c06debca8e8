//! The health of the cluster, and whether a node can stop.
//!
//! Both must be known without the metadata group, so every node is asked for its replicas directly.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use raftsearch_context::has_disputed_results;
use raftsearch_metadata::{ClusterState, Liveness, plan_metadata_voters};
use raftsearch_model::{ClusterHealth, HealthCode, HealthReason, HealthStatus, NodeId, ShardId, StopSafety};
use raftsearch_multiraft::{Configuration, GroupId, MultiRaft, NodeProblems, ProbeResult, ReplicaId};
use raftsearch_protocol::decode_control;
use raftsearch_protocol::health::{NodeReport, REQUEST, ReplicaHealth, encode_reply};
use raftsearch_protocol::services::HEALTH_SERVICE;
use raftsearch_runtime::Instant;

use crate::member::Member;
use crate::upgrade::find_upgrade_cause;

/// A shard with fewer replicas has no majority without one of them.
const MIN_REDUNDANT_REPLICA_COUNT: usize = 3;
const MAX_LISTED_SHARDS: usize = 8;

/// A group as the metadata describes it.
struct ExpectedGroup<'a> {
    id: GroupId,
    /// `None` for the metadata group.
    shard: Option<(&'a str, ShardId)>,
    voters: &'a [NodeId],
    /// What the operator has asked for. `voters` approaches it one move at a time.
    replica_count: usize,
}

/// The metadata, and the reports of the nodes that answered.
pub(crate) struct HealthSnapshot {
    /// When the reports were requested.
    pub start_time: Instant,
    unix_time_ms: u64,
    state: Arc<ClusterState>,
    /// Whether `state` is known to be current.
    is_synced: bool,
    /// See [`find_upgrade_cause`].
    upgrade_cause: Option<&'static str>,
    reports: BTreeMap<NodeId, NodeReport>,
    /// It has the same nodes as `reports`.
    problems: BTreeMap<NodeId, NodeProblems>,
    /// The group of the parent of each child that a split has just created.
    parent_groups: BTreeMap<u64, u64>,
}

pub(crate) fn register_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(HEALTH_SERVICE, move |request| {
        let Some(member) = weak_member.upgrade() else { return };
        if let Some((version, REQUEST)) = decode_control(&request.payload) {
            member.runtime.clone().spawn(async move {
                let report = create_probed_report(&member).await;
                let problems = member.multiraft.get_problems();
                request.responder.respond(&encode_reply(version, &report, &problems));
            });
        }
    });
}

/// Returns the state at the time of the request, corrected by the results of the probes.
async fn create_probed_report(member: &Member) -> NodeReport {
    let multiraft = &member.multiraft;
    let mut report = create_report(multiraft);
    let ProbeResult { is_disk_stalled, stalled_peers } =
        multiraft.probe_disk_and_links(multiraft.list_voting_peers()).await;
    report.replicas.values_mut().for_each(|replica| replica.is_ready &= !is_disk_stalled);
    report.live_peers.iter_mut().for_each(|peers| peers.retain(|peer| !stalled_peers.contains(peer)));
    report.is_disk_stalled = is_disk_stalled;
    report
}

pub(crate) fn create_report(multiraft: &MultiRaft) -> NodeReport {
    let handles = multiraft.list_groups().into_iter().filter_map(|group| multiraft.get_replica(group));
    let stalled_groups = multiraft.get_problems().stalled_groups;
    let replicas = handles.map(|handle| {
        // A stalled apply has its own reason. Otherwise the replica lacks entries, which its group would wait for.
        let lacks_entries = handle.is_lagging() && !stalled_groups.contains(&handle.get_group());
        let is_serving = !has_disputed_results(&handle) && !handle.is_damaged();
        // It is read first, so that `is_ready` covers its repair.
        let configuration = handle.get_configuration();
        let health = ReplicaHealth {
            replica: handle.get_replica_id(),
            is_ready: is_serving
                && handle.is_ready()
                && !handle.is_cold()
                && !lacks_entries
                && handle.get_leader().is_some()
                && !handle.is_repair_unconfirmed(),
            is_halted: handle.is_halted(),
            led_configuration: (is_serving
                && handle.is_leader()
                && handle.has_quorum_contact()
                && !handle.is_commit_stalled())
            .then_some(configuration),
        };
        (handle.get_group(), health)
    });
    let peers = multiraft.get_transport().list_connected_peers().into_iter();
    NodeReport {
        is_disk_full: multiraft.get_identity().get_log().is_disk_full(),
        replicas: replicas.collect(),
        is_disk_stalled: false,
        live_peers: Some(peers.filter(|&peer| multiraft.is_node_alive(peer)).collect()),
        relayed_peers: multiraft.get_transport().list_relayed_peers(),
    }
}

impl HealthSnapshot {
    pub async fn collect(member: &Member, is_synced: bool) -> Self {
        let (multiraft, state) = (&member.multiraft, member.catalog.get_state());
        let (start_time, unix_time_ms) = (member.runtime.now(), member.runtime.clock.get_unix_time_ms());
        let calls = state.nodes.keys().filter(|&&node| multiraft.is_node_alive(node)).map(|&node| async move {
            if node == member.config.id {
                return Some((node, (create_probed_report(member).await, multiraft.get_problems())));
            }
            Some((node, member.fetch_health_report(node).await?))
        });
        let replies = join_all(calls).await.into_iter().flatten();
        let (reports, problems) = replies.map(|(node, (report, problems))| ((node, report), (node, problems))).unzip();
        let (snapshot, upgrade_cause) = (member.catalog.snapshot.load(), find_upgrade_cause(member));
        let parent_groups =
            snapshot.entries.values().flat_map(|it| it.routes.iter_starting_groups(start_time)).collect();
        Self { start_time, unix_time_ms, state, is_synced, upgrade_cause, reports, problems, parent_groups }
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.state.nodes.contains_key(&node)
    }

    pub fn assess_cluster(&self) -> ClusterHealth {
        // After a join, the metadata group's target lags behind its planned voters.
        let down_learners = self.state.nodes.keys().copied().filter(|node| !self.reports.contains_key(node)).collect();
        let planned_voters = plan_metadata_voters(&self.state, &Liveness { down_learners, ..Liveness::default() });
        let mut reasons = self.list_group_reasons(|group| {
            let Some(configuration) = self.find_configuration(group.id) else {
                return Some(if self.iter_replicas(group.id).any(|replica| replica.is_halted) {
                    HealthCode::Halted
                } else if self.parent_groups.get(&group.id.0).is_some_and(|&it| self.has_ready_leader(GroupId(it))) {
                    HealthCode::ReducedRedundancy
                } else {
                    HealthCode::NoLeader
                });
            };
            let is_ready = |node, replica| self.is_replica_ready(group.id, node, replica);
            if group.shard.is_some() && !configuration.has_quorum(|voter| !self.is_disk_full(voter.node)) {
                return Some(HealthCode::NoWritableMajority);
            }
            let expected_count =
                group.voters.len().max(if group.shard.is_none() { planned_voters.len() } else { group.replica_count });
            let is_complete = configuration.voters.len() >= expected_count
                && (!configuration.is_joint() || configuration.outgoing_voters.len() >= expected_count)
                && configuration.iter_voters().all(|voter| is_ready(voter.node, voter.replica));
            (!is_complete).then_some(HealthCode::ReducedRedundancy)
        });
        for (node, _) in self.reports.iter().filter(|(_, report)| report.is_disk_stalled) {
            let message = format!("the disk of node {node} is too slow to store writes");
            reasons.push(HealthReason { code: HealthCode::ReducedRedundancy, message });
        }
        reasons.extend(self.list_awaited_node_reasons());
        reasons.extend(self.list_problem_reasons(HealthCode::ApplyStalled, |problems| &problems.stalled_groups));
        reasons.extend(
            self.list_problem_reasons(HealthCode::CheckpointFailing, |problems| &problems.failing_checkpoint_groups),
        );
        reasons.extend(self.list_problem_reasons(HealthCode::ReplicaDamaged, |problems| &problems.damaged_groups));
        reasons.extend(self.list_problem_reasons(HealthCode::ReplicasDiffer, |problems| &problems.disputed_groups));
        reasons.extend(self.list_problem_reasons(HealthCode::DiskFull, |problems| &problems.blocked_snapshot_groups));
        reasons.extend(self.list_waiting_move_reasons());
        let mut add_nodes = |code, description: &str, is_affected: &dyn Fn(NodeId) -> bool| {
            let nodes: Vec<_> = self.state.nodes.keys().filter(|&&node| is_affected(node)).collect();
            if !nodes.is_empty() {
                reasons.push(HealthReason { code, message: format!("the nodes {nodes:?} {description}") });
            }
        };
        add_nodes(HealthCode::NodeDown, "do not answer", &|node| !self.reports.contains_key(&node));
        add_nodes(HealthCode::DiskFull, "have full disks", &|node| self.is_disk_full(node));
        add_nodes(HealthCode::ReducedRedundancy, "lose packets on most of their links", &|node| {
            self.problems.get(&node).is_some_and(|problems| problems.has_packet_loss)
        });
        add_nodes(HealthCode::WalGrowing, "cannot truncate their write-ahead logs", &|node| {
            self.problems.get(&node).is_some_and(|problems| problems.is_wal_growing)
        });
        for (node, report) in self.reports.iter().filter(|(_, report)| !report.relayed_peers.is_empty()) {
            let peers = Vec::from_iter(&report.relayed_peers);
            let message = format!("node {node} reaches the nodes {peers:?} only through another node");
            reasons.push(HealthReason { code: HealthCode::ReducedRedundancy, message });
        }
        for (node, peers) in self.find_broken_links() {
            let message = format!("node {node} cannot send writes to the nodes {:?}", Vec::from_iter(peers));
            reasons.push(HealthReason { code: HealthCode::ReducedRedundancy, message });
        }
        // Nothing repairs such shards, and their drop needs the majority of each.
        for (name, _) in self.state.collections.iter().filter(|(_, collection)| collection.is_dropping) {
            let message = format!(
                "the drop of collection \"{name}\" has not finished; if that lasts, start its nodes or run `raftsearch recover`"
            );
            reasons.push(HealthReason { code: HealthCode::ReducedRedundancy, message });
        }
        if self.state.is_recovering() {
            let message = "a forced recovery has not finished, so no shard can be created or split; if its command has \
                           ended, repeat `raftsearch recover`";
            reasons.push(HealthReason { code: HealthCode::ReducedRedundancy, message: message.into() });
        }
        if let Some(cause) = self.upgrade_cause {
            reasons.push(HealthReason { code: HealthCode::UpgradeRequired, message: cause.into() });
        }
        reasons.extend(crate::standby_health::list_standby_reasons(&self.state, self.unix_time_ms));
        for job in self.state.list_restore_jobs() {
            reasons.push(HealthReason { code: HealthCode::RestoreUnfinished, message: job.describe() });
        }
        let statuses = reasons.iter().map(|reason| match reason.code {
            HealthCode::Halted
            | HealthCode::NoLeader
            | HealthCode::NoWritableMajority
            | HealthCode::UpgradeRequired => HealthStatus::Red,
            HealthCode::ApplyStalled if self.has_stalled_leader() => HealthStatus::Red,
            _ => HealthStatus::Yellow,
        });
        ClusterHealth { status: statuses.max().unwrap_or(HealthStatus::Green), reasons }
    }

    pub fn assess_stop(&self, node: NodeId) -> StopSafety {
        let reasons = self.list_group_reasons(|group| {
            let Some(configuration) = self.find_configuration(group.id) else {
                let has_replica = self.reports.get(&node).is_none_or(|report| report.replicas.contains_key(&group.id));
                return has_replica.then_some(HealthCode::NoLeader);
            };
            let is_survivor = |voter: &raftsearch_multiraft::GroupMember| {
                voter.node != node
                    && !self.is_disk_full(voter.node)
                    && self.is_replica_ready(group.id, voter.node, voter.replica)
                    && !self.problems[&voter.node].stalled_groups.contains(&group.id)
            };
            // A lower replica count may remove the other replicas at any moment, even if it has been undone since.
            let lowest_count = group.replica_count.min(group.voters.len()).min(configuration.target.voters.len());
            let is_losing_redundancy =
                group.shard.is_some() && lowest_count < MIN_REDUNDANT_REPLICA_COUNT && group.voters.contains(&node);
            let survives = !is_losing_redundancy
                && self.has_ready_leader(group.id)
                && configuration.iter_voters().filter(|voter| is_survivor(voter)).any(|candidate| {
                    configuration.has_quorum(|voter| is_survivor(voter) && self.has_link(candidate.node, voter.node))
                });
            (!survives && configuration.iter_voters().any(|voter| voter.node == node))
                .then_some(HealthCode::NeededForMajority)
        });
        StopSafety { safe_to_stop: reasons.is_empty(), reasons }
    }

    /// Returns the newest configuration of a leader of `group`. Without current metadata, no answer would be complete,
    /// so the metadata group then counts as leaderless.
    fn find_configuration(&self, group: GroupId) -> Option<&Configuration> {
        let configurations = self.iter_replicas(group).filter_map(|replica| replica.led_configuration.as_deref());
        configurations
            .max_by_key(|configuration| configuration.index)
            .filter(|_| self.is_synced || group != GroupId::METADATA)
    }

    fn is_replica_ready(&self, group: GroupId, node: NodeId, replica: ReplicaId) -> bool {
        let health = self.reports.get(&node).and_then(|report| report.replicas.get(&group));
        health.is_some_and(|health| health.replica == replica && health.is_ready)
    }

    /// Until the leader is ready, its followers may need the voters of an earlier configuration.
    fn has_ready_leader(&self, group: GroupId) -> bool {
        self.iter_replicas(group).any(|replica| replica.is_ready && replica.led_configuration.is_some())
    }

    fn iter_replicas(&self, group: GroupId) -> impl Iterator<Item = &ReplicaHealth> {
        self.reports.values().filter_map(move |report| report.replicas.get(&group))
    }

    /// Returns whether `node`, which has answered, exchanges frames with `peer` without a relay.
    fn has_link(&self, node: NodeId, peer: NodeId) -> bool {
        let is_relayed = |node, peer| self.reports.get(&node).is_some_and(|it| it.relayed_peers.contains(&peer));
        let is_live = !self.is_link_broken(node, peer) && !self.is_link_broken(peer, node);
        node == peer || (is_live && !is_relayed(node, peer) && !is_relayed(peer, node))
    }

    /// Returns whether both nodes have answered, but `node` cannot send entries to `peer`.
    fn is_link_broken(&self, node: NodeId, peer: NodeId) -> bool {
        let live_peers = self.reports.get(&node).and_then(|report| report.live_peers.as_ref());
        node != peer && self.reports.contains_key(&peer) && live_peers.is_some_and(|peers| !peers.contains(&peer))
    }

    /// Returns for each node the peers that vote in a group with it, and to which its link is broken.
    fn find_broken_links(&self) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
        let mut links = BTreeMap::<_, BTreeSet<_>>::new();
        let replicas = self.reports.values().flat_map(|report| report.replicas.values());
        for configuration in replicas.filter_map(|replica| replica.led_configuration.as_deref()) {
            let iter_nodes = || configuration.iter_voters().map(|voter| voter.node);
            for (node, peer) in iter_nodes().flat_map(|node| iter_nodes().map(move |peer| (node, peer))) {
                if self.is_link_broken(node, peer) {
                    links.entry(node).or_default().insert(peer);
                }
            }
        }
        links
    }

    fn is_disk_full(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|report| report.is_disk_full)
    }

    fn has_stalled_leader(&self) -> bool {
        self.reports.iter().any(|(node, report)| {
            let mut replicas = self.problems[node].stalled_groups.iter().filter_map(|group| report.replicas.get(group));
            replicas.any(|replica| replica.led_configuration.is_some())
        })
    }

    /// Returns one reason for each collection and each node whose log a group without a leader waits for.
    fn list_awaited_node_reasons(&self) -> Vec<HealthReason> {
        let mut groups_by_node = BTreeMap::<NodeId, BTreeSet<GroupId>>::new();
        for (&node, groups) in self.problems.values().flat_map(|problems| &problems.awaited_nodes) {
            let leaderless_groups = groups.iter().filter(|&&group| self.find_configuration(group).is_none());
            groups_by_node.entry(node).or_default().extend(leaderless_groups);
        }
        let reasons = groups_by_node.into_iter().flat_map(|(node, groups)| {
            let reasons = self.list_group_reasons(|group| groups.contains(&group.id).then_some(HealthCode::NoLeader));
            reasons.into_iter().map(move |HealthReason { code, message }| HealthReason {
                code,
                message: format!(
                    "{message}, because a majority with a restarted node waits for node {node}, which runs and may have \
                     a newer log; repair its links, or the disks of the replicas"
                ),
            })
        });
        reasons.collect()
    }

    /// Returns one reason for each collection and each node that is to receive one of its replicas, but cannot store it.
    fn list_waiting_move_reasons(&self) -> Vec<HealthReason> {
        let mut reasons = Vec::new();
        for &node in self.state.nodes.keys() {
            let (code, cause) = match self.reports.get(&node) {
                None => (HealthCode::NodeDown, "which does not answer"),
                Some(report) if report.is_disk_full => (HealthCode::DiskFull, "whose disk is full"),
                Some(report) if report.is_disk_stalled => (HealthCode::ReducedRedundancy, "whose disk is too slow"),
                Some(_) => continue,
            };
            let lacks_voter = |configuration: &Configuration| configuration.iter_voters().all(|it| it.node != node);
            let is_waiting = |group: &ExpectedGroup| {
                group.shard.is_some()
                    && group.voters.contains(&node)
                    && self.find_configuration(group.id).is_some_and(lacks_voter)
            };
            for (code, subject) in self.list_group_findings(|group| is_waiting(group).then_some(code)) {
                let message = format!("{subject}: the move of a replica waits for node {node}, {cause}");
                reasons.push(HealthReason { code, message });
            }
        }
        reasons
    }

    /// Returns one reason with `code` for each node and collection that has one of the groups of `get_groups`.
    fn list_problem_reasons(&self, code: HealthCode, get_groups: fn(&NodeProblems) -> &[GroupId]) -> Vec<HealthReason> {
        let groups_by_node = self.problems.iter().map(|(node, problems)| (node, get_groups(problems)));
        let reasons = groups_by_node.filter(|(_, groups)| !groups.is_empty()).flat_map(|(node, groups)| {
            let reasons = self.list_group_reasons(|group| groups.contains(&group.id).then_some(code));
            reasons
                .into_iter()
                .map(move |reason| HealthReason { code, message: format!("{} on node {node}", reason.message) })
        });
        reasons.collect()
    }

    /// Returns one reason for each code and collection that `assess` finds.
    fn list_group_reasons(&self, assess: impl Fn(&ExpectedGroup) -> Option<HealthCode>) -> Vec<HealthReason> {
        let describe = |(code, subject)| {
            let problem = match code {
                HealthCode::Halted => "replicas have diverged, so a forced recovery is needed",
                HealthCode::NoLeader => "no leader with a majority",
                HealthCode::NoWritableMajority => "too many disks are full to accept writes",
                HealthCode::NeededForMajority => "the other ready replicas are no majority",
                HealthCode::ApplyStalled => "the log is no longer applied",
                HealthCode::DiskFull => "the snapshot does not fit on the disk",
                HealthCode::CheckpointFailing => "checkpoints fail",
                HealthCode::ReplicaDamaged => "the replica is damaged or has diverged",
                HealthCode::ReplicasDiffer => "no majority confirms the replica, which differs from another,",
                _ => "a replica is missing, down or recovering",
            };
            HealthReason { code, message: format!("{subject}: {problem}") }
        };
        self.list_group_findings(assess).into_iter().map(describe).collect()
    }

    /// Returns each code that `assess` finds, once for each collection, with a description of its shards.
    fn list_group_findings(&self, assess: impl Fn(&ExpectedGroup) -> Option<HealthCode>) -> Vec<(HealthCode, String)> {
        let collections = self.state.collections.iter().filter(|(_, collection)| !collection.is_dropping);
        let shard_groups = collections.flat_map(|(name, collection)| {
            self.state.iter_placed_shards(collection).map(move |(shard, id, placement)| ExpectedGroup {
                id,
                shard: Some((name, shard)),
                voters: &placement.target.voters,
                replica_count: collection.settings.replicas as usize,
            })
        });
        let voters = &self.state.metadata_target.voters;
        let metadata_group = ExpectedGroup { id: GroupId::METADATA, shard: None, voters, replica_count: voters.len() };
        let mut findings = BTreeMap::<_, BTreeSet<ShardId>>::new();
        for group in shard_groups.chain([metadata_group]) {
            if let Some(code) = assess(&group) {
                let (collection, shard) = group.shard.unzip();
                findings.entry((code, collection)).or_default().extend(shard);
            }
        }
        let describe = |((code, collection), shards): ((HealthCode, Option<&str>), BTreeSet<ShardId>)| {
            let listed: Vec<_> = shards.iter().take(MAX_LISTED_SHARDS).collect();
            let subject = collection.map_or("the metadata group".to_owned(), |name| {
                format!("{} shards of collection \"{name}\", starting with {listed:?}", shards.len())
            });
            (code, subject)
        };
        findings.into_iter().map(describe).collect()
    }
}
