//! The sorted terms of a memtable's tenants, which only prefix and fuzzy searches need.
//!
//! Writes store only hashes of terms. The first such search of a tenant analyzes its rows, and later ones only the rows
//! that were added since.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use compact_str::CompactString;
use parking_lot::Mutex;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_runtime::{run_uninterrupted, should_stop};
use raftsearch_textquery::PrefixRange;

use super::{Memtable, MemtableRow};
use crate::bitmap::{clear_trailing_bits, iterate_bits};

/// The memory of a term in a half-full tree, besides its text.
const TERM_BYTES: usize = 2 * size_of::<CompactString>();
const LOCK_TIMEOUT: Duration = Duration::from_millis(1);

#[derive(Default)]
struct TenantTerms {
    /// The rows before this one have been analyzed.
    row_count: u32,
    /// Whether a search was interrupted within the tenant's next row.
    has_incomplete_row: bool,
    terms: BTreeSet<CompactString>,
}

/// The terms of each tenant that was searched. The writer takes none of the locks.
#[derive(Default)]
pub(crate) struct LazyVocabulary {
    tenants: Mutex<BTreeMap<u32, Arc<Mutex<TenantTerms>>>>,
    heap_bytes: AtomicUsize,
}

impl LazyVocabulary {
    pub fn get_heap_bytes(&self) -> usize {
        self.heap_bytes.load(Relaxed)
    }

    /// Calls `visit` in ascending order for each term that is in `prefixes` and occurs in a row of `tenant` among
    /// the first `row_count` of `memtable`. It may also visit terms of later rows.
    pub fn visit_prefix(
        &self,
        memtable: &Memtable,
        tenant: u32,
        row_count: u32,
        analyzer: Analyzer,
        prefixes: &PrefixRange,
        mut visit: impl FnMut(&str),
    ) {
        let terms = self.tenants.lock().entry(tenant).or_default().clone();
        let mut known = loop {
            match terms.try_lock_for(LOCK_TIMEOUT) {
                Some(known) => break known,
                None if should_stop(LOCK_TIMEOUT.as_nanos() as usize) => return,
                None => {}
            }
        };
        if known.row_count < row_count {
            let mut mask = vec![u64::MAX; row_count.div_ceil(64) as usize];
            memtable.retain_tenant_rows(tenant, &mut mask);
            clear_trailing_bits(&mut mask, row_count);
            let mut scratch = Scratch::default();
            let first_row = known.row_count;
            for row in iterate_bits(&mask).filter(|&row| row >= first_row) {
                // The cost keeps a long row off the workers that serve connections.
                if should_stop(100 * memtable.get_row(row).text.len()) {
                    return;
                }
                self.add_row(&mut known, memtable.get_row(row), analyzer, &mut scratch);
                if known.has_incomplete_row {
                    return;
                }
                known.row_count = row + 1;
            }
            known.row_count = row_count;
        }
        let later_terms = known.terms.range::<str, _>((Bound::Included(prefixes.first.as_str()), Bound::Unbounded));
        later_terms.take_while(|term| prefixes.contains(term)).for_each(|term| visit(term));
    }

    /// Adds the terms of `row`, or only some if the search is interrupted.
    fn add_row(&self, known: &mut TenantTerms, row: &MemtableRow, analyzer: Analyzer, scratch: &mut Scratch) {
        let was_attempted = std::mem::replace(&mut known.has_incomplete_row, true);
        let mut add_terms = || {
            row.layout.clone().analyze(analyzer, &row.text, &row.metadata, scratch, |term, _| {
                if !should_stop(200) && known.terms.insert(term.into()) {
                    self.heap_bytes.fetch_add(TERM_BYTES + term.len(), Relaxed);
                }
            });
        };
        // A row that takes longer than the timeout of every search would never be added.
        if was_attempted {
            run_uninterrupted(add_terms)
        } else {
            add_terms()
        }
        known.has_incomplete_row = !was_attempted && should_stop(0);
    }
}
