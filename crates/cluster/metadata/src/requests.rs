//! Applies each client request once, whichever node proposes it and however often.

use std::collections::VecDeque;
use std::sync::Arc;

use raftsearch_model::{Error, ErrorCode, LogIndex, Result};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Command, Outcome};

/// How many requests' results the state keeps. They take 2 MiB.
const MAX_RECORD_COUNT: usize = 1 << 16;

/// Identifies all attempts of one request.
pub type RequestId = [u8; 16];

/// One attempt to finish a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestCommand {
    id: RequestId,
    /// How many requests had finished in the state that was planned on.
    base_count: u64,
    plan: Result<Option<Command>, ErrorCode>,
    deleted_count: u64,
}

/// The results of the latest requests, oldest first. That of a success is the number of documents that it deleted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestRecords {
    results: Arc<VecDeque<(RequestId, Result<u64, ErrorCode>)>>,
    evicted_count: u64,
}

impl ClusterState {
    /// Returns the result of request `id`, if it has finished.
    pub fn find_request_result(&self, id: &RequestId) -> Option<Result<u64>> {
        let (_, result) = self.extension_3.requests.results.iter().rfind(|(found, _)| found == id)?;
        Some(
            result.map_err(|code| Error::new(code, format!("an earlier attempt of this request failed with `{code}`"))),
        )
    }

    /// Returns the command that finishes request `id` with what was planned on this state: a command, no change, or an
    /// error. Only if that command is [`Outcome::Outdated`] does the request stay open.
    pub fn create_request_command(
        &self,
        id: RequestId,
        plan: Result<Option<Command>, ErrorCode>,
        deleted_count: u64,
    ) -> Command {
        let RequestRecords { results, evicted_count } = &self.extension_3.requests;
        let base_count = evicted_count + results.len() as u64;
        Command::Request(Box::new(RequestCommand { id, base_count, plan, deleted_count }))
    }

    pub(crate) fn apply_request(&mut self, index: LogIndex, request: RequestCommand) -> Result<Outcome> {
        let RequestCommand { id, base_count, plan, deleted_count } = request;
        if let Some(result) = self.find_request_result(&id) {
            return result.map(|_| Outcome::Done);
        }
        if base_count < self.extension_3.requests.evicted_count {
            let message = format!("over {MAX_RECORD_COUNT} requests have finished since this one was planned");
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        let outcome = match plan {
            Ok(Some(command)) => self.apply_command(index, command),
            Ok(None) => Ok(Outcome::Done),
            Err(code) => Err(Error::new(code, format!("the request failed with `{code}`"))),
        };
        if outcome != Ok(Outcome::Outdated) {
            let records = &mut self.extension_3.requests;
            let results = Arc::make_mut(&mut records.results);
            if results.len() == MAX_RECORD_COUNT {
                results.pop_front();
                records.evicted_count += 1;
            }
            results.push_back((id, outcome.as_ref().map(|_| deleted_count).map_err(|error| error.code)));
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::FormatVersion;

    use super::*;

    #[test]
    fn duplicate_has_no_effect_after_a_checkpoint_or_the_eviction_of_its_result() {
        let mut state = ClusterState::create_initial((1..=2).map(|node| (node, String::new(), node)));
        state.version = FormatVersion::V3;
        let drain = state.create_request_command([1; 16], Ok(Some(Command::DrainNode(1))), 0);
        assert!(Command::decode(&drain.encode(), FormatVersion::V2).is_err());
        state.apply_command(1, state.create_request_command([1; 16], Err(ErrorCode::NotFound), 0)).unwrap_err();
        state = ClusterState::decode(&state.encode()).unwrap();
        assert_eq!(state.apply_command(2, drain.clone()).unwrap_err().code, ErrorCode::NotFound);

        Arc::make_mut(&mut state.extension_3.requests.results).resize(MAX_RECORD_COUNT, ([2; 16], Ok(0)));
        state.apply_command(3, state.create_request_command([3; 16], Ok(None), 7)).unwrap();
        assert_eq!([1, 3].map(|byte| state.find_request_result(&[byte; 16])), [None, Some(Ok(7))]);
        assert_eq!(state.apply_command(4, drain).unwrap_err().code, ErrorCode::OutcomeUnknown);
        assert!(!state.nodes[&1].is_draining);
    }
}
