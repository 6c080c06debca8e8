//! Records unconfirmed API keys below cluster version 4, whose metadata has no field for them.
//!
//! A **marker** is an entry of [`ClusterState::api_keys`] that allows nothing and that no secret can name, because its id
//! has an underscore. Earlier releases store it like any key. The raise to version 4 converts and removes the markers.

use raftsearch_model::{ApiKey, FormatVersion, LogIndex, get_epoch};

use crate::{ClusterState, Command};

const MARKER_PREFIX: &str = "marker_";
/// While this marker exists, a key needs its own marker for the current epoch.
const RECOVERY_MARKER: &str = "marker_forced_recovery";
/// Its revocation keeps a node with metadata of the earlier epoch from renewing its key lease.
const REVOKED_MARKER: &str = "marker_revocation";

/// Returns whether `id` is that of a marker instead of a key.
pub fn is_key_marker(id: &str) -> bool {
    id.starts_with(MARKER_PREFIX)
}

fn format_confirmation_marker(id: &str, epoch: u64) -> String {
    format!("{MARKER_PREFIX}confirmed_{epoch}_{id}")
}

fn create_marker(id: String) -> Command {
    Command::create_key(&ApiKey { id, secret_hash: [0; 32], grant: Default::default() }, LogIndex::MAX)
}

impl Command {
    /// Returns the commands that must precede the [`Command::FinishRecovery`] of the metadata group, so that the keys stay
    /// unconfirmed after it. They have no effect from version 4 on.
    pub fn create_recovery_markers() -> [Self; 3] {
        let revocation = Self::RevokeKey(REVOKED_MARKER.to_owned());
        [create_marker(REVOKED_MARKER.to_owned()), revocation, create_marker(RECOVERY_MARKER.to_owned())]
    }
}

impl ClusterState {
    /// Returns the command that proves the grant of the key `id`.
    pub fn plan_key_confirmation(&self, id: &str) -> Command {
        self.plan_key_marker(id).unwrap_or_else(|| Command::ConfirmKey(id.to_owned()))
    }

    /// Returns the command that stores the marker without which a key `id` is unconfirmed.
    pub fn plan_key_marker(&self, id: &str) -> Option<Command> {
        let epoch = get_epoch(self.index);
        (self.version < FormatVersion::V4 && self.get_marked_epoch(id) < epoch)
            .then(|| create_marker(format_confirmation_marker(id, epoch)))
    }

    /// Returns the command that removes the marker of the revoked key `id`, if it has one.
    pub fn plan_key_marker_removal(&self, id: &str) -> Option<Command> {
        let marker = format_confirmation_marker(id, get_epoch(self.index));
        self.api_keys.contains_key(&marker).then_some(Command::RevokeKey(marker))
    }

    /// Returns the epoch for which the key `id` is proven below version 4. The recovery of an earlier release has left
    /// no marker, and the keys that have worked since then stay valid.
    pub(crate) fn get_marked_epoch(&self, id: &str) -> u64 {
        let epoch = get_epoch(self.index);
        if epoch == 0 || self.api_keys.contains_key(&format_confirmation_marker(id, epoch)) {
            epoch
        } else if self.api_keys.contains_key(RECOVERY_MARKER) {
            0
        } else {
            self.get_finished_epoch()
        }
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::EPOCH_SHIFT;

    use super::*;

    fn apply_commands(state: &mut ClusterState, commands: impl IntoIterator<Item = Command>) {
        for command in commands {
            state.index += 1;
            let command = Command::decode(&command.encode(), state.version).unwrap();
            state.apply_command(state.index, command).unwrap();
            *state = ClusterState::decode(&state.encode()).unwrap();
        }
    }

    #[test]
    fn markers_keep_keys_unconfirmed_through_the_raise() {
        for (marker_count, expected) in [(3, [false, true]), (0, [false, false])] {
            let mut state = ClusterState { version: FormatVersion::V3, ..ClusterState::default() };
            let keys = ["a", "b"].map(|id| ApiKey { id: id.into(), secret_hash: [1; 32], grant: Default::default() });
            apply_commands(&mut state, keys.iter().map(|key| Command::create_key(key, 0)));
            state.index = 1 << EPOCH_SHIFT;
            apply_commands(&mut state, Command::create_recovery_markers().into_iter().take(marker_count));
            let confirmation = state.plan_key_confirmation("a");
            apply_commands(&mut state, [confirmation, Command::FinishRecovery]);
            assert_eq!(["a", "b"].map(|id| state.is_key_unconfirmed(id)), expected);
            let raise = Command::RaiseVersion { version: FormatVersion::V4, prepared_nodes: Vec::new() };
            apply_commands(&mut state, [raise].into_iter().chain(Command::create_recovery_markers()));
            assert_eq!(["a", "b"].map(|id| state.is_key_unconfirmed(id)), expected);
            assert_eq!(Vec::from_iter(state.api_keys.keys()), ["a", "b"]);
        }
    }
}
