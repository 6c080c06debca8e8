//! The state that all requests of a run share.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use raftsearch_model::Token;
use raftsearch_workload::{Corpus, TenantIndex, Write};

use crate::arguments::{RunOptions, Share};
use crate::http::Endpoints;
use crate::profiling::ProfileSampler;
use crate::reindexing::Generations;
use crate::report::{Checks, ClassMinutes};
use crate::verification::Sample;
use crate::write_log::WriteLog;

const TOKENS_PER_AGENT: usize = 3;
/// See [`Corpus::get_search_index`].
const SEARCH_PERIOD: Duration = Duration::from_secs(300);

pub(crate) struct Driver {
    pub options: RunOptions,
    pub corpus: Corpus,
    pub endpoints: Endpoints,
    /// `/v1/collections/NAME`.
    pub collection_path: String,
    /// The collection's shard count, once the collection has been opened.
    pub generations: Generations,
    pub write_log: WriteLog,
    pub profile_sampler: ProfileSampler,
    pub checks: Mutex<Checks>,
    pub classes: Mutex<ClassMinutes>,
    /// The number of phases that have begun.
    pub phase_count: AtomicUsize,
    start_time: Instant,
    pub samples: Mutex<Vec<Sample>>,
    pub next_search_index: AtomicU64,
    pub next_write_index: AtomicU64,
    /// The documents that `import` events have added.
    pub imported_count: AtomicU64,
    /// This instance's fraction of the offered rate.
    pub traffic_fraction: f64,
    /// For each tenant, whether this instance sends its traffic.
    is_driven: Vec<bool>,
    /// For each agent, the tokens of the last writes, oldest first.
    agent_tokens: Vec<Mutex<Vec<Token>>>,
}

impl Driver {
    /// Creates the driver. Needs a runtime.
    pub fn new(options: RunOptions) -> Result<Self> {
        raftsearch_model::check_collection_name(&options.collection.collection)?;
        let corpus = Corpus::new(options.corpus.to_spec());
        let endpoints = Endpoints::new(
            options.cluster.api_key.as_deref(),
            options.cluster.ca_file.clone(),
            options.traffic.connections,
        )?;
        options.cluster.urls.iter().try_for_each(|url| endpoints.add(url))?;

        let (min_size, max_size) = options.traffic.tenant_sizes.unwrap_or((0, u64::MAX));
        let sizes: Vec<u64> =
            (0..corpus.get_spec().tenant_count).map(|tenant| corpus.get_tenant_size(tenant)).collect();
        let is_in_range = |size: &u64| (min_size..=max_size).contains(size);
        let mut is_driven = select_tenants(&sizes, options.traffic.share);
        is_driven.iter_mut().zip(&sizes).for_each(|(is_driven, size)| *is_driven &= is_in_range(size));
        let total_size: u64 = sizes.iter().copied().filter(is_in_range).sum();
        ensure!(total_size > 0, "no tenant has {min_size} to {max_size} documents, as --tenant-sizes asks");
        let driven_size: u64 = sizes.iter().zip(&is_driven).map(|(size, &is_driven)| size * u64::from(is_driven)).sum();

        Ok(Self {
            endpoints,
            collection_path: format!("/v1/collections/{}", options.collection.collection),
            generations: Generations::default(),
            write_log: WriteLog::new(options.corpus.documents),
            profile_sampler: ProfileSampler::default(),
            checks: Mutex::default(),
            classes: Mutex::default(),
            phase_count: AtomicUsize::new(0),
            start_time: Instant::now(),
            samples: Mutex::default(),
            next_search_index: AtomicU64::new(0),
            next_write_index: AtomicU64::new(0),
            imported_count: AtomicU64::new(0),
            traffic_fraction: driven_size as f64 / total_size as f64,
            is_driven,
            agent_tokens: (0..corpus.get_agent_count()).map(|_| Mutex::default()).collect(),
            corpus,
            options,
        })
    }

    pub fn is_tenant_driven(&self, tenant: TenantIndex) -> bool {
        self.is_driven[tenant as usize]
    }

    /// Returns the index of this instance's next search. `traffic_fraction` must not be 0.
    pub fn take_search_index(&self) -> u64 {
        let period = self.start_time.elapsed().as_secs() / SEARCH_PERIOD.as_secs();
        loop {
            let index = self.corpus.get_search_index(period, self.next_search_index.fetch_add(1, Relaxed));
            if self.is_tenant_driven(self.corpus.get_search_tenant(index)) {
                return index;
            }
        }
    }

    /// Returns this instance's next write. `traffic_fraction` must not be 0.
    pub fn take_write(&self) -> Write {
        loop {
            let write = self.corpus.generate_write(self.next_write_index.fetch_add(1, Relaxed));
            if self.is_tenant_driven(write.tenant) {
                return write;
            }
        }
    }

    pub fn get_agent_tokens(&self, agent: usize) -> Vec<Token> {
        self.agent_tokens[agent].lock().clone()
    }

    pub fn add_agent_token(&self, agent: usize, token: Token) {
        let mut tokens = self.agent_tokens[agent].lock();
        if tokens.len() == TOKENS_PER_AGENT {
            tokens.remove(0);
        }
        tokens.push(token);
    }

    /// Returns the path of a document. Generated ids and tenants need no escaping.
    pub fn get_document_path(&self, index: u64) -> String {
        let key = self.corpus.get_key(index);
        format!("{}/documents/{}?tenant={}", self.collection_path, key.id, key.tenant)
    }

    /// Returns the power of ten at or below the size of `tenant`.
    pub fn get_size_class(&self, tenant: TenantIndex) -> u64 {
        10u64.pow(self.corpus.get_tenant_size(tenant).max(1).ilog10())
    }

    pub fn report_violation(&self, name: &str, example: String) {
        self.checks.lock().violations.entry(name.to_owned()).or_default().add(example);
    }
}

/// Gives each tenant, largest first, to the instance with the fewest documents, and returns those of `share`.
fn select_tenants(sizes: &[u64], share: Share) -> Vec<bool> {
    let mut loads: BinaryHeap<_> = (0..share.count).map(|index| Reverse((0, index))).collect();
    sizes
        .iter()
        .map(|size| {
            let Reverse((load, index)) = &mut *loads.peek_mut().expect("there is at least one instance");
            *load += size;
            *index == share.index
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_partition_the_tenants_evenly() {
        let select = |index| select_tenants(&[6, 3, 2, 1], Share { index, count: 2 });
        assert_eq!([select(0), select(1)], [[true, false, false, false], [false, true, true, true]]);
    }
}
