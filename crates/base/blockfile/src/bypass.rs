//! Reads absent blocks into a buffer of the reading thread, instead of into an oversubscribed cache.
//!
//! A block there costs no eviction, no page fault and no `mprotect`, and many are read at once. It is verified like a
//! cached one, and lasts as long as a pin. See `journal/design/search-from-disk.md`.
#![allow(unsafe_code)]

use std::alloc::{Layout, alloc_zeroed, handle_alloc_error};
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use raftsearch_runtime::{BatchRead, DIRECT_READ_ALIGNMENT, is_blocking_job, read_batch, should_stop};

use crate::Corruption;
use crate::format::BLOCK_BYTES;
use crate::residency::Residency;

/// The size of a buffer. What does not fit is loaded into the cache.
const BUFFER_BLOCKS: usize = 2048;
/// A read of more blocks than this may fill only half of the buffer, which leaves room for the many short ones.
const MAX_SHORT_READ_BLOCKS: usize = 16;
/// Two requests with up to this many blocks between them become one read, while the buffer is at most half full.
const MAX_GAP_BLOCKS: usize = 3;
/// After this many reads outside of a batch, a scope is taken for a scan. It then uses the cache, which reads ahead.
const MAX_SINGLE_READS: usize = 48;
/// The longest chain of dependent reads that [`load_in_batches`] follows.
const MAX_ROUNDS: usize = 5;
/// About how long a round takes.
const ROUND_COST_NS: usize = 100_000;

/// It is never freed, so a reference that outlives its scope reads wrong bytes, but no unmapped ones.
struct Buffer(*mut u8);

// SAFETY: the buffer owns its memory.
unsafe impl Send for Buffer {}

static FREE_BUFFERS: Mutex<Vec<Buffer>> = Mutex::new(Vec::new());

impl Buffer {
    fn acquire() -> Self {
        let free_buffer = FREE_BUFFERS.lock().pop();
        free_buffer.unwrap_or_else(|| {
            let layout = Layout::from_size_align(BUFFER_BLOCKS * BLOCK_BYTES, DIRECT_READ_ALIGNMENT);
            let layout = layout.expect("the alignment is a power of two");
            // SAFETY: the size is not 0.
            let start = unsafe { alloc_zeroed(layout) };
            if start.is_null() { handle_alloc_error(layout) } else { Self(start) }
        })
    }
}

/// Consecutive verified blocks in the buffer.
struct Run {
    file: Arc<Residency>,
    blocks: Range<usize>,
    /// The index of the first block in the buffer.
    position: usize,
}

#[derive(Default)]
struct ThreadState {
    buffer: Option<Buffer>,
    /// By ascending position.
    runs: Vec<Run>,
    /// The blocks of the next batch, and their number.
    requests: Vec<(Arc<Residency>, Range<usize>)>,
    requested_block_count: usize,
    is_collecting: bool,
    single_read_count: usize,
}

thread_local! {
    /// Whether the thread's scopes have read from an oversubscribed cache. Otherwise `STATE` is empty.
    static IS_ACTIVE: Cell<bool> = const { Cell::new(false) };
    static STATE: RefCell<ThreadState> = RefCell::default();
}

/// Loads the absent blocks that `read_all` reads, so that later reads in the current [`crate::ReadScope`] find them.
///
/// Within `read_all`, a read of an absent block fails, and adds the block to a batch. So `read_all` continues after an
/// error, and has no effect of its own. It is called again after each batch, and not at all if the cache holds all files.
#[inline(always)]
pub fn load_in_batches(mut read_all: impl FnMut()) {
    if IS_ACTIVE.get() {
        run_rounds(&mut read_all);
    }
}

#[cold]
fn run_rounds(read_all: &mut dyn FnMut()) {
    if !is_blocking_job() || STATE.with_borrow_mut(|state| std::mem::replace(&mut state.is_collecting, true)) {
        return;
    }
    for _ in 0..MAX_ROUNDS {
        read_all();
        if !STATE.with_borrow_mut(ThreadState::load_requests) || should_stop(ROUND_COST_NS) {
            break;
        }
    }
    STATE.with_borrow_mut(|state| state.is_collecting = false);
}

/// Lets the thread's scopes bypass the cache.
#[inline]
pub(crate) fn activate_bypass() {
    IS_ACTIVE.set(true);
}

/// Returns the address of a verified copy of `blocks`, or `None` if they are to be loaded into the cache.
pub(crate) fn read_uncached(file: &Arc<Residency>, blocks: &Range<usize>) -> Result<Option<*const u8>, Corruption> {
    if !IS_ACTIVE.get() || !is_blocking_job() {
        return Ok(None);
    }
    STATE.with_borrow_mut(|state| {
        if let Some(address) = state.find_blocks(file, blocks) {
            return Ok(Some(address));
        }
        if state.is_collecting {
            state.request_blocks(file, blocks);
            return Err(Corruption::new("the read waits for its batch"));
        }
        if state.single_read_count == MAX_SINGLE_READS {
            return Ok(None);
        }
        state.single_read_count += 1;
        state.request_blocks(file, blocks);
        state.load_requests();
        Ok(state.find_blocks(file, blocks))
    })
}

/// Returns the argument with which [`release_runs`] keeps what the thread has read so far.
#[inline(always)]
pub(crate) fn count_runs() -> usize {
    if IS_ACTIVE.get() { STATE.with_borrow(|state| state.runs.len()) } else { 0 }
}

#[inline(always)]
pub(crate) fn release_runs(retained_count: usize) {
    if IS_ACTIVE.get() {
        STATE.with_borrow_mut(|state| state.runs.truncate(retained_count));
    }
}

/// Call it when the thread's last scope ends.
#[inline(always)]
pub(crate) fn release_buffer() {
    if IS_ACTIVE.replace(false) {
        let buffer = STATE.take().buffer;
        buffer.into_iter().for_each(|buffer| FREE_BUFFERS.lock().push(buffer));
    }
}

impl ThreadState {
    fn find_blocks(&self, file: &Arc<Residency>, blocks: &Range<usize>) -> Option<*const u8> {
        let has_blocks = |run: &&Run| {
            Arc::ptr_eq(&run.file, file) && run.blocks.start <= blocks.start && blocks.end <= run.blocks.end
        };
        let run = self.runs.iter().rfind(has_blocks)?;
        Some(self.buffer.as_ref()?.0.wrapping_add((run.position + blocks.start - run.blocks.start) * BLOCK_BYTES))
    }

    fn count_used_blocks(&self) -> usize {
        self.runs.last().map_or(0, |run| run.position + run.blocks.len())
    }

    /// Ignores blocks that do not fit into the buffer.
    fn request_blocks(&mut self, file: &Arc<Residency>, blocks: &Range<usize>) {
        let capacity = if blocks.len() <= MAX_SHORT_READ_BLOCKS { BUFFER_BLOCKS } else { BUFFER_BLOCKS / 2 };
        let free_count = capacity.saturating_sub(self.count_used_blocks() + self.requested_block_count);
        // The rows of one document continue each other.
        if let Some((last_file, last_blocks)) = self.requests.last_mut()
            && Arc::ptr_eq(last_file, file)
            && (last_blocks.start..=last_blocks.end).contains(&blocks.start)
        {
            let added_count = blocks.end.saturating_sub(last_blocks.end);
            if added_count <= free_count {
                self.requested_block_count += added_count;
                last_blocks.end += added_count;
            }
        } else if blocks.len() <= free_count {
            self.requested_block_count += blocks.len();
            self.requests.push((file.clone(), blocks.clone()));
        }
    }

    /// Returns whether it has added a run. Damaged blocks are left out: the cache then repairs or reports them.
    fn load_requests(&mut self) -> bool {
        if self.requests.is_empty() {
            return false;
        }
        let mut block_count = self.count_used_blocks() + std::mem::take(&mut self.requested_block_count);
        self.requests.sort_unstable_by_key(|(file, blocks)| (file.first_extent, blocks.start));
        self.requests.dedup_by(|(file, blocks), (earlier_file, earlier_blocks)| {
            let gap = blocks.start.saturating_sub(earlier_blocks.end);
            let max_gap = if block_count <= BUFFER_BLOCKS / 2 { MAX_GAP_BLOCKS } else { 0 };
            let is_adjacent = Arc::ptr_eq(file, earlier_file) && gap <= max_gap;
            if is_adjacent {
                block_count += gap;
                earlier_blocks.end = earlier_blocks.end.max(blocks.end);
            }
            is_adjacent
        });
        let (run_count, first_position) = (self.runs.len(), self.count_used_blocks());
        let start = self.buffer.get_or_insert_with(Buffer::acquire).0.wrapping_add(first_position * BLOCK_BYTES);
        // SAFETY: this thread owns the buffer, and no run has this part of it.
        let mut unused =
            unsafe { std::slice::from_raw_parts_mut(start, (BUFFER_BLOCKS - first_position) * BLOCK_BYTES) };
        let mut reads = Vec::with_capacity(self.requests.len());
        for (file, blocks) in &self.requests {
            let buffer = unused.split_off_mut(..blocks.len() * BLOCK_BYTES).expect("the requests fit into the buffer");
            let offset = blocks.start * BLOCK_BYTES;
            let length = buffer.len().min(file.reader.get_data_length() - offset);
            let (file, buffer) = (&*file.reader.file, &mut buffer[..length]);
            reads.push(BatchRead { file, offset: offset as u64, buffer, is_complete: false });
        }
        read_batch(&mut reads);

        let (mut position, cache) = (first_position, &self.requests[0].0.cache);
        for ((file, blocks), read) in self.requests.iter().zip(&reads) {
            if read.is_complete && file.reader.verify_blocks(blocks.start, read.buffer).is_ok() {
                self.runs.push(Run { file: file.clone(), blocks: blocks.clone(), position });
            }
            position += blocks.len();
        }
        cache.batch_count.fetch_add(1, Relaxed);
        cache.miss_count.fetch_add(reads.len() as u64, Relaxed);
        cache.loaded_bytes.fetch_add(((position - first_position) * BLOCK_BYTES) as u64, Relaxed);
        self.requests.clear();
        self.runs.len() > run_count
    }
}
