//! Direct reads through one io_uring per thread.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Once;

use io_uring::{IoUring, opcode, types};

use super::descriptors::{Counted, DescriptorShare};
use super::disk::track_read;
use crate::{BatchRead, DIRECT_READ_ALIGNMENT};

const QUEUE_DEPTH: usize = 128;

static SHARE: DescriptorShare = DescriptorShare::new();

thread_local! {
    /// `None` where io_uring is unavailable, as under Docker's default seccomp profile, or `SHARE` has no descriptor.
    static RING: RefCell<Option<Counted<IoUring>>> =
        RefCell::new(SHARE.try_open(|| create_ring().inspect_err(report_unavailability).ok()));
}

fn create_ring() -> io::Result<IoUring> {
    // These flags need Linux 6.1. They wake the thread once for a batch, instead of once for each read.
    let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(QUEUE_DEPTH as u32);
    let ring = ring.or_else(|_| IoUring::new(QUEUE_DEPTH as u32))?;
    ring.submit().map(|_| ring)
}

fn report_unavailability(error: &io::Error) {
    static REPORT: Once = Once::new();
    REPORT.call_once(|| tracing::info!(%error, "io_uring is unavailable, so searches read through the page cache"));
}

/// Completes those `reads` that the kernel can serve directly.
pub(crate) fn read_directly(reads: &mut [BatchRead<'_>]) {
    if !reads.iter().any(|read| read.file.get_direct_descriptor().is_some()) {
        return;
    }
    RING.with_borrow_mut(|ring| {
        if let Some(Counted { value: ring, .. }) = ring {
            track_read(|| reads.chunks_mut(QUEUE_DEPTH).for_each(|reads| submit_and_wait(ring, reads)));
        }
    });
}

fn submit_and_wait(ring: &mut IoUring, reads: &mut [BatchRead<'_>]) {
    let (mut pending_count, mut descriptors) = (0, Vec::new());
    for (index, BatchRead { file, offset, buffer, .. }) in reads.iter_mut().enumerate() {
        let is_aligned =
            (*offset as usize | buffer.len() | buffer.as_ptr().addr()).is_multiple_of(DIRECT_READ_ALIGNMENT);
        if let (true, Some(descriptor), Ok(length)) =
            (is_aligned, file.get_direct_descriptor(), buffer.len().try_into())
        {
            let read =
                opcode::Read::new(types::Fd(descriptor.as_raw_fd()), buffer.as_mut_ptr(), length).offset(*offset);
            descriptors.push(descriptor);
            // SAFETY: `reads` borrows the buffer, `descriptors` keeps the file open, and this function returns only after
            // the completion.
            let result = unsafe { ring.submission().push(&read.build().user_data(index as u64)) };
            pending_count += usize::from(result.is_ok());
        }
    }
    while pending_count > 0 {
        if let Err(error) = ring.submit_and_wait(pending_count)
            && !matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock | ErrorKind::ResourceBusy)
        {
            // The kernel may still write to the buffers, so neither a return nor unwinding is safe.
            tracing::error!(%error, "cannot wait for {pending_count} reads of an io_uring");
            std::process::abort();
        }
        for completion in ring.completion() {
            let read = &mut reads[completion.user_data() as usize];
            read.is_complete = usize::try_from(completion.result()) == Ok(read.buffer.len());
            pending_count -= 1;
        }
    }
}
