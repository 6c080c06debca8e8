//! Closes the connections of clients that are too slow, without a timer for each request.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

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
}

impl ConnectionDeadline {
    pub fn new(client_timeout: Duration) -> Self {
        let now = Instant::now();
        Self { client_timeout, phase: Mutex::new(Phase::Idle(now + IDLE_TIMEOUT)), response: Mutex::new((now, 0)) }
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
            tokio::time::sleep(CHECK_INTERVAL).await;
            let phase = *self.phase.lock();
            if let Phase::Idle(deadline) | Phase::ReceivingHeaders(deadline) | Phase::SendingResponse(deadline) = phase
                && deadline < Instant::now()
            {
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
            *phase = Phase::Idle(Instant::now() + IDLE_TIMEOUT);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}
