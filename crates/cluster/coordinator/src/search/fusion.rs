//! Combines the rankings into one order.

use std::ops::Range;

use compact_str::CompactString;
use raftsearch_index::{HitIdentity, RowAddress};
use raftsearch_model::{Cursor, FormatVersion, Fusion, FusionWeights, SearchRequest, ShardId};
use raftsearch_runtime::HashMap;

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

/// Returns the documents of both rankings at `ranks` of their fused order, without those that `is_excluded`.
pub(super) fn fuse_rankings(
    parts: &[Part],
    rankings: &Rankings,
    request: &SearchRequest,
    ranks: Range<usize>,
    is_excluded: impl Fn(HitIdentity) -> bool,
) -> Vec<PageEntry> {
    let mut fused = Vec::with_capacity(rankings.keyword.len() + rankings.vector.len());
    let mut indexes_by_id = HashMap::with_capacity_and_hasher(rankings.keyword.len(), Default::default());
    let FusionWeights { keyword: keyword_weight, vector: vector_weight } = request.fusion_weights;
    for (index, (hit, score)) in
        iterate_contributions(&rankings.keyword, keyword_weight, request, rankings.version).enumerate()
    {
        indexes_by_id.insert(hit.candidate.id.as_str(), index);
        let ranked = Ranked { score, ..*hit };
        fused.push(Fused { ranked, keyword_score: Some(hit.score), vector_score: None });
    }
    for (hit, score) in iterate_contributions(&rankings.vector, vector_weight, request, rankings.version) {
        let ranked = Ranked { score, ..*hit };
        match indexes_by_id.get(hit.candidate.id.as_str()) {
            Some(&fused_index) => {
                fused[fused_index].ranked.score += ranked.score;
                fused[fused_index].vector_score = Some(hit.score);
            }
            None => fused.push(Fused { ranked, keyword_score: None, vector_score: Some(hit.score) }),
        }
    }
    if !rankings.exact_matches.is_empty() {
        promote_exact_matches(&mut fused, rankings.exact_matches, request);
    }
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

/// Adds more for each identifier than both rankings can add together.
fn promote_exact_matches<'a>(fused: &mut Vec<Fused<'a>>, matches: &'a [ExactMatch], request: &SearchRequest) {
    let identifier_score = 2.0 * (request.fusion_weights.keyword + request.fusion_weights.vector);
    let indexes_by_id: HashMap<_, _> = fused.iter().map(|hit| hit.ranked.candidate.id.as_str()).zip(0..).collect();
    for &ExactMatch { part_index, ref candidate, weight, is_rare } in matches {
        let score = identifier_score * weight as f64;
        match indexes_by_id.get(candidate.id.as_str()).map(|&index: &usize| &mut fused[index]) {
            Some(hit) if is_rare || hit.keyword_score.is_some() => hit.ranked.score += score,
            None if is_rare => fused.push(Fused {
                ranked: Ranked { part_index, candidate, score },
                keyword_score: None,
                vector_score: None,
            }),
            _ => {}
        }
    }
}

/// Yields each hit of `ranking`, with what it adds to its document's score.
fn iterate_contributions<'r, 'a>(
    ranking: &'r [Ranked<'a>],
    weight: f64,
    request: &'r SearchRequest,
    version: FormatVersion,
) -> impl Iterator<Item = (&'r Ranked<'a>, f64)> {
    // The last hit of the window must count for more than a document outside it.
    let floor = if version >= FormatVersion::V4 { 1.0 / ranking.len() as f64 } else { 0.0 };
    let mut rank = 1;
    ranking.iter().zip(1..).map(move |(hit, position)| {
        if hit.score != ranking[rank - 1].score || version < FormatVersion::V4 {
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
