//! Keeps clients of earlier releases from copying documents without their chunks, which they ignore.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT, ACCEPT_ENCODING, USER_AGENT};
use axum::http::request::Parts;
use raftsearch_model::{CLIENT_VERSION_HEADER, Document, Error, FormatVersion, Result};
use utoipa::IntoParams;

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header in the OpenAPI document")]
pub(super) struct ClientVersionHeader {
    /// A page that has a document with chunks is a 400 unless this is at least 4.
    #[param(rename = "Raftsearch-Client-Version")]
    version: Option<u32>,
}

/// What the headers of a request show of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClientKind {
    /// It declares version 4 or later.
    Current,
    /// It declares no such version, but has a header that general HTTP libraries send.
    General,
    /// It has no such header, like the commands and the Rust client of release 0.3.0 and earlier.
    Outdated,
}

impl<S: Sync> FromRequestParts<S> for ClientKind {
    type Rejection = Infallible;

    async fn from_request_parts(Parts { headers, .. }: &mut Parts, _: &S) -> std::result::Result<Self, Infallible> {
        let version = headers.get(CLIENT_VERSION_HEADER).and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        Ok(if version >= Some(u8::from(FormatVersion::V4).into()) {
            Self::Current
        } else if [USER_AGENT, ACCEPT, ACCEPT_ENCODING].iter().any(|name| headers.contains_key(name)) {
            Self::General
        } else {
            Self::Outdated
        })
    }
}

impl ClientKind {
    /// Counts a client as outdated unless it declares its version.
    pub fn require_declaration(self) -> Self {
        if self == Self::General { Self::Outdated } else { self }
    }

    /// Fails if the client is outdated and one of `documents` has chunks.
    pub fn check_documents<'a>(self, documents: impl IntoIterator<Item = &'a Document>) -> Result<()> {
        if self != Self::Outdated || documents.into_iter().all(|document| document.content.chunks.is_empty()) {
            return Ok(());
        }
        Err(Error::invalid_request(
            "the page has documents with chunks, which a client of release 0.3.0 or earlier would omit; upgrade the \
             command or the client, or send the header `Raftsearch-Client-Version: 4`",
        ))
    }
}
