//! Stemmers and stop words.

use std::cell::RefCell;

use rust_stemmers::{Algorithm, Stemmer};
use xxhash_rust::xxh3::xxh3_64;

use crate::folding::fold_accents;

/// Stemming a word costs ten times as much as splitting it off, and most words of a text are frequent ones.
const CACHE_SLOTS: usize = 1 << 15;

thread_local! {
    /// A direct-mapped cache of terms, allocated at a thread's first use of a stemmer.
    static TERM_CACHE: RefCell<Vec<CachedTerm>> = RefCell::new(vec![CachedTerm::default(); CACHE_SLOTS]);
}

#[derive(Clone, Default)]
struct CachedTerm {
    algorithm: Option<Algorithm>,
    word_length: usize,
    /// The word, followed by its term.
    text: String,
}

/// A language that has a Snowball stemmer.
#[derive(Debug)]
pub(crate) struct Language {
    pub(crate) name: &'static str,
    algorithm: Algorithm,
}

/// Greek is absent because its stemmer panics on some words (see `journal/analyzers.md`).
pub(crate) const LANGUAGES: &[Language] = &[
    Language { name: "arabic", algorithm: Algorithm::Arabic },
    Language { name: "danish", algorithm: Algorithm::Danish },
    Language { name: "dutch", algorithm: Algorithm::Dutch },
    Language { name: "english", algorithm: Algorithm::English },
    Language { name: "finnish", algorithm: Algorithm::Finnish },
    Language { name: "french", algorithm: Algorithm::French },
    Language { name: "german", algorithm: Algorithm::German },
    Language { name: "hungarian", algorithm: Algorithm::Hungarian },
    Language { name: "italian", algorithm: Algorithm::Italian },
    Language { name: "norwegian", algorithm: Algorithm::Norwegian },
    Language { name: "portuguese", algorithm: Algorithm::Portuguese },
    Language { name: "romanian", algorithm: Algorithm::Romanian },
    Language { name: "russian", algorithm: Algorithm::Russian },
    Language { name: "spanish", algorithm: Algorithm::Spanish },
    Language { name: "swedish", algorithm: Algorithm::Swedish },
    Language { name: "tamil", algorithm: Algorithm::Tamil },
    Language { name: "turkish", algorithm: Algorithm::Turkish },
];

/// Sorted.
const ENGLISH_STOP_WORDS: &[&str] = &[
    "a", "an", "and", "are", "as", "at", "be", "but", "by", "for", "if", "in", "into", "is", "it", "no", "not", "of",
    "on", "or", "such", "that", "the", "their", "then", "there", "these", "they", "this", "to", "was", "will", "with",
];

impl Language {
    /// Appends the term of the case-folded `word` to `output`. The term of a stop word is empty.
    pub(crate) fn append_term(&self, word: &str, output: &mut String) {
        TERM_CACHE.with_borrow_mut(|cache| {
            let slot = &mut cache[xxh3_64(word.as_bytes()) as usize % CACHE_SLOTS];
            if slot.algorithm != Some(self.algorithm) || slot.text[..slot.word_length] != *word {
                (slot.algorithm, slot.word_length) = (Some(self.algorithm), word.len());
                word.clone_into(&mut slot.text);
                if !(self.algorithm == Algorithm::English && ENGLISH_STOP_WORDS.binary_search(&word).is_ok()) {
                    // Stemmers need the accents, so they run first.
                    fold_accents(&Stemmer::create(self.algorithm).stem(word), &mut slot.text);
                }
            }
            output.push_str(&slot.text[slot.word_length..]);
        });
    }
}
