//! The messages that format version 3 adds.

use raftsearch_fixture::Fixtures;
use raftsearch_model::FormatVersion::{V2, V3};
use raftsearch_model::{ExportedVersion, FeedHistory, HistoryHash, Hit, SearchResponse, ShardChanges};

use super::version_2::{POSITION, create_changes_call, create_forward_call};
use super::*;

#[test]
fn messages_keep_their_bytes() {
    let Request::Search(mut search) = create_requests().remove(0) else { unreachable!() };
    let query = Arc::make_mut(&mut search.query);
    (query.version, query.filter) = (V3, Some(Filter::Versioned(V2, Box::new(create_filter()))));
    let requests = [
        Request::Search(search),
        Request::DeletedVersions { collection: 360, shard: 18, minimum_index: 361, after: 362 },
        Request::ForwardAfter(create_forward_call(), 363),
        Request::Relay { leader: 19, group: 364, action: LeaderAction::ReadIndex },
        Request::ChangesWithHistory(create_changes_call(), 365),
    ];
    let version = ExportedVersion {
        key_hash: 366,
        second_hash: 367,
        tenant_digest: Some(368),
        external_version: 369,
        log_index: 370,
    };
    let changes = ShardChanges { changes: Vec::new(), next: POSITION, is_complete: false };
    let history = FeedHistory { index_offset: 371, hash: HistoryHash::new(0x04_0506) };
    let [document, ..] = create_documents();
    let cursor = Some(Cursor { sort_key: vec![4, 203], id: "last".into() });
    let hit = Hit {
        document,
        score: 0.5,
        keyword_score: Some(1.5),
        vector_score: Some(2.5),
        cursor: cursor.clone(),
        highlights: Some([("body".into(), vec!["jam".into()])].into()),
    };
    let result = Ok(SearchResponse {
        hits: vec![hit],
        total_shards: 20,
        unchecked_shards: Vec::new(),
        profile: None,
        unreachable_shards: vec![21],
        positions: Some(vec![(22, 373)]),
        total_hits: Some(374),
        facets: Vec::new(),
        cursor,
    });
    let responses = [
        Response::DeletedVersions(Some((vec![version], 372))),
        Response::ChangesWithHistory(Some(Ok((changes, HistoryHash::new(0x01_0203), history)))),
        Response::Forward(Box::new(ForwardReply { clock: 375, result, trace: None })),
    ];
    let mut fixtures = Fixtures::parse(include_str!("../../fixtures/messages-3.hex"));
    for (index, request) in requests.iter().enumerate() {
        fixtures.check_bytes(&format!("request.{index}"), &encode_message(request));
    }
    for (index, response) in responses.iter().enumerate() {
        fixtures.check_bytes(&format!("response.{index}"), &encode_message(response));
    }
}
