//! Admits, throttles or refuses the requests that a node coordinates. The measurements are in `journal/design/admission.md`.

use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_runtime::{Instant, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::controller::{AdmissionController, Class, Flow};
use crate::tuning::requests::*;
use crate::tuning::write_limiter::{BACKLOG_MEMORY_TIME, RESERVED_CREDITS};
use crate::write_limiter::WriteLimiter;
use crate::{Access, Bottleneck, Throttle, ThrottlePermit};

/// One node's entry point for the admission of its clients' requests.
pub struct Admission {
    runtime: Runtime,
    controller: Mutex<AdmissionController>,
    flood_throttle: Throttle,
    write_limiter: WriteLimiter,
    bulk_permits: Semaphore,
    request_refusals: Counter,
    flood_refusals: Counter,
    bulk_refusals: Counter,
    write_refusals: Counter,
    throttled_requests: Counter,
}

/// A request in progress, until this is dropped.
pub struct Permit<'a> {
    admission: &'a Admission,
    flow: Flow,
    class: Class,
    /// When the request stopped waiting for admission.
    start: Instant,
    is_fast_search: bool,
    is_released: bool,
    throttle_permit: Option<ThrottlePermit<'a>>,
}

impl Admission {
    /// Starts with no request in progress. `get_last_backlog` returns when a search last met a backlog on a node
    /// that this node's writes may burden.
    pub fn new(runtime: Runtime, get_last_backlog: impl Fn() -> Option<Instant> + Send + Sync + 'static) -> Self {
        Self {
            controller: Mutex::new(AdmissionController::new()),
            flood_throttle: Throttle::new(runtime.clone(), 0),
            write_limiter: WriteLimiter::new(runtime.clone(), Box::new(get_last_backlog)),
            runtime,
            bulk_permits: Semaphore::new(MAX_BULK_REQUESTS),
            request_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "request"),
            flood_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "flood"),
            bulk_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "bulk"),
            write_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "write"),
            throttled_requests: counter!("raftsearch_admission_throttled_requests_total"),
        }
    }

    /// Refuses a request that [`Admission::admit_request`] would refuse at once.
    pub fn check_request(&self, collection: &str, tenant: &str, access: Access) -> Result<()> {
        let (flow, now) = (Flow::new(collection, tenant, access), self.runtime.now());
        if matches!(access, Access::Write) && self.write_limiter.refuses_write(self.get_reserved_credits(flow), now) {
            return Err(self.refuse_write());
        }
        let class = self.controller.lock().check_request(flow, now);
        class.map(drop).map_err(|class| self.refuse_request(class, access))
    }

    /// Admits a search, a read or a single write. Only a flooding tenant's request and a write of a burst wait, for a part
    /// of their time.
    pub async fn admit_request(
        &self,
        collection: &str,
        tenant: &str,
        access: Access,
        deadline: Instant,
    ) -> Result<Permit<'_>> {
        let (flow, mut start) = (Flow::new(collection, tenant, access), self.runtime.now());
        if matches!(access, Access::Write)
            && !self.write_limiter.try_start_write(self.get_reserved_credits(flow), start)
        {
            self.throttled_requests.increment(1);
            if !Box::pin(self.write_limiter.wait_for_start(self.get_reserved_credits(flow), deadline)).await {
                return Err(self.refuse_write());
            }
            start = self.runtime.now();
        }
        let class = self.controller.lock().begin_request(flow, start);
        let class = class.map_err(|class| self.refuse_request(class, access))?;
        if matches!(access, Access::Read) {
            self.write_limiter.record_read();
        }
        let mut permit = Permit {
            admission: self,
            flow,
            class,
            start,
            is_fast_search: false,
            is_released: false,
            throttle_permit: None,
        };
        if class == Class::Flood {
            self.throttled_requests.increment(1);
            let throttle_permit =
                Box::pin(self.flood_throttle.acquire_permit(1, start + (deadline - start) * 3 / 4)).await;
            permit.throttle_permit = Some(throttle_permit.ok_or_else(|| self.refuse_request(class, access))?);
            self.controller.lock().end_wait();
            permit.start = self.runtime.now();
        }
        Ok(permit)
    }

    /// Admits a request that reads or writes many documents, or refuses it at once.
    pub fn admit_bulk_request(&self) -> Result<SemaphorePermit<'_>> {
        self.bulk_permits.try_acquire().map_err(|_| {
            self.bulk_refusals.increment(1);
            Error::new(ErrorCode::Overloaded, format!("the node has {MAX_BULK_REQUESTS} bulk requests in progress"))
        })
    }

    /// Returns the write credits that `flow` must leave to other tenants.
    fn get_reserved_credits(&self, flow: Flow) -> i64 {
        if self.controller.lock().is_dominant_tenant(flow) { RESERVED_CREDITS } else { 0 }
    }

    fn refuse_write(&self) -> Error {
        self.write_refusals.increment(1);
        Error::new(ErrorCode::Overloaded, "the node has no CPU time for more writes; the write was not applied")
    }

    /// The messages have no counts, which would tell a tenant the load of the others.
    fn refuse_request(&self, class: Class, access: Access) -> Error {
        if let (Class::Normal, Access::Read) = (class, access) {
            self.write_limiter.record_refused_read(self.runtime.now());
        }
        let (refusals, message) = match class {
            Class::Normal => (&self.request_refusals, "the node has too many requests in progress"),
            Class::Flood => (&self.flood_refusals, "the node has too many requests of this tenant in progress"),
        };
        refusals.increment(1);
        Error::new(ErrorCode::Overloaded, message)
    }
}

impl Permit<'_> {
    /// Records that the request has reached its deadline although no failure explains that. Returns whether an overload
    /// does, in which case fewer requests are admitted from now on. A released request has not waited for overloaded nodes.
    pub fn record_timeout(&self, bottleneck: Bottleneck) -> bool {
        let now = self.admission.runtime.now();
        (!self.is_released || matches!(bottleneck, Bottleneck::Network))
            && now - self.start >= MIN_OVERLOAD_TIMEOUT
            && self.admission.controller.lock().record_timeout(self.flow, bottleneck, now)
    }

    /// Records the end of a search, whose latency steers both throttles and whose refusal by a replica lowers the limit.
    pub fn record_search(&mut self, error: Option<&Error>, bulk_throttle: &Throttle) {
        let now = self.admission.runtime.now();
        match error {
            _ if self.is_released => {}
            None => {
                bulk_throttle.record_latency(now - self.start, now);
                self.is_fast_search = now - self.start < FAST_SEARCH_LATENCY;
                if now - self.start >= SLOW_SEARCH_LATENCY
                    && self.admission.write_limiter.has_backlog_within(BACKLOG_MEMORY_TIME, now)
                {
                    self.admission.controller.lock().record_slow_search(self.flow, now);
                }
                if self.class == Class::Normal {
                    self.admission.flood_throttle.record_latency(now - self.start, now);
                }
            }
            Some(error) if error.code == ErrorCode::Overloaded => {
                self.admission.controller.lock().record_replica_refusal(self.flow, now);
            }
            Some(_) => {}
        }
    }

    /// Stops counting the request toward any limit.
    pub fn release(&mut self) {
        if std::mem::replace(&mut self.is_released, true) {
            return;
        }
        let throttle_permit = self.throttle_permit.take();
        let mut controller = self.admission.controller.lock();
        if self.class == Class::Flood && throttle_permit.is_none() {
            controller.end_wait();
        }
        if self.is_fast_search {
            controller.record_fast_search(self.flow);
        }
        controller.end_request(self.flow, self.class);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use raftsearch_simulation::Simulation;

    use super::*;

    #[test]
    fn writes_of_an_overloading_tenant_get_no_other_write_refused() {
        let simulation = Simulation::new(1);
        let runtime = simulation.add_host("node").start();
        let clock = runtime.clone();
        let admission = Admission::new(runtime.clone(), move || Some(clock.now()));
        let send_request = async |number: u64| {
            runtime.sleep(Duration::from_micros(number * 200)).await;
            let tenant = if number % 150 == 149 { "quiet" } else { "busy" };
            let access = if number.is_multiple_of(2) { Access::Read } else { Access::Write };
            let deadline = runtime.now() + Duration::from_secs(5);
            admission.admit_request("tickets", tenant, access, deadline).await.is_err().then_some(tenant)
        };
        let refused_tenants = simulation.block_on(join_all((0..10_000).map(send_request)));
        assert!(refused_tenants.contains(&Some("busy")));
        assert!(!refused_tenants.contains(&Some("quiet")));
    }
}
