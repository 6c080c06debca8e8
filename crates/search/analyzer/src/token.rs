//! What an analyzer emits.

use std::fmt::Write;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// The longest term. A longer word is replaced by its start and a hash of all of it, so it still matches only itself.
pub const MAX_TERM_BYTES: usize = 255;

/// Separates a word from its stem in the terms of [`TokenKind::Written`] and [`TokenKind::StopWord`].
pub const STEM_SEPARATOR: &str = "\t";

/// Starts the term of a word with its symbols, such as `c++` or `.net`. Only synonyms look for it. Version 3 adds it.
pub const SYMBOL_TERM_PREFIX: &str = "\u{3}";

/// One occurrence of a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    /// The term.
    pub term: &'a str,
    /// How the term relates to the text.
    pub kind: TokenKind,
    /// The index of the word, or of a span's first word.
    pub position: u32,
    /// The words that the token covers.
    pub word_count: u32,
    /// The bytes of the text that the token covers.
    pub range: Range<usize>,
    /// Whether the term stands for a whole identifier, such as an order id or an e-mail address.
    pub is_identifier: bool,
}

impl<'a> Token<'a> {
    #[inline(always)]
    pub(crate) fn new(term: &'a str, kind: TokenKind, position: u32, range: Range<usize>) -> Self {
        Self { term, kind, position, word_count: 1, range, is_identifier: false }
    }
}

/// How a term relates to the text. Version 1 has only [`TokenKind::Word`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// A word, a bigram or an emoji. Only these count toward a text's length.
    Word,
    /// A stop word and [`STEM_SEPARATOR`], which phrases and prefixes match.
    StopWord,
    /// The word as if it were typed without accents, apostrophes and optional vowel marks, if its term then differs.
    Unaccented,
    /// Another form that means the same, such as `contoso` for "Contoso's" and `1000` for "1,000".
    Variant,
    /// A term by which other queries find the word, such as a part of a compound.
    Part,
    /// The word as it is written, [`STEM_SEPARATOR`] and its stem, which prefixes and typing errors match.
    Written,
    /// Several words with or without their punctuation, such as `dana.reyes` and `wifi`.
    Span,
    /// The term of the documents that have the word without its accents. It is not indexed.
    QueryOnly,
}

impl TokenKind {
    /// Returns whether a query looks for its own terms of this kind.
    pub fn is_searched(self) -> bool {
        matches!(self, Self::Word | Self::Variant | Self::Span | Self::QueryOnly)
    }
}

/// Shortens the term that is `text[start..]` to at most [`MAX_TERM_BYTES`].
pub(crate) fn shorten_term(text: &mut String, start: usize) {
    const SUFFIX_BYTES: usize = 17;
    if text.len() - start > MAX_TERM_BYTES {
        let hash = xxh3_64(&text.as_bytes()[start..]);
        text.truncate(text.floor_char_boundary(start + MAX_TERM_BYTES - SUFFIX_BYTES));
        write!(text, "#{hash:016x}").expect("writing to a String succeeds");
    }
}
