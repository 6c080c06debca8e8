//! Recomputes sampled searches by brute force, at the log positions that their responses name.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use raftsearch_model::json::decode_search_response;
use raftsearch_model::{
    CollectionSettings, Document, FormatVersion, Hit, LogIndex, SearchRequest, ShardId, Token, get_epoch,
};
use raftsearch_oracle::{Case, DocumentSource, Oracle};
use raftsearch_routing::ShardMap;
use raftsearch_workload::{Search, TenantIndex};
use rayon::prelude::*;

use crate::driver::Driver;
use crate::report::ClassSlot;
use crate::write_log::State;

/// The fewest documents that are worth a thread's own copy of the rankings.
const MIN_CHUNK_DOCUMENTS: usize = 2048;

/// A search and the body of its response.
pub(crate) struct Sample {
    pub search: Search,
    pub class_slot: Option<ClassSlot>,
    pub body: Vec<u8>,
}

impl Sample {
    /// Makes `request` checkable. Of every four samples, one is reduced to each single ranking: fusion hides which
    /// neighbors the vector ranking misses, and a keyword search can be checked completely.
    pub fn prepare_request(request: &mut SearchRequest, sample_number: u64) {
        request.include_positions = true;
        match sample_number % 4 {
            1 => request.text = None,
            3 => request.vector = None,
            _ => {}
        }
    }
}

struct DecodedSample {
    request: SearchRequest,
    class_slot: Option<ClassSlot>,
    hits: Vec<Hit>,
    shard_map: Arc<ShardMap>,
    /// The log index of each searched shard.
    positions: BTreeMap<ShardId, LogIndex>,
}

impl Driver {
    /// `versions` are the cluster versions at the end and at the start of the run.
    pub(super) fn check_samples(&self, settings: &CollectionSettings, versions: [FormatVersion; 2]) -> Result<()> {
        let oracle = Oracle::new(settings)?;
        let mut tenants = BTreeMap::<TenantIndex, (Vec<DecodedSample>, Vec<u64>)>::new();
        for Sample { search, class_slot, body } in std::mem::take(&mut *self.samples.lock()) {
            let response = decode_search_response(&body)?;
            let listed = response.positions.unwrap_or_default();
            let first_index = listed.first().map_or(0, |&(_, index)| index);
            let shards = Vec::from_iter(listed.iter().map(|&(shard, _)| shard));
            let has_span = |map: &Arc<ShardMap>| map.find_span([search.request.tenant.as_str()]).get_shards() == shards;
            let Some(shard_map) = self.generations.find_shard_map(first_index).filter(has_span) else {
                self.report_violation("partial_search", format!("`positions` names only the shards {shards:?}"));
                continue;
            };
            let positions = BTreeMap::from_iter(listed);
            // After a reindex, all positions are above the tokens of the old shards.
            let get_position = |token: &Token| match get_epoch(token.index) == get_epoch(first_index) {
                true => positions.get(&token.shard).copied().unwrap_or(LogIndex::MAX),
                false => first_index,
            };
            for token in search.request.tokens.iter().filter(|token| get_position(token) < token.index) {
                let position = get_position(token);
                self.report_violation("token_not_honored", format!("a search with {token:?} saw position {position}"));
            }
            let sample =
                DecodedSample { request: search.request, class_slot, hits: response.hits, shard_map, positions };
            tenants.entry(search.tenant).or_default().0.push(sample);
        }
        for document in self.write_log.list_documents() {
            if let Some((_, written_documents)) = tenants.get_mut(&self.corpus.get_tenant(document)) {
                written_documents.push(document);
            }
        }
        tenants.into_par_iter().for_each(|(tenant, (samples, written_documents))| {
            TenantSource { driver: self, tenant, samples, written_documents }.check(&oracle, versions);
        });
        Ok(())
    }
}

/// Every version of one tenant's documents that a sample saw, generated on demand.
struct TenantSource<'a> {
    driver: &'a Driver,
    tenant: TenantIndex,
    samples: Vec<DecodedSample>,
    /// In ascending order.
    written_documents: Vec<u64>,
}

impl TenantSource<'_> {
    fn check(&self, oracle: &Oracle, [last_version, first_version]: [FormatVersion; 2]) {
        let cases: Vec<_> =
            self.samples.iter().map(|sample| Case { request: &sample.request, hits: &sample.hits }).collect();
        let check_cases = |version| {
            Vec::from_iter(
                oracle.with_version(version).evaluate_batch(&cases, self).iter().map(|evaluation| evaluation.check()),
            )
        };
        let mut results = check_cases(last_version);
        if first_version != last_version {
            results = results.into_iter().zip(check_cases(first_version)).map(|(last, first)| last.or(first)).collect();
        }
        for (DecodedSample { request, class_slot, .. }, result) in self.samples.iter().zip(results) {
            let ranking = match (&request.text, &request.vector) {
                (Some(_), Some(_)) => "hybrid",
                (Some(_), None) => "keyword",
                (None, _) => "vector",
            };
            match result {
                Ok(recall) => {
                    if let Some(slot) = *class_slot {
                        let prefix =
                            if request.filter.is_some() && request.vector.is_some() { "filtered " } else { "" };
                        let mut classes = self.driver.classes.lock();
                        classes.get_minute(slot).recall.entry(format!("{prefix}{ranking}")).or_default().add(recall);
                    }
                    self.driver.checks.lock().add_recall(ranking, self.driver.get_size_class(self.tenant), recall)
                }
                Err(mismatch) => {
                    let cause = format!("{ranking} search {:?} of tenant {}: {mismatch}", request.text, request.tenant);
                    self.driver.report_violation("wrong_ranking", cause);
                }
            }
        }
    }

    fn visit_versions(&self, index: u64, mut visit: impl FnMut(&Document, &dyn Fn(usize) -> bool)) {
        let corpus = &self.driver.corpus;
        if self.written_documents.binary_search(&index).is_err() {
            return visit(&State::LOADED.generate_document(corpus, index), &|_| true);
        }
        let key = corpus.get_key(index);
        let get_position = |sample: &DecodedSample| sample.positions[&sample.shard_map.find_shard(&key)];
        let states = self.driver.write_log.list_states(index);
        let ends = states.iter().skip(1).map(|&(start, _)| start).chain([LogIndex::MAX]);
        for ((start, state), end) in states.iter().zip(ends) {
            let is_visible = |sample: usize| (*start..end).contains(&get_position(&self.samples[sample]));
            if let Some(state) = state.as_ref().filter(|_| (0..self.samples.len()).any(is_visible)) {
                visit(&state.generate_document(corpus, index), &is_visible);
            }
        }
    }
}

impl DocumentSource for TenantSource<'_> {
    fn scan<S: Send>(
        &self,
        create_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, &Document, &dyn Fn(usize) -> bool) + Sync,
    ) -> Vec<S> {
        let loaded = self.driver.corpus.get_tenant_range(self.tenant);
        let inserted = &self.written_documents[self.written_documents.partition_point(|&index| index < loaded.end)..];
        (loaded.start as usize..loaded.end as usize)
            .into_par_iter()
            .map(|index| index as u64)
            .chain(inserted.par_iter().copied())
            .with_min_len(MIN_CHUNK_DOCUMENTS)
            .fold(&create_state, |mut state, index| {
                self.visit_versions(index, |document, is_visible| visit(&mut state, document, is_visible));
                state
            })
            .collect()
    }
}
