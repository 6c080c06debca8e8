//! Copies and damages the data directory of a node.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use raftsearch_blockfile::locate_parts;
use rand::Rng;

use crate::generator::Generator;

const SECTOR_BYTES: u64 = 512;
const BATCH_HEADER_BYTES: u64 = 24;
const FLIPS_PER_SECTION: usize = 4;
/// Precedes a value in the stored metadata of every checked document.
const METADATA_MARKER: &[u8] = br#""status":""#;

/// Returns the paths, relative to `root`, of all files below `root/directory`, in order.
fn list_files(root: &Path, directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(root.join(directory))? {
        let entry = entry?;
        let path = directory.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            files.extend(list_files(root, &path)?);
        } else {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}

/// Copies every file of `source` to `target`. A file that exists there keeps its inode.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (from, to) = (entry.path(), target.join(entry.file_name()));
        match if entry.file_type()?.is_dir() { copy_directory(&from, &to) } else { fs::copy(from, to).map(drop) } {
            // A process that is being paused may finish a removal.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

/// Deletes the subdirectories of `directory` whose names start with `prefix`.
pub fn remove_subdirectories(directory: &Path, prefix: &str) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() && entry.file_name().to_string_lossy().starts_with(prefix) {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

/// Returns the WAL segments of the node in `directory`, oldest first.
fn list_wal_segments(directory: &Path) -> Result<Vec<PathBuf>> {
    let files = list_files(directory, Path::new("data/wal"))?.into_iter();
    Ok(files
        .filter(|path| path.extension().is_some_and(|suffix| suffix == "wal"))
        .map(|path| directory.join(path))
        .collect())
}

/// Returns the offset of a WAL segment's last batch, and that of its end. A segment is a header sector followed by
/// sector-aligned batches, which start with an ascending sequence number and their length.
fn locate_last_batch(file: &File) -> (u64, u64) {
    let read_number = |offset| {
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, offset).map_or(0, |()| u64::from_le_bytes(bytes))
    };
    let (mut start, mut end, mut min_sequence) = (SECTOR_BYTES, SECTOR_BYTES, read_number(12));
    loop {
        let (sequence, length) = (read_number(end), read_number(end + 8));
        if sequence.wrapping_sub(min_sequence) > 1 << 20 || length == 0 || length > 1 << 30 {
            return (start, end);
        }
        (start, min_sequence) = (end, sequence + 1);
        end = (end + BATCH_HEADER_BYTES + length).next_multiple_of(SECTOR_BYTES);
    }
}

fn open_for_damage(path: &Path) -> Result<File> {
    File::options().read(true).write(true).open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// Overwrites the log from a point in or just after its last batch with zeros or noise. Returns a description.
pub fn tear_wal_tail(directory: &Path, generator: &mut Generator) -> Result<String> {
    let path = list_wal_segments(directory)?.pop().context("the node has no WAL segment")?;
    let file = open_for_damage(&path)?;
    let (start, end) = locate_last_batch(&file);
    let offset = if generator.0.random() { end } else { generator.0.random_range(start..=end) };
    let mut bytes = vec![0; (end - offset + 4 * SECTOR_BYTES) as usize];
    if generator.0.random() {
        Generator::new(offset, 0).0.fill(&mut bytes[..]);
    }
    file.write_all_at(&bytes, offset)?;
    Ok(format!("{} from {offset}, with the last batch at {start}..{end}", path.display()))
}

/// Flips a bit in the used part of a WAL segment. Returns a description.
pub fn corrupt_wal(directory: &Path, generator: &mut Generator) -> Result<String> {
    let path = generator.choose(&list_wal_segments(directory)?);
    let (_, end) = locate_last_batch(&open_for_damage(&path)?);
    flip_bit(&path, end, generator)
}

/// Flips a bit in each of up to `count` files whose path in `directory` starts with `prefix`. Returns a description.
pub fn corrupt_files(directory: &Path, prefix: &str, count: usize, generator: &mut Generator) -> Result<String> {
    let mut files = list_files(directory, Path::new(""))?;
    let is_unfinished = |path: &Path| path.extension().is_some_and(|suffix| suffix == "building");
    files.retain(|path| path.to_string_lossy().starts_with(prefix) && !is_unfinished(path));
    let mut descriptions = Vec::new();
    for _ in 0..count.min(files.len()) {
        let path = directory.join(generator.choose(&files));
        descriptions.push(flip_bit(&path, fs::metadata(&path)?.len(), generator)?);
    }
    Ok(descriptions.join(", "))
}

/// Calls `damage` with each file of the replicas of a running node and its content. Returns the sum of the results.
fn damage_replica_files(directory: &Path, mut damage: impl FnMut(&File, &[u8]) -> io::Result<usize>) -> Result<usize> {
    let mut count = 0;
    for entry in fs::read_dir(directory.join("data/groups"))? {
        // The node deletes files and directories meanwhile.
        for path in fs::read_dir(entry?.path()).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let (Ok(file), Ok(content)) = (open_for_damage(&path), fs::read(&path)) else { continue };
            count += damage(&file, &content)?;
        }
    }
    Ok(count)
}

/// Changes the metadata of some documents in the files of a running node. Returns a description.
pub fn corrupt_documents(directory: &Path, generator: &mut Generator) -> Result<String> {
    let count = damage_replica_files(directory, |file, content| {
        let mut count = 0;
        for (start, window) in (0..).zip(content.windows(METADATA_MARKER.len() + 1)) {
            if window.starts_with(METADATA_MARKER) && generator.0.random_bool(0.1) {
                file.write_all_at(b"X", start + METADATA_MARKER.len() as u64)?;
                count += 1;
            }
        }
        Ok(count)
    })?;
    Ok(format!("{count} documents"))
}

/// Flips bits in every section of every replica file of a running node. Returns a description.
pub fn corrupt_sections(directory: &Path, generator: &mut Generator) -> Result<String> {
    let count = damage_replica_files(directory, |file, content| {
        let parts = locate_parts(content);
        for (_, range) in parts.iter().flat_map(|part| [part; FLIPS_PER_SECTION]) {
            let offset = generator.0.random_range(range.clone());
            file.write_all_at(&[content[offset] ^ 1 << generator.0.random_range(0..8)], offset as u64)?;
        }
        Ok(parts.len())
    })?;
    Ok(format!("{count} sections"))
}

/// Cuts off every complete replica file of a running node, so that reads of the rest fail. Returns a description.
pub fn truncate_files(directory: &Path, generator: &mut Generator) -> Result<String> {
    let count = damage_replica_files(directory, |file, content| match locate_parts(content).is_empty() {
        true => Ok(0),
        false => file.set_len(generator.0.random_range(0..content.len() as u64)).map(|()| 1),
    })?;
    Ok(format!("{count} files"))
}

fn flip_bit(path: &Path, length: u64, generator: &mut Generator) -> Result<String> {
    let (file, offset, mut byte) = (open_for_damage(path)?, generator.0.random_range(0..length.max(1)), [0]);
    file.read_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << generator.0.random_range(0..8)], offset)?;
    Ok(format!("{} at {offset}", path.display()))
}
