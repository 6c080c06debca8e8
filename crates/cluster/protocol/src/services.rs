//! The ids of a node's services. The ids below 16, and 255, belong to the replication crates.

use raftsearch_model::FormatVersion;
use raftsearch_transport::ServiceId;

/// Proposes a metadata command for a node that is not a member yet, and so may not reach the metadata leader.
pub const REGISTRATION_SERVICE: ServiceId = 17;
/// Lists a node's replicas and forces their recovery.
pub const RECOVERY_SERVICE: ServiceId = 24;
/// Reports the health of a node's replicas.
pub const HEALTH_SERVICE: ServiceId = 25;
/// Returns the log index of the last revocation of an API key that a node has applied, as 8 little-endian bytes.
/// Releases with version 3 append the rest of their lease vote if the request is not empty.
pub const REVOCATION_SERVICE: ServiceId = 26;
/// Reports a node's versions and prepares its disk for a higher one. Version 1 lacks it.
pub const UPGRADE_SERVICE: ServiceId = 19;
/// Receives the hashes by which replicas detect divergence. Version 1 lacks it.
pub const COMPARISON_SERVICE: ServiceId = 23;

/// Returns the service that answers a [`crate::Request`] encoded at `version`.
pub fn get_coordinator_service(version: FormatVersion) -> ServiceId {
    match version {
        FormatVersion::V1 => 16,
        _ => 18,
    }
}
