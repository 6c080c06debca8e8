//! One boot: what the tasks and handles share while the node runs under one disk id.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use event_listener::Event;
use parking_lot::Mutex;
use raftsearch_runtime::{FileIdentity, Pool, Runtime};
use raftsearch_transport::{NodeId, Transport};
use raftsearch_wal::Wal;

use crate::directory::OpenDirectory;
use crate::history::Watermark;
use crate::identity_file::IdentityFiles;
use crate::query::QueryHandler;
use crate::state::State;
use crate::{DiskId, IdentityConfig};

pub(crate) type PeerListener = Arc<dyn Fn(NodeId, DiskId) + Send + Sync>;

/// The state of a boot and its access to the disk and the network.
pub(crate) struct Boot {
    pub runtime: Runtime,
    pub config: Arc<IdentityConfig>,
    pub transport: Transport,
    pub wal: Wal,
    pub data_path: PathBuf,
    /// The disk id and the boot id.
    pub watermark: Watermark,
    pub file_identity: FileIdentity,
    pub state: Mutex<State>,
    /// Notified after every change of `state` that [`Self::wait_until`] may wait for.
    pub changed: Event,
    pub listeners: Mutex<Vec<PeerListener>>,
    pub query_handler: Mutex<Option<QueryHandler>>,
    pub is_disk_full: AtomicBool,
    /// `None` once the boot has stopped, so that no late job overwrites the next boot's identity.
    files: Mutex<Option<IdentityFiles>>,
    saved_revision: AtomicU64,
    /// See [`crate::Log::count_other_operations`].
    pub log_operation_count: AtomicU64,
    pub has_last_append_failed: AtomicBool,
    pub is_appending: AtomicBool,
}

impl Boot {
    pub fn new(
        runtime: Runtime,
        config: Arc<IdentityConfig>,
        transport: Transport,
        directory: OpenDirectory,
    ) -> Arc<Self> {
        let OpenDirectory { files, identity, data_path, wal, is_adopted } = directory;
        let watermark = identity.history.current;
        let mut state = State::new(Arc::clone(&config), identity, files.file_identity, is_adopted);
        if is_adopted {
            state.record_own_adoption(runtime.clock.get_unix_time_ms());
        }
        let boot = Self {
            runtime,
            transport,
            wal,
            data_path,
            watermark,
            file_identity: files.file_identity,
            state: Mutex::new(state),
            config,
            changed: Event::new(),
            listeners: Mutex::default(),
            query_handler: Mutex::default(),
            is_disk_full: AtomicBool::new(false),
            files: Mutex::new(Some(files)),
            saved_revision: AtomicU64::new(0),
            log_operation_count: AtomicU64::new(0),
            has_last_append_failed: AtomicBool::new(false),
            is_appending: AtomicBool::new(false),
        };
        Arc::new(boot)
    }

    /// Completes once `condition` holds.
    pub async fn wait_until(&self, condition: impl Fn(&State) -> bool) {
        loop {
            let listener = self.changed.listen();
            if condition(&self.state.lock()) {
                return;
            }
            listener.await;
        }
    }

    /// Applies `change` and makes the identity durable, as [`Self::flush_identity`] does.
    pub async fn update_identity(self: &Arc<Self>, change: impl FnOnce(&mut State)) -> bool {
        {
            let mut state = self.state.lock();
            change(&mut state);
            state.revision += 1;
        }
        self.flush_identity().await
    }

    /// Makes the current revision of the identity durable, and returns false if the disk refuses it. Concurrent
    /// callers share one write.
    pub async fn flush_identity(self: &Arc<Self>) -> bool {
        let revision = self.state.lock().revision;
        if self.saved_revision.load(Ordering::Acquire) >= revision {
            return true;
        }
        // The log's thread, because on the shared disk threads a handshake would wait behind checkpoints.
        self.run_log_job(move |boot| boot.save_identity(revision)).await
    }

    /// Runs `job`, which is no append, on the log's thread.
    pub async fn run_log_job<T: Send + 'static>(self: &Arc<Self>, job: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let boot = Arc::clone(self);
        let counted_job = move || {
            let output = job(&boot);
            boot.count_log_operation();
            output
        };
        self.runtime.run_blocking(Pool::Log, counted_job).await
    }

    fn count_log_operation(&self) {
        if !self.has_last_append_failed.load(Ordering::Relaxed) {
            self.log_operation_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Ends the boot's tasks and its handshakes.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.peers.values().for_each(|peer| peer.wake.notify_one());
        drop(state);
        self.listeners.lock().clear();
        self.changed.notify(usize::MAX);
    }

    /// Stops the boot, saves the identity a last time, and returns whether that succeeded.
    pub async fn close(self: &Arc<Self>) -> bool {
        self.stop();
        let is_saved = self.update_identity(|_| {}).await;
        let boot = Arc::clone(self);
        self.runtime.run_blocking(Pool::Log, move || drop(boot.files.lock().take())).await;
        is_saved
    }

    /// Saves the peers' watermarks and the end of the log. It needs no new revision, so neither an append nor a handshake
    /// waits for it.
    pub async fn save_watermarks(self: &Arc<Self>) {
        let boot = Arc::clone(self);
        let save = move || {
            // A job of the log's thread waits for `files` only if it has a revision to save.
            let count_if_awaited = || {
                if boot.saved_revision.load(Ordering::Acquire) < boot.state.lock().revision {
                    boot.count_log_operation();
                }
            };
            if !boot.files.lock().as_mut().is_some_and(|files| boot.write_identity(files, count_if_awaited)) {
                // The next flush repeats it.
                boot.state.lock().revision += 1;
            }
        };
        self.runtime.run_blocking(Pool::Identity, save).await;
    }

    fn save_identity(&self, required_revision: u64) -> bool {
        let mut files = self.files.lock();
        self.saved_revision.load(Ordering::Acquire) >= required_revision
            || files.as_mut().is_some_and(|files| self.write_identity(files, || self.count_log_operation()))
    }

    /// Writes the current identity to `files`, and returns whether it is durable.
    fn write_identity(&self, files: &mut IdentityFiles, on_sync: impl Fn()) -> bool {
        let (revision, identity) = {
            let mut state = self.state.lock();
            state.identity.history.current.sequence = self.wal.get_synced_sequence();
            (state.revision, state.identity.clone())
        };
        if let Err(error) = files.save_with_callback(&identity, on_sync) {
            tracing::warn!(%error, "cannot save the identity files");
            return false;
        }
        // Until now, a concurrent append had to store the watermarks too.
        let State { unsaved_peers, identity: current, .. } = &mut *self.state.lock();
        unsaved_peers.retain(|&peer| current.get_watermarks(peer).last() != identity.get_watermarks(peer).last());
        self.saved_revision.store(revision, Ordering::Release);
        true
    }
}
