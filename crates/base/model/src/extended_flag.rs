//! Adds a list to a positional struct whose last field is a Boolean. The bytes stay the same while the list is empty.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// By position, the first two variants have the bytes of a `bool`.
#[derive(Serialize, Deserialize)]
pub enum ExtendedFlag<'a> {
    /// The flag is false, and the list is empty.
    False,
    /// The flag is true, and the list is empty.
    True,
    /// The flag and the list. It needs format version 4.
    Extended(bool, Cow<'a, [String]>),
}

impl<'a> ExtendedFlag<'a> {
    /// Returns the shortest variant for `flag` and `list`.
    pub fn new(flag: bool, list: &'a [String]) -> Self {
        match (flag, list) {
            (false, []) => Self::False,
            (true, []) => Self::True,
            _ => Self::Extended(flag, list.into()),
        }
    }

    /// Returns the arguments of [`Self::new`].
    pub fn into_parts(self) -> (bool, Vec<String>) {
        match self {
            Self::False => (false, Vec::new()),
            Self::True => (true, Vec::new()),
            Self::Extended(flag, list) => (flag, list.into_owned()),
        }
    }
}

/// Serializes `$type` as its derived fields, followed by the [`ExtendedFlag`] of `$flag` and `$list`. The type must derive
/// both traits with `#[serde(remote = "Self")]`, and skip those two fields.
#[macro_export]
macro_rules! serialize_with_extended_flag {
    ($type:ident, $flag:ident, $list:ident) => {
        const _: () = {
            type Base = $type;

            #[derive(serde::Serialize)]
            struct Borrowed<'a>(#[serde(with = "Base")] &'a Base, $crate::ExtendedFlag<'a>);

            #[derive(serde::Deserialize)]
            struct Owned(#[serde(with = "Base")] Base, $crate::ExtendedFlag<'static>);

            impl serde::Serialize for $type {
                fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
                    Borrowed(self, $crate::ExtendedFlag::new(self.$flag, &self.$list)).serialize(serializer)
                }
            }

            impl<'de> serde::Deserialize<'de> for $type {
                fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
                    let Owned(mut value, flag) = Owned::deserialize(deserializer)?;
                    (value.$flag, value.$list) = flag.into_parts();
                    Ok(value)
                }
            }
        };
    };
}
