//! The terms that one word of a query stands for.

use raftsearch_analyzer::{Analyzer, STEM_SEPARATOR};
use serde::{Deserialize, Serialize};

use crate::hangul;

/// Ends a prefix whose last Hangul syllable stands for all of its completions.
pub(crate) const COMPOSITION_SUFFIX: char = '\u{4}';

/// A set of terms: one exact term, and optionally its completions and its near misses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermPattern {
    /// The analyzed word. In a fuzzy pattern, the word as it was typed and [`STEM_SEPARATOR`] may precede it.
    pub term: String,
    /// Every term that starts with this also matches. A word and [`STEM_SEPARATOR`] match its written forms.
    /// Before a final U+0004, a Hangul syllable may be incomplete.
    pub prefix: Option<String>,
    /// Every term with the same first character and at most this many edits also matches. An edit is an insertion, a
    /// deletion, a substitution, or a transposition of adjacent characters. From analyzer version 4 on, `prefix` may have
    /// edits too, at most one for every three characters.
    pub max_edits: u8,
    /// The only text field in which occurrences count.
    pub field: Option<String>,
}

impl TermPattern {
    /// Returns whether a term other than `term` can match.
    pub fn is_expanded(&self) -> bool {
        self.prefix.is_some() || self.max_edits > 0
    }

    /// Returns whether only the analyzed word and its written forms match.
    pub(crate) fn is_one_word(&self) -> bool {
        self.max_edits == 0 && self.prefix.as_ref().is_none_or(|prefix| prefix.ends_with(STEM_SEPARATOR))
    }

    /// Returns the analyzed word.
    pub fn get_exact_term(&self) -> &str {
        split_written_form(&self.term).filter(|_| self.max_edits > 0).map_or(&self.term, |(_, stem)| stem)
    }

    /// Returns the prefix and the most edits that it may have, unless that is 0.
    pub(crate) fn find_prefix_with_edits(&self, analyzer: Analyzer) -> Option<(&str, u8)> {
        let prefix = self
            .prefix
            .as_deref()
            .filter(|prefix| !prefix.ends_with(STEM_SEPARATOR) && !prefix.ends_with(COMPOSITION_SUFFIX))?;
        let max_edits = usize::from(self.max_edits).min(prefix.chars().count() / 3) as u8;
        (max_edits > 0 && analyzer.get_version() >= 4).then_some((prefix, max_edits))
    }

    /// Returns what every near miss starts with, if the pattern has any.
    pub fn get_fuzzy_prefix(&self) -> Option<&str> {
        (self.max_edits > 0).then(|| &self.term[..self.term.ceil_char_boundary(1)])
    }
}

/// The terms that start with any prefix from `first` to `last`. They are consecutive in sorted order.
#[derive(Clone, Debug)]
pub struct PrefixRange {
    /// The smallest prefix.
    pub first: String,
    /// The largest prefix.
    pub last: String,
}

impl PrefixRange {
    /// Returns the range of `prefix`, which has the form of [`TermPattern::prefix`].
    pub fn new(prefix: &str) -> Self {
        let complete_syllable = |text: &str| {
            let mut characters = text.chars();
            let (first, last) = hangul::find_completions(characters.next_back()?)?.into_inner();
            let start = characters.as_str();
            Some(Self { first: format!("{start}{first}"), last: format!("{start}{last}") })
        };
        let range = prefix.strip_suffix(COMPOSITION_SUFFIX).and_then(complete_syllable);
        range.unwrap_or_else(|| Self { first: prefix.into(), last: prefix.into() })
    }

    /// Returns whether `term` starts with one of the prefixes.
    pub fn contains(&self, term: &str) -> bool {
        term.starts_with(&self.last) || (self.first.as_str()..self.last.as_str()).contains(&term)
    }
}

/// Splits a term that has both into a word as it was written and its stem, which is empty for a stop word.
fn split_written_form(term: &str) -> Option<(&str, &str)> {
    let offset = term.bytes().position(|byte| [byte] == STEM_SEPARATOR.as_bytes())?;
    Some((&term[..offset], &term[offset + 1..]))
}

/// A term's length and set of characters in 32 bits, which rule out most near misses without reading the term.
#[derive(Clone, Copy, Debug)]
pub struct TermSignature(u32);

impl TermSignature {
    const SET_BITS: u32 = 27;
    const MAX_LENGTH: u32 = u32::MAX >> Self::SET_BITS;

    /// Computes the signature of `term`, or of its written form if it has one.
    pub fn new(term: &str) -> Self {
        let term = split_written_form(term).map_or(term, |(written, _)| written);
        let set = term.chars().fold(0, |set, character| set | 1 << (u32::from(character) % Self::SET_BITS));
        Self(set | Self::MAX_LENGTH.min(term.chars().count() as u32) << Self::SET_BITS)
    }

    /// Returns this signature without the characters that `prefix` lacks, and with at most its length.
    #[inline]
    fn restrict_to(self, prefix: Self) -> Self {
        const SET_MASK: u32 = (1 << TermSignature::SET_BITS) - 1;
        Self((self.0 & prefix.0 & SET_MASK) | (self.0.min(prefix.0) & !SET_MASK))
    }

    /// Returns false only if the two terms are more than `max_edits` apart. Each character that only one term has
    /// needs an edit that removes it from that term, and so does each character by which the other term is longer.
    #[inline]
    fn may_be_near(self, other: Self, max_edits: u8) -> bool {
        // Clearing the lowest bit, unlike counting bits, has a vector instruction on every CPU.
        let has_excess = |set: u32, allowed_count: i32| {
            let remove_bit = |set: u32, count: i32| set & set.wrapping_sub(u32::from(count <= allowed_count));
            (remove_bit(remove_bit(set << (u32::BITS - Self::SET_BITS), 1), 2) != 0) | (allowed_count < 0)
        };
        let difference = (other.0 >> Self::SET_BITS) as i32 - (self.0 >> Self::SET_BITS) as i32;
        let limit = i32::from(max_edits);
        let is_far = has_excess(self.0 & !other.0, limit - difference.max(0))
            | has_excess(other.0 & !self.0, limit + difference.min(0));
        !is_far | (max_edits > 2)
    }
}

/// Tests terms against a pattern. It is fastest on terms in sorted order.
pub struct TermMatcher<'a> {
    prefixes: Option<PrefixRange>,
    exact_term: &'a str,
    /// For a fuzzy pattern: the word as it was typed, its stem if that differs, and its prefix.
    spellings: Vec<EditDistance>,
}

impl<'a> TermMatcher<'a> {
    /// Creates a matcher for `pattern` in a collection with `analyzer`.
    pub fn new(pattern: &'a TermPattern, analyzer: Analyzer) -> Self {
        let mut spellings = match (pattern.get_fuzzy_prefix(), split_written_form(&pattern.term)) {
            (None, _) => Vec::new(),
            (Some(_), None) => vec![EditDistance::new(&pattern.term, pattern.max_edits)],
            (Some(first_character), Some((written, stem))) => {
                let stem_edits = usize::from(pattern.max_edits).min(stem.chars().count() / 3) as u8;
                let stem = stem.starts_with(first_character).then(|| EditDistance::new(stem, stem_edits));
                std::iter::once(EditDistance::new(written, pattern.max_edits)).chain(stem).collect()
            }
        };
        if let Some((prefix, max_edits)) = pattern.find_prefix_with_edits(analyzer) {
            spellings.push(EditDistance { is_prefix: true, ..EditDistance::new(prefix, max_edits) });
        }
        Self {
            prefixes: pattern.prefix.as_deref().map(PrefixRange::new),
            exact_term: pattern.get_exact_term(),
            spellings,
        }
    }

    /// Returns the range of the pattern's prefix.
    pub fn get_prefixes(&self) -> Option<&PrefixRange> {
        self.prefixes.as_ref()
    }

    /// Returns false only if the term with `signature` is no near miss.
    #[inline]
    pub fn may_be_near(&self, signature: TermSignature) -> bool {
        self.spellings.iter().any(|spelling| spelling.may_be_near(signature))
    }

    /// Calls `visit` with the index of each of `signatures` that [`TermMatcher::may_be_near`] accepts.
    pub fn visit_candidates(&self, signatures: &[TermSignature], mut visit: impl FnMut(u32)) {
        const BLOCK_LENGTH: usize = 64;
        for (block, first_index) in signatures.chunks(BLOCK_LENGTH).zip((0..).step_by(BLOCK_LENGTH)) {
            let mut flags = [0u8; BLOCK_LENGTH];
            for spelling in &self.spellings {
                for (flag, &signature) in flags.iter_mut().zip(block) {
                    *flag |= u8::from(spelling.may_be_near(signature));
                }
            }
            for (bytes, offset) in flags.as_chunks().0.iter().zip((0..).step_by(8)) {
                let mut word = u64::from_le_bytes(*bytes);
                while word != 0 {
                    visit(first_index + offset + word.trailing_zeros() / 8);
                    word &= word - 1;
                }
            }
        }
    }

    /// Returns whether `term` is in the pattern's set. A written form is only if its stem is not, because each
    /// occurrence has both terms and must count once.
    pub fn matches(&mut self, term: &str) -> bool {
        term == self.exact_term
            || match split_written_form(term) {
                None => self.matches_word(term),
                // Most short words are near a stop word.
                Some((stop_word, "")) => self.has_prefix(stop_word),
                Some((written, stem)) => {
                    self.matches_word(written) && stem != self.exact_term && !self.matches_word(stem)
                }
            }
    }

    fn has_prefix(&self, word: &str) -> bool {
        self.get_prefixes()
            .is_some_and(|range| range.contains(word) || range.first.strip_suffix(STEM_SEPARATOR) == Some(word))
    }

    fn matches_word(&mut self, word: &str) -> bool {
        self.has_prefix(word) || self.spellings.iter_mut().any(|spelling| spelling.is_near(word))
    }
}

/// Finds the near misses of one word. It keeps the rows of the edit distance table that consecutive terms share.
struct EditDistance {
    max_edits: u8,
    signature: TermSignature,
    characters: Vec<char>,
    /// The start of the previous term, as far as the table was computed.
    previous: Vec<char>,
    /// Row `i` holds the distances from `previous[..i]` to each prefix of `characters`.
    table: Vec<u16>,
    /// Whether a term matches if any start of it is near.
    is_prefix: bool,
    /// The result for all continuations of `previous`, if the last row decides it.
    shared_result: Option<bool>,
}

impl EditDistance {
    fn new(word: &str, max_edits: u8) -> Self {
        let characters: Vec<char> = word.chars().collect();
        let signature = TermSignature::new(word);
        let table = (0..=characters.len()).map(|distance| distance as u16).collect();
        Self { max_edits, signature, characters, previous: Vec::new(), table, is_prefix: false, shared_result: None }
    }

    #[inline]
    fn may_be_near(&self, signature: TermSignature) -> bool {
        let signature = if self.is_prefix { signature.restrict_to(self.signature) } else { signature };
        self.signature.may_be_near(signature, self.max_edits)
    }

    fn is_near(&mut self, term: &str) -> bool {
        if term.chars().next() != self.characters.first().copied() || !self.may_be_near(TermSignature::new(term)) {
            return false;
        }
        let shared_count = term.chars().zip(&self.previous).take_while(|(left, right)| left == *right).count();
        if let Some(is_near) = self.shared_result.filter(|_| shared_count == self.previous.len()) {
            return is_near;
        }
        self.previous.truncate(shared_count);
        self.table.truncate((shared_count + 1) * (self.characters.len() + 1));
        self.shared_result = None;
        for character in term.chars().skip(shared_count) {
            if self.push_row(character) > self.max_edits.into() {
                return *self.shared_result.insert(false);
            } else if self.is_prefix && self.is_previous_near() {
                return *self.shared_result.insert(true);
            }
        }
        self.is_previous_near()
    }

    fn is_previous_near(&self) -> bool {
        self.table[self.table.len() - 1] <= self.max_edits.into()
    }

    /// Appends the row for the next `character` of a term, and returns its smallest distance.
    fn push_row(&mut self, character: char) -> u16 {
        let width = self.characters.len() + 1;
        let above = self.table.len() - width;
        let mut distance = self.table[above].saturating_add(1);
        let mut minimum = distance;
        self.table.push(distance);
        for (index, &expected) in self.characters.iter().enumerate() {
            let substitution = self.table[above + index].saturating_add((expected != character).into());
            distance = substitution.min(distance.min(self.table[above + index + 1]).saturating_add(1));
            if index > 0 && self.characters[index - 1] == character && self.previous.last() == Some(&expected) {
                distance = distance.min(self.table[above - width + index - 1].saturating_add(1));
            }
            self.table.push(distance);
            minimum = minimum.min(distance);
        }
        self.previous.push(character);
        minimum
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
           #[test]
           fn near_misses_are_those_of_the_reference_distance(
               term in "[abé]{1,6}|[a-e]{1,6}",
               max_edits in 0..3u8,
               is_prefix: bool,
               candidates in prop::collection::vec("[abé]{1,8}|[a-e]{1,6}", 200),
           ) {
               let pattern = TermPattern { prefix: is_prefix.then(|| term.clone()), term, max_edits, field: None };
               let mut matcher = TermMatcher::new(&pattern, Analyzer::new("standard", 4).unwrap());
    let prefix_edits = usize::from(max_edits).min(pattern.term.chars().count() / 3);
               let mut sorted = candidates.clone();
               sorted.sort();
               for candidate in candidates.iter().chain(&sorted) {
                   let mut starts = (1..=candidate.len()).filter_map(|end| candidate.get(..end));
    let has_near_start = starts.any(|start| strsim::osa_distance(start, &pattern.term) <= prefix_edits);
                   let expected = candidate.chars().next() == pattern.term.chars().next()
                       && (strsim::osa_distance(candidate, &pattern.term) <= max_edits.into() || (is_prefix && has_near_start));
                   prop_assert_eq!(matcher.matches(candidate), expected, "{}", candidate);
               }
               let signatures: Vec<_> = candidates.iter().map(|candidate| TermSignature::new(candidate)).collect();
               let mut visited = Vec::new();
               matcher.visit_candidates(&signatures, |index| visited.push(index as usize));
               prop_assert!((0..signatures.len()).filter(|&index| matcher.may_be_near(signatures[index])).eq(visited));
           }
       }
}
