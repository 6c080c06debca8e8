//! Free-form JSON objects from untrusted input: metadata and filters.

use std::fmt;

use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

use super::parse::decode_field;
use crate::Result;
use crate::limits::{MAX_JSON_VALUES, MAX_NESTING_DEPTH, check_limit};

/// `serde_json::Value` decodes the string under a key with this prefix as embedded JSON, outside any depth limit.
const RESERVED_KEY_PREFIX: &str = "$serde_json::private::";

/// Decodes the object `json`, the value of `field`. Its size and depth are checked before a tree is built.
pub(super) fn decode_bounded_object(field: &str, json: &str, max_bytes: usize) -> Result<Map<String, Value>> {
    check_limit(format_args!("the byte length of `{field}`"), json.len(), max_bytes)?;
    check_limit(format_args!("the nesting depth of `{field}`"), measure_depth(json), MAX_NESTING_DEPTH)?;
    match decode_field(field, json)? {
        CheckedValue(Value::Object(object)) => Ok(object),
        CheckedValue(_) => unreachable!("`decode_field` accepts only objects"),
    }
}

/// Refuses a request whose parsed form would be many times larger than its text.
pub fn check_value_count(json: &[u8]) -> Result<()> {
    if json.len() <= MAX_JSON_VALUES {
        return Ok(());
    }
    let value_count = iterate_structure(json).filter(|byte| b",[{".contains(byte)).count();
    check_limit("the number of values in the JSON", value_count, MAX_JSON_VALUES)
}

/// Returns the greatest nesting depth of arrays and objects in `json`.
fn measure_depth(json: &str) -> usize {
    let depths = iterate_structure(json.as_bytes()).scan(0_usize, |depth, byte| {
        match byte {
            b'[' | b'{' => *depth += 1,
            b']' | b'}' => *depth = depth.saturating_sub(1),
            _ => {}
        }
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}

/// Returns the bytes of `json` that are outside strings.
fn iterate_structure(json: &[u8]) -> impl Iterator<Item = u8> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    json.iter().copied().filter(move |&byte| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        !is_in_string
    })
}

/// A value without reserved keys, so that `serde_json` decodes its stored text to the same value.
struct CheckedValue(Value);

impl<'de> Deserialize<'de> for CheckedValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(CheckedValueVisitor).map(Self)
    }
}

struct CheckedValueVisitor;

impl<'de> Visitor<'de> for CheckedValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(CheckedValue(item)) = sequence.next_element()? {
            items.push(item);
        }
        Ok(Value::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let mut object = Map::new();
        while let Some((key, CheckedValue(value))) = map.next_entry::<String, _>()? {
            if key.starts_with(RESERVED_KEY_PREFIX) {
                return Err(de::Error::custom(format_args!("keys must not start with `{RESERVED_KEY_PREFIX}`")));
            }
            object.insert(key, value);
        }
        Ok(Value::Object(object))
    }
}
