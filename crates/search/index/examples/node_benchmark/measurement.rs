//! CPU time and memory.

use rustix::time::{ClockId, clock_gettime};

fn get_microseconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Returns the CPU time of the calling thread in microseconds.
pub fn get_thread_time() -> f64 {
    get_microseconds(ClockId::ThreadCPUTime)
}

/// Returns the CPU time of the process in microseconds.
pub fn get_process_time() -> f64 {
    get_microseconds(ClockId::ProcessCPUTime)
}

/// Returns the result of `function`, and adds its CPU time in microseconds to `total`.
pub fn measure_time<T>(total: &mut f64, function: impl FnOnce() -> T) -> T {
    let start = get_thread_time();
    let result = function();
    *total += get_thread_time() - start;
    result
}

/// Returns the bytes of a memory `field` of `/proc/self/status`, or NaN if there is none.
pub fn get_memory_bytes(field: &str) -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().nth(1)?.parse().ok());
    kibibytes.unwrap_or(f64::NAN) * 1024.0
}

/// Returns NaN if there are no `samples`.
pub fn compute_mean(samples: &[f64]) -> f64 {
    samples.iter().sum::<f64>() / samples.len() as f64
}

/// Returns the mean and the percentiles of `samples`.
pub fn format_distribution(samples: &mut [f64]) -> String {
    samples.sort_by(f64::total_cmp);
    let get_percentile = |percent: usize| samples.get(samples.len() * percent / 100).copied().unwrap_or(f64::NAN);
    let mean = compute_mean(samples);
    format!(
        "mean {mean:.1}, p10 {:.1}, p50 {:.1}, p99 {:.0}",
        get_percentile(10),
        get_percentile(50),
        get_percentile(99)
    )
}
