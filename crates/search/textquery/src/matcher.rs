//! Finds a query's matches in a document's text, without an index. Memory is linear in the text, whatever the query.

use std::collections::BTreeMap;
use std::ops::Range;

use raftsearch_analyzer::{Analyzer, Scratch, Token, TokenKind};
use raftsearch_model::{Content, PLAIN_TEXT_FIELD, Text};
use raftsearch_runtime::should_stop;

use crate::{Clause, TermMatcher, TextQuery};

/// Returns the name and the text of each field.
pub(crate) fn list_fields(text: &Text) -> Vec<(&str, &str)> {
    match text {
        Text::Plain(text) => vec![(PLAIN_TEXT_FIELD, text)],
        Text::Fields(fields) => fields.iter().map(|(name, text)| (name.as_str(), text.as_str())).collect(),
    }
}

/// Returns the name and the text of each field and chunk of `content`. Names may repeat.
pub(crate) fn list_texts(content: &Content) -> Vec<(&str, &str)> {
    let mut texts = content.text.as_ref().map(list_fields).unwrap_or_default();
    texts.extend(content.chunks.iter().filter_map(|chunk| Some((chunk.field.as_str(), chunk.text.as_deref()?))));
    texts
}

/// Matches one query against one field after another.
pub(crate) struct FieldMatcher<'a> {
    pub analyzer: Analyzer,
    query: &'a TextQuery,
    /// The indexes of the patterns that are not expanded, by term.
    exact_patterns: BTreeMap<&'a str, Vec<usize>>,
    expanded_patterns: Vec<(usize, TermMatcher<'a>)>,
    scratch: Scratch,
}

struct MatchedToken {
    position: u32,
    range: Range<u32>,
}

/// The tokens of one field that match a pattern.
pub(crate) struct FieldMatches {
    /// The tokens of a group match the same patterns, and are in order of position.
    groups: Vec<Vec<MatchedToken>>,
    /// For each pattern, the indexes of its groups.
    pattern_groups: Vec<Vec<usize>>,
}

impl<'a> FieldMatcher<'a> {
    pub fn new(analyzer: Analyzer, query: &'a TextQuery) -> Self {
        let (mut exact_patterns, mut expanded_patterns) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (index, pattern) in query.patterns.iter().enumerate() {
            if pattern.is_expanded() {
                expanded_patterns.push((index, TermMatcher::new(pattern, analyzer)));
            } else {
                exact_patterns.entry(pattern.term.as_str()).or_default().push(index);
            }
        }
        Self { analyzer, query, exact_patterns, expanded_patterns, scratch: Scratch::default() }
    }

    pub fn match_field(&mut self, field: &str, text: &str) -> FieldMatches {
        let patterns = &self.query.patterns;
        let is_searched: Vec<_> =
            patterns.iter().map(|pattern| self.query.get_occurrence_weight(pattern, field) > 0).collect();
        let mut groups = BTreeMap::<Vec<usize>, Vec<MatchedToken>>::new();
        let mut indexes = Vec::new();
        self.analyzer.tokenize(text, &mut self.scratch, |token| {
            if should_stop(20 * (self.expanded_patterns.len() + indexes.len())) || token.kind == TokenKind::QueryOnly {
                return;
            }
            let Token { term, position, range, .. } = token;
            let exact = self.exact_patterns.get(term).into_iter().flatten().copied();
            let expanded = self.expanded_patterns.iter_mut();
            let expanded = expanded.filter_map(|(index, matcher)| matcher.matches(term).then_some(*index));
            indexes.clear();
            indexes.extend(exact.chain(expanded).filter(|&index| is_searched[index]));
            let token = MatchedToken { position, range: range.start as u32..range.end as u32 };
            if let Some(tokens) = groups.get_mut(&indexes) {
                tokens.push(token);
            } else if !indexes.is_empty() {
                groups.insert(indexes.clone(), vec![token]);
            }
        });
        let mut pattern_groups = vec![Vec::new(); patterns.len()];
        for (group, indexes) in groups.keys().enumerate() {
            indexes.iter().for_each(|&index| pattern_groups[index].push(group));
        }
        FieldMatches { groups: groups.into_values().collect(), pattern_groups }
    }
}

impl FieldMatches {
    /// Returns whether `clause` of `query` matches, or a group among its alternatives.
    pub fn has_match(&self, query: &TextQuery, clause: &Clause) -> bool {
        let groups = query.synonyms.iter().filter(|group| clause.alternatives.contains(&group.pattern));
        groups.flat_map(|group| &group.phrases).chain([clause]).any(|phrase| self.find_ranges(phrase).next().is_some())
    }

    /// Returns the byte range of each match of `clause`, in any order.
    pub fn find_ranges(&self, clause: &Clause) -> impl Iterator<Item = Range<usize>> {
        let first_tokens = clause.words.first().into_iter().flat_map(|&(pattern, _)| self.iterate_groups(pattern));
        let first_tokens = first_tokens.flatten().take_while(|_| !should_stop(20 * clause.words.len()));
        let ranges = first_tokens.filter_map(move |first| {
            let mut later_words = clause.words[1..].iter();
            let last = later_words
                .try_fold(first, |_, &(pattern, offset)| self.find_token(pattern, first.position + offset))?;
            Some(first.range.start..last.range.end.max(first.range.end))
        });
        let alternatives = clause.alternatives.iter().flat_map(|&pattern| self.iterate_groups(pattern)).flatten();
        let alternatives = alternatives.take_while(|_| !should_stop(20)).map(|token| token.range.clone());
        ranges.chain(alternatives).map(|range| range.start as usize..range.end as usize)
    }

    /// Returns the number of tokens that match `pattern`.
    pub fn count_tokens(&self, pattern: usize) -> usize {
        self.iterate_groups(pattern).map(<[_]>::len).sum()
    }

    fn iterate_groups(&self, pattern: usize) -> impl Iterator<Item = &[MatchedToken]> {
        self.pattern_groups[pattern].iter().map(|&group| self.groups[group].as_slice())
    }

    fn find_token(&self, pattern: usize, position: u32) -> Option<&MatchedToken> {
        self.iterate_groups(pattern)
            .find_map(|tokens| Some(&tokens[tokens.binary_search_by_key(&position, |token| token.position).ok()?]))
    }
}
