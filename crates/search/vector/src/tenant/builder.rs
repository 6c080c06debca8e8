//! Builds the [`TenantVectors`] of several tenants in one piece of memory.

use bytemuck::{Zeroable, bytes_of, cast_slice};
use raftsearch_blockfile::{ReadScope, Section};
use raftsearch_model::{Metric, VectorSlice};

use super::calibration::Calibrator;
use super::{ABSENT_INDEX, ARRAY_COUNT, BlockFill, Calibration, Header, Layout, ListGroup, TenantVectors};
use crate::encoding::{encode_byte_row, prepare_vector};
use crate::kernels::{BLOCK_ROWS, BlockShape, LINE_BYTES, SIGN_BLOCK_ROWS};
use crate::lists::{BFloat16, ByteRows, EncodedLists, RowLocation, compute_mean_list_rows, encode_lists};
use crate::rotation::rotate_vector;
use crate::segment::has_common_mean;
use crate::space::{VectorSpace, compute_dot_product, compute_squared_norm};

/// The fewest vectors that get lists. Reading fewer byte rows takes less time than preparing a scan.
const MIN_LISTED_VECTORS: usize = 384;
/// The fewest vectors whose lists are calibrated. A search would have to scan nearly all blocks of fewer.
const MIN_CALIBRATED_VECTORS: usize = 2048;
/// Each list ends in a partial block, so shorter lists would waste too many lanes.
const MIN_MEAN_LIST_ROWS: usize = 96;

/// The center is the mean of about this many rows.
const CENTER_SAMPLE_ROWS: usize = 4096;
/// The vectors that are pinned at a time.
const STEP_ROWS: usize = 1024;
/// The number of lanes by which the prefetch of byte rows is ahead.
const PREFETCH_DISTANCE: usize = 16;

/// Collects tenants.
pub struct TenantVectorsWriter {
    space: VectorSpace,
    bytes: Vec<u8>,
    layouts: Vec<Option<Layout>>,
}

impl TenantVectorsWriter {
    /// Reserves memory for `row_count` rows of all tenants.
    pub fn new(space: VectorSpace, row_count: usize) -> Self {
        let bytes = Vec::with_capacity(row_count * TenantVectors::estimate_row_bytes(space).unwrap_or(0));
        Self { space, bytes, layouts: Vec::new() }
    }

    /// Adds a tenant with the `row_count` rows that `read_vector` returns by index. Their components must be finite.
    ///
    /// # Panics
    /// If the type or length of a vector differs from the space's.
    pub fn push_tenant<'a, V: Into<VectorSlice<'a>>, E: 'static>(
        &mut self,
        row_count: u32,
        read_vector: impl Fn(u32) -> Result<Option<V>, E>,
    ) -> Result<(), E> {
        let (space, mut layout) = (self.space, None);
        if space.is_quantized() {
            let mut center = compute_center(space, row_count, &read_vector)?;
            let (mut rows, mut byte_row) =
                (ByteRows::new(space.padded_dimensions, row_count as usize), vec![0; space.padded_dimensions]);
            let is_bounded = visit_vectors(
                space,
                (row_count, 1),
                &read_vector,
                #[inline(always)]
                |row, vector| {
                    vector.iter_mut().zip(&center).for_each(|(component, mean)| *component -= mean);
                    if space.metric == Metric::Dot && !center.is_empty() {
                        rows.biases.push(compute_dot_product(vector, &center) as f32);
                    }
                    let norm = encode_byte_row(&space, vector, &mut byte_row);
                    rows.push_row(row, &byte_row, norm);
                },
            )?;
            if !center.is_empty() {
                rotate_vector(&mut center);
            }
            layout = (is_bounded && !rows.rows.is_empty()).then(|| self.write_tenant(row_count, &center, &rows));
        }
        self.layouts.push(layout);
        Ok(())
    }

    /// Returns the vectors of each tenant, and the memory that they occupy together. A tenant has `None` if it has no
    /// vector, or one that cannot be quantized.
    pub fn finish(self) -> (Vec<Option<TenantVectors>>, usize) {
        let (section, mut end) = (Section::from_bytes(&self.bytes), 0);
        let mut open_tenant = |layout: Layout| {
            let length = layout.compute_length();
            end += length;
            TenantVectors { layout, section: section.slice(end - length, length).expect("the tenant has been written") }
        };
        (self.layouts.into_iter().map(|layout| layout.map(&mut open_tenant)).collect(), self.bytes.len())
    }

    fn write_tenant(&mut self, row_count: u32, center: &[f32], rows: &ByteRows) -> Layout {
        let (metric, has_center) = (self.space.metric, !center.is_empty());
        let has_biases = metric == Metric::L2 || has_center;
        let lists = match rows.rows.len() {
            ..MIN_LISTED_VECTORS => {
                TenantLists { lane_indexes: (0..rows.rows.len() as u32).collect(), ..Default::default() }
            }
            _ => TenantLists::build(self.space, rows, has_biases),
        };
        let TenantLists { header, list_groups, encoded, lane_indexes } = lists;
        let layout = Layout {
            padded_dimensions: self.space.padded_dimensions as u32,
            row_count,
            lane_count: lane_indexes.len() as u32,
            list_count: header.map_or(0, |header| header.layer_lengths[0]),
            block_count: encoded.details.len() as u32,
            has_center,
            has_norms: has_center || metric != Metric::Cosine,
            has_biases,
        };
        let shapes: Vec<_> =
            encoded.gains.iter().zip(&encoded.radii).map(|(&gain, &radius)| BlockShape::new(gain, radius)).collect();
        let fills: Vec<_> = encoded.details.iter().map(|it| BlockFill::new(it.row_count, it.coherence)).collect();
        let penalty_steps: Vec<_> = encoded.details[..encoded.biases.len()].iter().map(|it| it.penalty_step).collect();
        let iterate_indexes = || lane_indexes.iter().map(|&index| index as usize);
        let lane_rows: Vec<_> = iterate_indexes().map(|index| *rows.rows.get(index).unwrap_or(&ABSENT_INDEX)).collect();
        let norms: Vec<_> = iterate_indexes()
            .take_while(|_| layout.has_norms)
            .map(|index| *rows.norms.get(index).unwrap_or(&0.0))
            .collect();
        let mut row_lanes = vec![ABSENT_INDEX; row_count as usize];
        (0..)
            .zip(&lane_rows)
            .filter(|(_, row)| **row != ABSENT_INDEX)
            .for_each(|(lane, &row)| row_lanes[row as usize] = lane);
        let arrays: [&[u8]; ARRAY_COUNT - 1] = [
            cast_slice(center),
            header.as_ref().map_or(&[], bytes_of),
            cast_slice(&encoded.centroids.lines),
            cast_slice(&list_groups),
            cast_slice(&shapes),
            cast_slice(&encoded.biases),
            cast_slice(&fills),
            cast_slice(&penalty_steps),
            cast_slice(&encoded.penalties),
            cast_slice(&encoded.signs),
            cast_slice(&row_lanes),
            cast_slice(&lane_rows),
            cast_slice(&norms),
        ];
        self.bytes.reserve(layout.compute_length());
        for (array, length) in arrays.into_iter().zip(layout.compute_lengths()) {
            let end = self.bytes.len() + length.next_multiple_of(LINE_BYTES);
            self.bytes.extend_from_slice(array);
            self.bytes.resize(end, 0);
        }
        for (lane, &index) in lane_indexes.iter().enumerate() {
            if let Some(&later_index) = lane_indexes.get(lane + PREFETCH_DISTANCE).filter(|&&it| it != ABSENT_INDEX) {
                rows.prefetch_row(later_index as usize);
            }
            match index {
                ABSENT_INDEX => self.bytes.resize(self.bytes.len() + rows.length, 0),
                _ => self.bytes.extend_from_slice(rows.get_bytes(index as usize)),
            }
        }
        layout
    }
}

/// The calibrated lists of one tenant.
#[derive(Default)]
struct TenantLists {
    header: Option<Header>,
    list_groups: Vec<ListGroup>,
    encoded: EncodedLists,
    /// The index among the byte rows of each lane.
    lane_indexes: Vec<u32>,
}

impl TenantLists {
    fn build(space: VectorSpace, rows: &ByteRows, has_biases: bool) -> Self {
        let (instruction_set, row_count) = (space.instruction_set, rows.rows.len());
        let mut calibrator = (row_count >= MIN_CALIBRATED_VECTORS).then(|| Calibrator::new(rows, has_biases));
        let (mut locations, mut lane_indexes) = (vec![RowLocation::default(); row_count], Vec::new());
        let encoded = encode_lists(
            instruction_set,
            rows,
            compute_mean_list_rows(row_count).max(MIN_MEAN_LIST_ROWS),
            has_biases,
            // The blocks are in jagged diagonal order.
            false,
            #[inline(always)]
            |index, location, lane, offset| {
                let block_start = location.block as usize * SIGN_BLOCK_ROWS;
                lane_indexes.resize(lane_indexes.len().max(block_start + SIGN_BLOCK_ROWS), ABSENT_INDEX);
                (locations[index], lane_indexes[block_start + lane]) = (location, index as u32);
                if let Some(calibrator) = &mut calibrator {
                    calibrator.add_row(index, location.cluster, offset);
                }
            },
        );
        let list_groups = summarize_lists(&encoded, rows, &lane_indexes);
        let calibration = calibrator.map_or(Calibration::NONE, |calibrator| {
            instruction_set.vectorize(
                #[inline(always)]
                || calibrator.finish(instruction_set, &encoded, &list_groups, &locations),
            )
        });
        let header = Some(Header { layer_lengths: encoded.header.layer_lengths, calibration });
        Self { header, list_groups, encoded, lane_indexes }
    }
}

fn summarize_lists(lists: &EncodedLists, rows: &ByteRows, lane_indexes: &[u32]) -> Vec<ListGroup> {
    let layer_lengths = &lists.header.layer_lengths;
    let mut totals = vec![(0, [0f64; 3]); layer_lengths[0] as usize];
    for (block, list) in layer_lengths.iter().flat_map(|&length| 0..length as usize).enumerate() {
        let ((row_count, sums), block_rows) = (&mut totals[list], lists.details[block].row_count);
        *row_count += u16::from(block_rows);
        sums[0] += f64::from(lists.gains[block].to_f32()) * f64::from(block_rows);
        sums[1] += f64::from(lists.radii[block].to_f32()) * f64::from(block_rows);
        // The bias of a block is that of its best row, which would raise the predicted score.
        for &index in
            lane_indexes[block * SIGN_BLOCK_ROWS..][..block_rows.into()].iter().take_while(|_| !lists.biases.is_empty())
        {
            sums[2] += f64::from(rows.get_bias(index as usize));
        }
    }
    let mut groups = vec![ListGroup::zeroed(); totals.len().div_ceil(BLOCK_ROWS)];
    for (list, (row_count, sums)) in totals.into_iter().enumerate() {
        let (group, lane) = (&mut groups[list / BLOCK_ROWS], list % BLOCK_ROWS);
        [group.gains[lane], group.radii[lane], group.biases[lane]] =
            sums.map(|sum| BFloat16::round_toward_zero((sum / f64::from(row_count)) as f32));
        group.row_counts[lane] = row_count;
    }
    groups
}

/// Returns the padded mean of a sample of the vectors, or nothing if it is too short to be subtracted.
fn compute_center<'a, V: Into<VectorSlice<'a>>, E: 'static>(
    space: VectorSpace,
    row_count: u32,
    read_vector: &impl Fn(u32) -> Result<Option<V>, E>,
) -> Result<Vec<f32>, E> {
    let (mut sums, mut squared_norm_sum, mut vector_count) = (vec![0.0; space.padded_dimensions], 0.0, 0);
    visit_vectors(
        space,
        (row_count, (row_count as usize / CENTER_SAMPLE_ROWS) | 1),
        read_vector,
        #[inline(always)]
        |_, vector| {
            sums.iter_mut().zip(&*vector).for_each(|(sum, &component)| *sum += f64::from(component));
            squared_norm_sum += compute_squared_norm(vector);
            vector_count += 1;
        },
    )?;
    let mean: Vec<_> = sums.iter().map(|sum| (sum / vector_count.max(1) as f64) as f32).collect();
    Ok(if has_common_mean(&mean, squared_norm_sum, vector_count) { mean } else { Vec::new() })
}

/// Calls `visit` with each `stride`-th of `row_count` rows that has a vector, and with that vector after
/// [`prepare_vector`], padded. Returns whether the scores of all of them can be bounded.
fn visit_vectors<'a, V: Into<VectorSlice<'a>>, E: 'static>(
    space: VectorSpace,
    (row_count, stride): (u32, usize),
    read_vector: &impl Fn(u32) -> Result<Option<V>, E>,
    mut visit: impl FnMut(u32, &mut [f32]),
) -> Result<bool, E> {
    let (mut widened, mut prepared, mut is_bounded) = (Vec::new(), vec![0.0; space.padded_dimensions], true);
    for start in (0..row_count).step_by(STEP_ROWS * stride) {
        let rows = (start..row_count).step_by(stride).take(STEP_ROWS);
        ReadScope::run_step(|| {
            let vectors = rows.clone().map(|row| Ok(read_vector(row)?.map(V::into))).collect::<Result<Vec<_>, E>>()?;
            space.instruction_set.vectorize(
                #[inline(always)]
                || {
                    for (row, vector) in rows.zip(vectors) {
                        let Some(vector) = vector else { continue };
                        space.check_shape(vector);
                        prepared[space.dimensions..].fill(0.0);
                        is_bounded &=
                            prepare_vector(space.metric, space.widen_vector(vector, &mut widened), &mut prepared);
                        visit(row, &mut prepared);
                    }
                },
            );
            Ok::<_, E>(())
        })?;
    }
    Ok(is_bounded)
}
