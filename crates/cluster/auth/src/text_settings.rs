//! Makes every majority of all nodes include one that has an acknowledged change of the synonyms or field weights.
//!
//! A commit alone does not: it takes only 3 voters of any number of nodes, and a follower applies it later.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftsearch_model::{Error, ErrorCode, FormatVersion, LogIndex, NodeId, Result};
use raftsearch_multiraft::DiskId;
use raftsearch_runtime::Instant;

use crate::{CALL_TIMEOUT, KeyLease, Subject};

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl KeyLease {
    /// Returns once half of all nodes have applied the change at `change_index`. A node that is down and whose disk is in
    /// `lost_disks` counts as one of them, since it never votes again.
    pub async fn wait_until_text_settings_hold(
        &self,
        change_index: LogIndex,
        lost_disks: &BTreeSet<(NodeId, DiskId)>,
        deadline: Instant,
    ) -> Result<()> {
        let (member, state) = (&self.member, self.member.catalog.get_state());
        let mut polls = FuturesUnordered::from_iter(state.nodes.iter().map(|(&node, record)| async move {
            let mut interval = FIRST_POLL_INTERVAL;
            while member.multiraft.is_node_alive(node) || !lost_disks.contains(&(node, record.disk)) {
                let vote = self.fetch_vote(node, Subject::TextSettings, deadline).await;
                if vote.is_some_and(|vote| vote.change_index >= change_index) {
                    break;
                }
                member.runtime.sleep(interval).await;
                interval = MAX_POLL_INTERVAL.min(2 * interval);
            }
            node
        }));
        let member_lists = [state.earlier_member_lists.as_slice(), &[state.nodes.keys().copied().collect()]].concat();
        let mut current_nodes = BTreeSet::new();
        while member_lists
            .iter()
            .any(|nodes| 2 * nodes.iter().filter(|&it| current_nodes.contains(it)).count() < nodes.len())
        {
            let Ok(Some(node)) = member.runtime.timeout_at(deadline, polls.next()).await else {
                let nodes = Vec::from_iter(state.nodes.keys().filter(|&node| !current_nodes.contains(node)));
                let message = format!(
                    "the change is committed, but the nodes {nodes:?} have not confirmed it, and may search with the earlier \
                     synonyms or field weights; start them, or drain those that are lost"
                );
                return Err(Error::new(ErrorCode::OutcomeUnknown, message));
            };
            current_nodes.insert(node);
        }
        Ok(())
    }

    /// Lets this node vote once it has every change that an earlier process of it may have confirmed.
    pub(crate) async fn become_text_voter(&self) {
        let member = &self.member;
        if !self.is_text_voter.load(Ordering::Acquire) && member.catalog.get_cluster_version() >= FormatVersion::V4 {
            let is_current = self.is_confirmed_by_majority(Subject::TextSettings).await
                || member.sync_catalog(member.runtime.now() + CALL_TIMEOUT).await;
            self.is_text_voter.fetch_or(is_current, Ordering::Release);
        }
    }
}
