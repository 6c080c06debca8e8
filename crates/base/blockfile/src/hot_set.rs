//! Chooses the extents that an oversubscribed cache holds, by how often they are read.
//!
//! The misses of searches bypass such a cache, so only this brings a busy tenant's index in, and lets an idle one's go.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use crate::residency::Residency;
use crate::{BlockCache, Priority};

/// Each update multiplies the earlier reads by this.
const READ_DECAY: f32 = 0.95;
/// An absent extent is loaded only after this many recent reads.
const MIN_RECENT_READS: f32 = 4.0;
/// The reads of [`Priority::High`] count this many times, because they are long, and others depend on them.
const HIGH_PRIORITY_WEIGHT: f32 = 4.0;
/// An extent replaces a loaded one only if it is worth this many times as much.
const LOADED_WEIGHT: f32 = 1.5;
/// One update loads at most this much.
const MAX_LOADED_BYTES: usize = 64 << 20;

/// What an update knows of one extent.
pub(crate) struct ExtentUsage {
    pub recent_reads: f32,
    pub byte_count: usize,
    pub priority: u8,
    pub is_complete: bool,
}

impl ExtentUsage {
    /// Returns the worth of one byte. The priority orders the extents that nobody has read.
    fn compute_worth(&self) -> f32 {
        let priority_weight = if self.priority == Priority::High as u8 { HIGH_PRIORITY_WEIGHT } else { 1.0 };
        let weight = priority_weight * if self.is_complete { LOADED_WEIGHT } else { 1.0 };
        weight * (self.recent_reads + f32::from(self.priority) / 4.0) / self.byte_count as f32
    }
}

impl BlockCache {
    /// If the files exceed the capacity, loads their most often read extents, and lets evictions take the others first.
    /// Call it about once a second. It blocks.
    pub fn update_hot_set(&self) {
        if !self.0.is_oversubscribed.load(Relaxed) {
            return;
        }
        let mut extents: Vec<(Weak<Residency>, usize, ExtentUsage)> = Vec::new();
        for file in self.0.iterate_files().filter(|file| file.damage.get().is_none()) {
            let usages = file.update_usage(READ_DECAY).enumerate();
            let candidates = usages.filter(|(_, usage)| usage.is_complete || usage.recent_reads >= MIN_RECENT_READS);
            extents.extend(candidates.map(|(index, usage)| (Arc::downgrade(&file), index, usage)));
        }
        extents.sort_by(|left, right| right.2.compute_worth().total_cmp(&left.2.compute_worth()));
        let (mut hot_bytes, mut absent_bytes, max_hot_bytes) = (0, 0, self.0.get_preload_capacity());
        extents.retain(|(file, index, usage)| {
            hot_bytes += usage.byte_count as u64;
            let is_hot = hot_bytes <= max_hot_bytes;
            file.upgrade().inspect(|file| file.set_hot(*index, is_hot && usage.is_complete));
            absent_bytes += if is_hot && !usage.is_complete { usage.byte_count } else { 0 };
            is_hot && !usage.is_complete && absent_bytes <= MAX_LOADED_BYTES
        });
        for (file, index, _) in extents {
            file.upgrade().inspect(|file| file.load_hot_extent(index));
            self.0.evict_excess();
        }
    }
}
