//! Checks the cause and the shards that an error names against the periods in which they can have been true.

use std::ops::RangeInclusive;
use std::time::Duration;

use raftsearch_model::{Error, ErrorCode, ShardId};

use super::outages::{blames_switch, lacks_metadata, parse_splitting_shard};
use super::{Call, Event, History, Verdict, ViolationKind};

/// Outside of a [`Condition::MetadataOutage`], every node learns of a split or a switch within this time.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(1);

/// A state of the cluster that lets requests fail. The recorder knows it from its own actions or measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// A node may be unable to read the metadata.
    MetadataOutage,
    /// Any request may be `overloaded`.
    Overload,
    /// A write may be `overloaded`.
    WriteBacklog,
    /// From the first request of a split until its response.
    Split {
        /// The number of earlier reindexes.
        generation: usize,
        /// The shard that is split.
        parent: ShardId,
    },
    /// From the first request of a reindex until a node reports its end.
    Reindex {
        /// The number of reindexes, including this one.
        generation: usize,
    },
}

/// A time in which a condition may have held.
#[derive(Clone, Debug)]
pub struct Period {
    /// The condition.
    pub condition: Condition,
    /// Its start.
    pub start: Duration,
    /// Its end, or [`Duration::MAX`] while it lasts.
    pub end: Duration,
}

impl History {
    /// Records that `condition` may hold from `start` on, unless it does already.
    pub fn begin_period(&mut self, condition: Condition, start: Duration) {
        if !self.periods.iter().any(|period| period.condition == condition && period.end == Duration::MAX) {
            self.periods.push(Period { condition, start, end: Duration::MAX });
        }
    }

    /// Records that `condition` has ended by `end`.
    pub fn end_period(&mut self, condition: Condition, end: Duration) {
        let periods = self.periods.iter_mut().filter(|period| period.condition == condition);
        periods.for_each(|period| period.end = period.end.min(end));
    }

    fn find_period(&self, condition: Condition) -> Option<&Period> {
        self.periods.iter().find(|period| period.condition == condition)
    }

    fn overlaps_condition(&self, event: &Event, condition: Condition) -> bool {
        self.periods.iter().any(|it| it.condition == condition && it.start <= event.end && event.start <= it.end)
    }

    /// Returns whether the node of `event` may have seen a state of the metadata that lasted for `times`.
    fn may_see_state(&self, event: &Event, times: RangeInclusive<Duration>) -> bool {
        *times.start() <= event.end
            && (event.start <= times.end().saturating_add(PROPAGATION_TIMEOUT)
                || self.overlaps_condition(event, Condition::MetadataOutage))
    }

    fn may_see_change(&self, event: &Event, is_change: impl Fn(Condition) -> bool) -> bool {
        self.periods.iter().any(|it| is_change(it.condition) && self.may_see_state(event, it.start..=it.end))
    }

    /// Returns the longest time for which `shard` of `generation` can have served, if it may have existed.
    fn find_lifetime(&self, generation: usize, shard: ShardId) -> Option<RangeInclusive<Duration>> {
        let find_split = |parent| self.find_period(Condition::Split { generation, parent });
        let id_count = self.count_shard_ids(generation);
        let is_child = |&parent: &ShardId| match self.find_children(generation, parent) {
            Some(children) => children.iter().any(|&(child, _)| child == shard),
            None => find_split(parent).is_some() && (id_count..id_count + 2).contains(&shard),
        };
        let creation = match (0..id_count).find(is_child) {
            Some(parent) => find_split(parent),
            None if shard >= id_count => return None,
            None => self.find_period(Condition::Reindex { generation }),
        };
        let replacement = find_split(shard).or(self.find_period(Condition::Reindex { generation: generation + 1 }));
        Some(creation.map_or(Duration::ZERO, |it| it.start)..=replacement.map_or(Duration::MAX, |it| it.end))
    }

    fn may_see_shard(&self, event: &Event, shard: ShardId) -> bool {
        let mut lifetimes = (0..=self.reindexes.len()).filter_map(|generation| self.find_lifetime(generation, shard));
        lifetimes.any(|lifetime| self.may_see_state(event, lifetime))
    }

    fn may_have_cause(&self, event: &Event, error: &Error) -> bool {
        let is_write = matches!(event.call, Call::Write { .. });
        match (error.code, parse_splitting_shard(error)) {
            (ErrorCode::Overloaded, _) => {
                self.overlaps_condition(event, Condition::Overload)
                    || (is_write && self.overlaps_condition(event, Condition::WriteBacklog))
            }
            (ErrorCode::NoQuorum, Some(shard)) => {
                self.may_see_change(event, |it| matches!(it, Condition::Split { parent, .. } if parent == shard))
            }
            (ErrorCode::NoQuorum, _) if blames_switch(error) => {
                self.may_see_change(event, |it| matches!(it, Condition::Reindex { .. }))
            }
            (ErrorCode::NoQuorum, _) if lacks_metadata(error) => {
                self.overlaps_condition(event, Condition::MetadataOutage)
            }
            _ => true,
        }
    }
}

/// Reports each error whose cause did not hold, and each shard that is named before its creation or after its replacement.
pub(super) fn check_causes(history: &History, verdict: &mut Verdict) {
    for (number, event) in history.events.iter().enumerate() {
        let (errors, mut shards) = match &event.call {
            Call::Write { result: Some(Ok(results)), .. } => {
                (results.iter().filter_map(|result| result.as_ref().err()).collect(), Vec::new())
            }
            Call::Search { result: Some(Ok(response)), .. } => (Vec::new(), response.unreachable_shards.clone()),
            Call::Write { result: Some(Err(error)), .. }
            | Call::Get { result: Some(Err(error)), .. }
            | Call::Search { result: Some(Err(error)), .. }
            | Call::FailedRead { error } => (vec![error], Vec::new()),
            _ => continue,
        };
        if let Some(error) = errors.iter().find(|error| !history.may_have_cause(event, error)) {
            verdict.report(ViolationKind::FalseCause, number, format!("no recorded period explains {error:?}"));
        }
        shards.extend(errors.iter().flat_map(|error| &error.unreachable_shards));
        if let Some(shard) = shards.into_iter().find(|&shard| !history.may_see_shard(event, shard)) {
            verdict.report(ViolationKind::FalseCause, number, format!("shard {shard} was not live at that time"));
        }
    }
}
