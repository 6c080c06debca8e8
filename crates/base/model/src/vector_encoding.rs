//! Writes a vector as an array, as a base64 string, and in the positional encoding.

use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::limits::{MAX_DIMENSIONS, check_limit};
use crate::{Error, Result, Vector, VectorSlice, VectorType};

/// The form of the vectors in a response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VectorEncoding {
    /// An array of numbers.
    #[default]
    Array,
    /// Base64 of the little-endian components, in the collection's `vector_type`.
    Base64,
    /// The same after the type and a colon, as in `f16:ADwAQA==`.
    TypedBase64,
}

impl VectorEncoding {
    /// The response header with the node's cluster version. From version 4 on, every node accepts base64 vectors.
    pub const CLUSTER_VERSION_HEADER: &str = "raftsearch-cluster-version";

    /// Returns the value of `vector_encoding` in a request. Release 0.3.0 refuses that field, so the default is omitted.
    pub fn to_request_field(self) -> Option<Self> {
        (self != Self::Array).then_some(self)
    }
}

impl FromStr for VectorEncoding {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// Serializes a vector in a [`VectorEncoding`].
#[derive(Clone, Copy, Debug)]
pub struct EncodedVector<'a>(pub &'a Vector, pub VectorEncoding);

impl Serialize for EncodedVector<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut text = match *self {
            Self(Vector::Untyped(_), _) | Self(_, VectorEncoding::Base64) => String::new(),
            Self(vector, VectorEncoding::TypedBase64) => format!("{}:", vector.as_slice().get_type()),
            Self(Vector::Int8(components), VectorEncoding::Array) => return components.serialize(serializer),
            Self(vector, VectorEncoding::Array) => return vector.to_f32().serialize(serializer),
        };
        BASE64_STANDARD.encode_string(self.0.as_bytes(), &mut text);
        serializer.serialize_str(&text)
    }
}

/// The JSON form that keeps the type, and that every release reads if the type is `f32`.
impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_f32 = matches!(self.as_slice(), VectorSlice::F32(_));
        EncodedVector(self, if is_f32 { VectorEncoding::Array } else { VectorEncoding::TypedBase64 })
            .serialize(serializer)
    }
}

/// Parses base64, with or without a type before it.
impl FromStr for Vector {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (vector_type, text) = match text.split_once(':') {
            Some((name, rest)) => (Some(name.parse::<VectorType>()?), rest),
            None => (None, text),
        };
        check_limit("the length of the base64 `vector`", text.len(), (MAX_DIMENSIONS * 4).div_ceil(3) * 4)?;
        let bytes = BASE64_STANDARD.decode(text).map_err(|error| {
            Error::invalid_request(format!("`vector` is \"{text:.32}\", which is not padded standard base64: {error}"))
        })?;
        match vector_type {
            Some(vector_type) => Self::from_bytes(vector_type, &bytes),
            None => Ok(Self::Untyped(bytes.into())),
        }
    }
}

/// Encodes an `Option<Vector>`. By position, the first two variants have the bytes of an `Option<Vec<f32>>`.
pub(crate) mod positional {
    use std::borrow::Cow;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use crate::{Vector, VectorType};

    #[derive(Serialize, Deserialize)]
    enum Encoded<'a> {
        Absent,
        F32(Cow<'a, [f32]>),
        // These need format version 4.
        F16(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
        Int8(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
        Untyped(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    }

    fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn serialize<S: Serializer>(vector: &Option<Vector>, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match vector {
            _ if serializer.is_human_readable() => return vector.serialize(serializer),
            None => Encoded::Absent,
            Some(Vector::F32(components)) => Encoded::F32(Cow::Borrowed(components)),
            Some(vector @ Vector::F16(_)) => Encoded::F16(vector.as_bytes()),
            Some(vector @ Vector::Int8(_)) => Encoded::Int8(vector.as_bytes()),
            Some(Vector::Untyped(bytes)) => Encoded::Untyped(bytes),
        };
        encoded.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Vector>, D::Error> {
        if deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer);
        }
        let vector = match Encoded::deserialize(deserializer)? {
            Encoded::Absent => return Ok(None),
            Encoded::F32(components) => Ok(Vector::F32(components.into())),
            Encoded::F16(bytes) => Vector::from_bytes(VectorType::F16, bytes),
            Encoded::Int8(bytes) => Vector::from_bytes(VectorType::Int8, bytes),
            Encoded::Untyped(bytes) => Ok(Vector::Untyped(bytes.into())),
        };
        vector.map(Some).map_err(de::Error::custom)
    }
}
