//! The text of a deletion.
//!
//! An analyzer's terms are generous on purpose, and differ between its versions. So the index only supplies candidates,
//! and the stored text decides: words by the current analyzer, and literals by their spelling and their boundaries.
//!
//! Invariant: a text selects the document that consists of it, or is refused.

mod boundaries;
mod candidates;
mod literal;
mod numbers;
mod signs;

use std::collections::BTreeSet;

use raftsearch_analyzer::{Analyzer, Scratch, Spelling, list_markup};
use raftsearch_model::limits::{MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{Content, Error, FieldWeights, Operator, PLAIN_TEXT_FIELD, Result, Syntax, Text, TextOptions};
use raftsearch_runtime::should_stop;

use self::boundaries::FieldText;
use self::candidates::list_necessary_patterns;
use self::literal::{Literal, find_literals, has_identifier};
use self::numbers::find_sole_number;
use self::signs::{SignedWord, list_signed_words};
use crate::matcher::{FieldMatcher, list_fields};
use crate::syntax::{Item, iterate_items};
use crate::tokens::TokenList;
use crate::{Clause, Role, TextQuery, is_same_field};

/// A literal, and what the text demands of it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Condition {
    literal: Literal,
    field: Option<String>,
    /// All of an unquoted `name:word`, such as `urn:isbn:0451450523`, which matches in any field.
    literal_with_field: Option<Literal>,
    role: Role,
}

impl Condition {
    fn occurs_in(&self, name: &str, text: &FieldText) -> bool {
        (self.field.as_ref().is_none_or(|field| is_same_field(field, name)) && self.literal.occurs_in(text))
            || self.literal_with_field.as_ref().is_some_and(|literal| literal.occurs_in(text))
    }
}

/// The documents that the text of a deletion selects.
pub struct TextSelection {
    analyzer: Analyzer,
    words: TextQuery,
    /// A field of weight 0 selects no document, but an exclusion applies there unless `words` hides the field.
    weights: FieldWeights,
    conditions: BTreeSet<Condition>,
    /// The parts of the text that the analyzer omits as HTML, in lowercase. A document must have each.
    markup: BTreeSet<String>,
    /// A document must have each of them too.
    signed_words: BTreeSet<SignedWord>,
    /// Every selected document matches it in the index. Without one, any document may be selected.
    pub candidate_query: Option<TextQuery>,
}

impl TextSelection {
    /// Parses `text` for a collection with `index_analyzer` and `default_weights`. Fails if it is likely to select more
    /// than was meant.
    pub fn new(
        index_analyzer: Analyzer,
        text: &str,
        options: &TextOptions,
        default_weights: &FieldWeights,
        hidden_fields: &[&str],
        has_filter: bool,
    ) -> Result<Self> {
        let refuse = |reason| Err(Error::invalid_request(format!("`text` is \"{text:.64}\", which {reason}")));
        let analyzer = index_analyzer.to_current_version();
        let operator = if options.operator == Operator::Or { Operator::Or } else { Operator::Whole };
        let hidden_weights = FieldWeights::from_iter(hidden_fields.iter().map(|&name| (name.into(), 0.0)));
        let mut weights = options.field_weights.as_ref().unwrap_or(default_weights).clone();
        weights.extend(hidden_weights.clone());
        let options = &TextOptions { operator, field_weights: None, ..options.clone() };
        let parse = |analyzer, items: &[Item<'_>]| {
            TextQuery::from_items(analyzer, items.iter().copied(), options, &weights, true)
        };
        let query = TextQuery::parse(analyzer, text, options, &weights)?;
        if query.clauses.is_empty() {
            return refuse("has no searchable word");
        } else if !has_filter && query.clauses.iter().all(|clause| clause.role == Role::Excluded) {
            return refuse("only excludes words; to delete all other documents, add the `filter` {}");
        }

        let syntax = if find_sole_number(text).is_some() { Syntax::Plain } else { options.syntax };
        let items = iterate_items(analyzer, text, syntax).take(MAX_QUERY_TERMS + 1);
        let items: Vec<_> = items.map(remove_wildcard).map(|item| (item, FieldText::from_query(item.text))).collect();
        check_limit("the term count of `text`", items.len(), MAX_QUERY_TERMS)?;
        let (mut word_items, mut candidate_items, mut conditions) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut markup, mut signed_words, mut scratch) = (BTreeSet::new(), BTreeSet::new(), Scratch::default());
        for (item, item_text) in &items {
            let (pieces, literals) = split_literals(analyzer, *item, item_text, options);
            // The spelling has decoded character references, which can form further markup.
            let sources = [item.text, &item_text.spelling.text].into_iter().filter(|_| !item.is_excluded);
            markup.extend(sources.flat_map(list_markup).map(str::to_lowercase));
            if !item.is_excluded {
                signed_words.extend(list_signed_words(analyzer, &item_text.spelling.text, has_prefix(item, options)));
            }
            let is_identifier = |found: &Condition| has_identifier(analyzer, &found.literal.text, &mut scratch);
            if item.is_excluded && pieces.is_empty() && literals.is_empty() {
                return refuse("has an exclusion without a searchable word");
            } else if operator == Operator::Or
                && !item.is_excluded
                && (literals.iter().any(is_identifier) || !markup.is_empty() || !signed_words.is_empty())
            {
                return refuse(
                    "has an identifier, a symbol or markup, whose parts would each match under the `operator` \"or\"; send one deletion for each",
                );
            }
            let is_one_literal = pieces.is_empty() && literals.len() == 1;
            if literals.is_empty() || item.is_excluded || (item.is_quoted && !is_one_literal) {
                word_items.push(*item);
            } else {
                word_items.extend(&pieces);
            }
            if !item.is_excluded {
                candidate_items.extend(if literals.is_empty() { vec![*item] } else { pieces });
            }
            if !item.is_excluded || is_one_literal {
                conditions.extend(literals);
            }
        }
        check_limit("the term count of `text`", signed_words.len(), MAX_QUERY_TERMS)?;

        if operator == Operator::Or && conditions.iter().any(|condition| condition.role != Role::Excluded) {
            // Stop words count only in a text without another word, and the parser does not see the literals.
            let mut is_searched = |item: &Item<'_>| {
                let tokens = TokenList::new(analyzer, item.text, &mut scratch).tokens;
                item.get_role(operator) != Role::Optional
                    || item.has_wildcard
                    || tokens.iter().any(|token| token.kind.is_searched())
            };
            word_items.retain(&mut is_searched);
            candidate_items.retain(is_searched);
        }

        let mut candidates = parse(index_analyzer, &candidate_items)?;
        // Version 1 has no term for a stop word, nor for the words of `Name:Müller` or `M&uuml;ller`.
        let mut has_all_terms = index_analyzer.get_version() > 1;
        for condition in conditions.iter().filter(|condition| condition.role != Role::Excluded) {
            has_all_terms &= add_terms(&mut candidates, index_analyzer, condition) || operator != Operator::Or;
        }
        candidates.match_every_language(index_analyzer);
        // In version 2, the term of `O'Brien` is only a prefix of that of `O'Brien's`.
        let names = items.iter().flat_map(|(_, text)| text.spelling.text.split(' ')).filter(|word| word.contains('\''));
        let name_terms = BTreeSet::from_iter(names.flat_map(|name| index_analyzer.analyze_query(name)));
        for pattern in candidates.patterns.iter_mut().filter(|pattern| name_terms.contains(&pattern.term)) {
            if pattern.prefix.as_ref().is_none_or(|prefix| prefix.starts_with(&pattern.term)) {
                pattern.prefix = Some(pattern.term.clone());
            }
        }
        let own_text = create_own_text(text, items.iter().map(|(item, _)| item));
        has_all_terms = has_all_terms && has_all_clauses(index_analyzer, &candidates, &own_text);
        let candidate_query = (has_all_terms && !candidates.clauses.is_empty()).then_some(candidates);
        let words = TextQuery { field_weights: hidden_weights, ..parse(analyzer, &word_items)? };
        let selection = Self { analyzer, words, weights, conditions, markup, signed_words, candidate_query };
        if !selection.remove_restrictions().matches(&Content { text: Some(own_text), ..Content::default() }) {
            return refuse(
                "would not match an identical document, because its words join into a longer number or into markup, or have invisible characters; quote such a part, send it by itself with the `syntax` \"plain\", or delete by id",
            );
        }
        Ok(selection)
    }

    /// Returns the selection without its exclusions and field weights.
    fn remove_restrictions(&self) -> Self {
        let mut words = TextQuery { field_weights: FieldWeights::new(), ..self.words.clone() };
        words.clauses.retain(|clause| clause.role != Role::Excluded);
        let conditions = self.conditions.iter().filter(|condition| condition.role != Role::Excluded).cloned().collect();
        let (weights, markup, signed_words) = (FieldWeights::new(), self.markup.clone(), self.signed_words.clone());
        Self { analyzer: self.analyzer, words, weights, conditions, markup, signed_words, candidate_query: None }
    }

    /// Returns whether the document with `content` is selected. It reads the text and the language.
    pub fn matches(&self, content: &Content) -> bool {
        if should_stop(100 * (self.words.patterns.len() + self.conditions.len())) {
            return false;
        }
        let analyzer =
            self.analyzer.find_document_language(&content.metadata).map_or(self.analyzer, |found| found.analyzer);
        let mut matcher = FieldMatcher::new(analyzer, &self.words);
        let (exclusions, mut missing_clauses): (Vec<_>, Vec<_>) =
            self.words.clauses.iter().partition(|clause| clause.role == Role::Excluded);
        let (excluded_literals, mut missing_literals): (Vec<_>, Vec<_>) =
            self.conditions.iter().partition(|condition| condition.role == Role::Excluded);
        let positive_count = missing_clauses.len() + missing_literals.len();
        let mut missing_markup = Vec::from_iter(&self.markup);
        let mut missing_signed_words = Vec::from_iter(&self.signed_words);
        let fields = content.text.iter().flat_map(list_fields);
        for (name, text) in fields.filter(|(name, _)| self.words.field_weights.get(*name) != Some(&0.0)) {
            if !exclusions.is_empty() {
                let matches = matcher.match_field(name, text);
                if exclusions.iter().any(|clause| matches.has_match(&self.words, clause)) {
                    return false;
                }
            }
            let is_searched = self.weights.get(name) != Some(&0.0);
            if is_searched && !missing_clauses.is_empty() {
                let matches = matcher.match_whole_words(name, text);
                missing_clauses.retain(|clause| !matches.has_match(&self.words, clause));
            }
            if !self.conditions.is_empty() {
                let text = FieldText::new(text);
                if excluded_literals.iter().any(|condition| condition.occurs_in(name, &text)) {
                    return false;
                }
                missing_literals.retain(|condition| !(is_searched && condition.occurs_in(name, &text)));
            }
            if is_searched && !(missing_markup.is_empty() && missing_signed_words.is_empty()) {
                let spelling = Spelling::new(text).text;
                missing_signed_words.retain(|word| !word.occurs_in(&spelling));
                for text in [text.to_lowercase(), spelling] {
                    missing_markup.retain(|markup| should_stop(text.len()) || !text.contains(*markup));
                }
            }
        }
        missing_literals.iter().all(|condition| condition.role == Role::Optional)
            && missing_markup.is_empty()
            && missing_signed_words.is_empty()
            && missing_clauses.iter().all(|clause| clause.role == Role::Optional)
            && (positive_count == 0 || missing_clauses.len() + missing_literals.len() < positive_count)
    }
}

/// Returns the text of the document that consists of the query `text`. If its `items` name fields or exclude words, each
/// required one is a field.
fn create_own_text<'a>(text: &str, items: impl Iterator<Item = &'a Item<'a>> + Clone) -> Text {
    if items.clone().all(|item| item.field.is_none() && !item.is_excluded) {
        return Text::Plain(text.into());
    }
    let create_field = |item: &Item<'_>| (item.field.unwrap_or(PLAIN_TEXT_FIELD).into(), item.text.into());
    Text::Fields(items.filter(|item| !item.is_excluded).map(create_field).collect())
}

/// Returns whether the terms of `text` match each clause of `query`, whatever the weights of its fields.
fn has_all_clauses(analyzer: Analyzer, query: &TextQuery, text: &Text) -> bool {
    let query = TextQuery { field_weights: FieldWeights::new(), ..query.clone() };
    let (mut matcher, mut missing_clauses) = (FieldMatcher::new(analyzer, &query), Vec::from_iter(&query.clauses));
    for (name, text) in list_fields(text).into_iter().take_while(|_| !should_stop(20 * query.patterns.len())) {
        let matches = matcher.match_field(name, text);
        missing_clauses.retain(|clause| !matches.has_match(&query, clause));
    }
    missing_clauses.is_empty()
}

/// Returns `item` without the wildcard in its text. The asterisks of `*spam*` are emphasis, and no wildcard.
fn remove_wildcard(item: Item<'_>) -> Item<'_> {
    let has_wildcard = item.has_wildcard && (item.is_quoted || !item.text.starts_with('*'));
    let text = item.text.strip_suffix('*').filter(|_| has_wildcard && !item.is_quoted).unwrap_or(item.text);
    Item { text, has_wildcard, ..item }
}

fn has_prefix(item: &Item<'_>, options: &TextOptions) -> bool {
    item.has_wildcard || (options.prefix && item.is_unfinished && !item.is_excluded)
}

/// Splits `item`, whose text is `item_text`, into its literals and the pieces with words between them.
fn split_literals<'a>(
    analyzer: Analyzer,
    item: Item<'a>,
    item_text: &'a FieldText,
    options: &TextOptions,
) -> (Vec<Item<'a>>, Vec<Condition>) {
    let has_words = |text| !analyzer.analyze_query(text).is_empty();
    let has_prefix = has_prefix(&item, options);
    let (mut pieces, mut conditions, mut start) = (Vec::new(), Vec::new(), 0);
    let spelling = item_text.spelling.text.as_str();
    let mut ranges = find_literals(analyzer, item_text, has_prefix).into_iter().peekable();
    while let Some(range) = ranges.next() {
        let text = &spelling[start..range.start];
        pieces.push(Item { text, text_with_field: None, has_wildcard: false, is_unfinished: false, ..item });
        let is_prefix = has_prefix && ranges.peek().is_none() && !has_words(&spelling[range.end..]);
        let label = item.field.filter(|_| item.text_with_field.is_some() && start == 0);
        let add_label =
            |label| Literal::new(&format!("{}:{}", Spelling::new(label).text, &spelling[..range.end]), is_prefix);
        conditions.push(Condition {
            literal: Literal::new(&spelling[range.clone()], is_prefix),
            field: item.field.map(Into::into),
            literal_with_field: label.map(add_label),
            role: item.get_role(options.operator),
        });
        start = range.end;
    }
    pieces.push(Item { text: &spelling[start..], text_with_field: None, ..item });
    pieces.retain(|piece| has_words(piece.text));
    (pieces, conditions)
}

/// Adds the clauses that `condition` implies to `query`, as far as its size allows. Returns whether it has added any.
fn add_terms(query: &mut TextQuery, analyzer: Analyzer, condition: &Condition) -> bool {
    const MAX_PATTERNS: usize = 256;
    let (role, clause_count) = (condition.role, query.clauses.len());
    let max_count = if role == Role::Optional { 1 } else { usize::MAX };
    for patterns in list_necessary_patterns(analyzer, &condition.literal).into_iter().take(max_count) {
        if query.patterns.len() >= MAX_PATTERNS {
            break;
        }
        let mut indexes = patterns.into_iter().map(|pattern| {
            query
                .patterns
                .iter()
                .position(|other| *other == pattern)
                .unwrap_or_else(|| query.push_pattern(pattern, false))
        });
        let words = Vec::from_iter(indexes.next().map(|index| (index, 0)));
        let alternatives = indexes.collect();
        query.clauses.push(Clause { role, words, alternatives });
    }
    query.clauses.len() > clause_count
}
