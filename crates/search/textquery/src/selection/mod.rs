//! The text of a deletion.
//!
//! An analyzer's terms are generous on purpose, and differ between its versions, so only the stored text decides. The
//! text is one literal, or one for each word if the request asks for that.
//!
//! Invariant: a document that has the letters and digits of the literals in a text or in its metadata is selected or
//! undecided, unless an exclusion applies to it. What would spare a document in a text makes it undecided in its metadata
//! or in an encoding.

mod ambiguity;
mod boundaries;
mod document;
mod encodings;
mod field_probe;
mod literal;
mod numbers;

use std::collections::BTreeSet;

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::limits::{MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{
    Content, Error, FieldWeights, Fuzziness, HiddenFields, Operator, Result, SearchRequest, Syntax, TextCondition,
    TextOptions,
};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use self::ambiguity::find_ambiguity;
pub use self::document::StoredDocument;
use self::encodings::has_decoding;
pub use self::field_probe::FieldProbe;
use self::literal::{Literal, SENTENCE_PUNCTUATION, StoredField};
use self::numbers::is_group_separator;
use crate::matcher::FieldMatcher;
use crate::syntax::{Item, is_drive_path, iterate_items, unescape_quotation};
use crate::tokens::TokenList;
use crate::{Role, TextQuery, is_same_field};

/// What a text decides about a document. The minimum of several verdicts is their conjunction, and the maximum their
/// disjunction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// The document lacks the text.
    #[default]
    Spared,
    /// It has the text's sequence of letters and digits, but not the text whole and as written.
    Undecided,
    /// It has the text.
    Selected,
}

/// The name and the text of each field and chunk that is not hidden.
type Fields<'a> = [&'a (&'a str, StoredField<'a>)];
/// Tests the path and the text of a metadata value.
type TextPredicate<'a> = dyn FnMut(&str, &str) -> bool + 'a;

/// Where a deletion has a text.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Usage {
    Text { has_filter: bool },
    Condition { joins_words: bool },
    NegatedCondition,
}

/// A literal, and what the text demands of it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Condition {
    role: Role,
    literal: Literal,
    field: Option<String>,
    /// All of an unquoted `name:word`, such as `urn:isbn:0451450523`, which matches in any field.
    literal_with_field: Option<Literal>,
}

impl Condition {
    /// Makes a literal such as `2fa:true` or `note=keep`, in which a search sees no field name, match in that field too.
    /// A time, a URL, a path and `std::vec` stay text.
    fn infer_field(&mut self) {
        let Some((name, value)) = self.literal.text.split_once([':', '=']) else { return };
        let is_text = name.is_empty()
            || value.trim_start_matches('=').is_empty()
            || (name.ends_with(char::is_numeric) && value.starts_with(char::is_numeric))
            || value.starts_with(':')
            || value.starts_with("//")
            || is_drive_path(name, value);
        if !is_text {
            let literal = Literal::new(value, self.literal.is_prefix);
            self.field = Some(name.into());
            self.literal_with_field = Some(std::mem::replace(&mut self.literal, literal));
        }
    }

    fn classify_field(&self, name: &str, text: &StoredField<'_>) -> Verdict {
        let is_in_field = self.field.as_ref().is_none_or(|field| is_same_field(field, name));
        let literals = is_in_field.then_some(&self.literal).into_iter().chain(&self.literal_with_field);
        literals.map(|literal| literal.classify_field(text)).max().unwrap_or_default()
    }
}

/// The documents that the text of a deletion selects.
#[derive(Clone, Serialize, Deserialize)]
pub struct TextSelection {
    conditions: BTreeSet<Condition>,
    /// Adjacent words. A document that has them only apart is undecided.
    pieces: Vec<Condition>,
    /// The words that spare a document. They also do so where they match in a search, as another form of a word does.
    exclusions: TextQuery,
    /// Whether the documents without the text are selected, so that its exclusions select, and its other words spare.
    is_negated: bool,
    /// The fields of weight 0. Such a field makes a document at most undecided, but an exclusion applies there.
    weights: FieldWeights,
    hidden_fields: HiddenFields,
}

impl TextSelection {
    /// Parses `text` for a collection with `analyzer` and `default_weights`. It is divided into words unless the operator
    /// is [`Operator::Whole`]. Fails if it is likely to select more than was meant.
    pub fn new(
        analyzer: Analyzer,
        text: &str,
        options: &TextOptions,
        default_weights: &FieldWeights,
        hidden_fields: &HiddenFields,
        has_filter: bool,
    ) -> Result<Self> {
        Self::parse(analyzer, text, options, default_weights, hidden_fields, Usage::Text { has_filter })
    }

    /// Parses a `condition` of the filter of `request`, or with `is_negated` its negation. Unless `request` names an
    /// operator or a syntax, adjacent words select only in one piece.
    pub fn from_condition(
        analyzer: Analyzer,
        condition: &TextCondition,
        is_negated: bool,
        request: &SearchRequest,
        default_weights: &FieldWeights,
    ) -> Result<Self> {
        let weights = request.text_options.field_weights.as_ref().unwrap_or(default_weights);
        let usage = match request.text_options.operator {
            _ if is_negated => Usage::NegatedCondition,
            operator => Usage::Condition { joins_words: operator == Operator::Whole },
        };
        Self::parse(analyzer, &condition.text, &condition.options, weights, &request.hidden_fields, usage)
    }

    fn parse(
        analyzer: Analyzer,
        text: &str,
        options: &TextOptions,
        default_weights: &FieldWeights,
        hidden_fields: &HiddenFields,
        usage: Usage,
    ) -> Result<Self> {
        let (has_filter, is_negated) = (usage != Usage::Text { has_filter: false }, usage == Usage::NegatedCondition);
        let name = if matches!(usage, Usage::Text { .. }) { "text" } else { "$text" };
        let refuse = |reason: &str| Err(Error::invalid_request(format!("`{name}` is \"{text:.64}\", which {reason}")));
        let (analyzer, no_weights) = (analyzer.to_current_version(), FieldWeights::new());
        let weights = options.field_weights.as_ref().unwrap_or(default_weights).iter();
        let weights = weights.filter(|(_, weight)| **weight == 0.0).map(|(name, _)| (name.clone(), 0.0)).collect();
        let options = &TextOptions { field_weights: None, ..options.clone() };
        let query = TextQuery::parse(analyzer, text, options, &no_weights)?;
        if query.clauses.is_empty() {
            return refuse("has no searchable word");
        } else if !has_filter && query.clauses.iter().all(|clause| clause.role == Role::Excluded) {
            return refuse("only excludes words; to delete all other documents, add the `filter` {}");
        } else if options.fuzziness != Fuzziness::default() {
            return refuse("a deletion matches as written; remove `fuzziness`, or scroll with it and delete by id");
        }

        let items = split_items(analyzer, text, options);
        check_limit("the term count of `text`", items.len(), MAX_QUERY_TERMS)?;
        let joins_words = usage == Usage::Condition { joins_words: true };
        if let Some(reason) = find_ambiguity(&items, options, is_negated) {
            return refuse(&reason);
        }
        let items = Vec::from_iter(items.into_iter().map(remove_wildcard));
        let (mut conditions, mut stop_words, mut scratch) = (BTreeSet::new(), Vec::new(), Scratch::default());
        for group in items.chunk_by(continues_number) {
            let (item, mut condition) = (group[0], create_condition(group, options));
            if item.is_excluded != is_negated && !item.is_quoted && item.field.is_none() {
                condition.infer_field();
            }
            let tokens = TokenList::new(analyzer, item.text, &mut scratch).tokens;
            let is_searched = condition.literal.is_prefix || tokens.iter().any(|token| token.kind.is_searched());
            match condition.role {
                Role::Excluded if tokens.is_empty() => return refuse("has an exclusion without a searchable word"),
                Role::Optional if group.len() > 1 => {
                    return refuse("has digit groups that may be one number; quote them, or separate them by commas");
                }
                Role::Optional if tokens.is_empty() => {}
                Role::Optional if !is_searched => stop_words.push(condition),
                _ if tokens.is_empty() && condition.literal.text.is_empty() => {
                    return refuse("has an empty quotation or word; fill or remove it");
                }
                _ => drop(conditions.insert(condition)),
            }
        }
        // As in a search, a stop word is an alternative only in a text without another word.
        if conditions.iter().all(|condition| condition.role == Role::Excluded) {
            conditions.extend(stop_words);
        }
        let is_positive = |role| role != Role::Excluded;
        if query.clauses.iter().any(|it| is_positive(it.role)) && !conditions.iter().any(|it| is_positive(it.role)) {
            return refuse("has no searchable word");
        }
        let excluded_items = items.iter().copied().filter(|item| item.is_excluded != is_negated);
        let exclusions = TextQuery::from_items(analyzer, excluded_items, options, &no_weights)?;
        let is_word = |item: &Item<'_>| !item.is_quoted && !item.is_excluded && item.field.is_none();
        let runs = items.chunk_by(|earlier, later| is_word(earlier) && is_word(later) && !earlier.has_wildcard);
        let runs = runs.filter(|run| run.len() > 1 && joins_words);
        let pieces = runs.map(|run| create_condition(run, options)).collect();
        Ok(Self { conditions, pieces, exclusions, is_negated, weights, hidden_fields: hidden_fields.clone() })
    }

    /// Returns the verdict on `document` in a collection with `analyzer`. The hidden fields do not count, and if there
    /// are any, no metadata does.
    pub fn classify_document(&self, analyzer: Analyzer, document: &StoredDocument<'_>) -> Verdict {
        let is_visible = |name: &str| self.hidden_fields.iterate_text_fields().all(|hidden| hidden != name);
        let fields = Vec::from_iter(document.fields.iter().filter(|(name, _)| is_visible(name)));
        match self.classify_texts(analyzer, document, &fields) {
            Verdict::Selected if self.may_be_spared(analyzer, document, &fields) => Verdict::Undecided,
            verdict => verdict,
        }
    }

    /// Returns the count of the literals, or that of the exclusions' terms if it is greater.
    pub fn count_terms(&self) -> usize {
        let word_count = self.exclusions.clauses.iter().map(|clause| clause.words.len()).sum();
        self.conditions.len().max(self.exclusions.patterns.len()).max(word_count)
    }

    fn iterate_sparing_conditions(&self) -> impl Iterator<Item = &Condition> {
        self.conditions.iter().filter(|condition| self.is_sparing(condition))
    }

    /// Returns whether a match of `condition` keeps a document from deletion.
    fn is_sparing(&self, condition: &Condition) -> bool {
        (condition.role == Role::Excluded) != self.is_negated
    }

    fn has_metadata_value(&self, document: &StoredDocument<'_>, is_match: &mut TextPredicate<'_>) -> bool {
        self.hidden_fields.is_empty() && document.has_metadata_value(is_match)
    }

    /// Returns whether a metadata value or a decoded text of `document` would spare it as one of its `fields`.
    fn may_be_spared(&self, analyzer: Analyzer, document: &StoredDocument<'_>, fields: &Fields<'_>) -> bool {
        let conditions = Vec::from_iter(self.iterate_sparing_conditions());
        if conditions.is_empty() {
            return false;
        }
        let mut has_excluded_word = self.create_exclusion_matcher(analyzer, document.content);
        let mut is_sparing = |name: &str, text: &str| {
            let field = StoredField::without_decodings(text);
            has_excluded_word(name, text)
                || conditions.iter().any(|it| !should_stop(50) && it.classify_field(name, &field) == Verdict::Selected)
        };
        fields.iter().any(|(name, text)| has_decoding(&text.source, &mut |text| is_sparing(name, text)))
            || self.hidden_fields.is_empty()
                && document.has_sparing_metadata(&mut |key, text| {
                    let name = StoredField::without_decodings(text);
                    let is_in_name = |it: &&Condition| it.field.is_none() && it.literal.is_in_name(&name);
                    // `-status:open` may have been meant for the metadata.
                    conditions.iter().any(|it| it.field.as_ref().is_some_and(|name| is_same_field(name, key)))
                        || conditions.iter().any(is_in_name)
                        || is_sparing(key, text)
                        || has_decoding(text, &mut |text| is_sparing(key, text))
                })
    }

    fn classify_texts(&self, analyzer: Analyzer, document: &StoredDocument<'_>, fields: &Fields<'_>) -> Verdict {
        for (_, text) in fields.iter().take_while(|_| !should_stop(50)) {
            let conditions = self.conditions.iter().chain(&self.pieces);
            text.search_literals(conditions.flat_map(|it| [&it.literal].into_iter().chain(&it.literal_with_field)));
        }
        let has_excluded_word = || {
            !self.exclusions.clauses.is_empty() && {
                let mut is_match = self.create_exclusion_matcher(analyzer, document.content);
                fields.iter().any(|(name, text)| is_match(name, &text.source))
            }
        };
        let is_outside_texts = |condition: &Condition| {
            let is_identifier = condition.literal.is_identifier();
            let has_match = |name: &str, text: &StoredField<'_>| condition.classify_field(name, text) > Verdict::Spared;
            // A part of a value, such as the `lose` of `closed`, keeps no document from deletion. The literal with its
            // field has the letters and digits of the literal.
            (is_identifier || !self.is_sparing(condition))
                && (is_identifier && has_match("", &document.id)
                    || document.get_metadata_alphanumerics().is_none_or(|it| condition.literal.is_in_alphanumerics(it))
                        && self.has_metadata_value(document, &mut |key, text| has_match(key, &StoredField::new(text))))
        };
        let classify_condition = |condition: &Condition| {
            let is_searched = |name| self.is_sparing(condition) || self.weights.get(name) != Some(&0.0);
            let get_max_verdict = |name| if is_searched(name) { Verdict::Selected } else { Verdict::Undecided };
            let fields = fields.iter().take_while(|_| !should_stop(50));
            let verdicts = fields.map(|(name, text)| condition.classify_field(name, text).min(get_max_verdict(*name)));
            match verdicts.max().unwrap_or_default() {
                Verdict::Spared if is_outside_texts(condition) => Verdict::Undecided,
                verdict => verdict,
            }
        };
        let select_role = |role| self.conditions.iter().filter(move |condition| condition.role == role);
        let verdict = (select_role(Role::Required).chain(select_role(Role::Mandatory)).map(classify_condition).min())
            .or_else(|| select_role(Role::Optional).map(classify_condition).max())
            .unwrap_or(Verdict::Selected);
        if self.is_negated {
            let is_absent = verdict != Verdict::Selected && !has_excluded_word();
            let absence = match verdict {
                Verdict::Spared if is_absent => Verdict::Selected,
                _ if is_absent => Verdict::Undecided,
                _ => Verdict::Spared,
            };
            return select_role(Role::Excluded).map(classify_condition).fold(absence, Verdict::max);
        }
        if verdict == Verdict::Spared || has_excluded_word() {
            return Verdict::Spared;
        }
        let negate_condition = |condition: &Condition| match classify_condition(condition) {
            Verdict::Selected => Verdict::Spared,
            // The letters of a word occur in many others, but those of an address or a phone number do not.
            Verdict::Undecided if condition.literal.is_identifier() => Verdict::Undecided,
            _ => Verdict::Selected,
        };
        let pieces = self.pieces.iter().map(|piece| classify_condition(piece).max(Verdict::Undecided));
        select_role(Role::Excluded).map(negate_condition).chain(pieces).fold(verdict, Verdict::min)
    }

    /// Returns a function that takes the name and the text of one field after another. It returns whether a search finds
    /// one of `exclusions` in those so far, or in a negated text all of them.
    fn create_exclusion_matcher(&self, analyzer: Analyzer, content: &Content) -> impl FnMut(&str, &str) -> bool {
        let analyzer = analyzer.to_current_version();
        let language = analyzer.find_document_language(&content.metadata);
        let language = language.filter(|_| self.hidden_fields.check_multilingual_text().is_ok());
        let mut matcher = FieldMatcher::new(language.map_or(analyzer, |found| found.analyzer), &self.exclusions);
        let mut unmatched = Vec::from_iter(&self.exclusions.clauses);
        move |name, text| {
            let matches = matcher.match_field(name, text);
            unmatched.retain(|clause| !matches.has_match(&self.exclusions, clause));
            unmatched.len() < self.exclusions.clauses.len() && (!self.is_negated || unmatched.is_empty())
        }
    }
}

/// Returns the items of `text`, or at least more than [`MAX_QUERY_TERMS`].
fn split_items<'a>(analyzer: Analyzer, text: &'a str, options: &TextOptions) -> Vec<Item<'a>> {
    let items = iterate_items(analyzer, text, options.syntax);
    if options.operator == Operator::Whole || options.syntax != Syntax::Plain {
        return items.take(MAX_QUERY_TERMS + 1).collect();
    }
    let words = text.split_whitespace().take(MAX_QUERY_TERMS + 1);
    let mut items = Vec::from_iter(words.map(|text| Item { source: text, text, ..Item::default() }));
    if let Some(last) = items.last_mut() {
        last.is_unfinished = !text.ends_with(char::is_whitespace);
    }
    items
}

/// Returns `item` without the wildcard in its text. The asterisks of `*spam*` are emphasis, and no wildcard.
fn remove_wildcard(item: Item<'_>) -> Item<'_> {
    let has_wildcard = item.has_wildcard && (item.is_quoted || !item.text.starts_with('*'));
    let text = item.text.strip_suffix('*').filter(|_| has_wildcard && !item.is_quoted).unwrap_or(item.text);
    Item { text, has_wildcard, ..item }
}

/// Returns whether `earlier` and `later` are adjacent digit groups, which stay one literal.
fn continues_number(earlier: &Item<'_>, later: &Item<'_>) -> bool {
    let is_in_number = |next: char| next.is_numeric() || next == '+' || is_group_separator(next);
    [earlier, later].iter().all(|item| !item.is_quoted && !item.is_excluded)
        && !earlier.has_wildcard
        && later.field.is_none()
        && earlier.text.chars().chain(later.text.trim_end_matches(SENTENCE_PUNCTUATION).chars()).all(is_in_number)
}

/// Returns the condition of `group`, which is one item or adjacent ones.
fn create_condition(group: &[Item<'_>], options: &TextOptions) -> Condition {
    let (first, last) = (group[0], group[group.len() - 1]);
    let is_prefix = last.has_wildcard || (options.prefix && last.is_unfinished && !last.is_excluded);
    let text = Vec::from_iter(group.iter().map(|item| item.text)).join(" ");
    let text = if first.is_quoted { unescape_quotation(&text) } else { text };
    let keeps_punctuation = is_prefix || first.is_quoted || options.operator == Operator::Whole;
    let text = if keeps_punctuation { &text } else { text.trim_end_matches(SENTENCE_PUNCTUATION) };
    let label = first.field.filter(|_| first.text_with_field.is_some());
    Condition {
        role: first.get_role(options.operator),
        literal: Literal::new(text, is_prefix),
        field: first.field.map(Into::into),
        literal_with_field: label.map(|label| Literal::new(&format!("{label}:{text}"), is_prefix)),
    }
}
