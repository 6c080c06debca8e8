//! Finds the items of a deletion's text that may be meant as syntax, but that a search reads as words.
//!
//! A search that misreads an item returns other hits. A deletion would remove documents that the user meant to keep,
//! so it refuses an item wherever reading it as a word selects more than the other reading. Quoted text is never syntax.

use raftsearch_model::{Operator, Syntax, TextOptions};

use super::literal::SENTENCE_PUNCTUATION;
use crate::syntax::Item;

const COLONS: [char; 2] = [':', '：'];
/// The signs that negate a word in other query languages, and the dashes into which editors turn a hyphen.
const NEGATION_SIGNS: [char; 7] = ['-', '!', '‐', '–', '—', '−', '－'];
/// The characters that separate the elements of a list. A slash does so only between two words.
const LIST_SEPARATORS: [char; 7] = ['|', ',', ';', '，', '、', '；', '｜'];
const COMPARISON_SIGNS: [char; 5] = ['<', '>', '≤', '≥', '≠'];
/// The pairs of characters that group words in other query languages.
const GROUP_DELIMITERS: [(char, char); 5] = [('(', ')'), ('[', ']'), ('{', '}'), ('\'', '\''), ('‘', '’')];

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
    let is_alternative = !is_negated && options.operator == Operator::Or;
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
        let has_next_word = items.get(index + 1).is_some_and(|next| !next.is_excluded);
        let is_operator = match word {
            _ if item.is_excluded || items.len() == 1 => false,
            "OR" | "||" | "|" => is_negated,
            "AND" | "&&" => is_widened_by_words,
            "NOT" => is_widened_by_words || !(is_uppercase || joins_words),
            _ if word.chars().all(|next| NEGATION_SIGNS.contains(&next)) => has_next_word && is_alternative,
            _ => is_widened_by_words && has_negation_sign(word),
        };
        let negated_operand = if item.is_excluded { Some(word) } else { word.strip_prefix(NEGATION_SIGNS) };
        let meaning = if is_operator {
            "an operator; exclude by `-word` with `\"syntax\": \"simple\"`, combine `$text` conditions in `filter`"
        } else if has_next_word && negated_operand.is_some_and(opens_group) {
            "the start of a negated group; negate each word, or a phrase in double quotes"
        } else if item.has_wildcard && word.trim_end_matches('*').ends_with(COLONS) {
            "a test for the presence of a field; name a word of the field, test a metadata key in `filter`"
        } else if !is_sparing {
            return None;
        } else if word.ends_with(is_assignment_sign) && has_next_word {
            "the field name of the next word; write `name:word`"
        } else if index > 0 && word.strip_prefix(is_assignment_sign).is_some_and(starts_with_word) {
            "the value of the field name before it; write `name:word`"
        } else if has_single_asterisk(item.text) || has_inner_question_mark(word) {
            "a pattern, but the only wildcard is a `*` at the end of a word; name whole words or prefixes"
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

fn is_assignment_sign(character: char) -> bool {
    character == '=' || COLONS.contains(&character)
}

fn starts_with_word(text: &str) -> bool {
    text.starts_with(char::is_alphanumeric)
}

/// Returns whether `word` is a URL or an absolute path, whose punctuation is text.
fn is_locator(word: &str) -> bool {
    word.contains("://") || word.starts_with("www.") || word.starts_with('/')
}

fn has_negation_sign(word: &str) -> bool {
    word.starts_with(NEGATION_SIGNS) && word.trim_start_matches(NEGATION_SIGNS).starts_with(char::is_alphabetic)
}

/// Returns whether `word` is like `(keep`, unlike `(202)`.
fn opens_group(word: &str) -> bool {
    let value = word.split_once(is_assignment_sign).map_or(word, |(_, value)| value);
    let is_open = |text: &str, (start, end)| text.strip_prefix(start).is_some_and(|rest: &str| !rest.contains(end));
    GROUP_DELIMITERS.into_iter().any(|pair: (char, char)| is_open(word, pair) || is_open(value, pair))
}

/// Returns whether `word` is like `ke?p`, unlike `keep?`.
fn has_inner_question_mark(word: &str) -> bool {
    !is_locator(word) && word.split('?').skip(1).any(starts_with_word)
}

/// Returns whether `word` has an asterisk that is not one of several, unlike `***SPAM***`.
fn has_single_asterisk(word: &str) -> bool {
    word.split(|next| next != '*').any(|asterisks| asterisks.len() == 1)
}

/// Returns whether `word` is like `keep|hold`, `keep,2024` or `keep/hold`, unlike `1,000`, `keep,` and `N/A`.
fn has_alternatives(word: &str) -> bool {
    let parts = Vec::from_iter(word.split(LIST_SEPARATORS).filter(|part| part.contains(char::is_alphanumeric)));
    let is_one_number = |pair: &[&str]| pair[0].ends_with(char::is_numeric) && pair[1].starts_with(char::is_numeric);
    let is_list = parts.len() > 1 && (word.contains('|') || !parts.windows(2).all(is_one_number));
    let value = word.rsplit(is_assignment_sign).next().unwrap_or(word);
    let is_word = |part: &str| part.chars().count() > 1 && part.chars().all(char::is_alphabetic);
    !is_locator(word) && (is_list || (value.contains('/') && value.split('/').all(is_word)))
}

/// Returns whether `word` is like `priority>3`, `priority:>=3` or `note==keep`, unlike `from:<jo@example.com>`.
fn has_comparison(word: &str) -> bool {
    let value = word.split_once(COLONS).map_or(word, |(_, value)| value);
    let is_enclosed = value.starts_with('<') && value.trim_end_matches(SENTENCE_PUNCTUATION).ends_with('>');
    let has_equality = ["==", "!="].iter().any(|sign| word.split(sign).skip(1).any(starts_with_word));
    !is_locator(word) && (has_equality || (word.contains(COMPARISON_SIGNS) && !is_enclosed))
}
