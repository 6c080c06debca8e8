//! Removes the directories that no replica owns. They are found on the disk, because the catalog does not list a snapshot
//! that was being received, or the links of an interrupted split.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_multiraft::GroupId;

const DROP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between two scans without a drop.
const SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// Scans the disk after each drop and split, and regularly for the transfers that began after it or whose move was redirected.
pub(super) async fn remove_unused_files(member: &MemberContext) -> Infallible {
    let (mut removals, mut scan_time, mut unplaced_groups) = ((0, 0), member.runtime.now(), BTreeSet::new());
    loop {
        member.runtime.sleep(DROP_POLL_INTERVAL).await;
        let is_due = member.runtime.now() >= scan_time + SCAN_INTERVAL;
        let state = member.catalog.get_state();
        let current_removals = (state.last_drop_index, state.count_obsolete_parents());
        if std::mem::replace(&mut removals, current_removals) != current_removals || is_due {
            remove_dropped_groups(member).await.ok();
        }
        if is_due {
            unplaced_groups = remove_unplaced_groups(member, &unplaced_groups).await.unwrap_or_default();
            scan_time = member.runtime.now();
        }
    }
}

/// Removes all files of the groups that the catalog has dropped, those of deleted parents, and the derived files of earlier
/// processes.
pub(crate) async fn remove_dropped_groups(member: &MemberContext) -> anyhow::Result<()> {
    let (multiraft, state) = (&member.multiraft, member.catalog.get_state());
    for group in multiraft.list_stored_groups().await? {
        let is_deleted_parent = multiraft.get_replica(group).is_none() && state.is_obsolete_parent(group);
        if state.is_group_dropped(group) {
            multiraft.destroy_group(group);
        } else if !is_deleted_parent && !multiraft.is_former_scratch_group(group) {
            continue;
        }
        multiraft.discard_unused_files(group, 0).await?;
    }
    Ok(())
}

/// Returns the stored groups that have neither a replica nor a placement on this node. It removes the files of those that
/// are also in `earlier_groups`, the result of the previous scan, so that no transfer loses its files to a lagging catalog.
async fn remove_unplaced_groups(
    member: &MemberContext,
    earlier_groups: &BTreeSet<GroupId>,
) -> anyhow::Result<BTreeSet<GroupId>> {
    let is_unplaced = |&group: &GroupId| {
        let state = member.catalog.get_state();
        member.multiraft.get_replica(group).is_none()
            && state.find_placement(group).is_some_and(|it| it.iter_nodes().all(|node| node != member.config.id))
    };
    let mut groups = member.multiraft.list_stored_groups().await?;
    groups.retain(is_unplaced);
    if !groups.is_disjoint(earlier_groups) && member.sync_catalog(member.runtime.now() + PROPOSAL_TIMEOUT).await {
        for &group in groups.intersection(earlier_groups).filter(|group| is_unplaced(group)) {
            member.multiraft.discard_unused_files(group, 0).await?;
        }
    }
    Ok(groups)
}
