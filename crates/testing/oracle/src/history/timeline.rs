//! Replays each document along its shard's log.
//!
//! The replay assumes that no unlocated write took effect: one whose outcome is unknown and whose index no read
//! revealed. Only where that fails does it enumerate the states that such writes allow.

use std::collections::BTreeMap;
use std::rc::Rc;

use raftsearch_model::{Document, DocumentKey, ErrorCode, LogIndex, ShardId};

use super::classes::KeyClasses;
use super::order::{Evidence, ShardOrder};
use super::reads::Read;
use super::register::{State, UNKNOWN_VERSION, apply_operation, describe_state, erases_plain_text};
use super::writes::{Outcome, Write};
use super::{History, Verdict, ViolationKind};

/// The most states of one document that the checker enumerates.
const MAX_STATE_COUNT: usize = 256;

/// What is known to have happened at a log index.
#[derive(Clone, Copy, Debug)]
enum Fact<'a> {
    /// The write was evaluated.
    Write(&'a Write<'a>),
    /// The document had this state. If the index comes from real time, `floor_event` showed that it was committed.
    Read { read: &'a Read<'a>, document: &'a Document, floor_event: Option<usize> },
}

#[derive(Clone, Debug)]
struct Point<'a> {
    index: LogIndex,
    fact: Fact<'a>,
    /// A possible state after the fact.
    state: State,
    /// Whether `state` is the only possible one.
    is_certain: bool,
}

/// The states of one document over its shard's log.
#[derive(Debug)]
pub(super) struct Timeline<'a> {
    pub key: &'a DocumentKey,
    pub shard: ShardId,
    order: &'a ShardOrder,
    /// By ascending index, a write before the reads at its index.
    points: Vec<Point<'a>>,
    /// The unlocated writes, newest first.
    unlocated_writes: Vec<UnlocatedWrite<'a>>,
}

#[derive(Debug)]
struct UnlocatedWrite<'a> {
    write: &'a Write<'a>,
    /// The write's index exceeds this one.
    floor: LogIndex,
    /// See [`ShardOrder::list_shared_indexes`].
    shared_indexes: Vec<LogIndex>,
}

/// Everything that a history says about one document.
#[derive(Default)]
struct Records<'a> {
    writes: Vec<&'a Write<'a>>,
    reads: Vec<&'a Read<'a>>,
}

/// Replays every document, and checks each write result and read against its states.
pub(super) fn replay_documents<'a>(
    classes: &KeyClasses<'_>,
    writes: &'a [Write<'a>],
    reads: &'a [Read<'a>],
    orders: &'a [ShardOrder],
    verdict: &mut Verdict,
) -> BTreeMap<&'a DocumentKey, Timeline<'a>> {
    let history = classes.history;
    let mut records_by_key = BTreeMap::<&DocumentKey, Records>::new();
    for write in writes.iter().filter(|write| write.outcome != Outcome::Refused) {
        write.list_keys().into_iter().for_each(|key| records_by_key.entry(key).or_default().writes.push(write));
    }
    reads.iter().for_each(|read| records_by_key.entry(read.key).or_default().reads.push(read));
    let replay = |(key, records): (&'a DocumentKey, Records<'a>)| {
        let shard = classes.get_class(key);
        let order = &orders[shard as usize];
        let mut timeline = Timeline { key, shard, order, points: Vec::new(), unlocated_writes: Vec::new() };
        timeline.replay_facts(history, &records, verdict);
        timeline.check_failed_writes(&records, verdict);
        timeline.check_absences(history, &records, verdict);
        (key, timeline)
    };
    records_by_key.into_iter().map(replay).collect()
}

impl<'a> Timeline<'a> {
    /// Returns the state at `index` that the replay found.
    pub fn get_likely_state(&self, index: LogIndex) -> Option<&Rc<Document>> {
        self.points[..self.count_points(index)].last()?.state.as_ref()
    }

    /// Returns every possible state at `index`, or `None` if there are too many.
    pub fn list_states(&self, index: LogIndex) -> Option<Vec<State>> {
        let (earlier, later) = self.points.split_at(self.count_points(index));
        // A version that is read later was not replaced in between.
        if let Some(Point { fact: Fact::Read { document, .. }, state, .. }) = later.first()
            && document.version <= index
        {
            return Some(vec![state.clone()]);
        }
        self.enumerate_states(earlier, index)
    }

    fn count_points(&self, index: LogIndex) -> usize {
        self.points.partition_point(|point| point.index <= index)
    }

    /// Returns the possible states at `index`, which is at or after the last of `points`.
    fn enumerate_states(&self, points: &[Point<'a>], index: LogIndex) -> Option<Vec<State>> {
        let (mut states, mut after, uncertain_points) = match points.iter().rposition(|point| point.is_certain) {
            Some(last) => (vec![points[last].state.clone()], points[last].index, &points[last + 1..]),
            None => (vec![None], 0, points),
        };
        for point in uncertain_points {
            self.add_unlocated_effects(&mut states, after, point.index.saturating_sub(1))?;
            let mut next_states = Vec::new();
            for state in states.iter().filter_map(|state| self.apply_fact(state, point.index, point.fact)) {
                insert_state(&mut next_states, state);
            }
            (states, after) = (next_states, point.index);
        }
        self.add_unlocated_effects(&mut states, after, index)?;
        Some(states)
    }

    /// Adds the states that unlocated writes above `after`, up to `last`, lead to. Fails if there are too many.
    fn add_unlocated_effects(&self, states: &mut Vec<State>, after: LogIndex, last: LogIndex) -> Option<()> {
        let fits = |it: &&UnlocatedWrite| {
            let after = after.max(it.floor);
            self.order.has_unused_index(after, last)
                || it.shared_indexes.iter().any(|&index| after < index && index <= last)
        };
        let writes: Vec<_> = self.unlocated_writes.iter().filter(fits).collect();
        let mut number = 0;
        while let Some(state) = states.get(number).cloned() {
            for UnlocatedWrite { write, .. } in &writes {
                insert_state(states, self.apply_write(&state, write, UNKNOWN_VERSION).0);
            }
            if states.len() > MAX_STATE_COUNT {
                return None;
            }
            number += 1;
        }
        Some(())
    }

    /// Returns the state after `write`, and whether its known results follow from `state`.
    fn apply_write(&self, state: &State, write: &Write<'_>, version: LogIndex) -> (State, bool) {
        let (mut state, mut is_consistent) = (state.clone(), true);
        for (line, operation) in write.operations.iter().enumerate().filter(|(_, line)| line.key == *self.key) {
            let is_invalid = matches!(&write.outcome, Outcome::Evaluated(results) if results[line] == Err(ErrorCode::InvalidRequest));
            if erases_plain_text(&state, operation) {
                is_consistent &= is_invalid || write.outcome == Outcome::Unknown;
                continue;
            }
            let result = apply_operation(&mut state, operation, version);
            is_consistent &= !matches!(&write.outcome, Outcome::Evaluated(results) if results[line] != result);
        }
        (state, is_consistent)
    }

    /// Returns the state after `fact`, or `None` if `state` contradicts it.
    fn apply_fact(&self, state: &State, index: LogIndex, fact: Fact<'_>) -> Option<State> {
        match fact {
            Fact::Write(write) => {
                let (state, is_consistent) = self.apply_write(state, write, index);
                is_consistent.then_some(state)
            }
            Fact::Read { document, .. } => (state.as_deref() == Some(document)).then(|| state.clone()),
        }
    }

    /// Returns whether the state after `write` does not depend on the state before it.
    fn is_overwrite(&self, write: &Write<'_>) -> bool {
        write.operations.iter().enumerate().any(|(line, operation)| {
            let has_succeeded = matches!(&write.outcome, Outcome::Evaluated(results) if results[line].is_ok());
            operation.key == *self.key
                && !operation.change.is_patch()
                && (has_succeeded || operation.if_version.is_none())
        })
    }

    fn collect_facts(&mut self, history: &History, records: &Records<'a>) -> Vec<(LogIndex, Fact<'a>)> {
        let mut facts = Vec::new();
        for &write in &records.writes {
            match write.index {
                Some(index) => facts.push((index, Fact::Write(write))),
                None if write.outcome == Outcome::Unknown => {
                    let floor = self.order.get_floor(write.start).index;
                    let shared_indexes = self.order.list_shared_indexes(history, write.event);
                    self.unlocated_writes.push(UnlocatedWrite { write, floor, shared_indexes });
                }
                None => {}
            }
        }
        self.unlocated_writes.sort_by_key(|it| std::cmp::Reverse(it.write.start));
        for &read in &records.reads {
            let Some(document) = read.document else { continue };
            let seen_index = read.position.unwrap_or(document.version);
            facts.push((seen_index, Fact::Read { read, document, floor_event: None }));
            let Evidence { index, event, .. } = self.order.get_floor(history.events[read.event].start);
            if read.is_current && index > seen_index {
                facts.push((index, Fact::Read { read, document, floor_event: Some(event) }));
            }
        }
        facts.sort_by_key(|&(index, fact)| (index, matches!(fact, Fact::Read { .. })));
        facts
    }

    fn replay_facts(&mut self, history: &History, records: &Records<'a>, verdict: &mut Verdict) {
        for (index, fact) in self.collect_facts(history, records) {
            let likely = self.points.last().and_then(|point| point.state.clone());
            let (event, last_before, mut is_certain) = match fact {
                Fact::Write(write) => (write.event, index.saturating_sub(1), self.is_overwrite(write)),
                Fact::Read { read, .. } => (read.event, index, true),
            };
            let find_state = || {
                let states = self.enumerate_states(&self.points, last_before)?;
                Some(states.iter().find_map(|state| self.apply_fact(state, index, fact)))
            };
            let state = match (self.apply_fact(&likely, index, fact).map(Some).or_else(find_state), fact) {
                (Some(Some(state)), _) => state,
                (None, Fact::Read { document, .. }) => {
                    verdict.undecided_events.push(event);
                    Some(Rc::new(document.clone()))
                }
                (None, Fact::Write(write)) => {
                    verdict.undecided_events.push(event);
                    self.assume_results(&likely, write, index)
                }
                (Some(None), Fact::Read { read, document, floor_event }) => {
                    self.report_read(read, document, floor_event, index, verdict);
                    continue;
                }
                (Some(None), Fact::Write(write)) => {
                    self.report_write(write, likely.as_deref(), verdict);
                    is_certain = true;
                    self.assume_results(&likely, write, index)
                }
            };
            self.points.push(Point { index, fact, state, is_certain });
        }
    }

    /// Returns the state after the lines of `write` that succeeded, whatever their `if_version`.
    fn assume_results(&self, state: &State, write: &Write<'_>, version: LogIndex) -> State {
        let mut state = state.clone();
        let Outcome::Evaluated(results) = &write.outcome else { return state };
        for (&operation, result) in write.operations.iter().zip(results) {
            if operation.key == *self.key && result.is_ok() {
                let mut operation = operation.clone();
                operation.if_version = None;
                apply_operation(&mut state, &operation, version).ok();
            }
        }
        state
    }

    fn report_write(&self, write: &Write<'_>, state: Option<&Document>, verdict: &mut Verdict) {
        let (key, state) = (self.key, describe_state(state));
        let message =
            format!("{:?} at index {:?} does not follow from {key:?} with {state}", write.outcome, write.index);
        verdict.report(ViolationKind::WriteResult, write.event, message);
    }

    fn report_read(
        &self,
        read: &Read<'_>,
        document: &Document,
        floor_event: Option<usize>,
        index: LogIndex,
        verdict: &mut Verdict,
    ) {
        let expected = self.get_likely_state(index).map(Rc::as_ref);
        let kind = match (floor_event, read.position) {
            _ if expected.is_some_and(|expected| expected.version == document.version) => ViolationKind::MixedContent,
            (_, None) => ViolationKind::StaleRead,
            (Some(_), Some(_)) => ViolationKind::StaleHit,
            (None, Some(_)) => ViolationKind::NotAPrefix,
        };
        let (key, actual, expected) = (self.key, describe_state(Some(document)), describe_state(expected));
        let cause = floor_event.map_or(String::new(), |event| format!(" (committed before, as event {event} shows)"));
        let message = format!("{key:?} has {actual}, but shard {} at index {index}{cause} has {expected}", self.shard);
        verdict.report(kind, read.event, message);
    }

    /// Returns whether a state between the indexes `first` and `last` can satisfy `accept`, or `None` if that is
    /// undecided.
    fn has_state(&self, first: LogIndex, last: LogIndex, accept: impl Fn(&State) -> bool) -> Option<bool> {
        let points = self.points.get(self.count_points(first)..self.count_points(last)).unwrap_or_default();
        if accept(&self.get_likely_state(first).cloned()) || points.iter().any(|point| accept(&point.state)) {
            return Some(true);
        }
        // The set of possible states only grows between two points.
        for index in points.iter().map(|point| point.index - 1).chain([last]) {
            if self.list_states(index)?.iter().any(&accept) {
                return Some(true);
            }
        }
        Some(false)
    }

    /// Checks the writes whose lines all failed, which reveal no index.
    fn check_failed_writes(&self, records: &Records<'_>, verdict: &mut Verdict) {
        for write in records.writes.iter().filter(|write| write.index.is_none() && write.outcome != Outcome::Unknown) {
            let (first, last) = (self.order.get_floor(write.start).index, self.order.get_ceiling(write.end));
            match self.has_state(first, last, |state| self.apply_write(state, write, UNKNOWN_VERSION).1) {
                Some(true) => {}
                Some(false) => self.report_write(write, self.get_likely_state(first).map(Rc::as_ref), verdict),
                None => verdict.undecided_events.push(write.event),
            }
        }
    }

    /// Checks the gets that found no document, and that the version which they missed is not read again.
    fn check_absences(&self, history: &History, records: &Records<'_>, verdict: &mut Verdict) {
        let mut last_reads = BTreeMap::<LogIndex, &Read>::new();
        for read in records.reads.iter().filter(|read| read.is_current) {
            let Some(document) = read.document else { continue };
            let last = last_reads.entry(document.version).or_insert(read);
            if history.events[read.event].start > history.events[last.event].start {
                *last = read;
            }
        }
        for read in records.reads.iter().filter(|read| read.document.is_none()) {
            let event = &history.events[read.event];
            let (floor, last) = (self.order.get_floor(event.start), self.order.get_ceiling(event.end));
            let expected = self.get_likely_state(floor.index).map(Rc::as_ref);
            let later_read = expected.and_then(|document| last_reads.get(&document.version));
            let later_read = later_read.filter(|later| history.events[later.event].start > event.end);
            let cause = match (later_read, self.has_state(floor.index, last, Option::is_none)) {
                (Some(later), _) => format!("event {} later read it again", later.event),
                (None, Some(false)) => "no delete followed".to_owned(),
                (None, Some(true)) => continue,
                (None, None) => {
                    verdict.undecided_events.push(read.event);
                    continue;
                }
            };
            let (key, index, expected) = (self.key, floor.index, describe_state(expected));
            let message = format!("{key:?} was not found, but index {index} has {expected}, and {cause}");
            verdict.report(ViolationKind::StaleRead, read.event, message);
        }
    }
}

fn insert_state(states: &mut Vec<State>, state: State) {
    if !states.contains(&state) {
        states.push(state);
    }
}
