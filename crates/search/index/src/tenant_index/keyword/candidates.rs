//! Rows with upper bounds of their scores, in arrays that are processed [`LANE_COUNT`] at a time.

use bytemuck::{cast, cast_mut};

use super::kernels::{Kernels, LANE_COUNT, Lanes, get_lane_mask};

/// The steps of [`find_cutoff`], each of which halves its error.
const BISECTION_STEPS: usize = 10;

#[derive(Default)]
pub(super) struct Candidates {
    /// Past `count`, both have arbitrary values for at least one more vector.
    ranks: Vec<u32>,
    bounds: Vec<f32>,
    count: usize,
}

impl Candidates {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.count
    }

    #[inline(always)]
    pub fn get_ranks(&self) -> &[u32] {
        &self.ranks[..self.count]
    }

    #[inline(always)]
    pub fn get_bounds(&self) -> &[f32] {
        &self.bounds[..self.count]
    }

    #[inline(always)]
    pub fn truncate(&mut self, count: usize) {
        self.count = self.count.min(count);
    }

    /// Makes room for `count` more candidates.
    #[inline(always)]
    pub fn reserve(&mut self, count: usize) {
        let capacity = self.count + count + 2 * LANE_COUNT;
        if self.ranks.len() < capacity {
            self.grow(capacity);
        }
    }

    #[cold]
    fn grow(&mut self, capacity: usize) {
        self.ranks.resize(capacity.next_power_of_two(), 0);
        self.bounds.resize(capacity.next_power_of_two(), 0.0);
    }

    /// Appends a candidate for which there is room.
    #[inline(always)]
    pub fn push(&mut self, rank: u32, bound: f32) {
        (self.ranks[self.count], self.bounds[self.count]) = (rank, bound);
        self.count += 1;
    }

    /// Appends the candidates in the lanes of `mask`, for which there is room.
    #[inline(always)]
    pub fn push_lanes(&mut self, kernels: impl Kernels, ranks: Lanes<u32>, bounds: Lanes<f32>, mask: u32) {
        let outputs = self.ranks[self.count..].first_chunk_mut().zip(self.bounds[self.count..].first_chunk_mut());
        let (output_ranks, output_bounds): (_, &mut Lanes<f32>) = outputs.expect("room has been reserved");
        kernels.compress_lanes(ranks, mask, output_ranks);
        kernels.compress_lanes(cast(bounds), mask, cast_mut(output_bounds));
        self.count += mask.count_ones() as usize;
    }

    /// Returns the ranks and the bounds from `start` on, and the mask of the lanes that have candidates.
    #[inline(always)]
    pub fn read_lanes(&self, start: usize) -> (Lanes<u32>, Lanes<f32>, u32) {
        let lanes = self.ranks[start..].first_chunk().zip(self.bounds[start..].first_chunk());
        let (ranks, bounds) = lanes.expect("a vector follows the candidates");
        (*ranks, *bounds, get_lane_mask(self.count - start))
    }

    /// Moves the candidates to `output` whose lanes are in `select_lanes(ranks, bounds)`, and drops the others.
    #[inline(always)]
    pub fn move_to(
        &mut self,
        kernels: impl Kernels,
        output: &mut Self,
        mut select_lanes: impl FnMut(&Lanes<u32>, &Lanes<f32>) -> u32,
    ) {
        output.reserve(self.count);
        for start in (0..self.count).step_by(LANE_COUNT) {
            let (ranks, bounds, mask) = self.read_lanes(start);
            output.push_lanes(kernels, ranks, bounds, mask & select_lanes(&ranks, &bounds));
        }
        self.count = 0;
    }
}

/// Returns a close lower bound of the `count`-th highest of `values`, which are positive and at least that many.
#[inline(always)]
pub(super) fn find_cutoff(kernels: impl Kernels, values: &[f32], count: usize) -> f32 {
    let (chunks, rest) = values.as_chunks::<LANE_COUNT>();
    let mut last_chunk = [values[0]; LANE_COUNT];
    last_chunk[..rest.len()].copy_from_slice(rest);
    // The bits of positive values have the order of the values.
    let (mut lowest, mut highest) = (cast::<_, Lanes<u32>>(last_chunk), cast::<_, Lanes<u32>>(last_chunk));
    for chunk in chunks {
        for lane in 0..LANE_COUNT {
            lowest[lane] = lowest[lane].min(chunk[lane].to_bits());
            highest[lane] = highest[lane].max(chunk[lane].to_bits());
        }
    }
    let (mut cutoff, highest) = (lowest.into_iter().fold(u32::MAX, u32::min), highest.into_iter().fold(0, u32::max));
    let mut step = highest - cutoff;
    for _ in 0..BISECTION_STEPS {
        step = step.div_ceil(2);
        let minimum = f32::from_bits(cutoff + step);
        let mut match_count = (kernels.match_values(last_chunk, minimum) & get_lane_mask(rest.len())).count_ones();
        for &chunk in chunks {
            match_count += kernels.match_values(chunk, minimum).count_ones();
        }
        cutoff += std::hint::select_unpredictable(match_count as usize >= count, step, 0);
    }
    f32::from_bits(cutoff)
}
