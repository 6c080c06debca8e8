//! Posting lists by band.
//!
//! A row's *rank* is its index in the order of lengths, and a *band* is [`BAND_ROWS`] adjacent ranks. A posting has its
//! frequency as a 4-bit *code*. A list of one posting is in its dictionary entry. Any other has these 32-bit words:
//!
//! ```text
//! posting count
//! index among the tenant's counted lists       if the count is at least MIN_COUNTED_POSTINGS
//! rank << 4 | code, for each posting           in a short list; the other lists have instead:
//! start << 4 | highest code, for each band     and one more for the end. A start counts 16-bit words
//! each band's 16-bit words                     sparse: row in the band << 4 | code. Dense: the code of every row, or 0
//! ```

use std::borrow::Cow;

use raftsearch_blockfile::{prefetch, prefetch_slice};

use super::kernels::Kernels;

pub(super) const BAND_BITS: u32 = 12;
pub(super) const BAND_ROWS: usize = 1 << BAND_BITS;
pub(super) const CODE_BITS: u32 = 4;
pub(super) const CODE_COUNT: usize = 1 << CODE_BITS;
pub(super) const CODE_MASK: u32 = CODE_COUNT as u32 - 1;
/// The highest frequency of each code. That of the last code exceeds every frequency.
pub(super) const MAX_FREQUENCIES: [f32; CODE_COUNT] =
    [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 10.0, 13.0, 17.0, 23.0, 32.0, 56.0, 1e12];
/// Up to this code, a code is the frequency.
pub(super) const MAX_EXACT_CODE: u8 = 8;

/// The postings that a kernel compares at once. At least this many words follow every list.
pub(super) const WINDOW_POSTINGS: usize = 32;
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

/// The lookups between the prefetch of a window and its use.
const PREFETCH_DISTANCE: usize = 24;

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
    let (mut table, mut words) = (vec![0; band_count + 1], Vec::with_capacity(postings.len() + WINDOW_POSTINGS));
    // At first, each entry has the posting count of its band instead of the start.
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
        *entry = start << CODE_BITS | *entry & CODE_MASK;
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
            words.extend([0; WINDOW_POSTINGS]);
            (table.into(), words.into())
        };
        Self { reference, posting_count, counted_index, row_count, table, words }
    }

    /// Starts loading the first postings.
    #[inline(always)]
    pub(super) fn prefetch_postings(&self, max_count: usize) {
        prefetch_slice(&self.words[..self.posting_count.min(max_count)]);
    }

    /// Returns the highest frequency code of each band, or 0 for one without postings.
    #[inline(always)]
    pub(super) fn iterate_max_codes(&self) -> impl Iterator<Item = usize> {
        self.table.iter().map(|entry| (entry & CODE_MASK) as usize)
    }

    #[inline(always)]
    pub(super) fn get_band(&self, band: usize) -> Band<'_> {
        let (start, end) = (self.table[band] >> CODE_BITS, self.table[band + 1] >> CODE_BITS);
        let (words, count) = (&self.words[start as usize..], (end - start) as usize);
        match words.first_chunk::<DENSE_WORDS>() {
            Some(words) if count == DENSE_WORDS => Band::Dense(bytemuck::cast_ref(words)),
            _ => Band::Sparse { words, count },
        }
    }

    /// Calls `visit(index, code)` for each of `ranks` in order, with the frequency code of that row, or 0.
    #[inline(always)]
    pub(super) fn look_up_codes(&self, kernels: impl Kernels, ranks: &[u32], mut visit: impl FnMut(usize, u8)) {
        let (table, words) = (&*self.table, &*self.words);
        let last_band = table.len() - 2;
        let last_band_scale = ((BAND_ROWS * BAND_ROWS) / (self.row_count - last_band * BAND_ROWS)) as u64;
        let mut probes = [Probe::default(); PREFETCH_DISTANCE.next_power_of_two()];
        for index in 0..ranks.len() + PREFETCH_DISTANCE.min(ranks.len()) {
            if let Some(&rank) = ranks.get(index) {
                let (band, row) = (rank as usize / BAND_ROWS, rank % BAND_ROWS as u32);
                let scale = if band == last_band { last_band_scale } else { BAND_ROWS as u64 };
                let probe = Probe::new(table[band] >> CODE_BITS, table[band + 1] >> CODE_BITS, row, scale);
                prefetch(words.as_ptr().wrapping_add(probe.position as usize));
                prefetch(words.as_ptr().wrapping_add((probe.position + probe.last_lane) as usize));
                probes[index % probes.len()] = probe;
            }
            if let Some(index) = index.checked_sub(PREFETCH_DISTANCE.min(ranks.len())) {
                visit(index, probes[index % probes.len()].read_code(kernels, words));
            }
        }
    }
}

/// Where a row's code is, or is likely to be.
#[derive(Clone, Copy, Default)]
struct Probe {
    /// The word that has the code in a dense band, or the start of a window in a sparse one.
    position: u32,
    /// The last posting of the window, or 0.
    last_lane: u32,
    /// The band's words.
    start: u32,
    count: u16,
    row: u16,
}

impl Probe {
    /// `scale` is `BAND_ROWS` squared, divided by the rows of the band.
    #[inline(always)]
    fn new(start: u32, end: u32, row: u32, scale: u64) -> Self {
        let (count, window) = (end - start, WINDOW_POSTINGS as u32);
        let (offset, last_lane) = if count == DENSE_WORDS as u32 {
            (row / LINE_ROWS as u32 * 32 + row % 64 / 2, 0)
        } else {
            // Rows of one length are in no order that relates to a term, so its postings are spread evenly.
            let estimate = ((u64::from(row * count) * scale) >> (2 * BAND_BITS)) as u32;
            (estimate.saturating_sub(window / 2).min(count.saturating_sub(window)), count.clamp(1, window) - 1)
        };
        Self { position: start + offset, last_lane, start, count: count as u16, row: row as u16 }
    }

    #[inline(always)]
    fn read_code(self, kernels: impl Kernels, words: &[u16]) -> u8 {
        let (position, row, count) = (self.position as usize, self.row, usize::from(self.count));
        if count == DENSE_WORDS {
            return (words[position] >> (row % 2 * 8 + row / 64 % 2 * CODE_BITS as u16)) as u8 & CODE_MASK as u8;
        }
        let window: &Window = words[position..].first_chunk().expect("a window follows every list");
        let lane = kernels.match_row(window, row).trailing_zeros() as usize;
        let (first_row, last_row) = (window[0] >> CODE_BITS, window[WINDOW_POSTINGS - 1] >> CODE_BITS);
        let (start, end) = (self.start as usize, self.start as usize + count);
        if ((row < first_row) & (position > start)) | ((row > last_row) & (position + WINDOW_POSTINGS < end)) {
            return search_code(&words[start..end], row);
        }
        let code = window[lane % WINDOW_POSTINGS] as u8 & CODE_MASK as u8;
        std::hint::select_unpredictable(lane < count.min(WINDOW_POSTINGS), code, 0)
    }
}

#[cold]
fn search_code(postings: &[u16], row: u16) -> u8 {
    let index = postings.binary_search_by_key(&row, |posting| posting >> CODE_BITS);
    index.map_or(0, |index| postings[index] as u8 & CODE_MASK as u8)
}
