//! Finds the items of a deletion's text that may be meant as syntax, but that a search reads as words.
//!
//! A search that misreads an item returns other hits. A deletion would remove documents that the user meant to keep,
//! so it refuses an item wherever reading it as a word selects more than the other reading. Quoted text is never syntax.

use raftsearch_model::{Operator, Syntax, TextOptions};

use crate::syntax::Item;

const COLONS: [char; 2] = [':', '：'];
/// The signs that negate a word in other query languages, and the dashes into which editors turn a hyphen.
const NEGATION_SIGNS: [char; 7] = ['-', '!', '‐', '–', '—', '−', '－'];

/// Returns the reason to refuse the `items` of a text, or with `is_negated` those of its negation. `joins_words` is
/// whether adjacent words select only in one piece.
pub(super) fn find_ambiguity(
    items: &[Item<'_>],
    options: &TextOptions,
    is_negated: bool,
    joins_words: bool,
) -> Option<String> {
    // Otherwise a misread operator is one more required word, and only narrows the deletion.
    let is_widened_by_words = is_negated || options.operator == Operator::Or;
    // As in `DO NOT REPLY`.
    let is_uppercase = !items.iter().any(|item| item.text.contains(char::is_lowercase));
    items.iter().enumerate().find_map(|(index, item)| {
        let (word, is_sparing) = (item.text_with_field.unwrap_or(item.text), item.is_excluded != is_negated);
        if options.operator == Operator::Whole {
            return None;
        } else if item.is_quoted {
            // The inch sign of `monitor 27"` opens a quotation that is empty too.
            let is_empty =
                if item.field.is_some() { word.trim().is_empty() } else { word.is_empty() && !item.is_unfinished };
            return is_empty.then(|| "has an empty quotation; fill or remove it".into());
        }
        let is_operator = match word {
            _ if item.is_excluded || items.len() == 1 => false,
            "OR" | "||" | "|" => is_negated,
            "AND" | "&&" => is_widened_by_words,
            "NOT" => is_widened_by_words || !(is_uppercase || joins_words),
            _ => is_widened_by_words && has_negation_sign(word),
        };
        let has_next_word = items.get(index + 1).is_some_and(|next| !next.is_excluded);
        let meaning = if is_operator {
            "an operator; exclude by `-word` with `\"syntax\": \"simple\"`, combine `$text` conditions in `filter`"
        } else if item.has_wildcard && word.trim_end_matches('*').ends_with(COLONS) {
            "a test for the presence of a field; name a word of the field, test a metadata key in `filter`"
        } else if !is_sparing {
            return None;
        } else if word.ends_with(COLONS) && has_next_word {
            "the field name of the next word; write `name:word`"
        } else if has_single_asterisk(item.text) {
            "a pattern, but `*` is a wildcard only at the end of a word; name whole words or prefixes"
        } else if has_alternatives(word) {
            "a list of alternatives; negate each of them separately"
        } else if has_comparison(word) {
            "a comparison; test a metadata key in `filter`"
        } else {
            return None;
        };
        let wildcard = if item.has_wildcard && !word.ends_with('*') { "*" } else { "" };
        let syntax = if options.syntax == Syntax::Plain { " with that syntax" } else { "" };
        Some(format!("has `{word:.64}{wildcard}`. That may be meant as {meaning}, or quote it{syntax} if it is text"))
    })
}

fn has_negation_sign(word: &str) -> bool {
    word.strip_prefix(NEGATION_SIGNS).is_some_and(|rest| rest.starts_with(char::is_alphabetic))
}

/// Returns whether `word` has an asterisk that is not one of several, unlike `***SPAM***`.
fn has_single_asterisk(word: &str) -> bool {
    word.split(|next| next != '*').any(|asterisks| asterisks.len() == 1)
}

/// Returns whether `word` is like `keep|hold` or `keep,hold`, unlike `1,000` and `keep,`.
fn has_alternatives(word: &str) -> bool {
    word.split('|').filter(|part| !part.is_empty()).count() > 1
        || word.split(',').skip(1).any(|part| part.starts_with(char::is_alphabetic))
}

/// Returns whether `word` is like `priority:>=3`, unlike `from:<jo@example.com>`.
fn has_comparison(word: &str) -> bool {
    let value = word.split_once(COLONS).map_or("", |(_, value)| value);
    value.len() > 1 && value.starts_with(['<', '>']) && !value.ends_with('>')
}
