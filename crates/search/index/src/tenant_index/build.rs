//! Indexes the tenants of some segments in batches, the largest first.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};

use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_runtime::{HashMap, MemoryBudget, MemoryUse, Reservation, Runtime};
use raftsearch_vector::{TenantVectors, TenantVectorsWriter, VectorSpace};

use super::keyword::{self, KeywordIndex};
use super::maintenance::{JOB_COUNT, compute_max_batch_bytes};
use super::{Batch, MaskStore, Part, SegmentSet, TenantIndex, find_part};
use crate::IndexError;
use crate::segment::Segment;
use crate::segment::format::Partition;
use crate::source::Shared;

/// A tenant with fewer rows is in few segments, and its entry would take more memory than its rows.
const MIN_TENANT_ROWS: u32 = 16;
/// With fewer rows, searching the postings of the segments is as fast.
const MIN_KEYWORD_ROWS: u32 = 128;
/// The build of a tenant is one step, which takes minutes at this size.
const MAX_TENANT_ROWS: u32 = 32 << 20;
/// A tenant gets a [`MaskStore`] from this many rows, if its parts have the second number on average.
const MIN_STORED_MASK_ROWS: [usize; 2] = [4096, 512];
/// A batch ends at about this size, which fills huge pages and takes about a second.
const BATCH_BYTES: u64 = 32 << 20;

/// A build gives way to waiting searches after this many rows.
const ROWS_PER_PAUSE: u32 = 64;

/// What the build of one batch reads.
pub(super) struct BuildInput<'a> {
    segments: Vec<Option<Arc<Shared<Segment>>>>,
    pub space: VectorSpace,
    pub runtime: &'a Runtime,
}

impl BuildInput<'_> {
    /// Returns `None` if the segment has been dropped. No view has it then, so the index needs none of its rows.
    pub fn get_segment(&self, part: &Part) -> Option<&Segment> {
        self.segments[part.segment_index as usize].as_ref().map(|segment| &segment.rows)
    }
}

#[derive(Default)]
pub(super) struct PlannedTenant {
    hash: u64,
    /// The end of the offsets.
    pub row_count: u32,
    pub parts: Vec<Part>,
    partitions: Vec<Partition>,
    /// About how many bytes the keyword index takes at most, or 0 if the tenant gets none.
    pub keyword_bytes: u64,
}

impl PlannedTenant {
    fn stores_masks(&self) -> bool {
        self.row_count as usize >= MIN_STORED_MASK_ROWS[0].max(MIN_STORED_MASK_ROWS[1] * self.parts.len())
    }

    /// Lets each part start at a whole word of a mask.
    fn align_parts(&mut self) {
        self.row_count = 0;
        for part in &mut self.parts {
            part.offset = self.row_count.next_multiple_of(64);
            self.row_count = part.offset + part.row_count;
        }
    }

    /// Returns about how many bytes the index takes at most.
    fn estimate_bytes(&self, space: VectorSpace) -> u64 {
        let row_bytes = TenantVectors::estimate_row_bytes(space).unwrap_or(0) as u64;
        u64::from(self.row_count) * row_bytes + self.count_entry_bytes() + self.keyword_bytes
    }

    /// Returns the memory of the tenant's entry in a half-empty table.
    fn count_entry_bytes(&self) -> u64 {
        let part_bytes = self.parts.len() * (size_of::<Part>() + size_of::<Partition>());
        (2 * size_of::<(u64, Arc<TenantIndex>)>() + size_of::<TenantIndex>() + part_bytes) as u64
    }
}

/// The tenants that a build has not indexed yet.
pub(super) struct Plan {
    segments: SegmentSet,
    space: VectorSpace,
    /// By ascending size.
    tenants: Vec<PlannedTenant>,
}

impl Plan {
    /// Plans the share of the tenants that belongs to job `job_index`.
    pub fn new(
        segments: SegmentSet,
        space: VectorSpace,
        job_index: usize,
        budget: &MemoryBudget,
    ) -> Result<Self, Corruption> {
        let mut tenants = HashMap::<u64, PlannedTenant>::default();
        for (segment_index, segment) in (0..).zip(segments.iter()) {
            let Some(segment) = segment.upgrade() else { continue };
            let (_scope, segment_address) = (ReadScope::enter(), std::ptr::from_ref(&segment.rows).addr());
            for partition in segment.rows.iterate_tenants() {
                let partition = partition?;
                let tenant = tenants.entry(partition.tenant_hash).or_default();
                let (first_row, offset) = (partition.first_row, tenant.row_count);
                tenant.parts.push(Part {
                    segment_address,
                    segment_index,
                    partition: partition.index,
                    first_row,
                    row_count: partition.row_count,
                    offset,
                });
                tenant.partitions.push(*partition);
                tenant.keyword_bytes += keyword::estimate_bytes(partition);
                (tenant.hash, tenant.row_count) = (partition.tenant_hash, offset.saturating_add(partition.row_count));
            }
        }
        let is_indexed = |tenant: &PlannedTenant| (MIN_TENANT_ROWS..=MAX_TENANT_ROWS).contains(&tenant.row_count);
        let mut tenants: Vec<_> = tenants.into_values().filter(is_indexed).collect();
        tenants.iter_mut().filter(|tenant| tenant.stores_masks()).for_each(PlannedTenant::align_parts);
        tenants.sort_unstable_by_key(|tenant| (tenant.row_count, Reverse(tenant.hash)));
        fit_keyword_indexes(&mut tenants, space, budget);
        Ok(Self { segments, space, tenants: tenants.into_iter().skip(job_index).step_by(JOB_COUNT).collect() })
    }

    /// Keeps the segments alive that still exist.
    pub fn pin_segments<'a>(&self, runtime: &'a Runtime) -> BuildInput<'a> {
        BuildInput { segments: self.segments.iter().map(Weak::upgrade).collect(), space: self.space, runtime }
    }

    /// Returns the number of tenants of the next batch and about how many bytes it takes at most, or `None` at the end.
    /// Only a batch of one tenant exceeds `max_bytes`.
    pub fn measure_batch(&self, max_bytes: u64) -> Option<(usize, u64)> {
        let (mut tenant_count, mut byte_count) = (0, 0);
        for tenant in self.tenants.iter().rev() {
            if byte_count >= BATCH_BYTES
                || (tenant_count > 0 && byte_count + tenant.estimate_bytes(self.space) > max_bytes)
            {
                break;
            }
            byte_count += tenant.estimate_bytes(self.space);
            tenant_count += 1;
        }
        (tenant_count > 0).then_some((tenant_count, byte_count))
    }

    pub fn skip_tenant(&mut self) {
        self.tenants.pop();
    }

    /// Indexes the next `tenant_count` tenants, and resizes `memory` to what they take.
    pub fn build_batch(
        &mut self,
        input: &BuildInput<'_>,
        tenant_count: usize,
        mut memory: Reservation,
    ) -> crate::Result<Vec<(u64, Arc<TenantIndex>)>> {
        let tenants = self.tenants.split_off(self.tenants.len() - tenant_count);
        let _scope = ReadScope::enter();
        let keyword_indexes = keyword::build_indexes(input, &tenants)?;
        let (vectors, vector_bytes) = build_vectors(input, &tenants)?;
        let entry_bytes: u64 = tenants.iter().map(PlannedTenant::count_entry_bytes).sum();
        let keyword_bytes: u64 = keyword_indexes.iter().flatten().map(KeywordIndex::get_byte_count).sum();
        memory.resize(vector_bytes as u64 + keyword_bytes + entry_bytes);
        let batch = Arc::new(Batch { segments: self.segments.clone(), _memory: memory });
        let create_entry =
            |((tenant, keyword), vectors): ((PlannedTenant, Option<KeywordIndex>), Option<TenantVectors>)| {
                let parts = Arc::<[Part]>::from(&*tenant.parts);
                let get_ranks = || keyword.as_ref().map(KeywordIndex::get_row_ranks).unwrap_or_default();
                let masks = tenant.stores_masks().then(|| {
                    Box::new(MaskStore::new(parts.clone(), vectors.clone(), get_ranks(), input.runtime.memory.clone()))
                });
                let index = TenantIndex {
                    row_count: tenant.row_count,
                    keyword,
                    vectors,
                    batch: batch.clone(),
                    parts,
                    partitions: tenant.partitions.into(),
                    masks,
                };
                Ok((tenant.hash, Arc::new(index)))
            };
        tenants.into_iter().zip(keyword_indexes).zip(vectors).map(create_entry).collect()
    }
}

/// Cancels the keyword indexes that do not fit beside the vectors of all `tenants`, which are sorted by size. Vectors
/// save more time per byte, and so do the keywords of larger tenants.
fn fit_keyword_indexes(tenants: &mut [PlannedTenant], space: VectorSpace, budget: &MemoryBudget) {
    let vector_bytes: u64 = tenants.iter().map(|tenant| tenant.estimate_bytes(space) - tenant.keyword_bytes).sum();
    let mut free_bytes = budget.get_share_bytes(MemoryUse::TenantIndexes).saturating_sub(vector_bytes);
    for tenant in tenants.iter_mut().rev() {
        let fits =
            tenant.keyword_bytes <= free_bytes && tenant.estimate_bytes(space) <= compute_max_batch_bytes(budget);
        if !fits || tenant.row_count < MIN_KEYWORD_ROWS {
            tenant.keyword_bytes = 0;
        }
        free_bytes -= tenant.keyword_bytes;
    }
}

/// Returns the vectors of each of `tenants`, and the memory that they occupy.
fn build_vectors(
    input: &BuildInput<'_>,
    tenants: &[PlannedTenant],
) -> crate::Result<(Vec<Option<TenantVectors>>, usize)> {
    let mut writer = TenantVectorsWriter::new(input.space, tenants.iter().map(|it| it.row_count as usize).sum());
    for PlannedTenant { row_count, parts, .. } in tenants {
        writer.push_tenant(*row_count, |offset| {
            if offset.is_multiple_of(ROWS_PER_PAUSE) {
                input.runtime.tasks.pause_for_searches();
            }
            let (index, row) = find_part(parts, offset);
            let part = &parts[index];
            let Some(segment) = input.get_segment(part).filter(|_| row < part.first_row + part.row_count) else {
                return Ok(None);
            };
            Ok::<_, IndexError>(segment.read_vector(row)?)
        })?;
    }
    Ok(writer.finish())
}
