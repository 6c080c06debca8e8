//! Writes the sections of [`crate::chunk_vectors`].

use std::ops::ControlFlow;

use raftsearch_blockfile::{BlockFileWriter, ReadScope};
use raftsearch_vector::SegmentVectorsWriter;

use super::Builder;
use super::order::RowOrder;
use crate::segment::format::section;
use crate::{IndexError, Result};

/// Returns whether a row has a chunk vector and none has its own. The section of the latter then has no rows.
pub(super) fn has_only_chunk_vectors(order: &RowOrder<'_>) -> Result<bool> {
    if order.inputs.iter().all(|input| input.chunk_slot_count == 0) {
        return Ok(false);
    }
    let mut has_slots = false;
    for (snapshot, row) in (0..order.get_row_count()).map(|row| order.get_origin(row)) {
        if ReadScope::run_step(|| snapshot.read_vector(row).map(|vector| vector.is_some()))? {
            return Ok(false);
        }
        has_slots = has_slots || snapshot.count_row_slots(row)? > 0;
    }
    Ok(has_slots)
}

impl Builder {
    /// Writes nothing if no live row has a chunk with a vector. Breaks once `is_cancelled` is true.
    pub(super) fn write_chunk_vectors(
        &self,
        order: &RowOrder<'_>,
        is_cancelled: &dyn Fn() -> bool,
        writer: &mut BlockFileWriter,
    ) -> Result<ControlFlow<()>> {
        if order.inputs.iter().all(|input| input.chunk_slot_count == 0) {
            return Ok(ControlFlow::Continue(()));
        }
        let (mut starts, mut rows, mut input_slots, mut field_hashes) = (vec![0], Vec::new(), Vec::new(), Vec::new());
        for row in 0..order.get_row_count() {
            let (snapshot, input_row) = order.get_origin(row);
            if let Some(chunks) = snapshot.get_chunk_vectors() {
                ReadScope::run_step(|| {
                    for slot in chunks.find_slots(input_row..input_row + 1)? {
                        field_hashes.push(chunks.read_field_hash(slot)?);
                        input_slots.push(slot);
                        rows.push(row);
                    }
                    Ok::<_, IndexError>(())
                })?;
            }
            starts.push(rows.len() as u32);
        }
        if rows.is_empty() {
            return Ok(ControlFlow::Continue(()));
        }
        writer.write_section(section::CHUNK_STARTS, &starts)?;
        writer.write_section(section::CHUNK_ROWS, &rows)?;
        writer.write_section(section::CHUNK_FIELDS, &field_hashes)?;
        writer.begin_section(section::CHUNK_VECTORS)?;
        let mut vectors = SegmentVectorsWriter::new(self.space, self.format_version);
        for tenant in &order.tenants {
            if is_cancelled() {
                return Ok(ControlFlow::Break(()));
            }
            let [start, end] = [tenant.rows.start, tenant.rows.end].map(|row| starts[row as usize] as usize);
            let read_vector = |index: usize| {
                let chunks = order.get_origin(rows[start + index]).0.get_chunk_vectors();
                Ok::<_, IndexError>(chunks.map(|chunks| chunks.read_vector(input_slots[start + index])).transpose()?)
            };
            vectors.push_tenant_with(end - start, read_vector, writer)?;
        }
        vectors.finish(writer)?;
        Ok(ControlFlow::Continue(()))
    }
}
