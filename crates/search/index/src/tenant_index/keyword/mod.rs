//! The keyword half of a tenant's index: one inverted index over the rows of all parts, ordered by length.
//!
//! Rows of nearly one length share their BM25 norm, so the highest frequency of a list among them bounds its scores
//! tightly under any statistics. Final scores come from [`crate::Bm25`], and so equal those of a search of the segments.
//! See journal/design/keyword-bands.md.

mod accumulation;
mod build;
mod dictionary;
mod kernels;
mod lists;
mod live_rows;
mod ranker;
mod scoring;
#[cfg(test)]
mod tests;

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::{Corruption, Section, prefetch_slice};
use raftsearch_runtime::HashMap;
use smallvec::SmallVec;

use crate::bitmap::set_bits;
pub(super) use build::{build_indexes, estimate_bytes};
use dictionary::Dictionary;
use lists::{BAND_BITS, BAND_ROWS, List, prefetch_list};
use live_rows::LiveRowCache;
pub(crate) use ranker::RowSelection;

/// A query with more terms searches the segments. The bytes that add up its scores would be too imprecise.
pub(crate) const MAX_TERMS: usize = 48;

/// The rank of an offset that has no row.
const NO_RANK: u32 = u32::MAX;
/// A tenant's ranks are divided into at most this many *granules*, or into its bands if those are more.
const MAX_GRANULES: usize = 128;

/// What an exact score and a hit need of a row.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct RankedRow {
    offset: u32,
    length: u32,
}

/// The ends of the arrays of a [`KeywordReader`], in 32-bit words.
#[derive(Clone, Copy)]
struct Layout {
    lists: usize,
    dictionary: usize,
    min_lengths: usize,
    rows: usize,
    ranks: usize,
    home_slot_count: usize,
}

/// The postings of one tenant.
pub(crate) struct KeywordIndex {
    section: Section,
    layout: Layout,
    live_rows: LiveRowCache,
    /// By list reference and rank, the frequencies that their codes do not determine.
    high_frequencies: HashMap<(u32, u32), u32>,
}

impl KeywordIndex {
    /// Returns the memory that the index occupies.
    pub fn get_byte_count(&self) -> u64 {
        let frequency_bytes = self.high_frequencies.capacity() * (size_of::<[u32; 3]>() + 1) * 8 / 7;
        (self.section.len() + frequency_bytes + self.live_rows.estimate_bytes()) as u64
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
        let slots = bytemuck::cast_slice(&words[layout.lists..layout.dictionary]);
        Ok(KeywordReader {
            index: self,
            list_words: &words[..layout.lists],
            dictionary: Dictionary { slots, home_count: layout.home_slot_count },
            min_lengths: &words[layout.dictionary..layout.min_lengths],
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
    /// By granule, the length of its first row.
    min_lengths: &'a [u32],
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
        term_hashes.iter().map(|&hash| self.dictionary.find_reference(hash).inspect(prefetch)).collect()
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
    row_count.div_ceil(MAX_GRANULES).next_power_of_two().ilog2().min(BAND_BITS)
}

/// Returns the number of words of a mask by rank, which has whole bands.
fn count_mask_words(row_count: usize) -> usize {
    row_count.next_multiple_of(BAND_ROWS) / 64
}
