//! Encodes the lists of one tenant.

use bytemuck::{Zeroable, cast_slice};

use super::centroids::CentroidCodes;
use super::clustering::{Assignment, ByteRows, MAX_CLUSTER_COUNT, cluster_rows};
use super::{ListCounts, ListHeaders, MAX_LIST_BLOCKS, count_low_columns};
use crate::kernels::{BLOCK_ROWS, InstructionSet, LINE_BYTES, LaneBytes, count_sign_block_columns, truncate_float};
use crate::space::{compute_dot_product, compute_squared_norm};

/// Shorter lists let a search scan fewer rows, but it scores every centroid, and each list ends in a partial block.
const MIN_MEAN_LIST_ROWS: usize = 112;
const MAX_MEAN_LIST_ROWS: usize = MAX_LIST_BLOCKS * BLOCK_ROWS / 2;

/// Truncating a scale divides it by this on average.
const TRUNCATION_FACTOR: f32 = 1.003;

/// Clusters `rows` and appends their lists to `output`, whose length is a multiple of the cache line size.
pub(crate) fn build_lists(
    instruction_set: InstructionSet,
    rows: &ByteRows,
    has_biases: bool,
    output: &mut Vec<u8>,
) -> ListCounts {
    let row_count = rows.rows.len();
    let mean_rows = (row_count.isqrt() / 4).clamp(MIN_MEAN_LIST_ROWS, MAX_MEAN_LIST_ROWS);
    let mut assignments = instruction_set.vectorize(
        #[inline(always)]
        || cluster_rows(instruction_set, rows, row_count.div_ceil(mean_rows).min(MAX_CLUSTER_COUNT)),
    );
    assignments.sort_by_key(|assignment| assignment.cluster);
    let mut lists: Vec<&[Assignment]> = Vec::new();
    for members in assignments.chunk_by_mut(|left, right| left.cluster == right.cluster) {
        let mut list_rows = members.len();
        if list_rows > 2 * mean_rows {
            // The inner rows of a large cluster get lists with a small radius, which few searches scan.
            members.sort_by(|left, right| left.distance.total_cmp(&right.distance));
            list_rows = list_rows.div_ceil(list_rows / mean_rows).next_multiple_of(BLOCK_ROWS);
        }
        lists.extend(members.chunks(list_rows));
    }

    let mut encoder = ListEncoder {
        source: rows,
        has_biases,
        centroids: CentroidCodes::new(rows.length, lists.len()),
        headers: vec![ListHeaders::zeroed(); lists.len().div_ceil(BLOCK_ROWS)],
        rows: Vec::new(),
        blocks: vec![Vec::new(); 1 + usize::from(count_low_columns(rows.length) > 0)],
        centroid: vec![0.0; rows.length],
        offset: vec![0.0; rows.length],
        code: vec![0.0; rows.length],
        signs: vec![0; rows.length],
    };
    for (list, members) in lists.iter().enumerate() {
        instruction_set.vectorize(
            #[inline(always)]
            || encoder.encode_list(list, members),
        );
    }
    output.extend_from_slice(encoder.centroids.lines.as_flattened());
    output.extend_from_slice(cast_slice(&encoder.headers));
    output.extend_from_slice(cast_slice(&encoder.rows));
    encoder.blocks.iter().for_each(|blocks| output.extend_from_slice(blocks.as_flattened()));
    output.resize(output.len().next_multiple_of(LINE_BYTES), 0);
    ListCounts { list_count: lists.len() as u32, block_count: encoder.rows.len() as u32 }
}

struct ListEncoder<'a> {
    source: &'a ByteRows,
    has_biases: bool,
    centroids: CentroidCodes,
    headers: Vec<ListHeaders>,
    rows: Vec<[u32; BLOCK_ROWS]>,
    /// The blocks of the signs, and those of the low bits if they are stored.
    blocks: Vec<Vec<LaneBytes>>,
    /// Scratch space.
    centroid: Vec<f32>,
    offset: Vec<f32>,
    code: Vec<f32>,
    signs: Vec<u8>,
}

impl ListEncoder<'_> {
    #[inline(always)]
    fn encode_list(&mut self, list: usize, members: &[Assignment]) {
        let Self { source, centroid, offset, code, signs, .. } = self;
        members.iter().for_each(|member| source.prefetch_row(member.index as usize));
        centroid.fill(0.0);
        for member in members {
            source.add_residual(member.index as usize, centroid);
        }
        centroid.iter_mut().for_each(|sum| *sum /= members.len() as f32);
        let step = self.centroids.quantize_centroid(list, centroid);
        let (mut eighth_power_sum, mut bias_sum) = (0.0, 0.0);
        for members in members.chunks(BLOCK_ROWS) {
            let (mut rows, mut biases) = ([0; BLOCK_ROWS], [0; BLOCK_ROWS]);
            let mut scales = [truncate_float(f32::NAN); BLOCK_ROWS];
            let column_counts =
                [count_sign_block_columns(source.length, self.has_biases), count_low_columns(source.length)];
            let starts = column_counts.map(|count| count * self.rows.len());
            for (blocks, count) in self.blocks.iter_mut().zip(column_counts) {
                blocks.resize(blocks.len() + count, [0; BLOCK_ROWS]);
            }
            for (lane, index) in members.iter().map(|member| member.index as usize).enumerate() {
                offset.iter_mut().zip(&*centroid).for_each(|(offset, centroid)| *offset = -centroid);
                source.add_residual(index, offset);
                let squared_norm = compute_squared_norm(offset);
                let deviation = (squared_norm / source.length as f64).sqrt() as f32;
                code.fill(0.0);
                for (blocks, start) in self.blocks.iter_mut().zip(starts) {
                    // The first pass takes the signs. The second compares with one standard deviation of that sign.
                    for ((code, sign), &component) in code.iter_mut().zip(&mut *signs).zip(&*offset) {
                        *sign = u8::from(component > *code * deviation);
                        *code = 2.0 * (*code + f32::from(*sign)) - 1.0;
                    }
                    for (column, signs) in blocks[start..].iter_mut().zip(signs.as_chunks().0) {
                        column[lane] = pack_signs(*signs);
                    }
                }
                // With this scale, the estimated product of an offset with itself is exact.
                let product = compute_dot_product(offset, code);
                let scale = if product > 0.0 { (squared_norm / product) as f32 } else { 0.0 };
                scales[lane] = truncate_float(scale * TRUNCATION_FACTOR);
                // Truncation only raises a bias.
                let bias = if self.has_biases { -0.5 * source.norms[index] * source.norms[index] } else { 0.0 };
                (rows[lane], biases[lane]) = (source.rows[index], truncate_float(bias));
                eighth_power_sum += (squared_norm * squared_norm) * (squared_norm * squared_norm);
                bias_sum += f64::from(bias);
            }
            let float_columns = &mut self.blocks[0][starts[0] + source.length / 8..];
            float_columns.copy_from_slice(&cast_slice(&[scales, biases])[..float_columns.len()]);
            self.rows.push(rows);
        }
        let (headers, lane) = (&mut self.headers[list / BLOCK_ROWS], list % BLOCK_ROWS);
        headers.steps[lane] = step;
        headers.radii[lane] = (eighth_power_sum / members.len() as f64).sqrt().sqrt().sqrt() as f32;
        headers.biases[lane] = (bias_sum / members.len() as f64) as f32;
        headers.end_blocks[lane] = self.rows.len() as u32;
    }
}

/// Returns a byte whose bit `i` is `signs[i]`, which is 0 or 1.
#[inline(always)]
fn pack_signs(signs: [u8; 8]) -> u8 {
    (u64::from_le_bytes(signs).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}
