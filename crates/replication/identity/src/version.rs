//! Which format versions a node exchanges with its peers and stores on its disk.
//!
//! A handshake message ends with the sender's range of versions. Version 1 sends none, and ignores bytes after a handshake message. The
//! range begins at the cluster version, so a release that lacks that version is refused before any lane connects.

use raftsearch_model::FormatVersion;
use serde::{Deserialize, Serialize};

use crate::handshake_message::HandshakeMessage;
use crate::state::State;

/// The format versions that a handshake message states. They are numbers, because a later release has unknown ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionRange {
    /// The cluster version, as far as the sender knows it.
    pub oldest: u8,
    /// The newest version of the sender's release.
    pub newest: u8,
    /// The version of the sender's bootstrap record or, without one, the highest version that it agrees to found a cluster at.
    pub founding: u8,
}

impl HandshakeMessage {
    pub fn get_versions(&self) -> VersionRange {
        self.versions.unwrap_or(VersionRange { oldest: 1, newest: 1, founding: 1 })
    }

    /// Returns [`VersionRange::founding`], limited to the versions of this release.
    pub fn get_founding_version(&self) -> FormatVersion {
        self.get_versions().founding.try_into().unwrap_or(FormatVersion::LATEST)
    }
}

impl State {
    pub fn get_founding_version(&self) -> FormatVersion {
        let stored = self.identity.bootstrap_record.as_ref().map(|bootstrap_record| bootstrap_record.format_version);
        stored.or(self.config.max_founding_version).unwrap_or(FormatVersion::LATEST)
    }

    pub fn get_versions(&self) -> VersionRange {
        VersionRange {
            oldest: self.identity.cluster_version.into(),
            newest: FormatVersion::LATEST.into(),
            founding: self.get_founding_version().into(),
        }
    }

    /// Fails unless the sender of `greeting` and this node have a version in common.
    pub fn check_versions(&self, message: &HandshakeMessage) -> Result<(), String> {
        if message.get_versions().newest < FormatVersion::OLDEST_SERVED.into() {
            return Err(format!(
                "node {} runs a release before 0.5.0, which cannot form a cluster with this one; stop all nodes, and start \
                 them with the same release",
                message.sender
            ));
        }
        let sides = [(self.config.node_id, self.get_versions()), (message.sender, message.get_versions())];
        let cluster_version = sides[0].1.oldest.max(sides[1].1.oldest);
        match sides.iter().find(|(_, range)| range.newest < cluster_version) {
            Some((node, VersionRange { newest, .. })) => Err(format!(
                "the cluster is at version {cluster_version}, but the release of node {node} supports versions up to \
                 {newest}; install a later release on it"
            )),
            None => Ok(()),
        }
    }

    /// Lets the disk hold data of `version`. Earlier releases then refuse to open it.
    pub fn raise_disk_version(&mut self, version: FormatVersion) {
        if version > self.identity.disk_version {
            self.identity.disk_version = version;
            self.revision += 1;
        }
    }

    /// Records that the cluster has reached `version`.
    pub fn raise_cluster_version(&mut self, version: FormatVersion) {
        self.raise_disk_version(version);
        if version > self.identity.cluster_version {
            self.identity.cluster_version = version;
            self.revision += 1;
            self.update_pending_move();
        }
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::Simulation;

    use super::*;
    use crate::identity::Identity;
    use crate::identity_file::IdentityFiles;

    #[test]
    fn peer_is_refused_unless_the_version_ranges_overlap() {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("host").start();
        let (files, _) = IdentityFiles::open(&runtime, "/".as_ref()).unwrap();
        let identity = Identity::new(&runtime, 0, files.file_identity);
        let mut state = State::new(Default::default(), identity, files.file_identity, false);
        let check = |state: &State, versions| {
            let message = HandshakeMessage { sender: 7, versions, ..state.create_message(None, false) };
            state.check_versions(&HandshakeMessage::decode(&message.encode()).unwrap())
        };
        let create_range = |newest| Some(VersionRange { oldest: 1, newest, founding: 1 });
        for versions in [None, create_range(2), create_range(4)] {
            assert!(check(&state, versions).unwrap_err().contains("node 7 runs a release before 0.5.0"));
        }
        assert_eq!(check(&state, create_range(5)), Ok(()));
        state.raise_cluster_version(FormatVersion::V6);
        assert!(check(&state, create_range(5)).unwrap_err().contains("node 7 supports versions up to 5"));
        assert_eq!(check(&state, Some(VersionRange { oldest: 2, newest: 200, founding: 1 })), Ok(()));
        let error = check(&state, Some(VersionRange { oldest: 200, newest: 200, founding: 1 })).unwrap_err();
        assert!(error.contains("the cluster is at version 200, but the release of node 0"), "{error}");
    }
}
