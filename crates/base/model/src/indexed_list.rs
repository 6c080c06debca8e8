//! A list in the metadata, to which an `add` or a `remove` applies in time proportional to its own values.

use std::collections::{BTreeMap, BTreeSet};

use crate::{JsonTree, Scalar};

#[derive(Debug, Default)]
pub(crate) struct IndexedList {
    /// It includes the removed elements.
    elements: Vec<JsonTree>,
    /// By identity, the sum of [`count_element_bytes`] over the remaining elements.
    present: BTreeMap<String, usize>,
    /// By identity, the index before which such elements are removed.
    removed: BTreeMap<String, usize>,
    element_bytes: usize,
}

/// The effect of one `remove` and `add` on a list.
pub(crate) struct ListChange<'a> {
    removed: BTreeSet<String>,
    added: Vec<(String, &'a JsonTree)>,
    element_bytes: usize,
}

impl ListChange<'_> {
    /// Returns the length of the changed list's JSON text without its brackets.
    pub fn count_content_bytes(&self) -> usize {
        self.element_bytes.saturating_sub(1)
    }
}

impl IndexedList {
    pub fn new(elements: Vec<JsonTree>) -> Self {
        let mut present = BTreeMap::new();
        for element in &elements {
            *present.entry(compute_identity(element)).or_default() += count_element_bytes(element);
        }
        Self { element_bytes: present.values().sum(), elements, present, removed: BTreeMap::new() }
    }

    /// Returns the length of the JSON text without its brackets.
    pub fn count_content_bytes(&self) -> usize {
        self.element_bytes.saturating_sub(1)
    }

    /// Returns the change that removes every occurrence of `removed`, and then appends those of `added` that are absent.
    pub fn plan_change<'a>(&self, added: &'a [JsonTree], removed: &[JsonTree]) -> ListChange<'a> {
        let removed =
            BTreeSet::from_iter(removed.iter().map(compute_identity).filter(|it| self.present.contains_key(it)));
        let mut added_identities = BTreeSet::new();
        let added = Vec::from_iter(added.iter().map(|it| (compute_identity(it), it)).filter(|(identity, _)| {
            (removed.contains(identity) || !self.present.contains_key(identity))
                && added_identities.insert(identity.clone())
        }));
        let removed_bytes: usize = removed.iter().map(|identity| self.present[identity]).sum();
        let added_bytes: usize = added.iter().map(|(_, element)| count_element_bytes(element)).sum();
        ListChange { removed, added, element_bytes: self.element_bytes - removed_bytes + added_bytes }
    }

    /// Applies the last result of [`Self::plan_change`].
    pub fn apply_change(&mut self, change: ListChange<'_>) {
        for identity in change.removed {
            self.present.remove(&identity);
            self.removed.insert(identity, self.elements.len());
        }
        for (identity, element) in change.added {
            self.present.insert(identity, count_element_bytes(element));
            self.elements.push(element.clone());
        }
        self.element_bytes = change.element_bytes;
    }

    pub fn to_tree(&self) -> JsonTree {
        let is_present = |(index, element): &(usize, &JsonTree)| {
            self.removed.is_empty() || self.removed.get(&compute_identity(element)).is_none_or(|end| index >= end)
        };
        JsonTree::Array(self.elements.iter().enumerate().filter(is_present).map(|(_, it)| it.clone()).collect())
    }
}

/// Returns the length of `element` and of the comma or bracket after it.
fn count_element_bytes(element: &JsonTree) -> usize {
    serde_json::to_vec(element).expect("a JSON value serializes").len() + 1
}

/// Returns a text that two elements share exactly if a filter finds them equal.
fn compute_identity(element: &JsonTree) -> String {
    match element {
        JsonTree::Scalar(Scalar::Float(value)) if value.fract() == 0.0 && value.abs() < 2f64.powi(127) => {
            (*value as i128).to_string()
        }
        element => element.to_string(),
    }
}
