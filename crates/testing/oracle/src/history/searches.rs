//! Checks searches: coverage, tokens, freshness, and the hits against the brute-force answer.

use std::collections::BTreeMap;
use std::rc::Rc;

use raftsearch_model::{
    Consistency, Document, DocumentKey, ErrorCode, LogIndex, SearchRequest, SearchResponse, get_epoch, hash_hit_id,
};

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
    /// By key class; `None` for that of an unreachable shard.
    pub positions: Vec<Option<LogIndex>>,
}

/// Checks what needs no knowledge of the writes, and returns the searches that pass.
pub(super) fn check_envelopes<'a>(history: &'a History, verdict: &mut Verdict) -> Vec<Search<'a>> {
    let mut searches = Vec::new();
    for (event, call) in history.events.iter().map(|event| &event.call).enumerate() {
        let Call::Search { request, result: Some(result) } = call else { continue };
        match result {
            Ok(response) => match check_envelope(history, request, response) {
                Ok(positions) => searches.push(Search { event, request, response, positions }),
                Err((kind, message)) => verdict.report(kind, event, message),
            },
            Err(error) => {
                let is_shard = |shard| history.iterate_settings().any(|settings| shard < settings.shards);
                // A token from before a reindex names other shards.
                let has_token =
                    |shard| request.tokens.iter().any(|token| token.shard == shard || !history.reindexes.is_empty());
                let is_lagging = error.code == ErrorCode::TokenNotReached && has_shard_list(error, has_token);
                if !is_lagging && !is_read_outage(error, is_shard) {
                    verdict.report(ViolationKind::UnexpectedResponse, event, format!("the search returned {error:?}"));
                }
            }
        }
    }
    searches
}

fn check_envelope(
    history: &History,
    request: &SearchRequest,
    response: &SearchResponse,
) -> Result<Vec<Option<LogIndex>>, (ViolationKind, String)> {
    let SearchResponse { hits, total_shards, unreachable_shards, positions, .. } = response;
    let reported = positions.as_deref().unwrap_or_default();
    // A search that reaches no shard does not show whether it followed a reindex.
    let settings = match reported.first() {
        Some(&(_, index)) => history.get_settings(index),
        None => history.reindexes.iter().find(|next| next.shards == *total_shards).unwrap_or(&history.settings),
    };
    let (shard_count, class_count) = (settings.shards, history.count_classes());
    let mut shards: Vec<_> = reported.iter().map(|&(shard, _)| shard).chain(unreachable_shards.clone()).collect();
    shards.sort_unstable();
    let is_complete = *total_shards == shard_count && shards.into_iter().eq(0..shard_count);
    if !is_complete || !(request.allow_partial || unreachable_shards.is_empty()) {
        let message = format!(
            "the positions are {reported:?} and the unreachable shards {unreachable_shards:?} of {total_shards}, with \
             {shard_count} shards and allow_partial {}",
            request.allow_partial
        );
        return Err((ViolationKind::ShardDropped, message));
    }
    let mut positions = vec![None; class_count as usize];
    for &(shard, index) in reported {
        history.list_log_classes(shard, index).for_each(|class| positions[class] = Some(index));
    }
    for token in &request.tokens {
        let position = history.list_log_classes(token.shard, token.index).map(|class| positions[class]).min().flatten();
        if position < Some(token.index) {
            return Err((ViolationKind::TokenIgnored, format!("the position of {token:?} is {position:?}")));
        }
    }
    for Document { key, version, .. } in hits.iter().map(|hit| &hit.document) {
        let position = positions[key.compute_shard(class_count) as usize];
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
        let mut ranking = check_ranking(&oracle, search, timelines, &mut explanations);
        let may_use_previous_version = history.events[search.event].start < history.upgrade_end
            || history.previous_version_searches.contains(&search.event);
        if !matches!(ranking, Ranking::Right) && may_use_previous_version {
            match check_ranking(
                &oracle.with_version(raftsearch_model::FormatVersion::V3),
                search,
                timelines,
                &mut explanations,
            ) {
                Ranking::Wrong(_) => {}
                earlier_ranking => ranking = earlier_ranking,
            }
        }
        match ranking {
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
