//! Counts the mappings of the process, so this file has one test.
#![cfg(target_os = "linux")]

use std::path::Path;

use raftsearch_blockfile::{BLOCK_BYTES, BlockCache, BlockFile, BlockFileWriter, BlockReader, ReadScope};
use raftsearch_simulation::Simulation;

const FILE_BYTES: usize = 16 << 20;

fn count_mappings() -> usize {
    std::fs::read_to_string("/proc/self/maps").unwrap().lines().count()
}

#[test]
fn scattered_reads_with_strict_commit_take_a_bounded_number_of_mappings() {
    let host = Simulation::new(0).add_host("host");
    let (disk, path) = (host.start().disk, Path::new("/file"));
    let mut writer = BlockFileWriter::new(disk.create_file(path).unwrap());
    writer.write_section("0", &vec![7_u8; FILE_BYTES]).unwrap();
    writer.finish().unwrap();
    let (cache, initial_count) = (BlockCache::create_with_strict_commit(1 << 30), count_mappings());
    let open_section = |_| {
        let reader = BlockReader::open("file", disk.open_file(path).unwrap()).unwrap();
        BlockFile::new(reader, &cache).get_section("0").unwrap()
    };
    let sections = Vec::from_iter((0..400).map(open_section));
    // These are 25,600 isolated blocks, which take a tenth of the capacity.
    for section in &sections {
        for offset in (0..FILE_BYTES).step_by(64 * BLOCK_BYTES) {
            let _scope = ReadScope::enter();
            assert_eq!(section.read(offset, 1).unwrap(), [7]);
        }
    }
    assert!((20_000..35_000).contains(&(count_mappings() - initial_count)), "{} mappings", count_mappings());
    cache.set_capacity(0);
    assert!(count_mappings() < initial_count + 1000, "{} mappings", count_mappings());
}
