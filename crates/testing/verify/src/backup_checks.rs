//! Takes incremental backups during the faults, and restores each of them afterward.
//!
//! The client is the only writer of its collection and resolves every write, so it knows what each backup must hold.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hyper::Method;
use raftsearch_model::CollectionRequest;
use rand::Rng;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::data_client::{DataClient, Interruption, TIMEOUT_MS};
use crate::health::{POLL_INTERVAL, format_collection_path};
use crate::http::Request;

const DOCUMENT_COUNT: usize = 100;
const LINES_PER_BACKUP: usize = 20;
const BACKUP_INTERVAL: Duration = Duration::from_secs(4);

/// The text of each document, or null if it does not exist. The index is the id.
type Texts = Vec<Value>;

pub struct BackupClient<'a> {
    client: DataClient<'a>,
    runtime: &'a Runtime,
    collection: String,
    location: PathBuf,
    /// The newest bulk request, which the end of the faults may leave unresolved.
    last_write: Option<Request>,
    /// The documents after `last_write`.
    texts: Texts,
    /// What each backup must hold, by its id.
    backups: BTreeMap<String, Texts>,
}

impl<'a> BackupClient<'a> {
    /// Creates the client's collection, and its backup location in `directory`.
    pub fn create(client: DataClient<'a>, runtime: &'a Runtime, directory: &Path) -> Result<Self> {
        let (cluster, location) = (client.cluster, directory.join("backups"));
        let collection = format!("{}-backed-up", cluster.name_prefix);
        let request = CollectionRequest { shards: Some(2), ..CollectionRequest::new(1) };
        let create = async || cluster.create_collection(&cluster.list_urls()[0], &collection, &request, None).await;
        runtime.block_on(cluster.wait_until(create))?;
        fs::create_dir_all(location.join("manifests"))?;
        let texts = vec![Value::Null; DOCUMENT_COUNT];
        Ok(Self { client, runtime, collection, location, last_write: None, texts, backups: BTreeMap::new() })
    }

    /// Alternates writes and backups until the round ends.
    pub fn create_backups(&mut self) -> Result<()> {
        for number in 0.. {
            match self.runtime.block_on(self.write_documents(number)) {
                Ok(()) => {}
                Err(Interruption::Stopped) => break,
                Err(Interruption::Violation(message)) => bail!(message),
            }
            // A fault may fail the command, but every manifest must be right.
            let name = if self.create_backup()?.is_ok() { "backup: ok" } else { "backup: failed" };
            self.client.cluster.findings.lock().add_count("requests", name, 1);
            let next_start = Instant::now() + BACKUP_INTERVAL;
            while self.client.cluster.is_running() && Instant::now() < next_start {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Runs `backup`, records the expected documents of each new manifest, and returns the command's result.
    fn create_backup(&mut self) -> Result<Result<()>> {
        let (result, backup_count) = (self.run_subcommand("backup", &[]), self.backups.len());
        for entry in fs::read_dir(self.location.join("manifests"))? {
            if let Some(id) = entry?.file_name().to_string_lossy().strip_suffix(".json") {
                self.backups.entry(id.to_owned()).or_insert_with(|| self.texts.clone());
            }
        }
        ensure!(result.is_err() || self.backups.len() > backup_count, "a successful backup wrote no manifest");
        Ok(result)
    }

    /// Takes a last backup, which must succeed. Restores each backup under a new name, compares its documents and drops it.
    pub fn check_restores(&mut self) -> Result<()> {
        let (cluster, url) = (self.client.cluster, &self.client.cluster.list_urls()[0]);
        if let Some(request) = &self.last_write {
            self.runtime.block_on(cluster.wait_until(async || {
                let response = cluster.http.call::<Value>(url, request).await?;
                ensure!(response["errors"] == false, "the last bulk request returned {response}");
                Ok(())
            }))?;
        }
        self.create_backup()?.context("the backup after the faults")?;
        let ids = json!({"ids": Vec::from_iter(0..DOCUMENT_COUNT)}).to_string();
        for (number, (id, expected)) in self.backups.iter().enumerate() {
            let name = format!("{}-restored-{number}", cluster.name_prefix);
            self.run_subcommand("restore", &["--backup", id, "--as", &name])?;
            let path = format_collection_path(&name);
            let request = Request::new(Method::POST, format!("{path}/mget"), ids.clone());
            let read_documents = async || cluster.http.call::<Value>(url, &request).await;
            let response = self.runtime.block_on(cluster.wait_until(read_documents))?;
            check_documents(&response["documents"], expected).with_context(|| format!("backup {id}"))?;
            cluster.findings.lock().add_count("checks", "restored backups equal to the model", 1);
            self.runtime.block_on(cluster.http.send(url, &Request::new(Method::DELETE, path, "")));
        }
        Ok(())
    }

    async fn write_documents(&mut self, number: u64) -> Result<(), Interruption> {
        let mut lines = Vec::new();
        for line in 0..LINES_PER_BACKUP {
            let generator = &mut self.client.generator.lock().0;
            let (id, is_put) = (generator.random_range(0..DOCUMENT_COUNT), generator.random_bool(0.7));
            let operation = match is_put {
                true => json!({"id": id.to_string(), "text": format!("write {number} line {line}")}),
                false => json!({"id": id.to_string(), "op": "delete"}),
            };
            self.texts[id] = operation["text"].clone();
            lines.push(operation.to_string());
        }
        let target = format!("{}/bulk?timeout_ms={TIMEOUT_MS}", format_collection_path(&self.collection));
        let request = Request::new(Method::POST, target, lines.join("\n"));
        let request = Request { idempotency_key: Some(number.to_string()), ..request };
        self.last_write = Some(request.clone());
        self.client.send_request("backup bulk", request).await.map(drop)
    }

    fn run_subcommand(&self, name: &str, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(name).arg(&self.location).args(["--collection", &self.collection]).args(arguments);
        let output = command.args(["--url", &self.client.cluster.list_urls().join(",")]).output()?;
        ensure!(output.status.success(), "`{name}` {arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

/// Fails unless the result `documents` of an `mget` has exactly the `expected` texts.
fn check_documents(documents: &Value, expected: &Texts) -> Result<()> {
    for (id, text) in expected.iter().enumerate() {
        let document = &documents[id];
        let is_equal = document.is_null() == text.is_null() && document["text"] == *text;
        ensure!(is_equal, "document {id} was restored as {document}, expected the text {text}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_outdated_or_undeleted_document_is_rejected() {
        let is_accepted = |documents| check_documents(&documents, &vec![json!("new"), Value::Null]).is_ok();
        assert!(is_accepted(json!([{"text": "new"}, null])));
        assert!(!is_accepted(json!([null, null])));
        assert!(!is_accepted(json!([{"text": "old"}, null])));
        assert!(!is_accepted(json!([{"text": "new"}, {"id": "1"}])));
    }
}
