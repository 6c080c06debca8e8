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
            let (state, attempts) = (member.catalog.get_state(), all_attempts.entry(split).or_default());
            let is_due = |it: &&Collection| {
                member.runtime.now() >= attempts.retry_time
                    && state.check_split(it, parent) == Ok(None)
                    && state.iter_splits(id).all(|split| split.parent != parent)
            };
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
