//! The analyzer `multilingual`, which analyzes each document and each search in its own language.

use raftsearch_model::{Error, Metadata, Result};

use crate::Analyzer;
use crate::language::Language;

pub(crate) const MULTILINGUAL: &str = "multilingual";
/// Longer than any language's name.
const MAX_LANGUAGE_BYTES: usize = 32;
/// No term of a text starts with a control character.
const LANGUAGE_TERM_PREFIX: &str = "\u{1}";

/// The ISO 639-1 codes of the languages that have a stemmer.
const LANGUAGE_CODES: &str = "ar:arabic hy:armenian az:azerbaijani eu:basque ca:catalan cs:czech da:danish nl:dutch \
    en:english eo:esperanto et:estonian fi:finnish fr:french de:german el:greek hi:hindi hu:hungarian id:indonesian \
    ga:irish it:italian lt:lithuanian ne:nepali no:norwegian nb:norwegian nn:norwegian fa:persian pl:polish \
    pt:portuguese ro:romanian ru:russian sr:serbian st:sesotho es:spanish sv:swedish ta:tamil tr:turkish uk:ukrainian \
    yi:yiddish";

/// A language within a `multilingual` collection.
#[derive(Clone, Debug)]
pub struct LanguageChoice {
    /// The analyzer of the language's texts.
    pub analyzer: Analyzer,
    /// The term that exactly the language's documents have.
    pub term: String,
}

impl Analyzer {
    /// Returns whether this is the analyzer `multilingual`. It analyzes a text without a language as `standard` does.
    #[inline]
    pub fn is_multilingual(self) -> bool {
        self.is_multilingual
    }

    /// Returns the language of a document with `metadata`, if it has one and the analyzer is `multilingual`.
    #[inline]
    pub fn find_document_language(self, metadata: &Metadata) -> Option<LanguageChoice> {
        if self.is_multilingual { self.parse_language(&metadata.get_language()?) } else { None }
    }

    /// Returns the language that a search names with `tag`.
    pub fn select_search_language(self, tag: &str) -> Result<LanguageChoice> {
        if !self.is_multilingual {
            return Err(Error::invalid_request(
                "`language` is given, but the collection's `analyzer` is not `multilingual`",
            ));
        }
        self.parse_language(tag).ok_or_else(|| {
            Error::invalid_request(format!(
                "`language` is \"{tag:.64}\", but must be a code such as `de` or `pt-BR`, or an analyzer's name such as `german`"
            ))
        })
    }

    /// Reads the primary subtag of `tag`, which is an analyzer's name or a code of two or three letters.
    fn parse_language(self, tag: &str) -> Option<LanguageChoice> {
        let primary =
            tag.trim_ascii().split(['-', '_']).next().filter(|primary| primary.len() <= MAX_LANGUAGE_BYTES)?;
        let primary = primary.to_ascii_lowercase();
        let find_name = |entry: &'static str| entry.strip_prefix(&primary)?.strip_prefix(':');
        let name = LANGUAGE_CODES.split(' ').find_map(find_name).unwrap_or(&primary);
        let language = Language::list_languages().find(|language| language.get_name() == name);
        let is_code = (2..=3).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_lowercase());
        (language.is_some() || is_code).then(|| LanguageChoice {
            analyzer: Self { language, is_multilingual: false, ..self },
            term: [LANGUAGE_TERM_PREFIX, name].concat(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stemmer_has_a_code_and_every_spelling_of_a_tag_is_one_language() {
        for language in Language::list_languages() {
            assert!(LANGUAGE_CODES.contains(&format!(":{}", language.get_name())), "{language:?}");
        }
        let find_term = |tag| Analyzer::new(MULTILINGUAL, 2).unwrap().parse_language(tag).map(|found| found.term);
        for tag in ["de", "DE", "de-AT", "de_CH", " German "] {
            assert_eq!(find_term(tag).unwrap(), "\u{1}german");
        }
        assert_eq!(find_term("zh-Hant").unwrap(), "\u{1}zh");
        assert_eq!(["", "-", "klingon", "d3"].map(find_term), [const { None }; 4]);
    }
}
