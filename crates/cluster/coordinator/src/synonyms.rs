//! A collection's synonyms, and a cache of their analyzed forms.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{Result, SearchRequest, SynonymSet, TenantSynonyms};
use raftsearch_runtime::{HashMap, Pool};
use raftsearch_textquery::SynonymMap;

use crate::search::SearchResources;
use crate::{CollectionRoutes, Coordinator};

/// The cache is emptied when its sets exceed this size. Their analyzed forms take about ten times as much.
const MAX_CACHED_SET_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct CollectionSynonyms(ArcSwapOption<TenantSynonyms>);

/// A set as each language's analyzer analyzes it.
type AnalyzedMaps = Vec<(Analyzer, Arc<SynonymMap>)>;

/// One per node.
#[derive(Default)]
pub(crate) struct SynonymCache {
    /// By the address of the set, which the entry keeps alive.
    maps: HashMap<usize, (Arc<SynonymSet>, AnalyzedMaps)>,
    byte_count: usize,
}

impl CollectionRoutes {
    /// Replaces the synonyms of all tenants.
    pub fn set_synonyms(&self, synonyms: Option<Arc<TenantSynonyms>>) {
        self.synonyms.0.store(synonyms);
    }

    /// Returns the synonyms that apply to `request`.
    pub(crate) fn find_synonyms(&self, request: &SearchRequest) -> Option<Arc<SynonymSet>> {
        if request.text.is_none() || !request.use_synonyms {
            return None;
        }
        self.synonyms.0.load().as_ref()?.get(&request.tenant).cloned()
    }
}

impl Coordinator {
    /// Checks that each word and phrase of `set` can match in the collection.
    pub async fn check_synonyms(&self, routes: &CollectionRoutes, set: Arc<SynonymSet>) -> Result<()> {
        let analyzer = routes.analyzer;
        self.runtime.run_blocking(Pool::Compute, move || SynonymMap::check_entries(analyzer, &set)).await
    }

    /// Returns `set` as `analyzer` analyzes it.
    pub(crate) async fn load_synonym_map(
        &self,
        set: Arc<SynonymSet>,
        analyzer: Analyzer,
        resources: &SearchResources<'_>,
    ) -> Result<Arc<SynonymMap>> {
        let address = Arc::as_ptr(&set) as usize;
        let find_map = |cache: &Mutex<SynonymCache>| {
            cache.lock().maps.get(&address)?.1.iter().find(|(other, _)| *other == analyzer).map(|(_, map)| map.clone())
        };
        if let Some(map) = find_map(&self.synonym_cache) {
            return Ok(map);
        }
        let step_set = set.clone();
        let analyze = move |(): &mut (), _: &SearchRequest| Ok(Arc::new(SynonymMap::new(analyzer, &step_set)));
        let map = resources.run_step(&mut (), analyze).await?;
        let mut cache = self.synonym_cache.lock();
        if cache.byte_count > MAX_CACHED_SET_BYTES {
            let evicted = std::mem::take(&mut *cache);
            self.runtime.tasks.spawn_blocking(Pool::Search, Box::new(|| drop(evicted)));
        }
        cache.byte_count += set.get_byte_count();
        cache.maps.entry(address).or_insert((set, Vec::new())).1.push((analyzer, map.clone()));
        Ok(map)
    }
}
