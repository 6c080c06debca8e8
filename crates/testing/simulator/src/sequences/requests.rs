//! Sequences around requests that the history does not record.

use std::future::Future;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_model::{
    Change, CollectionRequest, Content, DocumentKey, ErrorCode, Operation, ReindexRequest, Result, Text, WriteOptions,
    WriteResult,
};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_node::{Node, RequestScope};
use raftsearch_runtime::{MemoryUse, Pool};
use raftsearch_simulation::LinkConditions;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::client::{ADMINISTRATION_TIMEOUT, COLLECTION_NAME, require_success};
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::faults::FaultInjector;
use crate::{Cluster, SimulatedNode};

/// The collection or alias of a sequence.
const NAME: &str = "sequence";
/// It outlasts a reindex of one document.
const REINDEX_DURATION: Duration = Duration::from_secs(5);
/// It outlasts the interval at which a node that is short of memory expires records.
const MEMORY_PRESSURE_DURATION: Duration = Duration::from_secs(6);
/// Several times as long as the replacement of a stalled leader takes.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(8);
/// Their external versions take more than [`raftsearch_shard::MIN_RECLAIMED_BYTES`].
const DELETION_COUNT: u32 = 17_000;

impl Cluster {
    /// Isolates a node once its creation of an alias has reached the metadata leader. Another client removes the alias,
    /// which must not exist again after the partition.
    pub(super) async fn check_lost_metadata_reply(&self) -> Result<(), String> {
        let (leader, replica) = self.wait_for_leader(GroupId::METADATA).await?;
        let isolated = self.choose_matching_member(|member| member.id != leader.id);
        let last_entry = replica.get_last_term_and_index();
        let remove_alias = async {
            let deadline = self.simulation.get_elapsed() + REQUEST_TIMEOUT;
            while replica.get_last_term_and_index() == last_entry && self.simulation.get_elapsed() < deadline {
                self.simulation.sleep(Duration::from_micros(20)).await;
            }
            self.isolate_member(&isolated);
            self.sleep_millis(200..=2000).await;
            let result = leader.call(ADMINISTRATION_TIMEOUT, async |node| node.remove_alias(NAME).await).await;
            self.simulation.get_network().heal();
            result
        };
        let create_alias = isolated.call(PROGRESS_TIMEOUT, async |node| node.set_alias(NAME, COLLECTION_NAME).await);
        let (creation, removal) = futures::join!(create_alias, remove_alias);
        let aliases = self.call_until_success(async |node| node.list_aliases().await).await?;
        if removal == Some(Ok(())) && aliases.contains_key(NAME) {
            self.report_violation("metadata", format!("a removed alias exists again; its creation gave {creation:?}"));
        }
        let was_absent = matches!(&removal, Some(Err(error)) if error.code == ErrorCode::NotFound);
        if creation == Some(Ok(())) && was_absent && !aliases.contains_key(NAME) {
            self.report_violation(
                "metadata",
                "a created alias is missing, although its removal returned `not_found`".to_owned(),
            );
        }
        Ok(())
    }

    /// Stops a node that has new shards of a reindex with one replica, but not the old shard. That must keep serving.
    pub(super) async fn check_lost_reindex_target(&self) -> Result<(), String> {
        let source = self.create_single_shard(1).await?;
        self.write_range(0..1, Change::Put(Content::default())).await?;
        let request = &ReindexRequest { shards: Some(self.list_members().len() as u32), ..ReindexRequest::default() };
        let begin_reindex = |node: Node| {
            let request = request.clone();
            async move { node.begin_reindex(NAME, request).await }
        };
        self.call_until_success(begin_reindex).await?;
        let stopped = self.choose_matching_member(|member| self.find_replica(member.id, source).is_none());
        stopped.host.kill();
        let count_documents = async |node: Node| {
            // These keys need every shard.
            let documents =
                node.get_documents(NAME, (0..100).map(create_key).collect(), |_| true, REQUEST_TIMEOUT).await?;
            Ok(documents.iter().flatten().count())
        };
        let read = async {
            self.simulation.sleep(REINDEX_DURATION).await;
            self.call_until_success(count_documents).await
        };
        let result = self.keep_stopped(&stopped, read).await;
        if result != Ok(1) {
            let message = format!("with the new shards on node {} down, the document count is {result:?}", stopped.id);
            self.report_violation("reindex", message);
        }
        self.drop_single_shard().await
    }

    /// Drops the large frames of a leader, or lets its application of a large entry hang, while it answers heartbeats.
    /// A write through another node must succeed long before that ends.
    pub(super) async fn check_stalled_leader(&self, injector: &FaultInjector<'_>) -> Result<(), String> {
        let (leader, _) = self.wait_for_leader(self.create_single_shard(3).await?).await?;
        let (network, drops_frames) = (self.simulation.get_network(), self.sample_event(0.5));
        if drops_frames {
            let conditions = LinkConditions { max_frame_bytes: Some(1400), ..LinkConditions::default() };
            self.list_hosts()
                .iter()
                .for_each(|host| network.set_link_conditions(&leader.host, host, conditions.clone()));
        } else {
            leader.host.set_pool_latency(Pool::Compute, 2 * FAILOVER_TIMEOUT..=2 * FAILOVER_TIMEOUT);
        }
        let write = async move |node: Node| {
            // Only an entry of the larger size is applied on `Pool::Compute`.
            let text = Some(Text::Plain(" ".repeat(if drops_frames { 1500 } else { 256 << 10 })));
            let change = Change::Put(Content { text, ..Content::default() });
            let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: None };
            node.write(NAME, Operation { key: create_key(0), change, if_version: None }, options).await
        };
        let member = self.choose_matching_member(|member| member.id != leader.id);
        let attempt = async || require_success(member.call(ADMINISTRATION_TIMEOUT, write).await);
        if let Err(problem) = self.wait_until(FAILOVER_TIMEOUT, attempt).await {
            let message = format!("leader {} stalls, drops_frames is {drops_frames}: {problem}", leader.id);
            self.report_violation("availability", message);
        }
        network.heal();
        injector.reset_pool_latencies(&leader);
        self.drop_single_shard().await
    }

    /// Deletes documents with external versions. After over an hour, memory pressure, checkpoints and restarts, puts
    /// with lower external versions must still conflict.
    pub(super) async fn check_old_external_versions(&self, replica_count: u32) -> Result<(), String> {
        self.create_single_shard(replica_count).await?;
        for result in
            self.write_range(0..DELETION_COUNT, Change::Versioned { external_version: 2, content: None }).await?
        {
            require_success(Some(result))?;
        }
        // One entry advances a shard's time by at most a minute.
        for id in DELETION_COUNT..DELETION_COUNT + 90 {
            self.list_hosts().iter().for_each(|host| host.advance_monotonic_clock(Duration::from_secs(60)));
            self.write_range(id..id + 1, Change::Delete).await?;
        }
        let fill_share = |node: Node| {
            let memory = &node.get_runtime().memory;
            memory.charge(MemoryUse::Replicas, memory.get_share_bytes(MemoryUse::Replicas))
        };
        let reservations =
            Vec::from_iter(self.list_members().iter().filter_map(|member| member.get_node()).map(fill_share));
        self.simulation.sleep(MEMORY_PRESSURE_DURATION).await;
        drop(reservations);
        self.list_members().iter().for_each(|member| member.remove_quarantines());
        self.call_until_success(async |node| node.purge(NAME, ADMINISTRATION_TIMEOUT).await).await?;
        self.list_hosts().iter().filter(|_| self.sample_event(0.6)).for_each(|host| host.kill());
        let late_put = Change::Versioned { external_version: 1, content: Some(Box::default()) };
        for id in [0, DELETION_COUNT - 1] {
            let result = self.write_range(id..id + 1, late_put.clone()).await?.remove(0);
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::VersionConflict) {
                self.report_violation("external version", format!("a late put of document {id} gave {result:?}"));
            }
        }
        self.drop_single_shard().await
    }

    /// Writes bulks while the nodes seal their memtables for lack of memory, and are killed. No document may be lost.
    pub(super) async fn check_reclaimed_memtables(&self, replica_count: u32) -> Result<(), String> {
        self.create_single_shard(replica_count).await?;
        let create_put = |external_version, text: String| Change::Versioned {
            external_version,
            content: Some(Box::new(Content { text: Some(Text::Plain(text)), ..Content::default() })),
        };
        let fill_share = |node: Node| {
            let memory = &node.get_runtime().memory;
            memory.charge(MemoryUse::Memtables, memory.get_share_bytes(MemoryUse::Memtables) / 8 * 7)
        };
        for start in (0..12).step_by(4) {
            self.write_range(start..start + 4, create_put(2, "refund ".repeat(7000))).await?;
            let _reservations =
                Vec::from_iter(self.list_members().iter().filter_map(|member| member.get_node()).map(fill_share));
            let duration = Duration::from_millis(self.get_generator().random_range(100..400));
            self.simulation.sleep(duration).await;
            self.list_hosts().iter().filter(|_| self.sample_event(0.4)).for_each(|host| host.kill());
        }
        for result in self.write_range(0..12, create_put(1, String::new())).await?.iter().flatten() {
            self.report_violation("external version", format!("a put after a seal gave {result:?}"));
        }
        self.drop_single_shard().await
    }

    fn choose_matching_member(&self, predicate: impl Fn(&SimulatedNode) -> bool) -> Rc<SimulatedNode> {
        let members = self.list_members().into_iter().filter(|member| predicate(member));
        members.choose(&mut *self.get_generator()).expect("one of at least three members matches")
    }

    async fn wait_for_leader(&self, group: GroupId) -> Result<(Rc<SimulatedNode>, Arc<ReplicaHandle>), String> {
        let find_leader = async || {
            let member = self.choose_member();
            let replica = self.find_replica(member.id, group).filter(|replica| replica.is_leader());
            Ok((member, replica.ok_or_else(|| format!("group {group} has no leader"))?))
        };
        self.wait_until(PROGRESS_TIMEOUT, find_leader).await
    }

    /// Creates the collection [`NAME`], and returns the group of its only shard.
    async fn create_single_shard(&self, replica_count: u32) -> Result<GroupId, String> {
        let create = async move |node: Node| {
            let request =
                CollectionRequest { shards: Some(1), replicas: Some(replica_count), ..CollectionRequest::new(1) };
            node.create_collection(NAME, request).await
        };
        self.call_until_success(create).await?;
        self.wait_until_healthy().await?;
        let page = self.call_until_success(async |node| node.read_changes(NAME, Default::default()).await).await?;
        Ok(GroupId(page.cursor.first_group))
    }

    async fn drop_single_shard(&self) -> Result<(), String> {
        self.call_until_success(async |node| node.drop_collection(NAME).await).await
    }

    /// Applies `change` to the documents `ids`. Each result is a success or a version conflict.
    async fn write_range(&self, ids: Range<u32>, change: Change) -> Result<Vec<Result<WriteResult>>, String> {
        let operations =
            ids.map(|id| Operation { key: create_key(id), change: change.clone(), if_version: None }).collect();
        let idempotency_key = Some(self.get_generator().random::<u64>().to_string());
        let write = async move |node: Node| {
            let results =
                node.write_bulk(NAME, operations, WriteOptions { idempotency_key, ..WriteOptions::default() }).await?;
            let mut errors = results.iter().filter_map(|result| result.as_ref().err());
            errors.find(|error| error.code != ErrorCode::VersionConflict).cloned().map_or(Ok(results), Err)
        };
        self.call_until_success(write).await
    }

    /// Repeats `request` under one id through random nodes until it succeeds.
    async fn call_until_success<T, F>(&self, request: impl FnOnce(Node) -> F + Clone) -> Result<T, String>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let scope = RequestScope { request_id: Some(self.get_generator().random()), api_key_id: None };
        let call = |node: Node| request.clone()(node.with_scope(scope.clone()));
        let attempt = async || require_success(self.choose_member().call(ADMINISTRATION_TIMEOUT, call).await);
        self.wait_until(PROGRESS_TIMEOUT, attempt).await
    }
}

fn create_key(id: u32) -> DocumentKey {
    DocumentKey::new("", id.to_string())
}
