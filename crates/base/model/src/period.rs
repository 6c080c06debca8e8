//! The strings that are a year or a month.

use std::ops::RangeInclusive;

use time::{Date, Month, OffsetDateTime, Time};

/// Four other digits are more likely a code than a year. 9999 often stands for "never".
pub(crate) const USUAL_YEAR_PREFIXES: [&str; 5] = ["18", "19", "20", "21", "9999"];

pub(crate) fn has_usual_year(text: &str) -> bool {
    USUAL_YEAR_PREFIXES.iter().any(|prefix| text.starts_with(prefix))
}

/// A year or a month in UTC.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    first_day: Date,
    last_day: Date,
    is_usual_month: bool,
}

impl Period {
    /// Parses `2024`, `2024-03` or `2024/3`.
    pub fn parse(text: &str) -> Option<Self> {
        let (first, last) = match text.as_bytes() {
            [b'0'..=b'9', _, _, _] => (Month::January, Month::December),
            [b'0'..=b'9', _, _, _, b'-' | b'/', b'0'..=b'9', rest @ ..] if rest.len() <= 1 => {
                let month = Month::try_from(text.get(5..)?.parse::<u8>().ok()?).ok()?;
                (month, month)
            }
            _ => return None,
        };
        let year = text.get(..4)?.parse().ok()?;
        Some(Self {
            first_day: Date::from_calendar_date(year, first, 1).ok()?,
            last_day: Date::from_calendar_date(year, last, last.length(year)).ok()?,
            is_usual_month: first == last && has_usual_year(text),
        })
    }

    /// Returns whether the text can only be meant as a month, unlike the part number `4711-05`.
    pub fn is_usual_month(self) -> bool {
        self.is_usual_month
    }

    /// Returns the first and the last day, as Julian day numbers.
    pub fn get_days(self) -> RangeInclusive<i32> {
        self.first_day.to_julian_day()..=self.last_day.to_julian_day()
    }

    /// Returns the first and the last nanosecond.
    pub(crate) fn get_instants(self) -> RangeInclusive<OffsetDateTime> {
        self.first_day.midnight().assume_utc()..=self.last_day.with_time(Time::MAX).assume_utc()
    }
}
