//! Gives each tenant a small rate of writes that a shard's backpressure does not refuse, whoever has caused it.

use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::tuning::write_quotas::*;

/// The token buckets of one node. Each is the time at which it is full again.
pub struct WriteQuotas(Mutex<Buckets>);

struct Buckets {
    node: Instant,
    tenants: Vec<Instant>,
}

impl Default for WriteQuotas {
    fn default() -> Self {
        Self(Mutex::new(Buckets { node: Instant::default(), tenants: vec![Instant::default(); TENANT_BUCKET_COUNT] }))
    }
}

impl WriteQuotas {
    /// No quota admits a larger write.
    pub const MAX_WRITE_BYTES: usize = (TENANT_BYTES_PER_SECOND * BURST_TIME.as_secs()) as usize;

    /// Charges a write of `byte_count` bytes to `tenant` and to the node, if both have that much left.
    pub fn try_charge(&self, collection: u64, tenant: &str, byte_count: u64, now: Instant) -> bool {
        let charge = |full_time: Instant, bytes_per_second: u64| {
            let refill_time = Duration::from_micros(byte_count * 1_000_000 / bytes_per_second);
            Some(full_time.max(now) + refill_time).filter(|&time| time <= now + BURST_TIME)
        };
        let Buckets { node, tenants } = &mut *self.0.lock();
        let tenant = &mut tenants[xxh3_64_with_seed(tenant.as_bytes(), collection) as usize % TENANT_BUCKET_COUNT];
        let times = charge(*node, NODE_BYTES_PER_SECOND).zip(charge(*tenant, TENANT_BYTES_PER_SECOND));
        times.map(|times| (*node, *tenant) = times).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotas_bound_each_tenant_and_the_node() {
        let (quotas, start) = (WriteQuotas::default(), Instant::default());
        let count_admitted =
            |tenant: u32, now| (0..100).filter(|_| quotas.try_charge(1, &tenant.to_string(), 64 << 10, now)).count();
        assert_eq!(Vec::from_iter((0..9).map(|tenant| count_admitted(tenant, start))), [4, 4, 4, 4, 4, 4, 4, 4, 0]);
        assert_eq!(count_admitted(0, start + Duration::from_secs(1)), 2);
    }
}
