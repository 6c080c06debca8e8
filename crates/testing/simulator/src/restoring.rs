//! Restore jobs that are interrupted, repeated, cancelled and published during faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{
    Change, CollectionRequest, Consistency, Content, DocumentKey, ErrorCode, Operation, RestoreRequest,
    RestoreTargetRequest, Result, SearchRequest, Text, WriteOptions, format_write_name,
};
use raftsearch_node::Node;
use rand::Rng;

use crate::Cluster;
use crate::client::ADMINISTRATION_TIMEOUT;
use crate::side_collections::is_outage;

const NAMES: [&str; 2] = ["restored-articles", "restored-tickets"];
const DOCUMENT_COUNT: usize = 6;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// Sends the requests of `raftsearch restore`. Each backup has two collections, and shares no id with another backup.
pub struct RestoreClient<'a> {
    cluster: &'a Cluster,
    replicas: Option<u32>,
    /// The backup that the next job restores.
    pub backup_number: u32,
    job_id: Option<String>,
}

impl<'a> RestoreClient<'a> {
    /// Creates a client whose collections have `replicas` replicas.
    pub fn new(cluster: &'a Cluster, replicas: Option<u32>) -> Self {
        Self { cluster, replicas, backup_number: 0, job_id: None }
    }

    /// Begins a job, which continues the unfinished one.
    pub async fn begin_job(&mut self) -> Result<Result<()>, String> {
        let settings =
            CollectionRequest { shards: Some(2), replicas: self.replicas, first_epoch: 1, ..CollectionRequest::new(1) };
        let (id, backup) = (self.cluster.get_generator().random::<u64>().to_string(), self.backup_number.to_string());
        let target = RestoreTargetRequest {
            settings,
            source: 0,
            content_hash: backup.clone(),
            aliases: Vec::new(),
            is_empty: false,
        };
        let collections = NAMES.map(|name| (name.to_owned(), target.clone())).into();
        let request = RestoreRequest { backup, collections, replaces: self.job_id.clone(), ..Default::default() };
        let begin = |node: Node, (id, request): (String, _)| async move { node.begin_restore(&id, &request).await };
        Ok(self.cluster.repeat_request((id.clone(), request), begin).await?.map(|()| self.job_id = Some(id)))
    }

    /// Writes the documents `numbers` of the backup to each collection.
    pub async fn write_documents(&self, numbers: Range<usize>) -> Result<(), String> {
        let change = Change::Put(Content { text: Some(Text::Plain("restored".to_owned())), ..Content::default() });
        let create_put = |id| Operation { key: DocumentKey::new("", id), change: change.clone(), if_version: None };
        let operations = Vec::from_iter(numbers.map(|number| self.format_id(number)).map(create_put));
        let write = |node: Node, (name, operations): (String, _)| async move {
            let options = WriteOptions { timeout: REQUEST_TIMEOUT, ..WriteOptions::default() };
            node.write_bulk(&name, operations, options).await?.into_iter().try_for_each(|result| result.map(drop))
        };
        for name in NAMES {
            let result =
                self.cluster.repeat_request((format_write_name(name, &self.get_job_id()), operations.clone()), write);
            result.await?.map_err(|error| format!("a write of a restore failed: {error}"))?;
        }
        Ok(())
    }

    /// Writes every document of the backup.
    pub async fn write_backup(&self) -> Result<(), String> {
        self.write_documents(0..DOCUMENT_COUNT).await
    }

    /// Publishes both collections.
    pub async fn publish_job(&mut self) -> Result<Result<()>, String> {
        let publish = |node: Node, id: String| async move { node.publish_restore(&id, &NAMES.map(String::from)).await };
        Ok(self.cluster.repeat_request(self.get_job_id(), publish).await?.map(|()| self.job_id = None))
    }

    /// Checks through every node that each collection has exactly the backup's documents if `is_published`, and else
    /// does not exist.
    pub async fn check_collections(&self, is_published: bool) {
        let ids = BTreeSet::from_iter((0..DOCUMENT_COUNT).map(|number| self.format_id(number)));
        let expected = &if is_published { Ok(ids) } else { Err(ErrorCode::CollectionNotFound) };
        let members = self.cluster.list_members();
        let checks = members.iter().flat_map(|member| NAMES.map(|name| (member, name))).map(async |(member, name)| {
            let request = SearchRequest {
                text: Some("restored".to_owned()),
                consistency: Consistency::Linearizable,
                timeout: REQUEST_TIMEOUT,
                ..Default::default()
            };
            let search = |node: Node| async move { node.search(name, request).await };
            let Some(result) = member.call(ADMINISTRATION_TIMEOUT, search).await else { return };
            let result = result.map(|response| response.hits.into_iter().map(|hit| hit.document.key.id).collect());
            if !result.as_ref().is_err_and(is_outage) && result.clone().map_err(|error| error.code) != *expected {
                let message = format!("node {} found {result:?} in \"{name}\"; expected {expected:?}", member.id);
                self.cluster.report_violation("restore", message);
            }
        });
        join_all(checks).await;
    }

    /// Restores and drops the collections again and again, until `end`.
    pub(crate) async fn run_restores(&mut self, end: Duration) -> Result<(), String> {
        let cluster = self.cluster;
        while cluster.simulation.get_elapsed() < end {
            cluster.sleep_millis(0..=1000).await;
            // The cluster may have too few nodes for the replicas, or a forced recovery may have repaired a pair.
            self.run_job().await?.or_else(|error| match error.code {
                ErrorCode::InvalidRequest | ErrorCode::VersionConflict => Ok(()),
                _ => Err(format!("a step of a restore failed: {error}")),
            })?;
        }
        // The final checks presume that only the main collection remains.
        self.drop_collections().await
    }

    async fn run_job(&mut self) -> Result<Result<()>, String> {
        let cluster = self.cluster;
        self.backup_number += u32::from(cluster.sample_event(0.5));
        if let Err(error) = self.begin_job().await? {
            return Ok(Err(error));
        }
        self.write_documents(0..DOCUMENT_COUNT / 2).await?;
        self.check_collections(false).await;
        if cluster.sample_event(0.2) {
            metrics::counter!("simulator_cancelled_restores_total").increment(1);
            let cancel = |node: Node, id: String| async move { node.cancel_restore(&id).await };
            return Ok(self.cluster.repeat_request(self.get_job_id(), cancel).await?.map(|()| self.job_id = None));
        }
        if cluster.sample_event(0.4) {
            metrics::counter!("simulator_interrupted_restores_total").increment(1);
            return Ok(Ok(()));
        }
        self.write_backup().await?;
        if let Err(error) = self.publish_job().await? {
            return Ok(Err(error));
        }
        self.check_collections(true).await;
        metrics::counter!("simulator_restores_total").increment(1);
        self.drop_collections().await.map(Ok)
    }

    /// Drops those of the collections that exist, hidden or not.
    pub async fn drop_collections(&self) -> Result<(), String> {
        for name in NAMES {
            self.cluster.drop_side_collection(name).await?;
        }
        Ok(())
    }

    fn get_job_id(&self) -> String {
        self.job_id.clone().expect("a job has begun")
    }

    fn format_id(&self, number: usize) -> String {
        format!("{}-{number}", self.backup_number)
    }
}
