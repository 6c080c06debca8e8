//! The JSON form of a document's text, with a string encoder that scans a block of bytes at a time.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::BitOr;
use std::{fmt, io};

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::ser::Formatter;
use utoipa::ToSchema;

use super::parse::append;
use crate::Text;

const BLOCK_BYTES: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
/// Beyond these lines, the CPU's own prefetcher keeps up.
const MAX_LOADED_LINES: usize = 16;

/// A string, or an object of named strings such as `{"subject": "…", "body": "…"}`.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = Text)]
pub enum TextSchema {
    /// One unnamed string.
    Plain(String),
    /// Named strings. A put omits a field that is null, and a patch removes it.
    Fields(BTreeMap<String, Option<String>>),
}

/// A [`Text`] in the form that [`TextSchema`] describes. It must be serialized with a [`TextFormatter`].
#[derive(Debug)]
pub(super) struct TextJson<'a> {
    pub text: Cow<'a, Text>,
    /// The names of the fields that are null.
    pub null_fields: Vec<String>,
}

impl<'a> TextJson<'a> {
    pub fn new(text: &'a Text) -> Self {
        Self { text: Cow::Borrowed(text), null_fields: Vec::new() }
    }
}

impl Serialize for TextJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &*self.text {
            Text::Plain(text) => LongString(text).serialize(serializer),
            Text::Fields(fields) => {
                let fields = fields.iter().map(|(name, text)| (name, Some(LongString(text))));
                serializer.collect_map(fields.chain(self.null_fields.iter().map(|name| (name, None))))
            }
        }
    }
}

impl<'de> Deserialize<'de> for TextJson<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextVisitor)
    }
}

struct TextVisitor;

impl<'de> Visitor<'de> for TextVisitor {
    type Value = TextJson<'static>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or an object of strings")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        Ok(TextJson { text: Cow::Owned(Text::Plain(text.to_owned())), null_fields: Vec::new() })
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
        let fields = BTreeMap::<String, Option<String>>::deserialize(de::value::MapAccessDeserializer::new(map))?;
        let null_fields = fields.iter().filter(|(_, text)| text.is_none()).map(|(name, _)| name.clone()).collect();
        let fields = fields.into_iter().filter_map(|(name, text)| Some((name, text?))).collect();
        Ok(TextJson { text: Cow::Owned(Text::Fields(fields)), null_fields })
    }
}

/// A string that is serialized as bytes, the only form that reaches a [`Formatter`] without a scan of each byte.
struct LongString<'a>(&'a str);

impl Serialize for LongString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_bytes())
    }
}

/// Reads one byte of each cache line at the start of `text`. Unlike those of a scan, these cache misses overlap.
pub(super) fn load_into_cache(text: &Text) {
    if let Text::Plain(text) = text {
        std::hint::black_box(
            text.as_bytes().iter().step_by(CACHE_LINE_BYTES).take(MAX_LOADED_LINES).fold(0, BitOr::bitor),
        );
    }
}

pub(super) fn append_string(text: &str, output: &mut Vec<u8>) {
    append(&LongString(text), output);
}

pub(super) fn append_text(text: Option<&Text>, output: &mut Vec<u8>) {
    append(&text.map(TextJson::new), output);
}

/// Writes compact JSON, and the bytes of a [`LongString`] as a string.
pub(super) struct TextFormatter;

impl Formatter for TextFormatter {
    fn write_byte_array<W: ?Sized + io::Write>(&mut self, writer: &mut W, mut text: &[u8]) -> io::Result<()> {
        writer.write_all(b"\"")?;
        while let Some(index) = find_escape(text) {
            writer.write_all(&text[..index])?;
            match text[index] {
                b'\n' => writer.write_all(b"\\n")?,
                b'\r' => writer.write_all(b"\\r")?,
                b'\t' => writer.write_all(b"\\t")?,
                byte @ (b'"' | b'\\') => writer.write_all(&[b'\\', byte])?,
                byte => write!(writer, "\\u{byte:04x}")?,
            }
            text = &text[index + 1..];
        }
        writer.write_all(text)?;
        writer.write_all(b"\"")
    }
}

/// Returns the index of the first byte that a JSON string must escape.
fn find_escape(text: &[u8]) -> Option<usize> {
    let needs_escape = |byte: &u8| (*byte < b' ') | (*byte == b'"') | (*byte == b'\\');
    // The fold has no early exit, so the compiler turns it into SIMD instructions.
    let is_plain = |block: &&[u8; BLOCK_BYTES]| !block.iter().fold(false, |found, byte| found | needs_escape(byte));
    let start = text.as_chunks().0.iter().take_while(is_plain).count() * BLOCK_BYTES;
    // The last block overlaps the one before it, which saves scanning the remainder byte by byte.
    if text.len() - start < BLOCK_BYTES && text.last_chunk().as_ref().is_some_and(is_plain) {
        return None;
    }
    text[start..].iter().position(needs_escape).map(|offset| start + offset)
}
