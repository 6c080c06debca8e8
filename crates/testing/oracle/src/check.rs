//! Compares hits with the exact rankings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use raftsearch_model::{Document, Fusion, Hit, SearchRequest, hash_hit_id};

use crate::Case;
use crate::ranking::{MAX_ORDER_COUNT, Ranking, compare_ranked};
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
    pub(crate) fn new(case: Case<'a>, shares_ranks: bool) -> Self {
        let request = case.request;
        let window = iterate_windows(request).last().expect("a search has a window");
        let shares_ranks = shares_ranks && request.is_hybrid();
        Self {
            case,
            keyword: Ranking::new(window, shares_ranks),
            vector: Ranking::new(window, shares_ranks),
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
        self.list_page([&self.keyword, &self.vector])
    }

    /// Returns the page that follows from the keyword ranking and the vector ranking in `rankings`.
    fn list_page(&self, rankings: [&Ranking; 2]) -> Vec<ExpectedHit> {
        let request = self.case.request;
        let mut hits: Vec<ExpectedHit> = Vec::new();
        for window in iterate_windows(request) {
            let numerator = hits.last().map(|last| last.score * hits.len() as f64);
            for hit in self.fuse_rankings(rankings, window) {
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
        1.0 / (k + rank as f64)
    }

    /// Returns what `rank` adds to a fused score of the first windows.
    fn compute_first_contribution(&self, rank: usize) -> f64 {
        if rank <= self.case.request.rank_window { self.compute_contribution(rank) } else { 0.0 }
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

    /// Returns the documents that are fused for `window`, best first: the first `window` of each ranking, those with a
    /// rare identifier, and the first `window` by id that are past both windows but share a rank inside both.
    fn fuse_rankings(&self, [keyword, vector]: [&Ranking; 2], window: usize) -> Vec<ExpectedHit> {
        let (mut hits, mut window_ids) = (BTreeMap::<&str, ExpectedHit>::new(), BTreeSet::new());
        for (ranking, is_keyword) in [(keyword, true), (vector, false)] {
            for (index, rank, entry) in ranking.iterate_ranked(window) {
                let hit = hits.entry(&entry.id).or_default();
                hit.id.clone_from(&entry.id);
                hit.score += if self.case.request.is_hybrid() { self.compute_contribution(rank) } else { entry.score };
                *(if is_keyword { &mut hit.keyword_score } else { &mut hit.vector_score }) = Some(entry.score);
                window_ids.extend((index < window).then_some(entry.id.as_str()));
            }
        }
        let mut tied_count = 0;
        hits.retain(|id, hit| {
            let is_tied_in_both = !window_ids.contains(id) && hit.keyword_score.and(hit.vector_score).is_some();
            tied_count += usize::from(is_tied_in_both);
            window_ids.contains(id)
                || (is_tied_in_both && tied_count <= window)
                || self.compute_identifier_score(id, false) > 0.0
        });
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
            return if self.is_exact() { self.check_widened_order() } else { self.check_widened_scores() };
        }
        for (rank, hit) in (request.offset + 1..).zip(hits) {
            let check_rank =
                || if request.is_hybrid() { self.check_fused_score(hit) } else { self.check_rank(hit, rank) };
            let result = self.check_document(hit).and_then(|()| check_rank());
            result.map_err(|Mismatch(cause)| Mismatch(format!("hit {rank} (id {}) {cause}", hit.document.key.id)))?;
        }
        if request.is_hybrid() { self.check_omissions() } else { Ok(()) }
    }

    /// Checks an exact page that may lie past the first windows: it must be the page of one order that rounding allows.
    fn check_widened_order(&self) -> Result<(), Mismatch> {
        let hits = self.case.hits;
        let is_answer = |rankings: &[Ranking; 2]| {
            hits.iter().zip(self.list_page(rankings.each_ref())).all(|(hit, expected)| {
                hit.document.key.id == expected.id
                    && are_close(hit.score, expected.score)
                    && hit.keyword_score.is_some() == expected.keyword_score.is_some()
                    && hit.vector_score.is_some() == expected.vector_score.is_some()
            })
        };
        let list_reported_scores = |get_score: fn(&Hit) -> Option<f64>| {
            hits.iter().filter_map(|hit| Some((hit.document.key.id.as_str(), get_score(hit)?))).collect()
        };
        let tie_orders = [
            self.keyword.list_tie_orders(&list_reported_scores(|hit| hit.keyword_score)),
            self.vector.list_tie_orders(&list_reported_scores(|hit| hit.vector_score)),
        ];
        let ties = Vec::from_iter((0..2).flat_map(|index| tie_orders[index].iter().map(move |orders| (index, orders))));
        let mut likely_rankings = [self.keyword.clone(), self.vector.clone()];
        ties.iter().for_each(|&(index, orders)| likely_rankings[index].apply_order(&orders[0]));
        // Most ties do not affect the page, so the combinations that change the fewest come first.
        let open_ties = Vec::from_iter(ties.iter().filter(|(_, orders)| orders.len() > 1));
        let combinations = open_ties.iter().powerset().flat_map(|changed_ties| {
            let changes = changed_ties.into_iter().map(|(index, orders)| std::iter::repeat(*index).zip(&orders[1..]));
            changes.multi_cartesian_product()
        });
        let has_order = combinations.take(MAX_ORDER_COUNT).any(|changes| {
            let mut rankings = likely_rankings.clone();
            changes.into_iter().for_each(|(index, order)| rankings[index].apply_order(order));
            is_answer(&rankings)
        });
        require!(has_order, "no order of the {} ties that rounding decides gives this page", open_ties.len());
        Ok(())
    }

    /// Checks an approximate page that may lie past the first windows. The hits of those have fused scores. Each later
    /// hit has the score s × n / rank, where s is that of the last of the n documents in the first windows.
    fn check_widened_scores(&self) -> Result<(), Mismatch> {
        let Case { request, hits } = self.case;
        self.check_omissions()?;
        let fused_count = hits.iter().take_while(|hit| self.check_fused_score(hit).is_ok()).count();
        let later_hits = &hits[fused_count..];
        let Some(first_hit) = later_hits.first() else { return Ok(()) };
        for id in later_hits.iter().map(|hit| &hit.document.key.id) {
            let may_be_later = *self.keyword.get_possible_ranks(id).end() > request.rank_window;
            require!(may_be_later, "hit {id} is in the first keyword window, but has no fused score");
        }
        let is_first_rank = |first_rank: usize| {
            let numerator = first_hit.score * first_rank as f64;
            let has_rank = |hit: &Hit| {
                (first_rank..=request.get_page_end()).any(|rank| are_close(hit.score * rank as f64, numerator))
            };
            let contributions = (1..=request.rank_window + 1).map(|rank| self.compute_first_contribution(rank));
            let mut fused_scores =
                contributions.clone().cartesian_product(contributions).map(|(left, right)| left + right);
            let is_last_score =
                |score: f64| (request.rank_window..first_rank).any(|count| are_close(score * count as f64, numerator));
            later_hits.iter().all(has_rank)
                && (!self.identifier_frequencies.is_empty() || fused_scores.any(is_last_score))
        };
        // Any of the cursor's hits may rank above the page.
        let min_rank = request.offset + fused_count + 1;
        let has_ranks = (min_rank..=min_rank + request.get_returned_hits().len()).any(is_first_rank);
        require!(has_ranks, "the scores from hit {} on do not follow from ranks", first_hit.document.key.id);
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
        content.chunks.retain_mut(|chunk| {
            chunk.vector.take_if(|_| !self.case.request.include_vector);
            self.case.request.include_chunks == raftsearch_model::IncludedChunks::All
        });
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

    /// Returns the fusion ranks that the keyword ranking and the vector ranking may give `id` inside the first windows,
    /// and whether each may leave it outside.
    fn get_fusion_ranks(&self, id: &str) -> [(RangeInclusive<usize>, bool); 2] {
        let window = self.case.request.rank_window;
        [(&self.keyword, true), (&self.vector, self.is_exact())].map(|(ranking, is_exact)| {
            let ranks = ranking.get_possible_fusion_ranks(id);
            (if is_exact { *ranks.start() } else { 1 }..=window.min(*ranks.end()), !is_exact || *ranks.end() > window)
        })
    }

    /// Returns what a ranking that gives a hit one of `ranks`, and `score`, may add to the fused score.
    fn list_contributions(
        &self,
        (ranks, may_be_outside): &(RangeInclusive<usize>, bool),
        score: Option<f64>,
    ) -> Vec<f64> {
        match score {
            Some(_) => ranks.clone().map(|rank| self.compute_contribution(rank)).collect(),
            None => Vec::from_iter(may_be_outside.then_some(0.0)),
        }
    }

    fn check_fused_score(&self, hit: &Hit) -> Result<(), Mismatch> {
        let Hit { document, score, keyword_score, vector_score, .. } = hit;
        let [keyword_ranks, vector_ranks] = self.get_fusion_ranks(&document.key.id);
        let keyword_parts = self.list_contributions(&keyword_ranks, *keyword_score);
        let identifier_score = self.compute_identifier_score(&document.key.id, keyword_score.is_some());
        let vector_parts = self.list_contributions(&vector_ranks, *vector_score);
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

    /// Returns whether `id` must precede the hits of the page that have lower fused scores. Past the first
    /// `rank_window` hits, a document that only shares a rank with a window may be left to a wider one.
    fn must_precede_lower_scores(&self, id: &str) -> bool {
        let window = self.case.request.rank_window;
        self.case.request.get_page_end() <= window
            || *self.keyword.get_possible_ranks(id).end() <= window
            || (self.is_exact() && *self.vector.get_possible_ranks(id).end() <= window)
            || self.compute_identifier_score(id, false) > 0.0
    }

    /// Checks that a hybrid page omits no document that belongs on it, and starts no earlier than `offset`.
    fn check_omissions(&self) -> Result<(), Mismatch> {
        let (Some(first), Some(last)) = (self.case.hits.first(), self.case.hits.last()) else { return Ok(()) };
        let request = self.case.request;
        let last_in_window = self
            .case
            .hits
            .iter()
            .take(request.rank_window.saturating_sub(request.offset))
            .next_back()
            .filter(|_| request.search_after.is_none());
        let (mut certainly_above_last, mut possibly_above_first) = (Vec::new(), 0);
        // Rounding may move a document into a window, so those just past the windows count too.
        let ids: BTreeSet<_> = self
            .keyword
            .iterate_ids()
            .chain(self.vector.iterate_ids())
            .chain(self.identifier_frequencies.keys().map(String::as_str))
            .collect();
        for id in ids.into_iter().filter(|id| !self.is_returned(id) && !is_in_cursor(self.case.request, id)) {
            let [keyword, vector] = self.get_fusion_ranks(id);
            let mut lowest = self.compute_identifier_score(id, !keyword.1);
            let mut highest = self.compute_identifier_score(id, !keyword.0.is_empty());
            let bounds = [keyword, vector].map(|(ranks, may_be_outside)| {
                (
                    if may_be_outside { 0.0 } else { self.compute_contribution(*ranks.end()) },
                    if ranks.is_empty() { 0.0 } else { self.compute_contribution(*ranks.start()) },
                )
            });
            lowest += bounds[0].0 + bounds[1].0;
            highest += bounds[0].1 + bounds[1].1;
            possibly_above_first += usize::from(highest >= first.score);
            let boundary = if self.must_precede_lower_scores(id) { Some(last) } else { last_in_window };
            if boundary.is_some_and(|hit| compare_ranked((lowest, id), (hit.score, &hit.document.key.id)).is_lt()) {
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
