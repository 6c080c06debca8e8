//! Checks what clients sent and received against the product's promises.
//!
//! Responses reveal log indexes, so the checker does not search for an order of the writes. It rebuilds each shard's
//! log from versions ([`writes`]), checks that the log agrees with real time ([`order`]), replays each document along
//! it ([`timeline`], [`register`]), and recomputes each search at its positions ([`searches`]).
//!
//! Invariant: a history of a correct cluster has no violation. A write whose outcome is unknown, and whose version no
//! response reveals, may therefore take effect at any unused log index after its invocation. Such a write may explain
//! more than one observation.

mod causes;
mod classes;
mod feed;
mod order;
mod outages;
mod reads;
mod register;
mod searches;
mod splits;
mod timeline;
mod writes;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use raftsearch_model::{
    CollectionSettings, Document, DocumentKey, Error, FeedCursor, LogIndex, Operation, Result, RoutingKey,
    SearchRequest, SearchResponse, WriteResult, get_epoch,
};

pub use causes::{Condition, Period};
pub use classes::compute_routing_key;
pub use feed::FeedReader;
pub use outages::is_read_outage;

const MAX_UNDECIDED_PERCENT: usize = 1;

/// Every request that one collection received, from its creation on.
///
/// Requests must be well-formed, and the metadata of every put and patch must hold a value that no other one has.
/// An edit may have only metadata, chunks and removed chunks.
/// Retries under one idempotency key must follow within the time for which keys are remembered.
#[derive(Clone, Debug)]
pub struct History {
    /// The collection's first settings.
    pub settings: CollectionSettings,
    /// The settings that each reindex has switched to, or may have. The log indexes after `n` of them are of epoch `n`.
    pub reindexes: Vec<CollectionSettings>,
    /// By the number of earlier reindexes, the first key of each tenant range but the first. See [`Self::record_ranges`].
    pub boundaries: BTreeMap<usize, Vec<RoutingKey>>,
    /// By the number of earlier reindexes and the parent, the children of each split. See [`Self::record_split`].
    pub splits: BTreeMap<usize, BTreeMap<raftsearch_model::ShardId, splits::Children>>,
    /// The times in which errors may name each cause. See [`Self::begin_period`].
    pub periods: Vec<Period>,
    /// The requests, in any order. A [`Violation`] names them by their index here.
    pub events: Vec<Event>,
}

impl History {
    /// Creates an empty history.
    pub fn new(settings: CollectionSettings) -> Self {
        Self {
            settings,
            reindexes: Vec::new(),
            boundaries: BTreeMap::new(),
            splits: BTreeMap::new(),
            periods: Vec::new(),
            events: Vec::new(),
        }
    }

    /// Returns the settings of the shards whose logs have `index`.
    pub fn get_settings(&self, index: LogIndex) -> &CollectionSettings {
        self.reindexes.iter().take(get_epoch(index) as usize).next_back().unwrap_or(&self.settings)
    }

    /// Returns all settings that the collection has had, or may have.
    pub fn iterate_settings(&self) -> impl Iterator<Item = &CollectionSettings> {
        std::iter::once(&self.settings).chain(&self.reindexes)
    }

    /// Appends `event`.
    pub fn push(&mut self, event: Event) {
        self.events.push(event);
    }
}

/// One request. The times of all events come from one monotonic clock.
#[derive(Clone, Debug)]
pub struct Event {
    /// A time before the request was sent.
    pub start: Duration,
    /// A time after the response arrived, or at which the client gave up.
    pub end: Duration,
    /// The request and its response.
    pub call: Call,
}

/// A request and its response. A `result` is `None` if no response arrived.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "searches are the most common calls")]
pub enum Call {
    /// One attempt of a single or bulk write.
    Write {
        /// The operations, in line order.
        operations: Vec<Operation>,
        /// Whether the request is a bulk request.
        is_bulk: bool,
        /// The `Idempotency-Key` header.
        idempotency_key: Option<String>,
        /// An error of the whole request, or one result per operation.
        result: Option<Result<Vec<Result<WriteResult>>>>,
    },
    /// A read of one document.
    Get {
        /// The document.
        key: DocumentKey,
        /// The response.
        result: Option<Result<Document>>,
    },
    /// A search, which must set `include_positions` and `include_vector`.
    Search {
        /// The request.
        request: SearchRequest,
        /// The response.
        result: Option<Result<SearchResponse>>,
    },
    /// A read of many documents, of a page of the feed or of an export that has failed.
    FailedRead {
        /// The response.
        error: Error,
    },
    /// A 410 of the change feed that only a purge can explain. The event may be later than that response.
    FeedExpiry {
        /// The cursor that was refused.
        cursor: FeedCursor,
    },
}

/// The promise that a [`Violation`] breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ViolationKind {
    /// A write's version is not above one that was committed before it began, or two writes share a log index.
    WriteOrder,
    /// A write's result does not follow from the document's state: existence, `if_version` or the patch rules.
    WriteResult,
    /// A retry returned another result than the first attempt, or a write took effect twice.
    Idempotency,
    /// A write that was refused took effect.
    RefusedWriteApplied,
    /// A read missed a committed write: it is stale, or the write was lost or reverted.
    StaleRead,
    /// A document's text, vector and metadata are not those of its version.
    MixedContent,
    /// A hit is not the document's version at the reported position.
    NotAPrefix,
    /// A `validated` or `linearizable` search returned a deleted or superseded version.
    StaleHit,
    /// A search did not reach one of its tokens.
    TokenIgnored,
    /// A `linearizable` search did not reach a write that was committed before it began.
    StaleSearch,
    /// A search neither covered a shard nor named it, or left out a shard that was not optional.
    ShardDropped,
    /// A response holds a document of another tenant, or another one than was asked for.
    ForeignDocument,
    /// The hits differ from the brute-force answer at the reported positions.
    WrongRanking,
    /// A page's cursor is missing or does not list exactly the hits so far.
    WrongCursor,
    /// A well-formed request got a response that the interface does not allow for it.
    UnexpectedResponse,
    /// An error names a cause that did not hold, or a shard that was not live.
    FalseCause,
    /// So many events are undecided that the history proves too little.
    TooManyUndecided,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise.
    pub kind: ViolationKind,
    /// The index of the event that shows it.
    pub event: usize,
    /// The evidence.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} in event {}: {}", self.kind, self.event, self.message)
    }
}

/// The result of [`check_history`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The broken promises. One fault may cause many.
    pub violations: Vec<Violation>,
    /// The searches whose hits were compared with the brute-force answer.
    pub ranked_search_count: usize,
    /// The events that unknown outcomes may explain in more ways than the checker tries.
    pub undecided_events: Vec<usize>,
}

impl Verdict {
    fn report(&mut self, kind: ViolationKind, event: usize, message: String) {
        self.violations.push(Violation { kind, event, message });
    }
}

/// Checks `history` against every promise about writes, reads and searches.
pub fn check_history(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    let classes = &classes::KeyClasses::new(history);
    let mut writes = writes::collect_writes(classes, &mut verdict);
    let searches = searches::check_envelopes(classes, &mut verdict);
    let mut reads = reads::collect_reads(classes, &searches, &mut verdict);
    reads::locate_unknown_writes(&mut writes, &mut reads, &mut verdict);
    splits::join_writes(classes, &mut writes, &mut verdict);
    causes::check_causes(history, &mut verdict);
    feed::check_expiries(history, &writes, &mut verdict);
    let orders = order::build_orders(classes, &writes, &reads, &searches, &mut verdict);
    let timelines = timeline::replay_documents(classes, &writes, &reads, &orders, &mut verdict);
    searches::check_answers(history, &searches, &orders, &timelines, &mut verdict);
    let (undecided_count, event_count) = (verdict.undecided_events.len(), history.events.len());
    if undecided_count * 100 > event_count * MAX_UNDECIDED_PERCENT {
        let message = format!("{undecided_count} of {event_count} events are undecided");
        verdict.report(ViolationKind::TooManyUndecided, verdict.undecided_events[0], message);
    }
    verdict
}
