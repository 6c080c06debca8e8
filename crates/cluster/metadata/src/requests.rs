//! Applies each client request once, whichever node proposes it and however often.

use std::collections::VecDeque;
use std::sync::Arc;

use raftsearch_model::{CollectionSettings, Error, ErrorCode, LogIndex, ReindexStatus, Result};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Command, Outcome};

/// How many requests' results the state keeps. They take 2 MiB.
const MAX_RECORD_COUNT: usize = 1 << 16;
/// How many of those results keep the description of a collection.
const MAX_DESCRIPTION_COUNT: usize = 1 << 10;

/// A collection's settings and its reindex in progress.
pub type CollectionDescription = (CollectionSettings, Option<ReindexStatus>);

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
    /// The collection that the response describes.
    described_name: Option<String>,
}

/// The results of the latest requests, oldest first. That of a success is the number of documents that it deleted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestRecords {
    results: Arc<VecDeque<(RequestId, Result<u64, ErrorCode>)>>,
    evicted_count: u64,
    descriptions: Arc<VecDeque<(RequestId, Arc<CollectionDescription>)>>,
}

impl ClusterState {
    /// Returns the result of request `id`, if it has finished.
    pub fn find_request_result(&self, id: &RequestId) -> Option<Result<u64>> {
        let (_, result) = self.requests.results.iter().rfind(|(found, _)| found == id)?;
        Some(
            result.map_err(|code| Error::new(code, format!("an earlier attempt of this request failed with `{code}`"))),
        )
    }

    /// Describes the live collection `name`.
    pub fn describe_collection(&self, name: &str) -> Option<CollectionDescription> {
        Some((self.find_live_collection(name)?.settings.clone(), self.get_reindex_status(name)))
    }

    /// Describes the collection of request `id` as that request left it.
    pub fn find_request_description(&self, id: &RequestId) -> Option<CollectionDescription> {
        let (_, description) = self.requests.descriptions.iter().rfind(|(found, _)| found == id)?;
        Some(CollectionDescription::clone(description))
    }

    /// Returns the command that finishes request `id` with what was planned on this state: a command, no change, or an
    /// error. Only if that command is [`Outcome::Outdated`] does the request stay open. A success records the description
    /// of the collection or alias `described_name`.
    pub fn create_request_command(
        &self,
        id: RequestId,
        plan: Result<Option<Command>, ErrorCode>,
        deleted_count: u64,
        described_name: Option<&str>,
    ) -> Command {
        let described_name = described_name.map(|name| self.aliases.get(name).map_or(name, String::as_str).to_owned());
        let RequestRecords { results, evicted_count, .. } = &self.requests;
        let base_count = evicted_count + results.len() as u64;
        Command::Request(Box::new(RequestCommand { id, base_count, plan, deleted_count, described_name }))
    }

    pub(crate) fn apply_request(&mut self, index: LogIndex, request: RequestCommand) -> Result<Outcome> {
        let RequestCommand { id, base_count, plan, deleted_count, described_name } = request;
        if let Some(result) = self.find_request_result(&id) {
            return result.map(|_| Outcome::Done);
        }
        if base_count < self.requests.evicted_count {
            let message = format!("over {MAX_RECORD_COUNT} requests have finished since this one was planned");
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        let outcome = match plan {
            Ok(Some(command)) => self.apply_command(index, command),
            Ok(None) => Ok(Outcome::Done),
            Err(code) => Err(Error::new(code, format!("the request failed with `{code}`"))),
        };
        if outcome != Ok(Outcome::Outdated) {
            let records = &mut self.requests;
            let results = Arc::make_mut(&mut records.results);
            if results.len() == MAX_RECORD_COUNT {
                results.pop_front();
                records.evicted_count += 1;
            }
            results.push_back((id, outcome.as_ref().map(|_| deleted_count).map_err(|error| error.code)));
        }
        if outcome == Ok(Outcome::Done)
            && let Some(description) = described_name.and_then(|name| self.describe_collection(&name))
        {
            let descriptions = Arc::make_mut(&mut self.requests.descriptions);
            if descriptions.len() == MAX_DESCRIPTION_COUNT {
                descriptions.pop_front();
            }
            descriptions.push_back((id, Arc::new(description)));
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
        let drain = state.create_request_command([1; 16], Ok(Some(Command::DrainNode(1))), 0, None);
        assert!(Command::decode(&drain.encode(), FormatVersion::V2).is_err());
        state.apply_command(1, state.create_request_command([1; 16], Err(ErrorCode::NotFound), 0, None)).unwrap_err();
        state = ClusterState::decode(&state.encode()).unwrap();
        assert_eq!(state.apply_command(2, drain.clone()).unwrap_err().code, ErrorCode::NotFound);

        Arc::make_mut(&mut state.requests.results).resize(MAX_RECORD_COUNT, ([2; 16], Ok(0)));
        state.apply_command(3, state.create_request_command([3; 16], Ok(None), 7, None)).unwrap();
        assert_eq!([1, 3].map(|byte| state.find_request_result(&[byte; 16])), [None, Some(Ok(7))]);
        assert_eq!(state.apply_command(4, drain).unwrap_err().code, ErrorCode::OutcomeUnknown);
        assert!(!state.nodes[&1].is_draining);
    }
}
