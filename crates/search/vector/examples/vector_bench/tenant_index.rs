//! The rows of each tenant in all segments, in one index.

use std::ops::Range;
use std::time::Instant;

use raftsearch_blockfile::Corruption;
use raftsearch_vector::{TenantVectors, TenantVectorsWriter};

use crate::Node;

pub struct TenantIndex {
    pub vectors: Option<TenantVectors>,
    /// The first row in the index, the segment and its rows.
    parts: Vec<(u32, u32, Range<u32>)>,
    row_count: u32,
}

/// The rows that match a filter, and their lanes.
pub struct IndexMask {
    pub words: Vec<u64>,
    pub lanes: Vec<u32>,
}

impl TenantIndex {
    /// Returns the segment and its row that `row` of the index stands for.
    pub fn find_origin(&self, row: u32) -> (u32, u32) {
        let (offset, segment, rows) = &self.parts[self.parts.partition_point(|part| part.0 <= row) - 1];
        (*segment, rows.start + row - offset)
    }

    /// `part_masks` has the mask of each segment.
    pub fn create_mask(&self, part_masks: &[Vec<u64>]) -> IndexMask {
        let rows = self.parts.iter().zip(part_masks).flat_map(|((offset, _, rows), mask)| {
            (0..rows.len()).filter(|bit| mask[bit / 64] >> (bit % 64) & 1 == 1).map(move |bit| offset + bit as u32)
        });
        let mut mask = IndexMask { words: vec![0; self.row_count.div_ceil(64) as usize], lanes: Vec::new() };
        rows.clone().for_each(|row| mask.words[row as usize / 64] |= 1 << (row % 64));
        if let Some(vectors) = &self.vectors {
            mask.lanes.resize(vectors.count_lane_words(), 0);
            vectors.set_lanes(rows, &mut mask.lanes);
        }
        mask
    }
}

pub fn build_indexes(node: &Node) -> Result<Vec<TenantIndex>, Corruption> {
    let (mut writer, mut indexes, start_time) = (TenantVectorsWriter::new(node.space, 0), Vec::new(), Instant::now());
    for ranges in &node.segment_rows {
        let mut index = TenantIndex { vectors: None, parts: Vec::new(), row_count: 0 };
        for (segment, rows) in ranges {
            index.parts.push((index.row_count, *segment, rows.clone()));
            index.row_count += rows.len() as u32;
        }
        writer.push_tenant(index.row_count, |row| {
            let (segment, row) = index.find_origin(row);
            node.segments[segment as usize].get_vector(row)
        })?;
        indexes.push(index);
    }
    let (vectors, byte_count) = writer.finish();
    indexes.iter_mut().zip(vectors).for_each(|(index, vectors)| index.vectors = vectors);
    let row_count = indexes.iter().map(|index| index.row_count as usize).sum::<usize>().max(1);
    let [nanoseconds, bytes] = [start_time.elapsed().as_nanos() as usize, byte_count].map(|total| total / row_count);
    println!("tenant indexes: {nanoseconds} ns and {bytes} bytes per row");
    Ok(indexes)
}
