//! Searches of many shards through a combined index.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_analyzer::Analyzer;
use raftsearch_index::{
    Candidates, CombinedIndex, Extension, Index, IndexOptions, KeywordQuery, Query, RowAddress, SearchPlan, SortQuery,
    View,
};
use raftsearch_model::{
    Change, CollectionSettings, Content, Direction, DocumentKey, LogIndex, Metadata, ShardId, SortField, Syntax, Text,
    TextOptions,
};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::MemoryBudget;
use raftsearch_textquery::TextQuery;
use rand::Rng;

use crate::generator::{Generator, TENANTS};
use crate::model::{Entry, Model};
use crate::replica::{Replica, apply_entry, create_settings};

/// More than one first segment holds.
const SHARD_COUNT: u32 = 40;
const DIRECTORY: &str = "/combined";

/// The shards of one collection on one host, each with the model of its documents.
struct Node {
    host: Replica,
    settings: CollectionSettings,
    shards: Vec<(Index, Model)>,
    combined: Arc<CombinedIndex>,
    generator: Generator,
    log_index: LogIndex,
}

impl Node {
    /// Creates a node whose combined index has every shard.
    fn new(seed: u64) -> Self {
        Self::with_memory_limit(seed, 32 << 30)
    }

    fn with_memory_limit(seed: u64, limit_bytes: u64) -> Self {
        Self::with_settings(seed, limit_bytes, create_settings())
    }

    fn with_settings(seed: u64, limit_bytes: u64, settings: CollectionSettings) -> Self {
        Self::with_options(seed, limit_bytes, settings, IndexOptions::default())
    }

    fn with_options(seed: u64, limit_bytes: u64, settings: CollectionSettings, options: IndexOptions) -> Self {
        let options = IndexOptions { max_memtable_rows: 16, min_combined_shards: 8, ..options };
        let settings = CollectionSettings { shards: SHARD_COUNT, ..settings };
        let mut node = Self {
            host: Replica::new(seed, &options),
            combined: Arc::new(CombinedIndex::new(
                settings.clone(),
                ShardMap::create_hashed(SHARD_COUNT).into(),
                options,
                DIRECTORY.into(),
            )),
            settings,
            shards: Vec::new(),
            generator: Generator::new(seed, 300),
            log_index: 0,
        };
        node.host.runtime.memory = MemoryBudget::new(limit_bytes);
        node.shards = (0..SHARD_COUNT).map(|shard| (node.open_shard(shard, None), Model::default())).collect();
        node.apply_writes(1500);
        node.run_maintenance(5);
        assert_eq!(node.combined.count_shards(), SHARD_COUNT as usize);
        node
    }

    fn open_shard(&self, shard: ShardId, manifest: Option<&[u8]>) -> Index {
        let (path, options) = (format!("/{shard}"), self.host.options.clone());
        Index::open(self.host.runtime.clone(), Path::new(&path), &self.settings, options, manifest).unwrap()
    }

    fn apply_writes(&mut self, count: usize) {
        for _ in 0..count {
            let operation = self.generator.draw_operation();
            let (index, model) =
                &mut self.shards[ShardMap::create_hashed(SHARD_COUNT).find_shard(&operation.0) as usize];
            let entry = Entry::Write(vec![operation]);
            self.log_index += 1;
            assert_eq!(apply_entry(index, self.log_index, &entry), model.apply_entry(self.log_index, &entry));
            index.publish(self.log_index);
        }
    }

    fn run_maintenance(&self, interval_count: usize) {
        for _ in 0..interval_count {
            let views = self.shards.iter().map(|(index, _)| index.get_reader().get_view());
            self.combined.start_maintenance(|| (0..).zip(views).collect());
            self.host.advance_time(Duration::from_secs(1));
        }
    }

    /// Returns the views of a random `fraction` of the shards, and the model of their documents.
    fn pin_shards(&mut self, fraction: f64) -> (Vec<(ShardId, Arc<View>)>, Model) {
        let (mut views, mut union) = (Vec::new(), Model::default());
        for (shard, (index, model)) in (0..).zip(&self.shards).filter(|_| self.generator.random.random_bool(fraction)) {
            views.push((shard, index.get_reader().get_view()));
            union.documents.extend(model.documents.clone());
        }
        (views, union)
    }

    fn check_searches(&mut self, (views, model): &(Vec<(ShardId, Arc<View>)>, Model)) {
        let (shards, views): (Vec<_>, Vec<&View>) = views.iter().map(|(shard, view)| (*shard, view.as_ref())).unzip();
        for _ in 0..if views.is_empty() { 0 } else { 3 } {
            let query = self.generator.draw_query();
            let candidates = self.combined.search_views(&shards, &views, &query, |_| true).unwrap();
            model.check_candidates(&views, &query, candidates.unwrap());

            let query = extend_query(query);
            let actual = self.combined.search_views(&shards, &views, &query, |_| true).unwrap().unwrap();
            let expected = SearchPlan::new(&views, &query).unwrap().execute().unwrap();
            assert_eq!(remove_rows(actual), remove_rows(expected), "{query:?}");
        }
    }

    fn count_temporary_files(&self) -> usize {
        let names = self.host.runtime.disk.list_directory(Path::new(DIRECTORY)).unwrap();
        names.iter().filter(|name| name.ends_with(".building")).count()
    }
}

/// Adds a phrase, an exclusion, a prefix, field weights, a sort order and a facet to `query`.
fn extend_query(mut query: Query) -> Query {
    let keyword = query.keyword.get_or_insert_default();
    let words = format!("{} \"w1 w2\" -w9 w3*", keyword.terms.join(" "));
    let options = TextOptions { syntax: Syntax::Simple, ..TextOptions::default() };
    let weights = [("subject".to_owned(), 3.0)].into();
    let text = TextQuery::parse(Analyzer::new("standard", 1).unwrap(), &words, &options, &weights).unwrap();
    keyword.terms = text.patterns.iter().map(|pattern| pattern.term.clone()).collect();
    keyword.statistics = None;
    let fields = vec![SortField { key: "priority".into(), direction: Direction::Descending }];
    let (sort, facet_keys) = (Some(SortQuery { fields, after: None, limit: 5 }), vec!["status".into()]);
    query.extension = Some(Box::new(Extension { text: Some(text), sort, facet_keys, ..Extension::default() }));
    query
}

fn remove_rows(mut candidates: Candidates) -> Candidates {
    let sorted_hits = candidates.summary.iter_mut().flat_map(|summary| &mut summary.sorted).map(|(_, hit)| hit);
    let keyword_hits = candidates.keyword.iter_mut().map(|hit| &mut hit.candidate);
    keyword_hits.chain(&mut candidates.vector).chain(sorted_hits).for_each(|hit| hit.row = RowAddress::UNKNOWN);
    candidates
}

#[test]
fn searches_of_any_shards_and_revisions_match_the_model() {
    for seed in 0..3 {
        let mut node = Node::new(seed);
        let mut previous = node.pin_shards(1.0);
        for round in 0..60 {
            node.apply_writes([1, 5, 150][round % 3]);
            let current = node.pin_shards([1.0, 1.0, 0.9, 0.4][round % 4]);
            node.check_searches(&current);
            node.check_searches(&std::mem::replace(&mut previous, current));
            node.host.advance_time(Duration::from_millis(100));
            node.run_maintenance(usize::from(round % 7 == 0));
        }
        assert_eq!(node.combined.count_shards(), SHARD_COUNT as usize, "the index was discarded");
    }
}

#[test]
fn searches_of_indexed_segments_and_their_tails_match_the_model() {
    for seed in 20..23 {
        let options = IndexOptions { min_indexed_segment_rows: 10, ..IndexOptions::default() };
        let mut node = Node::with_options(seed, 32 << 30, create_settings(), options);
        let (mut previous, mut source_counts) = (node.pin_shards(1.0), [0; 2]);
        for round in 0..60 {
            node.apply_writes([1, 5, 150][round % 3]);
            // The rewrite replaces the base, but keeps the revision.
            let (index, _) = &mut node.shards[round % SHARD_COUNT as usize];
            node.log_index += 1;
            [Entry::Compact, Entry::Purge].iter().for_each(|entry| _ = apply_entry(index, node.log_index, entry));
            index.publish(node.log_index);
            node.host.advance_time(Duration::from_millis(100));
            let current = node.pin_shards([1.0, 1.0, 0.9, 0.4][round % 4]);
            node.check_searches(&current);
            node.check_searches(&std::mem::replace(&mut previous, current));
            node.run_maintenance(if round % 7 == 0 { 4 } else { 0 });
            if round % 7 == 0 {
                assert_eq!(node.combined.count_shards(), SHARD_COUNT as usize, "a shard was not added again");
                assert!(node.combined.get_tenant_index_status().0 > 0);
                let (views, _) = node.pin_shards(1.0);
                let (shards, views): (Vec<_>, Vec<&View>) = views.iter().map(|(shard, view)| (*shard, &**view)).unzip();
                let keyword = Some(KeywordQuery { terms: vec!["w1".into()], limit: 1000, statistics: None });
                let query = Query { tenant: TENANTS[0].into(), keyword, ..Query::default() };
                let hits = node.combined.search_views(&shards, &views, &query, |_| true).unwrap().unwrap().keyword;
                hits.iter().for_each(|hit| source_counts[usize::from(hit.candidate.row == RowAddress::UNKNOWN)] += 1);
            }
        }
        assert!(!source_counts.contains(&0), "{source_counts:?} hits are from the bases and from the combined index");
    }
}

#[test]
fn searches_of_chunks_match_the_model() {
    let mut node = Node::new(3);
    node.generator.own_vector_probability = Some(0.1);
    for round in 0..12 {
        node.apply_writes([300, 5][round % 2]);
        node.run_maintenance(usize::from(round % 4 == 0));
        let current = node.pin_shards([1.0, 1.0, 0.6][round % 3]);
        node.check_searches(&current);
    }
    assert_eq!(node.combined.count_shards(), SHARD_COUNT as usize, "the index was discarded");
}

#[test]
fn reopened_shards_are_searched_directly_until_their_rows_are_replaced() {
    let mut node = Node::new(7);
    for shard in 0..4 {
        let checkpoint = node.shards[shard as usize].0.begin_checkpoint().run().unwrap();
        node.shards[shard as usize].0 = node.open_shard(shard, Some(&checkpoint.manifest));
        node.apply_writes(100);
        let current = node.pin_shards(1.0);
        node.check_searches(&current);
    }
    for _ in 0..3 {
        node.run_maintenance(1);
        assert_eq!(node.combined.count_shards(), SHARD_COUNT as usize);
        node.apply_writes(300);
        let current = node.pin_shards(1.0);
        node.check_searches(&current);
    }
}

#[test]
fn shards_arrive_and_depart_without_a_rebuild() {
    let mut node = Node::new(9);
    let (mut views, _) = node.pin_shards(1.0);
    node.combined = Arc::new(CombinedIndex::new(
        node.settings.clone(),
        ShardMap::create_hashed(SHARD_COUNT).into(),
        node.host.options.clone(),
        DIRECTORY.into(),
    ));
    for shards in [0..20, 0..23, 10..40, 30..40, 0..40, 5..15, 0..40].into_iter().cycle().take(21) {
        for _ in 0..2 {
            node.combined.start_maintenance(|| views[shards.clone()].to_vec());
            node.host.advance_time(Duration::from_secs(1));
        }
        assert_eq!(node.combined.count_shards(), shards.len());
        node.apply_writes(100);
        let current = node.pin_shards(1.0);
        node.check_searches(&current);
        views = current.0;
    }
}

#[test]
fn a_phrase_that_needs_the_stored_text_searches_the_shards() {
    let mut node = Node::with_settings(3, 32 << 30, CollectionSettings { analyzer_version: 2, ..create_settings() });
    for text in ["3个月", "3月份"] {
        let key = DocumentKey::new("tenant", text.to_owned());
        let index = &mut node.shards[ShardMap::create_hashed(SHARD_COUNT).find_shard(&key) as usize].0;
        node.log_index += 1;
        let content = Content { text: Some(Text::Plain(text.into())), ..Content::default() };
        apply_entry(index, node.log_index, &Entry::Write(vec![(key, Change::Put(content))]));
        index.publish(node.log_index);
    }
    node.combined = Arc::new(CombinedIndex::new(
        node.settings.clone(),
        ShardMap::create_hashed(SHARD_COUNT).into(),
        node.host.options.clone(),
        DIRECTORY.into(),
    ));
    node.run_maintenance(5);
    assert_eq!(node.combined.count_shards(), SHARD_COUNT as usize);

    let options = TextOptions { syntax: Syntax::Simple, ..TextOptions::default() };
    let text = TextQuery::parse(Analyzer::new("standard", 2).unwrap(), "\"3月\"", &options, &Default::default()).ok();
    let extension = Some(Box::new(Extension { text, ..Extension::default() }));
    let query = Query { tenant: "tenant".into(), extension, ..Query::default() };
    let (views, _) = node.pin_shards(1.0);
    let (shards, views): (Vec<_>, Vec<&View>) = views.iter().map(|(shard, view)| (*shard, view.as_ref())).unzip();
    let candidates = node.combined.search_views(&shards, &views, &query, |_| true).unwrap().unwrap();
    assert_eq!(candidates.summary.unwrap().match_count, 1);
}

#[test]
fn suspension_removes_the_files_and_prevents_builds() {
    let node = Node::new(8);
    assert!(node.combined.has_files() && node.count_temporary_files() > 0);
    let combined = node.combined.clone();
    let suspension = combined.suspend();
    node.run_maintenance(15);
    assert_eq!((combined.has_files(), node.count_temporary_files()), (false, 0));
    drop(suspension);
    node.run_maintenance(15);
    assert_eq!(combined.count_shards(), SHARD_COUNT as usize);
}

#[test]
fn the_index_is_discarded_before_its_changes_crowd_out_the_shards() {
    let mut node = Node::with_memory_limit(1, 256 << 20);
    let metadata = Metadata::from_stored_json(format!(r#"{{"k":"{}"}}"#, "x".repeat(500_000)));
    let keys = (0..).map(|id: u32| DocumentKey::new("tenant", id.to_string()));
    let index = &mut node.shards[0].0;
    for key in keys.filter(|key| ShardMap::create_hashed(SHARD_COUNT).find_shard(key) == 0).take(40) {
        node.log_index += 1;
        let content = Content { metadata: metadata.clone(), ..Content::default() };
        apply_entry(index, node.log_index, &Entry::Write(vec![(key, Change::Put(content))]));
        index.publish(node.log_index);
    }
    node.run_maintenance(1);
    assert_eq!(node.combined.count_shards(), 0);
    assert!(node.combined.warm_up(0..SHARD_COUNT, Vec::new), "nobody waits for an index that has failed");
}
