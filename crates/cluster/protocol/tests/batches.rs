//! The encoding of batches and of the parts of their replies.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftsearch_index::{Candidate, Candidates, DocumentParts, HitDetails, KeywordCandidate, Query, RowAddress};
use raftsearch_model::{FormatVersion, Position, ShardId};
use raftsearch_protocol::*;
use raftsearch_runtime::Instant;

const NOW: Instant = Instant::from_nanos(5_000_000);
const PIN: Pin = Pin { expiry: 301, id: 302, lease: None };

fn create_search(shards: &[ShardId], tenant: &str, timeout_ms: u64) -> BatchCall {
    let call = SearchCall {
        collection: 304,
        shards: shards.into(),
        minimum_indexes: vec![MinimumIndex(2, Position { index: 305, leadership: 7 })],
        wait_ms: 8,
        is_validated: true,
        pin: Some(PIN),
        query: Arc::new(Query { tenant: tenant.into(), ..Query::default() }),
        is_batched: false,
    };
    BatchCall { request: CallRequest::Search(call), deadline: NOW + Duration::from_millis(timeout_ms) }
}

fn describe_call(call: &BatchCall) -> (Vec<u8>, Instant) {
    match &call.request {
        CallRequest::Search(search) => (encode_message(search), call.deadline),
        CallRequest::Confirm(confirm) => (encode_message(confirm), call.deadline),
    }
}

#[test]
fn each_call_of_a_batch_keeps_its_own_shards_query_and_deadline() {
    let check = Check { shard: 8, position: 310, ids: ["a".into(), "b".into()].into(), returns_documents: true };
    let confirm = ConfirmCall {
        collection: 309,
        fetches: vec![Fetch { pin: PIN, rows: vec![(7, RowAddress::UNKNOWN, "fetched".into())] }],
        parts: DocumentParts::All,
        tenant: "acme".into(),
        checks: vec![check],
        shared_tenant: None,
    };
    let calls = [
        create_search(&[1, 2], "acme", 10),
        BatchCall { request: CallRequest::Confirm(confirm), deadline: NOW },
        create_search(&[1, 2], "globex", 1000),
        create_search(&[2], "acme", 70_000),
        create_search(&[1, 2], "initech", 1),
    ];
    let mut encoder = BatchEncoder::default();
    for calls in [&calls[..], &calls[2..]] {
        let EncodedBatch { payload, call_count } = encoder.encode_batch(calls, NOW);
        assert_eq!(call_count, calls.len());
        assert!(decode_batch(payload, NOW).unwrap().iter().map(describe_call).eq(calls.iter().map(describe_call)));
        assert!(decode_batch(&payload[..payload.len() - 1], NOW).is_none());
    }
}

#[test]
fn message_is_bounded_by_its_call_count_and_its_size() {
    for (tenant_bytes, expected_count) in [(1, 256), (600_000, 2), (2_000_000, 1)] {
        let calls = Vec::from_iter((0..expected_count + 1).map(|_| create_search(&[1], &"a".repeat(tenant_bytes), 10)));
        assert_eq!(BatchEncoder::default().encode_batch(&calls, NOW).call_count, expected_count);
    }
}

fn create_candidates() -> Candidates {
    let plain = Candidate { view: 1, row: RowAddress::UNKNOWN, id: "ticket-1".into(), score: -0.25, details: None };
    let unusual = Candidate {
        view: 70_000,
        row: RowAddress { source: 3, row: 1 << 20 },
        id: "ü".repeat(200).into(),
        score: 1e300,
        details: Some(Box::new(HitDetails { boost: 2.0, group: Some(u128::MAX) })),
    };
    let keyword =
        [(&plain, 12, vec![0, 3]), (&unusual, u32::MAX, vec![u32::MAX; 9])].map(|(candidate, length, counts)| {
            KeywordCandidate { candidate: candidate.clone(), length, term_frequencies: counts.into() }
        });
    let mut candidates = Candidates { keyword: keyword.into(), vector: vec![unusual, plain], ..Candidates::default() };
    candidates.statistics.document_frequencies = vec![1, u64::MAX];
    candidates
}

#[test]
fn replies_of_a_part_share_their_views_and_have_the_votes_that_were_cast_until_its_end() {
    let votes = vec![OnceLock::new(); 2];
    let omissions = vec![(3, Omission::OutsideHistory(9))];
    let views = Arc::new(SearchedViews { omissions, positions: vec![11, 12], votes, pin: PIN });
    let durations = CallDurations { queue_time: Duration::from_micros(1500), run_time: Duration::from_micros(40) };
    let create_reply = || Reply { result: Ok(Answer::Search(views.clone(), create_candidates())), durations };
    let mut encoder = PartEncoder::default();
    encoder.append_reply(4, &create_reply());
    encoder.append_reply(0, &Err(Failure::NeedsVersion(FormatVersion::V6)).into());
    let vote =
        EarlyVote { vote: Vote::Current { configuration_index: 1, voter_count: 3 }, written_keys: [7, 8].into() };
    views.votes[1].set(Some(vote.clone())).unwrap();
    encoder.append_reply(2, &create_reply());
    let payload = encoder.encode_part(Duration::from_millis(3));

    let ReplyPart { queue_delay, replies } = decode_part(&payload, Some(Arc::new(()))).unwrap();
    assert_eq!(queue_delay, Some(Duration::from_millis(3)));
    let [(4, first), (0, refusal), (2, second)] = &replies[..] else { panic!("the call indexes differ") };
    assert!(matches!(refusal.result, Err(Failure::NeedsVersion(FormatVersion::V6))));
    let (Ok(Answer::Search(decoded, candidates)), Ok(Answer::Search(other, _))) = (&first.result, &second.result)
    else {
        panic!("a search has no candidates");
    };
    assert!(Arc::ptr_eq(decoded, other) && decoded.pin.lease.is_some());
    assert_eq!((&decoded.omissions, &decoded.positions, decoded.pin.id), (&views.omissions, &views.positions, PIN.id));
    assert_eq!([decoded.get_vote(0), decoded.get_vote(1)], [None, Some(&vote)]);
    assert_eq!((candidates, first.durations), (&create_candidates(), durations));
    assert!((0..payload.len()).all(|length| decode_part(&payload[..length], None).is_none()));
}

#[test]
fn early_vote_holds_only_for_documents_without_a_later_write() {
    let vote = Vote::Current { configuration_index: 1, voter_count: 3 };
    let early_vote = EarlyVote { vote, written_keys: [7, 8].into() };
    assert_eq!([[1, 2], [1, 8]].map(|hashes| early_vote.derive_vote(hashes.into_iter())), [Some(vote), None]);
}
