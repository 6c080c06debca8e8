//! Routes that read or delete many documents.

use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use raftsearch_model::json::{
    self, CountJson, DEFAULT_DELETION_TIMEOUT, DEFAULT_SCAN_TIMEOUT, DeletionJson, DeletionRequestJson,
    MultiGetRequestJson, MultiGetResponseJson, ScrollPageJson, SearchRequestJson, SuccessJson, TenantJson,
    TenantListJson,
};
use raftsearch_model::{Action, Error, ErrorCode, Result};
use serde::Deserialize;
use utoipa::IntoParams;

use super::access::ReadCall;
use super::collections::CollectionPath;
use super::idempotency::{IdempotencyHeader, Mutation};
use super::pin_header::{PinHeader, resolve_pinned_name};
use crate::authorization::{Caller, INSPECTION};
use crate::body::RequestBody;
use crate::extract::{PathParameters, QueryParameters, check_empty_body, describe_path_segment};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

const DEFAULT_TENANT_LIMIT: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct TenantPath {
    /// The collection's name.
    collection: String,
    /// The tenant's name, percent-encoded.
    #[param(schema_with = describe_path_segment)]
    tenant: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TenantListQuery {
    /// The name that the tenants follow.
    after: Option<String>,
    /// The most tenants to return; by default 1000.
    limit: Option<usize>,
    /// The deadline in milliseconds; by default 5000.
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DeletionQuery {
    /// The deadline in milliseconds; by default 60000.
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TenantDeletionQuery {
    /// The tenant's name.
    #[serde(default)]
    #[param(required = true)]
    tenant: String,
    /// The deadline in milliseconds; by default 60000.
    timeout_ms: Option<u64>,
}

impl DeletionQuery {
    fn parse_timeout(&self) -> Result<Duration> {
        self.timeout_ms.map_or(Ok(DEFAULT_DELETION_TIMEOUT), json::parse_timeout)
    }
}

/// Returns several documents of one tenant. Each read is linearizable.
#[utoipa::path(post, path = "/v1/collections/{collection}/mget", tag = "documents",
    params(CollectionPath), request_body = MultiGetRequestJson,
    responses((status = 200, description = "The documents.", body = MultiGetResponseJson)))]
pub(super) async fn get_documents(ReadCall { state, caller, collection, mut body }: ReadCall) -> ApiResult {
    let (keys, timeout, encoding) = body.parse(&state.bodies, json::decode_multi_get_request).await?;
    keys.iter().try_for_each(|key| caller.authorize_read(&key.tenant))?;
    let restrict_document = caller.compile_read_restriction(&state.node)?;
    let documents = state.node.get_documents(&collection, keys, restrict_document, timeout).await?;
    caller.confirm_key(&state).await?;
    Ok(json::split_multi_get_response(documents).with_vector_encoding(encoding).into())
}

/// Counts the documents that match a text and a filter. It is linearizable by default.
///
/// The body takes these fields of a search: `tenant`, `text`, `filter`, `syntax`, `operator`, `prefix`, `fuzziness`,
/// `field_weights`, `language`, `synonyms`, `tokens`, `timeout_ms` (by default 5000), `consistency` and `allow_partial`.
#[utoipa::path(post, path = "/v1/collections/{collection}/count", tag = "search",
    params(CollectionPath), request_body = SearchRequestJson,
    responses((status = 200, description = "The count.", body = CountJson)))]
pub(super) async fn count_documents(mut call: ReadCall) -> ApiResult {
    let request = call.parse_search(json::decode_count_request).await?;
    Ok(JsonBody::encode(CountJson::from(call.run_search(request).await?)))
}

/// Returns a page of documents in order of id. Each page is linearizable by default, and a cursor never expires.
///
/// The body takes the fields of a count except `allow_partial`, and `limit` (by default 100), `search_after`,
/// `include_vector`, `vector_encoding` and `include_fields`.
#[utoipa::path(post, path = "/v1/collections/{collection}/scroll", tag = "search",
    params(CollectionPath), request_body = SearchRequestJson,
    responses((status = 200, description = "The page.", body = ScrollPageJson)))]
pub(super) async fn scroll_documents(mut call: ReadCall) -> ApiResult {
    let request = call.parse_search(json::decode_scroll_request).await?;
    let (limit, encoding) = (request.limit, request.vector_encoding);
    let response = call.run_search(request).await?;
    Ok(json::split_scroll_page(response, limit).with_vector_encoding(encoding).into())
}

/// Deletes the documents that match a text and a filter. It is not atomic; after an error, a retry continues it.
#[utoipa::path(post, path = "/v1/collections/{collection}/delete_by_query", tag = "documents",
    params(CollectionPath, IdempotencyHeader), request_body = DeletionRequestJson,
    responses((status = 200, description = "No matching document is left, unless it is a dry run.", body = DeletionJson)))]
pub(super) async fn delete_by_query(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Search], &collection)?;
    caller.authorize_collection(&[Action::Write], &collection)?;
    let mut request = body.parse(&state.bodies, json::decode_deletion_request).await?;
    caller.authorize_tenant(&request.selection.tenant)?;
    request.selection = caller.restrict_search(request.selection, &state.node)?;
    let is_dry_run = request.is_dry_run;
    let result = node.delete_by_query(&collection, request).await?;
    if is_dry_run {
        caller.confirm_key(&state).await?;
    } else if result.undecided.is_some() && caller.confirm_key(&state).await.is_err() {
        // The undecided documents are a read, and a refusal would deny the deletes.
        let message = "the deletion has finished, but the API key could not be confirmed for reading its result";
        return Err(Error::new(ErrorCode::OutcomeUnknown, message).into());
    }
    Ok(JsonBody::encode(DeletionJson::from(result)))
}

/// Lists the tenants that have documents, with their sizes. It is linearizable.
#[utoipa::path(get, path = "/v1/collections/{collection}/tenants", tag = "tenants",
    params(CollectionPath, PinHeader, TenantListQuery),
    responses((status = 200, description = "One page of tenants.", body = TenantListJson)))]
pub(super) async fn list_tenants(
    State(state): SharedState,
    caller: Caller,
    headers: HeaderMap,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<TenantListQuery>,
) -> ApiResult {
    caller.authorize_collection(INSPECTION, &collection)?;
    let limit = query.limit.unwrap_or(DEFAULT_TENANT_LIMIT);
    if limit == 0 {
        return Err(Error::invalid_request("`limit` is 0, but it must be at least 1").into());
    }
    let timeout = query.timeout_ms.map_or(Ok(DEFAULT_SCAN_TIMEOUT), json::parse_timeout)?;
    let name = resolve_pinned_name(&state.node, &collection, &headers).await?;
    let tenants = state.node.list_tenants(&name, &query.after.unwrap_or_default(), limit, timeout).await?;
    let next = tenants.get(limit - 1).map(|(tenant, _)| tenant.clone());
    let tenants = tenants.into_iter().map(|(tenant, document_count)| TenantJson { tenant, document_count }).collect();
    Ok(JsonBody::encode(TenantListJson { tenants, next }))
}

/// Deletes all documents and the synonyms of a tenant. It is not atomic; after an error, a retry continues it.
#[utoipa::path(delete, path = "/v1/collections/{collection}/tenants/{tenant}", tag = "tenants",
    params(TenantPath, DeletionQuery, IdempotencyHeader),
    responses((status = 200, description = "The tenant has no document left.", body = DeletionJson)))]
pub(super) async fn delete_tenant(
    caller: Caller,
    PathParameters(TenantPath { collection, tenant }): PathParameters<TenantPath>,
    QueryParameters(query): QueryParameters<DeletionQuery>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    caller.authorize_collection(&[Action::Write], &collection)?;
    caller.authorize_tenant(&tenant)?;
    check_empty_body(&body)?;
    let deletion = node.delete_tenant(&collection, tenant, query.parse_timeout()?).await?;
    Ok(JsonBody::encode(DeletionJson::from(deletion)))
}

/// Deletes a tenant as `DELETE` does. Its name may have characters that a proxy would change in a path, such as `/`.
#[utoipa::path(post, path = "/v1/collections/{collection}/delete_tenant", tag = "tenants",
    params(CollectionPath, TenantDeletionQuery, IdempotencyHeader),
    responses((status = 200, description = "The tenant has no document left.", body = DeletionJson)))]
pub(super) async fn post_tenant_deletion(
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(TenantDeletionQuery { tenant, timeout_ms }): QueryParameters<TenantDeletionQuery>,
    mutation: Mutation,
) -> ApiResult {
    if tenant.is_empty() {
        check_empty_body(&mutation.body)?;
        return Err(Error::invalid_request("`tenant` is empty, but it must name the tenant to delete").into());
    }
    let (path, query) = (TenantPath { collection, tenant }, DeletionQuery { timeout_ms });
    delete_tenant(caller, PathParameters(path), QueryParameters(query), mutation).await
}

/// Removes deleted and replaced documents from the disks of all nodes, including their logs.
#[utoipa::path(post, path = "/v1/collections/{collection}/purge", tag = "collections",
    params(CollectionPath, DeletionQuery),
    responses((status = 200, description = "No node's files hold such a document.", body = SuccessJson)))]
pub(super) async fn purge_collection(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<DeletionQuery>,
    body: RequestBody,
) -> ApiResult {
    caller.authorize_collection(&[Action::Admin], &collection)?;
    check_empty_body(&body)?;
    state.node.purge(&collection, query.parse_timeout()?).await?;
    Ok(JsonBody::encode_success())
}
