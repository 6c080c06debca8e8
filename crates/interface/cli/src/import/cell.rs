//! The types of CSV columns, and the conversion of cells to JSON.
//!
//! A type belongs to a whole column, because a filter never compares values of different types. Where a column's sample
//! allows more than one reading, the import stops and asks for `--type`.

use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use regex::Regex;
use serde_json::{Number, Value};

/// Cells that stand for no value in a column that is not of strings.
const MISSING_VALUES: [&str; 8] = ["", "-", "na", "n/a", "#n/a", "nan", "null", "none"];

/// Digits with separators, signs or symbols whose meaning depends on the locale.
static LOCALIZED_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[(−+-]?[$€£]?(\d{1,3}([,.'\s]\d{3})+|[1-9]\d*|0)([.,]\d+)?\s?[)%$€£-]?$")
        .expect("the pattern is valid")
});
static LOCALIZED_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let forms = r"\d\d?/\d\d?/\d\d(\d\d)?|\d\d?[.-]\d\d?[.-]\d{4}|\d{4}[./-]\d\d?[./-]\d\d?|\d\d?\.?[ -]\pL{3,9}\.?[ -]\d\d(\d\d)?|\pL{3,9}\.? \d\d?, \d{4}";
    Regex::new(&format!(r"^({forms})(,?[ T]\d\d?:\d\d.*)?$")).expect("the pattern is valid")
});

/// The formats that are tried for a column of dates that are not in ISO 8601, each with each of [`TIME_FORMATS`].
const DATE_FORMATS: [&str; 11] = [
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d.%m.%Y",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d %b %Y",
    "%d-%b-%Y",
    "%b %d, %Y",
    "%B %d, %Y",
];
const TIME_FORMATS: [&str; 5] = ["", " %H:%M", " %H:%M:%S", " %I:%M %p", " %I:%M:%S %p"];
/// The numbers that a spreadsheet stores for the dates from 1990 to 2069.
const SERIAL_DATES: Range<f64> = 32_874.0..62_094.0;
static DATE_COLUMN_NAME: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(^|_)(date|created|updated|modified|due)($|_)|_at$").expect("the pattern is valid"));

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnType {
    /// A string without its surrounding spaces.
    String,
    /// A string that is not an integer which a spreadsheet or data frame has turned into a float.
    Identifier,
    /// A number with a decimal point. Commas and spaces may group its digits.
    Number,
    /// A number with a decimal comma. Points and spaces may group its digits.
    DecimalComma,
    Boolean,
    Json,
    /// A date or time in this `strptime` format, or else in ISO 8601.
    Date(Option<String>),
    /// Numbers in optional brackets, separated by commas or spaces.
    Vector,
}

/// Parses the value of `--type`.
pub fn parse_column_type(text: &str) -> Result<(String, ColumnType)> {
    let (column, name) = text.split_once('=').context("expected COLUMN=TYPE")?;
    let column_type = match name {
        "string" => ColumnType::String,
        "number" => ColumnType::Number,
        "decimal-comma" => ColumnType::DecimalComma,
        "boolean" => ColumnType::Boolean,
        "json" => ColumnType::Json,
        _ => match name.strip_prefix("date:") {
            Some(format) => ColumnType::Date(Some(format.to_owned())),
            None => bail!("the type must be string, number, decimal-comma, boolean, json or date:FORMAT"),
        },
    };
    Ok((column.to_owned(), column_type))
}

fn is_missing(cell: &str) -> bool {
    MISSING_VALUES.iter().any(|value| value.eq_ignore_ascii_case(cell))
}

/// Chooses the type of the column `name` from its first cells, each with its line number.
pub fn infer_type<'a>(name: &str, cells: impl Iterator<Item = (u64, &'a str)>) -> Result<ColumnType> {
    let cells: Vec<_> = cells.map(|(line, cell)| (line, cell.trim())).filter(|(_, cell)| !is_missing(cell)).collect();
    let is_serial_date = |(_, cell): &(u64, &str)| cell.parse().is_ok_and(|number| SERIAL_DATES.contains(&number));
    if let Some((line, cell)) = cells.first().filter(|_| DATE_COLUMN_NAME.is_match(name))
        && cells.iter().all(is_serial_date)
    {
        bail!(
            "the type of column `{name}` is ambiguous because \"{cell}\" on line {line} may be a spreadsheet's number for \
             a date; save the column as dates, or pass --type {name}=number"
        );
    }
    if let Some(format) = find_only_date_format(&cells) {
        return Ok(ColumnType::Date(Some(format)));
    }
    type Test = fn(&str) -> bool;
    // For each type: whether a cell certainly has it, whether it may have it, and the types to suggest.
    let candidates: [(ColumnType, Test, Test, &str); 4] = [
        (ColumnType::Number, is_plain_number, |cell| LOCALIZED_NUMBER.is_match(cell), "number, decimal-comma"),
        (ColumnType::Boolean, |cell| cell.to_lowercase().parse::<bool>().is_ok(), |_| false, "boolean"),
        (
            ColumnType::Date(None),
            |cell| parse_iso_date(cell).is_some(),
            |cell| LOCALIZED_DATE.is_match(cell),
            "date:FORMAT (such as date:%d/%m/%Y)",
        ),
        (ColumnType::Json, |cell| cell.starts_with(['[', '{']) && cell.parse::<Value>().is_ok(), |_| false, "json"),
    ];
    for (column_type, is_certain, is_possible, suggestion) in candidates {
        let match_count = cells.iter().filter(|(_, cell)| is_certain(cell) || is_possible(cell)).count();
        if 2 * match_count <= cells.len() {
            continue;
        }
        let Some((line, cell)) = cells.iter().find(|(_, cell)| !is_certain(cell)) else { return Ok(column_type) };
        bail!(
            "the type of column `{name}` is ambiguous because of \"{}\" on line {line}; pass --type {name}=TYPE with \
             {suggestion} or string",
            format!("{cell:.64}").escape_debug()
        );
    }
    Ok(ColumnType::String)
}

/// Returns the format of `cells` if exactly one reads them all. A day above 12 tells `%d/%m` from `%m/%d`.
fn find_only_date_format(cells: &[(u64, &str)]) -> Option<String> {
    let formats = DATE_FORMATS.iter().flat_map(|date| TIME_FORMATS.map(|time| format!("{date}{time}")));
    let mut formats =
        formats.filter(|format| cells.iter().all(|(_, cell)| parse_formatted_date(format, cell).is_some()));
    formats.next().filter(|_| formats.next().is_none())
}

/// Whether `cell` is a JSON number that keeps its value. A longer integer is usually an identifier.
fn is_plain_number(cell: &str) -> bool {
    cell.parse::<Number>().is_ok_and(|number| !number.is_f64() || cell.contains(['.', 'e', 'E']))
}

impl ColumnType {
    /// Converts `cell`. An empty cell gives null.
    pub fn convert_cell(&self, cell: &str) -> Result<Value> {
        let cell = cell.trim();
        if cell.is_empty() || (!matches!(self, Self::String | Self::Identifier) && is_missing(cell)) {
            return Ok(Value::Null);
        }
        let (value, expected) = match self {
            Self::String => return Ok(cell.into()),
            Self::Identifier => {
                let is_float = cell.strip_suffix(".0").is_some_and(|digits| digits.parse::<u64>().is_ok());
                ((!is_float).then(|| cell.into()), "an identifier, but an integer that was saved as a float")
            }
            Self::Number => (parse_number(cell, ',', '.'), "a number with a decimal point"),
            Self::DecimalComma => (parse_number(cell, '.', ','), "a number with a decimal comma"),
            Self::Boolean => (cell.to_lowercase().parse::<bool>().ok().map(Value::from), "true or false"),
            Self::Json => (cell.parse().ok(), "JSON"),
            Self::Date(None) => (parse_iso_date(cell).map(Value::from), "an ISO 8601 date"),
            Self::Date(Some(format)) => (parse_formatted_date(format, cell).map(Value::from), format.as_str()),
            Self::Vector => (parse_vector(cell), "a list of numbers"),
        };
        value.with_context(|| format!("\"{cell:.64}\" is not {expected}"))
    }
}

fn parse_number(cell: &str, group_separator: char, decimal_separator: char) -> Option<Value> {
    let (whole, fraction) = cell.split_once(decimal_separator).map_or((cell, None), |(a, b)| (a, Some(b)));
    let groups: Vec<&str> = whole.split(|c: char| c == group_separator || c == '\'' || c.is_whitespace()).collect();
    if groups[1..].iter().any(|group| group.len() != 3) {
        return None;
    }
    let text = groups.concat().replace('−', "-") + &fraction.map(|digits| format!(".{digits}")).unwrap_or_default();
    let integer = text.parse().ok().and_then(Number::from_i128);
    integer.or_else(|| Number::from_f64(text.parse().ok()?)).map(Value::Number)
}

/// Returns a date as `YYYY-MM-DD`, and a time in RFC 3339. A time without an offset is taken as UTC.
fn parse_iso_date(cell: &str) -> Option<String> {
    // The compact form 20240131 is a number.
    cell.get(4..5).filter(|separator| *separator == "-")?;
    if !cell.contains(':') {
        return cell.parse::<Date>().ok().map(|date| date.to_string());
    }
    let with_offset = cell.parse::<Timestamp>().map(|time| time.to_string());
    with_offset.or_else(|_| cell.parse::<DateTime>().map(|time| format!("{time}Z"))).ok()
}

fn parse_formatted_date(format: &str, cell: &str) -> Option<String> {
    // `%Y` also reads two digits, as a year of the first century.
    let time =
        jiff::fmt::strtime::parse(format, cell).ok().filter(|time| time.year().is_none_or(|year| year >= 1000))?;
    match (time.to_timestamp(), time.hour()) {
        (Ok(timestamp), _) => Some(timestamp.to_string()),
        (Err(_), Some(_)) => time.to_datetime().ok().map(|time| format!("{time}Z")),
        (Err(_), None) => time.to_date().ok().map(|date| date.to_string()),
    }
}

fn parse_vector(cell: &str) -> Option<Value> {
    let components = cell.trim_matches(['[', ']', '{', '}']).split(|c: char| c == ',' || c.is_whitespace());
    components.filter(|text| !text.is_empty()).map(|text| Number::from_f64(text.parse().ok()?)).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn convert_column(cells: &[&str]) -> Result<Value> {
        let column_type = infer_type("c", (2..).zip(cells.iter().copied()))?;
        cells.iter().map(|cell| column_type.convert_cell(cell)).collect()
    }

    #[test]
    fn clear_columns_get_their_types() {
        for (cells, expected) in [
            (&["1", " 2.5 ", "N/A", "9007199254740993"][..], json!([1, 2.5, null, 9007199254740993_u64])),
            (&["TRUE", "false", ""], json!([true, false, null])),
            (&["00501", "02134"], json!(["00501", "02134"])),
            (&["None", "open", "7"], json!(["None", "open", "7"])),
            (&["2024-01-31", "2024-01-31 10:00:00+01:00"], json!(["2024-01-31", "2024-01-31T09:00:00Z"])),
            (&["01/02/2024", "15/03/2024"], json!(["2024-02-01", "2024-03-15"])),
            (&["1/2/2024 1:05 PM", "3/15/2024 9:30 AM"], json!(["2024-01-02T13:05:00Z", "2024-03-15T09:30:00Z"])),
            (&["1 Mar 2024", ""], json!(["2024-03-01", null])),
            (&["[\"a\"]"], json!([["a"]])),
        ] {
            assert_eq!(convert_column(cells).unwrap(), expected);
        }
    }

    #[test]
    fn ambiguous_columns_name_the_cell() {
        for cells in [["1", "2", "1,234"], ["1", "2", "02134"], ["2024-01-02", "2024-01-03", "01/02/2024"]] {
            let message = convert_column(&cells).unwrap_err().to_string();
            assert!(message.contains(&format!("\"{}\" on line 4; pass --type c=", cells[2])), "{message}");
        }
    }

    #[test]
    fn dates_with_two_readings_are_refused() {
        assert!(convert_column(&["01/02/2024", "03/04/2024"]).is_err());
        assert!(convert_column(&["15/03/24"]).is_err());
        assert!(infer_type("created_at", [(2, "45366")].into_iter()).is_err());
        assert_eq!(infer_type("order", [(2, "45366")].into_iter()).unwrap(), ColumnType::Number);
    }

    #[test]
    fn explicit_types_read_localized_cells() {
        let convert = |option: &str, cell| parse_column_type(option).unwrap().1.convert_cell(cell).ok();
        assert_eq!(convert("c=number", "1,234.5"), Some(json!(1234.5)));
        assert_eq!(convert("c=decimal-comma", "1.234,5"), Some(json!(1234.5)));
        assert_eq!(convert("c=number", "1,5"), None);
        assert_eq!(convert("c=date:%d.%m.%Y %H:%M", "01.02.2024 10:30"), Some(json!("2024-02-01T10:30:00Z")));
    }
}
