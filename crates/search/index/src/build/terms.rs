//! Merges the vocabularies of a build's inputs. A term that occurs only in deleted rows is dropped.

use std::cmp::Ordering;

use raftsearch_blockfile::Corruption;

use super::inversion::Inversion;
use super::order::{NO_ROW, Piece, RowOrder};
use crate::source::Snapshot;

/// An input's term in the new segment.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(super) struct MappedTerm {
    pub hash: u64,
    /// It is 0 if the input has the term only in deleted rows.
    pub ordinal: u32,
}

/// The new segment's vocabulary.
pub(super) struct MergedTerms<'a> {
    /// The terms in ascending order, with their hashes.
    pub terms: Vec<(&'a [u8], u64)>,
    pub term_count: usize,
    /// For each input segment, by its ordinals. The last element is for the terms of the [`Inversion`].
    pub maps: Vec<Vec<MappedTerm>>,
}

struct InputTerm<'a> {
    /// The first 8 bytes, which decide most comparisons.
    prefix: u64,
    bytes: &'a [u8],
    map: u32,
    ordinal: u32,
}

impl<'a> InputTerm<'a> {
    fn new(bytes: &'a [u8], map: usize, ordinal: usize) -> Self {
        let prefix = (0..8).zip(bytes).fold(0, |prefix, (index, &byte)| prefix | u64::from(byte) << (56 - 8 * index));
        Self { prefix, bytes, map: map as u32, ordinal: ordinal as u32 }
    }

    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        self.prefix.cmp(&other.prefix).then_with(|| match self.bytes.len().min(other.bytes.len()) {
            0..=8 => self.bytes.len().cmp(&other.bytes.len()),
            _ => self.bytes.cmp(other.bytes),
        })
    }
}

impl<'a> MergedTerms<'a> {
    pub fn new(order: &RowOrder<'a>, inversion: &'a Inversion) -> Result<Self, Corruption> {
        let to_unmapped = |hash| MappedTerm { hash, ordinal: 0 };
        let mut maps = Vec::new();
        let count_terms =
            |snapshot: &Snapshot| snapshot.as_segment().map_or(0, |segment| segment.vocabulary.get_term_count());
        let mut input_terms =
            Vec::with_capacity(order.inputs.iter().map(count_terms).sum::<usize>() + inversion.vocabulary.terms.len());
        let mut live_flags: Vec<_> =
            order.inputs.iter().map(|snapshot| vec![snapshot.counts.deletions == 0; count_terms(snapshot)]).collect();
        for piece in order.pieces.iter().filter(|piece| order.inputs[piece.input].counts.deletions > 0) {
            mark_live_terms(piece, &order.row_maps[piece.input], &mut live_flags[piece.input])?;
        }
        for (input, snapshot) in order.inputs.iter().enumerate() {
            let Some(segment) = snapshot.as_segment() else {
                maps.push(Vec::new());
                continue;
            };
            for (ordinal, term) in segment.vocabulary.iterate_terms(0).enumerate() {
                let term = term?;
                if live_flags[input][ordinal] {
                    input_terms.push(InputTerm::new(term, input, ordinal));
                }
            }
            maps.push(segment.vocabulary.read_hashes()?.iter().copied().map(to_unmapped).collect());
        }
        let inverted_terms = inversion.vocabulary.terms.iter().enumerate();
        input_terms.extend(
            inverted_terms.map(|(index, term)| InputTerm::new(inversion.vocabulary.get_bytes(term), maps.len(), index)),
        );
        maps.push(inversion.vocabulary.terms.iter().map(|term| to_unmapped(term.hash)).collect());

        // The stable sort merges the sorted runs of the segments.
        input_terms.sort_by(|left, right| left.compare(right));
        let mut terms: Vec<(&[u8], u64)> = Vec::new();
        for term in input_terms {
            let mapped = &mut maps[term.map as usize][term.ordinal as usize];
            if terms.last().is_none_or(|&(_, hash)| hash != { mapped.hash }) {
                terms.push((term.bytes, mapped.hash));
            }
            mapped.ordinal = terms.len() as u32 - 1;
        }
        Ok(Self { term_count: terms.len(), terms, maps })
    }
}

fn mark_live_terms(piece: &Piece<'_>, row_map: &[u32], is_live: &mut [bool]) -> Result<(), Corruption> {
    let Some((segment, partition)) = piece.partition else { return Ok(()) };
    let has_deletions = piece.rows.len() < partition.row_count as usize;
    let row_map = &row_map[partition.first_row as usize..];
    for entry in segment.get_dictionary(partition).iterate_entries()? {
        let Some(is_live) = is_live.get_mut(entry.ordinal as usize).filter(|is_live| !**is_live) else { continue };
        let require_deleted =
            |row: u32, _: &_| row_map.get(row as usize).is_none_or(|&row| row == NO_ROW).then_some(()).ok_or(());
        *is_live = !has_deletions || segment.read_list(partition, entry)?.visit_postings(require_deleted).is_err();
    }
    Ok(())
}
