//! The header that keeps several requests with one collection, also for an API key that may only name its alias.

use axum::http::HeaderMap;
use raftsearch_model::Result;
use raftsearch_node::Node;
use utoipa::IntoParams;

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header in the OpenAPI document")]
pub(super) struct PinHeader {
    /// A token. The request is an `invalid_token` unless the collection has issued it.
    #[param(rename = "Raftsearch-Pin")]
    token: Option<String>,
}

/// Returns `name`, or with the header the own name of its collection, which no move of an alias affects.
pub(super) async fn resolve_pinned_name(node: &Node, name: &str, headers: &HeaderMap) -> Result<String> {
    match headers.get("raftsearch-pin") {
        Some(token) => node.resolve_pinned_name(name, &String::from_utf8_lossy(token.as_bytes()).parse()?).await,
        None => Ok(name.to_owned()),
    }
}
