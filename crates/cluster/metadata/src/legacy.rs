//! The positional encodings of [`ClusterState`] in versions 1 to 3. Each version appends fields to the previous one.

use std::sync::Arc;

use raftsearch_model::{FormatVersion, encode_with_extensions};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ClusterState;

/// Defines a function that borrows the listed fields for encoding, and one that decodes them into a state.
macro_rules! define_fields {
    ($borrow:ident, $read:ident: $($field:ident)*) => {
        fn $borrow(state: &ClusterState) -> impl Serialize {
            ($(&state.$field,)*)
        }

        fn $read<'de, D: Deserializer<'de>>(state: &mut ClusterState, deserializer: D) -> Result<(), D::Error> {
            ($(state.$field,)*) = Deserialize::deserialize(deserializer)?;
            Ok(())
        }
    };
}

define_fields!(borrow_version_1, read_version_1:
    index nodes removed_nodes collections aliases last_alias_index next_group last_drop_index api_keys
    last_revocation_index metadata_target);
define_fields!(borrow_version_2, read_version_2:
    first_version_2_group synonyms grant_extensions reindexes lineages founding_settings last_settings_index);
define_fields!(borrow_version_3, read_version_3:
    first_version_3_group read_feeds restores requests synonym_indexes alias_indexes alias_moves earlier_key_versions
    earlier_member_lists earlier_removed_nodes reindex_errors);

pub(crate) fn encode_state(state: &ClusterState) -> Vec<u8> {
    encode_with_extensions(state.version, &borrow_version_1(state), &borrow_version_2(state), &borrow_version_3(state))
}

pub(crate) fn decode_state(version: FormatVersion, body: &[u8]) -> postcard::Result<ClusterState> {
    let mut state = ClusterState { version, ..ClusterState::default() };
    let deserializer = &mut postcard::Deserializer::from_bytes(body);
    read_version_1(&mut state, &mut *deserializer)?;
    if version >= FormatVersion::V2 {
        read_version_2(&mut state, &mut *deserializer)?;
    }
    if version >= FormatVersion::V3 {
        read_version_3(&mut state, deserializer)?;
    }
    Ok(state)
}

/// Writes a state inside a message. A positional message has only the fields of version 1.
pub fn serialize<S: Serializer>(state: &ClusterState, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        state.serialize(serializer)
    } else {
        borrow_version_1(state).serialize(serializer)
    }
}

/// Reads the result of [`serialize`].
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<ClusterState>, D::Error> {
    let mut state = ClusterState::default();
    if deserializer.is_human_readable() {
        state = ClusterState::deserialize(deserializer)?;
        state.attach_grant_extensions();
    } else {
        read_version_1(&mut state, deserializer)?;
    }
    Ok(Arc::new(state))
}
