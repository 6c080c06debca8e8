//! Begins the splits that no client has asked for.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT, Snapshot, combine_split_refusals};
use raftsearch_metadata::{Collection, Command, Outcome, SplitCommand};
use raftsearch_model::{CollectionId, Error, ErrorCode, Result, ShardId};
use raftsearch_runtime::Instant;
use tokio::sync::Notify;

/// The time from a shard's `Begin` to its next one. An abort wastes a checkpoint on each voter.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// How long a collection must have had no split before the next begins. A search that needs all shards would otherwise
/// meet one split after another until its deadline.
const QUIET_INTERVAL: Duration = Duration::from_millis(200);
/// After this time, a split that does not end delays no other.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The earlier attempts to split one shard.
#[derive(Default)]
struct Attempts {
    retry_time: Instant,
    /// The code of the last refusal, which has been logged.
    refusal_code: Option<ErrorCode>,
}

/// After each `signal`, begins those results of [`plan_splits`] that their nodes admit.
pub(super) async fn split_large_shards(member: &MemberContext, signal: &Notify) -> Infallible {
    let mut all_attempts = BTreeMap::<_, Attempts>::new();
    loop {
        signal.notified().await;
        let splits = plan_splits(member);
        all_attempts.retain(|split, it| splits.contains(split) || member.runtime.now() < it.retry_time);
        for split @ (id, parent) in splits {
            let attempts = all_attempts.entry(split).or_default();
            let has_begun = || member.catalog.get_state().iter_splits(id).any(|split| split.parent == parent);
            if member.runtime.now() < attempts.retry_time || has_begun() {
                continue;
            }
            wait_between_splits(member, id).await;
            let state = member.catalog.get_state();
            let is_due = |_: &&Collection| !has_begun() && plan_splits(member).contains(&split);
            let Some(collection) = state.find_live_generation(id).filter(is_due) else { continue };
            if let Err(error) = check_nodes(member, collection, parent).await {
                if attempts.refusal_code.replace(error.code) != Some(error.code) {
                    tracing::warn!(collection = collection.name, "a shard above `max_shard_documents` waits: {error}");
                }
                continue;
            }
            let command = Command::Split(SplitCommand::Begin { collection: id, parent });
            if member.propose_command(command, member.runtime.now() + PROPOSAL_TIMEOUT).await == Ok(Outcome::Done) {
                *attempts = Attempts { retry_time: member.runtime.now() + RETRY_DELAY, refusal_code: None };
            }
        }
    }
}

/// Waits until the collection `id` has had no split for [`QUIET_INTERVAL`], or none has begun or ended for [`SPLIT_TIMEOUT`].
async fn wait_between_splits(member: &MemberContext, id: CollectionId) {
    let observe_splits = || {
        let state = member.catalog.get_state();
        (state.find_generation(id).map(|it| it.shard_map.get_id_limit()), state.iter_splits(id).count())
    };
    let (mut previous, mut change_time) = (observe_splits(), member.runtime.now());
    loop {
        member.runtime.sleep(QUIET_INTERVAL).await;
        let (current @ (_, split_count), now) = (observe_splits(), member.runtime.now());
        if current != previous {
            (previous, change_time) = (current, now);
        } else if split_count == 0 || now >= change_time + SPLIT_TIMEOUT {
            return;
        }
    }
}

/// The children rewrite the shard, and nobody waits for that. So all its nodes must be healthy, and not only a majority.
async fn check_nodes(member: &MemberContext, collection: &Collection, shard: ShardId) -> Result<()> {
    member.check_split_admission(collection, shard).await?;
    let is_unhealthy =
        |node: &_| !member.multiraft.is_node_alive(*node) || member.multiraft.list_degraded_nodes().contains(node);
    let Some(node) = collection.shards[shard as usize].iter_nodes().find(is_unhealthy) else { return Ok(()) };
    let message = format!("node {node} is down or stopping, or has a slow or full disk");
    Err(combine_split_refusals(shard, vec![Error::new(ErrorCode::NoQuorum, message)]))
}

/// Returns the shards that this node leads, and that exceed `max_shard_documents`. A collection's largest comes first.
pub(super) fn plan_splits(member: &MemberContext) -> Vec<(CollectionId, ShardId)> {
    let snapshot = member.catalog.snapshot.load();
    snapshot.state.collections.keys().filter_map(|name| list_large_shards(&snapshot, name)).flatten().collect()
}

fn list_large_shards(snapshot: &Snapshot, name: &str) -> Option<Vec<(CollectionId, ShardId)>> {
    let collection = snapshot.state.find_live_collection(name)?;
    let max_count = u64::from(collection.settings.resolve_max_shard_documents()?);
    let replicas = snapshot.find_entry(name)?.replicas.load_full();
    let mut shards = Vec::from_iter(collection.shard_map.iter_shards().filter_map(|shard| {
        let count =
            replicas.find_replica(shard).filter(|it| it.handle.is_leader())?.reader.get_view().get_document_count();
        (count > max_count && snapshot.state.check_split(collection, shard) == Ok(None)).then_some((count, shard))
    }));
    shards.sort_unstable();
    Some(shards.into_iter().rev().map(|(_, shard)| (collection.id, shard)).collect())
}
