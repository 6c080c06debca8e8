//! Posting lists by band.
//!
//! A row's *rank* is its index in the order of lengths, and a *band* is [`BAND_ROWS`] adjacent ranks. A posting has its
//! frequency as a 4-bit *code*. A list of one posting is in its dictionary entry. Any other has these 32-bit words:
//!
//! ```text
//! posting count
//! index among the tenant's counted lists       if the count is at least MIN_COUNTED_POSTINGS
//! rank << 4 | code, for each posting           in a short list; the other lists have instead:
//! start << 8 | top frequency, for each band    and one more for the end. A start counts 16-bit words
//! each band's 16-bit words                     sparse: row in the band << 4 | code. Dense: the code of every row, or 0
//! ```

use std::borrow::Cow;

use raftsearch_blockfile::{prefetch, prefetch_slice};

use super::kernels::{Kernels, LANE_COUNT, Lanes, map_lanes};
use crate::bitmap::iterate_word;

pub(super) const BAND_BITS: u32 = 12;
pub(super) const BAND_ROWS: usize = 1 << BAND_BITS;
pub(super) const CODE_BITS: u32 = 4;
pub(super) const CODE_COUNT: usize = 1 << CODE_BITS;
pub(super) const CODE_MASK: u32 = CODE_COUNT as u32 - 1;
/// The highest frequency of each code. That of the last code exceeds every frequency.
pub(super) const MAX_FREQUENCIES: [f32; CODE_COUNT] =
    [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 10.0, 13.0, 17.0, 23.0, 32.0, 56.0, 1e12];
/// A table of bands has the highest frequency of a band's highest code, or this for the last code.
const UNBOUNDED_FREQUENCY: u32 = u8::MAX as u32;
const TOP_FREQUENCIES: [u8; CODE_COUNT] = {
    let (mut frequencies, mut code) = ([0; CODE_COUNT], 0);
    while code < CODE_COUNT {
        (frequencies[code], code) = (MAX_FREQUENCIES[code] as u8, code + 1);
    }
    frequencies
};
const START_SHIFT: u32 = u8::BITS;
/// Up to this code, a code is the frequency.
pub(super) const MAX_EXACT_CODE: u8 = 8;

/// The postings that a kernel compares at once.
pub(super) const WINDOW_POSTINGS: usize = 32;
/// At least this many 16-bit words follow every list.
pub(super) const PADDING_WORDS: usize = WINDOW_POSTINGS + 2;
pub(super) type Window = [u16; WINDOW_POSTINGS];

/// The low halves of the bytes are the codes of 64 rows, and the high halves those of the next 64.
pub(super) type DenseLine = [u8; 64];
pub(super) const LINE_ROWS: usize = 128;
const DENSE_WORDS: usize = BAND_ROWS / LINE_ROWS * size_of::<DenseLine>() / size_of::<u16>();
/// A band with more postings is dense. Adding up its codes then takes less time than adding up its postings.
pub(super) const MAX_SPARSE_POSTINGS: usize = 256;

/// The number of live rows of a list with this many postings is cached. See [`super::live_rows`].
pub(super) const MIN_COUNTED_POSTINGS: usize = 64;

/// In a list reference: the other bits are the list's only posting.
const INLINE_FLAG: u32 = 1 << 31;
/// In a list reference: the list has a table of bands. The lower bits are the index of its first word.
const LONG_FLAG: u32 = 1 << 30;

/// The lookups whose cache misses overlap.
const BATCH_LOOKUPS: usize = 64;
/// The fractional bits of the estimate of a posting's position.
const SCALE_BITS: u32 = 23;

pub(super) fn encode_frequency(frequency: u32) -> u8 {
    match u8::try_from(frequency) {
        Ok(code @ ..=MAX_EXACT_CODE) => code,
        _ => MAX_FREQUENCIES.partition_point(|&maximum| maximum < frequency as f32) as u8,
    }
}

#[inline(always)]
pub(super) fn read_dense_code(line: &DenseLine, row: usize) -> u8 {
    line[row % 64] >> (row / 64 % 2 * CODE_BITS as usize) & CODE_MASK as u8
}

/// Appends the list of `postings`, which are ascending values of `rank << 4 | code`, to `words`. Returns its reference,
/// unless `index`, that of its first word in the tenant, is too large. `counted_count` is the number of counted lists.
pub(super) fn encode_list(
    postings: &[u32],
    band_count: usize,
    index: usize,
    counted_count: &mut u32,
    words: &mut Vec<u32>,
) -> Option<u32> {
    // An inline reference does not identify its term, so it is no key for a high frequency.
    if let [posting] = postings
        && posting & CODE_MASK <= MAX_EXACT_CODE.into()
    {
        return Some(INLINE_FLAG | posting);
    }
    let reference = u32::try_from(index).ok().filter(|&index| index < LONG_FLAG)?;
    words.push(postings.len() as u32);
    if postings.len() >= MIN_COUNTED_POSTINGS {
        words.push(*counted_count);
        *counted_count += 1;
    }
    // Such a list is smaller without a table.
    if postings.len() <= 2 * (band_count + 1) {
        words.extend(postings);
        return Some(reference);
    }
    let (table, mut bands) = encode_bands(postings, band_count);
    bands.resize(bands.len().next_multiple_of(2), 0);
    words.extend(table);
    words.extend(bands.as_chunks::<2>().0.iter().map(|&pair| bytemuck::cast::<_, u32>(pair)));
    Some(LONG_FLAG | reference)
}

/// Returns the table and the words of the bands of `postings`.
#[inline(always)]
fn encode_bands(postings: &[u32], band_count: usize) -> (Vec<u32>, Vec<u16>) {
    let get_band = |posting: u32| (posting >> (BAND_BITS + CODE_BITS)) as usize;
    let (mut table, mut words) = (vec![0; band_count + 1], Vec::with_capacity(postings.len() + PADDING_WORDS));
    // At first, each entry has the posting count of its band and its highest code.
    for &posting in postings {
        let entry = &mut table[get_band(posting)];
        *entry = (*entry).max(*entry & !CODE_MASK | posting & CODE_MASK) + (1 << CODE_BITS);
    }
    if table.iter().all(|entry| (entry >> CODE_BITS) as usize <= MAX_SPARSE_POSTINGS) {
        words.extend(postings.iter().map(|&posting| posting as u16));
    } else {
        for postings in postings.chunk_by(|&left, &right| get_band(left) == get_band(right)) {
            append_band(postings, &mut words);
        }
    }
    let mut start = 0;
    for entry in &mut table {
        let count = *entry >> CODE_BITS;
        *entry = start << START_SHIFT | u32::from(TOP_FREQUENCIES[(*entry & CODE_MASK) as usize]);
        start += if count as usize > MAX_SPARSE_POSTINGS { DENSE_WORDS as u32 } else { count };
    }
    (table, words)
}

fn append_band(postings: &[u32], words: &mut Vec<u16>) {
    if postings.len() <= MAX_SPARSE_POSTINGS {
        return words.extend(postings.iter().map(|&posting| posting as u16));
    }
    let start = words.len();
    words.resize(start + DENSE_WORDS, 0);
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut words[start..]);
    for &posting in postings {
        let row = usize::from(posting as u16 >> CODE_BITS);
        bytes[row / LINE_ROWS * 64 + row % 64] |= ((posting & CODE_MASK) << (row / 64 % 2 * CODE_BITS as usize)) as u8;
    }
}

/// Starts loading what [`List::read`] reads at `reference`.
#[inline(always)]
pub(super) fn prefetch_list(words: &[u32], reference: u32, band_count: usize) {
    if reference & INLINE_FLAG == 0 {
        let words = &words[(reference & !LONG_FLAG) as usize..];
        prefetch_slice(&words[..words.len().min(band_count + 32)]);
    }
}

/// The postings of one term in one band.
#[derive(Clone, Copy)]
pub(super) enum Band<'a> {
    /// The postings are the first `count` of `words`, after which at least one window follows.
    Sparse {
        words: &'a [u16],
        count: usize,
    },
    Dense(&'a [DenseLine; BAND_ROWS / LINE_ROWS]),
}

/// The postings of one term, including those of dead rows.
pub(crate) struct List<'a> {
    pub(super) reference: u32,
    pub(super) posting_count: usize,
    /// The index among the tenant's lists that have at least [`MIN_COUNTED_POSTINGS`].
    pub(super) counted_index: Option<usize>,
    /// The number of the tenant's rows.
    row_count: usize,
    table: Cow<'a, [u32]>,
    /// It continues past the end of the list.
    words: Cow<'a, [u16]>,
}

impl<'a> List<'a> {
    /// Returns the list at `reference` among the `words` of a tenant of `row_count` rows. A short list gets a table.
    #[inline(always)]
    pub(super) fn read(words: &'a [u32], reference: u32, row_count: usize) -> Self {
        let (band_count, inline_list) = (row_count.div_ceil(BAND_ROWS), [1, reference & !INLINE_FLAG]);
        let start = (reference & !LONG_FLAG) as usize;
        let list = if reference & INLINE_FLAG == 0 { &words[start..] } else { &inline_list };
        let posting_count = list[0] as usize;
        let counted_index = (posting_count >= MIN_COUNTED_POSTINGS).then(|| list[1] as usize);
        let header_length = 1 + usize::from(counted_index.is_some());
        let (table, words) = if reference & (INLINE_FLAG | LONG_FLAG) == LONG_FLAG {
            let (table, words) = words[start + header_length..].split_at(band_count + 1);
            (table.into(), bytemuck::cast_slice(words).into())
        } else {
            let (table, mut words) = encode_bands(&list[header_length..][..posting_count], band_count);
            words.extend([0; PADDING_WORDS]);
            (table.into(), words.into())
        };
        Self { reference, posting_count, counted_index, row_count, table, words }
    }

    /// Starts loading the first postings.
    #[inline(always)]
    pub(super) fn prefetch_postings(&self, max_count: usize) {
        prefetch_slice(&self.words[..self.posting_count.min(max_count)]);
    }

    /// Iterates over an upper bound of the frequencies of each band, and its words.
    #[inline(always)]
    pub(super) fn iterate_band_sizes(&self) -> impl Iterator<Item = (f32, u32)> {
        self.table.iter().zip(&self.table[1..]).map(
            #[inline(always)]
            |(&entry, &next)| {
                let frequency = entry % (1 << START_SHIFT);
                let bound =
                    if frequency == UNBOUNDED_FREQUENCY { MAX_FREQUENCIES[CODE_COUNT - 1] } else { frequency as f32 };
                (bound, (next >> START_SHIFT) - (entry >> START_SHIFT))
            },
        )
    }

    #[inline(always)]
    pub(super) fn get_band(&self, band: usize) -> Band<'_> {
        let (start, end) = (self.table[band] >> START_SHIFT, self.table[band + 1] >> START_SHIFT);
        let (words, count) = (&self.words[start as usize..], (end - start) as usize);
        match words.first_chunk::<DENSE_WORDS>() {
            Some(words) if count == DENSE_WORDS => Band::Dense(bytemuck::cast_ref(words)),
            _ => Band::Sparse { words, count },
        }
    }

    /// Writes the frequency code of each of `ranks`, or 0, to `codes`. The rest of their last vector becomes arbitrary.
    #[inline(never)]
    pub(super) fn look_up_codes(&self, kernels: impl Kernels, ranks: &[u32], codes: &mut [Lanes<u32>]) {
        kernels.vectorize(
            #[inline(always)]
            || {
                let mut probes = [Probes::default(); BATCH_LOOKUPS / LANE_COUNT];
                for (ranks, codes) in ranks.chunks(BATCH_LOOKUPS).zip(codes.chunks_mut(probes.len())) {
                    for (ranks, probes) in ranks.chunks(LANE_COUNT).zip(&mut probes) {
                        probes.locate_rows(self, ranks);
                    }
                    for ((ranks, probes), codes) in ranks.chunks(LANE_COUNT).zip(&probes).zip(codes) {
                        probes.read_codes(kernels, &self.words, ranks.len(), codes);
                    }
                }
            },
        );
    }
}

/// Where the codes of some rows are, or are likely to be.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Probes {
    ranks: Lanes<u32>,
    /// The words of each row's band.
    starts: Lanes<u32>,
    ends: Lanes<u32>,
    /// The word that has the code in a dense band, or the start of a window in a sparse one.
    positions: Lanes<u32>,
}

impl Probes {
    /// Starts loading the words of at most one vector of `ranks`.
    #[inline(always)]
    fn locate_rows(&mut self, list: &List<'_>, ranks: &[u32]) {
        let (table, window) = (&*list.table, WINDOW_POSTINGS as u32);
        for (lane, &rank) in (0..LANE_COUNT).zip(ranks) {
            let entries: &[u32; 2] = table[rank as usize / BAND_ROWS..].first_chunk().expect("the rank has a band");
            (self.ranks[lane], self.starts[lane], self.ends[lane]) = (rank, entries[0], entries[1]);
        }
        let last_band_start = (table.len() as u32 - 2) * BAND_ROWS as u32;
        let last_band_scale = (1 << SCALE_BITS) / (list.row_count as u32 - last_band_start);
        self.starts = map_lanes(|lane| self.starts[lane] >> START_SHIFT);
        self.ends = map_lanes(|lane| self.ends[lane] >> START_SHIFT);
        self.positions = map_lanes(
            #[inline(always)]
            |lane| {
                let (rank, count) = (self.ranks[lane], self.ends[lane].wrapping_sub(self.starts[lane]));
                let row = rank % BAND_ROWS as u32;
                // Rows of one length are in no order that relates to a term, so its postings are spread evenly.
                let scale = if rank >= last_band_start { last_band_scale } else { 1 << (SCALE_BITS - BAND_BITS) };
                let estimate = row.wrapping_mul(count).wrapping_mul(scale) >> SCALE_BITS;
                let sparse_offset = estimate.saturating_sub(window / 2).min(count.saturating_sub(window));
                let dense_offset = row / LINE_ROWS as u32 * 32 + row % 64 / 2;
                self.starts[lane] + if count == DENSE_WORDS as u32 { dense_offset } else { sparse_offset }
            },
        );
        for lane in 0..ranks.len().min(LANE_COUNT) {
            let is_dense = self.ends[lane] - self.starts[lane] == DENSE_WORDS as u32;
            let last_position = self.ends[lane].min(self.positions[lane] + if is_dense { 0 } else { window });
            prefetch(list.words.as_ptr().wrapping_add(self.positions[lane] as usize));
            prefetch(list.words.as_ptr().wrapping_add(last_position as usize));
        }
    }

    /// Writes the codes of the first `count` lanes to `codes`.
    #[inline(always)]
    fn read_codes(&self, kernels: impl Kernels, words: &[u16], count: usize, codes: &mut Lanes<u32>) {
        let rows = map_lanes(|lane| self.ranks[lane] % BAND_ROWS as u32);
        let is_dense = |lane: usize| self.ends[lane].wrapping_sub(self.starts[lane]) == DENSE_WORDS as u32;
        // Each has the first word that is not before its row, and in the high half that word's index in the window.
        let mut found = [1 << u16::BITS; LANE_COUNT];
        for lane in 0..count.min(LANE_COUNT) {
            let words: &[u16; WINDOW_POSTINGS + 1] =
                words[self.positions[lane] as usize..].first_chunk().expect("padding follows every list");
            let window = words.first_chunk().expect("a window is shorter");
            let index = if is_dense(lane) { 0 } else { kernels.match_rows(window, rows[lane] as u16).trailing_zeros() };
            found[lane] = index << u16::BITS | u32::from(words[index as usize]);
        }
        *codes = map_lanes(
            #[inline(always)]
            |lane| {
                let (row, index, word) = (rows[lane], found[lane] >> u16::BITS, found[lane] % (1 << u16::BITS));
                let is_found = (word >> CODE_BITS == row) & (self.positions[lane] + index < self.ends[lane]);
                let dense_code = word >> (row % 2 * u8::BITS + row / 64 % 2 * CODE_BITS);
                (if is_dense(lane) { dense_code } else { word * u32::from(is_found) }) & CODE_MASK
            },
        );
        let misses = map_lanes(
            #[inline(always)]
            |lane| {
                let (position, index) = (self.positions[lane], found[lane] >> u16::BITS);
                let is_before = (index == 0) & (position > self.starts[lane]);
                let is_after = (index == WINDOW_POSTINGS as u32) & (position + index < self.ends[lane]);
                f32::from(u8::from((is_before | is_after) & !is_dense(lane)))
            },
        );
        for lane in iterate_word(kernels.match_values(misses, 1.0).into()).map(|lane| lane as usize % LANE_COUNT) {
            codes[lane] = search_code(&words[self.starts[lane] as usize..self.ends[lane] as usize], rows[lane]);
        }
    }
}

#[cold]
fn search_code(postings: &[u16], row: u32) -> u32 {
    let index = postings.binary_search_by_key(&row, |&posting| u32::from(posting) >> CODE_BITS);
    index.map_or(0, |index| u32::from(postings[index]) & CODE_MASK)
}
