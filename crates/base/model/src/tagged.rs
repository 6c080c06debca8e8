//! The tagged encoding of version 4: MessagePack with the names of fields and variants.
//!
//! Metadata and control messages use it. A decoder skips unknown fields, so a new field needs only `#[serde(default)]`.
//! The names are part of the format: renaming a field or variant needs `#[serde(rename)]`.
//!
//! A type that versions 1 to 3 also encode, by position, declares a new field with
//! `#[serde(default, with = "raftsearch_model::tagged")]`. That leaves its positional bytes unchanged.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::FormatError;

/// Returns `prefix`, followed by `value`.
pub fn encode_tagged(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut serializer = rmp_serde::Serializer::new(prefix.to_vec()).with_struct_map().with_human_readable();
    value.serialize(&mut serializer).expect("writing to a vector cannot fail");
    serializer.into_inner()
}

/// Decodes what follows the prefix in the result of [`encode_tagged`].
pub fn decode_tagged<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    T::deserialize(&mut rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable())
        .map_err(|error| FormatError::MalformedTagged(error.to_string()))
}

/// Writes a field that the positional encoding lacks. `is_human_readable` tells the two encodings apart.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() { value.serialize(serializer) } else { serializer.serialize_unit() }
}

/// Reads the result of [`serialize`]. In the positional encoding, the field has its default value.
pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    if deserializer.is_human_readable() { T::deserialize(deserializer) } else { Ok(T::default()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        first: u8,
        last: u8,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        first: u8,
        #[serde(default, with = "crate::tagged")]
        added: u8,
        last: u8,
    }

    const EARLIER: [Earlier; 1] = [Earlier { first: 1, last: 3 }];
    const LATER: [Later; 1] = [Later { first: 1, added: 2, last: 3 }];
    const DEFAULTED: [Later; 1] = [Later { first: 1, added: 0, last: 3 }];

    #[test]
    fn added_field_is_kept_defaulted_or_skipped() {
        assert_eq!(decode_tagged(&encode_tagged(&[], &LATER)), Ok(LATER));
        assert_eq!(decode_tagged(&encode_tagged(&[], &EARLIER)), Ok(DEFAULTED));
        assert_eq!(decode_tagged(&encode_tagged(&[], &LATER)), Ok(EARLIER));
    }

    #[test]
    fn added_field_leaves_positional_bytes_unchanged() {
        assert_eq!(postcard::to_stdvec(&LATER), postcard::to_stdvec(&EARLIER));
        assert_eq!(postcard::from_bytes(&[1, 3]), Ok(DEFAULTED));
    }
}
