//! Confirms a page: gets its documents and, in the same round trip, a majority's vote on each of its shards.

use raftsearch_model::limits::{MAX_RESPONSE_BYTES, create_response_size_error};
use raftsearch_model::{Consistency, Document, ErrorCode, Hit, Result, ShardId};
use smallvec::SmallVec;

use super::Search;
use super::fetch::{PageContents, ShardHits};
use super::fusion::PageEntry;
use super::tally::{Tally, Verdict};
use crate::protocol::Omission;

impl Search<'_> {
    /// Returns the hits of `page`, or `None` after discarding the parts that are stale or lost.
    ///
    /// A page that exceeds one reply lowers `batch_size`. Each batch loses its omitted fields before the next arrives.
    pub(super) async fn confirm_page(
        &mut self,
        page: &[PageEntry],
        batch_size: &mut usize,
    ) -> Result<Option<Vec<Hit>>> {
        let (mut hits, mut is_validated, mut free_bytes) = (Vec::new(), false, MAX_RESPONSE_BYTES);
        let candidate_bytes = self.resources.get_memory_bytes();
        let mut memory_bytes = candidate_bytes;
        loop {
            if *batch_size < page.len() && !is_validated {
                is_validated = Box::pin(self.validate_page(page)).await?;
                if !is_validated {
                    return self.resources.set_memory(candidate_bytes).map(|()| None);
                }
            }
            let entries = &page[hits.len()..page.len().min(hits.len().saturating_add(*batch_size))];
            match self.confirm_batch(entries, is_validated).await {
                Err(error) if error.code == ErrorCode::TooLarge && entries.len() > 1 => {
                    *batch_size = entries.len().div_ceil(4);
                }
                Err(error) => return Err(error),
                Ok(None) => return self.resources.set_memory(candidate_bytes).map(|()| None),
                Ok(Some(batch)) => {
                    let batch = self.present_hits(batch, free_bytes).await?;
                    let sizes =
                        batch.iter().map(|hit| hit.document.content.get_byte_count() + hit.count_highlight_bytes());
                    free_bytes = free_bytes.checked_sub(sizes.sum()).ok_or_else(create_response_size_error)?;
                    if batch.len() == page.len() {
                        return Ok(Some(batch));
                    }
                    memory_bytes += batch.iter().map(Hit::estimate_byte_count).sum::<usize>();
                    hits.extend(batch);
                }
            }
            self.resources.set_memory(memory_bytes)?;
            if hits.len() == page.len() {
                return Ok(Some(hits));
            }
        }
    }

    /// Takes the votes on all of `page` without its documents. Votes with each batch would come so late that concurrent
    /// writes make some hit stale in every repetition.
    async fn validate_page(&mut self, page: &[PageEntry]) -> Result<bool> {
        let mut shards = self.group_hits(page);
        shards.iter_mut().for_each(ShardHits::skip_documents);
        Ok(self.confirm_shards(page, shards).await?.is_some())
    }

    /// Takes no votes if `is_validated`.
    async fn confirm_batch(&mut self, page: &[PageEntry], is_validated: bool) -> Result<Option<Vec<Hit>>> {
        let mut shards = self.group_hits(page);
        if is_validated {
            shards.iter_mut().for_each(|hits| hits.tally.verdict = Verdict::Current);
        }
        let Some(documents) = self.confirm_shards(page, shards).await? else { return Ok(None) };
        let hits = page.iter().zip(documents).map(|(entry, document)| {
            let PageEntry { score, keyword_score, vector_score, .. } = *entry;
            Some(Hit { cursor: entry.cursor.clone(), ..Hit::new(document?, score, keyword_score, vector_score) })
        });
        Ok(hits.collect())
    }

    /// Returns the fetched documents of `page`. The parts are unchanged unless this returns `None`.
    async fn confirm_shards(
        &mut self,
        page: &[PageEntry],
        shards: Vec<ShardHits>,
    ) -> Result<Option<Vec<Option<Document>>>> {
        let PageContents { documents, shards, mut lost_parts, was_refused } = self.fetch_page(page, shards).await?;
        self.was_refused |= was_refused;
        let part_count = self.parts.len();
        lost_parts.sort_unstable();
        lost_parts.dedup();
        for &index in lost_parts.iter().rev() {
            let part = self.parts.swap_remove(index);
            for &shard in part.shards.iter() {
                self.record_failure(shard, part.node, Omission::Unavailable);
            }
        }
        self.apply_verdicts(&shards, !lost_parts.is_empty()).await?;
        Ok((self.parts.len() >= part_count).then_some(documents))
    }

    /// Groups the page by shard, and counts the votes that came with the candidates.
    fn group_hits(&self, page: &[PageEntry]) -> Vec<ShardHits> {
        let create_group = |part_index: usize, shard: ShardId, entry_indexes: &[usize]| {
            let part = &self.parts[part_index];
            let view = part.shards.binary_search(&shard).expect("a hit is from a shard of its part");
            let needs_votes =
                self.request.consistency == Consistency::Validated && !self.current_shards.contains(&shard);
            let mut tally = Tally::new(if needs_votes { Verdict::Open } else { Verdict::Current });
            let key_hashes = entry_indexes.iter().map(|&index| self.compute_key_hash(&page[index]));
            if let Some(vote) = part.views.get_vote(view).and_then(|vote| vote.derive_vote(key_hashes)) {
                tally.add_vote(part.node, vote);
            }
            ShardHits::new(shard, part.views.positions[view], part_index, entry_indexes, tally)
        };
        let mut order: SmallVec<[usize; 16]> = (0..page.len()).collect();
        order.sort_unstable_by_key(|&index| page[index].shard);
        let mut groups = Vec::with_capacity(page.len());
        for entry_indexes in order.chunk_by(|&left, &right| page[left].shard == page[right].shard) {
            let first = &page[entry_indexes[0]];
            groups.push(create_group(first.part_index, first.shard, entry_indexes));
        }
        // Even an empty answer must not come from a dropped collection.
        if let Some(part) = self.parts.first().filter(|_| page.is_empty()) {
            groups.push(create_group(0, part.shards[0], &[]));
        }
        groups
    }

    /// Discards the parts with a stale hit, and settles through the leader what the votes left open.
    async fn apply_verdicts(&mut self, shards: &[ShardHits], has_lost_parts: bool) -> Result<()> {
        let metrics = &self.coordinator.search_metrics;
        let mut will_repeat = has_lost_parts;
        let mut undecided_shards = Vec::new();
        for hits in shards {
            match hits.tally.verdict {
                Verdict::Current => {}
                // A document that is written again and again could be stale in every repetition. A read index ends that.
                Verdict::Stale(index) if self.repeat_count == 0 => {
                    metrics.stale_shards.increment(1);
                    self.require_index(hits.shard, index);
                    will_repeat = true;
                }
                Verdict::Stale(_) | Verdict::Undecided | Verdict::Open => undecided_shards.push(hits.shard),
            }
        }
        if undecided_shards.is_empty() || (will_repeat && self.repeat_count == 0) {
            return Ok(());
        }
        metrics.leader_validations.increment(undecided_shards.len() as u64);
        let mut unreachable_shards = self.require_read_indexes(&undecided_shards).await?;
        if !unreachable_shards.is_empty() {
            unreachable_shards.extend(self.list_shards_without_majority());
            unreachable_shards.sort_unstable();
            unreachable_shards.dedup();
        }
        self.abandon_shards(unreachable_shards)
    }

    /// Returns the shards of which half the replicas or more are on dead or slow nodes. Abandoning them together
    /// saves a repetition for each one.
    fn list_shards_without_majority(&self) -> impl Iterator<Item = ShardId> {
        let now = self.coordinator.runtime.now();
        self.span.get_shards().iter().copied().filter(move |&shard| {
            let nodes = &self.routes.get_group(shard).get_placement().nodes;
            nodes.iter().filter(|&&node| self.coordinator.is_responsive(node, now)).count() * 2 <= nodes.len()
        })
    }
}
