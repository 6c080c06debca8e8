//! Encodes a filter as JSON.

use crate::{Filter, ID_KEY, JsonObject, JsonTree, Predicate, Scalar};

/// Returns JSON that [`super::decode_filter`] turns into an equivalent filter.
pub fn format_filter(filter: &Filter) -> JsonTree {
    format_nested_filter(None, filter)
}

/// `list_key` is the key of the enclosing `$elemMatch`.
fn format_nested_filter(list_key: Option<&str>, filter: &Filter) -> JsonTree {
    let format_child = |filter| format_nested_filter(list_key, filter);
    let format_condition = |key: &str, operators| match list_key.and_then(|list_key| key.strip_prefix(list_key)) {
        Some("") => operators,
        relative_key => create_object(relative_key.and_then(|key| key.strip_prefix('.')).unwrap_or(key), operators),
    };
    match filter {
        Filter::And(filters) if filters.is_empty() => JsonTree::Object(JsonObject::new()),
        Filter::Or(filters) if filters.is_empty() => create_object("$not", JsonTree::Object(JsonObject::new())),
        Filter::And(filters) => create_object("$and", JsonTree::Array(filters.iter().map(format_child).collect())),
        Filter::Or(filters) => create_object("$or", JsonTree::Array(filters.iter().map(format_child).collect())),
        Filter::Versioned(_, filter) | Filter::Restriction(filter) => format_child(filter),
        Filter::Not(filter) => create_object("$not", format_child(filter)),
        Filter::Condition { key, predicate } => {
            format_condition(key, format_predicate(predicate, list_key == Some(key)))
        }
        Filter::Text(condition) => create_object("$text", JsonTree::Scalar(Scalar::String(condition.text.clone()))),
        Filter::Id(predicate) => create_object(ID_KEY, format_predicate(predicate, false)),
        Filter::ElementMatch { key, filter } => {
            format_condition(key, create_object("$elemMatch", format_nested_filter(Some(key), filter)))
        }
    }
}

fn format_predicate(predicate: &Predicate, needs_operator: bool) -> JsonTree {
    let format_scalar = |scalar: &Scalar| match scalar {
        // JSON would make it null, which matches a missing key. The decoder refuses a list as an operand.
        Scalar::Float(number) if !number.is_finite() => {
            JsonTree::Array(vec![JsonTree::Scalar(Scalar::String(format!("the non-finite number {number}")))])
        }
        _ => JsonTree::Scalar(scalar.clone()),
    };
    let (operator, operand) = match predicate {
        Predicate::Exists => ("$exists", JsonTree::Scalar(Scalar::Boolean(true))),
        Predicate::In(scalars) if scalars.len() == 1 && !needs_operator => return format_scalar(&scalars[0]),
        Predicate::In(scalars) => ("$in", JsonTree::Array(scalars.iter().map(format_scalar).collect())),
        Predicate::Greater(scalar) => ("$gt", format_scalar(scalar)),
        Predicate::GreaterOrEqual(scalar) => ("$gte", format_scalar(scalar)),
        Predicate::Less(scalar) => ("$lt", format_scalar(scalar)),
        Predicate::LessOrEqual(scalar) => ("$lte", format_scalar(scalar)),
        Predicate::Prefix(prefix) => ("$prefix", JsonTree::Scalar(Scalar::String(prefix.clone()))),
    };
    create_object(operator, operand)
}

fn create_object(key: &str, value: JsonTree) -> JsonTree {
    JsonTree::Object([(key.to_owned(), value)].into())
}
