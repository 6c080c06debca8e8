//! Lists the live rows of a view in the order of their versions.
//!
//! Every row stores its version, so the order needs no work from the writer. A segment's is computed at its first use.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::{ChangeOrder, Document, DocumentKey, LogIndex, Metadata};

use crate::hashing::HashedTenant;
use crate::memtable::Memtable;
use crate::segment::Segment;
use crate::source::{Snapshot, Source};
use crate::{Result, RowAddress, View};

/// The rows of one source that may be among the next `limit`.
struct RowCollector<'a> {
    snapshot: &'a Snapshot,
    /// The lowest version to collect.
    first_version: LogIndex,
    rows: Vec<(LogIndex, u32)>,
}

impl View {
    /// Returns the live rows of `tenant`, or of all tenants, that follow `after`, in ascending order. These are all of
    /// them, or more than `limit` and every row of the last version. It may block.
    pub fn list_changed_rows(
        &self,
        tenant: Option<&str>,
        after: ChangeOrder,
        limit: usize,
    ) -> Result<Vec<(ChangeOrder, RowAddress)>> {
        let tenant = tenant.map(HashedTenant::new);
        let first_version = after.0.saturating_add(u64::from(after.1 == u64::MAX));
        let mut candidates = Vec::new();
        for (source, snapshot) in (0..).zip(&self.snapshots) {
            let mut collector = RowCollector { snapshot, first_version, rows: Vec::new() };
            match &snapshot.source {
                Source::Memtable(memtable) => collector.collect_memtable(&memtable.rows, tenant),
                Source::Segment(segment) => collector.collect_segment(&segment.rows, tenant, limit)?,
            }
            candidates.extend(collector.rows.into_iter().map(|(version, row)| (version, RowAddress { source, row })));
        }
        // Rows of `first_version` may precede `after`, so they do not count toward `limit`.
        let cut = limit + candidates.iter().filter(|(version, _)| *version == first_version).count();
        if cut < candidates.len() {
            let last_version = candidates.select_nth_unstable(cut).1.0;
            candidates.retain(|(version, _)| *version <= last_version);
        }
        let mut rows = Vec::with_capacity(candidates.len());
        for (version, address @ RowAddress { source, row }) in candidates {
            let (snapshot, _scope) = (&self.snapshots[source as usize], ReadScope::enter());
            let key_hash = DocumentKey::hash_parts(snapshot.read_tenant(row)?, &snapshot.read_id_and_length(row)?.0);
            rows.extend(((version, key_hash) > after).then_some(((version, key_hash), address)));
        }
        rows.sort_unstable();
        Ok(rows)
    }

    /// Returns what `test` makes of the id and the metadata of a row that [`View::list_changed_rows`] returned.
    pub fn test_changed_row(&self, address: RowAddress, test: impl FnOnce(&str, &Metadata) -> bool) -> Result<bool> {
        let (snapshot, _scope) = (&self.snapshots[address.source as usize], ReadScope::enter());
        Ok(test(&snapshot.read_id_and_length(address.row)?.0, &*snapshot.read_metadata(address.row)?))
    }

    /// Returns the document of a row that [`View::list_changed_rows`] returned.
    pub fn read_changed_row(&self, address: RowAddress, include_vector: bool) -> Result<Document> {
        Ok(self.snapshots[address.source as usize].read_document(address.row, include_vector)?)
    }
}

impl RowCollector<'_> {
    fn is_live(&self, row: u32, partition: u32) -> bool {
        !self.snapshot.get_changes().is_deleted(row, partition, self.snapshot.counts.deletions)
    }

    fn collect_memtable(&mut self, memtable: &Memtable, tenant: Option<HashedTenant<'_>>) {
        let tenant = tenant.map(|tenant| memtable.find_tenant(tenant));
        if tenant == Some(None) {
            return;
        }
        for row in 0..self.snapshot.counts.rows {
            let stored = memtable.get_row(row);
            let version = self.snapshot.get_patch(row).map_or(stored.version, |patch| patch.version);
            if version >= self.first_version
                && tenant.is_none_or(|tenant| tenant == Some(stored.tenant))
                && self.is_live(row, 0)
            {
                self.rows.push((version, row));
            }
        }
    }

    fn collect_segment(
        &mut self,
        segment: &Segment,
        tenant: Option<HashedTenant<'_>>,
        limit: usize,
    ) -> Result<(), Corruption> {
        let Some(range) = find_row_range(segment, tenant)? else { return Ok(()) };
        let order = segment.load_version_order()?;
        let (mut later_count, mut last_version) = (0, 0);
        for &row in order[find_first_row(segment, order, self.first_version)?..].iter() {
            if !range.contains(&row) || self.snapshot.get_patch(row).is_some() {
                continue;
            }
            let (version, partition) = read_version_and_partition(segment, row)?;
            if later_count > limit && version > last_version {
                break;
            }
            if self.is_live(row, partition) {
                self.rows.push((version, row));
                (later_count, last_version) = (later_count + usize::from(version > self.first_version), version);
            }
        }
        for patch in self.snapshot.get_changes().iterate_patches(0..self.snapshot.counts.patches) {
            if patch.version >= self.first_version
                && range.contains(&patch.row)
                && self.snapshot.get_patch(patch.row).is_some_and(|latest| std::ptr::eq(latest, patch))
                && self.is_live(patch.row, read_version_and_partition(segment, patch.row)?.1)
            {
                self.rows.push((patch.version, patch.row));
            }
        }
        Ok(())
    }
}

pub(crate) fn find_row_range(
    segment: &Segment,
    tenant: Option<HashedTenant<'_>>,
) -> Result<Option<Range<u32>>, Corruption> {
    let Some(tenant) = tenant else { return Ok(Some(0..segment.get_row_count())) };
    let _scope = ReadScope::enter();
    Ok(segment.find_tenant(tenant)?.map(|partition| partition.first_row..partition.first_row + partition.row_count))
}

/// Returns the index in `order` of the first row whose stored version is at least `version`.
fn find_first_row(segment: &Segment, order: &[u32], version: LogIndex) -> Result<usize, Corruption> {
    let mut result = Ok(());
    let index = order.partition_point(|&row| {
        let stored = read_version_and_partition(segment, row).map_err(|corruption| result = Err(corruption));
        stored.is_ok_and(|(stored_version, _)| stored_version < version)
    });
    result.map(|()| index)
}

pub(crate) fn read_version_and_partition(segment: &Segment, row: u32) -> Result<(LogIndex, u32), Corruption> {
    let _scope = ReadScope::enter();
    segment.read_row_header(row).map(|header| (header.version, header.get_partition()))
}

/// Returns the rows of `segment` by their stored versions.
pub(crate) fn compute_version_order(segment: &Segment) -> Result<Box<[u32]>, Corruption> {
    let read_entry = |row| Ok((read_version_and_partition(segment, row)?.0, row));
    let mut entries = (0..segment.get_row_count()).map(read_entry).collect::<Result<Vec<_>, Corruption>>()?;
    entries.sort_unstable();
    Ok(entries.into_iter().map(|(_, row)| row).collect())
}
