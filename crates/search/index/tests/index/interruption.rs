//! Searches that are interrupted at many different points.

use std::time::Duration;

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_index::{Extension, KeywordQuery, Query, RankingOptions, SearchPlan, SortQuery};
use raftsearch_model::{
    Boost, BoostTarget, Cursor, Direction, Filter, Fuzziness, Predicate, SortField, Syntax, TextOptions,
};
use raftsearch_runtime::{CancellationGuard, Interruption, JobLimits};
use raftsearch_textquery::TextQuery;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::generator::Generator;
use crate::replica::Subject;

fn draw_extended_query(generator: &mut Generator) -> Query {
    const TEXTS: [&str; 6] = ["w1 w2 w30", "\"w1 w2\" w3", "w1* -w2", "subject:w1 w12", "-w1", "body:\"w1 w1\" w123"];
    let (mut query, random) = (generator.draw_query(), &mut generator.random);
    query.vector.as_mut().unwrap().exact = random.random();
    if random.random_bool(0.2) {
        return query;
    }
    let options = TextOptions {
        syntax: Syntax::Simple,
        fuzziness: Fuzziness::Edits(random.random_range(0..2)),
        field_weights: random.random_bool(0.3).then(|| [("subject".into(), 2.5)].into()),
        ..TextOptions::default()
    };
    let analyzer = Analyzer::new("standard", 1).unwrap();
    let text = TextQuery::parse(analyzer, TEXTS.choose(random).unwrap(), &options, &Default::default()).unwrap();
    let terms = text.patterns.iter().map(|pattern| pattern.term.clone()).collect();
    let sort_by = |key: &str| SortQuery {
        fields: vec![SortField { key: key.into(), direction: Direction::Descending }],
        after: None,
        limit: 5,
    };
    let sort = match random.random_range(0..6) {
        0 => Some(SortQuery {
            fields: Vec::new(),
            after: Some(Cursor { sort_key: Vec::new(), id: "2".into() }),
            limit: 5,
        }),
        1 => Some(sort_by("priority")),
        2 => query.vector.take().map(|_| sort_by("_score")),
        _ => None,
    };
    query.options = (sort.is_none() && random.random()).then(|| {
        let recency = BoostTarget::Recency {
            key: "priority".into(),
            half_life_seconds: 2.0,
            origin: "1970-01-01T00:00:05Z".into(),
        };
        Box::new(RankingOptions {
            boosts: vec![
                Boost::from_filter(Filter::Id(Predicate::Prefix("1".into())), 3.0),
                Boost { target: recency, weight: 2.0 },
            ],
            group_key: random.random_bool(0.5).then(|| "status".into()),
            collapses_keyword_ranking: true,
            ..RankingOptions::default()
        })
    });
    let extension = Extension { text: Some(text), sort, facet_keys: vec!["status".into()], ..Extension::default() };
    Query {
        keyword: Some(KeywordQuery { terms, limit: 10, statistics: None }),
        extension: Some(Box::new(extension)),
        ..query
    }
}

#[test]
fn an_interrupted_search_returns_no_result_and_changes_no_later_one() {
    check_interruptions(300, None);
}

#[test]
fn an_interrupted_search_of_chunks_returns_no_result_and_changes_no_later_one() {
    check_interruptions(60, Some(0.1));
}

fn check_interruptions(search_count: usize, own_vector_probability: Option<f64>) {
    let [mut interrupted, mut reference] = [0; 2].map(|seed| Subject::new(seed, 32));
    interrupted.generator.own_vector_probability = own_vector_probability;
    reference.generator.own_vector_probability = own_vector_probability;
    let (mut generator, mut interruption_count) = (Generator::new(1, 100), 0);
    for _ in 0..search_count {
        interrupted.apply_random_writes(7);
        reference.apply_random_writes(7);
        let query = draw_extended_query(&mut generator);
        let search = |subject: &Subject| SearchPlan::new(&[&subject.replica.get_view()], &query)?.execute();
        // In the simulator, a time slice expires after a fixed amount of work.
        let mut time_slice_ns = generator.random.random_range(0..50);
        let result = loop {
            let limits = JobLimits { time_slice: Some(Duration::from_nanos(time_slice_ns)), ..JobLimits::default() };
            match interrupted.replica.runtime.run_interruptible(limits, || search(&interrupted)) {
                Ok(result) => break result,
                Err(_) => interruption_count += 1,
            }
            time_slice_ns += 50 + time_slice_ns / 16;
        };
        assert_eq!(result.unwrap(), search(&reference).unwrap(), "{query:?}");
    }
    assert!(interruption_count > 10 * search_count, "only {interruption_count} searches were interrupted");
}

#[test]
fn a_cancelled_analysis_does_not_normalize_its_whole_text() {
    // NFKC expands U+FDFA to 18 characters.
    let (subject, text) = (Subject::new(0, 32), "\u{fdfa}".repeat(100_000));
    for version in 1..=Analyzer::CURRENT_VERSION {
        let (analyzer, mut scratch) = (Analyzer::new("standard", version).unwrap(), Scratch::default());
        let limits =
            JobLimits { cancellation: Some(CancellationGuard::default().create_token()), ..JobLimits::default() };
        let mut token_count = 0;
        let job = || analyzer.tokenize(&text, &mut scratch, |_| token_count += 1);
        assert_eq!(subject.replica.runtime.run_interruptible(limits, job), Err(Interruption::Cancelled));
        assert_eq!(token_count, 0, "version {version} finished the normalization");
    }
}
