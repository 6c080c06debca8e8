//! Loads at `RLIMIT_DATA`. The limit applies to the process, so this file has one test.
#![cfg(target_os = "linux")]

use std::io::Write;
use std::path::Path;

use raftsearch_blockfile::{BlockCache, BlockFile, BlockFileWriter, BlockReader};
use raftsearch_simulation::Simulation;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

fn read_data_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmData:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

#[test]
fn extents_are_loaded_when_the_process_has_reached_its_limit() {
    let host = Simulation::new(0).add_host("host");
    let (disk, path, bytes) = (host.start().disk, Path::new("/file"), vec![7; 80 << 20]);
    let mut writer = BlockFileWriter::new(disk.create_file(path).unwrap());
    writer.begin_section("0").unwrap();
    writer.write_all(&bytes).unwrap();
    writer.finish().unwrap();
    let reader = BlockReader::open("file", disk.open_file(path).unwrap()).unwrap();
    let file = BlockFile::new(reader, &BlockCache::default());
    let section = file.get_section("0").unwrap();
    assert_eq!(section.read(0, 1).unwrap(), [7]);

    let limit = getrlimit(Resource::Data);
    setrlimit(Resource::Data, Rlimit { current: Some(read_data_bytes() + (1 << 20)), ..limit }).unwrap();
    let result = file.preload_blocks(|| true);
    setrlimit(Resource::Data, limit).unwrap();
    assert!(result.is_ok() && section.read_all().unwrap() == bytes);
}
