//! Tests whether this node could store and replicate an entry now. Heartbeats need neither a disk nor large packets, so an
//! idle node does not otherwise notice a fault of those.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::NodeId;

use crate::MultiRaft;
use crate::driver::Command;

/// It is just below the time after which a leader counts an uncommitted entry as stalled.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A link's result is reused for this long for each probed peer, which bounds a node's traffic at 90 KB/s.
const LINK_RESULT_AGE_PER_PEER: Duration = Duration::from_millis(100);

/// What keeps a node from storing or replicating entries.
#[derive(Clone, Debug, Default)]
pub struct ProbeResult {
    /// The log has not synced a record in time, although its disk is not full.
    pub is_disk_stalled: bool,
    /// The live peers that have not received a large frame in time.
    pub stalled_peers: BTreeSet<NodeId>,
}

impl MultiRaft {
    /// Returns the other nodes that vote in a group together with this one.
    pub fn list_voting_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::new();
        for handle in self.registry.replicas.load().values() {
            let configuration = handle.get_configuration();
            if configuration.is_voter(handle.get_replica_id()) {
                peers.extend(configuration.iter_voters().map(|voter| voter.node));
            }
        }
        peers.remove(&self.shared.node);
        peers
    }

    /// Syncs a record that changes nothing, and sends a large frame to each live one of `peers`.
    pub async fn probe_disk_and_links(&self, peers: BTreeSet<NodeId>) -> ProbeResult {
        let runtime = &self.shared.runtime;
        let (deadline, max_age) = (runtime.now() + PROBE_TIMEOUT, LINK_RESULT_AGE_PER_PEER * peers.len() as u32);
        let probe_disk = async {
            // The last space of a full disk is for votes and deletions.
            let is_full = || self.get_identity().get_log().is_disk_full();
            !is_full() && runtime.timeout_at(deadline, self.call_driver(Command::ProbeLog)).await.is_err() && !is_full()
        };
        let live_peers = peers.into_iter().filter(|&peer| peer != self.shared.node && self.is_node_alive(peer));
        let probe_links = join_all(live_peers.map(|peer| async move {
            self.get_transport().is_link_stalled(peer, max_age, deadline).await.then_some(peer)
        }));
        let (is_disk_stalled, stalled_peers) = futures::join!(probe_disk, probe_links);
        ProbeResult { is_disk_stalled, stalled_peers: stalled_peers.into_iter().flatten().collect() }
    }
}
