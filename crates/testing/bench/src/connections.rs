//! Reusable HTTP/1.1 connections to one node.
//!
//! The task of a request also drives its connection. A general client gives each connection a task of its own, and the
//! two hand-offs per request would make the driver the limit of a fast cluster.

use std::pin::pin;
use std::task::{Context, Waker};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::FutureExt;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper::{Request, StatusCode, Uri};
use parking_lot::Mutex;
use raftsearch_client::Connector;
use tower_service::Service;

struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    io: http1::Connection<<Connector as Service<Uri>>::Response, Full<Bytes>>,
}

impl Connection {
    /// Returns whether the connection accepts a request. The node may have closed it while it was idle.
    fn is_usable(&mut self) -> bool {
        self.io.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending() && self.sender.is_ready()
    }
}

pub(crate) struct ConnectionPool {
    connector: Connector,
    origin: Uri,
    /// The most recently used connection is last. Callers bound the requests in flight, and thereby this list.
    #[expect(clippy::vec_box, reason = "a connection is large, and moves in and out for each request")]
    idle: Mutex<Vec<Box<Connection>>>,
}

impl ConnectionPool {
    pub fn new(connector: Connector, origin: Uri) -> Self {
        Self { connector, origin, idle: Mutex::default() }
    }

    /// Sends `request` and reads the whole response. Dropping the future closes the connection.
    pub async fn exchange(&self, request: Request<Full<Bytes>>) -> Result<(StatusCode, Bytes)> {
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => Box::pin(self.open_connection()).await?,
        };
        let response = connection.sender.send_request(request);
        let mut response = pin!(async {
            let response = response.await?;
            Ok((response.status(), response.into_body().collect().await?.to_bytes()))
        });
        tokio::select! {
            biased;
            result = &mut connection.io => {
                // The last response of a connection may be complete, but not yet taken.
                drop(connection);
                response.await.map_err(|error| result.err().map_or(error, Into::into))
            }
            result = &mut response => result.inspect(|_| self.idle.lock().push(connection)),
        }
    }

    fn take_idle_connection(&self) -> Option<Box<Connection>> {
        std::iter::from_fn(|| self.idle.lock().pop())
            .find_map(|mut connection| connection.is_usable().then_some(connection))
    }

    async fn open_connection(&self) -> Result<Box<Connection>> {
        let stream = self.connector.clone().call(self.origin.clone()).await.map_err(|error| anyhow!(error))?;
        let (sender, io) = http1::handshake(stream).await?;
        Ok(Box::new(Connection { sender, io }))
    }
}
