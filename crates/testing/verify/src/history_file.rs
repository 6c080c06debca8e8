//! Attempts of requests, and the file that has one line for each.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use raftsearch_model::Result;
use serde_json::json;

use crate::health::Cluster;
use crate::http::{Reply, Request};

/// A request that may have reached a node.
pub struct Attempt<T> {
    pub start: Duration,
    pub end: Duration,
    /// `None` if no response arrived.
    pub result: Option<Result<T>>,
    /// The line of a [`HistoryFile`].
    pub line: String,
}

impl<T> Attempt<T> {
    /// Sends `request` once, and counts its outcome under `name`. Returns `None` if no connection could be opened.
    pub async fn send(
        cluster: &Cluster,
        url: &str,
        name: &str,
        request: &Request,
        decode_body: fn(&[u8]) -> Result<T>,
    ) -> Option<Self> {
        let start = cluster.start.elapsed();
        let reply = cluster.http.send(url, request).await;
        let end = cluster.start.elapsed();
        let result = reply.decode(decode_body).unwrap_or_else(|error| {
            cluster.report_violation(format!("{url}{} returned a malformed response: {error}", request.target));
            None
        });
        let (outcome, response) = match (&reply, &result) {
            (Reply::NotSent, _) => return None,
            (Reply::Received { body, .. }, Some(Ok(_))) => ("ok".to_owned(), &body[..]),
            (Reply::Received { body, .. }, Some(Err(error))) => (error.code.to_string(), &body[..]),
            _ => ("no response".to_owned(), &[][..]),
        };
        cluster.findings.lock().add_count("requests", format!("{name}: {outcome}"), 1);
        let line = json!({
            "start": start.as_secs_f64(),
            "end": end.as_secs_f64(),
            "method": request.method.as_str(),
            "url": format!("{url}{}", request.target),
            "idempotency_key": request.idempotency_key,
            "request": String::from_utf8_lossy(&request.body),
            "outcome": outcome,
            "response": String::from_utf8_lossy(response),
        });
        Some(Self { start, end, result, line: line.to_string() })
    }
}

/// A JSON Lines file, or the first error in writing it.
pub struct HistoryFile(Mutex<io::Result<BufWriter<File>>>);

impl HistoryFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(Mutex::new(Ok(BufWriter::new(file)))))
    }

    pub fn append_line(&self, line: &str) {
        let mut state = self.0.lock();
        if let Ok(Err(error)) = state.as_mut().map(|file| writeln!(file, "{line}")) {
            *state = Err(error);
        }
    }

    pub fn flush_lines(&self) -> anyhow::Result<()> {
        match &mut *self.0.lock() {
            Ok(file) => file.flush().context("cannot write the history"),
            Err(error) => anyhow::bail!("cannot write the history: {error}"),
        }
    }
}
