//! Lets a node find out that it has missed a change of the synonyms or field weights, also without the metadata group.
//!
//! A change of synonyms returns once half the replicas of one shard of its collection have stored it. So the majorities of
//! all shards include a node that knows of it, and a complete linearizable search needs those majorities anyway. A change of
//! field weights waits for every shard, so the majority of any one includes such a node. A majority counts only if it confirms
//! that the shard has not moved. See `journal/bugs/rule-single.md` and `journal/bugs/replaced-replicas-confirm-settings.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use raftsearch_metadata::{ClusterState, Collection};
use raftsearch_model::{Error, ErrorCode, LogIndex, NodeId, Result};
use raftsearch_protocol::services::TEXT_SETTINGS_SERVICE;
use raftsearch_runtime::Instant;
use raftsearch_transport::Lane;

use crate::member::Member;

/// How long the metadata group may take to answer before the peers are asked too.
const SYNC_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// A peer that takes longer counts as unreachable.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The result of asking for missed changes.
#[derive(Clone)]
pub(crate) enum Round {
    /// The metadata group has answered, and the catalog is up to date.
    Synced,
    /// The result of [`get_change_index`] on each node that has answered.
    Replies(Arc<BTreeMap<NodeId, LogIndex>>),
}

/// How many live shards of a collection must take part in a confirmation.
#[derive(Clone, Copy)]
pub(crate) enum RequiredShards {
    One,
    All,
}

impl RequiredShards {
    fn get_count(self, collection: &Collection) -> usize {
        match self {
            Self::One => 1,
            Self::All => collection.shard_map.iter_shards().count(),
        }
    }
}

/// Returns a log index after which `state` has no change of synonyms or field weights.
pub(crate) fn get_change_index(state: &ClusterState) -> LogIndex {
    state.synonyms.last_index.max(state.last_settings_index)
}

/// A request has a log index. The reply follows once the node has replayed its metadata, and stored it through that index.
pub(crate) fn register_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(TEXT_SETTINGS_SERVICE, move |request| {
        let (Some(member), Some(index)) = (weak_member.upgrade(), decode_index(&request.payload)) else { return };
        member.clone().runtime.spawn(async move {
            if let Some(change_index) = read_change_index(&member, index).await {
                request.responder.respond(&change_index.to_le_bytes());
            }
        });
    });
}

/// Returns an index that covers the returned changes of the collection `name`: those of field weights, and with
/// [`RequiredShards::All`] those of synonyms too. It waits for the metadata group, or for the majorities of `required_shards`.
pub(crate) async fn fetch_required_index(
    member: &Member,
    name: &str,
    required_shards: RequiredShards,
    deadline: Instant,
) -> LogIndex {
    let attempt = || async move {
        let Round::Replies(replies) = run_round(member).await else { return Some(0) };
        // The children of a split confirm their first configuration only if the catalog has its index.
        let entry = member.catalog.find_by_name(name)?;
        if member.catalog.get_state().iter_splits(entry.routes.id).any(|it| it.decision.is_some() && it.index.is_none())
        {
            member.follow_remote_splits(&entry.routes, deadline).await;
        }
        let snapshot = member.catalog.snapshot.load_full();
        let (collection, entry) = (snapshot.state.find_live_collection(name)?, snapshot.find_entry(name)?);
        let (mut configurations, mut nodes) = (Vec::new(), BTreeSet::new());
        for shard in collection.shard_map.iter_shards() {
            let placement = &collection.shards[shard as usize];
            let responders = placement.current_nodes.iter().filter(|node| replies.contains_key(node));
            if 2 * responders.clone().count() > placement.current_nodes.len() {
                configurations.push((shard, placement.configuration_index));
                nodes.extend(responders);
            }
        }
        let (required_count, call_deadline) =
            (required_shards.get_count(collection), member.runtime.now() + CALL_TIMEOUT);
        let confirmation =
            member.coordinator.count_current_configurations(&entry.routes, &configurations, &nodes, call_deadline);
        let is_confirmed = configurations.len() >= required_count && confirmation.await >= required_count;
        replies.values().copied().max().filter(|_| is_confirmed)
    };
    if let Some(index) = attempt().await {
        return index;
    }
    let repeat_attempts = async {
        loop {
            if let Some(index) = attempt().await {
                return index;
            }
        }
    };
    // A round ends with the peers' replies, which may always precede that of a distant metadata leader.
    tokio::select! {
        biased;
        true = member.sync_catalog(deadline) => 0,
        index = repeat_attempts => index,
    }
}

/// Asks the metadata group, and the live peers if it is slow. Concurrent calls share one round of requests.
async fn run_round(member: &Member) -> Round {
    let call_time = member.runtime.now();
    let mut last_round = member.text_settings_round.lock().await;
    if let Some((_, round)) = last_round.as_ref().filter(|(start_time, _)| *start_time > call_time) {
        return round.clone();
    }
    let start_time = member.runtime.now();
    let ask_peers = async {
        member.runtime.sleep(SYNC_HEDGE_DELAY).await;
        let state = member.catalog.get_state();
        let live_nodes = Vec::from_iter(state.nodes.keys().copied().filter(|&it| member.multiraft.is_node_alive(it)));
        let ask_peer = |node| async move { Some((node, fetch_change_index(member, node, 0).await?)) };
        BTreeMap::from_iter(join_all(live_nodes.into_iter().map(ask_peer)).await.into_iter().flatten())
    };
    let round = tokio::select! {
        biased;
        true = member.sync_catalog(start_time + CALL_TIMEOUT) => Round::Synced,
        replies = ask_peers => Round::Replies(Arc::new(replies)),
    };
    *last_round = Some((start_time, round.clone()));
    round
}

/// Returns once half the replicas of each of the `required_shards` of `collection` have stored the changes up to `index`.
pub(crate) async fn wait_until_change_holds(
    member: &Member,
    collection: &Collection,
    index: LogIndex,
    required_shards: RequiredShards,
    deadline: Instant,
) -> Result<()> {
    let index = index.min(get_change_index(&member.catalog.get_state()));
    if index == 0 {
        return Ok(());
    }
    let node_lists = Vec::from_iter(collection.iter_live_groups().map(|(_, placement)| &placement.current_nodes));
    let mut outdated_nodes = BTreeSet::from_iter(node_lists.iter().copied().flatten().copied());
    let mut polls = FuturesUnordered::from_iter(outdated_nodes.iter().map(|&node| async move {
        while fetch_change_index(member, node, index).await < Some(index) {
            member.runtime.sleep(RETRY_INTERVAL).await;
        }
        node
    }));
    let count_confirmed_shards = |outdated_nodes: &BTreeSet<NodeId>| {
        let count_outdated = |nodes: &[NodeId]| nodes.iter().filter(|node| outdated_nodes.contains(node)).count();
        node_lists.iter().filter(|nodes| 2 * count_outdated(nodes) <= nodes.len()).count()
    };
    while count_confirmed_shards(&outdated_nodes) < required_shards.get_count(collection) {
        let Ok(Some(node)) = member.runtime.timeout_at(deadline, polls.next()).await else {
            let message = format!(
                "the change is committed, but the nodes {outdated_nodes:?} have not confirmed it, and may search with the \
                 earlier synonyms or field weights"
            );
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        };
        outdated_nodes.remove(&node);
    }
    Ok(())
}

/// Returns the result of [`read_change_index`] on `node`.
async fn fetch_change_index(member: &Member, node: NodeId, durable_index: LogIndex) -> Option<LogIndex> {
    if node == member.config.id {
        return read_change_index(member, durable_index).await;
    }
    let (transport, deadline) = (member.multiraft.get_transport(), member.runtime.now() + CALL_TIMEOUT);
    let payload = durable_index.to_le_bytes();
    decode_index(&transport.call(node, Lane::Request, TEXT_SETTINGS_SERVICE, &payload, deadline).await.ok()?)
}

/// Returns [`get_change_index`] once the catalog is neither empty nor replaying, and a restart would keep it through
/// `durable_index`. Returns `None` if that takes longer than [`CALL_TIMEOUT`].
async fn read_change_index(member: &Member, durable_index: LogIndex) -> Option<LogIndex> {
    let read = async {
        member.catalog.wait_until_applied(durable_index.max(member.replay_index).max(1)).await;
        if durable_index > 0 {
            member.persist_catalog(durable_index).await;
        }
        get_change_index(&member.catalog.get_state())
    };
    member.runtime.timeout_at(member.runtime.now() + CALL_TIMEOUT, read).await.ok()
}

fn decode_index(bytes: &[u8]) -> Option<LogIndex> {
    bytes.try_into().ok().map(LogIndex::from_le_bytes)
}
