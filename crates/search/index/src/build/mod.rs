//! Builds one segment from the live rows of any mix of memtables and segments.
//!
//! The output depends only on those rows and their order, never on the form in which an input holds them. Replicas
//! therefore write the same bytes even if an earlier build has finished on only some of them.

mod hash_sort;
mod inversion;
mod memory;
mod order;
mod postings;
mod rows;
mod split;
mod terms;
mod vectors;

use std::io::{self, ErrorKind};
use std::sync::Arc;

use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::{FileLayout, ReadScope};
use raftsearch_model::FormatVersion;
use raftsearch_routing::ShardMap;
use raftsearch_vector::VectorSpace;

pub(crate) use memory::MemoryEstimate;
pub(crate) use order::NO_ROW;

use crate::Result;
use crate::files::{Directory, SegmentFile, TemporaryFile};
use crate::segment::Segment;
use crate::segment::format::{Header, section};
use crate::segment::vocabulary::write_vocabulary;
use crate::source::Snapshot;
use inversion::Inversion;
use order::RowOrder;
use postings::PostingsWriter;
use rows::{RowsWriter, write_partitions};
use terms::MergedTerms;

/// The input records that a build pins at once.
const STEP_ROWS: u32 = 32;

/// What all builds of an index share.
#[derive(Clone)]
pub(crate) struct Builder {
    /// Whether files with parity get a copy of their directory. It follows the shard's version, also for an older segment.
    pub has_directory_copy: bool,
    pub directory: Arc<Directory>,
    pub space: VectorSpace,
    pub analyzer: Analyzer,
    /// The version of the output. The inputs may have earlier ones.
    pub format_version: FormatVersion,
    /// The collection's shards, if the segments are those of a combined index. Their documents have no text.
    pub combined_shard_map: Option<Arc<ShardMap>>,
    /// Whether no other replica can repair the files.
    pub is_only_replica: bool,
}

/// A new segment.
pub(crate) struct BuiltSegment {
    pub segment: Segment,
    /// For each input and each of its rows, the new row or [`NO_ROW`].
    pub row_maps: Vec<Vec<u32>>,
}

/// The segments that replace the inputs of a build.
#[derive(Default)]
pub(crate) struct BuiltSegments {
    pub segments: Vec<Segment>,
    /// As in [`BuiltSegment`]. The new rows are numbered through all segments.
    pub row_maps: Vec<Vec<u32>>,
}

impl From<BuiltSegment> for BuiltSegments {
    fn from(built: BuiltSegment) -> Self {
        Self { segments: vec![built.segment], row_maps: built.row_maps }
    }
}

impl Builder {
    pub fn needs_parity(&self) -> bool {
        self.is_only_replica && self.format_version >= FormatVersion::V2
    }

    pub fn get_segment_layout(&self) -> FileLayout {
        FileLayout { has_parity: self.needs_parity(), has_directory_copy: self.has_directory_copy, has_padding: true }
    }

    /// Writes and opens a segment of the live rows of `inputs`, which are ordered by age. It calls `is_cancelled`
    /// often, which may block, and returns `None` once that is true. Fails with [`ErrorKind::OutOfMemory`] if the metadata
    /// needs more than `max_column_bytes`.
    pub fn build_segment(
        &self,
        inputs: &[Snapshot],
        compresses_text: bool,
        max_column_bytes: u64,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<BuiltSegment>> {
        let _scope = ReadScope::enter();
        let order = RowOrder::new(inputs)?;
        let mut partitions = order.list_partitions();
        let (temporary, mut writer) = TemporaryFile::create(&self.directory, self.get_segment_layout())?;
        writer.write_section(
            section::HEADER,
            &[Header { version: self.format_version as u32, row_count: order.get_row_count() }],
        )?;

        let mut rows = RowsWriter::new(
            &order,
            self.format_version,
            self.combined_shard_map.is_none(),
            compresses_text,
            &mut writer,
        )?;
        for start in (0..order.get_row_count()).step_by(STEP_ROWS as usize) {
            if is_cancelled() {
                return Ok(None);
            }
            if rows.column_bytes > max_column_bytes {
                return Err(io::Error::from(ErrorKind::OutOfMemory).into());
            }
            let step = start..order.get_row_count().min(start + STEP_ROWS);
            ReadScope::run_step(|| rows.write_rows(&mut partitions, step, &mut writer))?;
        }
        rows.finish(&mut writer)?;

        if self.write_own_vectors(&order, is_cancelled, &mut writer)?.is_break()
            || self.write_chunk_vectors(&order, is_cancelled, &mut writer)?.is_break()
        {
            return Ok(None);
        }

        let inversion = Inversion::new(&order, self.analyzer);
        let mut terms = MergedTerms::new(&order, &inversion)?;
        write_vocabulary(&mut writer, &std::mem::take(&mut terms.terms))?;
        writer.begin_section(section::POSTINGS)?;
        let mut postings = PostingsWriter::new(&order, &inversion, &terms);
        for (_, partition) in &mut partitions {
            if is_cancelled()
                || ReadScope::run_step(|| postings.write_partition(partition, is_cancelled, &mut writer))?.is_break()
            {
                return Ok(None);
            }
        }
        write_partitions(partitions, &mut writer)?;

        let file = SegmentFile::finish(temporary, writer)?;
        // Opening reads blocks onto small pages, which a later preload copies. But it also sets the priorities.
        if self.directory.cache.has_capacity_for(file.get_blocks().get_length()) {
            file.get_blocks().preload_blocks(|| !is_cancelled())?;
        }
        let segment = Segment::open(file, self.space)?;
        // Every search of the index turns to the segment at once, and all would wait for this work.
        segment.blocks.preload_replacement(|| !is_cancelled())?;
        if let Some(shard_map) = &self.combined_shard_map {
            segment.load_row_shards(shard_map)?;
        }
        Ok(Some(BuiltSegment { segment, row_maps: order.row_maps }))
    }
}
