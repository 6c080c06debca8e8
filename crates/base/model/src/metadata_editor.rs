//! Merges patches into metadata.

use crate::json_tree::{DuplicateKeys, parse_object};
use crate::{JsonObject, JsonTree, Metadata, Scalar};

/// Parsed metadata, into which a patch merges in time proportional to the patch.
#[derive(Debug)]
pub struct MetadataEditor {
    values: JsonObject,
    /// The sum of the entries' [`count_entry_bytes`].
    entry_bytes: usize,
}

impl MetadataEditor {
    /// Parses `metadata`.
    pub fn new(metadata: &Metadata) -> serde_json::Result<Self> {
        let values = parse_object(metadata.as_json(), DuplicateKeys::KeepLast)?;
        Ok(Self { entry_bytes: if values.is_empty() { 0 } else { serde_json::to_vec(&values)?.len() - 1 }, values })
    }

    /// Wraps `values`.
    pub fn from_values(values: JsonObject) -> Self {
        Self { entry_bytes: values.iter().map(|(key, value)| count_entry_bytes(key, value)).sum(), values }
    }

    /// Returns the length of the JSON text.
    pub fn get_byte_count(&self) -> usize {
        self.entry_bytes.max(1) + 1
    }

    /// Returns the current values.
    pub fn get_values(&self) -> &JsonObject {
        &self.values
    }

    /// Replaces each key of `patch`, or removes it if its value is null. If the JSON text would then exceed `max_bytes`,
    /// it changes nothing and fails with that length.
    pub fn merge_patch(&mut self, patch: Self, max_bytes: usize) -> Result<(), usize> {
        let is_null = |value: &JsonTree| *value == JsonTree::Scalar(Scalar::Null);
        let mut entry_bytes = self.entry_bytes + patch.entry_bytes;
        for (key, value) in &patch.values {
            for removed in self.values.get(key).into_iter().chain(is_null(value).then_some(value)) {
                entry_bytes -= count_entry_bytes(key, removed);
            }
        }
        if entry_bytes >= max_bytes {
            return Err(entry_bytes + 1);
        }
        self.entry_bytes = entry_bytes;
        for (key, value) in patch.values {
            if is_null(&value) {
                self.values.remove(&key)
            } else {
                self.values.insert(key, value)
            };
        }
        Ok(())
    }

    /// Encodes the metadata.
    pub fn to_metadata(&self) -> Metadata {
        Metadata::from_tree(&self.values)
    }
}

/// Returns the length of `"key":value` and of the comma or brace after it.
fn count_entry_bytes(key: &str, value: &JsonTree) -> usize {
    serde_json::to_vec(&(key, value)).expect("a JSON value serializes").len() - 1
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Map, Value, json};

    use super::*;

    fn generate_object() -> impl Strategy<Value = Map<String, Value>> {
        let nested = ".{0,5}".prop_map(|text| json!({"a": [text, null]}));
        let value = prop_oneof![Just(Value::Null), any::<f64>().prop_map(Value::from), nested];
        prop::collection::vec(("[a\"\né😀]{0,2}", value), 0..6).prop_map(Map::from_iter)
    }

    proptest! {
        #[test]
        fn equals_merging_trees(
            mut expected in generate_object(),
            patches in prop::collection::vec((generate_object(), 2..600_usize), 0..8),
        ) {
            let mut editor = MetadataEditor::new(&Metadata::from_object(&expected))?;
            for (patch, max_bytes) in patches {
                let mut merged = expected.clone();
                merged.extend(patch.clone());
                merged.retain(|key, _| patch.get(key) != Some(&Value::Null));
                let length = Metadata::from_object(&merged).as_json().len();
                let result = editor.merge_patch(MetadataEditor::new(&Metadata::from_object(&patch))?, max_bytes);
                prop_assert_eq!(result, if length > max_bytes { Err(length) } else { Ok(()) });
                expected = if result.is_ok() { merged } else { expected };
                prop_assert_eq!(editor.to_metadata(), Metadata::from_object(&expected));
            }
        }
    }
}
