//! The memory that the operating system grants this process.

use rustix::process::{Resource, getrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Returns the least of the machine's memory, the limits of the process's cgroups, and its resource limits.
pub(super) fn read_memory_limit() -> u64 {
    // The address space also holds the program and ranges that allocators have only reserved.
    let address_limit = getrlimit(Resource::As).current.map(|byte_count| byte_count / 2);
    let limits = [read_physical_limit(), getrlimit(Resource::Data).current, address_limit];
    limits.into_iter().flatten().filter(|&byte_count| byte_count > 0).min().unwrap_or(u64::MAX)
}

fn read_physical_limit() -> Option<u64> {
    let (mut system, process_id) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[process_id]);
    let _ = system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let cgroup_limits = system.process(process_id).and_then(|process| process.cgroup_limits());
    Some(cgroup_limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

/// Returns how much a cache that holds `used_bytes` may hold without taking the last sixteenth of the machine's memory,
/// or the last eighth of the process's `limit_bytes`. The budget shows neither other processes nor the allocator's waste.
pub fn read_spare_memory(used_bytes: u64, limit_bytes: u64) -> u64 {
    let Ok(mut system) = System::new() else { return u64::MAX };
    system.refresh_memory();
    let machine_bytes = match system.total_memory() {
        0 => u64::MAX,
        total_bytes => (used_bytes + system.available_memory()).saturating_sub(total_bytes / 16),
    };
    let other_bytes = read_resident_bytes().unwrap_or(0).saturating_sub(used_bytes);
    machine_bytes.min((limit_bytes / 8 * 7).saturating_sub(other_bytes))
}

/// Returns the resident size of the process, where the system shows it.
pub fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
