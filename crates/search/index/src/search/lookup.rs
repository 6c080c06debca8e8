//! Finds the query terms' posting lists in every partition and memtable.

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use smallvec::{SmallVec, smallvec};

use super::lists::{LongList, Postings, TermList, TermLists, Unit};
use super::scope::{Scope, Scopes, TenantRows};
use crate::bitmap::get_bit;
use crate::memtable::{PostingChains, get_posting_key};
use crate::posting::{CHUNK_ROWS, Posting};
use crate::segment::Segment;
use crate::segment::dictionary::Probe;
use crate::segment::format::Partition;
use crate::segment::list::{Chunk, PostingList};

/// About how many lookups are in flight at once. Their cache lines must stay in the L1 cache.
const BATCH_LOOKUPS: usize = 128;

/// The fewest postings of a [`LongList`].
const MIN_LONG_LIST_POSTINGS: usize = 256;

/// A walk along one memtable chain.
struct ChainCursor<'a> {
    chains: &'a PostingChains,
    key: u64,
    link: u32,
    /// The index of the (memtable, term) pair.
    index: u32,
    scope: &'a Scope<'a>,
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

impl<'a> TermLists<'a> {
    pub fn find(scopes: &'a Scopes<'a>, term_hashes: &'a [u64]) -> Result<Self, Corruption> {
        Self::find_in(scopes, term_hashes, |_| true)
    }

    /// Finds the lists of the scopes that are `is_searched`.
    pub fn find_in(
        scopes: &'a Scopes<'a>,
        term_hashes: &'a [u64],
        is_searched: impl Fn(&Scope<'_>) -> bool,
    ) -> Result<Self, Corruption> {
        let searched_scopes = scopes.scopes.iter().filter(|scope| is_searched(scope));
        if term_hashes.is_empty() || searched_scopes.clone().next().is_none() {
            let (units, lists, long_lists, copied_postings) = Default::default();
            return Ok(Self { units, lists, long_lists, copied_postings, tenant: scopes.tenant, term_hashes });
        }
        let (mut partitions, mut memtables) = (Vec::with_capacity(scopes.scopes.len()), Vec::new());
        for scope in searched_scopes.clone() {
            match scope.tenant_rows {
                TenantRows::Segment(segment, partition) => partitions.push((scope, segment, partition)),
                TenantRows::Memtable(memtable, _) => memtables.push((scope, &memtable.postings)),
            }
        }
        let chunk_count: usize = searched_scopes.map(|scope| scope.rows.len().div_ceil(CHUNK_ROWS as usize)).sum();
        let mut lists = Self {
            units: Vec::with_capacity(chunk_count),
            lists: Vec::with_capacity(chunk_count * term_hashes.len().min(8)),
            long_lists: Vec::new(),
            copied_postings: Vec::with_capacity(BATCH_LOOKUPS),
            tenant: scopes.tenant,
            term_hashes,
        };
        let batch_length = (BATCH_LOOKUPS / term_hashes.len()).max(1);
        let scope_cost_ns = term_hashes.len() * 50;
        let mut entries = Vec::with_capacity(BATCH_LOOKUPS);
        for batch in partitions.chunks(batch_length).take_while(|batch| !should_stop(batch.len() * scope_cost_ns)) {
            lists.find_segment_lists(scopes, batch, &mut entries)?;
        }
        for batch in memtables.chunks(batch_length).take_while(|batch| !should_stop(batch.len() * scope_cost_ns)) {
            lists.collect_memtable_lists(scopes, batch);
        }
        Ok(lists)
    }

    /// Looks up every term in every partition of `batch`, in passes that each prefetch for the next.
    fn find_segment_lists(
        &mut self,
        scopes: &Scopes<'_>,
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
                if should_stop(200) {
                    return Ok(());
                }
                let hash = self.term_hashes[term as usize];
                let is_verified = segment.vocabulary.read_hash(entry.ordinal)? == hash;
                if let Some(entry) = if is_verified { Some(entry) } else { segment.find_term(partition, hash)? } {
                    let (list, mut long_list) = (segment.read_list(partition, entry)?, None);
                    if let (PostingList::Stored(list), posting_count @ MIN_LONG_LIST_POSTINGS..) =
                        (list, list.count_postings())
                        && scope.live_mask.is_some()
                        && !scopes.has_hidden_rows
                    {
                        scope.snapshot.get_changes().live_counts.prefetch_count((scope.rows.start, hash));
                        long_list = Some(self.long_lists.len() as u32);
                        self.long_lists.push(LongList { list, term_hash: hash, posting_count });
                    }
                    self.add_list(term, list, long_list);
                }
            }
            self.add_units(scope, start);
        }
        Ok(())
    }

    #[inline(always)]
    fn add_list(&mut self, term: u32, list: PostingList<'a>, long_list: Option<u32>) {
        match list {
            PostingList::Inline(occurrence) => {
                let (first_row, start) =
                    (occurrence.row - occurrence.row % CHUNK_ROWS, self.copied_postings.len() as u32);
                self.copied_postings.push(occurrence.to_posting());
                self.lists.push(TermList::from_copy(term, first_row, start..start + 1));
            }
            PostingList::Stored(list) => {
                self.lists.extend(list.iterate_chunks().map(|Chunk { first_row, postings, bitmap, bound }| TermList {
                    term,
                    first_row,
                    postings: Postings::Stored(postings),
                    bitmap,
                    bound,
                    is_derived: false,
                    long_list,
                }));
            }
        }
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
            if should_stop(cursors.len() * 20) {
                return;
            }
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

        let mut end = self.copied_postings.len() as u32;
        for (&(scope, _), counts) in batch.iter().zip(ends.chunks_mut(self.term_hashes.len())) {
            let start = self.lists.len();
            for (term, count) in (0..).zip(counts) {
                if *count > 0 {
                    self.lists.push(TermList::from_copy(term, 0, end..end + *count));
                }
                end += *count;
                *count = end;
            }
            self.add_units(scope, start);
        }
        // A chain's rows descend, so each list is filled from its end.
        self.copied_postings.resize(end as usize, Posting::new(0, 0, 0));
        for (index, posting) in found {
            ends[index as usize] -= 1;
            self.copied_postings[ends[index as usize] as usize] = posting;
        }
    }

    /// Groups the lists of `scope`, which are those from `start` on, by chunk.
    #[inline]
    pub fn add_units(&mut self, scope: &'a Scope<'a>, mut start: usize) {
        let lists = &mut self.lists[start..];
        if scope.rows.len() > CHUNK_ROWS as usize {
            sort_by_chunk(lists, scope.rows.len().div_ceil(CHUNK_ROWS as usize));
        }
        for lists in lists.chunk_by(|left, right| left.first_row == right.first_row) {
            let first_row = scope.rows.start + lists[0].first_row;
            self.units.push(Unit { scope, first_row, lists: start..start + lists.len() });
            start += lists.len();
        }
    }
}

/// A stable counting sort of the `lists` of a scope that has `chunk_count` chunks.
fn sort_by_chunk(lists: &mut [TermList<'_>], chunk_count: usize) {
    let get_chunk = |list: &TermList<'_>| (list.first_row / CHUNK_ROWS) as usize;
    let mut starts: SmallVec<[u32; 64]> = smallvec![0; chunk_count];
    lists.iter().for_each(|list| starts[get_chunk(list)] += 1);
    starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let unsorted_lists = Vec::from(&*lists);
    for list in unsorted_lists {
        let start = &mut starts[get_chunk(&list)];
        lists[*start as usize] = list;
        *start += 1;
    }
}
