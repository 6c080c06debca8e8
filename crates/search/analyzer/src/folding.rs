//! Case folding and accent folding.

use std::iter::once;

use caseless::Caseless;
use unicode_normalization::char::{decompose_canonical, is_combining_mark};
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};

/// Appends `word` to `output` with full case folding, a straight apostrophe, and no invisible characters.
pub(crate) fn fold_case(word: &str, output: &mut String) {
    for character in word.chars() {
        match character {
            _ if character.is_ascii() => output.push(character.to_ascii_lowercase()),
            '\u{2018}' | '\u{2019}' => output.push('\''),
            // Full case folding appends a combining dot, which stemmers do not expect.
            'İ' => output.push('i'),
            _ if is_invisible(character) => {}
            _ => output.extend(once(character).default_case_fold()),
        }
    }
}

/// Returns whether `character` is a format character, such as a soft hyphen, or a variation selector.
pub fn is_invisible(character: char) -> bool {
    matches!(character, '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}')
        || character.general_category() == GeneralCategory::Format
}

/// Appends the case-folded `word` to `output` without the accents of Latin letters. Marks of other scripts stay.
pub(crate) fn fold_accents(word: &str, output: &mut String) {
    if word.is_ascii() {
        output.push_str(word);
        return;
    }
    let mut follows_latin = false;
    for character in word.chars() {
        if is_combining_mark(character) {
            if !follows_latin {
                output.push(character);
            }
            continue;
        }
        follows_latin = character.script() == Script::Latin;
        if follows_latin {
            decompose_canonical(character, |part| push_base_letter(part, output));
        } else {
            output.push(character);
        }
    }
}

/// Appends the case-folded `word` to `output` as a hurried user types it: without apostrophes, and without the accents
/// of Latin, Greek and Cyrillic letters and of the Arabic alef. The marks of other scripts are vowels, tones or voicing.
pub(crate) fn fold_spelling(word: &str, output: &mut String) {
    // Without their apostrophes, contractions such as "I'd" and "we'll" would be other common words.
    let is_ambiguous =
        |(first, rest): (&str, &str)| matches!(first, "i" | "we" | "he" | "she") && rest.starts_with(['d', 'l', 'r']);
    if word.is_ascii() && word.split_once('\'').is_none_or(is_ambiguous) {
        output.push_str(word);
        return;
    }
    let mut has_accents = false;
    for character in word.chars() {
        match character {
            // The last is the Arabic tatweel, which only stretches a word.
            '\'' | 'ʼ' | '·' | '׳' | '״' | 'ـ' => {}
            'آ' | 'أ' | 'إ' | 'ٱ' => output.push('ا'),
            _ if is_combining_mark(character) => output.extend((!has_accents).then_some(character)),
            // The letters й, ї and ў decompose, but no one types them without their marks.
            '\0'..='\x7f' | 'а'..='я' | 'ї' | 'ў' | 'α'..='ω' => {
                has_accents = true;
                output.push(character);
            }
            _ => {
                has_accents = matches!(character.script(), Script::Latin | Script::Greek | Script::Cyrillic);
                if has_accents {
                    decompose_canonical(character, |part| push_base_letter(part, output));
                } else {
                    output.push(character);
                }
            }
        }
    }
}

/// Returns whether `character` is a Hebrew or Arabic mark, which most texts leave out.
pub(crate) fn is_optional_vowel_mark(character: char) -> bool {
    ('\u{591}'..='\u{6ed}').contains(&character) && is_combining_mark(character)
}

/// Appends one part of a decomposed Latin letter. Strokes and ligatures have no decomposition, so they are listed.
pub(crate) fn push_base_letter(part: char, output: &mut String) {
    match part {
        'æ' => output.push_str("ae"),
        'œ' => output.push_str("oe"),
        'đ' => output.push('d'),
        'ħ' => output.push('h'),
        'ı' => output.push('i'),
        'ł' => output.push('l'),
        'ø' => output.push('o'),
        'ŧ' => output.push('t'),
        _ if is_combining_mark(part) => {}
        _ => output.push(part),
    }
}
