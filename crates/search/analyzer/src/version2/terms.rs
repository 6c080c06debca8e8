//! Turns words and spans into terms.

use std::cell::RefCell;
use std::ops::Range;

use raftsearch_runtime::should_stop;
use xxhash_rust::xxh3::xxh3_64;

use super::spans::{Span, SpanRole, count_digits, is_code};
use super::{compounds, plain_words};
use crate::cache_size::{create_cache, select_slot};
use crate::folding::{fold_case, fold_spelling, is_optional_vowel_mark};
use crate::language::Language;
use crate::unicode::is_letter_or_number;
use crate::{MAX_TERM_BYTES, STEM_SEPARATOR, Token, TokenKind, shorten_term};

/// A longer word is not stemmed, so that it fits into one term together with its stem.
pub(super) const MAX_STEMMED_BYTES: usize = 120;
/// The fewest characters of a word whose written form is indexed although it is its own stem.
const MIN_UNACCENTED_LENGTH: usize = 4;
const CACHE_SLOTS: usize = 1 << 15;

thread_local! {
    /// A direct-mapped cache of the terms of words, allocated at a thread's first use of a stemmer.
    static WORD_CACHE: RefCell<Vec<CachedWord>> = RefCell::new(create_cache(CACHE_SLOTS));
}

#[derive(Clone, Default)]
struct CachedWord {
    language: Option<Language>,
    terms: WordTerms,
}

/// Returns whether a word that is typed as `written`, without accents, is indexed in that form beside its `stem`. A query
/// with accents finds it by that form.
pub(super) fn needs_written_form(language: Language, written: &str, stem: &str) -> bool {
    written != stem || (language.has_accents() && written.chars().count() >= MIN_UNACCENTED_LENGTH)
}

/// Buffers that a [`TokenWriter`] reuses.
#[derive(Debug, Default)]
pub(super) struct TermBuffers {
    word: String,
    terms: WordTerms,
}

/// Numbers the words of a text and emits their tokens.
pub(super) struct TokenWriter<'a, E> {
    language: Option<Language>,
    buffers: &'a mut TermBuffers,
    pub version: u8,
    position: u32,
    emit: E,
}

impl<'a, E: FnMut(Token<'_>)> TokenWriter<'a, E> {
    pub fn new(language: Option<Language>, version: u8, buffers: &'a mut TermBuffers, emit: E) -> Self {
        Self { language, buffers, version, position: 0, emit }
    }

    /// Ends a position that has no word.
    pub fn skip_position(&mut self) {
        self.position += 1;
    }

    /// Writes a `word` of lowercase ASCII letters.
    #[inline(always)]
    pub fn write_plain_word(&mut self, word: &str, range: Range<usize>) {
        if self.language.is_none() && word.len() <= MAX_TERM_BYTES {
            (self.emit)(Token::new(word, TokenKind::Word, self.position, range));
        } else if !should_stop(100) {
            self.write_stemmed_word(word, range);
        }
        self.position += 1;
    }

    #[inline(never)]
    fn write_stemmed_word(&mut self, word: &str, range: Range<usize>) {
        let (position, emit) = (self.position, &mut self.emit);
        let emit_term = |kind, term: &str| emit(Token::new(term, kind, position, range.clone()));
        if !self.language.is_some_and(|language| plain_words::visit_terms(language, word, emit_term)) {
            self.buffers.terms.load(self.language, word);
            self.emit_terms(range, |_| {});
        }
    }

    pub fn write_word(&mut self, word: &str, range: Range<usize>) {
        self.load_terms(self.language, word);
        let is_identifier = is_code(word, self.version);
        self.emit_terms(range, |token| token.is_identifier = is_identifier && token.kind == TokenKind::Word);
        self.position += 1;
    }

    /// Writes `emoji` without its skin tone.
    pub fn write_emoji(&mut self, emoji: &str, range: Range<usize>) {
        self.write_form(TokenKind::Word, &emoji.replace(|next| ('\u{1f3fb}'..='\u{1f3ff}').contains(&next), ""), range);
        self.position += 1;
    }

    /// Writes `text`, only folded, at the position of the next word.
    pub fn write_form(&mut self, kind: TokenKind, text: &str, range: Range<usize>) {
        self.load_folded_term(kind, text);
        self.emit_terms(range, |_| {});
    }

    /// Writes a `span` that starts with the next word. Joined letters are stemmed, so that `e-mails` matches `email`.
    pub fn write_span(&mut self, span: &Span, range: Range<usize>) {
        if self.language.is_some() && span.text.bytes().all(|byte| byte.is_ascii_alphabetic() || !byte.is_ascii()) {
            self.load_terms(self.language, &span.text);
        } else {
            self.load_folded_term(TokenKind::Word, &span.text);
        }
        // The span's words have their own parts.
        let entries = &mut self.buffers.terms.entries;
        entries.truncate(
            entries
                .iter()
                .take_while(|(kind, _)| !matches!(kind, TokenKind::Variant | TokenKind::Part | TokenKind::QueryOnly))
                .count(),
        );
        self.emit_terms(range, |token| {
            token.word_count = span.words.len() as u32;
            if token.kind != TokenKind::Written {
                token.is_identifier = span.role == SpanRole::Identifier && token.kind == TokenKind::Word;
                token.kind = if span.role == SpanRole::Indexed { TokenKind::Part } else { TokenKind::Span };
            }
        });
    }

    fn load_terms(&mut self, language: Option<Language>, text: &str) {
        self.buffers.word.clear();
        fold_case(text, &mut self.buffers.word);
        self.buffers.terms.load(language, &self.buffers.word);
        if let Some(name) = self.buffers.word.strip_suffix("'s").filter(|name| self.version >= 3 && name.contains('\''))
        {
            self.buffers.terms.add_form(language, TokenKind::Variant, name);
        }
    }

    fn load_folded_term(&mut self, kind: TokenKind, text: &str) {
        self.buffers.word.clear();
        fold_case(text, &mut self.buffers.word);
        self.buffers.terms.reset("");
        self.buffers.terms.add_form(None, kind, &self.buffers.word);
    }

    /// Emits the loaded terms after `adjust_token`.
    fn emit_terms(&mut self, range: Range<usize>, adjust_token: impl Fn(&mut Token<'_>)) {
        for (kind, term) in self.buffers.terms.iterate_terms() {
            let mut token = Token::new(term, kind, self.position, range.clone());
            adjust_token(&mut token);
            (self.emit)(token);
        }
    }
}

/// The distinct terms of one word.
#[derive(Clone, Debug, Default)]
struct WordTerms {
    /// The word, followed by its terms.
    text: String,
    word_length: usize,
    /// The kind and the byte length of each term.
    entries: smallvec::SmallVec<[(TokenKind, u8); 8]>,
}

impl WordTerms {
    fn reset(&mut self, word: &str) {
        word.clone_into(&mut self.text);
        self.word_length = word.len();
        self.entries.clear();
    }

    #[inline]
    fn iterate_terms(&self) -> impl Iterator<Item = (TokenKind, &str)> {
        self.entries.iter().scan(&self.text[self.word_length..], |rest, &(kind, length)| {
            let term;
            (term, *rest) = rest.split_at(length.into());
            Some((kind, term))
        })
    }

    /// Replaces the content with the terms of the case-folded `word`.
    fn load(&mut self, language: Option<Language>, word: &str) {
        if language.is_none() || word.len() > MAX_STEMMED_BYTES {
            return self.compute_terms(None, word);
        }
        WORD_CACHE.with_borrow_mut(|cache| {
            let slot = select_slot(cache, xxh3_64(word.as_bytes()));
            if slot.language != language || slot.terms.text[..slot.terms.word_length] != *word {
                slot.language = language;
                // A stemmer would make different codes equal.
                slot.terms.compute_terms(language.filter(|_| count_digits(word) == 0), word);
            }
            self.reset(&slot.terms.text);
            self.word_length = word.len();
            self.entries.extend_from_slice(&slot.terms.entries);
        });
    }

    fn compute_terms(&mut self, language: Option<Language>, word: &str) {
        self.reset(word);
        self.add_form(language, TokenKind::Word, word);
        if language.is_none() && word.bytes().all(|byte| byte.is_ascii_lowercase()) {
            return;
        }
        if word.ends_with("n't") {
            // With the verb too, the phrase "has arrived" would match "hasn't arrived".
            let is_stop_word = language.is_some_and(|language| language.is_stop_word("not"));
            self.add_term(TokenKind::Part, |text| text.extend(["not", if is_stop_word { STEM_SEPARATOR } else { "" }]));
        } else if let Some((first, rest)) = word.split_once('\'') {
            for (part, min_length) in [(first, 2), (rest, 3)] {
                if part.chars().count() >= min_length {
                    self.add_form(language, TokenKind::Variant, part);
                }
            }
        }
        if count_digits(word) > 0 {
            self.add_number_forms(word);
        } else if word.contains(is_optional_vowel_mark)
            || (language.is_some() && (!word.is_ascii() || word.contains('\'')))
        {
            self.add_unaccented_forms(language, word);
        }
        if let Some(language) = language {
            compounds::visit_parts(language, word, &mut |part, is_known| match is_known {
                true => self.add_form(Some(language), TokenKind::Part, part),
                false => self.add_term(TokenKind::Part, |text| fold_spelling(&language.stem_word(part), text)),
            });
        }
    }

    /// A stemmer needs the accents, so a word that is typed without them can have another stem.
    fn add_unaccented_forms(&mut self, language: Option<Language>, word: &str) {
        let mut form = String::new();
        fold_spelling(word, &mut form);
        form.retain(|character| !is_optional_vowel_mark(character));
        let (mut stem, term_count) = (String::new(), self.entries.len());
        fold_spelling(&language.map_or(form.as_str().into(), |language| language.stem_word(&form)), &mut stem);
        self.add_term(TokenKind::Unaccented, |text| text.push_str(&stem));
        if word.contains(is_optional_vowel_mark) {
            self.add_form(language, TokenKind::Unaccented, &form);
        }
        if self.entries.get(term_count).is_some_and(|&(kind, _)| kind == TokenKind::Unaccented) && !word.is_ascii() {
            // The stem would score a second time in each document that has the word with its accents.
            let term = if language.is_some() { [&form, STEM_SEPARATOR, &stem].concat() } else { form };
            if let Ok(length) = term.len().try_into() {
                self.text.push_str(&term);
                self.entries.push((TokenKind::QueryOnly, length));
            }
        }
    }

    /// Adds 1000 for 1,000, and `inv` and 2024001 for `inv2024001`.
    fn add_number_forms(&mut self, word: &str) {
        let mut groups = word.split([',', '.']);
        if groups.next().is_some_and(|first| first.len() < word.len().min(4) && !first.starts_with('0'))
            && groups.all(|group| group.len() == 3 && count_digits(group) == 3)
        {
            self.add_form(None, TokenKind::Variant, &word.replace([',', '.'], ""));
        }
        let is_numeric = |byte: &u8| matches!(byte, b'0'..=b'9' | b'.' | b',');
        let mut runs = word.as_bytes().chunk_by(|left, right| is_numeric(left) == is_numeric(right));
        if let (Some(first), Some(_), None) = (runs.next(), runs.next(), runs.next()) {
            let parts = <[&str; 2]>::from(word.split_at(first.len()));
            parts
                .iter()
                .filter(|part| part.len() >= 3 && part.starts_with(is_letter_or_number))
                .for_each(|part| self.add_form(None, TokenKind::Part, part));
        }
    }

    /// Adds the term of `form`, and `form` as it is written if stemming changes it.
    fn add_form(&mut self, language: Option<Language>, kind: TokenKind, form: &str) {
        let Some(language) = language else { return self.add_term(kind, |text| fold_spelling(form, text)) };
        let (mut written, mut stem) = (String::new(), String::new());
        fold_spelling(form, &mut written);
        let written_kind = match (language.is_stop_word(form), kind) {
            (true, TokenKind::Word) => TokenKind::StopWord,
            (true, _) => return,
            (false, _) => {
                fold_spelling(&language.stem_word(form), &mut stem);
                self.add_term(kind, |text| text.push_str(&stem));
                TokenKind::Written
            }
        };
        let is_unaccented_word = kind == TokenKind::Word && written == form;
        if written != stem || (is_unaccented_word && needs_written_form(language, &written, &stem)) {
            self.add_term(written_kind, |text| text.extend([&written, STEM_SEPARATOR, &stem]));
        }
    }

    /// Adds the term that `append_term` appends, unless it is empty or repeated.
    fn add_term(&mut self, kind: TokenKind, append_term: impl FnOnce(&mut String)) {
        let start = self.text.len();
        append_term(&mut self.text);
        shorten_term(&mut self.text, start);
        let term = &self.text[start..];
        if term.is_empty() || self.iterate_terms().any(|(_, earlier)| earlier == term) {
            self.text.truncate(start);
        } else {
            self.entries.push((kind, term.len() as u8));
        }
    }
}
