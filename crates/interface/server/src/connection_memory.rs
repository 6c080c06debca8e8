//! Keeps the buffers of connections, and the bodies that are too small for a reservation of their own, in the budget.
//!
//! A connection's reservation changes only for a request or a response above [`INCLUDED_BYTES`], so an ordinary request
//! touches no shared counter.

use std::io;

use parking_lot::Mutex;
use raftsearch_runtime::{MemoryBudget, MemoryError, MemoryUse, Reservation};

use crate::body::{BODY_COPY_COUNT, SMALL_BODY_BYTES};

/// The size of a connection's read buffer, which also bounds a request's headers.
pub(crate) const MAX_BUFFER_BYTES: usize = 128 << 10;
/// The memory of a connection whose requests and responses are small.
const BASE_BYTES: usize = 32 << 10;
/// The bytes of headers, and of a body's copies or a response, that [`BASE_BYTES`] includes.
const INCLUDED_BYTES: usize = 8 << 10;

pub(crate) struct ConnectionMemory<'a> {
    budget: &'a MemoryBudget,
    state: Mutex<State>,
}

struct State {
    reservation: Reservation,
    /// What the read buffer has grown by. It never shrinks.
    buffer_bytes: usize,
    /// The bytes that were read for the headers of the next request.
    header_bytes: usize,
}

impl State {
    /// Reserves a read buffer for `read_bytes`, and `other_bytes`.
    fn try_reserve(&mut self, read_bytes: usize, other_bytes: usize) -> Result<(), MemoryError> {
        // The buffer doubles, and the next one exists before the last is freed.
        let buffer_bytes = self.buffer_bytes.max(2 * round_up(read_bytes).min(MAX_BUFFER_BYTES));
        let byte_count = (BASE_BYTES + buffer_bytes + round_up(other_bytes)) as u64;
        if byte_count > self.reservation.get_byte_count() {
            self.reservation.try_resize(byte_count)?;
        }
        self.buffer_bytes = buffer_bytes;
        Ok(())
    }
}

fn round_up(byte_count: usize) -> usize {
    if byte_count <= INCLUDED_BYTES { 0 } else { byte_count.next_power_of_two() }
}

impl<'a> ConnectionMemory<'a> {
    pub fn try_new(budget: &'a MemoryBudget) -> Result<Self, MemoryError> {
        let reservation = budget.try_reserve(MemoryUse::Connections, BASE_BYTES as u64)?;
        Ok(Self { budget, state: Mutex::new(State { reservation, buffer_bytes: 0, header_bytes: 0 }) })
    }

    /// Records a read of `byte_count` bytes that continues the headers of a request. Only the earlier reads are known to
    /// have held nothing else, so only they can fail it.
    pub fn record_header_bytes(&self, byte_count: usize) -> io::Result<()> {
        let mut state = self.state.lock();
        let earlier_bytes = state.header_bytes;
        state.header_bytes += byte_count;
        state.try_reserve(earlier_bytes, 0).map_err(io::Error::other)
    }

    /// Reserves the memory of a request whose body has `body_bytes`, if that is known.
    pub fn begin_request(&self, body_bytes: Option<u64>) -> Result<(), MemoryError> {
        let body_bytes = body_bytes.map_or(MAX_BUFFER_BYTES, |bytes| bytes.min(MAX_BUFFER_BYTES as u64) as usize);
        let mut state = self.state.lock();
        let read_bytes = std::mem::take(&mut state.header_bytes).max(body_bytes);
        state.try_reserve(read_bytes, body_bytes.min(SMALL_BODY_BYTES) * BODY_COPY_COUNT)
    }

    /// Replaces the request's memory by that of its response. Returns whether the connection should be closed after it,
    /// because others need the memory of its buffer.
    pub fn begin_response(&self, response_bytes: usize) -> bool {
        let mut state = self.state.lock();
        let buffer_bytes = state.buffer_bytes;
        let response_bytes = if response_bytes > SMALL_BODY_BYTES { 0 } else { round_up(response_bytes) };
        state.reservation.resize((BASE_BYTES + buffer_bytes + response_bytes) as u64);
        buffer_bytes > 0
            && self.budget.get_used_bytes(MemoryUse::Connections)
                > self.budget.get_share_bytes(MemoryUse::Connections) / 2
    }
}
