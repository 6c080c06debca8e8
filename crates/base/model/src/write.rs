//! Write requests and their results.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Content, DocumentKey, FormatVersion, LogIndex, Result, Token};

/// What a write does to its document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Creates or replaces the whole document.
    Put(Content),
    /// Merges the metadata's keys and the text's named fields, and replaces an unnamed text and the vector where they are
    /// given. In an entry of format version 1, named fields replace the whole text.
    Patch(Content),
    /// Deletes the document.
    Delete,
    /// A [`Change::Patch`] that also removes text fields. It needs format version 2.
    PatchWithRemovals {
        /// The patch. Its text is [`crate::Text::Fields`], possibly without any field.
        content: Box<Content>,
        /// The names of the fields to remove.
        removed_fields: Vec<String>,
    },
}

impl Change {
    /// Returns the content of a put or a patch.
    pub fn get_content(&self) -> Option<&Content> {
        match self {
            Self::Put(content) | Self::Patch(content) => Some(content),
            Self::PatchWithRemovals { content, .. } => Some(content),
            Self::Delete => None,
        }
    }

    /// Returns the names of the text fields that a patch removes.
    pub fn get_removed_fields(&self) -> &[String] {
        if let Self::PatchWithRemovals { removed_fields, .. } = self { removed_fields } else { &[] }
    }

    /// Returns whether the result depends on the stored content.
    pub fn is_patch(&self) -> bool {
        matches!(self, Self::Patch(_) | Self::PatchWithRemovals { .. })
    }

    /// Fails if a cluster of `version` cannot apply the change.
    pub fn check_version(&self, version: FormatVersion) -> Result<()> {
        match self {
            Self::PatchWithRemovals { .. } => version.check_feature(FormatVersion::V2, "removing a field of `text`"),
            _ => Ok(()),
        }
    }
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
