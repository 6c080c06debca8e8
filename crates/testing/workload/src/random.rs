//! Seekable random streams and a Zipf sampler. The corpus is defined by their output, so they never change.

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// The independent random streams of one seed.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Topic = 1,
    Tenant,
    Text,
    Vector,
    Metadata,
    Search,
    Write,
    FollowUp,
}

/// A SplitMix64 generator.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// Creates a generator.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    pub(crate) fn for_stream(seed: u64, stream: Stream, index: u64) -> Self {
        Self(seed).split(stream as u64).split(index)
    }

    /// Returns an independent generator for `index`.
    pub fn split(mut self, index: u64) -> Self {
        Self(Self(self.draw_bits() ^ index).draw_bits())
    }

    /// Returns 64 random bits.
    pub fn draw_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// Returns a uniform integer in `0..bound`.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Returns a uniform number in `[0, 1)`.
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns an exponentially distributed number with mean 1.
    pub fn draw_exponential(&mut self) -> f64 {
        -(1.0 - self.draw_fraction()).ln()
    }

    /// Returns a normally distributed number with mean 0 and variance 1.
    pub fn draw_normal(&mut self) -> f64 {
        (2.0 * self.draw_exponential()).sqrt() * (std::f64::consts::TAU * self.draw_fraction()).cos()
    }

    /// Returns a rank in `0..count` from the continuous approximation of Zipf(`exponent`), which needs no table.
    /// `exponent` must differ from 1.
    pub(crate) fn draw_zipf(&mut self, count: u64, exponent: f64) -> u64 {
        let power = 1.0 - exponent;
        let (low, high) = (0.5f64.powf(power), (count as f64 + 0.5).powf(power));
        let rank = (low + self.draw_fraction() * (high - low)).powf(1.0 / power).round() as u64;
        rank.clamp(1, count) - 1
    }
}

/// Draws ranks from Zipf(1) in constant time with the alias method.
pub(crate) struct ZipfTable {
    /// For each rank, the threshold below which it is kept, and the rank that replaces it otherwise.
    slots: Vec<(u32, u32)>,
}

impl ZipfTable {
    pub(crate) fn new(count: u32) -> Self {
        let total = compute_harmonic_number(count);
        let mut weights: Vec<f64> = (1..=count).map(|rank| f64::from(count) / total / f64::from(rank)).collect();
        let mut slots: Vec<(u32, u32)> = (0..count).map(|rank| (u32::MAX, rank)).collect();
        let (mut light, mut heavy): (Vec<usize>, Vec<usize>) = (0..slots.len()).partition(|&rank| weights[rank] < 1.0);
        while let (Some(rank), Some(&alias)) = (light.pop(), heavy.last()) {
            slots[rank] = ((weights[rank] * f64::from(u32::MAX)) as u32, alias as u32);
            weights[alias] -= 1.0 - weights[rank];
            if weights[alias] < 1.0 {
                light.extend(heavy.pop());
            }
        }
        Self { slots }
    }

    pub(crate) fn draw_rank(&self, random: &mut Random) -> u32 {
        let bits = random.draw_bits();
        let rank = ((bits >> 32) * self.slots.len() as u64) >> 32;
        let (threshold, alias) = self.slots[rank as usize];
        if (bits as u32) < threshold { rank as u32 } else { alias }
    }
}

fn compute_harmonic_number(count: u32) -> f64 {
    (1..=count).map(|rank| 1.0 / f64::from(rank)).sum()
}
