//! Writes the posting lists that [`super::list`] reads.

use raftsearch_blockfile::Corruption;

use super::list::{
    ExactFrequency, ImpactBound, LONG_LIST_POSTINGS, PostingList, encode_inline_list, get_bitmap_word_count,
};
use super::varint::{append_varint, skip_varints, take_varint};
use crate::posting::{LENGTH_CLASS_MINIMA, Posting, SATURATED_FREQUENCY};

/// Collects the postings of one term in ascending row order.
#[derive(Default)]
pub(crate) struct ListEncoder {
    postings: Vec<Posting>,
    exact_frequencies: Vec<ExactFrequency>,
    positions: Vec<u8>,
}

impl ListEncoder {
    /// Adds a posting with at least one ascending position.
    #[inline]
    pub fn push_posting(&mut self, row: u32, length_class: u32, positions: impl ExactSizeIterator<Item = u32>) {
        self.push_frequency(row, positions.len() as u32, length_class);
        let mut previous_position = 0;
        for position in positions {
            append_varint(&mut self.positions, position - previous_position);
            previous_position = position;
        }
    }

    /// Adds the postings of `list` to which `map_row` gives a row. Positions are copied in runs, and parsed only up to
    /// the last dropped posting.
    #[inline]
    pub fn push_list(
        &mut self,
        list: &PostingList<'_>,
        map_row: impl Fn(u32) -> Option<u32>,
    ) -> Result<(), Corruption> {
        let list = match list {
            PostingList::Stored(list) => list,
            PostingList::Inline { posting, position } => {
                if let Some(row) = map_row(posting.get_row()) {
                    self.push_posting(row, posting.get_length_class(), std::iter::once(*position));
                }
                return Ok(());
            }
        };
        let (exact_frequencies, mut positions) = list.read_tail()?;
        let mut kept_position_count = 0u32;
        for posting in list.postings {
            let frequency = list.get_frequency(exact_frequencies, posting)?;
            if let Some(row) = map_row(posting.get_row()) {
                self.push_frequency(row, frequency, posting.get_length_class());
                kept_position_count = kept_position_count.wrapping_add(frequency);
                continue;
            }
            let kept = skip_varints(&mut positions, std::mem::take(&mut kept_position_count));
            self.positions.extend_from_slice(kept.ok_or_else(|| list.create_error())?);
            skip_varints(&mut positions, frequency).ok_or_else(|| list.create_error())?;
        }
        self.positions.extend_from_slice(positions);
        Ok(())
    }

    /// Appends the list to `lists`, in which its partition starts at `lists_start`, and resets the encoder. Returns the
    /// list's reference, or `None` if it has no posting.
    #[inline]
    pub fn finish_list(&mut self, row_count: u32, lists: &mut Vec<u8>, lists_start: usize) -> Option<u32> {
        let inline_reference = match self.postings[..] {
            [posting] if posting.get_frequency() == 1 => take_varint(&mut &self.positions[..])
                .and_then(|position| encode_inline_list(posting.get_row(), posting.get_length_class(), position)),
            _ => None,
        };
        let mut reference = inline_reference;
        if reference.is_none() && !self.postings.is_empty() {
            reference = Some((lists.len() - lists_start) as u32 + 1);
            self.append_list(row_count, lists);
        }
        self.postings.clear();
        self.exact_frequencies.clear();
        self.positions.clear();
        reference
    }

    #[inline]
    fn push_frequency(&mut self, row: u32, frequency: u32, length_class: u32) {
        self.postings.push(Posting::new(row, frequency, length_class));
        if frequency >= SATURATED_FREQUENCY {
            self.exact_frequencies.push(ExactFrequency { row: row as u16, frequency });
        }
    }

    #[inline]
    fn append_list(&self, row_count: u32, lists: &mut Vec<u8>) {
        append_varint(lists, self.postings.len() as u32);
        if self.postings.len() >= LONG_LIST_POSTINGS {
            lists.extend_from_slice(bytemuck::bytes_of(&self.compute_bound()));
        }
        lists.extend_from_slice(bytemuck::cast_slice(&self.postings));
        let word_count = get_bitmap_word_count(self.postings.len(), row_count);
        if word_count > 0 {
            let start = lists.len();
            lists.resize(start + word_count * 8, 0);
            for row in self.postings.iter().map(Posting::get_row) {
                lists[start + row as usize / 8] |= 1 << (row % 8);
            }
        }
        append_varint(lists, self.positions.len() as u32 * 2 + u32::from(!self.exact_frequencies.is_empty()));
        if !self.exact_frequencies.is_empty() {
            append_varint(lists, self.exact_frequencies.len() as u32);
            lists.extend_from_slice(bytemuck::cast_slice(&self.exact_frequencies));
        }
        lists.extend_from_slice(&self.positions);
    }

    fn compute_bound(&self) -> ImpactBound {
        // Indexed by frequency. Bit `i` is set if a posting has length class `i`.
        let mut classes = [0u32; SATURATED_FREQUENCY as usize + 1];
        let mut max_frequency = 0;
        for posting in &self.postings {
            classes[posting.get_frequency() as usize] |= 1 << posting.get_length_class();
            max_frequency = max_frequency.max(posting.get_frequency());
        }
        let ratios = (1..=max_frequency).map(|frequency| {
            let min_length = LENGTH_CLASS_MINIMA.get(classes[frequency as usize].trailing_zeros() as usize);
            min_length.unwrap_or(&u32::MAX) / frequency
        });
        let min_ratio = ratios.fold(u8::MAX.into(), u32::min);
        ImpactBound { max_frequency: max_frequency as u8, min_length_per_occurrence: min_ratio as u8 }
    }
}
