//! The MongoDB-style JSON form of a filter.

use serde_json::{Map, Number, Value, json};

use super::value::decode_bounded_object;
use crate::limits::{MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS, check_limit};
use crate::{Error, Filter, Predicate, Result, Scalar};

/// Decodes a filter such as `{"status": "open", "priority": {"$gte": 3}}`.
pub fn decode_filter(json: &str) -> Result<Filter> {
    let object = decode_bounded_object("filter", json, MAX_FILTER_BYTES)?;
    let mut parser = FilterParser { condition_count: 0 };
    let filter = parser.parse_object(object)?;
    check_limit("the condition count of `filter`", parser.condition_count, MAX_FILTER_CONDITIONS)?;
    Ok(filter)
}

/// Returns JSON that [`decode_filter`] turns into an equivalent filter.
pub fn format_filter(filter: &Filter) -> Value {
    match filter {
        Filter::And(filters) if filters.is_empty() => json!({}),
        Filter::Or(filters) if filters.is_empty() => json!({"$not": {}}),
        Filter::And(filters) => json!({"$and": Value::from_iter(filters.iter().map(format_filter))}),
        Filter::Or(filters) => json!({"$or": Value::from_iter(filters.iter().map(format_filter))}),
        Filter::Not(filter) => json!({"$not": format_filter(filter)}),
        Filter::Condition { key, predicate } => json!({key: format_predicate(predicate)}),
    }
}

fn format_predicate(predicate: &Predicate) -> Value {
    match predicate {
        Predicate::Exists => json!({"$exists": true}),
        Predicate::In(scalars) if scalars.len() == 1 => format_scalar(&scalars[0]),
        Predicate::In(scalars) => json!({"$in": Value::from_iter(scalars.iter().map(format_scalar))}),
        Predicate::Greater(scalar) => json!({"$gt": format_scalar(scalar)}),
        Predicate::GreaterOrEqual(scalar) => json!({"$gte": format_scalar(scalar)}),
        Predicate::Less(scalar) => json!({"$lt": format_scalar(scalar)}),
        Predicate::LessOrEqual(scalar) => json!({"$lte": format_scalar(scalar)}),
    }
}

/// Returns the JSON value of `scalar`.
pub fn format_scalar(scalar: &Scalar) -> Value {
    match scalar {
        Scalar::Null => Value::Null,
        Scalar::Boolean(value) => (*value).into(),
        Scalar::Integer(value) => Number::from_i128(*value).map_or_else(|| (*value as f64).into(), Value::Number),
        Scalar::Float(value) => (*value).into(),
        Scalar::String(value) => value.as_str().into(),
    }
}

struct FilterParser {
    condition_count: usize,
}

impl FilterParser {
    /// Parses an object whose entries must all match.
    fn parse_object(&mut self, object: Map<String, Value>) -> Result<Filter> {
        self.condition_count += usize::from(object.is_empty());
        object.into_iter().map(|(key, value)| self.parse_entry(key, value)).collect::<Result<_>>().map(conjoin)
    }

    fn parse_entry(&mut self, key: String, value: Value) -> Result<Filter> {
        match (key.as_str(), value) {
            ("$and", value) => self.parse_list("$and", value).map(Filter::And),
            ("$or", value) => self.parse_list("$or", value).map(Filter::Or),
            ("$not", Value::Object(object)) => self.parse_object(object).map(negate),
            ("$not", value) => Err(describe_operand("`$not`", &value, "a filter object")),
            (operator, _) if operator.starts_with('$') => Err(Error::invalid_request(format!(
                "`filter` has the unknown operator `{operator:.64}`; expected a metadata key, `$and`, `$or` or `$not`"
            ))),
            (_, Value::Object(operators)) => self.parse_operators(&key, operators),
            (_, value) => self.parse_operator(&key, "$eq", value),
        }
    }

    fn parse_list(&mut self, operator: &str, value: Value) -> Result<Vec<Filter>> {
        let describe = |value| describe_operand(&format!("`{operator}`"), &value, "a non-empty list of filter objects");
        match value {
            Value::Array(items) if !items.is_empty() => items
                .into_iter()
                .map(|item| match item {
                    Value::Object(object) => self.parse_object(object),
                    item => Err(describe(item)),
                })
                .collect(),
            value => Err(describe(value)),
        }
    }

    fn parse_operators(&mut self, key: &str, operators: Map<String, Value>) -> Result<Filter> {
        if operators.is_empty() {
            return Err(describe_operand(&format!("`{key:.64}`"), &json!({}), "a value or an object of operators"));
        }
        let filters = operators.into_iter().map(|(operator, operand)| self.parse_operator(key, &operator, operand));
        filters.collect::<Result<_>>().map(conjoin)
    }

    fn parse_operator(&mut self, key: &str, operator: &str, operand: Value) -> Result<Filter> {
        self.condition_count += 1;
        let describe = |value, expected| describe_operand(&format!("`{operator}` of `{key:.64}`"), &value, expected);
        let parse_operand =
            |value| parse_scalar(value).map_err(|value| describe(value, "a string, number, Boolean or null"));
        let (predicate, is_negated) = match (operator, operand) {
            ("$eq" | "$ne", operand) => (Predicate::In(vec![parse_operand(operand)?]), operator == "$ne"),
            ("$gt", operand) => (Predicate::Greater(parse_operand(operand)?), false),
            ("$gte", operand) => (Predicate::GreaterOrEqual(parse_operand(operand)?), false),
            ("$lt", operand) => (Predicate::Less(parse_operand(operand)?), false),
            ("$lte", operand) => (Predicate::LessOrEqual(parse_operand(operand)?), false),
            ("$in" | "$nin", Value::Array(items)) => {
                (Predicate::In(items.into_iter().map(parse_operand).collect::<Result<_>>()?), operator == "$nin")
            }
            ("$in" | "$nin", operand) => return Err(describe(operand, "a list")),
            ("$exists", Value::Bool(exists)) => (Predicate::Exists, !exists),
            ("$exists", operand) => return Err(describe(operand, "true or false")),
            ("$not", Value::Object(operators)) => return self.parse_operators(key, operators).map(negate),
            ("$not", operand) => return Err(describe(operand, "an object of operators")),
            _ => {
                return Err(Error::invalid_request(format!(
                    "`filter` has the unknown operator `{operator:.64}` on `{key:.64}`; expected `$eq`, `$ne`, `$gt`, \
                     `$gte`, `$lt`, `$lte`, `$in`, `$nin`, `$exists` or `$not`"
                )));
            }
        };
        let condition = Filter::Condition { key: key.to_owned(), predicate };
        Ok(if is_negated { negate(condition) } else { condition })
    }
}

/// Converts `value`, or gives it back if it is an array or an object.
pub(super) fn parse_scalar(value: Value) -> Result<Scalar, Value> {
    match value {
        Value::Null => Ok(Scalar::Null),
        Value::Bool(value) => Ok(Scalar::Boolean(value)),
        Value::String(value) => Ok(Scalar::String(value)),
        Value::Number(ref number) => {
            number.as_i128().map(Scalar::Integer).or_else(|| number.as_f64().map(Scalar::Float)).ok_or(value)
        }
        Value::Array(_) | Value::Object(_) => Err(value),
    }
}

fn conjoin(filters: Vec<Filter>) -> Filter {
    <[Filter; 1]>::try_from(filters).map_or_else(Filter::And, |[filter]| filter)
}

fn negate(filter: Filter) -> Filter {
    Filter::Not(Box::new(filter))
}

fn describe_operand(subject: &str, value: &Value, expected: &str) -> Error {
    Error::invalid_request(format!("in `filter`, {subject} has {:.64}, but it takes {expected}", value.to_string()))
}
