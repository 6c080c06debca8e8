//! The terms of a query whose documents a hybrid search puts first.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::{Analyzer, Scratch, Token, TokenKind, version2};

/// A query term that stands for a whole identifier. `T` is the term or its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identifier<T = String> {
    /// The term.
    pub term: T,
    /// 2 if its form names one case, person or resource, and otherwise 1, as for a version, a host, a model or a flight.
    pub weight: usize,
    /// Whether it is an identifier only if few documents have it, because its form cannot tell `IT-7` from `24/7`.
    pub requires_rarity: bool,
}

impl<T> Identifier<T> {
    /// Returns this identifier with `term` instead of its own.
    pub fn with_term<U>(&self, term: U) -> Identifier<U> {
        Identifier { term, weight: self.weight, requires_rarity: self.requires_rarity }
    }
}

impl Analyzer {
    /// Returns those terms of [`Analyzer::analyze_query`] that stand for whole identifiers: order ids, error codes, long
    /// numbers, phone numbers, e-mail addresses, host names, URLs and paths. It leaves out an identifier inside
    /// another, such as the host of an address. Version 1 has none.
    ///
    /// Version 4 adds each other punctuated word with a digit, unless it overlaps one of those, as `order#48213` does.
    /// Such a word may be inside another, as in `ticket#IT-7`.
    pub fn list_identifiers(&self, text: &str) -> Vec<Identifier> {
        if self.version == 1 || version2::find_complex_byte(text, 0).is_none() {
            return Vec::new();
        }
        let mut found: Vec<(Range<u32>, Identifier)> = Vec::new();
        self.tokenize(text, &mut Scratch::default(), |token| {
            let overlaps = |positions: &Range<u32>| positions.contains(&token.position);
            while token.is_identifier
                && found.pop_if(|(positions, earlier)| earlier.requires_rarity && overlaps(positions)).is_some()
            {
            }
            let token_positions = token.position..token.position + token.word_count;
            let covers_token = |(positions, earlier): &(Range<u32>, Identifier)| {
                overlaps(positions) && (!earlier.requires_rarity || *positions == token_positions)
            };
            if !found.last().is_some_and(covers_token)
                && (token.is_identifier || (self.version >= 4 && is_punctuated_with_digit(&token, text)))
            {
                let weight = 1 + usize::from(token.is_identifier && version2::is_specific_identifier(&token, text));
                let identifier =
                    Identifier { term: token.term.to_owned(), weight, requires_rarity: !token.is_identifier };
                found.push((token_positions, identifier));
            }
        });
        let mut terms = BTreeSet::new();
        found.into_iter().map(|(_, identifier)| identifier).filter(|it| terms.insert(it.term.clone())).collect()
    }
}

fn is_punctuated_with_digit(token: &Token<'_>, text: &str) -> bool {
    // The analyzer reads `12.7` as one word.
    (token.kind == TokenKind::Span || token.kind == TokenKind::Word && token.term.contains('.'))
        && token.term.bytes().any(|byte| byte.is_ascii_digit())
        && !text[token.range.clone()].contains(char::is_whitespace)
}
