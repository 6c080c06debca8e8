//! Selects the chunks of `include_chunks`.

use raftsearch_analyzer::{Analyzer, Identifier};
use raftsearch_index::VectorSpace;
use raftsearch_model::{Content, FusionWeights, Hit, Result, SearchRequest};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::TextQuery;

use super::Search;
use super::query::select_analyzer;

/// What reciprocal rank fusion adds to the rank of a chunk.
const RANK_CONSTANT: f64 = 60.0;

struct ChunkRanker {
    analyzer: Analyzer,
    text: Option<TextQuery>,
    identifiers: Vec<Identifier<usize>>,
    space: VectorSpace,
    vector: Option<Vec<f32>>,
}

impl Search<'_> {
    /// Reduces the chunks of each of `hits` to its best `count`, and removes the vectors that only their ranking needed.
    pub(super) async fn retain_best_chunks(&self, hits: &mut Vec<Hit>, count: usize) -> Result<()> {
        let ranker = ChunkRanker {
            analyzer: select_analyzer(self.routes, self.request)?,
            text: self.queries.text.clone(),
            identifiers: self.queries.identifiers.clone(),
            space: VectorSpace::new(self.routes.settings.dimensions as usize, self.routes.settings.metric),
            vector: self.queries.get_vector().map(Vec::from),
        };
        // The step changes nothing, because it is repeated after an interruption.
        let rank_chunks = move |hits: &mut Vec<Hit>, request: &SearchRequest| {
            let contents = hits.iter().map(|hit| &hit.document.content).take_while(|_| !should_stop(500));
            Ok(Vec::from_iter(contents.map(|content| ranker.rank_chunks(content, request.fusion_weights))))
        };
        let orders = self.resources.run_step(hits, rank_chunks).await?;
        for (content, order) in hits.iter_mut().map(|hit| &mut hit.document.content).zip(orders) {
            let mut chunks = Vec::from_iter(content.chunks.drain(..).map(Some));
            content.chunks = order.into_iter().take(count).filter_map(|index| chunks[index].take()).collect();
            if !self.request.include_vector {
                content.vector = None;
                content.chunks.iter_mut().for_each(|chunk| chunk.vector = None);
            }
        }
        Ok(())
    }
}

impl ChunkRanker {
    /// Returns the indexes of the chunks of `content`, best first. Ties keep their stored order.
    fn rank_chunks(&self, content: &Content, weights: FusionWeights) -> Vec<usize> {
        let chunks = &content.chunks;
        let (mut fused_scores, mut identifier_weights) = (vec![0.0; chunks.len()], vec![0; chunks.len()]);
        if let Some(text) = self.text.as_ref().filter(|_| chunks.len() > 1) {
            let language = self.analyzer.find_document_language(&content.metadata);
            let scores = text.score_chunks(
                language.map_or(self.analyzer, |language| language.analyzer),
                chunks,
                &self.identifiers,
            );
            identifier_weights = scores.iter().map(|score| score.identifier_weight).collect();
            let ranking = scores.into_iter().enumerate().filter_map(|(index, score)| Some((index, score.bm25?)));
            add_ranking(&mut fused_scores, ranking.collect(), weights.keyword);
        }
        if let Some(query) = self.vector.as_ref().filter(|query| !should_stop(chunks.len() * query.len())) {
            let vectors =
                chunks.iter().enumerate().filter_map(|(index, chunk)| Some((index, chunk.vector.as_ref()?.as_slice())));
            let (indexes, vectors): (Vec<_>, Vec<_>) = vectors.unzip();
            let ranking = indexes.into_iter().zip(self.space.compute_scores(query, vectors));
            add_ranking(&mut fused_scores, ranking.collect(), weights.vector);
        }
        let mut order = Vec::from_iter(0..chunks.len());
        order.sort_by(|&left, &right| {
            identifier_weights[right]
                .cmp(&identifier_weights[left])
                .then(fused_scores[right].total_cmp(&fused_scores[left]))
        });
        order
    }
}

/// Adds the reciprocal rank of each `(index, score)` of `ranking` to `fused_scores`. Equal scores share a rank.
fn add_ranking(fused_scores: &mut [f64], mut ranking: Vec<(usize, f64)>, weight: f64) {
    ranking.sort_by(|left, right| right.1.total_cmp(&left.1));
    for &(index, score) in &ranking {
        let rank = 1 + ranking.partition_point(|&(_, other)| other > score);
        fused_scores[index] += weight / (RANK_CONSTANT + rank as f64);
    }
}
