//! The oracle reproduces scores that were computed from the formulas, and rejects wrong answers.

use raftsearch_model::json::{decode_filter, decode_metadata};
use raftsearch_model::{Chunk, CollectionSettings, Content, Document, DocumentKey, Hit, Metric, SearchRequest, Text};
use raftsearch_oracle::{Mismatch, Oracle, compute_vector_score, matches_filter};

fn create_oracle() -> Oracle {
    let analyzer = "standard".to_owned();
    let metric = Metric::Cosine;
    let settings = CollectionSettings {
        dimensions: 2,
        vector_type: Default::default(),
        metric,
        shards: 1,
        replicas: 1,
        multi_tenant: true,
        routing: Default::default(),
        analyzer,
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: Default::default(),
    };
    Oracle::new(&settings).unwrap()
}

fn create_documents() -> Vec<Document> {
    let create = |tenant, id, text: Option<&str>, vector: [f32; 2], metadata| Document {
        key: DocumentKey::new(tenant, id),
        version: 7,
        content: Content {
            text: text.map(|text| Text::Plain(text.to_owned())),
            vector: Some(vector.to_vec().into()),
            metadata: decode_metadata(metadata).unwrap(),
            chunks: Vec::new(),
        },
    };
    vec![
        create("acme", "a", Some("Refund refund late"), [0.0, 1.0], r#"{"status": "open"}"#),
        create("acme", "b", Some("refund"), [1.0, 1.0], "{}"),
        create("acme", "c", Some("reset my password"), [1.0, 0.0], "{}"),
        create("acme", "d", None, [1.0, 0.0], "{}"),
        create("other", "e", Some("refund"), [1.0, 0.0], "{}"),
    ]
}

fn create_request(text: Option<&str>, vector: Option<[f32; 2]>) -> SearchRequest {
    let (text, vector) = (text.map(str::to_owned), vector.map(Vec::from));
    SearchRequest {
        tenant: "acme".to_owned(),
        text,
        vector: vector.map(Into::into),
        exact: true,
        ..SearchRequest::default()
    }
}

fn compute_hits(request: &SearchRequest, documents: &[Document]) -> Vec<Hit> {
    let hits = create_oracle().rank(request, documents).into_iter();
    hits.map(|hit| {
        let mut document = documents.iter().find(|document| document.key.id == hit.id).unwrap().clone();
        document.content.vector = None;
        Hit {
            cursor: None,
            highlights: None,
            document,
            score: hit.score,
            keyword_score: hit.keyword_score,
            vector_score: hit.vector_score,
        }
    })
    .collect()
}

fn check_hits(request: &SearchRequest, hits: &[Hit]) -> Result<f64, Mismatch> {
    create_oracle().check(request, &create_documents(), hits)
}

#[track_caller]
fn assert_ranking(request: &SearchRequest, expected: &[(&str, f64)]) {
    let hits = compute_hits(request, &create_documents());
    assert_eq!(hits.len(), expected.len());
    for (hit, (id, score)) in hits.iter().zip(expected) {
        assert!(hit.document.key.id == *id && (hit.score - score).abs() < 1e-12, "{hit:?} is not {id} with {score}");
    }
    assert_eq!(check_hits(request, &hits), Ok(1.0));
}

#[test]
fn keyword_statistics_cover_the_tenant_whatever_the_filter() {
    // N = 3, df = 2 and the average length is 7 / 3.
    let score_a = 1.6f64.ln() * 2.0 / (2.0 + 1.2 * (0.25 + 0.75 * 3.0 / (7.0 / 3.0)));
    let score_b = 1.6f64.ln() / (1.0 + 1.2 * (0.25 + 0.75 / (7.0 / 3.0)));
    let mut request = create_request(Some("refund REFUND"), None);
    assert_ranking(&request, &[("b", score_b), ("a", score_a)]);
    request.filter = Some(decode_filter(r#"{"status": "open"}"#).unwrap());
    assert_ranking(&request, &[("a", score_a)]);
}

#[test]
fn ties_go_to_the_smaller_id() {
    let request = create_request(None, Some([2.0, 0.0]));
    assert_ranking(&request, &[("c", 1.0), ("d", 1.0), ("b", 0.5f64.sqrt()), ("a", 0.0)]);
    assert_ranking(&SearchRequest { offset: 1, limit: 1, ..request }, &[("d", 1.0)]);
}

#[test]
fn fusion_counts_only_ranks_inside_the_window() {
    let request = SearchRequest { rank_window: 3, limit: 4, ..create_request(Some("refund"), Some([1.0, 0.0])) };
    assert_ranking(
        &request,
        &[("b", 1.0 / 61.0 + 1.0 / 63.0), ("c", 1.0 / 61.0), ("d", 1.0 / 61.0), ("a", 1.0 / 62.0)],
    );
}

#[test]
fn rounding_may_move_a_document_into_a_window_and_onto_an_earlier_page() {
    let mut documents = create_documents();
    for (document, length) in documents.iter_mut().zip([1.0, 1.0, 1.0, 2.0]) {
        document.content.vector = Some(vec![length, 0.0].into());
    }
    let request = SearchRequest { rank_window: 3, limit: 2, ..create_request(Some("absent"), Some([1.0, 0.0])) };
    let mut hits = compute_hits(&request, &documents);
    (hits[0].score, hits[1].score) = (1.0 / 62.0, 1.0 / 62.0);
    create_oracle().check(&SearchRequest { offset: 1, ..request }, &documents, &hits).unwrap();
}

#[test]
fn metrics_follow_their_definitions() {
    let scores =
        [Metric::Cosine, Metric::Dot, Metric::L2].map(|metric| compute_vector_score(metric, &[3.0, 4.0], &[0.0, 2.0]));
    assert_eq!(scores, [0.8, 8.0, -13.0]);
}

#[test]
fn every_corruption_of_an_answer_is_rejected() {
    let corruptions: [fn(&mut Vec<Hit>); 8] = [
        |hits| drop(hits.pop()),
        |hits| hits.swap(0, 1),
        |hits| hits[1] = hits[0].clone(),
        |hits| hits[0].score *= 1.000_001,
        |hits| hits[0].document.version = 6,
        |hits| hits[0].document.key.tenant = "other".to_owned(),
        |hits| hits[0].document.content.text = None,
        |hits| (hits[0].keyword_score, hits[0].vector_score) = (None, None),
    ];
    for (text, vector) in [(Some("refund"), None), (None, Some([1.0, 0.0])), (Some("refund"), Some([1.0, 0.0]))] {
        for exact in [true, false] {
            let request = SearchRequest { exact, ..create_request(text, vector) };
            for (index, corrupt) in corruptions.iter().enumerate() {
                let mut hits = compute_hits(&request, &create_documents());
                corrupt(&mut hits);
                assert!(check_hits(&request, &hits).is_err(), "corruption {index} of {request:?} is accepted");
            }
        }
    }
}

#[test]
fn a_shifted_page_is_rejected() {
    for (text, vector) in [(Some("refund"), None), (None, Some([1.0, 0.0])), (Some("refund"), Some([1.0, 0.0]))] {
        let pages = [0, 1].map(|offset| SearchRequest { offset, limit: 1, ..create_request(text, vector) });
        assert!(check_hits(&pages[0], &compute_hits(&pages[1], &create_documents())).is_err());
        assert!(check_hits(&pages[1], &compute_hits(&pages[0], &create_documents())).is_err());
    }
}

#[test]
fn a_page_after_a_cursor_has_the_best_other_hits() {
    for (text, vector) in [(Some("refund"), None), (None, Some([1.0, 0.0])), (Some("refund"), Some([1.0, 0.0]))] {
        let create_page = |offset| SearchRequest { offset, limit: 1, ..create_request(text, vector) };
        let pages = [0, 1, 2].map(|offset| compute_hits(&create_page(offset), &create_documents()));
        let search_after = create_page(0)
            .create_next_cursor(pages[0].iter().map(|hit| raftsearch_model::hash_hit_id(&hit.document.key.id)));
        let request = SearchRequest { search_after, ..create_page(0) };
        assert_eq!(pages.map(|hits| check_hits(&request, &hits).is_ok()), [false, true, false]);
    }
}

/// Returns 20 documents that the vector [1, 0] ranks by id. Only rounding orders each of `tied_indexes` and the next one.
fn create_tied_documents(tied_indexes: &[usize]) -> Vec<Document> {
    let create = |index: usize| {
        let is_tied = tied_indexes.iter().any(|tied_index| tied_index + 1 == index);
        let vector = if is_tied { vec![3.0, 3.0 * (index - 1) as f32] } else { vec![1.0, index as f32] };
        let content = Content { vector: Some(vector.into()), ..Content::default() };
        Document { key: DocumentKey::new("acme", format!("{index:02}")), version: 7, content }
    };
    (0..20).map(create).collect()
}

fn create_widened_request(offset: usize, limit: usize) -> SearchRequest {
    SearchRequest { rank_window: 2, offset, limit, ..create_request(Some("refund"), Some([1.0, 0.0])) }
}

#[test]
fn a_widened_page_equals_one_order_of_its_ties() {
    let documents = create_tied_documents(&[3, 6, 12, 14, 16]);
    let all_hits = compute_hits(&create_widened_request(0, 20), &documents);
    let is_accepted = |indexes: [usize; 3]| {
        let create_hit = |(slot, index): (&Hit, usize)| {
            // The reported similarities descend, as those of a server that rounded this way would.
            let vector_score = all_hits[index].vector_score.map(|score| score + slot.score * 1e-12);
            Hit { score: slot.score, vector_score, ..all_hits[index].clone() }
        };
        let hits = Vec::from_iter(all_hits[4..].iter().zip(indexes).map(create_hit));
        create_oracle().check(&create_widened_request(4, 3), &documents, &hits).is_ok()
    };
    assert_eq!([[4, 5, 6], [3, 5, 6], [4, 5, 7], [3, 5, 7]].map(is_accepted), [true; 4]);
    assert_eq!([[9, 10, 11], [5, 6, 7], [4, 5, 12], [6, 5, 4], [4, 6, 7]].map(is_accepted), [false; 5]);
}

#[test]
fn wrong_scores_of_a_widened_page_are_rejected() {
    let documents = create_tied_documents(&[12, 14]);
    for exact in [true, false] {
        let request = SearchRequest { exact, ..create_widened_request(4, 3) };
        let is_accepted = |factors: [f64; 3]| {
            let mut hits = compute_hits(&request, &documents);
            hits.iter_mut().zip(factors).for_each(|(hit, factor)| hit.score *= factor);
            create_oracle().check(&request, &documents, &hits).is_ok()
        };
        assert_eq!([[1.0; 3], [1000.0; 3], [0.9; 3], [1.0, 1.0, 0.9]].map(is_accepted), [true, false, false, false]);
    }
}

#[test]
fn equal_integer_sums_tie_by_id() {
    let mut documents = create_documents();
    documents[0].content.vector = Some(vec![1.0, -1.0].into());
    let pages = [2, 3].map(|offset| SearchRequest { offset, limit: 1, ..create_request(None, Some([1.0, 0.0])) });
    let is_accepted = |page| create_oracle().check(&pages[0], &documents, &compute_hits(page, &documents)).is_ok();
    assert_eq!(pages.each_ref().map(is_accepted), [true, false]);
}

#[test]
fn a_missed_neighbor_costs_recall_only_if_the_search_is_approximate() {
    let request = SearchRequest { limit: 2, ..create_request(None, Some([1.0, 0.0])) };
    let mut documents = create_documents();
    documents.retain(|document| document.key.id != "c");
    let hits = compute_hits(&request, &documents);
    assert!(check_hits(&request, &hits).is_err());
    assert_eq!(check_hits(&SearchRequest { exact: false, ..request }, &hits), Ok(0.5));
}

#[test]
fn rounding_orders_documents_only_if_their_nearest_vectors_differ() {
    let request = create_request(None, Some([3.0, -2.0]));
    let check_reversed_ids = |chunk_vector: [f32; 2]| {
        let mut documents = Vec::from_iter(create_documents().into_iter().take(2));
        documents.iter_mut().for_each(|document| document.content.vector = Some(vec![3.0, 3.0].into()));
        let mut hits = compute_hits(&request, &documents);
        hits.reverse();
        hits[0].score = hits[0].score.next_up();
        hits[0].vector_score = Some(hits[0].score);
        documents[1].content.chunks = vec![Chunk::new("1", None, Some(chunk_vector.to_vec().into()))];
        create_oracle().check(&request, &documents, &hits)
    };
    assert_eq!(check_reversed_ids([1.0, 1.0]), Ok(1.0));
    assert!(check_reversed_ids([3.0, 3.0]).is_err() && check_reversed_ids([-1.0, 1.0]).is_err());
}

#[test]
fn filters_follow_the_type_and_list_rules() {
    let metadata = r#"{"big": 9007199254740993, "two": 2.0, "tags": ["x", 5], "empty": [], "user": {"plan": "pro"}}"#;
    let metadata = decode_metadata(metadata).unwrap().to_tree();
    for (filter, expected) in [
        (r#"{"two": 2}"#, true),
        (r#"{"two": "2"}"#, false),
        (r#"{"two": {"$lt": "a"}}"#, false),
        (r#"{"big": 9007199254740992}"#, false),
        (r#"{"big": {"$gt": 9007199254740992.0}}"#, true),
        (r#"{"tags": {"$gte": 4.5}}"#, true),
        (r#"{"tags": {"$ne": "x"}}"#, false),
        (r#"{"missing": {"$nin": [1]}}"#, true),
        (r#"{"empty": {"$exists": true}}"#, true),
        (r#"{"$or": [{"two": 3}, {"user.plan": "pro"}]}"#, true),
    ] {
        assert_eq!(matches_filter(&decode_filter(filter).unwrap(), "1", &metadata), expected, "{filter}");
    }
}
