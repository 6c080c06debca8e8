//! Commits a client's change of the metadata at most once.

use raftsearch_metadata::{ClusterState, CollectionDescription, Command, Outcome, RequestId};
use raftsearch_model::{Error, ErrorCode, LogIndex, Result};

use super::Context;
use crate::Node;

/// What decides whether a request may still take effect.
#[derive(Clone, Debug, Default)]
pub struct RequestScope {
    /// Equal in all attempts of a request. Once one of them has finished, the others return its result.
    pub request_id: Option<RequestId>,
    /// The stored API key that authorized the request. Its revocation ends the request.
    pub api_key_id: Option<String>,
}

impl RequestScope {
    /// Names the share of the recorded results that the API key's requests of one `kind` take.
    pub(super) fn format_caller(&self, kind: &str) -> String {
        self.api_key_id.as_ref().map_or_else(|| kind.to_owned(), |id| format!("{kind} of API key {id}"))
    }
}

impl Node {
    /// Returns a handle for one change of the metadata, or one deletion of many documents.
    pub fn with_scope(&self, scope: RequestScope) -> Self {
        Self(self.0.clone(), scope)
    }

    /// Returns the result of request `id` if it has finished, so that no attempt of it can take effect any more.
    pub fn find_request_result(&self, id: &RequestId) -> Option<Result<u64>> {
        self.0.member.get()?.catalog.get_state().find_request_result(id)
    }

    /// Returns whether an attempt has finished the request of this handle's scope.
    pub fn is_request_finished(&self) -> bool {
        self.1.request_id.is_some_and(|id| self.find_request_result(&id).is_some())
    }
}

impl Context<'_> {
    /// Commits the command that `plan` returns for the current metadata, if any. It plans again only if the command was
    /// certainly not applied. A request calls it once.
    pub(super) async fn commit_request(
        &self,
        plan: impl FnMut(&ClusterState) -> Result<Option<Command>>,
    ) -> Result<()> {
        self.finish_request(0, None, plan).await.map(drop)
    }

    /// Like [`Context::commit_request`]. Returns the collection or alias `name` as the attempt that finished first left
    /// it, if that is recorded.
    pub(super) async fn commit_described_request(
        &self,
        name: &str,
        plan: impl FnMut(&ClusterState) -> Result<Option<Command>>,
    ) -> Result<Option<CollectionDescription>> {
        self.finish_request(0, self.scope.request_id.map(|_| name), plan).await?;
        Ok(self.scope.request_id.and_then(|id| self.member.catalog.get_state().find_request_description(&id)))
    }

    /// Like [`Context::commit_request`]. Returns the `deleted_count` of the attempt that finished first.
    pub(super) async fn finish_request(
        &self,
        deleted_count: u64,
        described_name: Option<&str>,
        mut plan: impl FnMut(&ClusterState) -> Result<Option<Command>>,
    ) -> Result<u64> {
        let Self { member, deadline, scope, .. } = *self;
        let id = scope.request_id.unwrap_or_else(|| self.generate_request_id());
        let caller = self.admitted_caller.map_or_else(|| scope.format_caller("metadata changes"), str::to_owned);
        self.sync_catalog().await?;
        // Whether a proposal may have been applied without a reply, or may still be.
        let mut is_unresolved = false;
        loop {
            let state = member.catalog.get_state();
            if let Some(result) = state.find_request_result(&id) {
                return result;
            }
            let planned = self.check_api_key(&state).and_then(|()| plan(&state));
            let refusal = planned.as_ref().err().cloned();
            // An attempt that changes nothing is recorded too, because another one may arrive when it would.
            let needs_record = is_unresolved || scope.request_id.is_some() && refusal.as_ref().is_none_or(is_final);
            if !needs_record && !matches!(planned, Ok(Some(_))) {
                return planned.map(|_| deleted_count);
            }
            if !is_unresolved && self.admitted_caller.is_none() {
                self.check_share(&caller)?;
            }
            let planned = planned.map_err(|error| error.code);
            let command = state.create_request_command(id, planned, deleted_count, described_name).with_caller(&caller);
            match member.propose_tracked_command(command, &mut is_unresolved, deadline).await {
                Ok(Ok(Outcome::Done)) => {
                    return member.catalog.get_state().find_request_result(&id).unwrap_or(Ok(deleted_count));
                }
                Ok(Err(error)) => {
                    return Err(refusal.filter(|refusal| refusal.code == error.code).unwrap_or(error));
                }
                Ok(_) => {}
                Err(error) if is_unresolved && error.code != ErrorCode::OutcomeUnknown => {
                    return Err(create_unresolved_error(&format!("the next one failed with `{}`", error.code)));
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Fails if the recorded results of `caller` fill its share.
    pub(super) fn check_share(&self, caller: &str) -> Result<()> {
        if self.member.catalog.get_state().request_log.has_room(caller, self.member.config.tuning.request_log_bytes) {
            return Ok(());
        }
        let message =
            format!("the results of too many recent {caller} are kept for retries; the write was not applied");
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    /// Commits an entry without effect, and returns a metadata index above every earlier result.
    pub(super) async fn advance_metadata_index(&self) -> Result<LogIndex> {
        self.member.propose_command(Command::ExpireRecords(0), self.deadline).await?;
        Ok(self.member.catalog.get_state().index)
    }

    fn generate_request_id(&self) -> RequestId {
        let generate_bits = || u128::from(self.member.runtime.random.generate_u64());
        (generate_bits() << 64 | generate_bits()).to_le_bytes()
    }

    /// Fails if another attempt has finished the request, or its API key was revoked. So what was read before a success
    /// was written before any attempt returned.
    pub(super) async fn confirm_request(&self) -> Result<()> {
        let Self { member, scope, .. } = *self;
        if scope.request_id.is_some() || scope.api_key_id.is_some() && !member.key_lease.is_valid(member.runtime.now())
        {
            self.sync_catalog().await?;
        }
        if self.find_request_result().is_some() {
            return Err(Error::new(ErrorCode::IdempotencyConflict, "another attempt has finished the request"));
        }
        self.check_api_key(&member.catalog.get_state())
    }

    pub(super) fn find_request_result(&self) -> Option<Result<u64>> {
        self.member.catalog.get_state().find_request_result(&self.scope.request_id?)
    }

    fn check_api_key(&self, state: &ClusterState) -> Result<()> {
        let Some(id) = &self.scope.api_key_id else { return Ok(()) };
        state.check_key(id, self.member.runtime.clock.get_unix_time_ms())
    }
}

/// Returns whether a client takes `error` for the result of its request, instead of retrying later or with another key.
fn is_final(error: &Error) -> bool {
    error.code.get_http_status() < 500 && !matches!(error.code, ErrorCode::Overloaded | ErrorCode::Unauthenticated)
}

fn create_unresolved_error(detail: &str) -> Error {
    let message =
        format!("the metadata group did not answer a proposal of the change, and may have applied it; {detail}");
    Error::new(ErrorCode::OutcomeUnknown, message)
}

/// Returns the error of a request that fails with `cause` after its commit. Any other code would deny its effect.
pub(super) fn create_committed_error(cause: Error) -> Error {
    let reason = cause.message.trim_end_matches("; the write was not applied");
    Error::new(ErrorCode::OutcomeUnknown, format!("the change was committed, but {reason}"))
}
