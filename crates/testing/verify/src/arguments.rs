//! The command line.

use std::path::PathBuf;

use clap::value_parser;

use crate::nemesis::Fault;

/// The arguments of `raftsearch verify`.
#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// The nodes of a running cluster, as http://HOST:PORT, separated by commas. No node is started and no fault injected.
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["nodes", "faults", "fault_kinds", "node_binary", "upgrade_from", "first_port"])]
    pub(crate) urls: Vec<String>,
    /// With --urls, how long the clients run.
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "urls")]
    pub(crate) duration: u64,
    /// The seed of the first round. It fixes the faults and the requests, but not their timing.
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// The number of rounds. Each has the next seed, a new collection and, without --urls, a new cluster.
    #[arg(long, default_value_t = 1)]
    pub(crate) rounds: usize,
    /// The least number of faults in each round.
    #[arg(long, default_value_t = 40)]
    pub(crate) faults: u64,
    /// The faults to choose from, separated by commas [default: all].
    #[arg(long, value_delimiter = ',')]
    pub(crate) fault_kinds: Vec<Fault>,
    /// The number of founding nodes [default: 3 for an odd seed, 5 for an even one].
    #[arg(long, value_parser = value_parser!(u64).range(3..=9))]
    pub(crate) nodes: Option<u64>,
    /// The shard count of the checked collection [default: chosen by the seed].
    #[arg(long)]
    pub(crate) shards: Option<u32>,
    /// The routing of the checked collections, `hash` or `tenant`. With `tenant`, --reindex converts between the two, and
    /// --upgrade-from begins with `hash`.
    #[arg(long, default_value_t)]
    pub(crate) routing: raftsearch_model::Routing,
    /// The replica count of the checked collection [default: 3 or 5, chosen by the seed].
    #[arg(long, value_parser = value_parser!(u32).range(2..=3), conflicts_with = "upgrade_from")]
    pub(crate) replicas: Option<u32>,
    /// The number of concurrent clients.
    #[arg(long, default_value_t = 20)]
    pub(crate) clients: usize,
    /// Gives every write an idempotency key and retries it until its outcome is known, so that no event is undecided.
    /// Writes without a key are then not tested.
    #[arg(long)]
    pub(crate) resolve_writes: bool,
    /// Reindexes the checked collection again and again during the faults; with --upgrade-from, once the version has risen.
    #[arg(long)]
    pub(crate) reindex: bool,
    /// Gives the checked documents chunks, and patches them.
    #[arg(long)]
    pub(crate) chunks: bool,
    /// The first vector type of the checked collection: `f32`, `f16` or `int8`.
    #[arg(long, default_value_t)]
    pub(crate) vector_type: raftsearch_model::VectorType,
    /// Splits shards of the checked collection during the faults; with --upgrade-from, once the version has risen.
    /// With --reindex, one split precedes each reindex.
    #[arg(long)]
    pub(crate) split: bool,
    /// The rate of unchecked writes to a second collection, which cause checkpoints and log truncation.
    #[arg(long, value_name = "KIB/S", default_value_t = 4096)]
    pub(crate) filler_rate: u32,
    /// How long a cluster without faults may take to become healthy.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub(crate) recovery_timeout: u64,
    /// Receives verdict.json, and one directory per round [default: a new temporary directory].
    #[arg(long, value_name = "DIR")]
    pub(crate) output_dir: Option<PathBuf>,
    /// The binary that the nodes run [default: this one].
    #[arg(long, value_name = "PATH")]
    pub(crate) node_binary: Option<PathBuf>,
    /// The binary of the previous release. The nodes start with it, and are upgraded, rolled back and upgraded again
    /// between the faults.
    #[arg(long, value_name = "PATH")]
    pub(crate) upgrade_from: Option<PathBuf>,
    /// The first of 200 loopback ports for the nodes [default: any free ones].
    #[arg(long, value_name = "PORT")]
    pub(crate) first_port: Option<u16>,
}
