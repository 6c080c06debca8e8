//! Files that repair themselves.

use super::*;

const PATH: &str = "/file";

/// Writes a file with parity blocks, damages it at `offsets` before or after it is opened, and reads it. Returns whether the
/// reads succeeded, and then asserts that they were right and have restored the file.
fn read_damaged_file(length: usize, is_open: bool, offsets: &[usize], is_unreadable: bool) -> bool {
    let layout = FileLayout { has_parity: true, has_directory_copy: false, has_padding: true };
    read_damaged_layout(layout, length, is_open, offsets, is_unreadable)
}

fn read_damaged_layout(
    layout: FileLayout,
    length: usize,
    is_open: bool,
    offsets: &[usize],
    is_unreadable: bool,
) -> bool {
    let (host, content, path) = (Simulation::new(0).add_host("host"), create_bytes(length), Path::new(PATH));
    let disk = host.start().disk;
    let mut writer = BlockFileWriter::new(disk.create_file(path).unwrap()).with_layout(layout);
    writer.write_section("0", &content).unwrap();
    writer.finish().unwrap();
    let expected_file = host.get_disk().read_file(path).unwrap();
    let open = || BlockReader::open("file", disk.open_file(path).unwrap());
    let earlier_reader = is_open.then(open);
    for offset in offsets.iter().map(|offset| offset % expected_file.len()) {
        match is_unreadable {
            true => host.get_disk().set_unreadable_offset(path, offset as u64).unwrap(),
            false => host.get_disk().modify_file(path, |bytes| bytes[offset] ^= 4).unwrap(),
        }
    }
    let read = || {
        let file = BlockFile::new(earlier_reader.unwrap_or_else(open)?, &BlockCache::default());
        assert!(file.get_section("0")?.read_all()? == content);
        file.verify_all_blocks()
    };
    read().inspect(|()| assert!(host.get_disk().read_file(path).unwrap() == expected_file)).is_ok()
}

#[test]
fn any_one_damaged_or_unreadable_byte_of_an_open_file_is_repaired() {
    for (length, step) in [(1, 61), (2 * BLOCK_BYTES, 61), (257 * BLOCK_BYTES + 9, 4093)] {
        let last_offset = if length > 1 << 20 { 2 << 20 } else { length + 2 * BLOCK_BYTES + 100 };
        for (index, offset) in (0..last_offset).rev().step_by(step).enumerate() {
            assert!(read_damaged_file(length, true, &[offset], index % 2 == 1), "offset {offset} of {length}");
        }
    }
}

#[test]
fn damaged_blocks_and_checksums_of_a_closed_file_are_repaired() {
    for block in [0, 128, 129, 130, 131, 132] {
        for is_unreadable in [false, true] {
            assert!(read_damaged_file(130 * BLOCK_BYTES, false, &[block * BLOCK_BYTES + 7], is_unreadable));
        }
    }
}

#[test]
fn two_damaged_blocks_are_repaired_only_in_different_stripes() {
    for (blocks, is_repaired) in [([127, 128], true), ([0, 127], false), ([0, 130], false), ([0, 131], true)] {
        let offsets = blocks.map(|block| block * BLOCK_BYTES);
        assert_eq!(read_damaged_file(130 * BLOCK_BYTES, true, &offsets, false), is_repaired, "{blocks:?}");
    }
}

#[test]
fn verification_reads_the_disk_instead_of_the_page_cache() {
    let mut cached_count = 0;
    for seed in 0..20 {
        let (host, path) = (Simulation::new(seed).add_host("host"), Path::new(PATH));
        let (disk, bytes) = (host.start().disk, write_file(&[create_bytes(10_000)], usize::MAX));
        let file = disk.create_file(path).unwrap();
        disk.sync_directory(Path::new("/")).unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        host.get_disk().set_failing_operation(Some(raftsearch_simulation::DiskOperation::Sync));
        file.sync().unwrap_err();
        if host.get_disk().read_file(path).unwrap() == bytes {
            let is_verified = BlockReader::open("file", file).unwrap().verify_all_blocks().is_ok();
            host.cut_power();
            assert_eq!(is_verified, host.get_disk().read_file(path).unwrap() == bytes, "seed {seed}");
            cached_count += 1;
        }
    }
    assert!(cached_count > 0);
}

#[test]
fn any_one_damaged_or_unreadable_byte_of_a_closed_file_with_a_directory_copy_is_repaired() {
    for (length, has_padding) in
        [(1, true), (2 * BLOCK_BYTES, true), (257 * BLOCK_BYTES, true), (500 * BLOCK_BYTES, false)]
    {
        let layout = FileLayout { has_parity: true, has_directory_copy: true, has_padding };
        let host = Simulation::new(0).add_host("host");
        let disk = host.start().disk;
        let mut writer = BlockFileWriter::new(disk.create_file(Path::new(PATH)).unwrap()).with_layout(layout);
        writer.write_section("0", &create_bytes(length)).unwrap();
        let file_length = writer.finish().unwrap().0.get_length().unwrap() as usize;
        for (index, offset) in (0..file_length).rev().step_by(61).take(3 * BLOCK_BYTES / 61).enumerate() {
            assert!(
                read_damaged_layout(layout, length, false, &[offset], index % 2 == 1),
                "offset {offset} of {length}"
            );
        }
    }
}
