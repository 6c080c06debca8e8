//! Turns metadata into `(column, encoded value)` pairs without building a JSON tree.

use std::fmt;

use raftsearch_model::{FormatVersion, Timestamp, WideIntegers};
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use crate::value::{ColumnKey, Tag, choose_text_tag, encode_float, encode_instant, encode_integer, encode_value};

/// Calls `emit(column, value)` for each value of `json`, which is at the path `root`. `buffer` is scratch space.
pub(crate) fn flatten_json(
    root: ColumnKey,
    json: &str,
    version: FormatVersion,
    buffer: &mut Vec<u8>,
    emit: impl FnMut(ColumnKey, &[u8]),
) {
    let mut output = Output { buffer, emit, version, integers: WideIntegers::new(json) };
    let mut deserializer = serde_json::Deserializer::from_str(json);
    // `Metadata` holds valid JSON. If it did not, every replica would keep the same values before the error.
    let _ = ValueVisitor { column: root, output: &mut output }.deserialize(&mut deserializer);
}

struct Output<'a, F> {
    buffer: &'a mut Vec<u8>,
    emit: F,
    version: FormatVersion,
    integers: WideIntegers<'a>,
}

impl<F: FnMut(ColumnKey, &[u8])> Output<'_, F> {
    fn emit_value(&mut self, column: ColumnKey, encode: impl FnOnce(&mut Vec<u8>)) {
        self.buffer.clear();
        encode(self.buffer);
        (self.emit)(column, self.buffer);
    }

    fn emit_tagged(&mut self, column: ColumnKey, tag: Tag, payload: &[u8]) {
        self.emit_value(column, |buffer| encode_value(tag, payload, buffer));
    }
}

/// Emits the JSON value at the path `column`.
struct ValueVisitor<'a, 'b, F> {
    column: ColumnKey,
    output: &'a mut Output<'b, F>,
}

impl<'de, F: FnMut(ColumnKey, &[u8])> DeserializeSeed<'de> for ValueVisitor<'_, '_, F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, F: FnMut(ColumnKey, &[u8])> Visitor<'de> for ValueVisitor<'_, '_, F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.output.emit_tagged(self.column, Tag::Null, &[]);
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.output.emit_tagged(self.column, Tag::Boolean, &[value.into()]);
        Ok(())
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.output.emit_value(self.column, |buffer| encode_integer(value.into(), buffer));
        Ok(())
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        self.output.emit_value(self.column, |buffer| encode_integer(value.into(), buffer));
        Ok(())
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        match self.output.integers.find_literal(value).and_then(|literal| literal.parse().ok()) {
            Some(integer) => self.output.emit_value(self.column, |buffer| encode_integer(integer, buffer)),
            None => self.output.emit_value(self.column, |buffer| encode_float(value, buffer)),
        }
        Ok(())
    }

    fn visit_str<E>(self, value: &str) -> Result<(), E> {
        let timestamp = Timestamp::parse(value);
        self.output.emit_tagged(self.column, choose_text_tag(timestamp), value.as_bytes());
        if let Some(timestamp) = timestamp
            && (timestamp.is_rfc3339() || self.output.version != FormatVersion::V1)
        {
            let column = self.column.to_instant_column(timestamp.is_rfc3339());
            let instant = timestamp.get_stored_instant(self.output.version);
            self.output.emit_value(column, |buffer| encode_instant(instant, buffer));
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let mut is_empty = true;
        while elements.next_element_seed(ValueVisitor { column: self.column, output: self.output })?.is_some() {
            is_empty = false;
        }
        if is_empty {
            self.output.emit_tagged(self.column, Tag::Container, &[]);
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        if self.column != ColumnKey::ROOT {
            self.output.emit_tagged(self.column, Tag::Container, &[]);
        }
        while let Some(column) = entries.next_key_seed(KeyVisitor { parent: self.column })? {
            entries.next_value_seed(ValueVisitor { column, output: self.output })?;
        }
        Ok(())
    }
}

/// Reads an object's key as the column below `parent`.
struct KeyVisitor {
    parent: ColumnKey,
}

impl<'de> DeserializeSeed<'de> for KeyVisitor {
    type Value = ColumnKey;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<ColumnKey, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for KeyVisitor {
    type Value = ColumnKey;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object key")
    }

    fn visit_str<E>(self, key: &str) -> Result<ColumnKey, E> {
        Ok(self.parent.join_path(key))
    }
}
