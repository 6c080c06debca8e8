//! A voter's part in the admission of a split: it reserves disk space, and does the slow work before the fence.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use raftsearch_context::{LocalReplica, MemberContext};
use raftsearch_index::SegmentRoutingKeys;
use raftsearch_model::{Error, ErrorCode, FormatVersion, Result};
use raftsearch_multiraft::{Configuration, GroupId};
use raftsearch_protocol::splits::{ReadinessRequest, SplitReadiness};
use raftsearch_replica::Service;
use raftsearch_routing::KeyLayout;
use raftsearch_runtime::{Pool, SpaceAccount, SpaceUsage};
use raftsearch_shard::SplitRecord;

use super::{STEP_INTERVAL, find_parent, run_split, wait_for_split_entry};

/// The pause after a failed preparation.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this time, a preparation goes on although memtables wait for their builds. That only lengthens the pause.
const BUILD_TIMEOUT: Duration = Duration::from_secs(15);
const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether this node derives the children of `record`. Otherwise it has no space for them, and receives snapshots.
pub(super) fn may_derive(member: &MemberContext, record: &SplitRecord) -> bool {
    member.catalog.get_cluster_version() < FormatVersion::V5 || !has_refused(member, record.plan.children[0].0.0)
}

/// Returns whether this node cannot found `first_group` and its sibling.
pub(super) fn has_refused(member: &MemberContext, first_group: u64) -> bool {
    matches!(member.split_preparations.readinesses.lock().get(&first_group), Some(SplitReadiness::Refused(_)))
}

/// Returns whether `parent` is large enough for work before the fence. The derivation repeats every sync in any case.
pub(super) fn has_slow_work(member: &MemberContext, parent: &LocalReplica) -> bool {
    parent.reader.get_view().estimate_rewrite_bytes() >= member.config.tuning.min_prepared_split_bytes
}

/// Runs `run_split` for the local replica of `group`, and meanwhile prepares its split and holds the reservation.
pub(super) async fn run_prepared_split(member: &MemberContext, service: &Service, group: GroupId) {
    let run_steps = async {
        loop {
            let index = member.catalog.get_state().index;
            run_split(member, service, group).await;
            if member.find_announced_split(group).is_none() {
                return;
            }
            let wait_for_fence = member.find_splittable_replica(group).ok().map(async |replica| {
                wait_for_split_entry(&replica, replica.reader.get_split().map(|record| record.index)).await;
            });
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(wait_for_fence) => {}
                () = member.wait_for_metadata_change(index, member.runtime.now() + STEP_INTERVAL) => {}
            }
        }
    };
    tokio::select! {
        biased;
        never = prepare_splits(member, group) => match never {},
        () = run_steps => {}
    }
}

async fn prepare_splits(member: &MemberContext, group: GroupId) -> Infallible {
    loop {
        let Some(first_group) = find_first_group(member, group) else {
            member.runtime.sleep(STEP_INTERVAL).await;
            continue;
        };
        let mut preparation = Preparation { member, group, first_group, reservation: None, routing_keys: Vec::new() };
        let wait_for_other_children = async {
            while find_first_group(member, group) == Some(first_group) {
                member.runtime.sleep(STEP_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            never = preparation.run_steps() => match never {},
            () = wait_for_other_children => {}
        }
    }
}

/// Returns the group of the lower child of the newest split of `parent`.
fn find_first_group(member: &MemberContext, parent: GroupId) -> Option<u64> {
    let known_group = find_parent(member, parent).and_then(|(replica, split)| {
        split.map(|it| it.first_group).or_else(|| Some(replica.reader.get_split()?.plan.children[0].0.0))
    });
    known_group.max(member.find_announced_split(parent))
}

/// This node's state of one split.
struct Preparation<'a> {
    member: &'a MemberContext,
    group: GroupId,
    first_group: u64,
    reservation: Option<SpaceAccount>,
    /// The children find them in the node's cache.
    routing_keys: Vec<Arc<SegmentRoutingKeys>>,
}

impl Preparation<'_> {
    async fn run_steps(&mut self) -> Infallible {
        let runtime = &self.member.runtime;
        loop {
            let result = match self.member.find_splittable_replica(self.group) {
                Ok(replica) => match replica.reader.get_split() {
                    Some(record) => self.reserve_after_fence(&replica, &record).await,
                    None => self.prepare_fence(&replica).await,
                },
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                self.release_resources();
                self.set_readiness(SplitReadiness::Refused(error));
            }
            runtime.sleep(STEP_INTERVAL).await;
        }
    }

    fn release_resources(&mut self) {
        (self.reservation, self.routing_keys) = (None, Vec::new());
    }

    fn set_readiness(&self, readiness: SplitReadiness) {
        self.member.split_preparations.readinesses.lock().insert(self.first_group, readiness);
    }

    async fn prepare_fence(&mut self, parent: &LocalReplica) -> Result<()> {
        let (member, byte_count) = (self.member, parent.reader.get_view().estimate_rewrite_bytes());
        if let Some(reservation) = &mut self.reservation {
            reservation.set_usage(SpaceUsage { committed_bytes: byte_count, ..SpaceUsage::default() });
            return Ok(());
        }
        if !parent.is_ready() {
            return Ok(());
        }
        member.check_split_resources(parent)?;
        self.reservation = Some(member.reserve_split_space(parent)?);
        if has_slow_work(member, parent) {
            self.set_readiness(SplitReadiness::Preparing);
            let result = tokio::select! {
                biased;
                result = self.do_slow_work(parent) => result,
                () = wait_for_split_entry(parent, None) => Ok(()),
            };
            if let Err(error) = result {
                self.release_resources();
                self.set_readiness(SplitReadiness::Refused(error));
                self.discard_links().await;
                member.runtime.sleep(RETRY_DELAY).await;
                return Ok(());
            }
        }
        self.set_readiness(SplitReadiness::Ready);
        Ok(())
    }

    fn list_children(&self) -> [GroupId; 2] {
        [self.first_group, self.first_group + 1].map(GroupId)
    }

    /// Does the work of a derivation that takes time in proportion to the size of `parent`. The second pass covers the
    /// writes during the first.
    async fn do_slow_work(&mut self, parent: &LocalReplica) -> Result<()> {
        let MemberContext { runtime, config, .. } = self.member;
        let (layout, deadline) =
            (KeyLayout::from_settings(&parent.reader.get_descriptor().settings), runtime.now() + BUILD_TIMEOUT);
        for _ in 0..2 {
            while parent.reader.get_view().count_memtables() > 2 && runtime.now() < deadline {
                runtime.sleep(BUILD_POLL_INTERVAL).await;
            }
            let (view, cache) = (parent.reader.get_view(), config.tuning.index.routing_key_cache.clone());
            let keys = runtime.run_blocking(Pool::Bulk, move || view.cache_routing_keys(layout, &cache)).await;
            self.routing_keys = keys.inspect_err(|error| parent.report_error(error)).unwrap_or_default();
            self.link_files().await?;
        }
        Ok(())
    }

    /// Syncs the parent's files, and gives them to both children.
    async fn link_files(&self) -> Result<()> {
        let MemberContext { multiraft, config, .. } = self.member;
        multiraft.checkpoint_group(self.group).await;
        for child in self.list_children() {
            // Without a result, the derivation does the work.
            if let Some(Err(error)) = multiraft.prepare_derivation(self.group, child).await {
                let code =
                    if error.kind() == ErrorKind::StorageFull { ErrorCode::DiskFull } else { ErrorCode::NoQuorum };
                return Err(Error::new(
                    code,
                    format!("node {} cannot give the children its files: {error}", config.id),
                ));
            }
        }
        Ok(())
    }

    async fn discard_links(&self) {
        join_all(self.list_children().map(|child| self.member.multiraft.discard_unused_files(child, 0))).await;
    }

    /// Holds or takes the reservation until the children are open. Without one, it fails only if they can do without this node.
    async fn reserve_after_fence(&mut self, parent: &LocalReplica, record: &SplitRecord) -> Result<()> {
        let (member, founders) = (self.member, &record.plan.configuration);
        let own_disk = (member.config.id, member.multiraft.get_identity().get_disk_id());
        let is_founder = founders.voters.iter().any(|voter| (voter.node, voter.disk) == own_disk);
        if record.is_released || !is_founder || member.has_split_children(self.first_group) {
            self.release_resources();
            member.split_preparations.readinesses.lock().remove(&self.first_group);
            return Ok(());
        }
        match self.reservation.take().map_or_else(|| member.reserve_split_space(parent), Ok) {
            Ok(reservation) => {
                self.reservation = Some(reservation);
                self.set_readiness(SplitReadiness::Ready);
            }
            Err(error) => {
                member
                    .split_preparations
                    .readinesses
                    .lock()
                    .entry(self.first_group)
                    .or_insert(SplitReadiness::Refused(error.clone()));
                if self.has_other_majority(founders).await {
                    return Err(error);
                }
                self.set_readiness(SplitReadiness::Preparing);
            }
        }
        Ok(())
    }

    /// Returns whether a majority of `founders` without this node has the children, or the space for them.
    async fn has_other_majority(&self, founders: &Configuration) -> bool {
        let request = ReadinessRequest { parent: self.group, first_group: Some(self.first_group), metadata_index: 0 };
        let nodes = founders.voters.iter().map(|voter| voter.node).filter(|&node| node != self.member.config.id);
        let fetch = async |node| (node, self.member.fetch_split_readiness(node, request).await);
        let readinesses = join_all(nodes.map(fetch)).await;
        founders.has_quorum(|voter| readinesses.contains(&(voter.node, SplitReadiness::Ready)))
    }
}

impl Drop for Preparation<'_> {
    fn drop(&mut self) {
        self.member.split_preparations.readinesses.lock().remove(&self.first_group);
    }
}
