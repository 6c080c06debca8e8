//! Reserves the memory of every large response, encodes it off the async workers, and starts to send it by its deadline.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use raftsearch_model::json::JsonChunks;
use raftsearch_node::RequestProgress;
use raftsearch_runtime::{MemoryUse, Pool, Reservation};

use crate::body::create_overload_error;
use crate::deadline::ConnectionDeadline;
use crate::response::{ApiError, JsonBody};
use crate::state::ServerState;

/// Responses take turns on the threads after this many bytes, so a small one waits only milliseconds for a large one.
const CHUNK_BYTES: usize = 512 << 10;
/// A response of up to this size has a `Content-Length` if it is encoded by its deadline.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Carries a large body in the extensions of its response.
#[derive(Clone)]
pub(crate) struct LargeBody(pub Arc<Mutex<Option<JsonBody>>>);

/// Bytes that count toward the budget until they have been sent.
struct ReservedChunk {
    json: Vec<u8>,
    _reservation: Reservation,
    _expansion: Option<Expansion>,
}

/// One chunk's part of [`crate::body::BodyPool::expansion_bytes`].
struct Expansion(Arc<ServerState>, u64);

impl Expansion {
    fn new(state: Arc<ServerState>, byte_count: u64) -> Self {
        state.bodies.expansion_bytes.fetch_add(byte_count, Relaxed);
        Self(state, byte_count)
    }
}

impl Drop for Expansion {
    fn drop(&mut self) {
        self.0.bodies.expansion_bytes.fetch_sub(self.1, Relaxed);
    }
}

/// Returns whether encoding has to wait until chunks are sent. Escapes make one up to six times as large as its source.
/// The sources do not count, because only encoding frees them.
fn is_expansion_exceeded(state: &ServerState, memory_use: MemoryUse) -> bool {
    let memory = &state.node.get_runtime().memory;
    let share_bytes = memory.get_share_bytes(memory_use);
    state.bodies.expansion_bytes.load(Relaxed) > share_bytes && memory.get_used_bytes(memory_use) > 2 * share_bytes
}

impl AsRef<[u8]> for ReservedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

struct Encoder {
    state: Arc<ServerState>,
    memory_use: MemoryUse,
    /// The part that is not sent yet, and its memory.
    remainder: Option<(JsonBody, Reservation)>,
}

impl Encoder {
    async fn take_chunk(mut self) -> Option<(Bytes, Self)> {
        let chunk = match self.remainder.take()? {
            (JsonBody::Encoded(json), _reservation) => ReservedChunk { json, _reservation, _expansion: None },
            (JsonBody::Pending(chunks), reservation) => self.encode_chunk(chunks, reservation).await,
        };
        Some((Bytes::from_owner(chunk), self))
    }

    async fn encode_chunk(&mut self, mut chunks: JsonChunks, mut reservation: Reservation) -> ReservedChunk {
        let (runtime, memory_use) = (self.state.node.get_runtime(), self.memory_use);
        let (memory, state) = (runtime.memory.clone(), self.state.clone());
        let permit = loop {
            let permit = self.state.bodies.encoding_threads.clone().acquire_owned().await;
            if !is_expansion_exceeded(&state, memory_use) {
                break permit;
            }
            drop(permit);
            runtime.sleep(MEMORY_POLL_INTERVAL).await;
        };
        let job = move || {
            let (_permit, json) = (permit, chunks.encode_chunk(CHUNK_BYTES));
            let freed_bytes = reservation.get_byte_count() - chunks.get_source_bytes() as u64;
            let _expansion = Some(Expansion::new(state, (json.len() as u64).saturating_sub(freed_bytes)));
            reservation.resize(chunks.get_source_bytes() as u64);
            let chunk = ReservedChunk { _reservation: memory.charge(memory_use, json.len() as u64), json, _expansion };
            (chunk, (!chunks.is_finished()).then_some((JsonBody::Pending(chunks), reservation)))
        };
        let chunk;
        (chunk, self.remainder) = runtime.run_blocking(Pool::Encoding, job).await;
        chunk
    }
}

impl LargeBody {
    /// Makes this the body of `response`, or refuses a request without effect for whose response there is no memory.
    pub async fn attach_to(
        self,
        mut response: Response,
        state: &Arc<ServerState>,
        connection: Arc<ConnectionDeadline>,
    ) -> Response {
        let (runtime, body) = (state.node.get_runtime(), self.0.lock().take().expect("a body is attached once"));
        let (memory, progress) = (&runtime.memory, RequestProgress::get_current(runtime.now()));
        let byte_count = match &body {
            JsonBody::Encoded(json) => json.len(),
            JsonBody::Pending(chunks) => chunks.get_source_bytes(),
        } as u64;
        let (memory_use, reservation) = match progress.may_have_effect {
            true => (MemoryUse::Requests, memory.charge(MemoryUse::Requests, byte_count)),
            false => match memory.try_reserve(MemoryUse::Searches, byte_count) {
                Ok(reservation) => (MemoryUse::Searches, reservation),
                Err(error) => return ApiError::from(create_overload_error(error)).into_response(),
            },
        };
        let encoder = Encoder { state: state.clone(), memory_use, remainder: Some((body, reservation)) };
        let mut chunks = Box::pin(stream::unfold(encoder, Encoder::take_chunk)).fuse();
        let (mut buffered_chunks, mut buffered_bytes) = (Vec::new(), 0);
        let deadline = progress.compute_deadline();
        while buffered_bytes <= MAX_BUFFERED_BYTES
            && (buffered_bytes as u64 <= byte_count || !memory.is_exceeded(memory_use))
        {
            match runtime.timeout_at(deadline.min(runtime.now() + MEMORY_POLL_INTERVAL), chunks.next()).await {
                Ok(Some(chunk)) => {
                    buffered_bytes += chunk.len();
                    buffered_chunks.push(chunk);
                }
                // The encoder may wait for the buffered chunks to be sent.
                Err(_) if runtime.now() < deadline && !is_expansion_exceeded(state, memory_use) => {}
                _ => break,
            }
        }
        match chunks.is_done() {
            true => response.headers_mut().insert(CONTENT_LENGTH, buffered_bytes.into()),
            false => response.headers_mut().remove(CONTENT_LENGTH),
        };
        let chunks = stream::iter(buffered_chunks).chain(chunks);
        let chunks = chunks.inspect(move |chunk| connection.extend_response(chunk.len()));
        response.map(|_| Body::from_stream(chunks.map(Ok::<_, Infallible>)))
    }
}
