//! The JSON forms: round trips, defaults, and the errors of bad input.

use std::time::Duration;

use raftsearch_model::json::*;
use raftsearch_model::*;
use serde_json::{Value, json};

fn create_content() -> Content {
    Content {
        text: Some(Text::Fields(vec![("body".into(), "a \"b\"\n\u{1}é\\".into()), ("subject".into(), "返金".into())])),
        vector: Some(vec![0.1, -7.038531e-26, f32::MAX].into()),
        metadata: decode_metadata(r#"{ "z": [1, 2.5, null], "a": {"b": 18446744073709551615} }"#).unwrap(),
        chunks: Vec::new(),
    }
}

fn create_token(shard: ShardId, index: LogIndex) -> Token {
    Token { issuer: 7, shard, split_id: Default::default(), index }
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T>, code: ErrorCode, fragments: &[&str]) {
    let error = result.unwrap_err();
    assert_eq!(error.code, code, "{error}");
    assert!(fragments.iter().all(|fragment| error.message.contains(fragment)), "{error} lacks one of {fragments:?}");
    assert!(error.message.len() < 1000, "the message has {} bytes", error.message.len());
}

#[test]
fn metadata_is_compact_and_sorted() {
    assert_eq!(create_content().metadata.as_json(), r#"{"a":{"b":18446744073709551615},"z":[1,2.5,null]}"#);
}

#[test]
fn documents_round_trip() {
    assert_eq!(decode_content(&encode_content(&create_content())).unwrap(), create_content());
    for (tenant, content) in [("acme", create_content()), ("", Content::default())] {
        let document = Document { key: DocumentKey::new(tenant, "a/b"), version: 9, content };
        let body = encode_document(&document);
        assert_eq!(decode_document(&body).unwrap(), document);
        assert_eq!(decode::<Value>(&body).unwrap().get("tenant").is_some(), !tenant.is_empty());
    }
}

#[test]
fn searches_round_trip() {
    let request = SearchRequest {
        profile: true,
        tenant: "acme".into(),
        include_chunks: raftsearch_model::IncludedChunks::Best(3),
        text: Some("refund \"now\"".into()),
        vector: Some(vec![1.0, 0.25].into()),
        filter: Some(decode_filter(r#"{"a": 1, "$or": [{"b": {"$nin": ["x", null]}}, {"c": {"$lt": 2.5}}]}"#).unwrap()),
        limit: 3,
        offset: 4,
        rank_window: 20,
        fusion: Fusion::ReciprocalRank { k: 10.0 },
        exact: true,
        tokens: vec![create_token(1, 2)],
        timeout: Duration::from_millis(250),
        allow_partial: true,
        consistency: Consistency::Local,
        include_vector: true,
        vector_encoding: raftsearch_model::VectorEncoding::TypedBase64,
        include_positions: true,
        language: Some("de".into()),
        use_synonyms: false,
        hidden_fields: Default::default(),
        text_options: TextOptions {
            syntax: Syntax::Simple,
            operator: Operator::And,
            prefix: true,
            fuzziness: Fuzziness::Auto,
            field_weights: Some([("subject".into(), 2.5)].into()),
        },
        similar_to: Some("7".into()),
        min_vector_score: Some(0.5),
        fusion_weights: FusionWeights { keyword: 2.0, vector: 0.5 },
        sort: Some(vec![SortField { key: "a.b".into(), direction: Direction::Descending }]),
        search_after: Some(Cursor { sort_key: vec![0, 255], id: "é".into() }),
        track_total_hits: true,
        facets: vec![
            FacetRequest::new("tags", 3),
            FacetRequest::from_buckets(
                "created_at",
                Buckets::Histogram { interval: Interval::Week, time_zone: Some("+01:00".into()) },
            ),
            FacetRequest {
                name: Some("sizes".into()),
                ..FacetRequest::from_buckets(
                    "tags",
                    Buckets::Ranges(vec![FacetRange { name: None, from: Some(Scalar::Integer(1 << 70)), to: None }]),
                )
            },
        ],
        boosts: vec![
            Boost::from_filter(Filter::Id(Predicate::Prefix("a".into())), 0.5),
            Boost::from_recency("created_at", Duration::from_millis(1500), 3.0),
        ],
        group_by: Some("ticket".into()),
        shared_tenant: Some("articles".into()),
        highlight: Some(HighlightOptions::default()),
        include_fields: Some(vec!["text".into()]),
    };
    assert_eq!(decode_search_request(&encode_search_request(&request)).unwrap(), request);

    let document = Document { key: DocumentKey::new("acme", "1"), version: 9, content: create_content() };
    let response = SearchResponse {
        profile: Some(Box::default()),
        hits: vec![Hit {
            document,
            score: 1.0 / 61.0,
            keyword_score: None,
            vector_score: Some(-0.5),
            cursor: request.search_after.clone(),
            highlights: Some([("text".into(), vec!["<em>a</em>".into()])].into()),
        }],
        total_hits: Some(7),
        cursor: request.search_after,
        facets: vec![Facet { key: "tags".into(), counts: vec![(Scalar::Integer(1), 7)] }],
        total_shards: 12,
        unchecked_shards: Vec::new(),
        unreachable_shards: vec![3],
        positions: Some(vec![(2, 5), (10, 6)]),
    };
    let body = encode_search_response(&response, Duration::from_micros(1400));
    assert_eq!(decode_search_response(&body).unwrap(), response);
    let value: Value = decode(&body).unwrap();
    assert_eq!((&value["took_ms"], &value["positions"]), (&json!(1.4), &json!({"2": 5, "10": 6})));
    assert_eq!(value["hits"][0].get("keyword_score"), Some(&Value::Null));
}

#[test]
fn default_window_ignores_the_limit() {
    assert_eq!(decode_search_request(br#"{"limit": null, "tokens": null}"#).unwrap(), SearchRequest::default());
    let get_window = |body: &str| decode_search_request(body.as_bytes()).unwrap().rank_window;
    assert_eq!(get_window(r#"{"text": "a", "vector": [1], "limit": 80, "offset": 80}"#), 50);
    assert_eq!(get_window(r#"{"vector": [1], "sort": [{"a": "asc"}], "limit": 80, "offset": 80}"#), 50);
}

#[test]
fn search_text_may_hold_an_unpaired_surrogate() {
    let text = decode_search_request(br#"{"text": "refund \ud83d"}"#).unwrap().text.unwrap();
    assert!(text.starts_with("refund \u{fffd}"), "{text}");
}

#[test]
fn filter_negations_wrap_their_positive_forms() {
    let create_condition = |predicate| Filter::Condition { key: "k".into(), predicate };
    let equals_two = create_condition(Predicate::In(vec![Scalar::Integer(2)]));
    assert_eq!(decode_filter(r#"{"k": 2}"#).unwrap(), equals_two);
    for json in [r#"{"k": {"$ne": 2}}"#, r#"{"k": {"$nin": [2]}}"#, r#"{"k": {"$not": {"$eq": 2}}}"#] {
        assert_eq!(decode_filter(json).unwrap(), Filter::Not(Box::new(equals_two.clone())));
    }
    assert_eq!(
        decode_filter(r#"{"k": {"$exists": false, "$gt": 9007199254740993}}"#).unwrap(),
        Filter::And(vec![
            Filter::Not(Box::new(create_condition(Predicate::Exists))),
            create_condition(Predicate::Greater(Scalar::Integer((1 << 53) + 1))),
        ])
    );
}

#[test]
fn bulk_lines_fail_alone() {
    let operations = [Change::Put(create_content()), Change::Patch(create_content()), Change::Delete]
        .map(|change| Operation { key: DocumentKey::new("acme", "1"), change, if_version: Some(0.into()) });
    let mut body = b"\xef\xbb\xbf\r\n{\"id\": 5.5}\r\n  \n\xff\n".to_vec();
    operations.iter().for_each(|operation| encode_bulk_line(operation, &mut body));
    body.pop();
    let mut items = decode_bulk_request(&body).unwrap();
    assert_eq!(items.split_off(2), operations.map(Ok));
    assert_error(items.remove(0), ErrorCode::InvalidRequest, &["line 2", "`id`", "5.5"]);
    assert_error(items.remove(0), ErrorCode::InvalidRequest, &["line 4", "UTF-8"]);
}

#[test]
fn bulk_response_has_the_newest_token_of_each_shard() {
    let commit = |shard, index| Ok(WriteResult { token: create_token(shard, index), effect: WriteEffect::Created });
    let outcomes = vec![commit(1, 9), Err(Error::invalid_request("line 2")), commit(1, 8), commit(0, 3)];
    let body = encode_bulk_response(outcomes.clone());
    assert_eq!(decode_bulk_response(&body).unwrap(), outcomes);
    let value: Value = decode(&body).unwrap();
    assert_eq!(value["errors"], true);
    assert_eq!(value["tokens"], json!([create_token(0, 3).to_string(), create_token(1, 9).to_string()]));
}

#[test]
fn bulk_response_keeps_the_tokens_of_each_generation_and_epoch() {
    let (old, recovered) = (create_token(1, 9), create_token(1, 1 << raftsearch_model::EPOCH_SHIFT));
    let tokens = [old, recovered, Token { issuer: old.issuer + 1, ..recovered }];
    let outcomes = tokens.map(|token| Ok(WriteResult { token, effect: WriteEffect::Created }));
    let value: Value = decode(&encode_bulk_response(outcomes.into())).unwrap();
    assert_eq!(value["tokens"], json!(tokens.map(|token| token.to_string())));
}

#[test]
fn an_empty_text_does_not_let_a_vector_change_without_if_version() {
    let is_accepted = |fields: &str, if_version| {
        let change = decode_patch(format!(r#"{{"vector": [1], {fields}}}"#).as_bytes()).unwrap();
        let operation = Operation { key: DocumentKey::new("", "1"), change, if_version };
        operation.check_vector_patch().is_ok()
    };
    for fields in
        [r#""text": {}"#, r#""append": {}"#, r#""append": {"a": null}"#, r#""append": {"a": ""}"#, r#""append": """#]
    {
        assert!(!is_accepted(fields, None) && is_accepted(fields, Some(7.into())), "{fields}");
    }
    for fields in [r#""text": """#, r#""text": {"a": null}"#, r#""text": {}, "append": {"a": "b"}"#] {
        assert!(is_accepted(fields, None), "{fields}");
    }
}

#[test]
fn errors_name_the_field_and_the_value() {
    let cases: [(&str, &[&str]); 13] = [
        (r#"{"vector": [1, NaN]}"#, &["vector[1]", "NaN"]),
        (r#"{"vector": [1e39]}"#, &["vector[0]", "1e39"]),
        (r#"{"vector": [1, "x"]}"#, &["vector[1]", "\"x\""]),
        (r#"{"limit": -1}"#, &["limit", "-1"]),
        (r#"{"limt": 1}"#, &["limt"]),
        (r#"{"consistency": "strong"}"#, &["consistency", "strong"]),
        (r#"{"fusion": {"method": "sum"}}"#, &["fusion.method", "sum"]),
        (r#"{"tenant": ""}"#, &["tenant"]),
        (r#"{"filter": {"a": {"$regex": "x"}}}"#, &["filter", "$regex"]),
        (r#"{"filter": {"a": {"$in": 3}}}"#, &["$in", "`a`", "3"]),
        (r#"{"filter": [1]}"#, &["filter", "[1]"]),
        (r#"{"text": "a"} x"#, &["trailing"]),
        ("[]", &["object"]),
    ];
    for (body, fragments) in cases {
        assert_error(decode_search_request(body.as_bytes()), ErrorCode::InvalidRequest, fragments);
    }
    assert_error(decode_search_request(br#"{"tokens": ["abc"]}"#), ErrorCode::InvalidToken, &["tokens", "abc"]);
    let long_value = json!({"limit": "x".repeat(100_000)}).to_string();
    assert_error(decode_search_request(long_value.as_bytes()), ErrorCode::InvalidRequest, &["limit"]);
}

#[test]
fn nesting_is_limited() {
    let nest = |depth| format!(r#"{{"metadata": {{"k": {}{}}}}}"#, "[".repeat(depth), "]".repeat(depth));
    assert!(decode_content(nest(limits::MAX_NESTING_DEPTH - 1).as_bytes()).is_ok());
    for depth in [limits::MAX_NESTING_DEPTH, 100_000] {
        assert_error(decode_content(nest(depth).as_bytes()), ErrorCode::TooLarge, &["nesting depth", "metadata"]);
    }
    assert!(decode_metadata(&json!({"k": format!("\"{}", "[".repeat(1000))}).to_string()).is_ok());
    let embedded = r#"{"k": {"\u0024serde_json::private::RawValue": "[[1]]"}}"#;
    assert_error(decode_metadata(embedded), ErrorCode::InvalidRequest, &["metadata", "must not start"]);
}

proptest::proptest! {
    #[test]
    fn any_text_and_vector_round_trip(
        text in r#"([a-z ]{0,70}[\x00-\x20"\\\x7f-\u{10ffff}]?){0,5}"#,
        bits: Vec<u32>,
    ) {
        let vector = bits.into_iter().map(f32::from_bits).filter(|component| component.is_finite()).collect();
        let content = Content { text: Some(Text::Plain(text)), vector: Some(vector), ..Content::default() };
        assert_eq!(decode_content(&encode_content(&content)).unwrap(), content);
    }
}

#[test]
fn each_escape_is_found_at_each_offset() {
    for (offset, character) in
        (0..70).flat_map(|offset| ['\0', '\n', '\u{1f}', '"', '\\'].map(|character| (offset, character)))
    {
        let text = format!("{}{character}{}", "a".repeat(offset), "é".repeat(40));
        let content = Content { text: Some(Text::Plain(text.clone())), ..Content::default() };
        assert_eq!(decode::<Value>(&encode_content(&content)).unwrap()["text"], text);
    }
}

#[test]
fn totals_and_facets_are_linearizable_by_default() {
    for body in [r#"{"track_total_hits": true}"#, r#"{"facets": ["a"]}"#] {
        let request = decode_search_request(body.as_bytes()).unwrap();
        assert_eq!(request.consistency, Consistency::Linearizable);
        let with_default = SearchRequest { consistency: SearchRequest::default().consistency, ..request.clone() };
        assert_eq!(decode_search_request(&encode_search_request(&with_default)).unwrap(), request);
    }
}
