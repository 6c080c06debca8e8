//! Boosts and groups, which change a ranking before it is cut.
//!
//! The keyword scorer takes the boosts into its bounds. Everything else repeats a plain ranking under a shrinking mask,
//! until no remaining row can enter the result. See journal/design/boosts.md and journal/design/grouping.md.

mod boosts;
mod groups;
mod query;

use raftsearch_model::apply_boost;
use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_runtime::{HashSet, should_stop};
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub(super) use boosts::RowBoosts;
pub use query::{HitDetails, HitIdentity, RankingOptions};

use super::candidate_rows::CandidateRows;
use super::extended::compute_filter_mask;
use super::scope::Scopes;
use super::ties::Ranking;
use super::{Candidate, KeywordCandidate, Query};
use crate::Result;
use crate::bitmap::count_bits;
use groups::GroupReader;

/// The first round of a ranking asks for this many times the documents that it needs.
const FIRST_ROUND_FACTOR: usize = 2;
/// The least number of documents of a round for groups. Fewer would hardly be cheaper.
const MIN_ROUND_LENGTH: usize = 32;
/// The most documents of a round, unless the ranking needs more.
const MAX_ROUND_LENGTH: usize = 1 << 14;

impl AsMut<Self> for Candidate {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

impl AsMut<Candidate> for KeywordCandidate {
    fn as_mut(&mut self) -> &mut Candidate {
        &mut self.candidate
    }
}

/// Applies the [`RankingOptions`] of one search. Its `rank` arguments return the best of some rows, up to a limit.
pub(super) struct OptionRanker<'a> {
    scopes: &'a Scopes<'a>,
    options: &'a RankingOptions,
    pub boosts: Option<RowBoosts<'a>>,
    groups: Option<GroupReader<'a>>,
    /// A ranking of groups continues past its limit up to this length, while their scores are equal.
    max_tied_groups: usize,
}

/// The rows that earlier rounds of a ranking have left.
struct RemainingRows<'a> {
    all_rows: CandidateRows<'a>,
    /// `None` until a row is removed.
    masks: Option<Vec<Vec<u64>>>,
}

impl RemainingRows<'_> {
    fn get_rows(&self) -> CandidateRows<'_> {
        CandidateRows { exact_masks: self.masks.as_deref().or(self.all_rows.exact_masks), ..self.all_rows }
    }

    /// Removes the rows of `hits`, and returns the masks.
    fn remove_hits<'h>(&mut self, hits: impl Iterator<Item = &'h Candidate>) -> &mut [Vec<u64>] {
        let CandidateRows { scopes, exact_masks } = self.all_rows;
        let compute_masks = || scopes.scopes.iter().map(|scope| compute_filter_mask(scopes, scope)).collect();
        let masks = self.masks.get_or_insert_with(|| exact_masks.map_or_else(compute_masks, <[_]>::to_vec));
        for hit in hits {
            let scope = scopes.find_scope(hit);
            let offset = hit.row.row - scope.rows.start;
            masks[scope.index as usize][offset as usize / 64] &= !(1 << (offset % 64));
        }
        masks
    }

    /// Returns 0 until a row is removed.
    fn count_rows(&self) -> u64 {
        self.masks.iter().flatten().map(|mask| u64::from(count_bits(mask))).sum()
    }
}

fn double_length(length: usize) -> usize {
    length.saturating_mul(2).min(MAX_ROUND_LENGTH.max(length))
}

impl<'a> OptionRanker<'a> {
    pub fn new(scopes: &'a Scopes<'a>, options: &'a RankingOptions, query: &Query) -> Result<Self> {
        let boosts = (!options.boosts.is_empty()).then(|| RowBoosts::new(scopes, &options.boosts, query.version));
        let groups = options.group_key.as_ref().map(|path| GroupReader::new(scopes, path));
        let max_tied_groups = if query.fuses_ties() { MAX_RESULT_WINDOW } else { 0 };
        Ok(Self { scopes, options, boosts: boosts.transpose()?, groups, max_tied_groups })
    }

    /// Returns the keyword ranking. The scores of `rank` include the boosts.
    pub fn rank_by_keyword(
        &self,
        rows: CandidateRows<'_>,
        limit: usize,
        rank: impl Fn(CandidateRows<'_>, usize) -> Result<Ranking<KeywordCandidate>>,
    ) -> Result<Ranking<KeywordCandidate>> {
        self.rank_groups(self.groups.as_ref().filter(|_| self.options.collapses_keyword_ranking), rows, limit, rank)
    }

    /// Returns the vector ranking. The scores of `rank` are similarities.
    pub fn rank_by_vector(
        &self,
        rows: CandidateRows<'_>,
        limit: usize,
        rank: impl Fn(CandidateRows<'_>, usize) -> Result<Ranking<Candidate>>,
    ) -> Result<Ranking<Candidate>> {
        let mut ranking = self.rank_groups(self.groups.as_ref(), rows, limit, |rows, limit| match &self.boosts {
            Some(boosts) => self.rank_boosted_neighbors(boosts, rows, limit, &rank),
            None => rank(rows, limit),
        })?;
        // An approximate round may find a document that the previous one has missed.
        ranking.hits.sort_by(Candidate::compare_rank);
        Ok(ranking)
    }

    /// Returns the best document of each of the best `limit` groups, or without `groups` the best documents. A round
    /// that finds too few groups is followed by one without their rows.
    fn rank_groups<T: AsRef<Candidate> + AsMut<Candidate>>(
        &self,
        groups: Option<&GroupReader<'a>>,
        rows: CandidateRows<'_>,
        limit: usize,
        rank: impl Fn(CandidateRows<'_>, usize) -> Result<Ranking<T>>,
    ) -> Result<Ranking<T>> {
        let Some(groups) = groups else { return self.add_details(rank(rows, limit)?) };
        let (mut remaining, mut best_hits) = (RemainingRows { all_rows: rows, masks: None }, Vec::new());
        let mut length = limit.saturating_mul(FIRST_ROUND_FACTOR).max(MIN_ROUND_LENGTH);
        let mut last_score = f64::NAN;
        'rounds: while limit > 0 && !should_stop(0) {
            let hits = rank(remaining.get_rows(), length)?.hits;
            let (is_last, mut found_groups) = (hits.len() < length, HashSet::default());
            for mut hit in hits.into_iter().take_while(|_| !should_stop(200)) {
                let candidate = hit.as_mut();
                if best_hits.len() >= limit && candidate.score != last_score {
                    break 'rounds;
                }
                let group = groups.read_group(self.scopes.find_scope(candidate), candidate.row.row)?;
                if group.is_none_or(|group| found_groups.insert(group)) {
                    last_score = candidate.score;
                    best_hits.push(hit);
                }
                if best_hits.len() == limit.max(self.max_tied_groups) {
                    break 'rounds;
                }
            }
            if is_last {
                break;
            }
            let masks = remaining.remove_hits(best_hits.iter_mut().map(|hit| &*hit.as_mut()));
            groups.remove_groups(self.scopes, &found_groups, masks)?;
            length = double_length(length);
        }
        self.add_details(Ranking::new(best_hits))
    }

    /// No row that a round has left is nearer than the round's last neighbor. So the next round searches only the rows
    /// whose factor could lift that similarity into the result.
    fn rank_boosted_neighbors(
        &self,
        boosts: &RowBoosts<'_>,
        rows: CandidateRows<'_>,
        limit: usize,
        rank: impl Fn(CandidateRows<'_>, usize) -> Result<Ranking<Candidate>>,
    ) -> Result<Ranking<Candidate>> {
        let (mut remaining, mut best) = (RemainingRows { all_rows: rows, masks: None }, Ranking::new(Vec::new()));
        let min_similarity = self.options.min_vector_score.unwrap_or(f64::NEG_INFINITY);
        let factor = if boosts.is_continuous() { FIRST_ROUND_FACTOR } else { 1 };
        let (mut length, mut last_row_count) = (limit.saturating_mul(factor).saturating_add(1), u64::MAX);
        while limit > 0 && !should_stop(0) {
            let mut hits = rank(remaining.get_rows(), length)?.hits;
            hits.retain(|hit| hit.score >= min_similarity);
            for hit in hits.iter().take_while(|_| !should_stop(200)) {
                let factor = boosts.compute_factor(self.scopes.find_scope(hit), hit.row.row)?;
                best.hits.push(Candidate { score: apply_boost(hit.score, factor), ..hit.clone() });
            }
            best.hits.sort_unstable_by(Candidate::compare_rank);
            best.truncate(limit);
            let (Some(farthest), Some(cutoff)) = (hits.get(length - 1), best.hits.last()) else { break };
            let min_factor = match (farthest.score, cutoff.score) {
                (similarity, cutoff) if similarity < 0.0 && cutoff < 0.0 => similarity / cutoff,
                (similarity, cutoff) if similarity > 0.0 => cutoff / similarity,
                (similarity, cutoff) if similarity >= cutoff => 0.0,
                _ => break,
            };
            if min_factor > boosts.max_factor.into() {
                break;
            }
            boosts.retain_rows(self.scopes, min_factor * (1.0 - 1e-12), remaining.remove_hits(hits.iter()))?;
            let row_count = remaining.count_rows();
            if row_count == 0 {
                break;
            }
            // Ties keep the rows from shrinking.
            if row_count > last_row_count / 2 {
                length = double_length(length);
            }
            last_row_count = row_count;
        }
        Ok(best)
    }

    fn add_details<T: AsMut<Candidate>>(&self, mut ranking: Ranking<T>) -> Result<Ranking<T>> {
        for hit in ranking.hits.iter_mut().map(T::as_mut).take_while(|_| !should_stop(200)) {
            let (scope, row) = (self.scopes.find_scope(hit), hit.row.row);
            let boost = self.boosts.as_ref().map_or(Ok(1.0), |boosts| boosts.compute_factor(scope, row))?;
            let group = self.groups.as_ref().map_or(Ok(None), |groups| groups.read_group(scope, row))?;
            let group = group.map(|group| xxh3_128_with_seed(group, self.scopes.tenant.hash));
            hit.details = Some(Box::new(HitDetails { boost, group }));
        }
        Ok(ranking)
    }
}
