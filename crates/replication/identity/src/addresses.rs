//! Compares the configured addresses with those that the directory knows, which exposes clones and misplaced directories.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::IdentityConfig;
use crate::identity::Identity;

/// The addresses that a directory knows besides those of its peers. It is stored from version 3 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AddressHistory {
    /// The advertised address of the last completed start.
    own_address: Option<String>,
    /// The peer addresses in the settings of that start.
    configured_addresses: BTreeSet<String>,
    /// The last addresses of the nodes that have left the cluster.
    pub departed_addresses: BTreeSet<String>,
    /// The cluster's addresses before the last relocation. The original of a clone may still run there.
    pub original_addresses: BTreeSet<String>,
    /// The [`raftsearch_runtime::Disk::get_mount_identity`] of the last completed start.
    pub mount_identity: Option<String>,
}

/// How the settings of a start differ from what its directory knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AddressChange {
    None,
    /// They name an unknown peer, so the directory may belong to another cluster.
    UnknownPeer,
    /// The directory has moved and they name no member, so it may be a clone. It dials no stored address, until
    /// a member has confirmed the settings and the mount has proved that it is none.
    Relocation,
}

impl Identity {
    fn iter_member_addresses(&self) -> impl Iterator<Item = &String> {
        let initial_members =
            self.bootstrap_record.iter().flat_map(|bootstrap_record| bootstrap_record.initial_members.values());
        initial_members.map(|initial_member| &initial_member.address).chain(self.addresses.values())
    }

    /// Returns whether `config` has the address of a founder or a current peer.
    pub fn has_configured_member(&self, config: &IdentityConfig) -> bool {
        config.list_peer_addresses().any(|address| self.iter_member_addresses().any(|known| known == address))
    }

    /// Classifies a start with `config`. `is_copy` says whether the files were copied since the last one.
    pub fn detect_address_change(&self, config: &IdentityConfig, is_copy: bool) -> AddressChange {
        let Some(bootstrap_record) = self.get_confirmed_bootstrap_record() else { return AddressChange::None };
        let AddressHistory { own_address, configured_addresses, departed_addresses, .. } = &self.address_history;
        // Without the previous settings, an unknown address may be an alias that every start has used.
        if own_address.is_none() && (!is_copy || self.addresses.is_empty()) {
            return AddressChange::None;
        }
        let mut known = BTreeSet::from_iter(self.iter_member_addresses());
        known.extend(configured_addresses.iter().chain(departed_addresses));
        // The only node of a cluster may name itself as a seed, and has no member that could confirm that.
        let is_sole_member = |address: &str| self.addresses.is_empty() && address == config.get_advertise_address();
        let has_unknown_peer =
            config.list_peer_addresses().any(|address| !known.contains(address) && !is_sole_member(address));
        let previous_address =
            own_address.as_ref().or(bootstrap_record.initial_members.get(&config.node_id).map(|own| &own.address));
        let has_new_address = previous_address.is_some_and(|address| address != config.get_advertise_address());
        let is_relocated = match config.list_peer_addresses().next() {
            Some(_) => (is_copy || has_new_address) && has_unknown_peer && !self.has_configured_member(config),
            None => has_new_address && !self.addresses.is_empty(),
        };
        match (is_relocated, has_unknown_peer) {
            (true, _) => AddressChange::Relocation,
            (false, true) => AddressChange::UnknownPeer,
            (false, false) => AddressChange::None,
        }
    }

    /// Returns [`AddressHistory::original_addresses`] for a start with `config`.
    pub fn list_original_addresses(&self, config: &IdentityConfig, change: AddressChange) -> BTreeSet<String> {
        let AddressHistory { own_address, original_addresses, .. } = &self.address_history;
        let address = config.get_advertise_address();
        let has_returned = own_address.as_deref() != Some(address) && original_addresses.contains(address);
        let mut addresses = if has_returned { BTreeSet::new() } else { original_addresses.clone() };
        if change == AddressChange::Relocation {
            addresses.extend(self.iter_member_addresses().chain(own_address).cloned());
        }
        addresses
    }
}

impl AddressHistory {
    /// Records a completed start with `config`.
    pub fn record_start(&mut self, config: &IdentityConfig, original_addresses: &BTreeSet<String>) {
        self.own_address = Some(config.get_advertise_address().to_owned());
        self.configured_addresses = config.list_peer_addresses().cloned().collect();
        self.original_addresses.clone_from(original_addresses);
    }
}
