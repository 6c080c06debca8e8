//! Decides whether a range of a text is a whole identifier, or a part of a longer one.

use std::ops::Range;

use raftsearch_analyzer::{CharacterClass, Spelling, is_mark};

use super::numbers::{
    MIN_NATIONAL_DIGITS, Number, PHONE_DIGITS, count_digits, find_enclosing_number, is_digit, is_group_separator,
    is_grouped_number, list_numbers, separates_equal_formats, starts_extension,
};
use crate::tokens::is_unspaced;

/// The most characters on one side of a range that decide.
const CONTEXT_LENGTH: usize = 64;
/// The fewest digits of each number in a list with slashes.
const MIN_LISTED_DIGITS: usize = 5;
const OPENING_BRACKETS: [char; 2] = ['[', '【'];
const CLOSING_BRACKETS: [char; 2] = [']', '】'];

/// One field of a document.
pub(super) struct FieldText {
    pub spelling: Spelling,
    numbers: Vec<Number>,
}

/// What is on one side of a range, in order of distance from it.
struct Side {
    /// The punctuation and symbols.
    gap: String,
    /// The word beyond them. It is empty at whitespace.
    word: String,
    /// The rest, up to whitespace.
    rest: String,
}

impl Side {
    fn new(characters: impl Iterator<Item = char>) -> Self {
        let is_separator = |character| CharacterClass::new(character) == CharacterClass::Separator;
        let mut gap: String = characters.take(CONTEXT_LENGTH).take_while(|&next| !is_separator(next)).collect();
        let mut word = gap.split_off(gap.find(is_word_character).unwrap_or(gap.len()));
        let class = word.chars().next().map(CharacterClass::new);
        let rest = word.split_off(word.find(|next| Some(CharacterClass::new(next)) != class).unwrap_or(word.len()));
        Self { gap, word, rest }
    }

    /// Returns whether the side is text of a script without spaces beside a code or a number, as in `订单-ORD48213`.
    /// An address, a host name or a path may include such text.
    fn is_unspaced_label(&self, identifier: &str) -> bool {
        matches!(self.gap.as_str(), "-" | "." | "+")
            && self.word.starts_with(|next| CharacterClass::new(next) == CharacterClass::Unspaced)
            && !self.rest.contains('@')
            && identifier.chars().all(|next| next.is_ascii_alphanumeric() || " ()-".contains(next))
    }

    /// Returns whether the side continues an identifier whose nearest character is `edge`, by a rule of both sides.
    fn continues(&self, edge: char) -> bool {
        if !is_word_character(edge) && self.gap.starts_with(edge) {
            return true;
        }
        let Some(neighbor) = self.word.chars().next() else { return false };
        match self.gap.as_str() {
            "" => {
                !is_word_character(edge) && CharacterClass::new(neighbor) == CharacterClass::Alphanumeric
                    || CharacterClass::new(edge) == CharacterClass::new(neighbor)
            }
            "-" | "." | "+" | "%" | "::" => true,
            // `O'Brien` and `can't`, but not a possessive.
            "'" if edge.is_alphabetic() => self.word != "s" && !is_unspaced(neighbor),
            "'" => self.word.contains(is_digit),
            "/" if is_digit(edge) && self.word.chars().all(is_digit) => true,
            gap => gap.contains(['_', '@']) && gap.chars().all(|next| "-.+_@".contains(next)),
        }
    }
}

fn is_word_character(character: char) -> bool {
    CharacterClass::new(character).is_word()
}

/// Returns whether `text` ends with a closing brace or parenthesis, and opens as many of them as it closes.
fn ends_balanced_group(text: &str) -> bool {
    let is_balanced =
        |(start, end): (char, char)| text.ends_with(end) && text.matches(start).count() == text.matches(end).count();
    [('{', '}'), ('(', ')')].into_iter().any(is_balanced)
}

impl FieldText {
    pub fn new(spelling: Spelling) -> Self {
        Self { numbers: list_numbers(&spelling.text), spelling }
    }

    /// Returns the one of the text's long numbers that has digits on both sides of `offset`.
    fn find_number(&self, offset: usize) -> Option<&Number> {
        find_enclosing_number(&self.numbers, offset)
    }

    /// Returns whether the identifier in the non-empty `range` is no part of a longer one, or with `is_prefix`, begins one.
    pub fn is_whole(&self, range: Range<usize>, is_prefix: bool) -> bool {
        let text = &self.spelling.text;
        let (before, after) = (Side::new(text[..range.start].chars().rev()), Side::new(text[range.end..].chars()));
        let is_long = count_digits(&text[range.clone()]) >= *PHONE_DIGITS.start();
        let divides_number = |offset| self.find_number(offset).is_some_and(|number| is_long || number.has_prefix);
        let (first_part, last_part) = self.find_outer_parts(range.clone());
        // Underscores on both sides are emphasis.
        let underscores = [&before, &after].map(|side| side.gap.starts_with('_'));
        let starts_inside = !first_part.is_empty()
            && (underscores == [true, false]
                || divides_number(range.start)
                || (!(before.gap == "/" && self.separates_numbers(range.start - 1, &range))
                    && self.continues_before(first_part, &before, &after)));
        let ends_inside = !last_part.is_empty()
            && (underscores == [false, true]
                || divides_number(range.end)
                || (!(after.gap == "/" && self.separates_numbers(range.end, &range))
                    && self.continues_after(last_part, &after)));
        let is_boundary = |offset| {
            let (before, after) = text.split_at(offset);
            !(before.ends_with(char::is_numeric) && after.starts_with(char::is_numeric)
                || before.ends_with(is_word_character) && after.starts_with(is_mark))
        };
        is_boundary(range.start) && !starts_inside && (is_prefix || (is_boundary(range.end) && !ends_inside))
    }

    /// Returns the first and the last part of `range` that a neighbor can continue: a word, or all groups of a number.
    /// Nothing continues a square bracket, nor a script without spaces outside an address, a mention or a path.
    fn find_outer_parts(&self, range: Range<usize>) -> (Range<usize>, Range<usize>) {
        let text = &self.spelling.text[range.clone()];
        let spaces = text.match_indices(' ').map(|(offset, _)| offset);
        let mut spaces = spaces.filter(|offset| self.find_number(range.start + offset).is_none());
        let is_number = text.chars().all(|next| is_digit(next) || is_group_separator(next));
        let first_word = spaces.clone().next().filter(|_| !is_number).map_or(text, |offset| &text[..offset]);
        let last_word = spaces.next_back().filter(|_| !is_number).map_or(text, |offset| &text[offset + 1..]);
        let find_delimiter = |word: &str| {
            let is_address = word.contains(['@', '\\']) || word.starts_with('/') || word.contains("://");
            move |next| !is_address && is_unspaced(next)
        };
        let first_part = first_word.split(find_delimiter(first_word)).next();
        let last_part = last_word.split(find_delimiter(last_word)).next_back();
        let first_length = first_part.filter(|_| !text.starts_with(OPENING_BRACKETS)).map_or(0, str::len);
        let last_length = last_part.filter(|_| !text.ends_with(CLOSING_BRACKETS)).map_or(0, str::len);
        (range.start..range.start + first_length, range.end - last_length..range.end)
    }

    /// Returns whether the slash at `offset` is that of a list: between two phone numbers with area codes, or two long
    /// numbers of one format, as in `48213/48214`. Otherwise it joins them, as in `48213/2` and `1234567/2024-001`.
    /// It also separates long numbers in a path, and a phone number with an area code in `range` from a local one.
    fn separates_numbers(&self, offset: usize, range: &Range<usize>) -> bool {
        let (before, after) = (&self.spelling.text[..offset], &self.spelling.text[offset + 1..]);
        let start = self
            .find_number(offset.saturating_sub(1))
            .map_or_else(|| before.trim_end_matches(is_digit).len(), |number| number.range.start);
        let length = self.find_number(offset + 2).map_or_else(
            || after.len() - after.trim_start_matches(is_digit).len(),
            |number| number.range.end - offset - 1,
        );
        let (left, right) = (&before[start..], &after[..length]);
        let has_digits = |count| [left, right].iter().all(|number| number.matches(is_digit).nth(count - 1).is_some());
        let reversed_prefix = Side::new(before.chars().rev()).rest;
        let is_in_path = reversed_prefix.ends_with('/') || reversed_prefix.contains("//:");
        let has_area_code = count_digits(&self.spelling.text[range.clone()]) >= MIN_NATIONAL_DIGITS;
        has_digits(if has_area_code { *PHONE_DIGITS.start() } else { MIN_NATIONAL_DIGITS })
            || separates_equal_formats(&self.spelling.text, offset)
            || (has_digits(MIN_LISTED_DIGITS) && is_in_path)
            || (has_digits(MIN_LISTED_DIGITS) && left.split(is_digit).eq(right.split(is_digit)))
    }

    fn continues_before(&self, range: Range<usize>, side: &Side, after: &Side) -> bool {
        let (identifier, is_uppercase) = (&self.spelling.text[range.clone()], &self.spelling.is_uppercase);
        let edge = identifier.chars().next().unwrap_or_default();
        let is_path = identifier.contains(['/', '\\']) && identifier.contains(char::is_alphabetic);
        let is_address = identifier.contains('@') && is_word_character(edge);
        let is_short_number = identifier.chars().take_while(char::is_ascii_digit).count() <= 3
            && count_digits(identifier) < *PHONE_DIGITS.start()
            && identifier.matches('.').count() <= 1;
        let is_amount = is_digit(edge) && (!identifier.ends_with(is_word_character) || is_short_number);
        match side.gap.as_str() {
            // `19,99€`, `21,100` and `.5%`
            "," if is_amount && side.word.starts_with(is_digit) => true,
            "." if is_amount && side.word.is_empty() => true,
            // `0,1234567` is a fraction, unlike the cells of `12,1234567` or `1,1234567,open`.
            "," if side.word.len() == 1 && [&side.word, identifier].iter().all(|text| text.chars().all(is_digit)) => {
                !side.rest.contains(is_word_character) && (after.gap != "," || after.word.is_empty())
            }
            _ if side.word.is_empty() => side.continues(edge),
            _ if side.is_unspaced_label(identifier) => false,
            // `Tel+49307654321`
            "+" if is_grouped_number(identifier) && count_digits(identifier) > MIN_NATIONAL_DIGITS => {
                side.word.contains(is_digit)
            }
            // `order#48213` and `a<b`
            "" if "#<{(".contains(edge) => false,
            // `Phone.(202) 555-0143`: punctuation joins no word to a parenthesis, but it may join a country code.
            "." | "-" if edge == '(' && !side.word.contains(is_digit) => false,
            // `No.48213`, `sent.202-555-0143`, and `arrived.ORD-48213`
            "." if !side.word.contains(is_digit) && !identifier.contains(char::is_alphabetic) => {
                let is_phone_number = identifier.contains(['-', ' '])
                    && is_grouped_number(identifier)
                    && count_digits(identifier) >= MIN_NATIONAL_DIGITS;
                side.word.len() > 3 && !is_phone_number
            }
            "." if !side.word.contains(is_digit) && !identifier.contains('.') => {
                is_uppercase[range.start - 2] || !is_uppercase[range.start]
            }
            // The local part of an address may have these, but a slash ends a URL's segment or another address.
            "/" if is_address => !side.rest.contains(['/', '@']),
            gap if is_address && !gap.is_empty() => {
                !gap.contains("..") && gap.chars().all(|next| "!#$%&'*+-.?^_`{}~".contains(next))
            }
            "/" | "\\" if is_path => true,
            // A hardware or IPv6 address, unlike a label.
            ":" => identifier.contains(':') && !is_path && side.word.chars().all(|next| next.is_ascii_hexdigit()),
            _ => side.continues(edge),
        }
    }

    fn continues_after(&self, range: Range<usize>, side: &Side) -> bool {
        let identifier = &self.spelling.text[range.clone()];
        let edge = identifier.chars().next_back().unwrap_or_default();
        let has_letter = identifier.contains(char::is_alphabetic);
        let is_capitalized = |offset: usize| {
            matches!(self.spelling.is_uppercase[offset..], [true, false, ..])
                && self.spelling.text.as_bytes()[offset + 1].is_ascii_alphabetic()
        };
        match side.gap.as_str() {
            // The last brace of `{order={id=48213}}` closes the outer group.
            gap if gap.starts_with(edge) && ends_balanced_group(identifier) => false,
            _ if side.word.is_empty() => side.continues(edge),
            _ if side.is_unspaced_label(identifier) => false,
            "" if !has_letter && PHONE_DIGITS.contains(&count_digits(identifier)) && starts_extension(&side.word) => {
                false
            }
            // `<password>secret`
            "" if ">})".contains(edge) => false,
            // A sentence begins in `ORD-48213.Please`, but not in `John.Smith.Jr` or `x.com.Au`.
            "." if side.word.len() > 3 && is_capitalized(range.end + 1) && !side.rest.contains('@') => {
                is_capitalized(range.start + identifier.trim_end_matches(is_word_character).len())
            }
            // `$100,000` and `48213,50` are amounts, unlike the cells of `48213,2,19.99`.
            "," if !has_letter && side.word.chars().all(is_digit) => match side.word.len() {
                1 | 2 => !side.rest.contains(is_word_character) || side.rest.starts_with(is_unspaced),
                length => {
                    length == 3
                        && identifier.chars().rev().take_while(char::is_ascii_digit).count() <= 3
                        && !identifier.contains(['.', '-', ' '])
                }
            },
            ":" if identifier.contains(':') => true,
            gap if has_letter && identifier.contains(['/', '\\']) && !gap.is_empty() && gap != "..." => {
                gap.chars().all(|next| "/\\?#&=:~$%+-._@".contains(next))
            }
            _ => side.continues(edge),
        }
    }
}
