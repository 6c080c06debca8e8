//! Turns text into terms, identically in every release.
//!
//! Every analyzer applies NFKC, splits on Unicode word boundaries (UAX #29), keeps the words that contain a letter or a
//! number, folds case and Latin accents, and emits unspaced scripts (CJK, Thai, Lao, Khmer, Myanmar) as overlapping
//! bigrams. `standard` does nothing else. A language analyzer also stems, and `english` drops stop words.
//!
//! Invariants:
//!
//! - The output for a name and a version never changes, because replicas that run different releases must build equal
//!   indexes. All Unicode data comes from exactly pinned crates, never from the standard library.
//! - The ASCII path gives the same tokens as the Unicode path.
//! - A term is not empty and has at most [`MAX_TERM_BYTES`] bytes. Its byte range lies on character boundaries of the
//!   input. Positions increase strictly.

mod ascii;
mod folding;
mod language;
mod normalization;
mod unicode;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::ops::Range;

use raftsearch_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use language::Language;

/// The longest term. A longer word is replaced by its start and a hash of all of it, so it still matches only itself.
pub const MAX_TERM_BYTES: usize = 255;

const STANDARD: &str = "standard";

/// Buffers that [`Analyzer::analyze`] reuses between calls.
#[derive(Debug, Default)]
pub struct Scratch {
    lowercase_text: String,
    unicode: unicode::Buffers,
    term: String,
}

/// One version of one analyzer.
#[derive(Clone, Copy, Debug)]
pub struct Analyzer {
    language: Option<Language>,
}

impl Analyzer {
    /// The version that new collections use.
    pub const CURRENT_VERSION: u32 = 1;

    /// Returns the analyzer `name` at `version`, or an error that lists the supported ones.
    pub fn new(name: &str, version: u32) -> Result<Self> {
        let language = Language::list_languages().find(|language| language.get_name() == name);
        if language.is_none() && name != STANDARD {
            let names = Self::list_names().collect::<Vec<_>>().join(", ");
            return Err(Error::invalid_request(format!("`analyzer` is \"{name:.64}\", but must be one of: {names}")));
        }
        if version != Self::CURRENT_VERSION {
            return Err(Error::invalid_request(format!(
                "`analyzer_version` is {version}, but this release supports only version {}",
                Self::CURRENT_VERSION
            )));
        }
        Ok(Self { language })
    }

    /// Returns the names that [`Analyzer::new`] accepts.
    pub fn list_names() -> impl Iterator<Item = &'static str> {
        std::iter::once(STANDARD).chain(Language::list_languages().map(Language::get_name))
    }

    /// Returns this analyzer without stemming and stop words, which is `standard` at the same version.
    pub fn to_standard(self) -> Self {
        Self { language: None }
    }

    /// Calls `emit(term, position, byte_range)` for each token of `text`, in order.
    ///
    /// Positions count from 0, and a dropped stop word leaves a gap. The length of a text is the number of calls.
    /// `standard` allocates only to grow `scratch`.
    #[inline]
    pub fn analyze(&self, text: &str, scratch: &mut Scratch, mut emit: impl FnMut(&str, u32, Range<usize>)) {
        let Scratch { lowercase_text, unicode, term } = scratch;
        let mut position = 0;
        let mut emit_word = |word: &str, is_ascii: bool, byte_range: Range<usize>| {
            if self.language.is_none() && is_ascii && word.len() <= MAX_TERM_BYTES {
                emit(word, position, byte_range);
            } else if self.build_term(word, term) {
                emit(term, position, byte_range);
            }
            position += 1;
        };
        let mut start = 0;
        while start < text.len() {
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

    /// Returns the distinct terms of `text` in order of first occurrence.
    pub fn analyze_query(&self, text: &str) -> Vec<String> {
        /// Up to this many terms, a linear search for duplicates is faster than a set.
        const LINEAR_SEARCH_TERMS: usize = 16;
        let mut terms: Vec<String> = Vec::new();
        let mut later_terms = BTreeSet::new();
        self.analyze(text, &mut Scratch::default(), |term, _, _| {
            let is_new = !terms.iter().take(LINEAR_SEARCH_TERMS).any(|earlier| earlier == term)
                && (terms.len() < LINEAR_SEARCH_TERMS || later_terms.insert(term.to_owned()));
            if is_new {
                terms.push(term.to_owned());
            }
        });
        terms
    }

    /// Writes the term of the case-folded `word` to `term`. Returns false if the word is dropped.
    fn build_term(&self, word: &str, term: &mut String) -> bool {
        term.clear();
        match self.language {
            Some(language) if word.len() <= MAX_TERM_BYTES => language.append_term(word, term),
            _ => folding::fold_accents(word, term),
        }
        if term.len() > MAX_TERM_BYTES {
            const SUFFIX_BYTES: usize = 17;
            let hash = xxh3_64(term.as_bytes());
            term.truncate(term.floor_char_boundary(MAX_TERM_BYTES - SUFFIX_BYTES));
            write!(term, "#{hash:016x}").expect("writing to a String succeeds");
        }
        !term.is_empty()
    }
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

    /// Analyzes `text` with the Unicode path alone, as one chunk.
    fn analyze_with_unicode_path(analyzer: Analyzer, text: &str) -> Vec<(String, Range<usize>)> {
        let mut tokens = Vec::new();
        let mut term = String::new();
        unicode::split_words(text, &mut unicode::Buffers::default(), &mut |word, range| {
            if analyzer.build_term(word, &mut term) {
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
