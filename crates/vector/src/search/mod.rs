//! One top-k search over many segments and memtables.

mod byte_stage;
mod code_stage;
mod exact_stage;
mod query;
mod row_mask;
mod selection;

use std::fmt;
use std::ops::Range;

use byte_stage::{ByteStage, PendingRow, RowReference};
use code_stage::{BlockRun, CodeStage, QueuedRun};
use exact_stage::ExactStage;
use query::QueryForms;
use raftsearch_blockfile::{Corruption, prefetch};
use row_mask::{RowMask, visit_set_bits};

use crate::kernels::{BLOCK_ROWS, LINE_BYTES};
use crate::memtable::MemtableVectors;
use crate::segment::{GROUP_ROWS, PartitionKind, SegmentVectors};
use crate::space::VectorSpace;

/// The most bytes of rows that are prefetched before they are scored. They must stay in the L1 cache.
const BATCH_BYTES: usize = 16 << 10;

/// A block of codes is as large as this many byte rows, so sparser rows skip the codes.
const BYTE_ROWS_PER_BLOCK: usize = BLOCK_ROWS / 4;

/// Tells whether the row with this source tag and number may be a hit.
pub type RowFilter<'a> = &'a dyn Fn(u32, u32) -> bool;

/// A row and its exact score.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct VectorHit {
    /// The tag with which the row's segment or memtable was added.
    pub source: u32,
    /// The row in that segment or memtable.
    pub row: u32,
    /// The result of [`VectorSpace::compute_score`].
    pub score: f64,
}

/// A source of a search is damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceCorruption {
    /// The tag with which the source was added.
    pub source: u32,
    /// The defect.
    pub corruption: Corruption,
}

impl fmt::Display for SourceCorruption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.corruption.fmt(formatter)
    }
}

impl std::error::Error for SourceCorruption {}

impl SourceCorruption {
    fn tag_with(source: u32) -> impl Fn(Corruption) -> Self {
        move |corruption| Self { source, corruption }
    }
}

/// The number of rows that a search has read at each precision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SearchCounters {
    /// Matching rows whose codes were scanned.
    pub code_count: usize,
    /// Rows whose byte row was read.
    pub byte_row_count: usize,
    /// Rows whose vector was read.
    pub vector_count: usize,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Segment(&'a SegmentVectors),
    Memtable(&'a MemtableVectors),
}

/// Finds the best rows of any number of sources under one threshold. All sources belong to the search's space.
pub struct VectorSearch<'a> {
    space: VectorSpace,
    limit: usize,
    sources: Vec<Source<'a>>,
    code_stage: CodeStage<'a>,
    /// `None` if every row is scored exactly.
    byte_stage: Option<ByteStage<'a>>,
    exact_stage: ExactStage<'a>,
}

impl<'a> VectorSearch<'a> {
    /// Starts a search for the `limit` rows that are most similar to `query`, whose components must be finite. Unless
    /// `exact` is set, about 0.5% of them are missed in favor of the next best.
    ///
    /// # Panics
    /// If the length of `query` differs from the space's dimensions.
    pub fn new(space: VectorSpace, query: &'a [f32], limit: usize, exact: bool) -> Self {
        space.check_length(query);
        let limit = limit.min(u32::MAX as usize);
        space.instruction_set.vectorize(
            #[inline(always)]
            || {
                let forms = if exact { None } else { QueryForms::new(&space, query) };
                Self {
                    space,
                    limit,
                    sources: Vec::with_capacity(64),
                    code_stage: CodeStage::default(),
                    byte_stage: forms.map(|forms| ByteStage::new(&space, forms, limit)),
                    exact_stage: ExactStage::new(space, query, limit),
                }
            },
        )
    }

    /// Restricts the search to the rows that `filter` accepts, in addition to the masks. Set it before adding a source.
    ///
    /// `filter` is called only for rows that are about to enter the best `limit`, possibly twice. It suits a costly
    /// test that rejects few rows.
    pub fn set_row_filter(&mut self, filter: RowFilter<'a>) {
        self.exact_stage.row_filter = Some(filter);
        if let Some(byte_stage) = &mut self.byte_stage {
            byte_stage.row_filter = Some(filter);
        }
    }

    /// Adds `rows` of `segment`, whose hits get the tag `source`. With a `mask`, row `rows.start + i` is added only if
    /// bit `i` is set; bits beyond `rows` are ignored.
    ///
    /// # Panics
    /// If `mask` has fewer bits than `rows` has rows.
    pub fn add_segment(
        &mut self,
        source: u32,
        segment: &'a SegmentVectors,
        rows: Range<u32>,
        mask: Option<&[u64]>,
    ) -> Result<(), SourceCorruption> {
        if rows.is_empty() || self.limit == 0 {
            return Ok(());
        }
        segment.check_rows(&rows).map_err(SourceCorruption::tag_with(source))?;
        self.sources.push(Source::Segment(segment));
        let mask = RowMask { first_row: rows.start, words: mask };
        self.space.instruction_set.vectorize(
            #[inline(always)]
            || {
                let mut start = rows.start;
                while start < rows.end {
                    let (kind, partition_end) = segment.find_partition(start);
                    let group_end = (start | (GROUP_ROWS as u32 - 1)).saturating_add(1);
                    let end = rows.end.min(partition_end).min(group_end);
                    self.add_run(source, segment, start..end, kind, mask)?;
                    start = end;
                }
                Ok(())
            },
        )
    }

    /// Adds `rows` of `memtable`, whose hits get the tag `source`. The rows are distinct.
    pub fn add_memtable(
        &mut self,
        source: u32,
        memtable: &'a MemtableVectors,
        rows: impl IntoIterator<Item = u32>,
    ) -> Result<(), SourceCorruption> {
        if self.limit == 0 {
            return Ok(());
        }
        let source_index = self.sources.len() as u32;
        self.sources.push(Source::Memtable(memtable));
        let mut rows = rows.into_iter();
        match &mut self.byte_stage {
            Some(byte_stage) if memtable.is_bounded() => rows.try_for_each(|row| {
                let (byte_row, norm) = memtable.get_byte_row(row).ok_or_else(|| create_row_error(source, row))?;
                let reference = RowReference { source, source_index, row };
                byte_stage.push_row(PendingRow { reference, byte_row, norm, form_index: 0 });
                Ok(())
            }),
            _ => rows.try_for_each(|row| Source::Memtable(memtable).push_exact(source, row, &mut self.exact_stage)),
        }
    }

    /// Returns the best `limit` rows that have a vector and all that tie with the last of them, ordered by descending
    /// score, then by source tag and row.
    pub fn finish(self) -> Result<Vec<VectorHit>, SourceCorruption> {
        self.finish_with_counters().map(|(hits, _)| hits)
    }

    /// Like [`Self::finish`], and also returns the work that the search took.
    pub fn finish_with_counters(mut self) -> Result<(Vec<VectorHit>, SearchCounters), SourceCorruption> {
        if self.sources.is_empty() {
            return Ok(Default::default());
        }
        if let Some(byte_stage) = &mut self.byte_stage {
            self.code_stage.scan_runs(self.space.instruction_set, self.limit, byte_stage)?;
            for RowReference { source, source_index, row } in byte_stage.finish() {
                self.sources[source_index as usize].push_exact(source, row, &mut self.exact_stage)?;
            }
        }
        let hits = self.exact_stage.take_hits();
        let counters = SearchCounters {
            code_count: self.code_stage.row_count,
            byte_row_count: self.byte_stage.map_or(0, |stage| stage.row_count),
            vector_count: self.exact_stage.row_count,
        };
        Ok((hits, counters))
    }

    /// Passes `rows`, which lie in one partition and group of the last source, to the cheapest stage that suits them.
    #[inline(always)]
    fn add_run(
        &mut self,
        source: u32,
        segment: &'a SegmentVectors,
        rows: Range<u32>,
        kind: PartitionKind,
        mask: RowMask<'_>,
    ) -> Result<(), SourceCorruption> {
        let tag_error = SourceCorruption::tag_with(source);
        let block_masks = &mut self.code_stage.block_masks;
        let masks_start = block_masks.len();
        let match_count = mask.append_block_masks(&rows, block_masks);
        let blocks = rows.start as usize / BLOCK_ROWS..(rows.end as usize).div_ceil(BLOCK_ROWS);
        let first_row = (blocks.start * BLOCK_ROWS) as u32;
        match &mut self.byte_stage {
            _ if match_count == 0 => {}
            Some(byte_stage) if kind != PartitionKind::Exact => {
                let form_index = match kind {
                    PartitionKind::Centered(index) => {
                        byte_stage.forms.add_center(segment.read_center(index).map_err(&tag_error)?)
                    }
                    _ => 0,
                };
                let norms = (kind != PartitionKind::Unit)
                    .then(|| segment.read_norms(&blocks))
                    .transpose()
                    .map_err(&tag_error)?;
                let start = RowReference { source, source_index: self.sources.len() as u32 - 1, row: first_row };
                let run = BlockRun { segment, start, form_index, norms };
                if kind == PartitionKind::BytesOnly || match_count <= blocks.len() * BYTE_ROWS_PER_BLOCK / 4 {
                    visit_set_bits(&block_masks[masks_start..], |offset| run.push_row(offset, byte_stage))?;
                } else {
                    let masks = (match_count < GROUP_ROWS).then_some(masks_start..block_masks.len());
                    let are_masks_needed = masks.is_some();
                    let codes = segment.read_codes(&blocks).map_err(&tag_error)?;
                    self.code_stage.runs.push(QueuedRun { run, codes, masks });
                    self.code_stage.row_count += match_count;
                    if are_masks_needed {
                        return Ok(());
                    }
                }
            }
            _ => visit_set_bits(&block_masks[masks_start..], |offset| {
                Source::Segment(segment).push_exact(source, first_row + offset, &mut self.exact_stage)
            })?,
        }
        block_masks.truncate(masks_start);
        Ok(())
    }
}

impl<'a> Source<'a> {
    /// Passes `row` to `exact_stage` under the source's `tag`.
    #[inline(always)]
    fn push_exact(self, tag: u32, row: u32, exact_stage: &mut ExactStage<'a>) -> Result<(), SourceCorruption> {
        let stored_vector = match self {
            Self::Segment(segment) => segment.read_stored_vector(row).map_err(SourceCorruption::tag_with(tag))?,
            Self::Memtable(memtable) => memtable.get_stored_vector(row).ok_or_else(|| create_row_error(tag, row))?,
        };
        exact_stage.push_row(tag, row, stored_vector);
        Ok(())
    }
}

#[cold]
fn create_row_error(source: u32, row: u32) -> SourceCorruption {
    SourceCorruption { source, corruption: Corruption::new(format!("the memtable's vectors have no row {row}")) }
}

/// Starts loading `values`, which normally begin at a cache line.
#[inline(always)]
fn prefetch_slice<T>(values: &[T]) {
    let mut offset = 0;
    while offset < size_of_val(values) {
        prefetch(values.as_ptr().cast::<u8>().wrapping_add(offset));
        offset += LINE_BYTES;
    }
}
