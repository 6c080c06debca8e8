//! Bounds the memory of all open files together.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::format::EXTENT_BYTES;
use crate::pins::{
    ExtentIndex, HAS_PROCESS_BARRIER, count_pinned_slots, is_pinned_by_any_thread, is_pinned_by_this_thread,
};
use crate::residency::{Eviction, Priority, Residency};
use crate::spare_pages::SparePages;

/// Preloading leaves the capacity divided by this to misses, so that it causes no evictions.
const MISS_RESERVE_DIVISOR: u64 = 8;
/// A new file may take the capacity divided by this from other files.
const FORCED_PRELOAD_DIVISOR: u64 = 2;
/// An eviction gives up after meeting this many extents that are in use, and leaves the excess to the next.
const MAX_PINNED_VISITS: usize = 256;
/// The pages of closed files are kept for new ones up to this size, and only in unused capacity.
const MAX_SPARE_BYTES: u64 = 512 << 20;
const MAX_SCANNED_EXTENTS: usize = 128;
/// The maintenance intervals after a bulk read at which a file leaves the page cache. By the first, the kernel has
/// normally written a new file by itself. Otherwise it starts that write, and the second finds the pages clean.
const PAGE_CACHE_RELEASE_INTERVALS: [u32; 2] = [40, 50];
/// With strict commit, the cache holds at most this many fills. Each adds up to two of the 65,530 mappings that Linux
/// allows a process by default.
const MAX_STRICT_FILL_COUNT: u64 = 16_384;

/// Private memory that holds the verified blocks of any number of [`crate::BlockFile`]s. Cloning is cheap.
///
/// Only the extents that threads have pinned can keep it above its capacity.
#[derive(Clone)]
pub struct BlockCache(pub(crate) Arc<CacheState>);

/// The counters of a [`BlockCache`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    /// The memory that the cache may use.
    pub capacity_bytes: u64,
    /// The memory that it uses.
    pub used_bytes: u64,
    /// The memory of closed files that it keeps for new ones, besides `used_bytes`.
    pub spare_bytes: u64,
    /// The size of the blocks of [`Priority::High`] in all files, or 0 until those have exceeded the capacity.
    pub index_bytes: u64,
    /// The bytes that it has loaded so far.
    pub loaded_bytes: u64,
    /// The reads that had to wait for a file.
    pub miss_count: u64,
    /// The batches in which those of them ran that bypassed the cache.
    pub batch_count: u64,
    /// The reads that found a damaged or unreadable block.
    pub failed_read_count: u64,
}

pub(crate) struct CacheState {
    max_capacity_bytes: AtomicU64,
    capacity_bytes: AtomicU64,
    pub used_bytes: AtomicU64,
    pub index_bytes: AtomicU64,
    pub loaded_bytes: AtomicU64,
    pub miss_count: AtomicU64,
    pub batch_count: AtomicU64,
    /// Whether the open files exceed the capacity, and [`BlockCache::set_memory_bytes`].
    pub is_oversubscribed: AtomicBool,
    pub exceeds_memory: AtomicBool,
    pub failed_read_count: AtomicU64,
    pub spare_pages: SparePages,
    is_single_threaded: bool,
    pub has_strict_commit: bool,
    /// The last reference to a file must not be dropped under this lock.
    files: Mutex<Files>,
}

/// The extents of all files are numbered consecutively.
#[derive(Default)]
struct Files {
    /// By the number of the first extent, with the extent count.
    by_extent: BTreeMap<u64, (u64, Weak<Residency>)>,
    next_extent: u64,
    byte_count: u64,
    memory_bytes: Option<u64>,
    /// The extent that the eviction visits next. It goes round all files.
    clock_hand: u64,
    lap_count: u64,
    /// The extents that were last read sequentially. They are evicted first, so a merge does not flush the cache.
    scanned_extents: VecDeque<u64>,
}

impl Files {
    /// Returns the file that has `extent`, and the index of the extent in it.
    fn find_extent(&self, extent: u64) -> Option<(Weak<Residency>, usize)> {
        let (first_extent, (extent_count, file)) = self.by_extent.range(..=extent).next_back()?;
        (extent - first_extent < *extent_count).then(|| (file.clone(), (extent - first_extent) as usize))
    }

    /// Moves the clock hand by `count`, unless another thread has moved it from `extent`.
    fn skip_extents(&mut self, extent: u64, count: u64) {
        self.clock_hand += if self.clock_hand == extent { count } else { 0 };
    }

    fn advance_clock_hand(&mut self) -> Option<(Weak<Residency>, usize)> {
        let found = self.find_extent(self.clock_hand);
        self.clock_hand += 1;
        if found.is_none() {
            let next_file = self.by_extent.range(self.clock_hand..).next();
            self.lap_count += u64::from(next_file.is_none());
            self.clock_hand = next_file.map_or(0, |(&first_extent, _)| first_extent);
        }
        found
    }
}

impl BlockCache {
    /// Creates a cache whose capacity is at most `max_capacity_bytes`.
    pub fn new(max_capacity_bytes: u64) -> Self {
        match std::fs::read_to_string("/proc/sys/vm/overcommit_memory") {
            Ok(mode) if mode.trim() == "2" => Self::create_with_strict_commit(max_capacity_bytes),
            _ => Self::create(max_capacity_bytes, false, false),
        }
    }

    /// Creates a cache whose filled pages count as committed memory, which `vm.overcommit_memory=2` enforces. The kernel
    /// then keeps a separate mapping for each fill, so the cache also limits their number.
    pub fn create_with_strict_commit(max_capacity_bytes: u64) -> Self {
        Self::create(max_capacity_bytes.min(MAX_STRICT_FILL_COUNT * EXTENT_BYTES as u64), false, true)
    }

    /// Creates a cache whose files only one thread may read. Its evictions are deterministic, because they ignore the
    /// pins of other threads.
    pub fn create_for_simulation(max_capacity_bytes: u64) -> Self {
        Self::create(max_capacity_bytes, true, false)
    }

    fn create(max_capacity_bytes: u64, is_single_threaded: bool, has_strict_commit: bool) -> Self {
        // The registration takes milliseconds, which no search should wait for.
        std::sync::LazyLock::force(&HAS_PROCESS_BARRIER);
        Self(Arc::new(CacheState {
            max_capacity_bytes: max_capacity_bytes.into(),
            capacity_bytes: max_capacity_bytes.into(),
            used_bytes: 0.into(),
            index_bytes: 0.into(),
            loaded_bytes: 0.into(),
            miss_count: 0.into(),
            batch_count: 0.into(),
            is_oversubscribed: false.into(),
            exceeds_memory: false.into(),
            failed_read_count: 0.into(),
            spare_pages: SparePages::default(),
            is_single_threaded,
            has_strict_commit,
            files: Mutex::default(),
        }))
    }

    /// Changes the capacity, up to its maximum, and evicts what exceeds it.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.capacity_bytes.store(capacity_bytes.min(self.0.max_capacity_bytes.load(Relaxed)), Relaxed);
        self.0.compare_sizes(&self.0.files.lock());
        self.0.evict_excess();
    }

    /// Sets the size of the open files above which [`crate::Section::exceeds_memory`] is true.
    pub fn set_memory_bytes(&self, memory_bytes: u64) {
        let mut files = self.0.files.lock();
        files.memory_bytes = Some(memory_bytes);
        self.0.compare_sizes(&files);
    }

    /// Changes the maximum of the capacity. The next miss or [`BlockCache::set_capacity`] evicts what exceeds it.
    pub fn set_max_capacity(&self, max_capacity_bytes: u64) {
        self.0.max_capacity_bytes.store(max_capacity_bytes, Relaxed);
        self.0.capacity_bytes.fetch_min(max_capacity_bytes, Relaxed);
        self.0.compare_sizes(&self.0.files.lock());
    }

    /// Returns whether `byte_count` more bytes can be preloaded.
    pub fn has_capacity_for(&self, byte_count: u64) -> bool {
        self.0.has_spare_capacity(byte_count)
    }

    /// Returns the current counters.
    pub fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics {
            capacity_bytes: self.0.capacity_bytes.load(Relaxed),
            used_bytes: self.0.used_bytes.load(Relaxed),
            spare_bytes: self.0.spare_pages.get_byte_count(),
            index_bytes: self.0.index_bytes.load(Relaxed),
            loaded_bytes: self.0.loaded_bytes.load(Relaxed),
            miss_count: self.0.miss_count.load(Relaxed),
            batch_count: self.0.batch_count.load(Relaxed),
            failed_read_count: self.0.failed_read_count.load(SeqCst),
        }
    }

    /// Returns the number of open files that cannot be evicted, because they were read outside of a
    /// [`crate::ReadScope`].
    pub fn count_pinned_files(&self) -> usize {
        self.0.iterate_files().filter(|file| file.is_pinned.load(Relaxed)).count()
    }

    /// Loads up to `max_bytes` of absent blocks into the spare capacity, by descending [`Priority`]. Returns whether
    /// `max_bytes` has ended it. It blocks. Concurrent calls share the work, each skipping the files of the others.
    pub fn preload_files(&self, max_bytes: usize) -> bool {
        let mut remaining_extents = 0..max_bytes.div_ceil(EXTENT_BYTES);
        let mut should_continue = || remaining_extents.next().is_some();
        for priority in self.0.iterate_preloaded_priorities() {
            let mut files = self.0.iterate_files().filter(|file| file.damage.get().is_none());
            let is_interrupted = files.any(|file| {
                let Some(_guard) = file.preload_lock.try_lock() else { return false };
                file.preload_extents(priority, true, &mut should_continue) == Ok(false)
            });
            if is_interrupted {
                return remaining_extents.is_empty();
            }
        }
        false
    }

    /// Removes from the kernel's page cache what this cache has held for a while, and frees idle spare pages. Call it
    /// about once a second. It blocks.
    pub fn release_page_cache(&self) {
        self.0.spare_pages.expire_pages();
        for file in self.0.iterate_files() {
            if PAGE_CACHE_RELEASE_INTERVALS.contains(&file.idle_interval_count.fetch_add(1, Relaxed)) {
                file.release_page_cache();
            }
        }
    }
}

impl Default for BlockCache {
    /// Returns a cache of unlimited capacity.
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl fmt::Debug for BlockCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_statistics().fmt(formatter)
    }
}

impl CacheState {
    /// Adds the file that `create_file` returns for the number of its first extent.
    pub fn add_file(&self, extent_count: usize, create_file: impl FnOnce(u64) -> Residency) -> Arc<Residency> {
        let mut files = self.files.lock();
        let file = Arc::new(create_file(files.next_extent));
        files.by_extent.insert(file.first_extent, (extent_count as u64, Arc::downgrade(&file)));
        files.next_extent += extent_count.max(1) as u64;
        files.byte_count += file.reader.get_length();
        self.compare_sizes(&files);
        file
    }

    pub fn remove_file(&self, first_extent: u64, byte_count: u64) {
        let mut files = self.files.lock();
        files.by_extent.remove(&first_extent);
        files.byte_count -= byte_count;
        self.compare_sizes(&files);
    }

    fn compare_sizes(&self, files: &Files) {
        self.is_oversubscribed.store(files.byte_count > self.capacity_bytes.load(Relaxed), Relaxed);
        self.exceeds_memory.store(files.memory_bytes.is_some_and(|limit| files.byte_count > limit), Relaxed);
    }

    /// Returns the priorities that are worth a preload, in descending order.
    pub fn iterate_preloaded_priorities(&self) -> impl Iterator<Item = Priority> + use<> {
        let count = if self.exceeds_memory.load(Relaxed) { 2 } else { usize::MAX };
        [Priority::High, Priority::Elevated, Priority::Medium, Priority::Low].into_iter().take(count)
    }

    pub fn get_preload_capacity(&self) -> u64 {
        let capacity_bytes = self.capacity_bytes.load(Relaxed);
        capacity_bytes - capacity_bytes / MISS_RESERVE_DIVISOR
    }

    pub fn has_spare_capacity(&self, byte_count: u64) -> bool {
        self.used_bytes.load(Relaxed) + byte_count < self.get_preload_capacity()
    }

    /// Returns the share of the capacity that one fill takes at least.
    pub fn get_min_fill_bytes(&self) -> usize {
        if self.has_strict_commit { (self.capacity_bytes.load(Relaxed) / MAX_STRICT_FILL_COUNT) as usize } else { 0 }
    }

    pub fn count_forced_extents(&self) -> usize {
        (self.capacity_bytes.load(Relaxed) / FORCED_PRELOAD_DIVISOR / EXTENT_BYTES as u64) as usize
    }

    pub fn limit_spare_pages(&self) {
        let unused_bytes = self.capacity_bytes.load(Relaxed).saturating_sub(self.used_bytes.load(Relaxed));
        self.spare_pages.limit_bytes(unused_bytes.min(MAX_SPARE_BYTES));
    }

    pub fn is_slot_pinned(&self, slot: ExtentIndex) -> bool {
        if self.is_single_threaded { is_pinned_by_this_thread(slot) } else { is_pinned_by_any_thread(slot) }
    }

    pub fn record_scan(&self, extent: u64) {
        let scanned_extents = &mut self.files.lock().scanned_extents;
        if scanned_extents.len() == MAX_SCANNED_EXTENTS {
            scanned_extents.pop_front();
        }
        scanned_extents.push_back(extent);
    }

    /// Returns about how far the calling thread's pins keep the cache above its capacity.
    pub fn estimate_pinned_excess(&self) -> usize {
        let excess_bytes = self.used_bytes.load(Relaxed).saturating_sub(self.capacity_bytes.load(Relaxed));
        (excess_bytes as usize).min(count_pinned_slots() * EXTENT_BYTES)
    }

    /// Evicts extents until the used memory is within the capacity, or the rest is in use.
    pub fn evict_excess(&self) {
        self.limit_spare_pages();
        let has_excess = || self.used_bytes.load(Relaxed) > self.capacity_bytes.load(Relaxed);
        if !has_excess() {
            return;
        }
        let try_evict = |found: Option<(Weak<Residency>, usize)>, counts_pass| {
            found.and_then(|(file, index)| Some(file.upgrade()?.try_evict_extent(index, counts_pass)))
        };
        let (scanned_count, last_lap) = {
            let files = self.files.lock();
            (files.scanned_extents.len(), files.lap_count + Priority::High as u64 + 1)
        };
        for _ in (0..scanned_count).take_while(|_| has_excess()) {
            let Some(extent) = self.files.lock().scanned_extents.pop_front() else { break };
            let found = self.files.lock().find_extent(extent);
            if try_evict(found, false) == Some(Eviction::InUse) {
                self.record_scan(extent);
            }
        }
        let mut pinned_count = 0;
        while has_excess() && pinned_count < MAX_PINNED_VISITS {
            let mut files = self.files.lock();
            if files.lap_count > last_lap + 1 {
                return;
            }
            // One more lap takes hot extents too.
            let counts_pass = files.lap_count <= last_lap;
            let found = files.advance_clock_hand();
            drop(files);
            let Some((Some(file), index)) = found.map(|(file, index)| (file.upgrade(), index)) else { continue };
            let victim = file.find_victim(index, counts_pass);
            let (Ok(last_index) | Err(last_index)) = victim;
            self.files.lock().skip_extents(file.first_extent + index as u64 + 1, (last_index - index) as u64);
            match victim.map(|index| file.try_evict_extent(index, counts_pass)) {
                Ok(Eviction::InUse) => pinned_count += 1,
                Ok(Eviction::Done) => pinned_count = 0,
                _ => {}
            }
        }
    }

    /// Keeps only one file open at a time, so that it does not delay the removal of others.
    pub fn iterate_files(&self) -> impl Iterator<Item = Arc<Residency>> {
        let files: Vec<_> = self.files.lock().by_extent.values().map(|(_, file)| file.clone()).collect();
        files.into_iter().filter_map(|file| file.upgrade())
    }
}
