//! Interfaces for disk, network, clock, randomness and tasks.
//!
//! Everything outside the process enters through a [`Runtime`], so that the simulator runs the production code. Code
//! that a node runs stays deterministic by following these rules:
//!
//! - no `std::time::Instant`, `std::thread`, `std::fs`, `tokio::spawn`, `tokio::time` or thread-local randomness;
//! - `tokio::select!` only with `biased;`, and no `tokio::sync::watch`, whose wake order is random;
//! - no iteration over a randomly seeded hash map: use [`HashMap`] and [`HashSet`] of this crate, or a `BTreeMap`;
//! - no blocking wait for another task, because the simulator has one thread.

mod batch_read;
mod clock;
mod closable_file;
mod cost_scope;
mod cpu_meter;
mod disk;
mod interruption;
mod memory;
mod network;
mod space;
pub mod system;
mod tasks;
mod work_budget;
mod working_memory;

use std::sync::Arc;

pub use batch_read::{BatchRead, DIRECT_READ_ALIGNMENT, read_batch};
pub use clock::{Clock, Instant, TimeoutError};
pub use closable_file::ClosableFile;
pub use cost_scope::set_cost_handler;
pub use cpu_meter::{CpuMeter, CpuTimer};
pub use disk::{CacheAdvice, Directory, Disk, DiskSpace, File, FileIdentity};
pub use futures::future::BoxFuture;
pub use interruption::{
    CancellationGuard, CancellationToken, Interruption, JobLimits, defer_disk_read, has_deferred_read, is_blocking_job,
    is_in_job, run_uninterrupted, set_pinned_bytes, should_stop,
};
pub use memory::{MemoryBudget, MemoryError, MemoryUse, Reservation};
pub use network::{
    CROWDED_IDLE_TIMEOUT, Connection, FrameReceiver, FrameSender, LinkStatistics, Listener, MAX_FRAME_BYTES, Network,
};
pub use space::{BuildCost, DiskBudget, SpaceAccount, SpaceLevel, SpaceReservation, SpaceStatus, SpaceUsage};
pub use tasks::{CpuUsage, Pool, Tasks};
pub use work_budget::WorkBudget;
pub use working_memory::{MeteredAllocator, WorkingMemory};

/// A hash map whose iteration order is the same in every run.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// A hash set whose iteration order is the same in every run.
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// A source of random numbers.
pub trait Random: Send + Sync {
    /// Returns 64 uniformly random bits.
    fn generate_u64(&self) -> u64;
}

/// One process's access to the outside world. Cloning is cheap.
#[derive(Clone)]
pub struct Runtime {
    /// Monotonic and wall-clock time.
    pub clock: Arc<dyn Clock>,
    /// The file system.
    pub disk: Arc<dyn Disk>,
    /// The memory that the process may use.
    pub memory: MemoryBudget,
    /// Framed connections.
    pub network: Arc<dyn Network>,
    /// Random numbers.
    pub random: Arc<dyn Random>,
    /// Asynchronous tasks and blocking jobs.
    pub tasks: Arc<dyn Tasks>,
}
