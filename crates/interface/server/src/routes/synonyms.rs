//! Routes of a tenant's synonyms.

use axum::extract::State;
use raftsearch_model::json::{self, SuccessJson};
use raftsearch_model::{Action, SynonymSet};
use serde::Deserialize;
use utoipa::IntoParams;

use super::collections::CollectionPath;
use super::idempotency::{IdempotencyHeader, Mutation};
use crate::authorization::Caller;
use crate::extract::{PathParameters, QueryParameters};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SynonymQuery {
    /// Required exactly in a multi-tenant collection.
    tenant: Option<String>,
}

impl SynonymQuery {
    fn authorize_tenant(self, caller: &Caller) -> raftsearch_model::Result<String> {
        let tenant = json::parse_tenant(self.tenant)?;
        caller.authorize_tenant(&tenant).map(|()| tenant)
    }
}

/// Returns a tenant's synonyms. It is linearizable.
#[utoipa::path(get, path = "/v1/collections/{collection}/synonyms", tag = "search",
    params(CollectionPath, SynonymQuery),
    responses((status = 200, description = "The synonyms.", body = SynonymSet)))]
pub(super) async fn get_synonyms(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<SynonymQuery>,
) -> ApiResult {
    caller.authorize_collection(&[Action::Search], &collection)?;
    let tenant = query.authorize_tenant(&caller)?;
    Ok(JsonBody::encode(state.node.get_synonyms(&collection, &tenant).await?))
}

/// Replaces a tenant's synonyms. No document is indexed again.
#[utoipa::path(put, path = "/v1/collections/{collection}/synonyms", tag = "search",
    params(CollectionPath, SynonymQuery, IdempotencyHeader), request_body = SynonymSet,
    responses((status = 200, description = "The synonyms are committed, and this node uses them.", body = SuccessJson)))]
pub(super) async fn set_synonyms(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<SynonymQuery>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.authorize_restore_request(&[Action::Write], &collection)?;
    let tenant = query.authorize_tenant(&caller)?;
    let set = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    node.set_synonyms(&collection, &tenant, set).await?;
    Ok(JsonBody::encode_success())
}
