//! One top-k search over many segments and memtables.

mod block_run;
mod byte_stage;
mod code_stage;
mod exact_stage;
mod list_query;
mod list_refinement;
mod list_scanner;
mod list_stage;
mod listed_range;
mod loaded_blocks;
mod margins;
mod query;
mod reranking;
mod row_mask;
mod scanned_blocks;
mod selection;
mod source;
mod tenant_stage;
mod unscanned_sample;

use std::ops::Range;

use block_run::BlockRun;
use byte_stage::ByteStage;
use code_stage::CodeStage;
use exact_stage::ExactStage;
use list_stage::ListStage;
use listed_range::MatchingRows;
use query::{CODE_MARGIN, QueryForms};
use raftsearch_blockfile::{Corruption, prefetch};
use raftsearch_model::Metric;
use raftsearch_runtime::should_stop;
pub use reranking::{DocumentRanking, Estimates, RowEstimate};
use row_mask::{RowMask, iterate_set_bits, visit_set_bits};
pub use source::SourceCorruption;
use source::{Source, Storage};
use tenant_stage::{RankingShare, TenantStage};

use crate::kernels::{BLOCK_ROWS, LINE_BYTES, SIGN_BLOCK_ROWS};
use crate::memtable::MemtableVectors;
use crate::segment::{GROUP_ROWS, PartitionKind, SegmentVectors};
use crate::space::VectorSpace;
use crate::tenant::TenantVectors;

/// The most bytes of rows that are prefetched before they are scored. They must stay in the L1 cache.
const BATCH_BYTES: usize = 16 << 10;

/// Starting the scan of a run costs as much as reading this many byte rows.
const RUN_COST_IN_ROWS: usize = 3;

/// A memtable is scanned by codes if its mask has more words than this, with this many matching rows in each.
const MIN_SCANNED_MEMTABLE_WORDS: usize = 4;
const MIN_SCANNED_ROWS_PER_WORD: usize = 12;

/// Tells whether the row with this source tag and number may be a hit.
pub type RowFilter<'a> = &'a dyn Fn(u32, u32) -> bool;

/// Returns one bit for the [`RowFilter`] of each of at most 64 rows. Further bits are arbitrary.
pub type BatchFilter<'a> = &'a dyn Fn(&[(u32, u32)]) -> u64;

/// Returns [`SegmentVectors::read_stored_vector`] of the row that a row of [`TenantVectors`] was built from.
pub type VectorReader<'a> = &'a dyn Fn(u32) -> Result<&'a [u8], Corruption>;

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

/// The number of rows that a search has read at each precision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SearchCounters {
    /// Matching rows whose codes were scanned.
    pub code_count: usize,
    /// Those of them that were scanned by their 1-bit instead of their 2-bit codes.
    pub one_bit_code_count: usize,
    /// The rows of the scanned lists, matching or not, and their padding.
    pub list_row_count: usize,
    /// Rows whose byte row was read.
    pub byte_row_count: usize,
    /// Rows whose vector was read.
    pub vector_count: usize,
}

/// Finds the best rows of any number of sources under one threshold. All sources belong to the search's space.
///
/// Once [`should_stop`] is true, its methods return early, with arbitrary hits.
pub struct VectorSearch<'a> {
    space: VectorSpace,
    limit: usize,
    /// Whether it is a pass of a [`DocumentRanking`].
    uses_estimates: bool,
    sources: Vec<Source<'a>>,
    tenant_stage: Option<TenantStage<'a>>,
    list_stage: ListStage<'a>,
    code_stage: CodeStage<'a>,
    /// `None` if every row is scored exactly.
    byte_stage: Option<ByteStage<'a>>,
    exact_stage: ExactStage<'a>,
}

impl<'a> VectorSearch<'a> {
    /// Starts a search for the `limit` rows that are most similar to `query`, whose components must be finite. Unless
    /// `exact` is set, 1–4% of them are missed in favor of the next best.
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
                    uses_estimates: false,
                    sources: Vec::with_capacity(64),
                    tenant_stage: None,
                    list_stage: ListStage::new(space, limit),
                    code_stage: CodeStage::new(space, limit),
                    byte_stage: forms.map(|forms| ByteStage::new(&space, forms, limit)),
                    exact_stage: ExactStage::new(space, query, limit),
                }
            },
        )
    }

    /// Starts a search that keeps the `pool_length` best estimates, for a ranking of `window` rows.
    fn create_for_estimates(
        space: VectorSpace,
        query: &'a [f32],
        pool_length: usize,
        window: usize,
        share: f32,
    ) -> Self {
        let mut search = Self::new(space, query, pool_length, false);
        search.set_window(window, share);
        search.list_stage.window = window.min(u32::MAX as usize);
        (search.uses_estimates, search.list_stage.uses_estimates) = (true, true);
        search
    }

    /// Declares that the hits are merged with those of other searches into a ranking of `window` rows, which is at
    /// least `limit`, and that this search covers about `share` of the rows of all searches, chosen at random. Its worse
    /// hits then matter less, and it takes less time to be sure of them.
    pub fn set_window(&mut self, window: usize, share: f32) {
        self.list_stage.window = window.clamp(self.limit, u32::MAX as usize);
        self.list_stage.window_share = if share > 0.0 { share.min(1.0) } else { 1.0 };
    }

    /// Makes the search use all lists, even where a scan of codes would be faster. It serves tests and measurements.
    pub fn prefer_lists(&mut self) {
        self.list_stage.prefers_lists = true;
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

    /// Sets a faster form of the filter of [`Self::set_row_filter`].
    pub fn set_batch_filter(&mut self, filter: BatchFilter<'a>) {
        self.byte_stage.iter_mut().for_each(|byte_stage| byte_stage.batch_filter = Some(filter));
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
        mask: Option<&'a [u64]>,
    ) -> Result<(), SourceCorruption> {
        let mask = RowMask { first_row: rows.start, words: mask };
        if rows.is_empty() || self.limit == 0 {
            return Ok(());
        }
        let source = self.push_source(source, Storage::Segment(segment));
        source.tag_error(segment.check_rows(&rows))?;
        self.space.instruction_set.vectorize(
            #[inline(always)]
            || {
                let mut start = rows.start;
                while start < rows.end {
                    let (mut kind, partition_end) = segment.find_partition(start);
                    let range = start..rows.end.min(partition_end);
                    start = range.end;
                    if self.uses_estimates && segment.is_scored_exactly(kind, &range) {
                        kind = PartitionKind::Exact;
                    }
                    if kind == PartitionKind::Lists {
                        self.add_listed_range(source, segment, range, partition_end, mask)?;
                    } else {
                        let form_index = self.add_form(source, segment, kind)?;
                        self.add_range(source, range, kind, form_index, mask)?;
                    }
                }
                Ok(())
            },
        )
    }

    /// Adds the rows of `vectors` that are in `mask`, and whose hits get the tag `source`. A search has at most one such
    /// source. `read_vector` is called only for rows in `mask`. `lane_mask` is empty, or the
    /// [lane mask](TenantVectors::count_lane_words) of a superset of them, which saves time and changes no result.
    ///
    /// # Panics
    /// If `mask` has fewer bits than `vectors` has rows.
    pub fn add_tenant_vectors(
        &mut self,
        source: u32,
        vectors: &'a TenantVectors,
        mask: Option<&'a [u64]>,
        lane_mask: &'a [u32],
        read_vector: VectorReader<'a>,
    ) -> Result<(), SourceCorruption> {
        if self.limit == 0 {
            return Ok(());
        }
        let source = self.push_source(source, Storage::Tenant(read_vector));
        let mask = RowMask { first_row: 0, words: mask };
        if self.byte_stage.is_none() {
            let rows = 0..vectors.get_arrays().row_lanes.len() as u32;
            return mask.visit_rows(&rows, |row| self.exact_stage.push_row(&source, row));
        }
        self.tenant_stage = Some(TenantStage { source, vectors, mask, lane_mask });
        Ok(())
    }

    /// Adds each row of `memtable` whose bit is set in `mask`. Its hits get the tag `source`.
    pub fn add_memtable(
        &mut self,
        source: u32,
        memtable: &'a MemtableVectors,
        mask: &[u64],
    ) -> Result<(), SourceCorruption> {
        if self.limit == 0 {
            return Ok(());
        }
        let source = self.push_source(source, Storage::Memtable(memtable));
        let mut first_word = 0;
        if mask.len() > MIN_SCANNED_MEMTABLE_WORDS && self.byte_stage.is_some() && memtable.is_bounded() {
            // A sample of the words suffices to choose the cheaper way.
            let sample = mask.iter().step_by(mask.len() / MIN_SCANNED_MEMTABLE_WORDS).take(MIN_SCANNED_MEMTABLE_WORDS);
            if sample.map(|word| word.count_ones() as usize).sum::<usize>()
                >= MIN_SCANNED_MEMTABLE_WORDS * MIN_SCANNED_ROWS_PER_WORD
            {
                // The last word may hold rows that have no codes yet. Leaving it out makes the result independent
                // of rows that are appended concurrently.
                first_word = mask.iter().rposition(|&word| word != 0).unwrap_or(0);
                let kind =
                    if self.space.metric == Metric::Cosine { PartitionKind::Unit } else { PartitionKind::Uncentered };
                let (rows, mask) = (0..first_word as u32 * 64, RowMask { first_row: 0, words: Some(mask) });
                self.space.instruction_set.vectorize(
                    #[inline(always)]
                    || self.add_range(source, rows, kind, 0, mask),
                )?;
            }
        }
        for (word_index, &word) in
            mask.iter().enumerate().skip(first_word).filter(|&(_, &word)| word != 0 && !should_stop(0))
        {
            for row in iterate_set_bits(word).map(|bit| (word_index * 64 + bit) as u32) {
                match &mut self.byte_stage {
                    Some(byte_stage) if memtable.is_bounded() => {
                        byte_stage.push_row(&source, row, source.tag_error(memtable.read_norm(row))?, 0)?
                    }
                    _ => self.exact_stage.push_row(&source, row)?,
                }
            }
        }
        Ok(())
    }

    /// Returns the best `limit` rows that have a vector and all that tie with the last of them, ordered by descending
    /// score, then by source tag and row.
    pub fn finish(self) -> Result<Vec<VectorHit>, SourceCorruption> {
        self.finish_with_counters().map(|(hits, _)| hits)
    }

    /// Ends a pass of a [`DocumentRanking`].
    pub fn finish_with_estimates(mut self) -> Result<Estimates, SourceCorruption> {
        let mut estimates = Estimates { rows: Vec::new(), threshold: f64::NEG_INFINITY };
        if let Some(byte_stage) = &mut self.byte_stage {
            self.exact_stage.score_rows(&self.list_stage.take_scattered_rows(), |&row| row)?;
            self.list_stage.scan_lists(self.code_stage.row_count, byte_stage)?;
            self.code_stage.scan_runs(byte_stage)?;
            let (survivors, lower_bounds) = byte_stage.finish();
            estimates.rows.extend(survivors.iter().zip(lower_bounds).map(|(&(upper_bound, it), &estimate)| {
                let [score, max_score] = [estimate, upper_bound].map(|it| convert_bound(self.space.metric, it));
                let deviation = (max_score - score) / f64::from(CODE_MARGIN);
                RowEstimate { source: it.source, row: it.row, score, deviation }
            }));
            estimates.threshold = convert_bound(self.space.metric, byte_stage.get_threshold());
        }
        let hits = self.exact_stage.take_hits()?;
        if let Some(last) = hits.get(self.limit - 1) {
            estimates.threshold = estimates.threshold.max(last.score);
        }
        let convert_hit = |VectorHit { source, row, score }| RowEstimate { source, row, score, deviation: 0.0 };
        estimates.rows.extend(hits.into_iter().map(convert_hit));
        Ok(estimates)
    }

    /// Like [`Self::finish`], and also returns the work that the search took.
    pub fn finish_with_counters(mut self) -> Result<(Vec<VectorHit>, SearchCounters), SourceCorruption> {
        if self.sources.is_empty() {
            return Ok(Default::default());
        }
        for MatchingRows { source, rows, kind, form_index, mask, .. } in self.list_stage.take_code_ranges() {
            self.space.instruction_set.vectorize(
                #[inline(always)]
                || self.add_range(source, rows, kind, form_index, mask),
            )?;
        }
        let (mut one_bit_code_count, mut tenant_block_count) = (0, 0);
        if let Some(byte_stage) = &mut self.byte_stage {
            if let Some(stage) = &self.tenant_stage {
                let ListStage { window, window_share: share, .. } = self.list_stage;
                tenant_block_count =
                    stage.run(self.space, RankingShare { limit: self.limit, window, share }, byte_stage);
            }
            self.list_stage.scan_lists(self.code_stage.row_count, byte_stage)?;
            one_bit_code_count = self.code_stage.scan_runs(byte_stage)?;
            let sources = &self.sources;
            self.exact_stage
                .score_rows(byte_stage.finish().0, |(_, it)| (sources[it.source_index as usize], it.row))?;
        }
        let hits = self.exact_stage.take_hits()?;
        let counters = SearchCounters {
            code_count: self.code_stage.row_count,
            one_bit_code_count,
            list_row_count: self.list_stage.row_count + tenant_block_count * SIGN_BLOCK_ROWS,
            byte_row_count: self.byte_stage.map_or(0, |stage| stage.row_count),
            vector_count: self.exact_stage.row_count,
        };
        Ok((hits, counters))
    }

    #[inline(always)]
    fn push_source(&mut self, tag: u32, storage: Storage<'a>) -> Source<'a> {
        let avoids_byte_rows = self.uses_estimates && matches!(storage, Storage::Segment(_));
        let source = Source { storage, tag, index: self.sources.len() as u32, avoids_byte_rows };
        self.sources.push(source);
        source
    }

    /// Returns the form of the query for a partition of `kind`.
    #[inline(always)]
    fn add_form(
        &mut self,
        source: Source<'a>,
        segment: &SegmentVectors,
        kind: PartitionKind,
    ) -> Result<u32, SourceCorruption> {
        Ok(match (kind, &mut self.byte_stage) {
            (PartitionKind::Centered(index), Some(byte_stage)) => {
                byte_stage.forms.add_center(source.tag_error(segment.read_center(index))?)
            }
            _ => 0,
        })
    }

    /// Adds `rows` of a partition that has lists and ends at `partition_end`.
    #[inline(always)]
    fn add_listed_range(
        &mut self,
        source: Source<'a>,
        segment: &'a SegmentVectors,
        rows: Range<u32>,
        partition_end: u32,
        mask: RowMask<'a>,
    ) -> Result<(), SourceCorruption> {
        let (first_row, kind, lists) = source.tag_error(segment.read_lists(rows.start))?;
        let form_index = self.add_form(source, segment, kind)?;
        let Some(byte_stage) = &mut self.byte_stage else {
            return self.add_range(source, rows, PartitionKind::Exact, 0, mask);
        };
        let mut norms: &[f32] = &[];
        if kind.has_norms() {
            let blocks = first_row as usize / BLOCK_ROWS..(partition_end as usize).div_ceil(BLOCK_ROWS);
            norms = &source.read_norms(&blocks)?.as_flattened()[first_row as usize % BLOCK_ROWS..];
        }
        let rows = MatchingRows { source, first_row, rows, kind, mask, norms, form_index };
        let Some(lists) = lists else { return rows.push_all_rows(byte_stage) };
        let lists = if self.uses_estimates { lists } else { source.tag_error(lists.read_bodies())? };
        self.list_stage.push_range(rows, lists, (partition_end - first_row) as usize, byte_stage);
        Ok(())
    }

    /// Splits `rows`, which lie in one partition, into runs.
    #[inline(always)]
    fn add_range(
        &mut self,
        source: Source<'a>,
        rows: Range<u32>,
        kind: PartitionKind,
        form_index: u32,
        mask: RowMask<'_>,
    ) -> Result<(), SourceCorruption> {
        let mut start = rows.start;
        while start < rows.end && !should_stop(200) {
            let end = rows.end.min((start | (GROUP_ROWS as u32 - 1)).saturating_add(1));
            self.add_run(source, start..end, kind, form_index, mask)?;
            start = end;
        }
        Ok(())
    }

    /// Passes `rows`, which lie in one partition and group, to the cheapest stage that suits them.
    #[inline(always)]
    fn add_run(
        &mut self,
        source: Source<'a>,
        rows: Range<u32>,
        kind: PartitionKind,
        form_index: u32,
        mask: RowMask<'_>,
    ) -> Result<(), SourceCorruption> {
        let blocks = rows.start as usize / BLOCK_ROWS..(rows.end as usize).div_ceil(BLOCK_ROWS);
        let block_masks = &mut self.code_stage.block_masks;
        let masks_start = block_masks.len();
        let match_count = mask.append_block_masks(&rows, block_masks);
        match &mut self.byte_stage {
            _ if match_count == 0 => {}
            Some(byte_stage) if kind != PartitionKind::Exact => {
                let norms = if kind.has_norms() { Some(source.read_norms(&blocks)?) } else { None };
                let run = BlockRun { source, blocks, form_index, norms, masks_start, match_count };
                // Reading one byte row costs about as much as scanning one block.
                if kind.has_scannable_codes()
                    && (source.avoids_byte_rows || match_count > run.blocks.len() + RUN_COST_IN_ROWS)
                {
                    self.code_stage.push_run(run);
                    return Ok(());
                }
                visit_set_bits(
                    &block_masks[masks_start..],
                    #[inline(always)]
                    |offset| run.push_row(offset, byte_stage),
                )?;
            }
            _ => visit_set_bits(&block_masks[masks_start..], |offset| {
                self.exact_stage.push_row(&source, (blocks.start * BLOCK_ROWS) as u32 + offset)
            })?,
        }
        block_masks.truncate(masks_start);
        Ok(())
    }
}

/// Returns the score that a bound of [`query`] stands for.
fn convert_bound(metric: Metric, bound: f32) -> f64 {
    match metric {
        Metric::Cosine => f64::from(bound) + 1.0,
        Metric::Dot => bound.into(),
        Metric::L2 => 2.0 * f64::from(bound),
    }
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
