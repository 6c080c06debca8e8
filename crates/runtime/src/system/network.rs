//! Frames over TCP. Each frame is its length as a little-endian `u32`, followed by its bytes.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::{BoxFuture, Connection, FrameReceiver, FrameSender, Listener, MAX_FRAME_BYTES, Network};

const HEADER_BYTES: usize = 4;
/// Received frames share buffers of this size.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A read buffer with less free space than this is replaced.
const MIN_READ_BYTES: usize = 4 << 10;
/// The most memory that a frame's header reserves before as many bytes have arrived.
const MAX_INITIAL_RESERVATION_BYTES: usize = 4 << 20;
/// Frames are copied into one buffer until it would exceed this size; the next frame is sent from its own memory.
const WRITE_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct TcpNetwork;

impl Network for TcpNetwork {
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let address = address.to_owned();
        Box::pin(async move { Ok(Box::new(TcpListener::bind(address).await?) as Box<dyn Listener>) })
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Connection>>> {
        let address = address.to_owned();
        Box::pin(async move { create_connection(TcpStream::connect(address).await?) })
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Connection>>> {
        Box::pin(async move { create_connection(TcpListener::accept(self).await?.0) })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

fn create_connection(stream: TcpStream) -> io::Result<Box<dyn Connection>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(TcpConnection::new(stream, BytesMut::new())))
}

fn check_frame_length(length: usize, error_kind: io::ErrorKind) -> io::Result<()> {
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::new(error_kind, format!("frame length {length} exceeds the limit {MAX_FRAME_BYTES}")));
    }
    Ok(())
}

struct TcpSender {
    stream: OwnedWriteHalf,
    buffer: Vec<u8>,
}

impl FrameSender for TcpSender {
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
            self.stream.write_all(&self.buffer).await
        })
    }
}

struct TcpReceiver {
    stream: OwnedReadHalf,
    buffer: BytesMut,
}

impl TcpReceiver {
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

impl FrameReceiver for TcpReceiver {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Bytes>> {
        Box::pin(async move {
            loop {
                if let Some(frame) = self.take_frame()? {
                    return Ok(frame);
                }
                if self.stream.read_buf(&mut self.buffer).await? == 0 {
                    return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection"));
                }
            }
        })
    }
}

struct TcpConnection {
    sender: TcpSender,
    receiver: TcpReceiver,
}

impl TcpConnection {
    fn new(stream: TcpStream, received: BytesMut) -> Self {
        let (read_half, write_half) = stream.into_split();
        Self {
            sender: TcpSender { stream: write_half, buffer: Vec::new() },
            receiver: TcpReceiver { stream: read_half, buffer: received },
        }
    }
}

impl FrameSender for TcpConnection {
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>> {
        self.sender.send(frames)
    }
}

impl FrameReceiver for TcpConnection {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Bytes>> {
        self.receiver.receive()
    }
}

impl Connection for TcpConnection {
    fn split(self: Box<Self>) -> io::Result<(Box<dyn FrameSender>, Box<dyn FrameReceiver>)> {
        let stream = self.receiver.stream.reunite(self.sender.stream).map_err(io::Error::other)?;
        let moved = Self::new(TcpStream::from_std(stream.into_std()?)?, self.receiver.buffer);
        Ok((Box::new(moved.sender), Box::new(moved.receiver)))
    }
}
