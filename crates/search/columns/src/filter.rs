//! Compiles a filter into ranges of encoded values.

use raftsearch_model::{Filter, Predicate, Scalar};

use crate::row::compute_signature;
use crate::value::{ColumnKey, Tag, encode_float, encode_instant, encode_integer, encode_value, parse_timestamp};

/// A filter in the form that rows and columns evaluate. Compile it once per search.
#[derive(Clone, Debug)]
pub struct CompiledFilter {
    pub(crate) root: Node,
    /// Bits that the signature of every matching row has.
    pub(crate) required_signature: u64,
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
}

/// A set of encoded values.
#[derive(Clone, Debug)]
pub(crate) enum ValueSet {
    /// These values, which are sorted and distinct.
    Points(Vec<Vec<u8>>),
    /// The values from `start` up to but excluding `end`.
    Range { start: Vec<u8>, end: Vec<u8> },
}

impl ValueSet {
    pub(crate) fn contains(&self, value: &[u8]) -> bool {
        match self {
            Self::Points(points) => points.binary_search_by(|point| point.as_slice().cmp(value)).is_ok(),
            Self::Range { start, end } => start.as_slice() <= value && value < end.as_slice(),
        }
    }
}

impl CompiledFilter {
    /// Compiles `filter`.
    pub fn new(filter: &Filter) -> Self {
        let root = compile_node(filter);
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

fn compile_node(filter: &Filter) -> Node {
    match filter {
        Filter::And(filters) | Filter::Or(filters) if filters.len() == 1 => compile_node(&filters[0]),
        Filter::And(filters) => Node::And(filters.iter().map(compile_node).collect()),
        Filter::Or(filters) => Node::Or(filters.iter().map(compile_node).collect()),
        Filter::Not(filter) => Node::Not(Box::new(compile_node(filter))),
        Filter::Condition { key, predicate } => compile_condition(ColumnKey::ROOT.join_path(key), predicate),
    }
}

fn compile_condition(column: ColumnKey, predicate: &Predicate) -> Node {
    let operand = match predicate {
        Predicate::Exists => {
            return Node::Condition { column, values: ValueSet::Range { start: Vec::new(), end: vec![u8::MAX] } };
        }
        Predicate::In(operands) => {
            let mut points: Vec<_> = operands.iter().map(encode_scalar).collect();
            points.sort_unstable();
            points.dedup();
            return Node::Condition { column, values: ValueSet::Points(points) };
        }
        Predicate::Greater(operand)
        | Predicate::GreaterOrEqual(operand)
        | Predicate::Less(operand)
        | Predicate::LessOrEqual(operand) => operand,
    };
    let compare = |column, bound| Node::Condition { column, values: build_range(predicate, bound) };
    let Scalar::String(text) = operand else { return compare(column, encode_scalar(operand)) };
    let encode_text = |tag| encode_to_vec(|output| encode_value(tag, text.as_bytes(), output));
    // Two timestamps compare as instants. Any other two strings compare bytewise.
    let timestamps = match parse_timestamp(text) {
        Some(instant) => compare(column.to_instant_column(), encode_to_vec(|output| encode_instant(instant, output))),
        None => compare(column, encode_text(Tag::TimestampText)),
    };
    Node::Or(vec![timestamps, compare(column, encode_text(Tag::String))])
}

/// Returns the values with the tag of `bound` that satisfy the comparison `predicate` against `bound`.
fn build_range(predicate: &Predicate, mut bound: Vec<u8>) -> ValueSet {
    let tag = bound[0];
    if matches!(predicate, Predicate::Greater(_) | Predicate::LessOrEqual(_)) {
        // The smallest byte string that is greater than `bound`.
        bound.push(0);
    }
    if matches!(predicate, Predicate::Greater(_) | Predicate::GreaterOrEqual(_)) {
        ValueSet::Range { start: bound, end: vec![tag + 1] }
    } else {
        ValueSet::Range { start: vec![tag], end: bound }
    }
}

fn encode_scalar(scalar: &Scalar) -> Vec<u8> {
    encode_to_vec(|output| match scalar {
        Scalar::Null => encode_value(Tag::Null, &[], output),
        Scalar::Boolean(value) => encode_value(Tag::Boolean, &[(*value).into()], output),
        Scalar::Integer(value) => encode_integer(*value, output),
        Scalar::Float(value) => encode_float(*value, output),
        Scalar::String(text) => {
            let tag = if parse_timestamp(text).is_some() { Tag::TimestampText } else { Tag::String };
            encode_value(tag, text.as_bytes(), output);
        }
    })
}

fn encode_to_vec(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut output = Vec::with_capacity(16);
    encode(&mut output);
    output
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
