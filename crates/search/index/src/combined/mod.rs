//! One index over the small sources of all of a node's replicas of a collection that has many shards.
//!
//! A search pays for every memtable and segment that has a row of its tenant, and for most tenants that is nearly all of
//! its cost. A combined index is an ordinary [`crate::Index`] with a copy of the rows of those sources, without their
//! text. That is all of a small shard, and what follows the [`Base`] of a large one, which the tenants' indexes have.
//! It is derived state: never replicated or checkpointed, and discarded at any error.
//!
//! It answers for a shard only if it holds exactly the revision of the searched view, and that view has the base. The rows
//! of all other shards are masked, and their views are searched directly under the same threshold. The answer thus
//! depends on the views alone.

mod base;
mod follower;
mod maintenance;
mod search;
mod shared_tenant;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapOption;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_model::CollectionSettings;
use raftsearch_routing::ShardMap;

use crate::files::Directory;
use crate::history::Revision;
use crate::tenant_index::TenantIndexes;
use crate::{IndexError, IndexOptions, View};
use base::Base;
use follower::Follower;
use maintenance::Schedule;

/// An immutable state of a combined index.
struct CombinedView {
    view: Arc<View>,
    shard_map: Arc<ShardMap>,
    /// By shard, the revision whose documents `view` has, except for those of the base.
    revisions: Vec<Option<Revision>>,
    bases: Arc<Vec<Base>>,
    /// The shards of which `view` may have rows.
    shard_count: usize,
}

/// Speeds up the searches of a node that has many shards of one collection. It combines their small sources, and
/// keeps one index for each tenant of their large segments. See journal/design/combined-index.md and journal/design/tenant-vectors.md.
pub struct CombinedIndex {
    settings: CollectionSettings,
    shard_map: Arc<ShardMap>,
    options: IndexOptions,
    directory_path: PathBuf,
    /// It is replaced only under the lock of `follower`.
    published: ArcSwapOption<CombinedView>,
    /// Searches never wait for the lock.
    follower: Mutex<Option<Follower>>,
    schedule: Mutex<Schedule>,
    tenant_indexes: Arc<TenantIndexes>,
    /// The directories of this and earlier followers, also a predecessor's, as long as they have files.
    directories: Arc<Mutex<Vec<Weak<Directory>>>>,
    /// The searches since the last maintenance.
    search_count: AtomicU64,
    suspension_count: AtomicUsize,
    /// Whether the last update has failed, as it does again and again if the index does not fit the memory.
    has_failed: AtomicBool,
    /// The searches that the index answered for all of their shards, and for some of them.
    search_counters: [Counter; 2],
}

impl CombinedIndex {
    /// Creates an index that has no rows until [`CombinedIndex::start_maintenance`] finds that they pay off. Its files
    /// go to `directory_path`, which other combined indexes may share, and which the caller removes after a crash.
    /// `settings` must have the shard count that the shards are opened with, which decides whether they count revisions.
    pub fn new(
        settings: CollectionSettings,
        shard_map: Arc<ShardMap>,
        options: IndexOptions,
        directory_path: PathBuf,
    ) -> Self {
        Self {
            tenant_indexes: Arc::new(TenantIndexes::new(options.min_indexed_segment_rows)),
            settings,
            shard_map,
            options,
            directory_path,
            published: ArcSwapOption::empty(),
            follower: Mutex::new(None),
            schedule: Mutex::default(),
            directories: Arc::default(),
            search_count: AtomicU64::new(0),
            suspension_count: AtomicUsize::new(0),
            has_failed: AtomicBool::new(false),
            search_counters: ["all", "some"]
                .map(|shards| counter!("raftsearch_index_combined_searches_total", "shards" => shards)),
        }
    }

    /// Discards the index for good, and returns the one for the `shard_map` that a split has extended.
    pub fn create_successor(&self, shard_map: Arc<ShardMap>) -> Self {
        self.suspension_count.fetch_add(1, Ordering::SeqCst);
        self.discard(&mut self.follower.lock());
        Self {
            tenant_indexes: self.tenant_indexes.clone(),
            directories: self.directories.clone(),
            ..Self::new(self.settings.clone(), shard_map, self.options.clone(), self.directory_path.clone())
        }
    }

    /// Returns the number of shards whose rows the index has.
    pub fn count_shards(&self) -> usize {
        self.published.load().as_ref().map_or(0, |published| published.shard_count)
    }

    /// Returns the rows of the tenant indexes, and whether it is indexing further ones.
    pub fn get_tenant_index_status(&self) -> (u64, bool) {
        (self.tenant_indexes.count_rows(), self.tenant_indexes.is_building())
    }

    /// Discards the index, and builds none until the result is dropped.
    pub fn suspend(&self) -> Suspension<'_> {
        self.suspension_count.fetch_add(1, Ordering::SeqCst);
        self.discard(&mut self.follower.lock());
        self.tenant_indexes.discard();
        Suspension(self)
    }

    /// Discards the index for good.
    pub fn close(&self) {
        std::mem::forget(self.suspend());
    }

    /// Returns whether the index has a file, or a build that may still create or use one.
    pub fn has_files(&self) -> bool {
        let is_maintaining = self.schedule.lock().is_running || self.tenant_indexes.is_reading_segments();
        is_maintaining || self.directories.lock().iter().any(|directory| directory.strong_count() > 0)
    }

    fn discard(&self, follower: &mut Option<Follower>) {
        self.published.store(None);
        *follower = None;
    }

    fn discard_after_error(&self, follower: &mut Option<Follower>, error: &IndexError) {
        tracing::warn!(%error, "the combined index of a collection is discarded");
        self.has_failed.store(true, Ordering::Relaxed);
        self.discard(follower);
    }

    /// Applies `update` to the follower, if there is one, and publishes the result.
    fn update_follower(&self, slot: &mut Option<Follower>, update: impl FnOnce(&mut Follower) -> crate::Result<()>) {
        let Some(follower) = slot else { return };
        match update(follower) {
            Ok(()) => {
                self.published.store(Some(Arc::new(follower.publish())));
                self.has_failed.store(false, Ordering::Relaxed);
            }
            Err(error) => self.discard_after_error(slot, &error),
        }
    }
}

/// See [`CombinedIndex::suspend`].
pub struct Suspension<'a>(&'a CombinedIndex);

impl Drop for Suspension<'_> {
    fn drop(&mut self) {
        self.0.suspension_count.fetch_sub(1, Ordering::SeqCst);
    }
}
