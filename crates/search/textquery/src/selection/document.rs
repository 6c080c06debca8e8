//! A whole stored document, as the texts that a deletion compares.

use std::cell::OnceCell;

use raftsearch_model::limits::MAX_FIELD_NAME_BYTES;
use raftsearch_model::{Content, JsonTree, Scalar};
use raftsearch_runtime::should_stop;

use super::literal::StoredField;
use crate::matcher::list_texts;

/// The fields, the chunks and the metadata of one document. All texts of a deletion share their folded forms.
pub struct StoredDocument<'a> {
    pub(super) content: &'a Content,
    /// The name and the text of each field and chunk.
    pub(super) fields: Vec<(&'a str, StoredField<'a>)>,
    metadata_values: OnceCell<Vec<(String, StoredField<'a>)>>,
}

impl<'a> StoredDocument<'a> {
    /// `content` may lack only its vectors. A part that it lacks can neither select nor spare the document.
    pub fn new(content: &'a Content) -> Self {
        let fields = list_texts(content).into_iter().map(|(name, text)| (name, StoredField::new(text))).collect();
        Self { content, fields, metadata_values: OnceCell::new() }
    }

    /// Returns the dotted path and the text of each metadata value. The text of an object or a Boolean is empty. A key
    /// that may be an address or an id is a text of its object too.
    pub(super) fn list_metadata_values(&self) -> &[(String, StoredField<'a>)] {
        self.metadata_values.get_or_init(|| {
            let (metadata, mut values) = (&self.content.metadata, Vec::new());
            if !should_stop(metadata.as_json().len() * 20) {
                collect_values("", JsonTree::Object(metadata.to_tree()), &mut values);
            }
            values
        })
    }
}

fn collect_values(path: &str, value: JsonTree, values: &mut Vec<(String, StoredField<'_>)>) {
    let text = match value {
        _ if should_stop(100) => return,
        JsonTree::Array(elements) => return elements.into_iter().for_each(|it| collect_values(path, it, values)),
        JsonTree::Object(entries) => {
            for (key, value) in entries {
                let mut inner_path = if path.is_empty() { key.clone() } else { format!("{path}.{key}") };
                // No condition has a longer name, and each element of an array has a copy of the path.
                inner_path.truncate(inner_path.ceil_char_boundary(inner_path.len().min(MAX_FIELD_NAME_BYTES + 1)));
                collect_values(&inner_path, value, values);
                if key.contains(|next: char| next == '@' || next.is_numeric()) {
                    values.push((path.into(), StoredField::new(key)));
                }
            }
            String::new()
        }
        JsonTree::Scalar(Scalar::String(text)) => text,
        JsonTree::Scalar(Scalar::Integer(_) | Scalar::Float(_)) => value.to_string(),
        JsonTree::Scalar(_) => String::new(),
    };
    values.push((path.into(), StoredField::new(text)));
}
