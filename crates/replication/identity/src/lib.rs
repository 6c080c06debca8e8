//! Disk identity, cluster bootstrap and rollback detection.
//!
//! Raft is safe only if a replica never forgets what it acknowledged. This crate turns every way of forgetting (an
//! empty directory, an old copy, a damaged log) into what Raft tolerates: a permanent crash of the old disk id and the
//! arrival of a new one. [`Startup`] locks the data directory, opens the write-ahead log, starts the transport, founds
//! or joins the cluster and lets peers check the disk. [`NodeIdentity`] then gates Raft traffic.
//!
//! Invariants:
//!
//! - A disk records each of its boots and how far the log got in it. Every Raft frame carries the sender's watermark:
//!   its boot and its last synced sequence. Peers store it. A stored watermark outside the disk's own history proves
//!   that the disk has lost state.
//! - Two processes exchange Raft frames only after each has checked the other's history and stored the other's boot.
//! - Peers store the boot of a copied directory only once every member has checked it.
//! - A process is verified only once it has answered at its address, and it replaces no connected one at another address.
//! - A node changes its address only by [`adopt_directory`], or together with every other member. In the latter case the
//!   cluster may be a clone. It gets a new incarnation, refuses nodes of any other, and never dials the earlier addresses.
//! - An adopted directory with data is used only once every member has stored its boot, which contradicts the original.
//! - A node that knows of an adoption accepts that id at no other address, whatever its peers or the metadata report.
//! - A directory whose settings name an unknown peer is used only after a member has checked it.
//! - In a cluster of several nodes, each node's settings name another node, so none can found a cluster alone.
//! - A disk that has lost state is quarantined, and its id is never used again by this directory.
//! - A cluster is founded only if every founder reports that it has none, and is used only after every founder has
//!   stored its bootstrap record.
//! - A process is verified only if its release supports the cluster version, and opens only a disk whose version it
//!   supports.
//!
//! No protocol can detect a rollback while every peer that knows better is unreachable. If such a peer returns, the
//! disk is rejected then: see [`NodeIdentity::wait_until_disk_rejected`].
//!
//! The crate knows nothing of Raft groups or of what the log's records mean.

mod addresses;
mod admission;
mod adopted_addresses;
mod adoption;
mod boot;
mod bootstrap;
mod config;
mod directory;
mod directory_state;
mod duplicates;
mod error;
mod handshake;
mod handshake_message;
mod history;
mod identity;
mod identity_file;
mod incarnation;
mod log;
mod node_identity;
mod ping;
mod probes;
mod query;
mod space;
mod startup;
mod state;
mod stored_log;
mod version;
#[cfg(test)]
mod version_1_tests;

pub use adoption::adopt_directory;
pub use bootstrap::{BootstrapRecord, InitialMember};
pub use config::IdentityConfig;
pub use directory::DATA_NAME;
pub use error::IdentityError;
pub use log::Log;
pub use node_identity::{NodeIdentity, has_same_sender, is_addressed_to_sender};
pub use startup::{Startup, WaitCause};
pub use stored_log::StoredLog;

/// The random id of a data directory's content. Never 0.
pub type DiskId = u64;

/// The random id of a cluster. Never 0.
pub type ClusterId = u64;

/// The size of the watermark in a Raft frame.
pub const WATERMARK_BYTES: usize = 24;

/// The kind of the log records that this crate writes. They are never among the replayed records.
pub const RESERVED_RECORD_KIND: u8 = 255;
