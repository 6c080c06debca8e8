//! Decodes the MongoDB-style JSON form of a filter.

use super::value::decode_bounded_object;
use crate::json_tree::DuplicateKeys;
use crate::limits::{MAX_ELEMENT_MATCHES, MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS, MAX_FILTER_KEY_BYTES, check_limit};
use crate::{Error, Filter, ID_KEY, JsonObject, JsonTree, Predicate, Result, Scalar};

/// Decodes a filter such as `{"status": "open", "priority": {"$gte": 3}}`.
pub fn decode_filter(json: &str) -> Result<Filter> {
    let object = decode_bounded_object("filter", json, MAX_FILTER_BYTES, DuplicateKeys::Refuse)?;
    let mut parser = FilterParser::default();
    let filter = parser.parse_object(None, object)?;
    check_limit("the condition count of `filter`", parser.condition_count, MAX_FILTER_CONDITIONS)?;
    check_limit("the count of `$elemMatch` in `filter`", parser.element_match_count, MAX_ELEMENT_MATCHES)?;
    Ok(filter)
}

/// In its methods, `list_key` is the key of the enclosing `$elemMatch`.
#[derive(Default)]
struct FilterParser {
    condition_count: usize,
    element_match_count: usize,
    key_byte_count: usize,
}

impl FilterParser {
    /// Parses an object whose entries must all match.
    fn parse_object(&mut self, list_key: Option<&str>, object: JsonObject) -> Result<Filter> {
        self.condition_count += usize::from(object.is_empty());
        let filters = object.into_iter().map(|(key, value)| self.parse_entry(list_key, key, value));
        filters.collect::<Result<_>>().map(conjoin)
    }

    fn parse_entry(&mut self, list_key: Option<&str>, key: String, value: JsonTree) -> Result<Filter> {
        match (key.as_str(), value, list_key) {
            ("$and", value, _) => self.parse_list(list_key, "$and", value).map(Filter::And),
            ("$or", value, _) => self.parse_list(list_key, "$or", value).map(Filter::Or),
            ("$not", JsonTree::Object(object), _) => self.parse_object(list_key, object).map(negate),
            ("$not", value, _) => Err(describe_operand("`$not`", &value, "a filter object")),
            ("$text", JsonTree::Scalar(Scalar::String(text)), None) => {
                self.condition_count += 1;
                Ok(Filter::from_text(text))
            }
            ("$text", value, None) => Err(describe_operand("`$text`", &value, "a string")),
            (operator, value, Some(list_key)) if operator.starts_with('$') => {
                self.parse_operator(list_key, operator, value)
            }
            (_, value, Some(list_key)) => self.parse_condition(&format!("{list_key}.{key}"), value),
            (operator, ..) if operator.starts_with('$') && operator != ID_KEY => Err(Error::invalid_request(format!(
                "`filter` has the unknown operator `{operator:.64}`; expected a metadata key, `$id`, `$text`, `$and`, \
                 `$or` or `$not`"
            ))),
            (_, value, None) => self.parse_condition(&key, value),
        }
    }

    fn parse_list(&mut self, list_key: Option<&str>, operator: &str, value: JsonTree) -> Result<Vec<Filter>> {
        let describe = |value| describe_operand(&format!("`{operator}`"), &value, "a non-empty list of filter objects");
        match value {
            JsonTree::Array(items) if !items.is_empty() => items
                .into_iter()
                .map(|item| match item {
                    JsonTree::Object(object) => self.parse_object(list_key, object),
                    item => Err(describe(item)),
                })
                .collect(),
            value => Err(describe(value)),
        }
    }

    /// Parses the value of `key`: an object of operators, or else the operand of `$eq`.
    fn parse_condition(&mut self, key: &str, value: JsonTree) -> Result<Filter> {
        match value {
            JsonTree::Object(operators) if !operators.is_empty() => {
                let filters = operators.into_iter().map(|(name, operand)| self.parse_operator(key, &name, operand));
                filters.collect::<Result<_>>().map(conjoin)
            }
            JsonTree::Object(_) => {
                Err(describe_operand(&format!("`{key:.64}`"), &value, "a value or an object of operators"))
            }
            value => self.parse_operator(key, "$eq", value),
        }
    }

    fn parse_operator(&mut self, key: &str, operator: &str, operand: JsonTree) -> Result<Filter> {
        self.condition_count += 1;
        self.key_byte_count += key.len();
        check_limit("the byte length of the conditions' keys in `filter`", self.key_byte_count, MAX_FILTER_KEY_BYTES)?;
        let is_id = key == ID_KEY;
        let is_equality = matches!(operator, "$eq" | "$ne" | "$in" | "$nin");
        let describe = |value, expected| describe_operand(&format!("`{operator}` of `{key:.64}`"), &value, expected);
        let parse_operand = |value| match value {
            JsonTree::Scalar(scalar) if !is_id || scalar.as_str().is_some() => Ok(scalar),
            JsonTree::Scalar(Scalar::Integer(id)) if is_equality => Ok(Scalar::String(id.to_string())),
            value if is_id => Err(describe(value, "a string, because ids are strings and compare bytewise")),
            value => Err(describe(value, "a string, number, Boolean or null")),
        };
        let (predicate, is_negated) = match (operator, operand) {
            ("$eq" | "$ne", operand) => (Predicate::In(vec![parse_operand(operand)?]), operator == "$ne"),
            ("$gt", operand) => (Predicate::Greater(parse_operand(operand)?), false),
            ("$gte", operand) => (Predicate::GreaterOrEqual(parse_operand(operand)?), false),
            ("$lt", operand) => (Predicate::Less(parse_operand(operand)?), false),
            ("$lte", operand) => (Predicate::LessOrEqual(parse_operand(operand)?), false),
            ("$in" | "$nin", JsonTree::Array(items)) => {
                (Predicate::In(items.into_iter().map(parse_operand).collect::<Result<_>>()?), operator == "$nin")
            }
            ("$in" | "$nin", operand) => return Err(describe(operand, "a list")),
            ("$prefix", JsonTree::Scalar(Scalar::String(prefix))) => (Predicate::Prefix(prefix), false),
            ("$prefix", operand) => return Err(describe(operand, "a string")),
            ("$exists" | "$elemMatch", _) if is_id => {
                return Err(Error::invalid_request(format!("in `filter`, `$id` does not take `{operator}`")));
            }
            ("$exists", JsonTree::Scalar(Scalar::Boolean(exists))) => (Predicate::Exists, !exists),
            ("$exists", operand) => return Err(describe(operand, "true or false")),
            ("$elemMatch", JsonTree::Object(object)) => {
                self.element_match_count += 1;
                let filter = Box::new(self.parse_object(Some(key), object)?);
                return Ok(Filter::ElementMatch { key: key.to_owned(), filter });
            }
            ("$elemMatch", operand) => return Err(describe(operand, "a filter object")),
            ("$not", operators @ JsonTree::Object(_)) => return self.parse_condition(key, operators).map(negate),
            ("$not", operand) => return Err(describe(operand, "an object of operators")),
            ("$text", _) => {
                return Err(Error::invalid_request(format!(
                    "`filter` has `$text` under the metadata key `{key:.64}`, but it tests the document's text; for one \
                     text field, write {{\"$text\": \"{key:.64}:word\"}}"
                )));
            }
            _ => {
                return Err(Error::invalid_request(format!(
                    "`filter` has the unknown operator `{operator:.64}` on `{key:.64}`; expected `$eq`, `$ne`, `$gt`, \
                     `$gte`, `$lt`, `$lte`, `$in`, `$nin`, `$prefix`, `$exists`, `$elemMatch` or `$not`"
                )));
            }
        };
        let condition =
            if is_id { Filter::Id(predicate) } else { Filter::Condition { key: key.to_owned(), predicate } };
        Ok(if is_negated { negate(condition) } else { condition })
    }
}

fn conjoin(filters: Vec<Filter>) -> Filter {
    <[Filter; 1]>::try_from(filters).map_or_else(Filter::And, |[filter]| filter)
}

fn negate(filter: Filter) -> Filter {
    Filter::Not(Box::new(filter))
}

fn describe_operand(subject: &str, value: &JsonTree, expected: &str) -> Error {
    Error::invalid_request(format!("in `filter`, {subject} has {value:.64}, but it takes {expected}"))
}
