//! The generated data has the documented distributions.

use std::collections::{HashMap, HashSet};

use raftsearch_model::{Content, Text};
use raftsearch_workload::{Corpus, CorpusKind, CorpusSpec, TENANT_CLASSES, WriteKind, embed_text};

const SAMPLE_COUNT: u64 = 20_000;

fn create_corpus(document_count: u64) -> Corpus {
    Corpus::new(CorpusSpec::new(CorpusKind::Helpdesk, document_count))
}

fn split_words(content: &Content) -> Vec<&str> {
    let Some(Text::Plain(text)) = &content.text else { panic!("{content:?} has no plain text") };
    text.split(' ').collect()
}

#[track_caller]
fn assert_fraction(expected: f64, predicate: impl Fn(u64) -> bool) {
    let actual = (0..SAMPLE_COUNT).filter(|&index| predicate(index)).count() as f64 / SAMPLE_COUNT as f64;
    assert!((actual - expected).abs() < 0.012, "the fraction is {actual}, expected {expected}");
}

fn compute_dot(left: &[f32], right: &[f32]) -> f32 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

#[test]
fn tenants_partition_the_corpus_by_zipf_sizes() {
    let corpus = create_corpus(400_000_000);
    assert_eq!((0..9000).map(|tenant| corpus.get_tenant_size(tenant)).sum::<u64>(), 400_000_000);
    assert_eq!(corpus.get_tenant_size(0) / 4_000_000, 10);
    assert!(corpus.get_tenant_size(0).abs_diff(10 * corpus.get_tenant_size(9)) <= 10);
    let range = corpus.get_tenant_range(17);
    assert_eq!([range.start, range.end - 1, range.end].map(|index| corpus.get_tenant(index)), [17, 17, 18]);
}

#[test]
fn load_order_is_a_permutation_that_interleaves_tenants() {
    for count in [1, 2, 1024, 30_001] {
        let corpus = create_corpus(count);
        let indexes: HashSet<u64> = (0..count).map(|position| corpus.get_load_index(position)).collect();
        assert_eq!(indexes, (0..count).collect());
    }
    let corpus = create_corpus(1_000_000);
    assert_fraction(0.103, |position| corpus.get_tenant(corpus.get_load_index(position)) == 0);
}

#[test]
fn documents_depend_only_on_seed_and_index() {
    let corpus = create_corpus(1000);
    assert_eq!(corpus.generate_content(7), create_corpus(1000).generate_content(7));
    assert_ne!(corpus.generate_content(7), corpus.generate_revision(7, 1));
    let reseeded = Corpus::new(CorpusSpec { seed: 2, ..*corpus.get_spec() });
    assert_ne!(corpus.generate_content(7), reseeded.generate_content(7));
}

#[test]
fn documents_have_the_documented_lengths_words_and_metadata() {
    let corpus = create_corpus(1_000_000);
    let contents: Vec<Content> = (0..SAMPLE_COUNT).map(|index| corpus.generate_content(index * 50)).collect();
    assert_fraction(0.5, |index| split_words(&contents[index as usize]).len() <= 60);
    assert_fraction(0.1, |index| contents[index as usize].metadata.to_object()["status"] == "open");
    let mut frequencies = HashMap::new();
    for word in contents.iter().flat_map(split_words) {
        *frequencies.entry(word).or_insert(0.0) += 1.0;
    }
    let top_fraction = frequencies.values().copied().fold(0.0, f64::max) / frequencies.values().sum::<f64>();
    assert!((top_fraction - 0.55 / 12.78).abs() < 0.002, "the top word's fraction is {top_fraction}");
}

#[test]
fn vectors_have_unit_length() {
    for (kind, dimensions) in [(CorpusKind::Helpdesk, 1), (CorpusKind::SingleTenant, 384), (CorpusKind::Uniform, 100)] {
        let corpus = Corpus::new(CorpusSpec { dimensions, ..CorpusSpec::new(kind, 100) });
        let vector = corpus.generate_content(3).vector.unwrap();
        let vector = vector.to_f32();
        assert_eq!(vector.len(), dimensions);
        assert!((compute_dot(&vector, &vector) - 1.0).abs() < 1e-5);
    }
}

#[test]
fn traffic_has_the_documented_mix() {
    let corpus = create_corpus(1_000_000);
    assert_fraction(0.3, |index| corpus.generate_search(index).request.filter.is_some());
    assert_fraction(0.25, |index| corpus.generate_search(index).request.text.unwrap().split(' ').count() == 2);
    assert_fraction(0.103, |index| corpus.get_search_tenant(index) == 0);
    assert_fraction(0.5, |index| corpus.generate_write(index).kind == WriteKind::Patch);
    assert_fraction(0.05, |index| corpus.generate_write(index).kind == WriteKind::Delete);
    for index in 0..1000 {
        let write = corpus.generate_write(index);
        assert_eq!(corpus.get_tenant(write.document), write.tenant);
        assert!(write.agent < corpus.get_agent_count());
        assert_eq!(corpus.generate_search(index).tenant, corpus.get_search_tenant(index));
    }
}

#[test]
fn texts_that_share_words_have_similar_embeddings() {
    let query = embed_text("Refund missing", 256);
    let related = compute_dot(&query, &embed_text("my refund is still missing!", 256));
    assert!(related > 0.6 && compute_dot(&query, &embed_text("cannot reset the password", 256)) < 0.3);
    assert_eq!(embed_text("", 4), [0.5; 4]);
}

#[test]
fn growth_has_its_classes_chunks_and_traffic() {
    let corpus = Corpus::new(CorpusSpec { dimensions: 64, ..CorpusSpec::new(CorpusKind::Growth, 1_000_000_000) });
    let count_tenants =
        |sizes: std::ops::Range<u64>| (0..1_000_000).filter(|&it| sizes.contains(&corpus.get_tenant_size(it))).count();
    assert!(
        (895_000..905_000).contains(&count_tenants(1..100)) && (88_000..92_000).contains(&count_tenants(100..10_000))
    );
    assert!((90..200).contains(&count_tenants(1_000_000..30_000_000)) && corpus.get_tenant_size(0) < 30_000_000);
    for (index, class) in TENANT_CLASSES.iter().enumerate() {
        assert_fraction(class.search_share, |it| corpus.find_tenant_class(corpus.get_search_tenant(it)) == Some(index));
    }
    assert_fraction(0.4, |index| corpus.generate_write(index).kind == WriteKind::AddChunk);
    assert_fraction(1.0 / 3.0, |index| corpus.generate_content(index).chunks.len() == 1);

    let find_busiest_tenant = |period| {
        let mut counts = HashMap::<_, u64>::new();
        let tenants = (0..SAMPLE_COUNT).map(|number| corpus.get_search_tenant(corpus.get_search_index(period, number)));
        tenants.for_each(|tenant| *counts.entry(tenant).or_default() += 1);
        counts.into_iter().max_by_key(|&(_, count)| count).unwrap().0
    };
    assert_ne!(find_busiest_tenant(0), find_busiest_tenant(1));
}

#[test]
fn a_tiny_growth_corpus_searches_only_tenants_with_documents() {
    for (document_count, tenant_count) in [(1, 1), (3, 2), (20, 500)] {
        let spec = CorpusSpec { tenant_count, dimensions: 3, ..CorpusSpec::new(CorpusKind::Growth, document_count) };
        let corpus = Corpus::new(spec);
        assert!((0..200).all(|index| corpus.get_tenant_size(corpus.generate_search(index).tenant) > 0));
    }
}
