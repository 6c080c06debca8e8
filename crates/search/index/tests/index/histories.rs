//! Random histories on replicas whose builds, publications and restarts are timed differently.

use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use raftsearch_index::{IndexOptions, View};
use raftsearch_model::Change;
use raftsearch_routing::ShardMap;
use rand::Rng;

use crate::generator::{Generator, TENANTS, create_key};
use crate::model::{Entry, Model};
use crate::replica::Replica;

/// The first replica finishes each build at once, the second lags, and the third lags and restarts.
fn check_history(seed: u64, options: &IndexOptions, mut generator: Generator, entry_count: u64) {
    let keys = generator.list_keys();
    let mut model = Model::default();
    let mut replicas = [0, 1, 2].map(|number| Replica::new(seed ^ number, options));
    // Each replica's views, with the model and the first replica's view. They are checked only when their process ends,
    // so that later writes would show if they leaked into them.
    let mut pinned_views = [Vec::new(), Vec::new(), Vec::new()];
    let check_views = |views: &mut Vec<(Arc<View>, Model, Arc<View>)>, generator: &mut Generator| {
        for (view, model, first_view) in views.drain(..) {
            model.check_documents(&view, &keys);
            (0..4).for_each(|_| model.check_search(&[&view], &generator.draw_query()));
            assert_eq!(view.compute_digest().unwrap(), first_view.compute_digest().unwrap());
        }
    };
    for log_index in 1..=entry_count {
        let entry = generator.draw_entry();
        let existed = model.apply_entry(log_index, &entry);
        for replica in &mut replicas {
            assert_eq!(replica.apply_entry(log_index, &entry), existed);
        }
        replicas[0].finish_builds();
        for replica in &replicas[1..] {
            if generator.random.random_bool(0.15) {
                replica.advance_time(Duration::from_millis(generator.random.random_range(1..60)));
            }
        }
        if generator.random.random_bool(0.05) {
            let checkpoint = replicas[2].write_checkpoint();
            check_views(&mut pinned_views[2], &mut generator);
            replicas[2].restart(&checkpoint.manifest).unwrap();
            assert_eq!(replicas[2].get_view().get_log_index(), log_index);
        }
        if generator.random.random_bool(0.05) || log_index == entry_count {
            replicas.iter_mut().for_each(|replica| replica.index.publish(log_index));
            for (views, replica) in pinned_views.iter_mut().zip(&replicas) {
                views.push((replica.get_view(), model.clone(), replicas[0].get_view()));
            }
        }
    }

    pinned_views.iter_mut().for_each(|views| check_views(views, &mut generator));
    let segment_files = replicas.each_mut().map(|replica| {
        replica.finish_builds();
        let names = replica.write_checkpoint().files.into_iter().filter(|name| name.ends_with(".segment"));
        names.map(|name| replica.read_file(&name)).collect::<Vec<_>>()
    });
    assert!(segment_files.iter().all(|files| *files == segment_files[0]), "the replicas' segments differ");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 32, ..ProptestConfig::default() })]

    #[test]
    fn replicas_match_the_model_and_each_other(
        seed: u64,
        max_memtable_rows in prop_oneof![1..8u32, 8..200u32],
        min_compressed_tokens in prop_oneof![Just(0), Just(1000), Just(u64::MAX)],
        id_count in prop_oneof![2..20u32, 20..200u32],
    ) {
        check_history(seed, &IndexOptions { max_memtable_rows, min_compressed_tokens, ..IndexOptions::default() }, Generator::new(seed, id_count), 150);
    }
}

#[test]
fn replicas_with_chunks_match_the_model_and_each_other() {
    for (seed, probability) in (0..9).zip([0.0, 0.05, 1.0].into_iter().cycle()).chain([(9, 0.5), (10, 0.8)]) {
        let mut generator = Generator::new(seed, 10 + 10 * seed as u32);
        generator.own_vector_probability = Some(probability);
        let options = IndexOptions { max_memtable_rows: 2 + 5 * seed as u32, ..IndexOptions::default() };
        check_history(seed, &options, generator, 150);
    }
}

#[test]
fn tenant_of_several_chunks_matches_the_model() {
    const DOCUMENT_COUNT: u32 = 40_000;
    let mut generator = Generator::new(1, DOCUMENT_COUNT);
    let mut model = Model::default();
    let mut replica = Replica::new(1, &IndexOptions::default());
    let puts =
        (0..DOCUMENT_COUNT).map(|number| (create_key(TENANTS[0], number), Change::Put(generator.draw_content())));
    let load = Entry::Write(puts.collect());
    let [first_changes, second_changes] =
        [0, 1].map(|_| Entry::Write((0..6000).map(|_| generator.draw_operation()).collect()));
    for (log_index, entry) in (1..).zip([load, first_changes, Entry::Compact, second_changes, Entry::Purge]) {
        assert_eq!(replica.apply_entry(log_index, &entry), model.apply_entry(log_index, &entry));
        replica.index.publish(log_index);
        let digest = replica.get_view().compute_digest().unwrap();
        replica.finish_builds();
        let view = replica.get_view();
        assert_eq!(view.compute_digest().unwrap(), digest);
        (0..10).for_each(|_| model.check_search(&[&view], &generator.draw_query()));
    }
    model.check_documents(&replica.get_view(), []);
    assert_eq!(replica.get_view().get_storage_summary().deleted_row_count, 0);
}

#[test]
fn search_of_many_shards_matches_the_model() {
    const SHARD_COUNT: u32 = 70;
    let mut generator = Generator::new(2, 3000);
    let mut model = Model::default();
    let options = IndexOptions { max_memtable_rows: 32, ..IndexOptions::default() };
    let mut shards: Vec<_> = (0..SHARD_COUNT).map(|shard| Replica::new(shard.into(), &options)).collect();
    for log_index in 1..15_000 {
        let operation = generator.draw_operation();
        let shard = &mut shards[ShardMap::create_hashed(SHARD_COUNT).find_shard(&operation.0) as usize];
        let entry = Entry::Write(vec![operation]);
        assert_eq!(shard.apply_entry(log_index, &entry), model.apply_entry(log_index, &entry));
        shard.index.publish(log_index);
        if log_index % 50 == 0 {
            shard.finish_builds();
        }
    }
    let views: Vec<_> = shards.iter().map(Replica::get_view).collect();
    let views: Vec<_> = views.iter().map(AsRef::as_ref).collect();
    (0..200).for_each(|_| model.check_search(&views, &generator.draw_query()));
}
