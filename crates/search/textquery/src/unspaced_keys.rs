//! Finds the keys whose name is in a script without spaces, such as `주문-7`.
//!
//! No term covers such a key, unlike `IT-7`. A group with its words in order stands for it, so the index needs no new term.

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::limits::{MAX_EXPANDED_WORDS, MAX_QUERY_TERMS};

use crate::synonyms::GROUP_TERM_PREFIX;
use crate::tokens::{TokenList, is_unspaced};
use crate::{Clause, Role, SynonymGroup, TermPattern, TextQuery};

/// The punctuation between the name and the number of a key.
const CONNECTORS: [char; 10] = ['-', '\u{2010}', '\u{2011}', '\u{2012}', '\u{2013}', '\u{2212}', '－', '#', '＃', '_'];
/// The most bytes of a name, and of a number, that are read.
const MAX_PART_BYTES: usize = 60;

/// Returns the keys of `text`, each with the letters of an unspaced script that precede its name.
fn iterate_keys(analyzer: Analyzer, text: &str) -> impl Iterator<Item = &str> {
    let connectors = text.match_indices(CONNECTORS).take_while(move |_| analyzer.get_version() >= 4);
    connectors.filter_map(|(offset, connector)| {
        let (before, number_start) = (&text[..offset], offset + connector.len());
        let name = &before[before.ceil_char_boundary(offset.saturating_sub(MAX_PART_BYTES))..];
        let name_length = name.len() - name.trim_end_matches(is_unspaced).len();
        let rest = &text[number_start..text.floor_char_boundary(number_start + MAX_PART_BYTES)];
        let number = rest.split(|next: char| !next.is_alphanumeric() || is_unspaced(next)).next()?;
        (name_length > 0 && number.contains(char::is_numeric))
            .then(|| &text[offset - name_length..number_start + number.len()])
    })
}

/// Returns whether [`TextQuery::add_unspaced_keys`] may find a key in `text`.
pub fn has_unspaced_key(analyzer: Analyzer, text: &str) -> bool {
    !text.is_ascii() && iterate_keys(analyzer, text).next().is_some()
}

impl TextQuery {
    /// Adds a scored group for each key of `text`, from which the query was parsed, and returns their patterns. It omits a
    /// key that the query excludes, and one whose number is an identifier by itself.
    pub fn add_unspaced_keys(&mut self, analyzer: Analyzer, text: &str) -> Vec<usize> {
        let (mut patterns, mut scratch) = (Vec::new(), Scratch::default());
        for key in iterate_keys(analyzer, text).take(MAX_EXPANDED_WORDS) {
            let Some(words) = self.find_key_words(&TokenList::new(analyzer, key, &mut scratch)) else { continue };
            let phrases = vec![Clause { role: Role::Optional, words, alternatives: Vec::new() }];
            let is_new = !self.synonyms.iter().any(|it| patterns.contains(&it.pattern) && it.phrases == phrases);
            if is_new && self.patterns.len() < MAX_QUERY_TERMS {
                let pattern = self.push_exact_pattern(format!("{GROUP_TERM_PREFIX}{}", self.synonyms.len()), true);
                self.synonyms.push(SynonymGroup { pattern, phrases });
                patterns.push(pattern);
            }
        }
        patterns
    }

    /// Returns the scored pattern and the relative position of each word of the key `list`.
    fn find_key_words(&self, list: &TokenList) -> Option<Vec<(usize, u32)>> {
        let words = Vec::from_iter(list.tokens.iter().filter(|token| token.is_word()));
        let last_bigram = words.iter().rposition(|token| list.get_term(token).starts_with(is_unspaced))?;
        if last_bigram + 1 == words.len() || list.tokens.iter().any(|token| token.is_identifier) {
            return None;
        }
        // Korean has spaces between its words. In the other scripts, nothing shows where the name begins.
        let is_korean = list.get_term(words[last_bigram]).starts_with(|first| matches!(first, '가'..='힣'));
        let words = &words[if is_korean { 0 } else { last_bigram }..];
        let find_pattern = |term: &str| {
            let is_word = |pattern: &TermPattern| pattern.term == term && pattern.is_one_word();
            (0..self.patterns.len()).find(|&index| self.is_scored[index] && is_word(&self.patterns[index]))
        };
        words
            .iter()
            .map(|token| Some((find_pattern(list.get_term(token))?, token.position - words[0].position)))
            .collect()
    }
}
