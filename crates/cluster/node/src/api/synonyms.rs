//! Reads and replaces a tenant's synonyms.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use raftsearch_context::CollectionEntry;
use raftsearch_metadata::{ClusterState, Command, SynonymChange};
use raftsearch_model::{CollectionId, Result, SynonymPage, SynonymSet, parse_write_name};

use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;
use crate::text_settings::RequiredShards;

impl Node {
    /// Returns the synonyms of `tenant`. It is linearizable, and this node's later searches use at least these.
    pub async fn get_synonyms(&self, collection: &str, tenant: &str) -> Result<Arc<SynonymSet>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let entry = context.find_tenant_collection(collection, tenant)?;
        let state = context.member.catalog.get_state();
        context.persist_catalog(state.get_synonyms_index(tenant)).await?;
        Ok(state.synonyms.find_set(&entry.routes.name, tenant).cloned().unwrap_or_default())
    }

    /// Returns about 1 MiB of the synonyms of the tenants whose names follow `after`. It is linearizable.
    pub async fn export_synonyms(&self, collection: &str, after: Option<&str>) -> Result<SynonymPage> {
        const MAX_PAGE_BYTES: usize = 1 << 20;
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let catalog = &context.member.catalog;
        let entry = catalog.find_by_name_or_alias(collection).ok_or_else(|| create_not_found_error(collection))?;
        let synonyms = catalog.get_state().synonyms.collections.get(&entry.routes.name).cloned().unwrap_or_default();
        let (mut page, mut byte_count) = (SynonymPage::default(), 0);
        for (tenant, set) in synonyms.range::<str, _>((after.map_or(Unbounded, Excluded), Unbounded)) {
            if byte_count >= MAX_PAGE_BYTES {
                page.next = page.tenants.keys().next_back().cloned();
                break;
            }
            byte_count += tenant.len() + set.get_byte_count();
            page.tenants.insert(tenant.clone(), SynonymSet::clone(set));
        }
        Ok(page)
    }

    /// Replaces the synonyms of `tenant`. Each other node uses them once it has applied the metadata entry.
    pub async fn set_synonyms(&self, collection: &str, tenant: &str, set: SynonymSet) -> Result<()> {
        set.check()?;
        let context @ Context { member, .. } = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let (_permit, set) = (context.admit_request(collection, tenant).await?, Arc::new(set));
        context.sync_catalog().await?;
        let check_request = async {
            let entry = context.find_tenant_collection(collection, tenant)?;
            member.coordinator.check_synonyms(&entry.routes, set.clone()).await.map(|()| entry.routes.id)
        };
        let id = check_request.await;
        let plan = |state: &ClusterState| {
            if parse_write_name(collection).is_some() && state.find_by_write_name(collection).is_none() {
                return Err(create_not_found_error(collection));
            }
            super::roles::check_writer_role(state, collection, id.clone()?, tenant)?;
            Ok(plan_synonyms(state, id.clone()?, tenant, &set))
        };
        context.commit_request(plan).await?;
        let index = member.catalog.get_state().get_synonyms_index(tenant);
        context.persist_catalog(index).await?;
        context.wait_until_text_settings_hold(collection, index, RequiredShards::One).await
    }
}

/// Returns the command that gives `tenant` the synonyms `set` in the collection that has or had the generation `id`,
/// unless it has them or was dropped.
pub(super) fn plan_synonyms(
    state: &ClusterState,
    id: CollectionId,
    tenant: &str,
    set: &Arc<SynonymSet>,
) -> Option<Command> {
    let find_hidden = || state.find_hidden_collection(&state.find_generation(id)?.name).filter(|it| it.id == id);
    let current = state.find_successor(id).or_else(find_hidden)?;
    let old_set = state.synonyms.find_set(&current.name, tenant).cloned().unwrap_or_default();
    let change =
        SynonymChange { collection: current.id, tenant: tenant.to_owned(), set: set.clone(), base_index: state.index };
    (old_set != *set).then_some(Command::SetSynonyms(change))
}

impl Context<'_> {
    fn find_tenant_collection(&self, name: &str, tenant: &str) -> Result<Arc<CollectionEntry>> {
        let entry = self.member.catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))?;
        entry.routes.settings.check_tenant(tenant).map(|()| entry)
    }
}
