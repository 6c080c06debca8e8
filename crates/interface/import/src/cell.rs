//! The types of columns, and the conversion of cells to JSON.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail};
use raftsearch_model::Vector;
use regex::{Captures, Regex};
use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::Number;
use serde_json::value::{RawValue, to_raw_value};

use super::compile_pattern;
use super::date::{FieldOrder, parse_formatted_date, parse_ordered_date};
use super::number::parse_number;
use super::object::parse_array;

/// Cells that stand for no value in a column that is not of strings.
const MISSING_VALUES: [&str; 8] = ["", "-", "na", "n/a", "#n/a", "nan", "null", "none"];

/// A spreadsheet's error value in any language, such as `#REF!` or `#¿NOMBRE?`, or another program's spelling of null.
static ERROR_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    let spreadsheet_errors = r"#[\p{L}¡¿]\S*[!?]|#\p{L}\.?/\p{L}\.?|#(nv|nb|getting_data)|###+|err:\d{3}";
    compile_pattern(&format!(r"(?i)^({spreadsheet_errors}|\\N|undefined|[<(\[](na|nan|nil|null|none|blank)[>)\]])$"))
});

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnType {
    /// A string without its surrounding spaces.
    String,
    /// A string that is not an integer which a spreadsheet or data frame has turned into a float.
    Identifier,
    /// A number with this decimal separator.
    Number(char),
    Boolean,
    Json,
    /// Strings that this separator divides.
    List(String),
    Date(FieldOrder),
    /// A date or time in this `strptime` format.
    FormattedDate(String),
    /// Numbers in optional brackets, separated by commas or spaces, or else base64.
    Vector,
}

/// Parses the value of `--type`.
pub fn parse_column_type(text: &str) -> Result<(String, ColumnType)> {
    let (column, name) = text.split_once('=').context("expected COLUMN=TYPE")?;
    let column_type = match name.split_once(':').unwrap_or((name, "")) {
        ("string", "") => ColumnType::String,
        ("number", "") => ColumnType::Number('.'),
        ("decimal-comma", "") => ColumnType::Number(','),
        ("boolean", "") => ColumnType::Boolean,
        ("json", "") => ColumnType::Json,
        ("list", "") => ColumnType::List(",".to_owned()),
        ("list", separator) => ColumnType::List(separator.to_owned()),
        ("date", "dmy") => ColumnType::Date(FieldOrder::DayMonthYear),
        ("date", "mdy") => ColumnType::Date(FieldOrder::MonthDayYear),
        ("date", "ymd") => ColumnType::Date(FieldOrder::YearMonthDay),
        ("date", format) if format.contains('%') => ColumnType::FormattedDate(format.to_owned()),
        _ => bail!(
            "the type must be string, number, decimal-comma, boolean, json, list, list:SEPARATOR, date:dmy, date:mdy, \
             date:ymd or date:FORMAT"
        ),
    };
    Ok((column.to_owned(), column_type))
}

pub fn is_missing(cell: &str) -> bool {
    MISSING_VALUES.iter().any(|value| value.eq_ignore_ascii_case(cell))
}

pub fn is_json(cell: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(cell).is_ok()
}

pub fn parse_boolean(cell: &str) -> Option<&'static str> {
    ["true", "false"].into_iter().find(|value| value.eq_ignore_ascii_case(cell))
}

impl ColumnType {
    /// Appends the value of `cell` to `json`, and returns whether it has one.
    pub fn append_cell(&self, cell: &str, json: &mut Vec<u8>) -> Result<bool> {
        let cell = cell.trim();
        if cell.is_empty() || (!matches!(self, Self::String | Self::Identifier | Self::List(_)) && is_missing(cell)) {
            return Ok(false);
        }
        let mut append_text = |text: &str| json.extend(text.as_bytes());
        let (result, expected) = match self {
            Self::String => (append_json(&cell, json), "a string"),
            Self::Identifier if is_float_identifier(cell) => {
                (None, "an identifier, but an integer that was saved as a float; see --type")
            }
            Self::Identifier if is_missing(cell) || ERROR_VALUE.is_match(cell) => {
                (None, "an identifier, but a missing value or an error value; see --type")
            }
            Self::Identifier => (append_json(&cell, json), "an identifier"),
            Self::Number(separator) => (
                parse_number(cell, *separator).map(|text| append_text(&text)),
                if *separator == '.' {
                    "a 64-bit number with a decimal point"
                } else {
                    "a 64-bit number with a decimal comma"
                },
            ),
            Self::Boolean => (parse_boolean(cell).map(append_text), "true or false"),
            Self::Json => (is_json(cell).then(|| append_text(cell)), "JSON"),
            Self::List(_) | Self::Vector if cell.starts_with('[') && is_json(cell) => {
                append_text(cell);
                return Ok(true);
            }
            Self::List(_) if (cell.starts_with("['") || cell.starts_with("[\"")) && cell.ends_with(']') => {
                (parse_python_list(cell).and_then(|list| append_json(&list, json)), "a list of quoted strings")
            }
            Self::List(separator) => {
                let elements = cell.split(separator).map(str::trim).filter(|element| !element.is_empty());
                (append_json(&Vec::from_iter(elements), json), "a list")
            }
            Self::Date(order) => {
                let timestamp = parse_ordered_date(cell, *order);
                (timestamp.and_then(|timestamp| append_json(&timestamp.to_string(), json)), "a date in that order")
            }
            Self::FormattedDate(format) => {
                (parse_formatted_date(format, cell).and_then(|text| append_json(&text, json)), format.as_str())
            }
            Self::Vector
                if cell.parse::<f64>().is_err() && parse_boolean(cell).is_none() && cell.parse::<Vector>().is_ok() =>
            {
                (append_json(&cell, json), "base64")
            }
            Self::Vector => (parse_vector(cell).and_then(|vector| append_json(&vector, json)), "a list of numbers"),
        };
        result.map(|()| true).with_context(|| format!("\"{cell:.64}\" is not {expected}"))
    }

    /// Converts a JSON scalar, or each one in an array, as if it were a cell.
    pub fn convert_value(&self, value: &RawValue) -> Result<Option<Box<RawValue>>> {
        let Some(elements) = parse_array(value) else { return self.convert_scalar(value) };
        let elements = elements.into_iter().filter_map(|element| self.convert_scalar(element).transpose());
        let elements = elements.collect::<Result<Vec<_>>>()?;
        Ok(Some(match self {
            Self::List(_) => {
                to_raw_value(&Vec::from_iter(elements.iter().filter_map(|list| parse_array(list)).flatten()))
            }
            _ => to_raw_value(&elements),
        }?))
    }

    fn convert_scalar(&self, value: &RawValue) -> Result<Option<Box<RawValue>>> {
        let cell = match value.get() {
            text if text == "null" || (text.starts_with('"') && *self == Self::String) => {
                return Ok(Some(value.to_owned()));
            }
            text if text.starts_with('"') => serde_json::from_str(text)?,
            // A JSON number has a decimal point in every locale.
            _ if *self == Self::Number(',') => return Self::Number('.').convert_scalar(value),
            text => text.to_owned(),
        };
        let mut json = Vec::new();
        Ok(self.append_cell(&cell, &mut json)?.then(|| serde_json::from_slice(&json)).transpose()?)
    }
}

fn append_json(value: &impl Serialize, json: &mut Vec<u8>) -> Option<()> {
    serde_json::to_writer(json, value).ok()
}

/// Returns whether `cell` is like `1001.0` or `1.23457E+15`, with a decimal point or comma.
fn is_float_identifier(cell: &str) -> bool {
    let cell = cell.replace(',', ".");
    cell.strip_suffix(".0").is_some_and(|digits| digits.parse::<u64>().is_ok())
        || ((cell.contains('+') || (cell.contains('.') && cell.contains(['e', 'E']))) && cell.parse::<Number>().is_ok())
}

/// Parses a list as a data frame writes it, such as `['vip', "can't"]`.
fn parse_python_list(cell: &str) -> Option<Vec<String>> {
    static STRING: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r#"'([^'\\]|\\.)*'|"([^"\\]|\\.)*""#));
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r#"\\.|""#));
    let convert_escape = |escape: &Captures| match &escape[0] {
        "\"" => r#"\""#.to_owned(),
        r"\'" => "'".to_owned(),
        r"\x" => r"\u00".to_owned(),
        other => other.to_owned(),
    };
    let parse_string = |text: &str| {
        serde_json::from_str(&format!("\"{}\"", ESCAPE.replace_all(&text[1..text.len() - 1], convert_escape))).ok()
    };
    let elements = &cell[1..cell.len() - 1];
    let has_only_strings = STRING.split(elements).all(|separator| matches!(separator.trim(), "" | ","));
    has_only_strings.then(|| STRING.find_iter(elements).map(|text| parse_string(text.as_str())).collect())?
}

fn parse_vector(cell: &str) -> Option<Vec<Number>> {
    let components = cell.trim_matches(['[', ']', '{', '}']).split(|c: char| c == ',' || c.is_whitespace());
    components.filter(|text| !text.is_empty()).map(|text| Number::from_f64(text.parse().ok()?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn explicit_types_convert_cells_and_json_values() {
        for (type_name, value, expected) in [
            ("number", r#""1,234.5""#, Some("1234.5")),
            ("number", r#""$007.50""#, Some("7.50")),
            ("number", r#""1,5""#, None),
            ("number", r#""89014103211118510721""#, None),
            ("decimal-comma", "1.125", Some("1.125")),
            ("decimal-comma", r#""1.234,5""#, Some("1234.5")),
            ("date:%d.%m.%Y %H:%M", r#""01.02.2024 10:30""#, Some(r#""2024-02-01T10:30:00Z""#)),
            ("date:mdy", r#"["1/2/24", ""]"#, Some(r#"["2024-01-02"]"#)),
            ("string", "4.10", Some(r#""4.10""#)),
            ("list", r#""vip, late,""#, Some(r#"["vip","late"]"#)),
            ("list", r#""['vip', 'late']""#, Some(r#"["vip","late"]"#)),
            ("list: ", r#"["vip late", "007"]"#, Some(r#"["vip","late","007"]"#)),
        ] {
            let (_, column_type) = parse_column_type(&format!("c={type_name}")).unwrap();
            let converted = column_type.convert_value(serde_json::from_str(value).unwrap()).ok().flatten();
            assert_eq!(converted.as_deref().map(RawValue::get), expected, "{value} as {type_name}");
        }
    }
}
