//! The log under crashes, damage and a full disk.

use std::path::{Path, PathBuf};

use proptest::prelude::*;
use raftsearch_runtime::Runtime;
use raftsearch_simulation::{DiskOperation, Exit, Host, Simulation};
use raftsearch_wal::{Batch, MAX_RECORD_BYTES, Record, RecordLocation, Wal, WalConfig, WalError};

const DIRECTORY: &str = "/wal";
const SECTOR_BYTES: usize = 512;
const SEGMENT_BYTES: u32 = 8 << 10;

struct Fixture {
    simulation: Simulation,
    host: Host,
    segment_bytes: u32,
    is_mirroring: bool,
}

impl Fixture {
    fn new(seed: u64, segment_bytes: u32) -> Self {
        let simulation = Simulation::new(seed);
        let host = simulation.add_host("node");
        let disk = host.start().disk;
        disk.create_directory(Path::new(DIRECTORY)).unwrap();
        disk.sync_directory(Path::new("/")).unwrap();
        Self { simulation, host, segment_bytes, is_mirroring: false }
    }

    /// Starts a new process and opens the log.
    fn open_log(&self) -> Result<(Wal, Vec<Record>), WalError> {
        let config = WalConfig { segment_bytes: self.segment_bytes, spare_segment_count: 2 };
        open_with_records(&self.host.start(), Path::new(DIRECTORY), config)
            .inspect(|(wal, _)| wal.set_mirroring(self.is_mirroring))
    }

    fn list_files(&self, extension: &str) -> Vec<PathBuf> {
        let paths = self.host.get_disk().list_files().into_iter().map(|(path, _)| path);
        paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
    }

    fn modify_segment(&self, index: usize, modify: impl FnOnce(&mut Vec<u8>)) {
        self.host.get_disk().modify_file(&self.list_files("wal")[index], modify).unwrap();
    }
}

fn open_with_records(runtime: &Runtime, directory: &Path, config: WalConfig) -> Result<(Wal, Vec<Record>), WalError> {
    let (mut records, mut replayed) = (Vec::new(), Vec::new());
    let wal = Wal::open(runtime, directory, config, |record| records.push(record))?;
    wal.replay_records(|record| replayed.push(record))?;
    assert!(records == replayed);
    Ok((wal, records))
}

/// The payload depends on the sequence, so that any replayed record can be checked by itself.
fn create_payload(sequence: u64, length: usize) -> Vec<u8> {
    (0..length as u64).map(|index| ((sequence * 31 + index) % 255 + 1) as u8).collect()
}

fn create_batch(wal: &Wal, lengths: &[usize]) -> Batch {
    let mut batch = Batch::default();
    for (sequence, &length) in (wal.get_synced_sequence() + 1..).zip(lengths) {
        let payload = create_payload(sequence, length);
        batch.push(sequence as u8, &[&payload[..length / 2], &payload[length / 2..]]);
    }
    batch
}

fn append_records(wal: &Wal, lengths: &[usize]) -> Vec<RecordLocation> {
    wal.append(create_batch(wal, lengths)).unwrap().unwrap()
}

/// Checks that `records` are intact and consecutive up to the end of the log, and returns their number.
fn check_records(wal: &Wal, records: &[Record]) -> usize {
    for (sequence, record) in (wal.get_synced_sequence() + 1 - records.len() as u64..).zip(records) {
        assert_eq!((record.location.sequence, record.kind), (sequence, sequence as u8));
        assert_eq!(record.payload, create_payload(sequence, record.payload.len()));
        assert_eq!(wal.read_record(record.location).unwrap(), record.payload);
    }
    records.len()
}

#[test]
fn batch_costs_one_sync_and_survives_power_loss() {
    let fixture = Fixture::new(1, 1 << 20);
    let (wal, _) = fixture.open_log().unwrap();
    let sync_count = fixture.host.get_disk().get_sync_count();
    let locations = append_records(&wal, &[0, 1, 700, 5_000]);
    assert_eq!(fixture.host.get_disk().get_sync_count(), sync_count + 1);
    fixture.host.cut_power();
    let (wal, records) = fixture.open_log().unwrap();
    assert_eq!(check_records(&wal, &records), 4);
    assert_eq!(records.iter().map(|record| record.location).collect::<Vec<_>>(), locations);
}

#[test]
fn tail_torn_at_every_byte_offset_keeps_all_earlier_batches() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    append_records(&wal, &[100, 600]);
    let tail_start = wal.get_end_position() as usize;
    let last = *append_records(&wal, &[300, 900]).last().unwrap();
    let tail_end = last.position as usize + 9 + last.length as usize;
    fixture.host.kill();
    let image = fixture.host.get_disk().create_image();
    let tears: [fn(&mut Vec<u8>, usize, usize); 3] = [
        |content, _, offset| content.truncate(offset),
        |content, _, offset| content[offset..].fill(0),
        |content, start, offset| content[start..=offset].fill(0),
    ];
    for offset in tail_start..tail_end {
        for tear in tears {
            fixture.host.kill();
            fixture.host.get_disk().restore_image(&image);
            fixture.modify_segment(0, |content| tear(content, tail_start, offset));
            let (wal, records) = fixture.open_log().unwrap();
            assert_eq!(check_records(&wal, &records), 2, "offset {offset}");
            append_records(&wal, &[50]);
            let (wal, records) = fixture.open_log().unwrap();
            assert_eq!(check_records(&wal, &records), 3, "offset {offset}");
        }
    }
}

#[test]
fn flipped_bit_before_the_last_batch_is_corruption_or_harmless_padding() {
    let fixture = Fixture::new(1, 2 << 10);
    let (wal, _) = fixture.open_log().unwrap();
    // Each batch fills its sector, and a segment holds three of them.
    for _ in 0..6 {
        append_records(&wal, &[200, 270]);
    }
    fixture.host.kill();
    let image = fixture.host.get_disk().create_image();
    for (segment_index, checked_bytes) in [(0, 4 * SECTOR_BYTES), (1, 3 * SECTOR_BYTES)] {
        for offset in 0..checked_bytes {
            fixture.host.kill();
            fixture.host.get_disk().restore_image(&image);
            fixture.modify_segment(segment_index, |content| content[offset] ^= 1 << (offset % 8));
            let is_header_padding = (32..SECTOR_BYTES).contains(&offset);
            match fixture.open_log() {
                Ok((wal, records)) if is_header_padding => assert_eq!(check_records(&wal, &records), 12),
                Err(WalError::Corruption { .. }) if !is_header_padding => {}
                other => {
                    panic!("segment {segment_index}, offset {offset}: {:?}", other.map(|(_, records)| records.len()))
                }
            }
        }
    }
}

#[test]
fn missing_segment_is_corruption() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    (0..3).for_each(|_| drop(append_records(&wal, &[5_000])));
    fixture.host.start().disk.remove_file(&fixture.list_files("wal")[1]).unwrap();
    assert!(matches!(fixture.open_log(), Err(WalError::Corruption { .. })));
}

#[test]
fn unknown_format_version_is_refused() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    fixture.open_log().unwrap();
    fixture.modify_segment(0, |content| {
        content[8] = 2;
        let checksum = crc32fast::hash(&content[..28]);
        content[28..32].copy_from_slice(&checksum.to_le_bytes());
    });
    assert!(matches!(fixture.open_log(), Err(WalError::UnsupportedVersion { version: 2, .. })));
}

#[test]
fn damaged_record_is_never_read_back() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    let locations = append_records(&wal, &[100, 100]);
    fixture.modify_segment(0, |content| content[locations[0].position as usize + 50] ^= 1);
    assert!(matches!(wal.read_record(locations[0]), Err(WalError::Corruption { .. })));
    assert_eq!(wal.read_record(locations[1]).unwrap(), create_payload(2, 100));
}

#[test]
fn released_segments_are_recycled_and_their_old_content_is_ignored() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    let first = append_records(&wal, &[400])[0];
    for _ in 0..200 {
        let sequence = append_records(&wal, &[400])[0].sequence;
        wal.release_below(sequence.saturating_sub(20)).unwrap();
    }
    assert!(matches!(wal.read_record(first), Err(WalError::Released { sequence: 1 })));
    assert!(fixture.list_files("wal").len() + fixture.list_files("spare").len() <= 4);
    assert_eq!(wal.list_segments().iter().map(|segment| segment.byte_count).sum::<u64>(), wal.get_byte_count());
    let (wal, records) = fixture.open_log().unwrap();
    assert_eq!(wal.get_synced_sequence(), 201);
    assert!((21..=36).contains(&check_records(&wal, &records)));
}

#[test]
fn crash_at_every_disk_operation_loses_no_acknowledged_record() {
    use rand::Rng;
    for (seed, exit) in (0..24).zip([Exit::PowerLoss, Exit::Killed].into_iter().cycle()) {
        for operation_count in 0..120 {
            let fixture =
                Fixture { is_mirroring: seed >= 12, ..Fixture::new(seed * 1_000 + operation_count, SEGMENT_BYTES) };
            let mut generator = fixture.simulation.create_generator();
            let (mut durable_sequence, mut released_below) = (0, 1);
            for crash_after in [operation_count, generator.random_range(0..30), 20] {
                fixture.host.get_disk().schedule_crash(crash_after, "", exit.clone());
                let (wal, records) = match fixture.open_log() {
                    Err(WalError::Io(_)) if !fixture.host.is_running() => continue,
                    result => result.unwrap(),
                };
                let first_sequence = wal.get_synced_sequence() + 1 - check_records(&wal, &records) as u64;
                assert!(first_sequence <= released_below && wal.get_synced_sequence() >= durable_sequence);
                assert_eq!(wal.get_synced_sequence() % 2, 0, "a batch was split");
                while fixture.host.is_running() {
                    durable_sequence = wal.get_synced_sequence();
                    released_below = released_below.max(durable_sequence.saturating_sub(5));
                    wal.release_below(released_below).ok();
                    wal.append(create_batch(&wal, &[generator.random_range(0..3_000), 10]));
                }
                if generator.random_bool(0.3) {
                    fixture.host.cut_power();
                }
            }
        }
    }
}

#[test]
fn full_disk_returns_the_batch_and_recovers() {
    for (available_bytes, is_mirroring) in (0..24_000).step_by(250).flat_map(|bytes| [(bytes, false), (bytes, true)]) {
        let fixture = Fixture { is_mirroring, ..Fixture::new(available_bytes, SEGMENT_BYTES) };
        let (wal, _) = fixture.open_log().unwrap();
        fixture.host.get_disk().set_available_bytes(Some(available_bytes));
        let refused =
            std::iter::repeat_with(|| wal.append(create_batch(&wal, &[1_000])).unwrap()).find_map(Result::err);
        let sequence = wal.get_synced_sequence();
        let image = fixture.host.get_disk().create_image();

        fixture.host.get_disk().set_available_bytes(None);
        assert_eq!(wal.append(refused.unwrap().batch).unwrap().unwrap()[0].sequence, sequence + 1);
        let (wal, records) = fixture.open_log().unwrap();
        assert_eq!(check_records(&wal, &records) as u64, sequence + 1);

        fixture.host.kill();
        fixture.host.get_disk().restore_image(&image);
        fixture.host.get_disk().set_available_bytes(Some(0));
        let (wal, records) = fixture.open_log().unwrap();
        assert_eq!(check_records(&wal, &records) as u64, sequence, "a refused batch was replayed");
    }
}

#[test]
fn small_batches_fit_in_the_reserve_of_a_full_disk() {
    let fixture = Fixture::new(1, 32 << 20);
    let (wal, _) = fixture.open_log().unwrap();
    append_records(&wal, &[10]);
    fixture.host.get_disk().set_available_bytes(Some(0));
    (0..250).for_each(|_| drop(append_records(&wal, &[100])));
    assert!(fixture.host.get_disk().list_files().iter().map(|(_, length)| length).sum::<u64>() < 300 << 10);
}

#[test]
fn zeros_of_an_extension_that_fills_the_disk_count_as_preallocated() {
    let fixture = Fixture::new(1, 32 << 20);
    let (wal, _) = fixture.open_log().unwrap();
    fixture.host.get_disk().set_available_bytes(Some(100 << 10));
    append_records(&wal, &[10]);
    assert!((96 << 10..100 << 10).contains(&wal.get_preallocated_bytes()), "{}", wal.get_preallocated_bytes());
}

#[test]
fn failed_sync_aborts_the_process() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    fixture.host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
    assert!(wal.append(create_batch(&wal, &[10])).is_none());
    assert!(matches!(fixture.host.get_exit(), Some(Exit::Aborted(reason)) if reason.contains("fdatasync")));
}

#[test]
fn truncated_batch_keeps_its_first_records() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    let mut batch = create_batch(&wal, &[10, 20, 30]);
    batch.truncate(1);
    batch.push(2, &[&create_payload(2, 5)]);
    wal.append(batch).unwrap().unwrap();
    let (wal, records) = fixture.open_log().unwrap();
    assert_eq!(check_records(&wal, &records), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn largest_record_round_trips_through_real_files() {
    let runtime: Runtime = raftsearch_runtime::system::create_runtime();
    let directory = tempfile::tempdir().unwrap();
    let (wal, _) = open_with_records(&runtime, directory.path(), WalConfig::default()).unwrap();
    for length in [100, MAX_RECORD_BYTES, 100] {
        append_records(&wal, &[length]);
    }
    let (wal, records) = open_with_records(&runtime, directory.path(), WalConfig::default()).unwrap();
    assert_eq!((check_records(&wal, &records), wal.list_segments().len()), (3, 3));
    wal.release_below(3).unwrap();
    let lengths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
    assert!(lengths.sum::<u64>() < 1 << 20, "the oversized segment was kept");
}

proptest! {
    #[test]
    fn arbitrary_damage_yields_an_error_or_intact_records(
        edits in prop::collection::vec((0..3usize, any::<prop::sample::Index>(), 0..4u8, any::<Vec<u8>>()), 1..4),
    ) {
        let fixture = Fixture::new(1, SEGMENT_BYTES);
        let (wal, _) = fixture.open_log().unwrap();
        (0..12).for_each(|_| drop(append_records(&wal, &[3, 1_200, 40])));
        for (segment_index, index, edit, bytes) in edits {
            fixture.modify_segment(segment_index, |content| {
                let offset = index.index(content.len() + 1);
                let sector = offset - offset % SECTOR_BYTES;
                match edit {
                    0 => content.truncate(offset),
                    1 => drop(content.splice(offset..offset, bytes)),
                    2 => content[sector..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new),
                    _ => content.copy_within(sector.., 0),
                }
            });
        }
        match fixture.open_log() {
            Ok((wal, records)) => prop_assert_eq!(check_records(&wal, &records) % 3, 0),
            Err(error) => prop_assert!(matches!(error, WalError::Corruption { .. }), "{error}"),
        }
    }
}

#[test]
fn batch_that_is_replayed_after_its_sync_failed_survives_power_loss() {
    let mut replayed_count = 0;
    for seed in 0..20 {
        let fixture = Fixture::new(seed, SEGMENT_BYTES);
        let (wal, _) = fixture.open_log().unwrap();
        fixture.host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
        assert!(wal.append(create_batch(&wal, &[2_000])).is_none());
        fixture.host.get_disk().set_failing_operation(None);
        let (wal, replayed) = fixture.open_log().unwrap();
        replayed_count += replayed.len();
        append_records(&wal, &[100]);
        fixture.host.cut_power();
        let (wal, records) = fixture.open_log().unwrap();
        assert_eq!(check_records(&wal, &records), replayed.len() + 1, "seed {seed}");
    }
    assert!(replayed_count > 0);
}

#[test]
fn appends_and_releases_need_no_free_file_descriptor() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    for operation in [None, Some(DiskOperation::Open), None] {
        fixture.host.get_disk().set_failing_operation(operation);
        wal.release_below(2).unwrap();
        (0..3).for_each(|_| drop(append_records(&wal, &[5_000])));
        assert_eq!(wal.begin_purge().is_ok(), operation.is_none());
    }
    fixture.host.cut_power();
    let (wal, records) = fixture.open_log().unwrap();
    assert_eq!(check_records(&wal, &records), 8);
}

#[test]
fn transient_errors_other_than_of_syncs_only_delay_appends() {
    for (operation, substring) in
        [(DiskOperation::Write, ""), (DiskOperation::Write, ".spare"), (DiskOperation::Read, "")]
    {
        let fixture = Fixture::new(1, SEGMENT_BYTES);
        let ((wal, _), disk) = (fixture.open_log().unwrap(), fixture.host.get_disk());
        disk.set_failing_paths(substring);
        let mut refusal_count = 0;
        for _ in 0..10 {
            disk.set_failing_operation(Some(operation));
            let result = wal.append(create_batch(&wal, &[3_000])).unwrap();
            disk.set_failing_operation(None);
            if let Err(refused) = result {
                assert!(!refused.is_disk_full());
                wal.append(refused.batch).unwrap().unwrap();
                refusal_count += 1;
            }
        }
        disk.set_failing_operation(Some(operation));
        assert!(wal.begin_purge().is_err() && fixture.host.is_running() && refusal_count >= 4);
        disk.set_failing_operation(None);
        append_records(&wal, &[10]);
        fixture.host.cut_power();
        let (wal, records) = fixture.open_log().unwrap();
        assert_eq!(check_records(&wal, &records), 11);
    }
}

#[test]
fn write_errors_that_last_for_a_minute_abort_the_process() {
    let fixture = Fixture::new(1, SEGMENT_BYTES);
    let (wal, _) = fixture.open_log().unwrap();
    fixture.host.get_disk().set_failing_operation(Some(DiskOperation::Write));
    for is_running in [true, true, false] {
        wal.append(create_batch(&wal, &[10]));
        assert_eq!(fixture.host.is_running(), is_running);
        fixture.simulation.block_on(fixture.simulation.sleep(std::time::Duration::from_secs(40)));
    }
}

/// Leaves one mirrored segment with three records, the last of which ends in its third block.
fn create_mirrored_log() -> (Fixture, Wal, Vec<RecordLocation>) {
    let fixture = Fixture { is_mirroring: true, ..Fixture::new(1, 32 << 10) };
    let (wal, _) = fixture.open_log().unwrap();
    append_records(&wal, &[10]);
    let locations = [100, 9_000, 100].map(|length| append_records(&wal, &[length])[0]);
    assert_eq!(wal.find_unmirrored_end(), Some(2 * SECTOR_BYTES as u64));
    wal.release_below(2).unwrap();
    assert_eq!(wal.find_unmirrored_end(), None);
    (fixture, wal, locations.into())
}

#[test]
fn mirrored_log_survives_the_loss_of_any_block() {
    for (offset, is_unreadable) in (0..32 << 10).step_by(4096).flat_map(|offset| [(offset, false), (offset, true)]) {
        let (fixture, wal, locations) = create_mirrored_log();
        if is_unreadable {
            fixture.host.get_disk().set_unreadable_offset(&fixture.list_files("wal")[0], offset as u64).unwrap();
        } else {
            fixture.modify_segment(0, |content| content[offset..offset + 4096].fill(0));
        }
        assert!(locations.into_iter().all(|location| wal.read_record(location).is_ok()));
        fixture.host.cut_power();
        let (wal, records) = fixture.open_log().unwrap();
        assert_eq!(check_records(&wal, &records), 3, "offset {offset}");
    }
}

#[test]
fn damage_to_both_copies_of_a_batch_is_corruption() {
    let (fixture, ..) = create_mirrored_log();
    fixture.modify_segment(0, |content| [600, 4096 + 600].into_iter().for_each(|offset| content[offset] ^= 1));
    assert!(matches!(fixture.open_log(), Err(WalError::Corruption { .. })));
}
