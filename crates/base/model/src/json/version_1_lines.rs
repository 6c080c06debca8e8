//! The bulk lines that release 0.1.0 can parse. Only those count in the fingerprint that it gave a keyed request.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::write::{add_line_number, split_lines};
use super::{decode, replace_lone_surrogates};
use crate::Error;

/// Bounds the memory of the messages for a request whose lines all have later syntax.
const MAX_ERROR_COUNT: usize = 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "only the names and types of the fields matter")]
struct Version1Line {
    op: Option<IgnoredAny>,
    id: String,
    tenant: Option<String>,
    if_version: Option<IgnoredAny>,
    text: Option<Version1Text>,
    vector: Option<IgnoredAny>,
    metadata: Option<IgnoredAny>,
}

/// A text without null fields.
struct Version1Text;

impl<'de> Deserialize<'de> for Version1Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for Version1Text {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or an object of strings")
    }

    fn visit_str<E: de::Error>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        while map.next_entry::<String, String>()?.is_some() {}
        Ok(self)
    }
}

/// How release 0.1.0 parses the items of [`super::decode_bulk_request`].
#[derive(Default)]
pub struct Version1Lines {
    /// Whether each line has only syntax that it knows.
    pub known_flags: Vec<bool>,
    /// Its errors for the first other lines, by their index.
    pub errors: BTreeMap<usize, Error>,
}

impl Version1Lines {
    /// Checks the lines of `body`.
    pub fn from_body(body: &[u8]) -> Self {
        let mut errors = BTreeMap::new();
        let is_known = |(index, (line, line_number))| match serde_json::from_slice::<Version1Line>(line) {
            Ok(_) => matches!(replace_lone_surrogates(line), Cow::Borrowed(_)),
            Err(_) => {
                let error = (errors.len() < MAX_ERROR_COUNT).then(|| decode::<Version1Line>(line).err()).flatten();
                errors.extend(error.map(|error| (index, add_line_number(error, line_number))));
                false
            }
        };
        Self { known_flags: split_lines(body).enumerate().map(is_known).collect(), errors }
    }
}
