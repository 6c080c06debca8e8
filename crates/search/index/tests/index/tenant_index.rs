//! Vector searches of several large shards through the tenants' indexes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_index::{Candidate, CombinedIndex, Index, IndexOptions, Query, SearchPlan, VectorQuery, View};
use raftsearch_model::{Change, CollectionSettings, DocumentKey, LogIndex, Metric, ShardId};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::{MemoryBudget, MemoryUse};
use rand::Rng;

use crate::generator::{Generator, TENANTS, create_key};
use crate::model::Entry;
use crate::replica::{Replica, apply_entry, create_settings};

pub const SHARD_COUNT: u32 = 4;
const DIMENSIONS: usize = 130;
/// The first tenant has calibrated lists in its index, the second has lists, the third only byte rows, and the last no index.
const TENANT_SIZES: [u32; 4] = [7000, 1500, 90, 5];
const COPIED_ROW_COUNT: u64 = 8590;

type Views = Vec<(ShardId, Arc<View>)>;

/// The shards of one collection on one host.
pub struct Node {
    pub host: Replica,
    shards: Vec<Index>,
    pub combined: Arc<CombinedIndex>,
    pub generator: Generator,
    log_index: LogIndex,
    /// The mean of every component. The segments subtract a large one.
    mean: f32,
    has_text: bool,
}

impl Node {
    /// Creates a node that has one segment in each shard, and no copy yet.
    fn new(seed: u64, metric: Metric, mean: f32, memory_bytes: u64) -> Self {
        Self::create_with_text(seed, metric, mean, memory_bytes, false)
    }

    pub fn create_with_text(seed: u64, metric: Metric, mean: f32, memory_bytes: u64, has_text: bool) -> Self {
        let options = IndexOptions { max_memtable_rows: 256, min_indexed_segment_rows: 500, ..IndexOptions::default() };
        let settings =
            CollectionSettings { shards: SHARD_COUNT, dimensions: DIMENSIONS as u32, metric, ..create_settings() };
        let mut host = Replica::new(seed, &options);
        host.runtime.memory = MemoryBudget::new(memory_bytes);
        let open_shard = |shard| {
            Index::open(host.runtime.clone(), Path::new(&format!("/{shard}")), &settings, options.clone(), None)
        };
        let mut node = Self {
            shards: (0..SHARD_COUNT).map(|shard| open_shard(shard).unwrap()).collect(),
            combined: Arc::new(CombinedIndex::new(
                settings,
                ShardMap::create_hashed(SHARD_COUNT).into(),
                options,
                "/combined".into(),
            )),
            generator: Generator::new(seed, TENANT_SIZES[0]),
            host,
            log_index: 0,
            mean,
            has_text,
        };
        for (tenant, size) in TENANTS.into_iter().zip(TENANT_SIZES) {
            for number in 0..size {
                let content = node.generator.draw_content();
                node.apply_operation(create_key(tenant, number), Change::Put(content));
            }
        }
        (0..SHARD_COUNT).for_each(|shard| node.rewrite_shard(shard));
        node
    }

    pub fn draw_vector(&mut self) -> Vec<f32> {
        (0..DIMENSIONS).map(|_| self.mean + self.generator.random.random_range(-1.0..1.0)).collect()
    }

    fn apply_entry(&mut self, shard: ShardId, entry: Entry) {
        self.log_index += 1;
        apply_entry(&mut self.shards[shard as usize], self.log_index, &entry);
        self.shards[shard as usize].publish(self.log_index);
    }

    fn apply_operation(&mut self, key: DocumentKey, mut change: Change) {
        if let Change::Put(content) = &mut change {
            content.text.take_if(|_| !self.has_text);
            content.iterate_vectors_mut().for_each(|vector| *vector = self.draw_vector().into());
        }
        self.apply_entry(ShardMap::create_hashed(SHARD_COUNT).find_shard(&key), Entry::Write(vec![(key, change)]));
        if self.log_index.is_multiple_of(500) {
            self.finish_builds();
        }
    }

    pub fn apply_writes(&mut self, count: usize) {
        for _ in 0..count {
            let (key, change) = self.generator.draw_operation();
            self.apply_operation(key, change);
        }
    }

    /// Replaces all segments of `shard` by one.
    pub fn rewrite_shard(&mut self, shard: ShardId) {
        [Entry::Compact, Entry::Purge].into_iter().for_each(|entry| self.apply_entry(shard, entry));
        self.finish_builds();
    }

    fn finish_builds(&self) {
        while self.shards.iter().any(Index::has_pending_builds) {
            self.host.advance_time(Duration::from_millis(100));
        }
    }

    pub fn pin_views(&self) -> Views {
        (0..).zip(self.shards.iter().map(|index| index.get_reader().get_view())).collect()
    }

    pub fn run_maintenance(&self, interval_count: usize) {
        for _ in 0..interval_count {
            self.combined.start_maintenance(|| self.pin_views());
            self.host.advance_time(Duration::from_secs(1));
        }
    }

    fn get_copy_bytes(&self) -> u64 {
        self.host.runtime.memory.get_used_bytes(MemoryUse::TenantIndexes)
    }

    /// Compares searches of `views` with exact ones. Returns how many had other hits than a search without the copy.
    fn check_searches(&mut self, views: &[(ShardId, Arc<View>)]) -> usize {
        let (shards, views): (Vec<ShardId>, Vec<&View>) = views.iter().map(|(shard, view)| (*shard, &**view)).unzip();
        let (mut found_count, mut expected_count, mut different_count) = (0, 0, 0);
        for _ in 0..60 {
            let (limit, vector) = (self.generator.random.random_range(5..200), self.draw_vector());
            let query = Query { keyword: None, ..self.generator.draw_query() };
            let create_query = |limit, exact| Query {
                vector: Some(VectorQuery {
                    vector: vector.clone(),
                    limit,
                    window: limit,
                    exact,
                    hidden_fields: Vec::new(),
                }),
                ..query.clone()
            };
            let search_directly = |query| SearchPlan::new(&views, &query).unwrap().execute().unwrap().vector;
            let search_copy =
                |query| self.combined.search_views(&shards, &views, &query, |_| true).unwrap().unwrap().vector;
            let (ranking, hits) =
                (search_directly(create_query(20_000, true)), search_copy(create_query(limit, false)));
            assert_eq!(hits.len(), ranking.len().min(limit));
            assert!(hits.is_sorted_by(|left, right| Candidate::compare_rank(left, right).is_lt()));
            assert!(hits.iter().all(|hit| ranking.contains(hit)), "a hit is dead, filtered out or misplaced");
            assert_eq!(search_copy(create_query(limit, false)), hits);
            assert_eq!(search_copy(create_query(limit, true)), ranking[..hits.len()]);
            found_count += ranking.iter().take(10.min(limit)).filter(|hit| hits.contains(hit)).count();
            expected_count += hits.len().min(10);
            different_count += usize::from(hits != search_directly(create_query(limit, false)));
        }
        assert!(found_count * 100 >= expected_count * 95, "{found_count} of {expected_count} hits were found");
        different_count
    }
}

#[test]
fn searches_are_right_through_writes_merges_and_rebuilds() {
    for (seed, (metric, mean)) in (0..).zip([(Metric::Cosine, 0.0), (Metric::Dot, 0.5), (Metric::L2, 3.0)]) {
        let mut node = Node::new(seed, metric, mean, 1 << 30);
        let first_views = node.pin_views();
        node.apply_writes(300);
        node.run_maintenance(4);
        assert_eq!(node.combined.get_tenant_index_status(), (COPIED_ROW_COUNT, false));
        // The copy also has the rows that were deleted before its build.
        assert!(node.check_searches(&first_views) > 0, "the copy is unused");
        for shard in 0..SHARD_COUNT {
            let older_views = node.pin_views();
            node.apply_writes(500);
            node.rewrite_shard(shard);
            node.run_maintenance(shard as usize * 2);
            let mut views = node.pin_views();
            node.check_searches(&views);
            views.reverse();
            views[1] = older_views[2].clone();
            node.check_searches(&views[shard as usize % 3..]);
        }
        (0..SHARD_COUNT).for_each(|shard| node.rewrite_shard(shard));
        assert_eq!(node.check_searches(&node.pin_views()), 0, "a copy of replaced segments is used");
        node.run_maintenance(4);
        assert!(node.check_searches(&node.pin_views()) > 0, "the rebuilt copy is unused");
    }
}

#[test]
fn searches_of_chunks_are_right_beside_a_copy() {
    let mut node = Node::new(4, Metric::Cosine, 0.5, 1 << 30);
    node.generator.own_vector_probability = Some(0.5);
    node.apply_writes(1000);
    // The first shard gets so many chunk vectors that they have lists.
    let keys = (0..TENANT_SIZES[0]).map(|number| create_key(TENANTS[0], number));
    for key in keys.filter(|key| ShardMap::create_hashed(SHARD_COUNT).find_shard(key) == 0) {
        let content = node.generator.draw_content();
        node.apply_operation(key, Change::Put(content));
    }
    (0..SHARD_COUNT).for_each(|shard| node.rewrite_shard(shard));
    node.run_maintenance(4);
    node.apply_writes(100);
    assert!(node.combined.get_tenant_index_status().0 > 0);
    node.check_searches(&node.pin_views());
}

#[test]
fn stored_masks_change_no_result() {
    let mut node = Node::new(5, Metric::Cosine, 0.0, 1 << 30);
    node.run_maintenance(4);
    let (copy_bytes, memory) = (node.get_copy_bytes(), node.host.runtime.memory.clone());
    let mut searches = Vec::new();
    for write_count in [1, 3, 10, 300, 2, 20] {
        node.apply_writes(write_count);
        for _ in 0..20 {
            let vector = Some(VectorQuery {
                vector: node.draw_vector(),
                limit: 3,
                window: 3,
                exact: false,
                hidden_fields: Vec::new(),
            });
            searches
                .push((node.pin_views(), Query { tenant: TENANTS[0].into(), vector, ..node.generator.draw_query() }));
        }
    }
    let run_search = |(views, query): &(Views, Query)| {
        let (shards, views): (Vec<ShardId>, Vec<&View>) = views.iter().map(|(shard, view)| (*shard, &**view)).unzip();
        node.combined.search_views(&shards, &views, query, |_| true).unwrap().unwrap()
    };
    let all_memory = memory.charge(MemoryUse::TenantIndexes, memory.get_share_bytes(MemoryUse::TenantIndexes));
    let expected: Vec<_> = searches.iter().map(run_search).collect();
    drop(all_memory);
    assert_eq!(node.get_copy_bytes(), copy_bytes, "a mask was stored without memory");
    for index in (0..searches.len()).chain((0..searches.len()).rev()) {
        assert_eq!(run_search(&searches[index]), expected[index], "search {index}");
    }
    assert!(node.get_copy_bytes() > copy_bytes + u64::from(TENANT_SIZES[0]) / 2, "no filter's mask was stored");
}

#[test]
fn copy_keeps_no_replaced_segment_and_may_lose_one_during_its_build() {
    let mut node = Node::new(3, Metric::Cosine, 0.0, 1 << 30);
    let build_memory = node.host.runtime.memory.charge(MemoryUse::Builds, 1 << 28);
    node.run_maintenance(5);
    assert_eq!(node.combined.get_tenant_index_status(), (0, true));
    node.apply_writes(100);
    node.rewrite_shard(1);
    assert!(node.pin_views().iter().all(|(_, view)| !view.has_lingering_files()));
    drop(build_memory);
    node.run_maintenance(1);
    assert_eq!(node.combined.get_tenant_index_status(), (COPIED_ROW_COUNT, false));
    assert!(node.check_searches(&node.pin_views()) > 0, "the copy is unused");
}

#[test]
fn copy_stays_within_its_memory_and_is_freed_by_a_suspension() {
    let mut node = Node::new(4, Metric::L2, 0.0, 8 << 20);
    node.run_maintenance(5);
    assert_eq!(node.combined.get_tenant_index_status(), (COPIED_ROW_COUNT - u64::from(TENANT_SIZES[0]), false));
    assert!((1..=(8 << 20) / 16 * 3).contains(&node.get_copy_bytes()));
    node.check_searches(&node.pin_views());

    let suspension = node.combined.suspend();
    node.run_maintenance(5);
    assert_eq!((node.combined.get_tenant_index_status(), node.get_copy_bytes()), ((0, false), 0));
    drop(suspension);
    node.run_maintenance(5);
    assert!(node.get_copy_bytes() > 0);
    let request_memory = node.host.runtime.memory.charge(MemoryUse::Requests, 6 << 20);
    node.run_maintenance(1);
    assert_eq!(node.get_copy_bytes(), 0, "the indexes keep memory that other uses need");
    drop(request_memory);
    node.run_maintenance(5);
    assert!(node.get_copy_bytes() > 0);
    node.combined.start_maintenance(Vec::new);
    assert_eq!(node.get_copy_bytes(), 0);
}
