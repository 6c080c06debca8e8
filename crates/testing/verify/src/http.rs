//! Single HTTP attempts. The Rust client is not used, because it retries and always sends an idempotency key.

use std::time::Duration;

use anyhow::{anyhow, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Method;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use raftsearch_model::json::{self, ErrorResponseJson};
use raftsearch_model::{CLIENT_VERSION_HEADER, Error, FormatVersion, Result};
use serde::de::DeserializeOwned;

/// How long a client waits for a call that has no timeout of its own.
const ADMINISTRATION_TIMEOUT: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    /// The path and the query.
    pub target: String,
    pub body: Bytes,
    pub idempotency_key: Option<String>,
    /// When the client closes the connection.
    pub timeout: Duration,
}

impl Request {
    pub fn new(method: Method, target: impl Into<String>, body: impl Into<Bytes>) -> Self {
        Self {
            method,
            target: target.into(),
            body: body.into(),
            idempotency_key: None,
            timeout: ADMINISTRATION_TIMEOUT,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// No connection could be opened.
    NotSent,
    /// The request may have arrived, but no complete response did.
    Lost,
    Received {
        status: u16,
        body: Bytes,
    },
}

impl Reply {
    /// Returns the decoded response, or `None` if there is none. Fails if it is not of the documented form.
    pub fn decode<T>(&self, decode_body: impl FnOnce(&[u8]) -> Result<T>) -> anyhow::Result<Option<Result<T>>> {
        let Self::Received { status, body } = self else { return Ok(None) };
        if *status == 200 {
            return Ok(Some(Ok(decode_body(body)?)));
        }
        match json::decode::<ErrorResponseJson>(body).map(Error::from) {
            Ok(error) if error.code.get_http_status() == *status => Ok(Some(Err(error))),
            _ => bail!("status {status} has the body {:.300}", String::from_utf8_lossy(body)),
        }
    }
}

/// A connection pool. Cloning is cheap.
#[derive(Clone)]
pub struct Http(Client<HttpConnector, Full<Bytes>>);

impl Http {
    pub fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        Self(Client::builder(TokioExecutor::new()).build(connector))
    }

    /// Sends `request` once to the node at `url`.
    pub async fn send(&self, url: &str, request: &Request) -> Reply {
        let mut builder = hyper::Request::builder().method(&request.method).uri(format!("{url}{}", request.target));
        builder = builder.header(CLIENT_VERSION_HEADER, u16::from(u8::from(FormatVersion::LATEST)));
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("idempotency-key", key);
        }
        if request.method == Method::DELETE {
            builder = builder.header("raftsearch-resource", raftsearch_model::get_resource_kind(&request.target));
        }
        let Ok(message) = builder.body(Full::new(request.body.clone())) else { return Reply::NotSent };
        let exchange = async {
            match self.0.request(message).await {
                Err(error) if error.is_connect() => Reply::NotSent,
                Err(_) => Reply::Lost,
                Ok(response) => {
                    let (status, body) = (response.status().as_u16(), response.into_body().collect().await);
                    body.map_or(Reply::Lost, |body| Reply::Received { status, body: body.to_bytes() })
                }
            }
        };
        tokio::time::timeout(request.timeout, exchange).await.unwrap_or(Reply::Lost)
    }

    /// Sends `request` once and decodes its JSON response. An error of the interface downcasts to [`Error`].
    pub async fn call<T: DeserializeOwned>(&self, url: &str, request: &Request) -> anyhow::Result<T> {
        let context = || format!("{} {url}{}", request.method, request.target);
        let result = self.send(url, request).await.decode(|body| json::decode(body));
        let result = result.and_then(|result| Ok(result.ok_or_else(|| anyhow!("no response"))??));
        result.map_err(|error| error.context(context()))
    }

    pub async fn get<T: DeserializeOwned>(&self, url: &str, target: &str) -> anyhow::Result<T> {
        self.call(url, &Request::new(Method::GET, target, "")).await
    }
}
