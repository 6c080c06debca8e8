//! Closes the connections of clients that are too slow, without a timer for each request.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::connection_memory::ConnectionMemory;

/// How long a connection may stay open without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The slowest rate at which a client may send or read a body.
const MIN_BYTES_PER_SECOND: usize = 64 << 10;

/// Returns how long a client may take to transfer `byte_count` bytes.
pub(crate) fn compute_transfer_timeout(client_timeout: Duration, byte_count: usize) -> Duration {
    client_timeout + Duration::from_secs((byte_count / MIN_BYTES_PER_SECOND) as u64)
}

/// What a connection waits for, and until when.
#[derive(Clone, Copy)]
enum Phase {
    /// Unlike the others, it has its start.
    Idle(Instant),
    ReceivingHeaders(Instant),
    /// The handler has its own deadlines.
    Handling,
    SendingResponse(Instant),
}

/// The deadline of one connection.
pub(crate) struct ConnectionDeadline {
    client_timeout: Duration,
    phase: Mutex<Phase>,
    /// The start of the latest response, and its bytes so far.
    response: Mutex<(Instant, usize)>,
    eviction: Notify,
}

impl ConnectionDeadline {
    pub fn new(client_timeout: Duration) -> Self {
        let now = Instant::now();
        // A new connection counts as idle only once its first request is overdue.
        let phase = Mutex::new(Phase::Idle(now + client_timeout));
        Self { client_timeout, phase, response: Mutex::new((now, 0)), eviction: Notify::new() }
    }

    /// Returns since when the connection has been waiting for a request.
    pub fn get_idle_start(&self) -> Option<Instant> {
        if let Phase::Idle(start) = *self.phase.lock() { Some(start) } else { None }
    }

    /// Ends [`Self::wait_until_expired`], unless a request arrives first.
    pub fn expire_if_idle(&self) {
        self.eviction.notify_one();
    }

    pub fn begin_request(&self) {
        *self.phase.lock() = Phase::Handling;
    }

    pub fn begin_response(&self, byte_count: usize) {
        *self.response.lock() = (Instant::now(), 0);
        self.extend_response(byte_count);
    }

    /// Records a further chunk of `byte_count` bytes.
    pub fn extend_response(&self, byte_count: usize) {
        let (start, total_bytes) = &mut *self.response.lock();
        *total_bytes += byte_count;
        *self.phase.lock() =
            Phase::SendingResponse(*start + compute_transfer_timeout(self.client_timeout, *total_bytes));
    }

    pub async fn wait_until_expired(&self) {
        loop {
            let is_evicted = tokio::time::timeout(CHECK_INTERVAL, self.eviction.notified()).await.is_ok();
            let is_expired = match *self.phase.lock() {
                Phase::Idle(start) => is_evicted || start + IDLE_TIMEOUT < Instant::now(),
                Phase::ReceivingHeaders(deadline) | Phase::SendingResponse(deadline) => deadline < Instant::now(),
                Phase::Handling => false,
            };
            if is_expired {
                return;
            }
        }
    }
}

/// A stream that tells its [`ConnectionDeadline`] when a request begins to arrive and when a response has left.
pub(crate) struct ObservedStream<'a, S> {
    pub stream: &'a mut S,
    pub deadline: &'a ConnectionDeadline,
    pub memory: Option<&'a ConnectionMemory<'a>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for ObservedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let earlier_length = buffer.filled().len();
        ready!(Pin::new(&mut *self.stream).poll_read(context, buffer))?;
        let mut phase = self.deadline.phase.lock();
        if let Phase::Idle(_) = *phase {
            *phase = Phase::ReceivingHeaders(Instant::now() + self.deadline.client_timeout);
        }
        if let (Phase::ReceivingHeaders(_), Some(memory)) = (*phase, self.memory) {
            memory.record_header_bytes(buffer.filled().len() - earlier_length)?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ObservedStream<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut *self.stream).poll_flush(context))?;
        let mut phase = self.deadline.phase.lock();
        if let Phase::SendingResponse(_) = *phase {
            *phase = Phase::Idle(Instant::now());
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}
