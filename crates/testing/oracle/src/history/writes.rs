//! Turns the attempts of writes into log entries.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_model::{DocumentKey, ErrorCode, LogIndex, Operation, Result, ShardId, WriteResult};

use super::classes::KeyClasses;
use super::register::LineResult;
use super::{Call, Event, Verdict, ViolationKind};

/// What is known about a [`Write`].
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Outcome {
    /// Every attempt was refused, so the write must never take effect.
    Refused,
    /// The write may take effect at any time after its start.
    Unknown,
    /// The write was evaluated, with one result per operation.
    Evaluated(Vec<LineResult>),
}

/// The operations of one request on one shard, over all attempts. They take effect together, at one log index.
#[derive(Clone, Debug)]
pub(super) struct Write<'a> {
    /// The attempt that determined the outcome.
    pub event: usize,
    pub shard: ShardId,
    pub operations: Vec<&'a Operation>,
    pub outcome: Outcome,
    /// The log index, if a token or a read revealed it.
    pub index: Option<LogIndex>,
    /// The start of the first attempt that was not refused.
    pub start: Duration,
    /// The end of the first attempt that returned the results, if the outcome is [`Outcome::Evaluated`].
    pub end: Duration,
}

impl<'a> Write<'a> {
    /// Returns the keys of the operations, each once.
    pub fn list_keys(&self) -> Vec<&'a DocumentKey> {
        let mut keys: Vec<_> = self.operations.iter().map(|operation| &operation.key).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Adds another attempt of the same write.
    fn merge_attempt(&mut self, attempt: Self, verdict: &mut Verdict) {
        let start = self.start.min(attempt.start);
        match (&self.outcome, &attempt.outcome) {
            (_, Outcome::Refused) => {}
            (Outcome::Refused, _) => *self = attempt,
            (_, Outcome::Unknown) => self.start = start,
            (Outcome::Unknown, _) => *self = Self { start, ..attempt },
            (Outcome::Evaluated(_), Outcome::Evaluated(_)) => {
                if (&self.outcome, self.index) != (&attempt.outcome, attempt.index) {
                    let message = format!(
                        "the retry returned {:?} at {:?}, but event {} returned {:?} at {:?}",
                        attempt.outcome, attempt.index, self.event, self.outcome, self.index
                    );
                    verdict.report(ViolationKind::Idempotency, attempt.event, message);
                }
                (self.start, self.end) = (start, self.end.min(attempt.end));
            }
        }
    }
}

/// Returns the writes of the history, with the attempts under one idempotency key merged.
pub(super) fn collect_writes<'a>(classes: &KeyClasses<'a>, verdict: &mut Verdict) -> Vec<Write<'a>> {
    let history = classes.history;
    let mut writes = Vec::<Write>::new();
    let mut writes_by_scope = BTreeMap::<_, Vec<usize>>::new();
    for (event, Event { start, end, call }) in history.events.iter().enumerate() {
        let Call::Write { operations, is_bulk, idempotency_key, result } = call else { continue };
        let mut lines_by_shard = BTreeMap::<ShardId, Vec<usize>>::new();
        for (line, operation) in operations.iter().enumerate() {
            lines_by_shard.entry(classes.get_class(&operation.key)).or_default().push(line);
        }
        for (shard, lines) in lines_by_shard {
            let (outcome, index) = classify_lines(classes, shard, &lines, result).unwrap_or_else(|message| {
                verdict.report(ViolationKind::UnexpectedResponse, event, message);
                (Outcome::Unknown, None)
            });
            let operations: Vec<_> = lines.iter().map(|&line| &operations[line]).collect();
            let scope = idempotency_key.as_ref().map(|key| (key, shard, (!is_bulk).then_some(&operations[0].key)));
            let attempt = Write { event, shard, operations, outcome, index, start: *start, end: *end };
            let Some(scope) = scope else {
                writes.push(attempt);
                continue;
            };
            let same_scope = writes_by_scope.entry(scope).or_default();
            match same_scope.iter().find(|&&other| writes[other].operations == attempt.operations) {
                Some(&other) => writes[other].merge_attempt(attempt, verdict),
                None => {
                    same_scope.push(writes.len());
                    writes.push(attempt);
                }
            }
        }
    }
    for ((key, ..), same_scope) in writes_by_scope {
        let mut evaluated = same_scope
            .iter()
            .map(|&write| &writes[write])
            .filter(|write| matches!(write.outcome, Outcome::Evaluated(_)));
        if let (Some(first), Some(second)) = (evaluated.next(), evaluated.next()) {
            let message = format!("event {} used the idempotency key {key:?} with another body", first.event);
            verdict.report(ViolationKind::Idempotency, second.event, message);
        }
    }
    writes
}

/// Returns the outcome and the log index of the `lines` of one attempt that belong to `shard`.
fn classify_lines(
    classes: &KeyClasses<'_>,
    shard: ShardId,
    lines: &[usize],
    result: &Option<Result<Vec<Result<WriteResult>>>>,
) -> Result<(Outcome, Option<LogIndex>), String> {
    let results: Vec<Result<&WriteResult, _>> = match result {
        None => return Ok((Outcome::Unknown, None)),
        Some(Err(error)) => lines.iter().map(|_| Err(error)).collect(),
        Some(Ok(results)) => {
            let found = lines.iter().map(|&line| results.get(line).map(Result::as_ref));
            found.collect::<Option<_>>().ok_or_else(|| format!("the response has only {} items", results.len()))?
        }
    };
    let has_only = |codes: &[ErrorCode]| results.iter().all(|result| result.is_err_and(|e| codes.contains(&e.code)));
    if has_only(&[ErrorCode::OutcomeUnknown]) {
        return Ok((Outcome::Unknown, None));
    }
    if has_only(&[ErrorCode::Overloaded, ErrorCode::NoQuorum, ErrorCode::DiskFull, ErrorCode::IdempotencyConflict]) {
        return Ok((Outcome::Refused, None));
    }
    let token = results.iter().flatten().map(|result| result.token).next();
    let is_evaluated = results.iter().all(|result| match result {
        Ok(result) => {
            Some(result.token) == token && Some(result.token.shard) == classes.get_shard(shard, result.token.index)
        }
        Err(error) => {
            matches!(error.code, ErrorCode::VersionConflict | ErrorCode::NotFound | ErrorCode::InvalidRequest)
        }
    });
    if !is_evaluated {
        return Err(format!("the lines of shard {shard} returned {results:?}"));
    }
    let results = results.iter().map(|result| result.map(|result| result.effect).map_err(|error| error.code));
    Ok((Outcome::Evaluated(results.collect()), token.map(|token| token.index)))
}
