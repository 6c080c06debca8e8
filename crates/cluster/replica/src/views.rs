//! Takes the views of a search.
//!
//! Loading a view writes to its reference count, which all searching cores share. With hundreds of shards that costs
//! more than a small search, so searches share one [`ViewSet`] and replace only the views that have fallen behind.

use std::sync::Arc;

use raftsearch_blockfile::prefetch_slice;
use raftsearch_context::LocalReplicas;
use raftsearch_coordinator::protocol::{MinimumIndex, Omission, PinnedViews, SearchCall};
use raftsearch_model::{LogIndex, NO_LEADERSHIP, Position, ShardId};

use super::DroppedError;

/// The shards that a search leaves out, in ascending order.
pub(super) type Omissions = Vec<(ShardId, Omission)>;

/// Returns a set with the current view of each shard that can be searched, and why the others cannot.
pub(super) fn take_views(
    replicas: &LocalReplicas,
    call: &SearchCall,
) -> Result<(PinnedViews, Omissions), DroppedError> {
    // Each replica's state is a few cache misses, which the branches below would take one after another.
    for replica in call.shards.iter().filter_map(|&shard| replicas.find_replica(shard)) {
        prefetch_slice(std::slice::from_ref(&*replica.handle));
        std::hint::black_box(replica.reader.is_disputed());
    }
    let mut views = replicas.views.load_full();
    let mut has_changed = false;
    let mut omissions = Vec::new();
    let mut remaining_minimums = call.minimum_indexes.chunk_by(|left, right| left.0 == right.0).peekable();
    for &shard in call.shards.iter() {
        let minimums = remaining_minimums.next_if(|minimums| minimums[0].0 == shard).unwrap_or_default();
        let Some(replica) =
            crate::find_requested_replica(replicas, shard)?.filter(|replica| replica.accepts_searches())
        else {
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
        let mut minimums = minimums.iter().map(|&MinimumIndex(_, minimum)| minimum);
        let is_lost = |minimum: &Position| {
            minimum.leadership != NO_LEADERSHIP && !replica.reader.has_position(*minimum, position.unwrap_or(0))
        };
        if position < Some(minimums.clone().map(|it| it.index).fold(replicas.get_import_index(shard), LogIndex::max)) {
            omissions.push((shard, Omission::Lagging));
        } else if let Some(lost) = minimums.find(is_lost) {
            omissions.push((shard, Omission::OutsideHistory(lost.leadership)));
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
