//! A seeded single-thread implementation of [`Runtime`], with virtual time and injected faults.
//!
//! A [`Simulation`] has [`Host`]s. Each host has a disk and runs at most one process, which sees the world through the
//! [`Runtime`] that [`Host::start`] returns. The seed decides the order of ready tasks, every latency and every fault,
//! so two runs of a seed are identical. This crate knows nothing of the product.
//!
//! ```
//! use std::path::Path;
//! use raftsearch_simulation::Simulation;
//!
//! let simulation = Simulation::new(7);
//! let host = simulation.add_host("node1");
//! let runtime = host.start();
//! simulation.block_on(async {
//!     let file = runtime.disk.create_file(Path::new("/log")).unwrap();
//!     file.write_all_at(b"entry", 0).unwrap();
//!     file.sync().unwrap();
//!     runtime.disk.sync_directory(Path::new("/")).unwrap();
//!     runtime.sleep(std::time::Duration::from_secs(60)).await;
//!     host.cut_power();
//!     assert_eq!(host.get_disk().read_file(Path::new("/log")).unwrap(), b"entry");
//! });
//! ```
//!
//! A poll or a blocking job is atomic: threads interleave only at `await` points. Each takes one virtual microsecond.

mod disk;
mod host;
mod logging;
mod network;
mod process;
mod scheduler;

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::Runtime;
use rand::SeedableRng;

pub use disk::{DiskImage, DiskOperation, SimulatedDisk};
pub use host::Host;
pub use logging::initialize_logging;
pub use network::{LinkConditions, NetworkCapacity, SimulatedNetwork};
pub use process::Exit;

use scheduler::Scheduler;

/// A random number generator whose output is the same on every platform.
pub type Generator = rand_xoshiro::Xoshiro256PlusPlus;

/// The interval at which [`Simulation::wait_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A simulated world. Dropping it stops all of its processes.
pub struct Simulation {
    seed: u64,
    scheduler: Arc<Scheduler>,
    network: SimulatedNetwork,
    hosts: Mutex<Vec<Host>>,
    runtime: Runtime,
}

impl Simulation {
    /// Creates a world without faults.
    pub fn new(seed: u64) -> Self {
        let scheduler = Arc::new(Scheduler::new(seed));
        let network = SimulatedNetwork::new(scheduler.clone());
        let driver = Host::new(0, "driver", scheduler.clone(), network.clone());
        let runtime = driver.start();
        Self { seed, scheduler, network, hosts: Mutex::new(vec![driver]), runtime }
    }

    /// Adds a host with an empty disk and no process. A process may listen on any address that is not in use; the host
    /// part `0.0.0.0` stands for `name`.
    pub fn add_host(&self, name: &str) -> Host {
        let mut hosts = self.hosts.lock();
        let host = Host::new(hosts.len(), name, self.scheduler.clone(), self.network.clone());
        hosts.push(host.clone());
        host
    }

    /// Returns the runtime of a process that never fails, on a host of its own.
    pub fn get_runtime(&self) -> Runtime {
        self.runtime.clone()
    }

    /// Returns the controls of the network.
    pub fn get_network(&self) -> &SimulatedNetwork {
        &self.network
    }

    /// Returns a new generator that is derived from the seed.
    pub fn create_generator(&self) -> Generator {
        Generator::from_rng(&mut *self.scheduler.lock_generator())
    }

    /// Runs all processes until `future` completes. It may be called repeatedly.
    ///
    /// # Panics
    ///
    /// Panics if a task panics, if no task can ever run again, or if the time limit passes.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.scheduler.block_on(future)
    }

    /// Sets the virtual time at which [`Simulation::block_on`] panics. The default is one hour.
    pub fn set_time_limit(&self, limit: Duration) {
        self.scheduler.set_time_limit(limit);
    }

    /// Returns the virtual time since the simulation was created.
    pub fn get_elapsed(&self) -> Duration {
        self.scheduler.get_time()
    }

    /// Completes after `duration` of virtual time.
    pub async fn sleep(&self, duration: Duration) {
        self.scheduler.sleep(duration).await;
    }

    /// Waits until `condition` holds, and returns false if it does not hold within `timeout`.
    #[must_use]
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.get_elapsed() + timeout;
        while !condition() {
            if self.get_elapsed() >= deadline {
                return false;
            }
            self.sleep(POLL_INTERVAL).await;
        }
        true
    }

    /// Returns the number of polls and blocking jobs so far.
    pub fn get_step_count(&self) -> u64 {
        self.scheduler.get_step_count()
    }

    /// Returns a hash of every poll, frame and disk write so far. Two runs of a seed have equal hashes.
    pub fn get_trace_hash(&self) -> u64 {
        self.scheduler.get_trace_hash()
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("simulation with seed {} failed at virtual time {:?}", self.seed, self.get_elapsed());
        }
        for host in self.hosts.get_mut() {
            host.kill();
            // A killed program may leave reference cycles that keep its host alive.
            host.get_disk().wipe();
        }
        self.network.clear();
        self.scheduler.clear();
    }
}
