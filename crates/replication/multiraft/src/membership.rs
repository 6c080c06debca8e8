//! Plans the next step from a configuration toward a target.

use raftsearch_model::NodeId;

use crate::{Configuration, DiskId, GroupMember, Target};

/// What a leader knows about its peers.
pub(crate) trait ClusterView {
    /// Returns the disk id of `node` if it is live.
    fn get_disk(&self, node: NodeId) -> Option<DiskId>;

    /// Returns whether `member` responds and has applied nearly all of the log.
    fn is_caught_up(&self, member: &GroupMember) -> bool;
}

/// Returns the configuration that follows `current`, or `None` if `target` is reached or must wait for a replica.
///
/// New replicas are added as learners. Once all of them have caught up, one joint change replaces the voters, so the
/// group's redundancy never falls. A replica whose node has another disk now is replaced in the same way. The result's
/// `index` is left to the caller.
pub(crate) fn plan_next_configuration(
    current: &Configuration,
    target: &Target,
    cluster: &impl ClusterView,
) -> Option<Configuration> {
    let has_its_disk = |member: &GroupMember| cluster.get_disk(member.node).is_none_or(|disk| disk == member.disk);
    let create_next = || Configuration { target: target.clone(), ..current.clone() };
    let has_lost_voter = !current.voters.iter().all(has_its_disk);
    let repair_target = has_lost_voter.then(|| plan_repair_target(current, target, cluster)).flatten();
    let target = repair_target.as_ref().unwrap_or(target);
    let is_expected = |member: &GroupMember| {
        (target.voters.contains(&member.node) || target.learners.contains(&member.node)) && has_its_disk(member)
    };
    // The newest replica of a node supersedes an older one, even while the node is down.
    let find_replica = |node: NodeId| {
        let replicas = current.iter_members().filter(|member| member.node == node && has_its_disk(member));
        replicas.max_by_key(|member| member.replica)
    };

    if current.is_joint() {
        let mut next = create_next();
        let is_demoted = |member: &GroupMember| {
            !current.voters.contains(member) && is_expected(member) && find_replica(member.node) == Some(member)
        };
        next.learners.extend(std::mem::take(&mut next.outgoing_voters).into_iter().filter(is_demoted));
        return Some(next);
    }

    let expected_nodes = || target.voters.iter().chain(&target.learners).copied();
    let lacks_replica = |node: NodeId| find_replica(node).is_none() && cluster.get_disk(node).is_some();
    if !current.learners.iter().all(is_expected) || expected_nodes().any(lacks_replica) {
        let mut next = create_next();
        next.learners.retain(is_expected);
        for node in expected_nodes().filter(|&node| lacks_replica(node)) {
            if !next.learners.iter().any(|learner| learner.node == node) {
                next.learners.push(GroupMember { replica: next.next_replica, node, disk: cluster.get_disk(node)? });
                next.next_replica += 1;
            }
        }
        return Some(next);
    }

    let is_eligible = |member: &GroupMember| current.voters.contains(member) || cluster.is_caught_up(member);
    let mut voters: Vec<GroupMember> =
        target.voters.iter().filter_map(|&node| find_replica(node).copied()).filter(is_eligible).collect();
    // While a replica of the target is missing, voters may be added up to the target's count, but none is removed.
    if voters.len() < target.voters.len() {
        let is_superseded = |voter: &GroupMember| find_replica(voter.node) != Some(voter);
        if current.voters.iter().any(is_superseded) {
            return None;
        }
        voters.retain(|voter| !current.voters.contains(voter));
        voters.truncate(target.voters.len().saturating_sub(current.voters.len()));
        voters.extend(&current.voters);
    } else if matches!(voters[..], [voter] if current.voters.len() > 1 && !current.voters.contains(&voter)) {
        // Only a voter can prepare to replace several. See `group::only_replica`.
        voters.extend(current.voters.iter().filter(|voter| find_replica(voter.node) == Some(voter)));
    }
    voters.sort_unstable_by_key(|voter| voter.replica);
    voters.dedup();
    let is_unchanged =
        voters.len() == current.voters.len() && voters.iter().all(|voter| current.voters.contains(voter));
    if is_unchanged {
        return None;
    }
    let mut next = create_next();
    next.learners.retain(|learner| !voters.contains(learner));
    next.outgoing_voters = std::mem::replace(&mut next.voters, voters);
    next.has_quorum(|voter| cluster.is_caught_up(voter)).then_some(next)
}

/// Returns a target that keeps the votes on the nodes of `current`, if `target` has a new voter that is down. The
/// replacement of a lost disk must not wait for that node.
fn plan_repair_target(current: &Configuration, target: &Target, cluster: &impl ClusterView) -> Option<Target> {
    let voters: Vec<NodeId> = current.voters.iter().map(|voter| voter.node).collect();
    let is_blocked = target.voters.iter().any(|&node| !voters.contains(&node) && cluster.get_disk(node).is_none());
    let other_nodes = target.voters.iter().chain(&target.learners).copied().filter(|node| !voters.contains(node));
    let learners = other_nodes.collect();
    is_blocked.then_some(Target { voters, learners, ..*target })
}

/// Returns whether `current` equals `target` without a need to plan. It allocates nothing, because it runs every tick.
pub(crate) fn is_target_reached(current: &Configuration, target: &Target, cluster: &impl ClusterView) -> bool {
    let are_equal = |members: &[GroupMember], nodes: &[NodeId]| {
        members.len() == nodes.len()
            && members.iter().all(|member| {
                nodes.contains(&member.node) && cluster.get_disk(member.node).is_none_or(|disk| disk == member.disk)
            })
    };
    !current.is_joint() && are_equal(&current.voters, &target.voters) && are_equal(&current.learners, &target.learners)
}
