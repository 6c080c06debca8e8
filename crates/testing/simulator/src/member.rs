//! One node of a simulated cluster, across its restarts.

use std::cell::{Cell, RefCell};
use std::future::Future;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_node::{BlockCache, Node, NodeConfig, StopReason};
use raftsearch_runtime::Runtime;
use raftsearch_simulation::{DiskImage, Exit, Host};

use crate::votes::Votes;

/// The reason with which the process of a drained node stops.
pub(crate) const REMOVED_REASON: &str = "the node has left the cluster";
/// The start of the reason with which a process stops if [`Node::start`] fails.
pub(crate) const START_FAILURE_REASON: &str = "cannot start";

/// The number of faults of one class that are in effect, and whether any has been since the last reset.
#[derive(Default)]
pub(crate) struct FaultCounter {
    active_count: Cell<u32>,
    begun_count: Cell<u32>,
}

impl FaultCounter {
    /// Counts a fault as active while `fault` runs.
    pub async fn count_during<T>(&self, fault: impl Future<Output = T>) -> T {
        self.begun_count.update(|count| count + 1);
        self.active_count.update(|count| count + 1);
        let output = fault.await;
        self.active_count.update(|count| count - 1);
        output
    }

    pub fn is_active(&self) -> bool {
        self.active_count.get() > 0
    }

    /// Returns the value to pass to [`FaultCounter::was_active_since`].
    pub fn get_ended_count(&self) -> u32 {
        self.begun_count.get() - self.active_count.get()
    }

    pub fn was_active_since(&self, ended_count: u32) -> bool {
        self.begun_count.get() > ended_count
    }
}

struct Process {
    runtime: Runtime,
    node: Arc<OnceLock<Node>>,
    block_cache: BlockCache,
    ended_disk_faults: u32,
    ended_full_disks: u32,
}

/// A node and its host.
pub struct SimulatedNode {
    /// The node's id.
    pub id: NodeId,
    /// The node's host, which is the way to inject faults.
    pub host: Host,
    /// The settings of the next start.
    pub(crate) config: RefCell<NodeConfig>,
    process: RefCell<Option<Process>>,
    /// All faults that are aimed at this node.
    pub(crate) faults: FaultCounter,
    /// Faults that keep the process from being restarted.
    pub(crate) outages: FaultCounter,
    /// Faults that delay the process's tasks or move its clock, so that it may miss deadlines.
    pub(crate) stalls: FaultCounter,
    /// I/O errors and rollbacks, after which the process may stop itself.
    pub(crate) disk_faults: FaultCounter,
    pub(crate) full_disks: FaultCounter,
    /// Whether the disk may hold damaged or old data that the node has not noticed.
    pub(crate) is_damaged: Cell<bool>,
    /// Whether a process has started since the last wipe or rollback of any disk in a redundant cluster.
    pub(crate) has_restarted: Cell<bool>,
    /// The disk that a process was last seen with, unless a fault has destroyed it since.
    pub(crate) last_disk: Cell<Option<raftsearch_multiraft::DiskId>>,
    /// Whether a fault has ever wiped, destroyed or rolled back the disk.
    pub(crate) has_lost_disk: Cell<bool>,
    /// Whether a drain was requested.
    pub(crate) is_leaving: Cell<bool>,
    /// Whether the node is never started again.
    pub(crate) is_retired: Cell<bool>,
    pub(crate) votes: RefCell<Votes>,
    /// The disk that a process was first seen with.
    pub(crate) first_disk: Cell<Option<raftsearch_multiraft::DiskId>>,
    /// The virtual time at which a process was last seen with open replicas.
    pub(crate) last_running_time: Cell<Duration>,
    /// The groups whose replicas a process was last seen with.
    pub(crate) groups: RefCell<std::collections::BTreeSet<raftsearch_multiraft::GroupId>>,
}

impl SimulatedNode {
    pub(crate) fn new(host: Host, config: NodeConfig) -> Self {
        Self {
            id: config.id,
            host,
            config: RefCell::new(config),
            process: RefCell::default(),
            faults: FaultCounter::default(),
            outages: FaultCounter::default(),
            stalls: FaultCounter::default(),
            disk_faults: FaultCounter::default(),
            full_disks: FaultCounter::default(),
            is_damaged: Cell::default(),
            has_restarted: Cell::default(),
            last_disk: Cell::default(),
            has_lost_disk: Cell::default(),
            is_leaving: Cell::default(),
            is_retired: Cell::default(),
            votes: RefCell::default(),
            first_disk: Cell::default(),
            last_running_time: Cell::default(),
            groups: RefCell::default(),
        }
    }

    /// Starts a process, and kills the running one.
    pub fn start(&self) {
        tracing::info!(node = self.id, "starting a process");
        self.has_restarted.set(true);
        let (runtime, node) = (self.host.start(), Arc::<OnceLock<Node>>::default());
        let mut config = self.config.borrow().clone();
        let block_cache =
            BlockCache::create_for_simulation(config.tuning.index.block_cache.get_statistics().capacity_bytes);
        config.tuning.index.block_cache = block_cache.clone();
        runtime.spawn(run_process(runtime.clone(), config, node.clone()));
        let (ended_disk_faults, ended_full_disks) =
            (self.disk_faults.get_ended_count(), self.full_disks.get_ended_count());
        self.process.replace(Some(Process { runtime, node, block_cache, ended_disk_faults, ended_full_disks }));
    }

    /// Returns the node of the running process, once it has opened its directory.
    pub fn get_node(&self) -> Option<Node> {
        self.process.borrow().as_ref().filter(|_| self.host.is_running())?.node.get().cloned()
    }

    /// Makes the running process read every block from the disk from now on.
    pub fn disable_block_cache(&self) {
        if let Some(Process { block_cache, .. }) = &*self.process.borrow() {
            block_cache.set_max_capacity(0);
            block_cache.set_capacity(0);
        }
    }

    /// Makes the running process search from disk once its segments exceed `memory_bytes`.
    pub(crate) fn set_segment_memory_bytes(&self, memory_bytes: u64) {
        self.process.borrow().iter().for_each(|process| process.block_cache.set_memory_bytes(memory_bytes));
    }

    /// Records that a fault destroys the disk.
    pub(crate) fn record_disk_loss(&self) {
        self.last_disk.set(None);
        self.has_lost_disk.set(true);
    }

    /// Kills the process, and rolls its disk back to `image`, in place or as a copy of the files.
    pub fn restore_disk(&self, image: &DiskImage, is_block_level: bool) {
        tracing::info!(node = self.id, is_block_level, "rolling a disk back");
        self.host.kill();
        self.votes.take();
        self.has_lost_disk.set(true);
        match is_block_level {
            true => self.host.get_disk().restore_image(image),
            false => self.host.get_disk().restore_files(image),
        }
    }

    /// Deletes the quarantined directories of a running node, as its operator would.
    pub fn remove_quarantines(&self) {
        let Some(node) = self.get_node() else { return };
        let (disk, directory) = (&node.get_runtime().disk, &self.config.borrow().data_directory);
        for name in disk.list_directory(directory).iter().flatten().filter(|name| name.starts_with("quarantine-")) {
            disk.remove_directory(&directory.join(name)).expect("no disk fault is in effect");
        }
    }

    /// Returns the number of segments that the process can never evict.
    pub(crate) fn count_pinned_files(&self) -> usize {
        self.process.borrow().as_ref().map_or(0, |process| process.block_cache.count_pinned_files())
    }

    /// Returns whether the node can coordinate requests.
    pub fn is_ready(&self) -> bool {
        self.get_node().is_some_and(|node| node.is_ready())
    }

    /// Runs `request` in the node's process. The result is `None` if there is no process, if it stops first, or if the
    /// request is dropped after `cancel_after`, as when its client disconnects.
    pub async fn call<T, F>(&self, cancel_after: Duration, request: impl FnOnce(Node) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let request = request(self.get_node()?);
        let runtime = self.process.borrow().as_ref()?.runtime.clone();
        self.host.run(async move { runtime.timeout_at(runtime.now() + cancel_after, request).await.ok() }).await?
    }

    /// Returns the reason with which the last process stopped itself, unless an injected fault explains it.
    pub(crate) fn find_unexpected_exit(&self) -> Option<String> {
        let Some(Exit::Aborted(reason)) = self.host.get_exit() else { return None };
        let process = self.process.borrow();
        let process = process.as_ref()?;
        let is_expected = match reason.as_str() {
            REMOVED_REASON => self.is_leaving.get(),
            _ if self.is_damaged.get() || self.disk_faults.was_active_since(process.ended_disk_faults) => true,
            _ => reason.starts_with(START_FAILURE_REASON) && self.full_disks.was_active_since(process.ended_full_disks),
        };
        (!is_expected).then_some(reason)
    }
}

/// Does what the `node` command does, without HTTP.
async fn run_process(runtime: Runtime, config: NodeConfig, slot: Arc<OnceLock<Node>>) {
    let reason = match Node::start(runtime.clone(), config).await {
        Ok(node) => {
            let node = slot.get_or_init(|| node);
            let reason = node.wait_until_stopped().await;
            node.shutdown().await;
            if reason == StopReason::Removed { REMOVED_REASON.to_owned() } else { format!("{reason:?}") }
        }
        Err(error) => format!("{START_FAILURE_REASON}: {error:#}"),
    };
    runtime.tasks.abort_process(&reason);
}
