//! Merges patches into metadata.

use std::collections::BTreeMap;

use crate::edit::list_elements;
use crate::indexed_list::IndexedList;
use crate::json_tree::{DuplicateKeys, parse_object};
use crate::{EXTERNAL_VERSION_KEY, JsonObject, JsonTree, Metadata, Scalar};

/// Parsed metadata, into which a patch merges in time proportional to the patch.
#[derive(Debug)]
pub struct MetadataEditor {
    /// It has an empty list for each key of `lists`.
    values: JsonObject,
    /// The lists that an `add` or a `remove` has named.
    lists: BTreeMap<String, IndexedList>,
    /// The sum of the entries' [`count_entry_bytes`].
    entry_bytes: usize,
}

/// Why [`MetadataEditor::apply_edit`] has changed nothing.
#[derive(Debug, PartialEq, Eq)]
pub enum EditRefusal {
    /// A key of `added` or `removed` holds an object.
    ListEditOfObject,
    /// The JSON text would have this length.
    TooLarge(usize),
}

impl MetadataEditor {
    /// Parses `metadata`.
    pub fn new(metadata: &Metadata) -> serde_json::Result<Self> {
        let values = parse_object(metadata.as_json(), DuplicateKeys::KeepLast)?;
        Ok(Self {
            entry_bytes: if values.is_empty() { 0 } else { serde_json::to_vec(&values)?.len() - 1 },
            values,
            lists: BTreeMap::new(),
        })
    }

    /// Wraps `values`.
    pub fn from_values(values: JsonObject) -> Self {
        Self {
            entry_bytes: values.iter().map(|(key, value)| count_entry_bytes(key, value)).sum(),
            values,
            lists: BTreeMap::new(),
        }
    }

    /// Returns the length of the JSON text.
    pub fn get_byte_count(&self) -> usize {
        self.entry_bytes.max(1) + 1
    }

    /// Returns the value of [`EXTERNAL_VERSION_KEY`], if it is a valid version.
    pub fn get_external_version(&self) -> Option<u64> {
        match self.values.get(EXTERNAL_VERSION_KEY)? {
            JsonTree::Scalar(Scalar::Integer(version)) => u64::try_from(*version).ok(),
            _ => None,
        }
    }

    /// Returns the size of the value of `key` that [`Self::apply_edit`] would copy or index. It indexes a list only once,
    /// but copies a single value for each edit, until one of them succeeds.
    pub fn count_unindexed_bytes(&self, key: &str) -> usize {
        match self.values.get(key) {
            None | Some(JsonTree::Object(_)) => 0,
            Some(_) if self.lists.contains_key(key) => 0,
            Some(value) => count_entry_bytes(key, value),
        }
    }

    /// Returns the keys.
    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        self.values.keys().map(String::as_str)
    }

    /// Returns whether `path` has a dot after the key of an object or a list that `patch` leaves in place. A filter would
    /// reach into that value, whereas a patch names only top-level keys.
    pub fn is_nested_path(&self, path: &str, patch: &Self) -> bool {
        path.match_indices('.').map(|(offset, _)| &path[..offset]).any(|key| {
            matches!(self.values.get(key), Some(JsonTree::Object(_) | JsonTree::Array(_)))
                && !patch.values.contains_key(key)
        })
    }

    /// Removes `removed` from the lists of its keys, then adds `added`, and merges `patch`, which overrides both.
    pub fn apply_edit(
        &mut self,
        mut patch: Self,
        added: &Self,
        removed: &Self,
        max_bytes: usize,
    ) -> Result<(), EditRefusal> {
        let (added, removed) = (&added.values, &removed.values);
        let (mut changes, mut old_bytes, mut new_bytes) = (Vec::new(), 0, 0);
        for key in added.keys().chain(removed.keys().filter(|key| !added.contains_key(*key))) {
            let [added_elements, removed_elements] =
                [added, removed].map(|it| it.get(key).map_or(&[][..], list_elements));
            let elements = match self.values.get_mut(key) {
                Some(JsonTree::Object(_)) => return Err(EditRefusal::ListEditOfObject),
                _ if patch.values.contains_key(key) => continue,
                Some(JsonTree::Array(elements)) => {
                    let list =
                        self.lists.entry(key.clone()).or_insert_with(|| IndexedList::new(std::mem::take(elements)));
                    let change = list.plan_change(added_elements, removed_elements);
                    old_bytes += list.count_content_bytes();
                    new_bytes += change.count_content_bytes();
                    changes.push((key, change));
                    continue;
                }
                None | Some(JsonTree::Scalar(Scalar::Null)) if !added.contains_key(key) => continue,
                None | Some(JsonTree::Scalar(Scalar::Null)) => Vec::new(),
                Some(value) => vec![value.clone()],
            };
            let mut list = IndexedList::new(elements);
            list.apply_change(list.plan_change(added_elements, removed_elements));
            let value = list.to_tree();
            patch.entry_bytes += count_entry_bytes(key, &value);
            patch.values.insert(key.clone(), value);
        }
        self.entry_bytes = self.entry_bytes - old_bytes + new_bytes;
        if let Err(byte_count) = self.merge_patch(patch, max_bytes) {
            self.entry_bytes = self.entry_bytes - new_bytes + old_bytes;
            return Err(EditRefusal::TooLarge(byte_count));
        }
        for (key, change) in changes {
            self.lists.get_mut(key).expect("the patch lacks the key").apply_change(change);
        }
        Ok(())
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
            entry_bytes -= self.lists.get(key).map_or(0, IndexedList::count_content_bytes);
        }
        if entry_bytes >= max_bytes {
            return Err(entry_bytes + 1);
        }
        self.entry_bytes = entry_bytes;
        for (key, value) in patch.values {
            self.lists.remove(&key);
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
        if self.lists.is_empty() {
            return Metadata::from_tree(&self.values);
        }
        let mut values = self.values.clone();
        values.extend(self.lists.iter().map(|(key, list)| (key.clone(), list.to_tree())));
        Metadata::from_tree(&values)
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

    fn generate_lists() -> impl Strategy<Value = Map<String, Value>> {
        let element = prop::sample::select(vec![json!(1), json!(1.0), json!(2), json!("1"), json!("é\n"), json!(true)]);
        let value = prop_oneof![element.clone(), prop::collection::vec(element, 0..5).prop_map(Value::from)];
        prop::collection::vec(("[abc]", value), 0..3).prop_map(Map::from_iter)
    }

    /// Rebuilds each named list of `object`. Returns `None` if one is an object.
    fn rebuild_lists(
        object: &Map<String, Value>,
        [added, removed]: [&Map<String, Value>; 2],
    ) -> Option<Map<String, Value>> {
        let list = |value: Option<&Value>| match value {
            None | Some(Value::Null) => Vec::new(),
            Some(value) => value.as_array().cloned().unwrap_or_else(|| vec![value.clone()]),
        };
        let contains = |list: &[Value], value: &Value| {
            list.iter().any(|it| it == value || (it.is_number() && it.as_f64() == value.as_f64()))
        };
        let mut result = object.clone();
        for key in added.keys().chain(removed.keys()) {
            if object.get(key).is_some_and(Value::is_object) {
                return None;
            } else if object.get(key).is_none_or(Value::is_null) && !added.contains_key(key) {
                continue;
            }
            let mut elements = list(object.get(key));
            elements.retain(|it| !contains(&list(removed.get(key)), it));
            for element in list(added.get(key)) {
                elements.extend((!contains(&elements, &element)).then_some(element));
            }
            result.insert(key.clone(), elements.into());
        }
        Some(result)
    }

    proptest! {
        #[test]
        fn list_edits_equal_rebuilding_each_list(
            mut expected in generate_lists(),
            edits in prop::collection::vec(
                (prop_oneof![generate_object(), generate_lists()], generate_lists(), generate_lists(), 2..300_usize),
                0..12,
            ),
        ) {
            let parse = |object: &Map<String, Value>| MetadataEditor::new(&Metadata::from_object(object)).unwrap();
            let mut editor = parse(&expected);
            for (patch, added, removed, max_bytes) in edits {
                let merged = rebuild_lists(&expected, [&added, &removed]).ok_or(EditRefusal::ListEditOfObject);
                let merged = merged.and_then(|mut merged| {
                    merged.extend(patch.clone());
                    merged.retain(|key, _| patch.get(key) != Some(&Value::Null));
                    let length = Metadata::from_object(&merged).as_json().len();
                    if length > max_bytes { Err(EditRefusal::TooLarge(length)) } else { Ok(merged) }
                });
                let result = editor.apply_edit(parse(&patch), &parse(&added), &parse(&removed), max_bytes);
                prop_assert_eq!(result, merged.map(|merged| expected = merged));
                prop_assert_eq!(editor.to_metadata(), Metadata::from_object(&expected));
                prop_assert_eq!(editor.get_byte_count(), editor.to_metadata().as_json().len());
            }
        }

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
