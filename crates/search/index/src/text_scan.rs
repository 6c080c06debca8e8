//! Compares the stored text of a tenant's documents with the text of a deletion, in pages.
//!
//! The pages are in order of id, so any replica continues a scan, and a document that is written meanwhile is read once.
//! A repeated scan visits all ids again, but takes the verdicts on unchanged documents from a [`VerdictCache`].

use parking_lot::Mutex;
use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::{LogIndex, UndecidedDocuments};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::Verdict;
use serde::{Deserialize, Serialize};

use crate::feed::{find_row_range, read_version_and_partition};
use crate::hashing::HashedTenant;
use crate::source::{Snapshot, Source};
use crate::verdict_cache::VerdictLookup;
use crate::{Result, Selector, VerdictCache, View};

/// A page ends after this many live rows that the cache does not spare.
const MAX_PAGE_ROWS: usize = 4096;
/// A page also ends after this many rows of one segment.
const MAX_VISITED_ROWS: usize = 16 * MAX_PAGE_ROWS;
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

/// A live row of a page.
struct PageRow<'a> {
    id: String,
    snapshot: &'a Snapshot,
    row: u32,
    cached_verdict: Option<Verdict>,
}

/// Finds the live rows of a page, except those that the cache spares.
struct RowCollector<'a, 'b> {
    tenant: HashedTenant<'b>,
    after: &'b str,
    lookup: VerdictLookup<'b>,
    rows: Vec<PageRow<'a>>,
    /// The last id that the page may have. `None` means the end of the tenant.
    last_id: Option<String>,
}

impl View {
    /// Scans the documents whose ids follow `after`, until the page is full or has `limit` selected ones. It may block.
    /// `cache` must be that of this replica and of `query`. It also gets the verdicts of a page that is interrupted.
    pub fn scan_text(
        &self,
        query: &TextScanQuery,
        after: &str,
        limit: usize,
        cache: &Mutex<VerdictCache>,
    ) -> Result<TextScanPage> {
        let locked_cache = cache.lock();
        let state = locked_cache.create_state(&query.selector, self.get_log_index());
        let (tenant, lookup) = (HashedTenant::new(&query.tenant), VerdictLookup::new(&locked_cache, &state));
        let mut collector = RowCollector { tenant, after, lookup, rows: Vec::new(), last_id: None };
        self.snapshots.iter().try_for_each(|snapshot| collector.collect_rows(snapshot))?;
        let RowCollector { rows, last_id, .. } = collector;
        drop(locked_cache);

        let mut page = TextScanPage { next: last_id, ..TextScanPage::default() };
        let (mut verdicts, mut scanned_id, mut byte_count) = (Vec::new(), None, 0);
        for PageRow { id, snapshot, row, cached_verdict } in rows {
            let verdict = match cached_verdict {
                Some(verdict) => verdict,
                None => {
                    let document = snapshot.read_document(row, false)?;
                    byte_count += document.estimate_byte_count();
                    query.selector.classify_document(self.analyzer, &document)
                }
            };
            // The verdict of an interrupted classification is arbitrary.
            if should_stop(1000) {
                break;
            }
            match verdict {
                Verdict::Selected => page.selected.push((id.clone(), snapshot.read_version(row)?)),
                Verdict::Undecided => page.undecided.insert_id(id.clone()),
                Verdict::Spared => {}
            }
            verdicts.extend((verdict != Verdict::Spared).then(|| (id.clone(), verdict)));
            scanned_id = Some(id);
            if byte_count >= MAX_PAGE_BYTES || page.selected.len() >= limit {
                page.next.clone_from(&scanned_id);
                break;
            }
        }
        if let Some(last_id) = page.next.as_ref().filter(|_| !should_stop(0)).or(scanned_id.as_ref()) {
            cache.lock().record_page(state, after, last_id, verdicts);
        }
        Ok(page)
    }
}

impl<'a> RowCollector<'a, '_> {
    /// Adds the rows of `snapshot`. Afterwards `rows` is sorted, and has every row through `last_id` of the snapshots so far.
    fn collect_rows(&mut self, snapshot: &'a Snapshot) -> Result<(), Corruption> {
        let is_live = |row, partition| !snapshot.get_changes().is_deleted(row, partition, snapshot.counts.deletions);
        match &snapshot.source {
            Source::Memtable(memtable) => {
                let Some(tenant) = memtable.rows.find_tenant(self.tenant) else { return Ok(()) };
                for row in 0..snapshot.counts.rows {
                    let stored = memtable.rows.get_row(row);
                    if stored.tenant == tenant
                        && *stored.id > *self.after
                        && self.may_include(&stored.id)
                        && is_live(row, 0)
                    {
                        self.add_row(snapshot, row, &stored.id)?;
                    }
                }
            }
            Source::Segment(segment) => {
                let Some(range) = find_row_range(&segment.rows, Some(self.tenant))? else { return Ok(()) };
                let _scope = ReadScope::enter();
                let read_id = |row| snapshot.read_id_and_length(row).map(|(id, _)| id);
                let (order, mut result) = (segment.rows.load_id_order(range)?, Ok(()));
                let start = order.partition_point(|&row| {
                    read_id(row).map_err(|error| result = Err(error)).is_ok_and(|id| *id <= *self.after)
                });
                result?;
                let max_count = self.rows.len() + MAX_PAGE_ROWS;
                for (visited_count, &row) in (1..).zip(&order[start..]) {
                    let id = read_id(row)?;
                    if !self.may_include(&id) || should_stop(100) {
                        break;
                    } else if is_live(row, read_version_and_partition(&segment.rows, row)?.1) {
                        self.add_row(snapshot, row, &id)?;
                    }
                    if self.rows.len() == max_count || visited_count == MAX_VISITED_ROWS {
                        self.last_id = Some(id.into_owned());
                        break;
                    }
                }
            }
        }
        let mut rows = std::mem::take(&mut self.rows);
        rows.retain(|row| self.may_include(&row.id));
        rows.sort_by(|left, right| left.id.cmp(&right.id));
        rows.truncate(MAX_PAGE_ROWS);
        self.last_id = rows.get(MAX_PAGE_ROWS - 1).map(|row| row.id.clone()).or(self.last_id.take());
        self.rows = rows;
        Ok(())
    }

    fn may_include(&self, id: &str) -> bool {
        self.last_id.as_deref().is_none_or(|last_id| id <= last_id)
    }

    fn add_row(&mut self, snapshot: &'a Snapshot, row: u32, id: &str) -> Result<(), Corruption> {
        let cached_verdict = self.lookup.find_verdict(snapshot, row, id)?;
        if cached_verdict != Some(Verdict::Spared) {
            self.rows.push(PageRow { id: id.into(), snapshot, row, cached_verdict });
        }
        Ok(())
    }
}
