//! Loopback TCP proxies between founders, which can delay, stall or reset their connections.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::{LocalCluster, NodeId};

const BUFFER_BYTES: usize = 256 << 10;

/// The sender and the receiver of bytes, whichever of them opened the connection.
pub type Direction = (NodeId, NodeId);

/// What happens to the bytes of one [`Direction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Each read is delivered this much later.
    Delayed(Duration),
    /// Nothing is delivered until the condition ends, as when packets are lost and later retransmitted.
    Stalled,
    /// Connections are closed.
    Reset,
}

type Conditions = BTreeMap<Direction, Condition>;

/// The conditions of the links that have a proxy.
#[derive(Default)]
pub struct Network {
    conditions: watch::Sender<Conditions>,
}

impl Network {
    /// Starts a proxy on the current tokio runtime for each pair of founders that `is_selected`, before they start.
    pub async fn start_proxies(
        &self,
        cluster: &mut LocalCluster,
        is_selected: impl Fn(Direction) -> bool,
    ) -> io::Result<()> {
        for dialer in cluster.list_nodes() {
            for listener in cluster.list_nodes() {
                if dialer != listener && is_selected((dialer, listener)) {
                    let address = self.start_proxy(dialer, listener, cluster.get_peer_address(listener)).await?;
                    cluster.set_dial_address(dialer, listener, address);
                }
            }
        }
        Ok(())
    }

    /// Starts the proxy through which `dialer` reaches `listener` at `target`, and returns its address.
    async fn start_proxy(&self, dialer: NodeId, listener: NodeId, target: SocketAddr) -> io::Result<SocketAddr> {
        let socket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, conditions) = (socket.local_addr()?, self.conditions.subscribe());
        tokio::spawn(async move {
            loop {
                if let Ok((stream, _)) = socket.accept().await {
                    tokio::spawn(relay_connection(stream, target, (dialer, listener), conditions.clone()));
                }
            }
        });
        Ok(address)
    }

    /// Sets or, with `None`, removes the condition of `directions`.
    pub fn set_condition(&self, directions: &[Direction], condition: Option<Condition>) {
        self.conditions.send_modify(|conditions| {
            conditions.retain(|direction, _| !directions.contains(direction));
            conditions.extend(directions.iter().filter_map(|&direction| Some((direction, condition?))));
        });
    }
}

async fn relay_connection(
    mut inbound: TcpStream,
    target: SocketAddr,
    (dialer, listener): Direction,
    mut conditions: watch::Receiver<Conditions>,
) -> io::Result<()> {
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) = (inbound.split(), outbound.split());
    let forward = relay_bytes(inbound_reader, outbound_writer, (dialer, listener), conditions.clone());
    let backward = relay_bytes(outbound_reader, inbound_writer, (listener, dialer), conditions.clone());
    let is_reset = |conditions: &Conditions| {
        [(dialer, listener), (listener, dialer)].iter().any(|key| conditions.get(key) == Some(&Condition::Reset))
    };
    tokio::select! {
        biased;
        _ = conditions.wait_for(is_reset) => Ok(()),
        result = forward => result,
        result = backward => result,
    }
}

/// Returns once the end of the stream is delivered.
async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    direction: Direction,
    mut conditions: watch::Receiver<Conditions>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        buffer.clear();
        let result = reader.read_buf(&mut buffer).await;
        let is_open = |conditions: &Conditions| conditions.get(&direction) != Some(&Condition::Stalled);
        let condition = conditions.wait_for(is_open).await.map_err(io::Error::other)?.get(&direction).copied();
        if let Some(Condition::Delayed(delay)) = condition {
            tokio::time::sleep(delay).await;
        }
        if result? == 0 {
            return Ok(());
        }
        writer.write_all(&buffer).await?;
    }
}
