//! The production implementation: the operating system's clocks, files, TCP sockets and threads.

mod allocator;
mod clock;
mod disk;
mod executor;
#[cfg(target_os = "linux")]
mod exit;
mod framing;
mod log_output;
mod memory;
mod network;
mod resolver;
mod tasks;
mod tls;

use std::sync::Arc;

pub use allocator::Allocator;
#[cfg(target_os = "linux")]
pub use exit::start_memory_holder;
pub use log_output::LogOutput;
pub use memory::read_spare_memory;
pub use tasks::{create_tokio_runtime, set_core_count};
pub use tls::{TlsNetwork, create_crypto_provider};

use crate::{MemoryBudget, Random, Runtime};

/// Creates the runtime of this process.
///
/// # Panics
///
/// Panics if the threads of the blocking pools cannot be started.
pub fn create_runtime() -> Runtime {
    Runtime {
        clock: Arc::new(clock::SystemClock::new()),
        disk: Arc::new(disk::SystemDisk),
        memory: MemoryBudget::new(memory::read_memory_limit()),
        network: Arc::new(network::TcpNetwork),
        random: Arc::new(SystemRandom),
        tasks: Arc::new(tasks::SystemTasks::new()),
    }
}

/// A generator per thread, seeded by the operating system.
struct SystemRandom;

impl Random for SystemRandom {
    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}
