//! Asks all nodes for their replicas, in as many rounds as a plan needs.
//!
//! The replies of one round are of different moments, so a healthy group that is moving can seem to lack replicas. If a later
//! round shows the same [`Membership`], the group had it on all nodes at once between the two rounds, because replica ids,
//! configuration indexes and tombstones only rise. Only such a group gets a step or is skipped.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_model::{Error, ErrorCode, FormatVersion, LogIndex, NodeId, RecoveryRequest, Result};
use raftsearch_multiraft::{DiskId, GroupId, ReplicaId};
use raftsearch_protocol::recovery::{Call, Inventory, Participant, Progress, Reply, StoredPlan};
use raftsearch_runtime::Instant;

use crate::inventory::complete_inventory;
use crate::plan::{Plan, plan_recovery};
use crate::{RETRY_INTERVAL, RecoveryService, call_all_nodes, list_connected_nodes};

/// The replies of the running nodes.
#[derive(Default)]
pub(crate) struct Round {
    pub inventories: BTreeMap<NodeId, Inventory>,
    pub progresses: BTreeMap<NodeId, Progress>,
    pub participants: BTreeMap<NodeId, Participant>,
}

/// One node's part in a group. It omits the log, which a leader on a node of `lost_nodes` may still extend.
#[derive(PartialEq)]
struct Membership {
    disk: DiskId,
    /// The id, the configuration index, and whether it is halted and damaged.
    replica: Option<(ReplicaId, LogIndex, bool, bool)>,
    tombstone: Option<ReplicaId>,
    reported_configuration_index: Option<LogIndex>,
}

impl Membership {
    fn new(inventory: &Inventory, group: GroupId) -> Self {
        let replica = inventory.replicas.get(&group);
        Self {
            disk: inventory.disk,
            replica: replica.map(|it| (it.replica, it.configuration.index, it.is_halted, it.is_damaged)),
            tombstone: inventory.tombstones.get(&group).copied(),
            reported_configuration_index: inventory.state.find_placement(group).map(|it| it.configuration_index),
        }
    }
}

impl Round {
    /// Adds a reply of `node`, whose progress precedes its inventory, which precedes its participant.
    fn add_reply(&mut self, node: NodeId, reply: Reply) {
        match reply {
            Reply::Progress(progress) => _ = self.progresses.insert(node, progress),
            Reply::Inventory(mut inventory) => {
                self.progresses.get(&node).inspect(|progress| complete_inventory(&mut inventory, progress));
                self.inventories.insert(node, inventory);
            }
            Reply::Participant(participant) if self.inventories.contains_key(&node) => {
                _ = self.participants.insert(node, participant)
            }
            _ => {}
        }
    }

    /// Returns whether the same nodes have replied in `other`, each with the same membership of `group`.
    pub fn has_same_membership(&self, other: &Self, group: GroupId) -> bool {
        let [own, other] =
            [self, other].map(|it| it.inventories.iter().map(|(node, it)| (node, Membership::new(it, group))));
        own.eq(other)
    }
}

/// The source of the plans of one request.
pub(crate) struct Survey<'a> {
    service: &'a RecoveryService,
    request: &'a RecoveryRequest,
    deadline: Instant,
    previous_round: Round,
}

impl<'a> Survey<'a> {
    pub fn new(service: &'a RecoveryService, request: &'a RecoveryRequest, deadline: Instant) -> Self {
        Self { service, request, deadline, previous_round: Round::default() }
    }

    /// Returns those of the request's `lost_nodes` that do not run, as far as this node knows. A new node that waits for
    /// the id of a removed one is not that node.
    pub fn list_silent_lost_nodes(&self) -> Vec<NodeId> {
        let (multiraft, state) = (&self.service.member.multiraft, self.service.member.catalog.get_state());
        let has_other_disk = |node: &NodeId| {
            let removed_disk = state.removed_nodes.get(node).filter(|_| !state.nodes.contains_key(node));
            removed_disk.zip(multiraft.get_identity().get_peer_disk_id(*node)).is_some_and(|(&old, new)| old != new)
        };
        let is_silent = |node: &NodeId| !multiraft.is_node_alive(*node) || has_other_disk(node);
        self.request.lost_nodes.iter().copied().filter(is_silent).collect()
    }

    /// Returns the plan of the first round whose unconfirmed groups have all been healthy in an earlier round of this call.
    pub async fn create_plan(&mut self) -> Result<Plan> {
        let mut healthy_groups = BTreeSet::new();
        loop {
            let round = self.collect_round().await?;
            let plan = plan_recovery(self.request, &round, &self.previous_round)?;
            self.previous_round = round;
            if plan.unconfirmed_groups.is_subset(&healthy_groups) {
                return Ok(plan);
            }
            healthy_groups.extend(plan.healthy_shards);
        }
    }

    async fn collect_round(&self) -> Result<Round> {
        let Self { service, request, deadline, .. } = *self;
        let mut awaited_nodes = BTreeSet::new();
        while service.member.runtime.now() < deadline {
            let (mut round, mut silent_nodes) = (Round::default(), BTreeSet::new());
            // The first call waits for the nodes' replays, so that the inventories are close in time.
            for call in [Call::GetProgress, Call::GetInventory, Call::GetParticipant] {
                let is_skipped = matches!(call, Call::GetParticipant) && !self.has_stored_plans(&round);
                if !is_skipped && service.member.runtime.now() < deadline {
                    silent_nodes = list_connected_nodes(service);
                    for (node, reply) in call_all_nodes(service, call, deadline).await {
                        silent_nodes.remove(&node);
                        round.add_reply(node, reply);
                    }
                }
            }
            if service.member.runtime.now() >= deadline {
                // The deadline may also have cut a repetition short.
                awaited_nodes = if awaited_nodes.is_empty() { silent_nodes } else { awaited_nodes };
                break;
            }
            // A node that has only stalled, or is starting, may hold intact replicas or those of an earlier attempt.
            let has_stored_plans = self.has_stored_plans(&round);
            let is_decided = |node: &NodeId| match round.inventories.contains_key(node) {
                true => {
                    round.progresses.contains_key(node) && (!has_stored_plans || round.participants.contains_key(node))
                }
                false => service.member.multiraft.get_identity().is_peer_unreachable(*node),
            };
            let nodes = request.lost_nodes.iter().chain(round.inventories.keys()).copied();
            awaited_nodes = nodes.filter(|node| !is_decided(node)).collect();
            if awaited_nodes.is_empty() {
                return Ok(round);
            }
            service.member.runtime.clock.sleep_until(deadline.min(service.member.runtime.now() + RETRY_INTERVAL)).await;
        }
        let message = match Vec::from_iter(awaited_nodes) {
            nodes if nodes.is_empty() => {
                "the nodes were not asked for their replicas before the timeout; repeat the request".to_owned()
            }
            nodes => format!(
                "the running nodes {nodes:?} have not reported their replicas before the timeout; repeat the request, and stop \
                 a node first if it is in `lost_nodes`"
            ),
        };
        Err(Error::new(ErrorCode::NoQuorum, message))
    }

    /// Also considers the stored plan, because the recovered metadata may have missed the raise to version 4.
    fn has_stored_plans(&self, round: &Round) -> bool {
        self.service.record_store.get_plan() != StoredPlan::default()
            || round.progresses.values().any(|progress| progress.version >= FormatVersion::V4)
    }
}
