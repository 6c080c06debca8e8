//! Lets a node route to the children of a split before its metadata does. `journal/design/split-handover.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;

use event_listener::{Event, EventListener};
use parking_lot::Mutex;
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_metadata::{ClusterState, SplitDecision, SplitRoute};
use raftsearch_model::{CollectionId, ShardId, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Instant;
use raftsearch_shard::{ShardDescriptor, SplitRecord};

use crate::{LocalReplica, MemberContext};

/// The decided splits that a node knows of, and that its metadata has not finished.
#[derive(Default)]
pub struct EarlyRoutes {
    content: Mutex<Content>,
    changed: Event,
}

#[derive(Default)]
struct Content {
    /// It rises with each addition.
    version: u64,
    /// By the epoch of the metadata that has decided them, the generation and the lower child.
    routes: BTreeMap<(u64, CollectionId, ShardId), SplitRoute>,
}

impl EarlyRoutes {
    /// Adds a `route` that the metadata of `epoch` has decided. Returns the version that has it.
    pub fn add_route(&self, epoch: u64, route: SplitRoute) -> u64 {
        let (mut content, key) = (self.content.lock(), (epoch, route.collection, route.first_shard));
        if content.routes.get(&key).is_none_or(|known| known.index < route.index) {
            content.routes.insert(key, route);
            content.version += 1;
            self.changed.notify(usize::MAX);
        }
        content.version
    }

    /// Returns the version, and a listener for the next one.
    pub fn watch_version(&self) -> (u64, EventListener) {
        let listener = self.changed.listen();
        (self.content.lock().version, listener)
    }

    /// Returns the version, and `committed_state` with the routes that continue its shard maps. Forgets the routes that
    /// `committed_state` has finished or outlived.
    pub fn extend_state(&self, committed_state: &Arc<ClusterState>) -> (u64, Arc<ClusterState>) {
        let (mut content, epoch) = (self.content.lock(), get_epoch(committed_state.index));
        content.routes.retain(|&(route_epoch, id, first_shard), route| {
            let is_unfinished = || {
                committed_state.iter_splits(id).any(|it| it.first_group == route.first_group && it.decision.is_some())
            };
            let collection = committed_state.find_live_generation(id).filter(|_| route_epoch == epoch);
            collection.is_some_and(|it| it.shards.len() <= first_shard as usize || is_unfinished())
        });
        let mut state = committed_state.clone();
        for &route in content.routes.values() {
            // The ids of `route` may follow those of a decision that this node has not been asked to route.
            let earlier = state.find_decided_route(route.collection).filter(|it| it.first_shard < route.first_shard);
            earlier.into_iter().chain([route]).for_each(|it| _ = Arc::make_mut(&mut state).add_early_route(it));
        }
        (content.version, state)
    }
}

/// Returns the route to the children of `record`.
pub fn create_split_route(record: &SplitRecord) -> Option<SplitRoute> {
    let SplitRecord { index, ref plan, .. } = *record;
    let ((GroupId(first_group), ref descriptor), split_id) = (plan.children[0].clone(), plan.get_split_id());
    let ShardDescriptor { collection, shard: first_shard, .. } = ShardDescriptor::decode(descriptor).ok()?;
    let decision = SplitDecision { cut: plan.cut, split_id, epoch: get_epoch(index) };
    Some(SplitRoute { collection, first_shard, first_group, decision, index: (!split_id.is_absent()).then_some(index) })
}

impl LocalReplica {
    /// Returns the split that this replica has applied, if that proves a decision in the epoch of `committed_state`.
    pub fn find_early_route(&self, committed_state: &ClusterState) -> Option<SplitRoute> {
        let record = self.reader.get_split().filter(|_| !self.reader.is_disputed() && !self.handle.is_halted())?;
        let route = create_split_route(&record).filter(|it| !it.decision.split_id.is_absent())?;
        let decision = committed_state.splits.get(&self.handle.get_group().0).and_then(|split| split.decision);
        // A forced recovery of the metadata may have lost the decision about the groups of an earlier epoch.
        let is_current = decision
            .map_or(get_epoch(route.first_group) == get_epoch(committed_state.index), |decision| {
                decision.split_id == route.decision.split_id
            });
        is_current.then_some(route)
    }
}

impl MemberContext {
    /// Routes the split of the generation `id` that the catalog has decided, if there is one.
    pub async fn follow_decided_split(&self, id: CollectionId, deadline: Instant) {
        let state = self.catalog.get_state();
        if let Some(route) = state.find_decided_route(id) {
            let version = self.catalog.early_routes.add_route(get_epoch(state.index), route);
            self.runtime.timeout_at(deadline, self.catalog.wait_for_early_routes(version)).await.ok();
        }
    }

    /// Routes the splits of `routes` that their nodes know of. It needs no metadata majority.
    pub async fn follow_remote_splits(&self, routes: &CollectionRoutes, deadline: Instant) {
        let epoch = get_epoch(self.catalog.get_state().index);
        let splits = self.coordinator.fetch_split_routes(routes, deadline).await;
        let current_splits = splits.iter().filter(|&&(node_epoch, _)| node_epoch == epoch);
        if let Some(version) = current_splits.map(|&(_, route)| self.catalog.early_routes.add_route(epoch, route)).max()
        {
            self.runtime.timeout_at(deadline, self.catalog.wait_for_early_routes(version)).await.ok();
        }
    }
}
