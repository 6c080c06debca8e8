//! Finds the parts of compound words, in the languages that write them without spaces.

use std::ops::RangeInclusive;

use charabia::segmenter::{GermanSegmenter, Segmenter};

use crate::Analyzer;
use crate::language::Language;

/// The dictionary has these, but they start derived words such as "Einstellung", not compounds.
const GERMAN_PARTICLES: [&str; 8] = ["bei", "durch", "ein", "mit", "nach", "unter", "vor", "über"];
const GERMAN_ENDINGS: [&str; 7] = ["", "e", "en", "er", "es", "n", "s"];
/// The character count of a part that no dictionary confirms.
const UNKNOWN_PART_LENGTHS: RangeInclusive<usize> = 4..=13;
/// The byte length from which a dictionary word is a part although the rest of the compound is unknown.
const MIN_DISTINCTIVE_BYTES: usize = 5;
const MAX_COMPOUND_BYTES: usize = 48;

impl Analyzer {
    /// Returns whether a word may yield up to 20 further terms, its parts.
    pub fn splits_compounds(self) -> bool {
        self.version > 1 && (self.is_multilingual || self.language.is_some_and(Language::has_compounds))
    }
}

/// Calls `visit(part, is_known)` for the parts of the case-folded `word`. Without a dictionary, each start and end of a
/// long word may be a part.
pub(super) fn visit_parts(language: Language, word: &str, visit: &mut dyn FnMut(&str, bool)) {
    match language.get_name() {
        _ if word.len() > MAX_COMPOUND_BYTES => {}
        "german" => visit_german_parts(word, visit),
        _ if language.has_compounds() => {
            let length = word.chars().count();
            let splits = word.char_indices().zip(0..).map(|((offset, _), count)| (word.split_at(offset), count));
            for ((first, last), count) in splits {
                for (part, part_length) in [(first, count), (last, length - count)] {
                    if UNKNOWN_PART_LENGTHS.contains(&part_length)
                        && length - part_length >= *UNKNOWN_PART_LENGTHS.start()
                    {
                        visit(part, false);
                    }
                }
            }
        }
        _ => {}
    }
}

/// Splits `word` in two, by preference into two dictionary words, and then splits each part.
fn visit_german_parts(word: &str, visit: &mut dyn FnMut(&str, bool)) {
    let max_first_length = find_first_segment(word).len();
    let splits = (3..word.len().saturating_sub(2)).filter_map(|offset| word.split_at_checked(offset));
    let ranked_splits = splits.filter(|(first, _)| !GERMAN_PARTICLES.contains(first)).filter_map(|(first, last)| {
        let (base, ending) = last.split_at(find_first_segment(last).len());
        let is_last_known = base.len() >= 3 && GERMAN_ENDINGS.contains(&ending) && is_german_word(base);
        let is_first_known = match first.split_at_checked(max_first_length) {
            None | Some((_, "")) => is_german_word(first),
            // The dictionary lacks most compounds, such as "Passwort".
            Some((head, rest)) => {
                rest.len() >= 4 && is_german_word(rest) && is_german_word(head) && !GERMAN_PARTICLES.contains(&head)
            }
        };
        let known_bytes = usize::from(is_first_known) * first.len() + usize::from(is_last_known) * base.len();
        let are_both_known = is_first_known && is_last_known;
        let is_plausible = known_bytes.min(first.len()).min(last.len()) >= MIN_DISTINCTIVE_BYTES;
        (are_both_known || is_plausible).then_some(((are_both_known, known_bytes, last.len()), [first, last]))
    });
    for part in ranked_splits.max().into_iter().flat_map(|(_, parts)| parts) {
        visit(part, true);
        visit_german_parts(part, visit);
    }
}

/// Returns the longest dictionary word at the start of `text`, or else the text up to the next dictionary word.
fn find_first_segment(text: &str) -> &str {
    GermanSegmenter.segment_str(text).next().unwrap_or(text)
}

/// A segment ends before a final space only if it is a dictionary word.
fn is_german_word(word: &str) -> bool {
    find_first_segment(&[word, " "].concat()) == word
}
