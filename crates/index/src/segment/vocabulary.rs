//! The sorted terms of all of a segment's partitions. A term's index is its ordinal.

use std::io::{self, Write};

use raftsearch_blockfile::{BlockFile, BlockFileWriter, Corruption, Section};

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
}

impl Vocabulary {
    pub(super) fn open(file: &BlockFile) -> Result<Self, Corruption> {
        Ok(Self {
            hashes: file.get_section(section::TERM_HASHES)?,
            offsets: file.get_section(section::TERM_OFFSETS)?,
            terms: file.get_section(section::TERMS)?,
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

    /// Calls `visit` in ascending order for each term that starts with `prefix`.
    pub fn visit_prefix(&self, prefix: &str, mut visit: impl FnMut(&str)) -> Result<(), Corruption> {
        let prefix = prefix.as_bytes();
        let mut blocks = 0..self.get_term_count().div_ceil(TERMS_PER_OFFSET);
        while blocks.len() > 1 {
            let middle = blocks.start.midpoint(blocks.end);
            let first_term = self.iterate_terms((middle * TERMS_PER_OFFSET) as u32).next().transpose()?;
            blocks =
                if first_term.is_some_and(|term| term <= prefix) { middle..blocks.end } else { blocks.start..middle };
        }
        for term in self.iterate_terms((blocks.start * TERMS_PER_OFFSET) as u32) {
            match term? {
                term if term.starts_with(prefix) => {
                    visit(str::from_utf8(term).map_err(|error| self.terms.create_error(error))?)
                }
                term if term > prefix => break,
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the terms from `first_ordinal` on, in ascending order.
    pub fn iterate_terms(&self, first_ordinal: u32) -> impl Iterator<Item = Result<&[u8], Corruption>> {
        let first_ordinal = first_ordinal as usize;
        let skipped_count = first_ordinal % TERMS_PER_OFFSET;
        let mut block: &[u8] = &[];
        let take_term = move |ordinal: usize| {
            if ordinal.is_multiple_of(TERMS_PER_OFFSET) {
                let [start, end] =
                    self.offsets.read_value::<[u64; 2]>(ordinal / TERMS_PER_OFFSET * size_of::<u64>())?;
                block = self.terms.read(start as usize, end.wrapping_sub(start) as usize)?;
            }
            let term = block.split_off_first().and_then(|&length| block.split_off(..usize::from(length)));
            term.ok_or_else(|| self.terms.create_error(format_args!("term {ordinal} is truncated")))
        };
        let terms = (first_ordinal - skipped_count..self.get_term_count()).map(take_term).enumerate();
        terms.filter(move |(index, term)| *index >= skipped_count || term.is_err()).map(|(_, term)| term)
    }
}
