//! Filters with the conditions that columns cannot answer: `$id`, `$text` and `$elemMatch`.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use raftsearch_model::{Filter, FormatVersion, Metadata, Predicate, Scalar};
use raftsearch_runtime::should_stop;
use serde_json::value::RawValue;

use crate::filter::{Node, ValueSet, compile_condition, compile_necessary_condition};
use crate::value::{ColumnKey, Tag, encode_scalar, encode_text};
use crate::{CompiledFilter, ParsedRow};

const PARSE_COST_NS_PER_BYTE: usize = 10;

/// A compiled filter. Without `$id`, `$text` and `$elemMatch`, it is one [`DocumentFilter::Columns`].
#[derive(Clone, Debug)]
pub enum DocumentFilter {
    /// A filter on the metadata's columns.
    Columns(CompiledFilter),
    /// A condition on the id.
    Id(IdFilter),
    /// A condition on one element of a list.
    Element(ElementFilter),
    /// The [`raftsearch_model::TextCondition::encoded_query`] of a condition on the text, which needs an index.
    Text(Vec<u8>),
    /// Every filter matches. The cheaper ones come first.
    And(Vec<DocumentFilter>),
    /// At least one filter matches.
    Or(Vec<DocumentFilter>),
    /// The filter does not match.
    Not(Box<DocumentFilter>),
}

/// A set of ids.
#[derive(Clone, Debug)]
pub struct IdFilter {
    values: ValueSet,
    /// Whether `values` has the numbers that the ids spell.
    is_numeric: bool,
}

/// Columns do not tell the elements of a list apart, so this condition reads the metadata's JSON.
#[derive(Clone, Debug)]
pub struct ElementFilter {
    /// Every matching document satisfies it.
    pub necessary_condition: CompiledFilter,
    key: String,
    filter: Box<DocumentFilter>,
}

/// The metadata, or an element of the list at `key`.
#[derive(Clone, Copy)]
struct Subject<'a> {
    key: Option<&'a str>,
    json: &'a str,
}

impl DocumentFilter {
    /// Compiles `filter`, whose relative times are resolved, by the rules of `version`.
    pub fn new(filter: &Filter, version: FormatVersion) -> Self {
        let from_node = |node| Self::Columns(CompiledFilter::new(node));
        let combine = |filters: &[Filter], combine_nodes: fn(_) -> Node, combine_others: fn(_) -> Self| {
            let (mut nodes, mut others) = (Vec::new(), Vec::new());
            for filter in filters {
                match Self::new(filter, version) {
                    Self::Columns(compiled) => nodes.push(compiled.root),
                    other => others.push(other),
                }
            }
            if others.is_empty() {
                return from_node(combine_nodes(nodes));
            }
            others.extend((!nodes.is_empty()).then(|| from_node(combine_nodes(nodes))));
            others.sort_by_key(|filter| match filter {
                Self::Columns(_) => 0,
                Self::Id(_) => 1,
                Self::Text(_) => 2,
                _ => 3,
            });
            combine_others(others)
        };
        match filter {
            Filter::And(filters) | Filter::Or(filters) if filters.len() == 1 => Self::new(&filters[0], version),
            Filter::And(filters) => combine(filters, Node::And, Self::And),
            Filter::Or(filters) => combine(filters, Node::Or, Self::Or),
            Filter::Not(filter) => match Self::new(filter, version) {
                Self::Columns(compiled) => from_node(Node::Not(Box::new(compiled.root))),
                other => Self::Not(Box::new(other)),
            },
            Filter::Condition { key, predicate } => from_node(compile_condition(key, predicate, version)),
            Filter::Versioned(version, filter) => Self::new(filter, *version),
            Filter::Restriction(filter) => Self::new(filter, version),
            Filter::Id(predicate) => Self::Id(IdFilter::new(predicate, version)),
            Filter::Text(condition) => Self::Text(condition.encoded_query.clone()),
            Filter::ElementMatch { key, filter: element_filter } => Self::Element(ElementFilter {
                necessary_condition: CompiledFilter::new(compile_necessary_condition(filter, version)),
                key: key.clone(),
                filter: Box::new(Self::new(element_filter, version)),
            }),
        }
    }

    /// Returns whether the document with `id` and `metadata`, and without text, satisfies the filter.
    pub fn matches(&self, id: &str, metadata: &Metadata) -> bool {
        self.matches_subject(id, Subject { key: None, json: metadata.as_json() })
    }

    fn matches_subject(&self, id: &str, subject: Subject<'_>) -> bool {
        let column = subject.key.map_or(ColumnKey::ROOT, |key| ColumnKey::ROOT.join_path(key));
        self.matches_row(id, subject, &LazyCell::new(|| ParsedRow::from_json(column, subject.json)))
    }

    fn matches_row(
        &self,
        id: &str,
        subject: Subject<'_>,
        row: &LazyCell<ParsedRow, impl FnOnce() -> ParsedRow>,
    ) -> bool {
        match self {
            Self::Columns(filter) => row.matches(filter),
            Self::Id(filter) => filter.contains(id),
            Self::Element(filter) => filter.matches_subject(subject),
            Self::Text(_) => false,
            Self::And(filters) => filters.iter().all(|filter| filter.matches_row(id, subject, row)),
            Self::Or(filters) => filters.iter().any(|filter| filter.matches_row(id, subject, row)),
            Self::Not(filter) => !filter.matches_row(id, subject, row),
        }
    }
}

impl IdFilter {
    fn new(predicate: &Predicate, version: FormatVersion) -> Self {
        if let [bound @ (Scalar::Integer(_) | Scalar::Float(_))] = predicate.get_operands()
            && !matches!(predicate, Predicate::In(_))
            && version >= FormatVersion::V5
        {
            return Self { values: ValueSet::from_comparison(predicate, encode_scalar(bound)), is_numeric: true };
        }
        let ids = predicate.get_operands().iter().filter_map(|operand| operand.as_str());
        let mut ids = ids.map(|id| encode_text(Tag::String, id));
        let values = match predicate {
            Predicate::Exists => ValueSet::build_prefix_range(Tag::String, "").into(),
            Predicate::Prefix(prefix) => ValueSet::build_prefix_range(Tag::String, prefix).into(),
            Predicate::In(_) => ValueSet::from_points(ids),
            _ => ids.next().map_or(ValueSet::Points(Vec::new()), |bound| ValueSet::from_comparison(predicate, bound)),
        };
        Self { values, is_numeric: false }
    }

    /// Returns whether the set has `id`.
    pub fn contains(&self, id: &str) -> bool {
        if self.is_numeric {
            return parse_id_number(id).is_some_and(|number| self.values.contains(&encode_scalar(&number)));
        }
        self.values.contains(&encode_text(Tag::String, id))
    }

    /// Returns the ids, unless the set is a range.
    pub fn list_ids(&self) -> Option<impl ExactSizeIterator<Item = &str>> {
        let ValueSet::Points(points) = &self.values else { return None };
        Some(points.iter().map(|point| str::from_utf8(&point[1..]).expect("it encodes a string")))
    }
}

/// Returns the decimal number that `id` spells. An exponent does not count, because a hexadecimal id such as `12e4` has one.
fn parse_id_number(id: &str) -> Option<Scalar> {
    let is_decimal = id.bytes().all(|byte| byte.is_ascii_digit() || matches!(byte, b'-' | b'.'));
    let parse_float = || id.parse().ok().filter(|number: &f64| number.is_finite()).map(Scalar::Float);
    is_decimal.then(|| id.parse().ok().map(Scalar::Integer).or_else(parse_float))?
}

impl ElementFilter {
    /// Returns whether an element of a list in `metadata` satisfies the condition.
    pub fn matches(&self, metadata: &Metadata) -> bool {
        self.matches_subject(Subject { key: None, json: metadata.as_json() })
    }

    fn matches_subject(&self, subject: Subject<'_>) -> bool {
        match subject.key {
            None => self.matches_below(subject.json, Some(&self.key)),
            Some(key) => strip_key(&self.key, key).is_some_and(|path| self.matches_below(subject.json, path)),
        }
    }

    /// Tests the lists at `path` below `json`, or `json` itself if there is no `path`.
    fn matches_below(&self, json: &str, path: Option<&str>) -> bool {
        if should_stop(json.len() * PARSE_COST_NS_PER_BYTE) {
            return false;
        }
        if json.starts_with('[') {
            let elements: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
            return elements.iter().take_while(|_| !should_stop(0)).any(|element| match path {
                None => self.filter.matches_subject("", Subject { key: Some(&self.key), json: element.get() }),
                Some(_) => self.matches_below(element.get(), path),
            });
        }
        let Some(path) = path.filter(|_| json.starts_with('{')) else { return false };
        let entries: BTreeMap<String, &RawValue> = serde_json::from_str(json).unwrap_or_default();
        entries
            .iter()
            .any(|(key, value)| strip_key(path, key).is_some_and(|rest| self.matches_below(value.get(), rest)))
    }
}

/// Returns `Some(None)` if `path` is `key`, and `Some(Some(rest))` if it is `key.rest`.
fn strip_key<'a>(path: &'a str, key: &str) -> Option<Option<&'a str>> {
    let rest = path.strip_prefix(key)?;
    if rest.is_empty() { Some(None) } else { rest.strip_prefix('.').map(Some) }
}
