//! Decides which rows of one source satisfy the clauses of a text query. Bit `i` of each mask is row `i` of the scope.

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use raftsearch_textquery::{Clause, Role};

use super::absent_fields::is_field_absent;
use super::occurrences::{sum_by_row, unpack_position};
use super::patterns::PatternReader;
use super::run_ends::remove_skipping_starts;
use super::weighting::RowLayouts;
use crate::bitmap::{clear_trailing_bits, set_bits};
use crate::search::lists::{TermList, TermLists};
use crate::search::scope::Scope;

/// Evaluates a text query in one scope.
pub(super) struct ClauseMatcher<'m, 'a> {
    pub scope: &'a Scope<'a>,
    /// The rows whose frequencies are derived.
    pub live_mask: Option<&'m [u64]>,
    pub patterns: &'m mut PatternReader<'a>,
    pub lists: &'m TermLists<'a>,
    /// The scope's part of `lists`, sorted by term.
    pub scope_lists: &'m [&'m TermList<'a>],
}

impl ClauseMatcher<'_, '_> {
    /// Removes the rows that may be in neither ranking from `eligible_mask`, and returns the matches among the rest.
    /// Also fills the scope's part of [`PatternReader::derived`].
    pub fn find_matches(&mut self, eligible_mask: &mut [u64]) -> Result<Vec<u64>, Corruption> {
        let text = self.patterns.text;
        for pattern in (0..text.patterns.len()).filter(|&pattern| text.patterns[pattern].is_expanded()) {
            let frequencies = self.patterns.load_occurrences(self.scope)?.read_frequencies(pattern)?;
            self.patterns.derived[self.scope.index as usize].insert(pattern, frequencies);
        }
        let positions = self.resolve_positions(eligible_mask)?;
        self.resolve_synonyms()?;

        let needs_optional_clause =
            text.has_role(Role::Optional) && !text.has_role(Role::Required) && !text.has_role(Role::Mandatory);
        let mut mask = vec![if needs_optional_clause { 0 } else { u64::MAX }; eligible_mask.len()];
        for clause in text.clauses.iter().take_while(|_| !should_stop(50)) {
            let (target, inversion) = match clause.role {
                Role::Optional => {
                    if needs_optional_clause {
                        self.mark_clause(clause, &positions, &mut mask)?;
                    }
                    continue;
                }
                Role::Scored => continue,
                Role::Required => (&mut *mask, 0),
                Role::Mandatory => (&mut *eligible_mask, 0),
                Role::Excluded => (&mut *eligible_mask, u64::MAX),
            };
            let mut clause_mask = vec![0; target.len()];
            self.mark_clause(clause, &positions, &mut clause_mask)?;
            combine_masks(target, &clause_mask, |all, rows| all & (rows ^ inversion));
        }
        combine_masks(&mut mask, eligible_mask, |all, rows| all & rows);
        Ok(mask)
    }

    /// Returns the positions that phrases need, and derives the frequencies of the patterns that restrict fields.
    fn resolve_positions(&mut self, eligible_mask: &[u64]) -> Result<Vec<Vec<u64>>, Corruption> {
        let text = self.patterns.text;
        let (mut field_patterns, mut absent_patterns) = (Vec::new(), Vec::new());
        for (index, pattern) in text.patterns.iter().enumerate().filter(|(_, pattern)| text.restricts_fields(pattern)) {
            if is_field_absent(self.scope, pattern, |rows| self.mark_pattern(index, rows))? {
                self.patterns.derived[self.scope.index as usize].insert(index, Vec::new());
                absent_patterns.push(index);
            } else {
                field_patterns.push(index);
            }
        }
        let mut phrases =
            text.clauses.iter().filter(|clause| clause.words.len() > 1 && clause.role != Role::Scored).peekable();
        if field_patterns.is_empty() && phrases.peek().is_none() {
            return Ok(Vec::new());
        }
        let (mut is_needed, mut field_rows) = (vec![false; text.patterns.len()], vec![0; eligible_mask.len()]);
        for &pattern in &field_patterns {
            is_needed[pattern] = true;
            self.mark_pattern(pattern, &mut field_rows);
        }
        combine_masks(&mut field_rows, self.live_mask.unwrap_or_default(), |rows, live| rows & live);
        clear_trailing_bits(&mut field_rows, self.scope.rows.len() as u32);
        let mut needed_rows = field_rows.clone();
        for phrase in phrases {
            phrase.words.iter().for_each(|&(pattern, _)| is_needed[pattern] = true);
            combine_masks(&mut needed_rows, &self.find_phrase_candidates(phrase, eligible_mask), |any, rows| {
                any | rows
            });
        }
        if should_stop(0) || needed_rows.iter().all(|&word| word == 0) {
            return Ok(vec![Vec::new(); text.patterns.len()]);
        }
        absent_patterns.into_iter().for_each(|pattern| is_needed[pattern] = false);
        let mut positions = self.patterns.load_occurrences(self.scope)?.read_positions(&is_needed, &needed_rows)?;
        let layouts = RowLayouts::read(self.scope, &field_rows)?;
        for pattern in field_patterns.into_iter().take_while(|_| !should_stop(100)) {
            let frequencies = layouts.weigh_positions(text, pattern, &mut positions[pattern]);
            self.patterns.derived[self.scope.index as usize].insert(pattern, frequencies);
        }
        Ok(positions)
    }

    /// Derives the frequencies of the synonym groups in all live rows.
    fn resolve_synonyms(&mut self) -> Result<(), Corruption> {
        let (text, row_count) = (self.patterns.text, self.scope.rows.len());
        if text.synonyms.is_empty() {
            return Ok(());
        }
        let mut live_mask = self.live_mask.map_or_else(|| vec![u64::MAX; row_count.div_ceil(64)], <[u64]>::to_vec);
        clear_trailing_bits(&mut live_mask, row_count as u32);
        // Without field weights, the postings of single words suffice.
        let needs_positions = |phrase: &&Clause| phrase.words.len() > 1 || !text.field_weights.is_empty();
        let (mut is_needed, mut rows) = (vec![false; text.patterns.len()], vec![0; live_mask.len()]);
        for phrase in text.synonyms.iter().flat_map(|group| &group.phrases).filter(needs_positions) {
            phrase.words.iter().for_each(|&(pattern, _)| is_needed[pattern] = true);
            combine_masks(&mut rows, &self.find_phrase_candidates(phrase, &live_mask), |any, rows| any | rows);
            for &pattern in &phrase.alternatives {
                is_needed[pattern] = true;
                self.mark_pattern(pattern, &mut rows);
            }
        }
        combine_masks(&mut rows, &live_mask, |rows, live| rows & live);
        let positions = self.patterns.load_occurrences(self.scope)?.read_positions(&is_needed, &rows)?;
        let layouts = (!text.field_weights.is_empty()).then(|| RowLayouts::read(self.scope, &rows)).transpose()?;
        for group in text.synonyms.iter().take_while(|_| !should_stop(100)) {
            let mut starts = Vec::new();
            for phrase in group.phrases.iter().filter(needs_positions) {
                let phrase_starts = phrase.list_match_starts(&positions);
                starts.extend(remove_skipping_starts(self.patterns, self.scope, phrase, phrase_starts)?);
            }
            starts.sort_unstable();
            let mut frequencies = match &layouts {
                Some(layouts) if !should_stop(0) => layouts.weigh_positions(text, group.pattern, &mut starts),
                _ => starts.into_iter().map(|start| (unpack_position(start).0, 1)).collect(),
            };
            for word in group.phrases.iter().filter(|phrase| !needs_positions(phrase)).flat_map(|phrase| &phrase.words)
            {
                frequencies.extend(self.patterns.load_occurrences(self.scope)?.read_frequencies(word.0)?);
            }
            sum_by_row(&mut frequencies, row_count);
            self.patterns.derived[self.scope.index as usize].insert(group.pattern, frequencies);
        }
        Ok(())
    }

    /// Returns the rows of `eligible_mask` that have every word of `phrase`.
    fn find_phrase_candidates(&self, phrase: &Clause, eligible_mask: &[u64]) -> Vec<u64> {
        let mut candidates: Option<Vec<u64>> = None;
        for &(pattern, _) in phrase.words.iter().take_while(|_| !should_stop(50)) {
            let mut rows = vec![0; eligible_mask.len()];
            self.mark_pattern(pattern, &mut rows);
            combine_masks(&mut rows, candidates.as_deref().unwrap_or(eligible_mask), |rows, all| rows & all);
            candidates = Some(rows);
        }
        candidates.unwrap_or_default()
    }

    /// Sets the bits of the eligible rows that satisfy `clause`, and possibly those of rows that are not eligible.
    fn mark_clause(&self, clause: &Clause, positions: &[Vec<u64>], mask: &mut [u64]) -> Result<(), Corruption> {
        clause.alternatives.iter().for_each(|&pattern| self.mark_pattern(pattern, mask));
        match clause.words[..] {
            [(pattern, _)] => self.mark_pattern(pattern, mask),
            _ if should_stop(mask.len()) => {}
            _ => {
                let starts = clause.find_starts(positions).collect();
                let starts = remove_skipping_starts(self.patterns, self.scope, clause, starts)?;
                set_bits(mask, starts.into_iter().map(|start| unpack_position(start).0));
            }
        }
        Ok(())
    }

    /// Sets the bits of the live rows that have `pattern`, and possibly those of deleted rows.
    fn mark_pattern(&self, pattern: usize, mask: &mut [u64]) {
        let frequencies = self.patterns.derived[self.scope.index as usize].get(&pattern);
        if should_stop(mask.len() + frequencies.map_or(0, Vec::len)) {
            return;
        }
        if let Some(frequencies) = frequencies {
            return set_bits(mask, frequencies.iter().map(|&(row, _)| row));
        }
        let start = self.scope_lists.partition_point(|list| (list.term as usize) < pattern);
        for list in self.scope_lists[start..].iter().take_while(|list| list.term as usize == pattern) {
            self.lists.mark_rows(list, mask);
        }
    }
}

pub(super) fn combine_masks(target: &mut [u64], other: &[u64], combine: impl Fn(u64, u64) -> u64) {
    target.iter_mut().zip(other).for_each(|(word, &other)| *word = combine(*word, other));
}
