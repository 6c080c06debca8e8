//! Asks a voter for its recent writes once, on behalf of all searches that have begun. See `journal/design/shared-probe.md`.
//!
//! Invariant: a probe is joined only before it is sent, so its reply is later than the start of each of its searches.

use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_model::{LogIndex, NodeId, ShardId};
use raftsearch_runtime::Instant;
use smallvec::SmallVec;
use tokio::sync::SetOnce;

use crate::protocol::{ProbeCall, Request, Response, ShardWrites, Vote};
use crate::{CallError, CollectionRoutes, Coordinator};

/// The log index that a node's replica of each shard has applied, in ascending shard order.
pub type AppliedIndexes = SmallVec<[(ShardId, LogIndex); 16]>;

/// One call to one voter.
pub(crate) struct Probe {
    pub node: NodeId,
    reply: SetOnce<Result<Vec<ShardWrites>, CallError>>,
}

impl Probe {
    pub fn is_pending(&self) -> bool {
        !self.reply.initialized()
    }

    pub async fn wait_for_reply(&self) -> Result<(), CallError> {
        self.reply.wait().await.as_ref().map(drop).map_err(|&error| error)
    }

    /// Returns the node's vote on the documents with `key_hashes` in the view at `position`, if the reply has arrived and
    /// shows that they are current.
    pub fn derive_vote(
        &self,
        shard: ShardId,
        position: LogIndex,
        key_hashes: impl Iterator<Item = u64>,
    ) -> Option<Vote> {
        let shards = self.reply.get()?.as_ref().ok()?;
        shards[shards.binary_search_by_key(&shard, |it| it.shard).ok()?].derive_vote(position, key_hashes)
    }
}

struct UnsentProbe {
    probe: Arc<Probe>,
    positions: Vec<(ShardId, LogIndex)>,
    /// The latest deadline of its searches.
    deadline: Instant,
}

/// The probes of one collection that searches may still join, at most one for each node.
#[derive(Clone, Default)]
pub(crate) struct ProbeQueue(Arc<Mutex<Vec<UnsentProbe>>>);

impl Coordinator {
    /// Returns a probe of `node` that is not sent yet. It asks for the writes after `positions`, or after earlier ones.
    pub(crate) fn join_probe(
        &self,
        routes: &CollectionRoutes,
        node: NodeId,
        positions: &[(ShardId, LogIndex)],
        deadline: Instant,
    ) -> Arc<Probe> {
        let mut queue = routes.probes.0.lock();
        if let Some(unsent) = queue.iter_mut().find(|unsent| unsent.probe.node == node) {
            for &(shard, position) in positions {
                if let Err(index) = unsent.positions.binary_search_by_key(&shard, |&(shard, _)| shard) {
                    unsent.positions.insert(index, (shard, position));
                }
            }
            unsent.deadline = unsent.deadline.max(deadline);
            return unsent.probe.clone();
        }
        let probe = Arc::new(Probe { node, reply: SetOnce::new() });
        queue.push(UnsentProbe { probe: probe.clone(), positions: positions.to_vec(), deadline });
        drop(queue);
        self.search_metrics.probes.increment(1);
        let (cluster, queue, collection) = (self.cluster.clone(), routes.probes.clone(), routes.first_group);
        // The task runs after those that are ready, so a busy node shares more, and an idle one waits for no timer.
        self.runtime.spawn(async move {
            let unsent = queue.0.lock().extract_if(.., |unsent| unsent.probe.node == node).next();
            let UnsentProbe { probe, positions, deadline } = unsent.expect("only this task removes the probe");
            let reply = cluster.call(node, Request::Probe(ProbeCall { collection, positions }), deadline).await;
            let list_shards = |response| if let Response::Probe(shards) = response { shards } else { Vec::new() };
            probe.reply.set(reply.map(list_shards)).ok();
        });
        probe
    }
}
