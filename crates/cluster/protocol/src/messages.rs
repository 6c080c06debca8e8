//! The requests that a coordinator sends to a node, and their responses.
//!
//! A collection is named by its *first group*, the group id that its shard 0 began with. That id is never reused, and stays the
//! name after a split has removed the group.

use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use raftsearch_index::{Candidates, DocumentParts, Query, RowAddress, TextScanPage, TextScanQuery};
pub use raftsearch_metadata::SplitRoute;
use raftsearch_model::{
    ChangeQuery, Document, DocumentChange, DocumentKey, ExportedDocuments, ExportedVersion, FeedExpiry, FeedHistory,
    FormatVersion, HistoryHash, Hit, LeadershipId, LogIndex, NodeId, Position, SearchRequest, SearchResponse,
    ShardChanges, ShardId,
};
use raftsearch_transport::Resource;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{ProbeCall, ShardWrites, ViewSet};

/// A request to a node.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// Searches some of the node's replicas. From version 6, a [`crate::BatchCall`] does.
    Search(SearchCall),
    /// Fetches and validates the hits of a search. From version 6, a [`crate::BatchCall`] does.
    Confirm(ConfirmCall),
    /// Asks the leader of a group.
    Leader {
        /// The Raft group.
        group: u64,
        /// What the leader does.
        action: LeaderAction,
    },
    /// Reports the state of the node's replicas of a collection.
    Describe {
        /// The collection's first group.
        collection: u64,
        /// Whether each replica computes its digest.
        with_digest: bool,
    },
    /// Reads a page of one replica's documents.
    Export(ExportCall),
    /// Discards the files and the log that precede a collection's purge entries.
    Purge {
        /// The collection's first group.
        collection: u64,
        /// By shard, the log index of its purge entry or of an ancestor's. From version 5, a parent may have none, and has 0.
        indexes: Vec<LogIndex>,
        /// If false, the node only waits for its rewrites.
        is_final: bool,
    },
    /// Has the owner of a time slot coordinate a search.
    Forward(Box<ForwardCall>),
    /// Reads a page of one replica's changes.
    Changes(ChangesCall),
    /// Asks how the node last grouped the shards of the search with this hash.
    FindGrouping(u64),
    /// Reads a page of the external versions of one replica's deletions.
    DeletedVersions {
        /// The collection's first group.
        collection: u64,
        /// The shard.
        shard: ShardId,
        /// The log index that the replica must have applied.
        minimum_index: LogIndex,
        /// The log index after which the page begins.
        after: LogIndex,
    },
    /// Like [`Request::Forward`], if the owner has applied the metadata through this log index.
    ForwardAfter(Box<ForwardCall>, LogIndex),
    /// Passes a [`Request::Leader`] on to a node that the caller cannot reach, and has its response.
    Relay {
        /// The recipient.
        leader: NodeId,
        /// The Raft group.
        group: u64,
        /// What the leader does.
        action: LeaderAction,
    },
    /// Like [`Request::Changes`], and also asks for the history's hash at this log index.
    ChangesWithHistory(ChangesCall, LogIndex),
    /// Compares a page of one replica's documents with the text of a deletion. It needs version 4.
    TextScan(TextScanCall),
    /// Like [`Request::ForwardAfter`], if the owner has also learned of this cluster version. It needs version 4.
    ForwardAtVersion(Box<ForwardCall>, LogIndex, FormatVersion),
    /// Lists the recent writes of some of the node's replicas. It needs version 4.
    Probe(ProbeCall),
    /// Performs [`LeaderAction::ReadIndex`] on each of these groups. It needs version 4.
    ReadIndexes(Vec<u64>),
    /// Lists the decided splits of a collection that the node knows of. It needs version 5.
    ListSplits {
        /// The collection's first group.
        collection: u64,
        /// The splits whose children have lower ids are left out.
        min_shard: ShardId,
    },
    /// Like [`Request::Describe`] without digests, for some shards. It needs version 5.
    DescribeShards {
        /// The collection's first group.
        collection: u64,
        /// The shards.
        shards: Vec<ShardId>,
    },
    /// Reads a page of one replica for a reader with one cursor for each shard. It needs version 6.
    Page {
        /// The collection's first group.
        collection: u64,
        /// The shard.
        shard: ShardId,
        /// The log index that the replica must have applied.
        minimum_index: LogIndex,
        /// The query.
        query: Arc<raftsearch_model::PageQuery>,
    },
    /// Replaces [`Request::ForwardAtVersion`] from version 6.
    ForwardWithDelays {
        /// The search.
        call: Box<ForwardCall>,
        /// The log index through which the recipient must have applied the metadata.
        synonym_index: LogIndex,
        /// The cluster version that the recipient must have learned of.
        version: FormatVersion,
        /// Why the recipient gets the search.
        route: ForwardRoute,
        /// What the sender knows of slow nodes.
        delays: Vec<SharedDelay>,
    },
    /// Waits in the node's queue like a batch of searches, and does nothing. It needs version 6.
    MeasureDelay,
}

/// The arguments of [`Request::TextScan`].
#[derive(Clone, Serialize, Deserialize)]
pub struct TextScanCall {
    /// The collection's first group.
    pub collection: u64,
    /// The shard.
    pub shard: ShardId,
    /// The log index that the replica must have applied.
    pub minimum_index: LogIndex,
    /// The documents to look for.
    pub query: Arc<TextScanQuery>,
    /// The id after which the page begins.
    pub after: String,
    /// The most documents to select.
    pub limit: usize,
}

/// A node's response. Its variant matches the request's, or is `Dropped`, `Overloaded` or `TooLarge`.
#[derive(Serialize, Deserialize)]
pub enum Response {
    /// The response to [`Request::Search`].
    Search(SearchReply),
    /// The response to [`Request::Confirm`].
    Confirm(ConfirmReply),
    /// The response to [`Request::Leader`].
    Leader(Result<LeaderReply, Refusal>),
    /// The response to [`Request::Describe`].
    Describe(Vec<ReplicaReport>),
    /// The response to [`Request::Export`], or `None` if the node has no view to read.
    Export(Option<ExportReply>),
    /// The response to [`Request::Purge`], with the cause of a failure.
    Purge(Result<(), String>),
    /// The collection was dropped. The request had no effect.
    Dropped,
    /// The node has no capacity for the request. The request had no effect.
    Overloaded,
    /// The requested documents exceed the size of a response, or the search exceeds its memory limit.
    TooLarge,
    /// The response to [`Request::Forward`].
    Forward(Box<ForwardReply>),
    /// The response to [`Request::Changes`], or `None` if the node has no view to read.
    Changes(Option<Result<ShardChanges, FeedExpiry>>),
    /// The response to [`Request::FindGrouping`].
    FindGrouping(Option<PageGrouping>),
    /// The response to [`Request::DeletedVersions`] with the last log index that it covers, or `None` if the node has no
    /// view to read.
    DeletedVersions(Option<(Vec<ExportedVersion>, LogIndex)>),
    /// The response to [`Request::ChangesWithHistory`]: the changes, the requested hash, and the history of the next position.
    ChangesWithHistory(Option<Result<(ShardChanges, HistoryHash, FeedHistory), FeedExpiry>>),
    /// The response to [`Request::TextScan`], or `None` if the node has no view to read.
    TextScan(Option<TextScanPage>),
    /// The response to [`Request::Probe`], without the shards whose writes the node cannot list or for which it cannot vote.
    Probe(Vec<ShardWrites>),
    /// The response to [`Request::ReadIndexes`], with `None` for a group that has refused, or has taken half of the time.
    ReadIndexes(Vec<Option<LogIndex>>),
    /// A response to [`Request::Search`]: the node's catalog or data shows that the cluster has reached this version, which
    /// is later than the query's. It needs version 4.
    NeedsVersion(FormatVersion),
    /// The response to [`Request::ListSplits`], with the recovery epoch of the node's metadata.
    Splits(u64, Vec<SplitRoute>),
    /// The response to [`Request::Page`], or `None` if the node has no view to read.
    Page(Option<Result<raftsearch_model::PageReply, FeedExpiry>>),
    /// The response to [`Request::ForwardWithDelays`], with what the node knows of slow nodes.
    ForwardWithDelays(Vec<SharedDelay>, Box<ForwardReply>),
    /// The response to [`Request::MeasureDelay`].
    MeasureDelay,
}

impl Response {
    /// Returns about how much memory the candidates or the documents take. It is 0 for the response to a write.
    pub fn estimate_byte_count(&self) -> usize {
        match self {
            Self::Search(reply) => reply.candidates.estimate_byte_count(),
            Self::Confirm(reply) => reply.documents.iter().flatten().map(Document::estimate_byte_count).sum(),
            Self::Leader(Ok(reply)) => reply.document.as_deref().map_or(0, Document::estimate_byte_count),
            Self::Export(Some(reply)) => reply.documents.changed.iter().map(Document::estimate_byte_count).sum(),
            Self::Forward(reply) | Self::ForwardWithDelays(_, reply) => {
                reply.result.iter().flat_map(|response| &response.hits).map(Hit::estimate_byte_count).sum()
            }
            Self::Page(Some(Ok(reply))) => reply.estimate_byte_count(),
            Self::Changes(Some(Ok(reply))) | Self::ChangesWithHistory(Some(Ok((reply, ..)))) => {
                reply.changes.iter().map(DocumentChange::estimate_byte_count).sum()
            }
            _ => 0,
        }
    }
}

/// A whole search, which its sender has authorized, admitted and checked against the collection's settings.
#[derive(Clone, Serialize, Deserialize)]
pub struct ForwardCall {
    /// The collection's first group.
    pub collection: u64,
    /// The search.
    pub request: SearchRequest,
    /// The sender's slot clock, in nanoseconds.
    pub clock: u64,
    /// The number of the search's slot.
    pub slot: u64,
}

/// Why a node gets another node's search.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardRoute {
    /// It owns the search's slot. If the search is too late for that, it may pass it on to the owner of a later slot.
    Slot,
    /// It owns that later slot, and coordinates the search in any case.
    SecondSlot,
    /// The sender is slow. The search waits for no slot.
    Helper,
}

/// The delay of a node that is or was lately slow.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SharedDelay {
    /// The node.
    pub node: NodeId,
    /// How long a call waits on its way to that node and in its queue.
    pub delay_us: u64,
    /// The slot clock at the observation, in nanoseconds.
    pub clock: u64,
}

/// The response to a [`ForwardCall`].
#[derive(Serialize, Deserialize)]
pub struct ForwardReply {
    /// The owner's slot clock, in nanoseconds.
    pub clock: u64,
    /// The result of the search.
    pub result: raftsearch_model::Result<SearchResponse>,
    /// The times of the search on the owner, from version 6 on.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::trace::deserialize_trace")]
    pub trace: Option<crate::SearchTrace>,
}

/// The replicas that answered an earlier page of a search.
#[derive(Serialize, Deserialize)]
pub struct PageGrouping {
    /// The time since that page.
    pub age_ns: u64,
    /// Each node and the ascending shards that it searched together.
    pub assignments: Vec<(NodeId, Arc<[ShardId]>)>,
}

/// The views that one search uses on one node.
pub type PinnedViews = Arc<ViewSet>;

/// A reference to the views of an earlier [`SearchCall`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Pin {
    /// The search's deadline on the searched node's clock.
    pub expiry: u64,
    /// A number that the node never uses again.
    pub id: u64,
    /// The node releases the views once this and its clones are dropped. It is not sent.
    #[serde(skip)]
    pub lease: Option<Resource>,
}

/// One node's part of a search.
#[derive(Clone, Serialize, Deserialize)]
pub struct SearchCall {
    /// The collection's first group.
    pub collection: u64,
    /// The shards to search, in ascending order.
    pub shards: Arc<[ShardId]>,
    /// The positions that some of `shards` must have reached, in ascending shard order.
    pub minimum_indexes: Vec<MinimumIndex>,
    /// How long the node may wait for `minimum_indexes`.
    pub wait_ms: u32,
    /// Whether the hits will be validated. A replica must then have heard from a majority lately.
    pub is_validated: bool,
    /// The views to search again. If they have expired, the node takes new ones.
    pub pin: Option<Pin>,
    /// The query.
    pub query: Arc<Query>,
    /// Whether the responses of version 5 should share a frame, as those of a time slot do.
    pub is_batched: bool,
}

/// A position that a searched view must include. Without a leadership, only its index counts, and it is encoded like
/// the pair of the shard and the index, as in version 3.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "(u64, LogIndex)", into = "(u64, LogIndex)")]
pub struct MinimumIndex(pub ShardId, pub Position);

impl From<(u64, LogIndex)> for MinimumIndex {
    fn from((ids, index): (u64, LogIndex)) -> Self {
        Self(ids as ShardId, Position { index, leadership: (ids >> ShardId::BITS) as LeadershipId })
    }
}

impl From<MinimumIndex> for (u64, LogIndex) {
    fn from(MinimumIndex(shard, Position { index, leadership }): MinimumIndex) -> Self {
        (u64::from(leadership) << ShardId::BITS | u64::from(shard), index)
    }
}

/// Why a node left a shard out of a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Omission {
    /// The node has no replica, or its replica is recovering or has no contact with a majority.
    Unavailable,
    /// The replica did not reach its minimum index in time.
    Lagging,
    /// The shard's history lacks the [`MinimumIndex`] of this leadership. It needs version 4.
    OutsideHistory(LeadershipId),
}

/// One node's candidates.
#[derive(Serialize, Deserialize)]
pub struct SearchReply {
    /// The requested shards that were not searched, in ascending order.
    pub omissions: Vec<(ShardId, Omission)>,
    /// The log index of each searched shard's view. A candidate's `view` indexes this list.
    pub positions: Vec<LogIndex>,
    /// The vote of each searched replica whose log ends at its view, which holds for all of its hits. It is empty if
    /// the search is not validated or the node is its coordinator.
    pub votes: Vec<Option<Vote>>,
    /// The searched views.
    pub pin: Pin,
    /// The candidates of both rankings.
    pub candidates: Candidates,
}

/// Documents to read from pinned views.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fetch {
    /// The views.
    pub pin: Pin,
    /// The shard, the row and the id of each document.
    pub rows: Vec<(ShardId, RowAddress, CompactString)>,
}

/// Asks a voter whether some documents were written after a view.
#[derive(Clone, Serialize, Deserialize)]
pub struct Check {
    /// The shard.
    pub shard: ShardId,
    /// The log index of the view in which the documents are live.
    pub position: LogIndex,
    /// The ids of the documents. With none, the check only shows that the collection was not dropped.
    pub ids: SmallVec<[CompactString; 2]>,
    /// Whether the replica also returns those documents that it holds as they were at `position`.
    pub returns_documents: bool,
}

/// One node's part of fetching and validating a search's hits.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmCall {
    /// The collection's first group.
    pub collection: u64,
    /// The documents to return.
    pub fetches: Vec<Fetch>,
    /// What the documents carry.
    pub parts: DocumentParts,
    /// The tenant of the checked documents.
    pub tenant: CompactString,
    /// The validations.
    pub checks: Vec<Check>,
    /// The search's second tenant. With it, all ids of the call are qualified ids.
    pub shared_tenant: Option<String>,
}

impl ConfirmCall {
    /// Returns the tenant and the id that one of the call's ids stands for.
    #[inline]
    pub fn resolve_id<'a>(&'a self, hit_id: &'a str) -> (&'a str, &'a str) {
        raftsearch_model::resolve_hit_id(&self.tenant, self.shared_tenant.as_deref(), hit_id)
    }

    /// Returns the number of documents that the call asks for.
    pub fn count_documents(&self) -> usize {
        let checks = self.checks.iter().filter(|check| check.returns_documents);
        self.fetches.iter().map(|fetch| fetch.rows.len()).chain(checks.map(|check| check.ids.len())).sum()
    }
}

/// A replica's answer to a [`Check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// Neither the state nor the log of this voter has a later write to the documents, or a later configuration.
    Current {
        /// The log index of the voter's configuration, which is not joint.
        configuration_index: LogIndex,
        /// The number of voters in that configuration.
        voter_count: u32,
    },
    /// A later write to one of the documents is committed, at or before `applied_index`.
    Stale {
        /// The voter's applied index.
        applied_index: LogIndex,
    },
    /// The log has a later write or a configuration change whose fate only a leader knows.
    Undecided,
    /// The node has no replica that may vote.
    Abstain,
}

/// The response to a [`ConfirmCall`].
#[derive(Serialize, Deserialize)]
pub struct ConfirmReply {
    /// The documents of the fetches and then of the checks that return any, with `None` for one that is unavailable.
    pub documents: Vec<Option<Document>>,
    /// The vote on each check.
    pub votes: Vec<Vote>,
}

/// Where a page of an export begins.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ExportStart {
    /// At the first row of a new view.
    New {
        /// The log index that the view must have reached.
        minimum_index: LogIndex,
    },
    /// In the view of an earlier page.
    Continue {
        /// The export's id on the node.
        export: u64,
        /// The page's first row.
        row: RowAddress,
    },
}

/// Asks for one page of a shard's export.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExportCall {
    /// The collection's first group.
    pub collection: u64,
    /// The shard.
    pub shard: ShardId,
    /// Documents up to this version are only fingerprinted, if it is of the view's epoch.
    pub since: LogIndex,
    /// Where the page begins.
    pub start: ExportStart,
}

/// The response to an [`ExportCall`].
#[derive(Serialize, Deserialize)]
pub struct ExportReply {
    /// The log index of the view.
    pub position: LogIndex,
    /// The live documents of the view.
    pub document_count: u64,
    /// The page.
    pub documents: ExportedDocuments,
    /// The export's id and the first row of its next page, if there is one.
    pub next: Option<(u64, RowAddress)>,
}

/// Asks for one page of a shard's changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChangesCall {
    /// The collection's first group.
    pub collection: u64,
    /// The shard.
    pub shard: ShardId,
    /// The log index that the replica must have applied.
    pub minimum_index: LogIndex,
    /// The changes to read.
    pub query: ChangeQuery,
}

/// What only a group's leader can do.
#[derive(Clone, Serialize, Deserialize)]
pub enum LeaderAction {
    /// Appends a command to the log and returns its output. Applying the command twice must be harmless.
    Propose(Bytes),
    /// Returns a log index that covers every write acknowledged so far.
    ReadIndex,
    /// Reads a document linearizably.
    Get(DocumentKey),
    /// Returns what a retired shard remembers of the write in this entry, and never applies it. Any replica answers.
    ///
    FindOutput(Bytes),
    /// Like `ReadIndex`, and the output is the shard's [`raftsearch_model::History`] from this log index on. It needs version 4.
    ReadHistory(LogIndex),
}

/// The result of a [`LeaderAction`].
#[derive(Serialize, Deserialize)]
pub struct LeaderReply {
    /// The index of the proposed entry, or the read index.
    pub index: LogIndex,
    /// The state machine's output for a proposal.
    pub output: Bytes,
    /// The document that a get found.
    pub document: Option<Box<Document>>,
}

/// Why a [`LeaderAction`] has no result. Only after `Unknown` may a proposal still commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The replica is not the leader, but its group may have or elect one.
    NotLeader(Option<NodeId>),
    /// The node has no replica of the group, or its replica has no contact with a majority.
    NoQuorum,
    /// The leader has too much uncommitted or unindexed data.
    Overloaded,
    /// A disk is full.
    DiskFull,
    /// The proposal was appended, and its fate is not known.
    Unknown,
    /// The replica leads, but no majority stores entries, so no other leader could commit either. It needs version 5.
    NoStoringMajority,
    /// Like `NoQuorum`, from a node that the group is leaving or has left. The group's target has this node. It needs version 5.
    Moved(NodeId),
}

/// The state of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The shard.
    pub shard: ShardId,
    /// Whether the replica leads its group.
    pub is_leader: bool,
    /// Whether the replica serves searches.
    pub is_ready: bool,
    /// The log index of the replica's view.
    pub applied_index: LogIndex,
    /// The live documents of the view.
    pub document_count: u64,
    /// The view's digest, on request.
    pub digest: Option<String>,
}
