//! The writer of a combined index, which repeats the shards' changes on it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use raftsearch_model::{CollectionSettings, DocumentKey, LogIndex, ShardId};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::MemoryUse;

use super::CombinedView;
use super::base::Base;
use super::maintenance::ShardTail;
use crate::build::Builder;
use crate::history::{KeyChange, Revision};
use crate::segment::Segment;
use crate::source::{Snapshot, read_live_row};
use crate::{Backlog, Index, IndexOptions, Result, View};

/// The index seals and merges like one of this many shards, which suits an index that receives every write.
const POLICY_SHARD_COUNT: u32 = 12;

pub(super) struct Follower {
    index: Index,
    pub builder: Builder,
    shard_map: Arc<ShardMap>,
    /// By shard, the revision whose documents `index` has, except for those of the base.
    revisions: Vec<Option<Revision>>,
    bases: Arc<Vec<Base>>,
    /// The shards whose rows have been added, and those whose segments are being built.
    added_shard_count: usize,
    pending_shard_count: usize,
    /// The added shards at the last compaction.
    compacted_shard_count: usize,
    entry_count: LogIndex,
    /// It is set when the follower is dropped.
    pub is_cancelled: Arc<AtomicBool>,
}

impl Follower {
    /// Creates an empty index.
    pub fn new(builder: Builder, settings: &CollectionSettings, options: &IndexOptions) -> Self {
        let policy_settings = CollectionSettings { shards: POLICY_SHARD_COUNT, ..settings.clone() };
        let options =
            IndexOptions { min_compressed_tokens: u64::MAX, min_combined_shards: u32::MAX, ..options.clone() };
        let shard_map = builder.combined_shard_map.clone().expect("the builder is that of a combined index");
        Self {
            index: Index::create_empty(builder.clone(), &policy_settings, options),
            builder,
            revisions: vec![None; shard_map.get_id_limit()],
            bases: Arc::new(vec![Base::default(); shard_map.get_id_limit()]),
            shard_map,
            added_shard_count: 0,
            pending_shard_count: 0,
            compacted_shard_count: 0,
            entry_count: 0,
            is_cancelled: Arc::default(),
        }
    }

    /// Returns the `tails` whose shards the index lacks, and awaits their rows. It returns none while others are awaited.
    pub fn request_new_shards(&mut self, mut tails: Vec<ShardTail>) -> Vec<ShardTail> {
        tails.retain(|tail| self.pending_shard_count == 0 && self.revisions[tail.shard as usize].is_none());
        self.pending_shard_count += tails.len();
        tails
    }

    /// Adds `segment`, which has the live rows of `tails` and their tokens. It is `None` if there are no such rows.
    pub fn add_shards(&mut self, tails: &[ShardTail], segment: Option<Segment>) -> Result<()> {
        segment.map_or(Ok(()), |segment| self.index.add_segment(segment))?;
        for ShardTail { shard, view, base } in tails {
            self.revisions[*shard as usize] = Some(view.revision);
            Arc::make_mut(&mut self.bases)[*shard as usize] = base.clone();
        }
        self.added_shard_count += tails.len();
        self.pending_shard_count -= tails.len();
        // Shards that arrive a few at a time do not each cause a merge of everything.
        if self.pending_shard_count == 0 && self.added_shard_count >= 2 * self.compacted_shard_count {
            self.compacted_shard_count = self.added_shard_count;
            self.index.compact();
        }
        Ok(())
    }

    /// Returns the changes that bring `shard` to the revision of `view`, if there are 1 to `max_change_count`.
    fn read_changes(&self, shard: ShardId, view: &View, max_change_count: u64) -> Option<Vec<KeyChange>> {
        let count_changes = |revision: Revision| view.revision.wrapping_sub(revision);
        let revision = self.revisions[shard as usize]
            .filter(|&revision| (1..=max_change_count).contains(&count_changes(revision)))
            .filter(|_| self.bases[shard as usize].is_start_of(view))?;
        view.history.as_ref()?.read_changes(revision, view.revision)
    }

    /// Returns the time of [`Self::follow_view`], unless it would apply no change or more than `max_change_count`.
    pub fn estimate_cost_ns(&self, shard: ShardId, view: &View, max_change_count: u64) -> Result<Option<usize>> {
        let estimate_row = |snapshot: &Snapshot, row| {
            Ok(snapshot.read_length(row)? as usize * 50 + snapshot.read_metadata(row)?.as_json().len() * 10)
        };
        let estimate_change = |change: KeyChange| {
            let key = DocumentKey::new(change.tenant, change.id);
            Ok(1000 + read_live_row(&view.snapshots, &key, estimate_row)?.unwrap_or(0))
        };
        let changes = self.read_changes(shard, view, max_change_count);
        changes.map(|changes| changes.into_iter().map(estimate_change).sum()).transpose()
    }

    /// Brings `shard` to the revision of `view`, if that is possible. Returns the number of applied changes.
    pub fn follow_view(&mut self, shard: ShardId, view: &View) -> Result<u64> {
        if self.index.get_backlog() != Backlog::Normal {
            return Ok(0);
        }
        let Some(changes) = self.read_changes(shard, view, u64::MAX) else { return Ok(0) };
        let change_count = changes.len() as u64;
        // A shard's history may refer to gigabytes. The index is disposable, so it fails before it crowds out the shards.
        let max_heap_bytes = self.builder.directory.runtime.memory.get_share_bytes(MemoryUse::Memtables) / 2;
        for change in changes {
            self.copy_document(view, change)?;
            if self.index.charge_memory() > max_heap_bytes {
                return Err(io::Error::from(io::ErrorKind::OutOfMemory).into());
            }
        }
        self.entry_count += 1;
        self.index.finish_entry(self.entry_count);
        self.revisions[shard as usize] = Some(view.revision);
        Ok(change_count)
    }

    /// Returns the shards that can never be brought to the state of `tails`, because they were reopened, have changed
    /// more than their histories retain, or have another base.
    pub fn list_lost_shards(&self, tails: &[ShardTail]) -> Vec<ShardId> {
        let is_lost = |ShardTail { shard, view, base }: &&ShardTail| {
            let is_retained = |revision| view.history.as_ref().is_some_and(|history| history.has_revision(revision));
            let own_base = &self.bases[*shard as usize];
            let has_base = own_base.count_segments() == base.count_segments() && own_base.is_start_of(view);
            self.revisions[*shard as usize].is_some_and(|revision| !is_retained(revision) || !has_base)
        };
        tails.iter().filter(is_lost).map(|tail| tail.shard).collect()
    }

    /// Deletes the rows of those of `shards` that the index has. [`Self::add_shards`] may add them again.
    pub fn remove_shards(&mut self, shards: &[ShardId]) -> Result<()> {
        let mut is_removed = vec![false; self.revisions.len()];
        for &shard in shards {
            if self.revisions[shard as usize].take().is_some() {
                is_removed[shard as usize] = true;
                self.added_shard_count -= 1;
            }
        }
        if is_removed.contains(&true) {
            self.compacted_shard_count = self.compacted_shard_count.min(self.added_shard_count);
            self.index.delete_shards(&self.shard_map, &is_removed)?;
            self.entry_count += 1;
            self.index.finish_entry(self.entry_count);
        }
        Ok(())
    }

    pub fn publish(&mut self) -> CombinedView {
        self.index.publish(self.entry_count);
        let view = self.index.get_reader().get_view();
        CombinedView {
            view,
            shard_map: self.shard_map.clone(),
            revisions: self.revisions.clone(),
            bases: self.bases.clone(),
            shard_count: self.added_shard_count,
        }
    }

    /// Copies what `change` may have changed from `view`, which may reflect later changes of the document as well. A
    /// patch of a row of the base finds no document in the index, and a put never adds such a row.
    fn copy_document(&mut self, view: &View, change: KeyChange) -> Result<()> {
        let key = DocumentKey::new(change.tenant, change.id);
        if change.is_patch {
            if let Some(metadata) = read_live_row(&view.snapshots, &key, Snapshot::read_metadata)? {
                self.index.replace_metadata(&key, metadata.into_owned())?;
            }
            return Ok(());
        }
        match view.get_document(&key)? {
            Some(document) => self.index.put(&key, document.content, 0)?,
            None => self.index.delete(&key)?,
        };
        Ok(())
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }
}
