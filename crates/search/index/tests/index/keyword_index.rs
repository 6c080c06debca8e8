//! Keyword searches through the tenants' indexes, compared with searches of the segments.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_analyzer::Analyzer;
use raftsearch_index::{Extension, Query, RankingOptions, SearchPlan, View};
use raftsearch_model::{FieldWeights, Metric, ShardId, Syntax, TextOptions};
use raftsearch_runtime::{JobLimits, MemoryUse};
use raftsearch_textquery::TextQuery;
use rand::Rng;

use crate::tenant_index::{Node, SHARD_COUNT};

fn draw_query(node: &mut Node) -> Query {
    let (mut query, vector) = (node.generator.draw_query(), node.draw_vector());
    query.vector.iter_mut().for_each(|query| query.vector = vector.clone());
    query.vector.take_if(|query| query.limit > 50 || node.generator.random.random_bool(0.7));
    if node.generator.random.random_bool(0.1) {
        let (group_key, collapses_keyword_ranking) = (Some("priority".into()), node.generator.random.random());
        query.options = Some(Box::new(RankingOptions { group_key, collapses_keyword_ranking, ..Default::default() }));
    }
    query
}

fn check_searches(node: &mut Node, views: &[(ShardId, Arc<View>)], search_count: usize) {
    let (shards, views): (Vec<ShardId>, Vec<&View>) = views.iter().map(|(shard, view)| (*shard, &**view)).unzip();
    for _ in 0..search_count {
        let query = draw_query(node);
        let expected = SearchPlan::new(&views, &query).unwrap().execute().unwrap();
        let actual = node.combined.search_views(&shards, &views, &query, |_| true).unwrap().unwrap();
        assert!(actual == expected, "{query:?}");
    }
}

#[test]
fn keyword_searches_equal_those_of_the_segments_in_views_of_any_age() {
    let mut node = Node::create_with_text(6, Metric::Cosine, 0.0, 1 << 30, true);
    let mut all_views = vec![node.pin_views()];
    node.apply_writes(300);
    node.run_maintenance(4);
    assert!(node.combined.get_tenant_index_status().0 > 0);
    for write_count in [0, 1, 2, 5, 400, 1, 30, 3, 1000, 2] {
        node.apply_writes(write_count);
        all_views.push(node.pin_views());
        check_searches(&mut node, &all_views[all_views.len() - 1], 30);
        // Each shard has a view of another age.
        let draw_view = |shard: usize| all_views[node.generator.random.random_range(0..all_views.len())][shard].clone();
        let views: Vec<_> = (0..SHARD_COUNT as usize).map(draw_view).collect();
        check_searches(&mut node, &views, 20);
    }
}

#[test]
fn keyword_searches_equal_those_of_the_segments_without_some_parts() {
    let mut node = Node::create_with_text(7, Metric::Cosine, 0.0, 1 << 30, true);
    node.run_maintenance(4);
    for shard in 0..SHARD_COUNT {
        let older_views = node.pin_views();
        node.apply_writes(300);
        node.rewrite_shard(shard);
        node.run_maintenance(shard as usize % 2 * 5);
        let views = node.pin_views();
        for views in [&views[..], &views[1..], &older_views, &views[..2], &views] {
            check_searches(&mut node, views, 30);
        }
    }
}

#[test]
fn interrupted_keyword_search_changes_no_later_one() {
    let (mut node, mut interruption_count) = (Node::create_with_text(9, Metric::Cosine, 0.0, 1 << 30, true), 0);
    node.run_maintenance(4);
    for _ in 0..60 {
        node.apply_writes(5);
        let (query, pinned_views, mut time_slice_ns) = (draw_query(&mut node), node.pin_views(), 0);
        let (shards, views): (Vec<_>, Vec<&View>) = pinned_views.iter().map(|(shard, view)| (*shard, &**view)).unzip();
        let actual = loop {
            let limits = JobLimits { time_slice: Some(Duration::from_nanos(time_slice_ns)), ..JobLimits::default() };
            let search = || node.combined.search_views(&shards, &views, &query, |_| true);
            match node.host.runtime.run_interruptible(limits, search) {
                Ok(result) => break result.unwrap().unwrap(),
                Err(_) => interruption_count += 1,
            }
            time_slice_ns += 50 + time_slice_ns / 8;
        };
        assert!(actual == SearchPlan::new(&views, &query).unwrap().execute().unwrap(), "{query:?}");
    }
    assert!(interruption_count > 600, "only {interruption_count} searches were interrupted");
}

#[test]
fn keywords_take_no_memory_that_vectors_need() {
    // The vectors of the first tenant fit one build, but not together with its keywords.
    let mut node = Node::create_with_text(10, Metric::Cosine, 0.0, 32 << 20, true);
    node.run_maintenance(5);
    assert_eq!(node.combined.get_tenant_index_status(), (8590, false));
    let views = node.pin_views();
    check_searches(&mut node, &views, 30);
}

#[test]
fn field_tables_change_no_result() {
    let mut node = Node::create_with_text(8, Metric::Cosine, 0.0, 1 << 30, true);
    node.apply_writes(500);
    let (pinned_views, analyzer) = (node.pin_views(), Analyzer::new("standard", Analyzer::CURRENT_VERSION).unwrap());
    let views: Vec<&View> = pinned_views.iter().map(|(_, view)| &**view).collect();
    let draw_query = |index: usize| {
        let mut query = Query { vector: None, ..node.generator.draw_query() };
        let keyword = query.keyword.as_mut().unwrap();
        let text = format!("{}{}", ["", "subject:"][index % 2], keyword.terms.join(" "));
        let field_weights = Some([(["body", "subject", "text"][index % 3].into(), (index % 5) as f64)].into());
        let options = TextOptions { syntax: Syntax::Simple, field_weights, ..TextOptions::default() };
        let mut text = TextQuery::parse(analyzer, &text, &options, &FieldWeights::default()).unwrap();
        text.hide_fields(index.is_multiple_of(7).then_some("body").into_iter());
        (keyword.terms, keyword.statistics) =
            (text.patterns.iter().map(|pattern| pattern.term.clone()).collect(), None);
        Query { extension: Some(Box::new(Extension { text: Some(text), ..Extension::default() })), ..query }
    };
    let queries: Vec<_> = (0..90).map(draw_query).collect();
    let run_searches =
        || Vec::from_iter(queries.iter().map(|it| SearchPlan::new(&views, it).unwrap().execute().unwrap()));
    let memory = &node.host.runtime.memory;
    let all_memory = memory.charge(MemoryUse::TenantIndexes, memory.get_share_bytes(MemoryUse::TenantIndexes));
    let expected = run_searches();
    drop(all_memory);
    assert_eq!(memory.get_used_bytes(MemoryUse::TenantIndexes), 0, "a table was built without memory");
    assert!(expected.iter().filter(|candidates| !candidates.keyword.is_empty()).count() > 30);
    assert!(run_searches() == expected && run_searches() == expected);
    assert!(memory.get_used_bytes(MemoryUse::TenantIndexes) > 7000 * 12, "the first tenant has no complete tables");
}
