//! Compares a start's files and settings with those of the directory's last start, which exposes copies, clones and
//! misplaced directories.

use std::collections::BTreeSet;

use raftsearch_runtime::FileIdentity;
use serde::{Deserialize, Serialize};

use crate::IdentityConfig;
use crate::identity::Identity;

/// Why a directory may not be its node's current one. A completed start makes it [`Self::Confirmed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DirectoryState {
    /// It has the files and the address of its last start.
    Confirmed,
    /// The settings name an unknown peer, so it may belong to another cluster. It waits for one member.
    UnknownPeer,
    /// Its files are a copy, so it may be outdated. It waits for every member.
    Copied,
    /// It has another address, so it may be a clone. It dials no recorded address and waits for every member, and only
    /// members that have moved with it answer.
    Moved,
    /// It is copied or moved, and the operator has adopted it. It waits until every member has stored its boot, because one
    /// that has not could form a majority with the original.
    Adopted,
}

impl DirectoryState {
    /// Returns whether the original may still matter, so that peers must not store this directory's boot yet.
    pub fn is_waiting_copy(self) -> bool {
        matches!(self, Self::Copied | Self::Moved)
    }

    pub fn waits_for_all_members(self) -> bool {
        self.is_waiting_copy() || self == Self::Adopted
    }
}

/// The addresses that a directory knows besides those of its peers. It is stored from version 3 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AddressHistory {
    /// The advertised address of the last completed start.
    pub own_address: Option<String>,
    /// The peer addresses in the settings of the last completed start.
    pub configured_addresses: BTreeSet<String>,
    /// The addresses that nodes had before they left the cluster or moved.
    pub former_addresses: BTreeSet<String>,
    /// The cluster's addresses before it moved as a whole. The original of a clone may still run there.
    pub original_addresses: BTreeSet<String>,
    /// Nothing reads it, but the format of version 3 has the field.
    mount_identity: Option<String>,
}

impl Identity {
    fn iter_member_addresses(&self) -> impl Iterator<Item = &String> {
        let initial_members = self.bootstrap_record.iter().flat_map(|record| record.initial_members.values());
        initial_members.map(|member| &member.address).chain(self.addresses.values())
    }

    /// Returns whether `config` has the address of an initial member or a current peer.
    pub fn has_configured_member(&self, config: &IdentityConfig) -> bool {
        config.list_peer_addresses().any(|address| self.iter_member_addresses().any(|known| known == address))
    }

    /// Classifies a start with `config`, whose first identity file has `file_identity`.
    pub fn classify_directory(
        &self,
        config: &IdentityConfig,
        file_identity: FileIdentity,
        is_adopted: bool,
    ) -> DirectoryState {
        let AddressHistory { own_address, configured_addresses, former_addresses, .. } = &self.address_history;
        let known =
            BTreeSet::from_iter(self.iter_member_addresses().chain(configured_addresses).chain(former_addresses));
        let has_unknown_peer =
            self.is_confirmed && config.list_peer_addresses().any(|address| !known.contains(address));
        let is_copy = file_identity != self.file_identity;
        // Versions 1 and 2 stored no settings. An unknown address may then be an alias that every start has used.
        let (has_moved, may_be_alias) = match own_address {
            Some(address) => (address != config.get_advertise_address(), false),
            None => (is_copy && has_unknown_peer && !self.has_configured_member(config), !self.watermarks.is_empty()),
        };
        if is_adopted && (has_moved || is_copy) {
            DirectoryState::Adopted
        } else if has_moved {
            DirectoryState::Moved
        } else if is_copy {
            DirectoryState::Copied
        } else if has_unknown_peer && !may_be_alias {
            DirectoryState::UnknownPeer
        } else {
            DirectoryState::Confirmed
        }
    }

    /// Returns every address at which this directory has known a node.
    pub fn list_recorded_addresses(&self) -> BTreeSet<String> {
        let AddressHistory { own_address, former_addresses, .. } = &self.address_history;
        self.iter_member_addresses().chain(own_address).chain(former_addresses).cloned().collect()
    }
}
