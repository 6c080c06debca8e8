//! Stemmers and stop words.

use std::borrow::Cow;

use rust_stemmers::{Algorithm, Stemmer};

/// A language that has a Snowball stemmer.
#[derive(Debug)]
pub(crate) struct Language {
    pub(crate) name: &'static str,
    algorithm: Algorithm,
}

pub(crate) const LANGUAGES: &[Language] = &[
    Language { name: "arabic", algorithm: Algorithm::Arabic },
    Language { name: "danish", algorithm: Algorithm::Danish },
    Language { name: "dutch", algorithm: Algorithm::Dutch },
    Language { name: "english", algorithm: Algorithm::English },
    Language { name: "finnish", algorithm: Algorithm::Finnish },
    Language { name: "french", algorithm: Algorithm::French },
    Language { name: "german", algorithm: Algorithm::German },
    Language { name: "greek", algorithm: Algorithm::Greek },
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
    pub(crate) fn is_stop_word(&self, word: &str) -> bool {
        self.algorithm == Algorithm::English && ENGLISH_STOP_WORDS.binary_search(&word).is_ok()
    }

    pub(crate) fn stem_word<'a>(&self, word: &'a str) -> Cow<'a, str> {
        Stemmer::create(self.algorithm).stem(word)
    }
}
