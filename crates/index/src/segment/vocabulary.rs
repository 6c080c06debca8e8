//! The sorted terms of all of a segment's partitions. A term's index is its ordinal.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::OnceLock;

use raftsearch_blockfile::{BlockFile, BlockFileWriter, Corruption, Section};
use raftsearch_columns::find_partition_point;
use raftsearch_textquery::TermSignature;

use super::format::section;

const TERMS_PER_OFFSET: usize = 16;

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
    signatures: OnceLock<Result<Box<[TermSignature]>, Corruption>>,
}

impl Vocabulary {
    pub(super) fn open(file: &BlockFile) -> Result<Self, Corruption> {
        Ok(Self {
            hashes: file.get_section(section::TERM_HASHES)?,
            offsets: file.get_section(section::TERM_OFFSETS)?,
            terms: file.get_section(section::TERMS)?,
            signatures: OnceLock::new(),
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
        let find_first = |is_before: &dyn Fn(&str) -> bool| {
            find_partition_point(0..self.get_term_count() as u32, |ordinal| self.read_term(ordinal).map(is_before))
        };
        Ok(find_first(&|term| term < prefix)?..find_first(&|term| term < prefix || term.starts_with(prefix))?)
    }

    pub fn read_term(&self, ordinal: u32) -> Result<&str, Corruption> {
        let mut block = self.read_block(ordinal as usize / TERMS_PER_OFFSET)?;
        let term = (0..=ordinal as usize % TERMS_PER_OFFSET).try_fold(&[][..], |_, _| take_term(&mut block));
        let term = term.and_then(|term| str::from_utf8(term).ok());
        term.ok_or_else(|| self.terms.create_error(format_args!("term {ordinal} is malformed")))
    }

    /// Returns the signature of each term. They are computed at the segment's first fuzzy search.
    pub fn load_signatures(&self) -> Result<&[TermSignature], Corruption> {
        let compute_signature = |term: &[u8]| TermSignature::new(&String::from_utf8_lossy(term));
        let signatures =
            self.signatures.get_or_init(|| self.iterate_terms(0).map(|term| term.map(compute_signature)).collect());
        signatures.as_deref().map_err(Clone::clone)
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
