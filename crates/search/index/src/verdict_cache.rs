//! Remembers the verdicts of a text scan on one replica, so that a repeated deletion classifies only what is new.
//!
//! Invariant: a verdict is reused only if classifying the document again would return it. The document has not been
//! written since the view that was scanned, and each filter of the selector has the same result as in that scan.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, OnceLock};

use raftsearch_blockfile::Corruption;
use raftsearch_columns::DocumentFilter;
use raftsearch_model::{Filter, LogIndex, Predicate, Scalar, get_epoch};
use raftsearch_textquery::Verdict;
use xxhash_rust::xxh3::xxh3_128;

use crate::Selector;
use crate::selector::FILTER_VERSION;
use crate::source::Snapshot;

/// What an entry of a map takes besides its id.
const ENTRY_BYTES: usize = 128;
const DATE_LENGTH: usize = "2024-01-31".len();

/// The verdicts of the selectors with one [`Selector::compute_cache_key`] on the documents of one tenant and replica.
pub struct VerdictCache {
    max_bytes: usize,
    /// Each entry describes the ids after the previous key, through its own. `None` means that they were not scanned.
    ranges: BTreeMap<String, Option<ScanState>>,
    /// The documents of the scanned ranges that were not spared.
    verdicts: BTreeMap<String, Verdict>,
    entry_bytes: usize,
}

/// What the verdicts of one page depend on, besides the cache key.
#[derive(Clone)]
pub(crate) struct ScanState {
    log_index: LogIndex,
    /// The encoded filters of the selector.
    filters: Arc<[u8]>,
}

impl VerdictCache {
    /// Creates an empty cache, which records no page that would take it beyond `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ranges: BTreeMap::new(), verdicts: BTreeMap::new(), entry_bytes: 0 }
    }

    /// Returns about how much memory it takes.
    pub fn estimate_byte_count(&self) -> usize {
        let lengths = BTreeMap::from_iter(self.iterate_filters().map(|filters| (filters.as_ptr(), filters.len())));
        self.entry_bytes + lengths.values().sum::<usize>()
    }

    fn iterate_filters(&self) -> impl Iterator<Item = &Arc<[u8]>> {
        self.ranges.values().flatten().map(|state| &state.filters)
    }

    /// Returns the state of a scan with `selector` on the view at `log_index`.
    pub(crate) fn create_state(&self, selector: &Selector, log_index: LogIndex) -> ScanState {
        let mut filters = Vec::new();
        selector.collect_filters(&mut filters);
        let encoded = postcard::to_stdvec(&filters).expect("a filter has a known length");
        let shared = self.iterate_filters().find(|filters| ***filters == *encoded).cloned();
        ScanState { log_index, filters: shared.unwrap_or_else(|| encoded.into()) }
    }

    /// Records that of the ids after `after` through `last_id`, the scan of `state` has spared all but those of `verdicts`.
    pub(crate) fn record_page(
        &mut self,
        state: ScanState,
        after: &str,
        last_id: &str,
        verdicts: Vec<(String, Verdict)>,
    ) {
        let count_bytes = |id: &str| ENTRY_BYTES + id.len();
        let bounds = || (Excluded(after.to_owned()), Included(last_id.to_owned()));
        let old_ids = self.verdicts.range(bounds()).map(|(id, _)| id).chain(self.ranges.range(bounds()).map(|it| it.0));
        let freed_bytes: usize = old_ids.map(|id| count_bytes(id)).sum();
        let new_start = (!self.ranges.contains_key(after)).then_some(after);
        let new_ids = verdicts.iter().map(|(id, _)| id.as_str()).chain([last_id]).chain(new_start);
        let added_bytes: usize = new_ids.map(count_bytes).sum();
        let filter_bytes =
            if self.iterate_filters().any(|it| Arc::ptr_eq(it, &state.filters)) { 0 } else { state.filters.len() };
        if self.estimate_byte_count() + added_bytes + filter_bytes > self.max_bytes + freed_bytes {
            return;
        }
        self.entry_bytes = self.entry_bytes + added_bytes - freed_bytes;
        self.ranges.insert(after.to_owned(), self.find_state(after).cloned());
        self.ranges.extract_if(bounds(), |_, _| true).for_each(drop);
        self.ranges.insert(last_id.to_owned(), Some(state));
        self.verdicts.extract_if(bounds(), |_, _| true).for_each(drop);
        self.verdicts.extend(verdicts);
    }

    fn find_state(&self, id: &str) -> Option<&ScanState> {
        self.ranges.range::<str, _>((Included(id), Unbounded)).next()?.1.as_ref()
    }
}

/// Looks up the rows of one view in a cache.
pub(crate) struct VerdictLookup<'a> {
    cache: &'a VerdictCache,
    state: &'a ScanState,
    /// The filters that differ between the scan of `state` and an earlier one, by the address of the latter's.
    changed_filters: BTreeMap<*const u8, Vec<[DocumentFilter; 2]>>,
}

impl<'a> VerdictLookup<'a> {
    pub fn new(cache: &'a VerdictCache, state: &'a ScanState) -> Self {
        Self { cache, state, changed_filters: BTreeMap::new() }
    }

    /// Returns the verdict on the live `row` with `id`, if it is known.
    pub fn find_verdict(&mut self, snapshot: &Snapshot, row: u32, id: &str) -> Result<Option<Verdict>, Corruption> {
        let Some(earlier) = self.cache.find_state(id) else { return Ok(None) };
        // A concurrent scan may have read a later view, and a forced recovery may bring back an earlier version.
        if earlier.log_index > self.state.log_index
            || get_epoch(earlier.log_index) != get_epoch(self.state.log_index)
            || snapshot.read_version(row)? > earlier.log_index
        {
            return Ok(None);
        }
        if !Arc::ptr_eq(&earlier.filters, &self.state.filters) {
            let compile = || compile_changed_filters(&earlier.filters, &self.state.filters);
            let pairs = self.changed_filters.entry(earlier.filters.as_ptr()).or_insert_with(compile);
            let metadata = snapshot.read_metadata(row)?;
            if pairs.iter().any(|[old, new]| old.matches(id, &metadata) != new.matches(id, &metadata)) {
                return Ok(None);
            }
        }
        Ok(Some(self.cache.verdicts.get(id).copied().unwrap_or(Verdict::Spared)))
    }
}

fn compile_changed_filters(old: &[u8], new: &[u8]) -> Vec<[DocumentFilter; 2]> {
    let decode = |bytes| postcard::from_bytes::<Vec<Filter>>(bytes).expect("this process has encoded the filters");
    let pairs = decode(old).into_iter().zip(decode(new)).filter(|(old, new)| old != new);
    pairs.map(|(old, new)| [old, new].map(|filter| DocumentFilter::new(&filter, FILTER_VERSION))).collect()
}

impl Selector {
    /// Returns a hash of everything but the time of day in the bounds of its filters. A bound such as "now-30d" has another
    /// one in each attempt of a deletion.
    pub fn compute_cache_key(&self) -> u128 {
        xxh3_128(&postcard::to_stdvec(&self.copy_without_times()).expect("a selector has a known length"))
    }

    fn copy_without_times(&self) -> Self {
        match self {
            Self::Filter(filter, _) => {
                let mut filter = filter.clone();
                remove_times(&mut filter);
                Self::Filter(filter, OnceLock::new())
            }
            Self::And(operands) => Self::And(operands.iter().map(Self::copy_without_times).collect()),
            Self::Or(operands) => Self::Or(operands.iter().map(Self::copy_without_times).collect()),
            Self::Text(_) | Self::Field(_) => self.clone(),
        }
    }

    fn collect_filters<'a>(&'a self, filters: &mut Vec<&'a Filter>) {
        match self {
            Self::Filter(filter, _) => filters.push(filter),
            Self::And(operands) | Self::Or(operands) => operands.iter().for_each(|it| it.collect_filters(filters)),
            Self::Text(_) | Self::Field(_) => {}
        }
    }
}

/// Shortens each bound of `filter` that is a timestamp to its date.
fn remove_times(filter: &mut Filter) {
    use Predicate::{Greater, GreaterOrEqual, Less, LessOrEqual};
    match filter {
        Filter::And(operands) | Filter::Or(operands) => operands.iter_mut().for_each(remove_times),
        Filter::Not(operand)
        | Filter::Restriction(operand)
        | Filter::Versioned(_, operand)
        | Filter::ElementMatch { filter: operand, .. } => remove_times(operand),
        Filter::Condition {
            predicate: Greater(bound) | GreaterOrEqual(bound) | Less(bound) | LessOrEqual(bound),
            ..
        } => {
            if let Scalar::String(text) = bound
                && text.as_bytes().get(DATE_LENGTH) == Some(&b'T')
            {
                text.truncate(DATE_LENGTH);
            }
        }
        Filter::Condition { .. } | Filter::Id(_) | Filter::Text(_) => {}
    }
}
