//! Tells whether this node has the resources for a split, and asks other nodes. See `journal/design/split-admission.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_metadata::Collection;
use raftsearch_model::{Error, ErrorCode, NodeId, Result, ShardId};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::services::SPLIT_ADMISSION_SERVICE;
use raftsearch_protocol::splits::{ReadinessRequest, SplitReadiness};
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_runtime::SpaceAccount;
use raftsearch_transport::Lane;

use crate::replica_memory::check_split_memory;
use crate::{LocalReplica, MemberContext};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What this node knows of the splits that have begun.
#[derive(Default)]
pub struct SplitPreparations {
    /// Its readiness for each, by the group of the lower child.
    pub readinesses: Mutex<BTreeMap<u64, SplitReadiness>>,
    /// The requests for the splits that its catalog lacked, by their parents.
    early_requests: Mutex<BTreeMap<GroupId, ReadinessRequest>>,
}

impl MemberContext {
    /// Starts answering [`Self::fetch_split_readiness`].
    pub fn register_split_admission_service(self: &Arc<Self>) {
        let member = Arc::downgrade(self);
        self.multiraft.get_transport().register_service(SPLIT_ADMISSION_SERVICE, move |call| {
            if let (Some(member), Some((version, request))) = (member.upgrade(), decode_control(&call.payload)) {
                call.responder.respond(&encode_control(version, &member.get_split_readiness(request)));
            }
        });
    }

    /// Returns the readiness of `node`.
    pub async fn fetch_split_readiness(&self, node: NodeId, request: ReadinessRequest) -> SplitReadiness {
        let refuse = |code, cause| SplitReadiness::Refused(Error::new(code, format!("node {node} {cause}")));
        let version = self.catalog.get_cluster_version();
        if node == self.config.id {
            return self.get_split_readiness(request);
        }
        if !self.multiraft.is_node_alive(node) {
            return refuse(ErrorCode::NoQuorum, "is down");
        }
        let (payload, deadline) = (encode_control(version, &request), self.runtime.now() + CALL_TIMEOUT);
        let transport = self.multiraft.get_transport();
        let reply = transport.call(node, Lane::Request, SPLIT_ADMISSION_SERVICE, &payload, deadline).await;
        reply.ok().and_then(|bytes| decode_control(&bytes)).map_or(SplitReadiness::Undecided, |(_, it)| it)
    }

    /// Fails unless the nodes of `shard` have the resources to split it now. It reserves nothing.
    pub async fn check_split_admission(&self, collection: &Collection, shard: ShardId) -> Result<()> {
        let request = ReadinessRequest {
            parent: GroupId(collection.shard_map.get_group(shard)),
            first_group: None,
            metadata_index: 0,
        };
        let nodes = &collection.shards[shard as usize].target.voters;
        let readinesses = join_all(nodes.iter().map(|&node| self.fetch_split_readiness(node, request))).await;
        let mut errors = Vec::new();
        for (&node, readiness) in nodes.iter().zip(readinesses) {
            let error = match readiness {
                SplitReadiness::Ready => continue,
                SplitReadiness::Refused(error) => error,
                _ => Error::new(ErrorCode::NoQuorum, format!("node {node} does not answer")),
            };
            // A snapshot saves no memory.
            if error.code == ErrorCode::TooLarge {
                return Err(combine_split_refusals(shard, vec![error]));
            }
            errors.push(error);
        }
        if errors.len() * 2 < nodes.len() { Ok(()) } else { Err(combine_split_refusals(shard, errors)) }
    }

    /// Returns the lower child's group in a split of `parent` that its leader has announced, and that the catalog has not reached.
    pub fn find_announced_split(&self, parent: GroupId) -> Option<u64> {
        let mut requests = self.split_preparations.early_requests.lock();
        requests.retain(|_, request| request.metadata_index > self.catalog.snapshot.load().state.index);
        requests.get(&parent)?.first_group
    }

    fn get_split_readiness(&self, request: ReadinessRequest) -> SplitReadiness {
        let ReadinessRequest { parent, first_group, metadata_index } = request;
        if metadata_index > self.catalog.get_state().index && first_group > self.find_announced_split(parent) {
            self.split_preparations.early_requests.lock().insert(parent, request);
        }
        if first_group.is_some_and(|group| self.has_split_children(group)) {
            return SplitReadiness::Ready;
        }
        let readiness = self.find_splittable_replica(parent).and_then(|replica| match first_group {
            Some(group) => {
                Ok(self.split_preparations.readinesses.lock().get(&group).cloned().unwrap_or(SplitReadiness::Undecided))
            }
            None => self.check_split_resources(&replica).map(|()| SplitReadiness::Ready),
        });
        readiness.unwrap_or_else(SplitReadiness::Refused)
    }

    /// Returns whether the local replicas of `first_group` and its sibling are open. They then account for their rewrites.
    pub fn has_split_children(&self, first_group: u64) -> bool {
        let is_open = |group| self.multiraft.get_replica(GroupId(group)).is_some_and(|it| it.get_reader().is_some());
        is_open(first_group) && is_open(first_group + 1)
    }

    /// Returns the local replica of `group` if children could be derived from it.
    pub fn find_splittable_replica(&self, group: GroupId) -> Result<LocalReplica> {
        let replica = self.multiraft.get_replica(group).and_then(LocalReplica::new);
        let is_intact =
            |it: &LocalReplica| !it.handle.is_damaged() && !it.handle.is_halted() && !it.reader.is_disputed();
        let create_error = || Error::new(ErrorCode::NoQuorum, format!("node {} has no intact replica", self.config.id));
        replica.filter(is_intact).ok_or_else(create_error)
    }

    /// Fails if this node lacks the memory for the children of `parent`, or the disk space for their rewrites.
    pub fn check_split_resources(&self, parent: &LocalReplica) -> Result<()> {
        let (state, group) = (self.catalog.get_state(), parent.handle.get_group());
        if let Some(collection) = state.find_generation(parent.reader.get_descriptor().collection) {
            check_split_memory(&self.runtime.memory, &state, collection, group, self.config.id)?;
        }
        let byte_count = parent.reader.get_view().estimate_rewrite_bytes();
        let fits = byte_count <= self.config.tuning.index.disk_budget.get_status().get_committable_bytes();
        fits.then_some(()).ok_or_else(|| self.create_split_space_error(byte_count))
    }

    /// Reserves the disk space in which the children of `parent` rewrite its files.
    pub fn reserve_split_space(&self, parent: &LocalReplica) -> Result<SpaceAccount> {
        let byte_count = parent.reader.get_view().estimate_rewrite_bytes();
        let account = self.config.tuning.index.disk_budget.commit_space(byte_count);
        account.ok_or_else(|| self.create_split_space_error(byte_count))
    }

    fn create_split_space_error(&self, byte_count: u64) -> Error {
        let message = format!(
            "the children would need about {byte_count} bytes on node {}, whose disk has room for {}; free space or add nodes",
            self.config.id,
            self.config.tuning.index.disk_budget.get_status().get_committable_bytes()
        );
        Error::new(ErrorCode::DiskFull, message)
    }
}

/// Returns the error of a split of `shard` that the nodes have refused with `errors`. The lack of a resource gives the code.
pub fn combine_split_refusals(shard: ShardId, errors: Vec<Error>) -> Error {
    let code = errors.iter().map(|error| error.code).find(|&code| code != ErrorCode::NoQuorum);
    let causes = Vec::from_iter(errors.into_iter().map(|error| error.message)).join(". Also, ");
    Error::new(code.unwrap_or(ErrorCode::NoQuorum), format!("`shard` {shard} was not split: {causes}"))
}
