//! Embeddings that resemble those of a language model: a common mean, topics of uneven shape, and a low intrinsic
//! dimension. `journal/design/growth-workload.md` compares them with real ones.

use crate::embedding::normalize_vector;
use crate::random::{Random, Stream};
use crate::vocabulary::TOPIC_COUNT;

/// Each latent component is copied into this many components of a vector.
const COMPONENTS_PER_LATENT: usize = 4;
/// The deviation of latent component `i` is proportional to 1 / (`i` + the latent length times this).
const SPECTRUM_OFFSET: f32 = 0.1;
/// A topic stretches each latent component by a log-normal factor with this σ.
const STRETCH_SIGMA: f64 = 1.2;
/// The norms of the parts of a vector, relative to that of its topic's center.
const MEAN_NORM: f32 = 0.65;
const TICKET_NORM: f32 = 0.6;
const CHUNK_NORM: f32 = 0.45;
const NOISE_NORM: f32 = 0.24;
/// Noise is the sum of two random slices of a table of this many normal numbers, which is faster than drawing them.
const NOISE_TABLE_LENGTH: usize = 1 << 16;

pub(crate) struct TopicModel {
    mean: Vec<f32>,
    /// The weight of its latent component in each component.
    weights: Vec<f32>,
    latent_length: usize,
    /// For each topic, its latent center, and the deviations of its members. Both have about norm 1.
    centers: Vec<f32>,
    deviations: Vec<f32>,
    noise_table: Vec<f32>,
}

impl TopicModel {
    pub fn new(seed: u64, dimensions: usize) -> Self {
        let mut random = Random::for_stream(seed, Stream::Topic, 1);
        let mut draw_normals = |count: usize| Vec::from_iter((0..count).map(|_| random.draw_normal() as f32));
        let latent_length = dimensions.div_ceil(COMPONENTS_PER_LATENT);
        let offset = SPECTRUM_OFFSET * latent_length as f32;
        let spectrum = normalize_vector((0..latent_length).map(|index| 1.0 / (index as f32 + offset)).collect());
        let (mut centers, mut deviations) = (Vec::new(), Vec::new());
        for _ in 0..TOPIC_COUNT {
            centers.extend(spectrum.iter().zip(draw_normals(latent_length)).map(|(scale, normal)| scale * normal));
            let stretches = draw_normals(latent_length).into_iter().map(|normal| (STRETCH_SIGMA as f32 * normal).exp());
            deviations.extend(normalize_vector(spectrum.iter().zip(stretches).map(|(scale, it)| scale * it).collect()));
        }
        let weight = (COMPONENTS_PER_LATENT as f32).sqrt().recip();
        Self {
            mean: normalize_vector(draw_normals(dimensions)).into_iter().map(|value| MEAN_NORM * value).collect(),
            weights: draw_normals(dimensions).into_iter().map(|normal| weight.copysign(normal)).collect(),
            latent_length,
            centers,
            deviations,
            noise_table: draw_normals(NOISE_TABLE_LENGTH + dimensions),
        }
    }

    /// Returns the latent vector of a ticket about `topic`.
    pub fn draw_ticket(&self, topic: u32, random: &mut Random) -> Vec<f32> {
        let center = &self.centers[topic as usize * self.latent_length..][..self.latent_length];
        self.add_deviations(center, topic, TICKET_NORM, random)
    }

    /// Returns the unit vector of a chunk of the ticket with `latent` and `topic`.
    pub fn draw_vector(&self, latent: &[f32], topic: u32, random: &mut Random) -> Vec<f32> {
        let latent = self.add_deviations(latent, topic, CHUNK_NORM, random);
        let noise_scale = NOISE_NORM / (self.mean.len() as f32).sqrt();
        let noise = self.draw_noise(self.mean.len(), random);
        let mut vector = Vec::from_iter(self.mean.iter().zip(noise).map(|(mean, noise)| mean + noise_scale * noise));
        for (part, weights) in vector.chunks_mut(self.latent_length).zip(self.weights.chunks(self.latent_length)) {
            for ((component, weight), latent) in part.iter_mut().zip(weights).zip(&latent) {
                *component += weight * latent;
            }
        }
        normalize_vector(vector)
    }

    fn add_deviations(&self, latent: &[f32], topic: u32, norm: f32, random: &mut Random) -> Vec<f32> {
        let deviations = &self.deviations[topic as usize * self.latent_length..][..self.latent_length];
        let terms = latent.iter().zip(deviations).zip(self.draw_noise(self.latent_length, random));
        terms.map(|((value, deviation), noise)| value + norm * deviation * noise).collect()
    }

    /// Returns `count` standard normal numbers.
    fn draw_noise(&self, count: usize, random: &mut Random) -> impl Iterator<Item = f32> {
        let [first, second] =
            [(); 2].map(|()| &self.noise_table[random.draw_below(NOISE_TABLE_LENGTH as u64) as usize..][..count]);
        first.iter().zip(second).map(|(first, second)| (first + second) * std::f32::consts::FRAC_1_SQRT_2)
    }
}
