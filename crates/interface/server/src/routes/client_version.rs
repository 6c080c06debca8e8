//! Refuses a request that could destroy or omit what its sender has not shown that it knows.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, ACCEPT_ENCODING, USER_AGENT};
use axum::http::request::Parts;
use raftsearch_model::{CLIENT_VERSION_HEADER, Document, Error, ErrorCode, FormatVersion, Operation, Result};
use raftsearch_node::Node;
use utoipa::IntoParams;

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header in the OpenAPI document")]
pub(super) struct ClientVersionHeader {
    /// Unless this is at least 4, a page that has a document with chunks is a 400, and so is the export of a collection that release 0.3.0 cannot describe.
    #[param(rename = "Raftsearch-Client-Version")]
    version: Option<u32>,
}

/// What the headers of a request show of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClientKind {
    /// It declares version 4 or later.
    Current,
    /// It declares no such version, but has a header that general HTTP libraries send, like the Python client of 0.3.0.
    General,
    /// It has no such header, like the commands and the Rust client of release 0.3.0 and earlier.
    Outdated,
}

impl<S: Sync> FromRequestParts<S> for ClientKind {
    type Rejection = Infallible;

    async fn from_request_parts(Parts { headers, .. }: &mut Parts, _: &S) -> std::result::Result<Self, Infallible> {
        Ok(Self::from_headers(headers))
    }
}

fn create_upgrade_error(cause: &str) -> Error {
    Error::invalid_request(format!(
        "{cause}; upgrade the command or the client, or send the header `Raftsearch-Client-Version: 4`"
    ))
}

impl ClientKind {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let version = headers.get(CLIENT_VERSION_HEADER).and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        if version >= Some(u8::from(FormatVersion::V4).into()) {
            Self::Current
        } else if [USER_AGENT, ACCEPT, ACCEPT_ENCODING].iter().any(|name| headers.contains_key(name)) {
            Self::General
        } else {
            Self::Outdated
        }
    }

    pub fn is_current(self) -> bool {
        self == Self::Current
    }

    /// Fails if the client declares no version and one of `documents` has chunks.
    pub fn check_documents<'a>(self, documents: impl IntoIterator<Item = &'a Document>) -> Result<()> {
        if self.is_current() || documents.into_iter().all(|document| document.content.chunks.is_empty()) {
            return Ok(());
        }
        Err(create_upgrade_error(
            "the page has documents with chunks, which a client of release 0.3.0 or earlier would omit",
        ))
    }

    /// Fails if the client declares no version and `collection` uses a feature of version 4.
    pub async fn check_export(self, node: &Node, collection: &str) -> Result<()> {
        let feature = if self.is_current() { None } else { node.find_version_4_feature(collection).await? };
        feature.map_or(Ok(()), |feature| {
            let cause = format!("the collection has {feature}, which a backup of release 0.3.0 or earlier cannot hold");
            Err(create_upgrade_error(&cause))
        })
    }

    /// `reembed_documents` of release 0.2.0 ignores the conflicts of its puts, which have `external_version` and
    /// `allow_dot_segments`. It does not know that an emptied target keeps its versions, and would copy nothing.
    pub fn explain_copy_error(self, operation: &Operation, error: &mut Error) {
        let is_versioned_put = operation.change.is_put() && operation.change.get_external_version().is_some();
        if self == Self::General && is_versioned_put && error.code == ErrorCode::VersionConflict {
            *error =
                create_upgrade_error(&format!("{error}. A copy by a client of release 0.2.0 would omit the document"));
        }
    }

    /// The `export` of release 0.3.0 builds a token from a feed's cursor. That token is refused after the split of a
    /// reindexed, restored or recovered collection, and the command takes `invalid_token` for a change during the export.
    pub fn explain_scroll_error(self, error: Error) -> Error {
        if self != Self::Outdated || error.code != ErrorCode::InvalidToken {
            return error;
        }
        create_upgrade_error(&format!("{error}. The `export` of release 0.3.0 or earlier creates such tokens itself"))
    }
}
