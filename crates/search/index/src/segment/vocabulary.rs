//! The sorted terms of all of a segment's partitions. A term's index is its ordinal.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::OnceLock;

use raftsearch_blockfile::{BlockFile, BlockFileWriter, Corruption, Section};
use raftsearch_columns::find_partition_point;
use raftsearch_textquery::TermSignature;

use super::format::section;

const TERMS_PER_OFFSET: usize = 16;
const TERMS_PER_CHUNK: u32 = 1024;

/// Writes the sorted `(term, hash)` pairs. A term has at most 255 bytes.
pub(crate) fn write_vocabulary(writer: &mut BlockFileWriter, terms: &[(&[u8], u64)]) -> io::Result<()> {
    let mut offsets = Vec::with_capacity(terms.len() / TERMS_PER_OFFSET + 2);
    let mut block = Vec::new();
    writer.begin_section(section::TERMS)?;
    for terms in terms.chunks(TERMS_PER_OFFSET) {
        offsets.push(writer.get_section_length());
        block.clear();
        for (term, _) in terms {
            block.push(term.len() as u8);
            block.extend_from_slice(term);
        }
        writer.write_all(&block)?;
    }
    offsets.push(writer.get_section_length());
    writer.write_section(section::TERM_OFFSETS, &offsets)?;
    writer.write_section(section::TERM_HASHES, &terms.iter().map(|&(_, hash)| hash).collect::<Vec<_>>())
}

/// Reads a segment's terms.
#[repr(C)]
pub(crate) struct Vocabulary {
    hashes: Section,
    offsets: Section,
    terms: Section,
    expansion_index: OnceLock<Result<Box<ExpansionIndex>, Corruption>>,
}

/// What only prefix and fuzzy searches need. It is computed at the segment's first such search.
struct ExpansionIndex {
    /// The [`compute_head`] of the first term of each block.
    block_heads: Box<[u64]>,
    /// The signatures of each [`TERMS_PER_CHUNK`] terms, computed at the chunk's first fuzzy search.
    signature_chunks: Box<[SignatureChunk]>,
}

type SignatureChunk = OnceLock<Result<Box<[TermSignature]>, Corruption>>;

/// Returns the first 8 bytes of `term`, filled up with `padding`, as a number that keeps the order of terms.
fn compute_head(term: &[u8], padding: u8) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| term.get(index).copied().unwrap_or(padding)))
}

impl Vocabulary {
    pub(super) fn open(file: &BlockFile) -> Result<Self, Corruption> {
        Ok(Self {
            hashes: file.get_section(section::TERM_HASHES)?,
            offsets: file.get_section(section::TERM_OFFSETS)?,
            terms: file.get_section(section::TERMS)?,
            expansion_index: OnceLock::new(),
        })
    }

    pub fn get_term_count(&self) -> usize {
        self.hashes.len() / size_of::<u64>()
    }

    #[inline]
    pub fn prefetch_hash(&self, ordinal: u32) {
        self.hashes.prefetch(ordinal as usize * size_of::<u64>());
    }

    #[inline]
    pub fn read_hash(&self, ordinal: u32) -> Result<u64, Corruption> {
        self.hashes.read_element(ordinal as usize)
    }

    /// Returns the hashes of all terms, by ordinal.
    pub fn read_hashes(&self) -> Result<&[u64], Corruption> {
        self.hashes.read_slice(0, self.get_term_count())
    }

    /// Returns the ordinals of the terms that start with `prefix`.
    pub fn find_prefix(&self, prefix: &str) -> Result<Range<u32>, Corruption> {
        let heads = &self.load_expansion_index()?.block_heads;
        let find_first = |padding: u8, is_before: &dyn Fn(&str) -> bool| {
            let head = compute_head(prefix.as_bytes(), padding);
            let first_block = heads.partition_point(|&other| other < head);
            let end_block = first_block + heads[first_block..].iter().take_while(|&&other| other == head).count();
            let [start, end] = [first_block.saturating_sub(1), end_block]
                .map(|block| self.get_term_count().min(block * TERMS_PER_OFFSET) as u32);
            find_partition_point(start..end, |ordinal| self.read_term(ordinal).map(is_before))
        };
        let start = find_first(0, &|term| term < prefix)?;
        Ok(start..start.max(find_first(u8::MAX, &|term| term < prefix || term.starts_with(prefix))?))
    }

    pub fn read_term(&self, ordinal: u32) -> Result<&str, Corruption> {
        let mut block = self.read_block(ordinal as usize / TERMS_PER_OFFSET)?;
        let term = (0..=ordinal as usize % TERMS_PER_OFFSET).try_fold(&[][..], |_, _| take_term(&mut block));
        let term = term.and_then(|term| str::from_utf8(term).ok());
        term.ok_or_else(|| self.terms.create_error(format_args!("term {ordinal} is malformed")))
    }

    /// Returns the signature of a term of the vocabulary.
    pub fn read_signature(&self, ordinal: u32) -> Result<TermSignature, Corruption> {
        Ok(self.load_signatures(ordinal / TERMS_PER_CHUNK)?[(ordinal % TERMS_PER_CHUNK) as usize])
    }

    /// Calls `visit(first ordinal, signatures)` for consecutive parts of `ordinals`, which are terms of the vocabulary.
    pub fn visit_signatures(
        &self,
        mut ordinals: Range<u32>,
        mut visit: impl FnMut(u32, &[TermSignature]),
    ) -> Result<(), Corruption> {
        while !ordinals.is_empty() {
            let chunk = self.load_signatures(ordinals.start / TERMS_PER_CHUNK)?;
            let signatures = &chunk[(ordinals.start % TERMS_PER_CHUNK) as usize..];
            visit(ordinals.start, &signatures[..signatures.len().min(ordinals.len())]);
            ordinals.start += signatures.len() as u32;
        }
        Ok(())
    }

    fn load_signatures(&self, chunk: u32) -> Result<&[TermSignature], Corruption> {
        let compute_signature = |term: &[u8]| TermSignature::new(&String::from_utf8_lossy(term));
        let signatures = super::load_once(&self.load_expansion_index()?.signature_chunks[chunk as usize], || {
            let terms = self.iterate_terms(chunk * TERMS_PER_CHUNK).take(TERMS_PER_CHUNK as usize);
            terms.map(|term| term.map(compute_signature)).collect()
        });
        Ok(signatures?)
    }

    fn load_expansion_index(&self) -> Result<&ExpansionIndex, Corruption> {
        let index = super::load_once(&self.expansion_index, || {
            let ordinals = 0..self.get_term_count() as u32;
            let read_head = |ordinal| self.read_term(ordinal).map(|term| compute_head(term.as_bytes(), 0));
            Ok(Box::new(ExpansionIndex {
                block_heads: ordinals.clone().step_by(TERMS_PER_OFFSET).map(read_head).collect::<Result<_, _>>()?,
                signature_chunks: ordinals.step_by(TERMS_PER_CHUNK as usize).map(|_| OnceLock::new()).collect(),
            }))
        });
        Ok(index?)
    }

    #[inline]
    fn read_block(&self, block_index: usize) -> Result<&[u8], Corruption> {
        let [start, end] = self.offsets.read_value::<[u64; 2]>(block_index * size_of::<u64>())?;
        self.terms.read(start as usize, end.wrapping_sub(start) as usize)
    }

    /// Returns the terms from `first_ordinal` on, in ascending order.
    pub fn iterate_terms(&self, first_ordinal: u32) -> impl Iterator<Item = Result<&[u8], Corruption>> {
        let first_ordinal = first_ordinal as usize;
        let skipped_count = first_ordinal % TERMS_PER_OFFSET;
        let mut block: &[u8] = &[];
        let read_next = move |ordinal: usize| {
            if ordinal.is_multiple_of(TERMS_PER_OFFSET) {
                block = self.read_block(ordinal / TERMS_PER_OFFSET)?;
            }
            let term = take_term(&mut block);
            term.ok_or_else(|| self.terms.create_error(format_args!("term {ordinal} is truncated")))
        };
        let terms = (first_ordinal - skipped_count..self.get_term_count()).map(read_next).enumerate();
        terms.filter(move |(index, term)| *index >= skipped_count || term.is_err()).map(|(_, term)| term)
    }
}

#[inline]
fn take_term<'a>(block: &mut &'a [u8]) -> Option<&'a [u8]> {
    block.split_off_first().and_then(|&length| block.split_off(..usize::from(length)))
}
