//! Follows keys and tenants from a generation's first shards through their splits.

use std::collections::BTreeMap;

use raftsearch_model::{DocumentKey, KeyRange, ShardId, ShardStatus, compute_tenant_digest};
use raftsearch_routing::KeyLayout;

use super::classes::KeyClasses;
use super::writes::{Outcome, Write};
use super::{Call, History, Verdict, ViolationKind};

/// The two shards that have replaced one, with their ranges.
pub type Children = [(ShardId, KeyRange); 2];

impl History {
    /// Records that `parent` of the last generation was split into `children`. Returns false unless `shards` lists both.
    pub fn record_split(&mut self, parent: ShardId, children: [ShardId; 2], shards: &[ShardStatus]) -> bool {
        let describe = |child| Some((child, shards.iter().find(|status| status.shard == child)?.range?));
        let [Some(lower), Some(upper)] = children.map(describe) else { return false };
        self.splits.entry(self.reindexes.len()).or_default().insert(parent, [lower, upper]);
        true
    }

    /// Returns the shards of the last generation that have not been split, in ascending order.
    pub fn list_live_shards(&self) -> Vec<ShardId> {
        let generation = self.reindexes.len();
        let shards = 0..self.count_shard_ids(generation);
        shards.filter(|&shard| self.find_children(generation, shard).is_none()).collect()
    }

    /// Counts the shards that `generation` has had, including those that have been split.
    pub fn count_shard_ids(&self, generation: usize) -> ShardId {
        let split_count = self.splits.get(&generation).map_or(0, |splits| splits.len() as ShardId);
        self.iterate_settings().nth(generation).map_or(0, |settings| settings.shards + 2 * split_count)
    }

    /// Returns the children of `shard` of `generation`, if it has been split.
    pub fn find_children(&self, generation: usize, shard: ShardId) -> Option<&Children> {
        self.splits.get(&generation)?.get(&shard)
    }

    /// Returns whether `shard` of the first generation is `ancestor`, or stems from it by splits.
    pub(super) fn is_descendant(&self, shard: ShardId, ancestor: ShardId) -> bool {
        let mut children = self.find_children(0, ancestor).into_iter().flatten();
        shard == ancestor || children.any(|&(child, _)| self.is_descendant(shard, child))
    }

    /// Returns whether the writes `event` and `other_event` are attempts of one request.
    pub(super) fn is_same_request(&self, event: usize, other_event: usize) -> bool {
        let get_key = |event: usize| match &self.events[event].call {
            Call::Write { idempotency_key, is_bulk: true, .. } => idempotency_key.as_ref(),
            _ => None,
        };
        event == other_event || get_key(event).is_some_and(|key| Some(key) == get_key(other_event))
    }

    /// Returns `first_shard`, which has `key`, and then each of its descendants that has `key`.
    pub(super) fn list_owners(&self, key: &DocumentKey, generation: usize, first_shard: ShardId) -> Vec<ShardId> {
        let find_child = |&shard: &ShardId| {
            let [(lower, _), (upper, range)] = *self.find_children(generation, shard)?;
            let layout = KeyLayout::from_settings(self.iterate_settings().nth(generation)?);
            let routing_key = layout.compute_key(Some(compute_tenant_digest(&key.tenant)), key.compute_hash())?;
            Some(if routing_key < range.first { lower } else { upper })
        };
        std::iter::successors(Some(first_shard), find_child).collect()
    }

    /// Returns the shards that can hold `tenant` after the split of each parent that `is_split`, in ascending order.
    pub fn find_split_span(
        &self,
        tenant: &str,
        generation: usize,
        is_split: impl Fn(ShardId) -> bool,
    ) -> Option<Vec<ShardId>> {
        let is_hashed = self.iterate_settings().nth(generation)?.routing.is_hash();
        let keys = KeyRange::from_prefix(compute_tenant_digest(tenant));
        let (mut pending, mut shards) = (Vec::from_iter(self.find_span(tenant, generation)?), Vec::new());
        while let Some(shard) = pending.pop() {
            let children = self.find_children(generation, shard).filter(|_| is_split(shard));
            let owners = children
                .into_iter()
                .flatten()
                .filter(|(_, it)| is_hashed || it.first <= keys.last && keys.first <= it.last);
            pending.extend(owners.map(|&(child, _)| child));
            shards.extend(children.is_none().then_some(shard));
        }
        shards.sort_unstable();
        Some(shards)
    }
}

/// The lines of a request take effect together in a shard, also if a later split divides them into several `writes`.
/// Gives all of those the index that is known of one, and reports the ones that have another.
pub(super) fn join_writes(classes: &KeyClasses<'_>, writes: &mut [Write<'_>], verdict: &mut Verdict) {
    let history = classes.history;
    let Some((&first_generation, _)) = history.splits.iter().find(|(_, splits)| !splits.is_empty()) else { return };
    let numbers = BTreeMap::from_iter(writes.iter().enumerate().map(|(number, it)| ((it.event, it.shard), number)));
    for number in 0..writes.len() {
        let Write { event, shard: class, index: Some(index), .. } = writes[number] else { continue };
        // After a reindex, retries may bring the lines of two children to one shard separately.
        if history.find_generation(index) > first_generation {
            continue;
        }
        for other_class in classes.list_unsplit_classes(class, index) {
            let Some(other) = numbers.get(&(event, other_class)).map(|&other| &mut writes[other]) else { continue };
            if other.outcome != Outcome::Refused && *other.index.get_or_insert(index) != index {
                let message = format!("lines of one shard have the indexes {index} and {:?}", other.index);
                verdict.report(ViolationKind::WriteOrder, event, message);
            }
        }
    }
}
