//! Write requests and their results.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Content, DocumentKey, LogIndex, Token};

/// What a write does to its document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Creates or replaces the whole document.
    Put(Content),
    /// Replaces the text and the vector where they are given, and merges the metadata.
    Patch(Content),
    /// Deletes the document.
    Delete,
}

/// A write to one document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// The document.
    pub key: DocumentKey,
    /// The change.
    pub change: Change,
    /// The version that the document must have, where 0 means that it must not exist.
    pub if_version: Option<LogIndex>,
}

/// The options of a single or bulk write.
#[derive(Clone, Debug, PartialEq)]
pub struct WriteOptions {
    /// How long to wait for the commit.
    pub timeout: Duration,
    /// Makes a retry return the first attempt's result.
    pub idempotency_key: Option<String>,
}

impl Default for WriteOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(5), idempotency_key: None }
    }
}

/// The effect of an applied [`Operation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WriteEffect {
    /// A put created the document.
    Created,
    /// A put or patch changed an existing document.
    Updated,
    /// A delete removed the document.
    Deleted,
    /// A delete found no document.
    NotFound,
}

/// A committed write. The token's index is the document's new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteResult {
    /// The position of the write.
    pub token: Token,
    /// What the write did.
    pub effect: WriteEffect,
}
