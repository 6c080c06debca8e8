//! Space for the rewrites of files that have several links. Such a rewrite frees nothing while another link remains.

use std::sync::Arc;

use super::{DiskBudget, SpaceAccount, SpaceStatus, SpaceUsage, compute_margin};
use crate::DiskSpace;

impl SpaceStatus {
    /// Returns the most bytes that [`DiskBudget::commit_space`] grants.
    pub fn get_committable_bytes(&self) -> u64 {
        (self.headroom_bytes.max(0) as u64).saturating_sub(self.margin_bytes)
    }
}

impl DiskBudget {
    /// Takes `byte_count` bytes from the headroom until the result is dropped, if that leaves a margin.
    pub fn commit_space(&self, byte_count: u64) -> Option<SpaceAccount> {
        let mut account = self.open_account(Arc::default());
        let usage = SpaceUsage { committed_bytes: byte_count, ..SpaceUsage::default() };
        let mut state = self.state.lock();
        let fits = byte_count <= state.status.get_committable_bytes();
        if fits {
            state.status.headroom_bytes -= byte_count as i64;
            state.accounts.entry(account.id).and_modify(|it| it.0 = usage);
            account.usage = usage;
        }
        drop(state);
        fits.then_some(account)
    }

    /// Returns the sum of all [`SpaceUsage::committed_bytes`].
    pub fn sum_committed_bytes(&self) -> u64 {
        self.state.lock().sum_usages(|usage| usage.committed_bytes)
    }

    /// Returns whether `byte_count` bytes that free nothing leave enough of `space` for the largest rewrite.
    pub fn leaves_rewrite_space(&self, byte_count: u64, space: DiskSpace) -> bool {
        let state = self.state.lock();
        let rewrite_bytes = state.iterate_usages().map(|usage| usage.rewrite_bytes).max().unwrap_or(0);
        state.reserved_bytes + byte_count + rewrite_bytes + compute_margin(space) <= self.count_free_bytes(space)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;

    #[test]
    fn committed_space_is_no_headroom_but_is_open_to_builds() {
        let (budget, space) = (DiskBudget::default(), DiskSpace { available_bytes: 1400, total_bytes: 6400 });
        let measure_headroom = || budget.record_space(space, Instant::default()).headroom_bytes;
        assert_eq!(measure_headroom(), 1100);
        let commitment = budget.commit_space(900).unwrap();
        assert!(budget.commit_space(101).is_none());
        assert_eq!(measure_headroom(), 200);
        assert!(budget.reserve_headroom(201, 201, 0, space).is_none() && budget.reserve_space(900, space).is_some());
        drop(commitment);
        assert_eq!(measure_headroom(), 1100);
    }
}
