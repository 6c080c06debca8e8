//! Lets quiet tenants write a little while a busy one keeps a state machine's builds behind.

use raftsearch_runtime::HashMap;

/// A tenant is quiet while the others have tried to write this multiple of its bytes.
const QUIET_FACTOR: u64 = 16;
/// What one period of pressure admits. It is far below the backlog at which a state machine stops applying.
const MAX_WRITE_COUNT: u32 = 128;
const MAX_WRITE_BYTES: u64 = 2 << 20;

/// The proposals to one group since its state machine began to refuse them.
#[derive(Default)]
pub(super) struct BacklogAllowance {
    /// The proposed bytes by the hash of their tenant, and their sum.
    tenant_bytes: HashMap<u64, u64>,
    total_bytes: u64,
    admitted_count: u32,
    admitted_bytes: u64,
}

impl BacklogAllowance {
    /// Counts a proposal of `byte_count` bytes, and returns whether it is admitted. Only a single write can be.
    pub fn admit_proposal(&mut self, hash_tenant: impl FnOnce() -> u64, byte_count: u64, is_single: bool) -> bool {
        if self.admitted_count >= MAX_WRITE_COUNT || self.tenant_bytes.len() > 8 * MAX_WRITE_COUNT as usize {
            return false;
        }
        let tenant_bytes = self.tenant_bytes.entry(hash_tenant()).or_default();
        *tenant_bytes += byte_count;
        self.total_bytes += byte_count;
        let is_admitted = is_single
            && *tenant_bytes * QUIET_FACTOR <= self.total_bytes - *tenant_bytes
            && self.admitted_bytes + byte_count <= MAX_WRITE_BYTES;
        if is_admitted {
            self.admitted_count += 1;
            self.admitted_bytes += byte_count;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quiet_tenant_is_admitted_and_only_within_the_limits() {
        for (quiet_bytes, expected_count) in [(100, 128), (256 << 10, 8)] {
            let (mut allowance, mut admitted_count) = (BacklogAllowance::default(), 0);
            for _ in 0..200 {
                assert!(!allowance.admit_proposal(|| 1, 40 * quiet_bytes, true));
                assert!(!allowance.admit_proposal(|| 2, quiet_bytes, false));
                admitted_count += u32::from(allowance.admit_proposal(|| 2, quiet_bytes, true));
            }
            assert_eq!(admitted_count, expected_count);
        }
    }
}
