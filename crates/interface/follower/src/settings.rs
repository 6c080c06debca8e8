//! Gives the standby the settings and the synonyms of the source. It keeps its own `replicas`, and the follower of one tenant
//! changes no setting.

use std::collections::BTreeSet;

use raftsearch_model::{ErrorReason, ReindexRequest, SettingsUpdate, ShardChangesRequest, ShardStart, SynonymSet};

use crate::session::{Failure, Session, StepResult};
use crate::{CheckpointStore, CollectionApi};

impl<Api: CollectionApi, Store: CheckpointStore> Session<'_, Api, Store> {
    /// Copies the synonyms and the settings that change in place. One call runs at a time, so none writes an outdated value.
    pub async fn copy_settings(&self) -> StepResult {
        let _exclusion = self.settings_lock.lock().await;
        let (source, standby) = (self.follower.source, self.follower.standby);
        let expected = source.export_synonyms().await.map_err(Failure::from_source)?;
        let actual = standby.export_synonyms().await.map_err(Failure::from_standby)?;
        let mut tenants = BTreeSet::from_iter(expected.keys().chain(actual.keys()));
        tenants.retain(|&it| self.follower.tenant.is_none_or(|own| own == it) && expected.get(it) != actual.get(it));
        let update = if self.follower.tenant.is_none() { self.plan_update().await? } else { SettingsUpdate::default() };
        if tenants.is_empty() && update == SettingsUpdate::default() {
            return Ok(());
        }
        // The settings must not be those of another collection that has taken the source's name.
        let shards = self.list_reads(|_| true).into_iter().take(1).collect();
        let request = ShardChangesRequest { shards, limit: 1, ..self.follower.create_read_request() };
        let pages = source.read_shard_changes(request).await.map_err(Failure::from_source)?;
        if let Some(error) = pages.into_iter().find_map(|page| page.error)
            && matches!(error.reason, None | Some(ErrorReason::LostHistory))
        {
            return Err(Failure::from_source(error));
        }
        for tenant in tenants {
            let synonyms = expected.get(tenant).map(|set| SynonymSet::clone(set)).unwrap_or_default();
            standby.set_synonyms(&self.id, tenant, &synonyms).await.map_err(Failure::from_standby)?;
        }
        if update != SettingsUpdate::default() {
            standby.update_settings(update).await.map_err(Failure::from_standby)?;
        }
        Ok(())
    }

    async fn plan_update(&self) -> StepResult<SettingsUpdate> {
        let expected = self.follower.source.get_collection().await.map_err(Failure::from_source)?.settings;
        let actual = self.follower.standby.get_collection().await.map_err(Failure::from_standby)?.settings;
        Ok(SettingsUpdate {
            field_weights: Some(expected.field_weights).filter(|weights| *weights != actual.field_weights),
            max_shard_documents: expected
                .max_shard_documents
                .filter(|&count| Some(count) != actual.max_shard_documents),
            replicas: None,
        })
    }

    /// If the checkpoint asks for it, reindexes the standby to the routing, the analyzer and the vector type of the source, and
    /// waits for the end. Under other `hash` routing, the comparison of each shard would read all shards of the standby. With
    /// `needs_only_vector_type`, it returns as soon as that is equal.
    pub async fn align_standby(&self, needs_only_vector_type: bool) -> StepResult {
        let (source, standby) = (self.follower.source, self.follower.standby);
        while self.state.borrow().checkpoint.needs_alignment {
            let expected = source.get_collection().await.map_err(Failure::from_source)?.settings;
            let info = standby.get_collection().await.map_err(Failure::from_standby)?;
            let has_vector_type = expected.vector_type == info.settings.vector_type;
            if has_vector_type && needs_only_vector_type {
                return Ok(());
            }
            if self.follower.tenant.is_some() {
                if !has_vector_type {
                    return Err(Failure::Other(anyhow::anyhow!("its `vector_type` differs from that of the source")));
                }
            } else {
                let modulus = fetch_modulus(source).await.map_err(Failure::from_source)?;
                let has_layout = modulus == fetch_modulus(standby).await.map_err(Failure::from_standby)?;
                let request = ReindexRequest {
                    shards: (!has_layout).then_some(modulus.unwrap_or(expected.shards)),
                    routing: (!has_layout).then_some(expected.routing),
                    analyzer: Some(expected.analyzer).filter(|analyzer| *analyzer != info.settings.analyzer),
                    vector_type: (!has_vector_type).then_some(expected.vector_type),
                    max_documents_per_second: None,
                };
                if request != ReindexRequest::default() {
                    if info.reindex.is_none() {
                        tracing::info!(last_error = info.reindex_error, "the standby is reindexed to match the source");
                        standby.begin_reindex(request).await.map_err(Failure::from_standby)?;
                    }
                    self.wait_until_due(2, |_| false).await;
                    continue;
                }
            }
            self.state.borrow_mut().checkpoint.needs_alignment = false;
        }
        Ok(())
    }
}

/// Returns [`raftsearch_model::ShardRange::modulus`] of the current shards of `collection`.
async fn fetch_modulus(collection: &impl CollectionApi) -> raftsearch_model::Result<Option<u32>> {
    let request = ShardChangesRequest { start: Some(ShardStart::Now), ..ShardChangesRequest::default() };
    Ok(collection.read_shard_changes(request).await?.first().and_then(|page| page.range?.modulus).map(u32::from))
}
