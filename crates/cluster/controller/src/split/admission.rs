//! The leader's part in the admission of a split: it goes on once a majority is prepared, and aborts once none can be.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT, combine_split_refusals};
use raftsearch_metadata::{Command, Split, SplitCommand};
use raftsearch_model::{Error, ErrorCode, NodeId};
use raftsearch_multiraft::Configuration;
use raftsearch_protocol::splits::{ReadinessRequest, SplitReadiness};
use raftsearch_runtime::SpaceLevel;

use super::preparation::has_slow_work;

/// The pauses after the surveys of one step. The voters of a small shard are ready once their catalogs have the split.
const SURVEY_DELAYS: [Duration; 3] = [Duration::from_millis(2), Duration::from_millis(8), Duration::from_millis(30)];
const MINORITY_TIMEOUT: Duration = Duration::from_secs(5);
const MINORITY_POLL_INTERVAL: Duration = Duration::from_millis(30);

/// Returns whether the leader `replica` may now be fenced for `split`. It aborts a split that no majority can prepare.
pub(super) async fn admit_split(member: &MemberContext, replica: &LocalReplica, split: Split) -> bool {
    // A forced recovery has lost the children of a fenced parent, and nothing else would serve its range.
    if replica.reader.get_split().is_some() {
        return true;
    }
    let (state, parent) = (member.catalog.get_committed_state(), replica.handle.get_group());
    if state.splits.get(&parent.0) != Some(&split) {
        return false;
    }
    let request = ReadinessRequest { parent, first_group: Some(split.first_group), metadata_index: state.index };
    for delay in SURVEY_DELAYS {
        let configuration = replica.handle.get_configuration();
        let mut result = survey_voters(member, &configuration, request).await;
        if result.is_ok() && has_slow_work(member, replica) {
            wait_for_minority(member, &configuration, request).await;
            result = survey_voters(member, &configuration, request).await;
        }
        let Err(refusals) = result else { return true };
        if !configuration.has_quorum(|voter| !refusals.contains_key(&voter.node))
            || refusals.values().any(|error| error.code == ErrorCode::TooLarge)
        {
            // A split of version 4 cannot be aborted, and would block every move of its shard.
            if !state.may_abort_split(&split) {
                return true;
            }
            let cause = combine_split_refusals(split.parent, refusals.into_values().collect());
            tracing::warn!(group = %parent, "aborting a split: {cause}");
            let command = Command::Split(SplitCommand::Abort { first_group: split.first_group, cause });
            member.propose_command(command, member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
            return false;
        }
        member.runtime.sleep(delay).await;
    }
    false
}

/// Succeeds once a majority is ready. Otherwise returns why each voter that is not expected to become ready is not.
async fn survey_voters(
    member: &MemberContext,
    configuration: &Configuration,
    request: ReadinessRequest,
) -> Result<(), BTreeMap<NodeId, Error>> {
    let fetch = async |node| (node, member.fetch_split_readiness(node, request).await);
    let mut answers = FuturesUnordered::from_iter(configuration.iter_voters().map(|voter| fetch(voter.node)));
    let (mut ready_nodes, mut undecided_nodes, mut refusals) = (Vec::new(), Vec::new(), BTreeMap::new());
    let find_refusal = |node| Some((node, find_obstacle(member, node)?));
    while let Some((node, readiness)) = answers.next().await {
        match readiness {
            SplitReadiness::Ready => ready_nodes.push(node),
            SplitReadiness::Undecided => undecided_nodes.push(node),
            SplitReadiness::Preparing => refusals.extend(find_refusal(node)),
            SplitReadiness::Refused(error) => drop(refusals.insert(node, error)),
        }
        let lacks_memory = refusals.values().any(|error| error.code == ErrorCode::TooLarge);
        if !lacks_memory && configuration.has_quorum(|voter| ready_nodes.contains(&voter.node)) {
            return Ok(());
        }
    }
    // Every voter is undecided for a moment, so obstacles alone abort no split that needs no slow work.
    if !refusals.is_empty() {
        refusals.extend(undecided_nodes.into_iter().filter_map(find_refusal));
    }
    Err(refusals)
}

/// Waits a limited time for the healthy voters that are still preparing, because their work would otherwise delay requests.
async fn wait_for_minority(member: &MemberContext, configuration: &Configuration, request: ReadinessRequest) {
    let deadline = member.runtime.now() + MINORITY_TIMEOUT;
    for node in configuration.iter_voters().map(|voter| voter.node) {
        while member.runtime.now() < deadline
            && find_obstacle(member, node).is_none()
            && !member.multiraft.list_degraded_nodes().contains(&node)
            && member.fetch_split_readiness(node, request).await == SplitReadiness::Preparing
        {
            member.runtime.sleep(MINORITY_POLL_INTERVAL).await;
        }
    }
}

/// Returns why the split does not wait for `node`, which is not ready yet. A slow disk is no obstacle, and a node
/// that is stopping will soon count as down.
fn find_obstacle(member: &MemberContext, node: NodeId) -> Option<Error> {
    let is_full = match node == member.config.id {
        true => member.config.tuning.index.disk_budget.get_status().level >= SpaceLevel::Full,
        false => member.multiraft.list_full_peers().contains(&node),
    };
    let cause = match member.catalog.get_state().nodes.get(&node) {
        _ if member.multiraft.has_hung_disk(node) => "its disk hangs",
        _ if is_full => "its disk is full",
        Some(record) if record.is_draining => "is being drained",
        _ => return None,
    };
    Some(Error::new(ErrorCode::NoQuorum, format!("node {node} has not prepared its files, and {cause}")))
}
