//! Takes a text out of a row, where it may be a list of paragraphs or of comments.

use std::borrow::Cow;

use anyhow::{Result, bail, ensure};
use serde_json::value::{RawValue, to_raw_value};

use super::object::{Json, Object, parse_array};

/// The keys under which help desks keep the text of a comment, in order of preference.
const COMMENT_TEXT_KEYS: [&str; 7] = ["plain_body", "body_text", "body", "text", "content", "message", "comment"];

/// Removes the text at `path`. The elements of a list become paragraphs. Of a list of comments, only the texts are
/// removed, so that their authors and dates stay in the metadata.
pub fn remove_text_column<'a>(columns: &mut Object<'a>, path: &str) -> Result<Option<Json<'a>>> {
    let is_string = columns.0.iter().any(|(key, value)| key == path && value.get().starts_with('"'));
    let comments = if is_string { None } else { remove_comment_texts(columns, path)? };
    let value = if comments.is_some() { comments } else { columns.remove_value(path)? };
    let Some(value) = value else { return Ok(None) };
    if value.get().starts_with(['"', '{']) {
        return Ok(Some(value));
    }
    let mut paragraphs = Vec::new();
    for element in parse_array(&value).unwrap_or_else(|| vec![&value]) {
        match element.get() {
            "null" => {}
            text if text.starts_with(['{', '[']) => bail!("`{path}` holds {text:.64}, which is not a text"),
            text if text.starts_with('"') => paragraphs.push(&text[1..text.len() - 1]),
            text => paragraphs.push(text),
        }
    }
    let text = (!paragraphs.is_empty()).then(|| RawValue::from_string(format!("\"{}\"", paragraphs.join(r"\n\n"))));
    Ok(text.transpose()?.map(Cow::Owned))
}

/// Removes and returns the text of each element, if the value at `path` is a list with objects.
fn remove_comment_texts<'a>(columns: &mut Object<'a>, path: &str) -> Result<Option<Json<'a>>> {
    let (mut first_comment, mut texts) = (None, Vec::new());
    columns.edit_values(path, &mut |value| {
        let elements = parse_array(value).unwrap_or_default();
        if !elements.iter().any(|element| element.get().starts_with('{')) {
            return Ok(Some(value.to_owned()));
        }
        let mut comments = Vec::new();
        for element in elements {
            if !element.get().starts_with('{') {
                texts.push(element.to_owned());
                continue;
            }
            first_comment.get_or_insert_with(|| format!("{:.100}", element.get()));
            let mut comment = Object::parse(element.get())?;
            let indexes = COMMENT_TEXT_KEYS.into_iter().filter_map(|key| comment.find_key(key));
            let index = indexes.min_by_key(|&index| matches!(comment.0[index].1.get(), "null" | "\"\""));
            texts.extend(index.map(|index| comment.0.remove(index).1.into_owned()));
            comments.push(comment);
        }
        Ok(Some(to_raw_value(&comments)?))
    })?;
    let Some(comment) = first_comment else { return Ok(None) };
    ensure!(
        !texts.is_empty(),
        "`{path}` holds objects such as {comment}; name their text with --text-column {path}.KEY"
    );
    Ok(Some(Cow::Owned(if texts.len() > 1 { to_raw_value(&texts)? } else { texts.remove(0) })))
}
