//! The bytes of a batch and of the parts of its reply, from version 6. Each item is a `postcard` encoding.
//!
//! ```text
//! batch := (CallHeader, Query if the call is a search)*
//! part  := PartHeader, (ReplyHeader, Candidates or ConfirmReply if the call has an answer)*
//! ```

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftsearch_index::Query;
use raftsearch_model::{LogIndex, ShardId};
use raftsearch_runtime::{HashMap, Instant};
use raftsearch_transport::Resource;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    Answer, BatchCall, CallDurations, CallRequest, ConfirmCall, EarlyVote, Failure, MinimumIndex, Omission, Pin, Reply,
    ReplyPart, SearchCall, SearchedViews,
};

/// A message takes no further call from either limit on.
const MAX_MESSAGE_CALLS: usize = 256;
const MAX_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct CallHeader<'a> {
    timeout_ms: u32,
    request: EncodedRequest<'a>,
}

#[derive(Serialize, Deserialize)]
enum EncodedRequest<'a> {
    Search {
        collection: u64,
        /// `None` stands for those of the previous search.
        shards: Option<Cow<'a, [ShardId]>>,
        minimum_indexes: Cow<'a, [MinimumIndex]>,
        wait_ms: u32,
        is_validated: bool,
        pin: Option<Cow<'a, Pin>>,
    },
    Confirm(Cow<'a, ConfirmCall>),
}

#[derive(Serialize, Deserialize)]
struct PartHeader<'a> {
    queue_delay_us: u32,
    reply_count: u32,
    views: Vec<EncodedViews<'a>>,
}

#[derive(Serialize, Deserialize)]
struct EncodedViews<'a> {
    omissions: Cow<'a, [(ShardId, Omission)]>,
    positions: Cow<'a, [LogIndex]>,
    votes: Vec<Option<Cow<'a, EarlyVote>>>,
    pin: Cow<'a, Pin>,
}

#[derive(Serialize, Deserialize)]
struct ReplyHeader {
    call_index: u32,
    queue_us: u32,
    run_us: u32,
    kind: ReplyKind,
}

#[derive(Serialize, Deserialize)]
enum ReplyKind {
    /// With an index into [`PartHeader::views`].
    Search(u32),
    Confirm,
    Failure(Failure),
}

fn append_item(buffer: &mut Vec<u8>, item: &impl Serialize) {
    *buffer = postcard::to_extend(item, std::mem::take(buffer)).expect("a message has a known length");
}

fn take_item<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let item;
    (item, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(item)
}

fn convert_to_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Encodes the batches of one round, and each of their queries only once.
#[derive(Default)]
pub struct BatchEncoder {
    /// By its address, each query and its range in `query_bytes`. The reference keeps the address in use.
    queries: HashMap<usize, (Arc<Query>, Range<usize>)>,
    query_bytes: Vec<u8>,
    payload: Vec<u8>,
}

/// The message of the first calls of a batch.
pub struct EncodedBatch<'a> {
    /// The input of [`decode_batch`].
    pub payload: &'a [u8],
    /// How many calls it has.
    pub call_count: usize,
}

impl BatchEncoder {
    /// Encodes as many of `calls` as fit in one message, which is at least one.
    pub fn encode_batch(&mut self, calls: &[BatchCall], now: Instant) -> EncodedBatch<'_> {
        self.payload.clear();
        let (mut call_count, mut previous_shards) = (0, None);
        for call in calls.iter().take(MAX_MESSAGE_CALLS) {
            let request = match &call.request {
                CallRequest::Search(search) => EncodedRequest::Search {
                    collection: search.collection,
                    shards: (previous_shards.replace(&*search.shards) != Some(&*search.shards))
                        .then(|| Cow::Borrowed(&*search.shards)),
                    minimum_indexes: Cow::Borrowed(&search.minimum_indexes),
                    wait_ms: search.wait_ms,
                    is_validated: search.is_validated,
                    pin: search.pin.as_ref().map(Cow::Borrowed),
                },
                CallRequest::Confirm(confirm) => EncodedRequest::Confirm(Cow::Borrowed(confirm)),
            };
            let timeout_ms = (call.deadline.as_nanos().saturating_sub(now.as_nanos())).div_ceil(1_000_000);
            let timeout_ms = timeout_ms.try_into().unwrap_or(u32::MAX);
            append_item(&mut self.payload, &CallHeader { timeout_ms, request });
            if let CallRequest::Search(search) = &call.request {
                self.append_query(&search.query);
            }
            call_count += 1;
            if self.payload.len() >= MAX_MESSAGE_BYTES {
                break;
            }
        }
        EncodedBatch { payload: &self.payload, call_count }
    }

    fn append_query(&mut self, query: &Arc<Query>) {
        let (_, range) = self.queries.entry(Arc::as_ptr(query).addr()).or_insert_with(|| {
            let start = self.query_bytes.len();
            append_item(&mut self.query_bytes, query);
            (query.clone(), start..self.query_bytes.len())
        });
        self.payload.extend_from_slice(&self.query_bytes[range.clone()]);
    }
}

/// Decodes a batch that has arrived at `now`. Returns `None` if `payload` is malformed.
pub fn decode_batch(mut payload: &[u8], now: Instant) -> Option<Vec<BatchCall>> {
    let (mut calls, mut last_shards) = (Vec::new(), None::<Arc<[ShardId]>>);
    while !payload.is_empty() {
        let CallHeader { timeout_ms, request } = take_item(&mut payload)?;
        let request = match request {
            EncodedRequest::Search { collection, shards, minimum_indexes, wait_ms, is_validated, pin } => {
                last_shards = shards.map(Arc::from).or(last_shards);
                CallRequest::Search(SearchCall {
                    collection,
                    shards: last_shards.clone()?,
                    minimum_indexes: minimum_indexes.into_owned(),
                    wait_ms,
                    is_validated,
                    pin: pin.map(Cow::into_owned),
                    query: Arc::new(take_item(&mut payload)?),
                    is_batched: false,
                })
            }
            EncodedRequest::Confirm(confirm) => CallRequest::Confirm(confirm.into_owned()),
        };
        calls.push(BatchCall { request, deadline: now + Duration::from_millis(timeout_ms.into()) });
    }
    Some(calls)
}

/// Collects the replies of one part.
#[derive(Default)]
pub struct PartEncoder {
    views: Vec<Arc<SearchedViews>>,
    reply_count: u32,
    reply_bytes: Vec<u8>,
}

impl PartEncoder {
    /// Returns the size of the replies so far, which is 0 without any.
    pub fn get_byte_count(&self) -> usize {
        self.reply_bytes.len()
    }

    /// Adds the reply to the call at `call_index` of the batch.
    pub fn append_reply(&mut self, call_index: usize, reply: &Reply) {
        let kind = match &reply.result {
            Ok(Answer::Search(views, _)) => {
                let index = self.views.iter().rposition(|other| Arc::ptr_eq(other, views)).unwrap_or_else(|| {
                    self.views.push(views.clone());
                    self.views.len() - 1
                });
                ReplyKind::Search(index as u32)
            }
            Ok(Answer::Confirm(_)) => ReplyKind::Confirm,
            Err(failure) => ReplyKind::Failure(*failure),
        };
        let CallDurations { queue_time, run_time } = reply.durations;
        let (queue_us, run_us) = (convert_to_micros(queue_time), convert_to_micros(run_time));
        append_item(&mut self.reply_bytes, &ReplyHeader { call_index: call_index as u32, queue_us, run_us, kind });
        match &reply.result {
            Ok(Answer::Search(_, candidates)) => append_item(&mut self.reply_bytes, candidates),
            Ok(Answer::Confirm(confirmation)) => append_item(&mut self.reply_bytes, confirmation),
            Err(_) => {}
        }
        self.reply_count += 1;
    }

    /// Returns the input of [`decode_part`].
    pub fn encode_part(self, queue_delay: Duration) -> Vec<u8> {
        let views = self.views.iter().map(|views| EncodedViews {
            omissions: Cow::Borrowed(&views.omissions),
            positions: Cow::Borrowed(&views.positions),
            votes: (0..views.votes.len()).map(|view| views.get_vote(view).map(Cow::Borrowed)).collect(),
            pin: Cow::Borrowed(&views.pin),
        });
        let queue_delay_us = convert_to_micros(queue_delay);
        let mut payload = Vec::with_capacity(self.reply_bytes.len() + 512);
        append_item(
            &mut payload,
            &PartHeader { queue_delay_us, reply_count: self.reply_count, views: views.collect() },
        );
        payload.extend_from_slice(&self.reply_bytes);
        payload
    }
}

/// Decodes a part, whose pins last as long as `lease`. Returns `None` if `payload` is malformed.
pub fn decode_part(mut payload: &[u8], lease: Option<Resource>) -> Option<ReplyPart> {
    let PartHeader { queue_delay_us, reply_count, views } = take_item(&mut payload)?;
    let decode_views = |EncodedViews { omissions, positions, votes, pin }| {
        Arc::new(SearchedViews {
            omissions: omissions.into_owned(),
            positions: positions.into_owned(),
            votes: votes.into_iter().map(|vote| OnceLock::from(vote.map(Cow::into_owned))).collect(),
            pin: Pin { lease: lease.clone(), ..pin.into_owned() },
        })
    };
    let views: Vec<_> = views.into_iter().map(decode_views).collect();
    let mut replies = Vec::with_capacity(MAX_MESSAGE_CALLS.min(reply_count as usize));
    for _ in 0..reply_count {
        let ReplyHeader { call_index, queue_us, run_us, kind } = take_item(&mut payload)?;
        let result = match kind {
            ReplyKind::Search(index) => {
                Ok(Answer::Search(views.get(index as usize)?.clone(), take_item(&mut payload)?))
            }
            ReplyKind::Confirm => Ok(Answer::Confirm(take_item(&mut payload)?)),
            ReplyKind::Failure(failure) => Err(failure),
        };
        let (queue_time, run_time) = (Duration::from_micros(queue_us.into()), Duration::from_micros(run_us.into()));
        replies.push((call_index as usize, Reply { result, durations: CallDurations { queue_time, run_time } }));
    }
    Some(ReplyPart { queue_delay: Some(Duration::from_micros(queue_delay_us.into())), replies })
}
