//! Admits the large builds of all indexes of a node.
//!
//! Shards fill at the same rate, so they all reach their large merges at once. Run together, these would take every
//! core.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// One large build may run for each this many cores. The merges of bulk writes leave only as many cores to seals.
const CORES_PER_BUILD: usize = 4;

/// Counts the large builds that are running. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct BuildLimiter(Arc<AtomicUsize>);

impl BuildLimiter {
    /// Admits a build until the result is dropped, unless too many are running.
    pub(super) fn admit_build(&self, core_count: usize, is_bulk: bool) -> Option<Permit> {
        let share = (core_count / CORES_PER_BUILD).max(1);
        let max_count = if is_bulk { core_count.saturating_sub(share).max(1) } else { share };
        self.0.fetch_update(Relaxed, Relaxed, |count| (count < max_count).then_some(count + 1)).ok()?;
        Some(Permit(self.clone()))
    }
}

/// One running build.
pub(super) struct Permit(BuildLimiter);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_builds_by_cores() {
        let limiter = BuildLimiter::default();
        let [first, _second] = [(); 2].map(|()| limiter.admit_build(8, false).unwrap());
        assert!(limiter.admit_build(8, false).is_none());
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| limiter.admit_build(8, true))).len(), 4);
        drop(first);
        assert!(limiter.admit_build(8, false).is_some());
    }
}
