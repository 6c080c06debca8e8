//! Pins the bytes of every request and response.

mod version_2;
mod version_3;
mod version_5;

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_columns::FacetCounts;
use raftsearch_index::{
    Candidate, Candidates, Extension, KeywordCandidate, KeywordQuery, Neighbor, Query, RowAddress, SortQuery,
    Statistics, Summary, TenantQuery, VectorQuery,
};
use raftsearch_model::{
    Content, Cursor, Direction, Document, DocumentKey, ExportedDocuments, Filter, Metadata, Predicate, Scalar,
    SortField, Text,
};
use raftsearch_protocol::*;
use raftsearch_textquery::{Clause, Role, TermPattern, TextQuery};

const PIN: Pin = Pin { expiry: 1 << 40, id: 301, lease: None };
const ROW: RowAddress = RowAddress { source: 3, row: 70_000 };
const VOTES: [Vote; 4] = [
    Vote::Current { configuration_index: 302, voter_count: 5 },
    Vote::Stale { applied_index: 303 },
    Vote::Undecided,
    Vote::Abstain,
];

fn create_filter() -> Filter {
    let scalars = vec![
        Scalar::Null,
        Scalar::Boolean(true),
        Scalar::Integer(i64::MIN.into()),
        Scalar::Integer(u64::MAX.into()),
        Scalar::Float(-2.5),
        Scalar::String("größe".into()),
    ];
    let predicates = [
        Predicate::Exists,
        Predicate::In(scalars),
        Predicate::Greater(Scalar::Integer(1)),
        Predicate::GreaterOrEqual(Scalar::Integer(2)),
        Predicate::Less(Scalar::Integer(3)),
        Predicate::LessOrEqual(Scalar::String("2026-01-02T03:04:05Z".into())),
    ];
    let conditions = predicates.map(|predicate| Filter::Condition { key: "a.b".into(), predicate });
    Filter::And(vec![Filter::Or(conditions.into()), Filter::Not(Box::new(Filter::And(Vec::new())))])
}

fn create_statistics() -> Statistics {
    Statistics { document_count: 1_000, total_length: 90_000, document_frequencies: vec![7, 400] }
}

fn create_extension() -> Extension {
    let roles = [Role::Optional, Role::Required, Role::Mandatory, Role::Excluded];
    let text = TextQuery {
        patterns: vec![
            TermPattern {
                term: "print".into(),
                prefix: Some("printe".into()),
                max_edits: 2,
                field: Some("title".into()),
            },
            TermPattern { term: "jam".into(), prefix: None, max_edits: 0, field: None },
        ],
        is_scored: vec![true, false],
        clauses: roles.map(|role| Clause { role, words: vec![(0, 2), (1, 300)], alternatives: Vec::new() }).into(),
        field_weights: [("title".into(), 2.5)].into(),
        ..TextQuery::default()
    };
    let fields = vec![
        SortField { key: "priority".into(), direction: Direction::Ascending },
        SortField { key: "created".into(), direction: Direction::Descending },
    ];
    Extension {
        facet_buckets: Vec::new(),
        text: Some(text),
        excluded_id: Some("excluded".into()),
        sort: Some(SortQuery { fields, after: Some(Cursor { sort_key: vec![1, 200], id: "last".into() }), limit: 21 }),
        facet_keys: vec!["status".into()],
        tenants: Some(TenantQuery { after: "abc".into(), limit: 22 }),
    }
}

fn create_requests() -> Vec<Request> {
    let query = Query {
        options: None,
        language_term: None,
        version: raftsearch_model::FormatVersion::V1,
        tenant: "acme".into(),
        keyword: Some(KeywordQuery {
            terms: vec!["print".into(), "jam".into()],
            limit: 23,
            statistics: Some(create_statistics()),
        }),
        vector: Some(VectorQuery {
            vector: vec![0.5, -1.25],
            limit: 24,
            window: 200,
            exact: true,
            hidden_fields: Vec::new(),
        }),
        filter: Some(create_filter()),
        extension: Some(Box::new(create_extension())),
    };
    let search = SearchCall {
        is_batched: false,
        collection: 304,
        shards: [1, 2, 500].into(),
        minimum_indexes: vec![MinimumIndex(2, 305.into())],
        wait_ms: 306,
        is_validated: true,
        pin: Some(PIN),
        query: Arc::new(query),
    };
    let create_export = |start| Request::Export(ExportCall { collection: 307, shard: 6, since: 308, start });
    vec![
        Request::Search(search.clone()),
        Request::Search(SearchCall { is_validated: false, pin: None, query: Arc::default(), ..search }),
        Request::Confirm(ConfirmCall {
            shared_tenant: None,
            collection: 309,
            fetches: vec![Fetch { pin: PIN, rows: vec![(7, ROW, "fetched".into())] }],
            parts: raftsearch_index::DocumentParts::All,
            tenant: "acme".into(),
            checks: vec![Check {
                shard: 8,
                position: 310,
                ids: ["a".into(), "b".into()].into(),
                returns_documents: true,
            }],
        }),
        Request::Leader { group: 311, action: LeaderAction::Propose(Bytes::from_static(b"entry")) },
        Request::Leader { group: 312, action: LeaderAction::ReadIndex },
        Request::Leader { group: 313, action: LeaderAction::Get(DocumentKey::new("acme", "id")) },
        Request::Describe { collection: 314, with_digest: true },
        create_export(ExportStart::New { minimum_index: 315 }),
        create_export(ExportStart::Continue { export: 316, row: ROW }),
        Request::Purge { collection: 317, indexes: vec![318, 319], is_final: true },
    ]
}

fn create_documents() -> [Document; 3] {
    let metadata = Metadata::from_stored_json(r#"{"status":"open"}"#.into());
    let fields = Text::Fields(vec![("body".into(), "paper jam".into()), ("title".into(), "Printer".into())]);
    let contents = [
        Content {
            text: Some(Text::Plain("paper jam".into())),
            vector: Some(vec![0.25, -8.0].into()),
            metadata,
            chunks: Vec::new(),
        },
        Content { text: Some(fields), ..Content::default() },
        Content::default(),
    ];
    contents.map(|content| Document { key: DocumentKey::new("acme", "id"), version: 320, content })
}

fn create_candidates() -> Candidates {
    let create_candidate = |id: &str| Candidate { view: 9, row: ROW, id: id.into(), score: 1.75, details: None };
    // The value [4, 5] with the count 6, and a size of 7 bytes. The type's fields are private.
    let facets: FacetCounts = postcard::from_bytes(&[1, 2, 4, 5, 6, 7]).unwrap();
    let summary = Summary {
        match_count: 321,
        facets: vec![facets.clone(), FacetCounts::default()],
        sorted: vec![(vec![2, 201], create_candidate("sorted"))],
        neighbors: [("neighbor".into(), Neighbor { sort_key: vec![3, 202], facets: vec![facets] })].into(),
        tenants: [("acme".into(), 322)].into(),
    };
    Candidates {
        statistics: create_statistics(),
        keyword: vec![KeywordCandidate {
            candidate: create_candidate("keyword"),
            length: 323,
            term_frequencies: vec![0, 324].into(),
        }],
        vector: vec![create_candidate("vector")],
        summary: Some(Box::new(summary)),
    }
}

fn create_responses() -> Vec<Response> {
    let create_search = |candidates| {
        Response::Search(SearchReply {
            omissions: vec![(10, Omission::Unavailable), (11, Omission::Lagging)],
            positions: vec![325, 326],
            votes: vec![Some(VOTES[0]), None],
            pin: PIN,
            candidates,
        })
    };
    let [document, ..] = create_documents();
    let report = ReplicaReport {
        shard: 12,
        is_leader: true,
        is_ready: false,
        applied_index: 327,
        document_count: 328,
        digest: Some("digest".into()),
    };
    let mut responses = vec![
        create_search(create_candidates()),
        create_search(Candidates::default()),
        Response::Confirm(ConfirmReply {
            documents: create_documents().into_iter().map(Some).chain([None]).collect(),
            votes: VOTES.into(),
        }),
        Response::Leader(Ok(LeaderReply {
            index: 329,
            output: Bytes::from_static(b"output"),
            document: Some(Box::new(document)),
        })),
        Response::Describe(vec![report]),
        Response::Export(Some(ExportReply {
            position: 330,
            document_count: 331,
            documents: ExportedDocuments { changed: create_documents().into(), unchanged: vec![*b"0123456789abcdef"] },
            next: Some((332, ROW)),
        })),
        Response::Export(None),
        Response::Purge(Ok(())),
        Response::Purge(Err("cause".into())),
        Response::Dropped,
        Response::Overloaded,
        Response::TooLarge,
    ];
    let refusals = [
        Refusal::NotLeader(Some(13)),
        Refusal::NotLeader(None),
        Refusal::NoQuorum,
        Refusal::Overloaded,
        Refusal::DiskFull,
        Refusal::Unknown,
    ];
    responses.extend(refusals.map(|refusal| Response::Leader(Err(refusal))));
    responses
}

#[test]
fn decoded_messages_have_the_same_encoding() {
    for request in create_requests() {
        let decoded: Request = decode_message(&encode_message(&request)).unwrap();
        assert_eq!(encode_message(&decoded), encode_message(&request));
    }
    for response in create_responses() {
        let decoded: Response = decode_message(&encode_message(&response)).unwrap();
        assert_eq!(encode_message(&decoded), encode_message(&response));
    }
}

#[test]
fn truncated_requests_are_refused() {
    for bytes in create_requests().iter().map(encode_message) {
        assert!((0..bytes.len()).all(|length| decode_message::<Request>(&bytes[..length]).is_none()));
    }
}
