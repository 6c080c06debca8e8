//! Real threads search while the writer and the builds run.

use std::sync::atomic::{AtomicU64, Ordering};

use raftsearch_index::{Backlog, Index, IndexOptions};

use crate::generator::Generator;
use crate::model::Model;
use crate::replica::{apply_entry, create_settings};

const ENTRY_COUNT: u64 = 4000;
const ID_COUNT: u32 = 20;

#[test]
fn every_view_is_exactly_one_prefix_of_the_log() {
    let mut generator = Generator::new(1, ID_COUNT);
    let entries: Vec<_> = (0..ENTRY_COUNT).map(|_| generator.draw_entry()).collect();
    let executor = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let runtime = executor.block_on(async { raftsearch_runtime::system::create_runtime() });
    let directory = tempfile::tempdir().unwrap();
    let options = IndexOptions { max_memtable_rows: 100, ..IndexOptions::default() };
    let mut index = Index::open(runtime, directory.path(), &create_settings(), options, None).unwrap();
    let (reader, check_count) = (index.get_reader(), AtomicU64::new(0));

    let check_views = |seed: u64| {
        let (mut generator, mut model, mut model_index) = (Generator::new(seed, ID_COUNT), Model::default(), 0);
        while model_index < ENTRY_COUNT {
            let view = reader.get_view();
            for log_index in model_index + 1..=view.get_log_index() {
                model.apply_entry(log_index, &entries[log_index as usize - 1]);
            }
            model_index = view.get_log_index();
            check_count.fetch_add(1, Ordering::Relaxed);
            model.check_search(&[&view], &generator.draw_query());
            model.check_documents(&view, &generator.list_keys());
        }
    };
    std::thread::scope(|scope| {
        let readers = [2, 3].map(|seed| scope.spawn(move || check_views(seed)));
        for (log_index, entry) in (1..).zip(&entries) {
            // A burst of entries starts whenever a check starts.
            while (check_count.load(Ordering::Relaxed) < log_index / 8 || index.get_backlog() != Backlog::Normal)
                && readers.iter().all(|reader| !reader.is_finished())
            {
                std::thread::yield_now();
            }
            apply_entry(&mut index, log_index, entry);
            index.publish(log_index);
        }
    });
}
