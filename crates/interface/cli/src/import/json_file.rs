//! Reads JSON Lines, arrays of rows, and objects that wrap such an array, one row at a time.

use std::cell::Cell;
use std::fmt;
use std::io::{self, BufRead, Read};
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail, ensure};
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::input::{Input, TextReader};
use super::mapping::Mapping;
use super::object::{Object, is_same_name};
use super::source::{MAX_ROW_BYTES, Row, RowSink, count_line_feeds, describe_encoding_defect};

/// Where a JSON file has its rows.
pub enum JsonLayout {
    /// One on each line. A malformed line fails alone.
    Lines,
    /// In consecutive objects that line feeds do not delimit.
    Objects,
    /// In the array at this path of each top-level value. The path of a top-level array is empty.
    Arrays(String),
}

impl JsonLayout {
    /// Finds the layout from the first top-level value.
    pub fn detect(input: &mut Input, rows_key: Option<&str>, mapping: &Mapping) -> Result<Self> {
        let prefix = input.read_text_prefix()?;
        if rows_key.is_some() || prefix.trim_ascii_start().starts_with(b"[") {
            return Ok(Self::Arrays(rows_key.unwrap_or_default().to_owned()));
        }
        let mut probe = Probe { mapping, is_row: false, candidates: Vec::new() };
        let position = Position::default();
        let mut deserializer = create_deserializer(input.open_text(false)?, &position);
        // A value past the size of a row is a wrapper. Any other error recurs when the rows are read.
        let result = Walk { path: "", handler: &mut probe }.deserialize(&mut deserializer);
        let text = prefix.trim_ascii_start();
        let first_line = text.split(|&byte| byte == b'\n').next().unwrap_or_default().trim_ascii_end();
        let is_indented = matches!(first_line.last(), Some(b'{' | b'['));
        if !is_indented && result.as_ref().is_err_and(|error| !error.is_io()) {
            return Ok(Self::Lines);
        }
        let best_rank = probe.candidates.iter().map(|(rank, _)| *rank).max();
        probe.candidates.retain(|(rank, _)| !probe.is_row && Some(*rank) == best_rank);
        let paths = Vec::from_iter(probe.candidates.into_iter().map(|(_, path)| path));
        ensure!(paths.len() <= 1, "the rows may be in any of the arrays {paths:?}; pass --rows-key");
        let blank_line_count = count_line_feeds(&prefix[..prefix.len() - text.len()]);
        let spans_lines = result.is_ok() && position.line_feed_count.get() > blank_line_count;
        Ok(match paths.into_iter().next() {
            Some(path) => {
                eprintln!("The rows are read from the array {path:?}.");
                Self::Arrays(path)
            }
            None if is_indented || spans_lines || first_line.contains(&b'\r') => Self::Objects,
            None => Self::Lines,
        })
    }

    pub fn read_rows(&self, reader: TextReader, sink: RowSink) -> Result<()> {
        let position = &Position::default();
        match self {
            Self::Lines => read_lines(reader, sink)?,
            Self::Objects => {
                for value in create_deserializer(reader, position).into_iter() {
                    if sink(position.finish_row(value.map_err(describe_error)?)).is_break() {
                        break;
                    }
                }
            }
            Self::Arrays(path) => {
                let mut deserializer = create_deserializer(reader, position);
                while let Err(error) = deserializer.end() {
                    ensure!(!error.is_io(), error);
                    let mut handler = ArrayReader { path, position, sink, flow: None };
                    let result = Walk { path: "", handler: &mut handler }.deserialize(&mut deserializer);
                    match (handler.flow, result) {
                        (Some(ControlFlow::Break(())), _) => break,
                        (None, Ok(())) => {
                            bail!("the value that ends on line {} has no array `{path}`", position.get_line_number())
                        }
                        (_, result) => result.map_err(describe_error)?,
                    }
                }
            }
        }
        Ok(())
    }
}

fn describe_error(error: serde_json::Error) -> anyhow::Error {
    match error {
        error if error.is_io() => error.into(),
        error if error.to_string().contains("unicode") => anyhow::Error::new(error).context(describe_encoding_defect()),
        error => anyhow::Error::new(error).context("the JSON is malformed"),
    }
}

fn read_lines(mut reader: TextReader, sink: RowSink) -> Result<()> {
    for line_number in 1.. {
        let row = read_line(&mut reader, line_number).with_context(|| format!("cannot read line {line_number}"))?;
        if row.is_none_or(|row| !row.json.is_empty() && sink(row).is_break()) {
            break;
        }
    }
    Ok(())
}

fn read_line(reader: &mut impl BufRead, line_number: u64) -> io::Result<Option<Row>> {
    let mut line = Vec::new();
    if reader.take(MAX_ROW_BYTES as u64 + 1).read_until(b'\n', &mut line)? == 0 {
        return Ok(None);
    }
    if line.len() > MAX_ROW_BYTES && !line.ends_with(b"\n") {
        reader.skip_until(b'\n')?;
    } else {
        line.truncate(line.trim_ascii_end().len());
    }
    let (json, defect) = match String::from_utf8(line) {
        Ok(json) => (json, None),
        Err(error) => (String::from_utf8_lossy(error.as_bytes()).into_owned(), Some(describe_encoding_defect())),
    };
    Ok(Some(Row { line_number, json, defect }))
}

/// How far the parser has read.
#[derive(Default)]
struct Position {
    line_feed_count: Cell<u64>,
    /// The bytes since the end of the last row, or of the last skipped array element.
    row_byte_count: Cell<usize>,
}

impl Position {
    fn get_line_number(&self) -> u64 {
        self.line_feed_count.get() + 1
    }

    /// Returns the row of `value`, which the parser has just read.
    fn finish_row(&self, value: Box<RawValue>) -> Row {
        self.row_byte_count.set(0);
        let json = String::from(Box::<str>::from(value));
        Row { line_number: self.get_line_number() - count_line_feeds(json.as_bytes()), json, defect: None }
    }
}

/// Returns one byte for each read, which is how `serde_json` reads, and records its position.
struct TrackedReader<'a> {
    reader: TextReader<'a>,
    position: &'a Position,
}

impl Read for TrackedReader<'_> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (Some(target), Some(&byte)) = (buffer.first_mut(), self.reader.fill_buf()?.first()) else { return Ok(0) };
        let Position { line_feed_count, row_byte_count } = self.position;
        if row_byte_count.get() > MAX_ROW_BYTES {
            return Err(create_size_error(self.position));
        }
        row_byte_count.update(|count| count + 1);
        line_feed_count.update(|count| count + u64::from(byte == b'\n'));
        *target = byte;
        self.reader.consume(1);
        Ok(1)
    }
}

#[cold]
fn create_size_error(position: &Position) -> io::Error {
    io::Error::other(format!("the row at line {} is longer than {MAX_ROW_BYTES} bytes", position.get_line_number()))
}

fn create_deserializer<'a>(
    reader: TextReader<'a>,
    position: &'a Position,
) -> serde_json::Deserializer<serde_json::de::IoRead<TrackedReader<'a>>> {
    serde_json::Deserializer::from_reader(TrackedReader { reader, position })
}

/// Receives the keys and arrays of a value that are not inside an array.
trait Handler {
    fn visit_key(&mut self, _path: &str) {}
    fn visit_array<'de, A: SeqAccess<'de>>(&mut self, path: &str, elements: A) -> Result<(), A::Error>;
}

/// Finds out whether a value is a row, and else which of its arrays may hold the rows.
struct Probe<'a> {
    mapping: &'a Mapping,
    is_row: bool,
    /// The paths of arrays, each with whether its first element has a content column, and an id column.
    candidates: Vec<((bool, bool), String)>,
}

impl Handler for Probe<'_> {
    fn visit_key(&mut self, path: &str) {
        let mut columns = self.mapping.iter_content_columns().chain(self.mapping.get_id_column());
        self.is_row |= columns.any(|column| is_same_name(column, path));
    }

    fn visit_array<'de, A: SeqAccess<'de>>(&mut self, path: &str, mut elements: A) -> Result<(), A::Error> {
        let Some(first_element) = elements.next_element::<Box<RawValue>>()? else { return Ok(()) };
        let mut parents = self.mapping.iter_content_columns().filter_map(|column| column.rsplit_once('.'));
        self.is_row |= parents.any(|(parent, _)| is_same_name(parent, path));
        if let Ok(mut object) = Object::parse(first_element.get()) {
            let has_content = self.mapping.iter_content_columns().any(|column| object.contains(column));
            let has_id = self.mapping.get_id_column().is_some_and(|column| object.contains(column));
            self.candidates.extend((has_content || has_id).then(|| ((has_content, has_id), path.to_owned())));
        }
        IgnoredAny.visit_seq(elements).map(drop)
    }
}

/// Passes the elements of the array at `path` to `sink`.
struct ArrayReader<'a> {
    path: &'a str,
    position: &'a Position,
    sink: RowSink<'a>,
    /// Whether `sink` accepts more rows, or `None` before the array.
    flow: Option<ControlFlow<()>>,
}

impl Handler for ArrayReader<'_> {
    fn visit_array<'de, A: SeqAccess<'de>>(&mut self, path: &str, mut elements: A) -> Result<(), A::Error> {
        if !is_same_name(path, self.path) {
            while elements.next_element::<IgnoredAny>()?.is_some() {
                self.position.row_byte_count.set(0);
            }
            return Ok(());
        }
        let flow = self.flow.insert(ControlFlow::Continue(()));
        while let Some(value) = elements.next_element()? {
            *flow = (self.sink)(self.position.finish_row(value));
            if flow.is_break() {
                return Err(de::Error::custom("the remaining rows are not needed"));
            }
        }
        Ok(())
    }
}

/// Parses the value at `path` for `handler`.
struct Walk<'a, H> {
    path: &'a str,
    handler: &'a mut H,
}

impl<'de, H: Handler> DeserializeSeed<'de> for Walk<'_, H> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! ignore_scalars {
    ($($method:ident($($scalar:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $scalar)?) -> Result<(), E> {
            Ok(())
        })*
    };
}

impl<'de, H: Handler> Visitor<'de> for Walk<'_, H> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    ignore_scalars!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<(), A::Error> {
        self.handler.visit_array(self.path, elements)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        while let Some(key) = entries.next_key::<String>()? {
            let path = if self.path.is_empty() { key } else { format!("{:.1000}.{key}", self.path) };
            self.handler.visit_key(&path);
            entries.next_value_seed(Walk { path: &path, handler: &mut *self.handler })?;
        }
        Ok(())
    }
}
