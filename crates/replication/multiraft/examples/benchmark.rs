//! Measures the Raft layer alone: three nodes in one process, with real sockets and a real disk, and a state machine
//! that does nothing. CPU figures come from `/proc`, so they need Linux.
//!
//! `cargo run --release -p raftsearch-multiraft --example benchmark -- --groups 512`

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use futures::future::{join_all, try_join_all};
use raftsearch_multiraft::{
    Checkpoint, GroupId, IdentityConfig, MultiRaft, MultiRaftConfig, Reader, ReplicaHandle, StateMachine,
    StateMachineFactory, Tuning,
};
use raftsearch_runtime::BoxFuture;
use raftsearch_runtime::system::create_runtime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODE_COUNT: u64 = 3;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 12)]
    groups: u64,
    /// Give each group three nodes of its own, and so its own WALs, connections and heartbeats.
    #[arg(long)]
    separate: bool,
    /// The numbers of proposals in flight to measure.
    #[arg(long, value_delimiter = ',', default_value = "1,64,512")]
    concurrency: Vec<u64>,
    #[arg(long, default_value_t = 700)]
    entry_bytes: usize,
    /// The duration of each measurement.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
}

struct EmptyMachine;

impl StateMachine for EmptyMachine {
    fn apply(&mut self, _index: u64, _data: &Bytes) -> anyhow::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn publish(&mut self, _applied_index: u64) {}

    fn begin_checkpoint(&mut self) -> BoxFuture<'static, anyhow::Result<Checkpoint>> {
        Box::pin(async { Ok(Checkpoint::default()) })
    }

    fn get_reader(&self) -> Reader {
        Arc::new(())
    }
}

impl StateMachineFactory for EmptyMachine {
    fn open(&self, _: GroupId, _: &Bytes, _: &Path, _: Option<&Checkpoint>) -> anyhow::Result<Box<dyn StateMachine>> {
        Ok(Box::new(EmptyMachine))
    }
}

/// Returns the CPU time of all threads of this process.
fn read_cpu_seconds() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let read_nanoseconds = |directory: &Path| {
        std::fs::read_to_string(directory.join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
    };
    threads.filter_map(|thread| read_nanoseconds(&thread.path())).sum::<f64>() / 1e9
}

async fn start_nodes(directory: &Path) -> anyhow::Result<Vec<MultiRaft>> {
    let listeners = (0..NODE_COUNT).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let addresses = listeners.into_iter().map(|listener| Ok(listener.local_addr()?.to_string()));
    let addresses = addresses.collect::<anyhow::Result<Vec<_>>>()?;
    try_join_all((1..).zip(&addresses).map(|(node_id, address)| {
        let identity = IdentityConfig {
            node_id,
            data_directory: directory.join(node_id.to_string()),
            listen_address: address.clone(),
            initial_cluster: (1..).zip(addresses.clone()).collect(),
            ..IdentityConfig::default()
        };
        let config = MultiRaftConfig { identity, tuning: Tuning::default() };
        MultiRaft::start(create_runtime(), config, Arc::new(EmptyMachine))
    }))
    .await
}

async fn create_groups(nodes: &[MultiRaft], group_count: u64) {
    let members: Vec<_> = nodes.iter().map(|node| (node.get_node_id(), node.get_identity().get_disk_id())).collect();
    for node in nodes {
        let mut subscription = node.subscribe();
        for group in 0..group_count {
            node.create_group(GroupId(group), Bytes::new(), &members, Some(group % NODE_COUNT + 1));
        }
        subscription.wait_for_changes().await;
    }
    for node in nodes {
        let mut subscription = node.subscribe();
        while !(0..group_count).all(|group| node.get_replica(GroupId(group)).is_some_and(|replica| replica.is_ready()))
        {
            subscription.wait_for_changes().await;
        }
    }
}

/// Returns the latency of each committed proposal, and the number of failed ones.
async fn run_proposer(leaders: Arc<[Arc<ReplicaHandle>]>, entry: Bytes, end: Instant) -> (Vec<Duration>, usize) {
    let (mut latencies, mut failure_count) = (Vec::new(), 0);
    while Instant::now() < end {
        let replica = &leaders[rand::random_range(0..leaders.len())];
        let start = Instant::now();
        match replica.propose(entry.clone()).await {
            Ok(_) => latencies.push(start.elapsed()),
            Err(_) => failure_count += 1,
        }
    }
    (latencies, failure_count)
}

async fn measure_proposals(nodes: &[MultiRaft], options: &Options, concurrency: u64) -> anyhow::Result<()> {
    let replicas =
        nodes.iter().flat_map(|node| node.list_groups().into_iter().filter_map(|group| node.get_replica(group)));
    let leaders: Arc<[_]> = replicas.filter(|replica| replica.is_leader()).collect();
    let (end, cpu_start) = (Instant::now() + Duration::from_secs(options.seconds), read_cpu_seconds());
    let spawn_proposer = |_| tokio::spawn(run_proposer(leaders.clone(), vec![1; options.entry_bytes].into(), end));
    let results = try_join_all((0..concurrency).map(spawn_proposer)).await?;
    let cpu_seconds = read_cpu_seconds() - cpu_start;
    let failure_count: usize = results.iter().map(|(_, count)| count).sum();
    let mut latencies: Vec<Duration> = results.into_iter().flat_map(|(latencies, _)| latencies).collect();
    anyhow::ensure!(!latencies.is_empty(), "all {failure_count} proposals failed");
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "{concurrency:4} in flight: {:7} proposals/s, {:5.1} us CPU each, p50 {:.2?}, p99 {:.2?}, {failure_count} failed",
        count as u64 / options.seconds,
        cpu_seconds * 1e6 / count as f64,
        latencies[count / 2],
        latencies[count * 99 / 100],
    );
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let directory = tempfile::tempdir()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let cluster_count = if options.separate { options.groups } else { 1 };
        let mut nodes = Vec::new();
        for cluster in 0..cluster_count {
            nodes.extend(start_nodes(&directory.path().join(cluster.to_string())).await?);
        }
        let start = Instant::now();
        join_all(nodes.chunks(NODE_COUNT as usize).map(|nodes| create_groups(nodes, options.groups / cluster_count)))
            .await;
        println!("{} groups are ready after {:.0?}", options.groups, start.elapsed());
        tokio::time::sleep(Duration::from_secs(1)).await;
        let cpu_start = read_cpu_seconds();
        tokio::time::sleep(Duration::from_secs(options.seconds)).await;
        let idle_share = (read_cpu_seconds() - cpu_start) / (options.seconds * NODE_COUNT) as f64;
        println!("idle: {:.2}% of a core per node", idle_share * 100.0);
        for &concurrency in &options.concurrency {
            measure_proposals(&nodes, &options, concurrency).await?;
        }
        join_all(nodes.iter().map(MultiRaft::shutdown)).await;
        Ok(())
    })
}
