//! Translates the positions of replaced shards into those of the shards that now have their documents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::{
    CollectionId, DocumentKey, EPOCH_SHIFT, Error, ErrorCode, ErrorReason, History, LogIndex, Result, SearchRequest,
    ShardId, Token, TokenSet,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ShardMap;

/// Shards that a reindex has replaced. Their tokens stay valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ReplacedGeneration {
    /// The id in their tokens.
    pub id: CollectionId,
    /// The last recovery epoch of each shard.
    pub epochs: Vec<u64>,
    /// The history of each shard that has reached format version 4.
    #[serde(default, with = "raftsearch_model::tagged")]
    pub histories: BTreeMap<ShardId, History>,
    /// Their ranges, with groups that are numbered from 0.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "ShardMap::is_implied")]
    pub shard_map: Arc<ShardMap>,
    /// Those that are known to have no idempotency key. It needs version 6.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "BTreeSet::is_empty")]
    pub keyless_shards: BTreeSet<ShardId>,
}

impl Serialize for ReplacedGeneration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for ReplacedGeneration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut generation = Self::deserialize(deserializer)?;
        if generation.shard_map.is_implied() {
            generation.shard_map = ShardMap::create_hashed(generation.epochs.len().max(1) as u32).into();
        }
        Ok(generation)
    }
}

impl ReplacedGeneration {
    /// Returns whether the last state of these shards included `token`, which must be from them.
    pub fn has_token(&self, token: &Token) -> bool {
        let has_position = |shard: ShardId| {
            self.epochs.get(shard as usize).is_some_and(|epoch| {
                let (position, last_index) = (token.get_position(self.id), ((epoch + 1) << EPOCH_SHIFT) - 1);
                self.histories.get(&shard).unwrap_or(&History::default()).contains(position, last_index)
            })
        };
        self.shard_map.may_have_token_shard(token) && self.shard_map.iter_successors(token.shard).all(has_position)
    }
}

/// What the finished reindexes of a collection have left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The earlier generations, oldest first.
    pub ancestors: Vec<ReplacedGeneration>,
    /// The log index at which each current shard had every write of the earlier generations. Their tokens
    /// become this index, whose epoch lets a shard refuse them after a forced recovery.
    pub import_indexes: Vec<LogIndex>,
    /// The log index at which each shard had every write of the last restore, from version 5 on.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Vec::is_empty")]
    pub restore_indexes: Vec<LogIndex>,
}

impl Lineage {
    /// Returns for each shard of `shard_map` the log index below which it lacks documents of a reindex or a restore.
    pub fn list_minimum_indexes(&self, shard_map: &ShardMap) -> Vec<LogIndex> {
        let get_minimum_index = |shard| {
            let restore_indexes =
                shard_map.iter_ancestry(shard).filter_map(|(it, _)| self.restore_indexes.get(it as usize));
            restore_indexes.chain(self.import_indexes.get(shard as usize)).copied().max().unwrap_or(0)
        };
        (0..shard_map.get_id_limit() as ShardId).map(get_minimum_index).collect()
    }

    /// Appends `generation`, and shortens the oldest histories to [`History::MAX_INHERITED_LENGTH`] in total.
    pub fn add_ancestor(&mut self, generation: ReplacedGeneration) {
        self.ancestors.push(generation);
        self.restore_indexes.clear();
        let mut free_count = History::MAX_INHERITED_LENGTH;
        for ReplacedGeneration { histories, .. } in self.ancestors.iter_mut().rev() {
            let max_length = free_count / histories.len().max(1);
            free_count -= histories.values_mut().map(|history| history.retain_last(max_length)).sum::<usize>();
        }
    }
}

/// One generation of a collection, as far as it decides on tokens.
#[derive(Clone, Copy)]
pub struct TokenTranslator<'a> {
    /// The generation's id.
    pub id: CollectionId,
    /// The collection's name.
    pub name: &'a str,
    /// The generation's shards.
    pub shard_map: &'a Arc<ShardMap>,
    /// The generations that it has replaced.
    pub lineage: &'a Lineage,
}

impl<'a> TokenTranslator<'a> {
    /// Returns the shards that `token` is from, if they are this generation or one that it has replaced.
    pub fn find_issuer(self, token: &Token) -> Option<&'a Arc<ShardMap>> {
        token.is_from(self.id).then_some(self.shard_map).or_else(|| Some(&self.find_ancestor(token)?.shard_map))
    }

    /// Creates the error for a token that the collection has not issued.
    pub fn create_foreign_token_error(self, token: &Token) -> Error {
        let message = format!("`tokens` contains \"{token}\", which is not from collection \"{}\"", self.name);
        Error::new(ErrorCode::InvalidToken, message).with_reason(ErrorReason::OtherCollection)
    }

    /// Checks the `if_version` of a write of `key`, as far as the document's shard cannot.
    pub fn check_expected_version(self, token: &Token, key: &DocumentKey) -> Result<()> {
        let is_misplaced =
            |issuer: &Arc<ShardMap>| issuer.may_have_token_shard(token) && !issuer.is_key_in_shard(key, token.shard);
        if self.find_issuer(token).is_none_or(is_misplaced) {
            let message = format!("`if_version` is \"{token}\", which is not a token of the document's shard");
            return Err(Error::new(ErrorCode::InvalidToken, message));
        }
        self.check_issuer(token).map(drop)
    }

    /// Replaces each token of a replaced shard by the tokens of the shards that have received its documents.
    pub fn translate_tokens(self, tokens: &[Token]) -> Result<Vec<Token>> {
        let (mut translated, mut sources) = (Vec::new(), BTreeMap::new());
        for token in tokens {
            match self.check_issuer(token)? {
                Some(ancestor) => drop(sources.insert((ancestor.id, token.shard), &ancestor.shard_map)),
                // A child's log continues its parent's, so the position holds there unchanged.
                None => translated.extend(
                    (self.shard_map.iter_successors(token.shard))
                        .map(|shard| self.shard_map.create_token(self.id, shard, token.get_position(self.id))),
                ),
            }
        }
        let mut shards = BTreeSet::new();
        for ((_, source_shard), source_map) in sources {
            if shards.len() < self.shard_map.count_shards() as usize {
                shards.extend(self.shard_map.iter_overlapping_shards(source_map, source_shard));
            }
        }
        let create_token =
            |shard| self.shard_map.create_token(self.id, shard, self.lineage.import_indexes[shard as usize].into());
        translated.extend(shards.into_iter().map(create_token));
        Ok(translated)
    }

    /// Returns the tokens that `request` must reflect, which are all of shards of its span. The caller must also check
    /// [`Self::list_unproven_tokens`].
    pub fn translate_search_tokens(self, request: &SearchRequest) -> Result<Vec<Token>> {
        let (mut tokens, mut is_outside_span) = (request.tokens.clone(), self.create_span_filter(request));
        tokens.retain(|token| !is_outside_span(token) || self.check_issuer(token).is_ok());
        let (mut tokens, span) = (self.translate_tokens(&tokens)?, self.shard_map.find_search_span(request));
        tokens.retain(|token| span.has_shard(token.shard));
        Ok(tokens)
    }

    /// Returns the [`raftsearch_model::SearchResponse::unchecked_shards`] of `request`.
    pub fn list_unchecked_shards(self, request: &SearchRequest) -> Vec<ShardId> {
        let unchecked = Vec::from_iter(request.tokens.iter().copied().filter(self.create_span_filter(request)));
        let shards = Vec::from_iter(TokenSet::from(unchecked).iter().map(|token| (token.shard, token.split_id)));
        let repeated = shards.chunk_by(PartialEq::eq).filter_map(|repetitions| repetitions.get(1));
        // The clients know a child only by the number in its tokens.
        let numbers = repeated.flat_map(|&(shard, split_id)| [shard, split_id.pack(shard)]);
        BTreeSet::from_iter(numbers).into_iter().collect()
    }

    /// Returns the tokens of `request` that name a child outside its span, but not that child's split. They may be of an earlier
    /// shard with that number, which had the request's tenants.
    pub fn list_unproven_tokens(self, request: &SearchRequest) -> Vec<Token> {
        let span = std::cell::LazyCell::new(|| self.shard_map.find_search_span(request));
        let is_unproven = |token: &Token| {
            token.is_from(self.id)
                && !self.shard_map.has_token_shard(token)
                && !self.shard_map.iter_successors(token.shard).any(|shard| span.has_shard(shard))
        };
        request.tokens.iter().copied().filter(is_unproven).collect()
    }

    /// Returns a function that tells whether a token is from a shard that cannot have held the tenants of `request`.
    fn create_span_filter(self, request: &SearchRequest) -> impl FnMut(&Token) -> bool {
        let mut spans = BTreeMap::new();
        move |token| {
            self.find_issuer(token).filter(|issuer| issuer.has_token_shard(token)).is_some_and(|issuer| {
                let span = spans.entry(token.get_collection_tag()).or_insert_with(|| issuer.find_search_span(request));
                !issuer.iter_successors(token.shard).any(|shard| span.has_shard(shard))
            })
        }
    }

    /// Returns `None` for a token of this generation, whose shards know their history. Any other must be in the history that the
    /// shards have inherited from the returned generation.
    fn check_issuer(self, token: &Token) -> Result<Option<&'a ReplacedGeneration>> {
        if token.is_from(self.id) {
            return self.shard_map.may_have_token_shard(token).then_some(None).ok_or_else(|| token.create_loss_error());
        }
        let ancestor = self.find_ancestor(token).ok_or_else(|| self.create_foreign_token_error(token))?;
        match ancestor.has_token(token) && !self.has_recovered_copy(token, ancestor) {
            true => Ok(Some(ancestor)),
            false => Err(token.create_loss_error()),
        }
    }

    /// Returns whether a generation between `ancestor` and this one has held documents of the shard of `token` in a shard that
    /// was recovered by force. Each generation begins one epoch after the last of its predecessor.
    fn has_recovered_copy(self, token: &Token, ancestor: &ReplacedGeneration) -> bool {
        self.lineage.ancestors.windows(2).skip_while(|pair| pair[0].id != ancestor.id).any(|pair| {
            let (first_epoch, ReplacedGeneration { epochs, shard_map, .. }) =
                (pair[0].epochs.iter().max().unwrap_or(&0) + 1, &pair[1]);
            let mut copies = shard_map.iter_overlapping_shards(&ancestor.shard_map, token.shard);
            epochs.iter().any(|&epoch| epoch > first_epoch) && copies.any(|shard| epochs[shard as usize] > first_epoch)
        })
    }

    fn find_ancestor(self, token: &Token) -> Option<&'a ReplacedGeneration> {
        self.lineage.ancestors.iter().find(|ancestor| token.is_from(ancestor.id))
    }
}
