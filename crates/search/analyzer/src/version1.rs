//! Version 1: one term for each word between Unicode word boundaries (UAX #29), without Latin accents.

use std::ops::Range;

use raftsearch_runtime::should_stop;

use crate::language::Language;
use crate::{MAX_TERM_BYTES, Token, TokenKind, ascii, folding, shorten_term, unicode};

/// Buffers that [`tokenize`] reuses.
#[derive(Debug, Default)]
pub(crate) struct Buffers {
    lowercase_text: String,
    unicode: unicode::Buffers,
    term: String,
}

/// Calls `emit` for each token of `text`.
#[inline]
pub(crate) fn tokenize(language: Option<Language>, text: &str, buffers: &mut Buffers, mut emit: impl FnMut(Token<'_>)) {
    let Buffers { lowercase_text, unicode, term } = buffers;
    let mut position = 0;
    let mut emit_word = |word: &str, is_ascii: bool, byte_range: Range<usize>| {
        if language.is_none() && is_ascii && word.len() <= MAX_TERM_BYTES {
            emit(Token::new(word, TokenKind::Word, position, byte_range));
        } else if !should_stop(100) && build_term(language, word, term) {
            emit(Token::new(term, TokenKind::Word, position, byte_range));
        }
        position += 1;
    };
    let mut start = 0;
    while start < text.len() && !should_stop(500) {
        let chunk = find_unicode_chunk(text, start);
        ascii::split_words(&text[start..chunk.start], lowercase_text, |word, range| {
            emit_word(word, true, start + range.start..start + range.end);
        });
        if !chunk.is_empty() {
            unicode::split_words(&text[chunk.clone()], unicode, &mut |word, range| {
                emit_word(word, false, chunk.start + range.start..chunk.start + range.end);
            });
        }
        start = chunk.end;
    }
}

/// Writes the term of the case-folded `word` to `term`. Returns false if the word is dropped.
fn build_term(language: Option<Language>, word: &str, term: &mut String) -> bool {
    term.clear();
    match language {
        Some(language) if word.len() <= MAX_TERM_BYTES => language.append_term(word, term),
        _ => folding::fold_accents(word, term),
    }
    shorten_term(term, 0);
    !term.is_empty()
}

/// Returns the first run without ASCII whitespace, at or after `start`, that contains a non-ASCII character, or the
/// empty range at the end of `text`. No word spans ASCII whitespace, so such runs are analyzed independently.
fn find_unicode_chunk(text: &str, start: usize) -> Range<usize> {
    const BLOCK_BYTES: usize = 64;
    let bytes = text.as_bytes();
    let ascii_blocks = bytes[start..].chunks(BLOCK_BYTES).take_while(|block| block.is_ascii()).count();
    let Some(inside) = (start + ascii_blocks * BLOCK_BYTES..bytes.len()).find(|&index| !bytes[index].is_ascii()) else {
        return bytes.len()..bytes.len();
    };
    let first = bytes[start..inside].iter().rposition(u8::is_ascii_whitespace).map_or(start, |index| start + index + 1);
    let end = bytes[inside..].iter().position(u8::is_ascii_whitespace).map_or(bytes.len(), |index| inside + index);
    first..end
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Analyzer, STANDARD, Scratch};

    /// Analyzes `text` with the Unicode path alone, as one chunk.
    fn analyze_with_unicode_path(analyzer: Analyzer, text: &str) -> Vec<(String, Range<usize>)> {
        let mut tokens = Vec::new();
        let mut term = String::new();
        unicode::split_words(text, &mut unicode::Buffers::default(), &mut |word, range| {
            if build_term(analyzer.language, word, &mut term) {
                tokens.push((term.clone(), range));
            }
        });
        tokens
    }

    fn check_paths_agree(text: &str) {
        for name in [STANDARD, "english"] {
            let analyzer = Analyzer::new(name, 1).unwrap();
            let mut tokens = Vec::new();
            analyzer.analyze(text, &mut Scratch::default(), |term, _, range| tokens.push((term.to_owned(), range)));
            assert_eq!(tokens, analyze_with_unicode_path(analyzer, text), "{name}: {text:?}");
        }
    }

    #[test]
    fn paths_agree_on_every_ascii_character_between_every_class() {
        let neighbors = ["", "a", "Z", "7", "_", ".", " "];
        for byte in 0..128u8 {
            for before in neighbors {
                for after in neighbors {
                    check_paths_agree(&format!("{before}{}{after}", char::from(byte)));
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn paths_agree_on_ascii(text in "[\\x00-\\x7f]{0,200}|[aB1_.,:;' \"-]{0,200}|[a-c.]{250,600}") {
            check_paths_agree(&text);
        }

        #[test]
        fn paths_agree_on_mixed_text(text in "[aB1_.,' \néİß東京ｶﬁ’ก]{0,100}") {
            check_paths_agree(&text);
        }
    }
}
