//! Stemmers and stop words.

use std::borrow::Cow;
use std::cell::RefCell;

use frostem::{Algorithm, Stemmer};
use xxhash_rust::xxh3::xxh3_64;

use crate::cache_size::{create_cache, select_slot};
use crate::folding::fold_accents;

/// Stemming a word costs ten times as much as splitting it off, and most words of a text are frequent ones.
const CACHE_SLOTS: usize = 1 << 15;

thread_local! {
    /// A direct-mapped cache of terms, allocated at a thread's first use of a stemmer.
    static TERM_CACHE: RefCell<Vec<CachedTerm>> = RefCell::new(create_cache(CACHE_SLOTS));
}

#[derive(Clone, Default)]
struct CachedTerm {
    language: Option<Language>,
    word_length: usize,
    /// The word, followed by its term.
    text: String,
}

/// Historical variants of the stemmers for English and Dutch.
const OMITTED_ALGORITHMS: [&str; 4] = ["dutch_porter", "earlymodernenglish", "lovins", "porter"];

/// A language that has a Snowball stemmer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Language(Algorithm);

/// Sorted.
const ENGLISH_STOP_WORDS: &[&str] = &[
    "a", "an", "and", "are", "as", "at", "be", "but", "by", "for", "if", "in", "into", "is", "it", "no", "not", "of",
    "on", "or", "such", "that", "the", "their", "then", "there", "these", "they", "this", "to", "was", "will", "with",
];

impl Language {
    pub(crate) fn list_languages() -> impl Iterator<Item = Self> {
        let languages = Algorithm::all().iter().copied().map(Self);
        languages.filter(|language| !OMITTED_ALGORITHMS.contains(&language.get_name()))
    }

    pub(crate) fn get_name(self) -> &'static str {
        self.0.name()
    }

    /// Returns whether the language writes compounds without spaces.
    #[inline]
    pub(crate) fn has_compounds(self) -> bool {
        use Algorithm::{Danish, Dutch, Estonian, Finnish, German, Hungarian, Norwegian, Swedish};
        matches!(self.0, Danish | Dutch | Estonian | Finnish | German | Hungarian | Norwegian | Swedish)
    }

    pub(crate) fn has_accents(self) -> bool {
        self.0 != Algorithm::English
    }

    pub(crate) fn is_stop_word(self, word: &str) -> bool {
        self.0 == Algorithm::English && ENGLISH_STOP_WORDS.binary_search(&word).is_ok()
    }

    /// Some stemmers remove all of a word that looks like a suffix. Such a word is its own stem.
    pub(crate) fn stem_word(self, word: &str) -> Cow<'_, str> {
        let stem = Stemmer::new(self.0).stem(word);
        if stem.is_empty() { word.into() } else { stem }
    }

    /// Appends the version 1 term of the case-folded `word` to `output`. The term of a stop word is empty.
    pub(crate) fn append_term(self, word: &str, output: &mut String) {
        TERM_CACHE.with_borrow_mut(|cache| {
            let slot = select_slot(cache, xxh3_64(word.as_bytes()));
            if slot.language != Some(self) || slot.text[..slot.word_length] != *word {
                (slot.language, slot.word_length) = (Some(self), word.len());
                word.clone_into(&mut slot.text);
                if !self.is_stop_word(word) {
                    // Stemmers need the accents, so they run first.
                    fold_accents(&self.stem_word(word), &mut slot.text);
                }
            }
            output.push_str(&slot.text[slot.word_length..]);
        });
    }
}
