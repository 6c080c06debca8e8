//! From a data directory to a member of a cluster whose disk peers have checked.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_runtime::{Pool, Runtime};
use raftsearch_transport::Transport;

use crate::addresses::AddressChange;
use crate::boot::Boot;
use crate::bootstrap::FOUNDING_DELAY;
use crate::directory::{DirectoryLock, OpenDirectory, lock_directory, open_directory};
use crate::identity::generate_id;
use crate::probes::listen_for_member;
use crate::state::{PeerState, State};
use crate::{IdentityConfig, IdentityError, NodeIdentity};

/// How long a restart waits for its first peer. A node that is alone in its groups must not wait forever.
const FIRST_PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it then waits for the other peers.
const OTHER_PEERS_TIMEOUT: Duration = Duration::from_millis(300);
/// How long it waits in all for those whose handshakes have not ended or have timed out, as a slow link or disk causes.
const SLOW_PEERS_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a wait without timeout is logged.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// A node that listens, but may not take part in Raft yet. Dropping it closes the transport and the directory.
pub struct Startup {
    boot: Arc<Boot>,
    /// `None` once it has passed to the [`NodeIdentity`].
    lock: Option<DirectoryLock>,
}

impl Startup {
    /// Locks the data directory, replays the log and listens for peers. Does not wait for them.
    pub async fn open(runtime: Runtime, config: IdentityConfig) -> Result<Self, IdentityError> {
        config.check()?;
        let config = Arc::new(config);
        let (job_runtime, path) = (runtime.clone(), config.data_directory.clone());
        let lock = runtime.run_blocking(Pool::Log, move || lock_directory(&job_runtime, &path)).await?;
        let start_transport = async || {
            let result = Transport::start(runtime.clone(), config.node_id, &config.listen_address).await;
            result.map_err(|error| IdentityError::Listen { address: config.listen_address.clone(), error })
        };
        let (directory, transport) = match begin_boot(&runtime, &config, false).await {
            // The settings of a sole founder do not name the nodes that have joined it.
            Err(error @ IdentityError::Unrepairable(_)) => {
                let transport = start_transport().await?;
                let has_handshake = listen_for_member(&runtime, &transport).await;
                let result = if has_handshake { begin_boot(&runtime, &config, true).await } else { Err(error) };
                (result.inspect_err(|_| transport.close())?, transport)
            }
            result => (result?, start_transport().await?),
        };
        let boot = Boot::new(runtime, config, transport, directory);
        let startup = Self { boot, lock: Some(lock) };
        startup.boot.check_configured_cluster().await?;
        startup.boot.start_handshakes();
        Ok(startup)
    }

    /// Returns the transport, so that services can be registered before the first request.
    pub fn get_transport(&self) -> &Transport {
        &self.boot.transport
    }

    /// Waits until the cluster is founded or joined and peers have checked the disk.
    pub async fn finish(mut self) -> Result<NodeIdentity, IdentityError> {
        loop {
            self.wait_until_member().await;
            self.wait_until_settings_confirmed().await?;
            self.wait_until_checked().await;
            if self.accept_disk().await? {
                return Ok(NodeIdentity::start(Arc::clone(&self.boot), self.lock.take()));
            }
            check_saved(self.boot.close().await)?;
            let Boot { runtime, config, transport, .. } = &*self.boot;
            let directory = begin_boot(runtime, config, false).await?;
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
        }
    }

    /// After a change of the configured addresses, waits for a member of the directory's cluster.
    async fn wait_until_settings_confirmed(&self) -> Result<(), IdentityError> {
        let is_confirmed = |state: &State| state.address_change == AddressChange::None || state.is_checked_by_peer();
        while !self.wait_with_timeout(REPORT_INTERVAL, is_confirmed).await {
            let members = self.boot.state.lock().identity.addresses.clone();
            tracing::warn!(
                ?members,
                "the addresses in the settings differ from those of the data directory; waiting for a member of its \
                 cluster. If the directory is the right one, name a member in --join, or use the previous settings"
            );
            self.boot.check_configured_cluster().await?;
        }
        Ok(())
    }

    /// Gives peers the time to show that the disk has lost state. A copied directory is likely to have, so it waits for
    /// every member.
    async fn wait_until_checked(&self) {
        let is_checked_by_all = |state: &State| state.list_unchecked_peers().is_empty();
        let is_restart = self.boot.watermark.boot_number > 1;
        if is_restart {
            // The directory may be from before the first node joined.
            self.wait_with_timeout(FOUNDING_DELAY, |state| !state.peers.is_empty()).await;
        }
        if self.boot.state.lock().identity.file_identity != self.boot.file_identity {
            while !self.wait_with_timeout(REPORT_INTERVAL, is_checked_by_all).await {
                let peers = self.boot.state.lock().list_unchecked_peers();
                tracing::warn!(
                    ?peers,
                    "the data directory is a copy; waiting for these peers to confirm that it is current"
                );
            }
        } else if is_restart {
            let is_checked_by_any = |state: &State| state.peers.is_empty() || state.is_checked_by_peer();
            let slow_peers_deadline = self.boot.runtime.now() + SLOW_PEERS_TIMEOUT;
            self.wait_with_timeout(FIRST_PEER_TIMEOUT, is_checked_by_any).await;
            self.wait_with_timeout(OTHER_PEERS_TIMEOUT, is_checked_by_all).await;
            let timeout = slow_peers_deadline - self.boot.runtime.now();
            self.wait_with_timeout(timeout, |state| !state.has_slow_unchecked_peer()).await;
            let is_admitted =
                |state: &State| is_checked_by_any(state) || !state.peers.values().any(PeerState::is_refusing);
            while !self.wait_with_timeout(REPORT_INTERVAL, is_admitted).await {
                tracing::warn!("waiting, because every peer that answers refuses this process");
            }
        }
    }

    /// Returns true as soon as `condition` holds or the disk is rejected, and false after `timeout`.
    async fn wait_with_timeout(&self, timeout: Duration, condition: impl Fn(&State) -> bool) -> bool {
        let wait = self.boot.wait_until(|state| state.identity.is_rejected || condition(state));
        self.boot.runtime.timeout_at(self.boot.runtime.now() + timeout, wait).await.is_ok()
    }

    /// Makes the bootstrap record durable and ends start-up, unless the disk is rejected.
    async fn accept_disk(&self) -> Result<bool, IdentityError> {
        self.boot.state.lock().record_start(self.boot.file_identity, self.boot.mount_identity.clone());
        check_saved(self.boot.flush_identity().await)?;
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

async fn begin_boot(
    runtime: &Runtime,
    config: &Arc<IdentityConfig>,
    has_handshake: bool,
) -> Result<OpenDirectory, IdentityError> {
    let (job_runtime, config) = (runtime.clone(), Arc::clone(config));
    runtime.run_blocking(Pool::Log, move || open_directory(&job_runtime, &config, has_handshake)).await
}

fn check_saved(is_saved: bool) -> io::Result<()> {
    if is_saved { Ok(()) } else { Err(io::Error::other("the identity files cannot be written")) }
}
