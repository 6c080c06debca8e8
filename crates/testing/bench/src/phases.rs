//! Runs the phases in order, then the checks.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use raftsearch_runtime::system::create_tokio_runtime;
use tokio::runtime::Handle;

use crate::arguments::{Phase, RunOptions, TrafficOptions};
use crate::driver::Driver;
use crate::event::Event;
use crate::impairment::ImpairedCluster;
use crate::recorder::{PhaseLength, PhasePlan, Recorder};
use crate::report::{Checks, PhaseReport, Report, Setup};
use crate::scenario::Scenario;
use crate::traffic::{RateSearch, Rates, UNRESOLVED_WRITE};

const MAX_DEFAULT_THREADS: usize = 8;
const INCOMPLETE_CHECK: &str = "incomplete_check";
/// The part of `--samples` that a warm-up or a trial of `max-rate` takes.
const TRIAL_SAMPLE_DIVISOR: u64 = 20;

pub(crate) fn run_phases(options: RunOptions, cluster: Option<&mut ImpairedCluster>) -> Result<Report> {
    let thread_count =
        options.traffic.threads.unwrap_or(thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS));
    let runtime = create_tokio_runtime(Some(thread_count))?;
    let _context = runtime.enter();
    let driver = Arc::new(Driver::new(options)?);
    let mut runner =
        Runner { driver: &driver, runtime: runtime.handle(), cluster, reports: Vec::new(), max_rate: None };

    runtime.block_on(prepare_collection(&driver))?;
    let settings = runtime.block_on(driver.get_collection())?.settings;
    let first_version = runtime.block_on(driver.fetch_cluster_version());
    driver.profile_sampler.start_sampling(driver.options.profile_interval, first_version);
    driver.generations.set_generation(0, Some(runtime.block_on(driver.fetch_shard_map(&settings))?));
    if let Some(start_at) = driver.options.traffic.start_at {
        thread::sleep(Duration::from_secs(start_at.into()).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?));
    }
    driver.save_history(false)?;
    driver.options.phases.iter().try_for_each(|&phase| runner.run_phase(phase))?;
    driver.save_history(!driver.checks.lock().violations.contains_key(UNRESOLVED_WRITE))?;

    // The measurements survive an interruption of the checks, in a report that counts as failed.
    let mut checks = Checks::default();
    checks.violations.entry(INCOMPLETE_CHECK.to_owned()).or_default().add("the checks have not ended".to_owned());
    let mut report = Report::new(Setup::new(&driver.options, &settings), runner.reports, runner.max_rate, checks);
    if let Some(path) = &driver.options.json {
        // Writing the final report shows the error, after the table has been printed.
        let _ = report.write_file(path);
    }

    if let Err(error) = driver.verify_run(&settings, first_version, thread_count) {
        driver.report_violation(INCOMPLETE_CHECK, format!("{error:#}"));
    }
    report.checks = std::mem::take(&mut driver.checks.lock());
    report.classes = std::mem::take(&mut driver.classes.lock());
    Ok(report)
}

/// Creates an empty collection to load, or makes sure that the existing one holds what the history says.
async fn prepare_collection(driver: &Driver) -> Result<()> {
    let options = &driver.options;
    let name = &options.collection.collection;
    let expected_count = if options.phases.contains(&Phase::Load) {
        ensure!(
            options.phases.iter().rposition(|&phase| phase == Phase::Load) == Some(0),
            "`load` must be the first phase"
        );
        if options.collection.recreate {
            driver.drop_collection().await?;
        }
        driver.create_collection().await?;
        0
    } else {
        driver.restore_history()?;
        driver.wait_until_replicated(false).await?;
        driver.compute_document_count()
    };
    let count = driver.get_collection().await?.document_count.unwrap_or(0);
    ensure!(
        count == expected_count || options.traffic.share.count > 1,
        "collection \"{name}\" has {count} documents, expected {expected_count}; either load it with --recreate, or omit \
         `load` from --phases and give the corpus options and the --history of the earlier runs"
    );
    Ok(())
}

struct Runner<'a> {
    driver: &'a Arc<Driver>,
    runtime: &'a Handle,
    cluster: Option<&'a mut ImpairedCluster>,
    reports: Vec<PhaseReport>,
    max_rate: Option<f64>,
}

impl Runner<'_> {
    fn run_phase(&mut self, phase: Phase) -> Result<()> {
        let (driver, runtime) = (self.driver, self.runtime);
        let TrafficOptions { ref rate, duration, step_duration, ref events, .. } = driver.options.traffic;
        let plan = |name, length| PhasePlan { name, length, offered_rate: None, sample_count: 0 };
        let report = match phase {
            Phase::Load => {
                let positions = driver.get_load_positions();
                let load = plan("load", PhaseLength::Documents(positions.end - positions.start));
                let report =
                    Recorder::record_phase(driver, load, |recorder| runtime.block_on(driver.load_corpus(recorder)));
                self.reports.push(report?);
                Recorder::record_phase(driver, plan("settle", PhaseLength::Documents(0)), |recorder| {
                    recorder.wait_until_nodes_idle(driver.options.collection.settle_timeout);
                    Ok(())
                })?
            }
            Phase::Writes => Recorder::record_phase(driver, plan("writes", PhaseLength::Time(duration)), |recorder| {
                runtime.block_on(driver.saturate_writes(duration, recorder))
            })?,
            Phase::Visibility => {
                Recorder::record_phase(driver, plan("visibility", PhaseLength::Time(step_duration)), |recorder| {
                    runtime.block_on(driver.measure_visibility(step_duration, recorder));
                    Ok(())
                })?
            }
            Phase::Mixed => {
                self.warm_up()?;
                let sample_count = driver.options.samples;
                return rate
                    .iter()
                    .try_for_each(|&rate| self.offer_rate("mixed", rate, duration, sample_count, events).map(drop));
            }
            Phase::MaxRate => return self.find_max_rate(),
        };
        self.reports.push(report);
        Ok(())
    }

    fn warm_up(&mut self) -> Result<()> {
        let options = &self.driver.options;
        if !options.traffic.warmup.is_zero() {
            let sample_count = options.samples / TRIAL_SAMPLE_DIVISOR;
            self.offer_rate("warmup", options.traffic.rate[0], options.traffic.warmup, sample_count, &[])?;
        }
        Ok(())
    }

    fn find_max_rate(&mut self) -> Result<()> {
        self.warm_up()?;
        let options = &self.driver.options;
        let TrafficOptions { duration, step_duration, p99_ms, .. } = options.traffic;
        let mut search = RateSearch::new(options.traffic.rate[0]);
        while let Some(rate) = search.get_trial_rate() {
            let report = self.offer_rate("trial", rate, step_duration, options.samples / TRIAL_SAMPLE_DIVISOR, &[])?;
            search.record_trial(rate, report.is_sustained(p99_ms));
        }
        for rate in search.list_confirmation_rates() {
            if self.offer_rate("max-rate", rate, duration, options.samples, &[])?.is_sustained(p99_ms) {
                self.max_rate = Some(rate);
                break;
            }
        }
        Ok(())
    }

    fn offer_rate(
        &mut self,
        name: &'static str,
        rate: f64,
        duration: Duration,
        sample_count: u64,
        events: &[Event],
    ) -> Result<&PhaseReport> {
        let (driver, runtime, cluster) = (self.driver, self.runtime, self.cluster.as_deref_mut());
        let plan = PhasePlan { name, length: PhaseLength::Time(duration), offered_rate: Some(rate), sample_count };
        let report = Recorder::record_phase(driver, plan, |recorder| {
            let rates = Rates::new(rate);
            let mut scenario = Scenario { driver, runtime, recorder, rates: &rates, cluster };
            thread::scope(|scope| {
                let scenario = scope.spawn(move || scenario.run_events(events));
                driver.offer_traffic(&rates, duration, recorder);
                scenario.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })?;
        Ok(self.reports.push_mut(report))
    }
}
