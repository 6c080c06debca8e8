//! The spellings by which a synonym's entry and a query's words are compared.

use std::collections::BTreeMap;

use raftsearch_analyzer::{Analyzer, SYMBOL_TERM_PREFIX, Scratch, TokenKind};

/// The terms of one word.
#[derive(Default)]
pub(crate) struct WordForms {
    pub position: u32,
    pub word: String,
    unaccented: Option<String>,
    /// The term of the documents that have the word without its accents.
    pub query_only: Option<String>,
    /// The term of the word with its symbols, which an index has from analyzer version 3 on.
    pub with_symbols: Option<String>,
    /// The term of the longest span of letters that starts here, such as `wifi` for "Wi-Fi", and its word count.
    pub joined: Option<(String, usize)>,
    /// All terms that start here.
    pub terms: Vec<String>,
    /// Whether the word is in one identifier with the previous word.
    pub continues_identifier: bool,
}

impl WordForms {
    pub fn get_word(&self) -> &str {
        &self.word
    }

    /// Returns the term that the word has whether or not it is written with its accents.
    pub fn get_unaccented(&self) -> &str {
        self.unaccented.as_ref().unwrap_or(&self.word)
    }

    pub fn get_with_symbols(&self) -> &str {
        self.with_symbols.as_deref().unwrap_or(self.get_unaccented())
    }
}

/// Returns the words of `text`.
pub(crate) fn list_word_forms(analyzer: Analyzer, text: &str, scratch: &mut Scratch) -> Vec<WordForms> {
    let mut symbol_terms = BTreeMap::new();
    analyzer.to_standard().to_current_version().tokenize(text, scratch, |token| {
        if token.term.starts_with(SYMBOL_TERM_PREFIX) {
            symbol_terms.insert(token.range.start, token.term.to_owned());
        }
    });
    let (mut words, mut identifier_end) = (Vec::<WordForms>::new(), 0);
    analyzer.tokenize(text, scratch, |token| {
        let mut forms = words.pop_if(|forms| forms.position == token.position).unwrap_or_else(|| WordForms {
            continues_identifier: token.position < identifier_end,
            ..WordForms::default()
        });
        let term = token.term.to_owned();
        forms.position = token.position;
        forms.terms.push(term.clone());
        if token.is_identifier {
            identifier_end = identifier_end.max(token.position + token.word_count);
        }
        let is_punctuated_form = |(earlier, word_count): &(String, usize)| {
            *word_count == token.word_count as usize
                && earlier.contains(|next: char| next.is_ascii_punctuation() && next != '\'')
        };
        match token.kind {
            TokenKind::Word | TokenKind::StopWord => {
                (forms.word, forms.with_symbols) = (term, symbol_terms.remove(&token.range.start))
            }
            TokenKind::Unaccented if forms.unaccented.is_none() => forms.unaccented = Some(term),
            TokenKind::QueryOnly => forms.query_only = Some(term),
            TokenKind::Span
                if token.position >= identifier_end && forms.joined.as_ref().is_none_or(is_punctuated_form) =>
            {
                forms.joined = Some((term, token.word_count as usize));
            }
            _ => {}
        }
        words.push(forms);
    });
    words.retain(|forms| !forms.word.is_empty());
    words
}
