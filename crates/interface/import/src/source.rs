//! Opens a file of any supported format as a stream of JSON objects, after checking its columns.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use indicatif::ProgressBar;
use raftsearch_model::limits::MAX_BODY_BYTES;

use super::input::Input;
use super::json_file::JsonLayout;
use super::mapping::Mapping;
use super::object::Object;
use super::parquet_file::ParquetFile;
use super::table::Table;

/// The size of a row. Every exported document fits: a vector component takes up to 17 bytes in an array, and 6 in a request.
pub const MAX_ROW_BYTES: usize = 3 * MAX_BODY_BYTES;
/// How many column names an error message lists.
const MAX_LISTED_NAMES: usize = 100;

/// Receives the rows of a file in order, until it breaks.
pub type RowSink<'a> = &'a mut dyn FnMut(Row) -> ControlFlow<()>;

/// One row of the file.
pub struct Row {
    /// The line on which the row starts, or in Parquet its number, from 1.
    pub line_number: u64,
    /// The row as a JSON object, or whatever of it could be read if there is a `defect`.
    pub json: String,
    /// Why the row cannot be imported.
    pub defect: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Format {
    #[value(alias = "jsonl")]
    Json,
    Csv,
    Parquet,
}

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "File format")]
pub struct SourceArguments {
    /// The format. json includes JSON Lines [default: from the file's start and name].
    #[arg(long)]
    format: Option<Format>,
    /// The character encoding of a file without a byte order mark, such as windows-1252 [default: utf-8].
    #[arg(long, value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// The key of the array of rows in a JSON object, such as tickets or hits.hits [default: the only array that fits].
    #[arg(long, value_name = "KEY")]
    rows_key: Option<String>,
    /// Accept a quoted CSV cell whose lines look like rows of the table.
    #[arg(long)]
    pub trust_quotes: bool,
    /// The line of a CSV file that has the column names. Earlier lines are skipped [default: detected].
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u32).range(1..))]
    pub header_line: Option<u32>,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label(label.as_bytes()).context("expected a name such as utf-8, windows-1252 or shift_jis")
}

enum Reader {
    Json(JsonLayout),
    Csv(Table),
    Parquet(ParquetFile),
}

pub struct Source {
    input: Input,
    reader: Reader,
}

impl Source {
    /// Opens `path`, checks that it has the columns of `mapping`, and tells `mapping` whether it has ids.
    pub fn open(path: &Path, arguments: &SourceArguments, mapping: &mut Mapping) -> Result<Self> {
        let mut input = Input::open(path, arguments.encoding)?;
        let format = arguments.format.map_or_else(|| detect_format(path, &mut input), Ok)?;
        ensure!(arguments.rows_key.is_none() || format == Format::Json, "--rows-key applies only to JSON");
        ensure!(arguments.header_line.is_none() || format == Format::Csv, "--header-line applies only to CSV");
        let reader = match format {
            Format::Json => Reader::Json(JsonLayout::detect(&mut input, arguments.rows_key.as_deref(), mapping)?),
            Format::Csv => Reader::Csv(Table::inspect(&mut input, mapping, arguments)?),
            Format::Parquet => Reader::Parquet(ParquetFile::open(input.open_seekable_file()?, mapping)?),
        };
        let mut source = Self { input, reader };
        if format != Format::Csv {
            source.check_keys(mapping)?;
        }
        Ok(source)
    }

    /// Returns a progress bar that advances as the rows are read.
    pub fn get_progress_bar(&self) -> ProgressBar {
        self.input.progress_bar.clone()
    }

    pub fn read_rows(mut self, sink: RowSink) -> Result<()> {
        self.run_pass(true, sink)
    }

    pub fn run_pass(&mut self, is_last_pass: bool, sink: RowSink) -> Result<()> {
        match &self.reader {
            Reader::Json(layout) => layout.read_rows(self.input.open_text(is_last_pass)?, sink),
            Reader::Csv(table) => table.read_rows(self.input.open_text(is_last_pass)?, sink),
            Reader::Parquet(file) => file.read_rows(&self.input.progress_bar, sink),
        }
    }

    /// Reads rows until each column of `mapping` has occurred, which usually takes one row.
    fn check_keys(&mut self, mapping: &mut Mapping) -> Result<()> {
        let mut missing_columns = mapping.list_columns();
        if let Reader::Parquet(file) = &self.reader {
            missing_columns.retain(|name| !file.has_column(name));
        }
        let (mut names, mut has_action_line) = (BTreeSet::new(), false);
        self.run_pass(false, &mut |row| {
            if let Ok(mut object) = Object::parse(&row.json) {
                has_action_line |= is_action_line(&mut object, mapping);
                names.extend(object.iter_names().take(MAX_LISTED_NAMES - names.len()).map(str::to_owned));
                missing_columns.retain(|path| !object.contains(path));
            }
            if missing_columns.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        ensure!(
            !has_action_line,
            "it has the action lines of Elasticsearch's bulk format, which are no rows; merge each with the line after it"
        );
        if names.is_empty() { Ok(()) } else { mapping.resolve_columns(&missing_columns, &Vec::from_iter(names)) }
    }
}

/// Returns whether `row` is like `{"index": {"_id": "1"}}`, and so has the id of the next row.
fn is_action_line(row: &mut Object, mapping: &Mapping) -> bool {
    let is_action = |name: &str| ["index", "create", "update", "delete"].contains(&name);
    matches!(&row.0[..], [(name, value)] if is_action(name) && value.get().starts_with('{'))
        && !mapping.iter_content_columns().any(|column| row.contains(column))
}

fn detect_format(path: &Path, input: &mut Input) -> Result<Format> {
    if input.starts_with(b"PAR1\x15")? || path.extension().is_some_and(|extension| extension == "parquet") {
        return Ok(Format::Parquet);
    }
    ensure!(!input.starts_with(b"PK\x03\x04")?, "it is a ZIP archive or a workbook; extract it, or save it as CSV");
    let prefix = input.read_text_prefix()?;
    let mut bytes = prefix.iter().filter(|byte| !byte.is_ascii_whitespace());
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let is_json = matches!((bytes.next(), bytes.next()), (None | Some(b'{'), _) | (Some(b'['), Some(b'{' | b']')));
    Ok(if is_json || name.contains(".json") || name.contains(".ndjson") { Format::Json } else { Format::Csv })
}

/// Returns the defect of a row that is not UTF-8.
pub fn describe_encoding_defect() -> String {
    "the row is not valid in the encoding, by default UTF-8; name the right one, as in --encoding windows-1252"
        .to_owned()
}

pub fn count_line_feeds(bytes: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', bytes).count() as u64
}
