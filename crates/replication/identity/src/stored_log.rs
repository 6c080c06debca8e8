//! Access to the write-ahead log of a node whose start-up has not finished.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use raftsearch_wal::{Record, WalError};

use crate::boot::Boot;

/// The log that a start-up has found on its disk. Once peers reject that disk, its handler gets no more queries.
#[derive(Clone)]
pub struct StoredLog(pub(crate) Arc<Boot>);

impl StoredLog {
    /// See [`crate::Log::replay_records`].
    pub fn replay_records(&self, visit: impl FnMut(Record)) -> Result<(), WalError> {
        self.0.replay_records(visit)
    }

    /// Sets the query handler until [`crate::NodeIdentity::register_query_handler`] replaces it.
    pub fn register_query_handler(
        &self,
        handler: impl Fn(Bytes) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync + 'static,
    ) {
        *self.0.query_handler.lock() = Some(Arc::new(handler));
    }
}
