//! Transfers checkpoints between nodes.
//!
//! The recipient drives a transfer: it leases a checkpoint from any member, then reads the files that it lacks, one
//! chunk per call. The files collect in the group's incoming directory, where an interrupted transfer resumes. They move
//! to the group's directory when the state machine opens, after the WAL has recorded the checkpoint.

mod blocked;
mod fetcher;
mod files;
mod links;
mod server;
#[cfg(test)]
mod version_1_tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_model::{FormatVersion, LogIndex, decode_versioned, encode_versioned, split_version};
use raftsearch_runtime::{Instant, Runtime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::blocked::BlockedSnapshots;
pub(crate) use self::fetcher::{Fetch, Fetcher, LocalFiles};
#[cfg(test)]
pub(crate) use self::files::is_plain_file_name;
pub(crate) use self::files::move_received_files;
pub(crate) use self::links::{CopySpace, link_files};
pub(crate) use self::server::register_snapshot_service;
use crate::record::StoredCheckpoint;
use crate::{DiskId, GroupId, ReplicaId};

/// Everything that is needed to create a replica, except the checkpoint's files.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub descriptor: Bytes,
    pub checkpoint: Arc<StoredCheckpoint>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotCall {
    group: GroupId,
    /// The recipient of the snapshot.
    replica: ReplicaId,
    operation: Operation,
}

/// Each response is an `Option`, which is `None` if the source cannot serve the call now.
#[derive(Serialize, Deserialize)]
enum Operation {
    /// Returns a [`Snapshot`].
    Lease { disk: DiskId, min_index: LogIndex },
    /// Returns a [`Chunk`].
    Read { file: String, offset: u64 },
    /// Makes the source verify a file that arrived damaged. Returns `()`.
    Verify { file: String },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Chunk {
    file_length: u64,
    data: Bytes,
}

fn encode_lease_response(snapshot: Option<Snapshot>) -> Vec<u8> {
    let mut response = encode_message(&snapshot);
    response.extend(snapshot.iter().flat_map(|snapshot| snapshot.checkpoint.encode_extension()));
    response
}

fn decode_lease_response(response: &[u8]) -> anyhow::Result<Snapshot> {
    let (snapshot, extension) = postcard::take_from_bytes::<Option<Snapshot>>(split_version(response)?.1)?;
    let mut snapshot = snapshot.context("the source has refused")?;
    snapshot.checkpoint.decode_extension(extension)?;
    Ok(snapshot)
}

/// Snapshot messages have not changed since version 1, except for the extension of a checkpoint.
fn encode_message(value: &impl Serialize) -> Vec<u8> {
    encode_versioned(FormatVersion::V1, value)
}

pub(crate) fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> anyhow::Result<T> {
    Ok(decode_versioned(payload)?.1)
}

/// Spaces out the chunks of all transfers in one direction.
struct RateLimiter {
    bytes_per_second: u64,
    next_time: Mutex<Instant>,
}

impl RateLimiter {
    fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), next_time: Mutex::default() }
    }

    /// Waits until the earlier chunks' time has passed, and charges `byte_count`.
    async fn acquire(&self, runtime: &Runtime, byte_count: usize) {
        let now = runtime.now();
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        let start_time = {
            let mut next_time = self.next_time.lock();
            let start_time = now.max(*next_time);
            *next_time = start_time + duration;
            start_time
        };
        if start_time > now {
            runtime.clock.sleep_until(start_time).await;
        }
    }
}
