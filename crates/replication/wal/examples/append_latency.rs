//! Measures the latency of appends in new and in recycled segments, and of plain appends to a growing file.
//!
//! Usage: `cargo run --release -p raftsearch-wal --example append_latency -- DIRECTORY`

use std::error::Error;
use std::time::{Duration, Instant};

use raftsearch_wal::{Batch, Wal, WalConfig};

const SEGMENT_BYTES: u32 = 8 << 20;

/// Runs `append` until it has written two segments' worth of `payload_bytes`, and prints the latencies.
fn measure_appends(name: &str, payload_bytes: usize, mut append: impl FnMut()) {
    let measure = |_| {
        let start = Instant::now();
        append();
        start.elapsed()
    };
    let mut latencies: Vec<Duration> = (0..2 * SEGMENT_BYTES as usize / payload_bytes).map(measure).collect();
    latencies.sort();
    let mean = latencies.iter().sum::<Duration>() / latencies.len() as u32;
    let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{payload_bytes:>7} B  {name:<17} mean {mean:>9.1?}  p50 {median:>9.1?}  p99 {tail:>9.1?}");
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let parent = std::env::args().nth(1).ok_or("the first argument must be a directory on the disk to measure")?;
    let runtime = raftsearch_runtime::system::create_runtime();
    for payload_bytes in [4_000, 32_000, 256_000] {
        let directory = tempfile::tempdir_in(&parent)?;
        let payload = vec![7; payload_bytes];
        let file = runtime.disk.create_file(&directory.path().join("plain"))?;
        let mut offset = 0;
        measure_appends("growing file", payload_bytes, || {
            file.write_all_at(&payload, offset).and_then(|()| file.sync()).expect("the disk works");
            offset += payload_bytes as u64;
        });
        let config = WalConfig { segment_bytes: SEGMENT_BYTES, spare_segment_count: 4 };
        let wal = Wal::open(&runtime, &directory.path().join("wal"), config, drop)?;
        for name in ["new segments", "recycled segments"] {
            measure_appends(name, payload_bytes, || {
                let mut batch = Batch::default();
                batch.push(0, &[&payload]);
                wal.append(batch).expect("the process runs").expect("the disk has space");
            });
            wal.release_below(wal.get_synced_sequence())?;
        }
    }
    Ok(())
}
