//! Confirms that a shard's voters are still those that the catalog lists, without the metadata group.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use raftsearch_index::DocumentParts;
use raftsearch_model::{LogIndex, NodeId, ShardId};
use raftsearch_runtime::Instant;

use super::tally::{Tally, Verdict};
use crate::protocol::{Answer, BatchCall, BatchEncoder, CallRequest, Check, ConfirmCall, Reply, Vote};
use crate::{CollectionRoutes, Coordinator};

/// How often an unanswered call checks that its node is alive.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(10);

impl Coordinator {
    /// Counts the shards of `configurations`, each with the log index of a configuration, that have committed neither a
    /// later configuration nor a split or drop. A majority of that configuration's voters, among `nodes`, must confirm it.
    pub async fn count_current_configurations(
        &self,
        routes: &CollectionRoutes,
        configurations: &[(ShardId, LogIndex)],
        nodes: &BTreeSet<NodeId>,
        deadline: Instant,
    ) -> usize {
        let create_check = |&(shard, _): &(ShardId, _)| Check {
            shard,
            position: 0,
            ids: Default::default(),
            returns_documents: false,
        };
        let call = &ConfirmCall {
            collection: routes.first_group,
            fetches: Vec::new(),
            parts: DocumentParts::new(false, false),
            tenant: Default::default(),
            checks: configurations.iter().map(create_check).collect(),
            shared_tenant: None,
        };
        let ask_node = |&node| async move {
            let call = BatchCall { request: CallRequest::Confirm(call.clone()), deadline };
            (node, self.send_single_call(node, call).await)
        };
        let mut tallies = Vec::from_iter(configurations.iter().map(|_| Tally::new(Verdict::Open)));
        for (node, response) in join_all(nodes.iter().map(ask_node)).await {
            let Some(Ok(Answer::Confirm(reply))) = response.map(|reply| reply.result) else { continue };
            for ((tally, &(_, index)), vote) in tallies.iter_mut().zip(configurations).zip(reply.votes) {
                if matches!(vote, Vote::Current { configuration_index, .. } if configuration_index == index) {
                    tally.add_vote(node, vote);
                }
            }
        }
        tallies.iter().filter(|tally| tally.verdict == Verdict::Current).count()
    }

    /// Returns the reply to `call`, unless its deadline passes or `node` dies first.
    async fn send_single_call(&self, node: NodeId, call: BatchCall) -> Option<Reply> {
        if node == self.node_id {
            return Some(self.cluster.answer_locally(call).await);
        }
        let deadline = call.deadline;
        let mut parts = self.cluster.send_batch(node, vec![call], false, &mut BatchEncoder::default());
        while self.cluster.is_node_alive(node) && self.runtime.now() < deadline {
            let check_time = deadline.min(self.runtime.now() + LIVENESS_INTERVAL);
            if let Ok(part) = self.runtime.timeout_at(check_time, parts.next()).await {
                return Some(part?.replies.pop()?.1);
            }
        }
        None
    }
}
