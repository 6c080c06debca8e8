//! The checks of progress once the faults have stopped.

use std::time::Duration;

use raftsearch_model::{
    Change, Consistency, Document, DocumentKey, ErrorCode, NodeState, Operation, ReplicaState, Result, Routing,
    SearchRequest, Token, WriteOptions, WriteResult,
};
use raftsearch_node::Node;

use crate::client::{ADMINISTRATION_TIMEOUT, require_success};
use crate::workload::{TENANTS, Workload};
use crate::{Client, SimulatedNode};

/// The virtual time within which a cluster without faults must reach any expected state.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(40);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

impl Client<'_> {
    /// Waits until every drain has finished, and every shard has a leader and all its replicas at one log index.
    pub async fn wait_until_converged(&self) -> Result<(), String> {
        let check = async || {
            self.cluster.check_redundancy()?;
            self.cluster.check_removed_replicas()?;
            self.cluster.check_parents_removed()?;
            for member in self.cluster.list_members() {
                self.check_nodes(&member).await?;
            }
            self.check_shards(&self.cluster.choose_member()).await
        };
        self.cluster.wait_until(PROGRESS_TIMEOUT, check).await?;
        self.cluster.check_input_hashes();
        Ok(())
    }

    async fn check_nodes(&self, member: &SimulatedNode) -> Result<(), String> {
        if member.is_leaving.get() {
            return Err(format!("the drained node {} has not exited", member.id));
        }
        if member.count_pinned_files() > 0 {
            return Err(format!("node {} has read a segment outside of a `ReadScope`", member.id));
        }
        if let Some(byte_count @ 1..) =
            member.get_node().and_then(|node| Some(node.get_disk_budget()?.sum_committed_bytes()))
        {
            return Err(format!("node {} holds {byte_count} bytes for a split", member.id));
        }
        let request = |node: Node| async move { node.get_nodes().await };
        let nodes = require_success(member.call(ADMINISTRATION_TIMEOUT, request).await)?;
        let up_nodes = nodes.iter().filter(|node| node.state == NodeState::Up).map(|node| node.id);
        let lists_drained_node = nodes.iter().any(|node| self.cluster.get_member(node.id).is_leaving.get());
        if lists_drained_node || !up_nodes.eq(self.cluster.list_members().iter().map(|member| member.id)) {
            return Err(format!("node {} lists {nodes:?}", member.id));
        }
        Ok(())
    }

    async fn check_shards(&self, member: &SimulatedNode) -> Result<(), String> {
        for status in self.get_shards(member).await? {
            let is_converged = status.leader.is_some()
                && status.replicas.len() == self.replica_count.get() as usize
                && status.replicas.iter().all(|replica| {
                    replica.state == ReplicaState::Ready
                        && replica.digest.is_some()
                        && replica.applied_index == status.replicas[0].applied_index
                });
            if !is_converged {
                return Err(format!("node {} reports {status:?}", member.id));
            }
        }
        Ok(())
    }
}

impl Workload<'_> {
    /// Waits for convergence, then reads every key and the change feed, writes to every shard, and searches through every node. A
    /// rebalancing step may still be under way, so each request may be repeated.
    pub async fn check_progress(&self) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        client.wait_until_converged().await?;
        self.read_documents().await?;
        // Each of the two readers checks its whole copy.
        for _ in 0..2 {
            let read =
                async || require_success(self.read_changes(&cluster.choose_member(), 1000, REQUEST_TIMEOUT).await);
            cluster.wait_until(PROGRESS_TIMEOUT, read).await?;
        }
        for member in cluster.list_members() {
            self.write_to_every_shard(&member).await?;
            for consistency in [Consistency::Linearizable, Consistency::Validated] {
                let request = SearchRequest { consistency, allow_partial: false, ..self.create_search() };
                let search = async || require_success(client.search(&member, request.clone()).await);
                cluster.wait_until(PROGRESS_TIMEOUT, search).await?;
            }
        }
        Ok(())
    }

    /// Returns the documents that exist among the clients' keys.
    pub async fn read_documents(&self) -> Result<Vec<Document>, String> {
        let mut documents = Vec::new();
        for key in &self.keys {
            documents.extend(self.read_document(key).await?);
        }
        Ok(documents)
    }

    /// Reads `key` through random nodes until one answers.
    pub async fn read_document(&self, key: &DocumentKey) -> Result<Option<Document>, String> {
        let (client, cluster) = (self.client, self.client.cluster);
        let read = async || match client.get_document(&cluster.choose_member(), key.clone(), REQUEST_TIMEOUT).await {
            Some(Err(error)) if error.code == ErrorCode::NotFound => Ok(None),
            result => require_success(result).map(Some),
        };
        cluster.wait_until(PROGRESS_TIMEOUT, read).await
    }

    /// Returns the token of a new write to each shard.
    pub async fn write_to_every_shard(&self, member: &SimulatedNode) -> Result<Vec<Token>, String> {
        let mut tokens = Vec::new();
        for shard in self.client.list_shards() {
            tokens.push(self.write_until_acknowledged(member, shard).await?);
        }
        Ok(tokens)
    }

    /// Repeats [`Workload::write_to_shard`] until it succeeds, and returns its token.
    pub async fn write_until_acknowledged(&self, member: &SimulatedNode, shard: u32) -> Result<Token, String> {
        let write = async || require_success(self.write_to_shard(member, shard).await);
        Ok(self.client.cluster.wait_until(PROGRESS_TIMEOUT, write).await?.token)
    }

    /// Puts new content under [`Workload::find_key`].
    pub async fn write_to_shard(&self, member: &SimulatedNode, shard: u32) -> Option<Result<WriteResult>> {
        let operation =
            Operation { key: self.find_key(shard), change: Change::Put(self.create_content()), if_version: None };
        self.client.write(member, operation, WriteOptions::default()).await
    }

    /// Returns a random search that must cover the shard of `key`.
    pub fn create_covering_search(&self, key: &DocumentKey) -> SearchRequest {
        let search = self.create_search();
        match self.client.get_settings().routing {
            Routing::Hash => search,
            Routing::Tenant => SearchRequest { tenant: key.tenant.clone(), ..search },
        }
    }

    /// Returns a key of `shard` that the clients did not use.
    pub fn find_key(&self, shard: u32) -> DocumentKey {
        let mut tenants = Vec::from_iter(self.keys.iter().take(TENANTS.len()).map(|key| key.tenant.as_str()));
        tenants.dedup();
        self.client.history.borrow().find_shard_key(shard, &tenants, "final-")
    }
}
