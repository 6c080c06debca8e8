//! Confirms that a shard's voters are still those that the catalog lists, without the metadata group.

use std::collections::BTreeSet;

use futures::future::join_all;
use raftsearch_index::DocumentParts;
use raftsearch_model::{LogIndex, NodeId, ShardId};
use raftsearch_runtime::Instant;

use super::tally::{Tally, Verdict};
use crate::protocol::{Check, ConfirmCall, Request, Response, Vote};
use crate::{CollectionRoutes, Coordinator};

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
            (node, self.supervise_call(node, Request::Confirm(call.clone()), deadline, || false).await)
        };
        let mut tallies = Vec::from_iter(configurations.iter().map(|_| Tally::new(Verdict::Open)));
        for (node, response) in join_all(nodes.iter().map(ask_node)).await {
            let Ok(Response::Confirm(reply)) = response else { continue };
            for ((tally, &(_, index)), vote) in tallies.iter_mut().zip(configurations).zip(reply.votes) {
                if matches!(vote, Vote::Current { configuration_index, .. } if configuration_index == index) {
                    tally.add_vote(node, vote);
                }
            }
        }
        tallies.iter().filter(|tally| tally.verdict == Verdict::Current).count()
    }
}
