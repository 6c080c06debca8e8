//! Changes a collection's settings while it serves.

use raftsearch_analyzer::Analyzer;
use raftsearch_metadata::{
    ClusterState, Collection, Command, Phase, ReindexCommand, plan_reindex, resolve_reindex_settings,
};
use raftsearch_model::{
    CollectionSettings, Error, ErrorCode, FormatVersion, ReindexRequest, ReindexStatus, Result, SettingsUpdate, Token,
};

use super::capacity::check_replica_memory;
use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;

impl Node {
    /// Begins to copy a collection into new shards, unless it has the requested settings or is being copied to them.
    /// Returns its current settings and the reindex in progress.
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
        let plan = |state: &ClusterState, source: &Collection| {
            let settings = resolve_reindex_settings(&source.settings, &request, Analyzer::CURRENT_VERSION);
            let running = state.extension.reindexes.get(&source.name);
            let command = match running.and_then(|it| Some((it, &state.find_generation(it.target)?.settings))) {
                Some((_, expected)) if *expected != settings => {
                    let CollectionSettings { shards, analyzer, .. } = expected;
                    let message = format!(
                        "collection \"{name}\" is being reindexed to `shards` {shards} and `analyzer` \"{analyzer}\"; \
                         wait for the end or cancel that"
                    );
                    return Err(Error::new(ErrorCode::AlreadyExists, message));
                }
                Some((reindex, _)) if reindex.max_documents_per_second == max_documents_per_second => return Ok(None),
                Some((reindex, _)) => ReindexCommand::SetRate(reindex.target, max_documents_per_second),
                None if settings == source.settings => return Ok(None),
                None => {
                    let target =
                        plan_reindex(state, source, id, settings, |node| member.multiraft.is_node_alive(node))?;
                    check_replica_memory(&member.runtime.memory, state, &target)?;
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
        context.change_collection(name, "a reindex", plan).await
    }

    /// Discards the copy of the reindex in progress. It fails with `not_found` if there is none, or it has switched.
    pub async fn cancel_reindex(&self, name: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let mut source = None;
        let plan = |state: &ClusterState, current: &Collection| match state
            .extension
            .reindexes
            .get(&current.name)
            .filter(|reindex| reindex.phase != Phase::Retiring)
        {
            Some(reindex) => {
                source = Some(current.id);
                Ok(Some(Command::Reindex(ReindexCommand::Cancel(reindex.target))))
            }
            None if source == Some(current.id) => Ok(None),
            None => Err(Error::new(
                ErrorCode::NotFound,
                format!("collection \"{name}\" has no reindex that has not switched yet"),
            )),
        };
        context.change_collection(name, "a reindex", plan).await.map(drop)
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
            let command =
                Command::UpdateSettings { collection: current.id, update: update.clone(), base_index: state.index };
            Ok((update.apply_to(&current.settings) != current.settings).then_some(command))
        };
        context.change_collection(name, "a change of the settings", plan).await
    }

    /// Returns tokens of the current shards of `name` that stand for `tokens`. If `name` is an alias, the tokens of other
    /// collections are left out, because it may have moved since they were issued.
    pub async fn resolve_tokens(&self, name: &str, mut tokens: Vec<Token>) -> Result<Vec<Token>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let entry = context.member.catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))?;
        let routes = &entry.routes;
        if let Some(token) = tokens.iter().find(|token| routes.name == name && !routes.has_issued(token)) {
            return Err(routes.create_foreign_token_error(token));
        }
        tokens.retain(|token| routes.has_issued(token));
        let mut tokens = routes.translate_tokens(&tokens)?;
        tokens.sort_unstable_by_key(|token| (token.shard, std::cmp::Reverse(token.index)));
        tokens.dedup_by_key(|token| token.shard);
        Ok(tokens)
    }
}

impl Context<'_> {
    /// Commits what `plan` returns for the collection or alias `name`, until it returns `None`.
    async fn change_collection(
        &self,
        name: &str,
        feature: &str,
        mut plan: impl FnMut(&ClusterState, &Collection) -> Result<Option<Command>>,
    ) -> Result<(CollectionSettings, Option<ReindexStatus>)> {
        self.sync_catalog().await?;
        loop {
            let state = self.member.catalog.get_state();
            let current = state.find_live_collection(state.aliases.get(name).map_or(name, String::as_str));
            let current = current.ok_or_else(|| create_not_found_error(name))?;
            state.version.check_feature(FormatVersion::V2, feature)?;
            match plan(&state, current)? {
                Some(command) => self.member.propose_command(command, self.deadline).await?,
                None => return Ok((current.settings.clone(), state.get_reindex_status(&current.name))),
            };
        }
    }
}
