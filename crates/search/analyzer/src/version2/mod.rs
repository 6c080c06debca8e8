//! Versions 2 to 4: words, and further terms by which users search for them.
//!
//! Plain ASCII words take the bit mask path of version 1. Only the whitespace-delimited chunks with a digit, inner
//! punctuation or a non-ASCII character go through [`words`].

mod addresses;
mod compounds;
mod html;
mod phone;
mod plain_words;
mod spans;
mod spelling;
mod terms;
mod words;

use std::ops::Range;

use raftsearch_runtime::should_stop;

use crate::language::Language;
use crate::{Token, ascii};
pub use html::{VisibleText, has_markup};
pub(crate) use spans::is_specific_identifier;
pub use spelling::{CharacterClass, Spelling, collect_alphanumerics, list_readings};
use terms::{TermBuffers, TokenWriter};

const BLOCK_BYTES: usize = 64;

/// Buffers that [`tokenize`] reuses.
#[derive(Debug, Default)]
pub(crate) struct Buffers {
    lowercase_text: String,
    words: words::Buffers,
    terms: TermBuffers,
}

/// Calls `emit` for each token of `text`.
#[inline]
pub(crate) fn tokenize(
    language: Option<Language>,
    version: u8,
    text: &str,
    buffers: &mut Buffers,
    mut emit: impl FnMut(Token<'_>),
) {
    let mut complex_offset = find_complex_byte(text, 0);
    if complex_offset.is_none() && !should_stop(100) {
        let mut writer = TokenWriter::new(language, version, &mut buffers.terms, emit);
        return ascii::split_words(text, &mut buffers.lowercase_text, |word, range| {
            writer.write_plain_word(word, range)
        });
    }
    let visible_text = html::extract_text(text, version, version >= 4);
    let text = visible_text.as_ref().map_or(text, |visible_text| {
        complex_offset = find_complex_byte(&visible_text.text, 0);
        &visible_text.text
    });
    let mut writer = TokenWriter::new(
        language,
        version,
        &mut buffers.terms,
        #[inline(always)]
        |mut token: Token<'_>| {
            if let Some(visible_text) = &visible_text {
                token.range = visible_text.map_to_source(token.range);
            }
            emit(token);
        },
    );
    let mut start = 0;
    while start < text.len() && !should_stop(100) {
        let chunk = complex_offset.map_or(text.len()..text.len(), |offset| find_chunk(text.as_bytes(), start, offset));
        ascii::split_words(&text[start..chunk.start], &mut buffers.lowercase_text, |word, range| {
            writer.write_plain_word(word, start + range.start..start + range.end);
        });
        start = chunk.end;
        if !chunk.is_empty() {
            words::write_chunk(text, chunk, &mut buffers.words, &mut writer);
            complex_offset = find_complex_byte(text, start);
        }
    }
}

/// Returns the offset of the first byte from `start` on that is no part of plain ASCII words and the punctuation that
/// ends them.
#[inline]
pub(crate) fn find_complex_byte(text: &str, start: usize) -> Option<usize> {
    let is_complex = |window: &[u8; BLOCK_BYTES + 1], index: usize| {
        let is_letter = |byte: u8| (byte | 0x20).wrapping_sub(b'a') < 26;
        let (byte, next) = (window[index], window[index + 1]);
        let precedes_word = (byte > b' ') & !is_letter(byte) & is_letter(next);
        !byte.is_ascii() | byte.is_ascii_digit() | (byte == b'_') | (byte == b'+') | (byte == b'#') | precedes_word
    };
    (start..text.len()).step_by(BLOCK_BYTES).find_map(|block_start| {
        let (bytes, mut padded) = (&text.as_bytes()[block_start..], [b' '; BLOCK_BYTES + 1]);
        let window = bytes.first_chunk().unwrap_or_else(|| {
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        });
        // The loop without an early exit is vectorized.
        let has_match = (0..BLOCK_BYTES).fold(false, |has_match, index| has_match | is_complex(window, index));
        has_match.then(|| block_start + (0..BLOCK_BYTES).take_while(|&index| !is_complex(window, index)).count())
    })
}

/// Returns the whitespace-delimited range around `offset` that begins at or after `start`. It continues over the single
/// spaces that a phone number may have.
fn find_chunk(bytes: &[u8], start: usize, offset: usize) -> Range<usize> {
    let first = bytes[start..offset].iter().rposition(u8::is_ascii_whitespace).map_or(start, |index| start + index + 1);
    let is_end = |&index: &usize| {
        bytes[index].is_ascii_whitespace() && !matches!(bytes[index..], [b' ', b'0'..=b'9' | b'(' | b'-' | b'/', ..])
    };
    first..(offset..bytes.len()).find(is_end).unwrap_or(bytes.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn the_ascii_path_agrees_with_the_general_path(
            text in "[\\x00-\\x7f&&[^<&]]{0,200}|([aB]{1,3}[.,:'\"?-]{0,2} ?|[1_é(+#$%@ ]){0,80}|[a-c]{250,300}|(the |[a-z]{1,12}(ing|ed|s|ler|im)? ){20}",
            version in 2..=4u8,
            language in prop::sample::select(Vec::from_iter(Language::list_languages().map(Some).chain([None; 20]))),
        ) {
            let (mut buffers, mut actual, mut expected) = (Buffers::default(), Vec::new(), Vec::new());
            tokenize(language, version, &text, &mut buffers, |token| actual.push(format!("{token:?}")));
            let mut writer = TokenWriter::new(language, version, &mut buffers.terms, |token| expected.push(format!("{token:?}")));
            words::write_chunk(&text, 0..text.len(), &mut buffers.words, &mut writer);
            prop_assert_eq!(actual, expected);
        }
    }
}
