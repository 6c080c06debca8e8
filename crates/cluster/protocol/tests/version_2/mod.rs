//! The messages of format version 2. Later versions encode them alike.

use raftsearch_fixture::Fixtures;
use raftsearch_model::{ChangeQuery, DocumentChange, Error, ErrorCode, FeedExpiry, FeedPosition, ShardChanges, json};

use super::*;

pub const POSITION: FeedPosition = FeedPosition { version: 340, key_hash: Some(341), start: 342 };
const SEARCH_REQUEST: &str = r#"{"tenant": "acme", "text": "jam", "vector": [1, 2], "filter": {"a": {"$gt": 1}},
    "syntax": "simple", "operator": "and", "prefix": true, "fuzziness": 1, "field_weights": {"title": 2}, "language": "de",
    "sort": [{"a": "desc"}], "facets": ["status"], "highlight": {}, "group_by": "thread", "shared_tenant": "kb"}"#;

pub fn create_changes_call() -> ChangesCall {
    let query = ChangeQuery {
        after: POSITION,
        tenant: Some("acme".into()),
        filter: Some(create_filter()),
        limit: 343,
        max_bytes: 344,
        requires_progress: true,
        include_vector: false,
        include_deletions: true,
    };
    ChangesCall { collection: 348, shard: 14, minimum_index: 349, query }
}

pub fn create_forward_call() -> Box<ForwardCall> {
    let request = json::decode_search_request(SEARCH_REQUEST.as_bytes()).unwrap();
    Box::new(ForwardCall { collection: 345, request, clock: 346, slot: 347 })
}

#[test]
fn messages_keep_their_bytes() {
    let mut requests = create_requests();
    requests.extend([
        Request::Forward(create_forward_call()),
        Request::Changes(create_changes_call()),
        Request::FindGrouping(350),
        Request::Leader { group: 351, action: LeaderAction::FindOutput(Bytes::from_static(b"entry")) },
    ]);
    let [document, ..] = create_documents();
    let changes =
        vec![DocumentChange::Deleted { key: document.key.clone(), version: 352 }, DocumentChange::Written(document)];
    let results = [Ok(Default::default()), Err(Error::new(ErrorCode::CursorExpired, "cause"))];
    let mut responses = create_responses();
    responses
        .extend(results.map(|result| Response::Forward(Box::new(ForwardReply { clock: 353, result, trace: None }))));
    responses.extend(
        [FeedExpiry::Retention, FeedExpiry::Purge, FeedExpiry::Recovery]
            .map(|expiry| Response::Changes(Some(Err(expiry)))),
    );
    responses.extend([
        Response::Changes(Some(Ok(ShardChanges { changes, next: POSITION, is_complete: true }))),
        Response::FindGrouping(Some(PageGrouping { age_ns: 354, assignments: vec![(15, [16, 17].into())] })),
    ]);
    let mut fixtures = Fixtures::parse(include_str!("../../fixtures/messages-2.hex"));
    for (index, request) in requests.iter().enumerate() {
        fixtures.check_bytes(&format!("request.{index}"), &encode_message(request));
    }
    for (index, response) in responses.iter().enumerate() {
        fixtures.check_bytes(&format!("response.{index}"), &encode_message(response));
    }
}
