//! Reading the segments when the log is opened.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_runtime::{CacheAdvice, Disk, File};

use crate::format::{
    self, BATCH_HEADER_BYTES, BLOCK_BYTES, BatchHeader, FORMAT_VERSION, RECORD_HEADER_BYTES, SECTOR_BYTES,
    SegmentHeader,
};
use crate::mirror::{repair_unreadable_blocks, report_repair};
use crate::segments::{Segment, format_segment_name};
use crate::writer::is_out_of_space;
use crate::{Record, RecordLocation, Sequence, WalError};

/// The size of one read in the search for a batch after the end of the log.
const SCAN_BYTES: usize = 1 << 20;
/// How often a read must fail again, each time after a read of another block has succeeded, to count as damage.
const CONFIRMATION_COUNT: usize = 4;

/// A segment and the end of the valid batches that have been read.
pub(crate) struct ReplayedSegment {
    pub segment: Arc<Segment>,
    pub end_offset: u64,
    pub next_sequence: Sequence,
    file_length: u64,
    /// The offset and the bytes of the last valid batch.
    last_batch: (u64, Bytes),
}

impl ReplayedSegment {
    /// Opens the segment at `path`, which follows `previous`.
    pub fn open_segment(disk: &dyn Disk, path: PathBuf, previous: Option<Self>) -> Result<Arc<Segment>, WalError> {
        let file = disk.open_file(&path)?;
        // A recycled file may still have the second header of its previous use.
        let is_own_copy =
            |header: &SegmentHeader| header.is_mirrored && path.ends_with(format_segment_name(header.first_sequence));
        let header = read_header(&*file, &path, 0)
            .or_else(|error| read_header(&*file, &path, BLOCK_BYTES).ok().filter(is_own_copy).ok_or(error))?;
        if header.is_mirrored {
            repair_unreadable_blocks(&*file)?;
        }
        let base_position = match previous {
            Some(previous) if previous.next_sequence != header.first_sequence => {
                return Err(previous.create_corruption("the segment does not end where the next one begins"));
            }
            Some(previous) => previous.segment.get_position(previous.end_offset),
            None => 0,
        };
        Ok(Segment::new(header, base_position, path, file))
    }

    /// Passes the records of the valid batches of `segment` to `visit`.
    pub fn read(segment: Arc<Segment>, visit: &mut impl FnMut(Record)) -> Result<Self, WalError> {
        let mut replayed = Self {
            end_offset: SECTOR_BYTES as u64,
            next_sequence: segment.header.first_sequence,
            file_length: segment.file.get_length()?,
            segment,
            last_batch: Default::default(),
        };
        while replayed.read_batch(visit)? {}
        Ok(replayed)
    }

    /// Fails if a later batch follows the last valid one, which proves that the invalid bytes had been synced.
    pub fn check_tail(&self) -> Result<(), WalError> {
        let mut buffer = vec![0; self.segment.file.get_length()?.min(SCAN_BYTES as u64) as usize];
        for file in self.segment.iterate_copies() {
            let file_length = file.get_length()?;
            for offset in (self.end_offset..file_length).step_by(SCAN_BYTES) {
                let chunk = &mut buffer[..(file_length - offset).min(SCAN_BYTES as u64) as usize];
                read_bytes(file, &self.segment.path, chunk, offset)?;
                let mut headers = chunk
                    .chunks(SECTOR_BYTES)
                    .filter_map(|sector| BatchHeader::decode(self.segment.header.salt, sector));
                if headers.any(|header| header.first_sequence > self.next_sequence) {
                    return Err(self.create_corruption("an invalid batch is followed by a later one"));
                }
            }
        }
        Ok(())
    }

    /// Makes the last batch durable, which may be complete in the page cache alone. It is written again, because a failed
    /// sync of the previous process may have marked its pages as clean.
    pub fn sync_last_batch(&self) -> io::Result<()> {
        rewrite_batch(&*self.segment.file, &self.last_batch.1, self.last_batch.0)?;
        self.segment.file.sync()
    }

    /// Reads the batch at `end_offset`, and returns whether it is valid.
    fn read_batch(&mut self, visit: &mut impl FnMut(Record)) -> Result<bool, WalError> {
        let mut batch = self.read_copy(&*self.segment.file, self.file_length)?;
        if let (None, Some(mirror)) = (&batch, &self.segment.mirror) {
            batch = self.read_copy(&**mirror, mirror.get_length()?)?;
            if let Some((bytes, _)) = &batch {
                rewrite_batch(&**mirror, bytes, self.end_offset)?;
                report_repair();
            }
        }
        let Some((bytes, records)) = batch else { return Ok(false) };
        let padded_length = bytes.len().next_multiple_of(SECTOR_BYTES) as u64;
        self.last_batch = (self.end_offset, bytes);
        self.next_sequence += records.len() as u64;
        self.end_offset += padded_length;
        records.into_iter().for_each(visit);
        Ok(true)
    }

    /// Returns the bytes and the records of the batch at `end_offset` of `file`, if it is valid.
    fn read_copy(&self, file: &dyn File, file_length: u64) -> Result<Option<(Bytes, Vec<Record>)>, WalError> {
        let body_offset = self.end_offset + BATCH_HEADER_BYTES as u64;
        let Some(remaining_length) = file_length.checked_sub(body_offset) else { return Ok(None) };
        let mut encoded_header = [0; BATCH_HEADER_BYTES];
        read_bytes(file, &self.segment.path, &mut encoded_header, self.end_offset)?;
        let Some(header) = BatchHeader::decode(self.segment.header.salt, &encoded_header)
            .filter(|header| header.first_sequence == self.next_sequence && header.body_length <= remaining_length)
        else {
            return Ok(None);
        };
        let mut bytes = vec![0; BATCH_HEADER_BYTES + header.body_length as usize];
        bytes[..BATCH_HEADER_BYTES].copy_from_slice(&encoded_header);
        read_bytes(file, &self.segment.path, &mut bytes[BATCH_HEADER_BYTES..], body_offset)?;
        let bytes = Bytes::from(bytes);
        Ok(self.decode_body(&header, bytes.slice(BATCH_HEADER_BYTES..), body_offset).map(|records| (bytes, records)))
    }

    fn decode_body(&self, header: &BatchHeader, mut body: Bytes, body_offset: u64) -> Option<Vec<Record>> {
        let mut records = Vec::new();
        let mut body_hasher = crc32fast::Hasher::new();
        let mut offset = body_offset;
        while !body.is_empty() {
            let record = body.split_to(format::get_record_length(&body)?);
            let sequence = header.first_sequence + records.len() as u64;
            body_hasher.update(&format::verify_record(self.segment.header.salt, sequence, &record)?.to_le_bytes());
            let payload = record.slice(RECORD_HEADER_BYTES..);
            let position = self.segment.get_position(offset);
            let location = RecordLocation { sequence, position, length: payload.len() as u32 };
            records.push(Record { location, kind: format::get_record_kind(&record), payload });
            offset += record.len() as u64;
        }
        (body_hasher.finalize() == header.body_checksum).then_some(records)
    }

    pub fn create_corruption(&self, reason: &'static str) -> WalError {
        WalError::Corruption { path: self.segment.path.clone(), offset: self.end_offset, reason }
    }
}

/// Writes a valid batch again. A full disk may have no space for the blocks that one of two copies lacks.
fn rewrite_batch(file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(bytes, offset).or_else(|error| if is_out_of_space(&error) { Ok(()) } else { Err(error) })
}

fn read_header(file: &dyn File, path: &Path, offset: u64) -> Result<SegmentHeader, WalError> {
    let mut sector = [0; SECTOR_BYTES];
    if file.get_length()? >= offset + SECTOR_BYTES as u64 {
        read_bytes(file, path, &mut sector, offset)?;
    }
    match SegmentHeader::decode(&sector) {
        Some((header, version)) if version != FORMAT_VERSION && !header.is_mirrored => {
            Err(WalError::UnsupportedVersion { path: path.to_owned(), version })
        }
        Some((header, _)) if (1..=u64::MAX / 2).contains(&header.first_sequence) => Ok(header),
        _ => Err(WalError::Corruption { path: path.to_owned(), offset, reason: "the segment header is invalid" }),
    }
}

/// An unreadable block is damage, which no restart would cure. Unless other blocks of the file are readable between the
/// failed attempts, the cause may be transient, so the error is [`WalError::Io`].
fn read_bytes(file: &dyn File, path: &Path, buffer: &mut [u8], offset: u64) -> Result<(), WalError> {
    if file.read_unless_damaged(buffer, offset)? {
        return Ok(());
    }
    let length = file.get_length()?;
    for _ in 0..CONFIRMATION_COUNT {
        file.advise_cache(CacheAdvice::Release, 0..length);
        let probe = file.read_exact_at(&mut [0], 0).or_else(|_| file.read_exact_at(&mut [0], length - 1));
        if let (Err(error), true) = (probe, length > BLOCK_BYTES) {
            let message = format!("neither the first nor the last block of {} is readable: {error}", path.display());
            return Err(io::Error::other(message).into());
        }
        if file.read_exact_at(buffer, offset).is_ok() {
            return Ok(());
        }
    }
    // Each attempt at a long range may have failed at another block.
    if buffer.len() > BLOCK_BYTES as usize {
        let mut parts = buffer.chunks_mut(BLOCK_BYTES as usize).zip((offset..).step_by(BLOCK_BYTES as usize));
        return parts.try_for_each(|(part, offset)| read_bytes(file, path, part, offset));
    }
    Err(WalError::Corruption { path: path.to_owned(), offset, reason: "the disk cannot read a block" })
}
