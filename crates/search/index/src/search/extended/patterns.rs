//! Presents each pattern of a text query to the scorer as one posting list.
//!
//! A pattern that is one term in all fields has a stored list. Any other is *derived*: its list is computed from the
//! lists and the positions of the terms that it stands for.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use raftsearch_textquery::TextQuery;

use super::expansion::Expander;
use super::occurrences::{Frequencies, Occurrences};
use super::visible_lengths::VisibleLengths;
use super::weighting::compute_weight_range;
use crate::bitmap::{create_mask, get_bit};
use crate::length_sum::LengthSum;
use crate::posting::{CHUNK_ROWS, Posting, get_length_class};
use crate::search::bm25::EXACT_MATCH_FREQUENCY;
use crate::search::bounds::WeightRange;
use crate::search::lists::{TermList, TermLists};
use crate::search::scope::{Scope, Scopes};

/// The postings between the prefetch of a row's length and its use.
const PREFETCH_DISTANCE: usize = 16;

/// Reads what the stored lists of a text query's exact terms lack.
pub(in crate::search) struct PatternReader<'a> {
    pub text: &'a TextQuery,
    pub weights: WeightRange,
    /// By scope and pattern, the frequencies of the derived patterns in the live rows. Only those of the patterns that
    /// restrict fields are weighted.
    pub(super) derived: Vec<BTreeMap<usize, Frequencies>>,
    /// See [`TextQuery::pair_expanded_patterns`]. A row with the second pattern gets [`EXACT_MATCH_FREQUENCY`] for the first.
    pub(super) pattern_pairs: Vec<(usize, usize)>,
    scopes: &'a Scopes<'a>,
    pub(super) analyzer: Analyzer,
    visible_lengths: Option<VisibleLengths>,
    expander: RefCell<Option<Expander<'a>>>,
    /// By scope.
    occurrences: Vec<OnceCell<Occurrences<'a>>>,
}

impl<'a> PatternReader<'a> {
    pub(super) fn new(scopes: &'a Scopes<'a>, text: &'a TextQuery, analyzer: Analyzer) -> Self {
        let (derived, occurrences) = scopes.scopes.iter().map(|_| Default::default()).unzip();
        let weights = compute_weight_range(text);
        Self {
            text,
            weights,
            derived,
            pattern_pairs: text.pair_expanded_patterns(),
            scopes,
            analyzer,
            visible_lengths: None,
            expander: RefCell::default(),
            occurrences,
        }
    }

    /// Returns whether the frequencies of the stored lists are those that are scored.
    pub fn is_plain(&self) -> bool {
        !self.has_field_weights() && self.derived.iter().all(BTreeMap::is_empty)
    }

    /// Prepares [`PatternReader::read_length`] if the query hides fields.
    pub(super) fn load_visible_lengths(&mut self) -> Result<(), Corruption> {
        if !self.text.hidden_fields.is_empty() {
            self.visible_lengths = Some(VisibleLengths::read(self.scopes, &self.text.hidden_fields)?);
        }
        Ok(())
    }

    /// Returns the sum of the live rows' lengths without the hidden fields, if there are any.
    pub fn get_visible_length(&self) -> Option<LengthSum> {
        self.visible_lengths.as_ref().map(|lengths| lengths.total_length)
    }

    /// Returns the length that `row` is scored with.
    #[inline(always)]
    pub fn read_length(patterns: Option<&Self>, scope: &Scope<'_>, row: u32) -> Result<u32, Corruption> {
        match patterns.and_then(|patterns| patterns.visible_lengths.as_ref()) {
            Some(lengths) => Ok(lengths.get_length(scope, row)),
            None => scope.snapshot.read_length(row),
        }
    }

    /// Expands the patterns in `scope` at the first call.
    pub(super) fn load_occurrences(&self, scope: &Scope<'_>) -> Result<&Occurrences<'a>, Corruption> {
        let index = scope.index as usize;
        if let Some(occurrences) = self.occurrences[index].get() {
            return Ok(occurrences);
        }
        let mut expander = self.expander.borrow_mut();
        let expander = expander.get_or_insert_with(|| Expander::new(&self.text.patterns, self.analyzer, self.scopes));
        let occurrences = Occurrences::find(self.scopes, &self.scopes.scopes[index], expander)?;
        Ok(self.occurrences[index].get_or_init(|| occurrences))
    }

    /// Turns `lists`, those of the exact terms of all patterns, into those of the scored patterns.
    pub(super) fn select_scored_lists(&self, lists: &mut TermLists<'a>) -> Result<(), Corruption> {
        let is_scored = &self.text.is_scored;
        if self.derived.iter().all(BTreeMap::is_empty) && !is_scored.contains(&false) {
            return Ok(());
        }
        let ranges = lists.group_by_scope(self.scopes);
        let exact_lists = std::mem::take(&mut lists.lists);
        lists.units.clear();
        for ((scope, derived), range) in self.scopes.scopes.iter().zip(&self.derived).zip(ranges) {
            if should_stop(range.len() * 50) {
                break;
            }
            let start = lists.lists.len();
            let is_stored = |pattern: usize| is_scored[pattern] && !derived.contains_key(&pattern);
            lists.lists.extend(exact_lists[range].iter().filter(|list| is_stored(list.term as usize)).cloned());
            for (&pattern, frequencies) in derived.iter().filter(|&(&pattern, _)| is_scored[pattern]) {
                self.append_lists(scope, pattern as u32, frequencies, lists)?;
            }
            lists.add_units(scope, start);
        }
        Ok(())
    }

    fn append_lists(
        &self,
        scope: &Scope<'_>,
        pattern: u32,
        frequencies: &Frequencies,
        lists: &mut TermLists<'_>,
    ) -> Result<(), Corruption> {
        // The scorer's bounds take a posting's frequency for a count of occurrences, each with any of the weights.
        let is_weighted = self.text.restricts_fields(&self.text.patterns[pattern as usize]);
        let count_occurrences = |sum: u32| if is_weighted { sum.div_ceil(self.weights.max) } else { sum };
        let mut exact_rows = Vec::new();
        if let Some(&(_, exact)) = self.pattern_pairs.iter().find(|pair| pair.0 == pattern as usize) {
            exact_rows = match self.derived[scope.index as usize].get(&exact) {
                Some(frequencies) => frequencies.clone(),
                None => self.load_occurrences(scope)?.read_frequencies(exact)?,
            };
        }
        let exact_mask = create_mask(scope.rows.len(), exact_rows.into_iter().map(|(row, _)| row));
        let chunks = frequencies.chunk_by(|left, right| left.0 / CHUNK_ROWS == right.0 / CHUNK_ROWS);
        for chunk in chunks.take_while(|chunk| !should_stop(chunk.len() * 30)) {
            let start = lists.copied_postings.len() as u32;
            let mut later_rows = chunk.iter().map(|&(row, _)| scope.snapshot.prefetch_id(scope.rows.start + row));
            later_rows.by_ref().take(PREFETCH_DISTANCE).for_each(drop);
            for &(row, frequency) in chunk {
                later_rows.next();
                let frequency = if get_bit(&exact_mask, row) { EXACT_MATCH_FREQUENCY } else { frequency };
                let length_class = get_length_class(Self::read_length(Some(self), scope, scope.rows.start + row)?);
                lists.copied_postings.push(Posting::new(row % CHUNK_ROWS, count_occurrences(frequency), length_class));
            }
            let first_row = chunk[0].0 - chunk[0].0 % CHUNK_ROWS;
            let list = TermList::from_copy(pattern, first_row, start..lists.copied_postings.len() as u32);
            lists.lists.push(TermList { is_derived: true, ..list });
        }
        Ok(())
    }
}
