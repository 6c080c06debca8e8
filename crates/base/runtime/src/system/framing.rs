//! Frames over a byte stream. Each frame is its length as a little-endian `u32`, followed by its bytes.

use std::io;
use std::os::fd::{AsRawFd, RawFd};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{BoxFuture, Connection, FrameReceiver, FrameSender, LinkStatistics, MAX_FRAME_BYTES};

const HEADER_BYTES: usize = 4;
/// Received frames share buffers of this size.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A read buffer with less free space than this is replaced.
const MIN_READ_BYTES: usize = 4 << 10;
/// The most memory that a frame's header reserves before as many bytes have arrived.
const MAX_INITIAL_RESERVATION_BYTES: usize = 4 << 20;
/// Frames are copied into one buffer until it would exceed this size; the next frame is sent from its own memory.
const WRITE_BUFFER_BYTES: usize = 64 << 10;

/// A byte stream over a socket.
pub(super) trait Stream: AsRawFd + Sized + 'static {
    type Reader: AsyncRead + Send + Unpin;
    type Writer: AsyncWrite + Send + Unpin;

    fn into_halves(self) -> (Self::Reader, Self::Writer);

    /// Joins the halves, and registers the socket with the executor of the calling task.
    fn move_to_current_executor(reader: Self::Reader, writer: Self::Writer) -> io::Result<Self>;
}

fn check_frame_length(length: usize, error_kind: io::ErrorKind) -> io::Result<()> {
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::new(error_kind, format!("frame length {length} exceeds the limit {MAX_FRAME_BYTES}")));
    }
    Ok(())
}

struct StreamSender<W> {
    stream: W,
    /// `stream` keeps it open.
    socket: RawFd,
    buffer: Vec<u8>,
}

impl<W: AsyncWrite + Send + Unpin> FrameSender for StreamSender<W> {
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            self.buffer.clear();
            for frame in frames {
                check_frame_length(frame.len(), io::ErrorKind::InvalidInput)?;
                self.buffer.extend_from_slice(&(frame.len() as u32).to_le_bytes());
                if self.buffer.len() + frame.len() <= WRITE_BUFFER_BYTES {
                    self.buffer.extend_from_slice(frame);
                } else {
                    self.stream.write_all_buf(&mut Buf::chain(&self.buffer[..], &frame[..])).await?;
                    self.buffer.clear();
                }
            }
            self.stream.write_all(&self.buffer).await?;
            self.stream.flush().await
        })
    }

    fn read_statistics(&self) -> Option<LinkStatistics> {
        super::tcp_info::read_statistics(self.socket)
    }
}

struct StreamReceiver<R> {
    stream: R,
    buffer: BytesMut,
}

impl<R> StreamReceiver<R> {
    /// Returns the first frame if it is complete, and otherwise makes room for the next read.
    fn take_frame(&mut self) -> io::Result<Option<Bytes>> {
        let mut required_bytes = HEADER_BYTES;
        if let Some(header) = self.buffer.first_chunk::<HEADER_BYTES>() {
            let length = u32::from_le_bytes(*header) as usize;
            check_frame_length(length, io::ErrorKind::InvalidData)?;
            required_bytes += length;
            if self.buffer.len() >= required_bytes {
                self.buffer.advance(HEADER_BYTES);
                return Ok(Some(self.buffer.split_to(length).freeze()));
            }
        }
        if self.buffer.capacity() - self.buffer.len() < MIN_READ_BYTES {
            let max_reservation = self.buffer.len().max(MAX_INITIAL_RESERVATION_BYTES);
            let missing_bytes = required_bytes - self.buffer.len();
            self.buffer.reserve((missing_bytes + MIN_READ_BYTES).clamp(READ_BUFFER_BYTES, max_reservation));
        }
        Ok(None)
    }
}

impl<R: AsyncRead + Send + Unpin> FrameReceiver for StreamReceiver<R> {
    fn receive_part(&mut self) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        Box::pin(async move {
            if let Some(frame) = self.take_frame()? {
                return Ok(Some(frame));
            }
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection"));
            }
            self.take_frame()
        })
    }
}

pub(super) struct FramedConnection<S: Stream> {
    sender: StreamSender<S::Writer>,
    receiver: StreamReceiver<S::Reader>,
}

impl<S: Stream> FramedConnection<S> {
    pub(super) fn new(stream: S) -> Self {
        let socket = stream.as_raw_fd();
        let (reader, writer) = stream.into_halves();
        Self {
            sender: StreamSender { stream: writer, socket, buffer: Vec::new() },
            receiver: StreamReceiver { stream: reader, buffer: BytesMut::new() },
        }
    }
}

impl<S: Stream> FrameSender for FramedConnection<S> {
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>> {
        self.sender.send(frames)
    }
}

impl<S: Stream> FrameReceiver for FramedConnection<S> {
    fn receive_part(&mut self) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        self.receiver.receive_part()
    }
}

impl<S: Stream> Connection for FramedConnection<S> {
    fn split(self: Box<Self>) -> io::Result<(Box<dyn FrameSender>, Box<dyn FrameReceiver>)> {
        let mut moved = Self::new(S::move_to_current_executor(self.receiver.stream, self.sender.stream)?);
        moved.receiver.buffer = self.receiver.buffer;
        Ok((Box::new(moved.sender), Box::new(moved.receiver)))
    }
}
