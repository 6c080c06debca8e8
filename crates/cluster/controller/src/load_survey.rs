//! Updates the rates of the local replicas, and collects those of all nodes on the metadata leader.
//!
//! The loads are in no log. A new leader asks again, and moves nothing for load until it has seen several surveys.

use std::convert::Infallible;

use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_context::MemberContext;
use raftsearch_metadata::{ClusterState, LoadHistory, ShardLoad, is_placed_by_load};
use raftsearch_model::NodeId;
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::loads::{LoadRequest, ReplicaLoad};
use raftsearch_runtime::HashMap;

/// A load interval has this many steps.
const STEPS_PER_INTERVAL: u32 = 10;
/// The leader calls at most this many nodes in a step, so the survey of a larger cluster takes longer than an interval.
const CALLS_PER_STEP: usize = 32;

/// Calls `on_update` after each step.
pub(super) async fn update_local_rates(member: &MemberContext, on_update: impl Fn()) -> Infallible {
    let interval = member.config.tuning.load_interval;
    loop {
        member.runtime.sleep(interval / STEPS_PER_INTERVAL).await;
        let now = member.runtime.now();
        for entry in member.catalog.snapshot.load().entries.values() {
            for replica in entry.replicas.load().by_shard.iter().flatten() {
                // The work of catching up says nothing about the shard's load.
                match replica.accepts_searches() {
                    true => replica.reader.get_cpu_meter().update_rate(now, interval),
                    false => replica.reader.get_cpu_meter().reset_rate(),
                }
            }
        }
        on_update();
    }
}

pub(super) async fn survey_loads(member: &MemberContext, history: &Mutex<LoadHistory>) -> Infallible {
    let interval = member.config.tuning.load_interval;
    loop {
        let (state, end_time) = (member.catalog.get_state(), member.runtime.now() + interval);
        let is_leader = member.multiraft.get_replica(GroupId::METADATA).is_some_and(|handle| handle.is_leader());
        if is_leader && state.collections.values().any(|collection| is_placed_by_load(collection)) {
            let reports = collect_reports(member, &state).await;
            history.lock().record_survey(&state, sum_replicas(member, &state, &reports));
        } else {
            *history.lock() = LoadHistory::default();
        }
        drop(state);
        member.runtime.clock.sleep_until(end_time).await;
    }
}

type Reports = HashMap<(GroupId, NodeId), ReplicaLoad>;

async fn collect_reports(member: &MemberContext, state: &ClusterState) -> Reports {
    let mut reports = Reports::default();
    for nodes in Vec::from_iter(state.nodes.keys().copied()).chunks(CALLS_PER_STEP) {
        let step = member.runtime.sleep(member.config.tuning.load_interval / STEPS_PER_INTERVAL);
        let replies = join_all(nodes.iter().map(|&node| member.fetch_loads(node, LoadRequest::default()))).await;
        for (&node, loads) in nodes.iter().zip(replies) {
            reports.extend(loads.into_iter().map(|load| ((load.group, node), load)));
        }
        step.await;
    }
    reports
}

/// Leaves out a shard of which a running replica has no settled report, as after a move, since its sum would be too low.
fn sum_replicas(member: &MemberContext, state: &ClusterState, reports: &Reports) -> Vec<(GroupId, ShardLoad)> {
    let groups = state.collections.values().flat_map(|collection| collection.iter_live_groups());
    let loads = groups.filter_map(|(group, placement)| {
        let mut load = None;
        for node in placement.iter_nodes().filter(|&node| member.multiraft.is_node_alive(node)) {
            let report = reports.get(&(group, node)).filter(|report| report.is_settled)?;
            let ShardLoad { cores, byte_count } = load.get_or_insert_default();
            *cores += report.cores;
            *byte_count = report.byte_count.max(*byte_count);
        }
        Some((group, load?))
    });
    loads.collect()
}
