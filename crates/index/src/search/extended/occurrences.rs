//! Reads where patterns occur in one source. Rows count from the start of the scope.

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_blockfile::Corruption;
use raftsearch_textquery::{TermMatcher, TermPattern, TermSignature};

use crate::bitmap::{get_bit, iterate_bits};
use crate::hashing::hash_term;
use crate::memtable::get_posting_key;
use crate::search::scope::{Scope, Scopes, TenantRows};
use crate::segment::Segment;
use crate::segment::format::Partition;
use crate::segment::list::PostingList;

/// `(row, frequency)` pairs in ascending order of row.
pub(super) type Frequencies = Vec<(u32, u32)>;

/// Packs a row and a position so that consecutive positions are consecutive numbers.
pub(super) fn pack_position(row: u32, position: u32) -> u64 {
    u64::from(row) << 32 | u64::from(position)
}

/// Returns the row and the position.
pub(super) fn unpack_position(packed: u64) -> (u32, u32) {
    ((packed >> 32) as u32, packed as u32)
}

/// The terms of one source that each pattern stands for.
pub(super) struct Expansions<'a> {
    scopes: &'a Scopes<'a>,
    scope: &'a Scope<'a>,
    analyzer: Analyzer,
    /// For each pattern, distinct term hashes.
    term_hashes: Vec<Vec<u64>>,
}

impl<'a> Expansions<'a> {
    pub fn find(
        scopes: &'a Scopes<'a>,
        scope: &'a Scope<'a>,
        patterns: &[TermPattern],
        analyzer: Analyzer,
    ) -> Result<Self, Corruption> {
        let term_hashes = patterns.iter().map(|pattern| expand_pattern(scope, pattern, analyzer));
        Ok(Self { scopes, scope, analyzer, term_hashes: term_hashes.collect::<Result<_, _>>()? })
    }

    /// Returns the occurrences of `pattern` in each live row, over all fields.
    pub fn read_frequencies(&self, pattern: usize) -> Result<Frequencies, Corruption> {
        let live_mask = self.scopes.get_mask(self.scope, self.scope.live_mask);
        let is_live = |row: u32| live_mask.map_or((row as usize) < self.scope.rows.len(), |mask| get_bit(mask, row));
        let mut frequencies = Frequencies::new();
        match self.scope.tenant_rows {
            TenantRows::Segment(segment, first) => self.visit_lists(segment, first, pattern, |first_row, list| {
                frequencies.reserve(list.get_postings().len());
                for posting in list.get_postings().iter().filter(|posting| is_live(first_row + posting.get_row())) {
                    frequencies.push((first_row + posting.get_row(), list.read_frequency(posting)?));
                }
                Ok(())
            })?,
            TenantRows::Memtable(memtable, _) => {
                for &hash in &self.term_hashes[pattern] {
                    let postings = memtable.postings.iterate_chain(get_posting_key(self.scopes.tenant, hash));
                    frequencies.extend(
                        postings.map(|posting| (posting.row, posting.frequency)).filter(|&(row, _)| is_live(row)),
                    );
                }
            }
        }
        frequencies.sort_unstable_by_key(|&(row, _)| row);
        frequencies.dedup_by(|later, earlier| {
            if later.0 == earlier.0 {
                earlier.1 = earlier.1.saturating_add(later.1);
            }
            later.0 == earlier.0
        });
        Ok(frequencies)
    }

    /// Returns the ascending packed positions of each pattern that `is_needed`, in the rows of `mask`.
    pub fn read_positions(&self, is_needed: &[bool], mask: &[u64]) -> Result<Vec<Vec<u64>>, Corruption> {
        let mut positions = vec![Vec::new(); is_needed.len()];
        let patterns = (0..is_needed.len()).filter(|&pattern| is_needed[pattern]);
        match self.scope.tenant_rows {
            _ if mask.iter().all(|&word| word == 0) => {}
            TenantRows::Segment(segment, first) => {
                for pattern in patterns {
                    self.visit_lists(segment, first, pattern, |first_row, list| {
                        list.visit_positions(|posting, _, encoded| {
                            let row = first_row + posting.get_row();
                            if get_bit(mask, row) {
                                positions[pattern]
                                    .extend(encoded.decode().map(|position| pack_position(row, position)));
                            }
                        })
                    })?;
                    positions[pattern].sort_unstable();
                }
            }
            // A memtable stores no positions, so the few rows in question are analyzed again.
            TenantRows::Memtable(memtable, _) => {
                let hashes =
                    patterns.flat_map(|pattern| self.term_hashes[pattern].iter().map(move |&hash| (hash, pattern)));
                let mut hashes: Vec<_> = hashes.collect();
                hashes.sort_unstable();
                let mut scratch = Scratch::default();
                for row in iterate_bits(mask) {
                    let stored = memtable.get_row(row);
                    stored.layout.clone().analyze(self.analyzer, &stored.text, &mut scratch, |term, position| {
                        let hash = hash_term(term);
                        let later = &hashes[hashes.partition_point(|&(other, _)| other < hash)..];
                        for &(_, pattern) in later.iter().take_while(|&&(other, _)| other == hash) {
                            positions[pattern].push(pack_position(row, position));
                        }
                    });
                }
            }
        }
        Ok(positions)
    }

    /// Calls `visit(row of the partition, list)` for each of the pattern's terms in each of the tenant's partitions.
    fn visit_lists(
        &self,
        segment: &Segment,
        first: &Partition,
        pattern: usize,
        mut visit: impl FnMut(u32, PostingList<'_>) -> Result<(), Corruption>,
    ) -> Result<(), Corruption> {
        for partition in segment.iterate_partitions(first) {
            let partition = partition?;
            for &hash in &self.term_hashes[pattern] {
                if let Some(entry) = segment.find_term(partition, hash)? {
                    visit(partition.first_row - self.scope.rows.start, segment.read_list(partition, entry)?)?;
                }
            }
        }
        Ok(())
    }
}

fn expand_pattern(scope: &Scope<'_>, pattern: &TermPattern, analyzer: Analyzer) -> Result<Vec<u64>, Corruption> {
    let mut hashes = vec![hash_term(&pattern.term)];
    if !pattern.is_expanded() {
        return Ok(hashes);
    }
    let mut matcher = TermMatcher::new(pattern);
    match scope.tenant_rows {
        TenantRows::Segment(segment, first) => {
            let vocabulary = &segment.vocabulary;
            if let Some(prefix) = &pattern.prefix {
                for ordinal in list_ordinals(segment, first, prefix)? {
                    hashes.push(vocabulary.read_hash(ordinal)?);
                }
            }
            if let Some(prefix) = pattern.get_fuzzy_prefix() {
                let (signatures, signature) = (vocabulary.load_signatures()?, TermSignature::new(&pattern.term));
                let mut ordinals = list_ordinals(segment, first, prefix)?;
                retain_without_branches(&mut ordinals, |ordinal| {
                    signatures[ordinal as usize].may_be_near(signature, pattern.max_edits)
                });
                for ordinal in ordinals {
                    let term = vocabulary.read_term(ordinal)?;
                    hashes.extend(matcher.matches(term).then(|| hash_term(term)));
                }
            }
        }
        TenantRows::Memtable(memtable, tenant) => {
            for prefix in pattern.prefix.as_deref().into_iter().chain(pattern.get_fuzzy_prefix()) {
                let visit_term = |term: &str| hashes.extend(matcher.matches(term).then(|| hash_term(term)));
                memtable.vocabulary.visit_prefix(memtable, tenant, scope.rows.end, analyzer, prefix, visit_term);
            }
        }
    }
    hashes.sort_unstable();
    hashes.dedup();
    Ok(hashes)
}

/// Returns the ordinals of the tenant's terms that start with `prefix`, and possibly of those of other tenants.
fn list_ordinals(segment: &Segment, first: &Partition, prefix: &str) -> Result<Vec<u32>, Corruption> {
    let range = segment.vocabulary.find_prefix(prefix)?;
    // The vocabulary has the terms of all tenants. Scanning a bucket of the tenant's own dictionary costs about as much
    // as examining one of them.
    if first.row_count < first.remaining_row_count || first.bucket_count as usize >= range.len() {
        return Ok(range.collect());
    }
    let mut entries = Vec::new();
    segment.get_dictionary(first).read_entries(&mut entries)?;
    let mut ordinals = entries.iter().map(|entry| entry.ordinal).collect();
    retain_without_branches(&mut ordinals, |ordinal| ordinal.wrapping_sub(range.start) < range.len() as u32);
    Ok(ordinals)
}

/// Like `Vec::retain`, for a condition that a branch predictor cannot learn.
#[inline]
fn retain_without_branches(ordinals: &mut Vec<u32>, is_kept: impl Fn(u32) -> bool) {
    let mut length = 0;
    for index in 0..ordinals.len() {
        let ordinal = ordinals[index];
        ordinals[length] = ordinal;
        length += usize::from(is_kept(ordinal));
    }
    ordinals.truncate(length);
}
