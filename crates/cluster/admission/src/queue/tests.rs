//! The queue under simulated load. A request takes a worker slot for 8 times its CPU time, so that the slots of a core
//! together serve one second of CPU time in each second.

use std::cell::RefCell;

use futures::future::join_all;
use raftsearch_simulation::Simulation;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// The start and the latency of each request, which is `None` if it was refused.
type Outcomes = Vec<(Duration, Option<Duration>)>;

struct TestNode {
    simulation: Simulation,
    queue: Arc<FairQueue>,
    core_count: u32,
}

impl TestNode {
    fn new() -> Self {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("node").start();
        Self { core_count: runtime.tasks.get_parallelism() as u32, queue: FairQueue::new(runtime), simulation }
    }

    /// Sends one search that needs all cores for `cost`.
    async fn send_search(&self, tenant: u64, cost: Duration) -> (Duration, Option<Duration>) {
        let (runtime, start) = (&self.queue.runtime, self.simulation.get_elapsed());
        let latest_start = runtime.now() + SECOND * 2 / 3;
        let search = async {
            let _request = self.queue.acquire_ticket(Some(tenant), Lane::Read, latest_start).await?;
            let mut call = self.queue.acquire_ticket(Some(tenant), Lane::Call, latest_start).await?;
            runtime.sleep(cost * self.core_count * WORKER_SLOTS_PER_CORE as u32).await;
            call.set_cpu_time(cost * self.core_count);
            Some(self.simulation.get_elapsed() - start)
        };
        (start, search.await)
    }

    /// Offers `load` times the capacity for 3 s, in searches of 0.2 ms. Returns those of the last second.
    async fn offer_load(&self, load: f64, get_tenant: impl Fn(u64) -> u64) -> Outcomes {
        let cost = MILLISECOND / 5;
        let send_search = async |number: u64| {
            self.simulation.sleep(cost.mul_f64(number as f64 / load)).await;
            self.send_search(get_tenant(number), cost).await
        };
        let mut outcomes = join_all((0..(15_000.0 * load) as u64).map(send_search)).await;
        outcomes.split_off(outcomes.len() * 2 / 3)
    }

    /// Runs clients of tenant 0 that wait for their responses, for 3 s. Returns the searches of the last second.
    async fn run_clients(&self, client_count: usize, cost: Duration) -> Outcomes {
        let outcomes = RefCell::new(Outcomes::new());
        let run_client = async |_| {
            while self.simulation.get_elapsed() < 3 * SECOND {
                let outcome = self.send_search(0, cost).await;
                outcomes.borrow_mut().extend((outcome.0 >= 2 * SECOND).then_some(outcome));
                self.simulation.sleep(MILLISECOND).await;
            }
        };
        join_all((0..client_count).map(run_client)).await;
        outcomes.into_inner()
    }

    /// Returns the ticket if it is granted at once. Otherwise nothing is left waiting.
    fn try_acquire(&self, tenant: u64, lane: Lane) -> Option<Ticket<&FairQueue>> {
        self.simulation.block_on(self.queue.acquire_ticket(Some(tenant), lane, self.queue.runtime.now()))
    }
}

fn count_served(outcomes: &Outcomes) -> usize {
    outcomes.iter().filter(|(_, latency)| latency.is_some()).count()
}

fn find_max_latency(outcomes: &Outcomes) -> Duration {
    outcomes.iter().filter_map(|&(_, latency)| latency).max().unwrap()
}

#[test]
fn only_tenant_gets_the_whole_capacity_and_its_waiting_clients_no_refusal() {
    let node = TestNode::new();
    let outcomes = node.simulation.block_on(node.run_clients(500, MILLISECOND / 5));
    assert_eq!(count_served(&outcomes), outcomes.len());
    assert!(outcomes.len() >= 4900, "{} searches", outcomes.len());
}

#[test]
fn costly_tenant_gets_the_spare_time_and_delays_no_other() {
    let node = TestNode::new();
    let load =
        async { futures::join!(node.offer_load(0.4, |number| number % 100 + 1), node.run_clients(64, MILLISECOND)) };
    let (others, costly) = node.simulation.block_on(load);
    assert_eq!((count_served(&others), count_served(&costly)), (others.len(), costly.len()));
    let unloaded_latency = MILLISECOND / 5 * node.core_count * WORKER_SLOTS_PER_CORE as u32;
    assert!(find_max_latency(&others) < unloaded_latency + MILLISECOND, "{:?}", find_max_latency(&others));
    assert!(costly.len() >= 125, "{} costly searches", costly.len());
}

#[test]
fn flood_of_one_tenant_gets_no_other_refused_and_keeps_its_rate() {
    let served_counts = [1.0, 5.0].map(|flood_load| {
        let node = TestNode::new();
        let load =
            async { futures::join!(node.offer_load(0.5, |number| number + 1), node.offer_load(flood_load, |_| 0)) };
        let (others, flood) = node.simulation.block_on(load);
        assert_eq!(count_served(&others), others.len());
        assert!(find_max_latency(&others) < MAX_CALL_DELAY, "{:?}", find_max_latency(&others));
        count_served(&flood)
    });
    assert!(served_counts[0] >= 1500 && served_counts[1] * 10 >= served_counts[0] * 9, "{served_counts:?}");
}

#[test]
fn overload_by_tenants_that_never_return_is_served_at_the_capacity_with_a_short_queue() {
    let node = TestNode::new();
    let outcomes = node.simulation.block_on(node.offer_load(10.0, |number| number));
    assert!(count_served(&outcomes) >= 4500, "{} searches", count_served(&outcomes));
    assert!(find_max_latency(&outcomes) < 4 * TARGET_DELAY, "{:?}", find_max_latency(&outcomes));
}

#[test]
fn burst_of_half_a_second_gets_no_refusal() {
    let node = TestNode::new();
    let outcomes = node.simulation.block_on(join_all((0..2500).map(|_| node.send_search(0, MILLISECOND / 5))));
    assert_eq!(count_served(&outcomes), outcomes.len());
}

#[test]
fn million_tenants_evict_only_accounts_within_their_share() {
    let node = TestNode::new();
    node.queue.charge_time(0, SECOND);
    (1..1_000_000).for_each(|tenant| node.queue.charge_time(tenant, MILLISECOND / 10));
    let shares = &node.queue.lock_state().shares;
    assert!(shares.count_accounts() <= MIN_EVICTION_COUNT && shares.get_excess(0) > 0.0);
}

#[test]
fn each_tenant_gets_one_reserve_thread_beside_the_long_steps_of_others() {
    let node = TestNode::new();
    let count_threads = |tenant| std::iter::from_fn(|| node.try_acquire(tenant, Lane::Costly)).collect::<Vec<_>>();
    let tickets = [1, 2].map(count_threads);
    assert_eq!(tickets.each_ref().map(Vec::len), [node.core_count as usize + 1, 1]);
    drop(tickets);
    assert_eq!(count_threads(2).len(), node.core_count as usize + 1);
}

#[test]
fn waiter_that_is_cancelled_after_its_grant_loses_no_slot() {
    let node = TestNode::new();
    let acquire_all = || std::iter::from_fn(|| node.try_acquire(1, Lane::DocumentRead)).collect::<Vec<_>>();
    let tickets = acquire_all();
    let slot_count = tickets.len();
    node.simulation.block_on(async {
        let mut waiter =
            Box::pin(node.queue.acquire_ticket(Some(2), Lane::DocumentRead, node.queue.runtime.now() + SECOND));
        assert!(futures::poll!(&mut waiter).is_pending());
        drop(tickets);
    });
    assert_eq!(acquire_all().len(), slot_count);
}

#[test]
fn refusal_by_a_replica_holds_back_only_the_reads_of_its_tenant_for_a_time() {
    let node = TestNode::new();
    let _requests = [1; 8].map(|tenant| node.try_acquire(tenant, Lane::Read).unwrap());
    node.queue.record_replica_refusal(1);
    let is_admitted = |(tenant, lane)| node.try_acquire(tenant, lane).is_some();
    assert_eq!([(1, Lane::Read), (1, Lane::Write), (2, Lane::Read)].map(is_admitted), [false, true, true]);
    node.simulation.block_on(node.simulation.sleep(SECOND));
    assert!(is_admitted((1, Lane::Read)));
}

#[test]
fn timeouts_lower_the_window_of_their_cause() {
    // The requests of tenant 0 and of as many other tenants, and whether each kind is admitted after a timeout of tenant 0.
    let cases = [
        (20, 80, Bottleneck::Nodes, [false, true]),
        (1, 99, Bottleneck::Nodes, [false, false]),
        (8, 0, Bottleneck::Nodes, [true, true]),
        (8, 0, Bottleneck::Network, [false, false]),
    ];
    for (own_count, other_count, bottleneck, expected) in cases {
        let node = TestNode::new();
        let tenants = std::iter::repeat_n(0, own_count).chain(1..=other_count);
        let _requests = Vec::from_iter(tenants.map(|tenant| node.try_acquire(tenant, Lane::Read).unwrap()));
        assert_eq!(node.queue.record_request_timeout(0, Lane::Read, bottleneck), !expected[0]);
        assert_eq!([0, 1000].map(|tenant| node.try_acquire(tenant, Lane::Read).is_some()), expected);
    }
}

#[test]
fn timeout_among_many_completions_lowers_no_window() {
    let node = TestNode::new();
    let mut requests = Vec::from_iter((0..100).map(|tenant| node.try_acquire(tenant, Lane::Read)));
    requests.truncate(50);
    assert!(!node.queue.record_request_timeout(0, Lane::Read, Bottleneck::Network));
    assert!(node.try_acquire(1000, Lane::Read).is_some());
}
