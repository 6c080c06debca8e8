//! The tokens of a part of a query.

use std::ops::Range;

use raftsearch_analyzer::{Analyzer, CharacterClass, Scratch, TokenKind};

/// A token without its byte range.
#[derive(Clone, Copy)]
pub(crate) struct QueryToken {
    term_offset: u32,
    term_length: u8,
    word_count: u8,
    pub position: u32,
    pub kind: TokenKind,
    pub is_identifier: bool,
}

impl QueryToken {
    /// Returns the positions of the token's words.
    pub fn get_positions(&self) -> Range<u32> {
        self.position..self.position + u32::from(self.word_count)
    }

    /// Returns whether the token is the one that each position has.
    pub fn is_word(&self) -> bool {
        matches!(self.kind, TokenKind::Word | TokenKind::StopWord)
    }
}

/// Tokens in order of position, whose terms share one allocation.
#[derive(Default)]
pub(crate) struct TokenList {
    terms: String,
    pub tokens: Vec<QueryToken>,
}

impl TokenList {
    pub fn new(analyzer: Analyzer, text: &str, scratch: &mut Scratch) -> Self {
        let mut list = Self::default();
        analyzer.tokenize(text, scratch, |token| {
            // No query looks for the characters of its bigrams, and the last one has a position without a word.
            if token.kind == TokenKind::Part && token.term.starts_with(is_unspaced) {
                return;
            }
            list.tokens.push(QueryToken {
                term_offset: list.terms.len() as u32,
                term_length: token.term.len() as u8,
                word_count: token.word_count as u8,
                position: token.position,
                kind: token.kind,
                is_identifier: token.is_identifier,
            });
            list.terms.push_str(token.term);
        });
        list
    }

    pub fn get_term(&self, token: &QueryToken) -> &str {
        &self.terms[token.term_offset as usize..][..token.term_length.into()]
    }

    /// Returns the term of the word at `position`.
    pub fn find_word(&self, position: u32) -> Option<&str> {
        let later_tokens = &self.tokens[self.tokens.partition_point(|token| token.position < position)..];
        later_tokens.iter().find(|token| token.is_word()).map(|token| self.get_term(token))
    }
}

pub(crate) fn is_unspaced(character: char) -> bool {
    CharacterClass::new(character) == CharacterClass::Unspaced
}

/// Splits `tokens` between each two words that no span connects.
pub(crate) fn split_connected(tokens: &[QueryToken]) -> impl Iterator<Item = &[QueryToken]> {
    let mut end = 0;
    tokens.chunk_by(move |earlier, later| {
        end = earlier.get_positions().end.max(end);
        later.position < end
    })
}

/// Splits `tokens` by position.
pub(crate) fn split_positions(tokens: &[QueryToken]) -> impl Iterator<Item = &[QueryToken]> {
    tokens.chunk_by(|earlier, later| earlier.position == later.position)
}

/// Returns those of `tokens` that cover all of their words.
pub(crate) fn iterate_covering(tokens: &[QueryToken]) -> impl Iterator<Item = &QueryToken> {
    let first_tokens = split_positions(tokens).next().unwrap_or_default();
    first_tokens.iter().filter(|token| token.get_positions().contains(&tokens[tokens.len() - 1].position))
}
