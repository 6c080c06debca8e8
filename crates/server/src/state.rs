//! What all handlers share.

use std::sync::Arc;

use axum::extract::State;
use raftsearch_node::Node;

use crate::body::BodyPool;
use crate::monitoring::MetricsRecorder;

/// The extractor of the [`ServerState`].
pub(crate) type SharedState = State<Arc<ServerState>>;

pub(crate) struct ServerState {
    pub node: Node,
    pub recorder: MetricsRecorder,
    pub bodies: BodyPool,
}
