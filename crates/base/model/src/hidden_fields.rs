//! The parts of documents that an API key can neither read nor search by.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_FIELD_NAME_BYTES;
use crate::{
    BoostTarget, Content, Error, ErrorCode, Filter, LANGUAGE_KEY, Metadata, PLAIN_TEXT_FIELD, Result, SearchRequest,
    Text,
};

/// Paths of the forms `text.NAME` and `metadata.KEY`, where `KEY` is a top-level key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenFields(pub Vec<String>);

impl HiddenFields {
    /// Returns whether nothing is hidden.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks the form of each path.
    pub fn check(&self) -> Result<()> {
        let is_valid = |path: &&String| match path.split_once('.') {
            Some(("text", name)) => !name.is_empty(),
            Some(("metadata", key)) => !key.is_empty() && !key.contains('.'),
            _ => false,
        };
        let (path, requirement) = match (self.0.iter().find(|path| !is_valid(path)), self.find_inexact_path()) {
            (Some(path), _) => (path, "be `text.NAME`, or `metadata.KEY` with a top-level key"),
            (None, Some(path)) => (path, "name one field exactly, without `*`, surrounding spaces or excess length"),
            (None, None) => return Ok(()),
        };
        Err(Error::invalid_request(format!("`hidden_fields` has \"{path:.64}\", but each must {requirement}")))
    }

    /// Returns a path that would not hide the fields that it seems to name, such as `text.*`.
    pub fn find_inexact_path(&self) -> Option<&String> {
        self.0.iter().find(|path| {
            let (kind, name) = path.split_once('.').unwrap_or_default();
            name.contains('*') || name.trim() != name || kind == "text" && name.len() > MAX_FIELD_NAME_BYTES
        })
    }

    /// Returns the names of the hidden text fields.
    pub fn iterate_text_fields(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|path| path.strip_prefix("text."))
    }

    fn iterate_metadata_keys(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|path| path.strip_prefix("metadata."))
    }

    /// A key that contains dots is the same path as nested objects.
    fn hides_metadata_path(&self, path: &str) -> bool {
        self.iterate_metadata_keys().any(|key| path.split('.').next() == Some(key))
    }

    /// Removes the hidden parts of `content`.
    pub fn remove_from(&self, content: &mut Content) {
        let is_hidden = |name: &str| self.iterate_text_fields().any(|hidden| hidden == name);
        match &mut content.text {
            Some(Text::Fields(fields)) => fields.retain(|(name, _)| !is_hidden(name)),
            Some(Text::Plain(_)) if is_hidden(PLAIN_TEXT_FIELD) => content.text = None,
            _ => {}
        }
        content.chunks.retain(|chunk| !is_hidden(&chunk.field));
        if self.iterate_metadata_keys().next().is_some() {
            let mut object = content.metadata.to_tree();
            object.retain(|key, _| !self.hides_metadata_path(key));
            content.metadata = Metadata::from_tree(&object);
        }
    }

    /// Refuses a search whose result would depend on hidden metadata.
    pub fn check_search(&self, request: &SearchRequest) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        request.filter.iter().try_for_each(|filter| self.check_filter("filter", filter))?;
        request.sort.iter().flatten().try_for_each(|field| self.check_path("sort", &field.key))?;
        request.facets.iter().try_for_each(|facet| self.check_path("facets", &facet.key))?;
        request.group_by.iter().try_for_each(|key| self.check_path("group_by", key))?;
        request.boosts.iter().try_for_each(|boost| match &boost.target {
            BoostTarget::Filter(filter) => self.check_filter("boosts", filter),
            BoostTarget::Recency { key, .. } => self.check_path("boosts", key),
        })?;
        request.language.iter().try_for_each(|_| self.check_path("language", LANGUAGE_KEY))
    }

    /// Fails if the documents' language is hidden, because their stems, and so the matches of a text, reveal it.
    pub fn check_multilingual_text(&self) -> Result<()> {
        self.check_path("text", LANGUAGE_KEY)
    }

    /// Fails if external versions are hidden, because a deleted document's is the one that its metadata had.
    pub fn check_version_export(&self) -> Result<()> {
        self.check_path("export_deleted_versions", crate::EXTERNAL_VERSION_KEY)
    }

    /// Fails if `filter`, which the request has in `parameter`, tests hidden metadata.
    pub fn check_filter(&self, parameter: &str, filter: &Filter) -> Result<()> {
        match filter {
            Filter::And(filters) | Filter::Or(filters) => {
                filters.iter().try_for_each(|filter| self.check_filter(parameter, filter))
            }
            Filter::Not(filter) | Filter::Versioned(_, filter) | Filter::Restriction(filter) => {
                self.check_filter(parameter, filter)
            }
            Filter::Condition { key, .. } | Filter::ElementMatch { key, .. } => self.check_path(parameter, key),
            Filter::Id(_) | Filter::Text(_) => Ok(()),
        }
    }

    fn check_path(&self, parameter: &str, path: &str) -> Result<()> {
        if !self.hides_metadata_path(path) {
            return Ok(());
        }
        let message = format!("the API key does not allow `{parameter}` to use the hidden metadata key \"{path:.64}\"");
        Err(Error::new(ErrorCode::Forbidden, message))
    }
}
