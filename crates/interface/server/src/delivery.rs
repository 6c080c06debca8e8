//! Reserves the memory of every large response, encodes it off the async workers, and starts to send it by its deadline.

use std::convert::Infallible;
use std::sync::Arc;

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

/// Carries a large body in the extensions of its response.
#[derive(Clone)]
pub(crate) struct LargeBody(pub Arc<Mutex<Option<JsonBody>>>);

/// Bytes that count toward the budget until they have been sent.
struct ReservedChunk {
    json: Vec<u8>,
    _reservation: Reservation,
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
            (JsonBody::Encoded(json), _reservation) => ReservedChunk { json, _reservation },
            (JsonBody::Pending(chunks), reservation) => self.encode_chunk(chunks, reservation).await,
        };
        Some((Bytes::from_owner(chunk), self))
    }

    async fn encode_chunk(&mut self, mut chunks: JsonChunks, mut reservation: Reservation) -> ReservedChunk {
        let (runtime, memory_use) = (self.state.node.get_runtime(), self.memory_use);
        let memory = runtime.memory.clone();
        let permit = self.state.bodies.encoding_threads.clone().acquire_owned().await;
        let job = move || {
            let (_permit, json) = (permit, chunks.encode_chunk(CHUNK_BYTES));
            reservation.resize(chunks.get_source_bytes() as u64);
            let chunk = ReservedChunk { _reservation: memory.charge(memory_use, json.len() as u64), json };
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
            JsonBody::Pending(chunks) => chunks.get_source_bytes().max(CHUNK_BYTES),
        } as u64;
        // The JSON of a vector is larger than its source, so encoding ahead takes more memory than is reserved.
        let min_buffered_bytes = if matches!(body, JsonBody::Encoded(_)) { byte_count } else { CHUNK_BYTES as u64 };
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
            && (buffered_bytes as u64 <= min_buffered_bytes || !memory.is_exceeded(memory_use))
            && let Ok(Some(chunk)) = runtime.timeout_at(deadline, chunks.next()).await
        {
            buffered_bytes += chunk.len();
            buffered_chunks.push(chunk);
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
