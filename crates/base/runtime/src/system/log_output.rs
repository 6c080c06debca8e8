//! Output to the standard error that neither blocks nor fails, whatever its reader does.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::tasks::start_thread;

const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static QUEUED_BYTES: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<flume::Sender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, receiver) = flume::unbounded::<Vec<u8>>();
    start_thread("log-output", move || {
        for line in receiver {
            if io::stderr().write_all(&line).is_err() {
                DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
            }
            QUEUED_BYTES.fetch_sub(line.len(), Relaxed);
        }
    });
    sender
});

/// Queues each write as one line for the standard error. A line is dropped if the queue is full or its output fails.
#[derive(Clone, Copy)]
pub struct LogOutput(&'static flume::Sender<Vec<u8>>);

impl LogOutput {
    /// Returns the process's queue. The first call starts its thread.
    pub fn open() -> Self {
        Self(&QUEUE)
    }

    /// Returns the number of lines that were dropped.
    pub fn count_dropped_lines() -> u64 {
        DROPPED_LINE_COUNT.load(Relaxed)
    }

    /// Waits until the queue is empty, but for at most one second. Call it before the process ends.
    pub fn drain_queue() {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while QUEUED_BYTES.load(Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
    }

    /// Queues `line`, which includes its line break.
    pub fn write_line(self, line: Vec<u8>) {
        let add_line = |queued_bytes| (queued_bytes < MAX_QUEUED_BYTES).then_some(queued_bytes + line.len());
        if QUEUED_BYTES.fetch_update(Relaxed, Relaxed, add_line).is_err() || self.0.send(line).is_err() {
            DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
        }
    }
}

impl Write for LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.write_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
