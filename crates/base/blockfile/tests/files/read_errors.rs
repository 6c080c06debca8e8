//! Read errors that are no damage.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use raftsearch_runtime::File;

use super::*;

const EIO: i32 = 5;

/// A read-only file in which only every third read succeeds.
struct UnreliableFile {
    content: Vec<u8>,
    read_count: AtomicU64,
}

impl File for UnreliableFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.read_count.fetch_add(1, Ordering::Relaxed) % 3 < 2 {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        buffer.copy_from_slice(&self.content[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_all_at(&self, _data: &[u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.content.len() as u64)
    }

    fn set_length(&self, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn sporadic_read_errors_are_no_corruption() {
    let section = create_bytes(3 * BLOCK_BYTES);
    let content = write_file(std::slice::from_ref(&section), usize::MAX);
    let reader = BlockReader::open("file", Box::new(UnreliableFile { content, read_count: 0.into() })).unwrap();
    let file = BlockFile::new(reader, &BlockCache::default());
    assert!(file.get_section("0").unwrap().read_all().unwrap() == section);
    file.verify_all_blocks().unwrap();
}
