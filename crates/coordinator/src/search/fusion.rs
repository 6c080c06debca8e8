//! Combines the rankings into the requested page.

use raftsearch_index::RowAddress;
use raftsearch_model::{DocumentKey, Fusion, LogIndex, SearchRequest, ShardId};
use raftsearch_runtime::HashMap;

use super::Part;
use super::ranking::{Ranked, Rankings};

/// A hit whose document is not fetched yet.
pub(super) struct PageEntry {
    pub part_index: usize,
    pub view_index: u32,
    pub row: RowAddress,
    pub shard: ShardId,
    /// The log index of the view that holds the hit.
    pub position: LogIndex,
    pub key: DocumentKey,
    pub score: f64,
    pub keyword_score: Option<f64>,
    pub vector_score: Option<f64>,
}

struct Fused<'a> {
    ranked: Ranked<'a>,
    keyword_score: Option<f64>,
    vector_score: Option<f64>,
}

pub(super) fn select_page(parts: &[Part], rankings: &Rankings, request: &SearchRequest) -> Vec<PageEntry> {
    let is_hybrid = request.is_hybrid();
    let Fusion::ReciprocalRank { k } = request.fusion;
    let get_contribution =
        |index: usize, ranked: &Ranked| if is_hybrid { 1.0 / (k + (index + 1) as f64) } else { ranked.score };

    let mut fused = Vec::with_capacity(rankings.keyword.len() + rankings.vector.len());
    let mut indexes_by_id = HashMap::with_capacity_and_hasher(rankings.keyword.len(), Default::default());
    for (index, hit) in rankings.keyword.iter().enumerate() {
        indexes_by_id.insert(hit.candidate.id.as_str(), index);
        let ranked = Ranked { score: get_contribution(index, hit), ..*hit };
        fused.push(Fused { ranked, keyword_score: Some(hit.score), vector_score: None });
    }
    for (index, hit) in rankings.vector.iter().enumerate() {
        let ranked = Ranked { score: get_contribution(index, hit), ..*hit };
        match indexes_by_id.get(hit.candidate.id.as_str()) {
            Some(&fused_index) => {
                fused[fused_index].ranked.score += ranked.score;
                fused[fused_index].vector_score = Some(hit.score);
            }
            None => fused.push(Fused { ranked, keyword_score: None, vector_score: Some(hit.score) }),
        }
    }
    fused.sort_by(|left, right| left.ranked.compare(&right.ranked));

    let page = fused.into_iter().skip(request.offset).take(request.limit);
    page.map(|Fused { ranked: Ranked { part_index, candidate, score }, keyword_score, vector_score }| PageEntry {
        part_index,
        view_index: candidate.view,
        row: candidate.row,
        shard: parts[part_index].shards[candidate.view as usize],
        position: parts[part_index].positions[candidate.view as usize],
        key: DocumentKey::new(request.tenant.as_str(), candidate.id.as_str()),
        score,
        keyword_score,
        vector_score,
    })
    .collect()
}
