//! Detects a misspelled field name in a condition that spares documents from a deletion.

use std::collections::BTreeMap;

use raftsearch_model::{Content, Error};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use super::literal::{Literal, StoredField};
use super::{TextSelection, Verdict};
use crate::matcher::list_texts;
use crate::{Role, is_same_field};

/// What some document must have for the negated `name:word` conditions of one name to spare any document.
#[derive(Clone, Serialize, Deserialize)]
pub struct FieldProbe {
    name: String,
    /// All of each unquoted `name:word`, which needs no field of that name.
    literals: Vec<Literal>,
}

impl FieldProbe {
    /// Returns whether `content` has the text field, or one of the conditions as text.
    pub fn matches_content(&self, content: &Content) -> bool {
        let fields = list_texts(content);
        let has_literal = |text| {
            let field = StoredField::new(text);
            self.literals.iter().any(|literal| literal.classify_field(&field) == Verdict::Selected)
        };
        fields.iter().any(|(name, _)| is_same_field(&self.name, name))
            || fields.iter().take_while(|_| !should_stop(50)).any(|(_, text)| has_literal(text))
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
        for condition in self.conditions.iter().filter(|it| (it.role == Role::Excluded) != self.is_negated) {
            let Some(name) = &condition.field else { continue };
            let create_probe = || FieldProbe { name: name.clone(), literals: Vec::new() };
            let probe = probes.entry(name.to_lowercase()).or_insert_with(create_probe);
            probe.literals.extend(condition.literal_with_field.clone());
        }
    }
}
