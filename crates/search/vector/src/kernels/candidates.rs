//! The output buffer of the kernels.

use super::BLOCK_ROWS;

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

    /// Sets the length of candidates whose positions are their indexes, and returns their scores for writing.
    #[inline(always)]
    pub fn resize_indexed(&mut self, length: usize) -> &mut [f32] {
        self.positions.truncate(length);
        self.positions.extend(self.positions.len() as u32..length as u32);
        self.scores.resize(length, 0.0);
        &mut self.scores
    }

    /// Adds `offset` to the positions from index `start` on.
    #[inline(always)]
    pub fn shift_positions(&mut self, start: usize, offset: u32) {
        self.positions[start..].iter_mut().for_each(|position| *position += offset);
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
