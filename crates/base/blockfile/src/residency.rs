//! Loads and evicts the blocks of one file.
//!
//! A read loads single blocks. A preload and an eviction act on an extent, which is the size of a huge page.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use raftsearch_runtime::CacheAdvice;

use crate::bypass::activate_bypass;
use crate::cache::CacheState;
use crate::format::{BLOCK_BYTES, EXTENT_BYTES};
use crate::hot_set::ExtentUsage;
use crate::pins::{ExtentIndex, is_pinned_by_this_thread, try_pin_slot};
use crate::region::{PAGE_BYTES, Region};
use crate::{BlockReader, Corruption};

pub(crate) const EXTENT_BLOCKS: usize = EXTENT_BYTES / BLOCK_BYTES;
const EXTENT_WORDS: usize = EXTENT_BLOCKS / 64;
/// An extent with fewer blocks stays on small pages, because a huge one would be mostly empty.
const MIN_HUGE_PAGE_BLOCKS: usize = EXTENT_BLOCKS / 4;
/// Each miss that continues the previous one doubles the blocks that are read ahead, up to this number.
const MAX_READ_AHEAD_BLOCKS: usize = 128;
/// This many misses take as long as one read of their whole extent, which then follows if the cache has spare capacity.
const MAX_EXTENT_MISSES: u8 = 12;

/// Transferring and verifying this many blocks costs as much as one more read.
const BLOCKS_PER_READ_COST: usize = 4;

/// How much a block is worth keeping in memory. Blocks are preloaded in descending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Only the few hits of a search are read.
    Low = 0,
    /// The candidates of a search are read.
    Medium = 1,
    /// A search reads a few short ranges.
    Elevated = 2,
    /// The default. An oversubscribed cache keeps these *index blocks* whether or not they are read.
    High = 3,
}

/// What is loaded of an extent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ExtentPart {
    /// Its index blocks. If those are most of it, this is the whole extent, because a huge page is faster.
    Index,
    Whole,
}

#[derive(Default)]
struct ExtentState {
    resident_bytes: usize,
    is_complete: bool,
    /// Whether the extent was filled at once, so that another file can take over its memory.
    is_reusable: bool,
    /// How many more times the eviction passes the extent by.
    remaining_passes: u8,
    miss_count: u8,
    /// The end of the last miss and its read-ahead, and the length of that read-ahead.
    next_block: usize,
    read_ahead_blocks: usize,
}

#[derive(Default)]
struct Extent {
    /// Its holder alone changes the extent's bits in `loaded_blocks`, and the memory of its absent blocks.
    state: Mutex<ExtentState>,
    priority: AtomicU8,
    /// Lets an eviction pass an empty extent without its lock.
    has_blocks: AtomicBool,
    /// Whether the extent is evicted only after all others. See [`crate::BlockCache::update_hot_set`].
    is_hot: AtomicBool,
    /// The searches that have pinned the extent since [`Residency::update_usage`], and the bits of the `f32` of all
    /// recent ones.
    read_count: AtomicU32,
    recent_reads: AtomicU32,
}

/// The state of one file in a cache.
pub(crate) struct Residency {
    pub reader: BlockReader,
    pub region: Region,
    /// One bit for each block. A set bit means that the region holds the verified block.
    pub loaded_blocks: Arc<[AtomicU64]>,
    /// One bit for each block, which is set unless it is an index block.
    other_blocks: Box<[AtomicU64]>,
    /// The cache's number for the first extent. The others follow.
    pub first_extent: u64,
    extents: Box<[Extent]>,
    complete_extent_count: AtomicUsize,
    /// Threads that preload one file delay each other, because `mprotect` waits for the page faults of its mapping.
    pub preload_lock: Mutex<()>,
    /// Whether the file was read outside of a scope, so that it is unknown when that borrow ends.
    pub is_pinned: AtomicBool,
    /// Whether the file was just written. Its misses then hit the kernel's page cache, and cost far less than an extent.
    pub is_new: AtomicBool,
    /// The maintenance intervals since the file was last read in bulk.
    pub idle_interval_count: AtomicU32,
    /// The first failed read.
    pub damage: OnceLock<Corruption>,
    pub cache: Arc<CacheState>,
}

impl Residency {
    pub fn create(reader: BlockReader, cache: &Arc<CacheState>) -> Arc<Self> {
        let extent_count = reader.get_data_length().div_ceil(EXTENT_BYTES);
        reader.file.advise_cache(CacheAdvice::NoReadAhead, 0..reader.get_length());
        let create_extent = |_| Extent { priority: AtomicU8::new(Priority::High as u8), ..Extent::default() };
        let region = Region::new(extent_count, cache.has_strict_commit);
        cache.add_file(extent_count, |first_extent| Self {
            reader,
            region,
            loaded_blocks: (0..extent_count * EXTENT_WORDS).map(|_| AtomicU64::new(0)).collect(),
            other_blocks: (0..extent_count * EXTENT_WORDS).map(|_| AtomicU64::new(0)).collect(),
            first_extent,
            extents: (0..extent_count).map(create_extent).collect(),
            complete_extent_count: AtomicUsize::new(0),
            preload_lock: Mutex::new(()),
            is_pinned: AtomicBool::new(false),
            is_new: AtomicBool::new(false),
            idle_interval_count: AtomicU32::new(0),
            damage: OnceLock::new(),
            cache: cache.clone(),
        })
    }

    /// Applies `priority` to the blocks and the extents that lie completely in the byte `range`.
    pub fn set_priority(&self, range: Range<usize>, priority: Priority) {
        let blocks = range.start.div_ceil(BLOCK_BYTES)..range.end / BLOCK_BYTES;
        for (word, mask) in iterate_masks(&self.other_blocks, blocks.clone()).filter(|_| !blocks.is_empty()) {
            word.update(Relaxed, Relaxed, |bits| if priority == Priority::High { bits & !mask } else { bits | mask });
        }
        let extents = self.extents.get(range.start.div_ceil(EXTENT_BYTES)..range.end / EXTENT_BYTES);
        for extent in extents.into_iter().flatten() {
            extent.priority.store(priority as u8, Relaxed);
            extent.state.lock().remaining_passes = priority as u8;
        }
    }

    /// Pins the extents of `blocks`. `first_slot` is that of the file's first extent.
    #[inline]
    pub fn pin_blocks(&self, first_slot: ExtentIndex, blocks: &Range<usize>) {
        let mut extents = blocks.start / EXTENT_BLOCKS..blocks.end.div_ceil(EXTENT_BLOCKS);
        if self.cache.is_oversubscribed.load(Relaxed) {
            self.record_reads(first_slot, extents.clone(), blocks.len());
        }
        if !extents.all(|extent| try_pin_slot(first_slot.wrapping_add(extent as ExtentIndex)))
            && !self.is_pinned.load(SeqCst)
        {
            self.is_pinned.store(true, SeqCst);
        }
    }

    /// Counts a read of each of `extents` that the thread's search has not pinned yet.
    fn record_reads(&self, first_slot: ExtentIndex, extents: Range<usize>, block_count: usize) {
        activate_bypass();
        let weight = 1 + (block_count / extents.len() / BLOCKS_PER_READ_COST) as u32;
        for extent in
            extents.filter(|&extent| !is_pinned_by_this_thread(first_slot.wrapping_add(extent as ExtentIndex)))
        {
            if raftsearch_runtime::is_in_job() {
                self.extents[extent].read_count.fetch_add(weight, Relaxed);
            }
        }
    }

    /// Multiplies the recent reads of each extent by `decay`, and adds the new ones.
    pub fn update_usage(&self, decay: f32) -> impl Iterator<Item = ExtentUsage> {
        self.extents.iter().enumerate().map(move |(index, extent)| {
            let recent_reads =
                decay * f32::from_bits(extent.recent_reads.load(Relaxed)) + extent.read_count.swap(0, Relaxed) as f32;
            extent.recent_reads.store(recent_reads.to_bits(), Relaxed);
            let (index_bytes, has_loaded_index) = self.measure_index(index);
            let state = extent.state.lock();
            ExtentUsage {
                recent_reads,
                byte_count: self.count_extent_bytes(index),
                index_bytes,
                resident_bytes: state.resident_bytes,
                priority: extent.priority.load(Relaxed),
                is_complete: state.is_complete,
                has_loaded_index,
            }
        })
    }

    /// Returns the memory of the complete `extent`.
    fn count_extent_bytes(&self, extent: usize) -> usize {
        let block_count = self.get_blocks(extent).len();
        if block_count < MIN_HUGE_PAGE_BLOCKS { block_count * BLOCK_BYTES } else { EXTENT_BYTES }
    }

    /// Returns the memory of [`ExtentPart::Index`] of `extent`, and whether its index blocks are loaded.
    fn measure_index(&self, extent: usize) -> (usize, bool) {
        let (mut byte_count, mut is_loaded, blocks) = (0, true, self.get_blocks(extent));
        let loaded_words = iterate_masks(&self.loaded_blocks, blocks.clone());
        for ((other_bits, mask), (loaded_bits, _)) in iterate_masks(&self.other_blocks, blocks).zip(loaded_words) {
            let index_bits = mask & !other_bits.load(Relaxed);
            byte_count += index_bits.count_ones() as usize * BLOCK_BYTES;
            is_loaded &= index_bits & !loaded_bits.load(Relaxed) == 0;
        }
        let extent_bytes = self.count_extent_bytes(extent);
        (if byte_count > extent_bytes / 4 * 3 { extent_bytes } else { byte_count }, is_loaded)
    }

    pub fn set_hot(&self, extent: usize, is_hot: bool) {
        self.extents[extent].is_hot.store(is_hot, Relaxed);
    }

    /// Loads `part` of `extent`, and lets evictions take the other extents first.
    pub fn load_hot_part(&self, extent: usize, part: ExtentPart) -> Result<(), Corruption> {
        let (state, blocks) = (&mut *self.extents[extent].state.lock(), self.get_blocks(extent));
        if part == ExtentPart::Whole || self.measure_index(extent).0 == self.count_extent_bytes(extent) {
            self.complete_extent(extent, state)?;
        } else {
            let page_blocks = PAGE_BYTES.div_ceil(BLOCK_BYTES);
            let is_index = |block: &usize| self.other_blocks[block / 64].load(Relaxed) >> (block % 64) & 1 == 0;
            let mut remaining_blocks = blocks.clone();
            while let Some(start) = remaining_blocks.find(is_index) {
                let end = remaining_blocks.find(|block| !is_index(block)).unwrap_or(blocks.end);
                let pages = start - start % page_blocks..end.next_multiple_of(page_blocks).min(blocks.end);
                self.fill_absent_blocks(extent, state, pages)?;
            }
        }
        self.set_hot(extent, true);
        let start = (extent * EXTENT_BYTES) as u64;
        self.reader.file.advise_cache(CacheAdvice::Release, start..start + EXTENT_BYTES as u64);
        Ok(())
    }

    /// Loads the absent index blocks, while `should_continue` returns true. Returns whether it has loaded them all.
    pub fn preload_index(&self, mut should_continue: impl FnMut() -> bool) -> Result<bool, Corruption> {
        for extent in (0..self.extents.len()).filter(|&extent| !self.measure_index(extent).1) {
            if !should_continue() {
                return Ok(false);
            }
            self.load_hot_part(extent, ExtentPart::Index)?;
            self.cache.evict_excess();
        }
        Ok(true)
    }

    /// Loads those of the pinned `blocks` that are absent.
    #[cold]
    pub fn load_blocks(&self, blocks: Range<usize>) -> Result<(), Corruption> {
        let page_blocks = PAGE_BYTES.div_ceil(BLOCK_BYTES);
        for extent in blocks.start / EXTENT_BLOCKS..blocks.end.div_ceil(EXTENT_BLOCKS) {
            self.cache.evict_excess();
            raftsearch_runtime::set_pinned_bytes(self.cache.estimate_pinned_excess());
            let (bounds, state) = (self.get_blocks(extent), &mut *self.extents[extent].state.lock());
            let round_end = |end: usize| end.next_multiple_of(page_blocks).min(bounds.end);
            let requested = blocks.start.max(bounds.start) / page_blocks * page_blocks..round_end(blocks.end);
            let Some(first_absent) = requested.clone().find(|&block| !self.is_loaded(block)) else { continue };
            self.cache.miss_count.fetch_add(1, Relaxed);
            self.fill_absent_blocks(extent, state, first_absent..requested.end)?;
            state.miss_count = state.miss_count.saturating_add(1);
            if state.miss_count >= MAX_EXTENT_MISSES
                && !self.is_new.load(Relaxed)
                && self.cache.has_spare_capacity(EXTENT_BYTES as u64)
            {
                self.complete_extent(extent, state).ok();
                continue;
            }

            let was_scanning = state.read_ahead_blocks == MAX_READ_AHEAD_BLOCKS;
            state.read_ahead_blocks = match first_absent == state.next_block && first_absent > 0 {
                true => (2 * state.read_ahead_blocks).clamp(4, MAX_READ_AHEAD_BLOCKS),
                false => 0,
            };
            state.next_block = round_end(requested.end + state.read_ahead_blocks);
            // Damage in blocks that nobody has asked for is only recorded.
            self.fill_absent_blocks(extent, state, requested.end..state.next_block).ok();
            if state.read_ahead_blocks == MAX_READ_AHEAD_BLOCKS && !was_scanning {
                self.cache.record_scan(self.first_extent + extent as u64);
            }
        }
        Ok(())
    }

    /// Loads the incomplete extents of `priority` while the cache has spare capacity and `should_continue` returns true.
    /// Returns whether it has loaded them all. With `releases_page_cache`, each extent then leaves the kernel's page
    /// cache, whose pages the next one reuses.
    pub fn preload_extents(
        &self,
        priority: Priority,
        releases_page_cache: bool,
        should_continue: &mut impl FnMut() -> bool,
    ) -> Result<bool, Corruption> {
        if self.complete_extent_count.load(Relaxed) == self.extents.len() {
            return Ok(true);
        } else if priority == Priority::High && self.cache.exceeds_memory.load(Relaxed) {
            return self.preload_index(|| self.cache.has_spare_capacity(0) && should_continue());
        }
        for (index, extent) in self.extents.iter().enumerate() {
            if extent.priority.load(Relaxed) != priority as u8 || extent.state.lock().is_complete {
                continue;
            }
            if !self.cache.has_spare_capacity(0) || !should_continue() {
                return Ok(false);
            }
            self.idle_interval_count.store(0, Relaxed);
            self.complete_extent(index, &mut extent.state.lock())?;
            if releases_page_cache {
                let start = (index * EXTENT_BYTES) as u64;
                self.reader.file.advise_cache(CacheAdvice::Release, start..start + EXTENT_BYTES as u64);
            }
        }
        Ok(true)
    }

    /// Loads the incomplete extents above [`Priority::Low`] while `should_continue` returns true, and evicts others for them.
    pub fn force_preload(&self, mut should_continue: impl FnMut() -> bool) -> Result<(), Corruption> {
        let list_missing = |priority: Priority| {
            self.extents.iter().enumerate().filter(move |(_, extent)| {
                extent.priority.load(Relaxed) == priority as u8 && !extent.state.lock().is_complete
            })
        };
        let extents = [Priority::High, Priority::Elevated, Priority::Medium].into_iter().flat_map(list_missing);
        let extents = extents.take(self.cache.count_forced_extents());
        for (index, extent) in extents.take_while(|_| should_continue()) {
            self.complete_extent(index, &mut extent.state.lock())?;
            self.cache.evict_excess();
        }
        Ok(())
    }

    fn complete_extent(&self, extent: usize, state: &mut ExtentState) -> Result<(), Corruption> {
        let blocks = self.get_blocks(extent);
        if state.is_complete {
            return Ok(());
        } else if blocks.len() < MIN_HUGE_PAGE_BLOCKS {
            self.fill_absent_blocks(extent, state, blocks)?;
        } else if state.resident_bytes > 0 && Region::can_install_page() {
            self.replace_extent(extent, state)?;
        } else {
            let is_empty = state.resident_bytes == 0;
            if is_empty
                && Region::can_install_page()
                && let Some(page) = self.cache.spare_pages.take_page()
            {
                // SAFETY: no reader has a reference to an absent block, and `state` excludes other fills.
                unsafe { self.region.install_page(extent, page) };
            }
            self.region.fill_huge_page(extent, !is_empty, || self.fill_absent_blocks(extent, state, blocks))?;
            state.is_reusable = is_empty && cfg!(target_os = "linux");
            self.set_resident_bytes(extent, state, EXTENT_BYTES);
        }
        state.is_complete = true;
        self.complete_extent_count.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Reads all of a partly loaded extent onto a new huge page. Filling the gaps would take a read for each, and then a
    /// collapse, which waits for every CPU of the machine.
    fn replace_extent(&self, extent: usize, state: &mut ExtentState) -> Result<(), Corruption> {
        let (blocks, mut scratch) = (self.get_blocks(extent), Region::new(1, self.cache.has_strict_commit));
        let byte_count = EXTENT_BYTES.min(self.reader.get_data_length() - extent * EXTENT_BYTES);
        let read = |bytes: &mut [u8]| self.reader.read_blocks(blocks.start, &mut bytes[..byte_count]);
        // SAFETY: nothing else uses `scratch`.
        let fill = || unsafe { scratch.fill_range(0..EXTENT_BYTES, read) };
        self.record_result(scratch.fill_huge_page(0, false, fill))?;
        // SAFETY: one call has filled the page. Its blocks have the checksums of the loaded ones, and `state` excludes
        // other fills.
        unsafe { self.region.install_page(extent, scratch.split_off_page(0)) };
        self.cache.loaded_bytes.fetch_add(byte_count as u64, Relaxed);
        self.set_resident_bytes(extent, state, EXTENT_BYTES);
        state.is_reusable = true;
        self.mark_loaded(blocks);
        Ok(())
    }

    fn mark_loaded(&self, blocks: Range<usize>) {
        for (word, mask) in iterate_masks(&self.loaded_blocks, blocks) {
            word.fetch_or(mask, SeqCst);
        }
    }

    fn fill_absent_blocks(
        &self,
        extent: usize,
        state: &mut ExtentState,
        mut blocks: Range<usize>,
    ) -> Result<(), Corruption> {
        if state.resident_bytes == 0 {
            state.remaining_passes = self.extents[extent].priority.load(Relaxed);
        }
        let data_length = self.reader.get_data_length();
        while let Some(start) = blocks.find(|&block| !self.is_loaded(block)) {
            let end = blocks.find(|&block| self.is_loaded(block)).unwrap_or(blocks.end);
            let range = start * BLOCK_BYTES..data_length.min(end * BLOCK_BYTES);
            // A page fault allocates a huge page only if all of it is writable.
            let writable_end = if range.end == data_length { (extent + 1) * EXTENT_BYTES } else { range.end };
            let read = |bytes: &mut [u8]| self.reader.read_blocks(start, &mut bytes[..range.len()]);
            // SAFETY: no reader has a reference to an absent block, and `state` excludes other fills.
            let result = unsafe { self.region.fill_range(range.start..writable_end, read) };
            self.record_result(result)?;
            self.cache.loaded_bytes.fetch_add(range.len() as u64, Relaxed);
            let charged_bytes = range.len().next_multiple_of(*PAGE_BYTES).max(self.cache.get_min_fill_bytes());
            self.set_resident_bytes(extent, state, state.resident_bytes + charged_bytes);
            self.mark_loaded(start..end);
        }
        Ok(())
    }

    /// Returns the first extent from `start` on that has blocks, and with `skips_hot` is not hot. Otherwise the last one.
    pub fn find_victim(&self, start: usize, skips_hot: bool) -> Result<usize, usize> {
        let is_victim =
            |extent: &Extent| extent.has_blocks.load(Relaxed) && !(skips_hot && extent.is_hot.load(Relaxed));
        self.extents[start..].iter().position(is_victim).map(|offset| start + offset).ok_or(self.extents.len() - 1)
    }

    /// Evicts `extent` unless it is in use. If `counts_pass` is set, its priority protects it for some calls.
    pub fn try_evict_extent(&self, extent: usize, counts_pass: bool) -> Eviction {
        let Some(mut state) = self.extents[extent].state.try_lock() else { return Eviction::InUse };
        if state.resident_bytes == 0 {
            return Eviction::Skipped;
        }
        if counts_pass && state.remaining_passes > 0 {
            state.remaining_passes -= 1;
            return Eviction::Skipped;
        }
        let slot = (self.first_extent + extent as u64) as ExtentIndex;
        let words = &self.loaded_blocks[extent * EXTENT_WORDS..][..EXTENT_WORDS];
        let loaded: [u64; EXTENT_WORDS] = std::array::from_fn(|index| words[index].swap(0, SeqCst));
        if self.is_pinned.load(SeqCst) || self.cache.is_slot_pinned(slot) {
            words.iter().zip(loaded).for_each(|(word, bits)| word.store(bits, SeqCst));
            return Eviction::InUse;
        }
        // SAFETY: no thread has pinned the extent, and one that does so from now on waits for `state`.
        unsafe { self.region.clear_extent(extent) };
        self.set_resident_bytes(extent, &mut state, 0);
        self.complete_extent_count.fetch_sub(state.is_complete.into(), Relaxed);
        *state = ExtentState::default();
        self.set_hot(extent, false);
        Eviction::Done
    }

    /// Removes the second copy of the complete extents from the kernel's page cache.
    pub fn release_page_cache(&self) {
        let flags: Vec<bool> = self.extents.iter().map(|extent| extent.state.lock().is_complete).collect();
        let mut start = 0;
        for run in flags.chunk_by(PartialEq::eq) {
            let end = start + (run.len() * EXTENT_BYTES) as u64;
            if run[0] {
                let is_last = end >= self.reader.get_data_length() as u64;
                let range = start..if is_last { self.reader.get_length() } else { end };
                self.reader.file.advise_cache(CacheAdvice::Release, range);
            }
            start = end;
        }
    }

    /// Records a failed read, so that the file's owner finds out whoever has read it.
    pub fn record_result(&self, result: Result<(), Corruption>) -> Result<(), Corruption> {
        result.inspect_err(|corruption| {
            self.damage.get_or_init(|| corruption.clone());
            self.cache.failed_read_count.fetch_add(1, SeqCst);
        })
    }

    fn set_resident_bytes(&self, extent: usize, state: &mut ExtentState, byte_count: usize) {
        self.extents[extent].has_blocks.store(byte_count > 0, Relaxed);
        let previous = std::mem::replace(&mut state.resident_bytes, byte_count);
        self.cache.used_bytes.fetch_add((byte_count as u64).wrapping_sub(previous as u64), Relaxed);
    }

    fn get_blocks(&self, extent: usize) -> Range<usize> {
        let block_count = self.reader.get_data_length().div_ceil(BLOCK_BYTES);
        extent * EXTENT_BLOCKS..block_count.min((extent + 1) * EXTENT_BLOCKS)
    }

    fn is_loaded(&self, block: usize) -> bool {
        self.loaded_blocks[block / 64].load(Relaxed) >> (block % 64) & 1 != 0
    }
}

impl Drop for Residency {
    fn drop(&mut self) {
        for (index, extent) in self.extents.iter().enumerate() {
            let state = &mut *extent.state.lock();
            self.set_resident_bytes(index, state, 0);
            if state.is_reusable {
                // SAFETY: no section of the file is left, and the indexes ascend.
                self.cache.spare_pages.add_page(unsafe { self.region.split_off_page(index) });
            }
        }
        self.cache.limit_spare_pages();
        self.cache.remove_file(self.first_extent, self.reader.get_length());
    }
}

/// The result of an attempt to evict an extent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Eviction {
    Done,
    Skipped,
    InUse,
}

/// Returns each word of `bitmap` that has a bit of the non-empty range `bits`, with the mask of those bits.
#[inline]
pub(crate) fn iterate_masks(bitmap: &[AtomicU64], bits: Range<usize>) -> impl Iterator<Item = (&AtomicU64, u64)> {
    (bits.start / 64..bits.end.div_ceil(64)).map(move |index| {
        let base = index * 64;
        (&bitmap[index], u64::MAX << bits.start.saturating_sub(base) & u64::MAX >> (base + 64).saturating_sub(bits.end))
    })
}
