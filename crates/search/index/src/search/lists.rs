//! The query terms' posting lists, grouped by chunk, and their live documents.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, prefetch_slice};
use raftsearch_runtime::should_stop;

use super::prefetching::UnitPrefetcher;
use super::scope::{Scope, Scopes, TenantRows};
use crate::bitmap::{get_bit, set_bits};
use crate::hashing::HashedTenant;
use crate::memtable::get_posting_key;
use crate::posting::{CHUNK_ROWS, Posting, SATURATED_FREQUENCY, find_posting};
use crate::segment::list::{Chunk, ImpactBound, StoredList};

/// One query term in one chunk or memtable. See [`crate::segment::list::Chunk`].
#[derive(Clone)]
pub(super) struct TermList<'a> {
    /// The term's index in the query.
    pub term: u32,
    pub first_row: u32,
    pub postings: Postings<'a>,
    pub bitmap: &'a [[u8; 8]],
    pub bound: Option<ImpactBound>,
    /// Whether the list stands for a pattern, whose exact frequencies are in a [`super::extended::PatternReader`].
    pub is_derived: bool,
    /// The index in [`TermLists::long_lists`] of the list that this is a chunk of.
    pub long_list: Option<u32>,
}

/// A term's list in a partition whose count of live postings is cached. See [`crate::live_counts`].
pub(super) struct LongList<'a> {
    pub list: StoredList<'a>,
    pub term_hash: u64,
    pub posting_count: usize,
}

impl LongList<'_> {
    /// `live_mask` has all live rows of `scope`.
    #[inline(always)]
    fn count_live_postings(&self, scope: &Scope<'_>, live_mask: &[u64]) -> usize {
        let has_row = |row: u32| {
            let offset = row.wrapping_sub(scope.rows.start);
            let has_posting = |chunk: Chunk<'_>| {
                chunk.first_row == offset - offset % CHUNK_ROWS
                    && find_posting(chunk.postings, chunk.bitmap, offset % CHUNK_ROWS).is_some()
            };
            scope.rows.contains(&row) && self.list.iterate_chunks().any(has_posting)
        };
        scope.snapshot.get_changes().count_live_postings(
            (scope.rows.start, self.term_hash),
            self.posting_count,
            scope.snapshot.counts.deletions,
            has_row,
            #[inline(always)]
            || {
                let mut count = 0;
                for Chunk { first_row, postings, bitmap, .. } in self.list.iterate_chunks() {
                    count += count_live_postings(postings, bitmap, &live_mask[first_row as usize / 64..]);
                }
                count as u32
            },
        ) as usize
    }
}

#[derive(Clone)]
pub(super) enum Postings<'a> {
    Stored(&'a [Posting]),
    /// A range of [`TermLists::copied_postings`].
    Copied(Range<u32>),
}

impl TermList<'_> {
    #[inline]
    pub fn from_copy(term: u32, first_row: u32, range: Range<u32>) -> Self {
        Self {
            term,
            first_row,
            postings: Postings::Copied(range),
            bitmap: &[],
            bound: None,
            is_derived: false,
            long_list: None,
        }
    }
}

/// A chunk or a memtable that has some of the query's terms. Its postings' rows count from `first_row`.
pub(super) struct Unit<'a> {
    pub scope: &'a Scope<'a>,
    pub first_row: u32,
    /// The range of [`TermLists::lists`].
    pub lists: Range<usize>,
}

impl Unit<'_> {
    /// Returns the time of one pass over the unit's lists.
    #[inline]
    pub fn estimate_cost_ns(&self) -> usize {
        self.lists.len() * (20 + self.scope.rows.len().min(CHUNK_ROWS as usize) / 16)
    }

    /// Returns the part of one of the scope's masks that starts at the unit's first row.
    #[inline]
    pub fn slice_mask<'a>(&self, mask: Option<&'a [u64]>) -> Option<&'a [u64]> {
        mask.map(|mask| &mask[(self.first_row - self.scope.rows.start) as usize / 64..])
    }
}

/// The posting lists of one search.
pub(super) struct TermLists<'a> {
    pub units: Vec<Unit<'a>>,
    pub lists: Vec<TermList<'a>>,
    pub long_lists: Vec<LongList<'a>>,
    /// The postings of inline lists, and the live ones of memtables.
    pub copied_postings: Vec<Posting>,
    pub tenant: HashedTenant<'a>,
    pub term_hashes: &'a [u64],
}

impl<'a> TermLists<'a> {
    #[inline]
    pub fn get_lists(&self, unit: &Unit<'_>) -> &[TermList<'a>] {
        &self.lists[unit.lists.clone()]
    }

    #[inline]
    pub fn get_postings<'b>(&'b self, list: &TermList<'b>) -> &'b [Posting] {
        match &list.postings {
            Postings::Stored(postings) => postings,
            Postings::Copied(range) => &self.copied_postings[range.start as usize..range.end as usize],
        }
    }

    /// Sets the bits of the rows of `list` in `mask`, which is a mask of its scope.
    pub fn mark_rows(&self, list: &TermList<'_>, mask: &mut [u64]) {
        let (words, postings) = (&mut mask[list.first_row as usize / 64..], self.get_postings(list));
        if !list.bitmap.is_empty() {
            words.iter_mut().zip(list.bitmap).for_each(|(word, &rows)| *word |= u64::from_le_bytes(rows));
        } else if !should_stop(postings.len() * 2) {
            set_bits(words, postings.iter().map(|posting| posting.get_row()));
        }
    }

    /// Iterates over the units until the search is interrupted.
    #[inline(always)]
    pub fn iterate_units(&self) -> impl Iterator<Item = &Unit<'a>> {
        self.units.iter().take_while(|unit| !should_stop(unit.estimate_cost_ns()))
    }

    /// Returns for each scope its range of `lists`.
    pub fn group_by_scope(&self, scopes: &Scopes<'_>) -> Vec<Range<usize>> {
        let mut ranges = vec![0..0; scopes.scopes.len()];
        for units in self.units.chunk_by(|left, right| left.scope.index == right.scope.index) {
            ranges[units[0].scope.index as usize] = units[0].lists.start..units[units.len() - 1].lists.end;
        }
        ranges
    }

    /// Returns for each term the live documents that contain it.
    #[inline(always)]
    pub fn count_documents(&self, scopes: &Scopes<'_>) -> Vec<u64> {
        let get_live_mask = |unit: &Unit<'_>| match unit.scope.tenant_rows {
            TenantRows::Segment(..) => unit.slice_mask(scopes.get_mask(unit.scope, unit.scope.live_mask)),
            TenantRows::Memtable(..) => None,
        };
        let prefetch_list = |list: &TermList<'_>| match list.bitmap {
            _ if list.long_list.is_some() => 0,
            [] => prefetch_slice(self.get_postings(list)),
            bitmap => prefetch_slice(bitmap),
        };
        let mut frequencies = vec![0; self.term_hashes.len()];
        let mut is_counted = vec![false; self.long_lists.len()];
        let mut prefetcher = UnitPrefetcher::new(&self.units);
        for unit in self.iterate_units() {
            prefetcher.advance(|later| {
                get_live_mask(later).map_or(0, |_| self.get_lists(later).iter().map(prefetch_list).sum())
            });
            let live_mask = get_live_mask(unit);
            for list in self.get_lists(unit) {
                frequencies[list.term as usize] += match (live_mask, list.long_list.map(|index| index as usize)) {
                    (None, _) => self.get_postings(list).len(),
                    (Some(live_mask), None) => count_live_postings(self.get_postings(list), list.bitmap, live_mask),
                    (_, Some(index)) if is_counted[index] => 0,
                    (_, Some(index)) => {
                        is_counted[index] = true;
                        let live_mask = scopes.get_mask(unit.scope, unit.scope.live_mask).unwrap_or_default();
                        self.long_lists[index].count_live_postings(unit.scope, live_mask)
                    }
                } as u64;
            }
        }
        frequencies
    }

    /// Sets the element of `frequencies` of each term of `unit` to its [`TermLists::read_frequency`].
    #[inline(always)]
    pub fn read_frequencies(&self, unit: &Unit<'_>, row: u32, frequencies: &mut [u32]) -> Result<(), Corruption> {
        for list in self.get_lists(unit) {
            frequencies[list.term as usize] = self.read_frequency(unit, list, row)?;
        }
        Ok(())
    }

    /// Returns the occurrences of the term of `list` in `row`, which counts from the unit's first row.
    #[inline(always)]
    pub fn read_frequency(&self, unit: &Unit<'_>, list: &TermList<'_>, row: u32) -> Result<u32, Corruption> {
        match find_posting(self.get_postings(list), list.bitmap, row) {
            Some(posting) if posting.get_frequency() == SATURATED_FREQUENCY && !list.is_derived => {
                self.read_exact_frequency(unit, list, posting)
            }
            posting => Ok(posting.map_or(0, Posting::get_frequency)),
        }
    }

    #[cold]
    fn read_exact_frequency(&self, unit: &Unit<'_>, list: &TermList<'_>, posting: &Posting) -> Result<u32, Corruption> {
        // A memtable's chain is searched linearly.
        if should_stop(1000) {
            return Ok(0);
        }
        let (hash, row) = (self.term_hashes[list.term as usize], list.first_row + posting.get_row());
        match unit.scope.tenant_rows {
            TenantRows::Segment(segment, partition) => (segment.find_term(partition, hash)?)
                .map_or(Ok(0), |entry| segment.read_list(partition, entry)?.read_frequency(row, posting)),
            TenantRows::Memtable(memtable, _) => {
                let mut chain = memtable.postings.iterate_chain(get_posting_key(self.tenant, hash));
                Ok(chain.find(|posting| posting.row == row).map_or(0, |posting| posting.frequency))
            }
        }
    }
}

#[inline(always)]
fn count_live_postings(postings: &[Posting], bitmap: &[[u8; 8]], live_mask: &[u64]) -> usize {
    let mut count = 0;
    if bitmap.is_empty() {
        for posting in postings {
            count += usize::from(get_bit(live_mask, posting.get_row()));
        }
    }
    const _: () = assert!(CHUNK_ROWS.is_multiple_of(64), "chunks start at word boundaries of a mask");
    for (&rows, live) in bitmap.iter().zip(live_mask) {
        count += (u64::from_le_bytes(rows) & live).count_ones() as usize;
    }
    count
}
