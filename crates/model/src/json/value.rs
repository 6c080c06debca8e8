//! Free-form JSON objects from untrusted input: metadata and filters.

use std::fmt;

use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

use super::parse::decode_field;
use crate::Result;
use crate::limits::{MAX_NESTING_DEPTH, check_limit};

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

/// Returns the greatest nesting depth of arrays and objects in `json`.
fn measure_depth(json: &str) -> usize {
    let (mut depth, mut max_depth, mut is_in_string) = (0_usize, 0, false);
    let mut bytes = json.bytes();
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => drop(bytes.next()),
            (b'[' | b'{', false) => {
                depth += 1;
                max_depth = max_depth.max(depth);
            }
            (b']' | b'}', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    max_depth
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
