//! Makes each group take one position in a ranking, and in the fusion of two.

use raftsearch_index::HitIdentity;
use raftsearch_runtime::{HashMap, HashSet};

use super::identifiers::ExactMatch;
use super::ranking::{Ranked, Rankings};

/// Sorts `ranking`, and keeps the best document of each of the first `count` groups. It continues up to
/// `max_tied_count` groups while they have the score of the last of those.
pub(super) fn keep_best_groups(ranking: &mut Vec<Ranked>, count: usize, max_tied_count: usize) {
    ranking.sort_unstable_by(Ranked::compare);
    let (mut groups, mut last_score) = (HashSet::default(), f64::NAN);
    ranking.retain(|hit| {
        let max_count = if hit.score == last_score { count.max(max_tied_count) } else { count };
        let is_kept = groups.len() < max_count && groups.insert(hit.candidate.get_identity());
        if is_kept {
            last_score = hit.score;
        }
        is_kept
    });
}

/// Returns for each group the one of `matches` that has the highest weight, among those that count.
pub(super) fn select_exact_matches(matches: &[ExactMatch], rankings: &Rankings) -> Vec<ExactMatch> {
    let ranked_ids: HashSet<_> =
        rankings.keyword.iter().chain(&rankings.tied_keyword).map(|hit| hit.candidate.id.as_str()).collect();
    let mut counted: Vec<_> =
        matches.iter().filter(|found| found.is_rare || ranked_ids.contains(found.candidate.id.as_str())).collect();
    counted.sort_by_key(|found| (std::cmp::Reverse(found.weight), &found.candidate.id));
    let mut groups = HashSet::default();
    counted.into_iter().filter(|found| groups.insert(found.candidate.get_identity())).cloned().collect()
}

/// Returns `rankings` with the same document for a group everywhere, so that they are fused by group. It is the group's
/// exact match, or else its document with the better rank, or else that of the keyword ranking.
pub(super) fn unify_groups<'a>(rankings: &Rankings<'a>, exact_matches: &'a [ExactMatch]) -> Rankings<'a> {
    let mut documents: HashMap<HitIdentity, _> = HashMap::default();
    let by_rank = (0..rankings.keyword.len().max(rankings.vector.len()))
        .flat_map(|rank| rankings.keyword.get(rank).into_iter().chain(rankings.vector.get(rank)))
        .chain(rankings.tied_keyword.iter().chain(&rankings.tied_vector))
        .map(|hit| (hit.part_index, hit.candidate));
    for (part_index, candidate) in exact_matches.iter().map(|found| (found.part_index, &found.candidate)).chain(by_rank)
    {
        documents.entry(candidate.get_identity()).or_insert((part_index, candidate));
    }
    let replace_document = |hit: &Ranked<'a>| {
        let (part_index, candidate) = documents[&hit.candidate.get_identity()];
        Ranked { part_index, candidate, score: hit.score }
    };
    Rankings {
        keyword: rankings.keyword.iter().map(replace_document).collect(),
        vector: rankings.vector.iter().map(replace_document).collect(),
        tied_keyword: rankings.tied_keyword.iter().map(replace_document).collect(),
        tied_vector: rankings.tied_vector.iter().map(replace_document).collect(),
        exact_matches,
    }
}
