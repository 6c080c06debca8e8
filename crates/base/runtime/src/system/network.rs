//! Connections over plain TCP.

use std::io;
use std::net::SocketAddr;

use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::descriptors::get_descriptor_share;
use super::framing::{FramedConnection, Stream};
use super::resolver::connect_socket;
use crate::{BoxFuture, Connection, Listener, Network};

/// The connections that may wait to be accepted. Each of 1,000 peers opens four to a node that has started.
const LISTEN_BACKLOG: u32 = 4096;

pub(super) async fn bind_listener(address: String) -> io::Result<TcpListener> {
    let no_address = Err(io::ErrorKind::AddrNotAvailable.into());
    lookup_host(address)
        .await?
        .fold(no_address, |result, address| result.or_else(|_| start_listening(bind_socket(address)?)))
}

/// Takes `address`, which refuses connections until [`start_listening`].
pub fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Makes a bound `socket` accept connections. Call it in a Tokio runtime.
pub fn start_listening(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(LISTEN_BACKLOG)
}

pub(super) struct TcpNetwork;

impl Network for TcpNetwork {
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let address = address.to_owned();
        Box::pin(async move { Ok(Box::new(bind_listener(address).await?) as Box<dyn Listener>) })
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Connection>>> {
        let address = address.to_owned();
        Box::pin(async move { create_connection(connect_socket(&address).await?) })
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Connection>>> {
        Box::pin(async move { create_connection(TcpListener::accept(self).await?.0) })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }

    fn get_max_handshake_count(&self) -> usize {
        get_descriptor_share()
    }
}

fn create_connection(stream: TcpStream) -> io::Result<Box<dyn Connection>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(FramedConnection::new(stream)))
}

impl Stream for TcpStream {
    type Reader = OwnedReadHalf;
    type Writer = OwnedWriteHalf;

    fn into_halves(self) -> (OwnedReadHalf, OwnedWriteHalf) {
        self.into_split()
    }

    fn move_to_current_executor(reader: OwnedReadHalf, writer: OwnedWriteHalf) -> io::Result<Self> {
        Self::from_std(reader.reunite(writer).map_err(io::Error::other)?.into_std()?)
    }
}
