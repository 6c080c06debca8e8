//! Sort keys: byte strings whose order is that of some metadata keys.
//!
//! Types sort as null, Booleans, numbers, timestamps (as instants), other strings. For each field a key has a presence
//! byte and, if present, the value with its zeros escaped and a terminator, inverted if the field is descending.

use raftsearch_blockfile::Corruption;
use raftsearch_model::{Direction, SortField};

use crate::filter::{Node, ValueSet};
use crate::value::{ColumnKey, Tag};
use crate::{ColumnsReader, CompiledFilter, ParsedRow};

/// Strings that are equal in this many bytes sort as equal, which bounds the size of a cursor.
const MAX_VALUE_BYTES: usize = 1024;
const PRESENT: u8 = 0;
const ABSENT: u8 = 1;
/// The last byte of every key. `memcmp` on the dangling pointer of an empty `Vec` is slow on some CPUs.
const END: u8 = 0;

/// A compiled list of [`SortField`]s. Without fields, all keys are equal.
#[derive(Clone, Debug)]
pub struct SortOrder {
    fields: Vec<Field>,
}

#[derive(Clone, Debug)]
struct Field {
    /// The key's column and its instant column.
    columns: [ColumnKey; 2],
    is_descending: bool,
}

impl SortOrder {
    /// Compiles `fields`.
    pub fn new(fields: &[SortField]) -> Self {
        let fields = fields.iter().map(|field| {
            let column = ColumnKey::ROOT.join_path(&field.key);
            Field {
                columns: [column, column.to_instant_column()],
                is_descending: field.direction == Direction::Descending,
            }
        });
        Self { fields: fields.collect() }
    }

    /// Replaces `key` with the sort key of `row`.
    pub fn compute_key(&self, row: &ParsedRow, key: &mut Vec<u8>) {
        key.clear();
        for field in &self.fields {
            let entries = row.iterate_entries().filter(|(column, _)| field.columns.contains(column));
            field.append_value(entries.fold(None, |best, (_, value)| field.choose_value(best, value)), key);
        }
        key.push(END);
    }

    /// Replaces `key` with the sort key of `row` of `reader`.
    pub fn read_key(&self, reader: &ColumnsReader, row: u32, key: &mut Vec<u8>) -> Result<(), Corruption> {
        let rows = row..row.saturating_add(1);
        reader.check_rows(&rows)?;
        key.clear();
        for field in &self.fields {
            let mut best = Ok(None);
            for column in field.columns {
                let Some(column) = reader.find_column(column)? else { continue };
                column.read_entries(&rows)?.visit_selected(row, &[1], |ordinal| {
                    best = best.clone().and_then(|best| Ok(field.choose_value(best, column.read_value(ordinal)?)));
                });
            }
            field.append_value(best?, key);
        }
        key.push(END);
        Ok(())
    }

    /// Returns a filter that every row satisfies whose sort key is at most `key`, or `None` if no filter helps. It lets
    /// a scan for the first rows skip the others without reading their values.
    pub fn create_cutoff_filter(&self, key: &[u8]) -> Option<CompiledFilter> {
        let field = self.fields.first()?;
        let mut value = field.decode_value(key)?;
        let (start, end) = if field.is_descending {
            (value, vec![u8::MAX])
        } else {
            // A truncated string stands for all of its continuations, and no UTF-8 byte is 0xff.
            value.push(if value.len() == MAX_VALUE_BYTES { u8::MAX } else { 0 });
            (Vec::new(), value)
        };
        let [column, instant_column] = field.columns;
        let create_condition = |column, first: Tag, last: Tag| {
            let (start, end) = (start.clone().max(vec![first as u8]), end.clone().min(vec![last as u8 + 1]));
            (start < end).then_some(Node::Condition { column, values: ValueSet::Range { start, end } })
        };
        let conditions = [
            create_condition(column, Tag::Null, Tag::Number),
            create_condition(instant_column, Tag::Instant, Tag::Instant),
            create_condition(column, Tag::String, Tag::String),
        ];
        Some(CompiledFilter { root: Node::Or(conditions.into_iter().flatten().collect()), required_signature: 0 })
    }
}

impl Field {
    /// Returns whichever of `best` and `value` sorts first. A timestamp sorts by its instant, not by its text.
    fn choose_value<'a>(&self, best: Option<&'a [u8]>, value: &'a [u8]) -> Option<&'a [u8]> {
        let is_sortable =
            value.first().is_some_and(|&tag| tag != Tag::Container as u8 && tag != Tag::TimestampText as u8);
        if is_sortable && best.is_none_or(|best| (value > best) == self.is_descending) { Some(value) } else { best }
    }

    fn get_inversion_mask(&self) -> u8 {
        if self.is_descending { u8::MAX } else { 0 }
    }

    fn append_value(&self, value: Option<&[u8]>, key: &mut Vec<u8>) {
        let Some(value) = value else { return key.push(ABSENT) };
        let mask = self.get_inversion_mask();
        key.push(PRESENT);
        for &byte in value.iter().take(MAX_VALUE_BYTES) {
            key.push(byte ^ mask);
            if byte == 0 {
                key.push(1 ^ mask);
            }
        }
        key.extend([mask, mask]);
    }

    /// Returns the value at the start of `key`, if it is present.
    fn decode_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = key.strip_prefix(&[PRESENT])?.iter().map(|byte| byte ^ self.get_inversion_mask());
        let mut value = Vec::new();
        loop {
            match bytes.next()? {
                0 if bytes.next()? == 0 => return Some(value),
                byte => value.push(byte),
            }
        }
    }
}
