//! Infers the type of a CSV column from all its cells, in constant memory.
//!
//! A type belongs to a whole column, because a filter never compares values of different types. Where the cells allow
//! more than one reading, the import stops and asks for `--type`.

use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, anyhow};
use regex::Regex;

use super::cell::{ColumnType, is_json, is_missing, parse_boolean};
use super::compile_pattern;
use super::date::{FieldOrder, parse_date};
use super::number::{CURRENCY_SYMBOLS, is_exact_number, parse_number};

/// The numbers that a spreadsheet stores for the dates from 1990 to 2069.
const SERIAL_DATES: Range<f64> = 32_874.0..62_094.0;

/// Digits with separators, signs or symbols whose meaning depends on the locale.
static LOCALIZED_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"^[(−+-]?([$€£¥]\s?-?)?((\d{1,3}([,.'’\s]\d{3})+|\d+)([.,]\d+)?|\.\d+)\s?[)$€£¥-]?$")
});
/// Digits that a number would not keep: a leading zero, a phone number, a serial number, or a code such as `12E3`.
static NUMERIC_CODE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^(0\d+|\+\d{7,}|\d{20,}|\d+[eE]\d+)$"));
/// A code such as `01.10` or a phone number such as `+1.2025550140`, unless its column is named like an amount.
static DECIMAL_CODE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^(0\d+\.\d+|\+\d{1,3}\.\d{9,})$"));
static DATE_NAME: LazyLock<Regex> = LazyLock::new(|| compile_name_pattern("date|created|updated|modified|due|at$"));
static CODE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_name_pattern(r"\pL*version|ver|release|build|firmware|revision|os|code|sku|section|phone|mobile|fax|ip|id")
});
static QUANTITY_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_name_pattern(
        r"\pL*(amount|price|cost|total)|fee|balance|revenue|refund|tax|discount|usd|eur|gbp|score|rating|rate|ratio|percent|weight|hour|minute|second|duration|lat|lon|lng|latitude|longitude",
    )
});

fn compile_name_pattern(words: &str) -> Regex {
    compile_pattern(&format!(r"(^|\PL)({words})s?($|\PL)"))
}

/// The first cell with some property, and its line number.
#[derive(Default)]
struct Example(Option<(u64, String)>);

impl Example {
    fn record_if(&mut self, condition: bool, (line_number, cell): (u64, &str)) {
        if condition && self.0.is_none() {
            self.0 = Some((line_number, format!("{cell:.64}")));
        }
    }

    fn exists(&self) -> bool {
        self.0.is_some()
    }

    /// Fails if there is an example, which makes the type of the column `name` ambiguous.
    fn check_absence(&self, name: &str, suggestion: &str) -> Result<()> {
        let Some((line_number, cell)) = &self.0 else { return Ok(()) };
        let quote = if name.chars().all(|c| c.is_alphanumeric() || c == '_') { "" } else { "'" };
        let (name, argument) = (name.escape_debug(), name.replace(char::is_control, " ").replace('\'', r"'\''"));
        Err(anyhow!(
            "the type of column `{name}` is ambiguous because of {cell:?} on line {line_number}; pass --type \
             {quote}{argument}=TYPE{quote} with {suggestion}"
        ))
    }
}

/// What a cell looks like.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Number,
    Boolean,
    Date,
    Json,
}

const SHAPES: [Shape; 4] = [Shape::Number, Shape::Boolean, Shape::Date, Shape::Json];

/// What is known about the cells of a column that are not missing values.
#[derive(Default)]
pub struct ColumnProfile {
    cell_count: u64,
    /// For each of [`SHAPES`], how many cells have it, and a cell that does not.
    shapes: [(u64, Example); 4],
    numbers: NumberProfile,
    /// For each of [`FieldOrder::ALL`], a date that does not fit it.
    invalid_dates: [Example; 3],
    /// A date whose value depends on the order.
    order_dependent_date: Example,
}

impl ColumnProfile {
    pub fn add_cell(&mut self, line_number: u64, cell: &str) {
        let cell = cell.trim();
        if is_missing(cell) {
            return;
        }
        self.cell_count += 1;
        let cell_shape = self.classify_cell((line_number, cell));
        for (shape, (count, counterexample)) in SHAPES.into_iter().zip(&mut self.shapes) {
            *count += u64::from(cell_shape == Some(shape));
            counterexample.record_if(cell_shape != Some(shape), (line_number, cell));
        }
    }

    fn classify_cell(&mut self, example @ (_, cell): (u64, &str)) -> Option<Shape> {
        if cell.starts_with(['[', '{']) {
            return is_json(cell).then_some(Shape::Json);
        }
        if !cell.bytes().take(32).any(|byte| byte.is_ascii_digit()) {
            return parse_boolean(cell).map(|_| Shape::Boolean);
        }
        if self.numbers.add_cell(example) {
            return Some(Shape::Number);
        }
        let readings = parse_date(cell, false)?;
        for (reading, invalid_date) in readings.iter().zip(&mut self.invalid_dates) {
            invalid_date.record_if(reading.is_none(), example);
        }
        let mut values = readings.iter().flatten();
        self.order_dependent_date
            .record_if(values.next().is_some_and(|first| values.any(|value| value != first)), example);
        Some(Shape::Date)
    }

    /// Fails if every point in the numeric column `name` may group digits, as in `12.500` beside decimal commas.
    pub fn check_decimal_point(&self, name: &str) -> Result<()> {
        match self.numbers.has_invalid_cell {
            [_, true] => Ok(()),
            [_, false] => self.numbers.point.check_absence(name, "number, decimal-comma or string"),
        }
    }

    /// Chooses the type of the column `name`. A table that `has_semicolons` comes from a locale with decimal commas.
    pub fn infer_type(&self, name: &str, has_semicolons: bool) -> Result<ColumnType> {
        let majority = SHAPES.into_iter().zip(&self.shapes).find(|(_, (count, _))| 2 * count > self.cell_count);
        let Some((shape, (_, counterexample))) = majority else { return Ok(ColumnType::String) };
        match shape {
            Shape::Number => self.numbers.infer_type(name, counterexample, has_semicolons),
            Shape::Boolean => counterexample.check_absence(name, "boolean or string").map(|()| ColumnType::Boolean),
            // Such as Jira's `{branch={count=1}}` among cells of `{}`.
            Shape::Json
                if counterexample.0.as_ref().is_some_and(|(_, cell)| cell.starts_with('{') && cell.contains('=')) =>
            {
                Ok(ColumnType::String)
            }
            Shape::Json => counterexample.check_absence(name, "json or string").map(|()| ColumnType::Json),
            // Such as the version 2024.1.2.
            Shape::Date if name.contains("version") && !DATE_NAME.is_match(name) => Ok(ColumnType::String),
            Shape::Date => {
                let suggestion = "date:dmy, date:mdy, date:ymd, date:FORMAT (such as date:%d/%m/%Y) or string";
                counterexample.check_absence(name, suggestion)?;
                let mut orders = Vec::from_iter(FieldOrder::ALL.into_iter().zip(&self.invalid_dates).rev());
                // The order that fits the most leading cells comes last, and among equals the one that starts with the day.
                orders.sort_by_key(|(_, invalid_date)| invalid_date.0.as_ref().map_or(u64::MAX, |(line, _)| *line));
                orders[2].1.check_absence(name, suggestion)?;
                if !orders[1].1.exists() {
                    self.order_dependent_date.check_absence(name, suggestion)?;
                }
                Ok(ColumnType::Date(orders[2].0))
            }
        }
    }
}

/// What is known about the cells that look like numbers.
#[derive(Default)]
struct NumberProfile {
    has_code: bool,
    has_decimal_code: bool,
    /// A cell that is not a JSON number.
    localized: Example,
    /// A cell with a point.
    point: Example,
    /// A cell with a currency symbol, which a number would not keep.
    currency: Example,
    /// A cell such as `4.10`, which differs from `4.1` if it is a version.
    trailing_zero: Example,
    /// Whether a cell, such as `-1.5` or `3.00`, is not spelled like a version.
    has_quantity: bool,
    /// For a decimal point and a decimal comma: whether some cell is no number with it.
    has_invalid_cell: [bool; 2],
    /// For a point and a comma: whether some cell contains it.
    has_separator: [bool; 2],
    serial_date: Example,
    has_other_than_serial_dates: bool,
}

impl NumberProfile {
    /// Returns whether the cell looks like a number.
    fn add_cell(&mut self, example @ (_, cell): (u64, &str)) -> bool {
        let is_plain = is_exact_number(cell);
        if (!is_plain || cell.contains(['e', 'E'])) && NUMERIC_CODE.is_match(cell) {
            self.has_code = true;
            return true;
        }
        if !is_plain && !LOCALIZED_NUMBER.is_match(cell) {
            return false;
        }
        self.has_decimal_code |= !is_plain && DECIMAL_CODE.is_match(cell);
        self.localized.record_if(!is_plain, example);
        self.point.record_if(cell.contains('.'), example);
        self.currency.record_if(!is_plain && cell.contains(CURRENCY_SYMBOLS), example);
        for (index, separator) in ['.', ','].into_iter().enumerate() {
            self.has_invalid_cell[index] = self.has_invalid_cell[index] || parse_number(cell, separator).is_none();
            self.has_separator[index] |= cell.contains(separator);
        }
        let fraction = cell.split_once('.').map_or("", |(_, fraction)| fraction);
        self.trailing_zero.record_if(fraction.len() > 1 && fraction.ends_with('0'), example);
        self.has_quantity |= cell.starts_with('-') || fraction.starts_with("00") || fraction.len() > 3;
        let is_serial_date =
            !self.has_other_than_serial_dates && cell.parse().is_ok_and(|number| SERIAL_DATES.contains(&number));
        self.serial_date.record_if(is_serial_date, example);
        self.has_other_than_serial_dates = !is_serial_date;
        true
    }

    fn infer_type(&self, name: &str, counterexample: &Example, has_semicolons: bool) -> Result<ColumnType> {
        let (is_code_name, is_quantity_name) = (CODE_NAME.is_match(name), QUANTITY_NAME.is_match(name));
        let is_irregular = counterexample.exists() || self.localized.exists() || self.trailing_zero.exists();
        if self.has_code || (is_irregular && is_code_name && !is_quantity_name) {
            return Ok(ColumnType::String);
        }
        let is_quantity_name = is_quantity_name && !is_code_name;
        if self.has_decimal_code && !is_quantity_name {
            return Ok(ColumnType::String);
        }
        let suggestion = "number, decimal-comma or string";
        counterexample.check_absence(name, suggestion)?;
        self.currency.check_absence(name, "number, decimal-comma, or string to keep the currency")?;
        if self.localized.exists() {
            // Without further evidence, `101,102,103` may be a list, and `192.168.100.200` an address.
            match (self.has_invalid_cell, self.has_separator) {
                ([false, true], [has_point, _]) if has_point || is_quantity_name => return Ok(ColumnType::Number('.')),
                ([false, false], [false, false]) if is_quantity_name => return Ok(ColumnType::Number('.')),
                ([true, false], [has_point, true]) if has_point || has_semicolons || is_quantity_name => {
                    return Ok(ColumnType::Number(','));
                }
                _ => self.localized.check_absence(name, suggestion)?,
            }
        }
        if !is_quantity_name && !self.has_quantity {
            self.trailing_zero.check_absence(name, "number, or string to keep the trailing zero")?;
        }
        if DATE_NAME.is_match(name) && !self.has_other_than_serial_dates {
            self.serial_date
                .check_absence(name, "number, or save the column as dates if a spreadsheet wrote them as numbers")?;
        }
        Ok(ColumnType::Number('.'))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn convert_column(name: &str, cells: &[&str]) -> Result<Value> {
        let mut profile = ColumnProfile::default();
        (2..).zip(cells).for_each(|(line_number, cell)| profile.add_cell(line_number, cell));
        let column_type = profile.infer_type(name, false)?;
        let convert_cell = |cell: &&str| {
            let mut json = Vec::new();
            Ok(if column_type.append_cell(cell, &mut json).unwrap() {
                serde_json::from_slice(&json)?
            } else {
                Value::Null
            })
        };
        cells.iter().map(convert_cell).collect()
    }

    #[test]
    fn clear_columns_get_their_types() {
        for (name, cells, expected) in [
            ("c", &["1", " 2.5 ", "N/A", "9007199254740993"][..], json!([1, 2.5, null, 9007199254740993_u64])),
            ("c", &["1,250.50", "7", "1,000"], json!([1250.5, 7, 1000])),
            ("c", &["1.250,50", "7"], json!([1250.5, 7])),
            ("c", &["4.10", "3.00", "0.30000000000000004", "1e-05"], json!([4.1, 3.0, 0.30000000000000004, 1e-5])),
            ("unit_price", &["4.10"], json!([4.1])),
            ("amount", &["4,10"], json!([4.1])),
            ("version", &["4", "5"], json!([4, 5])),
            ("c", &["TRUE", "false", ""], json!([true, false, null])),
            ("c", &["[\"a\"]"], json!([["a"]])),
        ] {
            assert_eq!(convert_column(name, cells).unwrap(), expected);
        }
    }

    #[test]
    fn codes_stay_strings() {
        for (name, cells) in [
            ("c", &["00501", "02134"][..]),
            ("c", &["1", "2", "007"]),
            ("c", &["1", "2", "12E3"]),
            ("c", &["1", "2", "89014103211118510721"]),
            ("c", &["+12025550143"]),
            ("c", &["None", "open", "7"]),
            ("c", &["1.2.24", "50%"]),
            ("c", &["Sprint 2024-03-01", "before 15/03/2024"]),
            ("c", &["27/Aug/24 3:00 PM;kim;scan.png"]),
            ("c", &["{}", "{}", "{branch={count=1}}"]),
            ("app_version", &["4.9", "4.10"]),
            ("fix_version/s", &["4.9", "4.11", "4.11.1"]),
            ("version", &["2024.1.2"]),
            ("ip", &["192.168.100.200"]),
        ] {
            assert_eq!(convert_column(name, cells).unwrap(), json!(cells));
        }
    }

    #[test]
    fn dates_with_one_reading_are_converted() {
        for (cells, expected) in [
            (&["2024-01-31", "2024-01-31 10:00:00+01:00"][..], json!(["2024-01-31", "2024-01-31T09:00:00Z"])),
            (&["2024-03-01 02:05:11 PM"], json!(["2024-03-01T14:05:11Z"])),
            (&["2024-03-04 14:05:11 +0530"], json!(["2024-03-04T08:35:11Z"])),
            (&["27/Aug/24 2:15 PM", "01/Sep/99 12:05 AM"], json!(["2024-08-27T14:15:00Z", "1999-09-01T00:05:00Z"])),
            (&["01/02/2024", "15/03/2024"], json!(["2024-02-01", "2024-03-15"])),
            (&["1/2/2024 1:05 PM", "3/15/24 9:30"], json!(["2024-01-02T13:05:00Z", "2024-03-15T09:30:00Z"])),
            (&["15.03.2024 10:00:01.5", "2024.3.5"], json!(["2024-03-15T10:00:01.5Z", "2024-03-05"])),
            (&["1 Mar 2024", "", "Sept. 2nd, 2024"], json!(["2024-03-01", null, "2024-09-02"])),
            (&["Friday, March 1, 2024 at 2:05\u{202f}pm"], json!(["2024-03-01T14:05:00Z"])),
            (&["Fri Mar 01 2024 14:05:11 GMT+0100 (CET)"], json!(["2024-03-01T13:05:11Z"])),
            (&["2024-03-01T14:05+01:00[Europe/Berlin]"], json!(["2024-03-01T13:05:00Z"])),
            (&["27/Okt/24", "3/févr./24", "1 April 2024"], json!(["2024-10-27", "2024-02-03", "2024-04-01"])),
            (&["Fri, 01 Mar 2024 14:05:11 -0500"], json!(["2024-03-01T19:05:11Z"])),
        ] {
            assert_eq!(convert_column("c", cells).unwrap(), expected);
        }
    }

    #[test]
    fn ambiguous_columns_name_the_cell() {
        for cells in [
            ["1", "2", "1,234"],
            ["1", "2", "101,102,103"],
            ["1", "2", "unknown"],
            ["1", "4.9", "4.10"],
            ["1", "2", "$2.50"],
            ["1", "2", "0.12345678901234567890123"],
            ["2024-01-02", "2024-01-03", "01/02/2024"],
            ["15/03/2024", "16/03/2024", "03/17/2024"],
            ["", "", "15/03/24"],
            ["", "", "27/Jui/24"],
            ["", "", "2024-03-04 14:05 IST"],
        ] {
            let message = convert_column("c", &cells).unwrap_err().to_string();
            assert!(message.contains(&format!("\"{}\" on line 4; pass --type c=", cells[2])), "{message}");
        }
        assert!(convert_column("created_at", &["45366"]).is_err());
        assert_eq!(convert_column("order", &["45366"]).unwrap(), json!([45366]));
    }
}
