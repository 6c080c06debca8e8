//! Changes a collection's settings while it serves.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_analyzer::Analyzer;
use raftsearch_context::CollectionEntry;
use raftsearch_context::check_replica_memory;
use raftsearch_metadata::{
    ClusterState, Collection, Command, Phase, ReindexCommand, plan_reindex, resolve_reindex_settings,
};
use raftsearch_model::{
    CollectionId, CollectionSettings, Error, ErrorCode, FeedCursor, HashedToken, Position, ReindexRequest,
    ReindexStatus, Result, Routing, SettingsUpdate, Token,
};
use raftsearch_routing::{ShardMap, TenantSizes};

use super::capacity::check_copy_space;
use super::requests::create_committed_error;
use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;
use crate::text_settings::RequiredShards;

const TENANT_PAGE_SIZE: usize = 100_000;

impl Node {
    /// Begins to copy a collection into new shards, unless it has the requested settings or is being copied to them.
    /// A request that names tenant routing also replaces ranges that no longer fit the tenants' sizes.
    /// Returns the current settings and the reindex in progress.
    pub async fn begin_reindex(
        &self,
        name: &str,
        request: ReindexRequest,
    ) -> Result<(CollectionSettings, Option<ReindexStatus>)> {
        request.check()?;
        request
            .analyzer
            .iter()
            .try_for_each(|analyzer| Analyzer::new(analyzer, Analyzer::CURRENT_VERSION).map(drop))?;
        let context @ Context { member, .. } = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let (id, max_documents_per_second) = (member.runtime.random.generate_u64(), request.max_documents_per_second);
        let sizes = Box::pin(context.measure_tenants(name, &request)).await?;
        let plan = |state: &ClusterState, source: &Collection| {
            let settings =
                resolve_reindex_settings(&source.settings, &request, Analyzer::select_version(state.version));
            settings.check_vector_type(state.version)?;
            settings.routing.check(settings.multi_tenant, state.version)?;
            let running = state.reindexes.get(&source.name);
            let is_unchanged = settings == source.settings && !changes_initial_count(&request, source);
            let command = match running.and_then(|it| Some((it, &state.find_generation(it.target)?.settings))) {
                // The cluster version, and with it the latest analyzer version, may have risen since the reindex began.
                Some((_, expected))
                    if *expected != resolve_reindex_settings(&source.settings, &request, expected.analyzer_version) =>
                {
                    let CollectionSettings { shards, routing, analyzer, vector_type, .. } = expected;
                    let message = format!(
                        "collection \"{name}\" is being reindexed to `shards` {shards} and `analyzer` \"{analyzer}\", \
                         with `vector_type` {vector_type} and `routing` \"{routing}\"; wait for the end or cancel that"
                    );
                    return Err(Error::new(ErrorCode::AlreadyExists, message));
                }
                Some((reindex, _)) if reindex.max_documents_per_second == max_documents_per_second => return Ok(None),
                Some((reindex, _)) => ReindexCommand::SetRate(reindex.target, max_documents_per_second),
                None if is_unchanged && request.routing != Some(Routing::Tenant) => return Ok(None),
                None if state.iter_splits(source.id).next().is_some() => {
                    let message =
                        format!("a shard of collection \"{name}\" is being split; repeat the request after that");
                    return Err(Error::new(ErrorCode::Overloaded, message));
                }
                None => {
                    let shard_map = match (settings.routing, &sizes) {
                        (Routing::Hash, _) => ShardMap::create_hashed(settings.shards),
                        (Routing::Tenant, Some((measured_id, sizes))) if *measured_id == source.id => {
                            let shard_map = sizes.create_shard_map(settings.shards);
                            if is_unchanged && !sizes.is_improvement(&source.shard_map, &shard_map) {
                                return Ok(None);
                            }
                            shard_map
                        }
                        // A reindex has finished since `measure_tenants`, so the ranges are new.
                        (Routing::Tenant, _) if is_unchanged => return Ok(None),
                        (Routing::Tenant, _) => {
                            let message = format!("collection \"{name}\" has changed while its tenants were counted");
                            return Err(Error::new(ErrorCode::Overloaded, message));
                        }
                    };
                    let mut target = plan_reindex(state, source, id, settings, shard_map.into(), |node| {
                        member.multiraft.get_node_condition(node)
                    })?;
                    target.set_initial_shard_count(
                        state,
                        request.shards.is_none().then(|| source.get_initial_shard_count()),
                    );
                    state.check_founders(&target)?;
                    check_replica_memory(&member.runtime.memory, state, &target)?;
                    check_copy_space(member, source, &target)?;
                    ReindexCommand::Begin {
                        source: source.id,
                        target,
                        max_documents_per_second,
                        base_index: state.index,
                    }
                }
            };
            Ok(Some(Command::Reindex(command)))
        };
        context.change_collection(name, plan).await
    }

    /// Discards the copy of the reindex in progress. It fails with `not_found` if there is none, or it has switched.
    pub async fn cancel_reindex(&self, name: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| {
            let current = find_collection(state, name)?;
            let reindex = state.reindexes.get(&current.name).filter(|it| it.phase != Phase::Retiring);
            let target = reindex.ok_or_else(|| create_no_reindex_error(name))?.target;
            Ok(Some(Command::Reindex(ReindexCommand::Cancel(target))))
        };
        context.commit_request(plan).await
    }

    /// Changes the replica count or the default field weights. Replicas are added and removed in the background.
    pub async fn update_settings(
        &self,
        name: &str,
        update: SettingsUpdate,
    ) -> Result<(CollectionSettings, Option<ReindexStatus>)> {
        update.check()?;
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState, current: &Collection| {
            let settings = update.apply_to(&current.settings);
            settings.check_max_shard_documents(state.version)?;
            if settings.replicas > current.settings.replicas {
                let resized =
                    plan_reindex(state, current, current.id, settings.clone(), current.shard_map.clone(), |_| true)?;
                check_replica_memory(&context.member.runtime.memory, state, &resized)?;
            }
            let command =
                Command::UpdateSettings { collection: current.id, update: update.clone(), base_index: state.index };
            Ok((settings != current.settings).then_some(command))
        };
        let description = context.change_collection(name, plan).await?;
        if update.field_weights.is_some() {
            let index = context.member.catalog.get_state().index;
            context.persist_catalog(index).await?;
            context.wait_until_text_settings_hold(name, index, RequiredShards::All).await?;
        }
        Ok(description)
    }

    /// Returns tokens of the current shards of `name` that stand for `tokens`. If `name` is an alias, the tokens of other
    /// collections are left out, because it may have moved since they were issued. A token of no known collection is lost.
    pub async fn resolve_tokens(&self, name: &str, tokens: Vec<Token>) -> Result<Vec<Token>> {
        let (context, tokens) = (&self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?, &tokens);
        context.sync_catalog().await?;
        let resolve = |entry: Arc<CollectionEntry>| async move {
            let routes = &entry.routes;
            context.check_foreign_tokens(routes, tokens).await?;
            let tokens =
                Vec::from_iter(tokens.iter().copied().filter(|it| routes.name == name || routes.has_issued(it)));
            context.member.coordinator.resolve_tokens(routes, &tokens, context.deadline).await
        };
        context.run_on_collection(name, |_| false, resolve).await
    }

    /// Returns `tokens` with their hashes, unless a shard's log contradicts one of `expected`. Both must have been resolved.
    pub async fn hash_tokens(
        &self,
        name: &str,
        tokens: &[Token],
        expected: &[HashedToken],
    ) -> Result<Vec<HashedToken>> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        let unknown = tokens.iter().map(|&token| HashedToken { token, hash: Default::default() });
        let requested = &Vec::from_iter(expected.iter().copied().chain(unknown));
        let hash = |entry: Arc<CollectionEntry>| async move {
            member.coordinator.hash_tokens(&entry.routes, requested, deadline).await
        };
        Ok(context.run_on_collection(name, |_| false, hash).await?.split_off(expected.len()))
    }

    /// Fails with `invalid_token` unless the collection with the name or alias `name` has the position of `token`.
    pub async fn check_token(&self, name: &str, token: Token, timeout: Duration) -> Result<()> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, timeout).await?;
        let check = |entry: Arc<CollectionEntry>| async move {
            if super::splits::has_unknown_shard(&entry.routes, [&token]) || !entry.routes.has_issued(&token) {
                Box::pin(context.confirm_shard_map(&entry.routes)).await?;
                Box::pin(context.check_foreign_tokens(&entry.routes, &[token])).await?;
            }
            member.coordinator.resolve_tokens(&entry.routes, &[token], deadline).await.map(drop)
        };
        context.run_on_collection(name, |_| false, check).await
    }

    /// Returns a token that stands for no write, and that only the collection with the name or alias `name` accepts.
    pub async fn create_initial_token(&self, name: &str) -> Result<Token> {
        Ok(self.find_current_entry(name).await?.routes.create_initial_token())
    }

    /// Returns the own name of the collection with the name or alias `name`, if it has issued `token`.
    pub async fn resolve_pinned_name(&self, name: &str, token: &Token) -> Result<String> {
        let entry = self.find_current_entry(name).await?;
        if !entry.routes.has_issued(token) {
            let message = format!("\"{name}\" now names another collection than that of the token \"{token}\"");
            return Err(Error::new(ErrorCode::InvalidToken, message));
        }
        Ok(entry.routes.name.clone())
    }

    /// Returns the shards that the positions of `cursor` belong to, if the collection or alias `name` has or had them.
    pub async fn find_cursor_shards(&self, name: &str, cursor: &FeedCursor) -> Result<Option<Arc<ShardMap>>> {
        let token = Token::new(cursor.collection, 0, Position::default());
        let find_map = |entry: Arc<CollectionEntry>| entry.routes.get_translator().find_issuer(&token).cloned();
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let find_current = || context.member.catalog.find_by_name_or_alias(name).and_then(find_map);
        if find_current().is_none_or(|shard_map| shard_map.get_id_limit() < cursor.positions.len()) {
            context.sync_catalog().await?;
        }
        let shard_map = find_current().filter(|shard_map| shard_map.has_cursor_shards(cursor));
        Ok(shard_map.and_then(|shard_map| match shard_map.get_id_limit() == cursor.positions.len() {
            true => Some(shard_map),
            false => shard_map.revert_splits(cursor.positions.len()).map(Arc::new),
        }))
    }

    async fn find_current_entry(&self, name: &str) -> Result<Arc<CollectionEntry>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        context.member.catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))
    }
}

/// Returns the collection that has the name or alias `name`.
fn find_collection<'a>(state: &'a ClusterState, name: &str) -> Result<&'a Collection> {
    let current = state.find_live_collection(state.aliases.get(name).map_or(name, String::as_str));
    current.ok_or_else(|| create_not_found_error(name))
}

fn create_no_reindex_error(name: &str) -> Error {
    Error::new(ErrorCode::NotFound, format!("collection \"{name}\" has no reindex that has not switched yet"))
}

/// Returns whether `request` names another shard count than a user has last asked for. Then it repeats no reindex, even
/// if splits have led to that count.
fn changes_initial_count(request: &ReindexRequest, source: &Collection) -> bool {
    request.shards.is_some_and(|count| count != source.get_initial_shard_count())
}

impl Context<'_> {
    /// Returns the id and the tenants of the collection or alias `name`, if `request` may have to cut tenant ranges.
    async fn measure_tenants(
        &self,
        name: &str,
        request: &ReindexRequest,
    ) -> Result<Option<(CollectionId, TenantSizes)>> {
        let Self { member, deadline, .. } = *self;
        self.sync_catalog().await?;
        let needs_sizes = |entry: &CollectionEntry| {
            let (state, current) = (member.catalog.get_state(), &entry.routes.settings);
            let settings = resolve_reindex_settings(current, request, Analyzer::select_version(state.version));
            settings.routing == Routing::Tenant
                && settings.routing.check(settings.multi_tenant, state.version).is_ok()
                && (request.routing.is_some()
                    || settings != *current
                    || state.find_generation(entry.routes.id).is_some_and(|it| changes_initial_count(request, it)))
                && !state.reindexes.contains_key(&entry.routes.name)
        };
        if !member.catalog.find_by_name_or_alias(name).is_some_and(|entry| needs_sizes(&entry)) {
            return Ok(None);
        }
        let measure = |entry: Arc<CollectionEntry>| async move {
            let (mut sizes, mut after) = (TenantSizes::default(), Some(String::new()));
            while let Some(last_tenant) = after {
                let page =
                    member.coordinator.list_tenants(&entry.routes, &last_tenant, TENANT_PAGE_SIZE, deadline).await?;
                after = page.get(TENANT_PAGE_SIZE - 1).map(|(tenant, _)| tenant.clone());
                sizes.extend(page);
            }
            Ok(Some((entry.routes.id, sizes)))
        };
        self.run_on_collection(name, |_| false, measure).await.map_err(|error| match error.code {
            ErrorCode::ShardsUnreachable => Error::new(
                ErrorCode::NoQuorum,
                format!("the reindex has not begun, because it cannot count the tenants: {error}"),
            ),
            _ => error,
        })
    }

    /// Commits what `plan` returns for the collection or alias `name`, and returns the collection's state afterwards.
    async fn change_collection(
        &self,
        name: &str,
        plan: impl Fn(&ClusterState, &Collection) -> Result<Option<Command>>,
    ) -> Result<(CollectionSettings, Option<ReindexStatus>)> {
        let mut resolved_name = None;
        let plan_command = |state: &ClusterState| {
            let current = find_collection(state, name)?;
            resolved_name = Some(current.name.clone());
            plan(state, current)
        };
        let recorded = self.commit_described_request(name, plan_command).await?;
        let state = self.member.catalog.get_state();
        let name = resolved_name.as_ref().or(state.aliases.get(name)).map_or(name, String::as_str);
        let description = recorded.or_else(|| state.describe_collection(name));
        description.ok_or_else(|| create_committed_error(create_not_found_error(name)))
    }
}
