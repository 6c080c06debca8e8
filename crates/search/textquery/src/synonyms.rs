//! Adds a tenant's synonyms to a query.
//!
//! A word or phrase of the query that has synonyms gets one further pattern, a *group*. Its occurrences are those of the
//! typed words and of all their synonyms, so a rare synonym cannot outweigh what was typed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::limits::{MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{Error, Operator, Result, SynonymSet, TextOptions};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use crate::parse::is_code;
use crate::spellings::{WordForms, list_word_forms};
use crate::syntax::iterate_items;
use crate::{Clause, Role, TermPattern, TextQuery};

/// Starts the term of a group's pattern. No indexed term starts with it.
pub(crate) const GROUP_TERM_PREFIX: char = '\u{2}';

/// What an entry finds.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Phrase {
    /// Each word's term, and its position relative to the first.
    words: Vec<(String, u32)>,
    /// The term of the words written as one.
    joined: Option<String>,
}

/// A pattern that stands for several words and phrases.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SynonymGroup {
    /// The index of the pattern. Its frequency is the sum of those of `phrases`.
    pub pattern: usize,
    /// The words and phrases. Only a phrase has an alternative.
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

/// A longer word is recognizable without its symbols, as `Disney+` is, unlike `c#`.
const MAX_AMBIGUOUS_LENGTH: usize = 3;

fn collect_terms(words: &[WordForms], get_term: fn(&WordForms) -> &str) -> Vec<String> {
    words.iter().map(|word| get_term(word).to_owned()).collect()
}

fn get_joined_term(entry: &[WordForms]) -> Option<String> {
    entry[0].joined.clone().filter(|&(_, word_count)| word_count == entry.len()).map(|(term, _)| term)
}

/// Returns the terms of each spelling in which a query can have the non-empty `entry`.
fn list_sources(entry: &[WordForms]) -> Vec<Vec<String>> {
    let mut sources = vec![collect_terms(entry, WordForms::get_with_symbols)];
    if entry.iter().all(|word| word.with_symbols.is_none()) {
        sources.push(collect_terms(entry, WordForms::get_word));
        sources.extend(get_joined_term(entry).map(|term| vec![term]));
    }
    sources
}

/// Returns the phrases that find each spelling of the non-empty `entry` once.
fn list_phrases(analyzer: Analyzer, entry: &[WordForms]) -> Vec<Phrase> {
    let has_symbols = entry.iter().any(|word| word.with_symbols.is_some());
    let spellings = match entry {
        _ if has_symbols && analyzer.get_version() >= 3 => vec![collect_terms(entry, WordForms::get_with_symbols)],
        [only] if has_symbols && only.word.chars().count() <= MAX_AMBIGUOUS_LENGTH => Vec::new(),
        [only] => only.query_only.iter().chain([&only.word]).map(|term| vec![term.clone()]).collect(),
        _ => vec![collect_terms(entry, WordForms::get_unaccented)],
    };
    let create_phrase = |terms: Vec<String>| Phrase {
        words: terms.into_iter().zip(entry.iter().map(|word| word.position - entry[0].position)).collect(),
        joined: get_joined_term(entry),
    };
    spellings.into_iter().map(create_phrase).collect()
}

impl SynonymMap {
    /// Analyzes `set`. An entry without a word is left out.
    pub fn new(analyzer: Analyzer, set: &SynonymSet) -> Self {
        let (mut map, mut scratch) = (Self::default(), Scratch::default());
        for (index, rule) in set.rules.iter().enumerate() {
            let entries = rule.iterate_entries().take_while(|_| !should_stop(1000));
            let mut phrases = Vec::new();
            let entries = entries.map(|entry| list_word_forms(analyzer, entry, &mut scratch));
            for (entry_index, entry) in entries.enumerate().filter(|(_, entry)| !entry.is_empty()) {
                if entry_index < rule.terms.len() {
                    list_sources(&entry)
                        .into_iter()
                        .for_each(|source| map.sources.entry(source).or_default().push(index));
                }
                phrases.extend(list_phrases(analyzer, &entry));
            }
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
                rule.iterate_entries().find(|entry| list_word_forms(analyzer, entry, &mut scratch).is_empty())
            {
                return Err(Error::invalid_request(format!(
                    "`rules[{index}]` has \"{entry:.64}\", which has no searchable word"
                )));
            }
        }
        Ok(())
    }

    /// Returns the word count of the longest source that `words` start with, and its rules. It must not end inside an
    /// identifier of `forms`, which has an item for each of `words`.
    fn find_longest_source(&self, words: &[String], forms: &[WordForms]) -> Option<(usize, &[usize])> {
        let find_next = |length: usize| {
            let mut later = self.sources.range::<[String], _>((Bound::Included(&words[..length]), Bound::Unbounded));
            later.next().filter(|(source, _)| source.starts_with(&words[..length])).map(|entry| (length, entry))
        };
        let entries = (1..=words.len()).take_while(|length| !should_stop(100 * length)).map_while(find_next);
        entries
            .filter(|(length, (source, _))| source.len() == *length && is_boundary(forms, *length))
            .last()
            .map(|(_, (source, rules))| (source.len(), &rules[..]))
    }
}

/// Returns whether no identifier has both the word at `index` and the previous one.
fn is_boundary(words: &[WordForms], index: usize) -> bool {
    words.get(index).is_none_or(|word| !word.continues_identifier)
}

/// Returns each run of words that are not quoted, excluded or restricted to a field. Only identifiers whose parts must
/// match together are marked.
fn list_bare_runs(analyzer: Analyzer, text: &str, options: &TextOptions) -> Vec<Vec<WordForms>> {
    let mut scratch = Scratch::default();
    let mut runs = vec![Vec::new()];
    for item in iterate_items(analyzer, text, options.syntax) {
        match runs.last_mut() {
            Some(run) if !item.is_quoted && !item.is_excluded && item.field.is_none() => {
                let is_code = is_code(item.text, options.syntax);
                for (index, mut word) in list_word_forms(analyzer, item.text, &mut scratch).into_iter().enumerate() {
                    word.continues_identifier &= options.operator != Operator::Or;
                    word.continues_identifier |= is_code && index > 0;
                    run.push(word);
                }
            }
            _ => runs.push(Vec::new()),
        }
    }
    runs
}

impl TextQuery {
    /// Adds the groups of `text`, from which the query was parsed with `analyzer` and `options`. From left to right, the
    /// longest phrase with synonyms wins.
    pub fn add_synonyms(
        &mut self,
        analyzer: Analyzer,
        text: &str,
        options: &TextOptions,
        map: &SynonymMap,
    ) -> Result<()> {
        // Two words of one rule share their group.
        let mut groups = BTreeMap::<&[usize], BTreeSet<String>>::new();
        for run in list_bare_runs(analyzer, text, options) {
            let spellings = [WordForms::get_unaccented, WordForms::get_word, WordForms::get_with_symbols];
            let (spellings, mut start) = (spellings.map(|get_term| collect_terms(&run, get_term)), 0);
            while start < run.len() && !should_stop(300) {
                let forms = &run[start..];
                let joined = run[start].joined.iter().filter(|(_, word_count)| is_boundary(forms, *word_count));
                let joined = joined.filter_map(|(term, word_count)| {
                    Some((*word_count, &map.sources.get(std::slice::from_ref(term))?[..]))
                });
                let sources =
                    joined.chain(spellings.iter().filter_map(|terms| map.find_longest_source(&terms[start..], forms)));
                let found = sources.max_by_key(|&(word_count, _)| word_count).filter(|_| is_boundary(forms, 0));
                if let Some((word_count, rules)) = found {
                    let words = run[start..].iter().take(word_count);
                    groups.entry(rules).or_default().extend(words.flat_map(|word| word.terms.clone()));
                }
                start += found.map_or(1, |(word_count, _)| word_count);
            }
        }
        let (mut word_patterns, mut word_count) = (BTreeMap::new(), self.patterns.len());
        for (rules, typed_terms) in groups {
            let phrases: BTreeSet<_> = rules.iter().flat_map(|&rule| &map.rules[rule]).collect();
            word_count += 1 + phrases
                .iter()
                .map(|phrase| phrase.words.len() + usize::from(phrase.joined.is_some()))
                .sum::<usize>();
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
                let mut add_term = |term: &String| {
                    *word_patterns.entry(term.clone()).or_insert_with(|| self.push_exact_pattern(term.clone(), false))
                };
                let words = phrase.words.iter().map(|(term, offset)| (add_term(term), *offset)).collect();
                clauses.push(Clause {
                    role: Role::Optional,
                    words,
                    alternatives: phrase.joined.iter().map(add_term).collect(),
                });
            }
            self.synonyms.push(SynonymGroup { pattern, phrases: clauses });
        }
        self.match_every_language(analyzer);
        Ok(())
    }

    pub(crate) fn push_exact_pattern(&mut self, term: String, is_scored: bool) -> usize {
        self.push_pattern(TermPattern { term, prefix: None, max_edits: 0, field: None }, is_scored)
    }
}
