//! Writes the posting lists that [`super::list`] reads.

use bytemuck::Zeroable;
use raftsearch_blockfile::Corruption;

use super::list::{ChunkHeader, ExactFrequency, ImpactBound, LONG_LIST_POSTINGS, Occurrence, PostingList};
use super::varint::{append_varint, skip_varints, take_varint};
use crate::posting::{CHUNK_ROWS, IMPACT_CODE_COUNT, LENGTH_CLASS_MINIMA, Posting, SATURATED_FREQUENCY};

/// Collects the postings of one term in ascending row order.
#[derive(Default)]
pub(crate) struct ListEncoder {
    postings: Vec<Posting>,
    /// For each chunk with postings but the first chunk, its index and the number of earlier postings.
    chunk_starts: Vec<(u32, usize)>,
    /// The index of the last posting's chunk.
    chunk: u32,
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
        let stored = match list {
            PostingList::Stored(stored) => stored,
            PostingList::Inline(occurrence) => {
                if let Some(row) = map_row(occurrence.row) {
                    self.push_posting(row, occurrence.length_class, std::iter::once(occurrence.position));
                }
                return Ok(());
            }
        };
        let (exact_frequencies, mut positions) = stored.read_tail()?;
        let mut kept_position_count = 0u32;
        list.visit_postings(
            #[inline(always)]
            |row, posting| {
                let frequency = stored.get_frequency(exact_frequencies, row, posting)?;
                if let Some(row) = map_row(row) {
                    self.push_frequency(row, frequency, posting.get_length_class());
                    kept_position_count = kept_position_count.wrapping_add(frequency);
                    return Ok(());
                }
                let kept = skip_varints(&mut positions, std::mem::take(&mut kept_position_count));
                self.positions.extend_from_slice(kept.ok_or_else(|| stored.create_error())?);
                skip_varints(&mut positions, frequency).map(drop).ok_or_else(|| stored.create_error())
            },
        )?;
        self.positions.extend_from_slice(positions);
        Ok(())
    }

    /// Appends the list to `lists`, after the `offset` earlier bytes of its partition, and resets the encoder. Returns
    /// the list's reference, or `None` if it has no posting.
    #[inline]
    pub fn finish_list(&mut self, row_count: u32, lists: &mut Vec<u8>, offset: usize) -> Option<u32> {
        let mut reference = match self.postings[..] {
            [posting] if posting.get_frequency() == 1 => take_varint(&mut &self.positions[..]).and_then(|position| {
                let row = self.chunk * CHUNK_ROWS + posting.get_row();
                Occurrence { row, length_class: posting.get_length_class(), position }.encode(row_count)
            }),
            _ => None,
        };
        if reference.is_none() && !self.postings.is_empty() {
            reference = Some(i32::try_from(offset + 1).expect("`max_posting_bytes` bounds `offset`") as u32);
            self.append_list(row_count, lists);
        }
        self.postings.clear();
        self.chunk_starts.clear();
        self.chunk = 0;
        self.exact_frequencies.clear();
        self.positions.clear();
        reference
    }

    #[inline]
    fn push_frequency(&mut self, row: u32, frequency: u32, length_class: u32) {
        if row / CHUNK_ROWS != self.chunk {
            self.chunk = row / CHUNK_ROWS;
            self.chunk_starts.push((self.chunk, self.postings.len()));
        }
        self.postings.push(Posting::new(row % CHUNK_ROWS, frequency, length_class));
        if frequency >= SATURATED_FREQUENCY {
            self.exact_frequencies.push(ExactFrequency { row, frequency });
        }
    }

    /// Returns the header, without its bound, and the postings of each chunk that has any.
    #[inline]
    fn iterate_chunks(&self) -> impl Iterator<Item = (ChunkHeader, &[Posting])> {
        let (mut index, mut start) = (0, 0);
        self.chunk_starts.iter().copied().chain([(0, self.postings.len())]).filter_map(move |(next_index, end)| {
            let postings = &self.postings[start..end];
            let header = ChunkHeader { index: index as u8, posting_count: postings.len() as u16, ..Zeroable::zeroed() };
            (index, start) = (next_index, end);
            (!postings.is_empty()).then_some((header, postings))
        })
    }

    #[inline]
    fn append_list(&self, row_count: u32, lists: &mut Vec<u8>) {
        if row_count > CHUNK_ROWS {
            lists.push(self.iterate_chunks().count() as u8);
            for (header, postings) in self.iterate_chunks() {
                lists.extend_from_slice(bytemuck::bytes_of(&ChunkHeader { bound: compute_bound(postings), ..header }));
            }
        } else {
            append_varint(lists, self.postings.len() as u32);
            if self.postings.len() >= LONG_LIST_POSTINGS {
                lists.extend_from_slice(bytemuck::bytes_of(&compute_bound(&self.postings)));
            }
        }
        lists.extend_from_slice(bytemuck::cast_slice(&self.postings));
        if self.postings.len() >= LONG_LIST_POSTINGS {
            for (header, postings) in self.iterate_chunks() {
                let (start, word_count) = (lists.len(), header.get_bitmap_word_count(row_count));
                if word_count > 0 {
                    lists.resize(start + word_count * 8, 0);
                    postings
                        .iter()
                        .map(Posting::get_row)
                        .for_each(|row| lists[start + row as usize / 8] |= 1 << (row % 8));
                }
            }
        }
        append_varint(lists, self.positions.len() as u32 * 2 + u32::from(!self.exact_frequencies.is_empty()));
        if !self.exact_frequencies.is_empty() {
            append_varint(lists, self.exact_frequencies.len() as u32);
            lists.extend_from_slice(bytemuck::cast_slice(&self.exact_frequencies));
        }
        lists.extend_from_slice(&self.positions);
    }
}

#[inline]
fn compute_bound(postings: &[Posting]) -> ImpactBound {
    /// By impact code, the least length of the class divided by the frequency.
    static LENGTH_RATIOS: [u8; IMPACT_CODE_COUNT] = {
        let (mut ratios, mut code) = ([0; IMPACT_CODE_COUNT], LENGTH_CLASS_MINIMA.len());
        while code < IMPACT_CODE_COUNT {
            let ratio =
                LENGTH_CLASS_MINIMA[code % LENGTH_CLASS_MINIMA.len()] / (code / LENGTH_CLASS_MINIMA.len()) as u32;
            ratios[code] = if ratio > u8::MAX as u32 { u8::MAX } else { ratio as u8 };
            code += 1;
        }
        ratios
    };
    let (mut max_code, mut min_ratio) = (0, u8::MAX);
    for code in postings.iter().map(|posting| posting.widen().get_impact_code()) {
        (max_code, min_ratio) = (max_code.max(code), min_ratio.min(LENGTH_RATIOS[code]));
    }
    ImpactBound { max_frequency: (max_code / LENGTH_CLASS_MINIMA.len()) as u8, min_length_per_occurrence: min_ratio }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use raftsearch_blockfile::{SECTION_ALIGNMENT, Section};

    use super::*;
    use crate::segment::format::{MAX_SEGMENT_ROWS, Partition};

    proptest! {
        #[test]
        fn list_returns_the_encoded_rows_and_positions(
            row_count in prop_oneof![1..300u32, CHUNK_ROWS..CHUNK_ROWS + 2, 1..=MAX_SEGMENT_ROWS, Just(MAX_SEGMENT_ROWS)],
            // The distance from the last row, the first position and the frequency.
            postings in prop_oneof![Just(1..2), Just(1..1500)].prop_flat_map(|length| prop::collection::vec(
                (prop_oneof![0..3000u32, any::<u32>()], prop_oneof![0..80u32, 0..5000u32], prop_oneof![Just(1), 1..40u32]),
                length,
            )),
        ) {
            let expected: BTreeMap<u32, Vec<u32>> = (postings.into_iter())
                .map(|(distance, first, frequency)| (row_count - 1 - distance % row_count, (first..first + frequency).collect()))
                .collect();
            let (mut encoder, mut bytes) = (ListEncoder::default(), Vec::new());
            expected.iter().for_each(|(&row, positions)| encoder.push_posting(row, 7, positions.iter().copied()));
            let reference = encoder.finish_list(row_count, &mut bytes, 0).unwrap();
            bytes.extend([0; SECTION_ALIGNMENT]);
            let section = Section::from_bytes(bytes);
            let list = PostingList::read(&section, &Partition { row_count, ..Partition::zeroed() }, reference)?;

            let mut actual = Vec::new();
            list.visit_positions(|_| true, |row, _, positions| actual.push((row, positions.decode().collect::<Vec<_>>())))?;
            prop_assert_eq!(actual, Vec::from_iter(expected));
        }
    }
}
