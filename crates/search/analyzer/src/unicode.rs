//! Words and bigrams of any Unicode text.

use std::ops::Range;

use raftsearch_runtime::should_stop;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};
use unicode_segmentation::UnicodeSegmentation;

use crate::folding::fold_case;
use crate::normalization::NormalizedText;

/// Buffers that [`split_words`] reuses.
#[derive(Debug, Default)]
pub(crate) struct Buffers {
    normalized: NormalizedText,
    word: String,
}

/// How a run of characters is split. A bigram never spans two runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RunKind {
    /// Split on word boundaries.
    Spaced,
    /// Han, kana, Hangul and Bopomofo, split into bigrams.
    Cjk,
    /// Thai, Lao, Khmer and Myanmar, split into bigrams.
    SoutheastAsian,
}

/// Calls `emit(word, byte_range)` for each normalized, case-folded word or bigram of `text`.
pub(crate) fn split_words(text: &str, buffers: &mut Buffers, emit: &mut dyn FnMut(&str, Range<usize>)) {
    let Buffers { normalized, word } = buffers;
    normalized.normalize(text);
    let text = normalized.as_str();
    for (kind, run) in split_runs(text, is_mark).take_while(|_| !should_stop(20)) {
        let mut emit_range = |range: Range<usize>| {
            let range = run.start + range.start..run.start + range.end;
            word.clear();
            fold_case(&text[range.clone()], word);
            emit(word, normalized.map_to_source(range));
        };
        if kind == RunKind::Spaced {
            for (offset, segment) in text[run.clone()].split_word_bound_indices().take_while(|_| !should_stop(100)) {
                if segment.chars().any(is_letter_or_number) {
                    emit_range(offset..offset + segment.len());
                }
            }
        } else {
            split_bigrams(&text[run.clone()], is_mark, emit_range);
        }
    }
}

/// Emits each pair of adjacent characters of `run`, or its only character. A character includes the
/// following ones for which `is_extender`.
pub(crate) fn split_bigrams(run: &str, is_extender: impl Fn(char) -> bool, mut emit: impl FnMut(Range<usize>)) {
    let mut boundaries = run.char_indices().filter(|&(_, character)| !is_extender(character)).map(|(offset, _)| offset);
    let mut start = boundaries.next().unwrap_or(0);
    if let Some(mut middle) = boundaries.next() {
        for end in boundaries.take_while(|_| !should_stop(20)) {
            emit(start..end);
            (start, middle) = (middle, end);
        }
    }
    emit(start..run.len());
}

/// Returns the maximal runs of one kind. A character for which `is_extender` continues any run.
pub(crate) fn split_runs(
    text: &str,
    is_extender: impl Fn(char) -> bool,
) -> impl Iterator<Item = (RunKind, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut characters = text[start..].char_indices();
        let kind = classify_character(characters.next()?.1);
        let next_run =
            characters.find(|&(_, character)| classify_character(character) != kind && !is_extender(character));
        let run = start..next_run.map_or(text.len(), |(offset, _)| start + offset);
        start = run.end;
        Some((kind, run))
    })
}

pub(crate) fn classify_character(character: char) -> RunKind {
    let kind = match character {
        // No unspaced script precedes Thai.
        ..'\u{e00}' => return RunKind::Spaced,
        '\u{4e00}'..='\u{9fff}' => return RunKind::Cjk,
        // The prolonged sound mark, the closing mark and the kana repeat marks have the script `Common`.
        'ー' | '〆' | '\u{3031}'..='\u{3035}' => return RunKind::Cjk,
        _ => match character.script() {
            Script::Han | Script::Hiragana | Script::Katakana | Script::Hangul | Script::Bopomofo => RunKind::Cjk,
            Script::Thai | Script::Lao | Script::Khmer | Script::Myanmar => RunKind::SoutheastAsian,
            _ => return RunKind::Spaced,
        },
    };
    if is_letter_or_number(character) { kind } else { RunKind::Spaced }
}

#[inline]
pub(crate) fn is_letter_or_number(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphanumeric();
    }
    matches!(character.general_category_group(), GeneralCategoryGroup::Letter | GeneralCategoryGroup::Number)
}

/// Returns whether `character` is a combining mark, such as an accent, a vowel sign or a tone mark.
pub fn is_mark(character: char) -> bool {
    unicode_normalization::char::is_combining_mark(character)
}
