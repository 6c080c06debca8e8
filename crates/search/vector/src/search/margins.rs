//! Error margins that depend on the length of the ranking.

/// Recall is promised for this many best rows.
pub(super) const PROMISED_RANKS: usize = 10;

/// The ends of the range of a margin. The best rows of a long ranking are far from its threshold, and lie in the first
/// lists, so they are found with a smaller margin.
#[derive(Clone, Copy)]
pub(super) struct Margins {
    /// For a ranking of up to [`PROMISED_RANKS`] rows.
    pub strict: f32,
    /// For a very long ranking.
    pub relaxed: f32,
}

impl Margins {
    /// Returns the margin for a ranking of `length` rows.
    pub fn interpolate(&self, length: usize) -> f32 {
        self.relaxed + (self.strict - self.relaxed) * PROMISED_RANKS as f32 / length.max(PROMISED_RANKS) as f32
    }
}
