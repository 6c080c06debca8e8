//! Limits the rate of single writes while a disk lacks headroom, and divides that rate among the tenants.
//!
//! Each limit is a time until which the accepted writes have used up their rate.

use std::time::Duration;

use raftsearch_runtime::{HashMap, Instant};

/// A node accepts one margin of writes in this time. Faster ones would take the space of the builds and checkpoints that
/// shorten the log.
const MARGIN_INTERVAL: Duration = Duration::from_secs(4);
/// How far writes may be ahead of a rate.
const BURST_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct WriteThrottle {
    /// The limit of all writes.
    node_time: Instant,
    /// The limit of the writes that exceed the node's limit, but not their tenant's share.
    excess_time: Instant,
    /// By its hash, the limit of each tenant that has lately written. They have equal shares of the node's rate.
    tenant_times: HashMap<u64, Instant>,
}

impl WriteThrottle {
    /// Returns whether `tenant` may write `margin_share` of a margin at `now`, and if so charges the write.
    ///
    /// A tenant within its share is accepted beyond the node's limit. That write delays those of the other tenants.
    pub fn admit_write(&mut self, tenant: u64, margin_share: f64, now: Instant) -> bool {
        let (duration, limit_time) = (MARGIN_INTERVAL.mul_f64(margin_share.min(1.0)), now + BURST_DURATION);
        let previous_time = self.tenant_times.get(&tenant).copied();
        let tenant_count = self.tenant_times.len() as u32 + u32::from(previous_time.is_none());
        let tenant_time = previous_time.unwrap_or(now).max(now) + duration * tenant_count;
        if self.node_time > limit_time {
            if tenant_time > limit_time || self.excess_time > limit_time {
                return false;
            }
            self.excess_time = self.excess_time.max(now) + duration;
        }
        self.node_time = self.node_time.max(now) + duration;
        self.tenant_times.insert(tenant, tenant_time.min(limit_time + MARGIN_INTERVAL));
        true
    }

    /// Forgets the tenants that have stopped writing.
    pub fn remove_idle_tenants(&mut self, now: Instant) {
        self.tenant_times.retain(|_, time| *time + BURST_DURATION > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the margins that each tenant writes in 40 s, if it tries its margin share every 10 ms.
    fn measure_margins(margin_shares: &[f64]) -> Vec<f64> {
        let (mut throttle, mut margins) = (WriteThrottle::default(), vec![0.0; margin_shares.len()]);
        for now in (0..4000).map(|step| Instant::default() + Duration::from_millis(10 * step)) {
            throttle.remove_idle_tenants(now);
            for (tenant, &margin_share) in margin_shares.iter().enumerate() {
                if throttle.admit_write(tenant as u64, margin_share, now) {
                    margins[tenant] += margin_share;
                }
            }
        }
        margins
    }

    #[test]
    fn tenant_within_its_share_is_never_refused() {
        for busy_share in [0.01, 1.0] {
            let margins = measure_margins(&[busy_share, busy_share, 0.0005]);
            assert!((margins[2] - 2.0).abs() < 1e-6, "{margins:?}");
            assert!((10.0..12.0).contains(&margins.iter().sum()), "{margins:?}");
        }
    }

    #[test]
    fn many_tenants_together_keep_the_rate_of_the_node() {
        let total_margins: f64 = measure_margins(&[0.0002; 500]).iter().sum();
        assert!((10.0..12.0).contains(&total_margins), "{total_margins}");
    }
}
