//! Filters and sort orders, evaluated on a JSON tree.

use std::cmp::Ordering;

use raftsearch_model::{Direction, Filter, JsonObject, JsonTree, Predicate, Scalar, SortField, SortSource, Timestamp};

/// Returns whether the document with `id` and `metadata` satisfies `filter`, whose relative times are resolved.
pub fn matches_filter(filter: &Filter, id: &str, metadata: &JsonObject) -> bool {
    match filter {
        Filter::And(filters) => filters.iter().all(|filter| matches_filter(filter, id, metadata)),
        Filter::Or(filters) => filters.iter().any(|filter| matches_filter(filter, id, metadata)),
        Filter::Not(filter) => !matches_filter(filter, id, metadata),
        Filter::Versioned(..) | Filter::Restriction(_) => unreachable!("no request has the filter of an API key"),
        Filter::Text(_) => unreachable!("no workload has `$text`"),
        Filter::Id(predicate) => matches_scalar(&Scalar::String(id.into()), predicate, compare_scalars),
        Filter::Condition { key, predicate } => match (&find_values(metadata, key)[..], predicate) {
            (values, Predicate::Exists) => !values.is_empty(),
            ([], _) => matches_scalar(&Scalar::Null, predicate, compare_scalars),
            (values, _) => {
                list_scalars(values).iter().any(|value| matches_scalar(value, predicate, compare_with_operand))
            }
        },
        Filter::ElementMatch { key, filter } => find_values(metadata, key).into_iter().any(|value| {
            let matches_element =
                |element: &JsonTree| matches_filter(filter, id, &[(key.clone(), element.clone())].into());
            matches!(value, JsonTree::Array(elements) if elements.iter().any(matches_element))
        }),
    }
}

/// What a sort order reads of a document.
#[derive(Clone, Copy)]
pub struct SortedDocument<'a> {
    /// The id.
    pub id: &'a str,
    /// The score of its hit.
    pub score: f64,
    /// The metadata.
    pub metadata: &'a JsonObject,
}

/// Returns the order of two documents under `fields`, with ties in order of id.
pub fn compare_documents(fields: &[SortField], left: SortedDocument<'_>, right: SortedDocument<'_>) -> Ordering {
    let compare_by_field = |field: &SortField| {
        let orient = |order: Ordering| if field.direction == Direction::Descending { order.reverse() } else { order };
        let find_first_value = |metadata| {
            let values = list_scalars(&find_values(metadata, &field.key)).into_iter();
            values
                .filter(|value| **value != Scalar::Null)
                .min_by(|left, right| orient(compare_sort_values(left, right)))
        };
        match (field.get_source(), find_first_value(left.metadata), find_first_value(right.metadata)) {
            (SortSource::Score, ..) => orient((left.score + 0.0).total_cmp(&(right.score + 0.0))),
            (SortSource::Id, ..) | (SortSource::MetadataOrId, None, None) => orient(left.id.cmp(right.id)),
            (_, Some(left), Some(right)) => orient(compare_sort_values(left, right)),
            (_, left, right) => left.is_none().cmp(&right.is_none()),
        }
    };
    fields.iter().map(compare_by_field).fold(Ordering::Equal, Ordering::then).then(left.id.cmp(right.id))
}

/// Returns the values at the dotted `path`.
fn find_values<'a>(object: &'a JsonObject, path: &str) -> Vec<&'a JsonTree> {
    let values = object.iter().flat_map(|(key, value)| match path.strip_prefix(key.as_str()) {
        Some("") => vec![value],
        rest => rest.and_then(|rest| rest.strip_prefix('.')).map_or(Vec::new(), |rest| find_nested_values(value, rest)),
    });
    values.collect()
}

fn find_nested_values<'a>(value: &'a JsonTree, path: &str) -> Vec<&'a JsonTree> {
    match value {
        JsonTree::Object(object) => find_values(object, path),
        JsonTree::Array(elements) => elements.iter().flat_map(|element| find_nested_values(element, path)).collect(),
        JsonTree::Scalar(_) => Vec::new(),
    }
}

/// Returns the scalars among `values` and among the elements of their lists.
fn list_scalars<'a>(values: &[&'a JsonTree]) -> Vec<&'a Scalar> {
    let scalars = values.iter().flat_map(|value| match value {
        JsonTree::Scalar(scalar) => vec![scalar],
        JsonTree::Array(elements) => list_scalars(&Vec::from_iter(elements)),
        JsonTree::Object(_) => Vec::new(),
    });
    scalars.collect()
}

fn matches_scalar(value: &Scalar, predicate: &Predicate, compare: fn(&Scalar, &Scalar) -> Option<Ordering>) -> bool {
    let test = |operand, accept: fn(Ordering) -> bool| compare(value, operand).is_some_and(accept);
    match predicate {
        Predicate::Exists => true,
        Predicate::In(operands) => operands.iter().any(|operand| test(operand, Ordering::is_eq)),
        Predicate::Greater(operand) => test(operand, Ordering::is_gt),
        Predicate::GreaterOrEqual(operand) => test(operand, Ordering::is_ge),
        Predicate::Less(operand) => test(operand, Ordering::is_lt),
        Predicate::LessOrEqual(operand) => test(operand, Ordering::is_le),
        Predicate::Prefix(prefix) => value.as_str().is_some_and(|text| text.starts_with(prefix)),
    }
}

fn parse_timestamp(value: &Scalar) -> Option<Timestamp> {
    Timestamp::parse(value.as_str()?)
}

/// Like [`compare_scalars`], with timestamps as a type. An instant equals the date of its day.
fn compare_with_operand(value: &Scalar, operand: &Scalar) -> Option<Ordering> {
    match (parse_timestamp(value), parse_timestamp(operand)) {
        (Some(value), Some(operand)) if operand.get_period().contains(&value.get_instant()) => Some(Ordering::Equal),
        (Some(value), Some(operand)) => Some(value.get_instant().cmp(&operand.get_instant())),
        (None, None) => compare_scalars(value, operand),
        _ => None,
    }
}

fn compare_sort_values(left: &Scalar, right: &Scalar) -> Ordering {
    let rank_value = |value| match (value, parse_timestamp(value)) {
        (Scalar::Null | Scalar::Boolean(_), _) => (0, 0),
        (Scalar::Integer(_) | Scalar::Float(_), _) => (1, 0),
        (_, Some(timestamp)) => (2, timestamp.get_instant()),
        (Scalar::String(_), None) => (3, 0),
    };
    let order_within_type = compare_scalars(left, right).filter(|_| parse_timestamp(left).is_none());
    rank_value(left).cmp(&rank_value(right)).then(order_within_type.unwrap_or(Ordering::Equal))
}

/// Returns the order of `value` and `operand`, or `None` if their JSON types differ.
fn compare_scalars(value: &Scalar, operand: &Scalar) -> Option<Ordering> {
    match (value, operand) {
        (Scalar::Null, Scalar::Null) => Some(Ordering::Equal),
        (Scalar::Boolean(value), Scalar::Boolean(operand)) => Some(value.cmp(operand)),
        (Scalar::String(value), Scalar::String(operand)) => Some(value.cmp(operand)),
        (Scalar::Integer(value), Scalar::Integer(operand)) => Some(value.cmp(operand)),
        (Scalar::Float(value), Scalar::Float(operand)) => value.partial_cmp(operand),
        (Scalar::Float(value), Scalar::Integer(operand)) => compare_float_with_integer(*value, *operand),
        (Scalar::Integer(_), Scalar::Float(_)) => compare_scalars(operand, value).map(Ordering::reverse),
        _ => None,
    }
}

/// Compares without rounding `integer`.
fn compare_float_with_integer(float: f64, integer: i128) -> Option<Ordering> {
    if !(i128::MIN as f64..i128::MAX as f64).contains(&float) {
        return float.partial_cmp(&0.0);
    }
    Some((float.trunc() as i128).cmp(&integer).then(float.fract().partial_cmp(&0.0)?))
}
