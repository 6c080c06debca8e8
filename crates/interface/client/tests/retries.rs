//! Retries and sessions against a mock node that gives scripted responses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::http::{HeaderMap, StatusCode, Uri};
use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_client::model::json::{self, ErrorResponseJson, WriteResultJson};
use raftsearch_client::model::*;
use raftsearch_client::{Client, ClientOptions, Collection};
use tokio::net::TcpListener;

type Response = (StatusCode, Vec<u8>);
/// The idempotency key and the body of a request.
type RecordedRequest = (Option<String>, Bytes);

/// Gives its responses in order and then repeats the last one.
struct MockNode {
    url: String,
    requests: Arc<Mutex<Vec<RecordedRequest>>>,
    paths: Arc<Mutex<Vec<String>>>,
}

async fn start_mock_node(responses: Vec<Response>) -> MockNode {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node =
        MockNode { url: listener.local_addr().unwrap().to_string(), requests: Arc::default(), paths: Arc::default() };
    let (requests, paths) = (node.requests.clone(), node.paths.clone());
    let router = axum::Router::new().fallback(move |uri: Uri, headers: HeaderMap, body: Bytes| async move {
        paths.lock().push(uri.path().to_owned());
        let mut requests = requests.lock();
        requests.push((headers.get("idempotency-key").map(|key| key.to_str().unwrap().to_owned()), body));
        let (status, body) = responses[requests.len().min(responses.len()) - 1].clone();
        (status, (status == StatusCode::TOO_MANY_REQUESTS).then_some([("retry-after", "1")]), body)
    });
    let report_address = async |ConnectInfo(address): ConnectInfo<SocketAddr>, response: axum::response::Response| {
        ([("raftsearch-client-address", address.to_string())], response)
    };
    let router = router.layer(axum::middleware::map_response(report_address));
    tokio::spawn(axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).into_future());
    node
}

fn open_collection(nodes: &[&MockNode], retry_timeout: Duration) -> Collection {
    let options = ClientOptions { retry_timeout, ..ClientOptions::default() };
    Client::with_options(nodes.iter().map(|node| &node.url), options).unwrap().open_collection("tickets")
}

fn create_result(shard: ShardId, index: LogIndex) -> WriteResult {
    WriteResult { token: Token { issuer: 1, shard, split_id: Default::default(), index }, effect: WriteEffect::Deleted }
}

fn create_success(result: WriteResult) -> Response {
    (StatusCode::OK, json::encode(&WriteResultJson::from(result)))
}

fn create_failure(code: ErrorCode) -> Response {
    let body = json::encode(&ErrorResponseJson::from(Error::new(code, "scripted")));
    (StatusCode::from_u16(code.get_http_status()).unwrap(), body)
}

const LONG_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn retries_share_one_idempotency_key() {
    let responses = [ErrorCode::OutcomeUnknown, ErrorCode::Overloaded].map(create_failure);
    let node = start_mock_node([responses.to_vec(), vec![create_success(create_result(0, 5))]].concat()).await;
    let collection = open_collection(&[&node], LONG_TIMEOUT);
    assert_eq!(collection.delete(DocumentKey::new("", "1")).await, Ok(create_result(0, 5)));
    collection.delete(DocumentKey::new("", "1")).await.unwrap();
    let keys: Vec<_> = node.requests.lock().iter().map(|(key, _)| key.clone().unwrap()).collect();
    assert_eq!(keys[..3], [keys[0].as_str(); 3]);
    assert_ne!(keys[3], keys[0]);
}

#[tokio::test]
async fn refusal_after_a_lost_response_is_an_unknown_outcome() {
    let broken_node = start_mock_node(vec![(StatusCode::BAD_GATEWAY, Vec::new())]).await;
    let refusing_node = start_mock_node(vec![create_failure(ErrorCode::NoQuorum)]).await;
    let collection = open_collection(&[&broken_node, &refusing_node], Duration::ZERO);
    for expected in [ErrorCode::OutcomeUnknown, ErrorCode::NoQuorum] {
        assert_eq!(collection.delete(DocumentKey::new("", "1")).await.unwrap_err().get_code(), Some(expected));
    }
    assert_eq!((broken_node.requests.lock().len(), refusing_node.requests.lock().len()), (1, 2));
}

#[tokio::test]
async fn final_errors_are_not_retried() {
    let node = start_mock_node(vec![create_failure(ErrorCode::VersionConflict)]).await;
    let error = open_collection(&[&node], LONG_TIMEOUT).delete(DocumentKey::new("", "1")).await.unwrap_err();
    assert_eq!((error.get_code(), node.requests.lock().len()), (Some(ErrorCode::VersionConflict), 1));
}

#[tokio::test]
async fn bulk_keeps_the_results_of_earlier_attempts() {
    let refusal = Err(Error::new(ErrorCode::NoQuorum, "scripted"));
    let (first, second) = (Ok(create_result(0, 5)), Ok(create_result(1, 7)));
    let attempts = [vec![first.clone(), refusal.clone()], vec![refusal, second.clone()]];
    let node = start_mock_node(attempts.map(|items| (StatusCode::OK, json::encode_bulk_response(items))).into()).await;
    let operations =
        ["1", "2"].map(|id| Operation { key: DocumentKey::new("", id), change: Change::Delete, if_version: None });
    let outcomes = open_collection(&[&node], LONG_TIMEOUT).write_bulk(&operations, &WriteOptions::default()).await;
    assert_eq!(outcomes, Ok(vec![first, second]));
}

#[tokio::test]
async fn session_sends_the_newest_token_of_each_shard() {
    let results = [create_result(0, 9), create_result(0, 5), create_result(1, 2)];
    let responses = [results.map(create_success).to_vec(), vec![create_failure(ErrorCode::InvalidRequest)]].concat();
    let node = start_mock_node(responses).await;
    let session = open_collection(&[&node], LONG_TIMEOUT).start_session();
    for _ in results {
        session.delete(DocumentKey::new("", "1")).await.unwrap();
    }
    session.search(SearchRequest::default()).await.unwrap_err();
    let search = json::decode_search_request(&node.requests.lock()[3].1).unwrap();
    assert_eq!(search.tokens, [results[0].token, results[2].token]);
}

#[tokio::test]
async fn refusal_by_a_proxy_is_final_and_hides_no_earlier_attempt() {
    let refusal = (StatusCode::PAYLOAD_TOO_LARGE, b"<html>".to_vec());
    let node = start_mock_node(vec![(StatusCode::BAD_GATEWAY, Vec::new()), refusal]).await;
    for expected in [(Some(ErrorCode::OutcomeUnknown), 2), (Some(ErrorCode::TooLarge), 3)] {
        let error = open_collection(&[&node], LONG_TIMEOUT).delete(DocumentKey::new("", "1")).await.unwrap_err();
        assert_eq!((error.get_code(), node.requests.lock().len()), expected);
    }
}

#[tokio::test]
async fn no_retry_precedes_retry_after() {
    let overloaded = create_failure(ErrorCode::Overloaded);
    let node = start_mock_node(vec![overloaded.clone(), overloaded, create_success(create_result(0, 5))]).await;
    open_collection(&[&node], Duration::from_millis(900)).delete(DocumentKey::new("", "1")).await.unwrap_err();
    assert_eq!(node.requests.lock().len(), 1);
    let start = std::time::Instant::now();
    open_collection(&[&node], LONG_TIMEOUT).delete(DocumentKey::new("", "1")).await.unwrap();
    assert!(start.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn no_path_holds_a_value_that_a_proxy_would_normalize() {
    let node = start_mock_node(vec![create_failure(ErrorCode::Forbidden)]).await;
    let client = Client::new([&node.url]).unwrap();
    let collection = client.open_collection("tickets");
    for value in ["..", ".", "../../other", "a/", "%2E%2E", "a\\..", "4#1", "4?", "4;1", "4 "] {
        collection.delete(DocumentKey::new("", value)).await.unwrap_err();
        collection.get(&DocumentKey::new("", value)).await.unwrap_err();
        collection.delete_tenant(value).await.unwrap_err();
        client.drop_collection(value).await.unwrap_err();
        client.remove_alias(value).await.unwrap_err();
        let expected = ["bulk", "mget", "delete_tenant"].map(|route| format!("/v1/collections/tickets/{route}"));
        assert_eq!(std::mem::take(&mut *node.paths.lock()), expected);
    }
    collection.delete_tenant("").await.unwrap_err();
    assert!(node.paths.lock().is_empty());
}

#[tokio::test]
async fn mutation_is_refused_only_if_no_attempt_can_have_applied() {
    let responses = [(StatusCode::BAD_GATEWAY, Vec::new()), create_failure(ErrorCode::CollectionNotFound)];
    let node = start_mock_node(responses.iter().cycle().take(6).cloned().collect()).await;
    let client = Client::new([&node.url]).unwrap();
    let collection = client.open_collection("tickets");
    let errors = [
        client.drop_collection("tickets").await.unwrap_err(),
        collection.delete_tenant("acme").await.unwrap_err(),
        collection.delete_by_query(SearchRequest::default()).await.unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.get_code()), [Some(ErrorCode::OutcomeUnknown); 3]);
    assert_eq!(client.drop_collection("tickets").await.unwrap_err().get_code(), Some(ErrorCode::CollectionNotFound));
}

#[tokio::test]
async fn mutation_is_retried_with_its_idempotency_key() {
    let responses = vec![(StatusCode::GATEWAY_TIMEOUT, Vec::new()), (StatusCode::OK, br#"{"ok": true}"#.to_vec())];
    let node = start_mock_node(responses).await;
    Client::new([&node.url]).unwrap().drop_collection("tickets").await.unwrap();
    let requests = node.requests.lock();
    assert!(requests[0].0.is_some() && requests[0] == requests[1]);
}

#[tokio::test]
async fn attempt_that_outlasts_the_retry_timeout_is_retried() {
    let retry_timeout = Duration::from_millis(500);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let slow_node = MockNode { url: listener.local_addr().unwrap().to_string(), ..start_mock_node(Vec::new()).await };
    let refuse_late = move || async move {
        tokio::time::sleep(retry_timeout).await;
        create_failure(ErrorCode::NoQuorum)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse_late)).into_future());
    let node = start_mock_node(vec![create_success(create_result(0, 5))]).await;
    open_collection(&[&slow_node, &node], retry_timeout).delete(DocumentKey::new("", "1")).await.unwrap();
}

#[tokio::test]
async fn refusal_without_the_address_of_the_client_is_an_unknown_outcome() {
    let refused_line = json::encode_bulk_response(vec![Err(Error::new(ErrorCode::NoQuorum, "scripted"))]);
    for header in [("server", "nginx"), ("raftsearch-client-address", "127.0.0.1:1")] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = MockNode { url: listener.local_addr().unwrap().to_string(), ..start_mock_node(Vec::new()).await };
        let refused_line = refused_line.clone();
        let refuse_write = move |uri: Uri| async move {
            let is_bulk = uri.path().ends_with("/bulk");
            ([header], if is_bulk { (StatusCode::OK, refused_line) } else { create_failure(ErrorCode::NoQuorum) })
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse_write)).into_future());
        let (collection, key) = (open_collection(&[&proxy], Duration::ZERO), DocumentKey::new("", "1"));
        let operation = Operation { key: key.clone(), change: Change::Delete, if_version: None };
        let outcomes = collection.write_bulk(&[operation], &WriteOptions::default()).await.unwrap();
        let codes = [
            Some(outcomes[0].as_ref().unwrap_err().code),
            collection.delete(key.clone()).await.unwrap_err().get_code(),
            collection.patch(key, Content::default()).await.unwrap_err().get_code(),
        ];
        assert_eq!(codes, [Some(ErrorCode::OutcomeUnknown); 3]);
    }
}

#[tokio::test]
async fn bulk_discards_the_results_of_a_dropped_collection() {
    let [refusal, rejection] = [ErrorCode::NoQuorum, ErrorCode::InvalidRequest].map(|code| Err(Error::new(code, "")));
    let expected = vec![rejection, Ok(create_result(1, 2))];
    let attempts = [vec![Ok(create_result(0, 5)), refusal], expected.clone()];
    let node = start_mock_node(attempts.map(|items| (StatusCode::OK, json::encode_bulk_response(items))).into()).await;
    let operations =
        ["1", "2"].map(|id| Operation { key: DocumentKey::new("", id), change: Change::Delete, if_version: None });
    let outcomes = open_collection(&[&node], LONG_TIMEOUT).write_bulk(&operations, &WriteOptions::default()).await;
    assert_eq!(outcomes, Ok(expected));
}

#[tokio::test]
async fn session_reads_linearizably_after_it_has_dropped_tokens() {
    let resolution = (StatusCode::OK, br#"{"tokens": []}"#.to_vec());
    let responses = vec![create_failure(ErrorCode::InvalidToken), resolution, create_failure(ErrorCode::Forbidden)];
    let node = start_mock_node(responses).await;
    let session = open_collection(&[&node], Duration::ZERO).start_session();
    session.add_tokens([create_result(0, 5).token]);
    for _ in 0..2 {
        session.search(SearchRequest::default()).await.unwrap_err();
        assert!(String::from_utf8_lossy(&node.requests.lock().last().unwrap().1).contains("linearizable"));
    }
    session.search(SearchRequest { allow_partial: true, ..SearchRequest::default() }).await.unwrap_err();
    assert!(!json::decode_search_request(&node.requests.lock().last().unwrap().1).unwrap().allow_partial);
}

#[tokio::test]
async fn session_resolves_again_while_that_changes_its_tokens() {
    let tokens = [create_result(0, 5).token, create_result(1, 5).token];
    let resolution = (StatusCode::OK, json::encode(&json::TokenListJson::new(&tokens[1..])));
    let refusal = create_failure(ErrorCode::InvalidToken);
    let node = start_mock_node(vec![refusal.clone(), resolution.clone(), refusal.clone(), resolution, refusal]).await;
    let session = open_collection(&[&node], Duration::ZERO).start_session();
    session.add_tokens(tokens);
    assert_eq!(session.search(SearchRequest::default()).await.unwrap_err().get_code(), Some(ErrorCode::InvalidToken));
    assert_eq!(node.requests.lock().len(), 5);
}

#[tokio::test]
async fn session_resolves_16_times_while_its_unchanged_token_is_foreign() {
    let token = create_result(0, 5).token;
    let resolution = (StatusCode::OK, json::encode(&json::TokenListJson::new(&[token])));
    let body = r#"{"error": {"code": "invalid_token", "reason": "other_collection", "message": ""}}"#.to_owned();
    let responses = [(StatusCode::BAD_REQUEST, body.into_bytes()), resolution];
    let node = start_mock_node(responses.into_iter().cycle().take(40).collect()).await;
    let session = open_collection(&[&node], Duration::ZERO).start_session();
    session.add_tokens([token]);
    assert_eq!(session.search(SearchRequest::default()).await.unwrap_err().get_code(), Some(ErrorCode::InvalidToken));
    assert_eq!(node.requests.lock().len(), 33);
}

#[tokio::test]
async fn tokens_beyond_the_limit_of_one_request_are_resolved_in_batches() {
    let resolved = vec![create_result(0, 5).token];
    let node = start_mock_node(vec![(StatusCode::OK, json::encode(&json::TokenListJson::new(&resolved)))]).await;
    let tokens = Vec::from_iter((2..9000).map(|collection| Token {
        issuer: collection,
        shard: 0,
        split_id: Default::default(),
        index: 1,
    }));
    assert_eq!(open_collection(&[&node], LONG_TIMEOUT).resolve_tokens(&tokens).await, Ok(resolved.clone()));
    let requests = node.requests.lock();
    let sent_tokens = requests.iter().flat_map(|(_, body)| json::decode_tokens(body).unwrap());
    assert!(sent_tokens.filter(|token| !resolved.contains(token)).eq(tokens));
}

#[tokio::test]
async fn transient_failure_of_a_token_resolution_is_returned() {
    let node = start_mock_node([ErrorCode::InvalidToken, ErrorCode::NoQuorum].map(create_failure).to_vec()).await;
    let session = open_collection(&[&node], Duration::ZERO).start_session();
    session.add_tokens([create_result(0, 5).token]);
    assert_eq!(session.search(SearchRequest::default()).await.unwrap_err().get_code(), Some(ErrorCode::NoQuorum));
}
