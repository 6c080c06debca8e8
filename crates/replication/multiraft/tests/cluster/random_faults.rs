//! Random faults under load. `SEEDS=start..end` selects the seeds.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::{join, join_all};
use raftsearch_multiraft::{GroupId, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::{Exit, Generator, LinkConditions};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::harness::{Cluster, milliseconds, run_cluster};

const NODE_COUNT: u64 = 5;
const GROUPS: [GroupId; 3] = [GroupId(1), GroupId(2), GroupId(3)];
const FAULT_COUNT: usize = 30;

/// Each group's voters and learners.
type Placements = BTreeMap<GroupId, (Vec<u64>, Vec<u64>)>;

/// Writes, and checks that a ReadIndex covers every earlier acknowledgement.
async fn run_client(cluster: &Cluster, group: GroupId, is_stopped: &Cell<bool>) {
    let (runtime, mut generator) = (cluster.simulation.get_runtime(), cluster.simulation.create_generator());
    while !is_stopped.get() {
        for leader in cluster.list_leaders(group) {
            let deadline = runtime.now() + milliseconds(300);
            let _ = runtime.timeout_at(deadline, cluster.propose(leader, group, generator.random_range(8..400))).await;
            let acknowledged_index = cluster.get_last_committed_index(group);
            if let Some(replica) = cluster.find_replica(leader, group)
                && generator.random_bool(0.2)
                && let Ok(Ok(index)) = runtime.timeout_at(deadline, replica.read_index()).await
            {
                assert!(
                    index >= acknowledged_index,
                    "node {leader} gave the stale read index {index} in group {group}"
                );
            }
        }
        cluster.sleep(generator.random_range(1..40)).await;
    }
}

fn restore_all(cluster: &Cluster) {
    cluster.heal();
    cluster.simulation.get_network().set_conditions(LinkConditions::default());
    for node in cluster.list_nodes() {
        let host = cluster.get_host(node);
        host.get_disk().cancel_crash();
        host.get_disk().set_available_bytes(None);
        if !host.is_running() {
            cluster.start(node);
        }
        host.resume();
        host.set_pool_latency(Pool::Log, milliseconds(0)..=milliseconds(2));
    }
}

async fn wait_until_settled(cluster: &Cluster, placements: &Placements) {
    restore_all(cluster);
    for (&group, (voters, learners)) in placements {
        cluster.wait_until_placed(group, voters, learners).await;
    }
}

async fn inject_fault(cluster: &Cluster, generator: &mut Generator, placements: &mut Placements) {
    let mut nodes: Vec<u64> = cluster.list_nodes().collect();
    nodes.shuffle(generator);
    let (host, group) = (cluster.get_host(nodes[0]), GROUPS[generator.random_range(0..GROUPS.len())]);
    let network = cluster.simulation.get_network();
    match generator.random_range(0..18) {
        0 => host.kill(),
        1 => host.cut_power(),
        2 => host.pause(),
        3 => cluster.isolate(nodes[0]),
        4 => network.block_link(host, cluster.get_host(nodes[1])),
        5 => network.set_conditions(LinkConditions {
            loss_probability: 0.05,
            duplication_probability: 0.05,
            reorder_probability: 0.1,
            max_reorder_delay: milliseconds(200),
            ..LinkConditions::default()
        }),
        6 => {
            let substring = ["wal", "groups", "incoming"][generator.random_range(0..3)];
            host.get_disk().schedule_crash(generator.random_range(0..12), substring, Exit::PowerLoss);
        }
        7 => host.set_pool_latency(Pool::Log, milliseconds(0)..=milliseconds(1500)),
        8 => host.get_disk().set_available_bytes(Some(generator.random_range(0..20_000))),
        9 => nodes.iter().for_each(|&node| cluster.get_host(node).cut_power()),
        10 | 11 => {
            let voter_count = generator.random_range(3..=5);
            let (voters, learners) = nodes[..generator.random_range(voter_count..=5)].split_at(voter_count);
            cluster.set_target(group, voters, learners);
            placements.insert(group, (voters.to_vec(), learners.to_vec()));
        }
        // Faults that lose state strike one at a time.
        12 => {
            wait_until_settled(cluster, placements).await;
            host.kill();
            host.get_disk().wipe();
        }
        13 => {
            wait_until_settled(cluster, placements).await;
            cluster.find_replica(nodes[0], group).iter().for_each(|replica| replica.report_corruption());
        }
        _ => restore_all(cluster),
    }
}

/// Calls `inject_faults` for each seed, while clients write to every group.
fn run_faults_under_load(
    default_seeds: &str,
    tuning: &Tuning,
    inject_faults: impl AsyncFn(&Cluster, &mut Generator, &mut Placements),
) {
    let seeds = std::env::var("SEEDS").unwrap_or(default_seeds.into());
    let (start, end) = seeds.split_once("..").expect("SEEDS must have the form start..end");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_cluster(seed, NODE_COUNT, tuning.clone(), async |cluster| {
            let mut placements = Placements::new();
            for group in GROUPS {
                let voters = [group.0, group.0 + 1, group.0 + 2];
                cluster.create_group(group, &voters, group.0);
                placements.insert(group, (voters.to_vec(), Vec::new()));
            }
            let is_stopped = Cell::new(false);
            let clients = join_all(GROUPS.repeat(2).into_iter().map(|group| run_client(cluster, group, &is_stopped)));
            let faults = async {
                inject_faults(cluster, &mut cluster.simulation.create_generator(), &mut placements).await;
                is_stopped.set(true);
            };
            join(clients, faults).await;
            wait_until_settled(cluster, &placements).await;
        });
    }
}

#[test]
fn no_acknowledged_entry_is_lost_and_every_group_converges() {
    run_faults_under_load("0..12", &Tuning::create_for_small_logs(), async |cluster, generator, placements| {
        for _ in 0..FAULT_COUNT {
            cluster.sleep(generator.random_range(0..800)).await;
            inject_fault(cluster, generator, placements).await;
        }
    });
}

/// A leader withdraws its entries about 2 s after its only reachable follower has begun to refuse them.
#[test]
fn faults_around_withdrawals_lose_no_acknowledged_entry() {
    let tuning = Tuning { max_reserve_file_bytes: 24 << 10, ..Tuning::create_for_small_logs() };
    run_faults_under_load("0..4", &tuning, async |cluster, generator, placements| {
        for _ in 0..6 {
            wait_until_settled(cluster, placements).await;
            let leaders = cluster.list_leaders(GROUPS[0]);
            let mut followers = placements[&GROUPS[0]].0.clone();
            followers.retain(|node| !leaders.contains(node));
            followers.shuffle(generator);
            followers[1..].iter().for_each(|&node| cluster.isolate(node));
            for _ in 0..generator.random_range(170..260) {
                cluster.get_host(followers[0]).get_disk().set_available_bytes(Some(0));
                cluster.sleep(10).await;
            }
            inject_fault(cluster, generator, placements).await;
            cluster.sleep(generator.random_range(0..800)).await;
        }
    });
}
