//! The allocator at the limit of the address space. The limit applies to the process, so this file has one test.
#![cfg(target_os = "linux")]

use raftsearch_runtime::system::{Allocator, create_limited_runtime};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn a_mapped_block_grows_into_free_arenas_when_no_further_mapping_is_allowed() {
    let _runtime = create_limited_runtime(Some(2 << 30));
    let mut block = vec![7_u8; 2 << 20];
    drop(std::hint::black_box(vec![vec![1_u8; 900 << 10]; 200]));
    let limit = getrlimit(Resource::Data);
    setrlimit(Resource::Data, Rlimit { current: Some(1 << 20), ..limit }).unwrap();
    let result = block.try_reserve_exact(1 << 20);
    setrlimit(Resource::Data, limit).unwrap();
    assert_eq!(result, Ok(()));
    assert!(block.iter().all(|&byte| byte == 7));
}
