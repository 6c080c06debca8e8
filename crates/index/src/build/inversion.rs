//! Sorts the tokens of memtable rows by term.

use std::ops::Range;

use raftsearch_analyzer::{Analyzer, Scratch};

use super::order::RowOrder;
use crate::hashing::{get_home_slot, hash_term};

/// One occurrence of a term.
#[derive(Clone, Copy, Default)]
pub(super) struct Token {
    /// The index of the term in [`Inversion::terms`].
    pub term: u32,
    /// The row in the new segment.
    pub row: u32,
    pub position: u32,
    /// The index of the row's piece.
    piece: u32,
}

/// A distinct term.
pub(super) struct Term {
    pub hash: u64,
    bytes: Range<u32>,
}

/// The tokens of all memtable pieces of a build.
#[derive(Default)]
pub(super) struct Inversion {
    pub terms: Vec<Term>,
    term_bytes: Vec<u8>,
    /// Sorted by piece, term hash, row and position.
    pub tokens: Vec<Token>,
    /// For each piece, the end of its tokens.
    piece_ends: Vec<u32>,
}

impl Inversion {
    pub fn new(order: &RowOrder<'_>, analyzer: Analyzer) -> Self {
        let mut inversion = Self::default();
        let mut table = TermTable::default();
        let mut scratch = Scratch::default();
        for (piece_index, piece) in (0..).zip(&order.pieces) {
            let Some(memtable) = order.inputs[piece.input].as_memtable() else { continue };
            for row in piece.rows.clone() {
                let stored = memtable.get_row(order.get_origin(row).1);
                stored.layout.clone().analyze(analyzer, &stored.text, &mut scratch, |term, position| {
                    let term = table.find_or_insert(term, &mut inversion.terms, &mut inversion.term_bytes);
                    inversion.tokens.push(Token { term, row, position, piece: piece_index });
                });
            }
        }
        inversion.sort_tokens(order.pieces.len());
        inversion
    }

    pub fn get_term_bytes(&self, term: &Term) -> &[u8] {
        &self.term_bytes[term.bytes.start as usize..term.bytes.end as usize]
    }

    /// Returns the indexes of the tokens of the piece at `piece_index`.
    pub fn get_piece_tokens(&self, piece_index: usize) -> Range<usize> {
        piece_index.checked_sub(1).map_or(0, |index| self.piece_ends[index] as usize)
            ..self.piece_ends[piece_index] as usize
    }

    /// Two stable counting sorts: by term hash, then by piece.
    fn sort_tokens(&mut self, piece_count: usize) {
        let mut terms_by_hash: Vec<(u64, u32)> = self.terms.iter().map(|term| term.hash).zip(0..).collect();
        terms_by_hash.sort_unstable_by_key(|&(hash, _)| hash);
        let mut sorted_by_term = vec![Token::default(); self.tokens.len()];
        let term_order = terms_by_hash.iter().map(|&(_, term)| term as usize);
        sort_by_counting(&self.tokens, &mut sorted_by_term, term_order, |token| token.term);
        self.piece_ends = sort_by_counting(&sorted_by_term, &mut self.tokens, 0..piece_count, |token| token.piece);
    }
}

/// Sorts `input` into `output`, stably, with the keys in the order of `keys`. Returns the end of each key's tokens.
fn sort_by_counting(
    input: &[Token],
    output: &mut [Token],
    keys: impl ExactSizeIterator<Item = usize>,
    get_key: impl Fn(&Token) -> u32,
) -> Vec<u32> {
    let mut offsets = vec![0; keys.len()];
    input.iter().for_each(|token| offsets[get_key(token) as usize] += 1);
    let mut total = 0;
    for key in keys {
        total += std::mem::replace(&mut offsets[key], total);
    }
    for token in input {
        let offset = &mut offsets[get_key(token) as usize];
        output[*offset as usize] = *token;
        *offset += 1;
    }
    offsets
}

/// A linear-probing table from a term's hash to its index plus 1.
#[derive(Default)]
struct TermTable {
    slots: Vec<(u64, u32)>,
}

impl TermTable {
    #[inline]
    fn find_or_insert(&mut self, term: &str, terms: &mut Vec<Term>, term_bytes: &mut Vec<u8>) -> u32 {
        if terms.len() * 2 >= self.slots.len() {
            self.grow(terms);
        }
        let hash = hash_term(term);
        let slot = self.find_slot(hash);
        if slot.1 == 0 {
            let start = term_bytes.len() as u32;
            term_bytes.extend_from_slice(term.as_bytes());
            terms.push(Term { hash, bytes: start..term_bytes.len() as u32 });
            *slot = (hash, terms.len() as u32);
        }
        slot.1 - 1
    }

    #[inline]
    fn find_slot(&mut self, hash: u64) -> &mut (u64, u32) {
        let mut index = get_home_slot(hash, self.slots.len());
        while self.slots[index].0 != hash && self.slots[index].1 != 0 {
            index = (index + 1) & (self.slots.len() - 1);
        }
        &mut self.slots[index]
    }

    #[cold]
    fn grow(&mut self, terms: &[Term]) {
        self.slots = vec![(0, 0); (self.slots.len() * 4).max(1 << 10)];
        for (number, term) in (1..).zip(terms) {
            *self.find_slot(term.hash) = (term.hash, number);
        }
    }
}
