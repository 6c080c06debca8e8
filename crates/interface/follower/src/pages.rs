//! Copies the pages of the source's shards.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_model::{
    Change, DocumentChange, ErrorReason, MAX_SHARD_CURSORS, Operation, ShardChangesRequest, ShardId, ShardPage,
    ShardRead, ShardStart,
};

use crate::checkpoint::ShardCheckpoint;
use crate::progress::Confirmation;
use crate::session::{Failure, Interruption, LANE_COUNT, Session, SharedState, StepResult};
use crate::{CheckpointStore, CollectionApi, is_outage};

/// Escapes make a text up to six times as large, and a body has at most 32 MiB.
const MAX_BULK_BYTES: usize = 4 << 20;

impl<Api: CollectionApi, Store: CheckpointStore> Session<'_, Api, Store> {
    /// Copies one page of each shard of `lane`, and compares one that has caught up and needs it. Then waits, unless there is
    /// more to do. A shard that fails delays no other.
    pub async fn follow_lane(&self, lane: ShardId) -> StepResult {
        let runtime = self.follower.runtime;
        let (start, poll) = (runtime.now(), self.state.borrow().poll.clone());
        let (mut has_more, mut comparable_page, mut failure) = (false, None, None);
        for reads in self.list_reads(|shard| shard % LANE_COUNT == lane).chunks(MAX_SHARD_CURSORS) {
            let confirmation = Confirmation { start_time: runtime.clock.get_unix_time_ms(), poll: poll.clone() };
            let mut pages = self.read_source(reads.to_vec()).await?;
            self.write_pages(&mut pages).await?;
            for (read, mut page) in reads.iter().zip(pages) {
                match page.error.take() {
                    Some(error) if error.reason == Some(ErrorReason::Deletions) => {
                        self.state.borrow_mut().get_shard_mut(page.shard).needs_comparison = true;
                    }
                    Some(error) => {
                        failure = Some(format!("shard {}: {error}", page.shard));
                        continue;
                    }
                    None => {}
                }
                has_more |= page.has_more;
                let mut state = self.state.borrow_mut();
                state.advance_shard(&page);
                match (page.has_more, read.include_deleted_versions) {
                    (true, _) => {}
                    (false, true) => drop(state.confirmations.insert(page.shard, confirmation.clone())),
                    (false, false) if state.checkpoint.needs_alignment => {}
                    (false, false) => comparable_page = comparable_page.or(Some(page)),
                }
            }
        }
        if let Some(page) = comparable_page {
            return self.compare_shard(&page).await;
        }
        if !has_more {
            failure.map_or(Ok(()), |cause| Err(Failure::Other(anyhow::anyhow!(cause))))?;
            let interval = self.follower.pace.poll_interval;
            let demotion = poll.and_then(|poll| poll.demotion);
            let has_new_demotion = |state: &SharedState| state.poll.as_ref().is_some_and(|it| it.demotion != demotion);
            self.wait_until_due(1, |state| has_new_demotion(state) || runtime.now() >= start + interval).await;
        }
        Ok(())
    }

    pub fn list_reads(&self, is_selected: impl Fn(ShardId) -> bool) -> Vec<ShardRead> {
        let state = self.state.borrow();
        let shards = state.checkpoint.shards.iter().filter(|(shard, _)| is_selected(**shard));
        shards.map(|(_, shard)| shard.create_read()).collect()
    }

    /// Returns the pages of `shards`, none of which has an error that ends the session.
    pub async fn read_source(&self, shards: Vec<ShardRead>) -> StepResult<Vec<ShardPage>> {
        let request = ShardChangesRequest { shards, ..self.follower.create_read_request() };
        let pages = self.follower.source.read_shard_changes(request).await.map_err(Failure::from_source)?;
        let mut failures = pages.iter().filter_map(|page| page.error.clone()).map(Failure::from_source);
        failures.find(|failure| matches!(failure, Failure::Interruption(_))).map_or(Ok(()), Err)?;
        Ok(pages)
    }

    /// Moves the changes and the deleted versions of `pages` to the standby. A page with a refused document gets its error.
    pub async fn write_pages(&self, pages: &mut [ShardPage]) -> StepResult {
        let has_data = |page: &&ShardPage| !page.changes.is_empty() || !page.deleted_versions.is_empty();
        if !pages.iter().any(|page| has_data(&page)) {
            return Ok(());
        }
        for page in pages.iter().filter(has_data) {
            self.state.borrow_mut().get_shard_mut(page.shard).token = Some(page.cursor.token);
        }
        self.save_checkpoint().await?;
        let (mut batches, mut byte_count) = (Vec::<(Vec<usize>, Vec<Operation>)>::new(), MAX_BULK_BYTES);
        for (index, page) in pages.iter_mut().enumerate() {
            for change in std::mem::take(&mut page.changes) {
                byte_count += change.estimate_byte_count();
                if byte_count > MAX_BULK_BYTES {
                    byte_count = change.estimate_byte_count();
                    batches.push(Default::default());
                }
                batches
                    .last_mut()
                    .expect("the first change begins a batch")
                    .extend([(index, create_operation(change))]);
            }
        }
        for (page_indexes, operations) in batches {
            for (line, refusal) in self.write_batch(operations.into()).await? {
                pages[page_indexes[line]].error = Some(refusal);
            }
        }
        let written_pages = pages.iter().filter(|page| page.error.is_none());
        let versions = Vec::from_iter(written_pages.flat_map(|page| page.deleted_versions.iter().copied()));
        self.follower.standby.import_deleted_versions(&self.id, &versions).await.map_err(Failure::from_standby)
    }

    /// Repeats the request under one key until each line has a result, because a delayed attempt would otherwise revert a
    /// later write. Returns the refusals, by line.
    async fn write_batch(&self, operations: Arc<[Operation]>) -> StepResult<BTreeMap<usize, raftsearch_model::Error>> {
        let key = self.follower.generate_id() + &self.id;
        let write = async || {
            let result = self.follower.standby.write_bulk(&self.id, operations.clone(), &key).await;
            let mut refusals = BTreeMap::new();
            for (line, result) in result.map_err(Failure::from_standby)?.into_iter().enumerate() {
                match result.map_err(|error| (Failure::from_standby(error.clone()), error)) {
                    Ok(result) => self.state.borrow_mut().checkpoint.standby_tokens.insert(result.token),
                    Err((Failure::Other(_), mut error)) if !is_outage(&error) => {
                        error.message = format!("the standby refuses the document {:?}: {error}", operations[line].key);
                        refusals.insert(line, error);
                    }
                    Err((failure, _)) => return Err(failure),
                }
            }
            Ok(refusals)
        };
        self.retry_step("write to the standby", write).await.map_err(Failure::Interruption)
    }

    /// Follows the new shards of a reindex from now on, and has all of them compared. The old cursors are checked afterward,
    /// so that no loss can pass between the last check of those and the first of the new ones.
    pub async fn replace_cursors(&self) -> StepResult {
        let read = async |request| self.follower.source.read_shard_changes(request).await.map_err(Failure::from_source);
        let new_pages =
            read(ShardChangesRequest { start: Some(ShardStart::Now), ..self.follower.create_read_request() }).await?;
        for reads in self.list_reads(|_| true).chunks(MAX_SHARD_CURSORS) {
            for page in
                read(ShardChangesRequest { shards: reads.to_vec(), ..self.follower.create_read_request() }).await?
            {
                match page.error.map(Failure::from_source) {
                    Some(Failure::Interruption(Interruption::Reindex)) => {}
                    Some(failure) => return Err(failure),
                    // A forced recovery of the metadata has lost the reindex. The old cursors decide what that means.
                    None => return Ok(()),
                }
            }
        }
        tracing::info!("the source has been reindexed, so all documents are compared");
        let checkpoint = &mut self.state.borrow_mut().checkpoint;
        checkpoint.start_shards(&new_pages, true);
        checkpoint.needs_alignment = true;
        Ok(())
    }
}

impl SharedState {
    /// Only the task that owns `shard` may call it.
    pub fn get_shard_mut(&mut self, shard: ShardId) -> &mut ShardCheckpoint {
        self.checkpoint.shards.get_mut(&shard).expect("a page is of a shard of the checkpoint")
    }

    /// Passes `page`, which the standby has. No write of a parent is in flight, so any lane may own its children.
    fn advance_shard(&mut self, page: &ShardPage) {
        let shard = self.get_shard_mut(page.shard);
        if page.children.is_empty() {
            (shard.cursor, shard.token) = (page.cursor, None);
            return;
        }
        let (parent, confirmation) = (*shard, self.confirmations.remove(&page.shard));
        self.checkpoint.shards.remove(&page.shard);
        for &cursor in &page.children {
            self.checkpoint.shards.insert(cursor.token.shard, ShardCheckpoint { cursor, ..parent });
            self.confirmations.extend(confirmation.clone().map(|confirmation| (cursor.token.shard, confirmation)));
        }
    }
}

fn create_operation(change: DocumentChange) -> Operation {
    match change {
        DocumentChange::Written(document) => {
            Operation { key: document.key, change: Change::Put(document.content), if_version: None }
        }
        DocumentChange::Deleted { key, .. } => Operation { key, change: Change::Delete, if_version: None },
    }
}
