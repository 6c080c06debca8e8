//! Encodes the lists of one tenant.

use std::cmp::Reverse;

use bytemuck::{Zeroable, bytes_of, cast_slice};
use raftsearch_model::Metric;

use super::calibration::{Calibration, RowLocation};
use super::centroids::CentroidCodes;
use super::clustering::{Assignment, ByteRows, cluster_rows};
use super::{
    BFloat16, BlockBody, BlockDetails, BlockDirectory, ListCounts, ListHeader, ListShape, MAX_LIST_BLOCKS, PADDING_ROW,
    count_record_words,
};
use crate::kernels::{InstructionSet, LINE_BYTES, LaneBytes, SIGN_BLOCK_ROWS, SLICE_DIMENSIONS, SignSlice, pack_bits};
use crate::space::{compute_dot_product, compute_squared_norm};

/// The mean length of a list is this times the fourth root of the row count. Shorter lists let a search scan fewer
/// rows, but it scores every centroid, each list ends in a partial block, and the build takes longer.
const LIST_ROWS_FACTOR: usize = 8;
const MAX_MEAN_LIST_ROWS: usize = MAX_LIST_BLOCKS * SIGN_BLOCK_ROWS / 2;

/// A low bit tells whether a component exceeds this many standard deviations, taken with the component's sign. At this
/// boundary it is uncorrelated with the component, so it corrects the estimate from the signs without biasing it.
const LOW_BIT_BOUNDARY: f32 = 1.177;

/// Clusters `rows` and appends their lists to `output`, whose length is a multiple of the cache line size.
pub(crate) fn build_lists(
    instruction_set: InstructionSet,
    rows: &ByteRows,
    metric: Metric,
    shape: ListShape,
    output: &mut Vec<u8>,
) -> ListCounts {
    let mut calibration = Calibration::new(rows, metric, shape.has_biases);
    let EncodedLists { mut header, centroids, gains, radii, biases, details, signs, penalties, records, block_lists } =
        encode_lists(
            instruction_set,
            rows,
            compute_mean_list_rows(rows.rows.len()),
            shape.has_biases,
            shape.is_contiguous,
            #[inline(always)]
            |index, location, _, offset| calibration.add_row(index, location, offset),
        );
    let directory = BlockDirectory {
        header: &header,
        centroids: &centroids.lines,
        gains: &gains,
        radii: &radii,
        biases: &biases,
        block_lists: &block_lists,
    };
    let initial_shares;
    [header.shares, initial_shares] = instruction_set.vectorize(
        #[inline(always)]
        || calibration.measure_shares(instruction_set, &directory),
    );
    let counts = ListCounts { list_count: header.layer_lengths[0], block_count: gains.len() as u32 };
    output.reserve(counts.compute_length(shape));
    let directory_parts: [&[u8]; _] = [
        bytes_of(&header),
        cast_slice(&centroids.lines),
        cast_slice(&gains),
        cast_slice(&radii),
        cast_slice(&biases),
        cast_slice(&details),
    ];
    let other_parts: &[&[u8]] = match shape.is_contiguous {
        true => &[cast_slice(&block_lists), bytes_of(&initial_shares)],
        false => &[cast_slice(&signs), cast_slice(&penalties), cast_slice(&records)],
    };
    for part in directory_parts.iter().chain(other_parts) {
        output.extend_from_slice(part);
        output.resize(output.len().next_multiple_of(LINE_BYTES), 0);
    }
    for (block, signs) in signs.chunks(rows.length / SLICE_DIMENSIONS).enumerate().take(block_lists.len()) {
        let penalties = penalties.get(block).unwrap_or(&[0; SIGN_BLOCK_ROWS]);
        BlockBody { signs, rows: &records.as_chunks().0[block], penalties }.append_to(output);
    }
    counts
}

pub(crate) fn compute_mean_list_rows(row_count: usize) -> usize {
    (LIST_ROWS_FACTOR * row_count.isqrt().isqrt()).min(MAX_MEAN_LIST_ROWS)
}

/// Clusters `rows` into lists of `mean_rows` on average. Calls `visit_row` with the index of each row, its location, its
/// lane in the block and its offset. The blocks are in jagged diagonal order unless `is_contiguous`.
pub(crate) fn encode_lists(
    instruction_set: InstructionSet,
    rows: &ByteRows,
    mean_rows: usize,
    has_biases: bool,
    is_contiguous: bool,
    mut visit_row: impl FnMut(usize, RowLocation, usize, &[f32]),
) -> EncodedLists {
    let mut assignments = cluster_rows(instruction_set, rows, mean_rows);
    let lists = split_clusters(&mut assignments, mean_rows);
    let mut encoder = ListEncoder::new(rows, &lists, has_biases, is_contiguous);
    instruction_set.vectorize(
        #[inline(always)]
        || {
            for (list, members) in lists.iter().enumerate() {
                encoder.encode_list(list, members, &mut visit_row);
            }
        },
    );
    encoder.lists
}

/// Returns lists of at most twice `mean_rows` rows, rounded up to whole blocks, by descending length.
fn split_clusters(assignments: &mut [Assignment], mean_rows: usize) -> Vec<&[Assignment]> {
    assignments.sort_by_key(|assignment| assignment.cluster);
    let mut lists: Vec<&[Assignment]> = Vec::new();
    for members in assignments.chunk_by_mut(|left, right| left.cluster == right.cluster) {
        let mut list_rows = members.len();
        if list_rows > 2 * mean_rows {
            // The inner rows of a large cluster get lists with a small radius, which few searches scan.
            members.sort_by(|left, right| left.distance.total_cmp(&right.distance));
            list_rows = list_rows.div_ceil(list_rows / mean_rows).next_multiple_of(SIGN_BLOCK_ROWS);
        }
        lists.extend(members.chunks(list_rows));
    }
    lists.sort_by_key(|members| Reverse(members.len()));
    lists
}

/// A row of a list, relative to the axis of its centroid.
struct Projection {
    assignment: Assignment,
    gain: f64,
    squared_distance: f64,
}

/// The parts of the lists, as the module describes them.
#[derive(Default)]
pub(crate) struct EncodedLists {
    pub header: ListHeader,
    pub centroids: CentroidCodes,
    pub gains: Vec<BFloat16>,
    pub radii: Vec<BFloat16>,
    pub biases: Vec<BFloat16>,
    pub details: Vec<BlockDetails>,
    pub signs: Vec<SignSlice>,
    pub penalties: Vec<LaneBytes>,
    records: Vec<u32>,
    block_lists: Vec<u32>,
}

struct ListEncoder<'a> {
    source: &'a ByteRows,
    lists: EncodedLists,
    is_contiguous: bool,
    /// Scratch space: the current centroid in steps of its code, one vector, and the offsets of one block.
    centroid: Vec<f32>,
    vector: Vec<f32>,
    offsets: Vec<f32>,
}

impl<'a> ListEncoder<'a> {
    fn new(source: &'a ByteRows, lists: &[&[Assignment]], has_biases: bool, is_contiguous: bool) -> Self {
        let count_blocks = |layer| lists.partition_point(|members| members.len() > layer * SIGN_BLOCK_ROWS) as u32;
        let header = ListHeader { layer_lengths: std::array::from_fn(count_blocks), ..Zeroable::zeroed() };
        let block_count = header.layer_lengths.iter().sum::<u32>() as usize;
        let biased_count = if has_biases { block_count } else { 0 };
        let lists = EncodedLists {
            header,
            centroids: CentroidCodes::new(source.length, lists.len()),
            gains: vec![Zeroable::zeroed(); block_count],
            radii: vec![Zeroable::zeroed(); block_count],
            biases: vec![Zeroable::zeroed(); biased_count],
            details: vec![Zeroable::zeroed(); block_count],
            signs: vec![Zeroable::zeroed(); block_count * source.length / SLICE_DIMENSIONS],
            penalties: vec![Zeroable::zeroed(); biased_count],
            records: vec![PADDING_ROW; block_count * SIGN_BLOCK_ROWS * count_record_words(source.length)],
            block_lists: Vec::new(),
        };
        Self {
            source,
            lists,
            is_contiguous,
            centroid: vec![0.0; source.length],
            vector: vec![0.0; source.length],
            offsets: vec![0.0; SIGN_BLOCK_ROWS * source.length],
        }
    }

    #[inline(always)]
    fn encode_list(
        &mut self,
        list: usize,
        members: &[Assignment],
        visit_row: &mut impl FnMut(usize, RowLocation, usize, &[f32]),
    ) {
        let Self { source, centroid, vector, .. } = self;
        members.iter().for_each(|member| source.prefetch_row(member.index as usize));
        centroid.fill(0.0);
        for member in members {
            source.add_residual(member.index as usize, centroid);
        }
        let step = self.lists.centroids.quantize_centroid(list, centroid).max(f32::MIN_POSITIVE);
        centroid.iter_mut().for_each(|component| *component /= step);
        let squared_norm = compute_squared_norm(centroid).max(1.0);
        let mut projections = Vec::with_capacity(members.len());
        for &assignment in members {
            vector.fill(0.0);
            source.add_residual(assignment.index as usize, vector);
            let gain = compute_dot_product(vector, centroid) / squared_norm;
            let squared_distance = compute_squared_norm(vector) - gain * gain * squared_norm;
            projections.push(Projection { assignment, gain, squared_distance });
        }
        projections.sort_by(|left, right| right.squared_distance.total_cmp(&left.squared_distance));
        let mut block = list;
        for (members, layer_length) in projections.chunks(SIGN_BLOCK_ROWS).zip(self.lists.header.layer_lengths) {
            if self.is_contiguous {
                block = self.lists.block_lists.len();
                self.lists.block_lists.push(list as u32);
            }
            self.compute_offsets(block, members);
            self.encode_offsets(block, members);
            if !self.lists.biases.is_empty() {
                self.encode_biases(block, members);
            }
            for (lane, (member, offset)) in
                members.iter().zip(self.offsets.chunks_exact(self.source.length)).enumerate()
            {
                let Assignment { index, cluster, .. } = member.assignment;
                visit_row(index as usize, RowLocation { cluster, block: block as u32 }, lane, offset);
            }
            block += layer_length as usize;
        }
    }

    /// Sets the gain of `block`, the offsets of its `members`, and its radius and details.
    #[inline(always)]
    fn compute_offsets(&mut self, block: usize, members: &[Projection]) {
        let Self { source, centroid, vector: offset_sum, offsets, .. } = self;
        let row_count = members.len() as f64;
        let mean_gain = members.iter().map(|member| member.gain).sum::<f64>() / row_count;
        self.lists.gains[block] = BFloat16::round_toward_zero(mean_gain as f32);
        let (gain, mut squared_radius) = (self.lists.gains[block].to_f32(), 0f64);
        offset_sum.fill(0.0);
        for (member, offset) in members.iter().zip(offsets.chunks_exact_mut(source.length)) {
            offset.iter_mut().zip(&*centroid).for_each(|(offset, centroid)| *offset = -gain * centroid);
            source.add_residual(member.assignment.index as usize, offset);
            offset_sum.iter_mut().zip(&*offset).for_each(|(sum, offset)| *sum += offset);
            squared_radius = squared_radius.max(compute_squared_norm(offset));
        }
        self.lists.radii[block] = BFloat16::round_away_from_zero(squared_radius.sqrt() as f32);
        // The mean of n unrelated offsets holds 1/n of their squared norm.
        let coherence = (compute_squared_norm(offset_sum) / squared_radius - row_count) / (row_count * row_count);
        self.lists.details[block].coherence = (255.0 * coherence) as u8;
        self.lists.details[block].row_count = members.len() as u8;
    }

    /// Sets the signs and the records of `block`.
    #[inline(always)]
    fn encode_offsets(&mut self, block: usize, members: &[Projection]) {
        let (length, record_words) = (self.source.length, count_record_words(self.source.length));
        let boundary = LOW_BIT_BOUNDARY * self.lists.radii[block].to_f32() / (length as f32).sqrt();
        for (lane, (member, offset)) in members.iter().zip(self.offsets.chunks_exact(length)).enumerate() {
            let slices = offset.as_chunks::<SLICE_DIMENSIONS>().0;
            for (columns, slice) in self.lists.signs[block * slices.len()..].iter_mut().zip(slices) {
                let signs = pack_bits(slice, |component| component > 0.0).to_le_bytes();
                columns.iter_mut().zip(signs).for_each(|(column, signs)| column[lane] = signs);
            }
            let record = &mut self.lists.records[(block * SIGN_BLOCK_ROWS + lane) * record_words..][..record_words];
            record[0] = self.source.rows[member.assignment.index as usize];
            for (words, slice) in record[1..].as_chunks_mut::<2>().0.iter_mut().zip(slices) {
                let is_set = |component: f32| component > if component > 0.0 { boundary } else { -boundary };
                *words = bytemuck::cast(pack_bits(slice, is_set));
            }
        }
    }

    /// Sets the bias and the penalties of `block`. All rounding raises a row's bias.
    #[inline(always)]
    fn encode_biases(&mut self, block: usize, members: &[Projection]) {
        let biases = members.iter().map(|member| self.source.get_bias(member.assignment.index as usize));
        let max_bias = biases.clone().fold(f32::MIN, f32::max);
        let max_bias = if max_bias > 0.0 {
            BFloat16::round_away_from_zero(max_bias)
        } else {
            BFloat16::round_toward_zero(max_bias)
        };
        let penalties = biases.map(|bias| max_bias.to_f32() - bias);
        let step = BFloat16::round_away_from_zero(penalties.clone().fold(f32::MIN_POSITIVE, f32::max) / 255.0);
        for (byte, penalty) in self.lists.penalties[block].iter_mut().zip(penalties) {
            *byte = (penalty / step.to_f32()) as u8;
        }
        (self.lists.biases[block], self.lists.details[block].penalty_step) = (max_bias, step);
    }
}
