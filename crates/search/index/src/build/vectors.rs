//! Writes the sections of [`crate::segment::vector_slots`] and [`crate::chunk_vectors`].

use std::ops::ControlFlow;

use raftsearch_blockfile::{BlockFileWriter, ReadScope};
use raftsearch_model::{FormatVersion, VectorSlice};
use raftsearch_vector::SegmentVectorsWriter;

use super::Builder;
use super::order::RowOrder;
use crate::segment::format::section;
use crate::segment::vector_slots::has_dense_layout;
use crate::{IndexError, Result};

/// Returns the first slot of each row in the sparse layout and the number of slots, or `None` for the dense layout.
fn list_slot_starts(order: &RowOrder<'_>, version: FormatVersion) -> Result<Option<Vec<u32>>> {
    let (row_count, mut starts, mut vector_count) = (order.get_row_count(), vec![0], 0);
    let mut has_chunk_vectors = false;
    for (snapshot, row) in (0..row_count).map(|row| order.get_origin(row)) {
        vector_count += u32::from(ReadScope::run_step(|| snapshot.read_vector(row).map(|vector| vector.is_some()))?);
        // No further row can change this result.
        if has_dense_layout(version, row_count.into(), vector_count.into(), true) {
            return Ok(None);
        }
        has_chunk_vectors = has_chunk_vectors || snapshot.count_row_slots(row)? > 0;
        starts.push(vector_count);
    }
    Ok((!has_dense_layout(version, row_count.into(), vector_count.into(), has_chunk_vectors)).then_some(starts))
}

impl Builder {
    /// Writes the documents' own vectors. Breaks once `is_cancelled` is true.
    pub(super) fn write_own_vectors(
        &self,
        order: &RowOrder<'_>,
        is_cancelled: &dyn Fn() -> bool,
        writer: &mut BlockFileWriter,
    ) -> Result<ControlFlow<()>> {
        let starts = list_slot_starts(order, self.format_version)?;
        let find_slot = |row: u32| starts.as_ref().map_or(row, |starts| starts[row as usize]);
        let rows = Vec::from_iter((0..order.get_row_count()).filter(|&row| find_slot(row) < find_slot(row + 1)));
        if let Some(starts) = starts.as_ref().filter(|_| !rows.is_empty()) {
            writer.write_section(section::VECTOR_SLOTS[0], starts)?;
            writer.write_section(section::VECTOR_SLOTS[1], &rows)?;
        }
        writer.begin_section(section::VECTORS)?;
        let read_vector = |slot: usize| {
            let (snapshot, row) = order.get_origin(rows[slot]);
            Ok(snapshot.read_vector(row)?)
        };
        self.write_slots(order, find_slot, read_vector, is_cancelled, writer)
    }

    /// Writes the content of a vector section. `find_slot` returns the first slot of a row.
    fn write_slots<'a>(
        &self,
        order: &RowOrder<'_>,
        find_slot: impl Fn(u32) -> u32,
        read_vector: impl Fn(usize) -> Result<Option<VectorSlice<'a>>>,
        is_cancelled: &dyn Fn() -> bool,
        writer: &mut BlockFileWriter,
    ) -> Result<ControlFlow<()>> {
        let mut vectors = SegmentVectorsWriter::new(self.space, self.format_version);
        for tenant in &order.tenants {
            if is_cancelled() {
                return Ok(ControlFlow::Break(()));
            }
            let [start, end] = [tenant.rows.start, tenant.rows.end].map(|row| find_slot(row) as usize);
            vectors.push_tenant_with(end - start, |index| read_vector(start + index), writer)?;
        }
        vectors.finish(writer)?;
        Ok(ControlFlow::Continue(()))
    }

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
        writer.write_section(section::CHUNK_SLOTS[0], &starts)?;
        writer.write_section(section::CHUNK_SLOTS[1], &rows)?;
        writer.write_section(section::CHUNK_FIELDS, &field_hashes)?;
        writer.begin_section(section::CHUNK_VECTORS)?;
        let read_vector = |slot: usize| {
            let chunks = order.get_origin(rows[slot]).0.get_chunk_vectors();
            Ok(chunks.map(|chunks| chunks.read_vector(input_slots[slot])).transpose()?)
        };
        self.write_slots(order, |row| starts[row as usize], read_vector, is_cancelled, writer)
    }
}
