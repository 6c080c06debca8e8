//! The command line. Figures of different releases are compared, so options keep their meanings and defaults.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use clap::{Args, Subcommand, ValueEnum, value_parser};
use raftsearch_model::{VectorEncoding, VectorType};
use raftsearch_workload::{CorpusKind, CorpusSpec};

use crate::event::Event;

const MAX_QUANTITY: f64 = 1e7;

/// Load a synthetic corpus, drive it over HTTP, check the answers and report latency and throughput.
#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    pub(crate) command: Option<Command>,
    #[command(flatten)]
    pub(crate) run: RunOptions,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Combine the JSON reports of instances that ran at the same time with different --share values.
    Merge {
        /// The reports.
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        /// Also write the combined report to this file.
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
    },
    /// Write a workload as JSON Lines files, to run it against another system.
    Export(ExportOptions),
}

#[derive(Debug, Args)]
pub(crate) struct ExportOptions {
    /// The directory for documents.jsonl, searches.jsonl and writes.jsonl.
    pub output_directory: PathBuf,
    /// The number of searches.
    #[arg(long, default_value_t = 100_000)]
    pub searches: u64,
    /// The number of writes.
    #[arg(long, default_value_t = 100_000)]
    pub writes: u64,
    #[command(flatten)]
    pub corpus: CorpusOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Phase {
    /// Create the collection and bulk-load the corpus.
    Load,
    /// Offer searches and writes at each --rate for --duration.
    Mixed,
    /// Find the highest rate with no failed request and a search p99 within --p99-ms, and hold it for --duration.
    MaxRate,
    /// Send only single-document writes, --write-concurrency at a time, for --duration.
    Writes,
    /// Measure the time from sending a write until a search through another node finds it, for --step-duration.
    Visibility,
}

#[derive(Debug, Args)]
pub(crate) struct RunOptions {
    /// What to run, in order. The checks follow the last phase.
    #[arg(long, value_delimiter = ',', default_value = "load,mixed")]
    pub phases: Vec<Phase>,
    /// Also write the report, with timelines and histograms, to this file.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// The searches per phase that are compared with brute force.
    #[arg(long, default_value_t = 200)]
    pub samples: u64,
    /// Do not compare the replicas' digests, which reads all of their data.
    #[arg(long)]
    pub skip_digests: bool,
    /// Send one of this many searches with `profile`, to report their stages. 0 sends none, as does a cluster below
    /// version 6.
    #[arg(long, default_value_t = 50, value_name = "N")]
    pub profile_interval: u64,
    /// The file in which a run records its writes for later runs on the same collection [default: in the data
    /// directory of a local cluster, otherwise in the temporary directory].
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Record these metrics of every node in the timeline, besides CPU time, memory and elections.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    pub metrics: Vec<String>,
    #[command(flatten)]
    pub corpus: CorpusOptions,
    #[command(flatten)]
    pub collection: CollectionOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub traffic: TrafficOptions,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Corpus")]
pub(crate) struct CorpusOptions {
    /// helpdesk, single-tenant, uniform or growth. The last changes the defaults to 768 dimensions, f16, base64 and
    /// `tenant` routing.
    #[arg(long, default_value = "helpdesk")]
    pub workload: CorpusKind,
    /// The number of documents that are loaded.
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(1..=1 << 40))]
    pub documents: u64,
    /// The number of tenants [default: 9000; 1 for single-tenant; one per 1,000 documents for growth].
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub tenants: Option<u32>,
    /// The length of every vector.
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(1..=4096))]
    #[arg(default_value_if("workload", "growth", "768"))]
    pub dimensions: u32,
    /// The type in which vectors are stored: f32, f16 or int8.
    // At 768 dimensions, `f16` saves 30% and `int8` 45% of the segment bytes. They are off because `f16` rounds
    // irreversibly and `int8` takes only integers. Turn one on if memory or disk space is the limit, and the embeddings
    // fit the type. See journal/design/vector-types.md.
    #[arg(long, default_value = "f32", default_value_if("workload", "growth", "f16"))]
    pub vector_type: VectorType,
    /// The form in which vectors are sent: array, base64 or typed_base64.
    // At 768 dimensions, base64 cut the CPU time of loading a document from 143 to 111 µs. It is off because it needs
    // cluster version 4. Turn it on to measure what the clients send to such a cluster. See
    // journal/design/vector-types.md.
    #[arg(long, default_value = "array", default_value_if("workload", "growth", "base64"))]
    pub vector_encoding: VectorEncoding,
    /// The seed of all documents, searches and writes.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl CorpusOptions {
    pub fn to_spec(&self) -> CorpusSpec {
        let standard = CorpusSpec::new(self.workload, self.documents);
        let tenant_count = self.tenants.unwrap_or(standard.tenant_count);
        CorpusSpec {
            tenant_count,
            dimensions: self.dimensions as usize,
            vector_type: self.vector_type,
            seed: self.seed,
            ..standard
        }
    }
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Collection")]
pub(crate) struct CollectionOptions {
    /// The collection's name.
    #[arg(long, default_value = "bench")]
    pub collection: String,
    /// The shard count of a new collection.
    #[arg(long, default_value_t = 12)]
    pub shards: u32,
    /// The routing of a new collection, `hash` or `tenant`. Tenant ranges are cut from the sizes of the corpus's tenants.
    // `tenant` cut the CPU time of a search on 30 nodes from 6.4 to 3.7 ms. It is off because shards do not split as
    // tenants grow, and a busy tenant loads few nodes. Turn it on for many small tenants on more nodes than replicas.
    // See journal/design/tenant-ranges.md.
    #[arg(long, default_value_t, default_value_if("workload", "growth", "tenant"))]
    pub routing: raftsearch_model::Routing,
    /// Load the documents in the order of their tenants, as a sorted file has them.
    #[arg(long)]
    pub load_by_tenant: bool,
    /// The replicas per shard of a new collection [default: the server's].
    #[arg(long)]
    pub replicas: Option<u32>,
    /// Drop the collection before loading.
    #[arg(long)]
    pub recreate: bool,
    /// The documents per bulk request. Long vectors lower it to keep a request under the body limit.
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u64).range(1..))]
    pub batch_size: u64,
    /// The bulk requests in flight.
    #[arg(long, default_value_t = 12, value_parser = create_count_parser())]
    pub load_concurrency: usize,
    /// How long to wait after loading until the nodes have finished their background work. It is reported as `settle`.
    #[arg(long, default_value = "60", value_name = "SECONDS", value_parser = parse_seconds)]
    pub settle_timeout: Duration,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Cluster")]
pub(crate) struct ClusterOptions {
    /// The nodes of a running cluster, as http://HOST:PORT or HOST:PORT. Without this, a local cluster is started.
    #[arg(long, value_delimiter = ',', value_name = "URL")]
    #[arg(conflicts_with_all = ["nodes", "cpus", "zones", "data_dir", "first_port", "node_binary", "node_argument"])]
    pub urls: Vec<String>,
    /// The API key of a running cluster.
    #[arg(long, env = "RAFTSEARCH_API_KEY", hide_env_values = true)]
    pub api_key: Option<String>,
    /// The certificate of the authority that signed the certificates of https:// nodes.
    #[arg(long, env = "RAFTSEARCH_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// The node count of the local cluster.
    #[arg(long, default_value_t = 3, value_parser = create_count_parser())]
    pub nodes: usize,
    /// Confine all local nodes to these CPUs, such as 0-7. Confine the driver to others with taskset.
    #[arg(long, value_name = "LIST")]
    pub cpus: Option<String>,
    /// Give each local node this many of --cpus to itself, so that no node takes CPU time from another.
    #[arg(long, value_name = "COUNT", requires = "cpus", value_parser = create_count_parser())]
    pub cpus_per_node: Option<usize>,
    /// The zones that the local nodes get in turn.
    #[arg(long, value_delimiter = ',')]
    pub zones: Vec<String>,
    /// Keep the local cluster's data and logs here. With --first-port, a later run can use it without loading.
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: Option<PathBuf>,
    /// The HTTP port of local node 1; its peer port is 500 higher [default: free ports].
    #[arg(long, value_name = "PORT")]
    pub first_port: Option<u16>,
    /// The binary of the local nodes, to measure another version [default: this one].
    #[arg(long, value_name = "FILE")]
    pub node_binary: Option<PathBuf>,
    /// One further argument of every local node; repeatable.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub node_argument: Vec<String>,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Traffic")]
pub(crate) struct TrafficOptions {
    /// Searches per second of all instances together. `mixed` runs each rate; `max-rate` starts from the first.
    #[arg(long, value_delimiter = ',', default_value = "2000", value_parser = parse_positive)]
    pub rate: Vec<f64>,
    /// Writes per search, at most 2. The default is 6 writes per 25 searches.
    #[arg(long, default_value = "0.24", value_parser = parse_quantity)]
    pub write_ratio: f64,
    /// The length of a measured phase.
    #[arg(long, default_value = "20", value_name = "SECONDS", value_parser = parse_positive_seconds)]
    pub duration: Duration,
    /// The length of each trial of `max-rate`.
    #[arg(long, default_value = "5", value_name = "SECONDS", value_parser = parse_positive_seconds)]
    pub step_duration: Duration,
    /// How long the first rate runs before `mixed` and `max-rate` measure. It is reported apart.
    #[arg(long, default_value = "3", value_name = "SECONDS", value_parser = parse_seconds)]
    pub warmup: Duration,
    /// The highest search p99 that `max-rate` accepts.
    #[arg(long, default_value = "25", value_parser = parse_positive)]
    pub p99_ms: f64,
    /// SECOND:ACTION[:VALUE], run in order during `mixed`. With a node id: kill, stop, start, restart, upgrade (to this
    /// binary), roll-back (to --node-binary), replace (with an empty disk), pause, resume, drain, isolate (from its
    /// peers), starve (of CPU time), slow-disk (needs strace), heal (ends those three). With a number: join (nodes),
    /// rate (searches/s), flood (searches/s of the largest tenant), writes (extra writes/s), reindex (shard count),
    /// import (documents of a new tenant). Alone: wait (until every replica is ready).
    #[arg(long, value_delimiter = ',', value_name = "EVENT")]
    pub events: Vec<Event>,
    /// The documents per second of an `import` event [default: as many as the cluster takes].
    #[arg(long, value_parser = parse_positive)]
    pub import_rate: Option<f64>,
    /// Send traffic only to tenants with MIN to MAX documents, to measure their CPU time per search.
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_size_range)]
    pub tenant_sizes: Option<(u64, u64)>,
    /// This is instance INDEX, from 0, of COUNT. It loads its part of the corpus and drives its part of the tenants.
    #[arg(long, default_value = "0/1", value_name = "INDEX/COUNT", value_parser = parse_share)]
    pub share: Share,
    /// Start the first phase at this Unix time, so that the timelines of several instances line up.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u32>,
    /// The writes in flight in the `writes` phase.
    #[arg(long, default_value_t = 512, value_parser = create_count_parser())]
    pub write_concurrency: usize,
    /// The most requests in flight to one node. Time spent waiting for a connection counts as latency.
    #[arg(long, default_value_t = 1024, value_parser = create_count_parser())]
    pub connections: usize,
    /// The driver's threads [default: one per CPU, at most 8].
    #[arg(long, value_parser = create_count_parser())]
    pub threads: Option<usize>,
}

/// One instance's part of a corpus.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub index: u64,
    pub count: u64,
}

impl RunOptions {
    /// Refuses combinations that have no meaning.
    pub fn check(&self) -> Result<()> {
        let TrafficOptions { rate, write_ratio, duration, events, share, .. } = &self.traffic;
        ensure!(
            *write_ratio <= 2.0,
            "--write-ratio is {write_ratio}, but a search follows every other write, so the limit is 2"
        );
        ensure!(
            events.is_empty() || (rate.len() == 1 && self.phases.contains(&Phase::Mixed)),
            "--events needs the phase `mixed` and one --rate"
        );
        for event in events {
            ensure!(event.time < *duration, "event {event} is past the --duration of {duration:?}");
            ensure!(
                self.cluster.urls.is_empty() || !event.action.needs_local_cluster(),
                "event {event} controls a process, so it cannot be used with --urls"
            );
        }
        if share.count > 1 {
            ensure!(!self.cluster.urls.is_empty(), "--share needs the --urls of the cluster that the instances share");
            ensure!(!self.collection.recreate, "--recreate would drop the documents of the other instances of --share");
            ensure!(
                !self.phases.contains(&Phase::MaxRate),
                "with --share, give a list to --rate instead of `max-rate`"
            );
            ensure!(
                self.phases.len() == 1 || !self.phases.contains(&Phase::Load),
                "with --share, run `--phases load` alone, and the other phases when every instance has finished it"
            );
        }
        Ok(())
    }
}

fn create_count_parser() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=100_000)
}

pub(crate) fn parse_quantity(text: &str) -> Result<f64, String> {
    let value = text.parse().ok().filter(|value| (0.0..=MAX_QUANTITY).contains(value));
    value.ok_or_else(|| format!("\"{text}\" is not a number from 0 to {MAX_QUANTITY}"))
}

fn parse_positive(text: &str) -> Result<f64, String> {
    Some(parse_quantity(text)?).filter(|&value| value >= 0.001).ok_or_else(|| format!("\"{text}\" is below 0.001"))
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration, String> {
    parse_quantity(text.strip_suffix('s').unwrap_or(text)).map(Duration::from_secs_f64)
}

fn parse_positive_seconds(text: &str) -> Result<Duration, String> {
    parse_positive(text.strip_suffix('s').unwrap_or(text)).map(Duration::from_secs_f64)
}

fn parse_pair(text: &str, separator: char) -> Option<(u64, u64)> {
    let (first, second) = text.split_once(separator)?;
    Some((first.parse().ok()?, second.parse().ok()?))
}

fn parse_size_range(text: &str) -> Result<(u64, u64), String> {
    parse_pair(text, '-')
        .filter(|(min, max)| min <= max)
        .ok_or_else(|| format!("\"{text}\" is not a range like 100-999"))
}

fn parse_share(text: &str) -> Result<Share, String> {
    let pair = parse_pair(text, '/').filter(|&(index, count)| index < count && count <= 10_000);
    let share = pair.map(|(index, count)| Share { index, count });
    share.ok_or_else(|| format!("\"{text}\" is not INDEX/COUNT with INDEX < COUNT <= 10000"))
}
