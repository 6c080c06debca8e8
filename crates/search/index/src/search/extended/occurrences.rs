//! Reads where patterns occur in one source. Rows count from the start of the scope.

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;

use super::expansion::{Expander, Expansion};
use crate::bitmap::{get_bit, iterate_bits};
use crate::hashing::hash_term;
use crate::memtable::get_posting_key;
use crate::search::scope::{Scope, Scopes, TenantRows};

/// Summing frequencies in an array of all rows is faster than sorting once this share of the rows has a posting.
const DENSE_SUM_DIVISOR: usize = 16;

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

/// Reads the postings of each pattern in one source.
pub(super) struct Occurrences<'a> {
    scopes: &'a Scopes<'a>,
    scope: &'a Scope<'a>,
    analyzer: Analyzer,
    expansions: Vec<Expansion<'a>>,
}

impl<'a> Occurrences<'a> {
    pub fn find(scopes: &'a Scopes<'a>, scope: &'a Scope<'a>, expander: &mut Expander<'_>) -> Result<Self, Corruption> {
        Ok(Self { scopes, scope, analyzer: expander.analyzer, expansions: expander.expand_patterns(scope)? })
    }

    /// Returns the occurrences of `pattern` in each live row, over all fields.
    pub fn read_frequencies(&self, pattern: usize) -> Result<Frequencies, Corruption> {
        let live_mask = self.scopes.get_mask(self.scope, self.scope.live_mask);
        let row_count = self.scope.rows.len();
        let is_live = |row: u32| (row as usize) < row_count && live_mask.is_none_or(|mask| get_bit(mask, row));
        let mut frequencies = Frequencies::new();
        match &self.expansions[pattern] {
            Expansion::Segment(segment, partition, entries) => {
                for &entry in entries {
                    let list = segment.read_list(partition, entry)?;
                    if should_stop(50 + 5 * list.count_postings()) {
                        break;
                    }
                    frequencies.reserve(list.count_postings());
                    list.visit_postings(|row, posting| {
                        if is_live(row) {
                            frequencies.push((row, list.read_frequency(row, posting)?));
                        }
                        Ok(())
                    })?;
                }
            }
            Expansion::Memtable(memtable, hashes) => {
                for &hash in hashes.iter().take_while(|_| !should_stop(200)) {
                    let postings = memtable.postings.iterate_chain(get_posting_key(self.scopes.tenant, hash));
                    frequencies.extend(
                        postings.map(|posting| (posting.row, posting.frequency)).filter(|&(row, _)| is_live(row)),
                    );
                }
            }
        }
        if !frequencies.is_sorted_by(|earlier, later| earlier.0 < later.0) {
            sum_by_row(&mut frequencies, row_count);
        }
        Ok(frequencies)
    }

    /// Returns the ascending packed positions of each pattern that `is_needed`, in the rows of `mask`.
    pub fn read_positions(&self, is_needed: &[bool], mask: &[u64]) -> Result<Vec<Vec<u64>>, Corruption> {
        let mut positions = vec![Vec::new(); is_needed.len()];
        if mask.iter().all(|&word| word == 0) {
            return Ok(positions);
        }
        let mut memtable_hashes = Vec::new();
        for (pattern, expansion) in self.expansions.iter().enumerate().filter(|&(pattern, _)| is_needed[pattern]) {
            match expansion {
                Expansion::Segment(segment, partition, entries) => {
                    for &entry in entries {
                        let (list, earlier_count) = (segment.read_list(partition, entry)?, positions[pattern].len());
                        list.visit_positions(
                            |row| get_bit(mask, row),
                            |row, _, encoded| {
                                positions[pattern]
                                    .extend(encoded.decode().map(|position| pack_position(row, position)));
                            },
                        )?;
                        if should_stop(10 * (list.count_postings() + positions[pattern].len() - earlier_count)) {
                            return Ok(vec![Vec::new(); is_needed.len()]);
                        }
                    }
                    positions[pattern].sort_unstable();
                }
                Expansion::Memtable(_, hashes) => memtable_hashes.extend(hashes.iter().map(|&hash| (hash, pattern))),
            }
        }
        // A memtable stores no positions, so the few rows in question are analyzed again.
        if let TenantRows::Memtable(memtable, _) = self.scope.tenant_rows {
            memtable_hashes.sort_unstable();
            let mut scratch = Scratch::default();
            for row in iterate_bits(mask).take_while(|_| !should_stop(1000)) {
                let stored = memtable.get_row(row);
                stored.layout.clone().analyze(
                    self.analyzer,
                    &stored.text,
                    &stored.metadata,
                    &mut scratch,
                    |term, position| {
                        let hash = hash_term(term);
                        let later = &memtable_hashes[memtable_hashes.partition_point(|&(other, _)| other < hash)..];
                        for &(_, pattern) in later.iter().take_while(|&&(other, _)| other == hash) {
                            positions[pattern].push(pack_position(row, position));
                        }
                    },
                );
            }
        }
        Ok(positions)
    }
}

/// Sorts `frequencies`, whose rows are below `row_count`, and sums those of equal rows.
pub(super) fn sum_by_row(frequencies: &mut Frequencies, row_count: usize) {
    if frequencies.len() * DENSE_SUM_DIVISOR < row_count {
        frequencies.sort_unstable_by_key(|&(row, _)| row);
        frequencies.dedup_by(|later, earlier| {
            if later.0 == earlier.0 {
                earlier.1 = earlier.1.saturating_add(later.1);
            }
            later.0 == earlier.0
        });
        return;
    }
    let (mut sums, mut mask) = (vec![0u32; row_count], vec![0u64; row_count.div_ceil(64)]);
    for (row, frequency) in frequencies.drain(..) {
        sums[row as usize] = sums[row as usize].saturating_add(frequency);
        mask[row as usize / 64] |= 1 << (row % 64);
    }
    frequencies.extend(iterate_bits(&mask).map(|row| (row, sums[row as usize])));
}
