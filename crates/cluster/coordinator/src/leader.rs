//! Finds a group's leader and calls it, across elections.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;
use raftsearch_shard::is_lookup_entry;
use smallvec::SmallVec;

use crate::protocol::{LeaderAction, LeaderReply, Refusal, Request, Response};
use crate::routes::Placement;
use crate::{CallError, Coordinator};

/// The first backoff after the calls to all replicas have failed, and the longest while the retry budget lasts.
const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(20);
/// The wait before an entry is offered again to a leader whose builds are behind, or a quarter of the wait so far if
/// that is longer.
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(50);
/// A refused proposal is not sent again this close to its deadline, which would leave its outcome unknown.
const MAX_RETRY_MARGIN: Duration = Duration::from_millis(100);
/// How often a pending call checks whether its node is still alive and still leads.
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(20);
/// How long the first attempt waits for a live node. Each further attempt waits twice as long.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// A repeated entry is replicated again. So the first attempt also waits for a transfer at this rate, up to half of its time.
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 125e3;
/// A write waits for a silent node until its silence has lasted this long. A lost majority must refuse writes within 2 s.
const MAX_WRITE_SILENCE: Duration = Duration::from_millis(1750);
/// A shard's proposal with an unresolved attempt waits this long for a missing majority, which may return and resolve it.
const MAX_UNRESOLVED_WAIT: Duration = Duration::from_secs(5);
/// The id of the metadata group, whose unresolved proposals wait until their deadline.
const METADATA_GROUP: u64 = 0;

/// How to reach one Raft group.
pub struct GroupRoute {
    group: u64,
    placement: ArcSwap<Placement>,
    /// The node that last answered as the leader.
    last_leader: Mutex<Option<NodeId>>,
}

impl GroupRoute {
    /// Creates a route without nodes.
    pub fn new(group: u64) -> Self {
        Self { group, placement: ArcSwap::default(), last_leader: Mutex::new(None) }
    }

    /// Replaces the group's nodes.
    pub fn set_placement(&self, placement: Placement) {
        if **self.placement.load() != placement {
            self.placement.store(Arc::new(placement));
        }
    }

    pub(crate) fn get_placement(&self) -> Guard<Arc<Placement>> {
        self.placement.load()
    }
}

/// Why a [`LeaderAction`] failed. Only after `Unknown` may a proposal still commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderFailure {
    /// No leader with a majority was found.
    NoQuorum,
    /// The leader is overloaded.
    Overloaded,
    /// A disk is full.
    DiskFull,
    /// The group's collection was dropped.
    Dropped,
    /// An attempt to propose has no known outcome.
    Unknown,
}

impl Coordinator {
    /// Performs `action` on the leader of `route`. It waits for an election until `deadline`, but fails at once if no
    /// replica has contact with a majority, or no majority stores entries. A proposal with an unresolved attempt is retried
    /// until `deadline`, or until no replica of a shard has had contact with a majority for [`MAX_UNRESOLVED_WAIT`].
    pub async fn call_leader(
        &self,
        route: &GroupRoute,
        action: LeaderAction,
        deadline: Instant,
    ) -> Result<LeaderReply, LeaderFailure> {
        self.call_leader_with_callback(route, action, deadline, || ()).await
    }

    /// Like [`Coordinator::call_leader`], but calls `on_unknown_outcome` after each attempt whose outcome is unknown.
    pub async fn call_leader_with_callback(
        &self,
        route: &GroupRoute,
        action: LeaderAction,
        deadline: Instant,
        mut on_unknown_outcome: impl FnMut(),
    ) -> Result<LeaderReply, LeaderFailure> {
        // A lookup changes no document, so it fails as a read does, whatever became of its earlier attempts.
        let is_proposal = matches!(&action, LeaderAction::Propose(entry) if !is_lookup_entry(entry));
        let retry_margin = MAX_RETRY_MARGIN.min((deadline - self.runtime.now()) / 10);
        let mut is_unresolved = false;
        let entry_bytes = if let LeaderAction::Propose(entry) = &action { entry.len() } else { 0 };
        let transfer_time = Duration::from_secs_f64(entry_bytes as f64 / MIN_TRANSFER_BYTES_PER_SECOND);
        let mut attempt_timeout = FIRST_ATTEMPT_TIMEOUT.max(transfer_time.min((deadline - self.runtime.now()) / 2));
        let mut backoff = MIN_BACKOFF;
        let mut asked = SmallVec::<[NodeId; 6]>::new();
        let mut may_have_leader = false;
        let mut hint = None;
        let mut was_refused = false;
        let mut majority_loss_time = None;
        let failure = loop {
            if self.runtime.now() >= deadline {
                // A deadline that passes on the way to a leader shows no missing majority. A read names its shard instead.
                let is_write = matches!(action, LeaderAction::Propose(_) | LeaderAction::FindOutput(_));
                let is_late = is_write && !was_refused && self.has_live_majority(route);
                break if is_late { LeaderFailure::Overloaded } else { LeaderFailure::NoQuorum };
            }
            let Some(node) = self.choose_leader(route, hint.take(), &asked) else {
                let now = self.runtime.now();
                let lacks_majority = !may_have_leader && !self.cluster.is_resuming();
                // A disk that counts as hung may only be slow, and would then store the entry.
                let has_hung_disk = || route.get_placement().nodes.iter().any(|&node| self.cluster.has_hung_disk(node));
                let may_abandon = route.group != METADATA_GROUP && lacks_majority && !has_hung_disk();
                majority_loss_time = may_abandon.then(|| majority_loss_time.unwrap_or(now));
                if (lacks_majority && !is_unresolved)
                    || majority_loss_time.is_some_and(|time| now >= time + MAX_UNRESOLVED_WAIT)
                {
                    break LeaderFailure::NoQuorum;
                }
                if is_proposal && !is_unresolved && now + backoff + retry_margin >= deadline {
                    break LeaderFailure::NoQuorum;
                }
                self.runtime.clock.sleep_until(deadline.min(now + backoff)).await;
                backoff = self.retry_budget.compute_next_backoff(backoff, MAX_BACKOFF);
                asked.clear();
                may_have_leader = false;
                continue;
            };
            asked.push(node);
            let attempt_deadline = deadline.min(self.runtime.now() + attempt_timeout);
            let refusal = match self.attempt_call_or_relay(route.group, node, &action, attempt_deadline).await {
                Ok(Response::Leader(Ok(reply))) => {
                    *route.last_leader.lock() = Some(node);
                    return Ok(reply);
                }
                Ok(Response::Leader(Err(refusal))) => refusal,
                // This node may have deleted a parent whose outputs another one remembers.
                Ok(Response::Dropped) if is_unresolved && self.choose_leader(route, None, &asked).is_some() => continue,
                Ok(Response::Dropped) => break LeaderFailure::Dropped,
                Ok(Response::Overloaded) => Refusal::Overloaded,
                Err(CallError::NotSent) => Refusal::NoQuorum,
                Ok(_) | Err(CallError::NoResponse) => Refusal::Unknown,
            };
            was_refused = !matches!(refusal, Refusal::Unknown | Refusal::NotLeader(Some(_)));
            match refusal {
                Refusal::NotLeader(leader) => (hint, may_have_leader) = (leader, true),
                // This node's placement may be outdated. The hint shows no leader, so it prolongs no wait.
                Refusal::Moved(node) => hint = Some(node),
                Refusal::Overloaded if !is_unresolved => break LeaderFailure::Overloaded,
                Refusal::DiskFull if !is_unresolved => break LeaderFailure::DiskFull,
                Refusal::NoStoringMajority if !is_unresolved => break LeaderFailure::NoQuorum,
                // Its followers would only name it again, and a call that one of them does not answer has no known outcome.
                Refusal::NoQuorum | Refusal::NoStoringMajority
                    if self.cluster.get_known_leader(route.group) == Some(node) =>
                {
                    may_have_leader |= self.choose_leader(route, None, &asked).is_some();
                    asked.extend(route.get_placement().nodes.iter().copied());
                }
                Refusal::NoQuorum | Refusal::NoStoringMajority | Refusal::Overloaded | Refusal::DiskFull => {}
                Refusal::Unknown => {
                    // A copy of the entry for each follower could also stall the lane that carries this node's refusals.
                    if is_proposal && self.cluster.get_known_leader(route.group) == Some(node) {
                        asked.extend(route.get_placement().nodes.iter().copied());
                    }
                    on_unknown_outcome();
                    is_unresolved |= is_proposal;
                    may_have_leader = true;
                    attempt_timeout = attempt_timeout.saturating_mul(2);
                }
            }
        };
        Err(if is_unresolved { LeaderFailure::Unknown } else { failure })
    }

    /// Like [`Coordinator::call_leader`], but waits for a majority that lacks only a node in a short pause.
    pub(crate) async fn call_leader_across_pause(
        &self,
        route: &GroupRoute,
        action: LeaderAction,
        deadline: Instant,
    ) -> Result<LeaderReply, LeaderFailure> {
        let is_read = matches!(action, LeaderAction::ReadIndex | LeaderAction::ReadHistory(_) | LeaderAction::Get(_));
        let max_silence = if is_read { Duration::MAX } else { MAX_WRITE_SILENCE };
        let mut backoff = MAX_BACKOFF;
        loop {
            // The node may resume during the call.
            let was_silent = self.has_silent_node(route, max_silence);
            match self.call_leader(route, action.clone(), deadline).await {
                Err(LeaderFailure::NoQuorum)
                    if (was_silent || self.has_silent_node(route, max_silence))
                        && self.runtime.now() + backoff + MAX_RETRY_MARGIN < deadline =>
                {
                    self.runtime.sleep(backoff).await;
                    backoff = self.retry_budget.compute_next_backoff(backoff, MAX_BACKOFF);
                }
                result => return result,
            }
        }
    }

    /// Returns whether more than half of the nodes of `route` are alive, with disks that do not hang.
    pub fn has_live_majority(&self, route: &GroupRoute) -> bool {
        let nodes = &route.get_placement().nodes;
        let is_live = |&&node: &&NodeId| self.cluster.is_node_alive(node) && !self.cluster.has_hung_disk(node);
        nodes.iter().filter(is_live).count() * 2 > nodes.len()
    }

    /// Returns whether a node of `route` is still connected, and has been silent for less than `max_silence`.
    pub(crate) fn has_silent_node(&self, route: &GroupRoute, max_silence: Duration) -> bool {
        let is_silent = |&node: &NodeId| self.cluster.get_silence_duration(node).is_some_and(|it| it < max_silence);
        route.get_placement().nodes.iter().any(is_silent)
    }

    /// Like [`Coordinator::call_leader_across_pause`], but offers `action` to an overloaded leader again until `last_offer`.
    pub(crate) async fn offer_to_leader(
        &self,
        route: &GroupRoute,
        action: LeaderAction,
        last_offer: Instant,
        deadline: Instant,
    ) -> Result<LeaderReply, LeaderFailure> {
        let start = self.runtime.now();
        loop {
            match self.call_leader_across_pause(route, action.clone(), deadline).await {
                Err(LeaderFailure::Overloaded) if self.runtime.now() + OVERLOAD_BACKOFF < last_offer => {
                    let now = self.runtime.now();
                    self.runtime.sleep(((now - start) / 4).min(last_offer - now).max(OVERLOAD_BACKOFF)).await;
                }
                result => return result,
            }
        }
    }

    /// Returns the live node that is most likely to lead, among those not yet `asked`.
    pub(crate) fn choose_leader(&self, route: &GroupRoute, hint: Option<NodeId>, asked: &[NodeId]) -> Option<NodeId> {
        let is_candidate = |node: &NodeId| !asked.contains(node) && self.cluster.is_node_alive(*node);
        hint.filter(is_candidate)
            .or_else(|| self.cluster.get_known_leader(route.group).filter(is_candidate))
            .or_else(|| route.last_leader.lock().filter(is_candidate))
            .or_else(|| route.get_placement().nodes.iter().copied().find(is_candidate))
    }

    /// Calls `node`, and has it relay the call if it follows a leader, or names a successor, that this node cannot reach.
    async fn attempt_call_or_relay(
        &self,
        group: u64,
        node: NodeId,
        action: &LeaderAction,
        deadline: Instant,
    ) -> Result<Response, CallError> {
        match self.attempt_call(group, node, action.clone(), deadline).await {
            Ok(Response::Leader(Err(Refusal::NotLeader(Some(leader)) | Refusal::Moved(leader))))
                if node != self.node_id && !self.cluster.is_node_alive(leader) =>
            {
                let request = Request::Relay { leader, group, action: action.clone() };
                self.supervise_call(node, request, deadline, || false).await
            }
            result => result,
        }
    }

    /// Answers a [`Request::Relay`] with one attempt, because only the caller knows whether a retry is safe.
    pub async fn relay_call(&self, group: u64, leader: NodeId, action: LeaderAction, deadline: Instant) -> Response {
        let result = if self.cluster.is_node_alive(leader) {
            self.attempt_call(group, leader, action, deadline).await
        } else {
            Err(CallError::NotSent)
        };
        result.unwrap_or_else(|error| match error {
            CallError::NotSent => Response::Leader(Err(Refusal::NotLeader(None))),
            CallError::NoResponse => Response::Leader(Err(Refusal::Unknown)),
        })
    }

    /// Calls `node`, and stops waiting if another node takes over `group`.
    async fn attempt_call(
        &self,
        group: u64,
        node: NodeId,
        action: LeaderAction,
        deadline: Instant,
    ) -> Result<Response, CallError> {
        let first_leader = self.cluster.get_known_leader(group);
        let is_replaced = || {
            let leader = self.cluster.get_known_leader(group);
            leader != first_leader && leader.is_some_and(|leader| leader != node)
        };
        self.supervise_call(node, Request::Leader { group, action }, deadline, is_replaced).await
    }

    /// Calls `node`, and stops waiting if it dies or `is_obsolete` returns true.
    pub(crate) async fn supervise_call(
        &self,
        node: NodeId,
        request: Request,
        deadline: Instant,
        is_obsolete: impl Fn() -> bool,
    ) -> Result<Response, CallError> {
        let mut call = self.cluster.call(node, request, deadline);
        loop {
            if let Ok(result) = self.runtime.timeout_at(self.runtime.now() + SUPERVISION_INTERVAL, &mut call).await {
                return result;
            }
            if is_obsolete() || !self.cluster.is_node_alive(node) {
                return Err(CallError::NoResponse);
            }
            self.cluster.probe_node(node);
        }
    }
}
