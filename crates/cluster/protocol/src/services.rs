//! The ids of a node's services. The ids below 16, and 255, belong to the replication crates. Release 0.1.0 used 16.

use raftsearch_transport::ServiceId;

/// Proposes a metadata command for a node that is not a member yet, and so may not reach the metadata leader.
pub const REGISTRATION_SERVICE: ServiceId = 17;
/// Answers a [`crate::Request`].
pub const COORDINATOR_SERVICE: ServiceId = 18;
/// Lists a node's replicas and forces their recovery.
pub const RECOVERY_SERVICE: ServiceId = 24;
/// Reports the health of a node's replicas.
pub const HEALTH_SERVICE: ServiceId = 25;
/// Returns a node's vote for the leases of API keys. Release 0.3.0 returns all of it only if the request is not empty.
pub const REVOCATION_SERVICE: ServiceId = 26;
/// Returns the index of the last change of synonyms or field weights that a node has applied. It needs version 4.
pub const TEXT_SETTINGS_SERVICE: ServiceId = 27;
/// Reports the sizes and the CPU use of a node's replicas. It needs version 4.
pub const LOAD_SERVICE: ServiceId = 28;
/// Reports whether a node has the disk space and the memory for a split. Release 0.4.0 lacks it.
pub const SPLIT_ADMISSION_SERVICE: ServiceId = 29;
/// Receives a [`crate::health::LossNotice`]. It needs version 5.
pub const LOSS_SERVICE: ServiceId = 30;
/// Answers a batch of [`crate::BatchCall`]s, in parts. It needs version 6.
pub const SEARCH_SERVICE: ServiceId = 31;
/// Reports a node's versions and prepares its disk for a higher one.
pub const UPGRADE_SERVICE: ServiceId = 19;
/// Receives the hashes by which replicas detect divergence.
pub const COMPARISON_SERVICE: ServiceId = 23;
