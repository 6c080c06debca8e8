//! Assigns keys to shards, and groups the keys that share a shard in every generation.
//!
//! It takes only a key's routing key from the product, so that it notices a wrong comparison with a boundary.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use raftsearch_model::{
    DocumentKey, KeyRange, LogIndex, Routing, RoutingKey, ShardId, ShardStatus, compute_tenant_digest, get_epoch,
};
use raftsearch_routing::KeyLayout;

use super::{Call, History};

impl History {
    /// Records the ranges of the generation that `shards` describe.
    pub fn record_ranges(&mut self, shards: &[ShardStatus]) {
        let indexes = shards.iter().flat_map(|shard| &shard.replicas).map(|replica| replica.applied_index);
        if let Some(index) = indexes.max().filter(|&index| index > 0) {
            let boundaries = shards.iter().skip(1).filter_map(|shard| Some(shard.range?.first));
            self.boundaries.entry(self.find_generation(index)).or_insert_with(|| boundaries.collect());
        }
    }

    /// Returns whether the ranges of the last generation are known, or not needed.
    pub fn has_current_ranges(&self) -> bool {
        self.find_span("", self.reindexes.len()).is_some()
    }

    /// Returns the shard of `key` among those whose logs have `index`, unless their ranges are unknown.
    pub fn find_shard(&self, key: &DocumentKey, index: LogIndex) -> Option<ShardId> {
        self.list_shards(key, index).pop()
    }

    /// Like [`Self::find_shard`], but first lists the shard's ancestors.
    pub fn list_shards(&self, key: &DocumentKey, index: LogIndex) -> Vec<ShardId> {
        self.list_generation_shards(key, self.find_generation(index))
    }

    fn list_generation_shards(&self, key: &DocumentKey, generation: usize) -> Vec<ShardId> {
        self.find_generation_shard(key, generation).map_or(Vec::new(), |shard| self.list_owners(key, generation, shard))
    }

    /// Returns whether `key` may belong to `shard` in any generation.
    pub fn is_key_in_shard(&self, key: &DocumentKey, shard: ShardId) -> bool {
        self.list_key_shards(key).into_iter().any(|found| found.is_empty() || found.contains(&shard))
    }

    /// Returns a key of `shard` of the last generation whose id is `id_prefix` and a number. `tenants` must have every
    /// tenant that a boundary divides. Under hash routing, the key has the first of them.
    pub fn find_shard_key(&self, shard: ShardId, tenants: &[&str], id_prefix: &str) -> DocumentKey {
        assert!(self.has_current_ranges(), "the ranges of the last generation are unknown");
        assert!(self.find_children(self.reindexes.len(), shard).is_none(), "`shard` {shard} has been split");
        let tenant_count = if self.get_settings(LogIndex::MAX).routing.is_hash() { 1 } else { usize::MAX };
        let mut keys = (0..).flat_map(|number| {
            let keys = tenants.iter().map(move |&tenant| DocumentKey::new(tenant, format!("{id_prefix}{number}")));
            keys.chain([DocumentKey::new(format!("extra-{number}"), format!("{id_prefix}0"))]).take(tenant_count)
        });
        keys.find(|key| self.find_shard(key, LogIndex::MAX) == Some(shard)).expect("the keys are endless")
    }

    /// Returns the number of reindexes before the shards whose logs have `index`.
    pub(super) fn find_generation(&self, index: LogIndex) -> usize {
        self.reindexes.len().min(get_epoch(index) as usize)
    }

    /// Returns the shards that can hold `tenant` after `generation` reindexes, unless their ranges are unknown.
    pub fn find_span(&self, tenant: &str, generation: usize) -> Option<RangeInclusive<ShardId>> {
        let settings = self.iterate_settings().nth(generation)?;
        let KeyRange { first, last } = KeyRange::from_prefix(compute_tenant_digest(tenant));
        match settings.routing {
            Routing::Hash => Some(0..=settings.shards - 1),
            Routing::Tenant => {
                Some(self.count_boundaries(first, generation)?..=self.count_boundaries(last, generation)?)
            }
        }
    }

    fn find_generation_shard(&self, key: &DocumentKey, generation: usize) -> Option<ShardId> {
        let settings = self.iterate_settings().nth(generation)?;
        match settings.routing {
            Routing::Hash => Some((key.compute_hash() % u64::from(settings.shards)) as ShardId),
            Routing::Tenant => self.count_boundaries(compute_routing_key(key), generation),
        }
    }

    /// Counts the boundaries of `generation` through `key`.
    fn count_boundaries(&self, key: RoutingKey, generation: usize) -> Option<ShardId> {
        Some(self.boundaries.get(&generation)?.iter().filter(|&&boundary| boundary <= key).count() as ShardId)
    }

    fn list_key_shards(&self, key: &DocumentKey) -> Vec<Vec<ShardId>> {
        (0..=self.reindexes.len()).map(|generation| self.list_generation_shards(key, generation)).collect()
    }
}

/// Returns the routing key of `key` under tenant routing.
pub fn compute_routing_key(key: &DocumentKey) -> RoutingKey {
    let routing_key = KeyLayout::Tenant.compute_key(Some(compute_tenant_digest(&key.tenant)), key.compute_hash());
    routing_key.expect("the digest is given")
}

/// The classes of keys that share a shard in every generation. The checker treats the logs that a class passes through as
/// one, because their indexes ascend.
pub(super) struct KeyClasses<'a> {
    pub history: &'a History,
    /// By class and generation, each shard that has had the class, parents first. A residue of the key hash is a class too,
    /// and has no shard under tenant routing.
    shards: Vec<Vec<Vec<ShardId>>>,
    classes_by_key: BTreeMap<&'a DocumentKey, ShardId>,
    /// By generation and shard.
    classes_by_log: BTreeMap<(usize, ShardId), Vec<usize>>,
    /// By generation and shard, the highest index that a token or a position names. A split follows it.
    last_indexes: BTreeMap<(usize, ShardId), LogIndex>,
}

impl<'a> KeyClasses<'a> {
    pub fn new(history: &'a History) -> Self {
        let moduli = Vec::from_iter(history.iterate_settings().map(|it| it.routing.is_hash().then_some(it.shards)));
        let residue_count = moduli.iter().flatten().fold(1, |count, modulus| {
            (1..).map(|factor| count * factor).find(|multiple| multiple % modulus == 0).expect("a multiple exists")
        });
        let list_residue_shards =
            |residue: u32| moduli.iter().map(|modulus| Vec::from_iter(modulus.map(|it| residue % it))).collect();
        let mut shards: Vec<Vec<_>> = (0..residue_count).map(list_residue_shards).collect();
        let mut classes_by_key = BTreeMap::new();
        for key in history.events.iter().flat_map(|event| list_keys(&event.call)) {
            classes_by_key.entry(key).or_insert_with(|| {
                let key_shards = history.list_key_shards(key);
                let class = shards.iter().position(|other| *other == key_shards).unwrap_or(shards.len());
                shards.extend((class == shards.len()).then_some(key_shards));
                class as ShardId
            });
        }
        let mut classes_by_log = BTreeMap::<_, Vec<_>>::new();
        for (class, class_shards) in shards.iter().enumerate() {
            let logs = class_shards
                .iter()
                .enumerate()
                .flat_map(|(generation, shards)| shards.iter().map(move |&it| (generation, it)));
            logs.for_each(|log| classes_by_log.entry(log).or_default().push(class));
        }
        let mut last_indexes = BTreeMap::new();
        for (shard, index) in history.events.iter().flat_map(|event| list_positions(&event.call)) {
            let last_index = last_indexes.entry((history.find_generation(index), shard)).or_default();
            *last_index = index.max(*last_index);
        }
        Self { history, shards, classes_by_key, classes_by_log, last_indexes }
    }

    pub fn count_classes(&self) -> usize {
        self.shards.len()
    }

    /// Returns the class of `key`, which an event must name.
    pub fn get_class(&self, key: &DocumentKey) -> ShardId {
        self.classes_by_key[key]
    }

    /// Returns the shard of `class` among those whose logs have `index`. A child continues the indexes of its parent, so this
    /// is the first shard that is known to have reached `index`, or else the last one.
    pub fn get_shard(&self, class: ShardId, index: LogIndex) -> Option<ShardId> {
        let generation = self.history.find_generation(index);
        let shards = &self.shards[class as usize][generation];
        let has_index = |&&shard: &&ShardId| self.last_indexes.get(&(generation, shard)) >= Some(&index);
        shards.iter().find(has_index).or(shards.last()).copied()
    }

    /// Returns the classes of `shard` of `generation`.
    pub fn get_shard_classes(&self, generation: usize, shard: ShardId) -> &[usize] {
        self.classes_by_log.get(&(generation, shard)).map_or(&[], Vec::as_slice)
    }

    /// Returns the classes that share the log which has `index` with `class`, which is one of them.
    pub fn get_log_classes(&self, class: ShardId, index: LogIndex) -> &[usize] {
        let generation = self.history.find_generation(index);
        self.get_shard(class, index).map_or(&[], |shard| self.get_shard_classes(generation, shard))
    }

    /// Returns `class`, and those of [`Self::get_log_classes`] that would equal it in a history without splits.
    pub fn list_unsplit_classes(&self, class: ShardId, index: LogIndex) -> Vec<ShardId> {
        let iter_roots = |class: ShardId| self.shards[class as usize].iter().map(|shards| shards.first());
        let others = self.get_log_classes(class, index).iter().map(|&other| other as ShardId);
        others.filter(|&other| other != class && iter_roots(other).eq(iter_roots(class))).chain([class]).collect()
    }
}

fn list_positions(call: &Call) -> Vec<(ShardId, LogIndex)> {
    match call {
        Call::Write { result: Some(Ok(results)), .. } => {
            results.iter().flatten().map(|result| (result.token.shard, result.token.index)).collect()
        }
        Call::Search { result: Some(Ok(response)), .. } => response.positions.clone().unwrap_or_default(),
        _ => Vec::new(),
    }
}

fn list_keys(call: &Call) -> Vec<&DocumentKey> {
    match call {
        Call::Write { operations, .. } => operations.iter().map(|operation| &operation.key).collect(),
        Call::Get { key, .. } => vec![key],
        Call::Search { result: Some(Ok(response)), .. } => response.hits.iter().map(|hit| &hit.document.key).collect(),
        _ => Vec::new(),
    }
}
