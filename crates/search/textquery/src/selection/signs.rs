//! The words of a deletion's text that have signs, such as `>90`, `{{name}}` and `✓`. No term or literal has a sign.

use raftsearch_analyzer::{Analyzer, CharacterClass, Scratch};
use raftsearch_runtime::should_stop;

use super::literal::has_identifier;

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
            let (before, after) = (&text[..start], &text[start + word.len()..]);
            !continues_word(word.chars().next(), before.chars().next_back())
                && (self.is_prefix || !continues_word(word.chars().next_back(), after.chars().next()))
        };
        !should_stop(text.len()) && text.match_indices(&self.text).take_while(|_| !should_stop(100)).any(is_whole)
    }
}

/// Returns whether `neighbor` continues a word whose nearest character is `edge`. A sign continues only a sign.
fn continues_word(edge: Option<char>, neighbor: Option<char>) -> bool {
    neighbor.is_some_and(|next| {
        is_in_word(next) && (!CharacterClass::is_sign(next) || edge.is_some_and(CharacterClass::is_sign))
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
