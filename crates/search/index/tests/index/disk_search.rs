//! Vector searches of segments that exceed the memory, which choose the vectors to read by their 2-bit codes.

use std::path::Path;

use raftsearch_index::{BlockCache, Index, IndexOptions, KeywordQuery, Query, SearchPlan, VectorQuery};
use raftsearch_model::{Change, CollectionSettings, Content, Metric};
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

#[test]
fn a_hybrid_search_has_the_whole_vector_ranking_of_a_vector_search() {
    let options = IndexOptions { block_cache: BlockCache::create_for_simulation(u64::MAX), ..IndexOptions::default() };
    options.block_cache.set_memory_bytes(0);
    let settings = CollectionSettings { dimensions: DIMENSIONS as u32, metric: Metric::Cosine, ..create_settings() };
    let mut replica = Replica::new(1, &options);
    replica.index = Index::open(replica.runtime.clone(), Path::new("/shard"), &settings, options, None).unwrap();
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
