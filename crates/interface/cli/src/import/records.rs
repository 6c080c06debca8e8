//! Splits CSV into records, and checks their quotes, for which the `csv` crate reports no errors.

use std::io::{self, Read};

use anyhow::{Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use memchr::{memchr, memchr_iter};

use super::input::TextReader;
use super::mapping::{Mapping, Role};
use super::source::MAX_ROW_BYTES;

const DELIMITERS: [u8; 4] = [b'|', b'\t', b';', b','];
/// How many lines, such as titles and comments, may precede the header.
const MAX_PREAMBLE_LINES: usize = 30;
/// A longer record ends the import. Up to this size, one that is too long for a row fails alone.
const MAX_RECORD_BYTES: usize = 4 * MAX_ROW_BYTES;
const BUFFER_BYTES: usize = 256 << 10;

/// How a table is written.
#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    /// With a single terminator byte the line count is exact. Trimming removes the CR of a CRLF.
    terminator: u8,
    header_offset: usize,
    header_line_number: u64,
}

impl Dialect {
    /// Takes as the header the first line of `prefix` with the most columns of `mapping`.
    pub fn detect(prefix: &[u8], mapping: &Mapping) -> Result<Self> {
        let terminator = if prefix.trim_ascii().contains(&b'\n') || !prefix.contains(&b'\r') { b'\n' } else { b'\r' };
        let (mut best, mut best_match_count, mut header_offset) = (None, 0, 0);
        let lines = prefix.split_inclusive(|&byte| byte == terminator).take(2 * MAX_PREAMBLE_LINES);
        for (line, header_line_number) in lines.zip(1..) {
            let rank_delimiter = |delimiter| {
                let dialect = Self { delimiter, terminator, header_offset, header_line_number };
                let cells = dialect.create_builder().from_reader(line).into_byte_records().next()?.ok()?;
                let roles = Vec::from_iter(cells.iter().map(|cell| mapping.get_role(&String::from_utf8_lossy(cell))));
                let matches = [Role::Id, Role::Text, Role::Vector].into_iter().filter(|role| roles.contains(role));
                Some(((matches.count(), cells.len()), dialect))
            };
            if let Some(((match_count, _), dialect)) =
                DELIMITERS.into_iter().filter_map(rank_delimiter).max_by_key(|(rank, _)| *rank)
                && match_count > best_match_count
            {
                (best, best_match_count) = (Some(dialect), match_count);
            }
            header_offset += line.len();
        }
        best.ok_or_else(|| {
            let text = String::from_utf8_lossy(prefix.trim_ascii());
            anyhow::anyhow!(
                "no header has any of the columns {:?}; pass --id-column and --text-column. The first line is {:?}",
                Vec::from_iter(mapping.get_id_column().into_iter().chain(mapping.iter_content_columns())),
                format!("{:.200}", text.lines().next().unwrap_or_default())
            )
        })
    }

    fn create_builder(self) -> ReaderBuilder {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(self.delimiter).terminator(csv::Terminator::Any(self.terminator));
        builder.has_headers(false).flexible(true);
        builder
    }
}

/// Keeps the bytes that it has read from `offset` on.
struct RecordingReader<'a> {
    reader: TextReader<'a>,
    bytes: Vec<u8>,
    offset: u64,
    /// The offset of the first byte that is still needed.
    record_offset: u64,
}

impl Read for RecordingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.bytes.drain(..(self.record_offset - self.offset) as usize);
        self.offset = self.record_offset;
        if self.bytes.len() > MAX_RECORD_BYTES {
            return Err(io::Error::other(format!("it is longer than {MAX_RECORD_BYTES} bytes; check its quotes")));
        }
        let length = self.reader.read(buffer)?;
        self.bytes.extend(&buffer[..length]);
        Ok(length)
    }
}

/// The header, and then the rows that are not blank.
pub struct Records<'a> {
    reader: csv::Reader<RecordingReader<'a>>,
    dialect: Dialect,
    cells: ByteRecord,
}

pub struct Record<'a> {
    pub line_number: u64,
    pub cells: &'a ByteRecord,
    /// The record as it is in the file.
    text: &'a [u8],
    dialect: Dialect,
}

impl<'a> Records<'a> {
    pub fn open(mut reader: TextReader<'a>, dialect: Dialect) -> Result<Self> {
        io::copy(&mut reader.by_ref().take(dialect.header_offset as u64), &mut io::sink())?;
        let reader = RecordingReader { reader, bytes: Vec::new(), offset: 0, record_offset: 0 };
        let reader = dialect.create_builder().buffer_capacity(BUFFER_BYTES).from_reader(reader);
        Ok(Self { reader, dialect, cells: ByteRecord::new() })
    }

    pub fn read_record(&mut self) -> Result<Option<Record<'_>>> {
        let line_number = loop {
            let line_number = self.dialect.header_line_number + self.reader.position().line() - 1;
            self.reader.get_mut().record_offset = self.reader.position().byte();
            match self.reader.read_byte_record(&mut self.cells) {
                Ok(false) => return Ok(None),
                Ok(true) if matches!(self.cells.as_slice().trim_ascii(), b"" | b"\x1a") => {}
                Ok(true) => break line_number,
                Err(error) => bail!("cannot read the row on line {line_number}: {error}"),
            }
        };
        let RecordingReader { bytes, offset, record_offset, .. } = self.reader.get_ref();
        let text = &bytes[(record_offset - offset) as usize..(self.reader.position().byte() - offset) as usize];
        let empty_line_count = text.iter().take_while(|&&byte| byte == self.dialect.terminator).count();
        let (line_number, text) = (line_number + empty_line_count as u64, &text[empty_line_count..]);
        Ok(Some(Record { line_number, cells: &self.cells, text, dialect: self.dialect }))
    }
}

impl Record<'_> {
    /// Returns whether a quoted cell continues after its closing quote, so that the parser has dropped its quotes. Fails
    /// if such a cell spans lines or is never closed, because the rows after its start cannot be told apart.
    pub fn has_misplaced_quote(&self) -> Result<bool> {
        let (text, Dialect { delimiter, terminator, .. }) = (self.text, self.dialect);
        let find_line = |offset| self.line_number + memchr_iter(terminator, &text[..offset]).count() as u64;
        let (mut quotes, mut is_misplaced) = (memchr_iter(b'"', text).peekable(), false);
        while let Some(start) = quotes.find(|&offset| offset == 0 || text[offset - 1] == delimiter) {
            let end = loop {
                let Some(offset) = quotes.next() else {
                    bail!("the quote on line {} is never closed", find_line(start))
                };
                if quotes.next_if_eq(&(offset + 1)).is_none() {
                    break offset;
                }
            };
            if !text[end + 1..].iter().take_while(|&&byte| byte != delimiter).all(u8::is_ascii_whitespace) {
                ensure!(
                    memchr(terminator, &text[start..end]).is_none(),
                    "the quote on line {} is closed in the middle of a cell on line {}; {QUOTING_RULE}",
                    find_line(start),
                    find_line(end)
                );
                is_misplaced = true;
            }
        }
        Ok(is_misplaced)
    }

    /// Fails if the record is valid CSV, but seems to be several rows between two stray quotes: each of its lines has
    /// `column_count` cells, and either the ids at `id_index` look alike, or there are at least 3 lines and columns.
    pub fn check_single_row(&self, column_count: usize, id_index: Option<usize>) -> Result<()> {
        let Dialect { delimiter, terminator, .. } = self.dialect;
        if memchr(terminator, self.text.trim_ascii_end()).is_none() {
            return Ok(());
        }
        let mut id_patterns = Vec::new();
        for line in self.text.split(|&byte| byte == terminator).filter(|line| !line.trim_ascii().is_empty()) {
            let cells = split_line(line, delimiter);
            if cells.len() != column_count {
                return Ok(());
            }
            let id = id_index.map_or(&[][..], |index| cells[index]);
            let mut pattern = Vec::from_iter(id.iter().map(|&byte| if byte.is_ascii_digit() { b'0' } else { byte }));
            pattern.dedup();
            id_patterns.push(pattern);
        }
        let has_similar_ids = id_patterns.iter().all(|pattern| pattern.contains(&b'0') && *pattern == id_patterns[0]);
        ensure!(
            !has_similar_ids && id_patterns.len().min(column_count) < 3,
            "a quote on line {} joins {} lines that each look like a row; {QUOTING_RULE}, or pass --trust-quotes if they \
             are one row",
            self.line_number,
            id_patterns.len()
        );
        Ok(())
    }
}

pub const QUOTING_RULE: &str = "enclose a cell that contains a quote in quotes, and double that quote";

/// Splits `line` at the delimiters that are not between a pair of quotes.
fn split_line(line: &[u8], delimiter: u8) -> Vec<&[u8]> {
    let (paired_count, mut quote_count) = (memchr_iter(b'"', line).count() / 2 * 2, 0);
    let is_boundary = |&byte: &u8| {
        quote_count += usize::from(byte == b'"');
        byte == delimiter && quote_count.min(paired_count) % 2 == 0
    };
    line.split(is_boundary).collect()
}
