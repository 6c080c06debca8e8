//! A JSON object whose values stay unparsed, so that none changes, and paths such as `_source.subject` into it.

use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt;

use anyhow::{Result, bail};
use raftsearch_model::json;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};

/// The recursion limit of `serde_json`, which is above the nesting that a server accepts.
const MAX_DEPTH: usize = 128;

pub type Json<'a> = Cow<'a, RawValue>;
/// Returns the replacement of a value, or `None` to remove its key.
type Edit<'a> = &'a mut dyn FnMut(&RawValue) -> Result<Option<Box<RawValue>>>;

/// Returns the characters of a column name in the form in which names are compared.
pub fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    let characters = name.trim().chars().flat_map(char::to_lowercase);
    characters.map(|character| if character.is_whitespace() || character == '-' { '_' } else { character })
}

pub fn is_same_name(first: &str, second: &str) -> bool {
    // Most pairs differ in their first letter, which is much cheaper to compare.
    if let (Some(a), Some(b)) = (first.bytes().next(), second.bytes().next())
        && a.is_ascii_alphabetic()
        && b.is_ascii_alphabetic()
        && !a.eq_ignore_ascii_case(&b)
    {
        return false;
    }
    first == second || normalize_name(first).eq(normalize_name(second))
}

/// Returns the elements of `value` if it is an array.
pub fn parse_array(value: &RawValue) -> Option<Vec<&RawValue>> {
    value.get().starts_with('[').then(|| serde_json::from_str(value.get()).ok())?
}

#[derive(Default)]
pub struct Object<'a>(pub Vec<(String, Json<'a>)>);

impl<'a> Object<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let mut object: Self = json::decode(text.as_bytes())?;
        object.0.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(object)
    }

    /// Fails if this object or a nested one repeats a key, since only the last of its values would be stored.
    pub fn check_unique_keys(&self, depth: usize) -> Result<()> {
        let mut names = HashSet::new();
        if !self.iter_names().is_sorted_by(|left, right| left < right)
            && let Some(name) = self.iter_names().find(|&name| !names.insert(name))
        {
            bail!("an object or map has the key `{name:.64}` twice");
        }
        self.0.iter().try_for_each(|(_, value)| check_nested_keys(value, depth + 1))
    }

    /// Returns whether `path` has a value, or an ancestor that is null or `[]`.
    pub fn is_specified(&mut self, path: &str) -> Result<bool> {
        let mut has_empty_ancestor = false;
        for (offset, _) in path.match_indices('.') {
            self.edit_values(&path[..offset], &mut |value| {
                has_empty_ancestor |= value.get() == "null" || parse_array(value).is_some_and(|it| it.is_empty());
                Ok(Some(value.to_owned()))
            })?;
        }
        Ok(has_empty_ancestor || self.contains(path))
    }

    /// Removes each entry of which nothing is left but the objects around the values that `original` had.
    pub fn remove_emptied_entries(&mut self, original: &Object) {
        self.0.retain(|(name, value)| !original.is_entry_emptied(name, value));
    }

    /// `self` is the result of [`Self::parse`], so its entries are sorted.
    fn is_entry_emptied(&self, name: &str, value: &RawValue) -> bool {
        let index = self.0.binary_search_by(|(key, _)| key.as_str().cmp(name));
        index.is_ok_and(|index| is_emptied(&self.0[index].1, value))
    }

    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, _)| name.as_str())
    }

    pub fn contains(&mut self, path: &str) -> bool {
        self.edit_values(path, &mut |value| Ok(Some(value.to_owned()))).unwrap_or(false)
    }

    /// Removes and returns the value at `path`. Several values, from the elements of an array, form an array.
    pub fn remove_value(&mut self, path: &str) -> Result<Option<Json<'a>>> {
        if let Some(index) = self.find_key(path) {
            return Ok(Some(self.0.remove(index).1));
        }
        let mut values = Vec::new();
        self.edit_nested_values(path, &mut |value| {
            values.push(value.to_owned());
            Ok(None)
        })?;
        Ok(if values.len() > 1 { Some(to_raw_value(&values)?) } else { values.pop() }.map(Cow::Owned))
    }

    /// Applies `edit` to each value at `path`, and returns whether there is one.
    pub fn edit_values(&mut self, path: &str, edit: Edit) -> Result<bool> {
        let Some(index) = self.find_key(path) else { return self.edit_nested_values(path, edit) };
        match edit(&self.0[index].1)? {
            Some(value) => self.0[index].1 = Cow::Owned(value),
            None => drop(self.0.remove(index)),
        }
        Ok(true)
    }

    fn edit_nested_values(&mut self, path: &str, edit: Edit) -> Result<bool> {
        for (offset, _) in path.match_indices('.') {
            if let Some(index) = self.find_key(&path[..offset])
                && let Some(parent) = edit_children(&self.0[index].1, &path[offset + 1..], edit)?
            {
                self.0[index].1 = Cow::Owned(parent);
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn find_key(&self, name: &str) -> Option<usize> {
        let exact_index = self.iter_names().position(|key| key == name);
        exact_index.or_else(|| self.iter_names().position(|key| is_same_name(key, name)))
    }
}

fn is_emptied(original: &RawValue, value: &RawValue) -> bool {
    let is_object = |value: &&RawValue| value.get().starts_with('{');
    if let Some((originals, elements)) = parse_array(original).zip(parse_array(value)) {
        let is_blank =
            |value: &RawValue| value.get() == "null" || Object::parse(value.get()).is_ok_and(|it| it.0.is_empty());
        let pairs = originals.into_iter().zip(elements);
        let results = Vec::from_iter(pairs.filter(|(old, _)| !is_blank(old)).map(|(old, new)| is_emptied(old, new)));
        return !results.is_empty() && !results.contains(&false);
    }
    let [original, object] =
        [original, value].map(|value| is_object(&value).then(|| Object::parse(value.get()).ok())?);
    original.zip(object).is_some_and(|(original, object)| {
        !original.0.is_empty() && object.0.iter().all(|(name, value)| original.is_entry_emptied(name, value))
    })
}

fn check_nested_keys(value: &RawValue, depth: usize) -> Result<()> {
    let text = value.get();
    if !text.starts_with(['{', '[']) || !text.contains('{') {
        return Ok(());
    }
    anyhow::ensure!(depth <= MAX_DEPTH, "the row is nested more than {MAX_DEPTH} levels deep");
    match parse_array(value) {
        Some(elements) => elements.into_iter().try_for_each(|element| check_nested_keys(element, depth + 1)),
        None => Object::parse(text)?.check_unique_keys(depth),
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry()? {
            self.0.push((name, Cow::Borrowed(value)));
        }
        Ok(self)
    }
}

impl Serialize for Object<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

/// Returns the edited `parent`, an object or an array of objects, or `None` if it has no value at `path`.
fn edit_children(parent: &RawValue, path: &str, edit: Edit) -> Result<Option<Box<RawValue>>> {
    let mut edit_object = |value: &RawValue| -> Result<_> {
        if !value.get().starts_with('{') {
            return Ok(None);
        }
        let mut object = Object::parse(value.get())?;
        Ok(object.edit_values(path, edit)?.then(|| to_raw_value(&object)).transpose()?)
    };
    let Some(elements) = parse_array(parent) else { return edit_object(parent) };
    let elements = elements.into_iter().map(|value| Ok(edit_object(value)?.map_or(Cow::Borrowed(value), Cow::Owned)));
    let elements = elements.collect::<Result<Vec<Json>>>()?;
    Ok(elements.iter().any(|value| matches!(value, Cow::Owned(_))).then(|| to_raw_value(&elements)).transpose()?)
}
