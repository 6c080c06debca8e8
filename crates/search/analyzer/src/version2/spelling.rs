//! The form in which two spellings of an identifier are compared. No index stores it.

use raftsearch_runtime::should_stop;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

use super::html;
use super::spans::HYPHENS;
use super::words::{TRADEMARK_SIGNS, is_emoji};
use crate::Analyzer;
use crate::folding::fold_case;
use crate::unicode::{RunKind, classify_character, is_letter_or_number, is_mark};

/// The visible text of a source in NFKC, with its accents and punctuation.
#[derive(Default)]
pub struct Spelling {
    /// The case-folded text.
    pub text: String,
    /// For each byte of `text`, whether its source is an uppercase letter.
    pub is_uppercase: Vec<bool>,
}

impl Spelling {
    /// Returns the spelling of `source`.
    pub fn new(source: &str) -> Self {
        let visible_text = html::extract_text(source, Analyzer::CURRENT_VERSION as u8);
        let text = visible_text.as_ref().map_or(source, |visible_text| &visible_text.text);
        let is_space = |character| character == '\u{200b}' || TRADEMARK_SIGNS.contains(&character);
        let characters = text.chars().map(|character| if is_space(character) { ' ' } else { character });
        let mut spelling = Self::default();
        for character in characters.take_while(|_| !should_stop(30)).nfkc() {
            // An accent without a letter, such as the NFKC form of `´`, is in no word.
            if is_mark(character)
                && CharacterClass::new(character) == CharacterClass::Alphanumeric
                && !spelling.text.ends_with(|last| CharacterClass::new(last).is_word())
            {
                continue;
            }
            let character = if HYPHENS.contains(&character) { '-' } else { character };
            fold_case(character.encode_utf8(&mut [0; 4]), &mut spelling.text);
            spelling.is_uppercase.resize(spelling.text.len(), character.is_uppercase());
        }
        spelling
    }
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

    /// Returns whether `character` is of the class [`Self::Punctuation`], but not that of a sentence or a list, as `≥`,
    /// `★` and `{` are.
    pub fn is_sign(character: char) -> bool {
        let is_symbol =
            matches!(character.general_category(), GeneralCategory::MathSymbol | GeneralCategory::OtherSymbol);
        (is_symbol || "{}".contains(character)) && character != '|' && Self::new(character) == Self::Punctuation
    }

    /// Returns whether such characters form words.
    pub fn is_word(self) -> bool {
        matches!(self, Self::Alphanumeric | Self::Unspaced)
    }
}
