//! The results of client requests from version 4 on. Only its age ends a result, never the number of later ones.
//!
//! Every published state shares the full chunks, so recording a result copies only the last chunk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use raftsearch_model::{ErrorCode, LogIndex};
use serde::{Deserialize, Serialize};

use crate::{CollectionDescription, RequestId};

const CHUNK_BYTES: u64 = 32 << 10;
const RESULT_BYTES: u64 = 32;
/// About the memory of a description beyond its encoded size.
const DESCRIPTION_OVERHEAD_BYTES: u64 = 256;
/// What a caller may use however much the others do.
const MIN_SHARE_BYTES: u64 = 256 * RESULT_BYTES;

/// The number of documents that a request has deleted, or its error.
pub(crate) type RequestResult = Result<u64, ErrorCode>;

/// Results that expire together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Chunk {
    last_index: LogIndex,
    /// In ascending order of their ids.
    results: Vec<(RequestId, RequestResult)>,
    descriptions: Vec<(RequestId, Arc<CollectionDescription>)>,
    bytes_by_caller: BTreeMap<String, u64>,
    byte_count: u64,
}

/// The unexpired results, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestLog(VecDeque<Arc<Chunk>>);

impl RequestLog {
    /// Returns whether `caller` may begin another request. Its share is as large as the unused part of `capacity_bytes`,
    /// so a single caller fills half of that.
    pub fn has_room(&self, caller: &str, capacity_bytes: u64) -> bool {
        let caller_bytes: u64 = self.0.iter().filter_map(|chunk| chunk.bytes_by_caller.get(caller)).sum();
        let free_bytes = capacity_bytes.saturating_sub(self.0.iter().map(|chunk| chunk.byte_count).sum());
        caller_bytes < free_bytes.max(MIN_SHARE_BYTES)
    }

    /// Returns the lowest log index at which [`crate::Command::ExpireRecords`] removes any result.
    pub fn get_first_expiry_index(&self) -> Option<LogIndex> {
        self.0.front().map(|chunk| chunk.last_index)
    }

    pub(crate) fn count_results(&self) -> u64 {
        self.0.iter().map(|chunk| chunk.results.len() as u64).sum()
    }

    pub(crate) fn find_result(&self, id: &RequestId) -> Option<RequestResult> {
        self.0
            .iter()
            .rev()
            .find_map(|chunk| Some(chunk.results[chunk.results.binary_search_by(|it| it.0.cmp(id)).ok()?].1))
    }

    pub(crate) fn iter_descriptions(&self) -> impl Iterator<Item = &(RequestId, Arc<CollectionDescription>)> {
        self.0.iter().rev().flat_map(|chunk| &chunk.descriptions)
    }

    /// Adds the result of the entry at `index`. It never fails, because a mass deletion has had its effect by then.
    pub(crate) fn insert_result(
        &mut self,
        index: LogIndex,
        caller: &str,
        (id, result): (RequestId, RequestResult),
        description: Option<Arc<CollectionDescription>>,
    ) {
        let mut shared = self.0.pop_back_if(|chunk| chunk.byte_count < CHUNK_BYTES).unwrap_or_default();
        let count_bytes =
            |it| DESCRIPTION_OVERHEAD_BYTES + raftsearch_model::encode_versioned(Default::default(), it).len() as u64;
        let (chunk, byte_count) =
            (Arc::make_mut(&mut shared), RESULT_BYTES + description.as_ref().map_or(0, count_bytes));
        chunk.results.insert(chunk.results.partition_point(|it| it.0 < id), (id, result));
        chunk.descriptions.extend(description.map(|description| (id, description)));
        *chunk.bytes_by_caller.entry(caller.to_owned()).or_default() += byte_count;
        (chunk.last_index, chunk.byte_count) = (index, chunk.byte_count + byte_count);
        self.0.push_back(shared);
    }

    /// Removes the chunks that end at or before `last_index`, and returns the number of their results.
    pub(crate) fn remove_results(&mut self, last_index: LogIndex) -> u64 {
        let chunk_count = self.0.partition_point(|chunk| chunk.last_index <= last_index);
        self.0.drain(..chunk_count).map(|chunk| chunk.results.len() as u64).sum()
    }
}
