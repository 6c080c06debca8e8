//! The memory that the operating system grants this process.

use std::path::Path;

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
    let total_bytes = cgroup_limits.map_or(system.total_memory(), |limits| limits.total_memory);
    let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let unified_bytes = read_unified_limit("/sys/fs/cgroup".as_ref(), &membership);
    unified_bytes.into_iter().chain((total_bytes > 0).then_some(total_bytes)).min()
}

/// Returns the least limit of the cgroup v2 in `membership` and of its ancestors. `sysinfo` reads neither `memory.high`,
/// above which the kernel throttles a process, nor the ancestors of a cgroup without the memory controller.
fn read_unified_limit(root: &Path, membership: &str) -> Option<u64> {
    let cgroup = Path::new(membership.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let paths = cgroup.ancestors().flat_map(|it| ["memory.max", "memory.high"].map(|name| root.join(it).join(name)));
    paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unified_limit_is_the_least_maximum_or_throttling_limit_of_any_ancestor() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("slice/service")).unwrap();
        let set_limit = |path: &str, content: &str| {
            std::fs::write(root.path().join(path), content).unwrap();
            read_unified_limit(root.path(), "1:cpu:/other\n0::/slice/service\n")
        };
        assert_eq!(set_limit("slice/memory.high", "max\n"), None);
        assert_eq!(set_limit("slice/memory.max", "3000\n"), Some(3000));
        assert_eq!(set_limit("slice/service/memory.high", "2000\n"), Some(2000));
        assert_eq!(set_limit("memory.high", "1000\n"), Some(1000));
    }
}
