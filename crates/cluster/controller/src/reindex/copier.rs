//! Copies one shard of a reindex's source from its change feed, and fences it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{CollectionEntry, LocalReplica, MemberContext, PROPOSAL_TIMEOUT, create_document_probe};
use raftsearch_metadata::{Phase, ProgressReport, Reindex, ReindexCommand, ShardProgress};
use raftsearch_model::{
    ChangeQuery, CollectionId, CollectionSettings, DocumentChange, Error, ErrorCode, FeedPosition, FormatVersion,
    History, LogIndex, ShardChanges, ShardId, get_epoch,
};
use raftsearch_replica::Service;
use raftsearch_routing::StaleRoute;
use raftsearch_runtime::{Instant, Pool};
use raftsearch_shard::{Command, Fence, Import};

use super::commit_command;
use super::pacing::Pacer;
use super::pages::{MAX_PAGE_BYTES, PageBudget};
use super::reports::Reports;

/// Reading a page visits each segment and each patch of the shard, whatever its size.
const BATCHES_PER_PAGE: usize = 8;
const MAX_PAGE_VERSIONS: usize = 4096;
/// A page of large documents waits for those of the other shards, and takes seconds to apply. Sending it again would only
/// lengthen that queue.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait between two reads of a shard that has no further change. Its changes are the work of the switch.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const DISK_FULL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_BACKOFF: Duration = Duration::from_millis(20);
/// The throttle delays a batch for at most this long, so that the copy ends under any load.
const MAX_THROTTLE_DELAY: Duration = Duration::from_millis(500);
/// How long the switch waits for the target's builds, which never end during a bulk load.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(600);
/// The same once the writes have outpaced the copy, or if the source's own builds do not end within this time either.
const LOADED_SETTLING_TIMEOUT: Duration = Duration::from_secs(10);

/// What the copiers of one node share.
#[derive(Clone, Copy)]
pub(super) struct CopyContext<'a> {
    pub member: &'a MemberContext,
    pub service: &'a Service,
    pub reports: &'a Reports,
    pub pages: &'a PageBudget,
}

/// The work of one leader on one shard.
pub(super) struct Copier<'a> {
    context: CopyContext<'a>,
    replica: &'a LocalReplica,
    target: CollectionId,
    shard: ShardId,
    import_indexes: BTreeMap<ShardId, LogIndex>,
    /// When the last page began, and how many of its documents count for the rate limit.
    last_page: (Instant, u64),
    /// Since when every import has been refused for a full disk.
    disk_full_start: Option<Instant>,
    /// The local shards of the target whose builds have not ended since the copy, and the end of the wait for them.
    settling: Option<(Vec<ShardId>, Instant)>,
    /// Since when the source has had builds at every check of `settling`.
    source_build_start: Option<Instant>,
    pacer: Pacer<'a>,
}

/// The result of copying one page.
#[derive(PartialEq, Eq)]
enum PageOutcome {
    Incomplete,
    /// The target has every change of the view that was read.
    Complete,
    Failed,
    Expired,
}

/// Returns the limit of each shard of the source, in documents per second.
fn get_shard_rate(reindex: &Reindex) -> Option<f64> {
    reindex
        .max_documents_per_second
        .map(|rate| f64::from(rate) / (reindex.shards.len() - reindex.split_shards.len()) as f64)
}

/// Converts the vectors of `changes` to the type of `settings`. The error names no document and no value, because
/// the metadata keeps it beyond a purge, and shows it to other tenants.
fn convert_vectors(changes: &mut [DocumentChange], settings: &CollectionSettings) -> Result<(), String> {
    for change in changes {
        let DocumentChange::Written(document) = change else { continue };
        let vectors = document.content.iterate_vectors_mut();
        for vector in vectors.filter(|vector| vector.as_slice().get_type() != settings.vector_type) {
            let converted = settings
                .convert_vector(vector, settings.vector_type)
                .map_err(|_| format!("a stored vector does not fit `vector_type` {}", settings.vector_type))?;
            *vector = converted.into_owned();
        }
    }
    Ok(())
}

impl<'a> Copier<'a> {
    pub fn new(context: CopyContext<'a>, replica: &'a LocalReplica, target: CollectionId) -> Self {
        let shard = replica.reader.get_descriptor().shard;
        let (import_indexes, last_page) = (BTreeMap::new(), (context.member.runtime.now(), 0));
        let pacer = Pacer::new(context.service, replica.handle.get_group());
        Self {
            context,
            replica,
            target,
            shard,
            import_indexes,
            last_page,
            disk_full_start: None,
            settling: None,
            source_build_start: None,
            pacer,
        }
    }

    /// Returns once the reindex has ended or the replica no longer leads.
    pub async fn copy_shard(mut self) {
        let (member, replica) = (self.context.member, self.replica);
        let mut own_progress: Option<ShardProgress> = None;
        while replica.handle.is_leader() && !replica.handle.is_closed() {
            let snapshot = member.catalog.snapshot.load_full();
            let reindex = snapshot.state.find_reindex(self.target).filter(|reindex| !reindex.needs_restart);
            let (Some(reindex), Some(target)) = (reindex, snapshot.find_by_id(self.target)) else { return };
            let pause = match &reindex.shards[self.shard as usize] {
                Some(stored) => {
                    let progress = own_progress.get_or_insert_with(|| stored.clone());
                    self.advance_phase(reindex, target, progress).await
                }
                None => self.report_start(),
            };
            let (index, resume_time) = (snapshot.state.index, member.runtime.now() + pause);
            drop(snapshot);
            member.wait_for_metadata_change(index, resume_time).await;
        }
    }

    /// Proposes the position that the copy begins at. No page is read until the metadata has chosen one, because a feed
    /// that began later would omit the deletion of a document that an earlier leader has copied.
    fn report_start(&self) -> Duration {
        let view = self.replica.reader.get_view();
        if view.get_format_version() >= FormatVersion::V2 && self.replica.is_ready() {
            let (start_index, total_count) = (view.get_log_index(), view.get_document_count());
            let cursor = FeedPosition { start: start_index, ..FeedPosition::default() };
            let progress = ShardProgress {
                start_index,
                cursor,
                deleted_versions_index: 0,
                total_count,
                copied_count: 0,
                finished_phase: None,
            };
            self.report_progress(Some(progress), true);
        }
        FOLLOW_INTERVAL
    }

    fn report_progress(&self, progress: Option<ShardProgress>, is_urgent: bool) {
        let import_indexes = self.import_indexes.iter().map(|(&shard, &index)| (shard, index)).collect();
        let (reader, mut history, mut is_keyless) = (&self.replica.reader, History::default(), false);
        if let Some(ShardProgress { finished_phase: Some(Phase::Freezing { .. }), .. }) = progress {
            // The report would be encoded without the history.
            if reader.get_view().get_format_version() > self.context.member.catalog.get_cluster_version() {
                return;
            }
            is_keyless = self.context.member.catalog.get_cluster_version() >= FormatVersion::V6 && reader.is_keyless();
            history = reader.copy_history(0);
            history.retain_last(History::MAX_INHERITED_LENGTH / reader.get_descriptor().settings.shards as usize);
        }
        let report =
            ProgressReport { target: self.target, shard: self.shard, progress, import_indexes, history, is_keyless };
        self.context.reports.submit_report(report, is_urgent);
    }

    /// Does one step of the work of the current phase. Returns the pause before the next.
    async fn advance_phase(
        &mut self,
        reindex: &Reindex,
        target: &CollectionEntry,
        progress: &mut ShardProgress,
    ) -> Duration {
        let (member, replica, phase) = (self.context.member, self.replica, reindex.phase);
        let (stored, now) = (reindex.shards[self.shard as usize].as_ref(), member.runtime.now());
        let was_finished = progress.finished_phase == Some(phase);
        let (page_time, page_count) = self.last_page;
        let next_page_time = page_time
            + get_shard_rate(reindex).map_or(Duration::ZERO, |rate| Duration::from_secs_f64(page_count as f64 / rate));
        let outcome = match phase {
            Phase::Copying { .. } if now < next_page_time => {
                return FOLLOW_INTERVAL.min(next_page_time - now);
            }
            Phase::Copying { .. } => self.copy_page(reindex, target, progress).await,
            Phase::Freezing { .. } | Phase::Retiring if was_finished => PageOutcome::Complete,
            Phase::Freezing { attempt } => {
                let fence = Fence::Frozen(attempt);
                if replica.reader.get_fence() == fence
                    || commit_command(member, self.context.service, replica, Command::SetFence(fence)).await
                {
                    self.copy_page(reindex, target, progress).await
                } else {
                    PageOutcome::Failed
                }
            }
            Phase::Retiring => {
                match commit_command(member, self.context.service, replica, Command::SetFence(Fence::Retired)).await {
                    true => PageOutcome::Complete,
                    false => PageOutcome::Failed,
                }
            }
        };
        let is_finished = outcome == PageOutcome::Complete
            && match phase {
                Phase::Copying { .. } => self.has_settled(target) && self.confirm_majorities(reindex, target).await,
                Phase::Freezing { .. } => was_finished || self.confirm_majorities(reindex, target).await,
                Phase::Retiring => true,
            };
        progress.finished_phase = is_finished.then_some(phase);
        if outcome == PageOutcome::Expired {
            self.report_progress(None, true);
        } else if stored != Some(progress) {
            self.report_progress(Some(progress.clone()), is_finished && !was_finished);
        }
        match outcome {
            PageOutcome::Incomplete => Duration::ZERO,
            PageOutcome::Failed => RETRY_BACKOFF,
            PageOutcome::Complete | PageOutcome::Expired => FOLLOW_INTERVAL,
        }
    }

    async fn copy_page(
        &mut self,
        reindex: &Reindex,
        target: &CollectionEntry,
        progress: &mut ShardProgress,
    ) -> PageOutcome {
        let MemberContext { runtime, config, .. } = self.context.member;
        // Later changes are copied as fast as they are made, or the copy would never end.
        let is_throttled = progress.copied_count < progress.total_count;
        let shard_rate = get_shard_rate(reindex).filter(|_| is_throttled);
        let page_size = config.tuning.reindex_batch_size * BATCHES_PER_PAGE;
        let limit = shard_rate.map_or(page_size, |rate| page_size.min(rate.ceil() as usize));
        let mut permit = self.context.pages.acquire_permit().await;
        let start_time = runtime.now();
        let ShardChanges { mut changes, next, is_complete } = match self.read_page(progress.cursor, limit).await {
            Ok(page) => page,
            Err(outcome) => return outcome,
        };
        permit.set_byte_count(changes.iter().map(DocumentChange::estimate_byte_count).sum());
        if let Err(cause) = convert_vectors(&mut changes, &target.routes.settings) {
            self.fail_reindex(target, cause).await;
            return PageOutcome::Failed;
        }
        let is_initial = |change: &&DocumentChange| change.get_version() <= progress.start_index;
        let initial_count = changes.iter().filter(is_initial).count() as u64;
        let is_bulk = !is_complete || initial_count > 0;
        let deleted_versions = match is_complete {
            true => {
                let (reader, after) = (Arc::clone(&self.replica.reader), progress.deleted_versions_index);
                runtime
                    .run_blocking(Pool::Compute, move || reader.list_deleted_versions(after, MAX_PAGE_VERSIONS))
                    .await
            }
            false => Ok(Vec::new()),
        };
        let Ok(deleted_versions) = deleted_versions.inspect_err(|error| self.replica.report_error(error)) else {
            return PageOutcome::Failed;
        };
        let versions_index = deleted_versions.last().map_or(progress.deleted_versions_index, |last| last.log_index);
        let has_all_versions = deleted_versions.len() < MAX_PAGE_VERSIONS;
        let page = Import { source: self.shard, is_bulk, changes, deleted_versions };
        if let Err(error) = self.import_page(reindex, target, page, is_throttled).await {
            tracing::debug!(shard = self.shard, "cannot import a page: {error}");
            self.cancel_if_disk_is_full(target, &error).await;
            return PageOutcome::Failed;
        }
        (progress.cursor, progress.deleted_versions_index) = (next, versions_index);
        // A document that has changed since the start leaves the initial ones, so the position decides when they end.
        progress.copied_count = match is_complete || next.version > progress.start_index {
            true => progress.total_count,
            false => progress.total_count.min(progress.copied_count + initial_count),
        };
        (self.last_page, self.disk_full_start) = ((start_time, initial_count), None);
        if is_complete {
            self.pacer.record_complete_page();
        }
        if is_complete && has_all_versions { PageOutcome::Complete } else { PageOutcome::Incomplete }
    }

    /// A copy that does not fit would never end, and would keep the disk full for all collections.
    async fn cancel_if_disk_is_full(&mut self, target: &CollectionEntry, error: &Error) {
        let now = self.context.member.runtime.now();
        self.disk_full_start = (error.code == ErrorCode::DiskFull).then(|| self.disk_full_start.unwrap_or(now));
        if self.disk_full_start.is_some_and(|start| now - start >= DISK_FULL_TIMEOUT) {
            self.fail_reindex(target, "a disk has no space for the copy".into()).await;
            self.disk_full_start = None;
        }
    }

    async fn fail_reindex(&self, target: &CollectionEntry, cause: String) {
        tracing::error!("the reindex of collection \"{}\" is cancelled, because {cause}", target.routes.name);
        let command = raftsearch_metadata::Command::Reindex(ReindexCommand::Fail(self.target, cause));
        self.context.member.propose_command(command, self.context.member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
    }

    /// Commits `page` in batches that are short enough not to delay the searches and writes of the target's nodes.
    async fn import_page(
        &mut self,
        reindex: &Reindex,
        target: &CollectionEntry,
        mut page: Import,
        is_throttled: bool,
    ) -> raftsearch_model::Result<()> {
        let MemberContext { runtime, coordinator, config, .. } = self.context.member;
        let source_map =
            self.context.member.catalog.get_state().find_generation(reindex.source).map(|it| it.shard_map.clone());
        let source_map = source_map.ok_or_else(|| StaleRoute::Fenced.into_error(&target.routes.name))?;
        while !page.changes.is_empty() || !page.deleted_versions.is_empty() {
            let count = page.changes.len().min(config.tuning.reindex_batch_size);
            let (changes, deleted_versions) =
                (page.changes.drain(..count).collect(), std::mem::take(&mut page.deleted_versions));
            let (executor, latest_start) = (&self.context.service.executor, runtime.now() + MAX_THROTTLE_DELAY);
            let _permit = match is_throttled {
                true => executor.acquire_bulk_slot(target.routes.first_group, count, 0, latest_start).await,
                false => None,
            };
            let (batch, start) = (Import { changes, deleted_versions, ..page }, runtime.now());
            let indexes =
                coordinator.import_changes(&source_map, &target.routes, batch, start + IMPORT_TIMEOUT).await?;
            self.import_indexes.extend(indexes);
            if !is_throttled {
                self.pacer.record_later_batch(count, start);
            } else if reindex.max_documents_per_second.is_none() {
                self.pacer.record_initial_batch(count, start);
            }
        }
        Ok(())
    }

    async fn read_page(&self, after: FeedPosition, limit: usize) -> Result<ShardChanges, PageOutcome> {
        let query = ChangeQuery {
            after,
            tenant: None,
            filter: None,
            limit,
            max_bytes: MAX_PAGE_BYTES,
            requires_progress: true,
            include_vector: true,
            include_deletions: true,
        };
        let reader = Arc::clone(&self.replica.reader);
        let result = self.context.member.runtime.run_blocking(Pool::Compute, move || reader.read_changes(&query)).await;
        match result.inspect_err(|error| self.replica.report_error(error)) {
            _ if self.replica.reader.is_dropped() || self.replica.reader.is_disputed() => Err(PageOutcome::Failed),
            Ok(Some(Ok(page))) => Ok(page),
            Ok(Some(Err(expiry))) => {
                tracing::warn!(shard = self.shard, "the reindex restarts, because {expiry}");
                Err(PageOutcome::Expired)
            }
            Ok(None) | Err(_) => Err(PageOutcome::Failed),
        }
    }

    /// Returns whether this copier's share of the shards of `target` each have an intact leader with a majority, in the
    /// epoch of their imports. An import may be minutes old, and a switch to a lost shard would lose its documents.
    async fn confirm_majorities(&self, reindex: &Reindex, target: &CollectionEntry) -> bool {
        let rank = self.shard as usize - reindex.split_shards.partition_point(|&shard| shard < self.shard);
        let shards =
            target.routes.shard_map.iter_shards().skip(rank).step_by(reindex.shards.len() - reindex.split_shards.len());
        let deadline = self.context.member.runtime.now() + CONFIRMATION_TIMEOUT;
        let probe = |shard| {
            self.context.member.coordinator.call_leader(
                target.routes.get_group(shard),
                create_document_probe(),
                deadline,
            )
        };
        let replies = join_all(shards.map(probe)).await;
        let expected_epoch = get_epoch(reindex.import_indexes[0]);
        replies.into_iter().all(|reply| reply.is_ok_and(|reply| get_epoch(reply.index) == expected_epoch))
    }

    /// Returns whether the local replicas of `target` would serve searches as fast as they will later.
    fn has_settled(&mut self, target: &CollectionEntry) -> bool {
        let (now, replicas) = (self.context.member.runtime.now(), target.replicas.load());
        let list_shards = || (Vec::from_iter(target.routes.shard_map.iter_shards()), now + SETTLING_TIMEOUT);
        let (shards, deadline) = self.settling.get_or_insert_with(list_shards);
        let has_source_builds = self.replica.reader.get_view().has_pending_builds();
        self.source_build_start = has_source_builds.then(|| self.source_build_start.unwrap_or(now));
        if self.source_build_start.is_some_and(|start| now - start >= LOADED_SETTLING_TIMEOUT) {
            *deadline = now;
        } else if self.pacer.has_lagged() {
            *deadline = (now + LOADED_SETTLING_TIMEOUT).min(*deadline);
        }
        if now >= *deadline {
            return true;
        }
        shards.retain(|&shard| {
            let view = replicas.find_replica(shard).map(|replica| replica.reader.get_view());
            view.is_some_and(|view| view.needs_compaction() || view.has_pending_builds())
        });
        let has_settled =
            shards.is_empty() && target.warm_up_combined_index() && !target.combined.get_tenant_index_status().1;
        if has_settled {
            *deadline = now;
        }
        has_settled
    }
}
