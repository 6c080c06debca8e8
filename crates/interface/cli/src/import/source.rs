//! Opens a file of any supported format as a stream of JSON objects.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};
use raftsearch_model::limits::MAX_BODY_BYTES;

use super::cell::{ColumnType, parse_column_type};
use super::mapping::Mapping;
use super::table;

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
/// How much of the text is inspected for its format and header.
const PREFIX_BYTES: u64 = 256 << 10;
/// The size of a row. A bulk request of one such row stays within the body limit.
pub const MAX_ROW_BYTES: usize = MAX_BODY_BYTES / 2;

/// A stream of bytes.
pub type Input = Box<dyn Read + Send>;
/// The rows of a file. An error ends the import.
pub type Rows = Box<dyn Iterator<Item = Result<Row>> + Send>;

/// One row of the file.
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line_number: u64,
    /// The row as a JSON object, or whatever of it could be read if there is a `defect`.
    pub json: String,
    /// Why the row cannot be imported.
    pub defect: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Jsonl,
    Csv,
}

#[derive(clap::Args)]
#[command(next_help_heading = "File format")]
pub struct SourceArguments {
    /// The format [default: jsonl if the name has .json, .jsonl or .ndjson or the text starts with {, else csv].
    #[arg(long)]
    format: Option<Format>,
    /// The character encoding of a file without a byte order mark, such as windows-1252 [default: utf-8].
    #[arg(long, value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// The type of a CSV column: string, number, decimal-comma, boolean, json, or date:FORMAT as in date:%d/%m/%Y.
    /// Can be repeated [default: inferred from the first 1,000 rows].
    #[arg(long = "type", value_name = "COLUMN=TYPE", value_parser = parse_column_type)]
    types: Vec<(String, ColumnType)>,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label(label.as_bytes()).context("expected a name such as utf-8, windows-1252 or shift_jis")
}

/// Returns the rows of `path` and a progress bar that advances as they are read.
pub fn open_rows(path: &Path, arguments: &SourceArguments, mapping: &Mapping) -> Result<(Rows, ProgressBar)> {
    let (input, progress_bar) = open_input(path)?;
    let (magic, input) = peek_bytes(input, GZIP_MAGIC.len() as u64)?;
    let input: Input = if magic == GZIP_MAGIC { Box::new(MultiGzDecoder::new(input)) } else { input };
    let mut decoder = DecodeReaderBytesBuilder::new();
    decoder.encoding(arguments.encoding).bom_override(true).utf8_passthru(true).strip_bom(true);
    let (prefix, input) = peek_bytes(Box::new(decoder.build(input)), PREFIX_BYTES)?;

    let first_byte = prefix.trim_ascii_start().first().copied();
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let is_json = first_byte.is_none_or(|byte| byte == b'{') || name.contains(".json") || name.contains(".ndjson");
    let rows = match arguments.format.unwrap_or(if is_json { Format::Jsonl } else { Format::Csv }) {
        Format::Jsonl => {
            ensure!(
                first_byte != Some(b'['),
                "it holds a JSON array, not one object per line; convert it with jq -c '.[]'"
            );
            read_json_lines(input)
        }
        Format::Csv => table::read_table(&prefix, input, mapping, &arguments.types)?,
    };
    Ok((rows, progress_bar))
}

fn open_input(path: &Path) -> Result<(Input, ProgressBar)> {
    let (input, progress_bar): (Input, _) = if path == "-" {
        (Box::new(io::stdin()), ProgressBar::new_spinner())
    } else {
        let file = File::open(path)?;
        let style = ProgressStyle::with_template("{wide_bar} {percent}% {bytes_per_sec}, {eta} left, {msg}")?;
        let progress_bar = ProgressBar::new(file.metadata()?.len()).with_style(style);
        (Box::new(file), progress_bar)
    };
    Ok((Box::new(progress_bar.wrap_read(input)), progress_bar))
}

/// Returns up to `length` bytes from the start of `input`, and an input that still includes them.
fn peek_bytes(mut input: Input, length: u64) -> io::Result<(Vec<u8>, Input)> {
    let mut prefix = Vec::new();
    input.by_ref().take(length).read_to_end(&mut prefix)?;
    Ok((prefix.clone(), Box::new(Cursor::new(prefix).chain(input))))
}

/// Returns the defect of a row that is not UTF-8.
pub fn describe_encoding_defect() -> String {
    "the row is not UTF-8; name the file's encoding, for example with --encoding windows-1252".to_owned()
}

fn read_json_lines(input: Input) -> Rows {
    let mut reader = BufReader::with_capacity(PREFIX_BYTES as usize, input);
    let rows = (1..).map_while(move |line_number| {
        read_json_line(&mut reader, line_number).with_context(|| format!("cannot read line {line_number}")).transpose()
    });
    Box::new(rows.filter(|row| !row.as_ref().is_ok_and(|row| row.json.is_empty())))
}

fn read_json_line(reader: &mut impl BufRead, line_number: u64) -> io::Result<Option<Row>> {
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
