//! Appending batches to the last segment.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::format::SECTOR_BYTES;
use crate::segments::{Segment, Segments, Spare, create_sync_error};
use crate::{Batch, RecordLocation, Sequence};

/// How many zeros one extension writes past the end of the log. Half as many are always kept in reserve.
const EXTENSION_BYTES: usize = 256 << 10;
/// A batch of this size or more grows the file by itself: its transfer outweighs the metadata commit.
const LARGE_BATCH_BYTES: u64 = 64 << 10;

static ZEROS: [u8; EXTENSION_BYTES] = [0; EXTENSION_BYTES];

/// The end of the log.
pub(crate) struct Writer {
    segment: Arc<Segment>,
    segment_bytes: u64,
    /// Where the next batch goes. A multiple of the sector size.
    offset: u64,
    file_length: u64,
    next_sequence: Sequence,
    /// Whether a refused batch may still be valid at `offset`.
    must_erase_batch: bool,
    /// Whether the file of a segment that begins at `next_sequence` may exist.
    must_begin_segment: bool,
}

impl Writer {
    pub fn new(
        (segment, file_length): (Arc<Segment>, u64),
        segment_bytes: u64,
        offset: u64,
        next_sequence: Sequence,
    ) -> Self {
        Self {
            segment,
            segment_bytes,
            offset,
            file_length,
            next_sequence,
            must_erase_batch: false,
            must_begin_segment: false,
        }
    }

    pub fn get_end_position(&self) -> u64 {
        self.segment.get_position(self.offset)
    }

    pub fn get_base_position(&self) -> u64 {
        self.segment.base_position
    }

    pub fn count_preallocated_bytes(&self) -> u64 {
        self.file_length.min(self.get_max_offset()).saturating_sub(self.offset) * self.segment.count_copies()
    }

    fn get_max_offset(&self) -> u64 {
        self.segment_bytes / self.segment.count_copies()
    }

    pub fn get_synced_sequence(&self) -> Sequence {
        self.next_sequence - 1
    }

    /// Writes and syncs `batch`. A failed sync is fatal. After any other error, the call may be repeated.
    pub fn append(&mut self, segments: &Segments, batch: &mut Batch) -> io::Result<Vec<RecordLocation>> {
        let length = batch.get_padded_byte_count() as u64;
        self.finish_failed_operation(segments)?;
        let lacks_mirror = segments.is_mirroring.load(Ordering::Relaxed) && !self.segment.header.is_mirrored;
        if (lacks_mirror || self.offset + length > self.get_max_offset()) && self.offset > SECTOR_BYTES as u64 {
            match segments.open_spare() {
                // The present segment grows until a file descriptor is free.
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
                spare => self.begin_segment(segments, spare?)?,
            }
        }
        let end_offset = self.offset + length;
        let (bytes, mut locations) = batch.seal(self.segment.header.salt, self.next_sequence, self.offset);
        locations.iter_mut().for_each(|location| location.position = self.segment.get_position(location.position));
        if let Err(error) = self.segment.file.write_all_at(bytes, self.offset) {
            self.must_erase_batch = true;
            self.finish_failed_operation(segments)?;
            return Err(error);
        }
        self.file_length = self.file_length.max(end_offset);
        if length < LARGE_BATCH_BYTES {
            self.extend_file(end_offset);
        }
        self.segment.file.sync().map_err(create_sync_error)?;
        self.offset = end_offset;
        self.next_sequence += locations.len() as u64;
        Ok(locations)
    }

    /// Continues in a segment that holds no byte of an earlier record. Errors are those of [`Self::append`].
    pub fn begin_clean_segment(&mut self, segments: &Segments) -> io::Result<()> {
        self.finish_failed_operation(segments)?;
        segments.purge_spares(self.next_sequence)?;
        if self.offset > SECTOR_BYTES as u64 {
            return self.begin_segment(segments, segments.open_spare()?);
        }
        self.segment.file.set_length(self.offset)?;
        self.file_length = self.offset;
        self.segment.file.sync().map_err(create_sync_error)
    }

    fn begin_segment(&mut self, segments: &Segments, spare: Spare) -> io::Result<()> {
        let result = segments.create_segment(spare, self.next_sequence, self.get_end_position());
        let segment = result.inspect_err(|error| self.must_begin_segment |= !is_out_of_space(error))?;
        *self = Self::new(segment, self.segment_bytes, SECTOR_BYTES as u64, self.next_sequence);
        Ok(())
    }

    /// Brings the files into a known state after an error.
    fn finish_failed_operation(&mut self, segments: &Segments) -> io::Result<()> {
        if self.must_erase_batch {
            self.erase_batch_header()?;
            self.must_erase_batch = false;
        }
        if self.must_begin_segment {
            self.begin_segment(segments, segments.open_spare()?)?;
        }
        Ok(())
    }

    /// Writes zeros past the end of the file if little room is left after `end_offset`. A failure is no error here: the
    /// remaining room is the reserve for a full disk.
    fn extend_file(&mut self, end_offset: u64) {
        if self.file_length >= self.get_max_offset().min(end_offset + EXTENSION_BYTES as u64 / 2) {
            return;
        }
        let length = (self.get_max_offset() - self.file_length).min(EXTENSION_BYTES as u64);
        if self.segment.file.write_all_at(&ZEROS[..length as usize], self.file_length).is_ok() {
            self.file_length += length;
        } else if let Ok(file_length) = self.segment.file.get_length() {
            // The write has taken the last free space, which only this file can now use.
            self.file_length = self.file_length.max(file_length - file_length % SECTOR_BYTES as u64);
        }
    }

    /// Invalidates a partly written batch, whose missing part may have been nothing but padding.
    fn erase_batch_header(&self) -> io::Result<()> {
        let file = &self.segment.file;
        let erased = if self.offset < self.file_length {
            file.write_all_at(&ZEROS[..SECTOR_BYTES], self.offset)
        } else {
            file.set_length(self.file_length)
        };
        match erased {
            Ok(()) => file.sync().map_err(create_sync_error),
            // A file system that has no space to overwrite the header had none to write it.
            Err(error) if is_out_of_space(&error) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// Returns whether `error` reports a full disk or an exhausted quota.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
