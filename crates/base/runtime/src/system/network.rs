//! Connections over plain TCP.

use std::io;

use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::framing::{FramedConnection, Stream};
use super::resolver::connect_socket;
use crate::{BoxFuture, Connection, Listener, Network};

pub(super) struct TcpNetwork;

impl Network for TcpNetwork {
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let address = address.to_owned();
        Box::pin(async move { Ok(Box::new(TcpListener::bind(address).await?) as Box<dyn Listener>) })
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
