//! Vector searches of segments that exceed the memory, which choose the vectors to read by estimates.

use std::path::Path;

use raftsearch_index::{BlockCache, Candidate, Index, IndexOptions, KeywordQuery, Query, SearchPlan, VectorQuery};
use raftsearch_model::{Change, Chunk, CollectionSettings, Content, Filter, Metadata, Metric, Predicate, Scalar};
use raftsearch_runtime::JobLimits;
use rand::Rng;

use crate::generator::{Generator, TENANTS, create_key};
use crate::model::Entry;
use crate::replica::{Replica, apply_entry, create_settings};

/// Up to 128, a search reads byte rows whatever the memory.
const DIMENSIONS: usize = 192;
const GROUP_COUNT: u32 = 250;
/// The number of similar vectors, as of the passages of one page. One group fills the best fifth of a ranking.
const GROUP_SIZE: u32 = 12;
const LIMIT: usize = 50;

/// Returns an empty replica whose segments exceed the memory, and of which `cache_bytes` are cached.
fn create_replica(metric: Metric, cache_bytes: u64) -> Replica {
    let block_cache = BlockCache::create_for_simulation(cache_bytes);
    block_cache.set_memory_bytes(0);
    let options = IndexOptions { block_cache, ..IndexOptions::default() };
    let settings = CollectionSettings { dimensions: DIMENSIONS as u32, metric, ..create_settings() };
    let mut replica = Replica::new(1, &options);
    replica.index = Index::open(replica.runtime.clone(), Path::new("/shard"), &settings, options, None).unwrap();
    replica
}

#[test]
fn a_hybrid_search_has_the_whole_vector_ranking_of_a_vector_search() {
    let mut replica = create_replica(Metric::Cosine, u64::MAX);
    let mut generator = Generator::new(1, 1);
    let mut add_noise = |center: &[f32], amplitude: f32| {
        Vec::from_iter(center.iter().map(|value| value + generator.random.random_range(-amplitude..amplitude)))
    };
    let centers = Vec::from_iter((0..GROUP_COUNT).map(|_| add_noise(&[0.0; DIMENSIONS], 1.0)));
    let create_put = |number| {
        let vector = Some(add_noise(&centers[(number / GROUP_SIZE) as usize], 0.7).into());
        (create_key(TENANTS[0], number), Change::Put(Content { vector, ..Content::default() }))
    };
    let operations = (0..GROUP_COUNT * GROUP_SIZE).map(create_put).collect();
    for (log_index, entry) in (1..).zip([Entry::Write(operations), Entry::Compact]) {
        apply_entry(&mut replica.index, log_index, &entry);
        replica.index.publish(log_index);
    }
    replica.finish_builds();

    let (view, queries) = (replica.get_view(), &centers[..20]);
    let mut found_count = 0;
    for vector in queries {
        let rank_by_vector = |keyword, exact| {
            let vector = Some(VectorQuery {
                vector: vector.clone(),
                limit: LIMIT,
                window: LIMIT,
                exact,
                hidden_fields: Vec::new(),
            });
            let query = Query { tenant: TENANTS[0].into(), keyword, vector, ..Query::default() };
            SearchPlan::new(&[&view], &query).unwrap().execute().unwrap().vector
        };
        let keyword = KeywordQuery { terms: vec!["refund".into()], limit: LIMIT, statistics: None };
        let hits = rank_by_vector(Some(keyword), false);
        assert_eq!(hits, rank_by_vector(None, false));
        found_count += rank_by_vector(None, true).iter().filter(|hit| hits.contains(hit)).count();
    }
    let expected_count = queries.len() * LIMIT;
    assert!(found_count * 100 >= expected_count * 95, "{found_count} of {expected_count} hits were found");
}

const TICKET_COUNT: u32 = 6000;

fn draw_vector(generator: &mut Generator, center: &[f32], amplitude: f32) -> Vec<f32> {
    Vec::from_iter(center.iter().map(|value| value + generator.random.random_range(-amplitude..amplitude)))
}

fn create_metadata(rank: u32) -> Metadata {
    Metadata::from_stored_json(format!(r#"{{"rank":{rank}}}"#))
}

/// Returns a ticket with up to 4 chunks, of which the first is a note. One in `own_divisor` has its own vector.
fn create_ticket(generator: &mut Generator, topics: &[Vec<f32>], number: u32, own_divisor: u32) -> Change {
    let center = draw_vector(generator, &topics[number as usize % topics.len()], 0.7);
    let vector = number.is_multiple_of(own_divisor).then(|| draw_vector(generator, &center, 0.7).into());
    let create_chunk = |index: u32| {
        let chunk = Chunk::new(index.to_string(), None, Some(draw_vector(generator, &center, 0.7).into()));
        if index == 0 { Chunk { field: "note".into(), ..chunk } } else { chunk }
    };
    let chunks = (0..number % 5).map(create_chunk).collect();
    Change::Put(Content { vector, chunks, metadata: create_metadata(number * 7919 % 1000), ..Content::default() })
}

/// Fills a large segment, and then replaces, patches and deletes tickets, which leaves small segments and a memtable.
fn write_tickets(replica: &mut Replica, topics: &[Vec<f32>], own_divisor: u32) {
    let generator = &mut Generator::new(2, 1);
    let create_put = |number| (create_key(TENANTS[0], number), create_ticket(generator, topics, number, own_divisor));
    let mut entries = vec![Entry::Write((0..TICKET_COUNT).map(create_put).collect()), Entry::Compact];
    for number in (0..TICKET_COUNT).step_by(11) {
        let change = match number % 3 {
            0 => Change::Delete,
            1 => Change::Patch(Content { metadata: create_metadata(number % 1000), ..Content::default() }),
            _ => create_ticket(generator, topics, number, own_divisor),
        };
        entries.push(Entry::Write(vec![(create_key(TENANTS[0], number), change)]));
    }
    for (log_index, entry) in (1..).zip(entries) {
        apply_entry(&mut replica.index, log_index, &entry);
        replica.index.publish(log_index);
    }
    replica.finish_builds();
}

/// Searches the tickets whose rank is below `rank_limit`, in a job that may read from the disk.
fn search_tickets(replica: &Replica, vector: &VectorQuery, rank_limit: i128) -> Vec<Candidate> {
    let filter = Filter::Condition { key: "rank".into(), predicate: Predicate::Less(Scalar::Integer(rank_limit)) };
    let (tenant, vector) = (TENANTS[0].into(), Some(vector.clone()));
    let query = Query { tenant, vector, filter: (rank_limit < 1000).then_some(filter), ..Query::default() };
    let search = || SearchPlan::new(&[&replica.get_view()], &query).unwrap().execute().unwrap().vector;
    replica.runtime.run_interruptible(JobLimits::default(), search).unwrap()
}

#[test]
fn tickets_are_ranked_by_their_nearest_visible_vector_whatever_is_cached() {
    let generator = &mut Generator::new(1, 1);
    let topics = Vec::from_iter((0..40).map(|_| draw_vector(generator, &[0.5; DIMENSIONS], 1.0)));
    // The own vectors have the dense layout, the sparse one, and again the dense one.
    for (metric, own_divisor) in [(Metric::Cosine, 1), (Metric::Dot, 3), (Metric::L2, 1)] {
        let [mut cached, mut uncached] = [u64::MAX, 0].map(|cache_bytes| create_replica(metric, cache_bytes));
        write_tickets(&mut cached, &topics, own_divisor);
        write_tickets(&mut uncached, &topics, own_divisor);
        for (rank_limit, hides_notes) in [(1000, false), (1000, true), (900, false), (100, true), (3, false)] {
            let (mut found_count, mut expected_count) = (0, 0);
            for topic in &topics[..10] {
                let hidden_fields = Vec::from_iter(hides_notes.then(|| "note".to_owned()));
                let vector = draw_vector(generator, topic, 1.0);
                let query = VectorQuery { vector, limit: 10, window: 10, exact: false, hidden_fields };
                let hits = search_tickets(&uncached, &query, rank_limit);
                assert_eq!(hits, search_tickets(&cached, &query, rank_limit));
                let all_query = VectorQuery { limit: 6000, window: 6000, exact: true, ..query };
                let all_hits = search_tickets(&cached, &all_query, rank_limit);
                assert!(hits.len() == all_hits.len().min(10) && hits.iter().all(|hit| all_hits.contains(hit)));
                found_count += all_hits[..hits.len()].iter().filter(|hit| hits.contains(hit)).count();
                expected_count += hits.len();
            }
            let case = format!("{metric:?}, ranks below {rank_limit}");
            assert!(found_count * 100 >= expected_count * 97, "{case}: {found_count} of {expected_count} hits");
        }
        assert!(uncached.options.block_cache.get_statistics().batch_count > 0);
    }
}

#[test]
fn a_search_reads_a_part_of_the_lists_in_few_batches() {
    let generator = &mut Generator::new(1, 1);
    let topics = Vec::from_iter((0..200).map(|_| draw_vector(generator, &[0.0; DIMENSIONS], 1.0)));
    let mut replica = create_replica(Metric::Cosine, 4 << 20);
    let create_put = |number| (create_key(TENANTS[0], number), create_ticket(generator, &topics, number, u32::MAX));
    for (log_index, entry) in (1..).zip([Entry::Write((0..4 * TICKET_COUNT).map(create_put).collect()), Entry::Compact])
    {
        apply_entry(&mut replica.index, log_index, &entry);
        replica.index.publish(log_index);
    }
    replica.finish_builds();
    let cache = &replica.options.block_cache;
    (0..2).for_each(|_| cache.update_hot_set());
    let before = cache.get_statistics();
    let query =
        VectorQuery { vector: topics[4].clone(), limit: 10, window: 10, exact: false, hidden_fields: Vec::new() };
    assert_eq!(search_tickets(&replica, &query, 1000).len(), 10);
    let after = cache.get_statistics();
    // The 48,000 chunks have 1.6 MB of lists.
    let (batch_count, byte_count) = (after.batch_count - before.batch_count, after.loaded_bytes - before.loaded_bytes);
    assert!((1..=6).contains(&batch_count) && byte_count < 1500 << 10, "{batch_count} batches of {byte_count} bytes");
}
