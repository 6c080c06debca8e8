//! Reads CSV as JSON objects.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use serde_json::{Map, Value};

use super::cell::{ColumnType, infer_type};
use super::mapping::{Mapping, Role, is_same_name, normalize_name};
use super::source::{Input, Row, Rows, describe_encoding_defect};

const DELIMITERS: [u8; 4] = [b'|', b'\t', b';', b','];
/// How many lines, such as titles and comments, may precede the header.
const MAX_PREAMBLE_LINES: usize = 30;
const SUMMARY_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];
const SAMPLE_ROWS: usize = 1000;
/// A last line that is appended to the input. Only a quote that is never closed puts it inside a cell.
const END_MARKER: &[u8] = b"\r\n\x1a\x1a\x1a";

struct Column {
    /// The normalized name.
    name: String,
    role: Role,
    column_type: ColumnType,
}

/// A row that is not blank.
struct Record {
    line_number: u64,
    cells: ByteRecord,
}

/// Reads the table in `input`, which starts with `prefix`.
pub fn read_table(prefix: &[u8], mut input: Input, mapping: &Mapping, types: &[(String, ColumnType)]) -> Result<Rows> {
    let (offset, delimiter) = find_header(prefix, &mapping.id_column)?;
    std::io::copy(&mut input.by_ref().take(offset as u64), &mut std::io::sink())?;
    // With a single terminator byte the reader's line count is exact. Trimming removes the CR of a CRLF.
    let terminator =
        Terminator::Any(if prefix.trim_ascii().contains(&b'\n') || !prefix.contains(&b'\r') { b'\n' } else { b'\r' });
    let reader = create_builder(delimiter).terminator(terminator).from_reader(input.chain(END_MARKER));
    let mut records = read_records(reader, count_line_feeds(&prefix[..offset]));
    let header = records.next().context("the header is missing")??;
    let sample = records.by_ref().take(SAMPLE_ROWS).collect::<Result<Vec<_>>>()?;
    let columns = describe_columns(&header, &sample, mapping, types)?;
    let records = sample.into_iter().map(Ok).chain(records);
    Ok(Box::new(records.map(move |record| Ok(convert_record(&columns, &record?)))))
}

fn create_builder(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}

/// Returns the offset of the first line that has a cell named `id_column`, and the delimiter that gives it most cells.
fn find_header(prefix: &[u8], id_column: &str) -> Result<(usize, u8)> {
    let mut offset = 0;
    for line in prefix.split_inclusive(|byte| b"\r\n".contains(byte)).take(2 * MAX_PREAMBLE_LINES) {
        let count_cells = |delimiter| {
            let cells = create_builder(delimiter).from_reader(line).into_byte_records().next()?.ok()?;
            cells.iter().any(|cell| is_same_name(&String::from_utf8_lossy(cell), id_column)).then_some(cells.len())
        };
        let candidates = DELIMITERS.into_iter().filter_map(|delimiter| Some((count_cells(delimiter)?, delimiter)));
        if let Some((_, delimiter)) = candidates.max_by_key(|&(cell_count, _)| cell_count) {
            return Ok((offset, delimiter));
        }
        offset += line.len();
    }
    let first_line = String::from_utf8_lossy(prefix.trim_ascii()).lines().next().map(|line| format!("{line:.200}"));
    anyhow::bail!(
        "no header has the column `{id_column}`; pass --id-column. The first line is {:?}",
        first_line.unwrap_or_default()
    )
}

fn read_records(mut reader: csv::Reader<impl Read>, preamble_lines: u64) -> impl Iterator<Item = Result<Record>> {
    let mut read_record = move || loop {
        let mut cells = ByteRecord::new();
        if !reader.read_byte_record(&mut cells)? || cells.as_slice().trim_ascii() == END_MARKER.trim_ascii() {
            return Ok(None);
        }
        let start_line = preamble_lines + cells.position().map_or(0, csv::Position::line);
        ensure!(!cells.as_slice().ends_with(END_MARKER), "a quote on or after line {start_line} is never closed");
        // A record's own position precedes any blank lines, so its first line is counted back from its end.
        let end = reader.position();
        let first_line = end.line().saturating_sub(count_line_feeds(cells.as_slice()) + 1).max(end.record());
        let line_number = preamble_lines + first_line;
        if !cells.as_slice().trim_ascii().is_empty() {
            return Ok(Some(Record { line_number, cells }));
        }
    };
    std::iter::from_fn(move || read_record().transpose())
}

fn count_line_feeds(bytes: &[u8]) -> u64 {
    bytes.iter().filter(|&&byte| byte == b'\n').count() as u64
}

fn describe_columns(
    header: &Record,
    sample: &[Record],
    mapping: &Mapping,
    types: &[(String, ColumnType)],
) -> Result<Vec<Column>> {
    let names = header.cells.iter().map(|cell| Ok(normalize_name(str::from_utf8(cell)?).collect()));
    let names = names.collect::<Result<Vec<String>>>().with_context(describe_encoding_defect)?;
    for name in mapping.list_named_columns().chain(types.iter().map(|(name, _)| name)) {
        ensure!(names.iter().any(|other| is_same_name(name, other)), "there is no column `{name}`, only {names:?}");
    }
    ensure!(
        names.iter().any(|name| matches!(mapping.get_role(name), Role::Text | Role::Vector)),
        "there is neither a text nor a vector column; pass --text-column with one of {names:?}"
    );
    let describe_column = |(index, name): (usize, &String)| {
        // A column without a name is a row index or comes from a trailing delimiter.
        let role = if name.is_empty() { Role::Ignored } else { mapping.get_role(name) };
        ensure!(role == Role::Ignored || !names[..index].contains(name), "the header has two columns named `{name}`");
        let cells =
            sample.iter().filter_map(|row| Some((row.line_number, str::from_utf8(row.cells.get(index)?).ok()?)));
        let column_type = match (role, types.iter().find(|(other, _)| is_same_name(name, other))) {
            (_, Some((_, column_type))) => column_type.clone(),
            (Role::Vector, None) => ColumnType::Vector,
            (Role::MetadataObject, None) => ColumnType::Json,
            (Role::MetadataEntry, None) => infer_type(name, cells)?,
            (Role::Id | Role::Tenant, None) => ColumnType::Identifier,
            (Role::Text | Role::Ignored, None) => ColumnType::String,
        };
        Ok(Column { name: name.clone(), role, column_type })
    };
    names.iter().enumerate().map(describe_column).collect()
}

fn convert_record(columns: &[Column], record: &Record) -> Row {
    let (json, defect) = match convert_cells(columns, &record.cells) {
        Ok(object) => (Value::Object(object), None),
        Err(error) => (record.cells.iter().map(String::from_utf8_lossy).collect(), Some(format!("{error:#}"))),
    };
    Row { line_number: record.line_number, json: json.to_string(), defect }
}

fn convert_cells(columns: &[Column], cells: &ByteRecord) -> Result<Map<String, Value>> {
    let named_count = columns.iter().rposition(|column| !column.name.is_empty()).map_or(0, |index| index + 1);
    ensure!(
        cells.len() >= named_count && cells.iter().skip(named_count).all(|cell| cell.trim_ascii().is_empty()),
        "the row has {} cells, but the header has {named_count} columns",
        cells.len()
    );
    let mut object = Map::new();
    for (Column { name, role, column_type }, cell) in
        columns.iter().zip(cells).filter(|(column, _)| column.role != Role::Ignored)
    {
        let cell = str::from_utf8(cell).ok().with_context(describe_encoding_defect)?;
        let value =
            column_type.convert_cell(cell).with_context(|| format!("column `{name}` is invalid; see --type"))?;
        if !value.is_null() || *role != Role::MetadataEntry {
            object.insert(name.clone(), value);
        }
    }
    let iter_values =
        |role| columns.iter().filter(move |column| column.role == role).map(|column| &object[&column.name]);
    let is_summary = iter_values(Role::Id)
        .any(|id| SUMMARY_LABELS.iter().any(|label| is_same_name(label, id.as_str().unwrap_or_default())))
        && iter_values(Role::Text).chain(iter_values(Role::Vector)).all(Value::is_null);
    ensure!(!is_summary, "the row is a total, not a document");
    Ok(object)
}
