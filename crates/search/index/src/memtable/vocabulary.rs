//! The sorted terms of a memtable's tenants, which only prefix and fuzzy searches need.
//!
//! Writes store only hashes of terms. The first such search of a tenant analyzes its rows, and later ones only the rows
//! that were added since.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use compact_str::CompactString;
use parking_lot::Mutex;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_runtime::should_stop;

use super::Memtable;
use crate::bitmap::{clear_trailing_bits, iterate_bits};

#[derive(Default)]
struct TenantTerms {
    /// The rows before this one have been analyzed.
    row_count: u32,
    terms: BTreeSet<CompactString>,
}

/// The terms of each tenant that was searched. The writer never takes the lock.
#[derive(Default)]
pub(crate) struct LazyVocabulary(Mutex<BTreeMap<u32, TenantTerms>>);

impl LazyVocabulary {
    /// Calls `visit` in ascending order for each term that starts with `prefix` and occurs in a row of `tenant` among
    /// the first `row_count` of `memtable`. It may also visit terms of later rows.
    pub fn visit_prefix(
        &self,
        memtable: &Memtable,
        tenant: u32,
        row_count: u32,
        analyzer: Analyzer,
        prefix: &str,
        mut visit: impl FnMut(&str),
    ) {
        let mut tenants = self.0.lock();
        let known = tenants.entry(tenant).or_default();
        if known.row_count < row_count {
            let mut mask = vec![u64::MAX; row_count.div_ceil(64) as usize];
            memtable.retain_tenant_rows(tenant, &mut mask);
            clear_trailing_bits(&mut mask, row_count);
            let mut scratch = Scratch::default();
            for row in iterate_bits(&mask).filter(|&row| row >= known.row_count).map(|row| memtable.get_row(row)) {
                row.layout.clone().analyze(analyzer, &row.text, &row.metadata, &mut scratch, |term, _| {
                    if !should_stop(200) {
                        known.terms.insert(term.into());
                    }
                });
            }
            // An interrupted analysis leaves out terms.
            if !should_stop(0) {
                known.row_count = row_count;
            }
        }
        let later_terms = known.terms.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        later_terms.take_while(|term| term.starts_with(prefix)).for_each(|term| visit(term));
    }
}
