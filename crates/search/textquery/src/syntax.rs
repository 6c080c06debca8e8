//! Splits a text in the `simple` syntax into items.

use raftsearch_model::limits::MAX_FIELD_NAME_BYTES;

const QUOTES: [char; 4] = ['"', '“', '”', '„'];

/// A word or a quoted phrase, with its modifiers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Item<'a> {
    pub(crate) text: &'a str,
    pub(crate) field: Option<&'a str>,
    pub(crate) is_quoted: bool,
    pub(crate) is_excluded: bool,
    /// Whether `*` follows the item.
    pub(crate) has_wildcard: bool,
    /// Whether the input ends inside the item, so that the user may still be typing it.
    pub(crate) is_unfinished: bool,
}

/// Returns the items of `input`. A quotation that is not closed extends to the end.
pub(crate) fn split_items(mut input: &str) -> impl Iterator<Item = Item<'_>> {
    std::iter::from_fn(move || {
        input = input.trim_start();
        (!input.is_empty()).then(|| take_item(&mut input))
    })
}

fn take_item<'a>(input: &mut &'a str) -> Item<'a> {
    let mut item = Item::default();
    if let Some(rest) = input.strip_prefix('-').filter(|rest| starts_operand(rest)) {
        (item.is_excluded, *input) = (true, rest);
    }
    let name_length = input.find(|next: char| !(next.is_alphanumeric() || "_-.".contains(next))).unwrap_or(input.len());
    if let Some(rest) = input[name_length..].strip_prefix(':').filter(|rest| starts_operand(rest))
        && input.starts_with(|first: char| first.is_alphabetic() || first == '_')
        && name_length <= MAX_FIELD_NAME_BYTES
    {
        (item.field, *input) = (Some(&input[..name_length]), rest);
    }
    if let Some(rest) = input.strip_prefix(QUOTES) {
        let quotation = rest.split_once(QUOTES);
        (item.text, *input) = quotation.unwrap_or((rest, ""));
        item.is_quoted = true;
        item.has_wildcard = input.starts_with('*');
        item.is_unfinished = quotation.is_none() && !rest.ends_with(char::is_whitespace);
    } else {
        let length = input.find(|next: char| next.is_whitespace() || QUOTES.contains(&next)).unwrap_or(input.len());
        (item.text, *input) = input.split_at(length);
        item.has_wildcard = item.text.ends_with('*');
        item.is_unfinished = input.is_empty();
    }
    item
}

/// Returns whether `input` starts with something that `-` or `field:` can apply to, unlike `--help` or `http://`.
fn starts_operand(input: &str) -> bool {
    input.starts_with(|first: char| first.is_alphanumeric() || QUOTES.contains(&first))
}
