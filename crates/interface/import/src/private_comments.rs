//! Keeps the comments that a help desk marks as private apart from the text that customers may search.

use std::borrow::Cow;

use anyhow::{Result, bail};
use serde_json::value::{RawValue, to_raw_value};

use super::object::{Json, Object, is_same_name, parse_array};
use super::text_column::remove_text_column;

/// The text field and the metadata key of [`PrivateComments::Separate`].
pub const PRIVATE_COMMENTS_FIELD: &str = "private_comments";
/// The keys and the values by which help desks mark a comment as private.
const PRIVACY_MARKERS: [(&[&str], &[&str]); 3] = [
    (&["public", "is_public", "ispublic", "jsdpublic"], &["false", "0", "no"]),
    (&["private", "is_private", "isprivate", "internal", "is_internal", "isinternal"], &["true", "1", "yes"]),
    (&["type", "part_type", "visibility"], &["note", "internal", "internal_note", "private", "private_note"]),
];

/// What happens to the private comments of a text column.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum PrivateComments {
    /// Move them to the text field and the metadata key `private_comments`, which an API key can hide.
    Separate,
    /// Leave them out.
    Omit,
    /// Treat them as public ones.
    Include,
}

/// Removes the private comments from each list on the paths `text_columns`. For [`PrivateComments::Separate`], returns
/// their text, and adds their other keys to `columns`. Without a `mode`, fails if there is one.
pub fn remove_private_comments<'a>(
    columns: &mut Object<'a>,
    text_columns: &[&str],
    mode: Option<PrivateComments>,
) -> Result<Option<Json<'a>>> {
    if mode == Some(PrivateComments::Include) {
        return Ok(None);
    }
    let (mut comments, mut list_paths) = (Vec::new(), Vec::new());
    for path in text_columns {
        if columns.find_key(path).is_some_and(|index| columns.0[index].1.get().starts_with('"')) {
            continue;
        }
        for list_path in path.match_indices('.').map(|(offset, _)| &path[..offset]).chain([*path]) {
            let previous_count = comments.len();
            columns.edit_values(list_path, &mut |value| {
                let Some(mut elements) = parse_array(value) else { return Ok(Some(value.to_owned())) };
                comments.extend(elements.extract_if(.., |element| is_private(element)).map(RawValue::to_owned));
                Ok(Some(to_raw_value(&elements)?))
            })?;
            list_paths.extend((comments.len() > previous_count).then_some(list_path));
        }
    }
    match (list_paths.first(), mode) {
        (Some(_), Some(PrivateComments::Separate)) => {}
        (Some(path), None) => bail!(
            "`{path}` has a private comment, which would be searched like a public one; pass --private-comments with \
             separate, omit or include"
        ),
        _ => return Ok(None),
    }
    let mut moved = Object(vec![(PRIVATE_COMMENTS_FIELD.to_owned(), Cow::Owned(to_raw_value(&comments)?))]);
    let mut texts = Vec::new();
    for path in text_columns {
        let suffixes = list_paths.iter().filter_map(|list_path| path.strip_prefix(list_path));
        for suffix in suffixes.filter(|suffix| suffix.is_empty() || suffix.starts_with('.')) {
            texts.extend(remove_text_column(&mut moved, &format!("{PRIVATE_COMMENTS_FIELD}{suffix}"))?);
        }
    }
    columns.0.append(&mut moved.0);
    columns.check_unique_keys(0)?;
    let mut joined = Object(vec![(PRIVATE_COMMENTS_FIELD.to_owned(), Cow::Owned(to_raw_value(&texts)?))]);
    remove_text_column(&mut joined, PRIVATE_COMMENTS_FIELD)
}

fn is_private(comment: &RawValue) -> bool {
    let is_marker = |(key, value): &(String, Json)| {
        PRIVACY_MARKERS.iter().any(|(keys, values)| {
            keys.iter().any(|name| is_same_name(name, key))
                && values.iter().any(|name| is_same_name(name, value.get().trim_matches('"')))
        })
    };
    comment.get().starts_with('{') && Object::parse(comment.get()).is_ok_and(|object| object.0.iter().any(is_marker))
}
