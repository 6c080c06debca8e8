//! Estimates the sum of the weights of distinct keys, in constant time and space.
//!
//! It is a HyperLogLog sketch. Each key that raises a register counts with the inverse of the probability of that event,
//! which has a standard error of about 5%.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

const REGISTER_COUNT: usize = 256;
const MAX_RANK: u32 = 32;
/// The probability 1, in the unit of [`DistinctSum::lost_probability`].
const CERTAINTY: u64 = (REGISTER_COUNT as u64) << MAX_RANK;

/// It has one writer.
pub(super) struct DistinctSum {
    ranks: [AtomicU8; REGISTER_COUNT],
    /// The probability that a new key raises no register.
    lost_probability: AtomicU64,
    sum: AtomicU64,
}

impl DistinctSum {
    pub fn new() -> Self {
        Self { ranks: [const { AtomicU8::new(0) }; REGISTER_COUNT], lost_probability: 0.into(), sum: 0.into() }
    }

    /// `hash` is uniformly distributed.
    #[inline]
    pub fn insert_key(&self, hash: u64, weight: u64) {
        let register = &self.ranks[hash as usize % REGISTER_COUNT];
        let (rank, previous_rank) = ((hash.leading_zeros() + 1).min(MAX_RANK), u32::from(register.load(Relaxed)));
        if rank > previous_rank {
            let lost_probability = self.lost_probability.load(Relaxed);
            self.sum.store(self.get_sum() + weight * CERTAINTY / (CERTAINTY - lost_probability), Relaxed);
            let change = (1 << (MAX_RANK - previous_rank)) - (1 << (MAX_RANK - rank));
            self.lost_probability.store(lost_probability + change, Relaxed);
            register.store(rank as u8, Relaxed);
        }
    }

    pub fn get_sum(&self) -> u64 {
        self.sum.load(Relaxed)
    }
}
