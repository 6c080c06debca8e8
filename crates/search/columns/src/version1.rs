//! The filter rules of format version 1, which all nodes follow until the cluster's version rises.
//!
//! Null does not match a missing key. Two RFC 3339 timestamps compare as instants in a range. Any other two strings, and
//! all strings in an equality, compare bytewise.

use raftsearch_model::{Predicate, Scalar, Timestamp};

use crate::filter::{Node, ValueSet};
use crate::value::{ColumnKey, Tag, encode_instant, encode_scalar, encode_text, encode_to_vec};

pub(crate) fn compile_equality(column: ColumnKey, operands: &[Scalar]) -> Node {
    Node::Condition { column, values: ValueSet::from_points(operands.iter().map(encode_scalar)) }
}

pub(crate) fn compile_comparison(column: ColumnKey, predicate: &Predicate, operand: &Scalar) -> Node {
    let compare = |column, bound| Node::Condition { column, values: ValueSet::from_comparison(predicate, bound) };
    let Scalar::String(text) = operand else { return compare(column, encode_scalar(operand)) };
    let timestamps = match Timestamp::parse(text).filter(|timestamp| timestamp.is_rfc3339()) {
        Some(timestamp) => {
            let bound = encode_to_vec(|output| encode_instant(timestamp.get_instant(), output));
            compare(column.to_instant_column(true), bound)
        }
        None => compare(column, encode_text(Tag::Rfc3339Text, text)),
    };
    Node::Or(vec![timestamps, compare(column, encode_text(Tag::String, text))])
}
