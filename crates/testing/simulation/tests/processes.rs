//! Tests of simulated tasks, clocks and connections.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_runtime::{Connection, Pool};
use raftsearch_simulation::{Exit, Host, LinkConditions, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// Starts a process on `host` that returns every frame to its sender.
async fn start_echo_server(host: &Host) {
    let runtime = host.start();
    let mut listener = runtime.network.listen("0.0.0.0:1").await.unwrap();
    runtime.clone().spawn(async move {
        while let Ok(mut connection) = listener.accept().await {
            runtime.spawn(async move {
                while let Ok(frame) = connection.receive().await {
                    drop(connection.send(&[frame]).await);
                }
            });
        }
    });
}

/// Returns a server host, a client host and the client's connection.
async fn connect_to_echo_server(simulation: &Simulation) -> (Host, Host, Box<dyn Connection>) {
    let (server, client) = (simulation.add_host("server"), simulation.add_host("client"));
    start_echo_server(&server).await;
    let connection = client.start().network.connect("server:1").await.unwrap();
    (server, client, connection)
}

/// Returns the first byte of the next frame, or the error, or None after a second of silence.
async fn receive_byte(simulation: &Simulation, connection: &mut Box<dyn Connection>) -> Option<Result<u8, ErrorKind>> {
    let runtime = simulation.get_runtime();
    let result = runtime.timeout_at(runtime.now() + SECOND, connection.receive()).await.ok()?;
    Some(result.map(|frame| frame[0]).map_err(|error| error.kind()))
}

/// Returns the echoes of the bytes 0 to 199, and the trace hash.
fn echo_bytes(seed: u64, conditions: LinkConditions) -> (Vec<u8>, u64) {
    let simulation = Simulation::new(seed);
    simulation.get_network().set_conditions(conditions);
    simulation.block_on(async {
        let (_, _, mut connection) = connect_to_echo_server(&simulation).await;
        for byte in 0..200 {
            connection.send(&[vec![byte].into()]).await.unwrap();
        }
        let mut echoes = Vec::new();
        while let Some(byte) = receive_byte(&simulation, &mut connection).await {
            echoes.push(byte.unwrap());
        }
        (echoes, simulation.get_trace_hash())
    })
}

#[test]
fn frames_keep_their_order_unless_faults_are_injected_and_a_seed_replays() {
    assert_eq!(echo_bytes(1, LinkConditions::default()).0, Vec::from_iter(0..200));
    let faulty = LinkConditions {
        loss_probability: 0.1,
        duplication_probability: 0.1,
        reorder_probability: 0.1,
        ..LinkConditions::default()
    };
    let (mut echoes, trace_hash) = echo_bytes(1, faulty.clone());
    assert_eq!(echo_bytes(1, faulty.clone()), (echoes.clone(), trace_hash));
    assert_ne!(echo_bytes(2, faulty).1, trace_hash);
    assert!(!echoes.is_sorted());
    echoes.sort_unstable();
    assert!(echoes.windows(2).any(|pair| pair[0] == pair[1]));
    assert!(echoes.windows(2).any(|pair| pair[0] + 1 < pair[1]));
}

#[test]
fn blocked_link_and_paused_process_hold_frames() {
    let simulation = Simulation::new(1);
    simulation.block_on(async {
        let (server, client, mut connection) = connect_to_echo_server(&simulation).await;
        simulation.get_network().block_link(&server, &client);
        connection.send(&[Bytes::from_static(&[1])]).await.unwrap();
        assert_eq!(receive_byte(&simulation, &mut connection).await, None);
        simulation.get_network().heal();
        assert_eq!(receive_byte(&simulation, &mut connection).await, Some(Ok(1)));

        server.pause();
        connection.send(&[Bytes::from_static(&[2])]).await.unwrap();
        assert_eq!(receive_byte(&simulation, &mut connection).await, None);
        server.resume();
        assert_eq!(receive_byte(&simulation, &mut connection).await, Some(Ok(2)));
    });
}

#[test]
fn kill_closes_connections_and_power_loss_is_silent_until_the_restart() {
    let simulation = Simulation::new(1);
    simulation.block_on(async {
        let (server, _, mut connection) = connect_to_echo_server(&simulation).await;
        let network = simulation.get_runtime().network;
        server.kill();
        assert_eq!(receive_byte(&simulation, &mut connection).await, Some(Err(ErrorKind::UnexpectedEof)));
        assert_eq!(network.connect("server:1").await.err().unwrap().kind(), ErrorKind::ConnectionRefused);

        start_echo_server(&server).await;
        let mut connection = network.connect("server:1").await.unwrap();
        server.cut_power();
        connection.send(&[Bytes::from_static(&[1])]).await.unwrap();
        assert_eq!(receive_byte(&simulation, &mut connection).await, None);
        assert_eq!(network.connect("server:1").await.err().unwrap().kind(), ErrorKind::TimedOut);
        start_echo_server(&server).await;
        connection.send(&[Bytes::from_static(&[2])]).await.unwrap();
        assert_eq!(receive_byte(&simulation, &mut connection).await, Some(Err(ErrorKind::UnexpectedEof)));
        assert_eq!(connection.send(&[]).await.unwrap_err().kind(), ErrorKind::BrokenPipe);
    });
}

#[test]
fn abort_drops_all_tasks_of_the_process() {
    let simulation = Simulation::new(1);
    let host = simulation.add_host("host");
    let runtime = host.start();
    let sleeper = host.run(runtime.sleep(2 * SECOND));
    let aborter = host.run(async move {
        runtime.sleep(SECOND).await;
        runtime.tasks.abort_process("sync failed");
    });
    assert_eq!(simulation.block_on(async { (sleeper.await, aborter.await) }), (None, None));
    assert_eq!(host.get_exit(), Some(Exit::Aborted("sync failed".to_owned())));
}

#[test]
fn log_jobs_keep_their_order_across_a_pause() {
    let simulation = Simulation::new(1);
    let host = simulation.add_host("host");
    let runtime = host.start();
    let (sender, receiver) = std::sync::mpsc::channel();
    host.pause();
    for index in 0..20 {
        let sender = sender.clone();
        runtime.tasks.spawn_blocking(Pool::Log, Box::new(move || sender.send(index).unwrap()));
    }
    simulation.block_on(simulation.sleep(SECOND));
    assert!(receiver.try_recv().is_err());
    host.resume();
    simulation.block_on(simulation.sleep(SECOND));
    assert_eq!(Vec::from_iter(receiver.try_iter()), Vec::from_iter(0..20));
}

#[test]
fn dropping_the_simulation_frees_its_tasks() {
    let resource = Arc::new(());
    let simulation = Simulation::new(1);
    let (runtime, held) = (simulation.add_host("host").start(), resource.clone());
    runtime.clone().spawn(async move {
        runtime.sleep(2 * SECOND).await;
        drop(held);
    });
    simulation.block_on(simulation.sleep(SECOND));
    assert_eq!(Arc::strong_count(&resource), 2);
    drop(simulation);
    assert_eq!(Arc::strong_count(&resource), 1);
}
