//! The live mask of a large tenant, and the masks of its frequent filters, kept between searches.
//!
//! A search brings a mask to its own views by recomputing the words that the logs of deletions and patches name. The
//! bits then equal those that it would compute itself, so no result depends on whether a mask is stored, and a write
//! has nothing to update. See journal/design/large-tenants.md.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_blockfile::Corruption;
use raftsearch_columns::CompiledFilter;
use raftsearch_runtime::{MemoryBudget, MemoryUse, Reservation, should_stop};
use raftsearch_vector::TenantVectors;

use super::Part;
use super::keyword::RowRanks;
use crate::bitmap::{clear_trailing_bits, iterate_bits};
use crate::source::Snapshot;

/// The filters whose uses are counted. Each that more than one in this many filtered searches have stays among them.
const MAX_FILTERS: usize = 16;
/// A filter's mask is stored from this count on, because that costs about as much as computing it so often.
const MIN_USE_COUNT: u32 = 6;
/// A filter that is no longer used is dropped after this many searches with uncounted filters.
const MAX_USE_COUNT: u32 = 256;
/// The most versions of one mask. Concurrent searches of different views each need their own.
const MAX_VERSIONS: usize = 8;
/// Recomputing one word for a change costs as much as computing this many adjacent words of a live mask.
const WORDS_PER_CHANGE: usize = 8;

/// The lengths of a segment's logs that the words of its part reflect.
#[derive(Clone, Copy, PartialEq)]
struct PartVersion {
    deletions: u32,
    patches: u32,
}

impl PartVersion {
    /// Like the mask that a search computes itself, that of a filter reflects the patches after `snapshot` too.
    fn new(snapshot: &Snapshot, filter: Option<&CompiledFilter>) -> Self {
        let patches = filter.map_or(0, |_| snapshot.get_changes().get_patch_count());
        Self { deletions: snapshot.counts.deletions, patches }
    }
}

/// Masks over the offsets of a tenant's index. Each part starts at a whole word.
pub(crate) struct StoredMask {
    /// By part. The words of a part without a version are 0.
    versions: Vec<Option<PartVersion>>,
    /// The live rows that may match the filter.
    pub words: Vec<u64>,
    /// With a filter, the rows whose stored metadata matches it.
    pub column_words: Vec<u64>,
    /// With a filter, a superset of `words` in the order of the lanes. See [`TenantVectors::count_lane_words`].
    pub lanes: Vec<u32>,
    /// With a filter, a superset of `words` in the order of the keyword index, if there is one.
    pub ranked_words: Vec<u64>,
    _memory: Reservation,
}

struct FilterEntry {
    key: Box<[u8]>,
    use_count: u32,
    masks: Vec<Arc<StoredMask>>,
}

/// The stored masks of one tenant. Searches never wait for its locks.
pub(crate) struct MaskStore {
    parts: Arc<[Part]>,
    vectors: Option<TenantVectors>,
    row_ranks: RowRanks,
    budget: MemoryBudget,
    live_masks: Mutex<Vec<Arc<StoredMask>>>,
    filters: Mutex<Vec<FilterEntry>>,
}

impl MaskStore {
    pub fn new(parts: Arc<[Part]>, vectors: Option<TenantVectors>, row_ranks: RowRanks, budget: MemoryBudget) -> Self {
        Self { parts, vectors, row_ranks, budget, live_masks: Mutex::default(), filters: Mutex::default() }
    }

    /// Returns the live mask, if it is available. `snapshots` has the searched snapshot of each part, and the words of
    /// a part without one are arbitrary.
    pub fn load_live_mask(&self, snapshots: &[Option<&Snapshot>]) -> Result<Option<Arc<StoredMask>>, Corruption> {
        self.live_masks.try_lock().map_or(Ok(None), |mut masks| self.load_version(&mut masks, snapshots, None))
    }

    /// Like [`Self::load_live_mask`], for the `filter` that `key` identifies.
    pub fn load_filter_mask(
        &self,
        snapshots: &[Option<&Snapshot>],
        filter: &CompiledFilter,
        key: &[u8],
    ) -> Result<Option<Arc<StoredMask>>, Corruption> {
        let Some(mut entries) = self.filters.try_lock() else { return Ok(None) };
        // This is the algorithm of Misra and Gries for frequent elements.
        if let Some(entry) = entries.iter_mut().find(|entry| *entry.key == *key) {
            entry.use_count = MAX_USE_COUNT.min(entry.use_count + 1);
            if entry.use_count >= MIN_USE_COUNT || !entry.masks.is_empty() {
                return self.load_version(&mut entry.masks, snapshots, Some(filter));
            }
        } else if entries.len() < MAX_FILTERS {
            entries.push(FilterEntry { key: key.into(), use_count: 1, masks: Vec::new() });
        } else {
            entries.iter_mut().for_each(|entry| entry.use_count -= 1);
            entries.retain(|entry| entry.use_count > 0);
        }
        Ok(None)
    }

    /// Returns the one of `masks` that reflects `snapshots`. Without one, it updates an unused mask or a new one.
    fn load_version(
        &self,
        masks: &mut Vec<Arc<StoredMask>>,
        snapshots: &[Option<&Snapshot>],
        filter: Option<&CompiledFilter>,
    ) -> Result<Option<Arc<StoredMask>>, Corruption> {
        let is_current = |mask: &&Arc<StoredMask>| {
            let mut parts = snapshots.iter().zip(&mask.versions);
            parts.all(|(snapshot, &version)| snapshot.is_none_or(|it| version == Some(PartVersion::new(it, filter))))
        };
        if let Some(mask) = masks.iter().rfind(is_current) {
            return Ok(Some(mask.clone()));
        }
        let mask = match masks.iter().rposition(|mask| Arc::strong_count(mask) == 1) {
            Some(index) => Arc::into_inner(masks.remove(index)),
            None if masks.len() < MAX_VERSIONS => self.create_mask(masks.last().map(AsRef::as_ref), filter.is_some()),
            None => None,
        };
        let Some(mut mask) = mask else { return Ok(None) };
        for (index, snapshot) in snapshots.iter().enumerate() {
            snapshot.map_or(Ok(()), |snapshot| self.update_part(&mut mask, index, snapshot, filter))?;
            // An interruption leaves the evaluation of a filter incomplete.
            if should_stop(0) {
                return Ok(None);
            }
        }
        masks.push(Arc::new(mask));
        Ok(masks.last().cloned())
    }

    /// Returns a copy of `source` or an empty mask, unless the memory is short.
    fn create_mask(&self, source: Option<&StoredMask>, has_filter: bool) -> Option<StoredMask> {
        let word_count = self.parts.last()?.get_word_range().end;
        let lane_word_count = self.vectors.as_ref().map_or(0, TenantVectors::count_lane_words);
        let [column_count, block_count] = if has_filter { [word_count, lane_word_count] } else { [0; 2] };
        let ranked_count = if has_filter { self.row_ranks.word_count } else { 0 };
        let byte_count = (word_count + column_count + ranked_count) * size_of::<u64>() + block_count * size_of::<u32>();
        Some(StoredMask {
            _memory: self.budget.try_reserve(MemoryUse::TenantIndexes, byte_count as u64).ok()?,
            versions: source.map_or_else(|| vec![None; self.parts.len()], |source| source.versions.clone()),
            words: source.map_or_else(|| vec![0; word_count], |source| source.words.clone()),
            column_words: source.map_or_else(|| vec![0; column_count], |source| source.column_words.clone()),
            lanes: source.map_or_else(|| vec![0; block_count], |source| source.lanes.clone()),
            ranked_words: source.map_or_else(|| vec![0; ranked_count], |source| source.ranked_words.clone()),
        })
    }

    fn update_part(
        &self,
        mask: &mut StoredMask,
        index: usize,
        snapshot: &Snapshot,
        filter: Option<&CompiledFilter>,
    ) -> Result<(), Corruption> {
        let (part, changes, new) = (&self.parts[index], snapshot.get_changes(), PartVersion::new(snapshot, filter));
        let word_count = part.get_word_range().len();
        if let Some(old) = mask.versions[index].replace(new) {
            let deletions = old.deletions.min(new.deletions)..old.deletions.max(new.deletions);
            let patches = old.patches..new.patches;
            if (deletions.len() + patches.len()) * if filter.is_some() { 1 } else { WORDS_PER_CHANGE } <= word_count {
                let rows =
                    changes.iterate_deletions(deletions).chain(changes.iterate_patches(patches).map(|it| it.row));
                for offset in rows.map(|row| row.wrapping_sub(part.first_row)).filter(|&offset| offset < part.row_count)
                {
                    self.compute_words(mask, part, offset as usize / 64..offset as usize / 64 + 1, snapshot, filter);
                }
                return Ok(());
            }
        } else if let Some((filter, segment)) = filter.zip(snapshot.as_segment()) {
            let rows = part.first_row..part.first_row + part.row_count;
            segment.columns.evaluate(filter, rows, &mut mask.column_words[part.get_word_range()])?;
        }
        self.compute_words(mask, part, 0..word_count, snapshot, filter);
        Ok(())
    }

    /// Computes the words of `part` at `indexes`, which count from its first word.
    fn compute_words(
        &self,
        mask: &mut StoredMask,
        part: &Part,
        indexes: Range<usize>,
        snapshot: &Snapshot,
        filter: Option<&CompiledFilter>,
    ) {
        let (changes, offset) = (snapshot.get_changes(), indexes.start as u32 * 64);
        let words = &mut mask.words[part.get_word_range()][indexes.clone()];
        changes.copy_live_rows(part.first_row + offset, part.partition, snapshot.counts.deletions, words);
        if indexes.end == part.get_word_range().len() {
            clear_trailing_bits(words, part.row_count);
        }
        let Some(filter) = filter else { return };
        let mut patched_words = vec![u64::MAX; words.len()];
        changes.retain_patched_rows(part.first_row + offset, filter.get_required_signature(), &mut patched_words);
        let column_words = &mask.column_words[part.get_word_range()][indexes];
        for ((word, patched), column) in words.iter_mut().zip(patched_words).zip(column_words) {
            *word &= patched | column;
        }
        self.row_ranks.set_bits(&mut mask.ranked_words, iterate_bits(words).map(|bit| part.offset + offset + bit));
        if let Some(vectors) = &self.vectors {
            vectors.set_lanes(iterate_bits(words).map(|bit| part.offset + offset + bit), &mut mask.lanes);
        }
    }
}
