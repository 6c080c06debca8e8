//! The form in which two spellings of an identifier are compared. No index stores it.

use std::borrow::Cow;

use raftsearch_runtime::should_stop;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::decompose_compatible;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

use super::html;
use super::spans::HYPHENS;
use super::words::{TRADEMARK_SIGNS, is_emoji};
use crate::Analyzer;
use crate::folding::{fold_case, push_base_letter};
use crate::unicode::{RunKind, classify_character, is_letter_or_number, is_mark};

/// A text in NFKC, with its accents and punctuation. Its digits are ASCII. Each run of whitespace is one space, or one
/// line feed where HTML elements, such as two table cells, separate the text.
#[derive(Default)]
pub struct Spelling {
    /// The case-folded text.
    pub text: String,
    /// For each byte of `text`, whether its source is an uppercase letter.
    pub is_uppercase: Vec<bool>,
}

impl Spelling {
    /// Returns the spelling of the text that a reader of `source` sees. It omits a tag that may also be prose.
    pub fn new(source: &str) -> Self {
        let source = source.replace('\n', " ");
        let visible_text = html::extract_text(&source, Analyzer::CURRENT_VERSION as u8, false);
        Self::fold_text(&visible_text.map_or(source, |visible_text| visible_text.text))
    }

    /// Returns the spelling of all of `source`, including its HTML markup.
    pub fn with_markup(source: &str) -> Self {
        Self::fold_text(&html::decode_references(source).replace('\n', " "))
    }

    fn fold_text(text: &str) -> Self {
        let mut spelling = Self::default();
        for character in iterate_normalized_characters(text) {
            // An accent without a letter, such as the NFKC form of `´`, is in no word. U+0345 is a letter once it is
            // folded, so it stays, as it does in `collect_alphanumerics`.
            if is_mark(character)
                && CharacterClass::new(character) == CharacterClass::Alphanumeric
                && !spelling.text.ends_with(|last| CharacterClass::new(last).is_word())
                && collect_alphanumerics(character.encode_utf8(&mut [0; 4])).is_empty()
            {
                continue;
            }
            // In other scripts, a zero-width space only allows a line break inside a long word or address.
            let separates_unspaced_words = character == '\u{200b}'
                && spelling.text.ends_with(|last| CharacterClass::new(last) == CharacterClass::Unspaced);
            if character.is_whitespace() || separates_unspaced_words {
                let has_line_feed = character == '\n' || spelling.text.ends_with('\n');
                spelling.text.truncate(spelling.text.trim_end().len());
                spelling.text.push(if has_line_feed { '\n' } else { ' ' });
            } else {
                let character = if HYPHENS.contains(&character) { '-' } else { fold_digit(character) };
                fold_case(character.encode_utf8(&mut [0; 4]), &mut spelling.text);
            }
            spelling.is_uppercase.resize(spelling.text.len(), character.is_uppercase());
        }
        spelling
    }
}

/// Returns the NFKC form of `text`, except for fractions, superscripts and circled numbers: `2½` must not begin with `21`.
fn iterate_normalized_characters(text: &str) -> impl Iterator<Item = char> {
    let is_kept = |next: char| !next.is_ascii() && next.general_category() == GeneralCategory::OtherNumber;
    text.split_inclusive(is_kept).take_while(|_| !should_stop(30)).flat_map(move |piece| {
        let (start, number) = piece.split_at(piece.trim_end_matches(is_kept).len());
        let characters = start.chars().map(|next| if TRADEMARK_SIGNS.contains(&next) { ' ' } else { next });
        characters.take_while(|_| !should_stop(30)).nfkc().chain(number.chars())
    })
}

/// Returns `source`, and if it has HTML, also its decoded form with and without the markup.
pub fn list_readings(source: &str) -> Vec<Cow<'_, str>> {
    match html::extract_text(source, Analyzer::CURRENT_VERSION as u8, false) {
        Some(visible_text) => vec![source.into(), html::decode_references(source).into(), visible_text.text.into()],
        None => vec![source.into()],
    }
}

/// Returns the letters and digits of `text`, case-folded, without combining marks, and with ASCII digits.
pub fn collect_alphanumerics(text: &str) -> String {
    if text.is_ascii() {
        // A branch for each byte would be mispredicted at the end of every word.
        let (mut bytes, mut length) = (vec![0; text.len()], 0);
        for byte in text.bytes().map(|byte| byte.to_ascii_lowercase()) {
            bytes[length] = byte;
            length += usize::from(byte.is_ascii_lowercase() | byte.is_ascii_digit());
        }
        bytes.truncate(length);
        return String::from_utf8(bytes).expect("the bytes are ASCII");
    }
    let (mut output, mut folded) = (String::with_capacity(text.len()), String::new());
    for character in text.chars() {
        if character.is_ascii_alphanumeric() {
            output.push(character.to_ascii_lowercase());
        } else if !character.is_ascii() && !TRADEMARK_SIGNS.contains(&character) && !should_stop(50) {
            folded.clear();
            decompose_compatible(character, |part| fold_case(part.encode_utf8(&mut [0; 4]), &mut folded));
            let parts = folded.chars().filter(|&part| is_letter_or_number(part));
            parts.for_each(|part| push_base_letter(fold_digit(part), &mut output));
        }
    }
    output
}

/// Returns the ASCII form of a decimal digit, and any other `character` itself. Unicode encodes the digits of each script
/// as ten consecutive code points, from 0 to 9.
fn fold_digit(character: char) -> char {
    if character.is_ascii() || !character.is_numeric() {
        return character;
    }
    let digits = ('\0'..=character).rev().take_while(|next| next.general_category() == GeneralCategory::DecimalNumber);
    digits.count().checked_sub(1).map_or(character, |offset| char::from(b'0' + (offset % 10) as u8))
}

/// What a character is to a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CharacterClass {
    /// A digit, a combining mark, or a letter of a script with spaces.
    Alphanumeric,
    /// A letter of a script without spaces.
    Unspaced,
    /// A character that changes the meaning of a word, but is in no term, as in `C#`, `$100` and `@sam`.
    Symbol,
    /// Whitespace or an emoji.
    Separator,
    /// Any other character.
    Punctuation,
}

impl CharacterClass {
    /// Classifies `character`.
    pub fn new(character: char) -> Self {
        // The blocks of Thai, Lao, Myanmar and Khmer, whose tone marks are no letters.
        let is_unspaced_block =
            matches!(character, '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}');
        if classify_character(character) != RunKind::Spaced || (is_unspaced_block && is_mark(character)) {
            Self::Unspaced
        } else if is_letter_or_number(character) || is_mark(character) {
            Self::Alphanumeric
        } else if character.is_whitespace() || is_emoji(character) {
            Self::Separator
        } else if "#%&+=@\\^_~§°".contains(character) || character.general_category() == GeneralCategory::CurrencySymbol
        {
            Self::Symbol
        } else {
            Self::Punctuation
        }
    }

    /// Returns whether such characters form words.
    pub fn is_word(self) -> bool {
        matches!(self, Self::Alphanumeric | Self::Unspaced)
    }
}
