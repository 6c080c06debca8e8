//! Seeded generators of vectors.

use rand::prelude::*;
use rand_distr::StandardNormal;

#[derive(Clone, Copy, Debug)]
pub enum Distribution {
    /// Independent components in -1..1.
    Uniform,
    /// 50 overlapping clusters.
    Clustered,
    /// Two clusters whose radius is 1% of their distance.
    TightClusters,
    /// A common mean 30 times as large as the deviation.
    Offset,
    /// Norms over six orders of magnitude.
    VariedNorm,
    /// A quarter of the vectors are identical.
    Duplicates,
    /// Three non-zero components.
    Sparse,
    /// A deviation that falls with the index of the component, as after a principal component analysis.
    Anisotropic,
}

pub const ALL_DISTRIBUTIONS: [Distribution; 8] = {
    use self::Distribution::*;
    [Uniform, Clustered, TightClusters, Offset, VariedNorm, Duplicates, Sparse, Anisotropic]
};

pub struct Generator {
    pub random: StdRng,
    distribution: Distribution,
    centers: Vec<Vec<f32>>,
}

impl Generator {
    pub fn new(distribution: Distribution, dimensions: usize, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let centers = (0..50).map(|_| (0..dimensions).map(|_| random.sample(StandardNormal)).collect()).collect();
        Self { random, distribution, centers }
    }

    pub fn generate_vector(&mut self) -> Vec<f32> {
        let Self { random, centers, .. } = self;
        let dimensions = centers[0].len();
        let (center_index, center_weight, deviation) = match self.distribution {
            Distribution::Uniform => return (0..dimensions).map(|_| random.random_range(-1.0..1.0)).collect(),
            Distribution::Anisotropic => {
                return (1..=dimensions).map(|rank| random.sample::<f32, _>(StandardNormal) / rank as f32).collect();
            }
            Distribution::Sparse => {
                let mut vector = vec![0.0; dimensions];
                (0..3).for_each(|_| vector[random.random_range(0..dimensions)] = random.random_range(0.1..1.0));
                return vector;
            }
            Distribution::Clustered => (random.random_range(0..centers.len()), 1.0, 0.6),
            Distribution::TightClusters => (random.random_range(0..2), 1.0, 0.014),
            Distribution::Offset => (0, 30.0, 1.0),
            Distribution::VariedNorm => (0, 0.0, 10f32.powf(random.random_range(-3.0..3.0))),
            Distribution::Duplicates if random.random_bool(0.25) => (0, 1.0, 0.0),
            Distribution::Duplicates => (0, 0.0, 1.0),
        };
        let add_noise = |center: &f32| center * center_weight + deviation * random.sample::<f32, _>(StandardNormal);
        centers[center_index].iter().map(add_noise).collect()
    }

    pub fn generate_rows(&mut self, count: usize) -> Vec<Option<Vec<f32>>> {
        (0..count).map(|_| Some(self.generate_vector())).collect()
    }
}
