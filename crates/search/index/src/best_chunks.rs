//! Selects the chunks of `include_chunks`. The replica does so, because only they need to leave it.

use raftsearch_model::{Content, FusionWeights};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::TextQuery;
use serde::{Deserialize, Serialize};

use crate::writer::check_vector;
use crate::{IndexError, Result, View};

/// What reciprocal rank fusion adds to the rank of a chunk.
const RANK_CONSTANT: f64 = 60.0;

/// Orders the chunks of a document, best first. Ties keep their stored order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkSelection {
    /// How many chunks are selected.
    pub count: usize,
    /// Whether the other chunks follow them, without their vectors.
    pub keeps_other_texts: bool,
    /// Whether the document and the selected chunks keep their vectors.
    pub include_vector: bool,
    /// The text of the search.
    pub text: Option<TextQuery>,
    /// The pattern of `text` and the weight of each identifier, whose chunks come first.
    pub identifiers: Vec<(usize, usize)>,
    /// The vector of the search.
    pub vector: Option<Vec<f32>>,
    /// The weights of both rankings.
    pub weights: FusionWeights,
    /// The text fields whose chunks are removed first.
    pub hidden_fields: Vec<String>,
}

impl ChunkSelection {
    /// Reduces `content`, which is from `view`, and has its vectors if this has `vector` or `include_vector`.
    pub(crate) fn apply_to(&self, content: &mut Content, view: &View) -> Result<()> {
        content.chunks.retain(|chunk| !self.hidden_fields.contains(&chunk.field));
        if content.chunks.len() > 1 {
            let order = self.rank_chunks(content, view)?;
            let mut chunks = Vec::from_iter(std::mem::take(&mut content.chunks).into_iter().map(Some));
            let count = if self.keeps_other_texts { chunks.len() } else { self.count };
            content.chunks = order.into_iter().take(count).filter_map(|index| chunks[index].take()).collect();
        }
        content.vector.take_if(|_| !self.include_vector);
        let vector_count = if self.include_vector { self.count } else { 0 };
        content.chunks.iter_mut().skip(vector_count).for_each(|chunk| chunk.vector = None);
        Ok(())
    }

    /// Returns the indexes of the chunks of `content`, best first.
    fn rank_chunks(&self, content: &Content, view: &View) -> Result<Vec<usize>> {
        let chunks = &content.chunks;
        let (mut fused_scores, mut priorities) = (vec![0.0; chunks.len()], vec![(0, 0); chunks.len()]);
        if let Some(text) = &self.text {
            if !text.is_consistent() {
                return Err(IndexError::InvalidArgument("`text` refers to a pattern that it lacks".into()));
            }
            let language = view.analyzer.find_document_language(&content.metadata);
            let scores = text.score_chunks(language.map_or(view.analyzer, |it| it.analyzer), chunks, &self.identifiers);
            if self.weights.keyword > 0.0 {
                priorities = scores.iter().map(|score| (score.identifier_weight, score.phrase_count)).collect();
            }
            let ranking = scores.into_iter().enumerate().filter_map(|(index, score)| Some((index, score.bm25?)));
            add_ranking(&mut fused_scores, ranking.collect(), self.weights.keyword);
        }
        if let Some(query) = self.vector.as_ref().filter(|query| !should_stop(chunks.len() * query.len())) {
            check_vector(query, view.space.get_dimensions())?;
            let vectors =
                chunks.iter().enumerate().filter_map(|(index, chunk)| Some((index, chunk.vector.as_ref()?.as_slice())));
            let (indexes, vectors): (Vec<_>, Vec<_>) = vectors.unzip();
            let ranking = indexes.into_iter().zip(view.space.compute_scores(query, vectors));
            add_ranking(&mut fused_scores, ranking.collect(), self.weights.vector);
        }
        let mut order = Vec::from_iter(0..chunks.len());
        order.sort_by(|&left, &right| {
            priorities[right].cmp(&priorities[left]).then(fused_scores[right].total_cmp(&fused_scores[left]))
        });
        Ok(order)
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
