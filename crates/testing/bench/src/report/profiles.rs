//! The stages and the calls of the searches that were sent with `profile`.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_model::{NodeId, SearchProfile, SearchStage};
use serde::{Deserialize, Serialize};

use super::{Latency, Merge};

/// The name of each point of a search's gather, and the fraction of its calls that have ended by then.
const GATHER_POINTS: [(&str, f64); 3] = [("half", 0.5), ("90%", 0.9), ("last", 1.0)];

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Profiles {
    pub total: Latency,
    cpu: Latency,
    stages: BTreeMap<SearchStage, Latency>,
    /// The round trips of the calls for candidates, by the name in [`GATHER_POINTS`].
    gather_points: BTreeMap<String, Latency>,
    /// The waits of the answered calls for candidates, by the size class of the tenant.
    queue_by_tenant_size: BTreeMap<u64, Latency>,
    /// Their run times.
    run_by_tenant_size: BTreeMap<u64, Latency>,
    call_count: u64,
    /// How often each node had a search's slowest call for candidates.
    last_counts: BTreeMap<NodeId, u64>,
}

fn record_milliseconds(latency: &mut Latency, milliseconds: f64) {
    latency.record(Duration::from_micros((milliseconds * 1000.0).round() as u64));
}

fn merge_all<'a>(latencies: impl Iterator<Item = &'a Latency>) -> Latency {
    latencies.fold(Latency::default(), |mut sum, latency| {
        sum.merge_from(latency);
        sum
    })
}

impl Profiles {
    pub fn record_profile(&mut self, profile: &SearchProfile, size_class: u64) {
        record_milliseconds(&mut self.total, profile.total_ms);
        record_milliseconds(&mut self.cpu, profile.cpu_ms);
        for (stage, milliseconds) in profile.stages.iter_stages() {
            record_milliseconds(self.stages.entry(stage).or_default(), milliseconds);
        }
        self.call_count += profile.nodes.len() as u64;
        let mut calls = Vec::from_iter(profile.nodes.iter().filter(|call| call.stage == SearchStage::Gather));
        for call in calls.iter().filter(|call| call.answered) {
            record_milliseconds(self.queue_by_tenant_size.entry(size_class).or_default(), call.queue_ms);
            record_milliseconds(self.run_by_tenant_size.entry(size_class).or_default(), call.run_ms);
        }
        calls.sort_by(|left, right| left.round_trip_ms.total_cmp(&right.round_trip_ms));
        let Some(last_call) = calls.last() else { return };
        *self.last_counts.entry(last_call.node).or_default() += 1;
        for (name, fraction) in GATHER_POINTS {
            let call = calls[(calls.len() as f64 * fraction).ceil() as usize - 1];
            record_milliseconds(self.gather_points.entry(name.to_owned()).or_default(), call.round_trip_ms);
        }
    }

    /// Returns the name and the distribution of each measured time that is not always zero.
    pub fn list_times(&self) -> Vec<(String, Latency)> {
        let stages = self.stages.iter().map(|(stage, latency)| (stage.get_name().to_owned(), latency.clone()));
        let points = GATHER_POINTS.into_iter().filter_map(|(name, _)| {
            Some((format!("gather: {name} of the calls"), self.gather_points.get(name)?.clone()))
        });
        let other_times = [
            ("a call's wait on its node", merge_all(self.queue_by_tenant_size.values())),
            ("a call's run on its node", merge_all(self.run_by_tenant_size.values())),
            ("CPU time", self.cpu.clone()),
        ];
        let times = stages.chain([("total".to_owned(), self.total.clone())]).chain(points);
        let times = times.chain(other_times.map(|(name, latency)| (name.to_owned(), latency)));
        times.filter(|(_, latency)| latency.get_quantile_ms(1.0) > 0.0).collect()
    }
}

impl Merge for Profiles {
    fn merge_from(&mut self, other: &Self) {
        self.total.merge_from(&other.total);
        self.cpu.merge_from(&other.cpu);
        self.stages.merge_from(&other.stages);
        self.gather_points.merge_from(&other.gather_points);
        self.queue_by_tenant_size.merge_from(&other.queue_by_tenant_size);
        self.run_by_tenant_size.merge_from(&other.run_by_tenant_size);
        self.call_count += other.call_count;
        self.last_counts.merge_from(&other.last_counts);
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::CallProfile;

    use super::*;

    #[test]
    fn gather_points_and_the_last_node_ignore_the_confirming_calls() {
        let create_call = |node: NodeId, stage| CallProfile {
            node,
            stage,
            answered: true,
            queue_ms: 0.0,
            run_ms: 0.0,
            round_trip_ms: node as f64 / 100.0,
        };
        let gather_calls = (1..=10).rev().map(|node| create_call(node, SearchStage::Gather));
        let nodes = gather_calls.chain([create_call(20, SearchStage::Confirm)]).collect();
        let mut profiles = Profiles::default();
        profiles.record_profile(&SearchProfile { nodes, ..SearchProfile::default() }, 10);

        let mut merged = Profiles::default();
        merged.merge_from(&serde_json::from_value(serde_json::to_value(&profiles).unwrap()).unwrap());
        let medians = GATHER_POINTS.map(|(name, _)| merged.gather_points[name].get_quantile_ms(0.5));
        assert_eq!((medians, merged.call_count, merged.last_counts), ([0.05, 0.09, 0.1], 11, [(10, 1)].into()));
    }
}
