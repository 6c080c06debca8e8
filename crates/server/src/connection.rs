//! Accepts connections and serves HTTP/1.1 on them.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::response::Response;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use raftsearch_node::Node;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tower_service::Service;

use crate::body::BodyPool;
use crate::monitoring::{MetricsRecorder, RequestMetrics};
use crate::routes::create_router;
use crate::state::ServerState;

const LISTEN_BACKLOG: u32 = 4096;
/// The pause after a failed `accept`, which usually means that the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long requests in progress may take once the server stops.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long unread request bytes are discarded before a connection is closed.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

/// Starts listening on `address`. Call it in a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Serves the routes of `node` until `stop` resolves, then lets the requests in progress finish and returns the
/// output of `stop`.
pub async fn serve<T>(
    listener: TcpListener,
    node: Node,
    recorder: MetricsRecorder,
    stop: impl Future<Output = T>,
) -> T {
    let router = create_router(Arc::new(ServerState { node, recorder, bodies: BodyPool::new() }));
    let server = Arc::new(HttpServer { router, metrics: RequestMetrics::new() });
    // Each connection holds a receiver until it has no request in progress.
    let stop_sender = watch::Sender::new(());
    let mut stop = pin!(stop);
    let output = loop {
        let accepted = tokio::select! {
            biased;
            output = &mut stop => break output,
            accepted = listener.accept() => accepted,
        };
        match accepted {
            Ok((stream, _)) => drop(tokio::spawn(server.clone().serve_connection(stream, stop_sender.subscribe()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    };
    drop(listener);
    stop_sender.send_replace(());
    if tokio::time::timeout(SHUTDOWN_TIMEOUT, stop_sender.closed()).await.is_err() {
        tracing::warn!("HTTP requests are still in progress {SHUTDOWN_TIMEOUT:?} after the stop");
    }
    output
}

struct HttpServer {
    router: Router,
    metrics: RequestMetrics,
}

impl HttpServer {
    async fn serve_connection(self: Arc<Self>, mut stream: TcpStream, stop: watch::Receiver<()>) {
        // A failure means that the client is already gone, which the first read reports.
        let _ = stream.set_nodelay(true);
        if let Err(error) = self.serve_requests(&mut stream, stop).await {
            tracing::debug!(%error, "an HTTP connection failed");
        }
        // The outcome does not matter: the connection is closed in any case.
        let _ = tokio::time::timeout(LINGER_TIMEOUT, discard_input(stream)).await;
    }

    async fn serve_requests(
        self: Arc<Self>,
        stream: &mut TcpStream,
        mut stop: watch::Receiver<()>,
    ) -> hyper::Result<()> {
        let service = service_fn(move |request| self.clone().handle_request(request));
        let mut connection = pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            result = &mut connection => return result,
            _ = stop.changed() => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    }

    async fn handle_request(self: Arc<Self>, request: Request<Incoming>) -> Result<Response, Infallible> {
        let start = Instant::now();
        let metrics = self.metrics.select_operation(request.method(), request.uri().path());
        let Ok(response) = self.router.clone().call(request).await;
        metrics.record(response.status(), start.elapsed());
        Ok(response)
    }
}

/// Reads until the client closes its side. Closing a socket with unread input resets the connection, and a client that
/// is still sending a refused body would then never see the error response.
async fn discard_input(mut stream: TcpStream) -> io::Result<u64> {
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}
