//! Reads the times of a key, in milliseconds since the Unix epoch: its timestamps, and its numbers as Unix times.

use std::ops::Range;

use raftsearch_blockfile::Corruption;
use raftsearch_model::{FormatVersion, Timestamp};

use crate::column::Column;
use crate::filter::{Node, ValueSet};
use crate::timestamps::select_tag;
use crate::value::{ColumnKey, Tag, decode_float, decode_instant_ms, encode_float, encode_instant, encode_to_vec};
use crate::{ColumnsReader, CompiledFilter, ParsedRow, RowValues};

/// A number from here on is in milliseconds. It is in the year 1973 then, and would be in 5138 as seconds.
const MIN_MILLISECONDS: f64 = 1e11;
/// The start of the year 0 and that of the year 10000.
const VALID_TIMES_MS: Range<f64> = -62_167_219_200_000.0..253_402_300_800_000.0;

/// A metadata key whose values are read as times.
#[derive(Clone, Copy, Debug)]
pub struct TimeKey([ColumnKey; 3]);

/// How a time is stored. The encoded values of one form are adjacent, and in the order of their times.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TimeForm {
    Instant,
    Seconds,
    Milliseconds,
}

/// Returns the form and the time of an instant or a number.
#[inline]
pub(crate) fn decode_ordered_time(value: &[u8]) -> Option<(TimeForm, i64)> {
    if let Some(time_ms) = decode_instant_ms(value) {
        return Some((TimeForm::Instant, time_ms));
    }
    let number = decode_float(value)?;
    let (form, time_ms) =
        if number < MIN_MILLISECONDS { (TimeForm::Seconds, number * 1000.0) } else { (TimeForm::Milliseconds, number) };
    VALID_TIMES_MS.contains(&time_ms).then(|| (form, time_ms.floor() as i64))
}

/// Also parses a timestamp that is stored as a string, whose instant a section of version 1 lacks.
#[inline]
pub(crate) fn decode_time(value: &[u8]) -> Option<i64> {
    decode_ordered_time(value).map(|(_, time_ms)| time_ms).or_else(|| {
        let timestamp = Timestamp::parse(str::from_utf8(value.strip_prefix(&[Tag::String as u8])?).ok()?)?;
        Some(timestamp.get_instant().div_euclid(1_000_000) as i64)
    })
}

impl TimeKey {
    /// Returns the key with the dotted `path`.
    pub fn new(path: &str) -> Self {
        let column = ColumnKey::ROOT.join_path(path);
        Self([column, column.to_instant_column(true), column.to_instant_column(false)])
    }

    /// Iterates over the times of `row`. One may be repeated.
    pub fn iterate_parsed_times(&self, row: &ParsedRow) -> impl Iterator<Item = i64> {
        let entries = row.iterate_entries().filter(|&(hash, _)| self.0.iter().any(|column| column.hash == hash));
        entries
            .filter(|(_, value)| value.first() != Some(&(Tag::String as u8)))
            .filter_map(|(_, value)| decode_time(value))
    }

    /// Returns a filter that every row with a time from `start_ms` on matches.
    pub fn create_start_filter(&self, start_ms: f64) -> CompiledFilter {
        let start_ms = start_ms.clamp(VALID_TIMES_MS.start, VALID_TIMES_MS.end).floor() as i64;
        let encode = |number: f64| encode_to_vec(|output| encode_float(number, output));
        let start_seconds = (start_ms.div_euclid(1000) as f64).min(MIN_MILLISECONDS);
        let numbers = vec![
            encode(start_seconds)..encode(MIN_MILLISECONDS),
            encode((start_ms as f64).max(MIN_MILLISECONDS))..vec![Tag::Number as u8 + 1],
        ];
        let first_instant = encode_to_vec(|output| encode_instant(i128::from(start_ms) * 1_000_000, output));
        CompiledFilter::new(Node::Or(vec![
            Node::Condition { column: self.0[0], values: ValueSet::Ranges(numbers) },
            Node::from_instants(self.0[0], (first_instant..vec![Tag::Instant as u8 + 1]).into()),
        ]))
    }

    /// Opens the columns that have the times of `rows`.
    pub fn open_times<'a>(&self, reader: &'a ColumnsReader, rows: Range<u32>) -> Result<RowTimes<'a>, Corruption> {
        let has_times = |key: ColumnKey, column: &Column<'_>| {
            if key != self.0[0] || reader.version == FormatVersion::V1 || column.get_value_count() == 0 {
                return Ok(true);
            }
            match column.read_value(1)?.first() {
                Some(&tag) if tag >= Tag::Number as u8 => Ok(tag == Tag::Number as u8),
                _ => Ok(!column.find_ordinals(&select_tag(Tag::Number))?.is_empty()),
            }
        };
        RowValues::open(reader, rows, &self.0, has_times).map(RowTimes)
    }
}

/// The times of a range of a segment's rows. Rows count from its start.
#[derive(Default)]
pub struct RowTimes<'a>(pub(crate) RowValues<'a>);

impl RowTimes<'_> {
    /// Returns the latest time of the row at `offset`.
    #[inline]
    pub fn read_latest(&self, offset: u32) -> Result<Option<i64>, Corruption> {
        let mut latest = None;
        self.0.visit_values(offset, |value| latest = latest.max(decode_time(value)))?;
        Ok(latest)
    }

    /// Divides the ordinals into at most `max_count` steps, if each row has at most one and that gives several steps.
    pub fn divide_ordinals(&self, max_count: usize) -> Option<OrdinalSteps> {
        let ordinal_count = self.0.get_dense_column().filter(|_| max_count > 1)?.0.get_value_count() as usize;
        let shift = ordinal_count.div_ceil(max_count).next_power_of_two().ilog2();
        Some(OrdinalSteps { shift, count: ordinal_count.div_ceil(1 << shift) }).filter(|steps| steps.count > 0)
    }

    /// Returns the ordinal of the row at `offset`. It is 0 if the row has no value, or if some row has several.
    #[inline]
    pub fn get_ordinal(&self, offset: u32) -> u32 {
        self.0.get_dense_column().map_or(0, |(_, entries)| entries.ordinals.get(offset as usize))
    }

    /// Returns the earliest and the latest time of a `range` of `steps`, if each of their values is a time of one form.
    pub fn read_span(&self, steps: OrdinalSteps, range: Range<usize>) -> Result<Option<[i64; 2]>, Corruption> {
        let Some((column, _)) = self.0.get_dense_column() else { return Ok(None) };
        let last = (range.end << steps.shift).min(column.get_value_count() as usize);
        let first = decode_ordered_time(column.read_value((range.start << steps.shift) as u32 + 1)?);
        let ends = first.zip(decode_ordered_time(column.read_value(last as u32)?));
        Ok(ends.filter(|(first, last)| first.0 == last.0).map(|(first, last)| [first.1, last.1]))
    }
}

/// Ranges of equally many ordinals. Their length is a power of two, so all searches read the same few values at their
/// ends, which stay in the CPU's caches.
#[derive(Clone, Copy, Debug, Default)]
pub struct OrdinalSteps {
    shift: u32,
    /// The number of steps.
    pub count: usize,
}

impl OrdinalSteps {
    /// Returns the step of `ordinal`. That of 0 is past the last.
    #[inline]
    pub fn find_step(self, ordinal: u32) -> usize {
        (ordinal as usize).wrapping_sub(1) >> self.shift
    }
}
