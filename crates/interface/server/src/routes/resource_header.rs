//! The header in which a `DELETE` names the kind of resource that it is meant for.
//!
//! Clients and proxies resolve `..` in a path, so the deletion of the document `..` can arrive as that of its collection.
//! No id can change a header. See journal/design/safe-deletions.md.

use axum::http::Method;
use axum::http::request::Parts;
use raftsearch_model::{Error, Result, get_resource_kind};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{ObjectBuilder, Required, Type};

const HEADER_NAME: &str = "Raftsearch-Resource";

/// Describes the header of the `DELETE` of `template`. It is required, so that generated clients always send it.
pub(super) fn describe_header(template: &str) -> Parameter {
    let kind = get_resource_kind(template);
    let description = match kind {
        "document" => "Generated clients must send it, but a node also accepts a document's deletion without it.",
        _ => "Keeps a `..` in the path from deleting another kind of resource.",
    };
    ParameterBuilder::new()
        .name(HEADER_NAME)
        .parameter_in(ParameterIn::Header)
        .required(Required::True)
        .description(Some(description))
        .schema(Some(
            ObjectBuilder::new().schema_type(Type::String).enum_values(Some([kind])).default(Some(kind.into())),
        ))
        .build()
}

/// A plain `DELETE C` equals a resolved path byte for byte, so it is refused.
pub(super) fn check_header(template: &str, parts: &Parts) -> Result<()> {
    if parts.method != Method::DELETE {
        return Ok(());
    }
    let kind = get_resource_kind(template);
    let reason = match parts.headers.get(HEADER_NAME) {
        Some(value) if value != kind => {
            format!("`{HEADER_NAME}` is \"{:.64}\"", String::from_utf8_lossy(value.as_bytes()))
        }
        None if kind != "document" => {
            format!("it lacks the header `{HEADER_NAME}: {kind}`")
        }
        _ => return Ok(()),
    };
    Err(Error::invalid_request(format!(
        "DELETE {:.200} would delete the {kind}, but {reason}; a client or a proxy may have resolved a `..` in the path",
        parts.uri.path()
    )))
}
