//! Splits CSV into records, and checks their quotes, for which the `csv` crate reports no errors.

use std::collections::BTreeMap;
use std::io::{self, Read};

use anyhow::{Result, bail, ensure};
use csv::ByteRecord;
use memchr::{memchr, memchr_iter, memchr2, memmem};

use super::dialect::Dialect;
use super::input::TextReader;
use raftsearch_model::limits::MAX_BODY_BYTES;

/// A longer record ends the import. Up to this size, one that is too long for a row fails alone.
const MAX_RECORD_BYTES: usize = 4 * MAX_BODY_BYTES;
const BUFFER_BYTES: usize = 256 << 10;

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

/// Yields the characters of `text` in lowercase, and the bytes that are invalid in UTF-8 as errors.
fn iterate_lowercase(text: &[u8]) -> impl Iterator<Item = Result<char, &u8>> {
    text.utf8_chunks().flat_map(|chunk| {
        chunk.valid().chars().flat_map(char::to_lowercase).map(Ok).chain(chunk.invalid().iter().map(Err))
    })
}

/// The header, and then the rows that are neither blank nor the header of a concatenated file.
pub struct Records<'a> {
    reader: csv::Reader<RecordingReader<'a>>,
    dialect: Dialect,
    cells: ByteRecord,
    header: Option<ByteRecord>,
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
        Ok(Self { reader, dialect, cells: ByteRecord::new(), header: None })
    }

    /// Fails if the record on line `line_number` has the header's names in another order.
    fn repeats_header(&self, line_number: u64) -> Result<bool> {
        let is_name = |(name, cell): (&[u8], &[u8])| {
            let cell = cell.strip_prefix("\u{feff}".as_bytes()).unwrap_or(cell).trim_ascii();
            let unquoted = cell.strip_prefix(b"\"").and_then(|cell| cell.strip_suffix(b"\""));
            iterate_lowercase(unquoted.unwrap_or(cell)).eq(iterate_lowercase(name.trim_ascii()))
        };
        let has_names = |header: &&ByteRecord| {
            header.len() > 1
                && header.len() == self.cells.len()
                && header.iter().all(|name| self.cells.iter().any(|cell| is_name((name, cell))))
        };
        let Some(header) = self.header.as_ref().filter(has_names) else { return Ok(false) };
        ensure!(
            header.iter().zip(&self.cells).all(is_name),
            "line {line_number} is a header with the columns in another order; import each file by itself"
        );
        Ok(true)
    }

    pub fn read_record(&mut self) -> Result<Option<Record<'_>>> {
        let line_number = loop {
            let line_number = self.dialect.header_line_number + self.reader.position().line() - 1;
            self.reader.get_mut().record_offset = self.reader.position().byte();
            match self.reader.read_byte_record(&mut self.cells) {
                Ok(false) => return Ok(None),
                Ok(true) if matches!(self.cells.as_slice().trim_ascii(), b"" | b"\x1a") => {}
                // Excel's line with the delimiter precedes the header of a concatenated file.
                Ok(true) if self.dialect.header_offset > 0 && self.cells.as_slice().trim_ascii() == b"sep=" => {}
                Ok(true) if self.repeats_header(line_number)? => {}
                Ok(true) => break line_number,
                Err(error) => bail!("cannot read the row on line {line_number}: {error}"),
            }
        };
        self.header.get_or_insert_with(|| self.cells.clone());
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

    /// Fails if the record is valid CSV, but seems to be several rows between two stray quotes. Most of its lines then
    /// have `column_count` cells, and either similar ids at `id_index`, or delimiters that prose does not explain.
    pub fn check_single_row(&self, column_count: usize, id_index: Option<usize>) -> Result<()> {
        let Dialect { delimiter, terminator, .. } = self.dialect;
        if memchr(terminator, self.text.trim_ascii()).is_none() {
            return Ok(());
        }
        let (mut first_id, mut complete_count, mut are_rows) = (None, 0, Vec::new());
        for cells in self.split_lines() {
            let id = id_index.and_then(|index| cells.get(index).copied()).unwrap_or_default();
            let first_id = *first_id.get_or_insert(id);
            let has_similar_id = are_similar_ids(first_id, id);
            // Tabs are rare in prose, so they decide unless the ids are plain numbers.
            let has_row_delimiters =
                delimiter == b'\t' && (first_id.is_empty() || !first_id.iter().all(u8::is_ascii_digit));
            let is_complete = cells.len() == column_count && column_count > 1;
            complete_count += usize::from(is_complete);
            are_rows.push((has_similar_id && cells.len() >= column_count) || (is_complete && has_row_delimiters));
        }
        let (line_count, row_count) = (are_rows.len(), are_rows.iter().filter(|&&is_row| is_row).count());
        let has_rows = 2 * row_count > line_count && (row_count >= 3 || matches!(are_rows[..], [true, .., true]));
        let is_regular =
            complete_count.min(column_count) >= 3 && 10 * complete_count >= 9 * line_count && !self.has_only_prose();
        ensure!(!has_rows && !is_regular, self.describe_joined_rows());
        Ok(())
    }

    /// Returns whether each cell of several lines is prose.
    fn has_only_prose(&self) -> bool {
        self.cells.iter().all(|cell| self.is_prose_or_one_line(cell))
    }

    fn is_prose_or_one_line(&self, cell: &[u8]) -> bool {
        memchr(self.dialect.terminator, cell.trim_ascii()).is_none() || is_prose(cell, self.dialect.delimiter)
    }

    /// Returns the id classes of the rows that the record would be if the quotes of the cell at `index` were stray, or
    /// `None` if the cell is prose or those rows would not have the record's cell count.
    fn classify_joined_ids(&self, index: usize, id_index: Option<usize>) -> Option<u8> {
        let (cell, Dialect { delimiter, terminator, .. }) = (&self.cells[index], self.dialect);
        memchr(terminator, cell).and_then(|_| memchr(delimiter, cell))?;
        // Each quote would be a whole cell, as a ditto mark is.
        let has_lone_quotes =
            [cell[0], cell[cell.len() - 1]].iter().all(|byte| [delimiter, terminator, b'\r'].contains(byte));
        if !has_lone_quotes && self.is_prose_or_one_line(cell) {
            return None;
        }
        let mut lines = cell.split(|&byte| byte == terminator).peekable();
        let (mut start, mut classes) = (index, 0);
        while let Some(line) = lines.next() {
            let end = if lines.peek().is_some() { self.cells.len() } else { index + 1 };
            let mut cells = line.split(|&byte| byte == delimiter);
            if start + cells.clone().count() != end {
                return None;
            }
            classes |= id_index.and_then(|id_index| cells.nth(id_index.checked_sub(start)?)).map_or(0, classify_id);
            start = 0;
        }
        Some(classes)
    }

    /// Returns the cells that each line that is not blank would have as a row.
    fn split_lines(&self) -> impl Iterator<Item = Vec<&[u8]>> {
        let lines = self.text.split(|&byte| byte == self.dialect.terminator);
        lines.filter(|line| !line.trim_ascii().is_empty()).map(|line| split_line(line, self.dialect.delimiter))
    }

    fn describe_joined_rows(&self) -> String {
        format!(
            "a quote on line {} joins {} lines that look like rows; {QUOTING_RULE}, or pass --trust-quotes if they are one row",
            self.line_number,
            self.split_lines().count()
        )
    }
}

/// Finds stray quotes between rows whose ids have no pattern. A record is ambiguous if each of its lines, or of one
/// cell's lines, gives a valid row. It is trusted only if those rows would have ids of a kind that the file lacks, and the
/// file's writer quotes cells. Prose is ambiguous only if the writer has left a quote unescaped.
#[derive(Default)]
pub struct QuotingEvidence {
    /// For the id classes of ambiguous records' lines, the line number and the description of the first such record.
    ambiguities: BTreeMap<u8, (u64, String)>,
    /// The same for the records whose cells of several lines are prose.
    prose_ambiguities: BTreeMap<u8, (u64, String)>,
    has_unescaped_quote: bool,
    /// The id classes of all records.
    id_classes: u8,
    has_necessary_quotes: bool,
}

impl QuotingEvidence {
    pub fn add_record(&mut self, record: &Record<'_>, column_count: usize, id_index: Option<usize>) {
        let Dialect { delimiter, terminator, .. } = record.dialect;
        let id_class = id_index.and_then(|index| record.cells.get(index)).map_or(0, classify_id);
        self.id_classes |= id_class;
        self.has_unescaped_quote |=
            memchr(b'"', record.cells.as_slice()).is_some() && memmem::find(record.text, b"\"\"").is_none();
        let has_complete_lines = memchr(terminator, record.text.trim_ascii()).is_some()
            && record.split_lines().all(|cells| cells.len() == column_count);
        let has_rows = has_complete_lines && !record.has_only_prose();
        let describe_record = || (record.line_number, record.describe_joined_rows());
        let add_class = |classes, cells: Vec<&[u8]>| classes | id_index.map_or(0, |index| classify_id(cells[index]));
        if has_complete_lines && !has_rows {
            self.prose_ambiguities.entry(record.split_lines().fold(0, add_class)).or_insert_with(describe_record);
        }
        let mut indexes = (0..record.cells.len()).filter(|_| record.cells.len() == column_count);
        let classify_cells = || indexes.find_map(|index| Some(record.classify_joined_ids(index, id_index)? | id_class));
        match has_rows.then(|| record.split_lines().fold(0, add_class)).or_else(classify_cells) {
            Some(classes) => {
                self.ambiguities.entry(classes).or_insert_with(describe_record);
            }
            None => self.has_necessary_quotes |= memchr2(delimiter, terminator, record.cells.as_slice()).is_some(),
        }
    }

    pub fn check_records(self) -> Result<()> {
        let has_reliable_classes = self.has_necessary_quotes || self.id_classes == NUMERIC_ID_CLASS;
        let may_be_rows = |&(classes, _): &(u8, _)| !has_reliable_classes || classes & !self.id_classes == 0;
        let prose_ambiguities = self.prose_ambiguities.into_iter().filter(|_| self.has_unescaped_quote);
        let first = self
            .ambiguities
            .into_iter()
            .chain(prose_ambiguities)
            .filter(may_be_rows)
            .map(|(_, ambiguity)| ambiguity)
            .min();
        first.map_or(Ok(()), |(_, message)| bail!(message))
    }
}

const NUMERIC_ID_CLASS: u8 = 1;

/// Returns one bit for each class of ids: numbers, other single words, and empty ids or those with spaces.
fn classify_id(id: &[u8]) -> u8 {
    match id.trim_ascii() {
        id if id.is_empty() || id.contains(&b' ') => 4,
        id if id.iter().all(u8::is_ascii_digit) => NUMERIC_ID_CLASS,
        _ => 2,
    }
}

/// Returns whether each `delimiter` in `cell` precedes whitespace, or separates the thousands of a number.
fn is_prose(cell: &[u8], delimiter: u8) -> bool {
    memchr_iter(delimiter, cell).all(|offset| {
        let (before, after) = (&cell[..offset], &cell[offset + 1..]);
        after.first().is_none_or(u8::is_ascii_whitespace)
            || after.starts_with("\u{a0}".as_bytes())
            || (delimiter == b','
                && before.last().is_some_and(u8::is_ascii_digit)
                && after.iter().take_while(|byte| byte.is_ascii_digit()).count() == 3)
    })
}

/// Returns whether two ids differ only in their numbers, or have one fixed-width format, as UUIDs and hashes do.
fn are_similar_ids(first: &[u8], second: &[u8]) -> bool {
    let mask_numbers = |id: &[u8]| {
        let mut pattern = Vec::from_iter(id.iter().map(|&byte| if byte.is_ascii_digit() { b'0' } else { byte }));
        pattern.dedup();
        pattern
    };
    let is_same_class = |(a, b): (&u8, &u8)| a == b || (a.is_ascii_alphanumeric() && b.is_ascii_alphanumeric());
    [first, second].iter().all(|id| id.iter().any(u8::is_ascii_digit))
        && ((first.len() == second.len() && first.iter().zip(second).all(is_same_class))
            || mask_numbers(first) == mask_numbers(second))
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
