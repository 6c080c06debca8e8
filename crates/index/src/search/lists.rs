//! Finds the query terms' posting lists in every partition, and counts their live documents.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, prefetch};

use super::scope::{Scope, Scopes, TenantRows};
use crate::bitmap::get_bit;
use crate::hashing::HashedTenant;
use crate::memtable::{PostingChains, get_posting_key};
use crate::posting::{MAX_PARTITION_ROWS, Posting, SATURATED_FREQUENCY, find_posting};
use crate::segment::Segment;
use crate::segment::dictionary::Probe;
use crate::segment::format::Partition;
use crate::segment::list::{ImpactBound, PostingList};

/// About how many lookups are in flight at once. Their cache lines must stay in the L1 cache.
const BATCH_LOOKUPS: usize = 128;
/// How far a [`ListPrefetcher`] runs ahead.
const PREFETCHED_LINES: usize = 64;
const MAX_PREFETCHED_UNITS: usize = 16;

/// One query term in one partition or memtable.
pub(super) struct TermList<'a> {
    /// The term's index in the query.
    pub term: u32,
    location: ListLocation<'a>,
}

enum ListLocation<'a> {
    Segment(PostingList<'a>),
    /// A range of [`TermLists::memtable_postings`], which has only live rows.
    Memtable(Range<u32>),
}

/// A partition or a memtable that has some of the query's terms. Its postings' rows count from `first_row`.
pub(super) struct Unit<'a> {
    pub scope: &'a Scope<'a>,
    pub first_row: u32,
    /// The range of [`TermLists::lists`].
    lists: Range<u32>,
}

impl Unit<'_> {
    /// Returns the part of one of the scope's masks that starts at the unit's first row.
    #[inline]
    pub fn slice_mask<'a>(&self, mask: Option<&'a [u64]>) -> Option<&'a [u64]> {
        mask.map(|mask| &mask[(self.first_row - self.scope.rows.start) as usize / 64..])
    }
}

/// The posting lists of one search.
pub(super) struct TermLists<'a> {
    pub units: Vec<Unit<'a>>,
    lists: Vec<TermList<'a>>,
    memtable_postings: Vec<Posting>,
    tenant: HashedTenant<'a>,
    term_hashes: &'a [u64],
}

/// A walk along one memtable chain.
struct ChainCursor<'a> {
    chains: &'a PostingChains,
    key: u64,
    link: u32,
    /// The index of the (memtable, term) pair.
    index: u32,
    scope: &'a Scope<'a>,
}

impl<'a> TermLists<'a> {
    pub fn find(scopes: &'a Scopes<'a>, term_hashes: &'a [u64]) -> Result<Self, Corruption> {
        let mut partitions = Vec::with_capacity(scopes.scopes.len());
        let mut memtables = Vec::new();
        for scope in &scopes.scopes {
            match scope.tenant_rows {
                TenantRows::Segment(segment, first) => {
                    for partition in segment.iterate_partitions(first) {
                        partitions.push((scope, segment, partition?));
                    }
                }
                TenantRows::Memtable(memtable, _) => memtables.push((scope, &memtable.postings)),
            }
        }
        let mut lists = Self {
            units: Vec::with_capacity(partitions.len() + memtables.len()),
            lists: Vec::with_capacity(BATCH_LOOKUPS),
            memtable_postings: Vec::new(),
            tenant: scopes.tenant,
            term_hashes,
        };
        let batch_length = (BATCH_LOOKUPS / term_hashes.len().max(1)).max(1);
        let mut entries = Vec::with_capacity(BATCH_LOOKUPS);
        for batch in partitions.chunks(batch_length) {
            lists.find_segment_lists(batch, &mut entries)?;
        }
        for batch in memtables.chunks(batch_length) {
            lists.collect_memtable_lists(scopes, batch);
        }
        Ok(lists)
    }

    #[inline]
    pub fn get_lists(&self, unit: &Unit<'_>) -> &[TermList<'a>] {
        &self.lists[unit.lists.start as usize..unit.lists.end as usize]
    }

    #[inline]
    pub fn get_postings<'b>(&'b self, list: &'b TermList<'_>) -> &'b [Posting] {
        match &list.location {
            ListLocation::Segment(list) => list.get_postings(),
            ListLocation::Memtable(range) => &self.memtable_postings[range.start as usize..range.end as usize],
        }
    }

    /// Returns for each term the live documents that contain it.
    #[inline(always)]
    pub fn count_documents(&self, scopes: &Scopes<'_>) -> Vec<u64> {
        let mut frequencies = vec![0; self.term_hashes.len()];
        let mut prefetcher = ListPrefetcher::default();
        for (index, unit) in self.units.iter().enumerate() {
            prefetcher.advance(self, index, |later| match later.scope.live_mask {
                Some(_) => self.get_lists(later).iter().map(TermList::prefetch_rows).sum(),
                None => 0,
            });
            let live_mask = unit.slice_mask(scopes.get_mask(unit.scope, unit.scope.live_mask));
            for list in self.get_lists(unit) {
                frequencies[list.term as usize] += match (&list.location, live_mask) {
                    (ListLocation::Segment(list), Some(live_mask)) => count_live_postings(list, live_mask),
                    _ => self.get_postings(list).len(),
                } as u64;
            }
        }
        frequencies
    }

    /// Returns the occurrences of the term of `list` in `row`, which counts from the unit's first row.
    #[inline(always)]
    pub fn read_frequency(&self, unit: &Unit<'_>, list: &TermList<'_>, row: u32) -> Result<u32, Corruption> {
        let Some(posting) = find_posting(self.get_postings(list), list.get_bitmap(), row) else { return Ok(0) };
        match (&list.location, unit.scope.tenant_rows) {
            (ListLocation::Segment(list), _) => list.read_frequency(posting),
            (_, TenantRows::Memtable(memtable, _)) if posting.get_frequency() == SATURATED_FREQUENCY => {
                let key = get_posting_key(self.tenant, self.term_hashes[list.term as usize]);
                let mut chain = memtable.postings.iterate_chain(key);
                Ok(chain.find(|posting| posting.row == row).map_or(0, |posting| posting.frequency))
            }
            _ => Ok(posting.get_frequency()),
        }
    }

    /// Looks up every term in every partition of `batch`, in passes that each prefetch for the next.
    fn find_segment_lists(
        &mut self,
        batch: &[(&'a Scope<'a>, &'a Segment, &'a Partition)],
        entries: &mut Vec<(u32, u32, Probe)>,
    ) -> Result<(), Corruption> {
        for (_, segment, partition) in batch {
            let dictionary = segment.get_dictionary(partition);
            self.term_hashes.iter().for_each(|&hash| dictionary.prefetch(hash));
        }
        entries.clear();
        for (index, (_, segment, partition)) in (0..).zip(batch) {
            let dictionary = segment.get_dictionary(partition);
            for (term, &hash) in (0..).zip(self.term_hashes) {
                let probe = dictionary.probe_home_bucket(hash)?;
                if let Probe::Likely(entry) = probe {
                    segment.prefetch_entry(partition, entry);
                }
                if !matches!(probe, Probe::Absent) {
                    entries.push((index, term, probe));
                }
            }
        }
        for (index, term, probe) in entries.iter_mut().filter(|(.., probe)| matches!(probe, Probe::Unknown)) {
            let (_, segment, partition) = batch[*index as usize];
            let entry = segment.get_dictionary(partition).find_entry(self.term_hashes[*term as usize], |_| Ok(true))?;
            *probe =
                entry.inspect(|&entry| segment.prefetch_entry(partition, entry)).map_or(Probe::Absent, Probe::Likely);
        }
        for partition_entries in entries.chunk_by(|left, right| left.0 == right.0) {
            let (scope, segment, partition) = batch[partition_entries[0].0 as usize];
            let start = self.lists.len();
            for &(_, term, probe) in partition_entries {
                let Probe::Likely(entry) = probe else { continue };
                let hash = self.term_hashes[term as usize];
                let is_verified = segment.vocabulary.read_hash(entry.ordinal)? == hash;
                if let Some(entry) = if is_verified { Some(entry) } else { segment.find_term(partition, hash)? } {
                    let list = segment.read_list(partition, entry)?;
                    self.lists.push(TermList { term, location: ListLocation::Segment(list) });
                }
            }
            self.finish_unit(scope, partition.first_row, start);
        }
        Ok(())
    }

    /// Copies the live postings of every term in every memtable of `batch`. The chains are walked in turns, so that
    /// their cache misses overlap.
    fn collect_memtable_lists(&mut self, scopes: &Scopes<'_>, batch: &[(&'a Scope<'a>, &'a PostingChains)]) {
        let mut cursors = Vec::with_capacity(batch.len() * self.term_hashes.len());
        for &(scope, chains) in batch {
            for &hash in self.term_hashes {
                let key = get_posting_key(self.tenant, hash);
                chains.prefetch_head(key);
                cursors.push(ChainCursor { chains, key, link: 0, index: cursors.len() as u32, scope });
            }
        }
        let mut ends = vec![0u32; cursors.len()];
        cursors.retain_mut(|cursor| cursor.move_to(cursor.chains.get_first_link(cursor.key)));
        let mut found = Vec::with_capacity(BATCH_LOOKUPS);
        while !cursors.is_empty() {
            cursors.retain_mut(|cursor| {
                let posting = cursor.chains.get_posting(cursor.link);
                if posting.key == cursor.key
                    && scopes
                        .get_mask(cursor.scope, cursor.scope.live_mask)
                        .is_some_and(|mask| get_bit(mask, posting.row))
                    && let TenantRows::Memtable(memtable, _) = cursor.scope.tenant_rows
                {
                    let length_class = memtable.get_length_class(posting.row);
                    found.push((cursor.index, Posting::new(posting.row, posting.frequency, length_class)));
                    ends[cursor.index as usize] += 1;
                }
                cursor.move_to(posting.next)
            });
        }

        let mut end = self.memtable_postings.len() as u32;
        for (&(scope, _), counts) in batch.iter().zip(ends.chunks_mut(self.term_hashes.len().max(1))) {
            let start = self.lists.len();
            for (term, count) in (0..).zip(counts) {
                if *count > 0 {
                    self.lists.push(TermList { term, location: ListLocation::Memtable(end..end + *count) });
                }
                end += *count;
                *count = end;
            }
            self.finish_unit(scope, 0, start);
        }
        // A chain's rows descend, so each list is filled from its end.
        self.memtable_postings.resize(end as usize, Posting::new(0, 0, 0));
        for (index, posting) in found {
            ends[index as usize] -= 1;
            self.memtable_postings[ends[index as usize] as usize] = posting;
        }
    }

    fn finish_unit(&mut self, scope: &'a Scope<'a>, first_row: u32, first_list: usize) {
        if first_list < self.lists.len() {
            self.units.push(Unit { scope, first_row, lists: first_list as u32..self.lists.len() as u32 });
        }
    }
}

/// Keeps the cache lines of the next few units in flight during a pass over all units.
#[derive(Default)]
pub(super) struct ListPrefetcher {
    next_unit: usize,
    /// The lines of the units up to `next_unit`, and by unit index modulo the length, those up to that unit.
    line_count: usize,
    cumulative_line_counts: [usize; MAX_PREFETCHED_UNITS],
}

impl ListPrefetcher {
    /// Call it before reading the unit at `index`. `prefetch_unit` returns the number of lines that it requested.
    #[inline(always)]
    pub fn advance<'a, 'b>(&mut self, lists: &'b TermLists<'a>, index: usize, prefetch_unit: impl Fn(&'b Unit<'a>) -> usize) {
        let end = lists.units.len().min(index + MAX_PREFETCHED_UNITS);
        while self.next_unit < end
            && (self.next_unit <= index
                || self.line_count - self.cumulative_line_counts[index % MAX_PREFETCHED_UNITS] < PREFETCHED_LINES)
        {
            self.line_count += prefetch_unit(&lists.units[self.next_unit]);
            self.cumulative_line_counts[self.next_unit % MAX_PREFETCHED_UNITS] = self.line_count;
            self.next_unit += 1;
        }
    }
}

/// Starts loading `values`, up to a page of them. Returns the number of cache lines.
#[inline(always)]
pub(super) fn prefetch_slice<T>(values: &[T]) -> usize {
    let line_count = (values.as_ptr().addr() % 64 + size_of_val(values).min(4096)).div_ceil(64);
    (0..line_count).for_each(|line| prefetch(values.as_ptr().wrapping_byte_add(line * 64)));
    line_count
}

impl TermList<'_> {
    /// Starts loading the bitmap of a dense list or the postings of another. Returns the number of cache lines.
    #[inline(always)]
    pub fn prefetch_rows(&self) -> usize {
        match &self.location {
            ListLocation::Segment(list) if list.get_bitmap().is_empty() => prefetch_slice(list.get_postings()),
            ListLocation::Segment(list) => prefetch_slice(list.get_bitmap()),
            ListLocation::Memtable(_) => 0,
        }
    }

    /// See [`PostingList::get_bitmap`].
    #[inline]
    pub fn get_bitmap(&self) -> &[[u8; 8]] {
        if let ListLocation::Segment(list) = &self.location { list.get_bitmap() } else { &[] }
    }

    /// See [`PostingList::get_bound`].
    #[inline]
    pub fn get_bound(&self) -> Option<ImpactBound> {
        if let ListLocation::Segment(list) = &self.location { list.get_bound() } else { None }
    }
}

impl ChainCursor<'_> {
    /// Returns false if `link` ends the chain.
    #[inline]
    fn move_to(&mut self, link: u32) -> bool {
        self.link = link;
        if link != 0 {
            self.chains.prefetch_posting(link);
        }
        link != 0
    }
}

#[inline(always)]
fn count_live_postings(list: &PostingList<'_>, live_mask: &[u64]) -> usize {
    let bitmap = list.get_bitmap();
    if bitmap.is_empty() {
        let mut count = 0;
        for posting in list.get_postings() {
            count += usize::from(get_bit(live_mask, posting.get_row()));
        }
        return count;
    }
    const _: () = assert!(MAX_PARTITION_ROWS.is_multiple_of(64), "partitions start at word boundaries of a mask");
    let mut count = 0;
    for (&rows, live) in bitmap.iter().zip(live_mask) {
        count += (u64::from_le_bytes(rows) & live).count_ones() as usize;
    }
    count
}
