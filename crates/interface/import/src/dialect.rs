//! Finds the header, the delimiter and the line terminator of a CSV file.

use anyhow::{Context, Result, bail};
use csv::{ByteRecord, ReaderBuilder};
use memchr::{memchr_iter, memchr2};

use super::mapping::{Mapping, Role};
use super::object::is_same_name;

const DELIMITERS: [u8; 4] = [b'|', b'\t', b';', b','];
/// How many lines, such as titles and comments, may precede the header.
const MAX_PREAMBLE_LINES: usize = 30;

/// How a table is written.
#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    /// With a single terminator byte the line count is exact. Trimming removes the CR of a CRLF.
    pub terminator: u8,
    pub header_offset: usize,
    pub header_line_number: u64,
}

/// A record near the start of the file, which may be the header.
struct Candidate {
    dialect: Dialect,
    cells: ByteRecord,
    end_offset: usize,
    /// How many of the id, text and vector columns it names.
    match_count: usize,
    has_content_column: bool,
}

impl Candidate {
    /// Parses the record at `header_offset` of `prefix`. Its own end shows the terminator.
    fn parse(prefix: &[u8], header_offset: usize, delimiter: u8, mapping: &Mapping) -> Option<Self> {
        let mut reader =
            ReaderBuilder::new().delimiter(delimiter).has_headers(false).from_reader(&prefix[header_offset..]);
        let cells = reader.byte_records().next()?.ok()?;
        let end_offset = header_offset + reader.position().byte() as usize;
        let line_end = &prefix[end_offset - 1..];
        let ends_in_cr = line_end[0] == b'\r' && line_end.iter().find(|&&byte| byte != b'\r') != Some(&b'\n');
        let terminator = if ends_in_cr { b'\r' } else { b'\n' };
        let header_line_number = 1 + memchr_iter(terminator, &prefix[..header_offset]).count() as u64;
        let roles = Vec::from_iter(cells.iter().map(|cell| mapping.get_role(&String::from_utf8_lossy(cell))));
        Some(Self {
            dialect: Dialect { delimiter, terminator, header_offset, header_line_number },
            cells,
            end_offset,
            match_count: [Role::Id, Role::Text, Role::Vector].iter().filter(|role| roles.contains(role)).count(),
            has_content_column: roles.contains(&Role::Text) || roles.contains(&Role::Vector),
        })
    }

    /// Parses the record at `header_offset` with the delimiter that suits it best.
    fn parse_best(prefix: &[u8], header_offset: usize, mapping: &Mapping) -> Option<Self> {
        let records =
            DELIMITERS.into_iter().filter_map(|delimiter| Self::parse(prefix, header_offset, delimiter, mapping));
        records.max_by_key(|record| (record.match_count, record.cells.len()))
    }

    /// Counts the cells that are not blank.
    fn count_names(&self) -> usize {
        self.cells.iter().filter(|cell| !cell.trim_ascii().is_empty()).count()
    }

    /// Returns whether a cell is a number or a date, as those of rows and titles are.
    fn has_value(&self) -> bool {
        let is_value = |cell: &str| cell.contains(char::is_numeric) && !cell.contains(char::is_alphabetic);
        self.cells.iter().any(|cell| is_value(&String::from_utf8_lossy(cell)))
    }

    /// Returns whether its only sign of a header is one cell such as `Text`, which no option names.
    fn may_match_by_chance(&self, mapping: &Mapping) -> bool {
        let has_cell = |name: &String| self.cells.iter().any(|cell| is_same_name(&String::from_utf8_lossy(cell), name));
        self.match_count == 1 && !mapping.list_columns().iter().any(has_cell)
    }

    /// Returns whether a space follows each delimiter, as in `Tickets, March 2024`.
    fn is_prose(&self) -> bool {
        self.cells.iter().skip(1).all(|cell| cell.starts_with(b" "))
    }

    /// Returns whether this record above `header` is a title, and so cannot be the real header.
    fn is_title_of(&self, header: &Self, mapping: &Mapping) -> bool {
        let (name_count, is_as_wide) = (self.count_names(), self.cells.len() >= header.cells.len());
        // Excel's `sep=;` names the delimiter.
        if name_count == 0 || self.cells.as_slice().starts_with(b"sep=") {
            return true;
        }
        if name_count > 1 {
            // A row has a cell such as `Text` by chance, whether or not an option names that column.
            let has_year = self.cells[1].windows(4).any(|it| it.iter().all(u8::is_ascii_digit));
            let is_certain = !is_as_wide || self.cells.len() == 2 && (header.match_count > 1 || has_year);
            return self.is_prose() && !header.is_prose() && self.match_count == 0 && is_certain;
        }
        // A spreadsheet pads a title with blank cells after it.
        let has_layout_of_header =
            header.count_names() == 1 || header.has_value() || self.cells[0].trim_ascii().is_empty();
        !(is_as_wide && (self.match_count > 0 || (has_layout_of_header && header.may_match_by_chance(mapping))))
    }

    fn follows_blank_line(&self, prefix: &[u8]) -> bool {
        let Dialect { delimiter, terminator, header_offset, .. } = self.dialect;
        let line = prefix[..header_offset].rsplit(|&byte| byte == terminator).nth(1);
        line.is_some_and(|line| line.trim_ascii().iter().all(|&byte| byte == delimiter))
    }
}

/// Returns the first records of `prefix`, each with the delimiter that suits it best.
fn list_candidates(prefix: &[u8], mapping: &Mapping) -> Vec<Candidate> {
    let (mut candidates, mut offset, mut table_delimiter) = (Vec::new(), 0, None);
    while candidates.len() < 2 * MAX_PREAMBLE_LINES {
        offset += prefix[offset..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        let parse_record = |delimiter| Candidate::parse(prefix, offset, delimiter, mapping);
        let Some(candidate) = Candidate::parse_best(prefix, offset, mapping) else { break };
        table_delimiter = table_delimiter.or((candidate.match_count > 0).then_some(candidate.dialect.delimiter));
        // A title may have a stray quote, but below a possible header no record starts inside a quoted cell.
        offset = match table_delimiter.and_then(parse_record) {
            Some(record) => record.end_offset,
            None => memchr2(b'\r', b'\n', &prefix[offset..]).map_or(prefix.len(), |length| offset + length),
        };
        candidates.push(candidate);
    }
    candidates
}

fn create_header_error(first: &Candidate, second: &Candidate) -> anyhow::Error {
    let [first, second] = [first, second].map(|candidate| candidate.dialect.header_line_number);
    anyhow::anyhow!(
        "the header may be line {first} or line {second}; choose with --header-line {first} or --header-line {second}, and pass --text-column \
         and --id-column if its columns have other names than `text` and `id`"
    )
}

impl Dialect {
    /// Takes line `line_number` of `prefix`, counted from 1, as the header.
    pub fn detect_at_line(prefix: &[u8], line_number: u32, mapping: &Mapping) -> Result<Self> {
        let mut offset = 0;
        for _ in 1..line_number {
            let Some(length) = memchr2(b'\r', b'\n', &prefix[offset..]) else {
                bail!("--header-line is {line_number}, but the file's first {} bytes have fewer lines", prefix.len())
            };
            offset += length;
            let cr_count = prefix[offset..].iter().take_while(|&&byte| byte == b'\r').count();
            offset += if prefix.get(offset + cr_count) == Some(&b'\n') { cr_count + 1 } else { 1 };
        }
        let is_blank = prefix.get(offset).is_none_or(|byte| b"\r\n".contains(byte));
        let header =
            Candidate::parse_best(prefix, offset, mapping).filter(|header| !is_blank && header.count_names() > 0);
        Ok(header.with_context(|| format!("--header-line is {line_number}, but that line is blank"))?.dialect)
    }

    /// Takes as the header the first record of `prefix` with a column of `mapping`. One with more of them replaces it
    /// only if it cannot be a row below it.
    pub fn detect(prefix: &[u8], mapping: &Mapping) -> Result<Self> {
        let candidates = list_candidates(prefix, mapping);
        let matches = Vec::from_iter(candidates.iter().filter(|candidate| candidate.match_count > 0));
        let Some(mut header) = matches.first().copied() else {
            let text = String::from_utf8_lossy(prefix.trim_ascii());
            bail!(
                "no header has any of the columns {:?}; pass --id-column and --text-column. The first line is {:?}",
                Vec::from_iter(mapping.get_id_column().into_iter().chain(mapping.iter_content_columns())),
                format!("{:.200}", text.lines().next().unwrap_or_default())
            )
        };
        for &candidate in &matches {
            let is_wider = candidate.count_names() > header.count_names();
            let adds_content_column = is_wider && candidate.has_content_column && !header.has_content_column;
            if candidate.match_count <= header.match_count && !adds_content_column {
                continue;
            }
            let offsets = header.end_offset..candidate.dialect.header_offset;
            let skipped_count = candidates
                .iter()
                .filter(|row| offsets.contains(&row.dialect.header_offset) && row.count_names() > 0)
                .count();
            if !header.has_content_column || (is_wider && skipped_count < 3) {
                header = candidate;
            } else if is_wider
                || candidate.match_count == candidate.count_names()
                || candidate.follows_blank_line(prefix)
            {
                return Err(create_header_error(header, candidate));
            }
        }
        // A row with a cell such as `Text` can match better than the real header, which may have another delimiter.
        let Self { delimiter, header_offset, .. } = header.dialect;
        let is_title = |line: &Candidate| {
            let is_single_text = line.dialect.delimiter == delimiter || line.count_names() < 2 || line.is_prose();
            let record = Candidate::parse(prefix, line.dialect.header_offset, delimiter, mapping);
            (is_single_text || !header.may_match_by_chance(mapping))
                && record.is_none_or(|record| record.is_title_of(header, mapping))
        };
        let mut earlier_lines = candidates.iter().take_while(|line| line.dialect.header_offset < header_offset);
        let earlier_header = earlier_lines.find(|line| !is_title(line));
        earlier_header.map_or(Ok(header.dialect), |line| Err(create_header_error(line, header)))
    }

    pub fn create_builder(self) -> ReaderBuilder {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(self.delimiter).terminator(csv::Terminator::Any(self.terminator));
        builder.has_headers(false).flexible(true);
        builder
    }
}
