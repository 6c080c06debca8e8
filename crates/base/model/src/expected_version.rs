//! The condition of a write.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use crate::{Error, LogIndex, Token};

/// A version, where 0 means that the document must not exist. Or the token of a write or a read, since which the document
/// must be unchanged. Versions repeat after all data directories return to a copy, but tokens do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum ExpectedVersion {
    /// A version.
    #[schema(value_type = u64)]
    Number(LogIndex),
    /// A token of the document's shard.
    #[schema(value_type = String)]
    #[serde(serialize_with = "serialize_token")]
    Token(Token),
}

impl ExpectedVersion {
    /// Returns whether a document of `version`, or an absent one if that is 0, meets the condition. A token must also be
    /// in the shard's history.
    pub fn matches(self, version: LogIndex) -> bool {
        match self {
            Self::Number(expected) => version == expected,
            Self::Token(token) => (1..=token.index).contains(&version),
        }
    }
}

impl From<LogIndex> for ExpectedVersion {
    fn from(version: LogIndex) -> Self {
        Self::Number(version)
    }
}

impl fmt::Display for ExpectedVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(version) => version.fmt(formatter),
            Self::Token(token) => token.fmt(formatter),
        }
    }
}

impl FromStr for ExpectedVersion {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        text.parse().map(Self::Number).or_else(|_| text.parse().map(Self::Token)).map_err(|_| {
            Error::invalid_request(format!("`if_version` is \"{text:.64}\", which is neither a version nor a token"))
        })
    }
}

fn serialize_token<S: Serializer>(token: &Token, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(token)
}

impl<'de> Deserialize<'de> for ExpectedVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(JsonVisitor)
    }
}

struct JsonVisitor;

impl de::Visitor<'_> for JsonVisitor {
    type Value = ExpectedVersion;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a version or a token")
    }

    fn visit_u64<E: de::Error>(self, version: u64) -> Result<Self::Value, E> {
        Ok(version.into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        text.parse().map(ExpectedVersion::Token).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

/// The encoding in a log entry. Without a token it equals that of an `Option<LogIndex>`, as in format versions 1 to 3.
pub(crate) mod entry_encoding {
    use super::*;

    #[derive(Serialize, Deserialize)]
    enum StoredCondition {
        Absent,
        Number(LogIndex),
        Token(Token),
    }

    pub fn serialize<S: Serializer>(expected: &Option<ExpectedVersion>, serializer: S) -> Result<S::Ok, S::Error> {
        match *expected {
            None => StoredCondition::Absent,
            Some(ExpectedVersion::Number(version)) => StoredCondition::Number(version),
            Some(ExpectedVersion::Token(token)) => StoredCondition::Token(token),
        }
        .serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<ExpectedVersion>, D::Error> {
        Ok(match StoredCondition::deserialize(deserializer)? {
            StoredCondition::Absent => None,
            StoredCondition::Number(version) => Some(ExpectedVersion::Number(version)),
            StoredCondition::Token(token) => Some(ExpectedVersion::Token(token)),
        })
    }
}
