//! Keeps the tokens and idempotency keys of shards that a reindex has replaced meaningful, and fills the new shards.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{DocumentKey, ExpectedVersion, LogIndex, Operation, Result, SearchRequest, ShardId, Token};
use raftsearch_routing::{Lineage, ShardMap, StaleRoute, TokenTranslator};
use raftsearch_runtime::Instant;
use raftsearch_shard::{Command, DeletedVersion, Fence, Import, VersionOrigin, decode_output};

use crate::protocol::{LeaderAction, LeaderReply};
use crate::{CollectionRoutes, Coordinator, GroupRoute, LeaderFailure};

const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(1);

/// How a collection's shards relate to those that they replace.
#[derive(Clone, Default)]
pub struct Generation {
    /// Whether writes must wait, because the shards are still being filled or their predecessors may still serve reads.
    pub is_closed: bool,
    /// Whether the shards have been replaced, so that a write only asks what they remember of it.
    pub is_retired: bool,
    /// Whether an alias has left their collection. Their idempotency keys may still change, so a lookup is proposed.
    pub is_earlier_alias_target: bool,
    /// Whether the shards began at format version 1.
    pub began_at_version_1: bool,
    /// All replaced generations.
    pub lineage: Arc<Lineage>,
    /// The replaced generations that still remember their idempotency keys, oldest first.
    pub retired_routes: Vec<Arc<CollectionRoutes>>,
    /// The children of the splits that have not ended, which may not have been derived yet.
    pub new_children: Vec<ShardId>,
    /// Who may access the documents.
    pub roles: crate::RoleView,
}

impl PartialEq for Generation {
    fn eq(&self, other: &Self) -> bool {
        (self.is_closed, self.is_retired, &self.lineage) == (other.is_closed, other.is_retired, &other.lineage)
            && self.new_children == other.new_children
            && self.roles == other.roles
            && self.retired_routes.iter().map(Arc::as_ptr).eq(other.retired_routes.iter().map(Arc::as_ptr))
    }
}

/// Returns whether `result` says that the shards have not applied the write, because they are dropped, frozen or replaced.
pub fn is_fenced<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(StaleRoute::is_fence)
}

/// Returns the shard that stores `version`, or `None` if every shard does.
fn find_version_shard(shard_map: &ShardMap, version: &DeletedVersion) -> Option<ShardId> {
    let shard = shard_map.find_record_shard(version.get_tenant_digest(), version.key_hash);
    shard.filter(|_| version.origin != Some(VersionOrigin::CopyGeneration))
}

impl CollectionRoutes {
    /// Returns the routes of a keyed write through an alias that has moved here from `earlier_targets`, oldest first.
    pub fn derive_alias_routes<'a>(&self, earlier_targets: impl IntoIterator<Item = &'a Self>) -> Result<Self> {
        let mut retired_routes = Vec::new();
        for target in earlier_targets {
            for routes in target.generation.retired_routes.iter().map(AsRef::as_ref).chain([target]) {
                let generation =
                    Generation { is_retired: true, is_earlier_alias_target: true, ..Generation::default() };
                retired_routes.push(Arc::new(routes.derive_generation_routes(generation)?));
            }
        }
        retired_routes.extend_from_slice(&self.generation.retired_routes);
        self.derive_generation_routes(Generation { retired_routes, ..self.generation.clone() })
    }

    /// Returns routes to the same shards, with `generation`.
    pub(crate) fn derive_generation_routes(&self, generation: Generation) -> Result<Self> {
        Ok(Self { generation, ..self.derive_routes(self.settings.clone())? })
    }

    /// Returns whether `token` is from these shards or from some that they have replaced.
    pub fn has_issued(&self, token: &Token) -> bool {
        self.get_translator().find_issuer(token).is_some()
    }

    /// Checks `operation` against the settings, and the token of its `if_version` as far as its shard cannot.
    pub fn check_operation(&self, operation: &Operation) -> Result<()> {
        self.settings.check_operation(operation)?;
        let Some(ExpectedVersion::Token(token)) = &operation.if_version else { return Ok(()) };
        self.get_translator().check_expected_version(token, &operation.key)
    }

    /// Returns what checks and translates the collection's tokens.
    pub fn get_translator(&self) -> TokenTranslator<'_> {
        TokenTranslator { id: self.id, name: &self.name, shard_map: &self.shard_map, lineage: &self.generation.lineage }
    }
}

impl Coordinator {
    /// Returns `request` with tokens of the shards of its span. The other shards have no write that it could reflect.
    pub(crate) async fn translate_search<'a>(
        &self,
        routes: &CollectionRoutes,
        request: &'a SearchRequest,
        deadline: Instant,
    ) -> Result<Cow<'a, SearchRequest>> {
        let is_translated = {
            let span = std::cell::LazyCell::new(|| routes.find_search_span(request));
            request.tokens.iter().all(|token| {
                token.is_from(routes.id) && span.has_shard(token.shard) && routes.shard_map.has_token_shard(token)
            })
        };
        if is_translated {
            return Ok(Cow::Borrowed(request));
        }
        let tokens = routes.get_translator().translate_search_tokens(request)?;
        Box::pin(self.resolve_tokens(routes, &routes.get_translator().list_unproven_tokens(request), deadline)).await?;
        Ok(Cow::Owned(SearchRequest { tokens, ..request.clone() }))
    }

    /// Returns whether a shard of `routes` refuses reads as replaced, or `None` if that is unknown.
    pub async fn has_retired_shard(&self, routes: &CollectionRoutes, deadline: Instant) -> Option<bool> {
        let action = LeaderAction::Get(DocumentKey::new("", ""));
        let results = join_all(
            routes
                .shard_map
                .iter_shards()
                .map(|shard| self.call_leader(routes.get_group(shard), action.clone(), deadline)),
        )
        .await;
        let is_retired = results.iter().any(|result| matches!(result, Err(LeaderFailure::Dropped)));
        (is_retired || results.iter().all(Result::is_ok)).then_some(is_retired)
    }

    /// Divides `page` among the shards of `target`, and commits it. Returns the log index of each entry. After an
    /// error, the same or a later page of changes may be imported again.
    pub async fn import_changes(
        &self,
        source_map: &ShardMap,
        target: &CollectionRoutes,
        page: Import,
        deadline: Instant,
    ) -> Result<Vec<(ShardId, LogIndex)>> {
        let (Import { source, is_bulk, changes, deleted_versions }, shard_map) = (page, &target.shard_map);
        let mut batches = BTreeMap::<ShardId, Import>::new();
        for change in changes {
            batches.entry(shard_map.find_shard(change.get_key())).or_default().changes.push(change);
        }
        // A child also has the records that its sibling has inherited, and may have replaced since.
        let is_inherited = |version: &DeletedVersion| {
            source_map.get_parent(source).is_some()
                && find_version_shard(source_map, version).is_some_and(|it| it != source)
        };
        for version in deleted_versions.into_iter().filter(|version| !is_inherited(version)) {
            let mut add_version = |shard| batches.entry(shard).or_default().deleted_versions.push(version);
            match find_version_shard(shard_map, &version) {
                Some(shard) => add_version(shard),
                None if source == source_map.get_first_shard()
                    || find_version_shard(source_map, &version).is_some() =>
                {
                    shard_map.iter_shards().for_each(add_version);
                }
                None => {}
            }
        }
        let imports = batches.into_iter().map(|(shard, batch)| async move {
            let command = Command::Import(Import { source, is_bulk, ..batch });
            let reply = self.offer_steadily(target.get_group(shard), &command, deadline).await;
            let reply = reply.map_err(|failure| target.describe_write_failure(shard, failure))?;
            decode_output(&reply.output).map(|_| (shard, reply.index))
        });
        join_all(imports).await.into_iter().collect()
    }

    /// Commits an entry without effect in each shard of a reindex. It waits wherever an entry of the switch would. Returns
    /// whether all have committed.
    pub async fn probe_commits(&self, source: &CollectionRoutes, target: &CollectionRoutes, deadline: Instant) -> bool {
        let commands = [(source, Command::SetFence(Fence::default())), (target, Command::Import(Import::default()))];
        let probes = commands.iter().flat_map(|(routes, command)| {
            routes.shard_map.iter_shards().map(|shard| self.offer_steadily(routes.get_group(shard), command, deadline))
        });
        join_all(Vec::from_iter(probes)).await.iter().all(Result::is_ok)
    }

    /// Offers `command` to an overloaded leader until `deadline`. Its backoff stays short, because clients whose writes
    /// are refused at once would otherwise take all the capacity that becomes free.
    async fn offer_steadily(
        &self,
        route: &GroupRoute,
        command: &Command,
        deadline: Instant,
    ) -> Result<LeaderReply, LeaderFailure> {
        let action = LeaderAction::Propose(command.encode());
        loop {
            let last_offer = deadline.min(self.runtime.now() + BACKOFF_RESET_INTERVAL);
            match self.offer_to_leader(route, action.clone(), last_offer, deadline).await {
                Err(LeaderFailure::Overloaded) if last_offer < deadline => {}
                result => return result,
            }
        }
    }
}
