//! Adds a tenant's synonyms to a query.
//!
//! A word or phrase of the query that has synonyms gets one further pattern, a *group*. Its occurrences are those of the
//! typed words and of all their synonyms, so a rare synonym cannot outweigh what was typed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::limits::{MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{Error, Result, SynonymSet, Syntax};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use crate::syntax::iterate_items;
use crate::tokens::TokenList;
use crate::{Clause, Role, TermPattern, TextQuery};

/// Starts the term of a group's pattern. No indexed term starts with it.
pub(crate) const GROUP_TERM_PREFIX: char = '\u{2}';

/// Each word's term, and its position relative to the first.
type Phrase = Vec<(String, u32)>;

/// A pattern that stands for several words and phrases.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SynonymGroup {
    /// The index of the pattern. Its frequency is the sum of those of `phrases`.
    pub pattern: usize,
    /// The words and phrases, without alternatives.
    pub phrases: Vec<Clause>,
}

/// A [`SynonymSet`] after analysis.
#[derive(Default)]
pub struct SynonymMap {
    /// What each rule finds.
    rules: Vec<Vec<Phrase>>,
    /// For the terms of each word or phrase that has synonyms, the indexes of its rules.
    sources: BTreeMap<Vec<String>, Vec<usize>>,
}

fn analyze_phrase(analyzer: Analyzer, text: &str, scratch: &mut Scratch) -> Phrase {
    let list = TokenList::new(analyzer, text, scratch);
    let mut words = list.tokens.iter().filter(|token| token.is_word()).peekable();
    let first_position = words.peek().map_or(0, |token| token.position);
    words.map(|token| (list.get_term(token).to_owned(), token.position - first_position)).collect()
}

impl SynonymMap {
    /// Analyzes `set`. An entry without a word is left out.
    pub fn new(analyzer: Analyzer, set: &SynonymSet) -> Self {
        let (mut map, mut scratch) = (Self::default(), Scratch::default());
        for (index, rule) in set.rules.iter().enumerate() {
            let entries = rule.iterate_entries().take_while(|_| !should_stop(1000));
            let mut phrases: Vec<_> = entries.map(|entry| analyze_phrase(analyzer, entry, &mut scratch)).collect();
            for phrase in phrases.iter().take(rule.terms.len()).filter(|phrase| !phrase.is_empty()) {
                map.sources.entry(phrase.iter().map(|(term, _)| term.clone()).collect()).or_default().push(index);
            }
            phrases.retain(|phrase| !phrase.is_empty());
            map.rules.push(phrases);
        }
        map.sources.values_mut().for_each(Vec::dedup);
        map
    }

    /// Fails if an entry of `set` has no word for `analyzer`.
    pub fn check_entries(analyzer: Analyzer, set: &SynonymSet) -> Result<()> {
        let mut scratch = Scratch::default();
        for (index, rule) in set.rules.iter().enumerate() {
            if let Some(entry) =
                rule.iterate_entries().find(|entry| analyze_phrase(analyzer, entry, &mut scratch).is_empty())
            {
                return Err(Error::invalid_request(format!(
                    "`rules[{index}]` has \"{entry:.64}\", which has no searchable word"
                )));
            }
        }
        Ok(())
    }

    /// Returns the longest source that `words` start with, and its rules.
    fn find_longest_source(&self, words: &[String]) -> Option<(&[String], &[usize])> {
        let find_next = |length: usize| {
            let mut later = self.sources.range::<[String], _>((Bound::Included(&words[..length]), Bound::Unbounded));
            later.next().filter(|(source, _)| source.starts_with(&words[..length])).map(|entry| (length, entry))
        };
        let entries = (1..=words.len()).take_while(|length| !should_stop(100 * length)).map_while(find_next);
        entries
            .filter(|(length, (source, _))| source.len() == *length)
            .last()
            .map(|(_, (source, rules))| (&source[..], &rules[..]))
    }
}

/// Returns the terms of each run of words that are not quoted, excluded or restricted to a field.
fn list_bare_runs(analyzer: Analyzer, text: &str, syntax: Syntax) -> Vec<Vec<String>> {
    let mut scratch = Scratch::default();
    let mut list_terms = |text| analyze_phrase(analyzer, text, &mut scratch).into_iter().map(|(term, _)| term);
    let mut runs = vec![Vec::new()];
    for item in iterate_items(analyzer, text, syntax) {
        match runs.last_mut() {
            Some(run) if !item.is_quoted && !item.is_excluded && item.field.is_none() => {
                run.extend(list_terms(item.text))
            }
            _ => runs.push(Vec::new()),
        }
    }
    runs
}

impl TextQuery {
    /// Adds the groups of `text`, from which the query was parsed with `analyzer` and `syntax`. From left to right, the
    /// longest phrase with synonyms wins.
    pub fn add_synonyms(&mut self, analyzer: Analyzer, text: &str, syntax: Syntax, map: &SynonymMap) -> Result<()> {
        let mut sources = BTreeMap::new();
        for run in list_bare_runs(analyzer, text, syntax) {
            let mut words = &run[..];
            while !words.is_empty() && !should_stop(100) {
                let found = map.find_longest_source(words);
                words = &words[found.map_or(1, |(source, _)| source.len())..];
                sources.extend(found);
            }
        }
        // Two words of one rule share their group.
        let mut groups = BTreeMap::<&[usize], BTreeSet<&str>>::new();
        for (source, rules) in sources {
            groups.entry(rules).or_default().extend(source.iter().map(String::as_str));
        }
        let (mut word_patterns, mut word_count) = (BTreeMap::new(), self.patterns.len());
        for (rules, typed_terms) in groups {
            let phrases: BTreeSet<_> = rules.iter().flat_map(|&rule| &map.rules[rule]).collect();
            word_count += 1 + phrases.iter().map(|phrase| phrase.len()).sum::<usize>();
            check_limit("the term count of `text` and its synonyms", word_count, MAX_QUERY_TERMS)?;
            let pattern = self.push_exact_pattern(format!("{GROUP_TERM_PREFIX}{}", self.synonyms.len()), true);
            let is_typed = |&(word, _): &(usize, u32)| typed_terms.contains(self.patterns[word].get_exact_term());
            for clause in self.clauses.iter_mut().take_while(|_| !should_stop(50)) {
                if clause.role == Role::Required && clause.words.iter().all(is_typed) {
                    clause.alternatives.push(pattern);
                }
            }
            self.clauses.push(Clause { role: Role::Optional, words: vec![(pattern, 0)], alternatives: Vec::new() });
            let mut clauses = Vec::new();
            for phrase in phrases {
                let words = phrase.iter().map(|(term, offset)| {
                    (
                        *word_patterns.entry(term).or_insert_with(|| self.push_exact_pattern(term.clone(), false)),
                        *offset,
                    )
                });
                clauses.push(Clause { role: Role::Optional, words: words.collect(), alternatives: Vec::new() });
            }
            self.synonyms.push(SynonymGroup { pattern, phrases: clauses });
        }
        self.match_every_language(analyzer);
        Ok(())
    }

    fn push_exact_pattern(&mut self, term: String, is_scored: bool) -> usize {
        self.push_pattern(TermPattern { term, prefix: None, max_edits: 0, field: None }, is_scored)
    }
}
