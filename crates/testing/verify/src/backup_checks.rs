//! Takes incremental backups during the faults and writes, and restores each of them afterward.
//!
//! The client is the only writer of its collection and resolves every write, so it knows what each backup may hold:
//! each shard as it was at one instant while the command ran.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hyper::Method;
use raftsearch_model::{CollectionRequest, DocumentKey};
use rand::Rng;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::data_client::{DataClient, Interruption, TIMEOUT_MS};
use crate::health::{POLL_INTERVAL, format_collection_path};
use crate::http::Request;

const DOCUMENT_COUNT: usize = 100;
const SHARD_COUNT: u32 = 2;
const LINES_PER_WRITE: usize = 8;
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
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
    /// The documents at first, and after each bulk request.
    states: Vec<Texts>,
    /// The indexes of the `states` that each backup may hold, by its id.
    backups: BTreeMap<String, Range<usize>>,
}

impl<'a> BackupClient<'a> {
    /// Creates the client's collection, and its backup location in `directory`.
    pub fn create(client: DataClient<'a>, runtime: &'a Runtime, directory: &Path) -> Result<Self> {
        let (cluster, location) = (client.cluster, directory.join("backups"));
        let collection = format!("{}-backed-up", cluster.name_prefix);
        let request = CollectionRequest { shards: Some(SHARD_COUNT), ..CollectionRequest::new(1) };
        let create = async || cluster.create_collection(&cluster.list_urls()[0], &collection, &request, None).await;
        runtime.block_on(cluster.wait_until(create))?;
        fs::create_dir_all(location.join("manifests"))?;
        let states = vec![vec![Value::Null; DOCUMENT_COUNT]];
        Ok(Self { client, runtime, collection, location, last_write: None, states, backups: BTreeMap::new() })
    }

    /// Writes before and during each backup, until the round ends.
    pub fn create_backups(&mut self) -> Result<()> {
        while self.write_documents()? {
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
        let (mut command, first_state) = (self.create_command("backup", &[])?, self.states.len() - 1);
        let result = std::thread::scope(|scope| {
            let backup = scope.spawn(|| run_command(&mut command));
            while !backup.is_finished() && self.write_documents()? {
                self.client.cluster.findings.lock().add_count("checks", "writes during backups", 1);
                std::thread::sleep(WRITE_INTERVAL);
            }
            anyhow::Ok(backup.join().expect("running a command does not panic"))
        })?;
        let backup_count = self.backups.len();
        for entry in fs::read_dir(self.location.join("manifests"))? {
            if let Some(id) = entry?.file_name().to_string_lossy().strip_suffix(".json") {
                self.backups.entry(id.to_owned()).or_insert(first_state..self.states.len());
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
        for (number, (id, states)) in self.backups.iter().enumerate() {
            let name = format!("{}-restored-{number}", cluster.name_prefix);
            run_command(&mut self.create_command("restore", &["--backup", id, "--as", &name])?)?;
            let path = format_collection_path(&name);
            let request = Request::new(Method::POST, format!("{path}/mget"), ids.clone());
            let read_documents = async || cluster.http.call::<Value>(url, &request).await;
            let response = self.runtime.block_on(cluster.wait_until(read_documents))?;
            check_documents(&response["documents"], &self.states[states.clone()])
                .with_context(|| format!("backup {id}"))?;
            cluster.findings.lock().add_count("checks", "restored backups equal to the model", 1);
            self.runtime.block_on(cluster.http.send(url, &Request::new(Method::DELETE, path, "")));
        }
        Ok(())
    }

    /// Sends a bulk request until it has succeeded. Returns false instead once the clients are stopped.
    fn write_documents(&mut self) -> Result<bool> {
        if !self.client.cluster.is_running() {
            return Ok(false);
        }
        let number = self.states.len();
        let (mut lines, mut texts) = (Vec::new(), self.states[number - 1].clone());
        for line in 0..LINES_PER_WRITE {
            let generator = &mut self.client.generator.lock().0;
            let (id, is_put) = (generator.random_range(0..DOCUMENT_COUNT), generator.random_bool(0.7));
            let operation = match is_put {
                true => json!({"id": id.to_string(), "text": format!("write {number} line {line}")}),
                false => json!({"id": id.to_string(), "op": "delete"}),
            };
            texts[id] = operation["text"].clone();
            lines.push(operation.to_string());
        }
        let target = format!("{}/bulk?timeout_ms={TIMEOUT_MS}", format_collection_path(&self.collection));
        let request = Request::new(Method::POST, target, lines.join("\n"));
        let request = Request { idempotency_key: Some(number.to_string()), ..request };
        self.last_write = Some(request.clone());
        self.states.push(texts);
        match self.runtime.block_on(self.client.send_request("backup bulk", request)) {
            Ok(_) => Ok(true),
            Err(Interruption::Stopped) => Ok(false),
            Err(Interruption::Violation(message)) => bail!(message),
        }
    }

    fn create_command(&self, name: &str, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(name).arg(&self.location).args(["--collection", &self.collection]).args(arguments);
        command.args(["--url", &self.client.cluster.list_urls().join(",")]);
        Ok(command)
    }
}

fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn find_shard(id: usize) -> u32 {
    (DocumentKey::new("", id.to_string()).compute_hash() % u64::from(SHARD_COUNT)) as u32
}

/// Fails unless, in each shard, the result `documents` of an `mget` has exactly the texts of one of `states`.
fn check_documents(documents: &Value, states: &[Texts]) -> Result<()> {
    for shard in 0..SHARD_COUNT {
        let find_difference = |texts: &Texts| {
            let is_equal =
                |id: usize| documents[id].is_null() == texts[id].is_null() && documents[id]["text"] == texts[id];
            (0..texts.len()).find(|&id| find_shard(id) == shard && !is_equal(id))
        };
        if let Some(ids) = states.iter().map(find_difference).collect::<Option<Vec<_>>>() {
            let (document, text) = (&documents[ids[0]], &states[0][ids[0]]);
            bail!(
                "shard {shard} differs from each state, in the documents {ids:?}; the first is {document}, not {text}"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_outdated_or_undeleted_document_is_rejected() {
        let is_accepted = |documents| check_documents(&documents, &[vec![json!("new"), Value::Null]]).is_ok();
        assert!(is_accepted(json!([{"text": "new"}, null])));
        assert!(!is_accepted(json!([null, null])));
        assert!(!is_accepted(json!([{"text": "old"}, null])));
        assert!(!is_accepted(json!([{"text": "new"}, {"id": "1"}])));
    }

    #[test]
    fn each_shard_has_the_documents_of_one_instant() {
        let states = ["old", "new"].map(|text| vec![json!(text); DOCUMENT_COUNT]);
        let is_accepted = |is_new: fn(usize) -> bool| {
            let documents = (0..DOCUMENT_COUNT).map(|id| json!({"text": if is_new(id) { "new" } else { "old" }}));
            check_documents(&documents.collect(), &states).is_ok()
        };
        assert!(is_accepted(|_| false) && is_accepted(|_| true) && is_accepted(|id| find_shard(id) == 0));
        assert!(!is_accepted(|id| id == 0));
    }
}
