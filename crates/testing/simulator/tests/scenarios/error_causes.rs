//! Faults that are no overload, and that reads must not report as one.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Consistency, Error, ErrorCode, SearchRequest};
use raftsearch_node::{SlotMode, Tuning};
use raftsearch_runtime::Pool;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::{Cluster, SimulatedNode};

use crate::harness::*;

const READ_TIMEOUT: Duration = Duration::from_millis(1500);
const TICKET_COUNT: usize = 20;

/// Runs `read` through a node without a replica. In each run, the clock of the node with the only replica jumps past the
/// read's deadline `jump_count` times, 1 ms apart. The first jump is 250 µs later than in the run before.
fn assert_read_survives_clock_jumps(
    slot_mode: SlotMode,
    jump_count: usize,
    read: impl AsyncFn(&Harness, &SimulatedNode) -> Option<Error>,
) {
    let tuning = Tuning { slot_mode, ..Tuning::create_for_simulation() };
    run_scenario_on(
        0..2,
        |simulation| Cluster::new(simulation, 3, 0, tuning.clone()),
        (1, 1),
        async |harness| {
            let [leader, entry, _] = harness.list_roles().await;
            harness.commit(&leader, (0..TICKET_COUNT).map(|id| create_put(id, "open"))).await;
            harness.sleep_millis(5000).await;
            // Each step of a read then waits for a thread that reads the disk.
            leader.disable_block_cache();
            let latency = Duration::from_millis(1);
            leader.host.set_pool_latency(Pool::Search, latency..=latency);
            for delay in (0..32).map(|step| Duration::from_micros(250) * step) {
                let advance_clock = async {
                    harness.cluster.simulation.sleep(delay).await;
                    for _ in 0..jump_count {
                        leader.host.advance_monotonic_clock(READ_TIMEOUT + latency);
                        harness.sleep_millis(1).await;
                    }
                };
                let (error, ()) = futures::join!(read(harness, &entry), advance_clock);
                assert_eq!(error, None, "the clock jumped after {delay:?}");
                harness.sleep_millis(1000).await;
            }
        },
    );
}

async fn search_tickets(harness: &Harness<'_>, member: &SimulatedNode) -> Option<Error> {
    let request =
        SearchRequest { timeout: READ_TIMEOUT, limit: 10, rank_window: 10, ..create_search(Consistency::Validated) };
    // The searches are in different steps at the time of a jump.
    let results = join_all((0..8).map(|_| harness.search(member, request.clone()))).await;
    results.into_iter().find_map(|result| result.unwrap().err())
}

#[test]
fn clock_jump_of_a_replica_fails_no_get() {
    assert_read_survives_clock_jumps(SlotMode::Automatic, 1, async |harness, member| {
        harness.get_document(member, create_key(0), READ_TIMEOUT).await.unwrap().err()
    });
}

#[test]
fn clock_jump_of_a_replica_fails_no_search() {
    // A search retries its first refusal in any case, so further jumps must hit the retry.
    assert_read_survives_clock_jumps(SlotMode::Automatic, 10, search_tickets);
}

#[test]
fn clock_jump_of_a_slot_owner_fails_no_forwarded_search() {
    assert_read_survives_clock_jumps(SlotMode::Always, 1, search_tickets);
}

/// The check `cause` judges each error. With seed 29, the node saw a leader by the time that a refusal arrived.
#[test]
fn reconnected_node_blames_neither_an_overload_nor_a_healthy_metadata_group() {
    let create_cluster = |simulation| Cluster::new(simulation, 2, 0, Tuning::create_for_simulation());
    run_scenario_on(28..30, create_cluster, (1, 1), async |harness| {
        let network = harness.cluster.simulation.get_network();
        // The state of the group can then change while a refusal is in transit.
        let latency = Duration::from_micros(20)..=Duration::from_millis(5);
        network.set_conditions(LinkConditions { latency, ..LinkConditions::default() });
        for member in harness.cluster.list_members().iter().cycle().take(40) {
            harness.cluster.isolate_member(member);
            member.start();
            harness.sleep_millis(250).await;
            network.heal();
            let read = async |delay_ms| {
                harness.sleep_millis(delay_ms).await;
                harness.read_missing_collection(member, READ_TIMEOUT).await
            };
            join_all((0..150).map(read)).await;
            harness.converge().await;
            let error = harness.read_missing_collection(member, READ_TIMEOUT).await;
            assert_eq!(error.map(|error| error.code), Some(ErrorCode::CollectionNotFound));
        }
    });
}
