//! Reads all live documents of a view, in pages.

use raftsearch_blockfile::ReadScope;
use raftsearch_model::limits::compute_max_document_bytes;
use raftsearch_model::{ExportedDocuments, LogIndex, compute_fingerprint};

use crate::{Result, RowAddress, View};

/// A page ends after this many rows, deleted ones included.
const MAX_PAGE_ROWS: u32 = 1 << 15;
/// A page also ends once its documents take about this much JSON.
const MAX_PAGE_BYTES: usize = 1 << 20;
const JSON_BYTES_PER_DIMENSION: usize = 12;
const JSON_BYTES_PER_DOCUMENT: usize = 100;
const JSON_BYTES_PER_CHUNK: usize = 40;

impl View {
    /// Returns about the greatest memory of a page of [`View::export_page`] whose vectors have `dimensions`.
    pub fn compute_max_page_bytes(dimensions: u32) -> usize {
        MAX_PAGE_BYTES + compute_max_document_bytes(dimensions as usize)
    }

    /// Returns the live documents from `start` on, in full if their version is above `since`, and the start of the next
    /// page. The first page starts at the default address.
    pub fn export_page(&self, start: RowAddress, since: LogIndex) -> Result<(ExportedDocuments, Option<RowAddress>)> {
        let mut documents = ExportedDocuments::default();
        let (mut row_budget, mut byte_count) = (MAX_PAGE_ROWS, 0);
        for (source, snapshot) in (0..).zip(&self.snapshots).skip(start.source as usize) {
            let first_row = if source == start.source { start.row } else { 0 };
            let mut is_live = vec![true; row_budget as usize];
            for row in snapshot.get_changes().iterate_deletions(0..snapshot.counts.deletions) {
                if let Some(flag) = row.checked_sub(first_row).and_then(|offset| is_live.get_mut(offset as usize)) {
                    *flag = false;
                }
            }
            for row in first_row..snapshot.counts.rows {
                if row_budget == 0 || byte_count >= MAX_PAGE_BYTES {
                    return Ok((documents, Some(RowAddress { source, row })));
                }
                row_budget -= 1;
                if !is_live[(row - first_row) as usize] {
                    continue;
                }
                let _scope = ReadScope::enter();
                let version = snapshot.read_version(row)?;
                if version <= since {
                    let (id, _) = snapshot.read_id_and_length(row)?;
                    documents.unchanged.push(compute_fingerprint(snapshot.read_tenant(row)?, &id, version));
                    continue;
                }
                let document = snapshot.read_document(row, true)?;
                let content = &document.content;
                let component_count: usize =
                    content.iterate_vectors().map(|vector| vector.as_slice().get_dimensions()).sum();
                byte_count += JSON_BYTES_PER_DOCUMENT
                    + document.key.tenant.len()
                    + document.key.id.len()
                    + content.text.as_ref().map_or(0, count_name_bytes)
                    + content.metadata.as_json().len()
                    + content.count_text_bytes()
                    + content
                        .chunks
                        .iter()
                        .map(|chunk| JSON_BYTES_PER_CHUNK + chunk.id.len() + chunk.field.len())
                        .sum::<usize>()
                    + component_count * JSON_BYTES_PER_DIMENSION;
                documents.changed.push(document);
            }
        }
        Ok((documents, None))
    }
}

fn count_name_bytes(text: &raftsearch_model::Text) -> usize {
    let raftsearch_model::Text::Fields(fields) = text else { return 0 };
    fields.iter().map(|(name, _)| name.len()).sum()
}
