//! Decides which rows of one source satisfy a text query. Bit `i` of each mask is row `i` of the scope.

use raftsearch_blockfile::Corruption;
use raftsearch_model::PLAIN_TEXT_FIELD;
use raftsearch_textquery::{Clause, Role, TextQuery};

use super::expansion::Expander;
use super::occurrences::{Frequencies, Occurrences, unpack_position};
use crate::bitmap::iterate_bits;
use crate::search::scope::{Scope, Scopes};
use crate::text::TextLayout;

pub(super) struct ScopeMatches {
    /// The rows that may be hits of either ranking.
    pub eligible_mask: Vec<u64>,
    /// The matches, which are eligible.
    pub mask: Vec<u64>,
    /// For each pattern, its frequencies in the live rows, whether they match or not. Only those of the patterns that
    /// restrict fields are weighted, until [`ScopeMatches::weigh_frequencies`].
    pub frequencies: Vec<Frequencies>,
}

impl ScopeMatches {
    /// Starts with the rows of `mask`.
    pub fn new(mask: Vec<u64>) -> Self {
        Self { eligible_mask: mask.clone(), mask, frequencies: Vec::new() }
    }

    pub fn exclude_row(&mut self, row: u32) {
        for word in
            [&mut self.eligible_mask, &mut self.mask].into_iter().filter_map(|mask| mask.get_mut(row as usize / 64))
        {
            *word &= !(1 << (row % 64));
        }
    }

    /// Keeps the rows that satisfy the clauses of `text`.
    pub fn apply_text(
        &mut self,
        scopes: &Scopes<'_>,
        scope: &Scope<'_>,
        text: &TextQuery,
        expander: &mut Expander<'_>,
    ) -> Result<(), Corruption> {
        let occurrences = Occurrences::find(scopes, scope, expander)?;
        let frequencies = (0..text.patterns.len()).map(|pattern| occurrences.read_frequencies(pattern));
        self.frequencies = frequencies.collect::<Result<_, _>>()?;
        let positions = self.resolve_positions(&occurrences, scope, text)?;

        let mut optional_mask = vec![0; self.mask.len()];
        for clause in &text.clauses {
            let clause_mask = match clause.words[..] {
                [(pattern, _)] => self.create_pattern_mask(pattern),
                _ => self.create_mask(clause.find_starts(&positions).map(|start| unpack_position(start).0)),
            };
            match clause.role {
                Role::Optional => combine_masks(&mut optional_mask, &clause_mask, |any, rows| any | rows),
                Role::Required => combine_masks(&mut self.mask, &clause_mask, |all, rows| all & rows),
                Role::Mandatory => combine_masks(&mut self.eligible_mask, &clause_mask, |all, rows| all & rows),
                Role::Excluded => combine_masks(&mut self.eligible_mask, &clause_mask, |all, rows| all & !rows),
            }
        }
        if text.has_role(Role::Optional) && !text.has_role(Role::Required) && !text.has_role(Role::Mandatory) {
            combine_masks(&mut self.mask, &optional_mask, |all, rows| all & rows);
        }
        combine_masks(&mut self.mask, &self.eligible_mask, |all, rows| all & rows);
        Ok(())
    }

    /// Returns the positions that phrases need, and weights the frequencies of the patterns that restrict fields.
    fn resolve_positions(
        &mut self,
        occurrences: &Occurrences<'_>,
        scope: &Scope<'_>,
        text: &TextQuery,
    ) -> Result<Vec<Vec<u64>>, Corruption> {
        let field_patterns: Vec<_> =
            (0..text.patterns.len()).filter(|&pattern| text.restricts_fields(&text.patterns[pattern])).collect();
        let mut is_needed = vec![false; text.patterns.len()];
        let mut needed_rows = vec![0; self.mask.len()];
        for &pattern in &field_patterns {
            is_needed[pattern] = true;
            combine_masks(&mut needed_rows, &self.create_pattern_mask(pattern), |any, rows| any | rows);
        }
        for phrase in text.clauses.iter().filter(|clause| clause.words.len() > 1) {
            phrase.words.iter().for_each(|&(pattern, _)| is_needed[pattern] = true);
            combine_masks(&mut needed_rows, &self.find_phrase_candidates(phrase), |any, rows| any | rows);
        }
        let mut positions = occurrences.read_positions(&is_needed, &needed_rows)?;
        if !field_patterns.is_empty() {
            self.weigh_frequencies(scope, text, &field_patterns, &needed_rows, &mut positions)?;
        }
        Ok(positions)
    }

    /// Replaces the frequencies of `patterns` with weighted ones, from their `positions` in `rows`. Removes the positions
    /// that are no matches.
    pub fn weigh_frequencies(
        &mut self,
        scope: &Scope<'_>,
        text: &TextQuery,
        patterns: &[usize],
        rows: &[u64],
        positions: &mut [Vec<u64>],
    ) -> Result<(), Corruption> {
        let read_layout = |row: u32| Ok((row, scope.snapshot.read_layout(scope.rows.start + row)?));
        let layouts: Vec<_> = iterate_bits(rows).map(read_layout).collect::<Result<_, Corruption>>()?;
        for &pattern in patterns {
            let frequencies = &mut self.frequencies[pattern];
            frequencies.clear();
            let mut layouts = layouts.as_slice();
            positions[pattern].retain(|&packed| {
                let (row, position) = unpack_position(packed);
                layouts = &layouts[layouts.partition_point(|(other, _)| *other < row)..];
                let weight = text.get_occurrence_weight(&text.patterns[pattern], find_field(&layouts[0].1, position));
                match frequencies.last_mut() {
                    _ if weight == 0 => {}
                    Some((last_row, frequency)) if *last_row == row => *frequency = frequency.saturating_add(weight),
                    _ => frequencies.push((row, weight)),
                }
                weight > 0
            });
        }
        Ok(())
    }

    /// Returns the eligible rows that have every word of `phrase`.
    fn find_phrase_candidates(&self, phrase: &Clause) -> Vec<u64> {
        let mut candidates = self.eligible_mask.clone();
        for &(pattern, _) in &phrase.words {
            combine_masks(&mut candidates, &self.create_pattern_mask(pattern), |all, rows| all & rows);
        }
        candidates
    }

    fn create_pattern_mask(&self, pattern: usize) -> Vec<u64> {
        self.create_mask(self.frequencies[pattern].iter().map(|&(row, _)| row))
    }

    pub fn create_mask(&self, rows: impl Iterator<Item = u32>) -> Vec<u64> {
        let mut mask = vec![0; self.mask.len()];
        rows.for_each(|row| mask[row as usize / 64] |= 1 << (row % 64));
        mask
    }
}

pub(super) fn combine_masks(target: &mut [u64], other: &[u64], combine: impl Fn(u64, u64) -> u64) {
    target.iter_mut().zip(other).for_each(|(word, &other)| *word = combine(*word, other));
}

/// Returns the name of the field that holds `position`.
fn find_field(layout: &TextLayout, position: u32) -> &str {
    let TextLayout::Fields(fields) = layout else { return PLAIN_TEXT_FIELD };
    fields.iter().rfind(|field| field.first_position <= position).map_or(PLAIN_TEXT_FIELD, |field| &field.name)
}
