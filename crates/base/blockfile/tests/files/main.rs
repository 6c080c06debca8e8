//! Round trips and damage.

mod bypass;
mod cache;
mod parity;
mod read_errors;

use std::io::Write;
use std::path::Path;

use proptest::prelude::*;
use raftsearch_blockfile::{
    BLOCK_BYTES, BlockCache, BlockFile, BlockFileWriter, BlockReader, Corruption, FileLayout, SECTION_ALIGNMENT,
    Section,
};
use raftsearch_simulation::Simulation;

/// Returns the file whose section `i` is called `i` and is written in pieces of `piece_length` bytes.
fn write_file(sections: &[Vec<u8>], piece_length: usize) -> Vec<u8> {
    let host = Simulation::new(0).add_host("host");
    let (disk, path) = (host.start().disk, Path::new("/file"));
    let mut writer = BlockFileWriter::new(disk.create_file(path).unwrap());
    for (index, bytes) in sections.iter().enumerate() {
        writer.begin_section(&index.to_string()).unwrap();
        bytes.chunks(piece_length).for_each(|piece| writer.write_all(piece).unwrap());
        assert_eq!(writer.get_section_length(), bytes.len() as u64);
    }
    writer.finish().unwrap();
    host.get_disk().read_file(path).unwrap()
}

fn open_file(bytes: &[u8]) -> Result<BlockFile, Corruption> {
    let host = Simulation::new(0).add_host("host");
    let file = host.start().disk.create_file(Path::new("/file")).unwrap();
    file.write_all_at(bytes, 0).unwrap();
    Ok(BlockFile::new(BlockReader::open("file", file)?, &BlockCache::default()))
}

fn create_bytes(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index * 31 + index / 251) as u8).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn sections_round_trip(
        lengths in prop::collection::vec(prop_oneof![4 => 0..10_000usize, 1 => (2usize << 20) - 100..(2 << 20) + 100], 0..4),
        piece_length in 50..20_000usize,
    ) {
        let sections: Vec<_> = lengths.into_iter().map(create_bytes).collect();
        let bytes = write_file(&sections, piece_length);
        prop_assert!(bytes == write_file(&sections, usize::MAX));
        let file = open_file(&bytes).unwrap();
        for (index, expected) in sections.iter().enumerate() {
            let section = file.get_section(&index.to_string()).unwrap();
            prop_assert!(section.read_all().unwrap() == expected);
            prop_assert_eq!(section.read_all().unwrap().as_ptr() as usize % SECTION_ALIGNMENT, 0);
        }
        prop_assert!(file.verify_all_blocks().is_ok());
    }
}

#[test]
fn every_flipped_byte_and_every_truncation_is_detected() {
    let bytes = write_file(&[create_bytes(5000), create_bytes(100)], usize::MAX);
    let verify = |bytes: &[u8]| open_file(bytes)?.verify_all_blocks();
    for offset in 0..bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[offset] ^= 1 << (offset % 8);
        assert!(verify(&damaged).is_err(), "a flip at offset {offset} went unnoticed");
        assert!(verify(&bytes[..offset]).is_err(), "a truncation to {offset} bytes went unnoticed");
    }
}

#[test]
fn only_reads_of_the_damaged_block_fail() {
    const DAMAGED_BLOCK: usize = 64;
    let mut bytes = write_file(&[create_bytes(130 * BLOCK_BYTES)], usize::MAX);
    bytes[DAMAGED_BLOCK * BLOCK_BYTES + 5] ^= 1;
    let section = open_file(&bytes).unwrap().get_section("0").unwrap();
    for first_block in 0..130 {
        for last_block in first_block..130 {
            let (start, end) = ((first_block + 1) * BLOCK_BYTES - 1, last_block * BLOCK_BYTES + 1);
            let result = section.read(start, end.saturating_sub(start).max(1));
            assert_eq!(result.is_err(), (first_block..=last_block).contains(&DAMAGED_BLOCK));
        }
    }
}

#[test]
fn large_file_is_padded_with_verified_zeros() {
    let mut bytes = write_file(&[create_bytes(1 << 20)], usize::MAX);
    assert_eq!(bytes.len(), 2 << 20);
    bytes[3 << 19] = 1;
    assert!(open_file(&bytes).unwrap().verify_all_blocks().is_err());
}

#[test]
fn file_of_each_layout_is_valid_and_slightly_below_its_length_bound() {
    let host = Simulation::new(0).add_host("host");
    let (disk, path) = (host.start().disk, Path::new("/file"));
    let redundancies = [(false, false), (true, false), (true, true)];
    for ((has_parity, has_directory_copy), has_padding) in
        redundancies.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for section_bytes in [20_000, 1 << 20, 2 << 20, 3_000_000] {
            let layout = FileLayout { has_parity, has_directory_copy, has_padding };
            let mut writer = BlockFileWriter::new(disk.create_file(path).unwrap()).with_layout(layout);
            writer.write_section("state", &create_bytes(section_bytes)).unwrap();
            writer.finish().unwrap();
            let bytes = host.get_disk().read_file(path).unwrap();
            open_file(&bytes).unwrap().verify_all_blocks().unwrap();
            let excess_bytes = layout.compute_max_file_bytes(section_bytes as u64) as i64 - bytes.len() as i64;
            assert!((0..32 << 10).contains(&excess_bytes), "{layout:?}, {section_bytes}: {excess_bytes}");
        }
    }
}

#[test]
fn unknown_version_and_missing_section_are_named() {
    let bytes = write_file(&[], 1);
    let error = open_file(&bytes).unwrap().get_section("rows").unwrap_err();
    assert_eq!(error.to_string(), "corrupt data: file: section `rows` is missing");
    let mut bytes = bytes.to_vec();
    let version_offset = bytes.len() - 8;
    bytes[version_offset] = 2;
    let error = open_file(&bytes).err().unwrap();
    assert_eq!(error.to_string(), "corrupt data: file: format version 2 is not 1");
}

#[test]
fn reads_out_of_bounds_or_misaligned_fail() {
    let section = Section::from_bytes(create_bytes(16));
    assert!(section.read(8, 9).is_err());
    assert!(section.read(usize::MAX, 2).is_err());
    assert!(section.read_slice::<u64>(0, usize::MAX).is_err());
    assert!(section.read_slice::<u32>(1, 1).is_err());
    assert!(section.slice(17, 0).is_err());
    assert_eq!(section.slice(1, 4).unwrap().read_value::<u32>(0).unwrap(), u32::from_le_bytes([31, 62, 93, 124]));
}
