//! The steps that an [`Extension`] adds before and after the rankings.
//!
//! Before them, clauses become one bit mask of matches per source, and patterns become posting lists. The scorer of plain
//! searches then ranks these lists under these masks. After it, collectors read the masks for totals, facets and sorting.

mod absent_fields;
mod expansion;
mod matching;
mod metadata;
mod occurrences;
mod patterns;
mod query;
mod run_ends;
mod selection;
mod tenants;
mod text_filter;
mod visible_lengths;
mod weighting;

use raftsearch_analyzer::Analyzer;
use raftsearch_model::FormatVersion;
use raftsearch_runtime::{HashSet, should_stop};
use raftsearch_textquery::{Role, TextQuery};
use smallvec::smallvec;

pub(super) use metadata::{compute_filter_mask, find_parsed_rows};
pub(super) use patterns::PatternReader;
pub use query::{Extension, Neighbor, SortQuery, Summary, TenantQuery};
pub(crate) use run_ends::needs_stored_text;
pub(super) use tenants::list_tenants;
pub(super) use text_filter::retain_text_matches;

use super::lists::TermLists;
use super::scope::{Scope, Scopes};
use super::ties::Ranking;
use super::{Candidate, KeywordCandidate, Query};
use crate::bitmap::{count_bits, get_bit, iterate_bits};
use crate::hashing::HashedKey;
use crate::source::Lookup;
use crate::{IndexError, Result};
use matching::ClauseMatcher;
use metadata::MetadataReader;
use selection::Selection;

/// The rows that a query with an extension selects, as one mask per scope.
pub(super) struct Matches<'a> {
    /// The rows that may be hits of either ranking.
    pub eligible_masks: Vec<Vec<u64>>,
    /// The matches, which are eligible.
    pub masks: Vec<Vec<u64>>,
    pub patterns: Option<PatternReader<'a>>,
    scopes: &'a Scopes<'a>,
    extension: &'a Extension,
}

impl<'a> Matches<'a> {
    /// Finds the matches of `query`, whose filter is applied to `scopes`. `lists` has the exact term of each pattern
    /// before the call, and the scored patterns after it. An interruption leaves some scopes without masks.
    pub fn find(
        scopes: &'a Scopes<'a>,
        query: &Query,
        extension: &'a Extension,
        analyzer: Analyzer,
        lists: &mut TermLists<'a>,
    ) -> Result<Self> {
        let mut patterns = extension.text.as_ref().map(|text| PatternReader::new(scopes, text, analyzer));
        let (mut eligible_masks, mut masks, mut scope_lists) = (Vec::new(), Vec::new(), Vec::new());
        let has_matches = selects_rows(query, extension.text.as_ref());
        for (scope, range) in scopes.scopes.iter().zip(lists.group_by_scope(scopes)) {
            if should_stop(200 + scope.rows.len() / 16 + (range.len() + lists.term_hashes.len()) * 20) {
                break;
            }
            let mut eligible_mask = compute_filter_mask(scopes, scope);
            if let Some(id) = &extension.excluded_id
                && let Lookup::Live(row) = scope.snapshot.find_key(HashedKey::new(scopes.tenant, id))?
                && scope.rows.contains(&row)
            {
                let offset = row - scope.rows.start;
                eligible_mask[offset as usize / 64] &= !(1 << (offset % 64));
            }
            let mut mask = match &mut patterns {
                Some(patterns) => {
                    scope_lists.clear();
                    scope_lists.extend(&lists.lists[range]);
                    scope_lists.sort_by_key(|list| list.term);
                    let live_mask = scopes.get_mask(scope, scope.live_mask);
                    let mut matcher = ClauseMatcher { scope, live_mask, patterns, lists, scope_lists: &scope_lists };
                    matcher.find_matches(&mut eligible_mask)?
                }
                None => eligible_mask.clone(),
            };
            if !has_matches {
                mask.fill(0);
            }
            eligible_masks.push(eligible_mask);
            masks.push(mask);
        }
        if let (Some(patterns), Some(_)) = (&mut patterns, &query.keyword) {
            patterns.load_visible_lengths()?;
            patterns.select_scored_lists(lists)?;
        }
        Ok(Self { eligible_masks, masks, patterns, scopes, extension })
    }

    /// Returns the patterns, unless the frequencies of the stored lists are those that are scored.
    pub fn get_patterns(&self) -> Option<&PatternReader<'a>> {
        self.patterns.as_ref().filter(|reader| !reader.is_plain())
    }

    fn iterate_masks<'m>(&'m self, masks: &'m [Vec<u64>]) -> impl Iterator<Item = (&'m Scope<'m>, &'m [u64])> {
        let masks = masks.iter().map(Vec::as_slice).take_while(|mask| !should_stop(mask.len()));
        self.scopes.scopes.iter().zip(masks)
    }

    fn count_rows(&self, masks: &[Vec<u64>]) -> u64 {
        self.iterate_masks(masks).map(|(_, mask)| u64::from(count_bits(mask))).sum()
    }

    /// Fills the scorer's ranking up to `limit` with the rows of `masks` that have no scored pattern, as exclusions select
    /// them.
    pub fn append_unscored_rows(
        &self,
        masks: &[Vec<u64>],
        Ranking { hits, tied_rows, .. }: &mut Ranking<KeywordCandidate>,
        term_count: usize,
        limit: usize,
    ) -> Result<()> {
        if hits.len() >= limit || hits.len() as u64 >= self.count_rows(masks) {
            return Ok(());
        }
        let scored_ids: HashSet<_> = hits.iter().map(|hit| hit.candidate.id.clone()).collect();
        let mut first_rows = Selection::new(limit - hits.len());
        for (scope, mask) in self.iterate_masks(masks) {
            for row in iterate_bits(mask).map(|offset| scope.rows.start + offset).take_while(|_| !should_stop(100)) {
                let (id, length) = scope.snapshot.read_id_and_length(row)?;
                if !scored_ids.contains(&*id) {
                    first_rows.push_item((id, scope.view, scope.get_address(row), length));
                    tied_rows.push((scope.view, scope.source, row));
                }
            }
        }
        let first_rows = first_rows.into_sorted_items();
        let hit_rows: HashSet<_> = first_rows.iter().map(|(_, view, row, _)| (*view, row.source, row.row)).collect();
        tied_rows.retain(|row| !hit_rows.contains(row));
        let rows = first_rows.into_iter().take_while(|_| !should_stop(50 + term_count));
        hits.extend(rows.map(|(id, view, row, length)| KeywordCandidate {
            candidate: Candidate { view, row, id: id.into(), score: 0.0, details: None },
            length,
            term_frequencies: smallvec![0; term_count],
        }));
        Ok(())
    }

    /// Runs the collectors on the matches, and on those of `vector_candidates` that are no matches.
    pub fn collect_summary(
        &self,
        version: FormatVersion,
        all_scores: &[Vec<f64>],
        vector_candidates: &[Candidate],
    ) -> Result<Summary> {
        let reader = MetadataReader::new(self.extension, version, vector_candidates.len())?;
        let facets = reader.count_facets(self.iterate_masks(&self.masks))?;
        let mut summary = Summary { match_count: self.count_rows(&self.masks), facets, ..Summary::default() };
        if let Some(sort) = &self.extension.sort {
            summary.sorted = reader.select_first_rows(self.iterate_masks(&self.masks), all_scores, sort)?;
        }
        for candidate in vector_candidates.iter().take_while(|_| !should_stop(1000)) {
            let scope = self.scopes.find_scope(candidate);
            if !get_bit(&self.masks[scope.index as usize], candidate.row.row - scope.rows.start) {
                summary
                    .neighbors
                    .insert(candidate.id.clone(), reader.describe_neighbor(scope, candidate.row.row, candidate.score)?);
            }
        }
        Ok(summary)
    }
}

/// Returns whether any row can be a match. A query that only excludes selects all other rows, unless it has a vector
/// ranking to select them.
fn selects_rows(query: &Query, text: Option<&TextQuery>) -> bool {
    let has_words = text.is_some_and(|text| text.clauses.iter().any(|clause| clause.role != Role::Excluded));
    has_words || (query.vector.is_none() && text.is_none_or(|text| text.has_role(Role::Excluded)))
}

pub(super) fn check_text(query: &Query, extension: &Extension) -> Result<()> {
    let pattern_count = extension.text.as_ref().map(|text| text.patterns.len());
    if extension.text.as_ref().is_some_and(|text| !text.is_consistent())
        || query.keyword.as_ref().is_some_and(|keyword| Some(keyword.terms.len()) != pattern_count)
    {
        return Err(IndexError::InvalidArgument("the patterns of `text` do not match its clauses or terms".into()));
    }
    Ok(())
}
