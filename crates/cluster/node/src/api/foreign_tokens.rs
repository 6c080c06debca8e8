//! Tells the tokens of other collections from those whose collection or reindex a rollback has lost.

use futures::future::try_join_all;
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_model::{ErrorCode, Result, Token, TokenSet};

use super::{Context, OPTIONAL_SYNC_TIMEOUT};

impl Context<'_> {
    /// Fails if one of the `tokens` that `routes` have not issued is lost. The catalog must be current.
    pub(super) async fn check_foreign_tokens(&self, routes: &CollectionRoutes, tokens: &[Token]) -> Result<()> {
        let foreign_tokens = TokenSet::from(Vec::from_iter(tokens.iter().copied().filter(|it| !routes.has_issued(it))));
        let (snapshot, member) = (&self.member.catalog.snapshot.load_full(), self.member);
        // The collection that an alias has left may be unavailable, which must not stop the alias's sessions.
        let deadline = self.deadline.min(member.runtime.now() + OPTIONAL_SYNC_TIMEOUT);
        let check = |tokens: Vec<Token>| async move {
            match snapshot.state.find_token_issuer(&tokens[0]).and_then(|issuer| snapshot.find_by_id(issuer.id)) {
                Some(entry) => match member.coordinator.resolve_tokens(&entry.routes, &tokens, deadline).await {
                    Err(error) if error.code == ErrorCode::InvalidToken => Err(error),
                    _ => Ok(()),
                },
                None if snapshot.state.may_have_dropped_issuer(&tokens[0]) => Ok(()),
                None => Err(tokens[0].create_loss_error()),
            }
        };
        try_join_all(foreign_tokens.group_by_collection().into_iter().map(check)).await.map(drop)
    }
}
