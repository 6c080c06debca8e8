//! Filter evaluation on a JSON tree.

use std::cmp::Ordering;

use raftsearch_model::{Filter, Predicate, Scalar};
use serde_json::{Map, Value};

/// Returns whether `metadata` satisfies `filter`. Strings compare bytewise, so timestamps must have one format and zone.
pub fn matches_filter(filter: &Filter, metadata: &Map<String, Value>) -> bool {
    match filter {
        Filter::And(filters) => filters.iter().all(|filter| matches_filter(filter, metadata)),
        Filter::Or(filters) => filters.iter().any(|filter| matches_filter(filter, metadata)),
        Filter::Not(filter) => !matches_filter(filter, metadata),
        Filter::Condition { key, predicate } => matches_path(metadata, key, predicate),
    }
}

/// Returns whether any value at the dotted `path` satisfies `predicate`.
fn matches_path(object: &Map<String, Value>, path: &str, predicate: &Predicate) -> bool {
    object.iter().any(|(key, value)| match path.strip_prefix(key.as_str()) {
        Some("") => matches_value(value, predicate),
        Some(rest) => rest.strip_prefix('.').is_some_and(|rest| matches_nested(value, rest, predicate)),
        None => false,
    })
}

fn matches_nested(value: &Value, path: &str, predicate: &Predicate) -> bool {
    match value {
        Value::Object(object) => matches_path(object, path, predicate),
        Value::Array(elements) => elements.iter().any(|element| matches_nested(element, path, predicate)),
        _ => false,
    }
}

fn matches_value(value: &Value, predicate: &Predicate) -> bool {
    let compare = |operand, accept: fn(Ordering) -> bool| compare_value(value, operand).is_some_and(accept);
    match (value, predicate) {
        (_, Predicate::Exists) => true,
        (Value::Array(elements), _) => elements.iter().any(|element| matches_value(element, predicate)),
        (_, Predicate::In(operands)) => operands.iter().any(|operand| compare(operand, Ordering::is_eq)),
        (_, Predicate::Greater(operand)) => compare(operand, Ordering::is_gt),
        (_, Predicate::GreaterOrEqual(operand)) => compare(operand, Ordering::is_ge),
        (_, Predicate::Less(operand)) => compare(operand, Ordering::is_lt),
        (_, Predicate::LessOrEqual(operand)) => compare(operand, Ordering::is_le),
    }
}

/// Returns the order of `value` and `operand`, or `None` if their types differ.
fn compare_value(value: &Value, operand: &Scalar) -> Option<Ordering> {
    match (value, operand) {
        (Value::Null, Scalar::Null) => Some(Ordering::Equal),
        (Value::Bool(value), Scalar::Boolean(operand)) => Some(value.cmp(operand)),
        (Value::String(value), Scalar::String(operand)) => Some(value.cmp(operand)),
        (Value::Number(value), Scalar::Integer(operand)) => match value.as_i128() {
            Some(value) => Some(value.cmp(operand)),
            None => compare_float_with_integer(value.as_f64()?, *operand),
        },
        (Value::Number(value), Scalar::Float(operand)) => match value.as_i128() {
            Some(value) => compare_float_with_integer(*operand, value).map(Ordering::reverse),
            None => value.as_f64()?.partial_cmp(operand),
        },
        _ => None,
    }
}

/// Compares without rounding `integer`. The conversion of `float` saturates far outside the 64-bit range.
fn compare_float_with_integer(float: f64, integer: i128) -> Option<Ordering> {
    Some((float.trunc() as i128).cmp(&integer).then(float.fract().partial_cmp(&0.0)?))
}
