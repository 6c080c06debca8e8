//! Applies each client request once, whichever node proposes it and however often.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use raftsearch_model::{CollectionSettings, Error, ErrorCode, FormatVersion, LogIndex, ReindexStatus, Result};
use serde::{Deserialize, Serialize};

use crate::request_log::RequestResult;
use crate::{ClusterState, Command, Outcome};

/// How many requests' results the state keeps below version 4. They take 2 MiB.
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
    /// Whose share of [`ClusterState::request_log`] the result takes.
    #[serde(default, with = "raftsearch_model::tagged")]
    caller: String,
}

impl RequestCommand {
    /// Returns the change that the request makes, if any.
    pub(crate) fn get_command(&self) -> Option<&Command> {
        self.plan.as_ref().ok()?.as_ref()
    }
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
        let find_version_3_result = || self.requests.results.iter().rfind(|(found, _)| found == id).map(|it| it.1);
        let result = self.request_log.find_result(id).or_else(find_version_3_result)?;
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
        let (_, description) = self
            .request_log
            .iter_descriptions()
            .chain(self.requests.descriptions.iter().rev())
            .find(|(found, _)| found == id)?;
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
        let base_count = evicted_count + results.len() as u64 + self.request_log.count_results();
        Command::Request(Box::new(RequestCommand {
            id,
            base_count,
            plan,
            deleted_count,
            described_name,
            caller: String::new(),
        }))
    }

    pub(crate) fn apply_request(&mut self, index: LogIndex, request: RequestCommand) -> Result<Outcome> {
        let RequestCommand { id, base_count, plan, deleted_count, described_name, caller } = request;
        if let Some(result) = self.find_request_result(&id) {
            return result.map(|_| Outcome::Done);
        }
        if base_count < self.requests.evicted_count {
            let message = match self.version >= FormatVersion::V4 {
                true => "results have expired since this request was planned".to_owned(),
                false => format!("over {MAX_RECORD_COUNT} requests have finished since this one was planned"),
            };
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        let outcome = match plan {
            Ok(Some(command)) => self.apply_command(index, command),
            Ok(None) => Ok(Outcome::Done),
            Err(code) => Err(Error::new(code, format!("the request failed with `{code}`"))),
        };
        if outcome == Ok(Outcome::Outdated) {
            return outcome;
        }
        let record = (id, outcome.as_ref().map(|_| deleted_count).map_err(|error| error.code));
        let described_name = described_name.filter(|_| outcome == Ok(Outcome::Done));
        let description = described_name.and_then(|name| self.describe_collection(&name)).map(Arc::new);
        match self.version >= FormatVersion::V4 {
            true => self.request_log.insert_result(index, &caller, record, description),
            false => self.requests.insert_result(record, description),
        }
        outcome
    }

    pub(crate) fn expire_requests(&mut self, last_index: LogIndex) {
        self.requests.evicted_count += self.request_log.remove_results(last_index);
    }

    /// From version 4 on, makes the results of version 3 expire like those of the entry at `index`.
    pub(crate) fn convert_request_records(&mut self, index: LogIndex) {
        if self.version >= FormatVersion::V4 {
            let mut descriptions = BTreeMap::from_iter(std::mem::take(&mut self.requests.descriptions).iter().cloned());
            for &record in std::mem::take(&mut self.requests.results).iter() {
                self.request_log.insert_result(index, "", record, descriptions.remove(&record.0));
            }
        }
    }
}

impl RequestRecords {
    fn insert_result(&mut self, record: (RequestId, RequestResult), description: Option<Arc<CollectionDescription>>) {
        let results = Arc::make_mut(&mut self.results);
        if results.len() == MAX_RECORD_COUNT {
            results.pop_front();
            self.evicted_count += 1;
        }
        results.push_back(record);
        if let Some(description) = description {
            let descriptions = Arc::make_mut(&mut self.descriptions);
            if descriptions.len() == MAX_DESCRIPTION_COUNT {
                descriptions.pop_front();
            }
            descriptions.push_back((record.0, description));
        }
    }
}

impl Command {
    /// Charges the result of a [`Command::Request`] to `caller`. See [`crate::RequestLog::has_room`].
    pub fn with_caller(mut self, caller: &str) -> Self {
        if let Self::Request(request) = &mut self {
            request.caller = caller.to_owned();
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_outlasts_an_upgrade_and_any_number_of_requests_until_it_expires() {
        let mut state = ClusterState::create_initial([(1, String::new(), 1)]);
        state.version = FormatVersion::V3;
        let first = state.create_request_command([1; 16], Ok(None), 7, None);
        state.apply_command(1, first.clone()).unwrap();
        state
            .apply_command(2, Command::RaiseVersion { version: FormatVersion::V4, prepared_nodes: vec![(1, 1)] })
            .unwrap();
        for index in 3..MAX_RECORD_COUNT as u64 + 1000 {
            let command = state.create_request_command(u128::from(index).to_be_bytes(), Ok(None), 0, None);
            state.apply_command(index, command.with_caller("other")).unwrap();
        }
        state = ClusterState::decode(&state.encode()).unwrap();
        state.apply_command(100_000, Command::ExpireRecords(1)).unwrap();
        assert_eq!(state.find_request_result(&[1; 16]), Some(Ok(7)));
        assert_eq!(["other", "third"].map(|caller| state.request_log.has_room(caller, 4 << 20)), [false, true]);
        state.apply_command(100_001, Command::ExpireRecords(10_000)).unwrap();
        assert!(state.request_log.has_room("other", 4 << 20));
        assert_eq!(state.apply_command(100_002, first).unwrap_err().code, ErrorCode::OutcomeUnknown);
    }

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
