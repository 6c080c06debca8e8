//! Takes the views of a search.
//!
//! Loading a view writes to its reference count, which all searching cores share. With hundreds of shards that costs
//! more than a small search, so searches share one [`ViewSet`] and replace only the views that have fallen behind.

use std::sync::Arc;

use raftsearch_context::LocalReplicas;
use raftsearch_coordinator::protocol::{Omission, PinnedViews, SearchCall};
use raftsearch_model::{LogIndex, ShardId};

use super::DroppedError;

/// The shards that a search leaves out, in ascending order.
pub(super) type Omissions = Vec<(ShardId, Omission)>;

/// Returns a set with the current view of each shard that can be searched, and why the others cannot.
pub(super) fn take_views(
    replicas: &LocalReplicas,
    call: &SearchCall,
) -> Result<(PinnedViews, Omissions), DroppedError> {
    let mut views = replicas.views.load_full();
    let mut has_changed = false;
    let mut omissions = Vec::new();
    for &shard in call.shards.iter() {
        let Some(replica) = replicas.find_replica(shard).filter(|replica| replica.accepts_searches()) else {
            omissions.push((shard, Omission::Unavailable));
            continue;
        };
        let mut position = views.get_view(shard).map(|(position, _)| position);
        if position < Some(replica.handle.get_applied_index()) {
            let view = replica.reader.get_view();
            if replica.reader.is_dropped() {
                return Err(DroppedError);
            }
            if view.has_unsearchable_segments() {
                omissions.push((shard, Omission::Unavailable));
                continue;
            }
            position = Some(view.get_log_index());
            Arc::make_mut(&mut views).set_view(shard, view);
            has_changed = true;
        }
        if position < Some(get_minimum_index(call, shard).max(replicas.get_import_index(shard))) {
            omissions.push((shard, Omission::Lagging));
        } else if call.is_validated && (!replica.handle.has_quorum_contact() || replica.handle.is_lagging()) {
            omissions.push((shard, Omission::Unavailable));
        }
    }
    // This may overwrite a newer set, which is harmless because every search checks the views that it uses.
    if has_changed {
        replicas.views.store(views.clone());
    }
    Ok((views, omissions))
}

fn get_minimum_index(call: &SearchCall, shard: ShardId) -> LogIndex {
    let found = call.minimum_indexes.binary_search_by_key(&shard, |&(shard, _)| shard);
    found.map_or(0, |index| call.minimum_indexes[index].1)
}
