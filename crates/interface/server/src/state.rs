//! What all handlers share.

use std::sync::Arc;

use axum::extract::State;
use raftsearch_node::Node;

use crate::body::BodyPool;
use crate::config::ServerConfig;
use crate::monitoring::MetricsRecorder;
use crate::refusals::RefusalPacer;
use crate::suspension::SuspensionDetector;

/// The extractor of the [`ServerState`].
pub(crate) type SharedState = State<Arc<ServerState>>;

pub(crate) struct ServerState {
    pub config: ServerConfig,
    pub node: Node,
    pub recorder: MetricsRecorder,
    pub stage_metrics: crate::monitoring::StageMetrics,
    pub bodies: BodyPool,
    pub refusals: RefusalPacer,
    pub suspension: SuspensionDetector,
}
