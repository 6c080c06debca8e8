//! The steps of a split up to the entry that retires the parent.

use raftsearch_context::{LocalReplica, MemberContext, create_descriptor};
use raftsearch_metadata::{Collection, Split};
use raftsearch_model::{FormatVersion, SplitId};
use raftsearch_multiraft::{Configuration, GroupId, Target};
use raftsearch_replica::Service;
use raftsearch_routing::choose_cut;
use raftsearch_runtime::Pool;
use raftsearch_shard::{Command, Fence, SplitPlan};

use super::preparation::has_refused;
use crate::reindex::commit_command;

/// The number of documents from which the cut is chosen.
const SAMPLE_SIZE: u64 = 4096;

/// Chooses the cut, and commits the entry that retires the parent. The parent's voters found the children.
pub(super) async fn commit_split(
    member: &MemberContext,
    service: &Service,
    replica: &LocalReplica,
    split: Split,
) -> Option<()> {
    let state = member.catalog.get_state();
    let has_documents = match replica.reader.get_split() {
        Some(record) => record.is_superseded_by(GroupId(split.first_group)),
        None => matches!(replica.reader.get_fence(), Fence::Lifted(_)),
    };
    let collection = state.find_generation(split.collection).filter(|_| has_documents && replica.is_ready())?;
    let (view, layout) = (replica.reader.get_view(), collection.shard_map.get_layout());
    let keys = member.runtime.run_blocking(Pool::Compute, move || view.sample_routing_keys(layout, SAMPLE_SIZE)).await;
    let keys = keys.inspect_err(|error| replica.report_error(error)).ok()?;
    let cut = choose_cut(collection.shard_map.get_range(split.parent), keys);
    let split_id = match state.version >= FormatVersion::V5 {
        true => SplitId::from_random(member.runtime.random.generate_u64()),
        false => SplitId::default(),
    };
    // The descriptors need the founding shard count, which is the modulus of hash routing.
    let collection = Collection {
        settings: collection.settings.clone(),
        ..collection.split_at(cut, split.first_group, split_id, 0)?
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
