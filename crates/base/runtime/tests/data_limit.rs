//! `RLIMIT_DATA` and the allocator are global, so this test has a process of its own.
#![cfg(target_os = "linux")]

use std::hint::black_box;
use std::thread;
use std::time::Duration;

use raftsearch_runtime::system::{Allocator, create_limited_runtime};
use rustix::process::{Resource, Rlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn a_large_block_waits_for_small_ones_and_takes_their_place_under_the_limit() {
    let _runtime = create_limited_runtime(Some(1 << 30));
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let data_line = status.lines().find(|line| line.starts_with("VmData:")).unwrap();
    let used_kib: u64 = data_line.split_whitespace().nth(1).unwrap().parse().unwrap();
    setrlimit(Resource::Data, Rlimit { current: Some((used_kib << 10) + (600 << 20)), maximum: None }).unwrap();

    let small_blocks: Vec<Vec<u8>> = (0..100_000).map(|_| vec![1; 4096]).collect();
    let waiter = thread::spawn(|| black_box(vec![2_u8; 400 << 20]).pop());
    thread::sleep(Duration::from_millis(100));
    drop(black_box(small_blocks));
    // A thread that goes on allocating returns its empty pages.
    while !waiter.is_finished() {
        black_box(vec![0_u8; 128 << 10]);
    }
    assert_eq!(waiter.join().unwrap(), Some(2));
}
