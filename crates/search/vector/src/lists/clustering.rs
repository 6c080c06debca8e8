//! Mini-batch k-means over byte rows. Products are integers and all other arithmetic has a fixed order, so every CPU
//! finds the same clusters.

use std::array;

use raftsearch_blockfile::prefetch;

use super::centroids::{CENTROID_MEAN, CentroidCodes};
use crate::encoding::BYTE_DEVIATION;
use crate::kernels::{BLOCK_ROWS, BYTE_BIAS, InstructionSet, LINE_BYTES, QuerySlice, SLICE_DIMENSIONS};
use crate::space::compute_squared_norm;

/// The most centroids that a row is compared with, a power of two. More clusters are found in two levels.
const MAX_CLUSTER_COUNT: usize = 4096;

/// The mean number of clusters in one cluster of the upper level.
const GROUP_CLUSTER_COUNT: usize = 3072;

/// Each iteration draws this many new rows for each centroid.
const SAMPLES_PER_CENTROID: usize = 32;
const ITERATION_COUNT: usize = 3;

/// The number of rows that share one pass over the centroids.
const BATCH_ROWS: usize = 4;

/// 2^32 divided by the golden ratio. Its multiples are evenly spread, whatever their number.
const SAMPLE_STRIDE: u32 = 0x9e37_79b9;

/// The rows of one tenant that have a vector.
pub(crate) struct ByteRows {
    pub length: usize,
    bytes: Vec<u8>,
    pub norms: Vec<f32>,
    /// The row of each, counted from the tenant's first row.
    pub rows: Vec<u32>,
    /// Empty, or the bias of each in place of the one that follows from its norm.
    pub biases: Vec<f32>,
}

impl ByteRows {
    /// Reserves memory for `count` byte rows of `length` bytes.
    pub fn new(length: usize, count: usize) -> Self {
        let (norms, rows) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Self { length, bytes: Vec::with_capacity(length * count), norms, rows, biases: Vec::new() }
    }

    #[inline(always)]
    pub fn push_row(&mut self, row: u32, byte_row: &[u8], norm: f32) {
        self.bytes.extend_from_slice(byte_row);
        self.norms.push(norm);
        self.rows.push(row);
    }

    #[inline(always)]
    pub fn prefetch_row(&self, index: usize) {
        self.get_bytes(index).iter().step_by(LINE_BYTES).for_each(|byte| prefetch(byte));
        prefetch(&self.bytes[(index + 1) * self.length - 1]);
        prefetch(&self.norms[index]);
        prefetch(&self.rows[index]);
    }

    /// Returns the part of the score of the row at `index` that does not depend on the query.
    #[inline(always)]
    pub fn get_bias(&self, index: usize) -> f32 {
        self.biases.get(index).copied().unwrap_or_else(|| -0.5 * self.norms[index] * self.norms[index])
    }

    /// Adds the rotated residual at `index` to `sums`.
    #[inline(always)]
    pub fn add_residual(&self, index: usize, sums: &mut [f32]) {
        let step = self.get_step(index);
        for (sum, &byte) in sums.iter_mut().zip(self.get_bytes(index)) {
            *sum += f32::from((byte ^ BYTE_BIAS) as i8) * step;
        }
    }

    /// Calls `visit` with the products of each row at `indexes` and all of `codes`.
    #[inline(always)]
    pub fn visit_products(
        &self,
        instruction_set: InstructionSet,
        indexes: &[u32],
        codes: &CentroidCodes,
        mut visit: impl FnMut(RowProducts<'_>),
    ) {
        let slice_count = self.length / SLICE_DIMENSIONS;
        let mut queries: Vec<QuerySlice> = vec![[0; SLICE_DIMENSIONS]; BATCH_ROWS * slice_count];
        let block_count = codes.lines.len() / codes.block_lines;
        let mut products: [_; BATCH_ROWS] = array::from_fn(|_| vec![[0; BLOCK_ROWS]; block_count]);
        for (batch_index, batch) in indexes.chunks(BATCH_ROWS).enumerate() {
            for &index in indexes.iter().skip((batch_index + 1) * BATCH_ROWS).take(BATCH_ROWS) {
                self.prefetch_row(index as usize);
            }
            let (mut steps, mut offsets) = ([0.0; BATCH_ROWS], [0.0; BATCH_ROWS]);
            for (member, (&index, query)) in batch.iter().zip(queries.chunks_exact_mut(slice_count)).enumerate() {
                let mut component_sum = 0;
                for (component, &byte) in query.as_flattened_mut().iter_mut().zip(self.get_bytes(index as usize)) {
                    *component = (byte ^ BYTE_BIAS) as i8 / 2;
                    component_sum += i32::from(*component);
                }
                steps[member] = 2.0 * self.get_step(index as usize);
                offsets[member] = CENTROID_MEAN * component_sum as f32;
            }
            let queries = array::from_fn(|member| &queries[member * slice_count..][..slice_count]);
            for (codes, index) in codes.lines.chunks_exact(codes.block_lines).zip(0..block_count) {
                let block_products = instruction_set.multiply_centroids::<BATCH_ROWS>(codes, queries);
                for (products, block_products) in products.iter_mut().zip(block_products) {
                    products[index] = block_products;
                }
            }
            for (member, &index) in batch.iter().enumerate() {
                let (products, norm) = (products[member].as_flattened(), self.norms[index as usize]);
                visit(RowProducts { index, products, offset: offsets[member], step: steps[member], norm });
            }
        }
    }

    #[inline(always)]
    pub fn get_bytes(&self, index: usize) -> &[u8] {
        &self.bytes[index * self.length..][..self.length]
    }

    #[inline(always)]
    fn get_step(&self, index: usize) -> f32 {
        self.norms[index] / (BYTE_DEVIATION * (self.length as f32).sqrt())
    }
}

/// The integer products of one row with the codes of some centroids.
#[derive(Clone, Copy)]
pub(crate) struct RowProducts<'a> {
    /// The index in the [`ByteRows`].
    pub index: u32,
    pub products: &'a [i32],
    pub norm: f32,
    offset: f32,
    step: f32,
}

impl RowProducts<'_> {
    /// Converts one of the products to the dot product with a centroid whose step is 1.
    #[inline(always)]
    pub fn scale_product(self, product: i32) -> f32 {
        (product as f32 - self.offset) * self.step
    }
}

/// A row and its nearest centroid.
#[derive(Clone, Copy)]
pub(super) struct Assignment {
    /// The index in the [`ByteRows`].
    pub index: u32,
    pub cluster: u32,
    /// Half of the approximate squared distance.
    pub distance: f32,
}

/// Assigns each of `rows` to one of the clusters that have `mean_rows` rows on average.
pub(super) fn cluster_rows(instruction_set: InstructionSet, rows: &ByteRows, mean_rows: usize) -> Vec<Assignment> {
    let run_level = |indexes: &[u32], mean_rows: usize| {
        let cluster_count = indexes.len().div_ceil(mean_rows).min(MAX_CLUSTER_COUNT);
        instruction_set.vectorize(
            #[inline(always)]
            || run_k_means(instruction_set, rows, indexes, cluster_count),
        )
    };
    let mut indexes: Vec<u32> = (0..rows.norms.len() as u32).collect();
    if indexes.len() <= 2 * MAX_CLUSTER_COUNT * mean_rows {
        return run_level(&indexes, mean_rows);
    }
    let mut assignments = run_level(&indexes, GROUP_CLUSTER_COUNT * mean_rows);
    assignments.sort_by_key(|assignment| assignment.cluster);
    for members in assignments.chunk_by_mut(|left, right| left.cluster == right.cluster) {
        let first_cluster = members[0].cluster * MAX_CLUSTER_COUNT as u32;
        indexes.clear();
        indexes.extend(members.iter().map(|member| member.index));
        for (member, assignment) in members.iter_mut().zip(run_level(&indexes, mean_rows)) {
            *member = Assignment { cluster: first_cluster + assignment.cluster, ..assignment };
        }
    }
    assignments
}

/// Assigns each row at `indexes` to one of `cluster_count` clusters, of which some may stay empty.
#[inline(always)]
fn run_k_means(
    instruction_set: InstructionSet,
    rows: &ByteRows,
    indexes: &[u32],
    cluster_count: usize,
) -> Vec<Assignment> {
    let scale_index = |index: u32| (u64::from(index.wrapping_mul(SAMPLE_STRIDE)) * indexes.len() as u64) >> 32;
    let mut samples = (0u32..).map(|index| indexes[scale_index(index) as usize]);
    let block_count = cluster_count.div_ceil(BLOCK_ROWS);
    let mut model = Model {
        codes: CentroidCodes::new(rows.length, cluster_count),
        steps: vec![[0.0; BLOCK_ROWS]; block_count],
        half_squared_norms: vec![[f32::INFINITY; BLOCK_ROWS]; block_count],
    };
    let seeds = (0..cluster_count as u32).zip(&mut samples);
    let mut assignments =
        seeds.map(|(cluster, index)| Assignment { index, cluster, distance: 0.0 }).collect::<Vec<_>>();
    for iteration in 0..=ITERATION_COUNT {
        model.update_centroids(rows, &assignments);
        let sample: Vec<u32> = samples.by_ref().take(cluster_count * SAMPLES_PER_CENTROID).collect();
        assignments =
            model.assign_rows(instruction_set, rows, if iteration < ITERATION_COUNT { &sample } else { indexes });
    }
    assignments
}

struct Model {
    codes: CentroidCodes,
    steps: Vec<[f32; BLOCK_ROWS]>,
    /// Infinite in lanes without a centroid.
    half_squared_norms: Vec<[f32; BLOCK_ROWS]>,
}

impl Model {
    /// Moves each centroid that has rows in `assignments` to their mean.
    #[inline(always)]
    fn update_centroids(&mut self, rows: &ByteRows, assignments: &[Assignment]) {
        let mut counts = vec![0u32; self.steps.len() * BLOCK_ROWS];
        let mut sums = vec![0.0; counts.len() * rows.length];
        for &Assignment { index, cluster, .. } in assignments {
            counts[cluster as usize] += 1;
            rows.add_residual(index as usize, &mut sums[cluster as usize * rows.length..][..rows.length]);
        }
        for (cluster, (centroid, count)) in sums.chunks_exact_mut(rows.length).zip(counts).enumerate() {
            if count > 0 {
                centroid.iter_mut().for_each(|sum| *sum /= count as f32);
                self.steps.as_flattened_mut()[cluster] = self.codes.quantize_centroid(cluster, centroid);
                self.half_squared_norms.as_flattened_mut()[cluster] = 0.5 * compute_squared_norm(centroid) as f32;
            }
        }
    }

    #[inline(always)]
    fn assign_rows(&self, instruction_set: InstructionSet, rows: &ByteRows, indexes: &[u32]) -> Vec<Assignment> {
        let mut assignments = Vec::with_capacity(indexes.len());
        rows.visit_products(
            instruction_set,
            indexes,
            &self.codes,
            #[inline(always)]
            |row| assignments.push(self.find_nearest(row)),
        );
        assignments
    }

    #[inline(always)]
    fn find_nearest(&self, row: RowProducts<'_>) -> Assignment {
        const CLUSTER_MASK: i32 = MAX_CLUSTER_COUNT as i32 - 1;
        let RowProducts { index, products, norm, .. } = row;
        let centroids = self.steps.as_flattened().iter().zip(self.half_squared_norms.as_flattened());
        let mut min_key = i32::MAX;
        for (cluster, (&product, (centroid_step, half_squared_norm))) in products.iter().zip(centroids).enumerate() {
            let distance = half_squared_norm + 0.5 * norm * norm - row.scale_product(product) * centroid_step;
            // The cluster replaces the last bits of the distance, so that one integer minimum finds both.
            min_key = min_key.min(distance.to_bits() as i32 & !CLUSTER_MASK | cluster as i32);
        }
        Assignment { index, cluster: (min_key & CLUSTER_MASK) as u32, distance: f32::from_bits(min_key as u32) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn two_levels_find_more_clusters_than_one_and_keep_equal_rows_together() {
        const DISTINCT_COUNT: u32 = 16_000;
        let mut rows = ByteRows::new(SLICE_DIMENSIONS, 0);
        for row in 0..3 * DISTINCT_COUNT {
            let generate_byte = |index| {
                let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&[index as u8], (row % DISTINCT_COUNT).into());
                BYTE_BIAS - 48 + (hash % 97) as u8
            };
            rows.push_row(row, &array::from_fn::<_, SLICE_DIMENSIONS, _>(generate_byte), 1.0);
        }
        let mut assignments = cluster_rows(InstructionSet::detect(), &rows, 5);
        assignments.sort_by_key(|assignment| assignment.index);
        assert!(assignments.iter().map(|assignment| assignment.index).eq(0..3 * DISTINCT_COUNT));
        let mut sizes = BTreeMap::<u32, usize>::new();
        for assignment in &assignments {
            assert_eq!(assignment.cluster, assignments[(assignment.index % DISTINCT_COUNT) as usize].cluster);
            *sizes.entry(assignment.cluster).or_default() += 1;
        }
        assert!(sizes.len() > MAX_CLUSTER_COUNT && sizes.values().all(|&size| size < 100), "{} clusters", sizes.len());
    }
}
