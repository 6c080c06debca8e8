//! Keeps the cache lines of the next few units in flight during a pass over all units.

/// The prefetcher runs ahead by this many cache lines, and by at most this many units.
const PREFETCHED_LINES: usize = 64;
const MAX_PREFETCHED_UNITS: usize = 16;

pub(super) struct UnitPrefetcher<'a, T> {
    units: &'a [T],
    /// The next unit that is read, and the next that is prefetched.
    read_index: usize,
    prefetch_index: usize,
    /// The lines of all prefetched units, and by unit index modulo the length, those up to and including that unit.
    line_count: usize,
    cumulative_line_counts: [usize; MAX_PREFETCHED_UNITS],
}

impl<'a, T> UnitPrefetcher<'a, T> {
    pub fn new(units: &'a [T]) -> Self {
        Self { units, read_index: 0, prefetch_index: 0, line_count: 0, cumulative_line_counts: [0; _] }
    }

    /// Call it before reading each unit. `prefetch_unit` returns the number of lines that it requested.
    #[inline(always)]
    pub fn advance(&mut self, prefetch_unit: impl Fn(&'a T) -> usize) {
        let end = self.units.len().min(self.read_index + MAX_PREFETCHED_UNITS);
        while self.prefetch_index < end
            && (self.prefetch_index == self.read_index
                || self.line_count - self.cumulative_line_counts[self.read_index % MAX_PREFETCHED_UNITS]
                    < PREFETCHED_LINES)
        {
            self.line_count += prefetch_unit(&self.units[self.prefetch_index]);
            self.cumulative_line_counts[self.prefetch_index % MAX_PREFETCHED_UNITS] = self.line_count;
            self.prefetch_index += 1;
        }
        self.read_index += 1;
    }
}
