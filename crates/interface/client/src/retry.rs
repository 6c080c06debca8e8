//! Retries of reads and of writes.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use hyper::http::response::Parts;
use hyper_util::client::legacy::connect::HttpInfo;
use raftsearch_model::{Error, ErrorCode, WriteResult};

use crate::transport::{DecodeBody, Failure, Request, Transport};
use crate::{ClientError, Result};

const INITIAL_DELAY: Duration = Duration::from_millis(20);
pub(crate) const MAX_DELAY: Duration = Duration::from_secs(1);
/// How long a shard remembers an idempotency key at least.
const KEY_RETENTION: Duration = Duration::from_secs(600);

/// Exponential backoff with jitter, up to the client's `retry_timeout` after the first failure.
struct Backoff {
    retry_timeout: Duration,
    deadline: Option<Instant>,
    delay: Duration,
    /// Nodes that may still be tried at once, whatever the deadline, after a node failed to respond.
    failover_count: usize,
}

impl Backoff {
    fn new(transport: &Transport) -> Self {
        let retry_timeout = transport.options.retry_timeout;
        Self { retry_timeout, deadline: None, delay: INITIAL_DELAY, failover_count: transport.get_node_count() - 1 }
    }

    /// Waits for the next attempt after a failure. Returns false if there is none.
    async fn wait(&mut self, Failure { error, retry_after, .. }: &Failure) -> bool {
        if !error.is_transient() {
            return false;
        }
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + self.retry_timeout);
        if error.get_code().is_none() && self.failover_count > 0 {
            self.failover_count -= 1;
            return true;
        }
        let delay = self.delay.mul_f64(rand::random_range(0.5..1.0)).saturating_add(*retry_after);
        if delay > deadline.saturating_duration_since(Instant::now()) {
            return false;
        }
        tokio::time::sleep(delay).await;
        self.delay = (self.delay * 2).min(MAX_DELAY);
        true
    }
}

/// Sends a request that is safe to repeat.
pub(crate) async fn send_idempotent<T>(
    transport: &Transport,
    request: &Request,
    decode_body: DecodeBody<T>,
) -> Result<T> {
    let mut backoff = Backoff::new(transport);
    loop {
        match transport.send(request, decode_body).await {
            Err(failure) if backoff.wait(&failure).await => {}
            result => return result.map_err(|failure| failure.error),
        }
    }
}

pub(crate) fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// What the headers of a response say about the other attempts of its request.
#[derive(Default)]
struct ResponseScope {
    /// The result is recorded as that of every attempt.
    is_recorded: bool,
    /// The node got the request from this client's socket, so no proxy can have repeated it.
    is_direct: bool,
}

fn is_direct_response(head: &Parts) -> bool {
    let reported = head.headers.get("raftsearch-client-address").and_then(|value| value.to_str().ok()?.parse().ok());
    let local = head.extensions.get::<HttpInfo>().map(HttpInfo::local_addr);
    reported.zip(local).is_some_and(|(reported, local): (SocketAddr, _)| {
        (reported.ip(), reported.port()) == (local.ip().to_canonical(), local.port())
    })
}

/// Sends one attempt of a request that has an effect.
async fn send_attempt<T>(
    transport: &Transport,
    request: &Request,
    decode_body: DecodeBody<T>,
) -> (Result<T, Failure>, ResponseScope) {
    let mut scope = ResponseScope::default();
    let inspect_head = |head: &Parts| {
        scope.is_recorded = head.headers.contains_key("raftsearch-recorded");
        scope.is_direct = is_direct_response(head);
    };
    let mut result = transport.send_and_inspect(request, decode_body, inspect_head).await;
    if let Err(Failure { error: ClientError::Api(error), is_from_proxy: false, .. }) = &mut result
        && !scope.is_direct
    {
        convert_indirect_refusal(error);
    }
    (result, scope)
}

/// Makes a transient refusal an unknown outcome, because a proxy may have sent the request to another node first.
fn convert_indirect_refusal(error: &mut Error) {
    if error.code != ErrorCode::OutcomeUnknown && ClientError::Api(error.clone()).is_transient() {
        let cause = error.message.replace("; the write was not applied", "").replace("; it was not applied", "");
        error.message =
            format!("a proxy may have sent the write to another node before this refusal: {}: {cause}", error.code);
        error.code = ErrorCode::OutcomeUnknown;
    }
}

/// Sends a change of the metadata or a mass deletion. It is refused only if no attempt can have applied. With an
/// idempotency key, it succeeds only if no attempt can apply later.
pub(crate) async fn send_mutation<T>(
    transport: &Transport,
    request: &Request,
    decode_body: DecodeBody<T>,
) -> Result<T> {
    let is_unknown = |error: &ClientError| error.get_code() == Some(ErrorCode::OutcomeUnknown);
    let (mut backoff, mut was_unknown) = (Backoff::new(transport), false);
    loop {
        let (result, ResponseScope { is_recorded, .. }) = send_attempt(transport, request, decode_body).await;
        let failure = match result {
            result if is_recorded => return result.map_err(|failure| failure.error),
            Ok(value) => return Ok(value),
            Err(failure) => failure,
        };
        let error = mark_outcome_unknown(failure.error.clone());
        was_unknown |= is_unknown(&error);
        if error.has_recovered_groups() || !backoff.wait(&failure).await {
            return Err(if was_unknown && !is_unknown(&error) { create_unknown_error(&error) } else { error });
        }
    }
}

/// The outcome of each operation of a write request.
pub(crate) type Outcomes = Vec<raftsearch_model::Result<WriteResult>>;

/// Sends a write request until every operation has a final outcome or the retries end. `request` must have an
/// idempotency key. Fails as a whole only if no response had per-operation outcomes.
pub(crate) async fn send_write(
    transport: &Transport,
    request: &Request,
    decode_body: DecodeBody<Outcomes>,
) -> Result<Outcomes> {
    let mut backoff = Backoff::new(transport);
    let mut known: Option<Result<Outcomes>> = None;
    let mut key_expiry = None;
    loop {
        // Unlike `Instant`, it advances while the machine is suspended.
        let start = SystemTime::now();
        let (attempt, failure) = match send_attempt(transport, request, decode_body).await {
            (Ok(mut outcomes), scope) => {
                let errors = outcomes.iter_mut().filter_map(|outcome| outcome.as_mut().err());
                errors.filter(|_| !scope.is_direct).for_each(convert_indirect_refusal);
                (Ok(outcomes), None)
            }
            (Err(failure), _) => (Err(mark_outcome_unknown(failure.error.clone())), Some(failure)),
        };
        let is_from_proxy = failure.as_ref().is_some_and(|failure| failure.is_from_proxy);
        let is_refusal = |error: &ClientError| rank_error(error) <= Evidence::Refused;
        if !attempt.as_ref().is_err_and(is_refusal) {
            key_expiry.get_or_insert(start + KEY_RETENTION);
        }
        let merged = match known {
            Some(earlier) if is_from_proxy && !earlier.as_ref().is_err_and(is_refusal) => earlier,
            Some(earlier) => merge_attempts(earlier, attempt),
            None => attempt,
        };
        let failure = failure.or_else(|| {
            let errors = merged.iter().flatten().filter_map(|outcome| outcome.clone().err());
            errors.map(ClientError::Api).find(ClientError::is_transient).map(Failure::from)
        });
        match failure {
            Some(failure)
                if backoff.wait(&failure).await && key_expiry.is_none_or(|expiry| SystemTime::now() < expiry) =>
            {
                known = Some(merged)
            }
            _ => return merged,
        }
    }
}

fn mark_outcome_unknown(error: ClientError) -> ClientError {
    if matches!(error, ClientError::Response { .. }) { create_unknown_error(&error) } else { error }
}

fn create_unknown_error(cause: &ClientError) -> ClientError {
    ClientError::Api(describe_unknown_outcome(cause))
}

fn describe_unknown_outcome(cause: &dyn std::fmt::Display) -> Error {
    Error::new(ErrorCode::OutcomeUnknown, format!("the write may have been applied: {cause}"))
}

/// Combines two attempts. A refusal speaks of its own attempt alone, so it never hides an earlier result.
fn merge_attempts(earlier: Result<Outcomes>, later: Result<Outcomes>) -> Result<Outcomes> {
    let select = |earlier: raftsearch_model::Result<WriteResult>, later| {
        if rank_outcome(&earlier) > rank_outcome(&later) { earlier } else { later }
    };
    match (earlier, later) {
        (Ok(earlier), Ok(later)) if has_lost_key(&earlier, &later) => {
            Ok(earlier.iter().zip(later).map(revoke_outcome).collect())
        }
        (Ok(earlier), Ok(later)) => Ok(earlier.into_iter().zip(later).map(|(a, b)| select(a, b)).collect()),
        (Ok(outcomes), Err(ClientError::Api(error))) | (Err(ClientError::Api(error)), Ok(outcomes)) => {
            Ok(outcomes.into_iter().map(|outcome| select(Err(error.clone()), outcome)).collect())
        }
        (Ok(outcomes), Err(_)) | (Err(_), Ok(outcomes)) => Ok(outcomes),
        (Err(earlier), Err(later)) => Err(if rank_error(&earlier) > rank_error(&later) { earlier } else { later }),
    }
}

/// Returns what is known after a lost key. The write of an `earlier` outcome may remain although `later` is a refusal.
fn revoke_outcome(
    (earlier, later): (&raftsearch_model::Result<WriteResult>, raftsearch_model::Result<WriteResult>),
) -> raftsearch_model::Result<WriteResult> {
    let may_remain = matches!(rank_outcome(earlier), Evidence::Unknown | Evidence::Committed)
        && rank_outcome(&later) < Evidence::Unknown;
    later.map_err(|error| if may_remain { describe_unknown_outcome(&error) } else { error })
}

/// Returns whether `later` has evaluated a committed line again. Another collection has then taken the name, or a forced
/// recovery has lost the writes of some shards.
fn has_lost_key(earlier: &Outcomes, later: &Outcomes) -> bool {
    let mut pairs = earlier.iter().zip(later);
    pairs.any(|(earlier, later)| earlier.is_ok() && rank_outcome(later) >= Evidence::Rejected && earlier != later)
}

/// How much an attempt's outcome says about the write as a whole, in ascending order.
#[derive(PartialEq, PartialOrd)]
enum Evidence {
    NotSent,
    Refused,
    Unknown,
    /// The state machine evaluated the write and rejected it.
    Rejected,
    Committed,
}

fn rank_outcome(outcome: &raftsearch_model::Result<WriteResult>) -> Evidence {
    outcome.as_ref().map_or_else(|error| rank_error(&ClientError::Api(error.clone())), |_| Evidence::Committed)
}

fn rank_error(error: &ClientError) -> Evidence {
    use ErrorCode::*;
    match error.get_code() {
        None => Evidence::NotSent,
        Some(OutcomeUnknown) => Evidence::Unknown,
        _ if error.get_reason() == Some(raftsearch_model::ErrorReason::AliasTarget) => Evidence::Refused,
        Some(InvalidRequest | NotFound | VersionConflict | IdempotencyConflict | TooLarge) => Evidence::Rejected,
        Some(_) => Evidence::Refused,
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::{Token, WriteEffect};

    use super::*;

    #[test]
    fn committed_line_is_not_refused_after_another_shard_has_lost_its_key() {
        let commit =
            |index: u64| Ok(WriteResult { token: Token::new(1, 0, index.into()), effect: WriteEffect::Updated });
        let refusal = || Err(Error::new(ErrorCode::NoQuorum, ""));
        let merged =
            merge_attempts(Ok(vec![commit(5), commit(5), refusal()]), Ok(vec![commit(6), refusal(), refusal()]));
        let codes = Vec::from_iter(merged.unwrap().into_iter().map(|outcome| outcome.err().map(|error| error.code)));
        assert_eq!(codes, [None, Some(ErrorCode::OutcomeUnknown), Some(ErrorCode::NoQuorum)]);
    }
}
