//! The strings that are timestamps.
//!
//! Segments index these strings as instants, so the set of accepted strings is part of the segment format.

use std::fmt;
use std::ops::RangeInclusive;

use time::format_description::BorrowedFormatItem;
use time::format_description::well_known::{Rfc2822, Rfc3339};
use time::macros::format_description;
use time::parsing::Parsed;
use time::{Date, OffsetDateTime, Time, UtcOffset};

use crate::FormatVersion;

type Format = &'static [BorrowedFormatItem<'static>];

const NANOSECONDS_PER_DAY: i128 = 86_400_000_000_000;
/// The byte lengths of the spellings other than RFC 3339, whose fraction has no limit.
const LENGTHS: RangeInclusive<usize> = 8..=80;

const DATE_FORMATS: [Format; 2] = [
    format_description!("[year]-[month padding:none]-[day padding:none]"),
    format_description!("[year]/[month padding:none]/[day padding:none]"),
];
const TIME_FORMATS: [Format; 2] = [
    format_description!(
        version = 2,
        "[hour padding:none]:[minute][optional [:[second][optional [[first [.][,]][subsecond]]]]]"
    ),
    format_description!(
        version = 2,
        "[hour repr:12 padding:none]:[minute][optional [:[second][optional [.[subsecond]]]]][optional [ ]]\
         [period case_sensitive:false]"
    ),
];
const OFFSET_FORMAT: Format = format_description!(
    version = 2,
    "[optional [ ]][optional [[first [Z][z][UTC][GMT]]]]\
     [optional [[offset_hour sign:mandatory][optional [[optional [:]][offset_minute]]]]]"
);
/// The North American zones of RFC 2822, section 4.3, with their offsets in hours.
const ZONE_OFFSETS: [(&[u8], i8); 8] =
    [(b"EST", -5), (b"EDT", -4), (b"CST", -6), (b"CDT", -5), (b"MST", -7), (b"MDT", -6), (b"PST", -8), (b"PDT", -7)];
const LEAP_SECOND: u8 = 60;

/// An instant, or a day in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    start: OffsetDateTime,
    spelling: Spelling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Spelling {
    Rfc3339,
    Date,
    /// RFC 2822 with an offset from -0001 to -0059.
    SmallNegativeOffset,
    Other,
}

impl Timestamp {
    /// Parses RFC 3339, RFC 2822, or a date `2024-03-15` or `2024/3/15` that `T` or a space and a time may follow.
    /// Seconds, their fraction, AM or PM, and the offset are optional. A time without an offset is in UTC.
    pub fn parse(text: &str) -> Option<Self> {
        let bytes = text.as_bytes();
        if matches!(bytes.get(10), Some(b'T' | b't' | b' '))
            && let Ok(start) = OffsetDateTime::parse(text, &Rfc3339)
        {
            return Some(Self { start, spelling: Spelling::Rfc3339 });
        }
        if !LENGTHS.contains(&bytes.len()) {
            None
        } else if bytes[..4].iter().all(u8::is_ascii_digit) {
            Self::parse_year_first(bytes)
        } else if bytes.contains(&b':') {
            Self::parse_rfc2822(text)
        } else {
            None
        }
    }

    fn parse_rfc2822(text: &str) -> Option<Self> {
        let start = OffsetDateTime::parse(text, &Rfc2822).ok()?;
        // The parser takes the sign from the hours, so it loses that of `-00`.
        Some(match start.offset().as_hms() {
            (0, minutes @ 1.., _) if text.contains(&format!("-00{minutes:02}")) => {
                Self { start: start.replace_offset(-start.offset()), spelling: Spelling::SmallNegativeOffset }
            }
            _ => Self { start, spelling: Spelling::Other },
        })
    }

    fn parse_year_first(bytes: &[u8]) -> Option<Self> {
        let mut parsed = Parsed::new();
        let rest = DATE_FORMATS.iter().find_map(|format| parsed.parse_items(bytes, format).ok())?;
        let date = Date::try_from(parsed).ok()?;
        let time_bytes = match rest {
            [] => return Some(Self { start: date.midnight().assume_utc(), spelling: Spelling::Date }),
            [b'T' | b't' | b' ', time_bytes @ ..] => time_bytes,
            _ => return None,
        };
        let (mut parsed, offset) = TIME_FORMATS.iter().find_map(|format| {
            let mut parsed = Parsed::new();
            let rest = parsed.parse_items(time_bytes, format).ok()?;
            Some((parsed, parse_offset(rest)?))
        })?;
        if parsed.second() == Some(LEAP_SECOND) {
            parsed = parsed.with_second(LEAP_SECOND - 1)?.with_subsecond(999_999_999)?;
        }
        let start = date.with_time(Time::try_from(parsed).ok()?).assume_offset(offset);
        Some(Self { start, spelling: Spelling::Other })
    }

    /// Returns whether the text was a date without a time.
    pub fn is_date(self) -> bool {
        self.spelling == Spelling::Date
    }

    /// Returns whether the text was in RFC 3339, the only spelling that format version 1 indexes as an instant.
    pub fn is_rfc3339(self) -> bool {
        self.spelling == Spelling::Rfc3339
    }

    /// Returns the instant, or the start of the day, in nanoseconds since the Unix epoch.
    pub fn get_instant(self) -> i128 {
        self.start.unix_timestamp_nanos()
    }

    /// Returns the instant that a segment of `version` stores. Version 2 reads a small negative offset as positive.
    pub fn get_stored_instant(self, version: FormatVersion) -> i128 {
        match self.spelling {
            Spelling::SmallNegativeOffset if version < FormatVersion::V3 => {
                self.start.replace_offset(-self.start.offset()).unix_timestamp_nanos()
            }
            _ => self.get_instant(),
        }
    }

    /// Returns the first and the last nanosecond that the timestamp stands for as an operand of a filter.
    pub fn get_period(self) -> RangeInclusive<i128> {
        let start = self.get_instant();
        start..=if self.is_date() { start + NANOSECONDS_PER_DAY - 1 } else { start }
    }
}

/// Parses all that follows a time. A numeric offset overrides the zone name after it, as in `+0800 CST`.
fn parse_offset(bytes: &[u8]) -> Option<UtcOffset> {
    if bytes.is_empty() {
        return Some(UtcOffset::UTC);
    }
    if let Some(&(_, hours)) = ZONE_OFFSETS.iter().find(|(name, _)| name.eq_ignore_ascii_case(bytes.trim_ascii_start()))
    {
        return UtcOffset::from_hms(hours, 0, 0).ok();
    }
    let mut parsed = Parsed::new();
    let rest = parsed.parse_items(bytes, OFFSET_FORMAT).ok()?;
    if parsed.offset_hour().is_none() {
        return rest.is_empty().then_some(UtcOffset::UTC);
    }
    let is_zone_name = |name: &[u8]| (3..=5).contains(&name.len()) && name.iter().all(u8::is_ascii_uppercase);
    UtcOffset::try_from(parsed).ok().filter(|_| rest.is_empty() || rest.strip_prefix(b" ").is_some_and(is_zone_name))
}

impl fmt::Display for Timestamp {
    /// Writes a date as `YYYY-MM-DD`, and an instant in RFC 3339 and UTC.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_date() {
            return self.start.date().fmt(formatter);
        }
        // Within a day of the years 0 and 10000, the instant may have no spelling in UTC.
        let in_utc = self.start.checked_to_offset(UtcOffset::UTC).and_then(|start| start.format(&Rfc3339).ok());
        let text = in_utc.or_else(|| self.start.format(&Rfc3339).ok()).unwrap_or_else(|| self.start.to_string());
        formatter.write_str(&text)
    }
}
