//! Compiles a filter into ranges of encoded values.

use std::ops::{Range, RangeInclusive};

use raftsearch_model::{Filter, FormatVersion, Period, Predicate, Scalar, Timestamp};

use crate::row::compute_signature;
use crate::value::{ColumnKey, Tag, encode_instant, encode_scalar, encode_text, encode_to_vec};
use crate::version1;

/// A filter in the form that rows and columns evaluate. Compile it once per search, through [`crate::DocumentFilter`].
#[derive(Clone, Debug)]
pub struct CompiledFilter {
    pub(crate) root: Node,
    /// Bits that the signature of every matching row has.
    required_signature: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Node {
    And(Vec<Node>),
    Or(Vec<Node>),
    Not(Box<Node>),
    /// Some value of `column` is in `values`.
    Condition {
        column: ColumnKey,
        values: ValueSet,
    },
    /// The instant of some timestamp of `column` is in `values`.
    Instants {
        column: ColumnKey,
        instant_columns: [ColumnKey; 2],
        values: ValueSet,
    },
    /// Some string of `column` that is no timestamp is in `values`.
    Strings {
        column: ColumnKey,
        values: ValueSet,
    },
    /// Some string of `column` is a year or a month that starts on one of the Julian `days`.
    Periods {
        column: ColumnKey,
        days: Range<i32>,
    },
}

/// Returns whether the encoded `value` satisfies a [`Node::Periods`].
pub(crate) fn is_period_within(value: &[u8], days: &Range<i32>) -> bool {
    let text = value.strip_prefix(&[Tag::String as u8]).and_then(|text| str::from_utf8(text).ok());
    text.and_then(Period::parse).is_some_and(|period| days.contains(period.get_days().start()))
}

impl Node {
    pub(crate) fn from_instants(column: ColumnKey, values: ValueSet) -> Self {
        Self::Instants { column, instant_columns: column.to_instant_columns(), values }
    }

    pub(crate) fn from_presence(column: ColumnKey) -> Self {
        Self::Condition { column, values: (Vec::new()..vec![u8::MAX]).into() }
    }
}

/// A set of encoded values.
#[derive(Clone, Debug)]
pub(crate) enum ValueSet {
    /// These values, which are sorted and distinct.
    Points(Vec<Vec<u8>>),
    /// The values in these ranges, which are sorted and disjoint.
    Ranges(Vec<Range<Vec<u8>>>),
}

impl From<Range<Vec<u8>>> for ValueSet {
    fn from(range: Range<Vec<u8>>) -> Self {
        Self::Ranges(Vec::from([range]))
    }
}

impl ValueSet {
    pub(crate) fn from_points(points: impl Iterator<Item = Vec<u8>>) -> Self {
        let mut points: Vec<_> = points.collect();
        points.sort_unstable();
        points.dedup();
        Self::Points(points)
    }

    /// Returns the strings with `tag` that start with `prefix`. No byte of UTF-8 is 0xff.
    pub(crate) fn build_prefix_range(tag: Tag, prefix: &str) -> Range<Vec<u8>> {
        encode_text(tag, prefix)..[&encode_text(tag, prefix)[..], &[u8::MAX]].concat()
    }

    /// Returns the values with the tag of `bound` that satisfy the comparison `predicate` against `bound`.
    pub(crate) fn from_comparison(predicate: &Predicate, bound: Vec<u8>) -> Self {
        let tag = bound[0];
        match predicate {
            Predicate::Greater(_) => find_successor(bound)..vec![tag + 1],
            Predicate::GreaterOrEqual(_) => bound..vec![tag + 1],
            Predicate::LessOrEqual(_) => vec![tag]..find_successor(bound),
            _ => vec![tag]..bound,
        }
        .into()
    }

    /// Returns the instants of `periods`. Two periods are disjoint, or one contains the other.
    fn from_periods(mut periods: Vec<RangeInclusive<i128>>) -> Self {
        periods.sort_unstable_by_key(|period| (*period.start(), -period.end()));
        periods.dedup_by(|later, earlier| later.end() <= earlier.end());
        let encode = |&instant| encode_to_vec(|output| encode_instant(instant, output));
        Self::Ranges(
            periods.iter().map(|period| encode(period.start())..find_successor(encode(period.end()))).collect(),
        )
    }

    #[inline(always)]
    pub(crate) fn contains(&self, value: &[u8]) -> bool {
        match self {
            Self::Points(points) => points.binary_search_by(|point| point.as_slice().cmp(value)).is_ok(),
            Self::Ranges(ranges) => {
                let index = ranges.partition_point(|range| range.end.as_slice() <= value);
                ranges.get(index).is_some_and(|range| range.start.as_slice() <= value)
            }
        }
    }
}

/// Returns the smallest byte string that is greater than `value`.
fn find_successor(mut value: Vec<u8>) -> Vec<u8> {
    value.push(0);
    value
}

impl CompiledFilter {
    pub(crate) fn new(root: Node) -> Self {
        Self { required_signature: compute_required_signature(&root), root }
    }

    /// Returns the bits that the [`crate::ParsedRow::get_signature`] of every matching row has.
    pub fn get_required_signature(&self) -> u64 {
        self.required_signature
    }

    /// Returns false if no row whose [`crate::ParsedRow::get_signature`] is `signature` matches.
    #[inline]
    pub fn may_match(&self, signature: u64) -> bool {
        signature & self.required_signature == self.required_signature
    }
}

pub(crate) fn compile_condition(key: &str, predicate: &Predicate, version: FormatVersion) -> Node {
    let column = ColumnKey::ROOT.join_path(key);
    match predicate {
        Predicate::Exists => Node::from_presence(column),
        Predicate::Prefix(prefix) => {
            let ranges = [Tag::Rfc3339Text, Tag::String].map(|tag| ValueSet::build_prefix_range(tag, prefix));
            Node::Condition { column, values: ValueSet::Ranges(ranges.into()) }
        }
        Predicate::In(operands) if version == FormatVersion::V1 => version1::compile_equality(column, operands),
        Predicate::In(operands) => compile_equality(column, operands),
        Predicate::Greater(operand)
        | Predicate::GreaterOrEqual(operand)
        | Predicate::Less(operand)
        | Predicate::LessOrEqual(operand) => match operand.as_str().and_then(Period::parse) {
            _ if version == FormatVersion::V1 => version1::compile_comparison(column, predicate, operand),
            Some(month) if version >= FormatVersion::V3 && month.is_usual_month() => {
                compile_month(column, predicate, month)
            }
            _ => compile_comparison(column, predicate, operand),
        },
    }
}

fn compile_equality(column: ColumnKey, operands: &[Scalar]) -> Node {
    let mut periods = Vec::new();
    let other_operands = operands.iter().filter(|operand| {
        let timestamp = operand.as_str().and_then(Timestamp::parse);
        periods.extend(timestamp.map(Timestamp::get_period));
        // Where a segment of version 2 stores another instant, the string itself still matches.
        timestamp.is_none_or(|timestamp| timestamp.get_stored_instant(FormatVersion::V2) != timestamp.get_instant())
    });
    let condition = Node::Condition { column, values: ValueSet::from_points(other_operands.map(encode_scalar)) };
    let instants = (!periods.is_empty()).then(|| Node::from_instants(column, ValueSet::from_periods(periods)));
    let absence = operands.contains(&Scalar::Null).then(|| Node::Not(Box::new(Node::from_presence(column))));
    if instants.is_none() && absence.is_none() {
        return condition;
    }
    Node::Or([condition].into_iter().chain(instants).chain(absence).collect())
}

fn compile_month(column: ColumnKey, predicate: &Predicate, month: Period) -> Node {
    let (first_day, last_day) = month.get_days().into_inner();
    let days = match predicate {
        Predicate::Greater(_) => last_day + 1..i32::MAX,
        Predicate::GreaterOrEqual(_) => first_day..i32::MAX,
        Predicate::LessOrEqual(_) => i32::MIN..last_day + 1,
        _ => i32::MIN..first_day,
    };
    Node::Periods { column, days }
}

fn compile_comparison(column: ColumnKey, predicate: &Predicate, operand: &Scalar) -> Node {
    let compare = |bound| ValueSet::from_comparison(predicate, bound);
    match (predicate, operand.as_str().map(Timestamp::parse)) {
        (Predicate::GreaterOrEqual(Scalar::Null) | Predicate::LessOrEqual(Scalar::Null), _) => {
            compile_equality(column, &[Scalar::Null])
        }
        (_, Some(Some(timestamp))) => {
            let (start, end) = timestamp.get_period().into_inner();
            let bound =
                if matches!(predicate, Predicate::Greater(_) | Predicate::LessOrEqual(_)) { end } else { start };
            Node::from_instants(column, compare(encode_to_vec(|output| encode_instant(bound, output))))
        }
        (_, Some(None)) => Node::Strings { column, values: compare(encode_scalar(operand)) },
        (_, None) => Node::Condition { column, values: compare(encode_scalar(operand)) },
    }
}

/// Returns a node that a row satisfies if one element of one of its lists satisfies `filter`.
pub(crate) fn compile_necessary_condition(filter: &Filter, version: FormatVersion) -> Node {
    let compile = |filter| compile_necessary_condition(filter, version);
    match filter {
        Filter::And(filters) => Node::And(filters.iter().map(compile).collect()),
        Filter::Or(filters) => Node::Or(filters.iter().map(compile).collect()),
        Filter::Condition { key, predicate } if !predicate.get_operands().contains(&Scalar::Null) => {
            compile_condition(key, predicate, version)
        }
        Filter::ElementMatch { key, filter } => {
            Node::And(vec![Node::from_presence(ColumnKey::ROOT.join_path(key)), compile(filter)])
        }
        _ => Node::And(Vec::new()),
    }
}

fn compute_required_signature(node: &Node) -> u64 {
    match node {
        Node::And(nodes) => nodes.iter().fold(0, |bits, node| bits | compute_required_signature(node)),
        Node::Condition { column, values: ValueSet::Points(points) } if points.len() == 1 => {
            compute_signature(*column, &points[0])
        }
        _ => 0,
    }
}
