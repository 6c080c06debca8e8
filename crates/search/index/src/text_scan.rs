//! Compares the stored text of a tenant's documents with the text of a deletion, in pages.
//!
//! The pages are in order of id, so any replica continues a scan, and a document that is written meanwhile is read once.

use std::borrow::Cow;

use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::{LogIndex, UndecidedDocuments};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::Verdict;
use serde::{Deserialize, Serialize};

use crate::feed::{find_row_range, read_version_and_partition};
use crate::hashing::HashedTenant;
use crate::source::{Snapshot, Source};
use crate::{Result, Selector, View};

/// A page ends after this many live rows.
const MAX_PAGE_ROWS: usize = 4096;
/// A page also ends once its documents have this many bytes.
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The documents that a scan looks for.
#[derive(Clone, Serialize, Deserialize)]
pub struct TextScanQuery {
    /// Their tenant.
    pub tenant: String,
    /// The text and the filter.
    pub selector: Selector,
}

impl TextScanQuery {
    /// Returns about how much memory a peer's decoded copy takes. A small integer grows most, from 2 bytes to 32.
    pub fn estimate_byte_count(&self) -> usize {
        16 * postcard::experimental::serialized_size(self).expect("a query has a known length")
    }
}

/// The result of scanning a range of ids.
#[derive(Default, Serialize, Deserialize)]
pub struct TextScanPage {
    /// The id and the version of each selected document.
    pub selected: Vec<(String, LogIndex)>,
    /// The documents with the verdict [`Verdict::Undecided`].
    pub undecided: UndecidedDocuments,
    /// The last id of the range, unless no document follows it.
    pub next: Option<String>,
}

impl View {
    /// Scans the documents whose ids follow `after`, until the page is full or has `limit` selected ones. It may block.
    pub fn scan_text(&self, query: &TextScanQuery, after: &str, limit: usize) -> Result<TextScanPage> {
        let mut rows = Vec::new();
        for snapshot in &self.snapshots {
            collect_later_rows(snapshot, HashedTenant::new(&query.tenant), after, &mut rows)?;
            rows.sort_by(|left, right| left.0.cmp(&right.0));
            rows.truncate(MAX_PAGE_ROWS);
        }
        let (mut page, mut byte_count) = (TextScanPage::default(), 0);
        for (row_count, (id, snapshot, row)) in (1..).zip(rows).take_while(|_| !should_stop(1000)) {
            let document = snapshot.read_document(row, false)?;
            byte_count += document.estimate_byte_count();
            match query.selector.classify_document(self.analyzer, &document) {
                Verdict::Selected => page.selected.push((document.key.id, document.version)),
                Verdict::Undecided => page.undecided.insert_id(document.key.id),
                Verdict::Spared => {}
            }
            if row_count == MAX_PAGE_ROWS || byte_count >= MAX_PAGE_BYTES || page.selected.len() >= limit {
                page.next = Some(id);
                break;
            }
        }
        Ok(page)
    }
}

/// Appends those live rows of `tenant` whose ids follow `after` and that may be in a page with the sorted `rows`.
fn collect_later_rows<'a>(
    snapshot: &'a Snapshot,
    tenant: HashedTenant<'_>,
    after: &str,
    rows: &mut Vec<(String, &'a Snapshot, u32)>,
) -> Result<(), Corruption> {
    let cutoff = rows.get(MAX_PAGE_ROWS - 1).map(|(id, ..)| id.clone());
    let precedes_cutoff = |id: &str| cutoff.as_deref().is_none_or(|cutoff| id < cutoff);
    let is_live = |row, partition| !snapshot.get_changes().is_deleted(row, partition, snapshot.counts.deletions);
    match &snapshot.source {
        Source::Memtable(memtable) => {
            let Some(tenant) = memtable.rows.find_tenant(tenant) else { return Ok(()) };
            for row in 0..snapshot.counts.rows {
                let stored = memtable.rows.get_row(row);
                if stored.tenant == tenant && *stored.id > *after && precedes_cutoff(&stored.id) && is_live(row, 0) {
                    rows.push((stored.id.as_str().into(), snapshot, row));
                }
            }
        }
        Source::Segment(segment) => {
            let Some(range) = find_row_range(&segment.rows, Some(tenant))? else { return Ok(()) };
            let _scope = ReadScope::enter();
            let read_id = |row| snapshot.read_id_and_length(row).map(|(id, _)| id);
            let (order, mut result) = (segment.rows.load_id_order(range)?, Ok(()));
            let start = order.partition_point(|&row| {
                read_id(row).map_err(|error| result = Err(error)).is_ok_and(|id| *id <= *after)
            });
            result?;
            let max_count = rows.len() + MAX_PAGE_ROWS;
            for &row in &order[start..] {
                let id = read_id(row)?;
                if rows.len() == max_count || !precedes_cutoff(&id) || should_stop(100) {
                    break;
                } else if is_live(row, read_version_and_partition(&segment.rows, row)?.1) {
                    rows.push((Cow::into_owned(id), snapshot, row));
                }
            }
        }
    }
    Ok(())
}
