//! Eviction, and files that change while they are open.

use std::path::Path;

use raftsearch_blockfile::{
    BLOCK_BYTES, BlockCache, BlockFile, BlockFileWriter, BlockReader, Priority, ReadScope, Section,
};
use raftsearch_simulation::{Host, Simulation};

const EXTENT_BYTES: usize = 2 << 20;
const FILE_BYTES: usize = 8 * EXTENT_BYTES;
const PATH: &str = "/file";

/// An open file of one section, each of whose 32-bit words is its own offset.
struct Fixture {
    host: Host,
    cache: BlockCache,
    file: BlockFile,
    section: Section,
}

impl Fixture {
    fn new(cache: BlockCache) -> Self {
        let host = Simulation::new(0).add_host("host");
        let mut writer = BlockFileWriter::new(host.start().disk.create_file(Path::new(PATH)).unwrap());
        writer.write_section("words", &Vec::from_iter((0..FILE_BYTES as u32).step_by(4))).unwrap();
        let file = BlockFile::new(BlockReader::open("file", writer.finish().unwrap().0).unwrap(), &cache);
        Self { host, cache, section: file.get_section("words").unwrap(), file }
    }

    fn with_capacity(capacity_bytes: usize) -> Self {
        Self::new(BlockCache::create_for_simulation(capacity_bytes as u64))
    }

    fn read_word(&self, offset: usize) -> Result<usize, String> {
        let _scope = ReadScope::enter();
        self.section.read_value::<u32>(offset).map(|word| word as usize).map_err(|error| error.to_string())
    }

    fn get_used_bytes(&self) -> usize {
        self.cache.get_statistics().used_bytes as usize
    }

    fn count_misses(&self, offsets: impl IntoIterator<Item = usize>) -> u64 {
        let miss_count = self.cache.get_statistics().miss_count;
        offsets.into_iter().for_each(|offset| assert_eq!(self.read_word(offset), Ok(offset)));
        self.cache.get_statistics().miss_count - miss_count
    }
}

#[test]
fn damage_after_a_read_is_invisible_until_the_eviction_and_then_an_error() {
    let path = Path::new(PATH);
    let flip_bit = |host: &Host| host.get_disk().modify_file(path, |bytes| bytes[5000] ^= 1).unwrap();
    let truncate_file = |host: &Host| host.get_disk().modify_file(path, |bytes| bytes.truncate(5000)).unwrap();
    let fail_reads = |host: &Host| host.get_disk().set_unreadable_offset(path, 5000).unwrap();
    let cases = [
        (&flip_bit as &dyn Fn(&Host), "the checksum of the block at offset 4096 differs"),
        (&truncate_file, "cannot read 4096 bytes at offset 4096"),
        (&fail_reads, "os error 5"),
    ];
    for (damage_file, expected_message) in cases {
        let fixture = Fixture::with_capacity(FILE_BYTES);
        assert_eq!(fixture.read_word(5000), Ok(5000));
        damage_file(&fixture.host);
        assert_eq!(fixture.read_word(5000), Ok(5000));
        assert!(fixture.file.check_reads().is_ok());
        fixture.cache.set_capacity(0);
        for _ in 0..2 {
            let message = fixture.read_word(5000).unwrap_err();
            assert!(message.contains(expected_message), "{message}");
        }
        assert!(fixture.file.check_reads().is_err() && fixture.file.verify_all_blocks().is_err());
    }
}

#[test]
fn borrowed_bytes_survive_evictions_until_their_scope_ends() {
    let fixture = Fixture::with_capacity(0);
    let scope = ReadScope::enter();
    let borrowed = fixture.section.read_slice::<u32>(8, 1).unwrap();
    for offset in (0..FILE_BYTES).step_by(EXTENT_BYTES) {
        assert_eq!(ReadScope::run_step(|| fixture.read_word(offset)), Ok(offset));
        assert!(fixture.get_used_bytes() <= 2 * (64 << 10));
    }
    assert_eq!(borrowed, [8]);
    drop(scope);
    fixture.cache.set_capacity(0);
    assert_eq!((fixture.get_used_bytes(), fixture.cache.count_pinned_files()), (0, 0));

    let borrowed_without_scope = fixture.section.read_slice::<u32>(8, 1).unwrap();
    fixture.cache.set_capacity(0);
    assert_eq!((borrowed_without_scope[0], fixture.cache.count_pinned_files()), (8, 1));
}

#[test]
fn concurrent_readers_never_see_an_evicted_block() {
    let Fixture { section, cache, host: _host, .. } = Fixture::new(BlockCache::new(0));
    let has_evicted = || cache.get_statistics().loaded_bytes > 2 * FILE_BYTES as u64;
    let read_randomly = |seed: usize| {
        // A descheduled thread's scope delays evictions, so a loaded machine may need more rounds.
        for round in (0..200_000).take_while(|&round| round < 2000 || !has_evicted()) {
            let _scope = ReadScope::enter();
            let offsets = [1, 2].map(|factor| (seed + round * factor) * 2_654_435_761 % (FILE_BYTES / 4 - 1500) * 4);
            for (offset, words) in offsets.map(|offset| (offset, section.read_slice::<u32>(offset, 1500).unwrap())) {
                assert!(words.iter().copied().eq((offset as u32..).step_by(4).take(1500)), "offset {offset}");
            }
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || read_randomly(seed * 7919)))));
    assert!(has_evicted(), "nothing was evicted");
}

#[test]
fn preload_keeps_the_bytes_that_another_thread_has_borrowed() {
    let Fixture { section, cache, file, host: _host } = Fixture::new(BlockCache::default());
    let _scope = ReadScope::enter();
    let offsets = Vec::from_iter((0..FILE_BYTES).step_by(EXTENT_BYTES / 2));
    let words = Vec::from_iter(offsets.iter().map(|&offset| &section.read_slice::<u32>(offset, 1).unwrap()[0]));
    std::thread::scope(|scope| {
        let preload = scope.spawn(|| file.preload_blocks(|| true).unwrap());
        while !preload.is_finished() {
            assert!(std::hint::black_box(&words).iter().map(|&&word| word as usize).eq(offsets.iter().copied()));
        }
    });
    assert!(
        section.read_slice::<u32>(0, FILE_BYTES / 4).unwrap().iter().copied().eq((0..FILE_BYTES as u32).step_by(4))
    );
    let statistics = cache.get_statistics();
    assert_eq!((statistics.miss_count as usize, statistics.used_bytes as usize), (offsets.len(), FILE_BYTES));
}

#[test]
fn random_reads_load_single_pages_and_a_scan_reads_ahead_without_evicting_them() {
    let fixture = Fixture::with_capacity(2 * EXTENT_BYTES);
    let offsets = [400_000, 100_000, 900_000];
    assert_eq!(fixture.count_misses(offsets), 3);
    assert!(fixture.get_used_bytes() <= 3 * (64 << 10));
    let miss_count = fixture.count_misses((EXTENT_BYTES..FILE_BYTES).step_by(BLOCK_BYTES));
    assert!(miss_count < 100, "{miss_count} misses");
    assert!(fixture.get_used_bytes() < 3 * EXTENT_BYTES);
    assert_eq!(fixture.count_misses(offsets), 0);
}

#[test]
fn preload_takes_high_priorities_first_and_closing_frees_the_memory() {
    let fixture = Fixture::with_capacity(FILE_BYTES / 2);
    fixture.section.slice(0, FILE_BYTES / 2).unwrap().set_priority(Priority::Low);
    assert!(fixture.cache.preload_files(EXTENT_BYTES));
    assert!(!fixture.cache.preload_files(FILE_BYTES));
    assert_eq!(fixture.get_used_bytes(), FILE_BYTES / 2);
    assert_eq!(fixture.count_misses((FILE_BYTES / 2..FILE_BYTES).step_by(BLOCK_BYTES)), 0);
    let cache = fixture.cache.clone();
    drop(fixture);
    assert_eq!(cache.get_statistics().used_bytes, 0);
}

#[test]
fn replacement_evicts_other_files_for_half_of_the_cache_and_loads_the_rest_by_block() {
    let old = Fixture::with_capacity(FILE_BYTES);
    old.file.preload_blocks(|| true).unwrap();
    let new = Fixture::new(old.cache.clone());
    new.section.slice(2 * EXTENT_BYTES, 6 * EXTENT_BYTES).unwrap().set_priority(Priority::Medium);
    new.file.preload_replacement(|| true).unwrap();
    assert!(new.get_used_bytes() <= FILE_BYTES);
    drop(old);
    assert_eq!(new.count_misses((0..4 * EXTENT_BYTES).step_by(BLOCK_BYTES)), 0);
    assert_eq!(new.count_misses((7 * EXTENT_BYTES..FILE_BYTES).step_by(16 * BLOCK_BYTES)), 32);
}

#[test]
#[cfg(target_os = "linux")]
fn pages_of_a_closed_file_serve_the_next_one_within_the_capacity() {
    let Fixture { cache, file, section, .. } = Fixture::with_capacity(4 * FILE_BYTES);
    let get_spare_bytes = || cache.get_statistics().spare_bytes as usize;
    file.preload_blocks(|| true).unwrap();
    drop((file, section));
    assert_eq!((cache.get_statistics().used_bytes, get_spare_bytes()), (0, FILE_BYTES));

    let expected = vec![7u8; 2 * EXTENT_BYTES + EXTENT_BYTES / 2];
    let host = Simulation::new(0).add_host("other");
    let mut writer = BlockFileWriter::new(host.start().disk.create_file(Path::new(PATH)).unwrap());
    writer.write_section("bytes", &expected).unwrap();
    let file = BlockFile::new(BlockReader::open("file", writer.finish().unwrap().0).unwrap(), &cache);
    file.preload_blocks(|| true).unwrap();
    assert_eq!(get_spare_bytes(), FILE_BYTES - 3 * EXTENT_BYTES);

    cache.set_capacity(5 * EXTENT_BYTES as u64);
    assert_eq!(get_spare_bytes(), 2 * EXTENT_BYTES);
    (0..30).for_each(|_| cache.release_page_cache());
    assert_eq!(get_spare_bytes(), 0);
    let _scope = ReadScope::enter();
    assert!(file.get_section("bytes").unwrap().read_all().unwrap() == expected);
}
