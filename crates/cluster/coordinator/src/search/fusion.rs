//! Combines the rankings into one order.
//!
//! What a ranking adds to a document's score depends only on the document's score in it. So one past
//! the window that ties with the last hit gets as much as that hit.

use std::ops::Range;

use compact_str::CompactString;
use raftsearch_index::{HitIdentity, RowAddress};
use raftsearch_model::{Cursor, Fusion, FusionWeights, SearchRequest, ShardId};
use raftsearch_runtime::{HashMap, HashSet};

use super::Part;
use super::identifiers::ExactMatch;
use super::ranking::{Ranked, Rankings, keep_best};

/// A hit whose document is not fetched yet.
#[derive(Clone)]
pub(super) struct PageEntry {
    pub part_index: usize,
    pub row: RowAddress,
    pub shard: ShardId,
    pub id: CompactString,
    pub group: Option<u128>,
    pub score: f64,
    pub keyword_score: Option<f64>,
    pub vector_score: Option<f64>,
    pub cursor: Option<Cursor>,
}

impl PageEntry {
    /// Returns the entry of `hit`, without the scores of the rankings and without a cursor.
    pub fn new(parts: &[Part], hit: Ranked) -> Self {
        let Ranked { part_index, candidate, score } = hit;
        Self {
            part_index,
            row: candidate.row,
            shard: parts[part_index].shards[candidate.view as usize],
            id: candidate.id.clone(),
            group: candidate.get_group(),
            score,
            keyword_score: None,
            vector_score: None,
            cursor: None,
        }
    }

    pub fn get_identity(&self) -> HitIdentity<'_> {
        HitIdentity::new(&self.id, self.group)
    }
}

struct Fused<'a> {
    ranked: Ranked<'a>,
    keyword_score: Option<f64>,
    vector_score: Option<f64>,
}

/// A score in a ranking, and what it adds to the fused score.
type Contribution = (f64, f64);

impl Fused<'_> {
    /// Does nothing if the hit has a keyword score.
    fn add_keyword_score(&mut self, (score, contribution): Contribution) {
        if self.keyword_score.is_none() {
            self.keyword_score = Some(score);
            self.ranked.score += contribution;
        }
    }

    /// Does nothing if the hit has a vector score.
    fn add_vector_score(&mut self, (score, contribution): Contribution) {
        if self.vector_score.is_none() {
            self.vector_score = Some(score);
            self.ranked.score += contribution;
        }
    }
}

/// The documents that are fused.
struct FusedHits<'a> {
    hits: Vec<Fused<'a>>,
    indexes_by_id: HashMap<&'a str, usize>,
}

impl<'a> FusedHits<'a> {
    fn with_capacity(capacity: usize) -> Self {
        let indexes_by_id = HashMap::with_capacity_and_hasher(capacity, Default::default());
        Self { hits: Vec::with_capacity(capacity), indexes_by_id }
    }

    fn get_mut(&mut self, id: &str) -> Option<&mut Fused<'a>> {
        self.indexes_by_id.get(id).map(|&index| &mut self.hits[index])
    }

    /// Returns the entry of the document of `hit`. A new one has no scores.
    fn get_or_insert(&mut self, hit: &Ranked<'a>) -> &mut Fused<'a> {
        let index = *self.indexes_by_id.entry(&hit.candidate.id).or_insert(self.hits.len());
        if index == self.hits.len() {
            // Only -0.0 keeps the sign of a zero that is added to it.
            self.hits.push(Fused { ranked: Ranked { score: -0.0, ..*hit }, keyword_score: None, vector_score: None });
        }
        &mut self.hits[index]
    }
}

/// Returns the documents of both rankings at `ranks` of their fused order, without those that `is_excluded`.
pub(super) fn fuse_rankings(
    parts: &[Part],
    rankings: &Rankings,
    request: &SearchRequest,
    ranks: Range<usize>,
    is_excluded: impl Fn(HitIdentity) -> bool,
) -> Vec<PageEntry> {
    let mut hits = FusedHits::with_capacity(rankings.keyword.len() + rankings.vector.len());
    let FusionWeights { keyword: keyword_weight, vector: vector_weight } = request.fusion_weights;
    let (mut last_keyword, mut last_vector) = (None, None);
    for (hit, contribution) in iterate_contributions(&rankings.keyword, keyword_weight, request) {
        hits.get_or_insert(hit).add_keyword_score(*last_keyword.insert((hit.score, contribution)));
    }
    for (hit, contribution) in iterate_contributions(&rankings.vector, vector_weight, request) {
        hits.get_or_insert(hit).add_vector_score(*last_vector.insert((hit.score, contribution)));
    }
    for found in rankings.exact_matches.iter().filter(|found| found.is_rare) {
        hits.get_or_insert(&Ranked { part_index: found.part_index, candidate: &found.candidate, score: 0.0 });
    }
    add_tied_scores(&mut hits, rankings, last_keyword, last_vector);
    promote_exact_matches(&mut hits, rankings.exact_matches, request);
    let mut fused = hits.hits;
    fused.retain(|hit| !is_excluded(hit.ranked.candidate.get_identity()));
    keep_best(&mut fused, ranks.end, |left, right| left.ranked.compare(&right.ranked));

    let page = fused.into_iter().skip(ranks.start);
    page.map(|Fused { ranked, keyword_score, vector_score }| PageEntry {
        keyword_score,
        vector_score,
        ..PageEntry::new(parts, ranked)
    })
    .collect()
}

/// Gives each document past a window that ties with its last hit the contribution of that hit.
///
/// A document that is in no window and ties in one ranking follows that whole window, so it is not fused. Of those
/// that tie in both, as many are fused as a window has.
fn add_tied_scores<'a>(
    hits: &mut FusedHits<'a>,
    rankings: &Rankings<'a>,
    last_keyword: Option<Contribution>,
    last_vector: Option<Contribution>,
) {
    let Rankings { tied_keyword, tied_vector, exact_matches, .. } = rankings;
    let tied_vector_ids: HashSet<_> = tied_vector.iter().map(|hit| &hit.candidate.id).collect();
    for hit in
        tied_keyword.iter().filter(|hit| tied_vector_ids.contains(&hit.candidate.id)).take(rankings.keyword.len())
    {
        hits.get_or_insert(hit);
    }
    if let Some(last @ (score, _)) = last_keyword {
        let matches = exact_matches.iter().filter(|found| found.keyword_score == score).map(|found| &found.candidate);
        for candidate in tied_keyword.iter().map(|hit| hit.candidate).chain(matches) {
            hits.get_mut(&candidate.id).into_iter().for_each(|hit| hit.add_keyword_score(last));
        }
    }
    if let Some(last @ (score, _)) = last_vector {
        let matches =
            exact_matches.iter().filter(|found| found.vector_score == Some(score)).map(|found| &found.candidate);
        for candidate in tied_vector.iter().map(|hit| hit.candidate).chain(matches) {
            hits.get_mut(&candidate.id).into_iter().for_each(|hit| hit.add_vector_score(last));
        }
    }
}

/// Adds more for each identifier than both rankings can add together.
fn promote_exact_matches(hits: &mut FusedHits, matches: &[ExactMatch], request: &SearchRequest) {
    let identifier_score = 2.0 * (request.fusion_weights.keyword + request.fusion_weights.vector);
    for found in matches {
        if let Some(hit) = hits.get_mut(&found.candidate.id).filter(|hit| found.is_rare || hit.keyword_score.is_some())
        {
            hit.ranked.score += identifier_score * found.weight as f64;
        }
    }
}

/// Yields each hit of `ranking`, with what it adds to its document's score.
fn iterate_contributions<'r, 'a>(
    ranking: &'r [Ranked<'a>],
    weight: f64,
    request: &'r SearchRequest,
) -> impl Iterator<Item = (&'r Ranked<'a>, f64)> {
    // The last hit of the window must count for more than a document outside it.
    let floor = 1.0 / ranking.len() as f64;
    let mut rank = 1;
    ranking.iter().zip(1..).map(move |(hit, position)| {
        if hit.score != ranking[rank - 1].score {
            rank = position;
        }
        let (highest, lowest) = (ranking[0].score, ranking[ranking.len() - 1].score);
        let contribution = match request.fusion {
            _ if !request.is_hybrid() => hit.score,
            Fusion::ReciprocalRank { k } => weight / (k + rank as f64),
            Fusion::NormalizedScore if highest == lowest => weight,
            Fusion::NormalizedScore => weight * (floor + (1.0 - floor) * ((hit.score - lowest) / (highest - lowest))),
        };
        (hit, contribution)
    })
}
