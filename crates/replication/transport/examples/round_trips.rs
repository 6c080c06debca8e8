//! Measures calls over loopback: one node calls several peers from concurrent tasks, as a coordinator does.
//!
//! Usage: `cargo run --release -p raftsearch-transport --example round_trips -- PEERS CALLERS WORK_MICROSECONDS`
//!
//! Every handler spawns a task that computes for `WORK_MICROSECONDS`. Run it under `perf stat` for CPU time and system
//! calls.

use std::error::Error;
use std::time::{Duration, Instant};

use futures::future::join_all;
use raftsearch_transport::{Lane, NodeId, Transport};

const CALL_COUNT: usize = 400_000;
const REQUEST: [u8; 400] = [1; 400];
const RESPONSE: [u8; 1_200] = [2; 1_200];

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [peer_count, caller_count, work_microseconds] = arguments[..] else {
        return Err("expected the arguments PEERS CALLERS WORK_MICROSECONDS".into());
    };
    let work = Duration::from_micros(work_microseconds as u64);
    let runtime = raftsearch_runtime::system::create_runtime();
    let caller = Transport::start(runtime.clone(), 0, "127.0.0.1:0").await?;
    caller.set_cluster_id(1);
    for id in 1..=peer_count as NodeId {
        let peer = Transport::start(runtime.clone(), id, "127.0.0.1:0").await?;
        peer.set_cluster_id(1);
        peer.register_service(0, move |request| {
            tokio::spawn(async move {
                let start = Instant::now();
                while start.elapsed() < work {}
                request.responder.respond(&RESPONSE);
            });
        });
        peer.set_peer(0, caller.get_local_address());
        caller.set_peer(id, peer.get_local_address());
    }
    while caller.list_connected_peers().len() < peer_count {
        runtime.sleep(Duration::from_millis(10)).await;
    }

    let start = Instant::now();
    let tasks = (0..caller_count).map(|_| {
        let (caller, deadline) = (caller.clone(), runtime.now() + Duration::from_secs(600));
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            for _ in 0..CALL_COUNT / caller_count / peer_count {
                let start = Instant::now();
                let calls = (1..=peer_count as NodeId).map(|id| caller.call(id, Lane::Request, 0, &REQUEST, deadline));
                assert!(join_all(calls).await.iter().all(Result::is_ok));
                latencies.push(start.elapsed());
            }
            latencies
        })
    });
    let mut latencies = join_all(tasks).await.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    let rate = (latencies.len() * peer_count) as f64 / start.elapsed().as_secs_f64();
    latencies.sort();
    let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{rate:.0} calls/s; all peers answer within {median:.0?} (p50), {tail:.0?} (p99)");
    Ok(())
}
