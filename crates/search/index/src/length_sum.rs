//! What BM25's statistics need to know of the lengths of some rows.

use std::ops::{AddAssign, SubAssign};

/// A sum over the lengths of rows. Damaged data may wrap it, but causes no panic.
#[derive(Clone, Copy, Default)]
pub(crate) struct LengthSum {
    pub token_count: u64,
    /// The rows of length 0.
    pub empty_row_count: u64,
}

impl From<u32> for LengthSum {
    #[inline]
    fn from(length: u32) -> Self {
        Self { token_count: length.into(), empty_row_count: (length == 0).into() }
    }
}

impl AddAssign for LengthSum {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.token_count = self.token_count.wrapping_add(other.token_count);
        self.empty_row_count = self.empty_row_count.wrapping_add(other.empty_row_count);
    }
}

impl SubAssign for LengthSum {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        self.token_count = self.token_count.wrapping_sub(other.token_count);
        self.empty_row_count = self.empty_row_count.wrapping_sub(other.empty_row_count);
    }
}

impl std::iter::Sum<u32> for LengthSum {
    fn sum<I: Iterator<Item = u32>>(lengths: I) -> Self {
        let mut sum = Self::default();
        lengths.for_each(|length| sum += length.into());
        sum
    }
}
