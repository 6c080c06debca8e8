//! Times relative to now, in the notation of Elasticsearch: `now`, `now-30d`, `now-1M/M`.

use std::ops::RangeInclusive;

use time::{Date, Duration, Month, OffsetDateTime};

/// Returns whether `text` is meant as a relative time, even if it is malformed.
pub(crate) fn is_relative_time(text: &str) -> bool {
    strip_anchor(text).is_some_and(|rest| rest.is_empty() || rest.starts_with(['+', '-', '/', '(']))
}

/// Returns the first and the last nanosecond of `text`. They differ if `text` ends with a unit to round to.
pub(crate) fn resolve_relative_time(text: &str, now: OffsetDateTime) -> Option<RangeInclusive<OffsetDateTime>> {
    let expression = strip_anchor(text)?.replace(' ', "");
    let (mut terms, rounding_unit) =
        expression.split_once('/').map_or((expression.as_str(), None), |(terms, unit)| (terms, Some(unit)));
    let mut instant = now;
    while !terms.is_empty() {
        let (count, rest) = terms.split_at(terms.find(char::is_alphabetic)?);
        let (unit, rest) = rest.split_at_checked(1).filter(|_| count.starts_with(['+', '-']))?;
        instant = add_units(instant, count.parse().ok()?, unit)?;
        terms = rest;
    }
    let Some(unit) = rounding_unit else { return Some(instant..=instant) };
    let start = round_down(instant, unit)?;
    Some(start..=add_units(start, 1, unit)?.checked_sub(Duration::NANOSECOND)?)
}

fn strip_anchor(text: &str) -> Option<&str> {
    let (anchor, rest) = text.split_at_checked(3)?;
    anchor.eq_ignore_ascii_case("now").then(|| rest.trim_start())
}

fn add_units(instant: OffsetDateTime, count: i32, unit: &str) -> Option<OffsetDateTime> {
    let unit_duration = match unit {
        "y" => return add_months(instant, count.checked_mul(12)?),
        "M" => return add_months(instant, count),
        "w" => Duration::WEEK,
        "d" => Duration::DAY,
        "h" | "H" => Duration::HOUR,
        "m" => Duration::MINUTE,
        "s" => Duration::SECOND,
        _ => return None,
    };
    instant.checked_add(unit_duration.checked_mul(count)?)
}

/// A day that the resulting month lacks becomes its last day.
fn add_months(instant: OffsetDateTime, count: i32) -> Option<OffsetDateTime> {
    let month_index = (instant.year() * 12 + instant.month() as i32 - 1).checked_add(count)?;
    let (year, month) = (month_index.div_euclid(12), Month::January.nth_next(month_index.rem_euclid(12) as u8));
    Some(instant.replace_date(Date::from_calendar_date(year, month, instant.day().min(month.length(year))).ok()?))
}

/// A week starts on Monday.
fn round_down(instant: OffsetDateTime, unit: &str) -> Option<OffsetDateTime> {
    let day = instant.truncate_to_day();
    match unit {
        "y" => day.replace_ordinal(1).ok(),
        "M" => day.replace_day(1).ok(),
        "w" => day.checked_sub(Duration::days(day.weekday().number_days_from_monday().into())),
        "d" => Some(day),
        "h" | "H" => Some(instant.truncate_to_hour()),
        "m" => Some(instant.truncate_to_minute()),
        "s" => Some(instant.truncate_to_second()),
        _ => None,
    }
}
