//! Keeps a node from accepting an API key whose revocation it has missed.
//!
//! A node trusts its keys for a lease, which it renews through the metadata group or, while that has no majority, through
//! a majority of all nodes. A revocation returns when every node has applied it, or when a majority has and the leases
//! of the others have ended. The options are in `journal/design/access-control.md`.
//!
//! The two majorities must share a node that remembers the revocation. So a node votes only once it has been up to date
//! since its start, and a revocation needs half of every list of members that may still be in use. A node that
//! a forced recovery has named as lost has no vote until it registers again, so no revocation needs it. Removed
//! nodes that are a majority of a list may still run behind a partition, so a revocation waits until they are heard or lost.

mod markers;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_context::MemberContext;
use raftsearch_metadata::{ClusterState, Command};
use raftsearch_model::{Error, ErrorCode, FormatVersion, LogIndex, NodeId, Result};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::services::REVOCATION_SERVICE;
use raftsearch_runtime::Instant;
use raftsearch_transport::Lane;
use serde::{Deserialize, Serialize};

pub use markers::{maintain_markers, store_missing_markers};

const LEASE: Duration = Duration::from_secs(5);
/// What a revocation adds to [`LEASE`] for clocks that run at different rates.
const LEASE_MARGIN: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node waits for the metadata group, and then for the other nodes.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How often the metadata leader tries to clear the earlier lists of members.
const MEMBER_LIST_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The time for which a node trusts its copy of the API keys.
pub struct KeyLease {
    member: Arc<MemberContext>,
    /// The instant, in nanoseconds, until which the catalog has every revocation that has returned.
    end: AtomicU64,
    /// Whether the catalog has every revocation that an earlier process of this node has confirmed.
    is_voter: AtomicBool,
    /// The log index of a revocation that is known to hold on every node.
    held_index: AtomicU64,
    /// The state in which departures were last looked for, and when one was last found.
    departures: Mutex<(Arc<ClusterState>, Option<Instant>)>,
}

impl KeyLease {
    /// Returns an expired lease, and starts answering peers.
    pub fn start(member: Arc<MemberContext>) -> Arc<Self> {
        let (end, is_voter, held_index, departures) = Default::default();
        let lease = Arc::new(Self { member, end, is_voter, held_index, departures });
        register_service(&lease);
        lease
    }

    /// Returns whether the catalog has every revocation that has returned by `now`.
    pub fn is_valid(&self, now: Instant) -> bool {
        now.as_nanos() < self.end.load(Ordering::Acquire)
    }
}

/// What a node knows of revocations and members.
#[derive(Default, Serialize, Deserialize)]
struct LeaseVote {
    #[serde(with = "postcard::fixint::le")]
    revocation_index: LogIndex,
    /// The version of the metadata group's target, which every join and removal raises.
    membership_version: u64,
    is_voter: bool,
}

fn register_service(lease: &Arc<KeyLease>) {
    let weak_lease = Arc::downgrade(lease);
    lease.member.multiraft.get_transport().register_service(REVOCATION_SERVICE, move |request| {
        let Some(vote) = weak_lease.upgrade().map(|lease| lease.create_vote()) else { return };
        request.responder.respond(&postcard::to_stdvec(&vote).expect("a vote has a known length"));
    });
}

/// Renews the lease ahead of the requests that need it.
pub async fn keep_key_lease(lease: &KeyLease) -> Infallible {
    let is_voter = &lease.is_voter;
    // Until then, a revocation may still be collecting the majority in which the previous process has answered.
    let first_recovery = lease.member.runtime.now() + RENEWAL_INTERVAL;
    loop {
        let (start, next_renewal) = (lease.member.runtime.now(), lease.member.runtime.sleep(RENEWAL_INTERVAL));
        lease.observe_departures();
        let is_needed = !lease.member.catalog.get_state().api_keys.is_empty() || !is_voter.load(Ordering::Acquire);
        if is_needed && lease.renew_key_lease().await && start >= first_recovery {
            is_voter.store(true, Ordering::Release);
        }
        next_renewal.await;
    }
}

/// Lets revocations ignore the earlier lists of members once no majority of one of them can renew a lease.
pub async fn clear_member_lists(lease: &KeyLease) -> Infallible {
    loop {
        lease.member.runtime.sleep(MEMBER_LIST_INTERVAL).await;
        let state = lease.member.catalog.get_state();
        let is_leader = lease.member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader());
        if is_leader && !state.earlier_member_lists.is_empty() {
            let (mut votes, base_version) = (lease.collect_votes(&state).await, state.metadata_target.version);
            votes.retain(|_, vote| vote.membership_version >= base_version);
            if votes.len() == state.nodes.len() || has_every_majority(&state, &votes) {
                let deadline = lease.member.runtime.now() + LEASE;
                let unconfirmed_nodes = list_unconfirmed_removals(&state, &votes);
                let command = Command::ClearMemberLists { base_version, unconfirmed_nodes };
                lease.member.propose_command(command, deadline).await.ok();
            }
        }
    }
}

/// Returns whether `votes` and the lost nodes are a majority of the members, and intersect every majority of their earlier lists.
fn has_every_majority(state: &ClusterState, votes: &BTreeMap<NodeId, LeaseVote>) -> bool {
    2 * count_confirmed_nodes(state, votes, state.nodes.keys()) > state.nodes.len()
        && iter_unconfirmed_lists(state, votes).next().is_none()
}

fn count_confirmed_nodes<'a>(
    state: &ClusterState,
    votes: &BTreeMap<NodeId, LeaseVote>,
    nodes: impl Iterator<Item = &'a NodeId>,
) -> usize {
    nodes.filter(|node| votes.contains_key(node) || state.lost_nodes.contains(node)).count()
}

/// Returns the earlier lists of members that have a majority without `votes` and the lost nodes.
fn iter_unconfirmed_lists<'a>(
    state: &'a ClusterState,
    votes: &'a BTreeMap<NodeId, LeaseVote>,
) -> impl Iterator<Item = &'a Vec<NodeId>> {
    state
        .earlier_member_lists
        .iter()
        .filter(|nodes| 2 * count_confirmed_nodes(state, votes, nodes.iter()) < nodes.len())
}

/// Returns the removed nodes of [`iter_unconfirmed_lists`]. Below version 5, the metadata cannot store them.
fn list_unconfirmed_removals(state: &ClusterState, votes: &BTreeMap<NodeId, LeaseVote>) -> Vec<NodeId> {
    let nodes = BTreeSet::from_iter(iter_unconfirmed_lists(state, votes).flatten().copied());
    nodes.into_iter().filter(|node| state.version >= FormatVersion::V5 && !state.nodes.contains_key(node)).collect()
}

impl KeyLease {
    /// Returns whether the lease was renewed.
    pub async fn renew_key_lease(&self) -> bool {
        let start = self.member.runtime.now();
        let is_synced = self.member.sync_catalog(start + CALL_TIMEOUT).await;
        self.is_voter.fetch_or(is_synced, Ordering::Release);
        let is_current = is_synced || {
            let state = self.member.catalog.get_state();
            let votes = self.collect_votes(&state).await;
            let own_index = self.member.catalog.get_state().get_revocation_index();
            let is_valid = |(node, vote): &(&NodeId, &LeaseVote)| {
                vote.is_voter
                    && vote.membership_version <= state.metadata_target.version
                    && !state.lost_nodes.contains(node)
            };
            votes.values().all(|vote| vote.revocation_index <= own_index)
                && votes.iter().filter(is_valid).count() > state.nodes.len() / 2
        };
        // No revocation asks a node that has been removed, and some keep running.
        let is_renewed = is_current && self.member.catalog.get_state().nodes.contains_key(&self.member.config.id);
        if is_renewed {
            self.end.fetch_max((start + LEASE).as_nanos(), Ordering::Release);
        }
        is_renewed
    }

    /// Returns once no node accepts a key whose revocation this node has applied.
    pub async fn wait_until_revocations_hold(&self, deadline: Instant) -> Result<()> {
        let own_index = self.member.catalog.get_state().get_revocation_index();
        let mut lease_end = None;
        while self.held_index.load(Ordering::Acquire) < own_index {
            let state = self.member.catalog.get_state();
            let mut votes = self.collect_votes(&state).await;
            votes.retain(|_, vote| vote.revocation_index >= own_index);
            let now = self.member.runtime.now();
            if has_every_majority(&state, &votes) && state.unconfirmed_removals.is_empty() {
                lease_end.get_or_insert(now + LEASE + LEASE_MARGIN);
            }
            // Departures are read after `state`, which may lack a node that was a member in the previous iteration.
            let is_unanimous = votes.len() == state.nodes.len() && !self.observe_departures();
            if is_unanimous || lease_end.is_some_and(|lease_end| now >= lease_end) {
                self.held_index.fetch_max(own_index, Ordering::Release);
                break;
            }
            if now >= deadline {
                let silent_members = state.nodes.keys().filter(|node| !votes.contains_key(node));
                let nodes = Vec::from_iter(silent_members.chain(&state.unconfirmed_removals));
                let message = format!(
                    "the last revocation is committed, but the nodes {nodes:?} have not confirmed it, and may accept its \
                     key until they reach the metadata group; stop those that are lost, and name them in `raftsearch recover \
                     --lost-nodes`"
                );
                return Err(Error::new(ErrorCode::OutcomeUnknown, message));
            }
            self.member.runtime.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns whether a process may still have a lease although its node was removed, or taken over by another disk.
    fn observe_departures(&self) -> bool {
        let (previous, last_departure) = &mut *self.departures.lock();
        let (state, now) = (self.member.catalog.get_state(), self.member.runtime.now());
        let has_new_disk = state
            .nodes
            .iter()
            .any(|(node, record)| previous.nodes.get(node).is_some_and(|old| old.disk != record.disk));
        // Until its list of members is cleared, a removed node can renew its lease through nodes that missed the removal.
        let may_have_renewed =
            previous.earlier_member_lists.iter().flatten().any(|node| previous.removed_nodes.contains_key(node));
        let is_unconfirmed = !previous.unconfirmed_removals.is_empty() || !state.unconfirmed_removals.is_empty();
        if has_new_disk || may_have_renewed || is_unconfirmed || state.removed_nodes != previous.removed_nodes {
            *last_departure = Some(now);
        }
        *previous = state;
        last_departure.is_some_and(|time| now < time + LEASE + LEASE_MARGIN)
    }

    fn create_vote(&self) -> LeaseVote {
        // This is read first, so that the state is at least as new.
        let is_voter = self.is_voter.load(Ordering::Acquire);
        let state = self.member.catalog.get_state();
        LeaseVote {
            revocation_index: state.get_revocation_index(),
            membership_version: state.metadata_target.version,
            is_voter: is_voter && !state.lost_nodes.contains(&self.member.config.id),
        }
    }

    /// Returns the vote of each live member in `state` that answers.
    async fn collect_votes(&self, state: &ClusterState) -> BTreeMap<NodeId, LeaseVote> {
        let deadline = self.member.runtime.now() + CALL_TIMEOUT;
        let live_nodes = state.nodes.keys().filter(|&&node| self.member.multiraft.is_node_alive(node));
        let calls = live_nodes.map(|&node| async move {
            if node == self.member.config.id {
                return Some((node, self.create_vote()));
            }
            let call =
                self.member.multiraft.get_transport().call(node, Lane::Request, REVOCATION_SERVICE, &[1], deadline);
            Some((node, postcard::from_bytes(&call.await.ok()?).ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}
