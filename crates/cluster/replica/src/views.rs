//! Takes the views of a search.
//!
//! Loading a view writes to its reference count, which all searching cores share. With hundreds of shards that costs
//! more than a small search, so searches share one [`ViewSet`] and replace only the views that have fallen behind.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use raftsearch_blockfile::prefetch_slice;
use raftsearch_context::{LocalReplica, LocalReplicas};
use raftsearch_model::{LogIndex, NO_LEADERSHIP, Position, ShardId};
use raftsearch_protocol::{MinimumIndex, Omission, PinnedViews, SearchCall, SearchedViews};
use raftsearch_runtime::Instant;

use super::DroppedError;

/// The views for the shards of a call.
pub(crate) struct TakenViews {
    pub set: PinnedViews,
    /// The call's shards that are searched. Each has a view in `set`.
    pub shards: Arc<[ShardId]>,
    /// The other ones, in ascending order.
    pub omissions: Vec<(ShardId, Omission)>,
    /// When their pin expires.
    pub deadline: Instant,
    /// It is set when the first search of them ends.
    pub searched: OnceLock<Arc<SearchedViews>>,
}

impl TakenViews {
    pub fn new(set: PinnedViews, call: &SearchCall, omissions: Vec<(ShardId, Omission)>, deadline: Instant) -> Self {
        let is_searched = |&shard: &ShardId| {
            omissions.binary_search_by_key(&shard, |&(shard, _)| shard).is_err() && set.get_view(shard).is_some()
        };
        let shards = match call.shards.iter().all(is_searched) {
            true => call.shards.clone(),
            false => call.shards.iter().copied().filter(is_searched).collect(),
        };
        Self { set, shards, omissions, deadline, searched: OnceLock::new() }
    }
}

/// The `collection` and the `is_validated` of a call.
type SharingKey = (u64, bool);

/// The views that the calls of one batch share. They omit no shard.
pub(crate) struct SharedViews {
    entries: Mutex<Vec<(SharingKey, Arc<TakenViews>)>>,
    deadline: Instant,
}

impl SharedViews {
    /// `deadline` is the latest one of the batch.
    pub fn new(deadline: Instant) -> Self {
        Self { entries: Mutex::default(), deadline }
    }

    /// Returns the views of an earlier call if they include the minimum indexes of `call`, and otherwise takes new ones.
    pub fn get_views(&self, replicas: &LocalReplicas, call: &SearchCall) -> Result<Arc<TakenViews>, DroppedError> {
        let key = (call.collection, call.is_validated);
        let is_match = |(other_key, views): &&(_, Arc<TakenViews>)| *other_key == key && views.shards == call.shards;
        let views = self.entries.lock().iter().rev().find(is_match).map(|(_, views)| views.clone());
        // A node's combined index follows the newest views, and cannot answer for earlier ones.
        let is_usable = |views: &Arc<TakenViews>| {
            Arc::ptr_eq(&views.set, &replicas.views.load())
                && call.minimum_indexes.iter().all(|minimum @ &MinimumIndex(shard, _)| {
                    let position = views.set.get_view(shard).map(|(position, _)| position);
                    let check = |replica| check_minimums(replica, position, std::slice::from_ref(minimum), 0).is_ok();
                    replicas.find_replica(shard).is_some_and(check)
                })
        };
        if let Some(views) = views.filter(is_usable) {
            return Ok(views);
        }
        let views = Arc::new(take_views(replicas, call, self.deadline)?);
        if views.omissions.is_empty() {
            self.entries.lock().push((key, views.clone()));
        }
        Ok(views)
    }
}

/// Fails unless the view of `replica` at `position` includes `minimums` and `import_index`.
fn check_minimums(
    replica: &LocalReplica,
    position: Option<LogIndex>,
    minimums: &[MinimumIndex],
    import_index: LogIndex,
) -> Result<(), Omission> {
    let mut minimums = minimums.iter().map(|&MinimumIndex(_, minimum)| minimum);
    if position < Some(minimums.clone().map(|it| it.index).fold(import_index, LogIndex::max)) {
        return Err(Omission::Lagging);
    }
    let is_lost = |minimum: &Position| {
        minimum.leadership != NO_LEADERSHIP && !replica.reader.has_position(*minimum, position.unwrap_or(0))
    };
    minimums.find(is_lost).map_or(Ok(()), |lost| Err(Omission::OutsideHistory(lost.leadership)))
}

/// Takes the current view of each shard that can be searched, and notes why the others cannot.
pub(super) fn take_views(
    replicas: &LocalReplicas,
    call: &SearchCall,
    deadline: Instant,
) -> Result<TakenViews, DroppedError> {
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
        if let Err(omission) = check_minimums(replica, position, minimums, replicas.get_import_index(shard)) {
            omissions.push((shard, omission));
        } else if call.is_validated && (!replica.handle.has_quorum_contact() || replica.handle.is_lagging()) {
            omissions.push((shard, Omission::Unavailable));
        }
    }
    // This may overwrite a newer set, which is harmless because every search checks the views that it uses.
    if has_changed {
        replicas.views.store(views.clone());
    }
    Ok(TakenViews::new(views, call, omissions, deadline))
}
