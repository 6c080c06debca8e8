//! Small calls to the process that runs on a peer's disk. Like a ping, they need neither a lane nor a handshake, and so
//! neither large packets nor a write to the disk.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use raftsearch_transport::NodeId;

use crate::DiskId;
use crate::boot::Boot;

/// It is no valid `postcard` integer, so no handshake message begins with it.
const QUERY_PREFIX: &[u8] = &[0xff; 10];

pub(crate) type QueryHandler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync>;

/// Returns whether the request of an address call is a query.
pub(crate) fn is_query(request: &[u8]) -> bool {
    request.starts_with(QUERY_PREFIX)
}

fn encode_header(disk_id: DiskId) -> Vec<u8> {
    [QUERY_PREFIX, &disk_id.to_le_bytes()].concat()
}

impl Boot {
    /// See [`crate::NodeIdentity::query_peer`].
    pub async fn query_peer(&self, peer: NodeId, disk_id: DiskId, payload: &[u8], timeout: Duration) -> Option<Bytes> {
        let address = self.state.lock().get_dial_address(peer).filter(|address| !address.is_empty())?.clone();
        let request = [&encode_header(disk_id), payload].concat();
        self.transport.call_node(peer, &address, request.into(), timeout).await.ok()
    }

    pub async fn answer_query(&self, request: Bytes) -> Result<Bytes, String> {
        let Some(payload) = request.strip_prefix(&encode_header(self.watermark.disk_id)[..]) else {
            return Err(format!("node {} runs on another disk", self.config.node_id));
        };
        let handler = self.query_handler.lock().clone();
        match handler {
            Some(handler) => handler(request.slice_ref(payload)).await,
            None => Ok(Bytes::new()),
        }
    }
}
