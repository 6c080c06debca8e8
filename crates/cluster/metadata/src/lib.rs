//! The metadata state machine, with placement and rebalancing as pure functions.
//!
//! The metadata says where replicas should be. Each Raft group's own configuration says where they are, and its leader
//! reports that back. No read or write of a document waits for this group.
//!
//! Invariants:
//! - Group ids are never reused.
//! - A client's request applies once, and its duplicates return its result. The nodes' own commands name the state that
//!   they were planned on, so a late duplicate undoes nothing.
//! - An entry that the cluster version lacks is refused on every replica, and changes nothing.
//! - A target's nodes are distinct. Their number is the collection's replica count, or approaches it after a change.

mod aliases;
mod apply;
mod change_indexes;
mod checkpoint;
mod command;
mod creation;
mod job;
mod key_confirmation;
mod key_copies;
mod key_markers;
mod keys;
pub mod legacy;
mod load_history;
mod load_table;
mod parents;
mod placement;
mod rebalance;
mod reindex;
mod request_log;
mod requests;
mod restore;
mod restore_fences;
mod roles;
mod settings;
mod split;
mod split_routes;
mod state;
mod state_machine;
mod synonyms;
mod token_issuers;
mod topology;
mod voters;

pub use command::{Command, ConfigurationReport, Move, Outcome, decode_outcome};
pub use creation::{check_equal_settings, compute_index_offset, plan_collection};
pub use key_copies::{KeyCopies, KeyCopyCommand};
pub use key_markers::is_key_marker;
pub use load_history::{LoadHistory, ShardLoad, is_placed_by_load};
pub use rebalance::{Liveness, plan_moves};
pub use reindex::{
    Phase, ProgressReport, Reindex, ReindexCommand, ShardProgress, plan_reindex, resolve_reindex_settings,
};
pub use request_log::RequestLog;
pub use requests::{CollectionDescription, RequestCommand, RequestId, RequestRecords};
pub use restore::{RestoreCommand, RestoreJob, RestoreTarget, create_invalidation_error, plan_restore};
pub use restore_fences::RestoreFence;
pub use roles::{RoleCommand, RoleRecords};
pub use split::{Split, SplitCommand};
pub use split_routes::{SplitDecision, SplitRoute};
pub use state::{ClusterState, Collection, NodeRecord, ShardPlacement};
pub use state_machine::{MetadataReader, MetadataStateMachine, encode_descriptor};
pub use synonyms::{SynonymChange, SynonymStore};
pub use token_issuers::DroppedGenerations;
pub use topology::Topology;
pub use voters::plan_metadata_voters;
