//! Dates as tables spell them. Their times and offsets are parsed by [`Timestamp`].

use std::sync::LazyLock;

use raftsearch_model::Timestamp;
use regex::Regex;

use super::compile_pattern;

/// The names in English, German, French, Spanish, Portuguese, Italian and Dutch. Exports follow their user's language.
const MONTH_NAMES: [&str; 12] = [
    "january januari jänner janvier enero janeiro gennaio",
    "february februari février febrero fevereiro febbraio",
    "march märz mrz mars marzo março maart mrt",
    "aprile avril abril",
    "mayo maio maggio mei",
    "june junio juin junho giugno",
    "july julio juillet julho luglio",
    "augustus août agosto",
    "september septembre septiembre setembro settembre",
    "october oktober octobre octubre outubro ottobre",
    "november novembre noviembre novembro",
    "december dezember décembre diciembre dezembro dicembre",
];
/// As in POSIX, a two-digit year from this one on is in the 20th century.
const CENTURY_PIVOT: u16 = 69;

/// Three fields in any order, after an optional weekday and before an optional time. `1.2.24` alone is a version.
static DATE_SHAPE: LazyLock<Regex> = LazyLock::new(|| {
    let (day, name, year) = (r"\d\d?(st|nd|rd|th|\.)?", r"\pL{3,9}\.?", r"\d\d(\d\d)?");
    let numeric = r"\d\d?/\d\d?/\d\d|\d\d?[./-]\d\d?[./-]\d{4}|\d{4}[./-]\d\d?[./-]\d\d?";
    let named = format!(r"{day}[ /-]{name},?[ /-]{year}|{name}[ /-]{day},?[ /-]{year}|\d{{4}}[ /-]{name}[ /-]\d\d?");
    let zone = r"\s?\pL{0,5}([+-][\d:]+)?( \pL{3,5}| \(.*\)|\[.*\])?";
    let time = format!(r"(,?\s+(at\s)?|T)\d\d?:\d\d[\d:.,]*(\s?[AaPp][Mm])?{zone}");
    let weekday = r"(?i:(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?),? ";
    compile_pattern(&format!(r"^({weekday})?(({numeric}|{named})({time})?|\d\d?[.-]\d\d?[.-]\d\d{time})$"))
});

/// The order of the fields of a date that has only numbers and does not start with a four-digit year.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FieldOrder {
    DayMonthYear,
    MonthDayYear,
    YearMonthDay,
}

impl FieldOrder {
    pub const ALL: [Self; 3] = [Self::DayMonthYear, Self::MonthDayYear, Self::YearMonthDay];
}

/// Returns the value of `cell` in each of [`FieldOrder::ALL`], or `None` if it does not have the shape of a date.
/// `24-Aug-27` starts with the day in all of them, unless `starts_with_year`.
pub fn parse_date(cell: &str, starts_with_year: bool) -> Option<[Option<Timestamp>; 3]> {
    if let Some(timestamp) = Timestamp::parse(cell) {
        return Some([Some(timestamp); 3]);
    }
    DATE_SHAPE.is_match(cell).then(|| parse_fields(cell, starts_with_year).unwrap_or_default())
}

/// Returns the value of a `cell` that is known to be a date in `order`, so that `15.03.24` is no version.
pub fn parse_ordered_date(cell: &str, order: FieldOrder) -> Option<Timestamp> {
    static SHORT_DATE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^\d\d?[.-]\d\d?[.-]\d\d$"));
    let starts_with_year = order == FieldOrder::YearMonthDay;
    let parse = if SHORT_DATE.is_match(cell) { parse_fields } else { parse_date };
    parse(cell, starts_with_year)?[order as usize]
}

fn parse_fields(cell: &str, starts_with_year: bool) -> Option<[Option<Timestamp>; 3]> {
    let find_hour = |colon| cell[..colon].trim_end_matches(|c: char| c.is_ascii_digit()).len();
    let (date, time) = cell.split_at(cell.find(':').map_or(cell.len(), find_hour));
    // The name of a zone adds nothing to an offset.
    let before_name = time.split_once(['[', '(']).map(|(time, _)| time.trim_end());
    let time = before_name.filter(|time| time.contains(['+', '-', 'Z'])).unwrap_or(time);
    let time = if time.is_empty() { String::new() } else { format!(" {}", time.replace(char::is_whitespace, " ")) };
    let (mut numbers, mut named_month) = (Vec::with_capacity(3), None);
    for word in date.split(|c: char| !c.is_alphanumeric()) {
        match word.trim_end_matches(char::is_alphabetic) {
            "" => named_month = parse_month(word).or(named_month),
            digits => numbers.push(digits),
        }
    }
    let build_timestamp = |year: &str, month: Option<usize>, day: &str| {
        let year = match (year.len(), year.parse::<u16>().ok()?) {
            (4, year) => year,
            (2, year) => year + if year < CENTURY_PIVOT { 2000 } else { 1900 },
            _ => return None,
        };
        Timestamp::parse(&format!("{year:04}-{:02}-{day:0>2}{time}", month?))
    };
    Some(match numbers[..] {
        [year, day] if year.len() == 4 || (starts_with_year && day.len() <= 2 && date.starts_with(year)) => {
            [build_timestamp(year, named_month, day); 3]
        }
        [day, year] => [build_timestamp(year, named_month, day); 3],
        [year, month, day] if year.len() == 4 => [build_timestamp(year, month.parse().ok(), day); 3],
        [a, b, c] => [(c, b, a), (c, a, b), (a, b, c)].map(|(y, m, d)| build_timestamp(y, m.parse().ok(), d)),
        _ => return None,
    })
}

/// Returns the only month that has a name which starts with `word`.
fn parse_month(word: &str) -> Option<usize> {
    let word = (word.len() >= 3).then(|| word.to_lowercase())?;
    let mut months = (1..).zip(MONTH_NAMES).filter(|(_, names)| names.split(' ').any(|name| name.starts_with(&word)));
    months.next().filter(|_| months.next().is_none()).map(|(month, _)| month)
}

/// Parses `cell` in the `strptime` format `format`. Returns a date as `YYYY-MM-DD`, and a time in RFC 3339.
pub fn parse_formatted_date(format: &str, cell: &str) -> Option<String> {
    // `%Y` also reads two digits, as a year of the first century.
    let time =
        jiff::fmt::strtime::parse(format, cell).ok().filter(|time| time.year().is_none_or(|year| year >= 1000))?;
    if time.iana_time_zone().is_some() && time.offset().is_none() && time.hour().is_some() {
        return Some(time.to_zoned().ok()?.timestamp().to_string());
    }
    match (time.to_timestamp(), time.hour()) {
        (Ok(timestamp), _) => Some(timestamp.to_string()),
        (Err(_), Some(_)) => time.to_datetime().ok().map(|time| format!("{time}Z")),
        (Err(_), None) => time.to_date().ok().map(|date| date.to_string()),
    }
}
