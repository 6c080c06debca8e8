//! The operators, names and words of the `query` syntax, and the punctuation that it refuses in a word.

use crate::syntax::{QUOTES, split_field_name, starts_operand};
use crate::tokens::is_unspaced;

pub(super) const AND: [&str; 4] = ["AND", "ＡＮＤ", "&&", "＆＆"];
pub(super) const OR: [&str; 4] = ["OR", "ＯＲ", "||", "｜｜"];
pub(super) const NOT: [&str; 2] = ["NOT", "ＮＯＴ"];
pub(super) const OPENING_PARENTHESES: [char; 2] = ['(', '（'];
pub(super) const CLOSING_PARENTHESES: [char; 2] = [')', '）'];
const COLONS: [char; 2] = [':', '：'];
/// The dashes into which editors turn a hyphen.
const DASHES: [char; 5] = ['‐', '‑', '–', '—', '−'];

/// Returns the start of `input` up to whitespace, a parenthesis, a quotation mark, `&&` or `||`. A URL keeps its own parentheses.
pub(super) fn get_word(input: &str) -> &str {
    let find_end = |start: usize| {
        let mut offsets = input[start..].char_indices().map(|(offset, _)| start + offset);
        offsets.find(|&offset| ends_word(&input[offset..])).unwrap_or(input.len())
    };
    let mut end = find_end(0);
    if is_url(&input[..end]) {
        while input[end..].starts_with('(')
            && let closing = find_end(end + 1)
            && input[closing..].starts_with(')')
        {
            end = find_end(closing + 1);
        }
    }
    &input[..end]
}

/// Returns whether a word cannot continue with `rest`.
fn ends_word(rest: &str) -> bool {
    let Some(next) = rest.chars().next() else { return true };
    !next.is_ascii_alphanumeric()
        && (next.is_whitespace()
            || [&OPENING_PARENTHESES[..], &CLOSING_PARENTHESES, &QUOTES].iter().any(|marks| marks.contains(&next))
            || AND[2..].iter().chain(&OR[2..]).any(|symbol| rest.starts_with(symbol)))
}

pub(super) fn strip_operator<'a>(input: &'a str, spellings: &[&str]) -> Option<&'a str> {
    let rest = spellings.iter().find_map(|spelling| input.strip_prefix(spelling))?;
    (!input.starts_with(char::is_alphabetic) || ends_word(rest) || rest.starts_with('!')).then_some(rest)
}

pub(super) fn ends_conjunction(input: &str) -> bool {
    input.is_empty() || input.starts_with(CLOSING_PARENTHESES) || strip_operator(input, &OR).is_some()
}

/// Returns whether `rest` may follow a value.
pub(super) fn ends_value(rest: &str) -> bool {
    ends_word(rest) && !rest.starts_with(QUOTES) && !rest.starts_with(OPENING_PARENTHESES)
}

/// Returns what a `-` or a `!` at the start of `input` negates. Among values, `-.5` is a number.
pub(super) fn strip_negation_sign(input: &str, is_value: bool) -> Option<&str> {
    let rest = input.strip_prefix(['-', '－', '!', '！']).filter(|rest| starts_operand(rest))?;
    let is_number = is_value && get_word(input).parse().is_ok_and(f64::is_finite);
    (!is_number && !rest.starts_with('=')).then_some(rest)
}

/// Returns whether `input` starts with `NOT`, or with a sign that negates.
pub(super) fn starts_negation(input: &str, is_value: bool) -> bool {
    strip_operator(input, &NOT).or(strip_negation_sign(input, is_value)).is_some()
}

/// Returns whether `input` starts with what looks like a negation sign: a dash, or a sign after invisible characters.
pub(super) fn starts_with_lookalike_sign(input: &str) -> bool {
    let is_invisible =
        |next| matches!(next, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}');
    let visible = input.trim_start_matches(is_invisible);
    let starts_clause = |rest: &str| {
        rest.starts_with(char::is_alphanumeric) || rest.starts_with(QUOTES) || rest.starts_with(OPENING_PARENTHESES)
    };
    visible.strip_prefix(DASHES).is_some_and(starts_clause)
        || visible.len() < input.len() && strip_negation_sign(visible, false).is_some()
}

/// Returns the `name` and the `rest` of an `input` that starts with `name:rest`.
fn split_name(input: &str) -> Option<(&str, &str)> {
    // Looking past the word would take time quadratic in the length of the text.
    let word = get_word(input);
    let (name, _) = word.split_once(COLONS)?;
    split_field_name(&word.replacen('：', ":", 1))?;
    Some((name, input[name.len()..].strip_prefix(COLONS)?))
}

/// Returns the name of a field and the input from its value on, unlike for `Re: refund`, `http://` and `std::vec`.
pub(super) fn split_field(input: &str) -> Option<(&str, &str)> {
    let starts_value = |first: char| !first.is_whitespace() && !":：)）".contains(first);
    split_name(input).filter(|(_, rest)| rest.starts_with(starts_value) && !rest.starts_with("//"))
}

/// Like [`split_field`], for a colon that whitespace follows.
pub(super) fn split_spaced_field(input: &str) -> Option<(&str, &str)> {
    let (name, rest) = split_name(input).filter(|(_, rest)| rest.starts_with(char::is_whitespace))?;
    Some((name, rest.trim_start()))
}

/// Describes the operator of another query language that the unquoted `word` has, and what to write instead.
pub(super) fn find_word_problem(word: &str) -> Option<&str> {
    let word = fold_width(word);
    // As in `<jo@example.com>`.
    let word = word.strip_prefix('<').and_then(|rest| rest.strip_suffix('>')).unwrap_or(&word);
    if word.contains('=') && !is_url(word) { Some(COMPARISON) } else { find_operator(word) }
}

/// Like [`find_word_problem`], for a value or a bound.
pub(super) fn find_value_problem(value: &str) -> Option<&str> {
    let value = fold_width(value);
    if is_url(&value) {
        None
    } else if value.contains("..") {
        Some(RANGE)
    } else if value.contains([',', ';', '、']) {
        Some("a list; write `name:(a OR b)`")
    } else if value.starts_with(['\'', '‘', '`']) || value.ends_with('\\') {
        Some("single quotes or an escape; use double quotes")
    } else if value.strip_prefix('-').is_some_and(|rest| rest.starts_with(char::is_alphabetic)) {
        Some(NEGATION)
    } else {
        find_operator(&value)
    }
}

/// Like [`find_value_problem`], for the `value` of `name: value`. That may be prose, with a final comma or an ellipsis.
pub(super) fn find_spaced_value_problem(value: &str) -> Option<&str> {
    let folded = fold_width(value);
    let has_infix = |infix: &str, is_operand: fn(char) -> bool| {
        folded
            .split_once(infix)
            .is_some_and(|(left, right)| left.ends_with(is_operand) && right.starts_with(is_operand))
    };
    let has_operator =
        has_infix("..", char::is_alphanumeric) || has_infix(",", char::is_alphabetic) || folded.starts_with('\'');
    find_value_problem(value).filter(|_| has_operator)
}

const COMPARISON: &str = "a comparison; write `name:value`, `name:>=3` or `NOT name:value`";
pub(super) const RANGE: &str = "a range; write `name:(>=1 <=3)`";
pub(super) const NEGATION: &str = "a sign that may negate; write `NOT` before the clause";

/// Describes an operator that is refused in both words and values.
fn find_operator(word: &str) -> Option<&'static str> {
    let starts_word = |text: &str| text.starts_with(char::is_alphanumeric);
    let has_single_asterisk = |text: &str| text.split(|next| next != '*').any(|asterisks| asterisks.len() == 1);
    // `card^2`, `card~` and `~atm`, unlike the `~` that ends `ありがとう~`.
    let is_modifier = |(offset, _): (usize, &str)| {
        word[offset + 1..].starts_with(char::is_numeric) || !word[..offset].ends_with(is_unspaced)
    };
    let before_wildcard = word.strip_suffix('*').filter(|rest| !rest.ends_with('*')).unwrap_or(word);
    if is_url(word) {
        None
    } else if word.contains(['<', '>', '≤', '≥', '≠']) || word.starts_with('=') || word.contains("!=") {
        Some(COMPARISON)
    } else if word.starts_with('!') || word.contains("&!") || starts_with_lookalike_sign(word) {
        Some(NEGATION)
    } else if word.strip_prefix('+').is_some_and(|rest| !rest.starts_with(char::is_numeric)) {
        Some("a `+`; remove it, since adjacent clauses are all required")
    } else if word.contains('|') {
        Some("a `|`; write `OR`")
    } else if word.match_indices(['^', '~']).any(is_modifier) {
        Some("a boost, a distance or an edit count; use `boosts` or `fuzziness`")
    } else if has_single_asterisk(before_wildcard) || word.split('?').skip(1).any(starts_word) {
        Some("a pattern; use only a `*` at the end")
    } else {
        None
    }
}

fn is_url(word: &str) -> bool {
    word.starts_with("www.")
        || word.split_once("://").is_some_and(|(scheme, _)| {
            scheme.starts_with(char::is_alphabetic)
                && scheme.chars().all(|it| it.is_alphanumeric() || "+-.".contains(it))
        })
}

/// Replaces the full-width forms of ASCII, except for `？`, which no space follows in Chinese and Japanese prose.
fn fold_width(text: &str) -> String {
    let fold = |next: char| match next {
        '！'..='～' if next != '？' => char::from((u32::from(next) - 0xfee0) as u8),
        _ => next,
    };
    text.chars().map(fold).collect()
}
