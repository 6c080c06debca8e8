//! Bounds the requests that a node coordinates at once.

use metrics::{Counter, counter};
use raftsearch_model::{Error, ErrorCode, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

const MAX_READS: usize = 8192;
const MAX_WRITES: usize = 16384;
const MAX_BULK_WRITES: usize = 64;

/// The requests of one kind.
pub(crate) struct Limit {
    kind: &'static str,
    capacity: usize,
    permits: Semaphore,
    refusals: Counter,
}

impl Limit {
    fn new(kind: &'static str, capacity: usize) -> Self {
        let refusals = counter!("raftsearch_admission_refusals_total", "kind" => kind);
        Self { kind, capacity, permits: Semaphore::new(capacity), refusals }
    }

    /// Admits one request until the permit is dropped, or refuses it at once.
    pub fn admit(&self) -> Result<SemaphorePermit<'_>> {
        self.permits.try_acquire().map_err(|_| {
            self.refusals.increment(1);
            let message = format!("the node already coordinates {} {} requests", self.capacity, self.kind);
            Error::new(ErrorCode::Overloaded, message)
        })
    }
}

pub(crate) struct Admission {
    pub reads: Limit,
    pub writes: Limit,
    pub bulk_writes: Limit,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            reads: Limit::new("read", MAX_READS),
            writes: Limit::new("write", MAX_WRITES),
            bulk_writes: Limit::new("bulk", MAX_BULK_WRITES),
        }
    }
}
