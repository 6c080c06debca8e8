//! What a running node sees of its disk and its peers.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use raftsearch_model::FormatVersion;
use raftsearch_runtime::Pool;
use raftsearch_transport::{NodeId, Transport};

use crate::adoption::remove_adoption;
use crate::boot::Boot;
use crate::directory::{DirectoryLock, format_cluster_suffix, list_quarantines};
use crate::state::State;
use crate::{BootstrapRecord, DiskId, Log, WATERMARK_BYTES};

/// A watermark begins with the boot id of its sender, and ends with that of its recipient.
const BOOT_ID_BYTES: usize = size_of::<crate::history::BootId>();

/// A member of a cluster that may take part in Raft. Its disk id and bootstrap record never change. Cloning is cheap.
#[derive(Clone)]
pub struct NodeIdentity {
    boot: Arc<Boot>,
    log: Log,
    bootstrap_record: Arc<BootstrapRecord>,
    lock: Arc<Mutex<Option<DirectoryLock>>>,
}

impl NodeIdentity {
    pub(crate) fn start(boot: Arc<Boot>, lock: Option<DirectoryLock>) -> Self {
        let bootstrap_record =
            boot.state.lock().identity.bootstrap_record.clone().expect("start-up ends only with a bootstrap record");
        tracing::info!(disk_id = format_args!("{:016x}", boot.watermark.disk_id), "the data directory is in use");
        boot.runtime.spawn(Arc::clone(&boot).handshake_with_departed_proposer());
        let task_boot = Arc::clone(&boot);
        boot.runtime.spawn(async move {
            task_boot.wait_until(|state| !state.is_active()).await;
            task_boot.transport.close();
        });
        Self {
            log: Log::start(Arc::clone(&boot)),
            boot,
            bootstrap_record: Arc::new(bootstrap_record),
            lock: Arc::new(Mutex::new(lock)),
        }
    }

    /// Returns the id of this node's disk.
    pub fn get_disk_id(&self) -> DiskId {
        self.boot.watermark.disk_id
    }

    /// Returns how many other disks of this node peers have reported to this process. A rise means that another disk may
    /// have replaced this one while the process was paused or cut off.
    pub fn count_other_disks(&self) -> u64 {
        self.boot.state.lock().other_disks.len() as u64
    }

    /// Returns true unless `peer` is known to be silent, or to have another disk than `disk_id`. It may still be starting.
    /// This starts a ping, so repeated calls notice when the peer stops answering.
    pub fn may_peer_be_running(&self, peer: NodeId, disk_id: DiskId) -> bool {
        let mut state = self.boot.state.lock();
        let may_be_running =
            state.peers.get(&peer).is_some_and(|peer| peer.may_be_running(disk_id, self.boot.runtime.now()));
        if may_be_running {
            self.boot.start_ping(&mut state, peer);
        }
        may_be_running
    }

    /// Calls the query handler of the process at the address of `peer`, if that runs on `disk_id`. The two processes need
    /// not have verified each other. The response is empty while the peer has no handler. It needs cluster version 5.
    pub async fn query_peer(&self, peer: NodeId, disk_id: DiskId, payload: &[u8], timeout: Duration) -> Option<Bytes> {
        self.boot.query_peer(peer, disk_id, payload, timeout).await
    }

    /// Sets the handler of [`Self::query_peer`]. Its future runs on the I/O thread.
    pub fn register_query_handler(
        &self,
        handler: impl Fn(Bytes) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync + 'static,
    ) {
        *self.boot.query_handler.lock() = Some(Arc::new(handler));
    }

    /// Returns whether the process that created `watermark` is the one that last greeted as `peer`.
    pub fn is_from_current_process(&self, peer: NodeId, watermark: &[u8; WATERMARK_BYTES]) -> bool {
        let boot_id = (&watermark[..]).get_u64_le();
        self.boot.state.lock().peers.get(&peer).is_some_and(|peer| peer.checking_boot == Some(boot_id))
    }

    /// Returns whether `peer` is unknown, or is not connected and its last handshake has failed.
    pub fn is_peer_unreachable(&self, peer: NodeId) -> bool {
        !self.boot.transport.is_connected(peer)
            && self.boot.state.lock().peers.get(&peer).is_none_or(|peer| peer.last_error.is_some())
    }

    /// Returns the paths of the directories with the data of this node's rejected disks.
    pub async fn list_quarantines(&self) -> io::Result<Vec<PathBuf>> {
        let boot = Arc::clone(&self.boot);
        self.boot
            .runtime
            .run_blocking(Pool::Disk, move || list_quarantines(&boot.runtime, &boot.config.data_directory))
            .await
    }

    /// Returns whether the quarantine at `path` is known to hold data of this cluster.
    pub fn is_own_quarantine(&self, path: &Path) -> bool {
        path.to_string_lossy().ends_with(&format_cluster_suffix(&self.bootstrap_record))
    }

    /// Returns whether the disk has started on copied or moved files since [`Self::forget_copied_files`]. If its peers have
    /// too, none of them can tell whether the cluster had gone on after the copy.
    pub fn has_copied_files(&self) -> bool {
        self.boot.state.lock().identity.has_copied_files
    }

    /// Ends [`Self::has_copied_files`], and saves that in the background.
    pub fn forget_copied_files(&self) {
        self.update_peers(|state| (state.identity.has_copied_files, state.revision) = (false, state.revision + 1));
    }

    /// Returns the cluster's bootstrap record.
    pub fn get_bootstrap_record(&self) -> &BootstrapRecord {
        &self.bootstrap_record
    }

    /// Returns the highest cluster version that this disk or a peer has recorded.
    pub fn get_cluster_version(&self) -> FormatVersion {
        self.boot.state.lock().identity.cluster_version
    }

    /// Returns the version that a release must support to open this disk.
    pub fn get_disk_version(&self) -> FormatVersion {
        self.boot.state.lock().identity.disk_version
    }

    /// Returns the newest format version of the release that `peer` ran at its last handshake with this process.
    pub fn get_peer_version(&self, peer: NodeId) -> Option<u8> {
        self.boot.state.lock().peers.get(&peer)?.newest_version
    }

    /// Makes every release without `version` refuse this disk. Returns whether that is durable.
    pub async fn raise_disk_version(&self, version: FormatVersion) -> bool {
        self.boot.state.lock().raise_disk_version(version);
        self.boot.flush_identity().await
    }

    /// Refuses every release without `version` as a peer from now on. Returns whether that is durable.
    pub async fn raise_cluster_version(&self, version: FormatVersion) -> bool {
        self.boot.state.lock().raise_cluster_version(version);
        self.boot.publish_changes();
        self.boot.flush_identity().await
    }

    /// Returns the address that this node tells its peers.
    pub fn get_advertise_address(&self) -> &str {
        self.boot.config.get_advertise_address()
    }

    /// Returns whether the newest known adoption of this node is at its present address.
    pub fn has_adopted_address(&self) -> bool {
        self.boot.state.lock().get_adopted_address(self.boot.config.node_id) == Some(self.get_advertise_address())
    }

    /// Returns the addresses at which no other directory of this node can be a member: those from before the moves of the
    /// whole cluster, and those at which other nodes have answered, because a move may reuse addresses.
    pub fn list_replaceable_addresses(&self) -> BTreeSet<String> {
        let state = self.boot.state.lock();
        let peer_addresses = state.peers.values().filter(|peer| peer.checking_disk.is_some()).map(|peer| &peer.address);
        state.identity.address_history.original_addresses.iter().chain(peer_addresses).cloned().collect()
    }

    /// Returns the existing directory that belongs to the disk id. All replicas' files belong under it.
    pub fn get_directory(&self) -> &Path {
        &self.boot.data_path
    }

    /// Returns the transport, which connects to every verified peer.
    pub fn get_transport(&self) -> &Transport {
        &self.boot.transport
    }

    /// Returns the write-ahead log.
    pub fn get_log(&self) -> &Log {
        &self.log
    }

    /// Returns the disk id of `peer` at its last handshake with this process. It stays while the peer is down.
    pub fn get_peer_disk_id(&self, peer: NodeId) -> Option<DiskId> {
        self.boot.state.lock().peers.get(&peer)?.verified.map(|(disk_id, _)| disk_id)
    }

    /// Returns every peer that has a [`Self::get_peer_disk_id`], in ascending order.
    pub fn list_verified_peers(&self) -> Vec<(NodeId, DiskId)> {
        let state = self.boot.state.lock();
        state.peers.iter().filter_map(|(&node, peer)| peer.verified.map(|(disk_id, _)| (node, disk_id))).collect()
    }

    /// Calls `listener` after each later handshake with a new process of a peer. It must not block.
    pub fn subscribe(&self, listener: impl Fn(NodeId, DiskId) + Send + Sync + 'static) {
        self.boot.listeners.lock().push(Arc::new(listener));
    }

    /// Returns the watermark for a Raft frame to `peer`, or `None` if no frame may be sent. It covers every append that
    /// has completed, so it must be created after the appends that the frame acknowledges.
    pub fn create_watermark(&self, peer: NodeId) -> Option<[u8; WATERMARK_BYTES]> {
        let peer_boot_id = self.boot.state.lock().get_verified_boot(peer)?.boot_id;
        let mut watermark = [0; WATERMARK_BYTES];
        let mut fields = &mut watermark[..];
        fields.put_u64_le(self.boot.watermark.boot_id);
        fields.put_u64_le(self.boot.wal.get_synced_sequence());
        fields.put_u64_le(peer_boot_id);
        Some(watermark)
    }

    /// Records the watermark of a Raft frame from `peer` and returns its disk id, or `None` if the frame must be
    /// dropped, because the two processes have not verified each other.
    pub fn accept_watermark(&self, peer: NodeId, watermark: &[u8; WATERMARK_BYTES]) -> Option<DiskId> {
        let mut fields = &watermark[..];
        let (boot_id, sequence, recipient_boot_id) = (fields.get_u64_le(), fields.get_u64_le(), fields.get_u64_le());
        let mut state = self.boot.state.lock();
        let verified = state.get_verified_boot(peer).filter(|boot| boot.boot_id == boot_id);
        let Some(disk_id) =
            verified.filter(|_| recipient_boot_id == self.boot.watermark.boot_id).map(|boot| boot.disk_id)
        else {
            // One of the two may have verified a process that no longer runs.
            let peer = state.peers.get_mut(&peer)?;
            peer.verified_by = None;
            peer.wake.notify_one();
            return None;
        };
        if state.identity.advance_watermark(peer, boot_id, sequence) {
            state.unsaved_peers.insert(peer);
        }
        Some(disk_id)
    }

    /// Introduces a member of the cluster. A running peer keeps the address that it advertised itself. An `address` that a
    /// node has left, or that of the bootstrap record, is used only for an unknown peer, after [`Self::mark_members_complete`].
    pub fn add_peer(&self, peer: NodeId, address: &str) {
        self.update_peers(|state| state.add_member(peer, address, self.boot.transport.is_connected(peer)));
    }

    /// Forgets a node that has left the cluster, as soon as it stops answering. Until then it can learn that it has.
    pub fn remove_peer(&self, peer: NodeId) {
        self.update_peers(|state| state.mark_departed(peer));
    }

    /// States that [`Self::add_peer`] has introduced every current member. Any other peer is removed when it stops answering.
    pub fn mark_members_complete(&self) {
        self.update_peers(State::mark_members_complete);
    }

    /// Applies `change`, and saves its result in the background, because a copy of the directory waits for the stored peers.
    fn update_peers(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.boot.state.lock();
        let revision = state.revision;
        change(&mut state);
        if state.revision != revision {
            drop(state);
            self.boot.publish_changes();
            let boot = Arc::clone(&self.boot);
            self.boot.runtime.spawn(async move {
                boot.flush_identity().await;
            });
        }
    }

    /// States that the metadata has this node's address and disk, so that no peer needs to learn of an adoption any more.
    pub async fn finish_adoption(&self) {
        if std::mem::take(&mut self.boot.state.lock().is_adopted) {
            let boot = Arc::clone(&self.boot);
            let remove_file = move || remove_adoption(&boot.runtime, &boot.config.data_directory);
            if let Err(error) = self.boot.runtime.run_blocking(Pool::Disk, remove_file).await {
                tracing::warn!(%error, "cannot remove the file of the finished adoption");
            }
        }
    }

    /// Completes when the disk has been rejected after start-up, because a peer that was unreachable then has
    /// shown a rollback. All peer traffic has stopped. The process must start again, and then gets a new disk id.
    pub async fn wait_until_disk_rejected(&self) {
        self.boot.wait_until(|state| state.identity.is_rejected).await;
        self.boot.flush_identity().await;
    }

    /// Closes the transport, saves the watermarks and unlocks the directory. Later appends never complete.
    pub async fn shutdown(&self) {
        self.boot.transport.shutdown().await;
        self.boot.close().await;
        self.log.wait_until_released().await;
        self.lock.lock().take();
    }
}

/// Returns whether one process has created both watermarks.
pub fn has_same_sender(left: &[u8; WATERMARK_BYTES], right: &[u8; WATERMARK_BYTES]) -> bool {
    left[..BOOT_ID_BYTES] == right[..BOOT_ID_BYTES]
}

/// Returns whether the watermark `outgoing` is meant for the process that has created `incoming`.
pub fn is_addressed_to_sender(outgoing: &[u8; WATERMARK_BYTES], incoming: &[u8; WATERMARK_BYTES]) -> bool {
    outgoing[WATERMARK_BYTES - BOOT_ID_BYTES..] == incoming[..BOOT_ID_BYTES]
}
