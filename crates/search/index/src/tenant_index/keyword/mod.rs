//! The keyword half of a tenant's index: one inverted index over the rows of all parts, ordered by length.
//!
//! Rows of nearly one length share their BM25 norm, so the highest frequency of a list among them bounds its scores
//! tightly under any statistics. Final scores come from [`crate::Bm25`], and so equal those of a search of the segments.
//! See journal/design/keyword-bands.md.

mod accumulation;
mod build;
mod candidates;
mod dictionary;
mod kernels;
mod lists;
mod live_rows;
mod ranker;
mod scoring;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::{Corruption, Section, prefetch_slice};
use smallvec::SmallVec;

use crate::bitmap::set_bits;
use crate::segment::format::InlineString;
pub(super) use build::{build_indexes, estimate_bytes};
use dictionary::Dictionary;
use kernels::LANE_COUNT;
use lists::{BAND_BITS, BAND_ROWS, List, prefetch_list};
use live_rows::LiveRowCache;
pub(crate) use ranker::RowSelection;

/// A query with more terms searches the segments. The bytes that add up its scores would be too imprecise.
pub(crate) const MAX_TERMS: usize = 48;

/// The rank of an offset that has no row.
const NO_RANK: u32 = u32::MAX;
/// Up to this many rows, a band is divided into *granules*, each with its own shortest length.
const MAX_DIVIDED_ROWS: usize = 1 << 17;

/// What an exact score and a hit need of a row.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct RankedRow {
    pub offset: u32,
    pub length: u32,
    /// See [`crate::segment::format::RowHeader::id`].
    pub id: InlineString<12>,
}

/// The ends of the arrays of a [`KeywordReader`], in 32-bit words.
#[derive(Clone, Copy)]
struct Layout {
    lists: usize,
    dictionary: usize,
    high_frequencies: usize,
    min_lengths: usize,
    rows: usize,
    ranks: usize,
    /// Those of the two tables.
    home_slot_counts: [usize; 2],
}

/// The postings of one tenant.
pub(crate) struct KeywordIndex {
    section: Section,
    layout: Layout,
    live_rows: LiveRowCache,
}

impl KeywordIndex {
    /// Returns the memory that the index occupies.
    pub fn get_byte_count(&self) -> u64 {
        (self.section.len() + self.live_rows.estimate_bytes()) as u64
    }

    pub fn get_row_ranks(&self) -> RowRanks {
        let Layout { min_lengths, rows, ranks, .. } = self.layout;
        let section = self.section.slice(rows * size_of::<u32>(), (ranks - rows) * size_of::<u32>()).ok();
        let row_count = (rows - min_lengths) * size_of::<u32>() / size_of::<RankedRow>();
        RowRanks { word_count: section.as_ref().map_or(0, |_| count_mask_words(row_count)), section }
    }

    #[inline(always)]
    pub fn open_reader(&self) -> Result<KeywordReader<'_>, Corruption> {
        let (layout, words) = (self.layout, self.section.read_slice::<u32>(0, self.layout.ranks)?);
        let open_table = |range: Range<usize>, table: usize| Dictionary {
            slots: bytemuck::cast_slice(&words[range]),
            home_count: layout.home_slot_counts[table],
        };
        Ok(KeywordReader {
            index: self,
            list_words: &words[..layout.lists],
            dictionary: open_table(layout.lists..layout.dictionary, 0),
            high_frequencies: open_table(layout.dictionary..layout.high_frequencies, 1),
            min_lengths: bytemuck::cast_slice(&words[layout.high_frequencies..layout.min_lengths]),
            rows: bytemuck::cast_slice(&words[layout.min_lengths..layout.rows]),
            ranks: &words[layout.rows..],
        })
    }
}

/// Turns masks by offset into masks by rank. The default one has no words.
#[derive(Default)]
pub(crate) struct RowRanks {
    /// The rank of each offset.
    section: Option<Section>,
    pub word_count: usize,
}

impl RowRanks {
    /// Sets the bit of the rank of each of `offsets` in `mask`.
    pub fn set_bits(&self, mask: &mut [u64], offsets: impl Iterator<Item = u32>) {
        let Some(Ok(bytes)) = self.section.as_ref().map(Section::read_all) else { return };
        let ranks: &[u32] = bytemuck::cast_slice(bytes);
        set_bits(mask, offsets.map(|offset| ranks[offset as usize]));
    }
}

/// The arrays of a [`KeywordIndex`].
#[derive(Clone, Copy)]
pub(crate) struct KeywordReader<'a> {
    index: &'a KeywordIndex,
    list_words: &'a [u32],
    dictionary: Dictionary<'a>,
    /// By [`hash_posting`], the frequencies that their codes do not determine.
    high_frequencies: Dictionary<'a>,
    /// By granule, at most the length of its first row. The last granule may be repeated.
    min_lengths: &'a [u16],
    /// By rank.
    rows: &'a [RankedRow],
    /// By offset.
    ranks: &'a [u32],
}

/// The lists of the terms of one query.
pub(crate) struct QueryLists<'a> {
    reader: KeywordReader<'a>,
    term_count: usize,
    /// The index in the query and the list of each term that the tenant has, by ascending posting count.
    lists: Vec<(usize, List<'a>)>,
}

impl<'a> KeywordReader<'a> {
    /// Starts loading what [`Self::find_lists`] reads first.
    #[inline(always)]
    pub fn prefetch_terms(self, term_hashes: &[u64]) {
        term_hashes.iter().for_each(|&hash| self.dictionary.prefetch_entry(hash));
        prefetch_slice(self.min_lengths);
    }

    /// Returns the list reference of each term, and starts loading the lists.
    #[inline(always)]
    pub fn find_references(self, term_hashes: &[u64]) -> SmallVec<[Option<u32>; 8]> {
        let prefetch = |&reference: &u32| prefetch_list(self.list_words, reference, self.count_bands());
        term_hashes.iter().map(|&hash| self.dictionary.find_value(hash).inspect(prefetch)).collect()
    }

    /// Returns the lists of a query's `references`, and starts loading their first postings.
    #[inline(always)]
    pub fn read_lists(self, references: &[Option<u32>]) -> QueryLists<'a> {
        let mut lists = Vec::with_capacity(references.len());
        for (term, reference) in references.iter().enumerate() {
            lists.extend(reference.map(|reference| (term, List::read(self.list_words, reference, self.rows.len()))));
        }
        lists.iter().for_each(|(_, list)| list.prefetch_postings(256));
        lists.sort_unstable_by_key(|(_, list)| list.posting_count);
        QueryLists { reader: self, term_count: references.len(), lists }
    }

    #[inline(always)]
    fn count_bands(self) -> usize {
        self.rows.len().div_ceil(BAND_ROWS)
    }
}

/// Returns the binary logarithm of the rows of a granule.
#[inline(always)]
fn get_granule_bits(row_count: usize) -> u32 {
    match row_count {
        ..=MAX_DIVIDED_ROWS => row_count.min(BAND_ROWS).div_ceil(LANE_COUNT).next_power_of_two().ilog2(),
        _ => BAND_BITS,
    }
}

/// Returns a hash that only the posting of `rank` in the list at `reference` has.
#[inline(always)]
fn hash_posting(reference: u32, rank: u32) -> u64 {
    // Each step is a bijection.
    let hash = (u64::from(reference) << 32 | u64::from(rank)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Returns the number of words of a mask by rank, which has whole bands.
fn count_mask_words(row_count: usize) -> usize {
    row_count.next_multiple_of(BAND_ROWS) / 64
}
