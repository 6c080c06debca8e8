//! A replica's state machine: commands, versions, deduplication and checkpoints.
//!
//! Invariants:
//!
//! - The state and every output depend on the log alone: not on batching, timing, checkpoints or restarts.
//! - An entry is visible entirely or not at all, and the version of each document that it writes is its log index.
//! - A write is applied at most once per [`AttemptId`], and at most once per [`Idempotency`] key for 15 minutes.
//! - Only an [`Import`] writes other versions: those of a reindex's source, which are all below the shard's log indexes.
//! - No write is applied after an entry with a higher role index than its own. See [`attach_role_index`].
//! - The first entry of a later format version switches the shard to that version before it is applied.
//! - Applying fails only if local data is damaged or the entry's format is unknown. A refused operation is an output.
//!
//! The crate knows nothing of the network.

mod attempts;
mod checkpoint;
mod chunk;
mod command;
mod deduplication;
mod deletion_overflow;
mod deletions;
mod descriptor;
mod draft;
mod entry_class;
mod external_versions;
mod feed;
mod idempotency;
mod key_table;
mod operation;
mod output;
mod page;
mod recent_writes;
mod reindex;
mod retries;
mod running_hash;
mod shared_history;
mod split;
mod state_machine;
mod version_3_history;

pub use chunk::verify_file;
pub use command::{
    AttemptId, Command, Idempotency, IdempotencyScope, Stamper, attach_role_index, compute_fingerprint,
    encode_keyed_write, encode_lookup, encode_write, list_written_keys, may_write_key,
};
pub use deduplication::{FinalAttempts, RetiredAnswer};
pub use descriptor::{DescriptorExtension, ShardDescriptor};
pub use entry_class::{
    classify_entry, hash_tenant, is_drop_entry, is_following_import, is_lookup_entry, peek_single_write_tenant,
    writes_documents,
};
pub use external_versions::{DeletedVersion, VersionOrigin};
pub use operation::{MAX_ENTRY_WORK_BYTES, count_work_bytes};
pub use output::{create_placeholder, decode_output};
pub use reindex::{Fence, Import};
pub use retries::WriteOrigin;
pub use split::{SplitPlan, SplitRecord};
pub use state_machine::{
    MIN_RECLAIMED_BYTES, ShardReader, ShardStateMachine, estimate_replica_bytes, inherit_checkpoint,
    is_split_checkpoint, reactivate_checkpoint, retire_checkpoint, retire_reindexed_checkpoint,
};
