//! Scans of a deletion's text that reuse the verdicts of earlier ones.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_analyzer::Analyzer;
use raftsearch_index::{Selector, TextScanQuery, VerdictCache, View};
use raftsearch_model::{Change, Content, DocumentKey, LogIndex, Text, TextOptions, json};
use raftsearch_runtime::JobLimits;
use raftsearch_textquery::TextSelection;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::Entry;
use crate::replica::Subject;

const CACHE_BYTES: usize = 1 << 20;

/// Selects the address in the documents that were created before `hour`.
fn create_query(hour: u32) -> TextScanQuery {
    let (analyzer, options) = (Analyzer::new("standard", 1).unwrap(), TextOptions::default());
    let text = TextSelection::new(analyzer, "jo@example.com", &options, &Default::default(), &Default::default(), true);
    let filter = json::decode_filter(&format!(r#"{{"created": {{"$lt": "2024-01-01T0{hour}:00:00Z"}}}}"#)).unwrap();
    let operands = vec![Selector::Filter(filter, OnceLock::new()), Selector::Text(Box::new(text.unwrap()))];
    TextScanQuery { tenant: "acme".into(), selector: Selector::And(operands) }
}

fn create_content(text: Option<&str>, hour: u32) -> Content {
    let metadata = format!(r#"{{"created": "2024-01-01T0{hour}:30:00Z"}}"#);
    let metadata = json::decode_metadata(&metadata).unwrap();
    Content { text: text.map(|text| Text::Plain(text.into())), metadata, ..Content::default() }
}

/// Returns the selected and the undecided documents after `start`.
fn scan_pages(
    view: &View,
    query: &TextScanQuery,
    start: &str,
    limit: usize,
    cache: &Mutex<VerdictCache>,
) -> (Vec<(String, LogIndex)>, Vec<String>) {
    let (mut selected, mut undecided, mut after) = (Vec::new(), Vec::new(), Some(start.to_owned()));
    while let Some(last_id) = after {
        let page = view.scan_text(query, &last_id, limit, cache).unwrap();
        selected.extend(page.selected);
        undecided.extend(page.undecided.ids);
        after = page.next;
    }
    (selected, undecided)
}

#[test]
fn a_cached_scan_equals_a_new_one_after_writes_merges_and_interruptions() {
    const TEXTS: [&str; 4] = ["from jo@example.com", "from jo%40example.com", "from al@example.com", "no address"];
    assert_eq!(create_query(1).selector.compute_cache_key(), create_query(2).selector.compute_cache_key());
    for seed in 0..6 {
        let (mut subject, mut random) = (Subject::new(seed, 16), StdRng::seed_from_u64(seed));
        let max_bytes = if seed % 3 == 0 { 2000 } else { CACHE_BYTES };
        let (cache, mut views) = (Mutex::new(VerdictCache::new(max_bytes)), Vec::new());
        for step in 0..300_usize {
            let (id, hour) = (random.random_range(0..80).to_string(), random.random_range(0..4));
            let change = match random.random_range(0..6) {
                0 => Change::Delete,
                1 => Change::Patch(create_content(None, hour)),
                _ => Change::Put(create_content(TEXTS.choose(&mut random).copied(), hour)),
            };
            subject.apply_entry(&Entry::Write(vec![(DocumentKey::new("acme", id), change)]));
            if step % 50 == 49 {
                subject.apply_entry(&Entry::Purge);
                subject.replica.finish_builds();
            }
            views.push(subject.replica.get_view());
            // A concurrent scan may be on an earlier view.
            let view = &views[step.saturating_sub(random.random_range(0..3))];
            let (query, limit) = (create_query(random.random_range(1..5)), random.random_range(1..20));
            let start = if random.random() { String::new() } else { random.random_range(0..80).to_string() };
            let time_slice = Some(Duration::from_micros(random.random_range(1..100)));
            let scan = || drop(view.scan_text(&query, &start, limit, &cache));
            subject.replica.runtime.run_interruptible(JobLimits { time_slice, ..JobLimits::default() }, scan).ok();
            if step % 3 == 0 {
                let expected = scan_pages(view, &query, &start, usize::MAX, &VerdictCache::new(0).into());
                assert_eq!(scan_pages(view, &query, &start, limit, &cache), expected, "seed {seed}, step {step}");
            }
            assert!(cache.lock().estimate_byte_count() <= max_bytes);
        }
    }
}

#[test]
fn scans_that_are_interrupted_within_their_first_page_end_when_repeated() {
    let mut subject = Subject::new(1, 10_000);
    let create_put = |id: usize| {
        let text = if id == 2999 { "from jo@example.com" } else { "from al@example.com" };
        (DocumentKey::new("acme", format!("{id:04}")), Change::Put(create_content(Some(text), 0)))
    };
    subject.apply_entry(&Entry::Write((0..3000).map(create_put).collect()));
    let (view, cache) = (subject.replica.get_view(), Mutex::new(VerdictCache::new(CACHE_BYTES)));
    let attempts = (1..).zip(0..300).map(|(attempt_count, index)| {
        let limits = JobLimits { time_slice: Some(Duration::from_micros(20)), ..JobLimits::default() };
        let scan = || view.scan_text(&create_query(1 + index % 8), "", 10, &cache).unwrap();
        Some((attempt_count, subject.replica.runtime.run_interruptible(limits, scan).ok()?))
    });
    let (attempt_count, page) = attempts.flatten().next().expect("an attempt ends");
    assert!(attempt_count > 2, "{attempt_count}");
    assert_eq!((page.selected, page.next), (vec![("2999".to_owned(), 1)], None));
}
