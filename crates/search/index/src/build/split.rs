//! Rewrites a segment or a memtable that is too large for one build as several, by indexing its documents again.

use raftsearch_model::Document;

use super::memory::estimate_split_bytes;
use super::{Builder, BuiltSegments, NO_ROW};
use crate::Result;
use crate::memtable::{InsertBuffers, Memtable};
use crate::posting::CHUNK_ROWS;
use crate::source::Snapshot;

impl Builder {
    /// Like [`Self::build_segment`], with one segment for each run of the live rows of `input` that fits `max_bytes` of
    /// memory and about `max_file_bytes` of the disk. The rows keep their order, so a later merge of the segments writes what one build would have.
    pub fn split_segment(
        &self,
        input: &Snapshot,
        compresses_text: bool,
        max_bytes: u64,
        max_file_bytes: u64,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<BuiltSegments>> {
        let (mut segments, mut row_map) = (Vec::new(), vec![NO_ROW; input.counts.rows as usize]);
        let mut live_rows = (0..).zip(input.list_live_flags()).filter(|&(_, is_live)| is_live).peekable();
        let (mut first_row, mut buffers) = (0, InsertBuffers::default());
        while live_rows.peek().is_some() {
            let memtable = Memtable::new(CHUNK_ROWS, CHUNK_ROWS, self.space);
            // The empty tables do not count, or a small `max_bytes` would leave one file for each row.
            let max_bytes = max_bytes + estimate_split_bytes(&memtable);
            let (mut memtable, mut rows) = (Snapshot::from_memtable(memtable), Vec::new());
            for (row, _) in live_rows.by_ref().take(CHUNK_ROWS as usize) {
                let Document { key, version, content } = input.read_document(row, true)?;
                memtable.insert_row((&key).into(), content, version, self.analyzer, &mut buffers);
                rows.push(row);
                if memtable.as_memtable().is_some_and(|memtable| estimate_split_bytes(memtable) >= max_bytes)
                    || memtable.estimate_live_bytes() >= max_file_bytes
                {
                    break;
                }
            }
            let Some(built) = self.build_segment(&[memtable], compresses_text, u64::MAX, is_cancelled)? else {
                return Ok(None);
            };
            rows.iter().zip(&built.row_maps[0]).for_each(|(&row, new_row)| row_map[row as usize] = first_row + new_row);
            first_row += rows.len() as u32;
            segments.push(built.segment);
        }
        Ok(Some(BuiltSegments { segments, row_maps: vec![row_map] }))
    }
}
