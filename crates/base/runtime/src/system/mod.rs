//! The production implementation: the operating system's clocks, files, TCP sockets and threads.

mod allocator;
#[cfg(target_os = "linux")]
mod arena;
mod clock;
#[cfg(target_os = "linux")]
mod code_pages;
mod core_share;
mod descriptors;
mod disk;
mod executor;
#[cfg(target_os = "linux")]
mod exit;
mod framing;
mod large_blocks;
mod log_output;
mod memory;
mod memory_plan;
mod network;
mod resolver;
#[cfg(target_os = "linux")]
mod ring;
mod tasks;
mod tcp_info;
mod tls;

use std::sync::Arc;

pub use allocator::Allocator;
#[cfg(target_os = "linux")]
pub use code_pages::map_code_with_huge_pages;
pub use descriptors::{compute_required_file_limit, is_reserved_descriptor};
pub use disk::has_lacked_descriptor;
#[cfg(target_os = "linux")]
pub use exit::start_memory_holder;
pub use large_blocks::MIN_RETAINING_LIMIT_BYTES;
pub use log_output::LogOutput;
pub use memory::{read_resident_bytes, read_spare_memory};
pub use memory_plan::{MIN_MEMORY_LIMIT_BYTES, MemoryLimitError, MemoryPlan};
pub use network::{bind_socket, start_listening};
#[cfg(target_os = "linux")]
pub(crate) use ring::read_directly;
pub use tasks::{create_tokio_runtime, set_core_count};
pub use tls::{TlsNetwork, create_crypto_provider};

use crate::{MemoryBudget, Random, Runtime};

/// Creates the runtime of this process.
///
/// # Panics
///
/// Panics if the threads of the blocking pools cannot be started.
pub fn create_runtime() -> Runtime {
    create_limited_runtime(None)
}

/// Like [`create_runtime`], for a process that may use `limit_bytes` of memory. By default that is the memory of its
/// machine or cgroup.
pub fn create_limited_runtime(limit_bytes: Option<u64>) -> Runtime {
    let limit_bytes = limit_bytes.or_else(memory::read_physical_limit).unwrap_or(u64::MAX);
    large_blocks::configure_retention(limit_bytes);
    Runtime {
        clock: Arc::new(clock::SystemClock::new()),
        disk: Arc::new(disk::SystemDisk),
        memory: MemoryBudget::new(limit_bytes),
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
