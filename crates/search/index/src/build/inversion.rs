//! Turns each memtable piece into posting lists in the format of a segment, so that one merge serves both.

use std::ops::Range;

use bytemuck::Zeroable;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_blockfile::{SECTION_ALIGNMENT, Section, prefetch};

use super::hash_sort::HashSorter;
use super::order::RowOrder;
use crate::hashing::{get_home_slot, hash_term};
use crate::segment::dictionary::TermEntry;
use crate::segment::format::Partition;
use crate::segment::list::Occurrence;
use crate::segment::list_encoder::ListEncoder;

/// Beyond this many bytes of a piece's terms, which only a long row has, each further term is stored once.
const MAX_TERM_TEXT_BYTES: usize = 2 << 20;
/// More tokens than these are sorted in place, which is slower.
const MAX_COPIED_TOKENS: usize = 1 << 19;

/// One occurrence of a term in the current piece.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Token {
    hash: u64,
    position: u32,
    /// The offset of the term's length byte and bytes in the piece's text of terms, unless the vocabulary has the term.
    term_offset: u32,
    /// It counts from the piece's first row.
    row: u16,
    length_class: u8,
}

/// A distinct term.
pub(super) struct Term {
    pub hash: u64,
    bytes: Range<u32>,
}

/// The posting lists of one memtable piece.
#[derive(Clone)]
pub(super) struct InvertedPiece {
    /// Only the row count and the location of the lists are set.
    pub partition: Partition,
    /// The range of [`Inversion::entries`].
    pub entries: Range<usize>,
}

/// The posting lists of all memtable pieces of a build.
pub(super) struct Inversion {
    pub vocabulary: TermTable,
    pub lists: Section,
    /// Sorted by piece and hash. An ordinal is an index of [`TermTable::terms`].
    pub entries: Vec<TermEntry>,
    /// By piece, `None` for that of a segment.
    pub pieces: Vec<Option<InvertedPiece>>,
}

impl Inversion {
    pub fn new(order: &RowOrder<'_>, analyzer: Analyzer) -> Self {
        let mut inverter = Inverter::default();
        let mut pieces = Vec::with_capacity(order.pieces.len());
        for piece in &order.pieces {
            pieces.push(piece.partition.is_none().then(|| {
                inverter.analyze_rows(order, piece.rows.clone(), analyzer);
                inverter.encode_lists(piece.rows.len() as u32)
            }));
        }
        // In a segment, a dictionary follows the last list, and readers rely on those bytes.
        inverter.lists.extend([0; SECTION_ALIGNMENT]);
        Self {
            vocabulary: TermTable { slots: Vec::new(), ..inverter.vocabulary },
            lists: Section::from_bytes(inverter.lists),
            entries: inverter.entries,
            pieces,
        }
    }
}

/// Works on one piece at a time, whose tokens usually fit the cache.
#[derive(Default)]
struct Inverter {
    vocabulary: TermTable,
    lists: Vec<u8>,
    entries: Vec<TermEntry>,
    scratch: Scratch,
    tokens: Vec<Token>,
    term_text: Vec<u8>,
    sorter: HashSorter<Token>,
    encoder: ListEncoder,
}

impl Inverter {
    fn analyze_rows(&mut self, order: &RowOrder<'_>, rows: Range<u32>, analyzer: Analyzer) {
        self.tokens.clear();
        self.term_text.clear();
        for (row, new_row) in (0..).zip(rows) {
            order.prefetch_row(new_row + 1);
            let (snapshot, input_row) = order.get_origin(new_row);
            let memtable = snapshot.as_memtable().expect("a piece without a partition is in a memtable");
            let (stored, length_class) = (memtable.get_row(input_row), memtable.get_length_class(input_row) as u8);
            self.tokens.reserve(memtable.get_length(input_row) as usize);
            stored.layout.clone().analyze(
                analyzer,
                &stored.text,
                &stored.metadata,
                &mut self.scratch,
                |term, position| {
                    let (hash, term_offset) = (hash_term(term), self.term_text.len() as u32);
                    self.vocabulary.prefetch_slot(hash);
                    self.tokens.push(Token { hash, position, term_offset, row, length_class });
                    if self.term_text.len() < MAX_TERM_TEXT_BYTES {
                        self.term_text.push(term.len() as u8);
                        self.term_text.extend_from_slice(term.as_bytes());
                    } else {
                        self.vocabulary.find_or_insert(hash, || term.as_bytes());
                    }
                },
            );
        }
    }

    fn encode_lists(&mut self, row_count: u32) -> InvertedPiece {
        let (lists_start, first_entry) = (self.lists.len(), self.entries.len());
        let token_count = self.tokens.len();
        let tokens = if token_count <= MAX_COPIED_TOKENS {
            self.sorter.sort(&self.tokens, |token| token.hash)
        } else {
            self.scratch = Scratch::default();
            self.tokens.sort_unstable_by_key(|token| (token.hash, token.row, token.position));
            &self.tokens
        };
        let terms = tokens.chunk_by(|left, right| { left.hash } == { right.hash });
        // Terms arrive in the order of their slots. In a table that is too small for all, they would form one cluster.
        if !self.vocabulary.has_capacity(token_count) {
            // The terms beyond the text of terms are in the table already.
            let may_be_new = |tokens: &&[Token]| (tokens[0].term_offset as usize) < MAX_TERM_TEXT_BYTES;
            self.vocabulary.reserve(terms.clone().filter(may_be_new).count());
        }
        for tokens in terms {
            let first = &tokens[0];
            let ordinal = self.vocabulary.find_or_insert(first.hash, || {
                let (length, bytes) = self.term_text[first.term_offset as usize..].split_at(1);
                &bytes[..length[0].into()]
            });
            let inline_list =
                Occurrence { row: first.row.into(), length_class: first.length_class.into(), position: first.position }
                    .encode(row_count);
            let list = inline_list.filter(|_| tokens.len() == 1).or_else(|| {
                for tokens in tokens.chunk_by(|left, right| left.row == right.row) {
                    let positions = tokens.iter().map(|token| token.position);
                    self.encoder.push_posting(tokens[0].row.into(), tokens[0].length_class.into(), positions);
                }
                let offset = self.lists.len() - lists_start;
                self.encoder.finish_list(row_count, &mut self.lists, offset)
            });
            self.entries.extend(list.map(|list| TermEntry { ordinal, list }));
        }
        let partition = Partition {
            row_count,
            dictionary_offset: self.lists.len() as u64,
            lists_length: (self.lists.len() - lists_start) as u32,
            ..Partition::zeroed()
        };
        InvertedPiece { partition, entries: first_entry..self.entries.len() }
    }
}

#[derive(Clone, Copy, Zeroable)]
#[repr(C, packed(4))]
struct TermSlot {
    hash: u64,
    /// The term's index plus 1, or 0 in an empty slot.
    number: u32,
}

/// The distinct terms in order of insertion, and a linear-probing table of them.
#[derive(Default)]
pub(super) struct TermTable {
    pub terms: Vec<Term>,
    bytes: Vec<u8>,
    slots: Vec<TermSlot>,
}

impl TermTable {
    pub fn get_bytes(&self, term: &Term) -> &[u8] {
        &self.bytes[term.bytes.start as usize..term.bytes.end as usize]
    }

    #[inline]
    fn prefetch_slot(&self, hash: u64) {
        prefetch(self.slots.as_ptr().wrapping_add(get_home_slot(hash, self.slots.len())));
    }

    fn has_capacity(&self, additional_count: usize) -> bool {
        (self.terms.len() + additional_count) * 2 <= self.slots.len()
    }

    fn reserve(&mut self, additional_count: usize) {
        while !self.has_capacity(additional_count) {
            self.grow();
        }
    }

    #[inline]
    fn find_or_insert<'a>(&mut self, hash: u64, get_bytes: impl FnOnce() -> &'a [u8]) -> u32 {
        self.reserve(1);
        let index = find_slot(&self.slots, hash);
        if self.slots[index].number == 0 {
            let start = self.bytes.len() as u32;
            self.bytes.extend_from_slice(get_bytes());
            self.terms.push(Term { hash, bytes: start..self.bytes.len() as u32 });
            self.slots[index] = TermSlot { hash, number: self.terms.len() as u32 };
        }
        self.slots[index].number - 1
    }

    /// Slots are almost sorted by hash, so the copy is sequential.
    #[cold]
    fn grow(&mut self) {
        let mut slots = bytemuck::zeroed_vec((self.slots.len() * 4).max(1 << 10));
        for &slot in self.slots.iter().filter(|slot| slot.number != 0) {
            let index = find_slot(&slots, slot.hash);
            slots[index] = slot;
        }
        self.slots = slots;
    }
}

/// Returns the index of the slot of `hash`, or of the empty one for it. The slot count is a power of two.
#[inline]
fn find_slot(slots: &[TermSlot], hash: u64) -> usize {
    let mut index = get_home_slot(hash, slots.len());
    while ({ slots[index].hash } != hash) & (slots[index].number != 0) {
        index = (index + 1) & (slots.len() - 1);
    }
    index
}
