//! Sends seeded requests at the documented limits to real nodes, and checks their memory and work.
//!
//! A round creates a collection, sends steps of concurrent requests, and restarts a node. It does so again with the
//! features of cluster version 2 and a reindex, and drops the collection. It fails
//! if a node exits, stalls, exceeds its memory, or uses more CPU time than its input accounts for.
#![cfg(target_os = "linux")]

mod features;
mod nodes;
mod requests;
mod values;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use reqwest::Method;

use nodes::{CpuTime, Nodes};
use requests::{Generator, Request, SEARCH_TIMEOUT_MS};

/// The CPU seconds that a node may use for each byte of input: to answer and apply a step, and for a round's builds.
const MAX_FOREGROUND_SECONDS_PER_BYTE: f64 = 2e-6;
const MAX_BACKGROUND_SECONDS_PER_BYTE: f64 = 2e-6;
/// The CPU seconds that any step may use, and the part of a core that a node may use while it waits.
const FIXED_SECONDS: f64 = 1.0;
const IDLE_LOAD: f64 = 0.1;
/// A node may refuse a larger body during its upload, which closes the connection.
const MAX_UNRESERVED_BODY_BYTES: usize = 64 << 10;

/// The settings of a run.
#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The `raftsearch` binary.
    #[arg(long)]
    pub binary: PathBuf,
    /// The seed of the first round. Each further round has the next one.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The least number of rounds.
    #[arg(long, default_value_t = 1)]
    pub rounds: u64,
    /// Further rounds begin for this many seconds.
    #[arg(long, default_value_t = 0)]
    pub seconds: u64,
    /// The steps of a round.
    #[arg(long, default_value_t = 40)]
    pub steps: usize,
    /// The further steps of a round, which use the features of cluster version 2. With 0, there is no reindex either.
    #[arg(long, default_value_t = 20)]
    pub feature_steps: usize,
    /// The number of nodes.
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// Each node's `--memory-limit` and `RLIMIT_DATA`.
    #[arg(long, default_value_t = 2048)]
    pub memory_mib: u64,
    /// The size of the largest request.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u8).range(1..=32))]
    pub body_mib: u8,
}

/// What a run has seen.
#[derive(Debug, Default)]
pub struct Report {
    /// The number of responses by kind of request and status. Status 0 is a connection that was closed during the upload.
    pub response_counts: BTreeMap<&'static str, BTreeMap<u16, u64>>,
    /// The greatest resident size of a node.
    pub peak_mib: u64,
    /// The greatest ratio of CPU time to its bound.
    pub peak_work_ratio: f64,
}

/// Runs the rounds, and prints a line for each step.
pub fn run(options: &Options) -> Result<Report> {
    let mut run = Run { options, nodes: Nodes::start(options)?, report: Report::default(), stored_bytes: 0 };
    let start = Instant::now();
    for round in (0..).take_while(|&round| round < options.rounds || start.elapsed().as_secs() < options.seconds) {
        let seed = options.seed + round;
        run.run_round(seed).with_context(|| format!("the round with seed {seed} failed"))?;
    }
    Ok(run.report)
}

struct Run<'a> {
    options: &'a Options,
    nodes: Nodes,
    report: Report,
    /// The input of the round's writes.
    stored_bytes: usize,
}

impl Run<'_> {
    fn run_round(&mut self, seed: u64) -> Result<()> {
        let mut generator = Generator::new(seed, usize::from(self.options.body_mib) << 20);
        let (creation, start_times) = (generator.create_collection(), self.nodes.read_cpu_times()?);
        println!("seed {seed}: {}", creation.body);
        self.stored_bytes = 0;
        if self.run_step(&[creation], None)? == [413] {
            return Ok(());
        }
        for _ in 0..self.options.steps {
            self.run_step(&generator.sample_step(), Some(&generator.path))?;
        }
        self.check_builds_and_restart(seed, &start_times, &generator.path)?;
        if self.options.feature_steps > 0 {
            let start_times = self.nodes.read_cpu_times()?;
            for request in generator.create_grouped_appends() {
                self.run_step(&[request], Some(&generator.path))?;
            }
            for step in 0..self.options.feature_steps {
                if step == self.options.feature_steps / 2 {
                    self.run_step(&[generator.sample_reindex()], Some(&generator.path))?;
                }
                self.run_step(&generator.sample_feature_step(), Some(&generator.path))?;
            }
            self.check_builds_and_restart(seed + 1, &start_times, &generator.path)?;
        }
        self.nodes.wait_until(Method::DELETE, &generator.path, |json| json["error"]["code"] == "collection_not_found")
    }

    fn check_builds_and_restart(&mut self, seed: u64, start_times: &[CpuTime], collection: &str) -> Result<()> {
        let bound = FIXED_SECONDS + self.stored_bytes as f64 * MAX_BACKGROUND_SECONDS_PER_BYTE;
        self.check_usage("builds", start_times, |time| time.background, bound)?;
        self.nodes.restart_node(1 + seed % self.options.nodes as u64)?;
        self.nodes.wait_until_applied(collection)
    }

    /// Sends `requests` to node 1 at once, waits until they are applied in `collection`, and returns their statuses.
    fn run_step(&mut self, requests: &[Request], collection: Option<&str>) -> Result<Vec<u16>> {
        let (start, start_times) = (Instant::now(), self.nodes.read_cpu_times()?);
        let (http, url) = (&self.nodes.http, &self.nodes.cluster.get_url(1));
        let send = |request: &Request| -> Result<(u16, u64, usize)> {
            match http
                .request(request.method.clone(), format!("{url}{}", request.path))
                .body(request.body.clone())
                .send()
            {
                Ok(response) if response.status() == 200 && !request.implied_bytes_by_line.is_empty() => {
                    let body = response.bytes()?;
                    let json: serde_json::Value = serde_json::from_slice(&body)?;
                    let items = json["items"].as_array().context("a bulk response has no items")?;
                    Ok((200, body.len() as u64, request.count_input_bytes(items)))
                }
                Ok(mut response) => {
                    let response_bytes = response.copy_to(&mut std::io::sink())?;
                    Ok((response.status().as_u16(), response_bytes, request.count_input_bytes(&[])))
                }
                Err(error) if error.is_timeout() || error.is_connect() => Err(error.into()),
                Err(error) if request.body.len() <= MAX_UNRESERVED_BODY_BYTES => Err(error.into()),
                Err(_) => Ok((0, 0, request.count_input_bytes(&[]))),
            }
        };
        let responses: Result<Vec<_>> = std::thread::scope(|scope| {
            let threads: Vec<_> = requests.iter().map(|request| scope.spawn(|| send(request))).collect();
            threads.into_iter().map(|thread| thread.join().expect("sending does not panic")).collect()
        });
        let sizes: Vec<_> =
            requests.iter().take(8).map(|request| format!("{} {}", request.kind, request.body.len())).collect();
        let subject = sizes.join(", ");
        self.nodes.cluster.check_processes().context(subject.clone())?;
        if let (Some(path), [Request { kind: "reindex", .. }]) = (collection, requests) {
            let has_ended = |json: &serde_json::Value| json["shards"].is_number() && json["reindex"].is_null();
            self.nodes.wait_until(Method::GET, path, has_ended).context(subject.clone())?;
        }
        collection.map_or(Ok(()), |path| self.nodes.wait_until_applied(path)).context(subject.clone())?;
        let mut bound = FIXED_SECONDS + start.elapsed().as_secs_f64() * IDLE_LOAD;
        let mut statuses = Vec::new();
        for (request, (status, response_bytes, mut byte_count)) in
            requests.iter().zip(responses.context(subject.clone())?)
        {
            *self.report.response_counts.entry(request.kind).or_default().entry(status).or_default() += 1;
            // A limit, an absent document or a deadline explains these errors.
            let is_explained = matches!(status, 0 | 200..=202 | 400 | 404 | 413 | 429 | 503 | 504);
            ensure!(is_explained, "{subject}: {} {} returned status {status}", request.method, request.path);
            statuses.push(status);
            match request.kind {
                "search" | "filter" | "highlight" | "facets" | "boosts" | "groups" | "histograms" | "ranges" => {
                    bound += 2.0 * SEARCH_TIMEOUT_MS as f64 / 1000.0;
                    byte_count += response_bytes as usize / 16;
                }
                "export" | "scroll" | "digest" | "mget" | "changes" => {
                    byte_count += self.stored_bytes / 16 + response_bytes as usize / 16
                }
                "reindex" => byte_count += self.stored_bytes,
                _ if status == 200 => self.stored_bytes += byte_count,
                _ => {}
            }
            bound += byte_count as f64 * MAX_FOREGROUND_SECONDS_PER_BYTE;
        }
        let subject = format!("{subject}: {:?} after {:.1?}", &statuses[..sizes.len()], start.elapsed());
        self.check_usage(&subject, &start_times, |time| time.foreground, bound)?;
        Ok(statuses)
    }

    /// Fails if a node has exceeded its memory, or the time that `select_time` returns has grown by more than `bound`.
    fn check_usage(
        &mut self,
        subject: &str,
        start_times: &[CpuTime],
        select_time: fn(&CpuTime) -> f64,
        bound: f64,
    ) -> Result<()> {
        let (times, peak_mib) = (self.nodes.read_cpu_times()?, self.nodes.read_peak_mib()?);
        let seconds =
            times.iter().zip(start_times).map(|(end, start)| select_time(end) - select_time(start)).fold(0.0, f64::max);
        let summary = format!("{subject}; {seconds:.2} of {bound:.2} CPU seconds; peak of {peak_mib} MiB");
        println!("  {summary}");
        self.report.peak_mib = self.report.peak_mib.max(peak_mib);
        self.report.peak_work_ratio = self.report.peak_work_ratio.max(seconds / bound);
        ensure!(seconds <= bound && peak_mib <= self.options.memory_mib, "a node exceeded a bound: {summary}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const TIMEOUT_SECONDS: f64 = requests::WRITE_TIMEOUT_MS as f64 / 1000.0;

    /// Returns the CPU bound of a request whose lines after `applied_count` end with `code` at its timeout.
    fn compute_bound(request: &Request, applied_count: usize, code: &str) -> f64 {
        let mut items = vec![json!({"version": 1}); applied_count];
        items.resize(request.implied_bytes_by_line.len(), json!({"error": {"code": code}}));
        let input_seconds = request.count_input_bytes(&items) as f64 * MAX_FOREGROUND_SECONDS_PER_BYTE;
        FIXED_SECONDS + TIMEOUT_SECONDS * IDLE_LOAD + input_seconds
    }

    #[test]
    fn appends_that_use_a_core_until_their_timeout_exceed_the_bound() {
        let [_, mut request] = Generator::new(1, 32 << 20).create_grouped_appends();
        let line_count = request.implied_bytes_by_line.len();
        assert!(compute_bound(&request, line_count, "") < TIMEOUT_SECONDS / 2.0);

        request.body = request.body.replace(r#""a""#, &format!(r#""{:1000}""#, "a"));
        assert!(compute_bound(&request, 100, "overloaded") < TIMEOUT_SECONDS / 2.0);
        assert!(compute_bound(&request, line_count, "") > TIMEOUT_SECONDS);
        assert!(compute_bound(&request, 100, "outcome_unknown") > TIMEOUT_SECONDS);
    }
}
