//! The tokens of a session.

use std::cmp::{Reverse, max_by_key};
use std::collections::BTreeMap;

use hyper::Method;
use raftsearch_model::json::{self, DEFAULT_SCAN_TIMEOUT, TokenListJson};
use raftsearch_model::limits::MAX_TOKENS;
use raftsearch_model::{Consistency, ErrorCode, HashedToken, SearchRequest, ShardId, Token, get_epoch};

use crate::retry::send_idempotent;
use crate::transport::Request;
use crate::{Collection, Result};

const MAX_UNCHANGED_RESOLUTIONS: usize = 16;

#[derive(Default)]
pub(crate) struct SessionTokens {
    /// The newest token of each [`Token::issuer`] and shard. A rollback between two leaderships may have lost the earlier one.
    newest: BTreeMap<(u64, ShardId), Token>,
    /// Whether tokens of an alias's earlier collection may be gone. Only a linearizable read of all shards reflects their writes' copies.
    is_incomplete: bool,
}

impl Collection {
    /// Returns the tokens that stand for the session's writes, for example to continue the session in another process.
    pub fn get_tokens(&self) -> Vec<Token> {
        self.session_tokens.as_ref().map_or_else(Vec::new, |tokens| tokens.lock().newest.values().copied().collect())
    }

    /// Makes the session's searches reflect the writes of `tokens`. Does nothing if this handle is not a session.
    pub fn add_tokens(&self, tokens: impl IntoIterator<Item = Token>) {
        let Some(session_tokens) = &self.session_tokens else { return };
        tokens.into_iter().for_each(|token| insert_token(&mut session_tokens.lock(), token));
    }

    /// Calls `send` with `request` and the session's tokens. If an alias has moved, the session forgets the tokens of its
    /// earlier collection, and reads linearizably from then on. `get_unchecked_shards` returns `None` if a response does not
    /// show which tokens were checked.
    pub(crate) async fn send_with_tokens<T, F: Future<Output = Result<T>>>(
        &self,
        mut request: SearchRequest,
        send: impl Fn(&SearchRequest) -> F,
        get_unchecked_shards: fn(&T) -> Option<&[ShardId]>,
    ) -> Result<T> {
        let (own_count, mut tokens) = (request.tokens.len(), self.get_tokens());
        request.tokens.extend(&tokens);
        let send = move |request: &mut SearchRequest| {
            if self.session_tokens.as_ref().is_some_and(|tokens| tokens.lock().is_incomplete) {
                (request.consistency, request.allow_partial) = (Consistency::Linearizable, false);
            }
            send(request)
        };
        // The alias may move again after a resolution, so another follows as long as the last one changed the tokens.
        // One that changed none has met the alias back at their collection, if the repeated request finds them foreign.
        let (mut previous_tokens, mut unchanged_count) = (Vec::new(), 0);
        loop {
            let result = send(&mut request).await;
            if let Some(session_tokens) = &self.session_tokens
                && let Some(unchecked_shards) = result.as_ref().ok().and_then(get_unchecked_shards)
            {
                tokens.retain(|token| !unchecked_shards.contains(&token.shard));
                remove_superseded_tokens(&mut session_tokens.lock(), &mut tokens);
            }
            let is_refused = |error: &crate::ClientError| {
                error.get_code() == Some(ErrorCode::InvalidToken) || tokens.len() > MAX_TOKENS
            };
            if tokens.is_empty() || !result.as_ref().is_err_and(is_refused) {
                return result;
            }
            if tokens == previous_tokens {
                unchanged_count += 1;
                let reason = result.as_ref().err().and_then(crate::ClientError::get_reason);
                if reason != Some(raftsearch_model::ErrorReason::OtherCollection)
                    || unchanged_count == MAX_UNCHANGED_RESOLUTIONS
                {
                    return result;
                }
            }
            let resolved = match self.resolve_tokens(&tokens).await {
                Err(error) if !error.is_transient() => return result,
                resolved => resolved?,
            };
            // A token that the session has gained meanwhile is of a concurrent write, and may be unresolved.
            request.tokens.splice(own_count.., resolved.iter().copied());
            previous_tokens = std::mem::replace(&mut tokens, resolved);
        }
    }

    /// Replaces `tokens` of the session by those of the current shards, and returns those. A token of another
    /// collection is left out if this handle names an alias, and else gives `invalid_token`.
    pub async fn resolve_tokens(&self, tokens: &[Token]) -> Result<Vec<Token>> {
        let mut batches = tokens.chunks(MAX_TOKENS);
        let mut resolved = self.send_token_resolution("", batches.next().unwrap_or_default()).await?;
        for batch in batches {
            resolved = self.send_token_resolution("", &[&resolved, batch].concat()).await?;
        }
        if let Some(mut session_tokens) = self.session_tokens.as_ref().map(|tokens| tokens.lock()) {
            // `tokens` has the order of the map.
            let get_rank = |token: &Token| (token.issuer, token.shard, token.index);
            let is_current = |token: &Token| resolved.first().is_some_and(|it| token.is_from(it.get_collection_tag()));
            session_tokens.is_incomplete |= !tokens.iter().all(is_current);
            session_tokens.newest.retain(|_, token| tokens.binary_search_by_key(&get_rank(token), get_rank).is_err());
            resolved.iter().for_each(|&token| insert_token(&mut session_tokens, token));
        }
        Ok(resolved)
    }

    /// Returns tokens that stand for no write, and that any other collection refuses.
    pub async fn fetch_initial_tokens(&self) -> Result<Vec<Token>> {
        self.send_token_resolution("?pin_collection=true", &[]).await
    }

    /// Returns the newest of `tokens` and `expected` for each current shard, with its hash. It gives `invalid_token` if a
    /// rollback has lost one of `expected`, the result of an earlier call. Only writes at cluster version 3 need this check.
    pub async fn hash_tokens(&self, tokens: &[Token], expected: &[HashedToken]) -> Result<Vec<HashedToken>> {
        let request = self.create_resolution_request("", &TokenListJson::new(tokens).with_hashed_tokens(expected));
        Ok(send_idempotent(&self.transport, &request, json::decode_token_lists).await?.1.unwrap_or_default())
    }

    async fn send_token_resolution(&self, query: &str, tokens: &[Token]) -> Result<Vec<Token>> {
        let request = self.create_resolution_request(query, &TokenListJson::new(tokens));
        send_idempotent(&self.transport, &request, json::decode_tokens).await
    }

    fn create_resolution_request(&self, query: &str, body: &TokenListJson) -> Request {
        let target = format!("{}/resolve_tokens{query}", self.path);
        Request::new(Method::POST, target, json::encode(body), DEFAULT_SCAN_TIMEOUT)
    }
}

/// Keeps only the newest of each shard's `accepted_tokens`, which a search has found in one history.
fn remove_superseded_tokens(tokens: &mut SessionTokens, accepted_tokens: &mut [Token]) {
    let get_shard = |token: &Token| (token.get_collection_tag(), token.shard);
    accepted_tokens.sort_unstable_by_key(|token| (get_shard(token), token.index));
    for pair in accepted_tokens.windows(2).filter(|pair| get_shard(&pair[0]) == get_shard(&pair[1])) {
        let key = (pair[0].issuer, pair[0].shard);
        if tokens.newest.get(&key) == Some(&pair[0]) {
            tokens.newest.remove(&key);
        }
    }
}

fn insert_token(tokens: &mut SessionTokens, token: Token) {
    let newest = tokens.newest.entry((token.issuer, token.shard)).or_insert(token);
    // No token stands for one from before a forced recovery, whose write may be lost.
    newest.index = max_by_key(newest.index, token.index, |&index| (Reverse(get_epoch(index)), index));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_supersedes_one_of_another_leadership_only_after_a_search_has_accepted_both() {
        let [old, other_shard, new, unchecked] = [(1, 0, 5), (2, 1, 1), (3, 0, 7), (4, 0, 9)]
            .map(|(issuer, shard, index)| Token { issuer, shard, split_id: Default::default(), index });
        let mut tokens = SessionTokens::default();
        [old, other_shard, new, unchecked].into_iter().for_each(|token| insert_token(&mut tokens, token));
        assert_eq!(tokens.newest.len(), 4);
        remove_superseded_tokens(&mut tokens, &mut [old, other_shard, new]);
        assert_eq!(Vec::from_iter(tokens.newest.into_values()), [other_shard, new, unchecked]);
    }
}
