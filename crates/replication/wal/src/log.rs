//! The log's public operations.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use metrics::{Counter, Gauge, Histogram};
use parking_lot::Mutex;
use raftsearch_runtime::{File, Instant, Runtime};

use crate::format::{self, RECORD_HEADER_BYTES, SECTOR_BYTES};
use crate::replay::ReplayedSegment;
use crate::segments::{SEGMENT_SUFFIX, SPARE_SUFFIX, Segments, is_sync_error};
use crate::writer::{Writer, is_out_of_space};
use crate::{Batch, Record, RecordLocation, RefusedBatch, SegmentInfo, Sequence, WalConfig, WalError};

/// Appends that fail for this long, other than for lack of space, abort the process, so that peers replace its replicas.
const WRITE_FAILURE_TIMEOUT: Duration = Duration::from_secs(60);

/// An open log. Appends, reads and releases may run on different threads at once.
pub struct Wal {
    runtime: Runtime,
    segments: Segments,
    /// `None` after a fatal error.
    writer: Mutex<Option<Writer>>,
    /// Since when appends have failed, other than for lack of space.
    failure_start: Mutex<Option<Instant>>,
    /// Serializes releases.
    release_lock: Mutex<()>,
    synced_sequence: AtomicU64,
    end_position: AtomicU64,
    preallocated_bytes: AtomicU64,
    sync_seconds: Histogram,
    written_bytes: Counter,
    written_records: Counter,
    size_bytes: Gauge,
}

impl Wal {
    /// Opens or creates the log in `directory`, and passes its records to `visit`. After a success, all of them are
    /// durable. The caller makes the name of `directory` durable.
    pub fn open(
        runtime: &Runtime,
        directory: &Path,
        config: WalConfig,
        mut visit: impl FnMut(Record),
    ) -> Result<Self, WalError> {
        let disk = &*runtime.disk;
        let segment_bytes = u64::from(config.segment_bytes);
        disk.create_directory(directory)?;
        let segments = Segments::new(runtime.clone(), directory, config)?;
        // The previous process may have been killed between a rename and its sync.
        disk.sync_directory(directory)?;

        let mut replayed = None;
        for name in disk.list_directory(directory)? {
            if name.ends_with(SEGMENT_SUFFIX) {
                let segment = ReplayedSegment::open_segment(disk, directory.join(name), replayed)?;
                segments.live.lock().push_back(Arc::clone(&segment));
                replayed = Some(ReplayedSegment::read(segment, &mut visit)?);
            } else if name.ends_with(SPARE_SUFFIX) {
                segments.spares.lock().push(directory.join(name));
            }
        }
        let (end_offset, next_sequence) = match replayed {
            Some(last) => {
                last.check_tail()?;
                last.sync_last_batch()?;
                (last.end_offset, last.next_sequence)
            }
            None => (SECTOR_BYTES as u64, 1),
        };
        let last_segment = match segments.find_segment(u64::MAX) {
            Some(segment) => segment.file.get_length().map(|length| (segment, length))?,
            None => segments.create_segment(segments.open_spare()?, next_sequence, 0)?,
        };
        let writer = Writer::new(last_segment, segment_bytes, end_offset, next_sequence);
        Ok(Self {
            runtime: runtime.clone(),
            segments,
            synced_sequence: writer.get_synced_sequence().into(),
            end_position: writer.get_end_position().into(),
            preallocated_bytes: writer.count_preallocated_bytes().into(),
            writer: Mutex::new(Some(writer)),
            failure_start: Mutex::default(),
            release_lock: Mutex::default(),
            sync_seconds: metrics::histogram!("raftsearch_wal_sync_seconds"),
            written_bytes: metrics::counter!("raftsearch_wal_written_bytes_total"),
            written_records: metrics::counter!("raftsearch_wal_written_records_total"),
            size_bytes: metrics::gauge!("raftsearch_wal_size_bytes"),
        })
    }

    /// Reads all records again, one batch at a time, and passes them to `visit`. No append or release may run meanwhile.
    pub fn replay_records(&self, mut visit: impl FnMut(Record)) -> Result<(), WalError> {
        let segments = self.segments.live.lock().clone();
        let end_sequences = segments.iter().skip(1).map(|next| next.header.first_sequence);
        for (segment, end_sequence) in segments.iter().zip(end_sequences.chain([self.get_synced_sequence() + 1])) {
            let replayed = ReplayedSegment::read(Arc::clone(segment), &mut visit)?;
            if replayed.next_sequence != end_sequence {
                return Err(replayed.create_corruption("the segment has changed since the log was opened"));
            }
        }
        Ok(())
    }

    /// Makes `batch` durable with one write and one `fdatasync`, and returns one location per record.
    ///
    /// A failed sync aborts the process, because the state of the file is then unknown. So do I/O errors that last for a
    /// minute. Where the runtime's abort returns, the result is `None`, for this batch and all later ones.
    pub fn append(&self, mut batch: Batch) -> Option<Result<Vec<RecordLocation>, RefusedBatch>> {
        let mut guard = self.writer.lock();
        let writer = guard.as_mut()?;
        if batch.is_empty() {
            return Some(Ok(Vec::new()));
        }
        let start = self.runtime.now();
        let failure_start = self.failure_start.lock().take();
        match writer.append(&self.segments, &mut batch) {
            Ok(locations) => {
                self.synced_sequence.store(writer.get_synced_sequence(), Ordering::Release);
                self.end_position.store(writer.get_end_position(), Ordering::Release);
                self.preallocated_bytes.store(writer.count_preallocated_bytes(), Ordering::Relaxed);
                self.sync_seconds.record(self.runtime.now() - start);
                self.written_bytes.increment(batch.get_padded_byte_count() as u64);
                self.written_records.increment(locations.len() as u64);
                self.size_bytes.set(self.get_byte_count() as f64);
                Some(Ok(locations))
            }
            Err(error) if is_out_of_space(&error) => Some(Err(RefusedBatch { batch, error })),
            Err(error) if !is_sync_error(&error) && start < failure_start.unwrap_or(start) + WRITE_FAILURE_TIMEOUT => {
                if failure_start.is_none() {
                    tracing::error!(%error, "cannot write the write-ahead log; the append will be retried");
                }
                *self.failure_start.lock() = failure_start.or(Some(start));
                Some(Err(RefusedBatch { batch, error }))
            }
            Err(error) => {
                self.abort_process(&mut guard, &error);
                None
            }
        }
    }

    /// Starts to remove every byte of the records so far from the log's files, and returns the sequence and the
    /// position of the boundary. The removal is complete once the log is released below that sequence by this process.
    ///
    /// A failed sync aborts the process.
    pub fn begin_purge(&self) -> io::Result<(Sequence, u64)> {
        let _release_guard = self.release_lock.lock();
        let mut guard = self.writer.lock();
        let writer = guard.as_mut().ok_or_else(|| io::Error::other("the write-ahead log has failed"))?;
        let result = writer.begin_clean_segment(&self.segments);
        let end_position = writer.get_end_position();
        let result = result.map(|()| (writer.get_synced_sequence() + 1, writer.get_base_position()));
        match &result {
            Ok(_) => self.end_position.store(end_position, Ordering::Release),
            Err(error) if is_sync_error(error) => self.abort_process(&mut guard, error),
            Err(_) => {}
        }
        result
    }

    /// Makes the log store two copies of each block, from its next append on unless the last segment is empty. Turning it
    /// off takes effect with the next segment.
    pub fn set_mirroring(&self, is_mirroring: bool) {
        self.segments.is_mirroring.store(is_mirroring, Ordering::Relaxed);
    }

    /// Returns the position after the last segment that lacks the second copy which [`Self::set_mirroring`] asks for.
    pub fn find_unmirrored_end(&self) -> Option<u64> {
        let live = self.segments.is_mirroring.load(Ordering::Relaxed).then(|| self.segments.live.lock())?;
        let index = live.iter().rposition(|segment| !segment.header.is_mirrored)?;
        Some(live.get(index + 1).map_or(self.get_end_position(), |next| next.base_position))
    }

    /// Returns how many copies of its batch the next append writes at most. Does not block.
    pub fn count_copies(&self) -> u64 {
        let last_count = self.segments.live.lock().back().map_or(1, |segment| segment.count_copies());
        last_count.max(1 + u64::from(self.segments.is_mirroring.load(Ordering::Relaxed)))
    }

    fn abort_process(&self, writer: &mut Option<Writer>, error: &io::Error) {
        *writer = None;
        self.runtime.tasks.abort_process(&format!("cannot write the write-ahead log: {error}"));
    }

    /// Reads the payload of a record and verifies its checksum.
    pub fn read_record(&self, location: RecordLocation) -> Result<Bytes, WalError> {
        let find_segment =
            || self.segments.find_segment(location.position).ok_or(WalError::Released { sequence: location.sequence });
        let segment = find_segment()?;
        let offset = (location.position - segment.base_position) / segment.count_copies();
        let read_copy = |file: &dyn File| {
            let mut record = vec![0; RECORD_HEADER_BYTES + location.length as usize];
            match file.read_exact_at(&mut record, offset) {
                Ok(()) if format::verify_record(segment.header.salt, location.sequence, &record).is_some() => {
                    Ok(Bytes::from(record).slice(RECORD_HEADER_BYTES..))
                }
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
                _ => {
                    // The segment may have been recycled during the read.
                    find_segment()?;
                    let reason = "a record does not match its checksum";
                    Err(WalError::Corruption { path: segment.path.clone(), offset, reason })
                }
            }
        };
        read_copy(&*segment.file).or_else(|error| segment.mirror.as_deref().map_or(Err(error), read_copy))
    }

    /// Returns whether [`Self::release_below`] would release a segment. Does not block.
    pub fn can_release_below(&self, sequence: Sequence) -> bool {
        self.segments.live.lock().get(1).is_some_and(|next| next.header.first_sequence <= sequence)
    }

    /// Recycles or removes the segments that hold only records below `sequence`, except for the last segment.
    pub fn release_below(&self, sequence: Sequence) -> Result<(), WalError> {
        let _guard = self.release_lock.lock();
        while self.segments.release_oldest_segment(sequence)? {}
        self.size_bytes.set(self.get_byte_count() as f64);
        Ok(())
    }

    /// Removes the released segments that are kept for reuse.
    pub fn remove_spares(&self) -> io::Result<()> {
        let _guard = self.release_lock.lock();
        self.segments.remove_spares()
    }

    /// Returns the segments, oldest first. The last one is being written. Does not block.
    pub fn list_segments(&self) -> Vec<SegmentInfo> {
        let live = self.segments.live.lock();
        let end_positions = live.iter().skip(1).map(|next| next.base_position).chain([self.get_end_position()]);
        live.iter()
            .zip(end_positions)
            .map(|(segment, end_position)| SegmentInfo {
                first_sequence: segment.header.first_sequence,
                byte_count: end_position.saturating_sub(segment.base_position),
            })
            .collect()
    }

    /// Returns the bytes in use in all segments. Does not block.
    pub fn get_byte_count(&self) -> u64 {
        let start_position = self.segments.live.lock().front().map_or(0, |segment| segment.base_position);
        self.get_end_position().saturating_sub(start_position)
    }

    /// Returns the bytes that the last segment's file has after the end of the log. Does not block.
    pub fn get_preallocated_bytes(&self) -> u64 {
        self.preallocated_bytes.load(Ordering::Relaxed)
    }

    /// Returns the position after the last durable batch. Does not block.
    pub fn get_end_position(&self) -> u64 {
        self.end_position.load(Ordering::Acquire)
    }

    /// Returns the sequence of the last durable record, or 0. Does not block.
    pub fn get_synced_sequence(&self) -> Sequence {
        self.synced_sequence.load(Ordering::Acquire)
    }
}
