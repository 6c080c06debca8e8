//! Poisson arrivals that do not wait for responses.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftsearch_workload::{Random, Write};
use tokio::sync::mpsc;

use crate::driver::Driver;
use crate::recorder::Recorder;
use crate::report::RequestKind;

/// The longest step of the schedule, so that a change of rate takes effect when requests are rare.
const MAX_STEP_SECONDS: f64 = 0.05;
const FOLLOW_UPS_PER_WRITE: f64 = 0.5;
const FLOODING_TENANT: u32 = 0;

/// The requests per second of all instances: the workload's searches, those of a flooding tenant, and extra writes.
pub(crate) struct Rates(Mutex<(f64, f64, f64)>);

impl Rates {
    pub fn new(search_rate: f64) -> Self {
        Self(Mutex::new((search_rate, 0.0, 0.0)))
    }

    pub fn set_search_rate(&self, rate: f64) {
        self.0.lock().0 = rate;
    }

    pub fn set_flood_rate(&self, rate: f64) {
        self.0.lock().1 = rate;
    }

    pub fn set_extra_write_rate(&self, rate: f64) {
        self.0.lock().2 = rate;
    }
}

enum Arrival {
    Search(u64),
    Write(Write),
    Flood(u64),
}

impl Driver {
    /// Offers `rates` for `duration`, then waits for the last response. The calling thread keeps the schedule, because
    /// the runtime's timers have a resolution of 1 ms, which would count as latency.
    pub fn offer_traffic(self: &Arc<Self>, rates: &Rates, duration: Duration, recorder: &Arc<Recorder>) {
        let mut random = Random::new(self.options.traffic.share.index).split(self.next_search_index.load(Relaxed));
        // Nothing is sent on this channel: it closes when the last task drops its sender.
        let (task_guard, mut all_tasks) = mpsc::channel::<()>(1);
        let mut elapsed = Duration::ZERO;
        while elapsed < duration {
            let (search_rate, flood_rate, extra_write_rate) = *rates.0.lock();
            let flood_rate = if self.is_tenant_driven(FLOODING_TENANT) { flood_rate } else { 0.0 };
            let write_rate = search_rate * self.traffic_fraction * self.options.traffic.write_ratio;
            let search_rate = search_rate * self.traffic_fraction - write_rate * FOLLOW_UPS_PER_WRITE;
            let extra_write_rate = extra_write_rate * self.traffic_fraction;
            let total_rate = search_rate + write_rate + extra_write_rate + flood_rate;

            let gap_seconds = random.draw_exponential() / total_rate;
            elapsed += Duration::from_secs_f64(gap_seconds.min(MAX_STEP_SECONDS));
            let scheduled = recorder.start + elapsed;
            thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            if gap_seconds < MAX_STEP_SECONDS && elapsed < duration {
                let arrival = match random.draw_fraction() * total_rate {
                    draw if draw < search_rate => Arrival::Search(self.take_search_index()),
                    draw if draw < search_rate + write_rate => Arrival::Write(self.take_write()),
                    draw if draw < total_rate - flood_rate => {
                        Arrival::Write(Write { has_follow_up: false, ..self.take_write() })
                    }
                    _ => Arrival::Flood(random.draw_bits()),
                };
                let tenant = match &arrival {
                    Arrival::Search(index) => Some(self.corpus.get_search_tenant(*index)),
                    Arrival::Write(write) => Some(write.tenant),
                    Arrival::Flood(_) => None,
                };
                // A flood replaces its tenant's traffic, so that the usual series describe the other tenants.
                if flood_rate > 0.0 && tenant == Some(FLOODING_TENANT) {
                    continue;
                }
                let (driver, recorder, task_guard) = (self.clone(), recorder.clone(), task_guard.clone());
                tokio::spawn(async move {
                    driver.serve_arrival(arrival, scheduled, &recorder).await;
                    drop(task_guard);
                });
            }
        }
        drop(task_guard);
        all_tasks.blocking_recv();
    }

    async fn serve_arrival(&self, arrival: Arrival, scheduled: Instant, recorder: &Recorder) {
        recorder.record_send_delay(scheduled);
        let (kind, search) = match arrival {
            Arrival::Search(index) => (RequestKind::Search, self.corpus.generate_search(index)),
            Arrival::Flood(index) => (RequestKind::Flood, self.corpus.generate_tenant_search(FLOODING_TENANT, index)),
            Arrival::Write(write) => {
                let endpoint = self.send_write(&write, scheduled, recorder).await;
                if write.has_follow_up {
                    self.send_follow_up(&write, endpoint.as_ref(), recorder).await;
                }
                return;
            }
        };
        self.send_search(kind, search, None, scheduled, recorder).await;
    }
}
