//! The routes that carry the external versions of deleted documents to a backup or another collection, and that
//! keep a copy from restoring such documents.

use axum::extract::State;
use raftsearch_model::json::{self, TokenListJson};
use raftsearch_model::{Action, CopyRequest, CopyResponse, VersionExportRequest, VersionImport, VersionPage};

use super::collections::CollectionPath;
use crate::authorization::Caller;
use crate::body::RequestBody;
use crate::extract::PathParameters;
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

/// Returns a page of the external versions of deleted documents.
#[utoipa::path(post, path = "/v1/collections/{collection}/export_deleted_versions", tag = "collections",
    params(CollectionPath), request_body = VersionExportRequest,
    responses((status = 200, description = "The page.", body = VersionPage)))]
pub(super) async fn export_deleted_versions(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    mut body: RequestBody,
) -> ApiResult {
    caller.authorize_collection(&[Action::Backup, Action::Search], &collection)?;
    let request: VersionExportRequest = body.parse(&state.bodies, |body| json::decode(body)).await?;
    caller.authorize_tenant(request.tenant.as_deref().unwrap_or_default())?;
    let page = state.node.export_deleted_versions(&collection, request).await?;
    caller.confirm_key(&state).await?;
    if !page.versions.is_empty() {
        caller.authorize_version_export()?;
    }
    Ok(JsonBody::encode(page))
}

/// Keeps exported versions like those of the collection's own deletions. It lowers no version and changes no document.
#[utoipa::path(post, path = "/v1/collections/{collection}/import_deleted_versions", tag = "collections",
    params(CollectionPath), request_body = VersionImport,
    responses((status = 200, description = "The versions are committed, and these are the tokens of that write.", body = TokenListJson)))]
pub(super) async fn import_deleted_versions(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    mut body: RequestBody,
) -> ApiResult {
    caller.authorize_restore_request(&[Action::Write], &collection)?;
    caller.authorize_deleted_versions()?;
    let VersionImport { versions } = body.parse(&state.bodies, |body| json::decode(body)).await?;
    let tokens = state.node.import_deleted_versions(&collection, &versions).await?;
    Ok(JsonBody::encode(TokenListJson::new(&tokens)))
}

/// Begins a copy into this collection. Writes with a lower `copy_generation`, such as delayed ones, are then refused for 7 days.
#[utoipa::path(post, path = "/v1/collections/{collection}/begin_copy", tag = "collections",
    params(CollectionPath), request_body = CopyRequest,
    responses((status = 200, description = "Every shard has committed the generation.", body = CopyResponse)))]
pub(super) async fn begin_copy(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    mut body: RequestBody,
) -> ApiResult {
    caller.authorize_collection(&[Action::Write], &collection)?;
    let CopyRequest { tenant } = body.parse(&state.bodies, |body| json::decode(body)).await?;
    let tenant = tenant.unwrap_or_default();
    caller.authorize_tenant(&tenant)?;
    Ok(JsonBody::encode(state.node.begin_copy(&collection, &tenant).await?))
}
