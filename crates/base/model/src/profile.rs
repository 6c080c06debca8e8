//! Where a search has spent its time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeId;

/// A part of a search's duration. A search may enter a stage several times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SearchStage {
    /// Decoding and authorizing the request.
    #[default]
    Parse,
    /// Waiting for admission, or for current metadata.
    Admission,
    /// The round trip to the owner of a time slot, without that node's stages.
    Forward,
    /// Analyzing the text, and building the queries.
    Prepare,
    /// Waiting for the leaders of a linearizable search, or for the children of a split.
    ReadIndex,
    /// Waiting for the end of the time slot.
    Slot,
    /// Waiting for the nodes' candidates.
    Gather,
    /// Ranking and fusing the candidates.
    Merge,
    /// Fetching, validating and highlighting the hits.
    Confirm,
}

impl SearchStage {
    /// All stages, in the order in which a search first enters them.
    pub const ALL: [Self; 9] = [
        Self::Parse,
        Self::Admission,
        Self::Forward,
        Self::Prepare,
        Self::ReadIndex,
        Self::Slot,
        Self::Gather,
        Self::Merge,
        Self::Confirm,
    ];

    /// Returns the stage's name in JSON, metrics and logs.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Parse => "parse",
            Self::Admission => "admission",
            Self::Forward => "forward",
            Self::Prepare => "prepare",
            Self::ReadIndex => "read_index",
            Self::Slot => "slot",
            Self::Gather => "gather",
            Self::Merge => "merge",
            Self::Confirm => "confirm",
        }
    }
}

/// The milliseconds of each stage of a search. Their sum is its `total_ms`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchStages {
    /// Decoding and authorizing the request.
    pub parse: f64,
    /// Waiting for admission, or for current metadata.
    pub admission: f64,
    /// The round trip to the owner of a time slot, without that node's stages.
    pub forward: f64,
    /// Analyzing the text, and building the queries.
    pub prepare: f64,
    /// Waiting for the leaders of a linearizable search, or for the children of a split.
    pub read_index: f64,
    /// Waiting for the end of the time slot.
    pub slot: f64,
    /// Waiting for the nodes' candidates.
    pub gather: f64,
    /// Ranking and fusing the candidates.
    pub merge: f64,
    /// Fetching, validating and highlighting the hits.
    pub confirm: f64,
}

impl SearchStages {
    /// Iterates over each stage and its milliseconds, in the order of [`SearchStage::ALL`].
    pub fn iter_stages(&self) -> impl Iterator<Item = (SearchStage, f64)> + use<> {
        let Self { parse, admission, forward, prepare, read_index, slot, gather, merge, confirm } = *self;
        SearchStage::ALL.into_iter().zip([parse, admission, forward, prepare, read_index, slot, gather, merge, confirm])
    }
}

impl From<[Duration; SearchStage::ALL.len()]> for SearchStages {
    fn from(durations: [Duration; SearchStage::ALL.len()]) -> Self {
        let [parse, admission, forward, prepare, read_index, slot, gather, merge, confirm] =
            durations.map(convert_to_milliseconds);
        Self { parse, admission, forward, prepare, read_index, slot, gather, merge, confirm }
    }
}

/// One request of a search to one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallProfile {
    /// The node that was asked.
    #[schema(value_type = u64)]
    pub node: NodeId,
    /// The stage that sent the call.
    pub stage: SearchStage,
    /// Whether the node returned a result. If not, it refused the call, or the search went on without it.
    pub answered: bool,
    /// How long the call waited on the node, for a core or for a token.
    pub queue_ms: f64,
    /// How long the call ran on the node.
    pub run_ms: f64,
    /// The time from sending the call until its result, or else until the end of its stage.
    pub round_trip_ms: f64,
}

/// Where a search has spent its time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchProfile {
    /// The time from the end of the request's body until the hits were known.
    pub total_ms: f64,
    /// The `run_ms` of all calls, and the stages `parse`, `prepare` and `merge`. It omits the network's share.
    pub cpu_ms: f64,
    /// The milliseconds of each stage.
    pub stages: SearchStages,
    /// The calls to nodes, in the order of sending.
    pub nodes: Vec<CallProfile>,
}

/// Returns `duration` in milliseconds, with a precision of one microsecond.
pub fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
