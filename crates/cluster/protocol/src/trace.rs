//! The measured times of one search, which the owner of a time slot returns to the search's entry node.

use std::time::Duration;

use raftsearch_model::{CallProfile, NodeId, SearchProfile, SearchStage, convert_to_milliseconds};
use serde::{Deserialize, Deserializer, Serialize};

/// The times of one call. Each is in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTrace {
    /// The node that was asked.
    pub node: NodeId,
    /// The stage that sent the call.
    pub stage: SearchStage,
    /// Whether the node returned a result.
    pub is_answered: bool,
    /// See [`crate::CallDurations::queue_time`].
    pub queue_us: u32,
    /// See [`crate::CallDurations::run_time`].
    pub run_us: u32,
    /// The time until the result, or else until the end of the stage.
    pub round_trip_us: u32,
}

/// The times of a search's stages and calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchTrace {
    /// The duration of each stage of [`SearchStage::ALL`].
    pub durations: [Duration; SearchStage::ALL.len()],
    /// The calls, in the order of sending.
    pub calls: Vec<CallTrace>,
}

impl SearchTrace {
    /// Returns the sum of all stages.
    pub fn sum_durations(&self) -> Duration {
        self.durations.iter().sum()
    }

    /// Moves up to `duration` from the stage `source` to the stage `target`, which keeps the sum.
    pub fn move_duration(&mut self, source: SearchStage, target: SearchStage, duration: Duration) {
        let duration = duration.min(self.durations[source as usize]);
        self.durations[source as usize] -= duration;
        self.durations[target as usize] += duration;
    }

    /// Returns the form that clients get.
    pub fn to_profile(&self) -> SearchProfile {
        let convert = |microseconds: u32| f64::from(microseconds) / 1000.0;
        let nodes = self.calls.iter().map(|call| CallProfile {
            node: call.node,
            stage: call.stage,
            answered: call.is_answered,
            queue_ms: convert(call.queue_us),
            run_ms: convert(call.run_us),
            round_trip_ms: convert(call.round_trip_us),
        });
        let computing_stages = [SearchStage::Parse, SearchStage::Prepare, SearchStage::Merge];
        let run_times = self.calls.iter().map(|call| Duration::from_micros(call.run_us.into()));
        let cpu_time = run_times.chain(computing_stages.map(|stage| self.durations[stage as usize])).sum();
        SearchProfile {
            total_ms: convert_to_milliseconds(self.sum_durations()),
            cpu_ms: convert_to_milliseconds(cpu_time),
            stages: self.durations.into(),
            nodes: nodes.collect(),
        }
    }
}

/// Reads the last field of a message, which version 5 lacks.
pub(crate) fn deserialize_trace<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<SearchTrace>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}
