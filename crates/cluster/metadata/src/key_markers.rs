//! Records the confirmations of API keys below cluster version 4, whose metadata has no field for them.
//!
//! A **marker** is an entry of [`ClusterState::api_keys`] that allows nothing and that no secret can name, because its id
//! has an underscore. Earlier releases store it like any key. The raise to version 4 converts and removes the markers.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_model::limits::MAX_KEYS;
use raftsearch_model::{ApiKey, FormatVersion, LogIndex, get_epoch};

use crate::{ClusterState, Command};

const MARKER_PREFIX: &str = "marker_";
/// Its revocation keeps a node with metadata of the earlier epoch from renewing its key lease.
const REVOKED_MARKER: &str = "marker_revocation";

/// By the key's id, the epoch of its creation. It is not replicated, so neither the equality of states nor the result of an
/// entry depends on it.
#[derive(Clone, Debug, Default)]
pub struct ObservedKeyEpochs(pub(crate) Arc<BTreeMap<String, u64>>);

impl PartialEq for ObservedKeyEpochs {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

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
    /// Returns the commands by which a forced recovery of the metadata group counts as a revocation for the key leases.
    /// They have no effect from version 4 on.
    pub fn create_recovery_markers() -> [Self; 2] {
        [create_marker(REVOKED_MARKER.to_owned()), Self::RevokeKey(REVOKED_MARKER.to_owned())]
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

    /// Returns the commands that a node of an earlier release has omitted in its forced recovery or its creations of keys,
    /// as far as [`MAX_KEYS`] allows.
    pub fn plan_missing_markers(&self) -> Vec<Command> {
        let (epoch, free_count) = (get_epoch(self.index), MAX_KEYS.saturating_sub(self.api_keys.len()));
        if self.version >= FormatVersion::V4 || self.api_keys.is_empty() || free_count == 0 {
            return Vec::new();
        }
        let recovery_markers = (get_epoch(self.last_revocation_index) < epoch).then(Command::create_recovery_markers);
        let created_keys = self.observed_key_epochs.0.iter().filter(|(_, key_epoch)| **key_epoch == epoch);
        let key_markers = created_keys.filter_map(|(id, _)| self.plan_key_marker(id)).take(free_count);
        recovery_markers.into_iter().flatten().chain(key_markers).collect()
    }

    /// Records that the entry at `index` has created the key `id`, if no marker proves that.
    pub(crate) fn observe_key_creation(&mut self, id: String, index: LogIndex) {
        let epoch = get_epoch(index);
        if self.version < FormatVersion::V4 && !is_key_marker(&id) && self.get_marked_epoch(&id) < epoch {
            Arc::make_mut(&mut self.observed_key_epochs.0).insert(id, epoch);
        }
    }

    /// Returns the epoch for which the key `id` is proven below version 4. Only the key's own marker proves it, so the
    /// result does not depend on the release that ran the recovery.
    pub(crate) fn get_marked_epoch(&self, id: &str) -> u64 {
        let epoch = get_epoch(self.index);
        if epoch > 0 && self.api_keys.contains_key(&format_confirmation_marker(id, epoch)) { epoch } else { 0 }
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
        let expected = [false, true];
        // An earlier release proposes no recovery markers.
        for marker_count in [2, 0] {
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

    /// Returns a state in which an earlier release has created the key "a" in epoch 1 and the key "b" in epoch 2.
    fn create_unmarked_state() -> ClusterState {
        let mut state = ClusterState { version: FormatVersion::V3, ..ClusterState::default() };
        for (epoch, id) in [(1, "a"), (2, "b")] {
            state.index = epoch << EPOCH_SHIFT;
            let key = ApiKey { id: id.into(), secret_hash: [1; 32], grant: Default::default() };
            state.apply_command(state.index, Command::create_key(&key, 0)).unwrap();
        }
        state
    }

    #[test]
    fn missing_markers_replicate_an_observed_creation_and_raise_the_revocation_index() {
        let mut state = create_unmarked_state();
        assert_eq!(["a", "b"].map(|id| state.is_key_unconfirmed(id)), [true, false]);
        assert_eq!(state.get_revocation_index(), 0);
        let commands = state.plan_missing_markers();
        apply_commands(&mut state, commands);
        assert_eq!(["a", "b"].map(|id| state.is_key_unconfirmed(id)), [true, false]);
        assert_eq!(get_epoch(state.get_revocation_index()), 2);
        assert!(state.plan_missing_markers().is_empty());
    }

    #[test]
    fn raise_does_not_depend_on_observed_creations() {
        let observer = create_unmarked_state();
        let restarted = ClusterState::decode(&observer.encode()).unwrap();
        let [observer, restarted] = [observer, restarted].map(|mut state| {
            let raise = Command::RaiseVersion { version: FormatVersion::V4, prepared_nodes: Vec::new() };
            state.apply_command(state.index + 1, raise).unwrap();
            state
        });
        assert_eq!(observer, restarted);
    }
}
