//! Hash embeddings: the normalized, weighted sum of one ±1 vector per word.

use raftsearch_model::{Vector, VectorType, f16};

use xxhash_rust::xxh3::xxh3_64;

use crate::Random;

const BLOCK_DIMENSIONS: usize = 64;

/// The ±1 vector of each byte.
static SIGNS: [[f32; 8]; 256] = {
    let mut signs = [[-1.0; 8]; 256];
    let mut index = 0;
    while index < 256 * 8 {
        if (index / 8) >> (index % 8) & 1 == 1 {
            signs[index / 8][index % 8] = 1.0;
        }
        index += 1;
    }
    signs
};

/// A word's contribution to an embedding.
#[derive(Clone, Copy)]
pub(crate) struct Feature {
    hash: u64,
    weight: f32,
}

impl Feature {
    pub(crate) fn new(word: &str, frequency_rank: f64) -> Self {
        Self { hash: xxh3_64(word.as_bytes()), weight: (2.0 + frequency_rank).ln() as f32 }
    }
}

pub(crate) fn embed_features(features: impl Iterator<Item = Feature> + Clone, dimensions: usize) -> Vec<f32> {
    let mut vector = Vec::with_capacity(dimensions.next_multiple_of(BLOCK_DIMENSIONS));
    for block in 0..dimensions.div_ceil(BLOCK_DIMENSIONS) as u64 {
        let mut sums = [[0.0f32; 8]; 8];
        for feature in features.clone() {
            let bits = Random::new(feature.hash.wrapping_add(block)).draw_bits();
            for (sums, byte) in sums.iter_mut().zip(bits.to_le_bytes()) {
                for (sum, sign) in sums.iter_mut().zip(SIGNS[usize::from(byte)]) {
                    *sum += feature.weight * sign;
                }
            }
        }
        vector.extend_from_slice(sums.as_flattened());
    }
    vector.truncate(dimensions);
    normalize_vector(vector)
}

/// Rounds `components` to `vector_type`. For `int8`, it first scales the largest magnitude to 127, which keeps cosines.
pub(crate) fn quantize_vector(components: Vec<f32>, vector_type: VectorType) -> Vector {
    match vector_type {
        VectorType::F32 => components.into(),
        VectorType::F16 => Vector::F16(components.into_iter().map(f16::from_f32).collect()),
        VectorType::Int8 => {
            let scale = 127.0 / components.iter().fold(0.0, |maximum, component| component.abs().max(maximum));
            Vector::Int8(components.iter().map(|component| (component * scale).round() as i8).collect())
        }
    }
}

/// Scales `vector` to length 1. The zero vector, which a cosine collection refuses, becomes the diagonal.
pub(crate) fn normalize_vector(mut vector: Vec<f32>) -> Vec<f32> {
    let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    if length == 0.0 {
        return vec![(vector.len() as f32).sqrt().recip(); vector.len()];
    }
    vector.iter_mut().for_each(|value| *value /= length);
    vector
}

/// Returns a unit vector of `dimensions` components for arbitrary `text`. Texts that share words are similar.
///
/// Short words are the frequent ones, so a word's length stands in for its frequency rank.
pub fn embed_text(text: &str, dimensions: usize) -> Vec<f32> {
    let text = text.to_lowercase();
    let words = text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    let features = words.map(|word| Feature::new(word, 4f64.powi(word.chars().count().min(8) as i32 - 2)));
    embed_features(features, dimensions)
}
