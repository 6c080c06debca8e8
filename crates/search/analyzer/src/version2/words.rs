//! Splits any Unicode text into words, bigrams and emoji.

use std::ops::Range;

use raftsearch_runtime::should_stop;
use unicode_properties::UnicodeEmoji;
use unicode_segmentation::UnicodeSegmentation;

use super::spans::{Group, Span, Word, count_digits};
use super::terms::TokenWriter;
use crate::folding::is_invisible;
use crate::normalization::NormalizedText;
use crate::unicode::{RunKind, is_letter_or_number, is_mark, split_bigrams, split_runs};
use crate::{CharacterClass, SYMBOL_TERM_PREFIX, Token, TokenKind};

/// A longer sequence of connected words is cut, which bounds the memory and the work per word.
const MAX_GROUP_WORDS: usize = 128;
/// NFKC would append these to the preceding word as letters.
pub(super) const TRADEMARK_SIGNS: [char; 2] = ['™', '℠'];

/// Buffers that [`write_chunk`] reuses.
#[derive(Debug, Default)]
pub(super) struct Buffers {
    normalized: NormalizedText,
    words: Vec<Word>,
    spans: Vec<Span>,
}

/// Writes the tokens of the range `chunk` of `text`.
pub(super) fn write_chunk(
    text: &str,
    chunk: Range<usize>,
    buffers: &mut Buffers,
    writer: &mut TokenWriter<'_, impl FnMut(Token<'_>)>,
) {
    let Buffers { normalized, words, spans } = buffers;
    let (mut source_offset, version) = (chunk.start, writer.version);
    for piece in text[chunk].split_inclusive(TRADEMARK_SIGNS) {
        normalized.normalize(piece.trim_end_matches(TRADEMARK_SIGNS));
        let mut scanner = Scanner { normalized, text: normalized.as_str(), source_offset, words, spans, writer };
        for (kind, run) in split_runs(scanner.text, |next| is_extender(next, version)).take_while(|_| !should_stop(100))
        {
            match kind {
                RunKind::Spaced => scanner.write_spaced_run(run),
                _ => scanner.write_bigrams(run, kind == RunKind::Cjk || version >= 3),
            }
        }
        source_offset += piece.len();
    }
}

/// All ranges refer to the normalized `text`.
struct Scanner<'a, 'b, E> {
    normalized: &'a NormalizedText,
    text: &'a str,
    source_offset: usize,
    /// The words that are not written yet.
    words: &'a mut Vec<Word>,
    spans: &'a mut Vec<Span>,
    writer: &'a mut TokenWriter<'b, E>,
}

impl<E: FnMut(Token<'_>)> Scanner<'_, '_, E> {
    fn map_to_source(&self, range: Range<usize>) -> Range<usize> {
        let range = self.normalized.map_to_source(range);
        self.source_offset + range.start..self.source_offset + range.end
    }

    fn write_spaced_run(&mut self, run: Range<usize>) {
        let (text, mut offset) = (&self.text[..run.end], run.start);
        while let Some(character) = text[offset..].chars().next().filter(|_| !should_stop(100)) {
            let start = offset;
            if is_letter_or_number(character) {
                offset = find_word_end(text, start, self.writer.version);
                if self.words.len() == MAX_GROUP_WORDS {
                    self.write_words();
                }
                self.words.push(Word::new(text, start..offset, self.words.last(), self.writer.version));
            } else if is_emoji(character) {
                offset += text[start..].graphemes(true).next().map_or(character.len_utf8(), str::len);
                self.write_words();
                self.writer.write_emoji(&text[start..offset], self.map_to_source(start..offset));
            } else {
                offset += character.len_utf8();
                if matches!(character, ',' | ';' | '"' | '|' | '<' | '>') {
                    self.write_words();
                }
            }
        }
        self.write_words();
    }

    /// Writes the pending words, each after the spans that start with it.
    fn write_words(&mut self) {
        if self.words.is_empty() {
            return;
        }
        Group { text: self.text, words: self.words, version: self.writer.version }.list_spans(self.spans);
        let mut spans = self.spans.iter().peekable();
        for (index, word) in self.words.iter().enumerate() {
            while let Some(span) = spans.next_if(|span| span.words.start == index) {
                let range = self.map_to_source(word.range.start..self.words[span.words.end - 1].range.end);
                self.writer.write_span(span, range);
            }
            let with_symbols = add_symbols(self.text, word.range.clone());
            if self.writer.version >= 3 && with_symbols != word.range {
                let term = [SYMBOL_TERM_PREFIX, &self.text[with_symbols]].concat();
                self.writer.write_form(TokenKind::Part, &term, self.map_to_source(word.range.clone()));
            }
            self.writer.write_word(&self.text[word.range.clone()], self.map_to_source(word.range.clone()));
        }
        self.words.clear();
    }

    /// From version 3 on, each character has a position. In version 2 the last one shares that of its bigram, so a phrase
    /// can skip or repeat a character at the end of a run: `3月` matches `3个月`, and `東京都` matches `東京、京都`.
    fn write_bigrams(&mut self, run: Range<usize>, has_unigrams: bool) {
        let version = self.writer.version;
        let is_extender = |character| is_extender(character, version);
        split_bigrams(&self.text[run.clone()], is_extender, |range| {
            let (start, end) = (run.start + range.start, run.start + range.end);
            if should_stop(200) {
                return;
            }
            let second = self.text[start..end].char_indices().filter(|&(_, character)| !is_extender(character)).nth(1);
            let first = second.map(|(offset, _)| start..start + offset);
            let mut last = second.filter(|_| end == run.end).map(|(offset, _)| start + offset..end);
            let unigrams = first.into_iter().chain(last.take_if(|_| version < 3));
            unigrams.filter(|_| has_unigrams).for_each(|unigram| self.write_unigram(unigram));
            self.writer.write_word(&self.text[start..end], self.map_to_source(start..end));
            if let Some(last) = last {
                if has_unigrams {
                    self.write_unigram(last);
                }
                self.writer.skip_position();
            }
        });
    }

    fn write_unigram(&mut self, range: Range<usize>) {
        self.writer.write_form(TokenKind::Part, &self.text[range.clone()], self.map_to_source(range));
    }
}

/// Returns whether `character` belongs to the one before it. In version 2, a format character ends a run of bigrams.
fn is_extender(character: char, version: u8) -> bool {
    is_mark(character) || (version >= 3 && character != '\u{200b}' && is_invisible(character))
}

/// Returns the range of `word` with the symbols that belong to it, as in `c++`, `c#`, `.net`, `@sam`, `$5` and `5%`.
fn add_symbols(text: &str, word: Range<usize>) -> Range<usize> {
    let before = text[..word.start].strip_suffix(['.', '#', '@', '$', '€', '£']);
    // In `shop.net`, `so...net` and `(sent).Net`, the symbol belongs to the preceding text.
    let is_attached =
        |last: char| ".)]".contains(last) || is_mark(last) || CharacterClass::new(last) == CharacterClass::Alphanumeric;
    let before = before.filter(|before| !before.ends_with(is_attached));
    let is_number = text[word.clone()].ends_with(|last: char| last.is_ascii_digit());
    let after = text[word.end..].trim_start_matches(|next| "+#".contains(next) || (is_number && "%$€£".contains(next)));
    before.map_or(word.start, str::len)..if after.starts_with(|next: char| next.is_ascii_alphabetic()) {
        word.end
    } else {
        text.len() - after.len()
    }
}

/// Digits, `#`, `*`, `©` and `®` have the emoji property too, but are ordinary characters in most texts.
pub(super) fn is_emoji(character: char) -> bool {
    character >= '\u{2190}' && character.is_emoji_char()
}

/// Returns the end of the word that begins at `start`. It includes inner apostrophes and the separators of a number.
fn find_word_end(text: &str, start: usize, version: u8) -> usize {
    let is_end = |&(offset, character): &(usize, char)| {
        let (before, after) = (&text[..start + offset], &text[start + offset + character.len_utf8()..]);
        !match character {
            // The extension of a phone number, as in 555-0143x12.
            'X' if version < 3 => true,
            'x' | 'X' if matches!(before.as_bytes(), [.., b'0'..=b'9', b'-' | b'.', _, _, _, _]) && offset == 4 => {
                count_digits(&before[start..]) < offset
            }
            _ if is_letter_or_number(character) => true,
            '\'' | '‘' | '’' | '·' | '׳' | '״' => after.starts_with(is_letter_or_number),
            '.' | ',' => is_number_separator(before.as_bytes(), character, after.as_bytes()),
            '\0'..='\x7f' | '\u{200b}' => false,
            _ => is_mark(character) || is_invisible(character),
        }
    };
    let end = text[start..].char_indices().find(is_end).map_or(text.len(), |(offset, _)| start + offset);
    // A direction mark often follows a phone number.
    let number = text[..end].trim_end_matches(is_invisible);
    if version >= 3 && number.len() > start && number.ends_with(|last: char| last.is_ascii_digit()) {
        number.len()
    } else {
        end
    }
}

/// Returns whether `separator` is inside one number such as 1,000.50, unlike those of 10.0.0.1 and 12345,67890.
fn is_number_separator(before: &[u8], separator: char, after: &[u8]) -> bool {
    let digits_before = before.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let digits_after = after.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let has_other_dot = matches!(before[..before.len() - digits_before], [.., b'0'..=b'9', b'.'])
        || matches!(after[digits_after..], [b'.', b'0'..=b'9', ..]);
    digits_before > 0 && digits_after > 0 && if separator == ',' { digits_after <= 3 } else { !has_other_dot }
}
