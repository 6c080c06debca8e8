//! The form of a query that scores the blocks of lists.
//!
//! With s as in [`super::query`], a gain g, a centroid c and an offset o, a row's score is g s·c + s·o + bias + constant.
//! Only s·o is estimated, with an error proportional to |s| × |o|.

use crate::encoding::{UNDERFLOW_ERROR, get_max_magnitude, quantize_slices, round_to_byte};
use crate::kernels::{SLICE_DIMENSIONS, SignTables, pack_bits};
use crate::lists::{CentroidQuery, count_low_slices};
use crate::space::sum_magnitudes;

/// The greatest sum of the unrounded entries of a slice. Rounding 16 entries adds at most 8.
const MAX_ENTRY_SUM: f64 = 246.0;

/// What a sign and a low bit stand for in an unbiased estimate, in standard deviations of the components.
const SIGN_WEIGHT: f32 = 1.253;
const LOW_BIT_WEIGHT: f32 = 0.654;

/// The bits of a query component that multiplies low bits.
const PLANE_COUNT: usize = 4;

/// A query, quantized for the lists of one center. Its estimates are those of an offset with norm 1.
pub(super) struct ListQuery {
    pub centroid_query: CentroidQuery,
    pub tables: Vec<SignTables>,
    /// A row's level is the mean of its slices' sums of entries. The estimate is (level - `zero_level`) × `level_step`.
    pub level_step: f32,
    pub zero_level: f32,
    /// For each slice that has low bits, the bit planes of the query in two's complement.
    planes: Vec<[u64; PLANE_COUNT]>,
    plane_step: f32,
    plane_sum: i32,
}

impl ListQuery {
    /// `query` is s.
    #[inline(always)]
    pub fn new(query: &[f32]) -> Self {
        Self::with_low_slices(query, count_low_slices(query.len()))
    }

    #[inline(always)]
    pub fn without_low_bits(query: &[f32]) -> Self {
        Self::with_low_slices(query, 0)
    }

    #[inline(always)]
    fn with_low_slices(query: &[f32], low_slice_count: usize) -> Self {
        let (max_magnitude, root_length) = (get_max_magnitude(query), (query.len() as f32).sqrt());
        let value_slices = query.as_chunks::<SLICE_DIMENSIONS>().0;
        let max_slice_sum = value_slices.iter().fold(0.0, |max, values| sum_magnitudes(values).max(max));
        let entry_step = (2.0 * max_slice_sum / MAX_ENTRY_SUM) as f32;
        let scale = if max_magnitude > UNDERFLOW_ERROR { 2.0 / entry_step } else { 0.0 };
        let mut tables = vec![SignTables::default(); value_slices.len()];
        for (tables, values) in tables.iter_mut().zip(value_slices) {
            for (index, values) in values.as_chunks::<4>().0.iter().enumerate() {
                let mut entries = [0.0; 16];
                // Keeps the compiler from vectorizing across tables, with gathers.
                for (bit, value) in std::hint::black_box(values).iter().enumerate() {
                    for (signs, entry) in entries.iter_mut().enumerate() {
                        let product = value * if signs >> bit & 1 == 1 { scale } else { -scale };
                        *entry += if product > 0.0 { product } else { 0.0 };
                    }
                }
                tables[index % 2][index / 2] = bytemuck::cast([entries.map(round_to_byte); 2]);
            }
        }

        let (mut slices, mut planes) = (Vec::new(), Vec::new());
        let low_values = value_slices[..low_slice_count].as_flattened();
        let (step, plane_sum) = quantize_slices(low_values, max_magnitude, (1 << (PLANE_COUNT - 1)) - 1, &mut slices);
        planes.resize(slices.len(), [0; PLANE_COUNT]);
        for (planes, slice) in planes.iter_mut().zip(&slices) {
            for (bit, plane) in planes.iter_mut().enumerate() {
                *plane = pack_bits(slice, |component| component >> bit & 1 == 1);
            }
        }
        let slice_count = value_slices.len() as f32;
        Self {
            centroid_query: CentroidQuery::new(query),
            tables,
            level_step: SIGN_WEIGHT * entry_step * slice_count / root_length,
            zero_level: 0.5 * sum_magnitudes(query) as f32 * scale / slice_count,
            planes,
            plane_step: LOW_BIT_WEIGHT * step / root_length,
            plane_sum,
        }
    }

    pub fn get_padded_dimensions(&self) -> usize {
        self.tables.len() * SLICE_DIMENSIONS
    }

    pub fn count_low_slices(&self) -> usize {
        self.planes.len()
    }

    /// Returns a function of a record: the levels that its low bits add to the estimate, less `reduction`.
    #[inline(always)]
    pub fn create_corrector<const WORDS: usize>(&self, reduction: f32) -> impl Fn(&[u32; WORDS]) -> f32 {
        let levels_per_unit = if self.level_step > UNDERFLOW_ERROR { 1.0 / self.level_step } else { 0.0 };
        let constant = -(self.plane_sum as f32 * self.plane_step + reduction) * levels_per_unit;
        let (weight, planes) = (2.0 * self.plane_step * levels_per_unit, &self.planes[..WORDS / 2]);
        #[inline(always)]
        move |record| {
            let mut product = 0;
            for (planes, &words) in planes.iter().zip(record[1..].as_chunks::<2>().0) {
                let count_bits = |bit: usize| (planes[bit] & bytemuck::cast::<_, u64>(words)).count_ones() as i32;
                product += count_bits(0) + 2 * count_bits(1) + 4 * count_bits(2) - 8 * count_bits(3);
            }
            product as f32 * weight + constant
        }
    }
}
