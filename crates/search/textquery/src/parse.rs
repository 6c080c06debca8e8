//! Builds a [`TextQuery`].

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_analyzer::{Analyzer, STEM_SEPARATOR, Scratch, TokenKind};
use raftsearch_model::limits::{MAX_EXPANDED_WORDS, MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{FieldWeights, Fuzziness, Operator, Result, Syntax, TextCondition, TextOptions};
use raftsearch_runtime::should_stop;

use crate::pattern::COMPOSITION_SUFFIX;
use crate::synonyms::GROUP_TERM_PREFIX;
use crate::syntax::{Item, ends_with_wildcard, iterate_items};
use crate::tokens::{QueryToken, TokenList, is_unspaced, iterate_covering, split_connected, split_positions};
use crate::{Clause, Role, SynonymGroup, TermPattern, TextQuery, hangul};

impl TextQuery {
    /// Parses `text`. `default_weights` apply unless `options` has weights. It fails only past [`MAX_QUERY_TERMS`].
    pub fn parse(
        analyzer: Analyzer,
        text: &str,
        options: &TextOptions,
        default_weights: &FieldWeights,
    ) -> Result<Self> {
        Self::from_items(analyzer, iterate_items(analyzer, text, options.syntax), options, default_weights)
    }

    pub(crate) fn from_items<'a>(
        analyzer: Analyzer,
        items: impl Iterator<Item = Item<'a>> + Clone,
        options: &TextOptions,
        default_weights: &FieldWeights,
    ) -> Result<Self> {
        let mut parser = Parser::new(analyzer, options, false).parse_items(items.clone())?;
        if parser.needs_stop_words() {
            parser = Parser::new(analyzer, options, true).parse_items(items)?;
        }
        Ok(Self::from_parser(parser, default_weights))
    }

    /// Returns a query with the clauses that each of `conditions` has on its own. Only the field weights of `options`
    /// count.
    pub(crate) fn from_conditions(
        analyzer: Analyzer,
        conditions: &[&TextCondition],
        options: &TextOptions,
        default_weights: &FieldWeights,
    ) -> Result<Self> {
        let mut parser = Parser::new(analyzer, options, false);
        for TextCondition { text, options, .. } in conditions {
            let items = iterate_items(analyzer, text, options.syntax);
            (parser.keeps_stop_words, parser.options) = (needs_stop_words(analyzer, items.clone(), options)?, options);
            parser = parser.parse_items(items)?;
        }
        Ok(Self::from_parser(Parser { options, ..parser }, default_weights))
    }

    fn from_parser(parser: Parser<'_>, default_weights: &FieldWeights) -> Self {
        let Parser { analyzer, options, .. } = parser;
        let mut query = Self { clauses: parser.clauses.into_iter().collect(), ..parser.query };
        query.field_weights = options.field_weights.as_ref().unwrap_or(default_weights).clone();
        query.field_weights.retain(|_, weight| *weight != 1.0);
        query.match_every_language(analyzer);
        query
    }

    /// In a `multilingual` collection, makes each word match where it is written, whatever its stem there.
    pub(crate) fn match_every_language(&mut self, analyzer: Analyzer) {
        let may_have_stem =
            |term: &str| term.bytes().all(|byte| !byte.is_ascii() || byte == b'\'' || byte.is_ascii_lowercase());
        for pattern in self.patterns.iter_mut().take_while(|_| analyzer.is_multilingual()) {
            if pattern.prefix.is_none() && may_have_stem(&pattern.term) {
                pattern.prefix = Some([&pattern.term, STEM_SEPARATOR].concat());
            }
        }
    }
}

/// Returns whether `items` have no word but stop words outside exclusions, so that those count.
pub(crate) fn needs_stop_words<'a>(
    analyzer: Analyzer,
    items: impl Iterator<Item = Item<'a>>,
    options: &TextOptions,
) -> Result<bool> {
    Ok(analyzer.has_written_forms() && Parser::new(analyzer, options, false).parse_items(items)?.needs_stop_words())
}

struct Parser<'a> {
    analyzer: Analyzer,
    options: &'a TextOptions,
    /// Whether stop words count outside phrases too.
    keeps_stop_words: bool,
    scratch: Scratch,
    query: TextQuery,
    pattern_indexes: BTreeMap<TermPattern, usize>,
    clauses: BTreeSet<Clause>,
    /// The words of `clauses`.
    word_count: usize,
    expanded_count: usize,
    /// The patterns of the stop words that have a clause only as prefixes.
    stop_word_prefixes: BTreeSet<usize>,
}

/// An item's tokens, and how they match.
struct AnalyzedItem<'a> {
    list: TokenList,
    /// The tokens without stemming, if a prefix or a typing error needs them.
    written_list: TokenList,
    field: Option<&'a str>,
    role: Role,
    /// The position of the word that is a prefix.
    prefix_position: Option<u32>,
    /// Whether an input method may still be composing the last character.
    is_composing: bool,
    allows_edits: bool,
}

impl<'a> Parser<'a> {
    fn new(analyzer: Analyzer, options: &'a TextOptions, keeps_stop_words: bool) -> Self {
        Self {
            analyzer,
            options,
            keeps_stop_words,
            scratch: Scratch::default(),
            query: TextQuery::default(),
            pattern_indexes: BTreeMap::new(),
            clauses: BTreeSet::new(),
            word_count: 0,
            expanded_count: 0,
            stop_word_prefixes: BTreeSet::new(),
        }
    }

    fn parse_items<'b>(mut self, mut items: impl Iterator<Item = Item<'b>>) -> Result<Self> {
        items.try_for_each(|item| self.add_item(item))?;
        Ok(self)
    }

    /// Returns whether the items, which were parsed without their stop words, have no other word outside exclusions.
    fn needs_stop_words(&self) -> bool {
        let positive_count = self.clauses.iter().filter(|clause| clause.role != Role::Excluded).count();
        self.analyzer.has_written_forms() && positive_count == self.stop_word_prefixes.len()
    }

    fn add_item(&mut self, source: Item<'_>) -> Result<()> {
        let item = self.analyze_item(source);
        let tokens = item.list.tokens.as_slice();
        if matches!(item.role, Role::Excluded | Role::Mandatory) || is_code(source.text, self.options.syntax) {
            let literal = source
                .text_with_field
                .and_then(|text| self.add_literal(text, &item).or_else(|| self.add_literal_group(text, source)));
            return self.add_phrase(&item, tokens, literal);
        }
        for tokens in split_connected(tokens).take_while(|_| !should_stop(1000)) {
            match self.options.operator {
                Operator::Or => self.add_optional_terms(&item, tokens),
                Operator::And if !iterate_covering(tokens).any(|token| token.is_identifier) => {
                    self.add_required_words(&item, tokens)
                }
                Operator::And | Operator::Whole => self.add_phrase(&item, tokens, None),
            }?;
        }
        if let Some(position) = item.prefix_position
            && !tokens.iter().any(|token| token.position == position && self.is_searched(token))
            && let Some(word) = item.written_list.find_word(position)
        {
            self.add_stop_word_prefix(&item, word, position)?;
        }
        Ok(())
    }

    /// Adds the prefix `word`, which equals a stop word. Before analyzer version 4, nothing requires it, and it has no edits.
    fn add_stop_word_prefix(&mut self, item: &AnalyzedItem<'_>, word: &str, position: u32) -> Result<()> {
        let (mut role, mut term, mut alternatives) = (Role::Optional, word, Vec::new());
        let has_version_4 = self.analyzer.get_version() >= 4;
        if has_version_4 && item.role == Role::Required {
            (role, term) = (item.role, item.list.find_word(position).unwrap_or(word));
            // `check-in` also finds `checkin`.
            let has_word = |tokens: &&[QueryToken]| tokens[tokens.len() - 1].position == position;
            let last_tokens = split_connected(&item.list.tokens).find(has_word).unwrap_or_default();
            alternatives = self.add_searched_tokens(item, iterate_covering(last_tokens));
        }
        let pattern = TermPattern { term: term.into(), prefix: Some(word.into()), max_edits: 0, field: None };
        let max_edits = if item.allows_edits && has_version_4 { self.choose_max_edits(word) } else { 0 };
        let mut index = self.add_pattern(pattern.clone(), true);
        if max_edits > 0 {
            index = self.add_pattern(TermPattern { term: word.into(), max_edits, ..pattern }, true);
        }
        self.stop_word_prefixes.insert(index);
        self.add_clause(role, vec![(index, 0)], alternatives)
    }

    fn analyze_item<'b>(&mut self, item: Item<'b>) -> AnalyzedItem<'b> {
        let is_typed = self.options.prefix && item.is_unfinished && !item.is_excluded;
        let has_version_4 = self.analyzer.get_version() >= 4;
        let has_wildcard =
            item.has_wildcard || (has_version_4 && item.is_quoted && ends_with_wildcard(item.text.trim_end()));
        let has_prefix = is_typed || (has_wildcard && self.expanded_count < MAX_EXPANDED_WORDS);
        let allows_edits = !item.is_excluded && !item.is_quoted && self.options.fuzziness != Fuzziness::Edits(0);
        let mut written_list = TokenList::default();
        if has_prefix || (allows_edits && self.analyzer.has_written_forms()) {
            written_list = TokenList::new(self.analyzer.to_standard(), item.text, &mut self.scratch);
        }
        AnalyzedItem {
            list: TokenList::new(self.analyzer, item.text, &mut self.scratch),
            field: item.field,
            role: item.get_role(self.options.operator),
            prefix_position: written_list.tokens.last().filter(|_| has_prefix).map(|token| token.position),
            is_composing: is_typed && has_version_4 && item.text.ends_with(is_unspaced),
            written_list,
            allows_edits,
        }
    }

    fn is_searched(&self, token: &QueryToken) -> bool {
        token.kind.is_searched() || (self.keeps_stop_words && token.kind == TokenKind::StopWord)
    }

    fn add_optional_terms(&mut self, item: &AnalyzedItem<'_>, tokens: &[QueryToken]) -> Result<()> {
        for index in self.add_searched_tokens(item, tokens) {
            self.add_clause(item.role, vec![(index, 0)], Vec::new())?;
        }
        Ok(())
    }

    /// Requires each of the connected words `tokens` in one of its forms, or else all of them written as one.
    fn add_required_words(&mut self, item: &AnalyzedItem<'_>, tokens: &[QueryToken]) -> Result<()> {
        let covering = self.add_searched_tokens(item, iterate_covering(tokens));
        for tokens in split_positions(tokens) {
            self.add_searched_tokens(item, tokens);
            if let Some(word) = tokens.iter().find(|token| token.is_word() && self.is_searched(token)) {
                let forms = self.add_searched_tokens(item, tokens.iter().filter(|token| token.kind != TokenKind::Span));
                let index = self.add_token(item, word, true);
                self.add_clause(item.role, vec![(index, 0)], [&forms[..], &covering].concat())?;
            }
        }
        Ok(())
    }

    /// Adds a clause for the words of `tokens` in order, for a term that covers all of them, or for `literal`.
    fn add_phrase(&mut self, item: &AnalyzedItem<'_>, tokens: &[QueryToken], literal: Option<usize>) -> Result<()> {
        let mut alternatives = Vec::from_iter(literal);
        // The words of one e-mail address also occur in order in longer ones.
        if let Some(identifier) = iterate_covering(tokens).find(|token| token.is_identifier)
            && item.list.get_term(identifier).contains('@')
        {
            let index = self.add_token(item, identifier, true);
            return self.add_clause(item.role, vec![(index, 0)], alternatives);
        }
        let (is_one_word, mut words, mut identifier_end) = (split_positions(tokens).count() == 1, Vec::new(), 0);
        for forms in split_positions(tokens) {
            if let Some(token) = find_phrase_token(forms, is_one_word) {
                words.push((self.add_token(item, token, is_one_word), token.position - tokens[0].position));
            }
            if let Some(token) = forms.iter().find(|token| token.is_identifier && token.position >= identifier_end) {
                identifier_end = token.get_positions().end;
                // One that covers all words is added with its edits, and must not get a second pattern.
                if token.position > tokens[0].position || identifier_end <= tokens[tokens.len() - 1].position {
                    self.add_token(item, token, false);
                }
            }
            self.check_size(words.len())?;
        }
        alternatives.extend(self.add_searched_tokens(item, iterate_covering(tokens)));
        if words.is_empty() { Ok(()) } else { self.add_clause(item.role, words, alternatives) }
    }

    /// Adds the pattern of `name:word` as a document's text, for the case that `name` is no field.
    fn add_literal(&mut self, text: &str, item: &AnalyzedItem<'_>) -> Option<usize> {
        let list = TokenList::new(self.analyzer, text, &mut self.scratch);
        let mut spans = iterate_covering(&list.tokens).filter(|token| !token.is_word());
        let term = spans.find_map(|token| Some(list.get_term(token)).filter(|term| term.contains(':')))?;
        let prefix = item.prefix_position.map(|_| term.into());
        Some(self.add_pattern(
            TermPattern { term: term.into(), prefix, max_edits: 0, field: None },
            item.role != Role::Excluded,
        ))
    }

    /// Adds a group with the words of `text` in order, if no term covers that `name:word`, as for `Order:#48213` and `件名:返金`.
    fn add_literal_group(&mut self, text: &str, source: Item<'_>) -> Option<usize> {
        let lacks_term = text.contains(is_unspaced) || !source.text.starts_with(char::is_alphanumeric);
        if !lacks_term || self.analyzer.get_version() == 1 {
            return None;
        }
        // Only the group is scored, so its words are added like those of an exclusion.
        let item = self.analyze_item(Item { text, field: None, ..source });
        let (role, item) = (source.get_role(self.options.operator), AnalyzedItem { role: Role::Excluded, ..item });
        let tokens = split_positions(&item.list.tokens).filter_map(|forms| find_phrase_token(forms, false));
        let words = tokens.take(MAX_QUERY_TERMS).map(|token| (self.add_token(&item, token, false), token.position));
        let words = words.collect();
        Some(self.add_group(role, words))
    }

    /// Adds the other reading of `words` if they end with an incomplete Hangul syllable: its last consonant starts the next.
    fn add_next_syllable(&mut self, role: Role, words: &[(usize, u32)]) -> Option<usize> {
        let (&(last_index, mut offset), earlier_words) = words.split_last()?;
        let last = &self.query.patterns[last_index];
        let mut bigram = last.prefix.as_ref()?.strip_suffix(COMPOSITION_SUFFIX)?.to_owned();
        let (syllable, initial) = hangul::split_final_consonant(bigram.pop()?)?;
        let (mut words, field) = (earlier_words.to_vec(), last.field.clone());
        if !bigram.is_empty() {
            bigram.push(syllable);
            let pattern = TermPattern { term: bigram, prefix: None, max_edits: 0, field: field.clone() };
            words.push((self.add_pattern(pattern, false), offset));
            offset += 1;
        }
        let term = String::from_iter([syllable, initial]);
        let pattern = TermPattern { prefix: Some(format!("{term}{COMPOSITION_SUFFIX}")), term, max_edits: 0, field };
        words.push((self.add_pattern(pattern, false), offset));
        Some(self.add_group(role, words))
    }

    /// Returns the index of a pattern that stands for the phrase `words`.
    fn add_group(&mut self, role: Role, words: Vec<(usize, u32)>) -> usize {
        let phrases = vec![Clause { role, words, alternatives: Vec::new() }];
        if let Some(group) = self.query.synonyms.iter().find(|group| group.phrases == phrases) {
            return group.pattern;
        }
        self.word_count += phrases[0].words.len();
        let term = format!("{GROUP_TERM_PREFIX}{}", self.query.synonyms.len());
        let pattern = self.query.push_exact_pattern(term, role != Role::Excluded);
        self.query.synonyms.push(SynonymGroup { pattern, phrases });
        pattern
    }

    fn add_searched_tokens<'b>(
        &mut self,
        item: &AnalyzedItem<'_>,
        tokens: impl IntoIterator<Item = &'b QueryToken>,
    ) -> Vec<usize> {
        let add_token = |token| self.is_searched(token).then(|| self.add_token(item, token, true));
        tokens.into_iter().filter_map(add_token).collect()
    }

    /// Returns the index of the pattern of `token`. An expanded token also scores as its exact term, so that exact
    /// matches rank higher.
    fn add_token(&mut self, item: &AnalyzedItem<'_>, token: &QueryToken, allows_edits: bool) -> usize {
        let term = item.list.get_term(token);
        let written = match token.kind {
            TokenKind::Word | TokenKind::StopWord | TokenKind::Unaccented => {
                Some(item.written_list.find_word(token.position).unwrap_or(term))
            }
            TokenKind::Span if self.expanded_count < MAX_EXPANDED_WORDS => Some(term),
            _ => None,
        };
        let is_prefix = item.prefix_position == Some(token.get_positions().end - 1);
        let exact = TermPattern { term: term.into(), prefix: None, max_edits: 0, field: item.field.map(Into::into) };
        let mut pattern = TermPattern { prefix: written.filter(|_| is_prefix).map(Into::into), ..exact.clone() };
        if let Some(prefix) = pattern.prefix.as_mut().filter(|_| item.is_composing)
            && prefix.ends_with(|last| hangul::find_completions(last).is_some())
        {
            prefix.push(COMPOSITION_SUFFIX);
        }
        let is_stop_word_prefix = token.kind == TokenKind::StopWord && is_prefix && self.analyzer.get_version() >= 4;
        let is_word = token.kind == TokenKind::Word || token.is_identifier || is_stop_word_prefix;
        if allows_edits && item.allows_edits && is_word {
            let spelling = written.filter(|_| self.analyzer.has_written_forms()).unwrap_or(term);
            pattern.max_edits = self.choose_max_edits(spelling);
            if pattern.max_edits > 0 && spelling != term {
                pattern.term = [spelling, STEM_SEPARATOR, term].concat();
            }
        }
        let is_scored = item.role != Role::Excluded;
        if is_scored && pattern.is_expanded() {
            self.add_pattern(exact, true);
        }
        if pattern.prefix.is_some() && pattern.max_edits > 0 && self.analyzer.get_version() >= 4 {
            // The completions of the prefix as it was typed rank higher too. The word counts once toward the limit.
            let expanded_count = self.expanded_count;
            self.add_pattern(TermPattern { term: term.into(), max_edits: 0, ..pattern.clone() }, is_scored);
            self.expanded_count = expanded_count;
        }
        self.add_pattern(pattern, is_scored)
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

    fn add_pattern(&mut self, pattern: TermPattern, is_scored: bool) -> usize {
        let index = *self.pattern_indexes.entry(pattern).or_insert_with_key(|pattern| {
            self.expanded_count += usize::from(pattern.is_expanded());
            self.query.push_pattern(pattern.clone(), false)
        });
        self.query.is_scored[index] |= is_scored;
        index
    }

    fn add_clause(&mut self, role: Role, words: Vec<(usize, u32)>, mut alternatives: Vec<usize>) -> Result<()> {
        alternatives.extend(self.add_next_syllable(role, &words));
        alternatives.retain(|&index| words != [(index, 0)]);
        alternatives.sort_unstable();
        alternatives.dedup();
        let word_count = words.len();
        if self.clauses.insert(Clause { role, words, alternatives }) {
            self.word_count += word_count;
        }
        self.check_size(0)
    }

    fn check_size(&self, pending_word_count: usize) -> Result<()> {
        let term_count = self.query.patterns.len().max(self.word_count + pending_word_count);
        check_limit("the term count of `text`", term_count, MAX_QUERY_TERMS)
    }
}

/// Returns the one of a position's `forms` that a phrase looks for.
fn find_phrase_token(forms: &[QueryToken], is_one_word: bool) -> Option<&QueryToken> {
    // A word has this term whether or not it is written with its accents.
    let unaccented = forms.iter().find(|token| token.kind == TokenKind::Unaccented && !is_one_word);
    unaccented.or(forms.iter().find(|token| token.is_word()))
}

/// Returns whether `word` looks like an e-mail address, a ticket number or an error code, whose parts belong together
/// in `syntax`.
pub(crate) fn is_code(word: &str, syntax: Syntax) -> bool {
    syntax != Syntax::Plain && word.is_ascii() && word.bytes().any(|byte| byte.is_ascii_digit() || byte == b'@')
}
