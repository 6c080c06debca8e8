//! Counts the live rows of lists, which are the document frequencies of their terms.
//!
//! The index keeps a log of its dead rows, which searches extend from the segments' logs of deletions. Each long list
//! remembers how many of its rows were dead at some length of that log, and a search looks up only the later ones. It
//! then corrects the count by the deletions that its own views lack or add. So the result is exact for views of any
//! age, and a write has nothing to update.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use raftsearch_runtime::should_stop;
use raftsearch_vector::InstructionSet;

use super::kernels::{Kernels, LANE_COUNT, dispatch_kernels};
use super::lists::{BAND_ROWS, Band, CODE_BITS, CODE_COUNT, LINE_ROWS, List};
use super::{KeywordReader, NO_RANK, QueryLists, count_mask_words};
use crate::bitmap::{clear_trailing_bits, iterate_bits, set_bits};
use crate::source::Snapshot;
use crate::tenant_index::Part;

/// Looking up one row in a list costs as much as testing this many postings against a mask.
const POSTINGS_PER_LOOKUP: usize = 6;
/// The log starts anew once this many searches in a row have had the same other parts.
const MIN_REPLACING_SEARCHES: u32 = 3;

/// The searched snapshot of each part, or `None` if the search lacks the part.
type Snapshots<'a> = &'a [Option<&'a Snapshot>];

/// The dead rows of the searches that have one set of parts.
struct DeadRows {
    /// By part, the length of the segment's log of deletions that `log` reflects. `None` means all rows are dead.
    deletion_counts: Vec<Option<u32>>,
    /// The ranks, in any order.
    log: Vec<u32>,
    /// By rank.
    mask: Vec<u64>,
    /// By counted list, a length of `log` in the high half, and the list's rows among those in the low half.
    list_counts: Box<[AtomicU64]>,
}

/// The ranks in which views differ from [`DeadRows`].
#[derive(Default)]
struct Differences {
    deleted: Vec<u32>,
    restored: Vec<u32>,
}

/// See the module. Searches never wait for its locks.
pub(super) struct LiveRowCache {
    dead_rows: RwLock<Option<DeadRows>>,
    /// Which parts the last searches had, if `dead_rows` did not fit them, and the number of those searches.
    other_parts: Mutex<(Vec<bool>, u32)>,
    row_count: usize,
    counted_list_count: usize,
}

impl LiveRowCache {
    pub fn new(row_count: usize, counted_list_count: usize) -> Self {
        Self { dead_rows: RwLock::default(), other_parts: Mutex::default(), row_count, counted_list_count }
    }

    /// Returns the memory with a quarter of the rows dead.
    pub fn estimate_bytes(&self) -> usize {
        self.row_count.next_multiple_of(BAND_ROWS) / 8 + self.row_count + self.counted_list_count * size_of::<u64>()
    }

    /// Records a search whose parts are not those of the log, and returns whether it should replace the log.
    fn count_other_search(&self, snapshots: Snapshots<'_>) -> bool {
        let Some(mut guard) = self.other_parts.try_lock() else { return false };
        let (parts, count) = &mut *guard;
        if !parts.iter().copied().eq(snapshots.iter().map(Option::is_some)) {
            (*parts, *count) = (snapshots.iter().map(Option::is_some).collect(), 0);
        }
        *count = (*count + 1) % MIN_REPLACING_SEARCHES;
        *count == 0
    }
}

impl DeadRows {
    fn new(reader: KeywordReader<'_>, parts: &[Part], snapshots: Snapshots<'_>) -> Self {
        let (mut log, mut words) = (Vec::new(), Vec::new());
        for (part, snapshot) in parts.iter().zip(snapshots) {
            words.clear();
            words.resize(part.row_count.div_ceil(64) as usize, 0);
            if let Some(snapshot) = snapshot {
                snapshot.get_changes().copy_live_rows(
                    part.first_row,
                    part.partition,
                    snapshot.counts.deletions,
                    &mut words,
                );
            }
            words.iter_mut().for_each(|word| *word = !*word);
            clear_trailing_bits(&mut words, part.row_count);
            let ranks = iterate_bits(&words).map(|row| reader.ranks[(part.offset + row) as usize]);
            log.extend(ranks.filter(|&rank| rank != NO_RANK));
        }
        let mut mask = vec![0; count_mask_words(reader.rows.len())];
        set_bits(&mut mask, log.iter().copied());
        let deletion_counts = snapshots.iter().map(|snapshot| snapshot.map(|it| it.counts.deletions)).collect();
        let list_counts = bytemuck::zeroed_slice_box(reader.index.live_rows.counted_list_count);
        Self { deletion_counts, log, mask, list_counts }
    }

    /// Returns `None` if `snapshots` has other parts.
    #[inline(always)]
    fn find_differences(&self, ranks: &[u32], parts: &[Part], snapshots: Snapshots<'_>) -> Option<Differences> {
        let mut differences = Differences::default();
        for ((part, snapshot), &deletion_count) in parts.iter().zip(snapshots).zip(&self.deletion_counts) {
            let (snapshot, count) = match (snapshot, deletion_count) {
                (Some(snapshot), Some(count)) if snapshot.counts.deletions != count => (snapshot, count),
                (Some(_), Some(_)) | (None, None) => continue,
                _ => return None,
            };
            let (indexes, output) = match snapshot.counts.deletions {
                searched_count if searched_count > count => (count..searched_count, &mut differences.deleted),
                searched_count => (searched_count..count, &mut differences.restored),
            };
            snapshot.get_changes().visit_deletions(part.partition, indexes, |row| {
                let row = row.wrapping_sub(part.first_row);
                output.extend((row < part.row_count).then(|| ranks[(part.offset + row) as usize]));
            });
        }
        Some(differences)
    }

    /// Logs the deletions that only `snapshots` have.
    fn follow_snapshots(&mut self, ranks: &[u32], parts: &[Part], snapshots: Snapshots<'_>) {
        let Some(Differences { deleted, .. }) = self.find_differences(ranks, parts, snapshots) else { return };
        set_bits(&mut self.mask, deleted.iter().copied());
        self.log.extend(deleted);
        for (count, snapshot) in self.deletion_counts.iter_mut().zip(snapshots) {
            *count = (*count).max(snapshot.map(|snapshot| snapshot.counts.deletions));
        }
    }

    /// Returns the rows of `list` that are in the log.
    #[inline(always)]
    fn count_dead_rows(&self, kernels: impl Kernels, list: &List<'_>) -> usize {
        let entry = list.counted_index.map(|index| &self.list_counts[index]);
        let bits = entry.map_or(0, |entry| entry.load(Relaxed));
        let (later_ranks, earlier_count) = (&self.log[(bits >> 32) as usize..], bits as u32 as usize);
        if later_ranks.is_empty() {
            return earlier_count;
        }
        let count = match later_ranks.len() * POSTINGS_PER_LOOKUP <= list.posting_count {
            true => earlier_count + count_ranks(kernels, list, later_ranks),
            false => count_masked_rows(kernels, list, &self.mask),
        };
        entry.into_iter().for_each(|entry| entry.store((self.log.len() as u64) << 32 | count as u64, Relaxed));
        count
    }
}

/// Returns how many of `ranks` are in `list`.
#[inline(always)]
fn count_ranks(kernels: impl Kernels, list: &List<'_>, ranks: &[u32]) -> usize {
    let (mut count, mut codes) = (0, [[0; LANE_COUNT]; 4]);
    for ranks in ranks.chunks(codes.len() * LANE_COUNT) {
        list.look_up_codes(kernels, ranks, &mut codes);
        count += codes.as_flattened()[..ranks.len()].iter().filter(|&&code| code > 0).count();
    }
    count
}

/// Returns how many rows of `list` are in `mask`.
#[inline(always)]
fn count_masked_rows(kernels: impl Kernels, list: &List<'_>, mask: &[u64]) -> usize {
    let mut row_count = 0;
    for (band, mask) in mask.as_chunks::<{ BAND_ROWS / 64 }>().0.iter().enumerate() {
        match list.get_band(band) {
            Band::Sparse { words, count } => {
                for row in words[..count].iter().map(|posting| usize::from(posting >> CODE_BITS)) {
                    row_count += (mask[row / 64] >> (row % 64) & 1) as usize;
                }
            }
            Band::Dense(lines) => {
                let weights: [u8; CODE_COUNT] = std::array::from_fn(|code| code as u8);
                for (line, mask) in lines.iter().zip(mask.as_chunks::<2>().0) {
                    let mut codes = [0; LINE_ROWS];
                    kernels.add_weights(&mut codes, line, &weights);
                    for (codes, mask) in codes.as_chunks().0.iter().zip(mask) {
                        row_count += (kernels.match_bytes(codes, 1) & mask).count_ones() as usize;
                    }
                }
            }
        }
    }
    row_count
}

impl QueryLists<'_> {
    /// Returns for each term its rows that are live in `snapshots`, which has the searched snapshot of each of `parts`.
    /// Returns `None` if counting them in the segments is faster.
    pub fn count_documents(
        &self,
        instruction_set: InstructionSet,
        parts: &[Part],
        snapshots: &[Option<&Snapshot>],
    ) -> Option<Vec<u64>> {
        let (cache, ranks) = (&self.reader.index.live_rows, self.reader.ranks);
        let mut guard = cache.dead_rows.try_read()?;
        let mut differences = guard.as_ref().and_then(|rows| rows.find_differences(ranks, parts, snapshots));
        if differences.as_ref().is_none_or(|differences| !differences.deleted.is_empty()) {
            let needs_log = guard.is_none() || (differences.is_none() && cache.count_other_search(snapshots));
            drop(guard);
            if needs_log && !should_stop(ranks.len()) {
                let dead_rows = DeadRows::new(self.reader, parts, snapshots);
                *cache.dead_rows.try_write()? = Some(dead_rows);
            } else if let Some(mut guard) = differences.and_then(|_| cache.dead_rows.try_write()) {
                guard.iter_mut().for_each(|rows| rows.follow_snapshots(ranks, parts, snapshots));
            }
            guard = cache.dead_rows.try_read()?;
            differences = guard.as_ref().and_then(|rows| rows.find_differences(ranks, parts, snapshots));
        }
        let (dead_rows, differences) = guard.as_ref().zip(differences)?;
        let mut frequencies = vec![0; self.term_count];
        dispatch_kernels!(instruction_set, |kernels| kernels.vectorize(
            #[inline(always)]
            || {
                for (_, list) in self.lists.iter().filter(|_| !dead_rows.log.is_empty()) {
                    list.counted_index
                        .into_iter()
                        .for_each(|index| raftsearch_blockfile::prefetch(&dead_rows.list_counts[index]));
                }
                for (term, list) in self.lists.iter().take_while(|(_, list)| !should_stop(50 + list.posting_count / 4))
                {
                    let mut count = list.posting_count - dead_rows.count_dead_rows(kernels, list);
                    for (ranks, sign) in [(&differences.restored, 1), (&differences.deleted, -1)] {
                        if !ranks.is_empty() {
                            count = count.wrapping_add_signed(sign * count_ranks(kernels, list, ranks) as isize);
                        }
                    }
                    frequencies[*term] = count as u64;
                }
            }
        ));
        Some(frequencies)
    }
}
