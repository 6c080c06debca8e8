//! Other names of collections.
//!
//! A request that names an alias always brings the catalog up to date first, so a change takes effect on all nodes at
//! one instant.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_coordinator::{CollectionRoutes, RequestKey};
use raftsearch_metadata::{ClusterState, Command};
use raftsearch_model::{Error, ErrorCode, Result, check_collection_name};
use raftsearch_shard::WriteOrigin;

use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;

impl Node {
    /// Creates `alias`, or moves it to `collection` atomically.
    pub async fn set_alias(&self, alias: &str, collection: &str) -> Result<()> {
        check_collection_name(alias)?;
        self.change_alias(alias, Some(collection)).await
    }

    /// Removes `alias`.
    pub async fn remove_alias(&self, alias: &str) -> Result<()> {
        self.change_alias(alias, None).await
    }

    /// Returns the collection of each alias.
    pub async fn list_aliases(&self) -> Result<BTreeMap<String, String>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        Ok(context.member.catalog.get_state().aliases.clone())
    }

    async fn change_alias(&self, alias: &str, target: Option<&str>) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let mut has_proposed = false;
        let plan = |state: &ClusterState| {
            if target.is_none() && !has_proposed && !state.aliases.contains_key(alias) {
                return Err(Error::new(ErrorCode::NotFound, format!("alias \"{alias:.128}\" does not exist")));
            }
            if state.aliases.get(alias).map(String::as_str) == target {
                return Ok(None);
            }
            if state.collections.contains_key(alias) {
                return Err(Error::new(ErrorCode::AlreadyExists, format!("\"{alias}\" is the name of a collection")));
            }
            state.check_name_unreserved(alias)?;
            let find_id = |name| {
                state.find_live_collection(name).map(|found| found.id).ok_or_else(|| create_not_found_error(name))
            };
            let collection = target.map(find_id).transpose()?;
            has_proposed = true;
            Ok(Some(Command::SetAlias { alias: alias.to_owned(), collection, base_index: state.index }))
        };
        context.commit_request(plan).await
    }
}

impl Context<'_> {
    /// Returns the origin by which shards refuse this attempt after its job's end, if `name` is a restore job's.
    pub(super) fn resolve_restore_origin(&self, name: &str, origin: &WriteOrigin) -> Result<Option<WriteOrigin>> {
        let resolve = |_| {
            let state = self.member.catalog.get_state();
            state.find_by_write_name(name).ok_or_else(|| create_not_found_error(name))?;
            Ok(origin.with_restore_resolution(state.index))
        };
        raftsearch_model::parse_write_name(name).map(resolve).transpose()
    }

    /// Returns the `routes` of `name`. For a keyed write through an alias, they include the collections that it has recently stood for,
    /// and come with the origin of this attempt. Such a write is fenced if the alias has left `routes`.
    /// A keyed write of a restore job also gets an origin, and is fenced if the job has ended.
    pub(super) fn select_write_routes(
        &self,
        name: &str,
        routes: &Arc<CollectionRoutes>,
        idempotency_key: Option<RequestKey<'_>>,
    ) -> Result<(Arc<CollectionRoutes>, Option<WriteOrigin>)> {
        let Some(key) = idempotency_key.filter(|_| name != routes.name) else { return Ok((routes.clone(), None)) };
        if let Some(origin) = self.resolve_restore_origin(name, key.origin)? {
            return Ok((super::roles::select_writer_routes(name, routes)?, Some(origin)));
        }
        let snapshot = self.member.catalog.snapshot.load();
        if snapshot.state.aliases.get(name) != Some(&routes.name) {
            return Err(create_not_found_error(name));
        }
        let origin = Some(key.origin.with_alias_resolution(key.text, snapshot.state.index));
        let targets = snapshot.state.iter_earlier_alias_targets(name);
        let entries = Vec::from_iter(targets.filter_map(|target| snapshot.entries.get(&target.first_group)));
        if entries.is_empty() {
            return Ok((routes.clone(), origin));
        }
        Ok((Arc::new(routes.derive_alias_routes(entries.iter().map(|entry| &*entry.routes))?), origin))
    }
}
