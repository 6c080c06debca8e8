//! Reads of searches from an oversubscribed cache, on the real disk and the simulated one.

use std::path::Path;
use std::time::Duration;

use raftsearch_blockfile::{
    BLOCK_BYTES, BlockCache, BlockFile, BlockFileWriter, BlockReader, Priority, ReadScope, Section, load_in_batches,
};
use raftsearch_runtime::{Interruption, JobLimits, Runtime, system};
use raftsearch_simulation::Simulation;

const EXTENT_BYTES: usize = 2 << 20;
/// The last block is incomplete.
const FILE_BYTES: usize = 8 * EXTENT_BYTES - 100;

/// An open file of one section, each of whose 32-bit words is its own offset. The cache holds three extents.
struct Fixture<'a> {
    runtime: Runtime,
    path: &'a Path,
    cache: BlockCache,
    file: BlockFile,
    section: Section,
}

fn run_on_both_disks(test: impl Fn(&Fixture)) {
    let (directory, host) = (tempfile::tempdir().unwrap(), Simulation::new(0).add_host("host"));
    for (runtime, path) in [(system::create_runtime(), directory.path().join("file")), (host.start(), "/file".into())] {
        let mut writer = BlockFileWriter::new(runtime.disk.create_file(&path).unwrap());
        writer.write_section("words", &Vec::from_iter((0..FILE_BYTES as u32).step_by(4))).unwrap();
        let cache = BlockCache::create_for_simulation(3 * EXTENT_BYTES as u64);
        let file = BlockFile::new(BlockReader::open("file", writer.finish().unwrap().0).unwrap(), &cache);
        test(&Fixture { runtime, path: &path, cache, section: file.get_section("words").unwrap(), file });
    }
}

impl Fixture<'_> {
    fn run_job<T>(&self, time_slice: Option<Duration>, job: impl FnOnce() -> T) -> Result<T, Interruption> {
        self.runtime.run_interruptible(JobLimits { time_slice, ..JobLimits::default() }, || {
            let _scope = ReadScope::enter();
            job()
        })
    }

    /// Reads the first word, and then those at `offsets` in a batch.
    fn read_words(&self, offsets: &[usize]) -> Vec<Option<usize>> {
        let read_word = |&offset| self.section.read_slice::<u32>(offset, 1).ok();
        let read_all = || {
            read_word(&0);
            load_in_batches(|| offsets.iter().for_each(|offset| _ = read_word(offset)));
            let words = Vec::from_iter(offsets.iter().map(read_word));
            words.into_iter().map(|word| Some(word?[0] as usize)).collect()
        };
        self.run_job(None, read_all).unwrap()
    }

    fn check_words(&self, offsets: &[usize]) {
        assert!(self.read_words(offsets).into_iter().eq(offsets.iter().copied().map(Some)));
    }

    fn is_cached(&self, offset: usize) -> bool {
        let result = self.run_job(Some(Duration::from_secs(1)), || self.section.read_value::<u32>(offset));
        assert!(result == Ok(Ok(offset as u32)) || result == Err(Interruption::DiskRead), "{result:?}");
        result.is_ok()
    }
}

#[test]
fn a_job_with_a_time_slice_reads_no_file_and_finds_no_damage() {
    run_on_both_disks(|fixture| {
        assert!(!fixture.is_cached(0) && fixture.file.check_reads().is_ok());
        assert_eq!(fixture.cache.get_statistics().loaded_bytes, 0);
    });
}

#[test]
fn scattered_blocks_take_one_batch_and_no_capacity() {
    run_on_both_disks(|fixture| {
        fixture.check_words(&Vec::from_iter((1..300).map(|index| index * 50_000).chain([FILE_BYTES - 4])));
        let statistics = fixture.cache.get_statistics();
        assert_eq!((statistics.batch_count, statistics.miss_count, statistics.used_bytes), (2, 301, 0));
    });
}

#[test]
fn blocks_beyond_the_buffer_overwrite_no_earlier_ones() {
    run_on_both_disks(|fixture| fixture.check_words(&Vec::from_iter((0..FILE_BYTES).step_by(3 * BLOCK_BYTES))));
}

#[test]
fn a_step_keeps_what_was_read_before_it() {
    run_on_both_disks(|fixture| {
        let read_all = || {
            let words = fixture.section.read_slice::<u32>(BLOCK_BYTES - 4, 2).unwrap();
            for offset in (0..FILE_BYTES).step_by(EXTENT_BYTES) {
                assert_eq!(ReadScope::run_step(|| fixture.section.read_value(offset)), Ok(offset as u32));
            }
            words.to_vec()
        };
        assert_eq!(fixture.run_job(None, read_all), Ok(vec![4092, 4096]));
    });
}

#[test]
fn damage_and_truncation_fail_only_their_own_reads_of_a_batch() {
    run_on_both_disks(|fixture| {
        let file = fixture.runtime.disk.open_file(fixture.path).unwrap();
        file.write_all_at(&[0xff], 10 * BLOCK_BYTES as u64 + 99).unwrap();
        file.set_length(EXTENT_BYTES as u64 + 8).unwrap();
        let offsets = [10 * BLOCK_BYTES, 11 * BLOCK_BYTES, 99 * BLOCK_BYTES, EXTENT_BYTES];
        assert_eq!(fixture.read_words(&offsets), [None, Some(offsets[1]), Some(offsets[2]), None]);
        assert!(fixture.file.check_reads().is_err());
    });
}

#[test]
fn busy_extents_replace_idle_ones_and_outlast_a_scan() {
    run_on_both_disks(|fixture| {
        for busy_offsets in [[2 * EXTENT_BYTES, 3 * EXTENT_BYTES], [5 * EXTENT_BYTES, 6 * EXTENT_BYTES]] {
            for _ in 0..40 {
                fixture.run_job(None, || busy_offsets.map(|offset| fixture.section.read(offset, 4).is_ok())).unwrap();
                fixture.cache.update_hot_set();
            }
            for offset in (0..FILE_BYTES).step_by(BLOCK_BYTES) {
                ReadScope::run_step(|| fixture.section.read_value::<u32>(offset)).unwrap();
            }
            assert_eq!(busy_offsets.map(|offset| fixture.is_cached(offset)), [true; 2]);
            assert!(fixture.cache.get_statistics().used_bytes <= 3 * EXTENT_BYTES as u64);
        }
    });
}

#[test]
fn index_blocks_are_loaded_without_a_read_and_outlast_busy_extents() {
    run_on_both_disks(|fixture| {
        // One block of each extent stays an index block.
        let index_offsets = Vec::from_iter((0..8).map(|extent| extent * EXTENT_BYTES));
        for offset in index_offsets.iter().map(|offset| offset + BLOCK_BYTES) {
            let length = (EXTENT_BYTES - BLOCK_BYTES).min(FILE_BYTES - offset);
            fixture.section.slice(offset, length).unwrap().set_priority(Priority::Medium);
        }
        fixture.cache.update_hot_set();
        assert!(index_offsets.iter().all(|&offset| fixture.is_cached(offset)) && !fixture.is_cached(BLOCK_BYTES));
        assert!(fixture.cache.get_statistics().used_bytes < EXTENT_BYTES as u64);
        for _ in 0..10 {
            fixture.check_words(&Vec::from_iter(index_offsets.iter().map(|offset| offset + EXTENT_BYTES / 2)));
            fixture.cache.update_hot_set();
            assert!(index_offsets.iter().all(|&offset| fixture.is_cached(offset)));
        }
        assert!(fixture.cache.get_statistics().used_bytes > 2 * EXTENT_BYTES as u64);
    });
}
