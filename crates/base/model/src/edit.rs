//! Patches that extend a document's text and lists without the client reading it.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_METADATA_BYTES, MAX_TEXT_FIELDS, check_limit};
use crate::{Content, Error, JsonTree, Metadata, Result, Scalar, Text};

/// A patch with the parts that need format version 2. Everything applies at one version, or nothing does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Edit {
    /// What a [`crate::Change::Patch`] would merge. With `removed_fields`, its text is [`Text::Fields`], possibly empty;
    /// a client may leave it out.
    pub content: Content,
    /// The names of the text fields to remove.
    pub removed_fields: Vec<String>,
    /// What to append, on a new line, to the unnamed text or to named fields.
    pub appended_text: Option<Text>,
    /// For each key, a list of values to add to the stored list unless it has them.
    pub added_values: Metadata,
    /// For each key, a list of values to remove from the stored list.
    pub removed_values: Metadata,
    /// Whether the vector is removed.
    #[serde(skip)]
    pub removes_vector: bool,
    /// The ids of the chunks to remove. They need format version 4.
    #[serde(skip)]
    pub removed_chunks: Vec<String>,
}

crate::serialize_with_extended_flag!(Edit, removes_vector, removed_chunks);

impl Edit {
    /// Returns whether the text, the vector or a chunk changes.
    pub fn changes_row(&self) -> bool {
        let Content { text, vector, chunks, .. } = &self.content;
        text.is_some()
            || vector.is_some()
            || self.appended_text.is_some()
            || self.removes_vector
            || !chunks.is_empty()
            || !self.removed_chunks.is_empty()
    }

    /// Returns the size of everything but `content` and `removed_fields`.
    pub fn count_extension_bytes(&self) -> usize {
        self.appended_text.as_ref().map_or(0, Text::get_byte_count)
            + self.added_values.as_json().len()
            + self.removed_values.as_json().len()
            + self.removed_chunks.iter().map(String::len).sum::<usize>()
    }

    /// Checks the lists, and that no two parts contradict each other.
    pub(crate) fn check(&self) -> Result<()> {
        check_limit("the number of null fields of `text`", self.removed_fields.len(), MAX_TEXT_FIELDS)?;
        if self.removes_vector && self.content.vector.is_some() {
            return Err(Error::invalid_request("`remove_vector` is true, but the patch also gives `vector`"));
        }
        let is_text_disjoint = match (&self.content.text, &self.appended_text) {
            (Some(Text::Fields(fields)), Some(Text::Fields(appended))) => appended
                .iter()
                .all(|(name, _)| !self.removed_fields.contains(name) && fields.iter().all(|(other, _)| other != name)),
            (text, appended) => text.is_none() || appended.is_none(),
        };
        if !is_text_disjoint {
            return Err(Error::invalid_request("`text` and `append` may be combined only for different named fields"));
        }
        let merged_keys = self.content.metadata.to_tree();
        for (field, lists) in [("add", &self.added_values), ("remove", &self.removed_values)] {
            check_limit(format_args!("the byte length of `{field}`"), lists.as_json().len(), MAX_METADATA_BYTES)?;
            for (key, value) in lists.to_tree() {
                if merged_keys.contains_key(&key) {
                    return Err(Error::invalid_request(format!("`{key:.64}` is in both `metadata` and `{field}`")));
                }
                let is_element =
                    |value: &JsonTree| matches!(value, JsonTree::Scalar(scalar) if *scalar != Scalar::Null);
                if !list_elements(&value).iter().all(is_element) {
                    return Err(Error::invalid_request(format!(
                        "`{field}.{key:.64}` is {:.64}, but it must be a string, a number, a Boolean or a list of them",
                        value.to_string()
                    )));
                }
            }
        }
        Ok(())
    }
}

/// A single value stands for a list of one, as it does in a filter.
pub(crate) fn list_elements(value: &JsonTree) -> &[JsonTree] {
    if let JsonTree::Array(elements) = value { elements } else { std::slice::from_ref(value) }
}
