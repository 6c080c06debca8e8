//! Accepts connections and serves HTTP/1.1 on them, over TLS if the node has credentials.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::HttpBody;
use axum::extract::Query;
use axum::http::header::{CACHE_CONTROL, CONNECTION, CONTENT_ENCODING, EXPECT};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use raftsearch_model::limits::check_limit;
use raftsearch_model::{Error, ErrorCode};
use raftsearch_node::{Node, RequestProgress};
use raftsearch_runtime::system::is_reserved_descriptor;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::authentication::{Encrypted, needs_key_lookup};
use crate::body::{
    BODY_COPY_COUNT, BodyPool, SMALL_BODY_BYTES, TimeoutField, create_overload_error, peek_encoded_timeout,
};
use crate::config::{Security, ServerConfig};
use crate::connection_memory::{ConnectionMemory, MAX_BUFFER_BYTES};
use crate::deadline::{ConnectionDeadline, ObservedStream};
use crate::delivery::LargeBody;
use crate::idle_connections::IdleConnections;
use crate::monitoring::{MetricsRecorder, RequestMetrics};
use crate::refusals::RefusalPacer;
use crate::request_log::{REQUEST_ID, RequestLog};
use crate::response::ApiError;
use crate::routes::{PlainWrite, create_router, match_plain_search, serve_plain_search};
use crate::state::ServerState;
use crate::suspension::{SuspensionDetector, TICK_INTERVAL};

/// The read buffer of a connection past the limit, which is the least that hyper accepts.
const EXCESS_BUFFER_BYTES: usize = 8 << 10;
/// How often, and at what interval, a connection past the limit checks whether an idle one has closed.
const ADMISSION_RETRY_COUNT: usize = 50;
const ADMISSION_RETRY_DELAY: Duration = Duration::from_millis(5);
/// The routes that a connection past the limit may use, so that no supervisor takes a busy node for a failed one.
const PROBE_PATHS: [&str; 3] = ["/health", "/ready", "/metrics"];
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;
/// The pause after a failed `accept`, which usually means that the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// This many connections may use the descriptors that are reserved for files, so that clients can still delete data.
pub(crate) const MIN_CONNECTION_COUNT: usize = 8;
/// How long requests in progress may take once the server stops.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long unread request bytes are discarded before a connection is closed.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request whose API key needs a lookup waits for its body, whose `timeout_ms` limits that lookup.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(50);
/// The header of a response that may contain a refusal. A client that finds its own address there has sent the request
/// itself, so no proxy has sent it to another node before.
const CLIENT_ADDRESS: HeaderName = HeaderName::from_static("raftsearch-client-address");
const CLUSTER_VERSION: HeaderName = HeaderName::from_static(raftsearch_model::VectorEncoding::CLUSTER_VERSION_HEADER);

/// Serves the routes of `node` until `stop` resolves, then lets the requests in progress finish and returns the
/// output of `stop`.
pub async fn serve<T>(
    listener: TcpListener,
    config: ServerConfig,
    node: Node,
    recorder: MetricsRecorder,
    stop: impl Future<Output = T>,
) -> T {
    // A connection holds its descriptor before its task has run.
    let max_open_count = config.max_connections + config.max_excess_connections;
    let descriptors = Arc::new(Semaphore::new(max_open_count));
    let bodies = BodyPool::new(node.get_runtime().clone());
    let suspension = SuspensionDetector::new(node.clone(), config.client_timeout);
    let refusals = RefusalPacer::new(node.get_runtime().clone());
    let state = Arc::new(ServerState {
        config,
        node,
        recorder,
        stage_metrics: crate::monitoring::StageMetrics::new(),
        bodies,
        refusals,
        suspension,
    });
    let server = Arc::new(HttpServer {
        router: create_router(state.clone()),
        connections: Semaphore::new(state.config.max_connections),
        excess_connections: Semaphore::new(state.config.max_excess_connections),
        idle_connections: IdleConnections::default(),
        stop_sender: watch::Sender::new(false),
        metrics: RequestMetrics::new(),
        log: RequestLog::new(),
        state,
    });
    let mut stop = pin!(stop);
    let output = loop {
        let accepted = tokio::select! {
            biased;
            output = &mut stop => break output,
            accepted = timeout(TICK_INTERVAL, listener.accept()) => accepted,
        };
        let accept_time_ms = server.state.suspension.record_tick();
        let Ok(accepted) = accepted else { continue };
        match accepted.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                let Ok(permit) = descriptors.clone().try_acquire_owned() else { continue };
                let open_count = max_open_count - descriptors.available_permits();
                if open_count > MIN_CONNECTION_COUNT && is_reserved_descriptor(&stream) {
                    continue;
                }
                server
                    .state
                    .node
                    .get_runtime()
                    .spawn(server.clone().serve_until_suspended(stream, accept_time_ms).map(|()| drop(permit)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    };
    drop(listener);
    server.stop_sender.send_replace(true);
    if timeout(SHUTDOWN_TIMEOUT, server.stop_sender.closed()).await.is_err() {
        tracing::warn!("HTTP requests are still in progress {SHUTDOWN_TIMEOUT:?} after the stop");
    }
    output
}

struct HttpServer {
    state: Arc<ServerState>,
    router: Router,
    connections: Semaphore,
    excess_connections: Semaphore,
    idle_connections: IdleConnections,
    /// Each connection holds a receiver while it may have a request in progress.
    stop_sender: watch::Sender<bool>,
    metrics: RequestMetrics,
    log: RequestLog,
}

/// What a request needs to know of its connection.
struct ConnectionState<'a> {
    is_encrypted: bool,
    /// The value of [`CLIENT_ADDRESS`].
    client_address: HeaderValue,
    /// It is an error for a connection past a limit, and answers all of its requests but probes.
    memory: Result<ConnectionMemory<'a>, Error>,
    deadline: Arc<ConnectionDeadline>,
    has_unread_body: Arc<AtomicBool>,
}

/// A request body that records in `is_unread` whether it has bytes left.
struct ObservedBody {
    body: Incoming,
    /// What was read ahead of the route.
    prefetched_bytes: Vec<u8>,
    prefetch_error: Option<hyper::Error>,
    is_unread: Arc<AtomicBool>,
}

impl ObservedBody {
    fn new(body: Incoming, is_unread: Arc<AtomicBool>) -> Self {
        is_unread.store(!body.is_end_stream(), Ordering::Relaxed);
        Self { body, prefetched_bytes: Vec::new(), prefetch_error: None, is_unread }
    }

    /// Reads a body for which the connection has reserved memory already.
    async fn prefetch_small_body(&mut self) {
        const MAX_BYTES: u64 = (SMALL_BODY_BYTES * BODY_COPY_COUNT) as u64;
        while !self.body.is_end_stream()
            && self.body.size_hint().lower().saturating_add(self.prefetched_bytes.len() as u64) <= MAX_BYTES
            && let Some(frame) = self.body.frame().await
        {
            match frame {
                Ok(frame) => self.prefetched_bytes.extend_from_slice(&frame.into_data().unwrap_or_default()),
                Err(error) => return self.prefetch_error = Some(error),
            }
        }
    }
}

impl HttpBody for ObservedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = match self.prefetch_error.take() {
            Some(error) => Some(Err(error)),
            None if self.prefetched_bytes.is_empty() => ready!(Pin::new(&mut self.body).poll_frame(context)),
            None => Some(Ok(Frame::data(std::mem::take(&mut self.prefetched_bytes).into()))),
        };
        self.is_unread.store(frame.is_some() && !self.body.is_end_stream(), Ordering::Relaxed);
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.prefetched_bytes.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl HttpServer {
    async fn serve_until_suspended(self: Arc<Self>, stream: std::net::TcpStream, accept_time_ms: u64) {
        let mut connection = pin!(self.serve_connection(stream));
        let is_stale = || self.state.suspension.is_stale(accept_time_ms);
        poll_fn(|context| if is_stale() { Poll::Ready(()) } else { connection.as_mut().poll(context) }).await;
    }

    fn try_admit_connection(&self) -> Result<(SemaphorePermit<'_>, ConnectionMemory<'_>), Error> {
        let permit = self.connections.try_acquire().map_err(|_| {
            let message = format!("the node has {} connections, which is its limit", self.state.config.max_connections);
            Error::new(ErrorCode::Overloaded, message)
        })?;
        Ok((permit, ConnectionMemory::try_new(&self.state.node.get_runtime().memory).map_err(create_overload_error)?))
    }

    async fn serve_connection(&self, stream: std::net::TcpStream) {
        let client_timeout = self.state.config.client_timeout;
        let mut admission = self.try_admit_connection();
        for _ in 0..ADMISSION_RETRY_COUNT {
            if admission.is_ok() || !self.idle_connections.close_oldest_connections() {
                break;
            }
            tokio::time::sleep(ADMISSION_RETRY_DELAY).await;
            admission = self.try_admit_connection();
        }
        let (_permit, memory) = match admission {
            Ok((permit, memory)) => (Some(permit), Ok(memory)),
            Err(error) => (None, Err(error)),
        };
        let result = if memory.is_ok() {
            self.serve_stream(stream, memory).await
        } else if let Ok(_permit) = self.excess_connections.try_acquire() {
            timeout(client_timeout, self.serve_stream(stream, memory)).await.unwrap_or(Ok(()))
        } else {
            Err(io::Error::other("there are too many connections"))
        };
        if let Err(error) = result {
            tracing::debug!(%error, "an HTTP connection failed");
        }
    }

    async fn serve_stream(
        &self,
        stream: std::net::TcpStream,
        memory: Result<ConnectionMemory<'_>, Error>,
    ) -> io::Result<()> {
        let stream = &mut TcpStream::from_std(stream)?;
        stream.set_nodelay(true)?;
        let ServerConfig { security, client_timeout, .. } = &self.state.config;
        let mut connection = ConnectionState {
            is_encrypted: false,
            client_address: format_client_address(stream.peer_addr()?).try_into().map_err(io::Error::other)?,
            memory,
            deadline: ConnectionDeadline::new(*client_timeout).into(),
            has_unread_body: Arc::default(),
        };
        // The same port serves health probes without TLS, and tells other plain clients what is wrong.
        if let Security::Credentials { tls, .. } = security
            && timeout(*client_timeout, peek_byte(stream)).await?? == TLS_HANDSHAKE_RECORD
        {
            let mut tls_stream =
                timeout(*client_timeout, TlsAcceptor::from(tls.clone()).accept(&mut *stream)).await??;
            connection.is_encrypted = true;
            self.serve_requests(&mut tls_stream, connection).await?;
        } else {
            self.serve_requests(stream, connection).await?;
        }
        timeout(LINGER_TIMEOUT, discard_input(stream)).await?
    }

    async fn serve_requests(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        state: ConnectionState<'_>,
    ) -> io::Result<()> {
        let mut stop = self.stop_sender.subscribe();
        let memory = state.memory.as_ref().ok();
        let _registration = memory.map(|_| self.idle_connections.register_connection(&state.deadline));
        let buffer_bytes = if memory.is_some() { MAX_BUFFER_BYTES } else { EXCESS_BUFFER_BYTES };
        let stream = TokioIo::new(ObservedStream { stream, deadline: &state.deadline, memory });
        let service = service_fn(|request| self.handle_request(request, &state));
        let mut connection = pin!(http1::Builder::new().max_buf_size(buffer_bytes).serve_connection(stream, service));
        // This polls its future only when that was woken, and not for each of the connection's own events.
        let mut interruption = FuturesUnordered::from_iter([async {
            tokio::select! {
                biased;
                () = state.deadline.wait_until_expired() => Err(io::ErrorKind::TimedOut),
                _ = stop.wait_for(|is_stopping| *is_stopping) => Ok(()),
            }
        }]);
        tokio::select! {
            biased;
            result = &mut connection => return result.map_err(io::Error::other),
            Some(result) = interruption.next() => result?,
        }
        connection.as_mut().graceful_shutdown();
        connection.await.map_err(io::Error::other)
    }

    async fn handle_request(
        &self,
        mut request: Request<Incoming>,
        connection: &ConnectionState<'_>,
    ) -> Result<Response, Infallible> {
        let start = Instant::now();
        connection.deadline.begin_request();
        let (ids, method, uri) =
            (self.log.assign_ids(request.headers()), request.method().clone(), request.uri().clone());
        if connection.is_encrypted {
            request.extensions_mut().insert(Encrypted);
        }
        let request = request.map(|body| ObservedBody::new(body, connection.has_unread_body.clone()));
        let reservation = match &connection.memory {
            Ok(memory) => memory.begin_request(request.body().size_hint().exact()).map_err(create_overload_error),
            Err(_) if method == Method::GET && PROBE_PATHS.contains(&uri.path()) => Ok(()),
            Err(error) => Err(error.clone()),
        };
        let mut response = if let Err(error) = reservation {
            ApiError::with_unread_body(error).into_response()
        } else if let Err(error) = check_header_size(&request) {
            (StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, ApiError::with_unread_body(error)).into_response()
        } else {
            let (runtime, response) =
                (self.state.node.get_runtime(), pin!(self.route_request(request, &uri, connection)));
            RequestProgress::run_request(runtime.now(), runtime.run_in_cost_scope(response)).await?
        };
        let elapsed = start.elapsed();
        self.metrics.select_operation(&method, uri.path()).record(response.status(), elapsed);
        self.log.record(&ids, &method, &uri, &response, elapsed);
        response.headers_mut().insert(REQUEST_ID, ids.request_id);
        // A cache in a proxy would answer with replaced and deleted documents.
        response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
        if let Some(version) = self.state.node.get_cluster_version() {
            let digit = &"0123456789"[version as usize..][..1];
            response.headers_mut().insert(CLUSTER_VERSION, HeaderValue::from_static(digit));
        }
        if !response.status().is_success() || uri.path().ends_with("/bulk") {
            response.headers_mut().insert(CLIENT_ADDRESS, connection.client_address.clone());
        }
        let response_bytes = response.body().size_hint().lower() as usize;
        let lacks_memory = connection.memory.as_ref().ok().is_none_or(|memory| memory.begin_response(response_bytes));
        // hyper closes a connection whose request body is unread. Without this header the client would reuse it.
        if lacks_memory || connection.has_unread_body.load(Ordering::Relaxed) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        connection.deadline.begin_response(response_bytes);
        Ok(response)
    }

    async fn route_request(
        &self,
        mut request: Request<ObservedBody>,
        uri: &Uri,
        connection: &ConnectionState<'_>,
    ) -> Result<Response, Infallible> {
        let needs_lookup = needs_key_lookup(request.headers(), &self.state);
        // A key's lookup and a body's decompression wait before the route has parsed `timeout_ms`.
        if needs_lookup || request.headers().contains_key(CONTENT_ENCODING) {
            Query::try_from_uri(uri).map(|Query(field)| TimeoutField::apply_to_request(field)).ok();
        }
        if needs_lookup && !request.headers().contains_key(EXPECT) {
            Box::pin(timeout(PREFETCH_TIMEOUT, request.body_mut().prefetch_small_body())).await.ok();
            peek_encoded_timeout(request.headers(), &request.body().prefetched_bytes);
        }
        let mut response = if let Some(collection) = match_plain_search(request.method(), uri) {
            // The box is memory that the thread has just used, whereas the connection's has left the CPU's caches.
            Box::pin(serve_plain_search(&self.state, collection, request)).await.into_response()
        } else if let Some(write) = PlainWrite::match_request(request.method(), uri) {
            Box::pin(write.serve(&self.state, request)).await.into_response()
        } else {
            self.router.clone().call(request).await?
        };
        self.state.refusals.pace_response(response.status()).await;
        Ok(match response.extensions_mut().remove::<LargeBody>() {
            Some(body) => Box::pin(body.attach_to(response, &self.state, connection.deadline.clone())).await,
            None => response,
        })
    }
}

/// An IPv6 listener reports the address of an IPv4 client in its mapped form.
fn format_client_address(address: SocketAddr) -> String {
    SocketAddr::new(address.ip().to_canonical(), address.port()).to_string()
}

/// hyper checks the size of its buffer only between two reads.
fn check_header_size(request: &Request<ObservedBody>) -> Result<(), Error> {
    let lines = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    check_limit("the byte length of the headers", target_bytes + lines.sum::<usize>(), MAX_BUFFER_BYTES)
}

async fn peek_byte(stream: &TcpStream) -> io::Result<u8> {
    let mut byte = [0];
    stream.peek(&mut byte).await.map(|_| byte[0])
}

/// Reads until the client closes its side. Closing a socket with unread input resets the connection, and a client that
/// is still sending a refused body would then never see the error response.
async fn discard_input(stream: &mut TcpStream) -> io::Result<()> {
    stream.shutdown().await?;
    tokio::io::copy(stream, &mut tokio::io::sink()).await.map(drop)
}
