//! Checks that each item of a deletion's divided text has a form with only one reading.
//!
//! A search that misreads an item returns other hits. A deletion would remove documents that the user meant to keep,
//! so it accepts only the listed forms, as they are written. The inside of a quotation is never syntax.

use raftsearch_analyzer::{CharacterClass, Spelling, is_mark};
use raftsearch_model::{Operator, Syntax, TextOptions};

use super::literal::SENTENCE_PUNCTUATION;
use crate::syntax::{Item, QUOTES};

const OPERATORS: [&str; 3] = ["and", "or", "not"];
/// The punctuation that may stand between two letters or digits of a plain word, with the two zero-width joiners.
const INNER_PUNCTUATION: [char; 7] = ['-', '.', '_', '\'', '’', '\u{200c}', '\u{200d}'];
/// The signs with which a plain word may begin. A number may also begin with `+`.
const LEADING_SIGNS: [char; 3] = ['#', '$', '@'];
/// The punctuation with which any required word may begin.
const OPENING_PUNCTUATION: &str = "+#$€£¥@([{<>【/*'\"“";

/// Returns the reason to refuse the `items` of a text, or with `is_negated` those of its negation.
pub(super) fn find_ambiguity(items: &[Item<'_>], options: &TextOptions, is_negated: bool) -> Option<String> {
    if options.operator == Operator::Whole {
        return None;
    }
    let is_conjunction = options.operator == Operator::And || items.len() == 1;
    // Then a document must have each word with all of its punctuation, so no misread word adds a document.
    let requires_all = is_conjunction && !is_negated && !items.iter().any(|item| item.is_excluded);
    let syntax = if options.syntax == Syntax::Plain { " with `\"syntax\": \"simple\"`" } else { "" };
    let describe_item = |item: &Item<'_>| {
        let problem = find_problem(item, requires_all, item.is_excluded != is_negated, items.len() == 1)?;
        let sign = if item.is_excluded { "-" } else { "" };
        let operand = item.source[sign.len()..].replace('"', "\\\"");
        Some(match item.is_quoted {
            true => format!("has `{:.64}`, {problem}", item.source),
            false => format!(
                "has `{:.64}`, {problem}. If it is text, write `{sign}\"{operand:.64}\"`{syntax}; otherwise exclude \
                 each word separately as `-word`{syntax}, or combine `$text` and metadata conditions in `filter`",
                item.source
            ),
        })
    };
    items.iter().find_map(describe_item).or_else(|| {
        let reason = "is negated and has several words; quote them if they are a phrase, or negate an `$or` or an \
                      `$and` with one `$text` for each";
        (is_negated && items.len() > 1).then(|| reason.into())
    })
}

/// Describes why `item` has none of the accepted forms. `is_sparing` is whether it keeps documents from deletion.
fn find_problem(item: &Item<'_>, requires_all: bool, is_sparing: bool, is_alone: bool) -> Option<&'static str> {
    if item.is_unclosed {
        return Some("a quotation that is not closed");
    } else if item.is_attached {
        return Some("which lacks a space between it and what follows");
    } else if item.is_quoted && is_sparing && has_closing_mark(item.text) {
        return Some("which may be several quotations with marks of different styles; use one style");
    } else if item.is_quoted {
        return item.text.trim().is_empty().then_some("an empty quotation; fill or remove it");
    }
    let word = item.text_with_field.unwrap_or(item.text);
    let word = match word.strip_suffix('*').filter(|_| item.has_wildcard) {
        Some(prefix) => prefix,
        None if is_sparing => word,
        None => word.trim_end_matches(SENTENCE_PUNCTUATION),
    };
    let starts_as_word = word.starts_with(|first| is_word_character(first) || OPENING_PUNCTUATION.contains(first));
    if item.has_wildcard && word.ends_with([':', '：']) {
        Some("a test for the presence of a field")
    } else if requires_all && is_alone {
        None
    } else if !item.has_wildcard && is_operator(word) {
        Some("which may be an operator")
    } else if requires_all && starts_as_word && word.contains(is_word_character) {
        None
    } else {
        // `ORD-*` is the prefix of a plain word.
        let word = word.strip_suffix(INNER_PUNCTUATION).filter(|_| item.has_wildcard).unwrap_or(word);
        let (name, value) = word.split_once([':', '：', '=']).map_or((None, word), |(name, value)| (Some(name), value));
        let is_plain = name.is_none_or(is_plain_word) && value.split(' ').all(is_plain_group);
        (!is_plain).then_some("whose punctuation may be an operator, a pattern, a list or a comparison")
    }
}

/// Returns whether `word` is an operator once it is folded as a document's text is.
fn is_operator(word: &str) -> bool {
    OPERATORS.contains(&Spelling::with_markup(word).text.trim_end_matches(SENTENCE_PUNCTUATION))
}

/// Returns whether the first mark inside a quotation ends a word, as in `"vip” -“keep"`, unlike `"Bar “Luna” SL"`.
fn has_closing_mark(quoted: &str) -> bool {
    quoted.split_once(QUOTES).is_some_and(|(before, after)| {
        !before.ends_with(|last: char| last == '\\' || last.is_whitespace()) && !after.starts_with(is_word_character)
    })
}

/// Returns whether `character` is a letter, a digit or an emoji.
fn is_word_character(character: char) -> bool {
    let is_emoji = !character.is_whitespace() && CharacterClass::new(character) == CharacterClass::Separator;
    character.is_alphanumeric() || is_emoji
}

/// Returns whether `group` is a plain word, or the area code of a phone number, as in `(202)` and `(0)30`.
fn is_plain_group(group: &str) -> bool {
    match group.strip_prefix('(').and_then(|rest| rest.split_once(')')) {
        Some((code, rest)) => code.parse::<u16>().is_ok() && (rest.is_empty() || is_plain_word(rest)),
        None => is_plain_word(group),
    }
}

/// Returns whether `word` is like `keep`, `PROJ-12`, `#keep`, `C#`, `+4930123456` or `jo+shop@example.com`.
fn is_plain_word(word: &str) -> bool {
    let is_run = |run: &str| {
        run.starts_with(is_word_character) && run.chars().all(|next| is_word_character(next) || is_mark(next))
    };
    let has_only_runs = |text: &str| text.split(INNER_PUNCTUATION).all(is_run);
    let number = word.strip_prefix('+').filter(|rest| rest.starts_with(char::is_numeric));
    let word = number.or(word.strip_prefix(LEADING_SIGNS)).unwrap_or(word);
    let word = word.strip_suffix("++").or(word.strip_suffix('#')).unwrap_or(word);
    match word.split_once('@') {
        Some((local_part, domain)) => local_part.split('+').all(has_only_runs) && has_only_runs(domain),
        None => has_only_runs(word),
    }
}
