//! The dimensions and metric of a collection, and the exact score.

use std::array;

use raftsearch_model::{Metric, VectorSlice, VectorType};

use crate::kernels::{InstructionSet, SLICE_DIMENSIONS};

/// The largest supported number of dimensions.
pub const MAX_DIMENSIONS: usize = 4096;

/// Up to this many dimensions, a vector is no larger than its byte row, so only the vector is stored.
const MAX_UNQUANTIZED_DIMENSIONS: usize = SLICE_DIMENSIONS / size_of::<f32>();

/// The dimensions, type and metric that all vectors of a collection share.
#[derive(Clone, Copy, Debug)]
pub struct VectorSpace {
    pub(crate) dimensions: usize,
    /// The length of a byte row: `dimensions` rounded up to whole slices, or 0 if vectors are not quantized.
    pub(crate) padded_dimensions: usize,
    pub(crate) vector_type: VectorType,
    pub(crate) metric: Metric,
    pub(crate) instruction_set: InstructionSet,
}

impl VectorSpace {
    /// Creates a space of `f32` vectors that uses the fastest instruction set of this CPU.
    ///
    /// # Panics
    /// If `dimensions` is not in 1..=[`MAX_DIMENSIONS`].
    pub fn new(dimensions: usize, metric: Metric) -> Self {
        assert!((1..=MAX_DIMENSIONS).contains(&dimensions), "dimensions {dimensions} is not in 1..={MAX_DIMENSIONS}");
        let is_quantized = dimensions > MAX_UNQUANTIZED_DIMENSIONS;
        let padded_dimensions = if is_quantized { dimensions.next_multiple_of(SLICE_DIMENSIONS) } else { 0 };
        Self {
            dimensions,
            padded_dimensions,
            vector_type: VectorType::F32,
            metric,
            instruction_set: InstructionSet::detect(),
        }
    }

    /// Selects the type of the stored vectors. Queries are `f32` in every space.
    pub fn with_vector_type(self, vector_type: VectorType) -> Self {
        Self { vector_type, ..self }
    }

    /// Returns whether `vector` has the space's type and dimensions.
    pub fn has_shape_of(&self, vector: VectorSlice<'_>) -> bool {
        vector.get_type() == self.vector_type && vector.get_dimensions() == self.dimensions
    }

    pub(crate) fn check_shape(&self, vector: VectorSlice<'_>) {
        assert!(self.has_shape_of(vector), "the vector's type or length differs from that of {self:?}");
    }

    /// Selects other kernels, which changes only the speed.
    pub fn with_instruction_set(self, instruction_set: InstructionSet) -> Self {
        Self { instruction_set, ..self }
    }

    /// Returns the length of every vector.
    pub fn get_dimensions(&self) -> usize {
        self.dimensions
    }

    /// Returns the cosine similarity, dot product or negated squared distance. The result is finite for finite
    /// vectors and identical on every CPU. The cosine similarity with a zero vector is 0.
    ///
    /// # Panics
    /// If the length of `query` or `vector` differs from the space's dimensions.
    pub fn compute_score(&self, query: &[f32], vector: &[f32]) -> f64 {
        self.check_length(query);
        self.check_length(vector);
        self.instruction_set.vectorize(
            #[inline(always)]
            || compute_score(self.metric, query, compute_squared_norm(query), vector),
        )
    }

    /// Returns [`Self::compute_score`] of each of `vectors`, which may have any type.
    pub fn compute_scores<'a>(
        self,
        query: &[f32],
        vectors: impl IntoIterator<Item = VectorSlice<'a>>,
    ) -> impl Iterator<Item = f64> {
        let mut buffer = Vec::new();
        vectors.into_iter().map(move |vector| self.compute_score(query, self.widen_vector(vector, &mut buffer)))
    }

    pub(crate) fn is_quantized(&self) -> bool {
        self.padded_dimensions > 0
    }

    pub(crate) fn check_length(&self, vector: &[f32]) {
        assert_eq!(vector.len(), self.dimensions, "the vector's length differs from the space's dimensions");
    }
}

/// The norm, and each `f32` component, of a row without a vector.
pub(crate) const ABSENT_COMPONENT: f32 = f32::NAN;

#[inline(always)]
pub(crate) fn compute_score(metric: Metric, query: &[f32], query_squared_norm: f64, vector: &[f32]) -> f64 {
    match metric {
        Metric::Cosine => {
            let denominator = (query_squared_norm * compute_squared_norm(vector)).sqrt();
            if denominator > 0.0 { (compute_dot_product(query, vector) / denominator).clamp(-1.0, 1.0) } else { 0.0 }
        }
        Metric::Dot => compute_dot_product(query, vector),
        // Subtraction instead of negation keeps the score of equal vectors at +0.
        Metric::L2 => 0.0 - sum_terms(query, vector, |left, right| (left - right) * (left - right)),
    }
}

#[inline(always)]
pub(crate) fn compute_dot_product(left: &[f32], right: &[f32]) -> f64 {
    sum_terms(left, right, |left, right| left * right)
}

#[inline(always)]
pub(crate) fn compute_squared_norm(vector: &[f32]) -> f64 {
    compute_dot_product(vector, vector)
}

#[inline(always)]
pub(crate) fn sum_magnitudes(vector: &[f32]) -> f64 {
    sum_terms(vector, vector, |component, _| component.abs())
}

/// Sums `compute_term` over pairs of components, in an order that is fixed and that every SIMD width can follow.
#[inline(always)]
fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f64, f64) -> f64) -> f64 {
    const LANES: usize = 16;
    let (left_chunks, left_tail) = left.as_chunks::<LANES>();
    let (right_chunks, right_tail) = right.as_chunks::<LANES>();
    let mut sums = [0.0; LANES];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..LANES {
            sums[lane] += compute_term(left[lane].into(), right[lane].into());
        }
    }
    // Without this barrier, LLVM vectorizes the loop above at the width of the last steps of the reduction.
    let sums = std::hint::black_box(sums);
    let sums: [f64; 8] = array::from_fn(|lane| sums[lane] + sums[lane + 8]);
    let sums: [f64; 4] = array::from_fn(|lane| sums[lane] + sums[lane + 4]);
    let sum = (sums[0] + sums[2]) + (sums[1] + sums[3]);
    left_tail.iter().zip(right_tail).fold(sum, |sum, (&left, &right)| sum + compute_term(left.into(), right.into()))
}
