//! Builds the section.

use std::io::{self, Write};
use std::ops::Range;

use bytemuck::{bytes_of, cast_slice};
use raftsearch_model::Metric;

use super::format::{
    FORMAT_VERSION, Footer, GROUP_ROWS, Layout, Partition, PartitionKind, encode_metric, get_inner_blocks,
    get_row_bytes,
};
use crate::encoding::{ABSENT_BYTE, encode_byte_row, encode_code, prepare_vector};
use crate::kernels::{BLOCK_ROWS, CodeWidth, LINE_BYTES, Line};
use crate::planes::{MIN_PLANE_ROWS, PlaneBuilder};
use crate::rotation::rotate_vector;
use crate::space::{ABSENT_COMPONENT, VectorSpace, compute_squared_norm, filter_present};

/// A center is used if it holds this share of the rows' squared norm, beyond what chance explains. A smaller one
/// reduces the error by less than reading the center and the norms costs.
const MIN_CENTER_SHARE: f64 = 0.15;

/// The fewest vectors that get a center, which limits its cost to an eighth of their byte rows.
const MIN_CENTERED_VECTORS: usize = 32;

/// Streams the vector section of a segment. It keeps one group of rows in memory, and the codes, planes and norms of all rows.
pub struct SegmentVectorsWriter {
    space: VectorSpace,
    /// The number of rows before the current group.
    written_row_count: usize,
    /// The vectors of the current group.
    vectors: Vec<f32>,
    /// The byte rows of the current group, up to the start of the current tenant.
    byte_rows: Vec<u8>,
    /// The number of rows, in all groups, that have been assigned to a partition.
    encoded_row_count: usize,
    /// Scratch space: the padded vectors of the rows being encoded, and their mean.
    residuals: Vec<f32>,
    center: Vec<f32>,
    /// The codes of each width, in the order of the section.
    codes: [(CodeWidth, Vec<Line>); 2],
    norms: Vec<f32>,
    centers: Vec<f32>,
    center_count: u32,
    partitions: Vec<Partition>,
    tenant_start_row: usize,
    /// The current tenant's rows that are in [`PartitionKind::Unit`] partitions.
    plane_builder: PlaneBuilder,
    planes: Vec<u8>,
    /// The number of blocks whose codes have been replaced by planes.
    omitted_block_count: usize,
}

impl SegmentVectorsWriter {
    /// Creates a writer of a section that starts at a multiple of 64 bytes.
    pub fn new(space: VectorSpace) -> Self {
        Self {
            space,
            written_row_count: 0,
            vectors: Vec::new(),
            byte_rows: Vec::new(),
            encoded_row_count: 0,
            residuals: Vec::new(),
            center: Vec::new(),
            codes: [(CodeWidth::TwoBits, Vec::new()), (CodeWidth::OneBit, Vec::new())],
            norms: Vec::new(),
            centers: Vec::new(),
            center_count: 0,
            partitions: Vec::new(),
            tenant_start_row: 0,
            plane_builder: PlaneBuilder::default(),
            planes: Vec::new(),
            omitted_block_count: 0,
        }
    }

    /// Declares that the following rows belong to another tenant, whose vectors may have another mean.
    pub fn start_tenant(&mut self) {
        self.encode_pending_rows();
        let rows = self.tenant_start_row..self.encoded_row_count;
        if rows.len() >= MIN_PLANE_ROWS && self.plane_builder.get_row_count() == rows.len() {
            self.plane_builder.append_planes(self.space.padded_dimensions, &mut self.planes);
            let blocks = get_inner_blocks(&rows);
            for (width, lines) in &mut self.codes {
                let block_lines = width.get_block_lines(self.space.padded_dimensions);
                let first_line = (blocks.start - self.omitted_block_count) * block_lines;
                lines.drain(first_line..first_line + blocks.len() * block_lines);
            }
            self.omitted_block_count += blocks.len();
            // The last partition holds all of `rows`, and may start before them.
            let unit_partition = self.partitions.pop().expect("encoded rows have a partition");
            if self.partitions.last().map_or(0, |last| last.end_row as usize) < rows.start {
                self.partitions.push(Partition { end_row: rows.start as u32, ..unit_partition });
            }
            self.partitions.push(Partition { kind_tag: PartitionKind::Planes.encode(), ..unit_partition });
        }
        self.plane_builder.clear();
        self.tenant_start_row = rows.end;
    }

    /// Assigns the rows that have no partition yet to one, and encodes them.
    fn encode_pending_rows(&mut self) {
        let rows = self.encoded_row_count..self.get_row_count();
        if rows.is_empty() {
            return;
        }
        self.encoded_row_count = rows.end;
        let end_row = u32::try_from(rows.end).expect("a segment has fewer than 2^32 rows");
        let kind = if self.space.is_quantized() {
            self.space.instruction_set.vectorize(
                #[inline(always)]
                || self.encode_rows(rows),
            )
        } else {
            PartitionKind::Exact
        };
        match self.partitions.last_mut() {
            Some(last) if last.kind_tag == kind.encode() => last.end_row = end_row,
            _ => self.partitions.push(Partition { end_row, kind_tag: kind.encode() }),
        }
    }

    /// Appends a row, and writes a group to `output` if the row completes one. The components must be finite.
    ///
    /// # Panics
    /// If the length of `vector` differs from the space's dimensions.
    pub fn push_row(&mut self, vector: Option<&[f32]>, output: &mut impl Write) -> io::Result<()> {
        match vector {
            Some(vector) => {
                self.space.check_length(vector);
                self.vectors.extend_from_slice(vector);
            }
            None => self.vectors.resize(self.vectors.len() + self.space.dimensions, ABSENT_COMPONENT),
        }
        if self.vectors.len() == GROUP_ROWS * self.space.dimensions { self.write_group(output) } else { Ok(()) }
    }

    /// Writes the rest of the section.
    pub fn finish(mut self, output: &mut impl Write) -> io::Result<()> {
        self.start_tenant();
        self.write_group(output)?;
        if !self.partitions.iter().any(|partition| PartitionKind::decode(partition.kind_tag).has_norms()) {
            self.norms.clear();
        }
        let footer = Footer {
            dimensions: self.space.dimensions as u32,
            metric_tag: encode_metric(self.space.metric),
            row_count: self.written_row_count as u32,
            norm_block_count: (self.norms.len() / BLOCK_ROWS) as u32,
            center_count: self.center_count,
            partition_count: self.partitions.len() as u32,
            version: FORMAT_VERSION,
        };
        let layout = Layout::new(&self.space, &footer, &self.partitions);
        let padding = layout.planes - self.written_row_count * get_row_bytes(&self.space);
        output.write_all(&[0; LINE_BYTES][..padding])?;
        output.write_all(&self.planes)?;
        self.codes.iter().try_for_each(|(_, lines)| output.write_all(lines.as_flattened()))?;
        output.write_all(cast_slice(&self.norms))?;
        output.write_all(cast_slice(&self.centers))?;
        output.write_all(cast_slice(&self.partitions))?;
        output.write_all(bytes_of(&footer))
    }

    fn get_row_count(&self) -> usize {
        self.written_row_count + self.vectors.len() / self.space.dimensions
    }

    fn write_group(&mut self, output: &mut impl Write) -> io::Result<()> {
        self.encode_pending_rows();
        output.write_all(&self.byte_rows)?;
        output.write_all(cast_slice(&self.vectors))?;
        self.written_row_count = self.encoded_row_count;
        self.byte_rows.clear();
        self.vectors.clear();
        Ok(())
    }

    /// Appends the byte rows, codes and norms of `rows`, the last rows of the current group.
    #[inline(always)]
    fn encode_rows(&mut self, rows: Range<usize>) -> PartitionKind {
        let kind = self.prepare_rows(&rows);
        let space = self.space;
        let length = space.padded_dimensions;
        let block_count = rows.end.div_ceil(BLOCK_ROWS);
        for (width, lines) in &mut self.codes {
            lines.resize((block_count - self.omitted_block_count) * width.get_block_lines(length), [0; LINE_BYTES]);
        }
        self.norms.resize(block_count * BLOCK_ROWS, ABSENT_COMPONENT);
        self.byte_rows.resize((rows.end - self.written_row_count) * length, ABSENT_BYTE);
        for (row, residual) in rows.zip(self.residuals.chunks_exact_mut(length)) {
            if filter_present(residual).is_none() {
                continue;
            }
            if let PartitionKind::Centered(_) = kind {
                residual.iter_mut().zip(&self.center).for_each(|(component, center)| *component -= center);
            }
            let byte_row = &mut self.byte_rows[row % GROUP_ROWS * length..][..length];
            self.norms[row] = encode_byte_row(&space, residual, byte_row);
            if kind == PartitionKind::Unit {
                self.plane_builder.push_row(byte_row);
            }
            for (width, lines) in &mut self.codes {
                let block = &mut lines[(row / BLOCK_ROWS - self.omitted_block_count) * width.get_block_lines(length)..];
                encode_code(*width, byte_row, row % BLOCK_ROWS, block);
            }
        }
        if let PartitionKind::Centered(_) = kind {
            rotate_vector(&mut self.center);
            self.centers.extend_from_slice(&self.center);
            self.center_count += 1;
        }
        kind
    }

    /// Fills `residuals` and `center` from `rows`, and chooses their kind.
    #[inline(always)]
    fn prepare_rows(&mut self, rows: &Range<usize>) -> PartitionKind {
        let VectorSpace { dimensions, padded_dimensions, metric, .. } = self.space;
        self.residuals.clear();
        self.residuals.resize(rows.len() * padded_dimensions, 0.0);
        self.center.clear();
        self.center.resize(padded_dimensions, 0.0);
        let (mut vector_count, mut squared_norm_sum, mut is_bounded) = (0, 0.0, true);
        let vectors = self.vectors[rows.start % GROUP_ROWS * dimensions..].chunks_exact(dimensions);
        for (vector, residual) in vectors.zip(self.residuals.chunks_exact_mut(padded_dimensions)) {
            if filter_present(vector).is_none() {
                residual[0] = ABSENT_COMPONENT;
                continue;
            }
            is_bounded &= prepare_vector(metric, vector, residual);
            vector_count += 1;
            squared_norm_sum += if metric == Metric::Cosine { 1.0 } else { compute_squared_norm(residual) };
            self.center.iter_mut().zip(residual).for_each(|(sum, component)| *sum += *component);
        }
        self.center.iter_mut().for_each(|sum| *sum /= vector_count.max(1) as f32);
        // The mean of n unrelated vectors holds 1/n of their squared norm.
        let min_share = MIN_CENTER_SHARE + 2.0 / vector_count.max(1) as f64;
        let has_common_mean = compute_squared_norm(&self.center) * vector_count as f64 > min_share * squared_norm_sum;
        match (is_bounded, has_common_mean) {
            (false, _) => PartitionKind::Exact,
            (true, true) if vector_count >= MIN_CENTERED_VECTORS => PartitionKind::Centered(self.center_count),
            (true, true) => PartitionKind::BytesOnly,
            (true, false) if metric == Metric::Cosine && vector_count == rows.len() => PartitionKind::Unit,
            (true, false) => PartitionKind::Uncentered,
        }
    }
}
