//! The route that backups read.

use axum::extract::State;
use raftsearch_model::json::{self, ExportPageJson};
use raftsearch_model::{Action, Error, SynonymPage, VectorEncoding};
use serde::Deserialize;
use utoipa::IntoParams;

use super::collections::CollectionPath;
use crate::authorization::Caller;
use crate::extract::{PathParameters, QueryParameters};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct ShardPath {
    /// The collection's name.
    pub collection: String,
    /// The shard's number, from 0.
    #[param(value_type = u32)]
    pub shard: String,
}

pub(super) fn parse_shard(text: &str) -> raftsearch_model::Result<raftsearch_model::ShardId> {
    text.parse().map_err(|_| Error::invalid_request(format!("`shard` is \"{text:.20}\", not a number")))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ExportQuery {
    /// The `token` of an earlier export, on every page. Documents that have not changed since are only fingerprinted.
    /// A token outside the shard's history is ignored.
    since: Option<String>,
    /// The `next` of the previous page. It is valid for at most 2 minutes; after that the response is a 404.
    cursor: Option<String>,
    /// The form of the returned vectors; by default `array`.
    vector_encoding: Option<VectorEncoding>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SynonymExportQuery {
    /// The `next` of the previous page.
    after: Option<String>,
}

pub(super) fn authorize_export(caller: &Caller, collection: &str) -> raftsearch_model::Result<()> {
    caller.authorize_collection(&[Action::Backup, Action::Admin], collection)?;
    caller.authorize_collection(&[Action::Backup, Action::Search], collection)
}

/// Returns a page of the synonyms of all tenants, in order of their names.
#[utoipa::path(get, path = "/v1/collections/{collection}/synonyms/export", tag = "collections",
    params(CollectionPath, SynonymExportQuery),
    responses((status = 200, description = "The page.", body = SynonymPage)))]
pub(super) async fn export_synonyms(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<SynonymExportQuery>,
) -> ApiResult {
    authorize_export(&caller, &collection)?;
    Ok(JsonBody::encode(state.node.export_synonyms(&collection, query.after.as_deref()).await?))
}

/// Returns a page of a shard's documents, of all tenants. All pages reflect one position of the shard's log, which
/// covers every write acknowledged before the first page.
#[utoipa::path(get, path = "/v1/collections/{collection}/shards/{shard}/export", tag = "collections",
    params(ShardPath, ExportQuery),
    responses((status = 200, description = "The page.", body = ExportPageJson)))]
pub(super) async fn export_shard(
    State(state): SharedState,
    caller: Caller,
    PathParameters(ShardPath { collection, shard }): PathParameters<ShardPath>,
    QueryParameters(query): QueryParameters<ExportQuery>,
) -> ApiResult {
    authorize_export(&caller, &collection)?;
    let shard = parse_shard(&shard)?;
    let since = query.since.map(|token| token.parse()).transpose()?;
    let page = state.node.export_shard(&collection, shard, since, query.cursor.as_deref()).await?;
    Ok(json::split_export_page(page).with_vector_encoding(query.vector_encoding.unwrap_or_default()).into())
}
