//! Builds the section.

use std::io::{self, Write};

use bytemuck::{bytes_of, cast_slice};
use raftsearch_blockfile::ReadScope;
use raftsearch_model::{FormatVersion, Metric, VectorSlice};

use super::format::{
    Footer, GROUP_ROWS, ListRecord, Partition, PartitionKind, encode_metric, get_inner_blocks, get_row_bytes,
};
use crate::encoding::{ABSENT_BYTE, encode_byte_row, encode_code, prepare_vector};
use crate::kernels::{BLOCK_ROWS, CodeWidth, LINE_BYTES, Line};
use crate::lists::{ByteRows, ListShape, MIN_LISTED_VECTORS, build_lists, stores_codes};
use crate::rotation::rotate_vector;
use crate::space::{ABSENT_COMPONENT, VectorSpace, compute_squared_norm};

/// A center is used if it holds this share of the rows' squared norm, beyond what chance explains. A smaller one
/// reduces the error by less than reading the center and the norms costs.
const MIN_CENTER_SHARE: f64 = 0.15;

/// The fewest vectors that get a center, which limits its cost to an eighth of their byte rows.
const MIN_CENTERED_VECTORS: usize = 32;

/// What decides the kind of some rows, besides their sum.
struct Moments {
    row_count: usize,
    vector_count: usize,
    squared_norm_sum: f64,
    is_bounded: bool,
}

/// Returns whether `mean` is worth subtracting from its `vector_count` vectors.
pub(crate) fn has_common_mean(mean: &[f32], squared_norm_sum: f64, vector_count: usize) -> bool {
    // The mean of n unrelated vectors holds 1/n of their squared norm.
    let min_share = MIN_CENTER_SHARE + 2.0 / vector_count.max(1) as f64;
    compute_squared_norm(mean) * vector_count as f64 > min_share * squared_norm_sum
}

/// Calls `visit` with each group's share of the `row_count` rows that start at `first_row` of the section.
fn visit_groups<'a, V: Into<VectorSlice<'a>>, E: From<io::Error> + 'static>(
    space: VectorSpace,
    first_row: usize,
    row_count: usize,
    read_vector: &impl Fn(usize) -> Result<Option<V>, E>,
    mut visit: impl FnMut(&[Option<VectorSlice<'_>>]) -> io::Result<()>,
) -> Result<(), E> {
    let mut start = 0;
    while start < row_count {
        let end = row_count.min(start + GROUP_ROWS - (first_row + start) % GROUP_ROWS);
        ReadScope::run_step(|| {
            let vectors =
                (start..end).map(|index| Ok(read_vector(index)?.map(V::into))).collect::<Result<Vec<_>, E>>()?;
            vectors.iter().flatten().for_each(|&vector| space.check_shape(vector));
            Ok::<_, E>(visit(&vectors)?)
        })?;
        start = end;
    }
    Ok(())
}

/// Streams the vector section of a segment. It keeps in memory one group of rows, the byte rows of one tenant, and the
/// codes, lists and norms of all rows.
pub struct SegmentVectorsWriter {
    space: VectorSpace,
    version: FormatVersion,
    row_count: usize,
    /// The vectors and byte rows of the current group.
    vectors: Vec<u8>,
    byte_rows: Vec<u8>,
    /// Scratch space: one vector as `f32`, one padded vector, and the mean of the rows that are being encoded.
    widened: Vec<f32>,
    residual: Vec<f32>,
    center: Vec<f64>,
    /// The codes of each width, in the order of the section.
    codes: [(CodeWidth, Vec<Line>); 2],
    norms: Vec<f32>,
    has_norms: bool,
    centers: Vec<f32>,
    center_count: u32,
    partitions: Vec<Partition>,
    lists: Vec<u8>,
    list_records: Vec<ListRecord>,
    /// The number of blocks whose codes have been replaced by lists.
    omitted_block_count: usize,
}

impl SegmentVectorsWriter {
    /// Creates a writer of a section of format `version` that starts at a multiple of 64 bytes.
    pub fn new(space: VectorSpace, version: FormatVersion) -> Self {
        Self {
            space,
            version,
            row_count: 0,
            vectors: Vec::new(),
            byte_rows: Vec::new(),
            widened: Vec::new(),
            residual: vec![0.0; space.padded_dimensions],
            center: vec![0.0; space.padded_dimensions],
            codes: [(CodeWidth::TwoBits, Vec::new()), (CodeWidth::OneBit, Vec::new())],
            norms: Vec::new(),
            has_norms: false,
            centers: Vec::new(),
            center_count: 0,
            partitions: Vec::new(),
            lists: Vec::new(),
            list_records: Vec::new(),
            omitted_block_count: 0,
        }
    }

    /// Appends all rows of one tenant, and writes the groups that they complete to `output`. The components must be
    /// finite.
    ///
    /// # Panics
    /// If the type or length of a vector differs from the space's.
    pub fn push_tenant(&mut self, vectors: &[Option<&[f32]>], output: &mut impl Write) -> io::Result<()> {
        self.push_tenant_with(vectors.len(), |index| Ok(vectors[index]), output)
    }

    /// Like [`Self::push_tenant`], for the `row_count` rows that `read_vector` returns by index. It pins the vectors of
    /// only one group at a time, so the tenant may be larger than the memory.
    pub fn push_tenant_with<'a, V: Into<VectorSlice<'a>>, E: From<io::Error> + 'static>(
        &mut self,
        row_count: usize,
        read_vector: impl Fn(usize) -> Result<Option<V>, E>,
        output: &mut impl Write,
    ) -> Result<(), E> {
        let (space, first_row) = (self.space, self.row_count);
        let mut listed = None;
        if row_count >= MIN_LISTED_VECTORS && self.version > FormatVersion::V1 {
            let mut moments = self.begin_moments();
            visit_groups(space, first_row, row_count, &read_vector, |vectors| {
                self.add_moments(&mut moments, vectors);
                Ok(())
            })?;
            listed = Some(self.choose_kind(&moments))
                .filter(|&kind| moments.vector_count >= MIN_LISTED_VECTORS && kind != PartitionKind::Exact)
                .map(|kind| (kind, ByteRows::new(space.padded_dimensions, moments.vector_count)));
        }
        let has_codes = listed.is_none() || stores_codes(self.version as u32, space.padded_dimensions, row_count);
        visit_groups(space, first_row, row_count, &read_vector, |vectors| {
            let (kind, listed_rows) = match &mut listed {
                Some((kind, rows)) => (*kind, Some((rows, first_row))),
                None => {
                    let mut moments = self.begin_moments();
                    self.add_moments(&mut moments, vectors);
                    (self.choose_kind(&moments), None)
                }
            };
            let partition_kind = if listed_rows.is_some() { None } else { Some(kind) };
            space.instruction_set.vectorize(
                #[inline(always)]
                || self.encode_rows(vectors, kind, has_codes, listed_rows),
            );
            partition_kind.inspect(|&kind| self.end_partition(kind, kind));
            if self.row_count.is_multiple_of(GROUP_ROWS) { self.write_group(output) } else { Ok(()) }
        })?;
        if let Some((kind, rows)) = listed {
            let shape = ListShape::new(self.version as u32, space.padded_dimensions, kind.has_biases(space.metric));
            let counts = build_lists(space.instruction_set, &rows, space.metric, shape, &mut self.lists);
            self.list_records.push(ListRecord { kind_tag: kind.encode(), counts });
            if !has_codes {
                self.omitted_block_count += get_inner_blocks(&(first_row..self.row_count)).len();
                self.resize_codes();
            }
            self.end_partition(PartitionKind::Lists, kind);
        }
        Ok(())
    }

    /// Writes the rest of the section.
    pub fn finish(mut self, output: &mut impl Write) -> io::Result<()> {
        self.write_group(output)?;
        if !self.has_norms {
            self.norms.clear();
        }
        let footer = Footer {
            dimensions: self.space.dimensions as u32,
            metric_tag: encode_metric(&self.space),
            row_count: self.row_count as u32,
            norm_block_count: (self.norms.len() / BLOCK_ROWS) as u32,
            center_count: self.center_count,
            partition_count: self.partitions.len() as u32,
            version: self.version as u32,
        };
        let group_bytes = self.row_count * get_row_bytes(&self.space);
        output.write_all(&[0; LINE_BYTES][..group_bytes.next_multiple_of(LINE_BYTES) - group_bytes])?;
        output.write_all(&self.lists)?;
        self.codes.iter().try_for_each(|(_, lines)| output.write_all(lines.as_flattened()))?;
        output.write_all(cast_slice(&self.norms))?;
        output.write_all(cast_slice(&self.centers))?;
        output.write_all(cast_slice(&self.list_records))?;
        output.write_all(cast_slice(&self.partitions))?;
        output.write_all(bytes_of(&footer))
    }

    fn write_group(&mut self, output: &mut impl Write) -> io::Result<()> {
        output.write_all(&self.byte_rows)?;
        output.write_all(&self.vectors)?;
        self.byte_rows.clear();
        self.vectors.clear();
        Ok(())
    }

    /// Assigns the rows that have no partition yet to one of `kind`. They have been encoded for `row_kind`.
    fn end_partition(&mut self, kind: PartitionKind, row_kind: PartitionKind) {
        let end_row = u32::try_from(self.row_count).expect("a segment has fewer than 2^32 rows");
        match self.partitions.last_mut() {
            Some(last) if last.kind_tag == kind.encode() && kind != PartitionKind::Lists => last.end_row = end_row,
            _ => self.partitions.push(Partition { end_row, kind_tag: kind.encode() }),
        }
        self.has_norms |= row_kind.has_norms();
        if let PartitionKind::Centered(_) = row_kind {
            let start = self.centers.len();
            self.centers.extend(self.center.iter().map(|&component| component as f32));
            self.space.instruction_set.vectorize(
                #[inline(always)]
                || rotate_vector(&mut self.centers[start..]),
            );
            self.center_count += 1;
        }
    }

    fn resize_codes(&mut self) {
        let block_count = self.row_count.div_ceil(BLOCK_ROWS) - self.omitted_block_count;
        for (width, lines) in &mut self.codes {
            lines.resize(block_count * width.get_block_lines(self.space.padded_dimensions), [0; LINE_BYTES]);
        }
    }

    /// Appends `vectors`, which fit into the current group, with their byte rows and norms. If `listed_rows` has the
    /// tenant's byte rows and its first row, they are added there.
    #[inline(always)]
    fn encode_rows(
        &mut self,
        vectors: &[Option<VectorSlice<'_>>],
        kind: PartitionKind,
        has_codes: bool,
        mut listed_rows: Option<(&mut ByteRows, usize)>,
    ) {
        let (space, length, first_row) = (self.space, self.space.padded_dimensions, self.row_count);
        self.row_count += vectors.len();
        if has_codes {
            self.resize_codes();
        }
        self.norms.resize(self.row_count.next_multiple_of(BLOCK_ROWS), ABSENT_COMPONENT);
        self.byte_rows.resize(self.byte_rows.len() + vectors.len() * length, ABSENT_BYTE);
        for (row, vector) in (first_row..).zip(vectors) {
            space.append_stored_vector(*vector, &mut self.vectors);
            let Some(vector) = vector.filter(|_| kind != PartitionKind::Exact) else { continue };
            self.residual[space.dimensions..].fill(0.0);
            prepare_vector(space.metric, space.widen_vector(vector, &mut self.widened), &mut self.residual);
            if let PartitionKind::Centered(_) = kind {
                self.residual.iter_mut().zip(&self.center).for_each(|(component, &mean)| *component -= mean as f32);
            }
            let byte_row = &mut self.byte_rows[row % GROUP_ROWS * length..][..length];
            self.norms[row] = encode_byte_row(&space, &mut self.residual, byte_row);
            if let Some((rows, tenant_row)) = &mut listed_rows {
                rows.push_row((row - *tenant_row) as u32, byte_row, self.norms[row]);
            }
            if !has_codes {
                continue;
            }
            for (width, lines) in &mut self.codes {
                let block = &mut lines[(row / BLOCK_ROWS - self.omitted_block_count) * width.get_block_lines(length)..];
                encode_code(*width, byte_row, row % BLOCK_ROWS, block);
            }
        }
    }

    /// Returns the moments of no rows. `center` holds their sum.
    fn begin_moments(&mut self) -> Moments {
        self.center.fill(0.0);
        Moments { row_count: 0, vector_count: 0, squared_norm_sum: 0.0, is_bounded: self.space.is_quantized() }
    }

    fn add_moments(&mut self, moments: &mut Moments, vectors: &[Option<VectorSlice<'_>>]) {
        let VectorSpace { dimensions, metric, instruction_set, .. } = self.space;
        if !moments.is_bounded {
            return;
        }
        moments.row_count += vectors.len();
        let prepared = &mut self.residual[..dimensions];
        instruction_set.vectorize(
            #[inline(always)]
            || {
                for vector in vectors.iter().flatten() {
                    moments.is_bounded &=
                        prepare_vector(metric, self.space.widen_vector(*vector, &mut self.widened), prepared);
                    moments.vector_count += 1;
                    moments.squared_norm_sum +=
                        if metric == Metric::Cosine { 1.0 } else { compute_squared_norm(prepared) };
                    self.center.iter_mut().zip(&*prepared).for_each(|(sum, &component)| *sum += f64::from(component));
                }
            },
        );
    }

    /// Sets `center` to the mean of the rows of `moments`, and chooses their kind.
    fn choose_kind(&mut self, moments: &Moments) -> PartitionKind {
        let VectorSpace { dimensions, metric, .. } = self.space;
        let Moments { row_count, vector_count, squared_norm_sum, is_bounded } = *moments;
        if !is_bounded {
            return PartitionKind::Exact;
        }
        let prepared = &mut self.residual[..dimensions];
        for (sum, mean) in self.center.iter_mut().zip(&mut *prepared) {
            *sum /= vector_count.max(1) as f64;
            *mean = *sum as f32;
        }
        match has_common_mean(prepared, squared_norm_sum, vector_count) {
            true if vector_count >= MIN_CENTERED_VECTORS => PartitionKind::Centered(self.center_count),
            true => PartitionKind::BytesOnly,
            false if metric == Metric::Cosine && vector_count == row_count => PartitionKind::Unit,
            false => PartitionKind::Uncentered,
        }
    }
}
