//! The other readings of an e-mail address that touches other text. Version 4 indexes them.

use std::ops::Range;

use super::spans::{Connector, Group, HYPHENS, Span, SpanRole};

/// Bounds the terms of one address.
const MAX_SHORTER_DOMAINS: usize = 4;

impl Group<'_> {
    /// Adds the spans that an address has if an `&` before it is part of it, as in `k=sales&service@shop.de`, or if the next
    /// sentence follows without a space, as in `jo@shop.de.Please call`.
    pub(super) fn add_address_readings(self, spans: &mut Vec<Span>) {
        let is_inner = |index: usize| self.words[index].connector > Some(Connector::At);
        for domain_start in (1..self.words.len()).filter(|&index| self.words[index].connector == Some(Connector::At)) {
            let mut boundaries = (1..domain_start).rev().filter(|&index| !is_inner(index));
            let start = boundaries.clone().next().unwrap_or(0);
            let earlier_start = boundaries.find(|&index| self.get_gap(index) != "&").unwrap_or(0);
            let end = (domain_start + 1..self.words.len()).find(|&index| !is_inner(index)).unwrap_or(self.words.len());
            let earlier_ends = (domain_start + 2..end).filter(|&index| self.may_follow_domain(index..end));
            for end in earlier_ends.take(MAX_SHORTER_DOMAINS).chain([end]) {
                for start in [start].into_iter().chain((earlier_start < start).then_some(earlier_start)) {
                    let text = self.get_text(start..end).replace(HYPHENS, "-");
                    spans.push(Span { words: start..end, text, role: SpanRole::Indexed });
                }
            }
        }
    }

    /// Returns whether a domain may end before its last `words`. It does not before a short top-level domain in the same
    /// letter case, because `jo@shop.com.au` is another address than `jo@shop.com`.
    fn may_follow_domain(self, words: Range<usize>) -> bool {
        let is_label = |index: usize| {
            let word = self.get_word(index);
            self.get_gap(index) == "."
                && word.len() >= 2
                && word.bytes().all(|byte| !byte.is_ascii() || byte.is_ascii_alphabetic())
        };
        let is_uppercase = |index: usize| self.get_word(index).as_bytes()[0].is_ascii_uppercase();
        let is_top_level_domain = self.get_text(words.clone()).len() <= 3
            && is_label(words.start)
            && is_uppercase(words.start) == is_uppercase(words.start - 1);
        is_label(words.start - 1) && !is_top_level_domain
    }
}
