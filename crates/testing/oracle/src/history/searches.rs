//! Checks searches: coverage, tokens, freshness, and the hits against the brute-force answer.

use std::collections::BTreeMap;
use std::rc::Rc;

use raftsearch_model::{
    Consistency, Document, DocumentKey, ErrorCode, LogIndex, SearchRequest, SearchResponse, ShardId, Token, get_epoch,
    hash_hit_id,
};

use super::classes::KeyClasses;
use super::order::ShardOrder;
use super::outages::{has_shard_list, is_read_outage};
use super::register::State;
use super::timeline::Timeline;
use super::{Call, History, Verdict, ViolationKind};
use crate::Oracle;

/// The most combinations of document states that are ranked for one search.
const MAX_RANKING_COUNT: usize = 1000;
/// Wrong rankings are costly to prove, so the comparison ends after this many.
const MAX_WRONG_RANKING_COUNT: usize = 20;

/// A successful search whose hits all lie in its tenant and within its positions.
pub(super) struct Search<'a> {
    pub event: usize,
    pub request: &'a SearchRequest,
    pub response: &'a SearchResponse,
    /// By key class; `None` for that of a shard which is unreachable or outside the span.
    pub positions: Vec<Option<LogIndex>>,
}

/// Checks what needs no knowledge of the writes, and returns the searches that pass.
pub(super) fn check_envelopes<'a>(classes: &KeyClasses<'a>, verdict: &mut Verdict) -> Vec<Search<'a>> {
    let history = classes.history;
    let mut searches = Vec::new();
    for (event, call) in history.events.iter().map(|event| &event.call).enumerate() {
        let Call::Search { request, result: Some(result) } = call else { continue };
        match result {
            Ok(response) => match check_envelope(classes, request, response) {
                Ok(positions) => searches.push(Search { event, request, response, positions }),
                Err((kind, message)) => verdict.report(kind, event, message),
            },
            Err(error) => {
                let is_shard = |shard| iterate_spans(history, request, &[shard]).any(|(_, span)| span.contains(&shard));
                // A token from before a reindex names other shards.
                let has_token = |shard| {
                    let is_inherited = |token: &Token| history.is_descendant(shard, token.shard);
                    request.tokens.iter().any(|token| is_inherited(token) || !history.reindexes.is_empty())
                };
                let is_lagging = error.code == ErrorCode::TokenNotReached
                    && has_shard_list(error, |shard| is_shard(shard) && has_token(shard));
                if !is_lagging && !is_read_outage(error, is_shard) {
                    verdict.report(ViolationKind::UnexpectedResponse, event, format!("the search returned {error:?}"));
                }
            }
        }
    }
    searches
}

/// Returns each generation, with its shards that can hold the tenant of `request` while `unsplit_shards` are live.
fn iterate_spans(
    history: &History,
    request: &SearchRequest,
    unsplit_shards: &[ShardId],
) -> impl Iterator<Item = (usize, Vec<ShardId>)> {
    (0..=history.reindexes.len()).filter_map(|generation| {
        Some((generation, history.find_split_span(&request.tenant, generation, |it| !unsplit_shards.contains(&it))?))
    })
}

fn check_envelope(
    classes: &KeyClasses<'_>,
    request: &SearchRequest,
    response: &SearchResponse,
) -> Result<Vec<Option<LogIndex>>, (ViolationKind, String)> {
    let SearchResponse { hits, total_shards, unreachable_shards, positions, .. } = response;
    let reported = positions.as_deref().unwrap_or_default();
    let history = classes.history;
    let mut shards: Vec<_> = reported.iter().map(|&(shard, _)| shard).chain(unreachable_shards.clone()).collect();
    shards.sort_unstable();
    // A search that reaches no shard does not show whether it followed a reindex.
    let is_searched = |generation| reported.iter().all(|&(_, index)| history.find_generation(index) == generation);
    let spans =
        Vec::from_iter(iterate_spans(history, request, &shards).filter(|&(generation, _)| is_searched(generation)));
    let is_allowed = *total_shards as usize == shards.len() && (request.allow_partial || unreachable_shards.is_empty());
    let describe_coverage = || {
        format!(
            "the positions are {reported:?} and the unreachable shards {unreachable_shards:?} of {total_shards}, with \
             the generations and spans {spans:?} and allow_partial {}",
            request.allow_partial
        )
    };
    let covered = spans.iter().filter(|(_, span)| is_allowed && *span == shards);
    let results = covered.map(|&(generation, _)| check_tokens(classes, request, generation, &shards, reported));
    let positions = results.reduce(Result::or).ok_or_else(|| (ViolationKind::ShardDropped, describe_coverage()))??;
    for Document { key, version, .. } in hits.iter().map(|hit| &hit.document) {
        let position = positions[classes.get_class(key) as usize];
        if key.tenant != request.tenant {
            return Err((ViolationKind::ForeignDocument, format!("tenant {:?} got the hit {key:?}", request.tenant)));
        }
        if position < Some(*version) {
            return Err((ViolationKind::NotAPrefix, format!("{key:?} has version {version} at position {position:?}")));
        }
    }
    check_cursor(request, response)?;
    Ok(positions)
}

/// Checks the tokens of a search of `shards` of `generation`, and returns its positions by key class.
fn check_tokens(
    classes: &KeyClasses<'_>,
    request: &SearchRequest,
    generation: usize,
    shards: &[ShardId],
    reported: &[(ShardId, LogIndex)],
) -> Result<Vec<Option<LogIndex>>, (ViolationKind, String)> {
    let (mut positions, mut is_in_span) = (vec![None; classes.count_classes()], vec![false; classes.count_classes()]);
    shards
        .iter()
        .flat_map(|&shard| classes.get_shard_classes(generation, shard))
        .for_each(|&class| is_in_span[class] = true);
    for &(shard, index) in reported {
        classes.get_shard_classes(generation, shard).iter().for_each(|&class| positions[class] = Some(index));
    }
    for token in &request.tokens {
        let token_classes = classes.get_shard_classes(classes.history.find_generation(token.index), token.shard).iter();
        let position = token_classes.filter(|&&class| is_in_span[class]).map(|&class| positions[class]).min();
        if let Some(position) = position.filter(|&position| position < Some(token.index)) {
            return Err((ViolationKind::TokenIgnored, format!("the position of {token:?} is {position:?}")));
        }
    }
    Ok(positions)
}

/// A full page without an `offset` has a cursor, which lists exactly its hits and those of the earlier pages.
fn check_cursor(request: &SearchRequest, response: &SearchResponse) -> Result<(), (ViolationKind, String)> {
    let page_hashes = response.hits.iter().map(|hit| hash_hit_id(&hit.document.key.id));
    let hashes = request.get_returned_hits().iter().copied().chain(page_hashes);
    let expected =
        (request.offset == 0 && response.hits.len() == request.limit).then(|| Vec::from_iter(hashes.flatten()));
    match response.cursor.as_ref().map(|cursor| &cursor.sort_key) {
        actual if actual == expected.as_ref() => Ok(()),
        actual => Err((ViolationKind::WrongCursor, format!("the cursor lists {actual:?}, expected {expected:?}"))),
    }
}

/// Checks the positions of `linearizable` searches, and the hits of all.
pub(super) fn check_answers(
    history: &History,
    searches: &[Search<'_>],
    orders: &[ShardOrder],
    timelines: &BTreeMap<&DocumentKey, Timeline<'_>>,
    verdict: &mut Verdict,
) {
    for search in searches.iter().filter(|search| search.request.consistency == Consistency::Linearizable) {
        for (shard, (order, position)) in orders.iter().zip(&search.positions).enumerate() {
            let floor = order.get_floor(history.events[search.event].start);
            // Until the new shards of a reindex accept a write, the old ones have the same documents.
            let is_equivalent = |position| {
                !history.reindexes.is_empty()
                    && get_epoch(position) < get_epoch(floor.index)
                    && !order.has_used_index(position, floor.index)
            };
            if let Some(position) = position.filter(|&position| position < floor.index && !is_equivalent(position)) {
                let (event, index) = (floor.event, floor.index);
                let message = format!("shard {shard} has position {position}, but event {event} saw {index} before");
                verdict.report(ViolationKind::StaleSearch, search.event, message);
            }
        }
    }
    let mut timelines_by_tenant = BTreeMap::<&str, Vec<&Timeline>>::new();
    timelines.iter().for_each(|(key, timeline)| timelines_by_tenant.entry(&key.tenant).or_default().push(timeline));
    let (mut wrong_count, mut explanations) = (0, BTreeMap::new());
    for search in searches {
        let timelines = timelines_by_tenant.get(search.request.tenant.as_str()).map_or(&[][..], Vec::as_slice);
        let settings = history.get_settings(search.positions.iter().flatten().next().copied().unwrap_or(0));
        let oracle = Oracle::new(settings).expect("the settings of a collection name a known analyzer");
        match check_ranking(&oracle, search, timelines, &mut explanations) {
            Ranking::Right => verdict.ranked_search_count += 1,
            Ranking::Undecided => verdict.undecided_events.push(search.event),
            Ranking::Wrong(message) => {
                verdict.report(ViolationKind::WrongRanking, search.event, message);
                wrong_count += 1;
            }
        }
        if wrong_count == MAX_WRONG_RANKING_COUNT {
            return;
        }
    }
}

enum Ranking {
    Right,
    Undecided,
    Wrong(String),
}

/// `explanations` holds the states that unlocated writes gave documents in earlier searches. They are tried first.
fn check_ranking<'a>(
    oracle: &Oracle,
    search: &Search<'_>,
    timelines: &[&Timeline<'a>],
    explanations: &mut BTreeMap<&'a DocumentKey, State>,
) -> Ranking {
    let covered: Vec<_> =
        timelines.iter().filter_map(|timeline| Some((timeline, search.positions[timeline.shard as usize]?))).collect();
    let mut states: Vec<State> =
        covered.iter().map(|(timeline, position)| timeline.get_likely_state(*position).cloned()).collect();
    let check =
        |states: &[State]| oracle.check(search.request, states.iter().flatten().map(Rc::as_ref), &search.response.hits);
    let Err(mismatch) = check(&states) else { return Ranking::Right };

    let mut explorer = Explorer { alternatives: Vec::new(), remaining_count: MAX_RANKING_COUNT };
    let mut is_complete = true;
    for (number, (timeline, position)) in covered.iter().enumerate() {
        let possible = timeline.list_states(*position);
        is_complete &= possible.is_some();
        let mut others = possible.unwrap_or_default();
        if let Some(state) = explanations.get(timeline.key).filter(|state| others.contains(state)) {
            states[number] = state.clone();
        }
        others.retain(|state| *state != states[number]);
        if !others.is_empty() {
            explorer.alternatives.push((number, others));
        }
    }
    let accept = |states: &[State]| check(states).is_ok();
    if (0..=explorer.alternatives.len()).any(|change_count| explorer.find(&mut states, 0, change_count, &accept)) {
        let numbers = explorer.alternatives.iter().map(|&(number, _)| number);
        explanations.extend(numbers.map(|number| (covered[number].0.key, states[number].clone())));
        Ranking::Right
    } else if is_complete && explorer.remaining_count > 0 {
        Ranking::Wrong(format!("at the positions {:?}, {mismatch}", search.positions))
    } else {
        Ranking::Undecided
    }
}

/// Tries the combinations of states that unlocated writes allow.
struct Explorer {
    /// A document's number, and its possible states other than the likely one.
    alternatives: Vec<(usize, Vec<State>)>,
    remaining_count: usize,
}

impl Explorer {
    /// Returns whether changing `change_count` documents, from `alternatives[first]` on, satisfies `accept`.
    fn find(
        &mut self,
        states: &mut [State],
        first: usize,
        change_count: usize,
        accept: &dyn Fn(&[State]) -> bool,
    ) -> bool {
        if change_count == 0 {
            self.remaining_count -= 1;
            return accept(states);
        }
        for next in first..=self.alternatives.len() - change_count {
            let (number, others) = self.alternatives[next].clone();
            for other in others {
                if self.remaining_count == 0 {
                    return false;
                }
                let likely = std::mem::replace(&mut states[number], other);
                if self.find(states, next + 1, change_count - 1, accept) {
                    return true;
                }
                states[number] = likely;
            }
        }
        false
    }
}
