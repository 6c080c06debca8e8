//! The memory that the operating system grants this process.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// What the rest of a process can allocate between two calls of [`read_spare_memory`], however small its limit is.
const MIN_HEADROOM_BYTES: u64 = 96 << 20;

/// Returns the least of the machine's memory and the limits of the process's cgroups.
pub(super) fn read_physical_limit() -> Option<u64> {
    let (mut system, process_id) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[process_id]);
    let _ = system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let cgroup_limits = system.process(process_id).and_then(|process| process.cgroup_limits());
    Some(cgroup_limits.map_or(system.total_memory(), |limits| limits.total_memory)).filter(|&byte_count| byte_count > 0)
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
    machine_bytes.min(limit_bytes.saturating_sub((limit_bytes / 8).max(MIN_HEADROOM_BYTES) + other_bytes))
}

/// Returns the resident size of the process, where the system shows it.
pub fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
