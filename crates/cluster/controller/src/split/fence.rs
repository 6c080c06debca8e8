//! The steps of a split up to the entry that retires the parent.

use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT, create_descriptor};
use raftsearch_metadata::{Collection, Split, SplitCommand, SplitDecision};
use raftsearch_model::{RoutingKey, SplitId, get_epoch};
use raftsearch_multiraft::{Configuration, GroupId, Target};
use raftsearch_replica::Service;
use raftsearch_routing::choose_cut;
use raftsearch_runtime::Pool;
use raftsearch_shard::{Command, Fence, SplitPlan};

use super::preparation::has_refused;
use super::routing::propose_step;
use crate::reindex::commit_command;

/// The number of documents from which the cut is chosen.
const SAMPLE_SIZE: u64 = 4096;

/// Commits the entry that retires the parent, or first the metadata's decision. The parent's voters found the children.
pub(super) async fn commit_split(
    member: &MemberContext,
    service: &Service,
    replica: &LocalReplica,
    split: Split,
) -> Option<()> {
    // An earlier attempt may still be in the log.
    let catch_up = replica.handle.wait_until_applied(replica.handle.get_last_term_and_index().1);
    member.runtime.timeout_at(member.runtime.now() + PROPOSAL_TIMEOUT, catch_up).await.ok()?.ok()?;
    let state = member.catalog.get_committed_state();
    (state.splits.get(&replica.handle.get_group().0) == Some(&split)).then_some(())?;
    let has_documents = match replica.reader.get_split() {
        Some(record) => record.is_superseded_by(GroupId(split.first_group)),
        None => matches!(replica.reader.get_fence(), Fence::Lifted(_)),
    };
    let collection = state.find_generation(split.collection).filter(|_| has_documents && replica.is_ready())?;
    let (cut, split_id) = match split.decision {
        Some(decision) => (decision.cut, decision.split_id),
        None => {
            let (cut, epoch) =
                (sample_cut(member, replica, collection).await?, get_epoch(replica.handle.get_applied_index()));
            if state.needs_decision(&split) {
                let decision =
                    SplitDecision { cut, split_id: SplitId::from_random(member.runtime.random.generate_u64()), epoch };
                return propose_step(member, SplitCommand::Decide { first_group: split.first_group, decision }).await;
            }
            (cut, SplitId::default())
        }
    };
    let collection = match split.is_routed {
        true => collection.clone(),
        // The descriptors need the founding shard count, which is the modulus of hash routing.
        false => Collection {
            settings: collection.settings.clone(),
            ..collection.split_at(cut, split.first_group, split_id, 0)?
        },
    };
    let describe =
        |shard| (GroupId(collection.shard_map.get_group(shard)), create_descriptor(&state, &collection, shard));
    let children = collection.shard_map.find_children(split.parent)?.map(describe);

    let current = Some(replica.handle.get_configuration()).filter(|it| !it.is_joint())?;
    let voters = current.voters.iter().map(|voter| voter.node).collect();
    let preferred_leader = (!has_refused(member, split.first_group)).then_some(member.config.id);
    // The replica ids have the recovery epoch, so children from before a forced recovery of the parent are superseded.
    let configuration = Configuration {
        voters: current.voters.clone(),
        next_replica: current.next_replica,
        target: Target { voters, preferred_leader, ..Target::default() },
        ..Configuration::default()
    };
    let command = Command::Split(Box::new(SplitPlan { cut, children, configuration }));
    commit_command(member, service, replica, command).await.then_some(())
}

/// Chooses the cut from a sample of the documents of `replica`.
async fn sample_cut(member: &MemberContext, replica: &LocalReplica, collection: &Collection) -> Option<RoutingKey> {
    let (view, layout) = (replica.reader.get_view(), collection.shard_map.get_layout());
    let keys = member.runtime.run_blocking(Pool::Compute, move || view.sample_routing_keys(layout, SAMPLE_SIZE)).await;
    let keys = keys.inspect_err(|error| replica.report_error(error)).ok()?;
    Some(choose_cut(collection.shard_map.get_range(replica.reader.get_descriptor().shard), keys))
}
