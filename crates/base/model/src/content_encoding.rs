//! The positional encoding of a [`Content`]. Without chunks, it has the bytes of format versions 1 to 3.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::vector_encoding::positional;
use crate::{Chunk, Content, Metadata, Text, Vector};

/// By position, the first two variants have the bytes of an `Option<Text>`.
#[derive(Serialize, Deserialize)]
enum Texts<'a> {
    Absent,
    Text(Cow<'a, Text>),
    /// It needs format version 4.
    Chunked(Cow<'a, Option<Text>>, Cow<'a, [Chunk]>),
}

#[derive(Serialize)]
struct Borrowed<'a>(Texts<'a>, #[serde(with = "positional")] &'a Option<Vector>, &'a Metadata);

#[derive(Deserialize)]
struct Owned(Texts<'static>, #[serde(with = "positional")] Option<Vector>, Metadata);

impl Serialize for Content {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let texts = match &self.text {
            // This calls the derived function, not the trait's.
            _ if serializer.is_human_readable() => return Self::serialize(self, serializer),
            text if !self.chunks.is_empty() => Texts::Chunked(Cow::Borrowed(text), Cow::Borrowed(&self.chunks)),
            Some(text) => Texts::Text(Cow::Borrowed(text)),
            None => Texts::Absent,
        };
        Borrowed(texts, &self.vector, &self.metadata).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Content {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let Owned(texts, vector, metadata) = Owned::deserialize(deserializer)?;
        let (text, chunks) = match texts {
            Texts::Absent => (None, Vec::new()),
            Texts::Text(text) => (Some(text.into_owned()), Vec::new()),
            Texts::Chunked(text, chunks) => (text.into_owned(), chunks.into_owned()),
        };
        Ok(Self { text, vector, metadata, chunks })
    }
}
