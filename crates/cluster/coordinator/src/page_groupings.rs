//! Makes the pages of a search with a vector use the same replicas, grouped in the same way, through any node.
//!
//! A node's approximate vector ranking depends on the shards that it searches together. So a coordinator records each
//! search's grouping, and a search with an `offset` asks all nodes for the latest one. Every grouping gives a right
//! answer, so a record may be lost, stale or that of another search.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures::future::join_all;
use raftsearch_model::{NodeId, SearchRequest, ShardId};
use raftsearch_routing::Span;
use raftsearch_runtime::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cover::Assignment;
use crate::protocol::{PageGrouping, Request, Response};
use crate::{CollectionRoutes, Coordinator};

/// A record lasts for about this many searches of its coordinator. It takes 8 bytes.
const RECORD_COUNT: usize = 1 << 19;
/// Under tenant routing, each span has groupings of its own.
const GROUPING_COUNT: usize = 1 << 14;
/// A record has 24 bits of the search's hash, 24 bits of its time in these units, and 16 bits of its grouping's hash.
const TIME_UNIT_NS: u64 = 1 << 22;
const TIME_MASK: u64 = (1 << 24) - 1;
/// How long a later page waits for a node's record, and for a recorded node's candidates before it hedges.
pub(crate) const GROUPING_TIMEOUT: Duration = Duration::from_millis(100);

struct Grouping {
    hash: u64,
    assignments: Vec<Assignment>,
}

/// Two direct-mapped tables: the grouping of each recent search, and the few distinct groupings.
pub(crate) struct PageGroupings {
    records: Box<[AtomicU64]>,
    groupings: Box<[ArcSwapOption<Grouping>]>,
}

impl PageGroupings {
    pub fn new() -> Self {
        let groupings = (0..GROUPING_COUNT).map(|_| ArcSwapOption::empty()).collect();
        Self { records: bytemuck::zeroed_slice_box(RECORD_COUNT), groupings }
    }

    pub fn record_grouping<'a>(
        &self,
        search_hash: u64,
        assignments: impl Iterator<Item = (NodeId, &'a Arc<[ShardId]>)> + Clone,
        now: Instant,
    ) {
        let hashes = assignments.clone().map(|(node, shards)| xxh3_64_with_seed(bytemuck::cast_slice(shards), node));
        let hash = hashes.fold(0, u64::wrapping_add);
        let slot = &self.groupings[hash as usize % GROUPING_COUNT];
        if slot.load().as_ref().is_none_or(|grouping| grouping.hash != hash) {
            let assignments = assignments.map(|(node, shards)| (node, shards.clone())).collect();
            slot.store(Some(Arc::new(Grouping { hash, assignments })));
        }
        let record = search_hash >> 40 << 40 | ((now.as_nanos() / TIME_UNIT_NS) & TIME_MASK) << 16 | hash & 0xffff;
        self.records[search_hash as usize % RECORD_COUNT].store(record, Relaxed);
    }

    fn find_grouping(&self, search_hash: u64, now: Instant) -> Option<PageGrouping> {
        let record = self.records[search_hash as usize % RECORD_COUNT].load(Relaxed);
        let grouping = self.groupings[record as usize % GROUPING_COUNT].load_full()?;
        (record >> 40 == search_hash >> 40 && record as u16 == grouping.hash as u16).then(|| PageGrouping {
            age_ns: ((now.as_nanos() / TIME_UNIT_NS).wrapping_sub(record >> 16) & TIME_MASK) * TIME_UNIT_NS,
            assignments: grouping.assignments.clone(),
        })
    }
}

/// Returns the hash that all pages of `request` share, if their order depends on the grouping.
pub(crate) fn hash_paged_search(routes: &CollectionRoutes, request: &SearchRequest) -> Option<u64> {
    (request.has_vector_ranking() && !request.exact && !request.is_sorted()).then(|| {
        let inputs = [
            request.tenant.as_bytes(),
            request.text.as_deref().unwrap_or_default().as_bytes(),
            request.similar_to.as_deref().unwrap_or_default().as_bytes(),
            request.vector.as_ref().map_or(&[], |vector| vector.as_bytes()),
        ];
        let hash = inputs.into_iter().fold(routes.first_group, |seed, bytes| xxh3_64_with_seed(bytes, seed));
        // A forwarded page has resolved weights and synonyms, and must have the hash of one that is not forwarded.
        let mut text_options = request.text_options.clone();
        text_options.field_weights.get_or_insert_with(|| routes.settings.field_weights.clone());
        let options = (
            (&request.filter, &request.language, &request.shared_tenant, &request.hidden_fields),
            (text_options, routes.find_synonyms(request).is_some(), request.min_vector_score),
            (&request.boosts, &request.group_by, request.rank_window, request.fusion, request.fusion_weights),
        );
        xxh3_64_with_seed(&postcard::to_stdvec(&options).expect("a search encodes"), hash)
    })
}

impl Coordinator {
    /// Returns the grouping with which this node last coordinated the search with `search_hash`.
    pub fn find_page_grouping(&self, search_hash: u64) -> Option<PageGrouping> {
        self.page_groupings.find_grouping(search_hash, self.runtime.now())
    }

    /// Returns the latest grouping that a node with a replica of the collection has recorded for `search_hash`.
    pub(crate) async fn fetch_page_grouping(
        &self,
        routes: &CollectionRoutes,
        span: &Span,
        search_hash: u64,
        deadline: Instant,
    ) -> Option<Vec<Assignment>> {
        let now = self.runtime.now();
        let (mut nodes, deadline) =
            (routes.get_cover(now).nodes.clone(), now + GROUPING_TIMEOUT.min((deadline - now) / 8));
        nodes.retain(|&node| node != self.node_id && self.cluster.is_node_alive(node));
        let own_grouping = self.find_page_grouping(search_hash);
        let calls = nodes.into_iter().map(|node| self.cluster.call(node, Request::FindGrouping(search_hash), deadline));
        let groupings = join_all(calls).await.into_iter().filter_map(|response| match response {
            Ok(Response::FindGrouping(grouping)) => grouping,
            _ => None,
        });
        let assignments = groupings.chain(own_grouping).min_by_key(|grouping| grouping.age_ns)?.assignments;
        // After a collision of hashes, the grouping is that of another collection.
        let mut shards: Vec<_> = assignments.iter().flat_map(|(_, shards)| shards.iter().copied()).collect();
        shards.sort_unstable();
        (shards == span.get_shards()).then_some(assignments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_only_its_own_latest_grouping() {
        let (table, get_time) = (PageGroupings::new(), |units| Instant::from_nanos(units * TIME_UNIT_NS));
        let [first, second]: [Vec<Assignment>; 2] = [vec![(1, [0].into()), (2, [1].into())], vec![(3, [0, 1].into())]];
        let hash = 0x1234_5678_9abc_def0;
        for (assignments, time) in [(first, 5), (second, TIME_MASK)] {
            table.record_grouping(hash, assignments.iter().map(|(node, shards)| (*node, shards)), get_time(time));
            let found = table.find_grouping(hash, get_time(time + 3)).unwrap();
            assert_eq!((found.age_ns, found.assignments), (3 * TIME_UNIT_NS, assignments));
            assert!(table.find_grouping(hash ^ 1 << 63, get_time(time)).is_none());
        }
    }
}
