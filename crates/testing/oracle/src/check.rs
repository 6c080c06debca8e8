//! Compares hits with the exact rankings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use raftsearch_model::{Document, Fusion, Hit, SearchRequest, hash_hit_id};

use crate::Case;
use crate::ranking::{Ranking, compare_ranked};
use crate::scoring::are_close;

/// How hits differ from every right answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Mismatch(pub String);

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(Mismatch(format!($($message)+)));
        }
    };
}

/// One hit of the exact answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ExpectedHit {
    /// The document's id.
    pub id: String,
    /// The fused score, or the score of the only ranking.
    pub score: f64,
    /// The BM25 score, if the hit is inside the keyword ranking's window.
    pub keyword_score: Option<f64>,
    /// The similarity, if the hit is inside the vector ranking's window.
    pub vector_score: Option<f64>,
}

#[derive(Clone, Debug)]
pub(crate) struct ScoredDocument {
    pub(crate) document: Document,
    pub(crate) keyword_score: Option<f64>,
    pub(crate) vector_score: Option<f64>,
}

/// The exact rankings of one [`Case`].
#[derive(Clone, Debug)]
pub struct Evaluation<'a> {
    case: Case<'a>,
    pub(crate) keyword: Ranking,
    pub(crate) vector: Ranking,
    /// The live, matching documents that are among the case's hits.
    pub(crate) hit_documents: Vec<ScoredDocument>,
    /// For each document that has identifiers of a hybrid search, their document frequencies and weights.
    pub(crate) identifier_frequencies: BTreeMap<String, Vec<(usize, usize)>>,
}

/// Returns whether the cursor of `request` lists `id`.
pub(crate) fn is_in_cursor(request: &SearchRequest, id: &str) -> bool {
    request.search_after.is_some() && request.get_returned_hits().contains(&hash_hit_id(id))
}

/// Returns the windows that a search fuses, up to the first one that holds its page.
fn iterate_windows(request: &SearchRequest) -> impl Iterator<Item = usize> {
    // The only ranking of any other search leaves out the cursor's hits, as it does those that a filter rejects.
    let page_end = if request.is_hybrid() { request.get_page_end() } else { request.offset + request.limit };
    let first = if request.is_hybrid() { request.rank_window } else { page_end };
    std::iter::successors(Some(first), move |&window| (window < page_end).then(|| SearchRequest::widen_window(window)))
}

impl<'a> Evaluation<'a> {
    pub(crate) fn new(case: Case<'a>) -> Self {
        let request = case.request;
        let window = iterate_windows(request).last().expect("a search has a window");
        Self {
            case,
            keyword: Ranking::new(window),
            vector: Ranking::new(window),
            hit_documents: Vec::new(),
            identifier_frequencies: BTreeMap::new(),
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.keyword.merge(other.keyword);
        self.vector.merge(other.vector);
        self.hit_documents.extend(other.hit_documents);
        self.identifier_frequencies.extend(other.identifier_frequencies);
    }

    /// Returns the exact answer.
    pub fn list_expected_hits(&self) -> Vec<ExpectedHit> {
        let request = self.case.request;
        let mut hits: Vec<ExpectedHit> = Vec::new();
        for window in iterate_windows(request) {
            let numerator = hits.last().map(|last| last.score * hits.len() as f64);
            for hit in self.fuse_rankings(window) {
                if hits.iter().all(|earlier| earlier.id != hit.id) {
                    let score = numerator.map_or(hit.score, |numerator| numerator / (hits.len() + 1) as f64);
                    hits.push(ExpectedHit { score, ..hit });
                }
            }
        }
        hits.retain(|hit| !is_in_cursor(request, &hit.id));
        hits.into_iter().skip(request.offset).take(request.limit).collect()
    }

    /// Checks the case's hits and returns their recall: the fraction of the exact answer that they contain.
    ///
    /// A keyword or `exact` search must give the exact answer, except for the order of scores that only rounding
    /// separates. An approximate search may miss neighbors, but its documents, scores, order, hit count and keyword
    /// ranking must be right. A source document with version 0 matches a hit with any version.
    pub fn check(&self) -> Result<f64, Mismatch> {
        let expected = self.list_expected_hits();
        self.check_hits(&expected).map_err(|Mismatch(cause)| {
            let actual: Vec<_> = self.case.hits.iter().take(20).map(|hit| (&hit.document.key.id, hit.score)).collect();
            let expected: Vec<_> = expected.iter().take(20).map(|hit| (&hit.id, hit.score)).collect();
            Mismatch(format!("{cause}; the hits start with {actual:?}, and the exact answer with {expected:?}"))
        })?;
        let found_count = expected.iter().filter(|hit| self.is_returned(&hit.id)).count();
        Ok(if expected.is_empty() { 1.0 } else { found_count as f64 / expected.len() as f64 })
    }

    fn is_returned(&self, id: &str) -> bool {
        self.case.hits.iter().any(|hit| hit.document.key.id == id)
    }

    fn is_exact(&self) -> bool {
        self.case.request.exact || self.case.request.vector.is_none()
    }

    /// Returns what `rank` adds to a fused score.
    fn compute_contribution(&self, rank: usize) -> f64 {
        let Fusion::ReciprocalRank { k } = self.case.request.fusion else {
            panic!("the oracle checks only reciprocal rank fusion")
        };
        if rank <= self.keyword.window { 1.0 / (k + rank as f64) } else { 0.0 }
    }

    /// Returns what its identifiers add to the fused score of `id`.
    fn compute_identifier_score(&self, id: &str, is_in_keyword_window: bool) -> f64 {
        let frequencies = self.identifier_frequencies.get(id).map_or(&[][..], Vec::as_slice);
        let is_rare = frequencies.iter().any(|&(frequency, _)| frequency <= self.case.request.rank_window);
        if is_rare || is_in_keyword_window {
            frequencies.iter().map(|&(_, weight)| 4.0 * weight as f64).sum()
        } else {
            0.0
        }
    }

    /// Returns every document among the first `window` of a ranking, best first.
    fn fuse_rankings(&self, window: usize) -> Vec<ExpectedHit> {
        let mut hits = BTreeMap::<&str, ExpectedHit>::new();
        for (ranking, is_keyword) in [(&self.keyword, true), (&self.vector, false)] {
            for (rank, entry) in (1..=window).zip(ranking.get_top()) {
                let hit = hits.entry(&entry.id).or_default();
                hit.id.clone_from(&entry.id);
                hit.score += if self.case.request.is_hybrid() { self.compute_contribution(rank) } else { entry.score };
                *(if is_keyword { &mut hit.keyword_score } else { &mut hit.vector_score }) = Some(entry.score);
            }
        }
        for id in self.identifier_frequencies.keys() {
            let is_in_window = hits.get(id.as_str()).is_some_and(|hit| hit.keyword_score.is_some());
            let score = self.compute_identifier_score(id, is_in_window);
            if score > 0.0 {
                hits.entry(id).or_insert_with(|| ExpectedHit { id: id.clone(), ..Default::default() }).score += score;
            }
        }
        let mut hits: Vec<_> = hits.into_values().collect();
        hits.sort_by(|left, right| compare_ranked((left.score, &left.id), (right.score, &right.id)));
        hits
    }

    fn check_hits(&self, expected: &[ExpectedHit]) -> Result<(), Mismatch> {
        let (Case { request, hits }, expected_count) = (self.case, expected.len());
        require!(hits.len() == expected_count, "there are {} hits, expected {expected_count}", hits.len());
        let ids: BTreeSet<_> = hits.iter().map(|hit| &hit.document.key.id).collect();
        require!(ids.len() == hits.len(), "a document is returned twice");
        require!(!ids.iter().any(|id| is_in_cursor(request, id)), "a hit of an earlier page is repeated");
        let is_sorted = hits.is_sorted_by(|left, right| {
            compare_ranked((left.score, &left.document.key.id), (right.score, &right.document.key.id)).is_lt()
        });
        require!(is_sorted, "the hits are not sorted by descending score and ascending id");
        if iterate_windows(request).count() > 1 {
            hits.iter().try_for_each(|hit| self.check_document(hit))?;
            return if self.is_exact() { self.check_widened_order(expected) } else { Ok(()) };
        }
        for (rank, hit) in (request.offset + 1..).zip(hits) {
            let check_rank =
                || if request.is_hybrid() { self.check_fused_score(hit) } else { self.check_rank(hit, rank) };
            let result = self.check_document(hit).and_then(|()| check_rank());
            result.map_err(|Mismatch(cause)| Mismatch(format!("hit {rank} (id {}) {cause}", hit.document.key.id)))?;
        }
        if request.is_hybrid() { self.check_omissions() } else { Ok(()) }
    }

    /// Checks a page that may lie past the first windows. Only a document whose rank rounding decides may move. Each
    /// of those can shift the page by one hit, and scale all scores of the later windows.
    fn check_widened_order(&self, expected: &[ExpectedHit]) -> Result<(), Mismatch> {
        let hits = self.case.hits;
        let is_equal = |hit: &Hit, expected: &ExpectedHit| {
            hit.document.key.id == expected.id && are_close(hit.score, expected.score)
        };
        let Some((first_hit, first_expected)) = hits.iter().zip(expected).find(|(hit, other)| !is_equal(hit, other))
        else {
            return Ok(());
        };
        let mut tied_ids = std::collections::BTreeSet::new();
        for ranking in [&self.keyword, &self.vector] {
            tied_ids.extend(ranking.iterate_ids().filter(|id| ranking.get_possible_ranks(id).nth(1).is_some()));
        }
        require!(!tied_ids.is_empty(), "hit {} stands where {first_expected:?} belongs", first_hit.document.key.id);
        let (mut indexes, mut factors, mut shifted_count) = (Vec::new(), Vec::new(), 0);
        for hit in hits.iter().filter(|hit| !tied_ids.contains(hit.document.key.id.as_str())) {
            match expected.iter().position(|expected| expected.id == hit.document.key.id) {
                Some(index) => {
                    indexes.push(index);
                    factors.push(hit.score / expected[index].score);
                }
                None => shifted_count += 1,
            }
        }
        factors.dedup_by(|left, right| are_close(*left, *right));
        require!(indexes.is_sorted(), "the hits without a tie have the expected positions {indexes:?}");
        // A hit that a tied one has passed has a factor of its own.
        let max_factor_count = iterate_windows(self.case.request).count() + 2 * (hits.len() - indexes.len());
        require!(factors.len() <= max_factor_count, "the scores are off by {factors:?}");
        require!(shifted_count <= tied_ids.len(), "{shifted_count} hits belong to other pages");
        Ok(())
    }

    fn check_document(&self, hit: &Hit) -> Result<(), Mismatch> {
        let actual = &hit.document;
        let Some(scored) = self.hit_documents.iter().find(|scored| scored.document.key == actual.key) else {
            return Err(Mismatch(format!(
                "at version {} is deleted, filtered out or of another tenant",
                actual.version
            )));
        };
        let Document { version, content, .. } = &scored.document;
        require!(*version == 0 || *version == actual.version, "has version {}, expected {version}", actual.version);
        let mut content = content.clone();
        content.vector.take_if(|_| !self.case.request.include_vector);
        require!(actual.content == content, "has {:?}, expected {content:?}", actual.content);
        for (name, actual, expected) in [
            ("keyword_score", hit.keyword_score, scored.keyword_score),
            ("vector_score", hit.vector_score, scored.vector_score),
        ] {
            let is_right = actual.is_none_or(|actual| expected.is_some_and(|expected| are_close(actual, expected)));
            require!(is_right, "has {name} {actual:?}, expected {expected:?}");
        }
        Ok(())
    }

    /// Returns the ranks that the vector ranking may give `id`. Missed neighbors can only improve its rank.
    fn get_vector_ranks(&self, id: &str) -> RangeInclusive<usize> {
        let ranks = self.vector.get_possible_ranks(id);
        if self.is_exact() { ranks } else { 1..=*ranks.end() }
    }

    fn check_rank(&self, hit: &Hit, rank: usize) -> Result<(), Mismatch> {
        let id = &hit.document.key.id;
        let (score, ranks) = match self.case.request.vector {
            Some(_) => (hit.vector_score, self.get_vector_ranks(id)),
            None => (hit.keyword_score, self.keyword.get_possible_ranks(id)),
        };
        require!(score == Some(hit.score), "has score {}, but its ranking's score is {score:?}", hit.score);
        require!(ranks.contains(&rank), "belongs at a rank in {ranks:?}");
        Ok(())
    }

    /// Returns what a ranking that gives a hit one of `ranks`, and `score`, may add to the fused score.
    fn list_contributions(&self, ranks: &RangeInclusive<usize>, score: Option<f64>, may_miss: bool) -> Vec<f64> {
        let window = self.case.request.rank_window;
        match score {
            Some(_) => {
                (*ranks.start()..=window.min(*ranks.end())).map(|rank| self.compute_contribution(rank)).collect()
            }
            None => Vec::from_iter((may_miss || *ranks.end() > window).then_some(0.0)),
        }
    }

    fn check_fused_score(&self, hit: &Hit) -> Result<(), Mismatch> {
        let Hit { document, score, keyword_score, vector_score, .. } = hit;
        let keyword_ranks = self.keyword.get_possible_ranks(&document.key.id);
        let vector_ranks = self.get_vector_ranks(&document.key.id);
        let keyword_parts = self.list_contributions(&keyword_ranks, *keyword_score, false);
        let identifier_score = self.compute_identifier_score(&document.key.id, keyword_score.is_some());
        let vector_parts = self.list_contributions(&vector_ranks, *vector_score, !self.is_exact());
        require!(
            *score > 0.0
                && keyword_parts
                    .iter()
                    .any(|left| vector_parts.iter().any(|right| are_close(left + right + identifier_score, *score))),
            "has score {score}, keyword_score {keyword_score:?} and vector_score {vector_score:?}, which do not follow \
             from a keyword rank in {keyword_ranks:?} and a vector rank in {vector_ranks:?}"
        );
        Ok(())
    }

    /// Checks that a hybrid page omits no document that belongs on it, and starts no earlier than `offset`.
    fn check_omissions(&self) -> Result<(), Mismatch> {
        let (Some(first), Some(last)) = (self.case.hits.first(), self.case.hits.last()) else { return Ok(()) };
        let (mut certainly_above_last, mut possibly_above_first) = (Vec::new(), 0);
        // Rounding may move a document into a window, so those just past the windows count too.
        let ids: BTreeSet<_> = self
            .keyword
            .iterate_ids()
            .chain(self.vector.iterate_ids())
            .chain(self.identifier_frequencies.keys().map(String::as_str))
            .collect();
        for id in ids.into_iter().filter(|id| !self.is_returned(id) && !is_in_cursor(self.case.request, id)) {
            let (keyword_ranks, vector_ranks) = (self.keyword.get_possible_ranks(id), self.get_vector_ranks(id));
            let worst_vector_rank = if self.is_exact() { *vector_ranks.end() } else { usize::MAX };
            let lowest = self.compute_contribution(*keyword_ranks.end())
                + self.compute_contribution(worst_vector_rank)
                + self.compute_identifier_score(id, *keyword_ranks.end() <= self.keyword.window);
            let highest = self.compute_contribution(*keyword_ranks.start())
                + self.compute_contribution(*vector_ranks.start())
                + self.compute_identifier_score(id, *keyword_ranks.start() <= self.keyword.window);
            possibly_above_first += usize::from(highest >= first.score);
            if compare_ranked((lowest, id), (last.score, &last.document.key.id)).is_lt() {
                certainly_above_last.push(id);
            }
        }
        let offset = self.case.request.offset;
        require!(
            certainly_above_last.len() <= offset,
            "{certainly_above_last:?} rank above the last hit but are omitted, with offset {offset}"
        );
        require!(
            !self.is_exact() || possibly_above_first >= offset,
            "only {possibly_above_first} documents rank above the first hit, with offset {offset}"
        );
        Ok(())
    }
}
