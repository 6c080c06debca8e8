//! Collects the measurements of one phase and shows its progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use raftsearch_workload::TENANT_CLASSES;
use tokio::sync::Notify;

use crate::administration::POLL_INTERVAL;
use crate::driver::Driver;
use crate::http::Failure;
use crate::monitor::Monitor;
use crate::report::{CPU_METRIC, ClassSlot, EventRecord, PhaseReport, RequestKind, Second};

/// A node that uses less than this fraction of a core has no background work.
const IDLE_CORES: f64 = 0.2;
/// A leader compacts a shard up to 2 s after its last write, so a shorter pause does not prove that the work is done.
const IDLE_SECOND_COUNT: usize = 3;

/// What a phase is going to do.
pub(crate) struct PhasePlan {
    pub name: &'static str,
    pub length: PhaseLength,
    /// The offered searches per second of all instances.
    pub offered_rate: Option<f64>,
    /// About how many searches are kept for the oracle.
    pub sample_count: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum PhaseLength {
    Documents(u64),
    Time(Duration),
}

pub(crate) struct Recorder {
    pub start: Instant,
    /// The index among the phases of the run.
    phase_index: usize,
    length: PhaseLength,
    phase: Mutex<PhaseReport>,
    progress: ProgressBar,
    /// By class of tenants. Without classes, only the first counts.
    search_counts: [AtomicU64; TENANT_CLASSES.len()],
    /// Every how many searches one is a sample; `None` if none is.
    sample_interval: Option<u64>,
    finished: Notify,
}

impl Recorder {
    /// Runs `body` as one phase. It is called outside of the runtime's tasks, so it may block.
    pub fn record_phase(
        driver: &Arc<Driver>,
        plan: PhasePlan,
        body: impl FnOnce(&Arc<Self>) -> Result<()>,
    ) -> Result<PhaseReport> {
        let runtime = tokio::runtime::Handle::current();
        let monitor = runtime.block_on(Monitor::start(driver.clone()));
        let cpu_before = get_cpu_seconds()?;
        let recorder = Arc::new(Self::new(&plan, driver.phase_count.fetch_add(1, Relaxed), driver.traffic_fraction)?);
        let sampler = runtime.spawn(recorder.clone().sample_every_second(monitor));
        let result = body(&recorder);
        let duration = match plan.length {
            PhaseLength::Time(duration) => duration,
            PhaseLength::Documents(_) => recorder.start.elapsed(),
        };
        recorder.finished.notify_one();
        runtime.block_on(sampler)?;
        recorder.progress.finish_and_clear();
        result?;
        let mut phase = std::mem::take(&mut *recorder.phase.lock());
        phase.duration_seconds = duration.as_secs_f64();
        phase.driver_cpu_seconds = get_cpu_seconds()? - cpu_before;
        phase.summarize();
        eprintln!("{}", phase.format_line());
        Ok(phase)
    }

    fn new(plan: &PhasePlan, phase_index: usize, traffic_fraction: f64) -> Result<Self> {
        let (progress_length, expected_searches) = match plan.length {
            PhaseLength::Documents(count) => (count, 0.0),
            PhaseLength::Time(duration) => {
                (duration.as_secs(), duration.as_secs_f64() * plan.offered_rate.unwrap_or(0.0) * traffic_fraction)
            }
        };
        let style = ProgressStyle::with_template("{prefix} [{bar:30}] {human_pos}/{human_len} {msg}")?;
        let start_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        let phase = PhaseReport {
            name: plan.name.to_owned(),
            offered_rate: plan.offered_rate,
            start_time,
            ..Default::default()
        };
        Ok(Self {
            start: Instant::now(),
            phase_index,
            length: plan.length,
            phase: Mutex::new(phase),
            progress: ProgressBar::new(progress_length).with_style(style.progress_chars("=> ")).with_prefix(plan.name),
            search_counts: Default::default(),
            sample_interval: (expected_searches as u64).checked_div(plan.sample_count).map(|interval| interval.max(1)),
            finished: Notify::new(),
        })
    }

    async fn sample_every_second(self: Arc<Self>, mut monitor: Monitor) {
        for second in 0.. {
            let end = self.start + Duration::from_secs(second as u64 + 1);
            let is_finished = tokio::time::timeout_at(end.into(), self.finished.notified()).await.is_ok();
            let nodes = monitor.sample().await;
            let mut phase = self.phase.lock();
            phase.get_second(second).nodes = nodes;
            self.progress.set_message(phase.get_second(second).format_requests());
            if let PhaseLength::Time(_) = self.length {
                self.progress.inc(1);
            }
            if is_finished {
                break;
            }
        }
    }

    /// Blocks until every node has been nearly idle for [`IDLE_SECOND_COUNT`] seconds, or for `timeout`.
    pub fn wait_until_nodes_idle(&self, timeout: Duration) {
        let is_idle = |second: &Second| {
            second.nodes.values().all(|metrics| metrics.get(CPU_METRIC).is_none_or(|&seconds| seconds < IDLE_CORES))
        };
        let is_settled = |timeline: &[Second]| {
            timeline.last_chunk::<IDLE_SECOND_COUNT>().is_some_and(|seconds| seconds.iter().all(is_idle))
        };
        while self.start.elapsed() < timeout && !is_settled(&self.phase.lock().timeline) {
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Counts a search, and returns its number among the samples if it is one. Each `class` gets about as many.
    pub fn select_sample(&self, class: Option<usize>) -> Option<u64> {
        let number = self.search_counts[class.unwrap_or(0)].fetch_add(1, Relaxed);
        let factor = class.map_or(1.0, |class| TENANT_CLASSES[class].search_share * TENANT_CLASSES.len() as f64);
        let interval = (self.sample_interval? as f64 * factor).ceil() as u64;
        number.is_multiple_of(interval).then_some(number / interval)
    }

    /// Returns the slot of a search of `class` that was due at `scheduled`. One that follows a write may be due
    /// after the phase, and counts in its last minute.
    pub fn get_class_slot(&self, class: usize, scheduled: Instant) -> ClassSlot {
        let due_time = match self.length {
            PhaseLength::Time(duration) => scheduled.min(self.start + duration - Duration::from_nanos(1)),
            PhaseLength::Documents(_) => scheduled,
        };
        ClassSlot { phase: self.phase_index, class, minute: self.get_second(due_time) / 60 }
    }

    fn get_second(&self, time: Instant) -> usize {
        time.saturating_duration_since(self.start).as_secs() as usize
    }

    /// Records a request that was due at `scheduled` and has just ended. It belongs to the second of `scheduled`.
    pub fn record_outcome(&self, kind: RequestKind, scheduled: Instant, outcome: Result<(), &Failure>) {
        let (latency, error_name) = (scheduled.elapsed(), outcome.err().map(Failure::get_name));
        let mut phase = self.phase.lock();
        if let (Some(name), Err(failure)) = (&error_name, outcome) {
            phase.error_examples.entry(name.clone()).or_insert_with(|| format!("{:.300}", failure.to_string()));
        }
        phase.get_second(self.get_second(scheduled)).requests.entry(kind).or_default().record(latency, error_name);
    }

    pub fn record_tenant_latency(&self, size_class: u64, scheduled: Instant) {
        let latency = scheduled.elapsed();
        self.phase.lock().searches_by_tenant_size.entry(size_class).or_default().record(latency);
    }

    pub fn record_profile(&self, profile: &raftsearch_model::SearchProfile, size_class: u64) {
        self.phase.lock().profiles.record_profile(profile, size_class);
    }

    /// Records how late the driver itself starts the request that was due at `scheduled`.
    pub fn record_send_delay(&self, scheduled: Instant) {
        let delay = scheduled.elapsed();
        self.phase.lock().send_delay.record(delay);
    }

    pub fn count_retry(&self, failure: &Failure) {
        *self.phase.lock().retries.entry(failure.get_name()).or_default() += 1;
    }

    pub fn count_documents(&self, count: u64) {
        self.phase.lock().get_second(self.get_second(Instant::now())).loaded_count += count;
        if let PhaseLength::Documents(_) = self.length {
            self.progress.inc(count);
        }
    }

    /// Records an event that began at `start` and has just ended.
    pub fn record_event(&self, name: &str, start: Instant) {
        let (start_seconds, end_seconds) = ((start - self.start).as_secs_f64(), self.start.elapsed().as_secs_f64());
        self.phase.lock().events.push(EventRecord { name: name.to_owned(), start_seconds, end_seconds });
    }
}

fn get_cpu_seconds() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}
