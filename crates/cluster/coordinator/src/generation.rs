//! Keeps the tokens and idempotency keys of shards that a reindex has replaced meaningful, and fills the new shards.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use raftsearch_model::{
    DocumentKey, Error, ErrorCode, ExpectedVersion, FormatVersion, Lineage, LogIndex, Operation, ReplacedGeneration,
    Result, SearchRequest, ShardId, Token,
};
use raftsearch_runtime::Instant;
use raftsearch_shard::{Command, Import, VersionOrigin, decode_output};

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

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
}

impl PartialEq for Generation {
    fn eq(&self, other: &Self) -> bool {
        (self.is_closed, self.is_retired, &self.lineage) == (other.is_closed, other.is_retired, &other.lineage)
            && self.retired_routes.iter().map(Arc::as_ptr).eq(other.retired_routes.iter().map(Arc::as_ptr))
    }
}

/// Returns whether `result` says that the shards have not applied the write, because they are dropped, frozen or replaced.
pub fn is_fenced<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::CollectionNotFound)
}

fn compute_greatest_common_divisor(left: u32, right: u32) -> u32 {
    if right == 0 { left } else { compute_greatest_common_divisor(right, left % right) }
}

impl CollectionRoutes {
    /// Returns the routes of a keyed write through an alias that has moved here from `earlier_targets`, oldest first.
    pub fn derive_alias_routes<'a>(&self, earlier_targets: impl IntoIterator<Item = &'a Self>) -> Result<Self> {
        let mut retired_routes = Vec::new();
        for target in earlier_targets {
            for routes in target.generation.retired_routes.iter().map(AsRef::as_ref).chain([target]) {
                let generation =
                    Generation { is_retired: true, is_earlier_alias_target: true, ..Generation::default() };
                retired_routes.push(Arc::new(Self { generation, ..routes.derive_routes(routes.settings.clone())? }));
            }
        }
        retired_routes.extend_from_slice(&self.generation.retired_routes);
        let generation = Generation { retired_routes, ..self.generation.clone() };
        Ok(Self { generation, ..self.derive_routes(self.settings.clone())? })
    }

    /// Returns whether `token` is from these shards or from some that they have replaced.
    pub fn has_issued(&self, token: &Token) -> bool {
        token.is_from(self.id) || self.find_ancestor(token).is_some()
    }

    /// Checks `operation` against the settings, and the token of its `if_version` as far as its shard cannot.
    pub fn check_operation(&self, operation: &Operation, cluster_version: FormatVersion) -> Result<()> {
        self.settings.check_operation(operation)?;
        let Some(ExpectedVersion::Token(token)) = &operation.if_version else { return Ok(()) };
        cluster_version.check_feature(FormatVersion::V4, "a token in `if_version`")?;
        let shard_count = self.find_ancestor(token).map_or(self.settings.shards, |it| it.epochs.len() as u32);
        if !self.has_issued(token) || token.shard != operation.key.compute_shard(shard_count) {
            let message = format!("`if_version` is \"{token}\", which is not a token of the document's shard");
            return Err(Error::new(ErrorCode::InvalidToken, message));
        }
        self.check_issuer(token).map(drop)
    }

    /// Returns `None` for a token of these shards, which know their own histories. Any other must be in the history that
    /// they have inherited from the returned generation.
    fn check_issuer(&self, token: &Token) -> Result<Option<&ReplacedGeneration>> {
        if token.is_from(self.id) && token.shard < self.settings.shards {
            return Ok(None);
        }
        let ancestor = self.find_ancestor(token).ok_or_else(|| self.create_foreign_token_error(token))?;
        match ancestor.has_token(token) && !self.has_recovered_copy(token, ancestor) {
            true => Ok(Some(ancestor)),
            false => Err(token.create_loss_error()),
        }
    }

    /// Replaces each token of a replaced shard by the tokens of the shards that have received its documents.
    pub fn translate_tokens(&self, tokens: &[Token]) -> Result<Vec<Token>> {
        let (mut translated, mut residues) = (Vec::new(), BTreeSet::new());
        for token in tokens {
            let Some(ancestor) = self.check_issuer(token)? else {
                translated.push(*token);
                continue;
            };
            // A shard is a hash modulo the shard count, so two shards share keys only if they are congruent modulo this.
            let modulus = compute_greatest_common_divisor(ancestor.epochs.len() as u32, self.settings.shards);
            residues.insert((token.shard % modulus, modulus));
        }
        let shards =
            residues.into_iter().flat_map(|(first, modulus)| (first..self.settings.shards).step_by(modulus as usize));
        let positions =
            BTreeSet::from_iter(shards).into_iter().map(|it| (it, self.generation.lineage.import_indexes[it as usize]));
        translated.extend(positions.map(|(shard, index)| Token::new(self.id, shard, index.into())));
        Ok(translated)
    }

    /// Returns `request` with translated tokens.
    pub(crate) fn translate_search<'a>(&self, request: &'a SearchRequest) -> Result<Cow<'a, SearchRequest>> {
        if request.tokens.iter().all(|token| token.is_from(self.id)) {
            return Ok(Cow::Borrowed(request));
        }
        Ok(Cow::Owned(SearchRequest { tokens: self.translate_tokens(&request.tokens)?, ..request.clone() }))
    }

    /// Returns whether a generation between `ancestor` and this one has held documents of the shard of `token` in a shard that
    /// was recovered by force. Each generation begins one epoch after the last of its predecessor.
    fn has_recovered_copy(&self, token: &Token, ancestor: &ReplacedGeneration) -> bool {
        self.generation.lineage.ancestors.windows(2).skip_while(|pair| pair[0].id != ancestor.id).any(|pair| {
            let (first_epoch, epochs) = (pair[0].epochs.iter().max().unwrap_or(&0) + 1, &pair[1].epochs);
            let modulus = compute_greatest_common_divisor(ancestor.epochs.len() as u32, epochs.len() as u32) as usize;
            epochs.iter().skip(token.shard as usize % modulus).step_by(modulus).any(|&epoch| epoch > first_epoch)
        })
    }

    fn find_ancestor(&self, token: &Token) -> Option<&ReplacedGeneration> {
        self.generation.lineage.ancestors.iter().find(|ancestor| token.is_from(ancestor.id))
    }
}

impl Coordinator {
    /// Returns whether a shard of `routes` refuses reads as replaced, or `None` if that is unknown.
    pub async fn has_retired_shard(&self, routes: &CollectionRoutes, deadline: Instant) -> Option<bool> {
        let action = LeaderAction::Get(DocumentKey::new("", ""));
        let results =
            join_all(routes.shards.iter().map(|route| self.call_leader(&route.group, action.clone(), deadline))).await;
        let is_retired = results.iter().any(|result| matches!(result, Err(LeaderFailure::Dropped)));
        (is_retired || results.iter().all(Result::is_ok)).then_some(is_retired)
    }

    /// Divides `page` among the shards of `target`, and commits it. Returns the log index of each entry. After an
    /// error, the same or a later page of changes may be imported again.
    pub async fn import_changes(
        &self,
        target: &CollectionRoutes,
        page: Import,
        deadline: Instant,
    ) -> Result<Vec<(ShardId, LogIndex)>> {
        let (Import { source, is_bulk, changes, deleted_versions }, shard_count) = (page, target.settings.shards);
        let mut batches = BTreeMap::<ShardId, Import>::new();
        for change in changes {
            batches.entry(change.get_key().compute_shard(shard_count)).or_default().changes.push(change);
        }
        for version in deleted_versions {
            let shard = DocumentKey::compute_shard_of_hash(version.key_hash, shard_count);
            let shards = match version.origin {
                Some(VersionOrigin::CopyGeneration) if source == 0 => 0..shard_count,
                _ => shard..shard + 1,
            };
            shards.for_each(|shard| batches.entry(shard).or_default().deleted_versions.push(version));
        }
        let imports = batches.into_iter().map(|(shard, batch)| async move {
            let action = LeaderAction::Propose(Command::Import(Import { source, is_bulk, ..batch }).encode());
            let reply = self.offer_to_leader(target.get_group(shard), action, deadline, deadline).await;
            let reply = reply.map_err(|failure| target.describe_write_failure(shard, failure))?;
            decode_output(&reply.output).map(|_| (shard, reply.index))
        });
        join_all(imports).await.into_iter().collect()
    }
}
