//! The route that splits a shard.

use axum::extract::State;
use axum::http::HeaderMap;
use raftsearch_model::{Action, SplitResult};

use super::export::{ShardPath, parse_shard};
use super::idempotency::{IdempotencyHeader, Mutation};
use super::pin_header::{PinHeader, resolve_pinned_name};
use crate::authorization::Caller;
use crate::extract::{PathParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

/// Splits a shard online near its median. It waits for an earlier split of that range. Repeating it returns the same shards.
#[utoipa::path(post, path = "/v1/collections/{collection}/shards/{shard}/split", tag = "collections",
    params(ShardPath, PinHeader, IdempotencyHeader),
    responses((status = 200, description = "The shards that replace it.", body = SplitResult)))]
pub(super) async fn split_shard(
    State(state): SharedState,
    caller: Caller,
    headers: HeaderMap,
    PathParameters(ShardPath { collection, shard }): PathParameters<ShardPath>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    check_empty_body(&body)?;
    let shard = parse_shard(&shard)?;
    let name = resolve_pinned_name(&state.node, &collection, &headers).await?;
    Ok(JsonBody::encode(SplitResult { shards: node.split_shard(&name, shard).await?.into() }))
}
