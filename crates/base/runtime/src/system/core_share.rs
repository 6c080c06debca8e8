//! Estimates how many of its cores a process has to itself.
//!
//! Where processes share cores, a worker that waits for one holds up its tasks for whole time slices. Those tasks are
//! better left in the executor's queue. See `journal/design/aged-collections.md`.

use std::time::{Duration, Instant};

/// The kernel's counters have a resolution of 10 ms.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// One long task must not hold up all others.
const MIN_CORE_COUNT: usize = 2;
/// A process that comes this close to using all of its share gets another core, so that the share can grow.
const GROWTH_MARGIN_CORES: f64 = 0.1;

/// The kernel's counters at one instant.
#[derive(Clone, Copy)]
struct CpuTimes {
    /// The cores that the process may run on.
    core_count: usize,
    idle_seconds: f64,
    /// The user time of all threads with a lowered priority, which are mostly builds.
    nice_seconds: f64,
    process_seconds: f64,
}

/// The use of the cores in the last interval.
#[derive(Clone, Copy)]
pub(super) struct CoreEstimate {
    /// The threads that the process should keep busy.
    pub thread_count: usize,
    /// The fraction of the cores' time that all processes have used at normal priority.
    pub foreground_load: f64,
    /// See [`crate::CpuUsage::capacity`].
    pub capacity: f64,
}

impl CpuTimes {
    #[cfg(target_os = "linux")]
    fn read() -> Option<Self> {
        let affinity = rustix::thread::sched_getaffinity(None).ok()?;
        let is_allowed = |core| core < rustix::thread::CpuSet::MAX_CPU && affinity.is_set(core);
        let [system, process] = ["/proc/stat", "/proc/self/stat"].map(std::fs::read_to_string);
        Self::parse(&system.ok()?, &process.ok()?, is_allowed, rustix::param::clock_ticks_per_second() as f64)
    }

    #[cfg(not(target_os = "linux"))]
    fn read() -> Option<Self> {
        None
    }

    /// Takes the texts of `/proc/stat` and `/proc/self/stat`.
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    fn parse(system: &str, process: &str, is_allowed: impl Fn(usize) -> bool, ticks_per_second: f64) -> Option<Self> {
        let sum_fields = |text: &str, first_field: usize, field_count: usize| {
            let fields = text.split_ascii_whitespace().skip(first_field).take(field_count);
            fields.map(|field| Some(field.parse::<f64>().ok()? / ticks_per_second)).sum::<Option<f64>>()
        };
        // `utime` and `stime`. The command name before them may contain any character.
        let process_seconds = sum_fields(process.rsplit_once(')')?.1, 11, 2)?;
        let mut times = Self { core_count: 0, idle_seconds: 0.0, nice_seconds: 0.0, process_seconds };
        for (core, fields) in system.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
            if core.parse().is_ok_and(&is_allowed) {
                times.core_count += 1;
                // `idle` and `iowait`.
                times.idle_seconds += sum_fields(fields, 3, 2)?;
                times.nice_seconds += sum_fields(fields, 1, 1)?;
            }
        }
        // A sandbox may report only zeros.
        (times.idle_seconds > 0.0).then_some(times)
    }
}

/// Follows the use of the process's cores.
pub(super) struct CoreShare {
    times: Option<CpuTimes>,
    updated_at: Instant,
}

impl CoreShare {
    pub fn new() -> Self {
        Self { times: CpuTimes::read(), updated_at: Instant::now() }
    }

    /// Returns `None` if no new estimate is due.
    pub fn update_estimate(&mut self) -> Option<CoreEstimate> {
        let elapsed = Some(self.updated_at.elapsed()).filter(|&elapsed| elapsed >= UPDATE_INTERVAL)?.as_secs_f64();
        let previous = std::mem::replace(self, Self::new());
        Some(match previous.times.zip(self.times) {
            Some((old, new)) if old.core_count == new.core_count => {
                let idle_cores = (new.idle_seconds - old.idle_seconds) / elapsed;
                let own_cores = (new.process_seconds - old.process_seconds) / elapsed;
                let (core_count, nice_cores) = (new.core_count as f64, (new.nice_seconds - old.nice_seconds) / elapsed);
                let busy_cores = (core_count - idle_cores - nice_cores).max(own_cores).max(f64::EPSILON);
                CoreEstimate {
                    capacity: (core_count * own_cores / busy_cores).max(core_count - busy_cores),
                    thread_count: compute_share(core_count, own_cores, idle_cores),
                    foreground_load: 1.0 - (idle_cores + nice_cores) / core_count,
                }
            }
            _ => CoreEstimate { thread_count: usize::MAX, foreground_load: 0.0, capacity: f64::INFINITY },
        })
    }
}

/// Returns the cores that other processes leave, or the process's proportion of all cores if that is more.
fn compute_share(core_count: f64, own_cores: f64, idle_cores: f64) -> usize {
    let busy_cores = (core_count - idle_cores).max(own_cores);
    // The counters of a nearly idle machine are mostly rounding errors, which the first term outweighs.
    let share =
        (own_cores + idle_cores).floor().max((core_count * own_cores / busy_cores + GROWTH_MARGIN_CORES).ceil());
    MIN_CORE_COUNT.max(share as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_are_counted() {
        let system = "cpu  9 9 9 9 9\ncpu0 1 1 1 100 1 1\ncpu1 1 1 1 200 50 1\ncpu12 1 1 1 300 0 1\nintr 5 0\n";
        let process = "7 (a) b) S 1 7 7 0 -1 4194560 10 0 0 0 150 50 3 3 20 0\n";
        let times = CpuTimes::parse(system, process, |core| core > 0, 100.0).unwrap();
        assert_eq!((times.core_count, times.idle_seconds, times.process_seconds), (2, 5.5, 2.0));
        assert_eq!(times.nice_seconds, 0.02);
        assert!(CpuTimes::parse("cpu0 0 0 0 0 0\n", process, |_| true, 100.0).is_none());
    }

    #[test]
    fn process_without_competitors_keeps_all_cores() {
        for own_cores in [0.0, 0.5, 4.0, 8.0] {
            assert!(compute_share(8.0, own_cores, 8.0 - own_cores) >= 8, "own_cores {own_cores}");
        }
    }

    #[test]
    fn equal_processes_divide_the_cores() {
        assert_eq!(compute_share(8.0, 2.4, 0.8), 3);
        assert_eq!(compute_share(8.0, 8.0 / 3.0, 0.0), 3);
        assert_eq!(compute_share(8.0, 0.25, 0.0), MIN_CORE_COUNT);
    }

    #[test]
    fn share_grows_into_idle_cores_and_while_it_is_used_up() {
        assert_eq!(compute_share(8.0, 0.1, 4.0), 4);
        assert_eq!(compute_share(64.0, 9.95, 0.0), 11);
    }
}
