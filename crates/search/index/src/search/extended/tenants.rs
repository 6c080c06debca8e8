//! Counts the live documents of each tenant.

use std::collections::BTreeMap;

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;

use super::TenantQuery;
use crate::View;
use crate::source::Source;

/// Returns the first tenants that `query` asks for and that have a live document in `views`.
pub(in crate::search) fn list_tenants(
    views: &[&View],
    query: &TenantQuery,
) -> Result<BTreeMap<String, u64>, Corruption> {
    let mut counts = BTreeMap::<&str, u64>::new();
    let mut add_documents = |tenant, count: usize| {
        // Most tenants follow a full page, and need no lookup.
        let follows_page =
            counts.len() == query.limit && counts.last_key_value().is_none_or(|(&last, _)| tenant > last);
        if count > 0 && !follows_page && tenant > query.after.as_str() {
            *counts.entry(tenant).or_default() += count as u64;
            if counts.len() > query.limit {
                counts.pop_last();
            }
        }
    };
    for snapshot in views.iter().flat_map(|view| &view.snapshots) {
        if should_stop(snapshot.counts.rows as usize) {
            break;
        }
        let live_flags = snapshot.list_live_flags();
        match &snapshot.source {
            Source::Segment(segment) => {
                for partition in segment.rows.iterate_tenants().take_while(|_| !should_stop(200)) {
                    let partition = partition?;
                    let rows = partition.get_tenant_rows();
                    let live_count =
                        live_flags[rows.start as usize..rows.end as usize].iter().filter(|&&is_live| is_live).count();
                    add_documents(segment.rows.read_tenant_name(partition)?, live_count);
                }
            }
            Source::Memtable(_) => {
                for (row, is_live) in (0..).zip(live_flags).take_while(|_| !should_stop(100)) {
                    add_documents(snapshot.read_tenant(row)?, is_live.into());
                }
            }
        }
    }
    Ok(counts.into_iter().map(|(tenant, count)| (tenant.to_owned(), count)).collect())
}
