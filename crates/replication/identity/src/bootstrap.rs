//! Founding and joining a cluster.
//!
//! 1. The founder with the lowest id, the proposer, waits until every founder has reported that it has no cluster.
//! 2. It proposes a bootstrap record with the founders' disk ids, which each of them stores and reports back.
//! 3. When all have, it confirms the bootstrap record. Any node without a confirmed bootstrap record takes one from any member.
//!
//! A confirmed bootstrap record was on every founder's disk, so a second cluster needs all of these disks to be lost. Even then
//! the proposer first listens for a while, because surviving members keep handshake message it.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_model::FormatVersion;
use raftsearch_transport::NodeId;
use serde::{Deserialize, Serialize};

use crate::handshake_message::{ClusterDescription, ClusterStatus, HandshakeMessage};
use crate::state::State;
use crate::{ClusterId, DiskId};

/// How long the proposer listens for an existing cluster. It exceeds the longest gap between a member's connection
/// attempts: TCP repeats an unanswered one after 1 s, and the member then waits up to 450 ms before the next.
pub(crate) const FOUNDING_DELAY: Duration = Duration::from_millis(1500);

/// A node of the initial cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialMember {
    /// Its disk id when the cluster was founded.
    pub disk_id: DiskId,
    /// Its address in the proposer's settings.
    pub address: String,
}

/// How a cluster began. It is equal on all nodes and never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapRecord {
    /// The cluster's id.
    pub cluster_id: ClusterId,
    /// The nodes of the initial cluster.
    pub initial_members: BTreeMap<NodeId, InitialMember>,
    /// The first cluster version. HandshakeMessages and identity files carry it after their version 1 fields.
    #[serde(skip)]
    pub format_version: FormatVersion,
}

/// The progress of a node that has no confirmed bootstrap record.
#[derive(Default)]
pub(crate) struct Bootstrap {
    /// The id for a new cluster, set once [`FOUNDING_DELAY`] has passed.
    new_cluster_id: Option<ClusterId>,
    has_seen_member: bool,
    reports: BTreeMap<NodeId, InitialMemberReport>,
}

/// What another founder last said.
struct InitialMemberReport {
    disk_id: DiskId,
    /// The proposal that it has stored.
    stored_id: Option<ClusterId>,
    founding_version: FormatVersion,
}

impl State {
    pub fn get_cluster_status(&self) -> ClusterStatus {
        match self.identity.get_confirmed_bootstrap_record() {
            Some(bootstrap_record) => ClusterStatus::Member(bootstrap_record.cluster_id),
            None => ClusterStatus::Forming {
                initial_members: self.list_initial_members(),
                proposal: self.identity.bootstrap_record.clone(),
            },
        }
    }

    /// Lets the proposer found a cluster with `cluster_id` from now on.
    pub fn allow_founding(&mut self, cluster_id: ClusterId) {
        self.bootstrap.new_cluster_id = Some(cluster_id);
        self.advance_proposal();
    }

    /// Takes in the cluster status of `greeting` on a node that has no confirmed bootstrap record.
    pub fn advance_bootstrap(&mut self, message: &HandshakeMessage, is_response: bool) -> Result<(), String> {
        match (&message.status, &message.description) {
            (ClusterStatus::Member(_), Some(ClusterDescription { bootstrap_record, addresses, .. })) => {
                self.bootstrap.has_seen_member = true;
                if is_response {
                    self.check_own_address(message)?;
                }
                self.confirm_bootstrap_record(bootstrap_record.clone(), addresses.clone());
                self.inherit_incarnation(message);
                // Without its version, this node would not send the incarnation.
                self.raise_cluster_version(message.get_versions().oldest.try_into().unwrap_or_default());
            }
            (ClusterStatus::Member(_), None) => {
                self.bootstrap.has_seen_member = true;
                self.track_peer(message.sender, &message.address).wake.notify_one();
            }
            (ClusterStatus::Forming { initial_members, proposal }, _) => {
                let own_initial_members = self.list_initial_members();
                if initial_members.is_empty() || own_initial_members.is_empty() {
                    return Ok(());
                }
                if *initial_members != own_initial_members {
                    return Err(format!(
                        "its initial cluster is {initial_members:?}, but this node's is {own_initial_members:?}"
                    ));
                }
                let stored_id = proposal.as_ref().map(|bootstrap_record| bootstrap_record.cluster_id);
                let (disk_id, founding_version) = (message.history.current.disk_id, message.get_founding_version());
                self.bootstrap
                    .reports
                    .insert(message.sender, InitialMemberReport { disk_id, stored_id, founding_version });
                // A proposer that lost its disk continues with its earlier proposal, which it may have confirmed.
                let is_resumed = self.is_proposer() && self.identity.bootstrap_record.is_none();
                let is_from_proposer = self.config.get_proposer() == Some(message.sender);
                if (is_resumed || is_from_proposer) && proposal.is_some() && *proposal != self.identity.bootstrap_record
                {
                    self.set_bootstrap_record(proposal.clone());
                }
                self.advance_proposal();
            }
        }
        Ok(())
    }

    /// Returns the founders that have not answered yet.
    pub fn list_silent_initial_members(&self) -> Vec<NodeId> {
        let initial_members = self.config.list_other_initial_members().map(|(node, _)| node);
        initial_members.filter(|node| !self.bootstrap.reports.contains_key(node)).collect()
    }

    /// Returns the proposer of the bootstrap record with its address, if every founder has left the cluster and stopped.
    /// A cluster that has moved has none, because that address may be the original's.
    pub fn find_departed_proposer(&self) -> Option<(NodeId, String)> {
        let initial_members = &self.identity.get_confirmed_bootstrap_record()?.initial_members;
        let (&node, InitialMember { address, .. }) = initial_members.first_key_value()?;
        let has_left = |node| self.departed_peers.contains(node) && !self.peers.contains_key(node);
        (initial_members.keys().all(has_left) && !self.has_cluster_moved()).then(|| (node, address.clone()))
    }

    fn list_initial_members(&self) -> Vec<NodeId> {
        let is_founding = self.config.get_proposer().is_some() && self.identity.may_found;
        self.config.initial_cluster.keys().copied().filter(|_| is_founding).collect()
    }

    fn is_proposer(&self) -> bool {
        self.config.get_proposer() == Some(self.config.node_id) && self.identity.may_found
    }

    fn advance_proposal(&mut self) {
        let has_all_reports = self.list_silent_initial_members().is_empty();
        if self.identity.is_confirmed || !self.is_proposer() || self.bootstrap.has_seen_member || !has_all_reports {
            return;
        }
        if let (None, Some(cluster_id)) = (&self.identity.bootstrap_record, self.bootstrap.new_cluster_id) {
            let own_disk_id = self.identity.history.current.disk_id;
            let initial_members = self.config.initial_cluster.iter().map(|(&node, address)| {
                let disk_id = self.bootstrap.reports.get(&node).map_or(own_disk_id, |report| report.disk_id);
                (node, InitialMember { disk_id, address: address.clone() })
            });
            let versions = self.bootstrap.reports.values().map(|report| report.founding_version);
            let format_version = versions.fold(self.get_founding_version(), Ord::min);
            self.set_bootstrap_record(Some(BootstrapRecord {
                cluster_id,
                initial_members: initial_members.collect(),
                format_version,
            }));
        }
        if let Some(bootstrap_record) = &self.identity.bootstrap_record
            && self.bootstrap.reports.values().all(|report| report.stored_id == Some(bootstrap_record.cluster_id))
        {
            self.confirm_bootstrap_record(bootstrap_record.clone(), self.config.initial_cluster.clone());
        }
    }

    fn set_bootstrap_record(&mut self, bootstrap_record: Option<BootstrapRecord>) {
        self.identity.cluster_version =
            bootstrap_record.as_ref().map_or(FormatVersion::V1, |bootstrap_record| bootstrap_record.format_version);
        self.raise_disk_version(self.identity.cluster_version);
        self.identity.bootstrap_record = bootstrap_record;
        self.revision += 1;
        if self.is_proposer() || self.identity.is_confirmed {
            self.peers.values().for_each(|peer| peer.wake.notify_one());
        }
    }

    fn confirm_bootstrap_record(&mut self, bootstrap_record: BootstrapRecord, addresses: BTreeMap<NodeId, String>) {
        tracing::info!(
            cluster_id = format_args!("{:016x}", bootstrap_record.cluster_id),
            "the node belongs to a cluster"
        );
        self.identity.is_confirmed = true;
        self.set_bootstrap_record(Some(bootstrap_record));
        // A configured founder may have left the cluster.
        self.peers.retain(|node, _| addresses.contains_key(node));
        for (node, address) in addresses {
            self.set_peer_address(node, &address);
        }
    }
}
