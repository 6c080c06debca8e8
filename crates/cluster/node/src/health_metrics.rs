//! Gauges for the reasons of the health that no component measures itself. They need no message and no disk.

use metrics::gauge;

use crate::Node;
use crate::health::create_report;
use crate::upgrade::find_upgrade_cause;

impl Node {
    /// Updates the gauges from this node's replicas, links and metadata, once it has joined its cluster.
    pub fn record_health_metrics(&self) {
        let Some(member) = self.0.member.get() else { return };
        let (state, report) = (member.catalog.get_state(), create_report(&member.multiraft));
        crate::standby_health::record_standby_metrics(&state, member.runtime.clock.get_unix_time_ms());
        let collections = state.collections.values();
        // Only a leader knows which replicas vote. The metadata also lists the learners.
        let count_voters = |group| Some(report.replicas.get(&group)?.led_configuration.as_ref()?.voters.len());
        let incomplete_shards = collections.clone().filter(|it| !it.is_dropping).flat_map(|collection| {
            let voter_counts = state.iter_placed_shards(collection).filter_map(|(_, group, _)| count_voters(group));
            voter_counts.filter(|&count| count < collection.settings.replicas as usize)
        });
        for (name, value) in [
            ("raftsearch_unready_replicas", report.replicas.values().filter(|replica| !replica.is_ready).count()),
            ("raftsearch_incomplete_shards", incomplete_shards.count()),
            ("raftsearch_relayed_peers", report.relayed_peers.len()),
            ("raftsearch_blocked_snapshots", member.multiraft.get_problems().blocked_snapshot_groups.len()),
            ("raftsearch_unfinished_drops", collections.filter(|it| it.is_dropping).count()),
            ("raftsearch_unfinished_recovery", state.is_recovering().into()),
            ("raftsearch_unfinished_restores", state.list_restore_jobs().len()),
            ("raftsearch_upgrade_required", find_upgrade_cause(member).is_some().into()),
        ] {
            gauge!(name).set(value as f64);
        }
    }
}
