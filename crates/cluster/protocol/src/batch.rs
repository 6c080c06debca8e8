//! The calls of searches and their replies. See `journal/design/search-batches.md`.
//!
//! A *call* is one search's request to one node. A *batch* is the calls that a coordinator sends to a node together. The
//! node answers it in *parts*, each with the replies to some calls.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftsearch_index::Candidates;
use raftsearch_model::{Document, FormatVersion, LogIndex, ShardId};
use raftsearch_runtime::Instant;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{ConfirmCall, ConfirmReply, Omission, Pin, Response, SearchCall, Vote};

/// What a search asks of a node.
pub enum CallRequest {
    /// Candidates.
    Search(SearchCall),
    /// The documents of hits, and votes on them.
    Confirm(ConfirmCall),
}

/// One call of a batch.
pub struct BatchCall {
    /// What the node does.
    pub request: CallRequest,
    /// The search's deadline, on the clock of the node that holds this value.
    pub deadline: Instant,
}

impl BatchCall {
    /// Returns whether the call asks for candidates.
    pub fn is_search(&self) -> bool {
        matches!(self.request, CallRequest::Search(_))
    }
}

/// A searched replica's vote on the documents of its view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlyVote {
    /// The vote on a document that is not written after the view.
    pub vote: Vote,
    /// The key hashes of the writes after the view, applied or only logged.
    pub written_keys: SmallVec<[u64; 2]>,
}

impl EarlyVote {
    /// Returns the vote on the documents with `key_hashes`, unless one may have a later write.
    pub fn derive_vote(&self, mut key_hashes: impl Iterator<Item = u64>) -> Option<Vote> {
        let has_conflict = !self.written_keys.is_empty() && key_hashes.any(|hash| self.written_keys.contains(&hash));
        (!has_conflict).then_some(self.vote)
    }
}

/// The views that a node has searched for one or more calls.
pub struct SearchedViews {
    /// The requested shards that were not searched, in ascending order.
    pub omissions: Vec<(ShardId, Omission)>,
    /// The log index of each searched shard's view. A candidate's `view` indexes this list.
    pub positions: Vec<LogIndex>,
    /// By view, the vote of its replica, which is cast when the view has its first candidate. The list is empty if the
    /// search is not validated or the node is its coordinator.
    pub votes: Vec<OnceLock<Option<EarlyVote>>>,
    /// Keeps the views.
    pub pin: Pin,
}

impl SearchedViews {
    /// Returns the vote of the replica of `view`, if it has cast one.
    pub fn get_vote(&self, view: usize) -> Option<&EarlyVote> {
        self.votes.get(view)?.get()?.as_ref()
    }
}

/// The result of a [`CallRequest`], with the matching variant.
pub enum Answer {
    /// The candidates of both rankings.
    Search(Arc<SearchedViews>, Candidates),
    /// Documents and votes.
    Confirm(ConfirmReply),
}

/// Why a call has no [`Answer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The collection was dropped, or a shard was split.
    Dropped,
    /// The node has no capacity for the call.
    Overloaded,
    /// The documents exceed the size of a reply, or the search exceeds its memory limit.
    TooLarge,
    /// The cluster has reached this version, which is later than the query's.
    NeedsVersion(FormatVersion),
    /// The connection has failed, or the deadline has passed on the node's clock.
    Lost,
}

impl From<Failure> for Response {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Dropped => Self::Dropped,
            Failure::Overloaded | Failure::Lost => Self::Overloaded,
            Failure::TooLarge => Self::TooLarge,
            Failure::NeedsVersion(version) => Self::NeedsVersion(version),
        }
    }
}

/// Where a call has spent its time on the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallDurations {
    /// The wait for a core, or for a token.
    pub queue_time: Duration,
    /// The time on a thread.
    pub run_time: Duration,
}

/// The reply to one call.
pub struct Reply {
    /// The answer, or why there is none.
    pub result: Result<Answer, Failure>,
    /// They are zero at cluster version 5, unless the node is the coordinator.
    pub durations: CallDurations,
}

impl Reply {
    /// Returns about how much memory the candidates or the documents take.
    pub fn estimate_byte_count(&self) -> usize {
        match &self.result {
            Ok(Answer::Search(_, candidates)) => candidates.estimate_byte_count(),
            Ok(Answer::Confirm(reply)) => reply.documents.iter().flatten().map(Document::estimate_byte_count).sum(),
            Err(_) => 0,
        }
    }
}

impl From<Result<Answer, Failure>> for Reply {
    fn from(result: Result<Answer, Failure>) -> Self {
        Self { result, durations: CallDurations::default() }
    }
}

/// Some of the replies to a batch.
pub struct ReplyPart {
    /// How long calls have lately waited for a core of the node. Version 5 does not report it.
    pub queue_delay: Option<Duration>,
    /// Each reply, after the index of its call in the batch.
    pub replies: Vec<(usize, Reply)>,
}
