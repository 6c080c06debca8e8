//! Compares the approximate vector ranking, and the hybrid ranking that it is part of, with the exact ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_index::{Candidate, CombinedIndex, Query, SearchPlan, VectorQuery, View, compute_node_limit};
use raftsearch_model::ShardId;

/// The hits of a search, and the constant of reciprocal rank fusion.
const HIT_COUNT: usize = 10;
const RANK_CONSTANT: f64 = 60.0;

/// Some shards, and their indexes.
pub struct Node {
    pub views: Vec<(ShardId, Arc<View>)>,
    pub combined: Arc<CombinedIndex>,
}

impl Node {
    fn rank_by_vector(&self, query: &Query, limit: usize, exact: bool) -> anyhow::Result<Vec<Candidate>> {
        let (shards, views): (Vec<_>, Vec<&View>) = self.views.iter().map(|(shard, view)| (*shard, &**view)).unzip();
        let vector = query.vector.clone().map(|vector| VectorQuery { limit, exact, ..vector });
        let query = Query { keyword: None, vector, ..query.clone() };
        Ok(self.combined.search_views(&shards, &views, &query, |_| true)?.unwrap_or_default().vector)
    }
}

/// The found and the expected hits of many searches.
#[derive(Clone, Copy, Default)]
pub struct Recall {
    found_count: f64,
    expected_count: f64,
}

impl Recall {
    fn add_hit(&mut self, weight: f64, is_found: bool) {
        self.found_count += weight * f64::from(is_found);
        self.expected_count += weight;
    }

    pub fn get_value(self) -> f64 {
        self.found_count / self.expected_count
    }
}

fn get_window(query: &Query) -> usize {
    query.vector.as_ref().map_or(0, |vector| vector.window)
}

/// Adds the vector recall@10 of a cluster in which `node` has `share` of the rows. Each of the node's exact hits counts
/// with the probability that it is among the cluster's best.
pub fn estimate_share_recall(node: &Node, share: f64, query: &Query, recall: &mut Recall) -> anyhow::Result<()> {
    let mut weights = [0.0; HIT_COUNT];
    for rank in (0..HIT_COUNT).flat_map(|_| (0..HIT_COUNT).rev()) {
        weights[rank] += (rank.checked_sub(1).map_or(1.0, |previous| weights[previous]) - weights[rank]) * share;
    }
    let hits =
        node.rank_by_vector(query, compute_node_limit(get_window(query), share).min(get_window(query)), false)?;
    for (expected, weight) in node.rank_by_vector(query, HIT_COUNT, true)?.iter().zip(weights) {
        recall.add_hit(weight, hits.iter().any(|hit| hit.id == expected.id));
    }
    Ok(())
}

/// Adds the recall@10 of the vector ranking and of the hybrid ranking of a cluster of `nodes`.
pub fn measure_cluster_recall(nodes: &[Node], query: &Query, recalls: &mut [Recall; 2]) -> anyhow::Result<()> {
    let window = get_window(query);
    let views: Vec<&View> = nodes.iter().flat_map(|node| &node.views).map(|(_, view)| &**view).collect();
    let mut keyword_query = Query { vector: None, ..query.clone() };
    keyword_query.keyword.iter_mut().for_each(|keyword| keyword.limit = window);
    let keyword_hits = SearchPlan::new(&views, &keyword_query)?.execute()?.keyword;
    let list_best_ids = |exact| {
        let mut hits = Vec::new();
        for node in nodes {
            let limit = compute_node_limit(window, node.views.len() as f64 / views.len() as f64).min(window);
            hits.extend(node.rank_by_vector(query, if exact { window } else { limit }, exact)?);
        }
        hits.sort_by(Candidate::compare_rank);
        let mut scores = BTreeMap::<&str, f64>::new();
        let keyword_ranks = (1..).zip(keyword_hits.iter().map(|hit| &hit.candidate));
        for (rank, hit) in (1..).zip(&hits).take(window).chain(keyword_ranks) {
            *scores.entry(&hit.id).or_default() += 1.0 / (RANK_CONSTANT + f64::from(rank));
        }
        let mut fused = Vec::from_iter(scores);
        fused.sort_by(|left, right| right.1.total_cmp(&left.1));
        let vector_ids: Vec<_> = hits.iter().take(HIT_COUNT).map(|hit| hit.id.to_string()).collect();
        anyhow::Ok([vector_ids, fused.iter().take(HIT_COUNT).map(|(id, _)| id.to_string()).collect()])
    };
    for ((recall, found), expected) in recalls.iter_mut().zip(list_best_ids(false)?).zip(list_best_ids(true)?) {
        expected.iter().for_each(|id| recall.add_hit(1.0, found.contains(id)));
    }
    Ok(())
}
