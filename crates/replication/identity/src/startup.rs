//! From a data directory to a member of a cluster whose disk peers have checked.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_runtime::{Pool, Runtime};
use raftsearch_transport::Transport;

use crate::boot::Boot;
use crate::bootstrap::FOUNDING_DELAY;
use crate::directory::{DirectoryLock, OpenDirectory, lock_directory, open_directory};
use crate::directory_state::DirectoryState;
use crate::identity::generate_id;
use crate::state::State;
use crate::{IdentityConfig, IdentityError, NodeIdentity, StoredLog};

/// How long a restart waits for its first peer. A node that is alone in its groups must not wait forever.
const FIRST_PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it then waits for the other peers.
const OTHER_PEERS_TIMEOUT: Duration = Duration::from_millis(300);
/// How long it waits in all for those whose handshakes have not ended or have timed out, as a slow link or disk causes.
const SLOW_PEERS_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a wait without timeout is logged.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// What a start-up waits for, once a wait without a timeout has lasted several seconds. Clones share it.
#[derive(Clone, Default)]
pub struct WaitCause(Arc<Mutex<Option<String>>>);

impl WaitCause {
    /// Returns a clause about the node, such as "it waits for ...".
    pub fn get_description(&self) -> Option<String> {
        self.0.lock().clone()
    }

    fn set_description(&self, description: Option<String>) {
        *self.0.lock() = description;
    }
}

/// A node that listens, but may not take part in Raft yet. Dropping it closes the transport and the directory.
pub struct Startup {
    boot: Arc<Boot>,
    /// `None` once it has passed to the [`NodeIdentity`].
    lock: Option<DirectoryLock>,
    wait_cause: WaitCause,
}

impl Startup {
    /// Locks the data directory, listens for peers and replays the log. Does not wait for them.
    pub async fn open(runtime: Runtime, config: IdentityConfig) -> Result<Self, IdentityError> {
        config.check()?;
        let config = Arc::new(config);
        let (job_runtime, path) = (runtime.clone(), config.data_directory.clone());
        let lock = runtime.run_blocking(Pool::Log, move || lock_directory(&job_runtime, &path)).await?;
        let transport = Transport::start(runtime.clone(), config.node_id, &config.listen_address).await;
        let transport =
            transport.map_err(|error| IdentityError::Listen { address: config.listen_address.clone(), error })?;
        // Reading the log can take long. Peers must not take the node for stopped, and elect a leader without that log.
        transport.register_address_handler(|_| Box::pin(std::future::ready(Ok(Bytes::new()))));
        let directory = begin_boot(&runtime, &config).await.inspect_err(|_| transport.close())?;
        let boot = Boot::new(runtime, config, transport, directory);
        let startup = Self { boot, lock: Some(lock), wait_cause: WaitCause::default() };
        startup.boot.state.lock().check_settings()?;
        startup.boot.check_configured_cluster().await?;
        startup.boot.start_handshakes();
        Ok(startup)
    }

    /// Returns the transport, so that services can be registered before the first request.
    pub fn get_transport(&self) -> &Transport {
        &self.boot.transport
    }

    /// Returns what [`Self::finish`] waits for.
    pub fn get_wait_cause(&self) -> WaitCause {
        self.wait_cause.clone()
    }

    /// Returns the log, unless the directory may be a copy, whose log says nothing about the original's.
    pub fn get_stored_log(&self) -> Option<StoredLog> {
        let is_confirmed = matches!(self.boot.state.lock().directory_state, DirectoryState::Confirmed);
        is_confirmed.then(|| StoredLog(Arc::clone(&self.boot)))
    }

    /// Waits until the cluster is founded or joined and peers have checked the disk.
    pub async fn finish(mut self) -> Result<NodeIdentity, IdentityError> {
        loop {
            self.wait_until_member().await;
            self.boot.state.lock().check_settings()?;
            self.wait_until_confirmed().await?;
            self.wait_for_evidence().await;
            if self.accept_disk().await? {
                return Ok(NodeIdentity::start(Arc::clone(&self.boot), self.lock.take()));
            }
            check_saved(self.boot.close().await)?;
            let Boot { runtime, config, transport, .. } = &*self.boot;
            let directory = begin_boot(runtime, config).await?;
            self.boot = Boot::new(runtime.clone(), Arc::clone(config), transport.clone(), directory);
            self.boot.start_handshakes();
        }
    }

    async fn wait_until_member(&self) {
        let is_member = |state: &State| state.identity.is_confirmed;
        if self.wait_with_timeout(FOUNDING_DELAY, is_member).await {
            return;
        }
        self.boot.state.lock().allow_founding(generate_id(&self.boot.runtime));
        self.boot.publish_changes();
        while !self.wait_with_timeout(REPORT_INTERVAL, is_member).await {
            let (initial_members, seeds) =
                (self.boot.state.lock().list_silent_initial_members(), &self.boot.config.join_addresses);
            tracing::warn!(
                ?initial_members,
                ?seeds,
                "waiting for all founders, or for any member of an existing cluster"
            );
            self.wait_cause.set_description(Some(match &initial_members[..] {
                [] => "it waits for any member of an existing cluster, or for the founders to agree".to_owned(),
                _ => format!("it waits for the founding nodes {initial_members:?}, which have not answered"),
            }));
        }
    }

    /// Gives the peers that answer the time to show that the disk has lost state.
    async fn wait_for_evidence(&self) {
        if self.boot.watermark.boot_number == 1 {
            return;
        }
        // The directory may be from before the first node joined, and the settings may have been rolled back with it.
        self.wait_with_timeout(FOUNDING_DELAY, |state| !state.peers.is_empty()).await;
        let slow_peers_deadline = self.boot.runtime.now() + SLOW_PEERS_TIMEOUT;
        self.wait_with_timeout(FIRST_PEER_TIMEOUT, |state| state.peers.is_empty() || state.is_checked_by_peer()).await;
        self.wait_with_timeout(OTHER_PEERS_TIMEOUT, |state| state.list_unchecked_peers().is_empty()).await;
        let timeout = slow_peers_deadline - self.boot.runtime.now();
        self.wait_with_timeout(timeout, |state| !state.has_slow_unchecked_peer()).await;
    }

    /// Waits, without a timeout, for the members that the [`DirectoryState`] requires.
    async fn wait_until_confirmed(&self) -> Result<(), IdentityError> {
        let (config, directory_state) = (&self.boot.config, self.boot.state.lock().directory_state);
        let command = format!("raftsearch adopt --data-dir {}", config.data_directory.display());
        let problem = match directory_state {
            DirectoryState::Confirmed => return Ok(()),
            DirectoryState::UnknownPeer => "the settings name a peer that the data directory does not know; waiting for a \
                member of its cluster. If the directory is the right one, name a member in --join, or use the previous settings"
                .to_owned(),
            DirectoryState::Copied => "the data directory is a copy; waiting for every member to confirm that it is current. \
                If one is lost, drain it, or start either node on an empty directory"
                .to_owned(),
            DirectoryState::Adopted => "the data directory is adopted; waiting for every member to store that. If one is \
                lost, drain it, or start either node on an empty directory"
                .to_owned(),
            DirectoryState::Moved => format!(
                "the data directory has another address than at its last start, so it may be a clone; waiting for every \
                 member at a new address. If this node replaces its original, stop it and run `{command} --address {}`",
                config.get_advertise_address()
            ),
        };
        let is_confirmed = |state: &State| {
            (state.is_checked_by_peer() || config.is_standalone())
                && (state.list_unchecked_peers().is_empty() || !directory_state.waits_for_all_members())
        };
        while !self.wait_with_timeout(REPORT_INTERVAL, is_confirmed).await {
            let missing_peers = self.boot.state.lock().list_unchecked_peers();
            tracing::warn!(?missing_peers, "{problem}");
            let cause = format!("it waits for the nodes {missing_peers:?} to confirm its data directory; see its log");
            self.wait_cause.set_description(Some(cause));
            self.boot.check_configured_cluster().await?;
        }
        Ok(())
    }

    /// Returns true as soon as `condition` holds or the disk is rejected, and false after `timeout`.
    async fn wait_with_timeout(&self, timeout: Duration, condition: impl Fn(&State) -> bool) -> bool {
        let wait = self.boot.wait_until(|state| state.identity.is_rejected || condition(state));
        let has_ended = self.boot.runtime.timeout_at(self.boot.runtime.now() + timeout, wait).await.is_ok();
        if has_ended {
            self.wait_cause.set_description(None);
        }
        has_ended
    }

    /// Makes the bootstrap record durable and ends start-up once a peer accepts this process, unless the disk is rejected.
    async fn accept_disk(&self) -> Result<bool, IdentityError> {
        self.boot.state.lock().confirm_directory(self.boot.file_identity);
        check_saved(self.boot.flush_identity().await)?;
        while !self.wait_with_timeout(REPORT_INTERVAL, State::is_admitted).await {
            let address = self.boot.config.get_advertise_address();
            tracing::warn!(
                address,
                "waiting, because every peer that answers refuses this process or does not reach it at its address"
            );
            let cause = "every peer that answers refuses it, or does not reach it at its address; see its log";
            self.wait_cause.set_description(Some(cause.to_owned()));
        }
        let mut state = self.boot.state.lock();
        state.is_running = !state.identity.is_rejected;
        Ok(state.is_running)
    }
}

impl Drop for Startup {
    fn drop(&mut self) {
        if let Some(lock) = self.lock.take() {
            let boot = Arc::clone(&self.boot);
            boot.stop();
            boot.transport.close();
            self.boot.runtime.spawn(async move {
                boot.close().await;
                drop(lock);
            });
        }
    }
}

async fn begin_boot(runtime: &Runtime, config: &Arc<IdentityConfig>) -> Result<OpenDirectory, IdentityError> {
    let (job_runtime, config) = (runtime.clone(), Arc::clone(config));
    runtime.run_blocking(Pool::Log, move || open_directory(&job_runtime, &config)).await
}

fn check_saved(is_saved: bool) -> io::Result<()> {
    if is_saved { Ok(()) } else { Err(io::Error::other("the identity files cannot be written")) }
}
