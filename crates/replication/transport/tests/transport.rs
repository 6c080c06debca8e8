//! The transport on a simulated network and on real sockets.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use raftsearch_runtime::Runtime;
use raftsearch_simulation::{Host, LinkConditions, Simulation};
use raftsearch_transport::{CallError, CallTimes, Lane, NodeId, PeerEvent, Request, SendError, ServiceId, Transport};

const ECHO: ServiceId = 1;
/// Keeps the call without answering it.
const HOLD: ServiceId = 2;
const DISCARD: ServiceId = 3;
const CLUSTER_ID: u64 = 9;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Node {
    runtime: Runtime,
    transport: Transport,
    echoed: Arc<Mutex<Vec<Bytes>>>,
    held: Arc<Mutex<Vec<Request>>>,
    events: Arc<Mutex<Vec<PeerEvent>>>,
}

impl Node {
    async fn start(runtime: Runtime, id: NodeId, address: &str, cluster_id: u64) -> Self {
        let transport = Transport::start(runtime.clone(), id, address).await.unwrap();
        transport.set_cluster_id(cluster_id);
        let node = Self { runtime, transport, echoed: Arc::default(), held: Arc::default(), events: Arc::default() };
        let Self { echoed, held, events, .. } = node.clone();
        node.transport.register_service(ECHO, move |request| {
            echoed.lock().push(request.payload.clone());
            request.responder.respond(&request.payload);
        });
        node.transport.register_service(HOLD, move |request| held.lock().push(request));
        node.transport.register_service(DISCARD, drop);
        node.transport.subscribe(move |event| events.lock().push(event));
        node
    }

    fn call(
        &self,
        peer: NodeId,
        service: ServiceId,
        payload: &[u8],
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        self.transport.call(peer, Lane::Request, service, payload, self.runtime.now() + 60 * SECOND)
    }
}

/// Simulated nodes with the ids 0 and above.
struct Cluster {
    simulation: Simulation,
    hosts: Vec<Host>,
}

impl Cluster {
    fn new(seed: u64, node_count: usize) -> Self {
        let simulation = Simulation::new(seed);
        let hosts = (0..node_count).map(|id| simulation.add_host(&format!("host{id}"))).collect();
        Self { simulation, hosts }
    }

    async fn start_node(&self, id: usize, cluster_id: u64) -> Node {
        let node = Node::start(self.hosts[id].start(), id as NodeId, "0.0.0.0:1", cluster_id).await;
        for peer in (0..self.hosts.len()).filter(|&peer| peer != id) {
            node.transport.set_peer(peer as NodeId, &format!("host{peer}:1"));
        }
        node
    }

    async fn start_pair(&self) -> [Node; 2] {
        let nodes = [self.start_node(0, CLUSTER_ID).await, self.start_node(1, CLUSTER_ID).await];
        self.wait_until_connected(&nodes, SECOND).await;
        nodes
    }

    async fn wait_until_connected(&self, nodes: &[Node], timeout: Duration) {
        let is_complete = |node: &Node| node.transport.list_connected_peers().len() == nodes.len() - 1;
        assert!(self.simulation.wait_until(timeout, || nodes.iter().all(is_complete)).await);
    }
}

#[test]
fn call_reports_each_outcome() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [first, second] = cluster.start_pair().await;
        assert_eq!(first.call(1, ECHO, b"abc").await.unwrap(), "abc");
        assert_eq!(second.call(0, ECHO, b"").await.unwrap(), "");
        assert_eq!(first.call(1, DISCARD, b"").await, Err(CallError::Lost));
        assert_eq!(first.call(1, 99, b"").await, Err(SendError::NoHandler.into()));
        assert_eq!(first.call(7, ECHO, b"").await, Err(SendError::NotConnected.into()));
        let deadline = second.runtime.now() + 60 * SECOND;
        assert_eq!(first.call(1, HOLD, b"").await, Err(CallError::Timeout));
        let request = second.held.lock().pop().unwrap();
        assert_eq!(request.sender, 0);
        assert!((deadline..deadline + SECOND).contains(&request.responder.get_deadline().unwrap()));
        assert_eq!(*first.events.lock(), [PeerEvent::Connected(1)], "idle lanes were closed");
    });
}

#[test]
fn concurrent_calls_share_frames() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [first, _second] = cluster.start_pair().await;
        let frame_count = cluster.simulation.get_network().get_sent_frame_count();
        let responses = join_all((0..200u8).map(|number| first.call(1, ECHO, &[number]))).await;
        assert!((0..).zip(responses).all(|(number, response)| response.unwrap() == [number][..]));
        assert_eq!(cluster.simulation.get_network().get_sent_frame_count() - frame_count, 2);
    });
}

#[test]
fn deferred_calls_leave_together_when_they_are_due_or_with_an_urgent_message() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [caller, callee] = cluster.start_pair().await;
        let defer_call = |send_by| {
            caller.transport.call_within(1, Lane::Request, ECHO, b"", CallTimes { send_by, deadline: send_by + SECOND })
        };
        let (send_by, frame_count) =
            (caller.runtime.now() + SECOND / 10, cluster.simulation.get_network().get_sent_frame_count());
        let first = defer_call(send_by + SECOND);
        caller.runtime.sleep(SECOND / 20).await;
        assert!(join_all([first, defer_call(send_by)]).await.iter().all(Result::is_ok));
        assert!((send_by..send_by + SECOND / 10).contains(&caller.runtime.now()));
        assert_eq!(cluster.simulation.get_network().get_sent_frame_count() - frame_count, 2);

        let _deferred = defer_call(caller.runtime.now() + 60 * SECOND);
        caller.call(1, ECHO, b"").await.unwrap();
        assert_eq!(callee.echoed.lock().len(), 4);
    });
}

#[test]
fn responses_of_a_batch_share_a_frame_but_do_not_wait_for_a_slow_one() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [caller, callee] = cluster.start_pair().await;
        for answered_count in [3, 2] {
            let calls = Vec::from_iter((0..3).map(|_| caller.call(1, HOLD, b"")));
            callee.runtime.sleep(SECOND / 100).await;
            let mut requests = std::mem::take(&mut *callee.held.lock());
            requests.iter_mut().for_each(|request| request.responder.join_batch());
            let frame_count = cluster.simulation.get_network().get_sent_frame_count();
            for request in requests.drain(..answered_count) {
                request.responder.respond(b"");
                callee.runtime.sleep(SECOND / 1000).await;
            }
            let responses = join_all(calls.into_iter().take(answered_count));
            let responses = caller.runtime.timeout_at(caller.runtime.now() + SECOND / 100, responses).await.unwrap();
            assert!(responses.iter().all(Result::is_ok));
            assert_eq!(cluster.simulation.get_network().get_sent_frame_count() - frame_count, 1);
        }
    });
}

#[test]
fn parts_of_a_response_arrive_until_the_callee_drops_the_call_and_its_lease_outlasts_them() {
    use futures::StreamExt;

    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [caller, callee] = cluster.start_pair().await;
        let deadline = caller.runtime.now() + 60 * SECOND;
        let mut parts = caller.transport.call_in_parts(1, Lane::Request, HOLD, b"", deadline).unwrap();
        let (lease, resource) = (parts.acquire_lease(), Arc::new(()));
        callee.runtime.sleep(SECOND / 100).await;
        let responder = callee.held.lock().pop().unwrap().responder;
        responder.bind_to_lease(resource.clone(), callee.runtime.now());
        for part in ["first", "second"] {
            responder.send_part(part.as_bytes());
            assert_eq!(parts.next().await.unwrap(), part);
        }
        drop(responder);
        assert_eq!(parts.next().await, None);
        drop(parts);
        callee.runtime.sleep(SECOND).await;
        assert_eq!(Arc::strong_count(&resource), 2);
        drop(lease);
        callee.runtime.sleep(SECOND / 100).await;
        assert_eq!(Arc::strong_count(&resource), 1);
    });
}

#[test]
fn a_lease_holds_the_callees_resource_and_its_release_needs_no_frame() {
    const LEASE: ServiceId = 4;
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [caller, callee] = cluster.start_pair().await;
        let resource = Arc::new(());
        let (runtime, weak_resource) = (callee.runtime.clone(), Arc::downgrade(&resource));
        callee.transport.register_service(LEASE, move |Request { payload, responder, .. }| {
            let (cancellation, resource) = (responder.watch_lease(runtime.now()), weak_resource.upgrade().unwrap());
            if payload == "answer" {
                responder.attach_resource(resource);
                return responder.respond(&[]);
            }
            runtime.spawn(async move {
                cancellation.await;
                drop((resource, responder));
            });
        });
        let deadline = caller.runtime.now() + 3600 * SECOND;
        let call = |payload: &str| {
            caller.transport.call_with_lease(1, Lane::Request, LEASE, payload.as_bytes(), CallTimes::new(deadline))
        };
        let is_released = || Arc::strong_count(&resource) == 1;

        let (_, lease) = call("answer").await.unwrap();
        assert!(!is_released());
        let frame_count = cluster.simulation.get_network().get_sent_frame_count();
        drop(lease);
        caller.runtime.sleep(SECOND / 100).await;
        caller.call(1, ECHO, b"").await.unwrap();
        assert!(is_released());
        assert_eq!(cluster.simulation.get_network().get_sent_frame_count() - frame_count, 2);

        drop(call("answer").await.unwrap());
        assert!(cluster.simulation.wait_until(SECOND / 3, is_released).await, "an idle connection kept the notice");

        let unanswered_call = call("wait");
        caller.runtime.sleep(SECOND).await;
        assert!(!is_released());
        drop(unanswered_call);
        caller.runtime.sleep(SECOND / 100).await;
        assert!(is_released());

        let _lease = call("answer").await.unwrap();
        caller.transport.close();
        assert!(cluster.simulation.wait_until(SECOND, is_released).await, "a closed connection kept its resources");
    });
}

#[test]
fn killed_peer_fails_calls_at_once_and_reconnects_after_restart() {
    for (victim, is_power_loss) in [(0, false), (1, false), (0, true), (1, true)] {
        let cluster = Cluster::new(1, 2);
        cluster.simulation.block_on(async {
            let survivor = cluster.start_pair().await[1 - victim].clone();
            let peer = victim as NodeId;
            let call = survivor.call(peer, HOLD, b"");
            let start = cluster.simulation.get_elapsed();
            if is_power_loss {
                cluster.hosts[victim].cut_power();
            } else {
                cluster.hosts[victim].kill();
                assert_eq!(call.await, Err(CallError::Lost));
                assert!(cluster.simulation.get_elapsed() - start < Duration::from_millis(5));
            }
            let restarted = cluster.start_node(victim, CLUSTER_ID).await;
            cluster.wait_until_connected(&[survivor.clone(), restarted], SECOND).await;
            assert_eq!(survivor.call(peer, ECHO, b"a").await.unwrap(), "a");
            let expected = [PeerEvent::Connected(peer), PeerEvent::Disconnected(peer), PeerEvent::Connected(peer)];
            assert_eq!(*survivor.events.lock(), expected);
        });
    }
}

#[test]
fn silent_peer_is_disconnected_and_returns_after_the_partition() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let nodes = cluster.start_pair().await;
        cluster.simulation.get_network().block_link(&cluster.hosts[1], &cluster.hosts[0]);
        assert_eq!(nodes[0].call(1, ECHO, b"").await, Err(CallError::Lost));
        assert!(cluster.simulation.get_elapsed() < 4 * SECOND);
        cluster.simulation.sleep(20 * SECOND).await;
        cluster.simulation.get_network().heal();
        cluster.wait_until_connected(&nodes, 3 * SECOND).await;
    });
}

#[test]
fn send_queue_is_bounded_and_other_lanes_keep_working() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let [first, _second] = cluster.start_pair().await;
        let payload = vec![0; 1 << 20];
        let accepted_count =
            (0..100).take_while(|_| first.transport.send(1, Lane::Bulk, DISCARD, &payload).is_ok()).count();
        assert_eq!(accepted_count, 64);
        assert_eq!(first.transport.send(1, Lane::Bulk, DISCARD, &payload), Err(SendError::QueueFull));
        assert!(first.transport.get_queued_bytes(1, Lane::Bulk) >= 64 << 20);
        assert_eq!(first.call(1, ECHO, b"a").await.unwrap(), "a");
    });
}

#[test]
fn handler_runs_at_most_once_under_loss_duplication_reordering_and_resets() {
    for seed in 0..30 {
        let cluster = Cluster::new(seed, 2);
        cluster.simulation.block_on(async {
            let [first, second] = cluster.start_pair().await;
            cluster.simulation.get_network().set_conditions(LinkConditions {
                loss_probability: 0.1,
                duplication_probability: 0.3,
                reorder_probability: 0.3,
                ..LinkConditions::default()
            });
            let mut calls = Vec::new();
            for number in 0..500u32 {
                calls.push(first.call(1, ECHO, &number.to_le_bytes()));
                cluster.simulation.sleep(Duration::from_millis(10)).await;
                if number % 200 == 199 {
                    cluster.hosts[seed as usize % 2].reset_connections();
                }
            }
            let results = join_all(calls).await;
            let echoed: BTreeSet<_> = second.echoed.lock().iter().cloned().collect();
            assert_eq!(echoed.len(), second.echoed.lock().len());
            assert!(results.iter().filter(|result| result.is_ok()).count() > 100);
            for (number, result) in (0..500u32).zip(results) {
                match result {
                    Ok(response) => assert_eq!(response, number.to_le_bytes()[..]),
                    Err(CallError::NotSent(_)) => assert!(!echoed.contains(&number.to_le_bytes()[..])),
                    Err(CallError::Lost | CallError::Timeout) => {}
                }
            }
        });
    }
}

#[test]
fn simultaneous_dials_settle_on_one_connection_per_lane() {
    for seed in 0..50 {
        let cluster = Cluster::new(seed, 3);
        let latency = Duration::from_millis(10)..=Duration::from_millis(150);
        cluster.simulation.get_network().set_conditions(LinkConditions { latency, ..LinkConditions::default() });
        cluster.simulation.block_on(async {
            let nodes = join_all((0..3).map(|id| cluster.start_node(id, CLUSTER_ID))).await;
            cluster.simulation.sleep(5 * SECOND).await;
            cluster.wait_until_connected(&nodes, Duration::ZERO).await;
            nodes.iter().for_each(|node| node.events.lock().clear());
            cluster.simulation.sleep(40 * SECOND).await;
            assert!(nodes.iter().all(|node| node.events.lock().is_empty()));
        });
    }
}

#[test]
fn either_reachable_address_is_enough() {
    for unreachable in [0, 1] {
        let cluster = Cluster::new(1, 2);
        cluster.simulation.block_on(async {
            let nodes = join_all((0..2).map(|id| cluster.start_node(id, CLUSTER_ID))).await;
            nodes[1 - unreachable].transport.set_peer(unreachable as NodeId, "nowhere:1");
            cluster.hosts[0].reset_connections();
            cluster.wait_until_connected(&nodes, SECOND).await;
        });
    }
}

#[test]
fn other_cluster_and_removed_peer_reach_only_the_address_handler() {
    let cluster = Cluster::new(1, 3);
    cluster.simulation.block_on(async {
        let [first, second] = cluster.start_pair().await;
        let foreign = cluster.start_node(2, CLUSTER_ID + 1).await;
        first.transport.register_address_handler(|request| Box::pin(async { Ok(request) }));
        first.transport.remove_peer(1);
        cluster.simulation.sleep(5 * SECOND).await;
        for node in [second, foreign] {
            assert_eq!(node.call(0, ECHO, b"").await, Err(SendError::NotConnected.into()));
            let response = node.transport.call_address("host0:1", "a".into(), node.runtime.now() + SECOND).await;
            assert_eq!(response.unwrap(), "a");
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn control_lane_works_on_real_sockets_while_the_workers_are_blocked() {
    let runtime = raftsearch_runtime::system::create_runtime();
    let nodes = join_all([0, 1].map(|id| Node::start(runtime.clone(), id, "127.0.0.1:0", CLUSTER_ID))).await;
    nodes[0].transport.set_peer(1, &nodes[1].transport.get_local_address().replace("127.0.0.1", "localhost"));
    nodes[1].transport.set_peer(0, nodes[0].transport.get_local_address());
    while !nodes[0].transport.is_connected(1) {
        runtime.sleep(Duration::from_millis(5)).await;
    }
    let payload: Vec<u8> = (0..20_000_000u32).map(|index| (index % 251) as u8).collect();
    assert!(nodes[0].call(1, ECHO, &payload).await.unwrap() == payload);

    let (response_sender, response_receiver) = std::sync::mpsc::channel();
    let node = nodes[0].clone();
    let block_the_only_worker = async move {
        let call = node.transport.call(1, Lane::Control, ECHO, b"a", node.runtime.now() + 60 * SECOND);
        node.transport.spawn_on_io_thread(async move { response_sender.send(call.await).unwrap() });
        response_receiver.recv().unwrap()
    };
    assert_eq!(tokio::spawn(block_the_only_worker).await.unwrap().unwrap(), "a");

    let call = nodes[0].call(1, HOLD, b"");
    nodes[1].transport.shutdown().await;
    assert_eq!(call.await, Err(CallError::Lost));
    Transport::start(runtime, 1, nodes[1].transport.get_local_address()).await.unwrap().shutdown().await;
    nodes[0].transport.shutdown().await;
}

#[test]
fn connections_that_only_the_higher_node_lost_are_replaced_at_once() {
    let cluster = Cluster::new(1, 2);
    cluster.simulation.block_on(async {
        let nodes = cluster.start_pair().await;
        cluster.simulation.sleep(SECOND).await;
        // Node 0 learns of the closed connections only after a minute.
        let network = cluster.simulation.get_network();
        network.set_conditions(LinkConditions { latency: 60 * SECOND..=60 * SECOND, ..Default::default() });
        nodes[1].transport.remove_peer(0);
        cluster.simulation.sleep(SECOND / 100).await;
        network.set_conditions(LinkConditions::default());
        nodes[1].transport.set_peer(0, "host0:1");
        cluster.wait_until_connected(&nodes, SECOND).await;
        assert_eq!(nodes[0].call(1, ECHO, b"abc").await.unwrap(), "abc");
    });
}

#[test]
fn only_a_backlog_that_does_not_move_makes_a_lane_stalled() {
    let slow = LinkConditions { bytes_per_second: Some(20 << 10), ..LinkConditions::default() };
    let broken = LinkConditions { max_frame_bytes: Some(1_400), ..LinkConditions::default() };
    for (conditions, is_stalled) in [(slow, false), (broken, true)] {
        let cluster = Cluster::new(1, 2);
        cluster.simulation.block_on(async {
            let [first, _second] = cluster.start_pair().await;
            cluster.simulation.get_network().set_conditions(conditions);
            first.transport.send(1, Lane::Replication, DISCARD, &[0; 100 << 10]).unwrap();
            let has_stalled = || first.transport.is_lane_stalled(1, Lane::Replication);
            assert_eq!(cluster.simulation.wait_until(SECOND * 7 / 4, has_stalled).await, is_stalled);
        });
    }
}

#[test]
fn a_slow_relay_replaces_a_link_for_as_long_as_that_drops_large_frames() {
    let cluster = Cluster::new(1, 3);
    cluster.simulation.block_on(async {
        let nodes = join_all((0..3).map(|id| cluster.start_node(id, CLUSTER_ID))).await;
        nodes.iter().for_each(|node| node.transport.enable_relays());
        cluster.wait_until_connected(&nodes, SECOND).await;
        let (network, payload) = (cluster.simulation.get_network(), vec![0; 1 << 20]);
        network.set_conditions(LinkConditions { bytes_per_second: Some(200_000), ..Default::default() });
        let conditions = LinkConditions { max_frame_bytes: Some(1_400), ..Default::default() };
        network.set_link_conditions(&cluster.hosts[0], &cluster.hosts[1], conditions);
        assert_eq!(nodes[0].call(1, ECHO, &payload).await, Err(CallError::Lost));
        cluster.simulation.sleep(5 * SECOND).await;
        assert_eq!(nodes[0].call(1, ECHO, &payload).await.unwrap().len(), payload.len());
        let is_direct = || nodes.iter().all(|node| node.transport.list_relayed_peers().is_empty());
        assert!(!is_direct());
        network.heal();
        assert!(cluster.simulation.wait_until(5 * SECOND, is_direct).await);
    });
}

#[test]
fn handshakes_that_outlast_the_usual_timeout_complete_while_connections_open_slowly() {
    let cluster = Cluster::new(1, 2);
    let latency = SECOND * 3 / 4;
    cluster
        .simulation
        .get_network()
        .set_conditions(LinkConditions { latency: latency..=latency, ..Default::default() });
    cluster.simulation.block_on(async {
        let nodes = [cluster.start_node(0, CLUSTER_ID).await, cluster.start_node(1, CLUSTER_ID).await];
        cluster.simulation.sleep(60 * SECOND).await;
        assert_eq!(nodes[0].call(1, ECHO, b"abc").await.unwrap(), "abc");
    });
}

#[test]
fn greetings_and_lanes_connect_promptly_at_256_kbit() {
    let cluster = Cluster::new(1, 2);
    let conditions = LinkConditions { bytes_per_second: Some(32_000), ..Default::default() };
    cluster.simulation.get_network().set_conditions(conditions);
    cluster.simulation.block_on(async {
        let nodes = [cluster.start_node(0, CLUSTER_ID).await, cluster.start_node(1, CLUSTER_ID).await];
        cluster.wait_until_connected(&nodes, 3 * SECOND).await;
        cluster.simulation.sleep(5 * SECOND).await;
        nodes[0].transport.register_address_handler(|request| Box::pin(async { Ok(request) }));
        let response = nodes[1].transport.call_address("host0:1", "a".into(), nodes[1].runtime.now() + SECOND / 10);
        assert_eq!(response.await.unwrap(), "a");
    });
}
