//! The documents past the limit of a ranking that have the score of its last hit.
//!
//! Fusion gives them the rank of that hit. There may be millions, so a node returns only those that the other ranking
//! has too. See journal/bugs/ties-past-the-window.md.

use raftsearch_runtime::should_stop;

use super::candidate_rows::CandidateRows;
use super::scope::Scopes;
use super::{Candidate, KeywordCandidate};
use crate::bitmap::set_bits;
use crate::{Result, RowAddress};

/// The indexes of a view, of a source in it, and of a row in that.
pub(super) type RowKey = (u32, u32, u32);

fn get_row_key(&Candidate { view, row: RowAddress { source, row }, .. }: &Candidate) -> RowKey {
    (view, source, row)
}

/// The best documents by one score.
pub(super) struct Ranking<T> {
    /// Sorted by [`Candidate::compare_rank`].
    pub hits: Vec<T>,
    /// The other rows that have the score of the last hit.
    pub tied_rows: Vec<RowKey>,
    tied_score: f64,
}

impl<T: AsRef<Candidate>> Ranking<T> {
    pub fn new(hits: Vec<T>) -> Self {
        Self { hits, tied_rows: Vec::new(), tied_score: f64::NAN }
    }

    /// Sorts the hits, which are in the order of their scores already.
    pub fn sort_ties(&mut self) {
        let ties = self.hits.chunk_by_mut(|left, right| left.as_ref().score == right.as_ref().score);
        ties.for_each(|ties| ties.sort_unstable_by(|left, right| left.as_ref().id.cmp(&right.as_ref().id)));
    }

    /// Keeps the first `limit` of the sorted hits, and updates the tied rows.
    pub fn truncate(&mut self, limit: usize) {
        if let Some(last) = self.hits.get(limit.wrapping_sub(1)) {
            if std::mem::replace(&mut self.tied_score, last.as_ref().score) != self.tied_score {
                self.tied_rows.clear();
            }
            let tied_hits = &self.hits[limit..find_tie_end(&self.hits, limit, |hit| hit.as_ref().score)];
            self.tied_rows.extend(tied_hits.iter().map(|hit| get_row_key(hit.as_ref())));
        }
        self.hits.truncate(limit);
    }
}

/// Returns how many of the sorted `hits` are among the first `limit`, or have the score of the last of those.
pub fn find_tie_end<T>(hits: &[T], limit: usize, get_score: impl Fn(&T) -> f64) -> usize {
    match hits.get(limit.wrapping_sub(1)).map(&get_score) {
        Some(score) => limit + hits[limit..].iter().take_while(|hit| get_score(hit) == score).count(),
        None => limit.min(hits.len()),
    }
}

/// Adds to each ranking its tied rows that are hits of the other, and to both the first `window` rows by id that are
/// tied in both. `rank_by_keyword` returns the best of some rows, up to a limit.
pub(super) fn add_shared_ties(
    scopes: &Scopes<'_>,
    keyword: &mut Ranking<KeywordCandidate>,
    vector: &mut Ranking<Candidate>,
    window: usize,
    rank_by_keyword: impl Fn(CandidateRows<'_>, usize) -> Result<Ranking<KeywordCandidate>>,
) -> Result<()> {
    let tied_count = keyword.tied_rows.len() + vector.tied_rows.len();
    if tied_count == 0 || should_stop(30 * tied_count) {
        return Ok(());
    }
    let mut neighbor_rows: Vec<_> = vector.hits.iter().map(get_row_key).collect();
    neighbor_rows.sort_unstable();
    vector.tied_rows.sort_unstable();
    for vector_rows in [&neighbor_rows, &vector.tied_rows] {
        let mut shared_rows = keyword.tied_rows.iter().filter(|row| vector_rows.binary_search(row).is_ok()).peekable();
        if shared_rows.peek().is_none() {
            continue;
        }
        let mut masks: Vec<_> = scopes.scopes.iter().map(|scope| vec![0; scope.rows.len().div_ceil(64)]).collect();
        for &(view, source, row) in shared_rows {
            let scope = scopes.find_source_scope(view, source);
            set_bits(&mut masks[scope.index as usize], std::iter::once(row - scope.rows.start));
        }
        keyword.hits.extend(rank_by_keyword(CandidateRows { scopes, exact_masks: Some(&masks) }, window)?.hits);
    }
    keyword.hits.sort_by(|left, right| left.candidate.compare_rank(&right.candidate));
    let is_tied = |hit: &&Candidate| vector.tied_rows.binary_search(&get_row_key(hit)).is_ok();
    let tied_hits = keyword.hits.iter().map(|hit| &hit.candidate).filter(is_tied);
    vector.hits.extend(tied_hits.map(|hit| Candidate { score: vector.tied_score, ..hit.clone() }));
    vector.hits.sort_by(Candidate::compare_rank);
    Ok(())
}
