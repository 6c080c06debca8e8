//! The output buffer of the kernels.

use super::{BLOCK_ROWS, map_lanes};

/// Scores and positions of rows, in two arrays of equal length.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Candidates {
    scores: Vec<f32>,
    positions: Vec<u32>,
}

impl Candidates {
    pub fn get_scores(&self) -> &[f32] {
        &self.scores
    }

    pub fn get_positions(&self) -> &[u32] {
        &self.positions
    }

    pub fn len(&self) -> usize {
        self.scores.len()
    }

    pub fn clear(&mut self) {
        self.scores.clear();
        self.positions.clear();
    }

    pub fn reserve(&mut self, count: usize) {
        self.scores.reserve(count);
        self.positions.reserve(count);
    }

    #[inline(always)]
    pub fn push(&mut self, score: f32, position: u32) {
        self.scores.push(score);
        self.positions.push(position);
    }

    /// Appends `scores`, each at the position that is its index.
    #[inline(always)]
    pub fn push_block(&mut self, scores: [f32; BLOCK_ROWS]) {
        let start = self.len() as u32;
        self.positions.extend_from_slice(&map_lanes(|lane| start + lane as u32));
        self.scores.extend_from_slice(&scores);
    }

    pub fn truncate(&mut self, length: usize) {
        self.scores.truncate(length);
        self.positions.truncate(length);
    }

    pub fn split_mut(&mut self) -> (&mut [f32], &[u32]) {
        (&mut self.scores, &self.positions)
    }

    /// Returns an appender for up to `count` more candidates.
    #[inline(always)]
    pub(super) fn create_appender(&mut self, count: usize) -> Appender<'_> {
        self.reserve(count + BLOCK_ROWS);
        let (scores, positions, length) = (self.scores.as_mut_ptr(), self.positions.as_mut_ptr(), self.len());
        Appender { scores, positions, length, candidates: self }
    }
}

/// Appends a variable number of SIMD lanes without a branch.
pub(super) struct Appender<'a> {
    scores: *mut f32,
    positions: *mut u32,
    length: usize,
    candidates: &'a mut Candidates,
}

impl Appender<'_> {
    /// Appends the first `count` lanes.
    ///
    /// # Safety
    /// `count` ≤ `LANES` ≤ [`BLOCK_ROWS`], and the counts of all calls add up to at most the appender's count.
    #[inline(always)]
    pub unsafe fn append_lanes<const LANES: usize>(
        &mut self,
        scores: [f32; LANES],
        positions: [u32; LANES],
        count: usize,
    ) {
        // SAFETY: both arrays have capacity for `BLOCK_ROWS` elements beyond the appender's count.
        unsafe {
            self.scores.add(self.length).cast::<[f32; LANES]>().write(scores);
            self.positions.add(self.length).cast::<[u32; LANES]>().write(positions);
        }
        self.length += count;
    }
}

impl Drop for Appender<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        // SAFETY: `append_lanes` has initialized the elements below `length`.
        unsafe {
            self.candidates.scores.set_len(self.length);
            self.candidates.positions.set_len(self.length);
        }
    }
}
