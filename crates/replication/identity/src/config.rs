//! What the operator says about a node.

use std::collections::BTreeMap;
use std::path::PathBuf;

use raftsearch_model::FormatVersion;
use raftsearch_runtime::DiskBudget;
use raftsearch_transport::NodeId;
use raftsearch_wal::WalConfig;

use crate::IdentityError;

/// A node's settings. The same settings are right for a first start, a restart, an empty directory and an old copy.
#[derive(Clone, Debug, Default)]
pub struct IdentityConfig {
    /// The node's id.
    pub node_id: NodeId,
    /// The directory that holds all of the node's data.
    pub data_directory: PathBuf,
    /// Where the node listens for peers.
    pub listen_address: String,
    /// Where peers reach the node. Default: its entry of `initial_cluster`, or else `listen_address`.
    pub advertise_address: Option<String>,
    /// The founders. This node reaches them at these addresses, whatever they advertise, until they move.
    pub initial_cluster: BTreeMap<NodeId, String>,
    /// Addresses of members of an existing cluster. A node that has any never founds a cluster.
    pub join_addresses: Vec<String>,
    /// The highest version at which this node founds a cluster. Default: the latest.
    pub max_founding_version: Option<FormatVersion>,
    /// The sizes of the log's files.
    pub wal: WalConfig,
    /// The budget of the node's disk, which this crate keeps measuring.
    pub disk_budget: DiskBudget,
    /// The largest size of the file that holds space for the recovery from a full disk.
    pub max_reserve_file_bytes: u64,
    /// The smallest file system on which an empty data directory is initialized.
    pub min_volume_bytes: u64,
}

impl IdentityConfig {
    pub(crate) fn check(&self) -> Result<(), IdentityError> {
        if self.join_addresses.is_empty() && !self.initial_cluster.contains_key(&self.node_id) {
            let initial_members = self.initial_cluster.keys().copied().collect();
            return Err(IdentityError::NotAnInitialMember { node_id: self.node_id, initial_members });
        }
        Ok(())
    }

    /// Returns the address that peers dial.
    pub fn get_advertise_address(&self) -> &str {
        let configured = self.advertise_address.as_ref().or_else(|| self.initial_cluster.get(&self.node_id));
        configured.unwrap_or(&self.listen_address)
    }

    /// Returns the founder that proposes the bootstrap record, if this node takes part in founding.
    pub(crate) fn get_proposer(&self) -> Option<NodeId> {
        self.initial_cluster.keys().next().copied().filter(|_| self.join_addresses.is_empty())
    }

    /// Returns the configured addresses of other nodes.
    pub(crate) fn list_peer_addresses(&self) -> impl Iterator<Item = &String> {
        let seed_addresses = self.join_addresses.iter().filter(|&address| address != self.get_advertise_address());
        self.list_other_initial_members().map(|(_, address)| address).chain(seed_addresses)
    }

    /// Returns whether the settings name no other node.
    pub(crate) fn is_standalone(&self) -> bool {
        self.list_peer_addresses().next().is_none()
    }

    pub(crate) fn list_other_initial_members(&self) -> impl Iterator<Item = (NodeId, &String)> {
        self.initial_cluster.iter().map(|(&node, address)| (node, address)).filter(|&(node, _)| node != self.node_id)
    }
}
