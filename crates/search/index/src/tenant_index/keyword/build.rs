//! Merges the postings of a tenant's parts.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, Section};

use super::dictionary::{Entry, count_home_slots, encode_dictionary};
use super::lists::{BAND_ROWS, CODE_BITS, CODE_MASK, MAX_EXACT_CODE, PADDING_WORDS, encode_frequency, encode_list};
use super::{KeywordIndex, Layout, LiveRowCache, NO_RANK, RankedRow, get_granule_bits, hash_posting};
use crate::posting::SATURATED_FREQUENCY;
use crate::segment::Segment;
use crate::segment::dictionary::{Bucket, TermEntry};
use crate::segment::format::Partition;
use crate::tenant_index::Part;
use crate::tenant_index::build::{BuildInput, PlannedTenant};

/// A build gives way to waiting searches after this many postings.
const POSTINGS_PER_PAUSE: usize = 1 << 13;
/// The bytes of a row besides its postings.
const ROW_BYTES: u64 = 32;

/// Returns about how many bytes the rows of `partition` take in an index at most.
pub(in crate::tenant_index) fn estimate_bytes(partition: &Partition) -> u64 {
    // A segment's lists have positions too, and its dictionary has smaller entries, but repeats those of other parts.
    let dictionary_bytes = u64::from(partition.bucket_count) * size_of::<Bucket>() as u64;
    let posting_bytes = u64::from(partition.lists_length) * 5 / 8 + dictionary_bytes;
    if dictionary_bytes == 0 { 0 } else { posting_bytes + u64::from(partition.row_count) * ROW_BYTES }
}

/// Returns the index of each of `tenants`, or `None` for one whose segments are searched directly.
pub(in crate::tenant_index) fn build_indexes(
    input: &BuildInput<'_>,
    tenants: &[PlannedTenant],
) -> crate::Result<Vec<Option<KeywordIndex>>> {
    let mut words = Vec::with_capacity(tenants.iter().map(|tenant| tenant.keyword_bytes as usize / 4).sum());
    let encoded: Vec<_> = tenants.iter().map(|tenant| encode_tenant(input, tenant, &mut words)).collect();
    // One section for all tenants fills huge pages.
    let section = Section::from_bytes(bytemuck::cast_slice::<_, u8>(&words));
    let open_index = |encoded: Result<Option<EncodedIndex>, _>| encoded?.map(|it| it.open(&section)).transpose();
    Ok(encoded.into_iter().map(open_index).collect::<Result<_, _>>()?)
}

/// The list of one term in one part.
struct PartList {
    hash: u64,
    part: u32,
    reference: u32,
}

fn encode_tenant(
    input: &BuildInput<'_>,
    tenant: &PlannedTenant,
    words: &mut Vec<u32>,
) -> Result<Option<EncodedIndex>, Corruption> {
    if tenant.keyword_bytes == 0 {
        return Ok(None);
    }
    let mut parts: Vec<(&Part, &Segment, &Partition)> = Vec::new();
    let (mut rows, mut lists, mut entries) = (Vec::new(), Vec::new(), Vec::new());
    for part in &tenant.parts {
        let Some(segment) = input.get_segment(part) else { continue };
        let partition = segment.read_partition(part.partition)?;
        for (offset, row) in (part.offset..).zip(part.first_row..part.first_row + part.row_count) {
            let header = segment.read_row_header(row)?;
            rows.push(RankedRow { offset, length: header.length, id: header.id });
        }
        segment.get_dictionary(partition).read_entries(&mut entries)?;
        let (hashes, index) = (segment.vocabulary.read_hashes()?, parts.len() as u32);
        for entry in &entries {
            let create_error = || Corruption::new(format!("term {} is not in the vocabulary", entry.ordinal));
            let hash = *hashes.get(entry.ordinal as usize).ok_or_else(create_error)?;
            lists.push(PartList { hash, part: index, reference: entry.list });
        }
        parts.push((part, segment, partition));
        input.runtime.tasks.pause_for_searches();
    }
    if lists.is_empty() {
        return Ok(None);
    }
    // The stable sort merges the sorted runs.
    lists.sort_by_key(|list| list.hash);
    let mut encoder = Encoder::new(rows, tenant.row_count, words);
    let mut unpaused_count = 0;
    for term_lists in lists.chunk_by(|left, right| left.hash == right.hash) {
        for list in term_lists {
            let (part, segment, partition) = parts[list.part as usize];
            let list = segment.read_list(partition, TermEntry { ordinal: 0, list: list.reference })?;
            list.visit_postings(
                #[inline(always)]
                |row, posting| {
                    if row >= part.row_count {
                        return Err(Corruption::new(format!("a posting has row {row} of {}", part.row_count)));
                    }
                    let frequency = match posting.get_frequency() {
                        SATURATED_FREQUENCY => list.read_frequency(row, posting)?,
                        frequency => frequency,
                    };
                    encoder.push_posting(part.offset + row, frequency);
                    Ok(())
                },
            )?;
            unpaused_count += list.count_postings();
        }
        if encoder.finish_term(term_lists[0].hash).is_none() {
            return Ok(None);
        }
        if unpaused_count >= POSTINGS_PER_PAUSE {
            input.runtime.tasks.pause_for_searches();
            unpaused_count = 0;
        }
    }
    Ok(Some(encoder.finish()))
}

/// Appends one tenant's index to the words of a batch.
pub(super) struct Encoder<'a> {
    words: &'a mut Vec<u32>,
    /// The tenant's first word.
    start: usize,
    rows: Vec<RankedRow>,
    ranks: Vec<u32>,
    entries: Vec<Entry>,
    counted_list_count: u32,
    high_frequencies: Vec<Entry>,
    /// The current term's values of `offset << 4 | code`, and the ranks and frequencies of those with inexact codes.
    postings: Vec<u32>,
    inexact_postings: Vec<(u32, u32)>,
}

impl<'a> Encoder<'a> {
    /// `rows` is not empty, and has ascending offsets below `offset_count`.
    pub fn new(mut rows: Vec<RankedRow>, offset_count: u32, words: &'a mut Vec<u32>) -> Self {
        rows.sort_by_key(|row| row.length);
        let mut ranks = vec![NO_RANK; offset_count as usize];
        (0..).zip(&rows).for_each(|(rank, row)| ranks[row.offset as usize] = rank);
        let (entries, counted_list_count, high_frequencies, postings, inexact_postings) = Default::default();
        let start = words.len();
        Self { words, start, rows, ranks, entries, counted_list_count, high_frequencies, postings, inexact_postings }
    }

    /// Adds the row at `offset` to the current term.
    #[inline]
    pub fn push_posting(&mut self, offset: u32, frequency: u32) {
        let code = encode_frequency(frequency);
        self.postings.push(offset << CODE_BITS | u32::from(code));
        if code > MAX_EXACT_CODE {
            self.inexact_postings.push((self.ranks[offset as usize], frequency));
        }
    }

    /// Ends the current term, whose `hash` exceeds the earlier ones. Returns `None` if the index is too large.
    pub fn finish_term(&mut self, hash: u64) -> Option<()> {
        // In a loop of their own, the cache misses of the ranks overlap.
        for posting in &mut self.postings {
            *posting = self.ranks[(*posting >> CODE_BITS) as usize] << CODE_BITS | *posting & CODE_MASK;
        }
        self.postings.sort_unstable();
        self.postings.dedup_by_key(|posting| *posting >> CODE_BITS);
        let (band_count, index) = (self.rows.len().div_ceil(BAND_ROWS), self.words.len() - self.start);
        let reference = encode_list(&self.postings, band_count, index, &mut self.counted_list_count, self.words)?;
        self.entries.push(Entry { hash, value: reference });
        self.postings.clear();
        let inexact_postings = self.inexact_postings.drain(..);
        self.high_frequencies
            .extend(inexact_postings.map(|(rank, value)| Entry { hash: hash_posting(reference, rank), value }));
        Some(())
    }

    pub fn finish(self) -> EncodedIndex {
        let Self { words, start, rows, ranks, entries, counted_list_count, mut high_frequencies, .. } = self;
        high_frequencies.sort_unstable_by_key(|entry| entry.hash);
        let mut append_array = |append: &dyn Fn(&mut Vec<u32>)| {
            append(words);
            words.len() - start
        };
        let granules = rows.iter().step_by(1 << get_granule_bits(rows.len()));
        let min_lengths: Vec<_> = granules.map(|row| row.length.min(u16::MAX.into())).collect();
        let pack_lengths = |pair: &[u32]| pair[0] | pair[pair.len() - 1] << u16::BITS;
        let layout = Layout {
            lists: append_array(&|words| words.extend([0; PADDING_WORDS / 2])),
            dictionary: append_array(&|words| encode_dictionary(&entries, words)),
            high_frequencies: append_array(&|words| encode_dictionary(&high_frequencies, words)),
            min_lengths: append_array(&|words| words.extend(min_lengths.chunks(2).map(pack_lengths))),
            rows: append_array(&|words| words.extend(bytemuck::cast_slice::<_, u32>(&rows))),
            ranks: append_array(&|words| words.extend(&ranks)),
            home_slot_counts: [entries.len(), high_frequencies.len()].map(count_home_slots),
        };
        let live_rows = LiveRowCache::new(rows.len(), counted_list_count as usize);
        EncodedIndex { words: start..words.len(), layout, live_rows }
    }
}

/// A [`KeywordIndex`] whose words are not in a section yet.
pub(super) struct EncodedIndex {
    words: Range<usize>,
    layout: Layout,
    live_rows: LiveRowCache,
}

impl EncodedIndex {
    /// `section` has the words that the encoder has appended to.
    pub fn open(self, section: &Section) -> Result<KeywordIndex, Corruption> {
        let Self { words, layout, live_rows } = self;
        let section = section.slice(words.start * size_of::<u32>(), words.len() * size_of::<u32>())?;
        Ok(KeywordIndex { section, layout, live_rows })
    }
}
