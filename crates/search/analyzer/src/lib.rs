//! Turns text into terms, identically in every release.
//!
//! Every analyzer applies NFKC, splits the text into words, folds case and accents, and emits unspaced scripts (CJK,
//! Thai, Lao, Khmer, Myanmar) as overlapping bigrams. A language analyzer also stems, and `english` has stop words.
//! Version 2 adds the terms of the other [`TokenKind`]s, and reads HTML. Version 3 is version 2 with corrections.
//! Version 4 has all terms of version 3, and adds the second reading of an ambiguous tag or e-mail address.
//!
//! Invariants:
//!
//! - The output for a name and a version never changes, because replicas that run different releases must build equal
//!   indexes. All Unicode data comes from exactly pinned crates, never from the standard library.
//! - The ASCII path gives the same tokens as the Unicode path.
//! - A term is not empty and has at most [`MAX_TERM_BYTES`] bytes. Its byte range lies on character boundaries of the
//!   input. Positions never decrease.
//! - The output ends early only inside a search that [`raftsearch_runtime::should_stop`] interrupts.

mod ascii;
mod cache_size;
mod folding;
mod identifiers;
mod language;
mod multilingual;
mod normalization;
mod token;
mod unicode;
mod version1;
mod version2;

pub use cache_size::use_small_caches;
use std::collections::BTreeSet;
use std::ops::Range;

use raftsearch_model::{Error, FormatVersion, Result};

pub use folding::is_invisible;
pub use identifiers::Identifier;
use language::Language;
pub use multilingual::LanguageChoice;
use multilingual::MULTILINGUAL;
pub use normalization::may_normalize_to_cjk;
use token::shorten_term;
pub use token::{MAX_TERM_BYTES, STEM_SEPARATOR, SYMBOL_TERM_PREFIX, Token, TokenKind};
pub use unicode::is_mark;
pub use version2::{CharacterClass, Spelling, VisibleText, collect_alphanumerics, has_markup, list_readings};

const STANDARD: &str = "standard";

/// Buffers that [`Analyzer::analyze`] reuses between calls.
#[derive(Debug, Default)]
pub struct Scratch {
    version1: version1::Buffers,
    version2: version2::Buffers,
}

/// One version of one analyzer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Analyzer {
    language: Option<Language>,
    is_multilingual: bool,
    version: u8,
}

impl Analyzer {
    /// The latest version.
    pub const CURRENT_VERSION: u32 = 4;

    /// Returns the analyzer `name` at `version`, or an error that lists the supported ones.
    pub fn new(name: &str, version: u32) -> Result<Self> {
        let language = Language::list_languages().find(|language| language.get_name() == name);
        let is_multilingual = name == MULTILINGUAL;
        if is_multilingual && version == 1 {
            return Err(Error::invalid_request("the `analyzer` \"multilingual\" needs cluster version 2"));
        }
        if language.is_none() && name != STANDARD && !is_multilingual {
            let names = Self::list_names().chain([MULTILINGUAL]).collect::<Vec<_>>().join(", ");
            return Err(Error::invalid_request(format!("`analyzer` is \"{name:.64}\", but must be one of: {names}")));
        }
        if !(1..=Self::CURRENT_VERSION).contains(&version) {
            return Err(Error::invalid_request(format!(
                "`analyzer_version` is {version}, but this release supports only versions 1 to {}",
                Self::CURRENT_VERSION
            )));
        }
        Ok(Self { language, is_multilingual, version: version as u8 })
    }

    /// Returns the version that a new collection gets at `cluster_version`.
    pub fn select_version(cluster_version: FormatVersion) -> u32 {
        match cluster_version {
            FormatVersion::V1 => 1,
            FormatVersion::V2 => 2,
            FormatVersion::V3 => 3,
            FormatVersion::V4 | FormatVersion::V5 | FormatVersion::V6 => 4,
        }
    }

    /// Returns the names that [`Analyzer::new`] accepts, except `multilingual`.
    pub fn list_names() -> impl Iterator<Item = &'static str> {
        std::iter::once(STANDARD).chain(Language::list_languages().map(Language::get_name))
    }

    /// Returns this analyzer without stemming and stop words, which is `standard` at the same version.
    pub fn to_standard(self) -> Self {
        Self { language: None, is_multilingual: false, ..self }
    }

    /// Returns the analyzer of the same name at [`Analyzer::CURRENT_VERSION`].
    pub fn to_current_version(self) -> Self {
        Self { version: Self::CURRENT_VERSION as u8, ..self }
    }

    /// Returns the version.
    pub fn get_version(self) -> u32 {
        self.version.into()
    }

    /// Describes what searches miss under this version, but find under `later_version`.
    pub fn list_defects(self, later_version: u32) -> &'static [&'static str] {
        /// What each version from 2 on has corrected.
        static DEFECTS: [&str; Analyzer::CURRENT_VERSION as usize - 1] = [
            "parts of addresses and codes, stop words in phrases, and emoji",
            "the start of a CDATA section, and some words and phrases in scripts without spaces",
            "text after a `<` in HTML, addresses that touch other text, short keys such as IT-7 in hybrid rankings, and \
             some prefixes",
        ];
        DEFECTS.get(usize::from(self.version) - 1..later_version.saturating_sub(1) as usize).unwrap_or_default()
    }

    /// Returns whether the analyzer indexes terms with a [`STEM_SEPARATOR`].
    pub fn has_written_forms(self) -> bool {
        self.version > 1 && (self.language.is_some() || self.is_multilingual)
    }

    /// Calls `emit` for each token of `text`, in order of position. At one position, longer spans come first.
    /// Positions count words from 0, including stop words.
    #[inline]
    pub fn tokenize(&self, text: &str, scratch: &mut Scratch, emit: impl FnMut(Token<'_>)) {
        match self.version {
            1 => version1::tokenize(self.language, text, &mut scratch.version1, emit),
            _ => version2::tokenize(self.language, self.version, text, &mut scratch.version2, emit),
        }
    }

    /// Calls `emit(term, position, byte_range)` for each indexed token of `text`, and returns the text's length for BM25.
    #[inline]
    pub fn analyze(&self, text: &str, scratch: &mut Scratch, mut emit: impl FnMut(&str, u32, Range<usize>)) -> u32 {
        let mut length = 0;
        self.tokenize(
            text,
            scratch,
            #[inline(always)]
            |token| {
                length += u32::from(token.kind == TokenKind::Word);
                if token.kind != TokenKind::QueryOnly {
                    emit(token.term, token.position, token.range);
                }
            },
        );
        length
    }

    /// Returns the distinct terms that a query for `text` looks for, in order of first occurrence. They are its stop
    /// words only if it has no other word.
    pub fn analyze_query(&self, text: &str) -> Vec<String> {
        let terms = self.collect_terms(text, |token| token.kind.is_searched());
        if terms.is_empty() { self.collect_terms(text, |token| token.kind == TokenKind::StopWord) } else { terms }
    }

    fn collect_terms(&self, text: &str, mut is_selected: impl FnMut(&Token<'_>) -> bool) -> Vec<String> {
        /// Up to this many terms, a linear search for duplicates is faster than a set.
        const LINEAR_SEARCH_TERMS: usize = 16;
        let mut terms: Vec<String> = Vec::new();
        let mut later_terms = BTreeSet::new();
        self.tokenize(text, &mut Scratch::default(), |token| {
            let term = token.term;
            let is_new = is_selected(&token)
                && !terms.iter().take(LINEAR_SEARCH_TERMS).any(|earlier| earlier == term)
                && (terms.len() < LINEAR_SEARCH_TERMS || later_terms.insert(term.to_owned()));
            if is_new {
                terms.push(term.to_owned());
            }
        });
        terms
    }
}
