//! The rows of the searched tenant in each memtable and segment, and which of them are live and match the filter.
//!
//! A search of 512 views touches thousands of cold cache lines. Each step therefore runs over all sources and starts
//! loading what the next step reads.

use std::ops::Range;
use std::sync::Arc;

use raftsearch_analyzer::Analyzer;
use raftsearch_blockfile::{Corruption, prefetch_slice};
use raftsearch_columns::{CompiledFilter, ParsedRow};
use raftsearch_model::limits::MAX_SHARD_IDS;
use raftsearch_model::{Filter, FormatVersion, ShardId};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;

use super::indexed_rows::{PartValues, map_parts};
use crate::bitmap::{clear_trailing_bits, count_bits, get_bit, iterate_bits, iterate_word};
use crate::hashing::{HashedKey, HashedTenant};
use crate::length_sum::LengthSum;
use crate::memtable::Memtable;
use crate::segment::Segment;
use crate::segment::format::Partition;
use crate::source::{Snapshot, Source};
use crate::tenant_index::{MaskStore, StoredMask, TenantIndex, TenantTable};
use crate::{Candidate, RowAddress, View};

/// The mask of a filter with a longer encoding is not stored.
const MAX_FILTER_KEY_BYTES: usize = 512;

/// Where a tenant's rows are.
#[derive(Clone, Copy)]
pub(crate) enum TenantRows<'a> {
    /// The row range of this partition.
    Segment(&'a Segment, &'a Partition),
    /// Scattered rows of the tenant with this index.
    Memtable(&'a Memtable, u32),
}

/// The array of [`Scopes`] that has a bit mask, and the index of its first word.
#[derive(Clone, Copy)]
pub(crate) enum MaskId {
    Computed(u32),
    StoredLive(u32),
    StoredCandidates(u32),
    StoredColumns(u32),
}

impl MaskId {
    #[inline]
    fn get_index(self) -> usize {
        let (Self::Computed(index)
        | Self::StoredLive(index)
        | Self::StoredCandidates(index)
        | Self::StoredColumns(index)) = self;
        index as usize
    }
}

/// One tenant in one source. Bit `i` of each mask is row `rows.start + i`, and an absent mask has every bit set.
pub(crate) struct Scope<'a> {
    /// The index in [`Scopes::scopes`].
    pub index: u32,
    /// The index of the view.
    pub view: u32,
    /// The index of the source in its view.
    pub source: u32,
    /// The index among the parts of [`Scopes::tenant_index`].
    pub part: Option<u32>,
    pub snapshot: &'a Snapshot,
    pub tenant_rows: TenantRows<'a>,
    /// The tenant's rows of a segment, or all rows of a memtable.
    pub rows: Range<u32>,
    /// The tenant's live rows.
    pub live_mask: Option<MaskId>,
    /// The live rows that may match the filter. [`Scopes::matches_filter`] decides.
    pub candidate_mask: Option<MaskId>,
    /// In a segment with patched rows, the rows whose stored metadata matches the filter.
    column_mask: Option<MaskId>,
}

impl Scope<'_> {
    pub fn get_address(&self, row: u32) -> RowAddress {
        RowAddress { source: self.source, row }
    }

    /// Returns the summed length of the rows of `mask`.
    pub fn sum_lengths(&self, mask: &[u64]) -> Result<LengthSum, Corruption> {
        let rows = iterate_bits(mask).take_while(|_| !should_stop(5)).map(|offset| self.rows.start + offset);
        rows.map(|row| self.snapshot.read_length(row)).sum()
    }

    /// Returns the time of computing one of the scope's masks.
    #[inline]
    fn estimate_mask_cost_ns(&self) -> usize {
        50 + if matches!(self.tenant_rows, TenantRows::Memtable(..)) { self.rows.len() } else { self.get_word_count() }
    }

    /// Returns the index of the scope's first word in the stored masks of `tenant_index`.
    #[inline]
    fn find_stored_word(&self, tenant_index: Option<&TenantIndex>) -> Option<u32> {
        Some(tenant_index?.parts[self.part? as usize].get_word_range().start as u32)
    }

    fn get_word_count(&self) -> usize {
        self.rows.len().div_ceil(64)
    }
}

/// The scopes of one search.
pub(crate) struct Scopes<'a> {
    pub tenant: HashedTenant<'a>,
    pub scopes: Vec<Scope<'a>>,
    /// `None` if there is no view.
    pub analyzer: Option<Analyzer>,
    /// The tenant's live documents, after [`Scopes::compute_live_masks`].
    pub document_count: u64,
    pub lengths: LengthSum,
    /// Whether the live masks lack rows that are not deleted, such as those of another language.
    pub has_hidden_rows: bool,
    /// Whether that may be so in the parts of `tenant_index`, whose stored masks then do not apply.
    has_hidden_indexed_rows: bool,
    pub tenant_index: Option<&'a TenantIndex>,
    words: Vec<u64>,
    stored_live_mask: Option<Arc<StoredMask>>,
    stored_filter_mask: Option<Arc<StoredMask>>,
    filter: Option<CompiledFilter>,
}

impl<'a> Scopes<'a> {
    /// Finds the sources that have rows of `tenant`, among the given number of the oldest of each of `views`.
    pub fn locate(
        views: &[(&'a View, usize)],
        tenant: &'a str,
        tenant_indexes: Option<&'a TenantTable>,
    ) -> Result<Self, Corruption> {
        let tenant = HashedTenant::new(tenant);
        let tenant_index = tenant_indexes.and_then(|indexes| indexes.get(&tenant.hash)).map(|index| &**index);
        prefetch_slice(tenant_index.map_or(&[], std::slice::from_ref));
        let iterate_snapshots = || views.iter().flat_map(|&(view, count)| &view.snapshots[..count]);
        let mut source_count = 0;
        for snapshot in iterate_snapshots() {
            source_count += 1;
            snapshot.prefetch_fields();
        }
        tenant_index.into_iter().for_each(TenantIndex::prefetch_fields);
        let (mut parts, mut next_part) = (SmallVec::<[_; 64]>::with_capacity(source_count), 0);
        for snapshot in iterate_snapshots() {
            let mut part = None;
            match &snapshot.source {
                Source::Segment(segment) => {
                    if let Some(index) = tenant_index {
                        part = index.find_segment_part(&segment.rows, tenant, next_part)?;
                    }
                    match part {
                        Some((index, _)) => next_part = index + 1,
                        None => segment.rows.prefetch_tenant(tenant),
                    }
                }
                Source::Memtable(memtable) => memtable.rows.prefetch_tenant_slot(tenant),
            }
            parts.push(part);
        }

        let mut parts = parts.into_iter();
        let mut scopes = Vec::with_capacity(source_count);
        for (&(view, count), view_index) in views.iter().zip(0..) {
            for (snapshot, source) in view.snapshots[..count].iter().zip(0..) {
                let part = parts.next().flatten();
                let (tenant_rows, rows) = match &snapshot.source {
                    Source::Segment(segment) => {
                        let partition = part.map(|(_, partition)| partition);
                        let Some(partition) =
                            partition.map_or_else(|| segment.rows.find_tenant(tenant), |it| Ok(Some(it)))?
                        else {
                            continue;
                        };
                        (TenantRows::Segment(&segment.rows, partition), partition.get_tenant_rows())
                    }
                    Source::Memtable(memtable) => match memtable.rows.prefetch_tenant(tenant) {
                        // The index is set below, once the name has arrived.
                        true => (TenantRows::Memtable(&memtable.rows, 0), 0..snapshot.counts.rows),
                        false => continue,
                    },
                };
                snapshot.prefetch_later_fields();
                let (live_mask, candidate_mask, column_mask) = (None, None, None);
                scopes.push(Scope {
                    index: 0,
                    view: view_index,
                    source,
                    part: part.map(|(index, _)| index as u32),
                    snapshot,
                    tenant_rows,
                    rows,
                    live_mask,
                    candidate_mask,
                    column_mask,
                });
            }
        }
        let mut scope_count = 0;
        scopes.retain_mut(|scope| {
            let partition = match &mut scope.tenant_rows {
                TenantRows::Segment(_, partition) => partition.index,
                TenantRows::Memtable(memtable, index) => {
                    let Some(found) = memtable.find_tenant(tenant) else { return false };
                    *index = found;
                    0
                }
            };
            if scope.snapshot.counts.deletions > 0 {
                scope.snapshot.get_changes().prefetch_deletions(&scope.rows, partition);
            }
            scope.index = scope_count;
            scope_count += 1;
            true
        });
        let analyzer = views.first().map(|(view, _)| view.analyzer);
        Ok(Self {
            tenant,
            scopes,
            analyzer,
            document_count: 0,
            lengths: LengthSum::default(),
            has_hidden_rows: false,
            has_hidden_indexed_rows: false,
            tenant_index,
            words: Vec::new(),
            stored_live_mask: None,
            stored_filter_mask: None,
            filter: None,
        })
    }

    /// Returns the tenant's stored masks, and the snapshots that they must reflect.
    fn get_mask_store(&self) -> Option<(&'a MaskStore, PartValues<&'a Snapshot>)> {
        let tenant_index = self.tenant_index?;
        Some((tenant_index.masks.as_deref()?, map_parts(tenant_index, &self.scopes, |scope| scope.snapshot)))
    }

    /// Returns the stored mask whose words are the candidate masks of all scopes that are parts of the tenant's index.
    pub fn get_stored_candidates(&self) -> Option<&StoredMask> {
        let mut ids = self.scopes.iter().filter(|scope| scope.part.is_some()).map(|scope| scope.candidate_mask);
        match &self.stored_filter_mask {
            Some(mask) => ids.all(|id| matches!(id, Some(MaskId::StoredCandidates(_)))).then_some(mask),
            None => self
                .stored_live_mask
                .as_deref()
                .filter(|_| ids.all(|id| matches!(id, None | Some(MaskId::StoredLive(_))))),
        }
    }

    /// Returns about how many rows the tenant has, including deleted ones.
    pub fn count_rows(&self) -> u64 {
        let count_scope_rows = |scope: &Scope<'_>| match scope.tenant_rows {
            TenantRows::Segment(..) => scope.rows.len() as u64,
            TenantRows::Memtable(memtable, tenant) => memtable.count_tenant_rows(tenant).into(),
        };
        self.scopes.iter().map(|scope| scope.snapshot.add_chunk_slots(count_scope_rows(scope))).sum()
    }

    /// Sets each scope's live mask and the tenant's statistics. An interruption removes all scopes.
    #[inline(always)]
    pub fn compute_live_masks(&mut self) -> Result<(), Corruption> {
        if let Some((store, snapshots)) = self.get_mask_store() {
            self.stored_live_mask = store.load_live_mask(&snapshots)?;
        }
        let tenant_index = self.tenant_index.filter(|_| self.stored_live_mask.is_some());
        let computed_scopes = self.scopes.iter().filter(|scope| scope.find_stored_word(tenant_index).is_none());
        self.words.reserve(computed_scopes.map(Scope::get_word_count).sum());
        for scope in &mut self.scopes {
            if should_stop(scope.estimate_mask_cost_ns()) {
                self.scopes.clear();
                return Ok(());
            }
            let (changes, deletion_count) = (scope.snapshot.get_changes(), scope.snapshot.counts.deletions);
            match scope.tenant_rows {
                TenantRows::Segment(segment, partition) => {
                    self.lengths += segment.sum_lengths(partition)?;
                    self.document_count += scope.rows.len() as u64;
                    if deletion_count == 0 || !changes.may_have_deletions(partition.index) {
                        continue;
                    }
                    let (id, mask) = match scope.find_stored_word(tenant_index) {
                        Some(index) => (MaskId::StoredLive(index), &mut [][..]),
                        None => allocate_mask(&mut self.words, scope.get_word_count()),
                    };
                    let deleted = changes.copy_live_rows(scope.rows.start, partition.index, deletion_count, mask);
                    clear_trailing_bits(mask, scope.rows.len() as u32);
                    self.document_count = self.document_count.saturating_sub(deleted.row_count.into());
                    self.lengths -= deleted.lengths;
                    scope.live_mask = Some(id);
                }
                TenantRows::Memtable(memtable, tenant) => {
                    let (id, mask) = allocate_mask(&mut self.words, scope.get_word_count());
                    mask.fill(u64::MAX);
                    if deletion_count > 0 {
                        changes.copy_live_rows(0, 0, deletion_count, mask);
                    }
                    memtable.retain_tenant_rows(tenant, mask);
                    clear_trailing_bits(mask, scope.rows.end);
                    iterate_bits(mask).for_each(|row| memtable.prefetch_summary(row));
                    scope.live_mask = Some(id);
                }
            }
            scope.candidate_mask = scope.live_mask;
        }
        for scope in &self.scopes {
            if let (TenantRows::Memtable(memtable, _), Some(mask)) =
                (scope.tenant_rows, scope.live_mask.map(MaskId::get_index))
                && !should_stop(scope.estimate_mask_cost_ns())
            {
                for row in iterate_bits(&self.words[mask..][..scope.get_word_count()]) {
                    self.document_count += 1;
                    self.lengths += memtable.get_length(row).into();
                }
            }
        }
        Ok(())
    }

    /// Removes the rows of the first view whose shards are false in `shards` from the live masks and the statistics.
    pub fn restrict_first_view(&mut self, shard_map: &ShardMap, shards: &[bool]) -> Result<(), Corruption> {
        let router = shard_map.select_tenant(self.tenant.name);
        self.has_hidden_rows = true;
        let mut flags = [false; MAX_SHARD_IDS];
        flags[..shards.len()].copy_from_slice(shards);
        for scope in self.scopes.iter_mut().take_while(|scope| scope.view == 0 && !should_stop(scope.rows.len())) {
            let (word_count, row_count) = (scope.get_word_count(), scope.rows.len() as u32);
            let id = *scope.live_mask.get_or_insert_with(|| {
                let (id, mask) = allocate_mask(&mut self.words, word_count);
                mask.fill(u64::MAX);
                clear_trailing_bits(mask, row_count);
                id
            });
            scope.candidate_mask = Some(id);
            let words = &mut self.words[id.get_index()..][..word_count];
            let mut removed = vec![0; word_count];
            match scope.tenant_rows {
                TenantRows::Segment(segment, _) => {
                    let row_shards = &segment.load_row_shards(shard_map)?[scope.rows.start as usize..];
                    for ((removed, live), chunk) in removed.iter_mut().zip(&*words).zip(row_shards.chunks(64)) {
                        *removed = live & !look_up_flags(&flags, chunk);
                    }
                }
                TenantRows::Memtable(memtable, _) => {
                    for row in iterate_bits(words) {
                        let shard = router.find_shard(HashedKey::new(self.tenant, &memtable.get_row(row).id).hash);
                        removed[row as usize / 64] |= u64::from(!shards[shard as usize]) << (row % 64);
                    }
                }
            }
            words.iter_mut().zip(&removed).for_each(|(word, removed)| *word &= !removed);
            for offset in iterate_bits(&removed).take_while(|_| !should_stop(5)) {
                let length = scope.snapshot.read_length(scope.rows.start + offset)?;
                self.document_count = self.document_count.saturating_sub(1);
                self.lengths -= length.into();
            }
        }
        Ok(())
    }

    /// Keeps only the live rows that are in the mask of their scope, and computes their statistics. Each of `masks`
    /// comes with the summed length of its rows. An interruption removes all scopes.
    pub fn retain_live_rows(&mut self, masks: Vec<(Vec<u64>, LengthSum)>) -> Result<(), Corruption> {
        (self.document_count, self.lengths) = Default::default();
        (self.has_hidden_rows, self.has_hidden_indexed_rows) = (true, true);
        for (index, (mut mask, mut length)) in masks.into_iter().enumerate() {
            let scope = &self.scopes[index];
            let live_mask = self.get_mask(scope, scope.live_mask).unwrap_or_default();
            for ((first_row, word), live) in (scope.rows.start..).step_by(64).zip(&mut mask).zip(live_mask) {
                for bit in iterate_word(*word & !live).take_while(|_| !should_stop(5)) {
                    length -= scope.snapshot.read_length(first_row + bit)?.into();
                }
                *word &= live;
            }
            self.document_count += u64::from(count_bits(&mask));
            self.lengths += length;
            self.replace_candidates(index, &mask);
            self.scopes[index].live_mask = self.scopes[index].candidate_mask;
        }
        if should_stop(0) {
            self.scopes.clear();
        }
        Ok(())
    }

    /// Narrows each scope's candidate mask by `filter`. Patched rows and memtable rows are tested only by
    /// their signatures, because a complete test of such a row costs several cache misses.
    ///
    /// `filter` was compiled from `source`.
    #[inline(always)]
    pub fn apply_filter(&mut self, filter: CompiledFilter, source: (&Filter, FormatVersion)) -> Result<(), Corruption> {
        if let Some((store, snapshots)) = self.get_mask_store().filter(|_| !self.has_hidden_indexed_rows)
            && let Ok(key) = postcard::to_slice(&source, &mut [0; MAX_FILTER_KEY_BYTES])
        {
            self.stored_filter_mask = store.load_filter_mask(&snapshots, &filter, key)?;
        }
        let tenant_index = self.tenant_index.filter(|_| self.stored_filter_mask.is_some());
        let computed_scopes = self.scopes.iter().filter(|scope| scope.find_stored_word(tenant_index).is_none());
        self.words.reserve(2 * computed_scopes.clone().map(Scope::get_word_count).sum::<usize>());
        for scope in computed_scopes.clone() {
            if let TenantRows::Segment(segment, _) = scope.tenant_rows {
                segment.columns.prefetch();
            }
            scope.snapshot.get_changes().prefetch_patches(scope.rows.start);
        }
        for scope in computed_scopes {
            if let TenantRows::Segment(segment, _) = scope.tenant_rows {
                segment.columns.prefetch_columns(&filter, &scope.rows);
            }
            if scope.snapshot.counts.patches > 0 {
                scope.snapshot.get_changes().prefetch_signatures(&scope.rows, filter.get_required_signature());
            }
        }
        for scope in self.scopes.iter_mut().take_while(|scope| !should_stop(scope.estimate_mask_cost_ns())) {
            if let Some(index) = scope.find_stored_word(tenant_index) {
                scope.candidate_mask = Some(MaskId::StoredCandidates(index));
                scope.column_mask = Some(MaskId::StoredColumns(index));
                continue;
            }
            let word_count = scope.get_word_count();
            let (mut id, mask) = allocate_mask(&mut self.words, word_count);
            match scope.tenant_rows {
                TenantRows::Segment(segment, _) => segment.columns.evaluate(&filter, scope.rows.clone(), mask)?,
                TenantRows::Memtable(memtable, _) => {
                    let live_offset = scope.live_mask.map_or(0, MaskId::get_index);
                    for index in 0..word_count {
                        let matching = iterate_word(self.words[live_offset + index])
                            .filter(|bit| filter.may_match(memtable.get_signature(index as u32 * 64 + bit)));
                        self.words[id.get_index() + index] = matching.fold(0, |word, bit| word | 1 << bit);
                    }
                }
            }
            if scope.snapshot.get_changes().get_patch_count() > 0 {
                scope.column_mask = Some(id);
                self.words.resize(self.words.len() + word_count, u64::MAX);
                let (column_mask, mask) = self.words[id.get_index()..].split_at_mut(word_count);
                scope.snapshot.get_changes().retain_patched_rows(
                    scope.rows.start,
                    filter.get_required_signature(),
                    mask,
                );
                mask.iter_mut().zip(column_mask).for_each(|(word, matching)| *word |= *matching);
                id = MaskId::Computed((id.get_index() + word_count) as u32);
            }
            let (earlier_words, mask) = self.words.split_at_mut(id.get_index());
            if let Some(live) = scope.live_mask {
                let live_words = match (live, &self.stored_live_mask) {
                    (MaskId::StoredLive(_), Some(stored)) => &stored.words,
                    _ => &*earlier_words,
                };
                mask.iter_mut().zip(&live_words[live.get_index()..]).for_each(|(word, live)| *word &= live);
            }
            clear_trailing_bits(mask, scope.rows.len() as u32);
            scope.candidate_mask = Some(id);
        }
        self.filter = Some(filter);
        Ok(())
    }

    /// Replaces the candidate mask of the scope at `index` with `mask`, which is a subset of it.
    pub fn replace_candidates(&mut self, index: usize, mask: &[u64]) {
        let (id, words) = allocate_mask(&mut self.words, mask.len());
        words.copy_from_slice(mask);
        self.scopes[index].candidate_mask = Some(id);
    }

    /// Returns the scope that `candidate` was found in.
    pub fn find_scope(&self, candidate: &Candidate) -> &Scope<'a> {
        self.find_source_scope(candidate.view, candidate.row.source)
    }

    /// Returns the scope of the source with the index `source` in the view with the index `view`.
    pub fn find_source_scope(&self, view: u32, source: u32) -> &Scope<'a> {
        &self.scopes[self.scopes.partition_point(|scope| (scope.view, scope.source) < (view, source))]
    }

    pub fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    /// Returns the words of one of the masks of `scope`.
    #[inline]
    pub fn get_mask(&self, scope: &Scope<'_>, id: Option<MaskId>) -> Option<&[u64]> {
        let words = match id? {
            MaskId::Computed(_) => &self.words,
            MaskId::StoredLive(_) => &self.stored_live_mask.as_ref()?.words,
            MaskId::StoredCandidates(_) => &self.stored_filter_mask.as_ref()?.words,
            MaskId::StoredColumns(_) => &self.stored_filter_mask.as_ref()?.column_words,
        };
        Some(&words[id?.get_index()..][..scope.get_word_count()])
    }

    /// Returns whether `row`, which is in the candidate mask of `scope`, matches the filter.
    #[inline]
    pub fn matches_filter(&self, scope: &Scope<'_>, row: u32) -> bool {
        self.filter.is_none()
            || row < scope.rows.end && self.matches_parsed_row(scope, row, scope.snapshot.get_parsed_metadata(row))
    }

    /// Like [`Self::matches_filter`], given the row's [`Snapshot::get_parsed_metadata`].
    #[inline]
    pub fn matches_parsed_row(&self, scope: &Scope<'_>, row: u32, parsed: Option<&ParsedRow>) -> bool {
        let Some(filter) = &self.filter else { return true };
        match parsed {
            Some(parsed) => parsed.matches(filter),
            None => self.get_mask(scope, scope.column_mask).is_none_or(|mask| get_bit(mask, row - scope.rows.start)),
        }
    }
}

/// Returns the flags of at most 64 `shards` as bits. The lookups have no bounds checks and do not depend on each other.
#[inline]
fn look_up_flags(flags: &[bool; MAX_SHARD_IDS], shards: &[ShardId]) -> u64 {
    /// The product with this moves the lowest bit of each byte into the highest byte.
    const PACKING_FACTOR: u64 = 0x0102_0408_1020_4080;
    let mut bytes = [0; 64];
    bytes.iter_mut().zip(shards).for_each(|(byte, &shard)| *byte = u8::from(flags[shard as usize % MAX_SHARD_IDS]));
    let groups = bytes.as_chunks().0.iter().map(|&group| u64::from_le_bytes(group).wrapping_mul(PACKING_FACTOR) >> 56);
    groups.rev().fold(0, |word, group| word << 8 | group)
}

#[inline]
fn allocate_mask(words: &mut Vec<u64>, word_count: usize) -> (MaskId, &mut [u64]) {
    let start = words.len();
    words.resize(start + word_count, 0);
    (MaskId::Computed(start as u32), &mut words[start..])
}
