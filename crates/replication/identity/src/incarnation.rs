//! Tells a cluster from its clones, which have the same cluster id and disk ids.
//!
//! Each directory that moves contributes a random id, and stores it before it sends it. The moved nodes collect each
//! other's ids while they wait for every member, and the collected ids then become the cluster's incarnation. Two nodes are
//! of one incarnation if they have an id in common. So no node has to propose or confirm a value, and a node that crashes
//! during the move continues with its stored id.

use std::collections::BTreeSet;

use raftsearch_model::FormatVersion;
use serde::{Deserialize, Serialize};

use crate::directory_state::DirectoryState;
use crate::handshake_message::{ClusterStatus, HandshakeMessage};
use crate::state::State;

/// Which of the clusters with one cluster id a node belongs to. It is stored and sent from version 5 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    /// The ids of the last completed move. It is empty if the cluster has never moved.
    ids: BTreeSet<u64>,
    /// The ids of the move that this node takes part in and has not seen completed.
    pending_ids: BTreeSet<u64>,
    /// The address at which this directory contributed one of `pending_ids`. A node that began empty has none.
    pending_address: Option<String>,
}

impl Incarnation {
    pub fn is_pending(&self) -> bool {
        !self.pending_ids.is_empty()
    }

    fn is_compatible(&self, other: &Self) -> bool {
        match (self.is_pending(), other.is_pending()) {
            (true, false) => !self.pending_ids.is_disjoint(&other.ids),
            (false, true) => other.is_compatible(self),
            _ => self.ids == other.ids || !self.ids.is_disjoint(&other.ids),
        }
    }

    /// Makes the ids of the pending move, if there is one, those of the cluster.
    pub fn complete_move(&mut self) {
        if self.is_pending() {
            *self = Self { ids: std::mem::take(&mut self.pending_ids), ..Self::default() };
        }
    }
}

impl State {
    /// Begins a move if the directory is at a new address, and abandons one if it has returned or been adopted.
    pub fn update_pending_move(&mut self) {
        let has_moved =
            self.directory_state == DirectoryState::Moved && self.identity.cluster_version >= FormatVersion::V5;
        let address = has_moved.then(|| self.config.get_advertise_address().to_owned());
        if has_moved {
            // They name addresses from before the move. If that is abandoned, the peers report them again.
            self.identity.adoptions.clear();
        }
        let incarnation = &mut self.identity.incarnation;
        if incarnation.pending_address != address {
            // The boot id is random.
            incarnation.pending_ids = has_moved.then_some(self.identity.history.current.boot_id).into_iter().collect();
            incarnation.pending_address = address;
            self.revision += 1;
        }
    }

    /// Fails if the sender of `message` has this node's cluster id, but is of a clone or of the original of one.
    pub fn check_incarnation(&self, message: &HandshakeMessage) -> Result<(), String> {
        let (own, other) = (&self.identity.incarnation, &message.extension.incarnation);
        // A copy from just before the cluster reached version 5 contributes its id once it has learned of that version.
        let is_waiting_below_version_5 = |message: &HandshakeMessage| {
            message.is_from_waiting_copy() && message.get_versions().oldest < FormatVersion::V5.into()
        };
        let is_own_id_missing = self.directory_state == DirectoryState::Moved && !own.is_pending();
        if self.get_cluster_status() != message.status
            || !matches!(message.status, ClusterStatus::Member(_))
            || own.is_compatible(other)
            || (own.is_pending() && is_waiting_below_version_5(message))
            || (is_own_id_missing && other.is_pending())
        {
            return Ok(());
        }
        Err(format!(
            "nodes {} and {} belong to different clones of a cluster, because their data directories have not moved \
             together; correct the addresses in the settings, or start the misplaced node on an empty directory",
            self.config.node_id, message.sender
        ))
    }

    /// Takes the incarnation of the member whose description has made this node a member.
    pub fn inherit_incarnation(&mut self, message: &HandshakeMessage) {
        self.identity.incarnation = Incarnation { pending_address: None, ..message.extension.incarnation.clone() };
    }

    /// Adds the ids of a sender that has passed [`Self::check_incarnation`].
    pub fn merge_incarnation(&mut self, message: &HandshakeMessage) {
        let (own, other) = (&mut self.identity.incarnation, &message.extension.incarnation);
        let previous = own.clone();
        match (own.is_pending(), other.is_pending()) {
            (true, true) => own.pending_ids.extend(&other.pending_ids),
            (false, false) => own.ids.extend(&other.ids),
            (true, false) if own.is_compatible(other) => {
                own.pending_ids.extend(&other.ids);
                // A moved directory completes the move only once every member has checked it.
                if own.pending_address.is_none() {
                    own.complete_move();
                }
            }
            _ => {}
        }
        self.revision += u64::from(*own != previous);
    }
}
