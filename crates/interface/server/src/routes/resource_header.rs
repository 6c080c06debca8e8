//! The header in which a `DELETE` names the kind of resource that it is meant for.
//!
//! Clients and proxies resolve `..` in a path, so the deletion of the document `..` can arrive as that of its collection.
//! No id can change a header. See journal/safe-deletions.md.

use axum::http::request::Parts;
use axum::http::{Method, Version};
use raftsearch_model::{Error, Result};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{ObjectBuilder, Required, Type};

use crate::config::Security;

const HEADER_NAME: &str = "Raftsearch-Resource";
/// Most proxies add one of these, or speak HTTP/1.0.
const PROXY_HEADERS: [&str; 6] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];

/// Returns the kind of resource at the path `template`, such as `tenant` for `…/tenants/{tenant}`.
fn get_resource_kind(template: &str) -> &str {
    match template.rsplit('/').nth(1).unwrap_or_default() {
        "aliases" => "alias",
        plural => plural.trim_end_matches('s'),
    }
}

/// Describes the header of the `DELETE` of `template`. It is required, so that generated clients always send it.
pub(super) fn describe_header(template: &str) -> Parameter {
    let kind = get_resource_kind(template);
    let description = "Keeps a `..` in the path from deleting another kind of resource. It is optional for a document, \
                       and in a direct request to a node without credentials.";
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

/// A plain `DELETE C` equals a resolved path byte for byte. Only a node without credentials accepts it, from a direct client.
pub(super) fn check_header(template: &str, parts: &Parts, security: &Security) -> Result<()> {
    if parts.method != Method::DELETE {
        return Ok(());
    }
    let kind = get_resource_kind(template);
    let is_proxied =
        || parts.version < Version::HTTP_11 || PROXY_HEADERS.iter().any(|&name| parts.headers.contains_key(name));
    let reason = match parts.headers.get(HEADER_NAME) {
        Some(value) if value != kind => {
            format!("`{HEADER_NAME}` is \"{:.64}\"", String::from_utf8_lossy(value.as_bytes()))
        }
        None if kind != "document" && (matches!(security, Security::Credentials { .. }) || is_proxied()) => {
            format!("it lacks the header `{HEADER_NAME}: {kind}`")
        }
        _ => return Ok(()),
    };
    Err(Error::invalid_request(format!(
        "DELETE {:.200} would delete the {kind}, but {reason}; a client or a proxy may have resolved a `..` in the path",
        parts.uri.path()
    )))
}
