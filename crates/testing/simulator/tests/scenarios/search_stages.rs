//! The stages of a search that the owner of a time slot has coordinated.

use std::time::Duration;

use raftsearch_model::{Consistency, FormatVersion, SearchProfile, SearchStage};
use raftsearch_node::{Node, SlotMode, StageRecorder, Tuning};
use raftsearch_simulator::Cluster;

use crate::harness::*;

/// Returns the profile of a search through `node`, and its duration in milliseconds.
async fn profile_search(node: Node) -> (SearchProfile, f64) {
    let (runtime, start) = (node.get_runtime(), node.get_runtime().now());
    let search = async {
        node.search("main", create_search(Consistency::Validated)).await.unwrap();
        StageRecorder::take_trace(runtime).to_profile()
    };
    let profile = StageRecorder::run_search(SearchStage::Admission, start, search).await;
    (profile, raftsearch_model::convert_to_milliseconds(runtime.now() - start))
}

#[test]
fn forwarded_search_has_the_stages_and_the_calls_of_its_owner_from_version_6_on() {
    for version in [FormatVersion::V5, FormatVersion::V6] {
        let tuning = Tuning { slot_mode: SlotMode::Always, ..Tuning::create_for_simulation() };
        let create_cluster = |simulation| Cluster::with_held_version(simulation, 3, 0, tuning.clone(), Some(version));
        run_scenario_on(0..1, create_cluster, (3, 1), async |harness| {
            let member = harness.cluster.get_member(1);
            harness.commit(&member, (0..10).map(|id| create_put(id, "open"))).await;
            let mut forwarded_profiles = Vec::new();
            for _ in 0..20 {
                let (profile, duration_ms) = member.call(Duration::from_secs(10), profile_search).await.unwrap();
                assert_eq!(profile.total_ms, duration_ms);
                forwarded_profiles.extend((profile.stages.forward > 0.0).then_some(profile));
                harness.sleep_millis(1).await;
            }
            assert!(!forwarded_profiles.is_empty());
            let is_divided = version >= FormatVersion::V6;
            assert_eq!(forwarded_profiles.iter().any(|profile| profile.stages.slot > 0.0), is_divided);
            for SearchProfile { stages, nodes, .. } in forwarded_profiles {
                let call_count = nodes.iter().filter(|call| call.stage == SearchStage::Gather).count();
                assert_eq!((stages.gather > 0.0, call_count), if is_divided { (true, 3) } else { (false, 0) });
            }
        });
    }
}
