//! Write requests and their results.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Content, DocumentKey, Edit, Error, ExpectedVersion, LogIndex, Result, Text, Token};

/// The metadata key that holds a document's external version.
pub const EXTERNAL_VERSION_KEY: &str = "_external_version";

/// What a write does to its document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Creates or replaces the whole document.
    Put(Content),
    /// Merges the metadata's keys, the text's named fields and the chunks, and replaces an unnamed text and the vector where they are
    /// given. In an entry of format version 1, named fields replace the whole text.
    Patch(Content),
    /// Deletes the document.
    Delete,
    /// A [`Change::Patch`] that may also append, edit lists and remove. It needs format version 2.
    Edit(Box<Edit>),
    /// A put or a delete that applies only if its version is above the document's. It needs format version 2.
    Versioned {
        /// The version in the client's own system. A put stores it in the metadata, as [`EXTERNAL_VERSION_KEY`].
        external_version: u64,
        /// What a put stores, or `None` for a delete.
        content: Option<Box<Content>>,
    },
    /// A put or a delete that copies a change of another collection. It applies if `source_version` is above that of the
    /// document's last copy, or equal while nothing else has written the document. It needs format version 3.
    Copied {
        /// The document's version in the other collection.
        source_version: LogIndex,
        /// The copies through this log index do not count, because the collection was empty afterward.
        empty_index: LogIndex,
        /// A copy of a higher generation may have missed the document's deletion. Once one has begun, a put is refused, and
        /// so is the delete of an existing document.
        generation: Option<u64>,
        /// What a put stores, or `None` for a delete.
        content: Option<Box<Content>>,
    },
    /// A put of any kind that fails if the document has chunks, because its sender has not shown that it knows them.
    /// An entry below format version 5 has the put alone.
    Guarded(Box<Change>),
    /// A [`Change::Versioned`] that also applies if its version equals the document's. It needs format version 6.
    VersionedOrEqual {
        /// As in [`Change::Versioned`].
        external_version: u64,
        /// What a put stores, or `None` for a delete.
        content: Option<Box<Content>>,
    },
}

impl Change {
    /// Returns the change without [`Change::Guarded`].
    pub fn get_unguarded(&self) -> &Self {
        if let Self::Guarded(put) = self { put } else { self }
    }

    /// Like [`Self::get_unguarded`], for changing it.
    pub fn get_unguarded_mut(&mut self) -> &mut Self {
        if let Self::Guarded(put) = self { put } else { self }
    }

    /// Returns the change as [`Change::Guarded`] if `is_guarded`.
    pub fn with_guard(self, is_guarded: bool) -> Self {
        if is_guarded { Self::Guarded(Box::new(self)) } else { self }
    }

    /// Returns the content of a put or a patch.
    pub fn get_content(&self) -> Option<&Content> {
        match self {
            Self::Put(content) | Self::Patch(content) => Some(content),
            Self::Edit(edit) => Some(&edit.content),
            Self::Versioned { content, .. } | Self::VersionedOrEqual { content, .. } | Self::Copied { content, .. } => {
                content.as_deref()
            }
            Self::Guarded(put) => put.get_content(),
            Self::Delete => None,
        }
    }

    /// Like [`Self::get_content`], for changing it.
    pub fn get_content_mut(&mut self) -> Option<&mut Content> {
        match self {
            Self::Put(content) | Self::Patch(content) => Some(content),
            Self::Edit(edit) => Some(&mut edit.content),
            Self::Versioned { content, .. } | Self::VersionedOrEqual { content, .. } | Self::Copied { content, .. } => {
                content.as_deref_mut()
            }
            Self::Guarded(put) => put.get_content_mut(),
            Self::Delete => None,
        }
    }

    /// Returns the external version of a put or a delete that has one.
    pub fn get_external_version(&self) -> Option<u64> {
        match self.get_unguarded() {
            Self::Versioned { external_version, .. } | Self::VersionedOrEqual { external_version, .. } => {
                Some(*external_version)
            }
            _ => None,
        }
    }

    /// Returns whether the change is a [`Change::VersionedOrEqual`].
    pub fn allows_equal_version(&self) -> bool {
        matches!(self.get_unguarded(), Self::VersionedOrEqual { .. })
    }

    /// Returns this put or delete with `external_version`, if there is one. It fails for a patch.
    pub fn with_external_version(self, external_version: Option<u64>, allows_equal: bool) -> Result<Self> {
        let external_version = match external_version {
            Some(version) => version,
            None if allows_equal => {
                return Err(Error::invalid_request("`allow_equal_version` is true, but `external_version` is absent"));
            }
            None => return Ok(self),
        };
        let is_guarded = matches!(self, Self::Guarded(_));
        let content = self.into_content("external_version", external_version)?;
        let change = match allows_equal {
            true => Self::VersionedOrEqual { external_version, content },
            false => Self::Versioned { external_version, content },
        };
        Ok(change.with_guard(is_guarded))
    }

    /// Returns this put or delete as a copy of `source_version`, if there is one. It fails for a patch.
    pub fn with_source_version(self, source_version: Option<LogIndex>) -> Result<Self> {
        let Some(source_version) = source_version else { return Ok(self) };
        if self.get_external_version().is_some() {
            return Err(Error::invalid_request("`source_version` and `external_version` exclude each other"));
        }
        let is_guarded = matches!(self, Self::Guarded(_));
        let content = self.into_content("source_version", source_version)?;
        Ok(Self::Copied { source_version, empty_index: 0, generation: None, content }.with_guard(is_guarded))
    }

    fn into_content(self, field: &str, version: u64) -> Result<Option<Box<Content>>> {
        Ok(match self {
            Self::Put(content) => Some(Box::new(content)),
            Self::Delete => None,
            Self::Versioned { content, .. } | Self::VersionedOrEqual { content, .. } | Self::Copied { content, .. } => {
                content
            }
            Self::Guarded(put) => put.into_content(field, version)?,
            Self::Patch(_) | Self::Edit(_) => {
                let message = format!("`{field}` is {version}, but only a put or a delete takes one");
                return Err(Error::invalid_request(message));
            }
        })
    }

    /// Returns the ids of the chunks that a patch removes.
    pub fn get_removed_chunks(&self) -> &[String] {
        if let Self::Edit(edit) = self { &edit.removed_chunks } else { &[] }
    }

    /// Returns whether the change stores or removes a chunk, which needs format version 4.
    pub fn has_chunks(&self) -> bool {
        self.get_content().is_some_and(|content| !content.chunks.is_empty()) || !self.get_removed_chunks().is_empty()
    }

    /// Returns whether the result depends on the stored content.
    pub fn is_patch(&self) -> bool {
        matches!(self, Self::Patch(_) | Self::Edit(_))
    }

    /// Returns whether the change replaces the whole document.
    pub fn is_put(&self) -> bool {
        !self.is_patch() && !self.is_delete()
    }

    /// Returns whether the change deletes the document.
    pub fn is_delete(&self) -> bool {
        self.get_content().is_none()
    }
}

/// A write to one document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// The document.
    pub key: DocumentKey,
    /// The change.
    pub change: Change,
    /// The version that the document must have.
    #[serde(with = "crate::expected_version::entry_encoding")]
    pub if_version: Option<ExpectedVersion>,
}

#[derive(Serialize)]
struct BorrowedOperation<'a> {
    key: &'a DocumentKey,
    change: &'a Change,
    #[serde(with = "crate::expected_version::entry_encoding")]
    if_version: Option<ExpectedVersion>,
}

impl Operation {
    /// Returns what encodes as the operation does, without [`Change::Guarded`] unless `keeps_guard`.
    pub fn borrow_for_encoding(&self, keeps_guard: bool) -> impl Serialize {
        let change = if keeps_guard { &self.change } else { self.change.get_unguarded() };
        BorrowedOperation { key: &self.key, change, if_version: self.if_version }
    }

    /// Returns the operation as release 0.1.0 parses it, if that rounds an integer beyond 64 bits.
    pub fn round_wide_integers(&self) -> Option<Self> {
        let mut rounded = self.change.get_content()?.metadata.has_wide_integer().then(|| self.clone())?;
        let (Change::Put(content) | Change::Patch(content)) = rounded.change.get_unguarded_mut() else { return None };
        content.metadata = crate::Metadata::from_object(&content.metadata.to_object());
        Some(rounded)
    }

    /// Fails if the operation patches `vector` with an empty text and no `if_version`, which a shard would accept.
    pub fn check_vector_patch(&self) -> Result<()> {
        let (content, appended_text) = match &self.change {
            Change::Patch(content) => (content, None),
            Change::Edit(edit) if edit.removed_fields.is_empty() => (&edit.content, edit.appended_text.as_ref()),
            _ => return Ok(()),
        };
        let sets_text = content.text.as_ref().is_some_and(|text| *text != Text::Fields(Vec::new()));
        let appends_text = appended_text.is_some_and(|text| match text {
            Text::Plain(text) => !text.is_empty(),
            Text::Fields(fields) => fields.iter().any(|(_, text)| !text.is_empty()),
        });
        let has_empty_text = (content.text.is_some() || appended_text.is_some()) && !sets_text && !appends_text;
        if has_empty_text && content.vector.is_some() && self.if_version.is_none() {
            return Err(Error::invalid_request(
                "a patch of `vector` with an empty `text` or `append` requires `if_version`",
            ));
        }
        Ok(())
    }
}

/// The options of a single or bulk write.
#[derive(Clone, Debug, PartialEq)]
pub struct WriteOptions {
    /// How long to wait for the commit.
    pub timeout: Duration,
    /// Makes a retry return the first attempt's result.
    pub idempotency_key: Option<String>,
}

impl WriteOptions {
    /// In each shard, a bulk request's idempotency key that starts with this is private to the tenant of the shard's
    /// last line. No HTTP header can contain it.
    pub const TENANT_SCOPE_PREFIX: char = '\n';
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
