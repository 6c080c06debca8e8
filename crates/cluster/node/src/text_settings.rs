//! Lets a node find out that it has missed a change of the synonyms or field weights, also without the metadata group.
//!
//! A change returns once half the replicas of one shard of its collection have applied it. A complete linearizable search
//! reaches a majority of every shard. So it suffices to ask the live peers, and no search needs a quorum that it did not
//! need anyway. See `journal/bugs/rule-single.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use raftsearch_metadata::{ClusterState, Collection};
use raftsearch_model::{Error, ErrorCode, FormatVersion, LogIndex, NodeId, Result};
use raftsearch_protocol::services::TEXT_SETTINGS_SERVICE;
use raftsearch_runtime::Instant;
use raftsearch_transport::Lane;

use crate::member::Member;

/// How long the metadata group may take to answer before the peers are asked too.
const SYNC_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// A peer that takes longer counts as unreachable.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns a log index after which `state` has no change of synonyms or field weights.
pub(crate) fn get_change_index(state: &ClusterState) -> LogIndex {
    state.synonyms.last_index.max(state.last_settings_index)
}

pub(crate) fn register_service(member: &Arc<Member>) {
    let catalog = Arc::downgrade(&member.catalog);
    member.multiraft.get_transport().register_service(TEXT_SETTINGS_SERVICE, move |request| {
        let Some(catalog) = catalog.upgrade() else { return };
        request.responder.respond(&get_change_index(&catalog.get_state()).to_le_bytes());
    });
}

/// Returns an index that covers every change which has returned. Concurrent calls share one round of requests.
pub(crate) async fn fetch_required_index(member: &Member) -> LogIndex {
    let call_time = member.runtime.now();
    let mut last_round = member.text_settings_round.lock().await;
    if let Some((_, index)) = last_round.filter(|&(start_time, _)| start_time > call_time) {
        return index;
    }
    let start_time = member.runtime.now();
    let ask_peers = async {
        member.runtime.sleep(SYNC_HEDGE_DELAY).await;
        let state = member.catalog.get_state();
        let live_nodes = state.nodes.keys().filter(|&&node| member.multiraft.is_node_alive(node));
        join_all(live_nodes.map(|&node| fetch_change_index(member, node))).await.into_iter().flatten().max()
    };
    let index = tokio::select! {
        biased;
        true = member.sync_catalog(start_time + CALL_TIMEOUT) => 0,
        index = ask_peers => index.unwrap_or(0),
    };
    *last_round = Some((start_time, index));
    index
}

/// Returns once half the replicas of one shard of `collection` have applied the changes up to `index`.
pub(crate) async fn wait_until_change_holds(
    member: &Member,
    collection: &Collection,
    index: LogIndex,
    deadline: Instant,
) -> Result<()> {
    let index = index.min(get_change_index(&member.catalog.get_state()));
    if index == 0 || member.catalog.get_cluster_version() < FormatVersion::V4 {
        return Ok(());
    }
    let mut outdated_nodes = BTreeSet::from_iter(collection.shards.iter().flat_map(|it| &it.current_nodes).copied());
    let mut polls = FuturesUnordered::from_iter(outdated_nodes.iter().map(|&node| async move {
        let mut interval = FIRST_POLL_INTERVAL;
        while fetch_change_index(member, node).await < Some(index) {
            member.runtime.sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
        }
        node
    }));
    while collection.shards.iter().all(|shard| {
        let nodes = &shard.current_nodes;
        2 * nodes.iter().filter(|node| outdated_nodes.contains(node)).count() > nodes.len()
    }) {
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

async fn fetch_change_index(member: &Member, node: NodeId) -> Option<LogIndex> {
    if node == member.config.id {
        return Some(get_change_index(&member.catalog.get_state()));
    }
    let (transport, deadline) = (member.multiraft.get_transport(), member.runtime.now() + CALL_TIMEOUT);
    let reply = transport.call(node, Lane::Request, TEXT_SETTINGS_SERVICE, &[], deadline).await.ok()?;
    Some(LogIndex::from_le_bytes(reply[..].try_into().ok()?))
}
