//! Chooses what an oversubscribed cache holds: first the *index blocks*, which are those of [`Priority::High`], and
//! then the extents that are read most often.
//!
//! The misses of searches bypass such a cache, so only this brings a busy tenant's data in, and lets an idle one's go.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use crate::residency::{ExtentPart, Residency};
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
/// The index blocks leave the hot set divided by this to the extents that are read most often.
const UNPINNED_DIVISOR: usize = 5;
/// Other blocks that were loaded beside index blocks stay with them, up to their size plus this.
const MAX_EXTRA_BYTES: usize = 128 << 10;

/// What an update knows of one extent.
pub(crate) struct ExtentUsage {
    pub recent_reads: f32,
    /// The memory of the whole extent, of its index blocks, and of its loaded blocks.
    pub byte_count: usize,
    pub index_bytes: usize,
    pub resident_bytes: usize,
    pub priority: u8,
    pub is_complete: bool,
    pub has_loaded_index: bool,
}

/// An extent that may become part of the hot set.
struct Candidate {
    file: Weak<Residency>,
    index: usize,
    usage: ExtentUsage,
    selected_part: Option<ExtentPart>,
}

impl ExtentUsage {
    /// Returns the memory of `part`, and whether it is loaded.
    fn get_part(&self, part: ExtentPart) -> (usize, bool) {
        match part {
            ExtentPart::Index => (self.index_bytes, self.has_loaded_index),
            ExtentPart::Whole => (self.byte_count, self.is_complete),
        }
    }

    /// Returns the worth of one byte of `part`. The priority orders the extents that nobody has read.
    fn compute_worth(&self, part: ExtentPart) -> f32 {
        let (byte_count, is_loaded) = self.get_part(part);
        let is_index = self.priority == Priority::High as u8 && self.index_bytes == self.byte_count;
        let priority_weight = if is_index { HIGH_PRIORITY_WEIGHT } else { 1.0 };
        let weight = priority_weight * if is_loaded { LOADED_WEIGHT } else { 1.0 };
        weight * (self.recent_reads + f32::from(self.priority) / 4.0) / byte_count as f32
    }

    fn is_candidate(&self, part: ExtentPart) -> bool {
        match part {
            ExtentPart::Index => self.index_bytes > 0,
            ExtentPart::Whole => self.is_complete || self.recent_reads >= MIN_RECENT_READS,
        }
    }
}

/// Selects `part` of the `candidates` by descending worth, as long as that adds at most `max_bytes`. Returns the added
/// bytes.
fn select_parts(candidates: &mut [Candidate], part: ExtentPart, max_bytes: usize) -> usize {
    let mut eligible = Vec::from_iter(candidates.iter_mut().filter(|it| it.usage.is_candidate(part)));
    eligible.sort_by(|left, right| right.usage.compute_worth(part).total_cmp(&left.usage.compute_worth(part)));
    let mut total_bytes = 0;
    for Candidate { usage, selected_part, .. } in eligible {
        let added_bytes = usage.get_part(part).0 - selected_part.map_or(0, |part| usage.get_part(part).0);
        if total_bytes + added_bytes > max_bytes {
            break;
        }
        (total_bytes, *selected_part) = (total_bytes + added_bytes, Some(part));
    }
    total_bytes
}

impl BlockCache {
    /// If the files exceed the capacity, loads their index blocks and their most often read extents, and lets evictions
    /// take the others first. Call it about once a second. It blocks.
    pub fn update_hot_set(&self) {
        if !self.0.is_oversubscribed.load(Relaxed) {
            return;
        }
        let mut candidates = Vec::new();
        for file in self.0.iterate_files().filter(|file| file.damage.get().is_none()) {
            for (index, usage) in file.update_usage(READ_DECAY).enumerate() {
                if usage.is_candidate(ExtentPart::Index) || usage.is_candidate(ExtentPart::Whole) {
                    candidates.push(Candidate { file: Arc::downgrade(&file), index, usage, selected_part: None });
                }
            }
        }
        let max_bytes = self.0.get_preload_capacity() as usize;
        let index_bytes = select_parts(&mut candidates, ExtentPart::Index, max_bytes - max_bytes / UNPINNED_DIVISOR);
        select_parts(&mut candidates, ExtentPart::Whole, max_bytes - index_bytes);
        self.0.index_bytes.store(candidates.iter().map(|it| it.usage.index_bytes as u64).sum(), Relaxed);

        let mut absent_parts = Vec::new();
        for Candidate { file, index, usage, selected_part } in candidates {
            let is_hot = selected_part.is_some_and(|part| {
                let (byte_count, is_loaded) = usage.get_part(part);
                if !is_loaded {
                    absent_parts.push((usage.compute_worth(part), file.clone(), index, part, byte_count));
                }
                usage.resident_bytes <= 2 * byte_count + MAX_EXTRA_BYTES
            });
            file.upgrade().inspect(|file| file.set_hot(index, is_hot && usage.resident_bytes > 0));
        }
        absent_parts.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut loaded_bytes = 0;
        for (_, file, index, part, byte_count) in absent_parts {
            loaded_bytes += byte_count;
            if loaded_bytes > MAX_LOADED_BYTES {
                break;
            }
            // Damage is only recorded.
            file.upgrade().inspect(|file| _ = file.load_hot_part(index, part));
            self.0.evict_excess();
        }
    }
}
