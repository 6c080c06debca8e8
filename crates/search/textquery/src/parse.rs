//! Builds a [`TextQuery`].

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::limits::{MAX_EXPANDED_WORDS, MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{FieldWeights, Fuzziness, Operator, Result, Syntax, TextOptions};

use crate::syntax::{Item, split_items};
use crate::{Clause, Role, TermPattern, TextQuery};

impl TextQuery {
    /// Parses `text`. `default_weights` apply unless `options` has weights. It fails only past [`MAX_QUERY_TERMS`].
    pub fn parse(
        analyzer: Analyzer,
        text: &str,
        options: &TextOptions,
        default_weights: &FieldWeights,
    ) -> Result<Self> {
        let mut field_weights = options.field_weights.as_ref().unwrap_or(default_weights).clone();
        field_weights.retain(|_, weight| *weight != 1.0);
        let mut parser = Parser {
            analyzer,
            options,
            scratch: Scratch::default(),
            query: Self { field_weights, ..Self::default() },
            pattern_indexes: BTreeMap::new(),
            clauses: BTreeSet::new(),
            word_count: 0,
            expanded_count: 0,
        };
        match options.syntax {
            Syntax::Plain => {
                let is_unfinished = !text.ends_with(char::is_whitespace);
                parser.add_item(Item { text, is_unfinished, ..Item::default() })?;
            }
            Syntax::Simple => split_items(text).try_for_each(|item| parser.add_item(item))?,
        }
        Ok(Self { clauses: parser.clauses.into_iter().collect(), ..parser.query })
    }
}

struct Parser<'a> {
    analyzer: Analyzer,
    options: &'a TextOptions,
    scratch: Scratch,
    query: TextQuery,
    pattern_indexes: BTreeMap<TermPattern, usize>,
    clauses: BTreeSet<Clause>,
    /// The words of `clauses`.
    word_count: usize,
    expanded_count: usize,
}

struct Token {
    term: String,
    position: u32,
}

impl Parser<'_> {
    fn add_item(&mut self, item: Item<'_>) -> Result<()> {
        let is_typed = self.options.prefix && item.is_unfinished && !item.is_excluded;
        // A prefix is neither stemmed nor dropped as a stop word, because it is not a whole word.
        let mut prefix = None;
        if is_typed || (item.has_wildcard && self.expanded_count < MAX_EXPANDED_WORDS) {
            prefix = self.list_tokens(self.analyzer.to_standard(), item.text).pop();
        }
        let tokens = self.list_tokens(self.analyzer, item.text);
        let is_mandatory = item.is_quoted || item.field.is_some();
        let role = match self.options.operator {
            _ if item.is_excluded => Role::Excluded,
            _ if is_mandatory => Role::Mandatory,
            Operator::And => Role::Required,
            Operator::Or => Role::Optional,
        };
        let is_phrase =
            item.is_excluded || is_mandatory || (self.options.syntax == Syntax::Simple && is_code(item.text));
        let allows_edits = !item.is_excluded && !item.is_quoted && (!is_phrase || tokens.len() == 1);

        let mut words = Vec::new();
        for token in &tokens {
            let prefix = prefix.take_if(|prefix| prefix.position == token.position).map(|prefix| prefix.term);
            let max_edits = if allows_edits { self.choose_max_edits(&token.term) } else { 0 };
            let pattern =
                TermPattern { term: token.term.clone(), prefix, max_edits, field: item.field.map(Into::into) };
            let index = self.add_word(pattern, role);
            if is_phrase {
                words.push((index, token.position - tokens[0].position));
                self.check_size(words.len())?;
            } else {
                self.add_clause(Clause { role, words: vec![(index, 0)] })?;
            }
        }
        if !words.is_empty() {
            self.add_clause(Clause { role, words })?;
        }
        // A final stop word may be complete, and is then in no document, so nothing requires it.
        if let Some(Token { term, .. }) = prefix.filter(|_| !is_phrase) {
            let index =
                self.add_pattern(TermPattern { prefix: Some(term.clone()), term, max_edits: 0, field: None }, true);
            self.add_clause(Clause { role: Role::Optional, words: vec![(index, 0)] })?;
        }
        Ok(())
    }

    fn list_tokens(&mut self, analyzer: Analyzer, text: &str) -> Vec<Token> {
        let mut tokens = Vec::new();
        analyzer
            .analyze(text, &mut self.scratch, |term, position, _| tokens.push(Token { term: term.into(), position }));
        tokens
    }

    fn choose_max_edits(&self, term: &str) -> u8 {
        match self.options.fuzziness {
            _ if self.expanded_count >= MAX_EXPANDED_WORDS => 0,
            Fuzziness::Edits(edit_count) => edit_count,
            // A ticket number with one other digit is another ticket.
            Fuzziness::Auto if term.contains(|character: char| character.is_ascii_digit()) => 0,
            Fuzziness::Auto => (term.chars().count() / 3).min(2) as u8,
        }
    }

    /// An expanded word also scores as its exact term, so that exact matches rank higher.
    fn add_word(&mut self, pattern: TermPattern, role: Role) -> usize {
        let is_scored = role != Role::Excluded;
        if is_scored && pattern.is_expanded() {
            self.add_pattern(TermPattern { prefix: None, max_edits: 0, ..pattern.clone() }, true);
        }
        self.add_pattern(pattern, is_scored)
    }

    fn add_pattern(&mut self, pattern: TermPattern, is_scored: bool) -> usize {
        let index = *self.pattern_indexes.entry(pattern).or_insert_with_key(|pattern| {
            self.expanded_count += usize::from(pattern.is_expanded());
            self.query.patterns.push(pattern.clone());
            self.query.is_scored.push(false);
            self.query.patterns.len() - 1
        });
        self.query.is_scored[index] |= is_scored;
        index
    }

    fn add_clause(&mut self, clause: Clause) -> Result<()> {
        let word_count = clause.words.len();
        if self.clauses.insert(clause) {
            self.word_count += word_count;
        }
        self.check_size(0)
    }

    fn check_size(&self, pending_word_count: usize) -> Result<()> {
        check_limit("the term count of `text`", self.word_count + pending_word_count, MAX_QUERY_TERMS)
    }
}

/// Returns whether `word` looks like an e-mail address, a ticket number or an error code, whose parts belong together.
fn is_code(word: &str) -> bool {
    word.is_ascii() && word.bytes().any(|byte| byte.is_ascii_digit() || byte == b'@')
}
