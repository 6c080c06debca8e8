//! Detects a misspelled field name in a condition that spares documents from a deletion.

use std::collections::BTreeMap;

use raftsearch_model::{Error, Filter, Predicate};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use super::literal::Literal;
use super::{StoredDocument, TextSelection, Verdict};
use crate::is_same_field;

/// What some document must have for the negated `name:word` conditions of one name to spare any document.
#[derive(Clone, Serialize, Deserialize)]
pub struct FieldProbe {
    name: String,
    /// All of each unquoted `name:word`, which needs no field of that name.
    literals: Vec<Literal>,
}

impl FieldProbe {
    /// Returns whether `document` has the text field, or one of the conditions as text.
    pub fn matches_document(&self, document: &StoredDocument<'_>) -> bool {
        let has_literal = |field| self.literals.iter().any(|it| it.classify_field(field) == Verdict::Selected);
        document.fields.iter().any(|(name, _)| is_same_field(&self.name, name))
            || document.fields.iter().take_while(|_| !should_stop(50)).any(|(_, field)| has_literal(field))
    }

    /// Returns the filter of the documents that have the name as a metadata key.
    pub fn create_key_filter(&self) -> Filter {
        let keys = [self.name.clone(), self.name.to_lowercase()];
        Filter::Or(keys.map(|key| Filter::Condition { key, predicate: Predicate::Exists }).into())
    }

    /// Returns the refusal of a deletion in whose tenant a document matches [`Self::create_key_filter`].
    pub fn create_key_error(&self) -> Error {
        Error::invalid_request(format!(
            "`text` or `$text` negates a condition on `{0}`, which is a metadata key, but it tests only a text field; \
             test the key in `filter`, exclude the word without `{0}:`, or quote all of \"{0}:…\" if it is text",
            self.name
        ))
    }

    /// Returns the refusal of a deletion in whose tenant no document matches.
    pub fn create_error(&self) -> Error {
        Error::invalid_request(format!(
            "`text` or `$text` negates a condition on `{0}`, but no document has a text field of that name, so the \
             condition spares nothing; correct or remove it, test a metadata key in `filter`, or quote all of \
             \"{0}:…\" if it is text",
            self.name
        ))
    }
}

impl TextSelection {
    /// Adds the conditions that spare documents by a field to `probes`, which has one probe for each name.
    pub fn collect_field_probes(&self, probes: &mut BTreeMap<String, FieldProbe>) {
        for condition in self.iterate_sparing_conditions() {
            let Some(name) = &condition.field else { continue };
            let create_probe = || FieldProbe { name: name.clone(), literals: Vec::new() };
            let probe = probes.entry(name.to_lowercase()).or_insert_with(create_probe);
            probe.literals.extend(condition.literal_with_field.clone());
        }
    }
}
