//! A JSON tree that keeps integers exact over 128 bits, which `serde_json::Value` rounds beyond 64.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};

use crate::{Metadata, Scalar};

/// `serde_json::Value` decodes the string under a key with this prefix as embedded JSON, outside any depth limit.
const RESERVED_KEY_PREFIX: &str = "$serde_json::private::";

/// The entries of a JSON object.
pub type JsonObject = BTreeMap<String, JsonTree>;

/// A JSON value. It serializes and displays as compact JSON with sorted keys.
#[derive(Clone, Debug, PartialEq)]
pub enum JsonTree {
    /// Null, a Boolean, a number or a string.
    Scalar(Scalar),
    /// An array.
    Array(Vec<JsonTree>),
    /// An object.
    Object(JsonObject),
}

/// What a key that occurs twice in an object means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DuplicateKeys {
    KeepLast,
    Refuse,
}

impl JsonTree {
    pub(crate) fn parse(json: &str, duplicate_keys: DuplicateKeys) -> serde_json::Result<Self> {
        let mut deserializer = serde_json::Deserializer::from_str(json);
        let tree = TreeVisitor { integers: WideIntegers::new(json), duplicate_keys }.deserialize(&mut deserializer)?;
        deserializer.end().map(|()| tree)
    }
}

pub(crate) fn parse_object(json: &str, duplicate_keys: DuplicateKeys) -> serde_json::Result<JsonObject> {
    match JsonTree::parse(json, duplicate_keys)? {
        JsonTree::Object(object) => Ok(object),
        _ => Err(de::Error::custom("expected a JSON object")),
    }
}

impl Metadata {
    /// Encodes `object`.
    pub fn from_tree(object: &JsonObject) -> Self {
        Self::from_stored_json(serde_json::to_string(object).expect("a JSON object with string keys serializes"))
    }

    /// Decodes the object without changing any number.
    pub fn to_tree(&self) -> JsonObject {
        parse_object(self.as_json(), DuplicateKeys::KeepLast).expect("metadata holds a JSON object")
    }

    /// Returns whether a value is an integer beyond 64 bits, which nodes of format version 1 would round.
    pub fn has_wide_integer(&self) -> bool {
        let mut integers = WideIntegers::new(self.as_json());
        std::iter::from_fn(|| integers.read_large_float()).any(is_integer)
    }

    /// Returns whether a value is a float that may be the result of such rounding.
    pub fn has_large_float(&self) -> bool {
        let mut integers = WideIntegers::new(self.as_json());
        !std::iter::from_fn(|| integers.read_large_float()).all(is_integer)
    }
}

impl Serialize for JsonTree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Scalar(Scalar::Null) => serializer.serialize_unit(),
            Self::Scalar(Scalar::Boolean(value)) => value.serialize(serializer),
            Self::Scalar(Scalar::Integer(value)) => value.serialize(serializer),
            Self::Scalar(Scalar::Float(value)) => value.serialize(serializer),
            Self::Scalar(Scalar::String(value)) => value.serialize(serializer),
            Self::Array(elements) => elements.serialize(serializer),
            Self::Object(entries) => entries.serialize(serializer),
        }
    }
}

impl fmt::Display for JsonTree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

/// Recovers the digits of the integers beyond 64 bits in a JSON text, which `serde_json` gives a visitor as floats.
/// It reads the text at most once, and not at all unless the text has a float of that magnitude.
pub struct WideIntegers<'a> {
    json: &'a str,
    offset: usize,
}

impl<'a> WideIntegers<'a> {
    /// The magnitude of `i64::MIN`.
    const MIN_MAGNITUDE: f64 = (1_u64 << 63) as f64;

    /// Starts at the beginning of `json`.
    pub fn new(json: &'a str) -> Self {
        Self { json, offset: 0 }
    }

    /// Returns the literal of `float` if it is an integer. Call it for every float of the text, in order.
    #[inline]
    pub fn find_literal(&mut self, float: f64) -> Option<&'a str> {
        (float.abs() >= Self::MIN_MAGNITUDE).then(|| self.read_large_float())?.filter(|literal| is_integer(literal))
    }

    fn read_large_float(&mut self) -> Option<&'a str> {
        std::iter::from_fn(|| self.read_number()).find(|literal| {
            literal.parse::<i64>().is_err()
                && literal.parse::<u64>().is_err()
                && literal.parse().is_ok_and(|float: f64| float.abs() >= Self::MIN_MAGNITUDE)
        })
    }

    fn read_number(&mut self) -> Option<&'a str> {
        let rest = &self.json[self.offset..];
        let (start, _) = iterate_structure(rest.as_bytes()).find(|&(_, byte)| byte == b'-' || byte.is_ascii_digit())?;
        let length = rest[start..].bytes().take_while(|byte| byte.is_ascii_digit() || b"+-.eE".contains(byte)).count();
        self.offset += start + length;
        Some(&rest[start..start + length])
    }
}

fn is_integer(literal: &str) -> bool {
    !literal.contains(['.', 'e', 'E'])
}

/// Returns the bytes of `json` that are outside strings, with their offsets.
pub(crate) fn iterate_structure(json: &[u8]) -> impl Iterator<Item = (usize, u8)> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    json.iter().copied().enumerate().filter(move |&(_, byte)| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        !is_in_string
    })
}

struct TreeVisitor<'a> {
    integers: WideIntegers<'a>,
    duplicate_keys: DuplicateKeys,
}

impl<'de> DeserializeSeed<'de> for &mut TreeVisitor<'_> {
    type Value = JsonTree;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<JsonTree, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut TreeVisitor<'_> {
    type Value = JsonTree;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<JsonTree, E> {
        Ok(JsonTree::Scalar(Scalar::Null))
    }

    fn visit_bool<E>(self, value: bool) -> Result<JsonTree, E> {
        Ok(JsonTree::Scalar(Scalar::Boolean(value)))
    }

    fn visit_i64<E>(self, value: i64) -> Result<JsonTree, E> {
        Ok(JsonTree::Scalar(Scalar::Integer(value.into())))
    }

    fn visit_u64<E>(self, value: u64) -> Result<JsonTree, E> {
        Ok(JsonTree::Scalar(Scalar::Integer(value.into())))
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<JsonTree, E> {
        let Some(literal) = self.integers.find_literal(value) else {
            return Ok(JsonTree::Scalar(Scalar::Float(value)));
        };
        let create_error =
            |_| E::custom(format_args!("the integer {literal:.64} exceeds 128 bits with sign, so it must be a string"));
        literal.parse().map(|integer| JsonTree::Scalar(Scalar::Integer(integer))).map_err(create_error)
    }

    fn visit_str<E>(self, value: &str) -> Result<JsonTree, E> {
        Ok(JsonTree::Scalar(Scalar::String(value.into())))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<JsonTree, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element_seed(&mut *self)? {
            elements.push(element);
        }
        Ok(JsonTree::Array(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<JsonTree, A::Error> {
        let mut object = JsonObject::new();
        while let Some(key) = map.next_key::<String>()? {
            if key.starts_with(RESERVED_KEY_PREFIX) {
                return Err(de::Error::custom(format_args!("keys must not start with `{RESERVED_KEY_PREFIX}`")));
            }
            if self.duplicate_keys == DuplicateKeys::Refuse && object.contains_key(&key) {
                return Err(de::Error::custom(format_args!("an object has the key `{key:.64}` twice")));
            }
            object.insert(key, map.next_value_seed(&mut *self)?);
        }
        Ok(JsonTree::Object(object))
    }
}
