//! The messages that format versions 4 and 5 add, as release 0.5.0 sends them.

use raftsearch_fixture::Fixtures;
use raftsearch_index::{DocumentParts, Selector, TextScanPage, TextScanQuery};
use raftsearch_metadata::SplitDecision;
use raftsearch_model::FormatVersion::V5;
use raftsearch_model::{Position, RoutingKey, SplitId, UndecidedDocuments, json};

use super::*;

const SEARCH_REQUESTS: [&str; 3] = [
    r#"{"tenant": "acme", "text": "note:* jam", "syntax": "query", "vector": [1, 2], "exact": true, "include_chunks": 2,
        "filter": {"$id": {"$gt": "5"}, "$text": "paper"}, "include_fields": ["metadata"], "track_total_hits": true}"#,
    r#"{"text": "jam", "boosts": [{"filter": {"urgent": true}, "weight": 3}, {"recency": "updated", "half_life": "30d"}],
        "facets": [{"key": "updated", "interval": "month"}], "consistency": "linearizable", "timeout_ms": 380}"#,
    r#"{"similar_to": "7", "min_vector_score": 0.5, "limit": 20, "offset": 10, "rank_window": 90, "allow_partial": true,
        "include_vector": true, "vector_encoding": "base64", "include_positions": true, "synonyms": false}"#,
];
const CHUNKED_CONTENT: &str =
    r#"{"text": "jam", "chunks": [{"id": "c", "field": "note", "text": "late", "vector": [1, 2]}]}"#;

fn create_added_requests() -> Vec<Request> {
    let Request::Search(mut search) = create_requests().remove(0) else { unreachable!() };
    let query = Arc::make_mut(&mut search.query);
    (query.version, query.vector.as_mut().unwrap().hidden_fields) = (V5, vec!["note".into()]);
    search.minimum_indexes = vec![MinimumIndex(2, Position { index: 381, leadership: 382 })];
    let Request::Confirm(confirm) = create_requests().remove(2) else { unreachable!() };
    let selector = Selector::And(Vec::new());
    let query = Arc::new(TextScanQuery { tenant: "acme".into(), selector });
    let scan = TextScanCall { collection: 383, shard: 23, minimum_index: 384, query, after: "a".into(), limit: 385 };
    let mut requests = vec![
        Request::Search(search),
        Request::Confirm(ConfirmCall { parts: DocumentParts::WithoutVectorsAndChunks, ..confirm }),
        Request::TextScan(scan),
        Request::Probe(ProbeCall { collection: 386, positions: vec![(24, 387)] }),
        Request::ReadIndexes(vec![388, 389]),
        Request::ListSplits { collection: 390, min_shard: 25 },
        Request::DescribeShards { collection: 391, shards: vec![26, 27] },
        Request::Leader { group: 392, action: LeaderAction::ReadHistory(393) },
    ];
    requests.extend(SEARCH_REQUESTS.map(|body| {
        let request = json::decode_search_request(body.as_bytes()).unwrap();
        Request::ForwardAtVersion(Box::new(ForwardCall { collection: 394, request, clock: 395, slot: 396 }), 397, V5)
    }));
    requests
}

fn create_added_responses() -> Vec<Response> {
    let undecided = UndecidedDocuments { count: 398, ids: ["b".into()].into() };
    let decision = SplitDecision { cut: RoutingKey(399), split_id: SplitId::from_random(400), epoch: 2 };
    let route = SplitRoute { collection: 401, first_shard: 28, first_group: 402, decision, index: Some(403) };
    let content = json::decode_content(CHUNKED_CONTENT.as_bytes()).unwrap();
    let document = Document { key: DocumentKey::new("acme", "id"), version: 404, content };
    vec![
        Response::TextScan(Some(TextScanPage { selected: vec![("a".into(), 405)], undecided, next: Some("c".into()) })),
        Response::Probe(vec![ShardWrites { shard: 29, position: 406, vote: VOTES[0], writes: [(407, 408); 2].into() }]),
        Response::ReadIndexes(vec![Some(409), None]),
        Response::NeedsVersion(V5),
        Response::Splits(3, vec![route]),
        Response::Confirm(ConfirmReply { documents: vec![Some(document)], votes: Vec::new() }),
        Response::Leader(Err(Refusal::NoStoringMajority)),
        Response::Leader(Err(Refusal::Moved(30))),
    ]
}

#[test]
fn forward_reply_decodes_with_and_without_a_trace() {
    for trace in [None, Some(SearchTrace::default())] {
        let reply = ForwardReply { clock: 410, result: Ok(Default::default()), trace: trace.clone() };
        let decoded = decode_message(&encode_message(&Response::Forward(Box::new(reply))));
        assert!(matches!(decoded, Some(Response::Forward(reply)) if reply.trace == trace));
    }
}

#[test]
fn messages_keep_their_bytes() {
    let mut fixtures = Fixtures::parse(include_str!("../../fixtures/messages-5.hex"));
    for (index, request) in create_added_requests().iter().enumerate() {
        fixtures.check_bytes(&format!("request.{index}"), &encode_message(request));
    }
    for (index, response) in create_added_responses().iter().enumerate() {
        fixtures.check_bytes(&format!("response.{index}"), &encode_message(response));
    }
}
