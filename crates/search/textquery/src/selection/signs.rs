//! The words of a deletion's text that have signs, such as `>90`, `{{name}}` and `✓`. No term or literal has a sign.

use raftsearch_analyzer::{Analyzer, CharacterClass, Scratch};
use raftsearch_runtime::should_stop;

use super::literal::has_identifier;

const OPENING_SIGNS: [char; 2] = ['<', '{'];
const CLOSING_SIGNS: [char; 2] = ['>', '}'];

/// A case-folded run of signs, letters and digits that a document must have.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SignedWord {
    text: String,
    /// Whether anything may follow `text`.
    is_prefix: bool,
}

impl SignedWord {
    /// Returns whether the case-folded `text` has the word, and nothing that continues it.
    pub fn occurs_in(&self, text: &str) -> bool {
        let is_whole = |(start, word): (usize, &str)| {
            let (before, after) = (text[..start].chars().next_back(), text[start + word.len()..].chars().next());
            let (first, last) = (word.chars().next(), word.chars().next_back());
            ((word.starts_with(OPENING_SIGNS) && before != first) || !continues_word(first, before))
                && (self.is_prefix || is_closed(word) || !continues_word(last, after))
        };
        !should_stop(text.len()) && text.match_indices(&self.text).take_while(|_| !should_stop(100)).any(is_whole)
    }
}

/// Returns whether `word` ends with a closing bracket and leaves none open.
fn is_closed(word: &str) -> bool {
    word.ends_with(CLOSING_SIGNS) && word.matches(OPENING_SIGNS).count() <= word.matches(CLOSING_SIGNS).count()
}

/// Returns whether `neighbor` continues a word whose nearest character is `edge`. A sign continues only a sign, and a
/// bracket only the same bracket.
fn continues_word(edge: Option<char>, neighbor: Option<char>) -> bool {
    neighbor.is_some_and(|next| match next {
        _ if OPENING_SIGNS.contains(&next) || CLOSING_SIGNS.contains(&next) => edge == neighbor,
        _ if CharacterClass::is_sign(next) => edge.is_some_and(CharacterClass::is_sign),
        _ => is_in_word(next),
    })
}

fn is_in_word(character: char) -> bool {
    CharacterClass::new(character) == CharacterClass::Alphanumeric || CharacterClass::is_sign(character)
}

/// Returns the words with signs in `spelling`. With `is_prefix`, anything may follow it.
pub(super) fn list_signed_words(analyzer: Analyzer, spelling: &str, is_prefix: bool) -> Vec<SignedWord> {
    let text = remove_identifier_brackets(analyzer, spelling);
    let words = text.rsplit(|next| !is_in_word(next)).take_while(|_| !should_stop(200)).enumerate();
    let words = words.filter(|(_, word)| word.contains(CharacterClass::is_sign));
    words.map(|(index, word)| SignedWord { text: word.into(), is_prefix: is_prefix && index == 0 }).collect()
}

/// Replaces the angle brackets around each identifier, as in `Jo <jo@example.com>`, by spaces.
fn remove_identifier_brackets(analyzer: Analyzer, spelling: &str) -> String {
    let (mut text, mut scratch) = (String::new(), Scratch::default());
    for part in spelling.split_inclusive('>').take_while(|_| !should_stop(1000)) {
        match part.strip_suffix('>').and_then(|part| part.rsplit_once('<')) {
            Some((before, word))
                if !word.contains(char::is_whitespace) && has_identifier(analyzer, word, &mut scratch) =>
            {
                text.extend([before, " ", word, " "]);
            }
            _ => text.push_str(part),
        }
    }
    text
}
