//! Merges the posting lists of one new partition at a time, so memory does not grow with the segment.

use std::io::Write;

use raftsearch_blockfile::{BlockFileWriter, Corruption, SECTION_ALIGNMENT};

use super::inversion::Inversion;
use super::order::RowOrder;
use super::terms::MergedTerms;
use crate::Result;
use crate::segment::dictionary::{Bucket, KeyLayout, TermEntry, encode_dictionary};
use crate::segment::format::Partition;
use crate::segment::list::{ListEncoder, append_varint};

/// One term of one piece.
struct InputList {
    hash: u64,
    /// The term's ordinal in the new segment.
    ordinal: u32,
    piece: u32,
    /// The list's reference in a segment, or the index of its first token in the inversion.
    location: u32,
}

/// Writes the postings section.
pub(super) struct PostingsWriter<'a> {
    order: &'a RowOrder<'a>,
    inversion: &'a Inversion,
    terms: &'a MergedTerms<'a>,
    /// By new row.
    length_classes: &'a [u8],
    /// The first piece that reaches into the next partition.
    first_piece: usize,
    input_lists: Vec<InputList>,
    encoder: ListEncoder,
    lists: Vec<u8>,
    entries: Vec<(u64, TermEntry)>,
    buckets: Vec<Bucket>,
}

impl<'a> PostingsWriter<'a> {
    pub fn new(
        order: &'a RowOrder<'a>,
        inversion: &'a Inversion,
        terms: &'a MergedTerms<'a>,
        length_classes: &'a [u8],
    ) -> Self {
        Self {
            order,
            inversion,
            terms,
            length_classes,
            first_piece: 0,
            input_lists: Vec::new(),
            encoder: ListEncoder::default(),
            lists: Vec::new(),
            entries: Vec::new(),
            buckets: Vec::new(),
        }
    }

    /// Writes the lists and the dictionary of the next `partition`, and stores their location in it.
    pub fn write_partition(&mut self, partition: &mut Partition, writer: &mut BlockFileWriter) -> Result<()> {
        let mut input_lists = std::mem::take(&mut self.input_lists);
        self.collect_input_lists(partition, &mut input_lists)?;
        self.lists.clear();
        self.entries.clear();
        for term_lists in input_lists.chunk_by(|left, right| left.hash == right.hash) {
            for input_list in term_lists {
                self.append_postings(input_list, partition)?;
            }
            if let Some(list) = self.encoder.finish_list(partition.row_count, &mut self.lists) {
                // An input that has the term only in deleted rows has ordinal 0.
                let ordinal = term_lists.iter().map(|list| list.ordinal).max().unwrap_or(0);
                self.entries.push((term_lists[0].hash, TermEntry { ordinal, list }));
            }
        }
        self.input_lists = input_lists;

        self.lists.resize(self.lists.len().next_multiple_of(SECTION_ALIGNMENT), 0);
        writer.write_all(&self.lists)?;
        partition.lists_length = self.lists.len() as u32;
        partition.dictionary_offset = writer.get_section_length();
        partition.bucket_count =
            encode_dictionary(&self.entries, KeyLayout::new(self.terms.terms.len()), &mut self.buckets);
        Ok(writer.write_slice(&self.buckets)?)
    }

    /// Lists the terms of the pieces that overlap `partition`, sorted by hash and then by piece.
    fn collect_input_lists(&mut self, partition: &Partition, lists: &mut Vec<InputList>) -> Result<(), Corruption> {
        lists.clear();
        let end_row = partition.first_row + partition.row_count;
        let pieces = self.order.pieces.iter().enumerate().skip(self.first_piece);
        for (piece_index, piece) in pieces.take_while(|(_, piece)| piece.rows.start < end_row) {
            self.first_piece += usize::from(piece.rows.end <= end_row);
            if let Some((segment, input_partition)) = piece.partition {
                let map = &self.terms.maps[piece.input];
                for entry in segment.get_dictionary(input_partition).iterate_entries()? {
                    let term = map.get(entry.ordinal as usize).ok_or_else(|| {
                        Corruption::new(format!("{}: term {} does not exist", segment.file.get_name(), entry.ordinal))
                    })?;
                    lists.push(InputList {
                        hash: term.hash,
                        ordinal: term.ordinal,
                        piece: piece_index as u32,
                        location: entry.list,
                    });
                }
            } else {
                let map = &self.terms.maps[self.order.inputs.len()];
                let tokens = self.inversion.get_piece_tokens(piece_index);
                let mut location = tokens.start as u32;
                for term_tokens in self.inversion.tokens[tokens].chunk_by(|left, right| left.term == right.term) {
                    let term = map[term_tokens[0].term as usize];
                    lists.push(InputList {
                        hash: term.hash,
                        ordinal: term.ordinal,
                        piece: piece_index as u32,
                        location,
                    });
                    location += term_tokens.len() as u32;
                }
            }
        }
        lists.sort_by_key(|list| list.hash);
        Ok(())
    }

    /// Passes the postings of `input_list` that belong to `partition` to the encoder.
    #[inline]
    fn append_postings(&mut self, input_list: &InputList, partition: &Partition) -> Result<(), Corruption> {
        let piece = &self.order.pieces[input_list.piece as usize];
        let encoder = &mut self.encoder;
        let to_partition_row =
            |row: u32| Some(row.wrapping_sub(partition.first_row)).filter(|&row| row < partition.row_count);
        if let Some((segment, input_partition)) = piece.partition {
            let row_map = &self.order.row_maps[piece.input][input_partition.first_row as usize..];
            let list = segment.read_list(input_partition, TermEntry { ordinal: 0, list: input_list.location })?;
            return list.visit_positions(|posting, frequency, positions| {
                if let Some(row) = row_map.get(posting.get_row() as usize).copied().and_then(to_partition_row) {
                    encoder.push_posting(row, frequency, posting.get_length_class());
                    encoder.positions.extend_from_slice(positions.0);
                }
            });
        }
        let end = self.inversion.get_piece_tokens(input_list.piece as usize).end;
        let tokens = &self.inversion.tokens[input_list.location as usize..end];
        let row_tokens = tokens.chunk_by(|left, right| (left.term, left.row) == (right.term, right.row));
        for row_tokens in row_tokens.take_while(|row_tokens| row_tokens[0].term == tokens[0].term) {
            let Some(row) = to_partition_row(row_tokens[0].row) else { continue };
            let length_class = self.length_classes[row_tokens[0].row as usize];
            encoder.push_posting(row, row_tokens.len() as u32, length_class.into());
            let mut previous_position = 0;
            for token in row_tokens {
                append_varint(&mut encoder.positions, token.position - previous_position);
                previous_position = token.position;
            }
        }
        Ok(())
    }
}
