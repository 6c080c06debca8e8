//! The JSON form of a vector.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

const INITIAL_CAPACITY: usize = 64;
/// The mantissa bits that an `f64` has beyond those of an `f32`.
const EXTRA_MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;

/// An array of numbers, each rounded to the nearest `f32`.
#[derive(Debug, Serialize)]
pub(super) struct VectorJson<'a>(pub Cow<'a, [f32]>);

impl<'de> Deserialize<'de> for VectorJson<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(VectorVisitor).map(|vector| Self(vector.into()))
    }
}

struct VectorVisitor;

impl<'de> Visitor<'de> for VectorVisitor {
    type Value = Vec<f32>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of numbers")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<f32>, A::Error> {
        let mut vector = Vec::with_capacity(INITIAL_CAPACITY);
        while let Some(Component(component)) = sequence.next_element()? {
            vector.push(component);
        }
        Ok(vector)
    }
}

/// A number that is parsed as an `f64`, whose fast path covers 15 digits where that of an `f32` covers 7.
struct Component(f32);

impl<'de> Deserialize<'de> for Component {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = f64::deserialize(deserializer)?;
        let is_midpoint = value.to_bits().trailing_zeros() == EXTRA_MANTISSA_BITS - 1;
        // Halfway between two `f32` values, a second rounding may go the wrong way, and the decimal digits decide.
        let component = if is_midpoint { value.to_string().parse().unwrap_or(f32::NAN) } else { value as f32 };
        if !component.is_finite() {
            return Err(de::Error::custom(format_args!("{value:e} is outside the range of a 32-bit float")));
        }
        Ok(Self(component))
    }
}
