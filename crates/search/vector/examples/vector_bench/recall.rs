//! Compares searches with exact ones.

use rand::prelude::*;

use crate::{Filter, Node, Query, Ranking};

/// The rankings of [`print_recall_table`]: a vector search and a hybrid one, each on 1 node and on 30, and a hybrid one
/// on 3. The limits are those that a coordinator requests.
const TABLE_RANKINGS: [Ranking; 5] = [
    Ranking { limit: 10, window: 10, node_count: 1 },
    Ranking { limit: 5, window: 10, node_count: 30 },
    Ranking { limit: 50, window: 50, node_count: 1 },
    Ranking { limit: 31, window: 50, node_count: 3 },
    Ranking { limit: 9, window: 50, node_count: 30 },
];

/// Returns for each of a node's best `length` rows the probability that it is among the best `length` of all nodes.
fn compute_rank_weights(length: usize, node_count: usize) -> Vec<f64> {
    let mut weights = vec![0.0; length];
    for _ in 0..length {
        for rank in (0..length).rev() {
            let previous = if rank == 0 { 1.0 } else { weights[rank - 1] };
            weights[rank] += (previous - weights[rank]) / node_count as f64;
        }
    }
    weights
}

/// Returns the recall of each of `cases`, which is a ranking and the number of its best rows that count. Also returns
/// the mean number of scanned blocks of 32 rows and of byte rows.
fn measure_recalls<'a>(
    node: &Node,
    searches: impl Iterator<Item = (&'a Query, Option<&'a Filter>)>,
    cases: &[(Ranking, usize)],
) -> Vec<(f64, [usize; 2])> {
    let limit = cases.iter().map(|&(ranking, length)| ranking.limit.min(length)).max().unwrap_or(0).max(10);
    let weights: Vec<_> =
        cases.iter().map(|&(ranking, length)| compute_rank_weights(length, ranking.node_count)).collect();
    let mut sums = vec![(0.0, 0.0, [0; 2]); cases.len()];
    let mut search_count = 0;
    for (query, filter) in searches {
        search_count += 1;
        let exact_hits = node.run_search(query, filter, Ranking { limit, window: limit, node_count: 1 }, true).0;
        for (((ranking, _), weights), (found_sum, expected_sum, cost)) in cases.iter().zip(&weights).zip(&mut sums) {
            let (hits, counters) = node.run_search(query, filter, *ranking, false);
            cost[0] += (counters.list_row_count + counters.code_count) / 32;
            cost[1] += counters.byte_row_count;
            for (hit, weight) in exact_hits.iter().zip(weights) {
                *expected_sum += weight;
                *found_sum += weight * f64::from(hits.contains(hit));
            }
        }
    }
    sums.into_iter()
        .map(|(found_sum, expected_sum, cost)| (found_sum / expected_sum, cost.map(|sum| sum / search_count)))
        .collect()
}

/// Prints the recall within the whole of `ranking` and within its best 10.
pub fn print_recall(node: &Node, queries: &[Query], filter: &Filter, ranking: Ranking) {
    let lengths = [ranking.window, ranking.window.min(10)];
    let searches = queries.iter().map(|query| (query, query.is_filtered.then_some(filter)));
    for (length, (recall, _)) in
        lengths.iter().zip(measure_recalls(node, searches, &lengths.map(|length| (ranking, length))))
    {
        print!("recall@{length} {recall:.4}  ");
    }
    println!();
}

/// Prints recall@10 for each of [`TABLE_RANKINGS`] and for filters that are random or keep one region of the space.
pub fn print_recall_table(node: &Node, queries: &[Query]) {
    let mut random = SmallRng::seed_from_u64(3);
    let mut filters = vec![("none".to_owned(), None)];
    for selectivity in [0.5, 0.1, 0.03, 0.001] {
        filters.push((format!("random {selectivity}"), Some(node.create_filter(|_| random.random_bool(selectivity)))));
    }
    let direction = &queries[0].vector;
    let mut scores = Vec::new();
    node.create_filter(|vector| {
        scores.push(node.space.compute_score(direction, vector));
        false
    });
    scores.sort_by(f64::total_cmp);
    for selectivity in [0.5, 0.1] {
        let max_score = scores[(selectivity * scores.len() as f64) as usize];
        let filter = node.create_filter(|vector| node.space.compute_score(direction, vector) <= max_score);
        filters.push((format!("region {selectivity}"), Some(filter)));
    }
    let names = TABLE_RANKINGS.map(|ranking| format!("{}/{}", ranking.window, ranking.node_count));
    println!("recall@10 by window/nodes: {}", names.join(" "));
    for (name, filter) in &filters {
        let searches = queries.iter().map(|query| (query, filter.as_ref()));
        let (recalls, costs): (Vec<_>, Vec<_>) =
            measure_recalls(node, searches, &TABLE_RANKINGS.map(|ranking| (ranking, 10))).into_iter().unzip();
        println!("filter {name:<12} {recalls:.3?}, blocks and byte rows {costs:?}");
    }
}
