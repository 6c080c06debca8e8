//! Admits, delays or refuses the requests that a node coordinates.

use std::sync::Arc;

use metrics::{Counter, counter};
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_runtime::{Instant, set_cost_handler};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::SearchExecutor;
use crate::executor::compute_latest_start;
use crate::queue::{FairQueue, Lane, Ticket, hash_tenant};
use crate::tuning::queue::MAX_CALL_DELAY;
use crate::tuning::requests::*;

/// The kind of a request.
#[derive(Clone, Copy)]
pub enum Access {
    /// It changes nothing.
    Read,
    /// It changes documents or metadata.
    Write,
}

impl Access {
    fn get_lane(self) -> Lane {
        match self {
            Self::Read => Lane::Read,
            Self::Write => Lane::Write,
        }
    }
}

/// What a request that has timed out was waiting for.
#[derive(Clone, Copy)]
pub enum Bottleneck {
    /// The cores or disks of live nodes, which the requests of one tenant may occupy.
    Nodes,
    /// A congested network.
    Network,
}

/// One node's entry point for the admission of its clients' requests.
pub struct Admission {
    queue: Arc<FairQueue>,
    bulk_permits: Semaphore,
    read_refusals: Counter,
    write_refusals: Counter,
    bulk_refusals: Counter,
}

/// A request in progress, until this is dropped.
pub struct Permit<'a> {
    queue: &'a FairQueue,
    tenant: u64,
    lane: Lane,
    /// When the request stopped waiting for admission.
    start: Instant,
    /// `None` once it is released.
    ticket: Option<Ticket<&'a FairQueue>>,
}

impl Admission {
    /// Starts with no request in progress. Requests wait in the queue of `executor`.
    pub fn new(executor: &SearchExecutor) -> Self {
        Self {
            queue: executor.queue.clone(),
            bulk_permits: Semaphore::new(MAX_BULK_REQUESTS),
            read_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "request"),
            write_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "write"),
            bulk_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "bulk"),
        }
    }

    /// Refuses a request that [`Admission::admit_request`] would refuse at once.
    pub fn check_request(&self, collection: u64, tenant: &str, access: Access) -> Result<()> {
        match self.queue.check_overload(hash_tenant(collection, tenant), access.get_lane()) {
            true => Err(self.refuse_request(access)),
            false => Ok(()),
        }
    }

    /// Admits a search, a read or a single write, and charges the current cost scope to `tenant`. `collection` is the
    /// first group of its collection.
    pub async fn admit_request(
        &self,
        collection: u64,
        tenant: &str,
        access: Access,
        deadline: Instant,
    ) -> Result<Permit<'_>> {
        let (queue, tenant, lane) = (&*self.queue, hash_tenant(collection, tenant), access.get_lane());
        let ticket =
            queue.acquire_ticket(Some(tenant), lane, compute_latest_start(queue.runtime.now(), deadline)).await;
        let mut ticket = ticket.ok_or_else(|| self.refuse_request(access))?;
        // The response is encoded after the permit has ended.
        let mut work = ticket.detach_work();
        set_cost_handler(move |cpu_time| work.set_cpu_time(cpu_time));
        Ok(Permit { queue, tenant, lane, start: queue.runtime.now(), ticket: Some(ticket) })
    }

    /// Admits a request that reads or writes many documents, or refuses it at once.
    pub fn admit_bulk_request(&self) -> Result<SemaphorePermit<'_>> {
        self.bulk_permits.try_acquire().map_err(|_| {
            self.bulk_refusals.increment(1);
            Error::new(ErrorCode::Overloaded, format!("the node has {MAX_BULK_REQUESTS} bulk requests in progress"))
        })
    }

    /// The message has no counts, which would tell a tenant the load of the others.
    fn refuse_request(&self, access: Access) -> Error {
        let refusals = if matches!(access, Access::Read) { &self.read_refusals } else { &self.write_refusals };
        refusals.increment(1);
        Error::new(ErrorCode::Overloaded, "the node has too many requests in progress")
    }
}

impl Permit<'_> {
    /// Records that the request has reached its deadline although no failure explains that. Returns whether an overload
    /// does, in which case fewer requests are admitted from now on. A released request has not waited for overloaded nodes.
    pub fn record_timeout(&self, bottleneck: Bottleneck) -> bool {
        let Some(ticket) = &self.ticket else {
            return matches!(bottleneck, Bottleneck::Network) && self.record_long_timeout(bottleneck);
        };
        self.record_long_timeout(bottleneck) || ticket.has_waited
    }

    fn record_long_timeout(&self, bottleneck: Bottleneck) -> bool {
        self.queue.runtime.now() - self.start >= MIN_OVERLOAD_TIMEOUT
            && self.queue.record_request_timeout(self.tenant, self.lane, bottleneck)
    }

    /// Records the end of a search. A refusal by a replica holds back the further reads of its tenant.
    pub fn record_search(&mut self, error: Option<&Error>) {
        let Some(ticket) = &mut self.ticket else { return };
        match error {
            None if self.queue.runtime.now() - self.start < MAX_CALL_DELAY => ticket.mark_fast(),
            Some(error) if error.code == ErrorCode::Overloaded => self.queue.record_replica_refusal(self.tenant),
            _ => {}
        }
    }

    /// Stops counting the request toward any limit.
    pub fn release(&mut self) {
        self.ticket = None;
    }
}
