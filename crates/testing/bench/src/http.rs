//! HTTP connections to the nodes, and the choice of a node as a load balancer would make it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue};
use hyper::http::uri::{Authority, Scheme};
use hyper::{Method, StatusCode, Uri};
use parking_lot::RwLock;
use raftsearch_client::create_connector;
use raftsearch_model::json::{self, ErrorResponseJson};
use raftsearch_model::{Error, ErrorCode};
use tokio::sync::Semaphore;

use crate::connections::ConnectionPool;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Who sends a request. Each sender has its own connection limit, so none waits in the driver for another.
#[derive(Clone, Copy)]
pub(crate) enum Sender {
    Agent,
    FloodingTenant,
    Operator,
}

pub(crate) struct Request {
    pub sender: Sender,
    pub method: Method,
    pub path: String,
    pub body: Bytes,
    pub idempotency_key: Option<String>,
    pub timeout: Duration,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>, timeout: Duration) -> Self {
        Self { sender: Sender::Operator, method, path: path.into(), body: Bytes::new(), idempotency_key: None, timeout }
    }
}

/// Why a request got no 200 response.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("{0}")]
    Api(Error),
    #[error("{0}")]
    Connection(String),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("all --connections were in use for {0:?}")]
    NotSent(Duration),
    #[error("{0}")]
    MalformedResponse(String),
}

impl Failure {
    pub fn get_code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }

    /// Returns the name under which reports count the failure.
    pub fn get_name(&self) -> String {
        match self {
            Self::Api(error) => serde_json::json!(error.code).as_str().unwrap_or_default().to_owned(),
            Self::Connection(_) => "connection_error".to_owned(),
            Self::Timeout(_) => "client_timeout".to_owned(),
            Self::NotSent(_) => "not_sent".to_owned(),
            Self::MalformedResponse(_) => "malformed_response".to_owned(),
        }
    }

    /// Returns whether a write that failed in this way may still be applied.
    pub fn is_outcome_unknown(&self) -> bool {
        !matches!(self, Self::NotSent(_)) && self.get_code().is_none_or(|code| code == ErrorCode::OutcomeUnknown)
    }
}

/// One node's HTTP endpoint.
pub(crate) struct Endpoint {
    pub authority: Authority,
    host: HeaderValue,
    pool: ConnectionPool,
    authorization: Option<HeaderValue>,
    /// The free connections of each [`Sender`].
    connections: [Semaphore; 3],
    /// False from a connection error or a timeout until `/ready` succeeds.
    is_healthy: AtomicBool,
    /// True while an event keeps clients away from the node.
    is_excluded: AtomicBool,
}

impl Endpoint {
    /// Sends `request` and returns the body of a 200 response.
    pub async fn send(&self, request: &Request) -> Result<Bytes, Failure> {
        // A request that is sent gets its whole timeout. Otherwise, in an overload, every request would be cancelled
        // just after it got a connection, and the driver would waste the cluster's work.
        let connection = tokio::time::timeout(request.timeout, self.connections[request.sender as usize].acquire());
        let _permit = connection.await.map_err(|_| Failure::NotSent(request.timeout))?;
        let response = tokio::time::timeout(request.timeout, self.exchange(request)).await;
        let (status, body) = response
            .map_err(|_| Failure::Timeout(request.timeout))
            .and_then(|response| {
                response.map_err(|error| Failure::Connection(format!("{}: {error:#}", self.authority)))
            })
            .inspect_err(|_| self.is_healthy.store(false, Relaxed))?;
        if status == StatusCode::OK {
            return Ok(body);
        }
        Err(match json::decode::<ErrorResponseJson>(&body) {
            Ok(error) => Failure::Api(error.into()),
            Err(_) => Failure::MalformedResponse(format!("{status}: {:.200}", String::from_utf8_lossy(&body))),
        })
    }

    async fn exchange(&self, request: &Request) -> Result<(StatusCode, Bytes)> {
        let mut builder = hyper::Request::builder().method(&request.method).uri(&request.path).header(HOST, &self.host);
        builder = builder.header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("idempotency-key", key);
        }
        if let Some(authorization) = &self.authorization {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        if request.method == Method::DELETE {
            builder = builder.header("raftsearch-resource", raftsearch_model::get_resource_kind(&request.path));
        }
        self.pool.exchange(builder.body(Full::new(request.body.clone()))?).await
    }

    /// Keeps requests away from the node, or lets them return once it is ready.
    pub fn set_excluded(&self, is_excluded: bool) {
        self.is_healthy.store(false, Relaxed);
        self.is_excluded.store(is_excluded, Relaxed);
    }

    fn is_available(&self) -> bool {
        self.is_healthy.load(Relaxed) && !self.is_excluded.load(Relaxed)
    }

    async fn probe_while_unhealthy(self: Arc<Self>) {
        let request = Request::new(Method::GET, "/ready", PROBE_TIMEOUT);
        loop {
            if !self.is_healthy.load(Relaxed) && self.send(&request).await.is_ok() {
                self.is_healthy.store(true, Relaxed);
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }
}

/// The endpoints of all nodes, in the order in which they were added.
pub(crate) struct Endpoints {
    endpoints: RwLock<Vec<Arc<Endpoint>>>,
    turn: AtomicUsize,
    authorization: Option<HeaderValue>,
    ca_file: Option<PathBuf>,
    connection_limit: usize,
}

impl Endpoints {
    pub fn new(api_key: Option<&str>, ca_file: Option<PathBuf>, connection_limit: usize) -> Result<Self> {
        let authorization = api_key.map(|key| HeaderValue::try_from(format!("Bearer {key}"))).transpose();
        let authorization = authorization.context("--api-key has characters that a header cannot hold")?;
        Ok(Self { endpoints: RwLock::default(), turn: AtomicUsize::new(0), authorization, ca_file, connection_limit })
    }

    /// Adds the node at `url`, which gets requests once it is ready. Needs a runtime.
    pub fn add(&self, url: &str) -> Result<()> {
        let (scheme, authority) = match url.strip_prefix("https://") {
            Some(authority) => (Scheme::HTTPS, authority),
            None => (Scheme::HTTP, url.strip_prefix("http://").unwrap_or(url)),
        };
        let authority: Authority = (authority.trim_end_matches('/').parse())
            .with_context(|| format!("--urls has \"{url}\", which is not http[s]://HOST:PORT"))?;
        let connector = create_connector(scheme == Scheme::HTTPS, self.ca_file.as_deref(), None)?;
        let origin = Uri::builder().scheme(scheme).authority(authority.clone()).path_and_query("/").build()?;
        let endpoint = Arc::new(Endpoint {
            host: authority.as_str().parse()?,
            pool: ConnectionPool::new(connector, origin),
            authority,
            authorization: self.authorization.clone(),
            connections: std::array::from_fn(|_| Semaphore::new(self.connection_limit)),
            is_healthy: AtomicBool::new(false),
            is_excluded: AtomicBool::new(false),
        });
        tokio::spawn(endpoint.clone().probe_while_unhealthy());
        self.endpoints.write().push(endpoint);
        Ok(())
    }

    pub fn list(&self) -> Vec<Arc<Endpoint>> {
        self.endpoints.read().clone()
    }

    /// Returns the available nodes in turn. It returns `avoided`, and then an unavailable node, only if it must.
    pub fn choose(&self, avoided: Option<&Arc<Endpoint>>) -> Arc<Endpoint> {
        let endpoints = self.endpoints.read();
        let turn = self.turn.fetch_add(1, Relaxed);
        let choose_among = |is_eligible: &dyn Fn(&Arc<Endpoint>) -> bool| {
            let mut eligible = endpoints.iter().filter(|endpoint| is_eligible(endpoint));
            eligible.nth(turn % eligible.clone().count().max(1))
        };
        choose_among(&|endpoint| {
            endpoint.is_available() && avoided.is_none_or(|avoided| !Arc::ptr_eq(avoided, endpoint))
        })
        .or_else(|| choose_among(&|endpoint| endpoint.is_available()))
        .or_else(|| choose_among(&|endpoint| !endpoint.is_excluded.load(Relaxed)))
        .unwrap_or(&endpoints[turn % endpoints.len()])
        .clone()
    }

    /// Sends a request that is safe to repeat. After a connection error it tries two more nodes.
    pub async fn send_with_failover(
        &self,
        request: &Request,
        avoided: Option<&Arc<Endpoint>>,
    ) -> Result<Bytes, Failure> {
        let mut endpoint = self.choose(avoided);
        for _ in 0..2 {
            match endpoint.send(request).await {
                Err(Failure::Connection(_)) => endpoint = self.choose(Some(&endpoint)),
                result => return result,
            }
        }
        endpoint.send(request).await
    }
}
