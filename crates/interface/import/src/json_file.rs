//! Reads JSON Lines, arrays of rows, and objects that wrap such an array, one row at a time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, BufRead, Read};
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail, ensure};
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::cell::is_json;
use super::input::{Input, TextReader};
use super::mapping::{CHUNKS_COLUMN, Mapping, Role};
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
    /// Finds the layout from the first top-level value, or from all of them if the first seems to wrap the rows.
    pub fn detect(input: &mut Input, rows_key: Option<&str>, mapping: &Mapping) -> Result<Self> {
        let prefix = input.read_text_prefix()?;
        let text = prefix.trim_ascii_start();
        let elements = text.strip_prefix(b"[").map(<[u8]>::trim_ascii_start);
        if rows_key.is_some() || elements.is_some_and(|elements| elements.starts_with(b"{")) {
            return Ok(Self::Arrays(rows_key.unwrap_or_default().to_owned()));
        }
        let position = Position::default();
        let mut probe = Probe::new(mapping, &position);
        let mut deserializer = create_deserializer(input.open_text(false)?, &position);
        // An error recurs when the rows are read, since `input` keeps failing after an I/O error.
        let result = Walk { path: "", handler: &mut probe }.deserialize(&mut deserializer);
        let mut lines = text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
        let first_line = lines.next().unwrap_or_default();
        let is_indented = matches!(first_line.last(), Some(b'{' | b'['));
        let next_object = lines.find(|line| line.starts_with(b"{"));
        let has_later_row = next_object.is_some_and(|line| str::from_utf8(line).is_ok_and(is_json));
        if result.as_ref().is_err_and(|error| !error.is_io()) && (has_later_row || (!is_indented && elements.is_none()))
        {
            return Ok(Self::Lines);
        }
        if elements.is_some() {
            return Ok(Self::Arrays(String::new()));
        }
        let blank_line_count = count_line_feeds(&prefix[..prefix.len() - text.len()]);
        let is_on_first_line = || position.line_feed_count.get() == blank_line_count;
        let spans_lines = result.is_ok() && !is_on_first_line();
        let mut probe_next_value = || {
            position.row_byte_count.set(0);
            let mut probe = Probe::new(mapping, &position);
            result.as_ref().ok()?;
            Walk { path: "", handler: &mut probe }.deserialize(&mut deserializer).ok().map(|()| probe)
        };
        let second_value = probe_next_value();
        let shares_line = second_value.is_some() && is_on_first_line();
        ensure!(!(probe.has_row_numbers && probe.is_data_frame()), describe_data_frame());
        if second_value.is_none() {
            probe.check_only_value()?;
        }
        let later_values = std::iter::successors(second_value, |_| probe_next_value());
        if probe.is_row() || probe.candidates.is_empty() || !are_wrappers(&mut probe, later_values)? {
            let has_lines = !(is_indented || spans_lines || shares_line || first_line.contains(&b'\r'));
            return Ok(if has_lines { Self::Lines } else { Self::Objects });
        }
        let best_rank = probe.candidates.values().copied().max();
        probe.candidates.retain(|_, rank| Some(*rank) == best_rank);
        let mut paths = Vec::from_iter(probe.candidates.into_keys());
        ensure!(paths.len() == 1, "the rows may be in any of the arrays {paths:?}; pass --rows-key");
        super::print_notice(format_args!("The rows are read from the array {:?}.", paths[0]));
        Ok(Self::Arrays(paths.remove(0)))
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

/// Returns whether a file whose first value seems to wrap rows does so, or else has rows of which some lack a column.
/// Adds the candidates of `later_values` to those of `first`.
fn are_wrappers<'a>(first: &mut Probe, later_values: impl Iterator<Item = Probe<'a>>) -> Result<bool> {
    let (mut row_count, mut wrapper_count) = (0_u64, 1);
    for value in later_values {
        let has_array = !value.candidates.is_empty();
        row_count += u64::from(value.is_row());
        wrapper_count += u64::from(has_array);
        if value.is_row() && (has_array || row_count > wrapper_count) {
            return Ok(false);
        }
        value.candidates.iter().for_each(|(path, &rank)| first.add_candidate(path, rank));
    }
    ensure!(
        row_count == 0,
        "{row_count} top-level objects look like rows, and {wrapper_count} like wrappers of rows; pass --rows-key, or \
         name a key of the top-level objects with --id-column or --text-column"
    );
    Ok(true)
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
    fn visit_key(&mut self, _parent: &str, _path: &str) {}
    fn visit_array<'de, A: SeqAccess<'de>>(&mut self, path: &str, elements: A) -> Result<(), A::Error>;
}

/// Finds out whether a value is a row, and else which of its arrays may hold the rows.
struct Probe<'a> {
    mapping: &'a Mapping,
    position: &'a Position,
    has_content: bool,
    has_id: bool,
    /// Whether a column holds an object with numbers as keys, as in the default layout of a pandas data frame.
    has_row_numbers: bool,
    /// Each top-level key, and a hash of its value's keys, or of its length if it is a list of several values.
    columns: Vec<(String, Option<DefaultHasher>)>,
    /// The paths of arrays, each with whether any of its objects has a content column, and an id column.
    candidates: BTreeMap<String, (bool, bool)>,
}

impl<'a> Probe<'a> {
    fn new(mapping: &'a Mapping, position: &'a Position) -> Self {
        Self {
            mapping,
            position,
            has_content: false,
            has_id: false,
            has_row_numbers: false,
            columns: Vec::new(),
            candidates: BTreeMap::new(),
        }
    }

    fn add_candidate(&mut self, path: &str, (has_content, has_id): (bool, bool)) {
        if has_content || has_id {
            let rank = self.candidates.entry(path.to_owned()).or_default();
            *rank = (rank.0 || has_content, rank.1 || has_id);
        }
    }

    fn is_row(&self) -> bool {
        self.has_content || self.has_id
    }

    /// Returns whether the value has the default layout of a pandas data frame, in which each column is an object with
    /// the same keys, or has lists of one length. A row with only a text of named fields or paragraphs has that layout too.
    fn is_data_frame(&self) -> bool {
        let is_content = |name| self.mapping.iter_content_columns().any(|column| is_same_name(column, name));
        let mut hashes = self.columns.iter().map(|(_, hasher)| hasher.as_ref().map(Hasher::finish));
        self.columns.iter().any(|(name, _)| is_content(name))
            && hashes.next().is_some_and(|first| first.is_some() && hashes.all(|hash| hash == first))
    }

    /// Returns whether a content column is a list or object with the shape of another column, as in Chroma's dumps.
    fn has_parallel_columns(&self) -> bool {
        let hashes = self.columns.iter().filter_map(|(name, hasher)| Some((name, hasher.as_ref()?.finish())));
        let is_content = |name: &str| self.mapping.iter_content_columns().any(|column| is_same_name(column, name));
        let mut content_hashes = hashes.clone().filter(|(name, _)| is_content(name));
        let has_single_value = self.columns.iter().any(|(name, hasher)| hasher.is_none() && is_content(name));
        !has_single_value
            && content_hashes.any(|(_, hash)| hashes.clone().any(|(name, other)| other == hash && !is_content(name)))
    }

    /// Fails if the file's only value has a column of a row, but may also hold many rows.
    fn check_only_value(&self) -> Result<()> {
        let get_role = |path: &str| self.mapping.get_role(path.split('.').next().unwrap_or_default());
        // An exported document has a single id, chunks, and any names of text fields and lists in its metadata.
        let has_single_id = self.columns.iter().any(|(name, hasher)| hasher.is_none() && get_role(name) == Role::Id);
        let has_table_columns = self.has_row_numbers || self.has_parallel_columns();
        ensure!((has_single_id || !has_table_columns) && !self.is_data_frame(), describe_data_frame());
        let is_document_part =
            |path| has_single_id && (get_role(path) == Role::MetadataObject || path == CHUNKS_COLUMN);
        let mut candidates = self.candidates.iter().filter(|(path, _)| !is_document_part(path));
        match candidates.find(|(_, rank)| **rank == (true, true) && self.has_content != self.has_id) {
            Some((path, _)) => bail!("the object seems to wrap the rows in {path:?}; pass --rows-key, {ONE_ROW}"),
            None => Ok(()),
        }
    }
}

const ONE_ROW: &str = "or enclose it in an array if it is one row";

fn describe_data_frame() -> String {
    format!("the object seems to hold the columns of a data frame; write it with `orient=\"records\"`, {ONE_ROW}")
}

impl Handler for Probe<'_> {
    fn visit_key(&mut self, parent: &str, path: &str) {
        if parent.is_empty() {
            self.columns.push((path.to_owned(), None));
        } else if let Some((_, hasher)) = self.columns.last_mut().filter(|(name, _)| name == parent) {
            path.strip_prefix(parent).hash(hasher.get_or_insert_default());
        }
        let is_content = |path| self.mapping.iter_content_columns().any(|column| is_same_name(column, path));
        self.has_content |= is_content(path);
        self.has_id |= self.mapping.get_id_column().is_some_and(|column| is_same_name(column, path));
        self.has_row_numbers |=
            path.rsplit_once('.').is_some_and(|(parent, key)| key.parse::<u64>().is_ok() && is_content(parent));
    }

    fn visit_array<'de, A: SeqAccess<'de>>(&mut self, path: &str, mut elements: A) -> Result<(), A::Error> {
        let Some(first_element) = elements.next_element::<Box<RawValue>>()? else { return Ok(()) };
        let mut parents = self.mapping.iter_content_columns().filter_map(|column| column.rsplit_once('.'));
        self.has_content |=
            parents.any(|(parent, _)| is_same_name(parent, path)) || self.mapping.is_chunks_column(path);
        let (mut rank, mut has_only_objects, mut length) = ((false, false), true, 0_u64);
        let mut next_element = Some(first_element);
        while let Some(element) = next_element {
            if has_only_objects && rank != (true, true) {
                if let Ok(mut object) = Object::parse(element.get()) {
                    rank.0 |= self.mapping.iter_content_columns().any(|column| object.contains(column));
                    rank.1 |= self.mapping.get_id_column().is_some_and(|column| object.contains(column));
                    // The candidate is recorded before the next read, which fails in a truncated file.
                    self.add_candidate(path, rank);
                } else {
                    has_only_objects = false;
                }
            }
            length += 1;
            self.position.row_byte_count.set(0);
            next_element = elements.next_element()?;
        }
        if let Some((_, hasher)) = self.columns.last_mut().filter(|(name, _)| name == path)
            && length > 1
            && rank == (false, false)
        {
            length.hash(hasher.get_or_insert_default());
        }
        Ok(())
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
            self.handler.visit_key(self.path, &path);
            entries.next_value_seed(Walk { path: &path, handler: &mut *self.handler })?;
        }
        Ok(())
    }
}
