//! Sort keys: byte strings whose order is that of some metadata keys, the id or the score.
//!
//! Types sort as Booleans, numbers, timestamps (as instants), other strings. Null counts as no value. For each field a
//! key has a presence byte and, if present, the value with its zeros escaped and a terminator, inverted if the field is
//! descending. By the rules of format version 1, null is the smallest value and only RFC 3339 spells a timestamp.

use std::borrow::Cow;

use raftsearch_blockfile::Corruption;
use raftsearch_model::{Direction, FormatVersion, SortField, SortSource};
use raftsearch_runtime::should_stop;

use crate::filter::{Node, ValueSet};
use crate::value::{ColumnKey, Tag, convert_to_instant, encode_float, encode_to_vec};
use crate::{ColumnsReader, CompiledFilter, ParsedRow};

/// Below format version 4, a key has only this many bytes of a value.
const PREFIX_BYTES: usize = 1024;
/// Follows [`PREFIX_BYTES`] of a value from version 4, so that no truncated value is read as a whole one.
const CONTINUATION: u8 = 1;
const PRESENT: u8 = 0;
const ABSENT: u8 = 1;
/// The last byte of every key. `memcmp` on the dangling pointer of an empty `Vec` is slow on some CPUs.
const END: u8 = 0;

/// A compiled list of [`SortField`]s. Without fields, all keys are equal.
#[derive(Clone, Debug)]
pub struct SortOrder {
    fields: Vec<Field>,
}

/// What a sort key depends on besides the metadata.
#[derive(Clone, Copy, Debug, Default)]
pub struct SortInputs<'a> {
    /// The document's id, if [`SortOrder::reads_id`].
    pub id: &'a str,
    /// The document's score, if a field is `_score`.
    pub score: f64,
}

#[derive(Clone, Debug)]
struct Field {
    source: SortSource,
    /// The key's column, and that of its RFC 3339 timestamps' instants.
    columns: [ColumnKey; 2],
    is_descending: bool,
    version: FormatVersion,
}

type Value<'a> = Option<Cow<'a, [u8]>>;

impl SortOrder {
    /// Compiles `fields` by the rules of `version`.
    pub fn new(fields: &[SortField], version: FormatVersion) -> Self {
        let fields = fields.iter().map(|field| {
            let column = ColumnKey::ROOT.join_path(&field.key);
            Field {
                source: if version == FormatVersion::V1 { SortSource::Metadata } else { field.get_source() },
                columns: [column, column.to_instant_column(true)],
                is_descending: field.direction == Direction::Descending,
                version,
            }
        });
        Self { fields: fields.collect() }
    }

    /// Returns whether keys depend on [`SortInputs::id`].
    pub fn reads_id(&self) -> bool {
        self.fields.iter().any(|field| matches!(field.source, SortSource::Id | SortSource::MetadataOrId))
    }

    /// Replaces `key` with the sort key of `row`.
    pub fn compute_key(&self, row: &ParsedRow, inputs: SortInputs<'_>, key: &mut Vec<u8>) {
        key.clear();
        for field in self.fields.iter().take_while(|_| !should_stop(row.get_heap_bytes())) {
            let entries =
                row.iterate_entries().filter(|&(hash, _)| field.get_columns().iter().any(|column| column.hash == hash));
            field.append_field(entries.fold(None, |best, (_, value)| field.choose_value(best, value)), inputs, key);
        }
        key.push(END);
    }

    /// Replaces `key` with the sort key of `row` of `reader`.
    pub fn read_key(
        &self,
        reader: &ColumnsReader,
        row: u32,
        inputs: SortInputs<'_>,
        key: &mut Vec<u8>,
    ) -> Result<(), Corruption> {
        let rows = row..row.saturating_add(1);
        reader.check_rows(&rows)?;
        key.clear();
        for field in &self.fields {
            let mut best = Ok(None);
            for &column in field.get_columns() {
                let Some(column) = reader.find_column(column)? else { continue };
                column.read_entries(&rows)?.visit_selected(row, &[1], |ordinal| {
                    let previous = std::mem::replace(&mut best, Ok(None));
                    best = previous.and_then(|best| Ok(field.choose_value(best, column.read_value(ordinal)?)));
                });
            }
            field.append_field(best?, inputs, key);
        }
        key.push(END);
        Ok(())
    }

    /// Returns whether `key` has the fields and the directions of this order, and only values that it would choose. A key of
    /// version 1 may have a null, or a time as a string.
    pub fn accepts_key(&self, key: &[u8]) -> bool {
        let mut bytes = key.iter().copied();
        let has_fields = self.fields.iter().all(|field| match field.decode_value(&mut bytes) {
            Some(None) if field.source == SortSource::MetadataOrId => field.decode_value(&mut bytes).is_some(),
            Some(Some(value)) if !field.get_columns().is_empty() => {
                field.choose_value(None, &value).is_some_and(|chosen| chosen == value)
            }
            value => value.is_some(),
        });
        has_fields && bytes.eq([END])
    }

    /// Returns a filter that every row satisfies whose sort key is at most `key`, or `None` if no filter helps. It lets
    /// a scan for the first rows skip the others without reading their values.
    pub fn create_cutoff_filter(&self, key: &[u8]) -> Option<CompiledFilter> {
        let field = self.fields.first()?;
        let column = *field.get_columns().first()?;
        let mut value = field.decode_value(&mut key.iter().copied())??.into_owned();
        let (start, end) = if field.is_descending {
            (value, vec![u8::MAX])
        } else {
            // A truncated string stands for all of its continuations, and no UTF-8 byte is 0xff.
            value.push(if value.len() == PREFIX_BYTES { u8::MAX } else { 0 });
            (Vec::new(), value)
        };
        let select_values = |first: Tag, last: Tag| {
            let (start, end) = (start.clone().max(vec![first as u8]), end.clone().min(vec![last as u8 + 1]));
            (start < end).then(|| ValueSet::from(start..end))
        };
        let conditions = [
            select_values(field.get_first_tag(), Tag::Number).map(|values| Node::Condition { column, values }),
            select_values(Tag::Instant, Tag::Instant).map(|values| Node::from_instants(column, values)),
            select_values(Tag::String, Tag::String).map(|values| match field.version {
                FormatVersion::V1 => Node::Condition { column, values },
                _ => Node::Strings { column, values },
            }),
        ];
        Some(CompiledFilter::new(Node::Or(conditions.into_iter().flatten().collect())))
    }
}

impl Field {
    fn get_columns(&self) -> &[ColumnKey] {
        if matches!(self.source, SortSource::Metadata | SortSource::MetadataOrId) { &self.columns } else { &[] }
    }

    /// Returns the smallest tag of a sortable value.
    fn get_first_tag(&self) -> Tag {
        if self.version == FormatVersion::V1 { Tag::Null } else { Tag::Boolean }
    }

    /// Returns whichever of `best` and `value` sorts first. A timestamp sorts by its instant, not by its text.
    fn choose_value<'a>(&self, best: Value<'a>, value: &'a [u8]) -> Value<'a> {
        if value.first().is_none_or(|&tag| tag < self.get_first_tag() as u8 || tag == Tag::Rfc3339Text as u8) {
            return best;
        }
        let instant = if self.version == FormatVersion::V1 { None } else { convert_to_instant(value) };
        let value = instant.map_or(Cow::Borrowed(value), Cow::Owned);
        if best.as_ref().is_none_or(|best| (value > *best) == self.is_descending) { Some(value) } else { best }
    }

    fn get_inversion_mask(&self) -> u8 {
        if self.is_descending { u8::MAX } else { 0 }
    }

    fn append_field(&self, metadata_value: Value<'_>, inputs: SortInputs<'_>, key: &mut Vec<u8>) {
        match (metadata_value, self.source) {
            (Some(value), _) => self.append_value(&value, key),
            (None, SortSource::Metadata) => key.push(ABSENT),
            (None, SortSource::MetadataOrId) => {
                key.push(ABSENT);
                self.append_value(inputs.id.as_bytes(), key);
            }
            (None, SortSource::Id) => self.append_value(inputs.id.as_bytes(), key),
            (None, SortSource::Score) => {
                self.append_value(&encode_to_vec(|output| encode_float(inputs.score, output)), key);
            }
        }
    }

    fn append_value(&self, value: &[u8], key: &mut Vec<u8>) {
        let mask = self.get_inversion_mask();
        key.push(PRESENT);
        let mut append_bytes = |bytes: &[u8]| {
            for &byte in bytes {
                key.push(byte ^ mask);
                if byte == 0 {
                    key.push(1 ^ mask);
                }
            }
        };
        match value.split_at_checked(PREFIX_BYTES) {
            None => append_bytes(value),
            Some((prefix, _)) if self.version < FormatVersion::V4 => append_bytes(prefix),
            Some((prefix, rest)) => [prefix, &[CONTINUATION], rest].into_iter().for_each(append_bytes),
        }
        key.extend([mask, mask]);
    }

    /// Consumes one value of a key. Returns `None` if the key is malformed.
    fn decode_value(&self, key: &mut impl Iterator<Item = u8>) -> Option<Value<'static>> {
        if key.next()? == ABSENT {
            return Some(None);
        }
        let mut bytes = key.map(|byte| byte ^ self.get_inversion_mask());
        let mut value = Vec::new();
        loop {
            match bytes.next()? {
                0 if bytes.next()? == 0 => break,
                byte => value.push(byte),
            }
        }
        if value.len() >= PREFIX_BYTES && self.version >= FormatVersion::V4 {
            value.get(PREFIX_BYTES).filter(|&&byte| byte == CONTINUATION)?;
            value.remove(PREFIX_BYTES);
        }
        Some(Some(value.into()))
    }
}
