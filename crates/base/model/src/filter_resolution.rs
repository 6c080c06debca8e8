//! Replaces the relative times and the months of a filter with timestamps, so that all shards use the same bounds.

use std::ops::RangeInclusive;

use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::relative_time::{is_relative_time, resolve_relative_time};
use crate::{Error, Filter, Predicate, Result, Scalar, Timestamp};

impl Filter {
    /// Replaces each relative time and each month with timestamps, as of `unix_time_ms`. A second call changes nothing.
    /// Fails for a bound that is meant as a time but is not one, which would otherwise match no timestamp.
    pub fn resolve_times(&mut self, unix_time_ms: u64) -> Result<()> {
        match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter_mut().try_for_each(|filter| filter.resolve_times(unix_time_ms))?;
            }
            Self::Not(filter) | Self::ElementMatch { filter, .. } => filter.resolve_times(unix_time_ms)?,
            Self::Condition { key, predicate } => resolve_predicate(key, predicate, unix_time_ms)?,
            Self::Id(_) => {}
        }
        Ok(())
    }
}

fn resolve_predicate(key: &str, predicate: &mut Predicate, unix_time_ms: u64) -> Result<()> {
    let create_error = |operand: &str, reason: &str| {
        Error::invalid_request(format!("in `filter`, `{key:.64}` has the operand \"{operand:.64}\", which {reason}"))
    };
    let (bound, uses_period_end) = match predicate {
        Predicate::Greater(Scalar::String(bound)) | Predicate::LessOrEqual(Scalar::String(bound)) => (bound, true),
        Predicate::GreaterOrEqual(Scalar::String(bound)) | Predicate::Less(Scalar::String(bound)) => (bound, false),
        Predicate::In(operands) => {
            let mut texts = operands.iter().filter_map(Scalar::as_str);
            // The word `now` alone is an ordinary value.
            let relative = texts.find(|text| text.len() > 4 && resolve_period(text, unix_time_ms).is_some());
            return relative.map_or(Ok(()), |text| {
                Err(create_error(text, "is a relative time; only `$gt`, `$gte`, `$lt` and `$lte` take one"))
            });
        }
        _ => return Ok(()),
    };
    let period = if is_relative_time(bound) {
        resolve_period(bound, unix_time_ms)
    } else if let Some(month) = parse_month(bound) {
        Some(month)
    } else if resembles_timestamp(bound) && Timestamp::parse(bound).is_none() {
        return Err(create_error(bound, "is not a valid timestamp such as 2024-03-15 or 2024-03-15T10:00:00Z"));
    } else {
        return Ok(());
    };
    let instant = period.map(|period| if uses_period_end { *period.end() } else { *period.start() });
    *bound = instant.and_then(|instant| instant.format(&Rfc3339).ok()).ok_or_else(|| {
        let reason = "is not a relative time in the years 0 to 9999, such as now-30d or now-1M/M; the units are y, M \
                      (months), w, d, h, m (minutes) and s";
        create_error(bound, reason)
    })?;
    Ok(())
}

fn resolve_period(text: &str, unix_time_ms: u64) -> Option<RangeInclusive<OffsetDateTime>> {
    let nanoseconds = is_relative_time(text).then(|| i128::from(unix_time_ms) * 1_000_000)?;
    resolve_relative_time(text, OffsetDateTime::from_unix_timestamp_nanos(nanoseconds).ok()?)
}

/// Parses `YYYY-MM`.
fn parse_month(text: &str) -> Option<RangeInclusive<OffsetDateTime>> {
    let first_day = (text.len() == 7 && has_recent_year(text)).then(|| Timestamp::parse(&format!("{text}-01")))??;
    resolve_relative_time("now/M", OffsetDateTime::from_unix_timestamp_nanos(first_day.get_instant()).ok()?)
}

fn has_recent_year(text: &str) -> bool {
    text.starts_with("19") || text.starts_with("20")
}

/// Returns whether `text` is three numbers like those of a date, alone or before `T` or a space.
fn resembles_timestamp(text: &str) -> bool {
    let numbers: Vec<_> = text.split(['T', ' ']).next().unwrap_or_default().splitn(3, ['-', '/']).collect();
    let has_date_lengths =
        matches!(numbers.iter().map(|number| number.len()).collect::<Vec<_>>()[..], [4, 1 | 2, 1 | 2]);
    has_recent_year(text) && has_date_lengths && numbers.concat().bytes().all(|byte| byte.is_ascii_digit())
}
