//! Frees the space of quarantined data when the disk is short of it, except for what may be a last copy.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT, create_document_probe, fetch_read_index};
use raftsearch_model::get_epoch;
use raftsearch_multiraft::GroupId;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn reclaim_quarantines(member: &MemberContext) -> Infallible {
    loop {
        member.runtime.sleep(CHECK_INTERVAL).await;
        if member.config.tuning.index.disk_budget.take_shortage()
            && has_quarantines(member).await
            && member.sync_catalog(member.runtime.now() + PROPOSAL_TIMEOUT).await
        {
            remove_redundant_files(member).await;
        }
    }
}

/// Removes the redundant quarantined data of a node that has left the cluster, since no later purge reaches it.
pub async fn remove_redundant_quarantines(member: &MemberContext) {
    if has_quarantines(member).await {
        remove_redundant_files(member).await;
    }
}

async fn has_quarantines(member: &MemberContext) -> bool {
    member.multiraft.get_identity().list_quarantines().await.is_ok_and(|paths| !paths.is_empty())
}

/// A group that has a majority, and never had a forced recovery, has every entry that an earlier disk has acknowledged.
/// So has the survivor of two replicas that rebuilds this node's, although it serves no read yet.
async fn remove_redundant_files(member: &MemberContext) {
    let state = member.catalog.get_state();
    if get_epoch(state.index) > 0 {
        return;
    }
    let checks = state.collections.values().flat_map(|collection| {
        collection.iter_live_groups().map(move |(group, placement)| async move {
            let index = fetch_read_index(member, group, placement, create_document_probe()).await.ok();
            let index = index.or_else(|| member.multiraft.find_blocked_snapshot_index(group))?;
            (get_epoch(index) == collection.first_epoch).then_some(group)
        })
    });
    let results = join_all(Vec::from_iter(checks)).await;
    let redundant_groups = BTreeSet::from_iter(results.iter().flatten().map(|group| group.0));
    let is_complete = redundant_groups.len() == results.len();
    let mut groups = Vec::new();
    for shard_map in state.collections.values().map(|collection| &collection.shard_map) {
        // The documents of a parent are in its descendants.
        let is_redundant =
            |shard| shard_map.iter_successors(shard).all(|it| redundant_groups.contains(&shard_map.get_group(it)));
        groups.extend(
            (0..)
                .zip(shard_map.iter_groups())
                .filter(|&(shard, _)| is_redundant(shard))
                .map(|(_, group)| GroupId(group)),
        );
    }
    if member.multiraft.remove_quarantined_files((!is_complete).then_some(&groups)).await.is_ok() && is_complete {
        tracing::warn!("removed the quarantined data; every shard has a majority without it");
    }
}
