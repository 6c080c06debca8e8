//! Single HTTP attempts, and the choice of the node that gets the next one.

use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::http::response::Parts;
use hyper::{Method, StatusCode, Uri};
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use raftsearch_model::json::{self, ErrorResponseJson};
use raftsearch_model::{
    CLIENT_VERSION_HEADER, Error, ErrorCode, FormatVersion, Token, VectorEncoding, get_resource_kind,
};

use crate::connector::{Connector, create_connector};
use crate::path::check_target;
use crate::{ClientError, ClientOptions, Result};

/// How long a node that failed to respond is skipped while another node is available.
const NODE_COOLDOWN: Duration = Duration::from_secs(5);
/// Added to a request's own timeout, for the transfer of the request and the response.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// The slowest upload rate that an attempt's timeout allows for.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

/// A request that any node can answer.
pub(crate) struct Request {
    pub method: Method,
    /// The percent-encoded path and query.
    pub target: String,
    pub body: Bytes,
    pub idempotency_key: Option<String>,
    /// A token that the collection must have issued.
    pub pin: Option<Token>,
    /// How long the node may work on the request.
    pub timeout: Duration,
}

impl Request {
    pub fn new(method: Method, target: String, body: impl Into<Bytes>, timeout: Duration) -> Self {
        Self { method, target, body: body.into(), idempotency_key: None, pin: None, timeout }
    }
}

/// A failed attempt.
pub(crate) struct Failure {
    pub error: ClientError,
    /// The least delay before a retry. It is [`Duration::MAX`] if only another node can help.
    pub retry_after: Duration,
    /// Whether a proxy refused the request, so that it reached no node.
    pub is_from_proxy: bool,
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self { error, retry_after: Duration::ZERO, is_from_proxy: false }
    }
}

struct Endpoint {
    url: String,
    failed_at: Mutex<Option<Instant>>,
}

/// The connections to a cluster's nodes.
pub(crate) struct Transport {
    http: HttpClient<Connector, Full<Bytes>>,
    authorization: Option<HeaderValue>,
    endpoints: Vec<Endpoint>,
    next_endpoint: AtomicUsize,
    /// That of the last successful response, or 0.
    cluster_version: AtomicU8,
    pub options: ClientOptions,
}

impl Transport {
    pub fn new(urls: impl Iterator<Item = impl AsRef<str>>, options: ClientOptions) -> Result<Self> {
        let endpoints = urls
            .map(|url| Ok(Endpoint { url: normalize_url(url.as_ref())?, failed_at: Mutex::new(None) }))
            .collect::<Result<Vec<_>>>()?;
        if endpoints.is_empty() {
            return Err(ClientError::InvalidArgument("`urls` is empty, but it must name a node".to_owned()));
        }
        let uses_tls = endpoints.iter().any(|endpoint| endpoint.url.starts_with("https:"));
        let connector = create_connector(uses_tls, options.ca_file.as_deref(), Some(options.connect_timeout))?;
        let authorization = options.api_key.as_deref().map(format_authorization).transpose()?;
        let http = HttpClient::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector);
        Ok(Self {
            http,
            authorization,
            endpoints,
            next_endpoint: AtomicUsize::new(0),
            cluster_version: 0.into(),
            options,
        })
    }

    /// Returns a transport without retries for each node, on the same connections.
    pub fn split_by_node(&self) -> impl Iterator<Item = Self> {
        self.endpoints.iter().map(|endpoint| Self {
            http: self.http.clone(),
            authorization: self.authorization.clone(),
            endpoints: vec![Endpoint { url: endpoint.url.clone(), failed_at: Mutex::new(None) }],
            next_endpoint: AtomicUsize::new(0),
            cluster_version: self.cluster_version.load(Ordering::Relaxed).into(),
            options: ClientOptions { retry_timeout: Duration::ZERO, ..self.options.clone() },
        })
    }

    /// Returns whether the last successful response has shown a cluster version of at least `version`.
    pub fn has_seen_version(&self, version: FormatVersion) -> bool {
        self.cluster_version.load(Ordering::Relaxed) >= version.into()
    }

    pub fn get_vector_encoding(&self) -> VectorEncoding {
        if self.has_seen_version(FormatVersion::V4) { VectorEncoding::TypedBase64 } else { VectorEncoding::Array }
    }

    pub fn get_node_count(&self) -> usize {
        self.endpoints.len()
    }

    /// Sends `request` once, to the next node in turn, and decodes a successful response with `decode_body`.
    pub async fn send<T>(&self, request: &Request, decode_body: DecodeBody<T>) -> Result<T, Failure> {
        self.send_and_inspect(request, decode_body, |_| {}).await
    }

    /// Like [`Transport::send`], and passes the head of any response to `inspect_head`.
    pub async fn send_and_inspect<T>(
        &self,
        request: &Request,
        decode_body: DecodeBody<T>,
        inspect_head: impl FnOnce(&Parts),
    ) -> Result<T, Failure> {
        check_target(&request.target)?;
        let endpoint = self.select_endpoint();
        let result = self.send_to(&endpoint.url, request, decode_body, inspect_head).await;
        let has_failed =
            matches!(result, Err(Failure { error: ClientError::Connection { .. } | ClientError::Response { .. }, .. }));
        *endpoint.failed_at.lock() = has_failed.then(Instant::now);
        result
    }

    /// Returns the next node that has not failed lately, or else the one that failed longest ago.
    fn select_endpoint(&self) -> &Endpoint {
        let count = self.endpoints.len();
        let start = self.next_endpoint.fetch_add(1, Ordering::Relaxed);
        (0..count)
            .map(|step| &self.endpoints[start.wrapping_add(step) % count])
            .min_by_key(|endpoint| endpoint.failed_at.lock().filter(|time| time.elapsed() < NODE_COOLDOWN))
            .expect("there is at least one endpoint")
    }

    async fn send_to<T>(
        &self,
        url: &str,
        request: &Request,
        decode_body: DecodeBody<T>,
        inspect_head: impl FnOnce(&Parts),
    ) -> Result<T, Failure> {
        let upload_time = Duration::from_secs(request.body.len() as u64 / MIN_BYTES_PER_SECOND);
        let timeout = request.timeout + self.options.connect_timeout + upload_time + TRANSFER_TIMEOUT;
        let describe = |reason| ClientError::Response { url: url.to_owned(), reason };
        let (head, body) = tokio::time::timeout(timeout, self.exchange(url, request))
            .await
            .map_err(|_| describe(format!("timed out after {timeout:?}")))??;
        inspect_head(&head);
        let Parts { status, headers, .. } = head;
        if status.is_success() {
            let version =
                headers.get(VectorEncoding::CLUSTER_VERSION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
            self.cluster_version.store(version.unwrap_or(0), Ordering::Relaxed);
            return decode_body(&body).map_err(|error| describe(error.message).into());
        }
        let retry_after = headers.get(RETRY_AFTER).and_then(parse_retry_after).unwrap_or_default();
        let reason = format!("status {status} with the body {:?}", format!("{:.200}", String::from_utf8_lossy(&body)));
        let (error, is_from_proxy) = match (json::decode::<ErrorResponseJson>(&body), classify_proxy_status(status)) {
            (Ok(error), _) => (ClientError::Api(error.into()), false),
            (Err(_), Some(code)) => (ClientError::Api(Error::new(code, format!("{url} gave {reason}"))), true),
            (Err(_), None) => (describe(reason), false),
        };
        Err(Failure { error, retry_after, is_from_proxy })
    }

    async fn exchange(&self, url: &str, request: &Request) -> Result<(Parts, Bytes), Failure> {
        let mut builder = hyper::Request::builder()
            .method(&request.method)
            .uri(format!("{url}{}", request.target))
            .header(CONTENT_TYPE, "application/json")
            .header(CLIENT_VERSION_HEADER, u16::from(u8::from(FormatVersion::LATEST)));
        if let Some(authorization) = &self.authorization {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("idempotency-key", key);
        }
        if let Some(token) = request.pin {
            builder = builder.header("raftsearch-pin", token.to_string());
        }
        if request.method == Method::DELETE {
            builder = builder.header("raftsearch-resource", get_resource_kind(&request.target));
        }
        let http_request = builder.body(Full::new(request.body.clone())).map_err(|error| {
            ClientError::InvalidArgument(format!("cannot build the request for {:.200}: {error}", request.target))
        })?;
        let response = self.http.request(http_request).await.map_err(|error| {
            let (url, reason) = (url.to_owned(), describe_root_cause(&error));
            if error.is_connect() {
                let retry_after = if is_certificate_error(&error) { Duration::MAX } else { Duration::ZERO };
                Failure { retry_after, ..ClientError::Connection { url, reason }.into() }
            } else {
                ClientError::Response { url, reason }.into()
            }
        })?;
        let (parts, body) = response.into_parts();
        match body.collect().await {
            Ok(body) => Ok((parts, body.to_bytes())),
            Err(error) => {
                Err(ClientError::Response { url: url.to_owned(), reason: describe_root_cause(&error) }.into())
            }
        }
    }
}

/// Returns the code of a status that a node did not send, or `None` if the request may have reached a node.
fn classify_proxy_status(status: StatusCode) -> Option<ErrorCode> {
    match status {
        StatusCode::UNAUTHORIZED => Some(ErrorCode::Unauthenticated),
        StatusCode::FORBIDDEN => Some(ErrorCode::Forbidden),
        StatusCode::PAYLOAD_TOO_LARGE => Some(ErrorCode::TooLarge),
        StatusCode::TOO_MANY_REQUESTS => Some(ErrorCode::Overloaded),
        StatusCode::REQUEST_TIMEOUT => None,
        _ => (status.is_redirection() || status.is_client_error()).then_some(ErrorCode::InvalidRequest),
    }
}

fn parse_retry_after(header: &HeaderValue) -> Option<Duration> {
    let text = header.to_str().ok()?;
    let parse_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(parse_date)
}

fn is_certificate_error(error: &(dyn std::error::Error + 'static)) -> bool {
    // The `source` of an I/O error skips the error that it wraps.
    match error.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref) {
        Some(inner) => is_certificate_error(inner),
        None => {
            matches!(error.downcast_ref(), Some(rustls::Error::InvalidCertificate(_)))
                || error.source().is_some_and(is_certificate_error)
        }
    }
}

/// Decodes the body of a successful response.
pub(crate) type DecodeBody<T> = fn(&[u8]) -> raftsearch_model::Result<T>;

/// Adds the default scheme to a bare `host:port` and removes a trailing slash.
fn normalize_url(url: &str) -> Result<String> {
    let scheme = if url.contains("://") { "" } else { "http://" };
    let normalized = format!("{scheme}{}", url.trim_end_matches('/'));
    match normalized.parse::<Uri>() {
        Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) => Ok(normalized),
        _ => Err(ClientError::InvalidArgument(format!("the URL {url:?} must have the form http[s]://host:port"))),
    }
}

fn format_authorization(api_key: &str) -> Result<HeaderValue> {
    let mut value = HeaderValue::try_from(format!("Bearer {}", api_key.trim()))
        .map_err(|_| ClientError::InvalidArgument("`api_key` has a character that a header cannot hold".to_owned()))?;
    value.set_sensitive(true);
    Ok(value)
}

fn describe_root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
