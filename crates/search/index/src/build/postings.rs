//! Merges the posting lists of one new partition at a time.

use std::io::Write;
use std::ops::ControlFlow;

use raftsearch_blockfile::{BlockFileWriter, Corruption, SECTION_ALIGNMENT, Section};

use super::hash_sort::HashSorter;
use super::inversion::Inversion;
use super::order::RowOrder;
use super::terms::{MappedTerm, MergedTerms};
use crate::Result;
use crate::segment::dictionary::{Bucket, KeyLayout, TermEntry, encode_dictionary};
use crate::segment::format::Partition;
use crate::segment::list::{Occurrence, PostingList, read_all_lists};
use crate::segment::list_encoder::ListEncoder;

/// Merged lists are written when they have this many bytes.
const BUFFERED_LIST_BYTES: usize = 256 << 10;

/// The posting lists of one piece.
struct PieceLists<'a> {
    section: &'a Section,
    partition: &'a Partition,
    /// The new row of each of the partition's rows, unless the piece has no deleted row.
    row_map: Option<&'a [u32]>,
    /// The new row of the first row.
    first_row: u32,
}

impl PieceLists<'_> {
    /// Returns the row in `output` of the piece's `row`, unless it is deleted.
    #[inline]
    fn map_row(&self, row: u32, output: &Partition) -> Option<u32> {
        let new_row = self.row_map.map_or(Some(self.first_row + row), |map| map.get(row as usize).copied())?;
        Some(new_row.wrapping_sub(output.first_row)).filter(|&row| row < output.row_count)
    }
}

/// One term of one piece.
#[derive(Clone, Copy, Default)]
struct InputList {
    term: MappedTerm,
    /// The index of the [`PieceLists`].
    piece: u32,
    reference: u32,
}

/// Writes the postings section.
pub(super) struct PostingsWriter<'a> {
    order: &'a RowOrder<'a>,
    inversion: &'a Inversion,
    terms: &'a MergedTerms<'a>,
    /// The first piece of the next partition.
    first_piece: usize,
    pieces: Vec<PieceLists<'a>>,
    piece_entries: Vec<TermEntry>,
    input_lists: Vec<InputList>,
    sorter: HashSorter<InputList>,
    encoder: ListEncoder,
    lists: Vec<u8>,
    entries: Vec<(u64, TermEntry)>,
    buckets: Vec<Bucket>,
}

impl<'a> PostingsWriter<'a> {
    pub fn new(order: &'a RowOrder<'a>, inversion: &'a Inversion, terms: &'a MergedTerms<'a>) -> Self {
        Self {
            order,
            inversion,
            terms,
            first_piece: 0,
            pieces: Vec::new(),
            piece_entries: Vec::new(),
            input_lists: Vec::new(),
            sorter: HashSorter::default(),
            encoder: ListEncoder::default(),
            lists: Vec::new(),
            entries: Vec::new(),
            buckets: Vec::new(),
        }
    }

    /// Writes the lists and the dictionary of the next `partition`, and stores their location in it. Breaks soon after
    /// `is_cancelled` returns true.
    pub fn write_partition(
        &mut self,
        partition: &mut Partition,
        is_cancelled: &dyn Fn() -> bool,
        writer: &mut BlockFileWriter,
    ) -> Result<ControlFlow<()>> {
        self.collect_input_lists(partition)?;
        self.entries.clear();
        let lists_offset = writer.get_section_length();
        match &self.pieces[..] {
            // Merging would reproduce the piece's lists.
            [piece @ PieceLists { row_map: None, .. }] => {
                let to_entry =
                    |list: &InputList| (list.term.hash, TermEntry { ordinal: list.term.ordinal, list: list.reference });
                self.entries.extend(self.input_lists.iter().map(to_entry));
                writer.write_all(read_all_lists(piece.section, piece.partition)?)?;
            }
            _ => {
                if self.merge_lists(partition, is_cancelled, writer)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        writer.align(SECTION_ALIGNMENT)?;
        partition.dictionary_offset = writer.get_section_length();
        partition.lists_length = (partition.dictionary_offset - lists_offset) as u32;
        let layout = KeyLayout::new(self.terms.term_count);
        partition.bucket_count =
            encode_dictionary(&self.entries, layout, self.order.get_row_count(), &mut self.buckets);
        writer.write_slice(&self.buckets)?;
        Ok(ControlFlow::Continue(()))
    }

    /// Lists the terms of the pieces of `output`, sorted by piece and then by hash.
    fn collect_input_lists(&mut self, output: &Partition) -> Result<(), Corruption> {
        self.pieces.clear();
        self.input_lists.clear();
        let end_row = output.first_row + output.row_count;
        let pieces = self.order.pieces.iter().zip(&self.inversion.pieces).skip(self.first_piece);
        for (piece, inverted) in pieces.take_while(|(piece, _)| piece.rows.start < end_row) {
            self.first_piece += 1;
            let (section, partition, entries, map) = match (piece.partition, inverted) {
                (Some((segment, partition)), _) => {
                    segment.get_dictionary(partition).read_entries(&mut self.piece_entries)?;
                    (segment.get_postings_section(), partition, &self.piece_entries[..], piece.input)
                }
                (None, inverted) => {
                    let inverted = inverted.as_ref().expect("every memtable piece is inverted");
                    let entries = &self.inversion.entries[inverted.entries.clone()];
                    (&self.inversion.lists, &inverted.partition, entries, self.order.inputs.len())
                }
            };
            let (map, piece_index) = (&self.terms.maps[map], self.pieces.len() as u32);
            if entries.iter().map(|entry| entry.ordinal as usize).max().is_some_and(|ordinal| ordinal >= map.len()) {
                return Err(section.create_error(format_args!("partition {} has an unknown term", partition.index)));
            }
            // The loop has no branch that depends on the data, so its cache misses overlap.
            self.input_lists.extend(entries.iter().map(|entry| InputList {
                term: map[entry.ordinal as usize],
                piece: piece_index,
                reference: entry.list,
            }));
            let has_deletions = piece.rows.len() < partition.row_count as usize;
            let row_map = has_deletions.then(|| &self.order.row_maps[piece.input][partition.first_row as usize..]);
            self.pieces.push(PieceLists { section, partition, row_map, first_row: piece.rows.start });
        }
        Ok(())
    }

    fn merge_lists(
        &mut self,
        output: &Partition,
        is_cancelled: &dyn Fn() -> bool,
        writer: &mut BlockFileWriter,
    ) -> Result<ControlFlow<()>> {
        self.lists.clear();
        let mut written_length = 0;
        let input_lists = match self.pieces.len() {
            1 => &self.input_lists,
            _ => self.sorter.sort(&self.input_lists, |list| list.term.hash),
        };
        for term_lists in input_lists.chunk_by(|left, right| { left.term.hash } == { right.term.hash }) {
            let InputList { term: MappedTerm { hash, mut ordinal }, piece, reference } = term_lists[0];
            let first_piece = &self.pieces[piece as usize];
            let occurrence =
                Occurrence::decode(reference, first_piece.partition.row_count).filter(|_| term_lists.len() == 1);
            let mut list = occurrence.and_then(|occurrence| {
                Occurrence { row: first_piece.map_row(occurrence.row, output)?, ..occurrence }.encode(output.row_count)
            });
            if list.is_none() {
                for input_list in term_lists {
                    let piece = &self.pieces[input_list.piece as usize];
                    let list = PostingList::read(piece.section, piece.partition, input_list.reference)?;
                    self.encoder.push_list(&list, |row| piece.map_row(row, output))?;
                    // An input that has the term only in deleted rows has ordinal 0.
                    ordinal = ordinal.max(input_list.term.ordinal);
                }
                let offset = written_length + self.lists.len();
                list = self.encoder.finish_list(output.row_count, &mut self.lists, offset);
                if self.lists.len() >= BUFFERED_LIST_BYTES {
                    if is_cancelled() {
                        return Ok(ControlFlow::Break(()));
                    }
                    writer.write_all(&self.lists)?;
                    written_length += self.lists.len();
                    self.lists.clear();
                }
            }
            self.entries.extend(list.map(|list| (hash, TermEntry { ordinal, list })));
        }
        writer.write_all(&self.lists)?;
        Ok(ControlFlow::Continue(()))
    }
}
