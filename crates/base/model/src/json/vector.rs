//! The JSON form of a vector.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{EncodedVector, Vector, VectorEncoding};

const INITIAL_CAPACITY: usize = 64;
/// The mantissa bits that an `f64` has beyond those of an `f32`.
const EXTRA_MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;

/// An array of numbers, each rounded to the nearest `f32`, or a base64 string.
#[derive(Debug)]
pub(super) struct VectorJson<'a>(pub Cow<'a, Vector>, pub VectorEncoding);

/// An embedding.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = Vector)]
pub enum VectorSchema {
    /// The components.
    Array(Vec<f32>),
    /// Base64 of the little-endian components, in the collection's `vector_type`, or in the type of a prefix such as `f32:`.
    Base64(String),
}

impl Serialize for VectorJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        EncodedVector(&self.0, self.1).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for VectorJson<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vector::deserialize(deserializer).map(|vector| Self(Cow::Owned(vector), VectorEncoding::Array))
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(VectorVisitor)
    }
}

struct VectorVisitor;

impl<'de> Visitor<'de> for VectorVisitor {
    type Value = Vector;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of numbers or a base64 string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Vector, E> {
        text.parse().map_err(|error: crate::Error| E::custom(error.message))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vector, A::Error> {
        let mut vector = Vec::with_capacity(INITIAL_CAPACITY);
        while let Some(Component(component)) = sequence.next_element()? {
            vector.push(component);
        }
        Ok(vector.into())
    }
}

/// A number that is parsed as an `f64`, whose fast path covers 15 digits where that of an `f32` covers 7.
struct Component(f32);

impl<'de> Deserialize<'de> for Component {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = f64::deserialize(deserializer)?;
        let component = round_component(value);
        if !component.is_finite() {
            return Err(de::Error::custom(format_args!("{value:e} is outside the range of a 32-bit float")));
        }
        Ok(Self(component))
    }
}

/// Returns the `f32` nearest to the JSON number that was parsed as `value`.
#[inline]
pub fn round_component(value: f64) -> f32 {
    let is_midpoint = value.to_bits().trailing_zeros() == EXTRA_MANTISSA_BITS - 1;
    // Halfway between two `f32` values, a second rounding may go the wrong way, and the decimal digits decide.
    if is_midpoint { value.to_string().parse().unwrap_or(f32::NAN) } else { value as f32 }
}
