//! Facets that count documents in ranges or in calendar intervals.

use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};
use jiff::{Span, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::filter_resolution::resolve_time;
use crate::limits::{MAX_FACET_RANGES, check_limit};
use crate::{Error, JsonTree, Result, Scalar};

/// The calendar repeats after this many years, with its weekdays.
const CYCLE_YEARS: i16 = 400;
const CYCLE_MS: i64 = 146_097 * 86_400_000;
/// In the year 9970. A [`Timestamp`] ends before the last day of 9999, so later times are computed one cycle earlier.
const LAST_CYCLE_START_MS: i64 = 20 * CYCLE_MS;

/// The buckets that a facet counts instead of distinct values. A document counts once in each that it has a value in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Buckets {
    /// Ranges of numbers or of timestamps, which may overlap.
    Ranges(Vec<FacetRange>),
    /// The calendar intervals of timestamps and Unix times.
    Histogram {
        /// The length of a bucket.
        interval: Interval,
        /// A name of the IANA database, or an offset such as `+05:30`. `None` stands for UTC.
        time_zone: Option<String>,
    },
}

/// A range of numbers, or of timestamps and relative times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FacetRange {
    /// The range's `value` in the response; by default `FROM..TO`.
    pub name: Option<String>,
    /// The inclusive start.
    pub from: Option<Scalar>,
    /// The exclusive end.
    pub to: Option<Scalar>,
}

/// A calendar interval. A week starts on Monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names say everything")]
pub enum Interval {
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
}

impl FacetRange {
    /// Returns the range's `value` in the response.
    pub fn format_name(&self) -> String {
        let format_bound = |bound: &Option<Scalar>| match bound {
            Some(Scalar::String(text)) => text.clone(),
            Some(number) => JsonTree::Scalar(number.clone()).to_string(),
            None => String::new(),
        };
        self.name.clone().unwrap_or_else(|| format!("{}..{}", format_bound(&self.from), format_bound(&self.to)))
    }

    fn check(&self) -> Result<()> {
        let bounds = || self.from.iter().chain(&self.to);
        let has_one_type = bounds().all(|bound| matches!(bound, Scalar::Integer(_) | Scalar::Float(_)))
            || bounds().all(|bound| bound.as_str().is_some());
        if bounds().count() > 0 && has_one_type {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "`facets` has the range \"{:.64}\", but it needs `from`, `to` or both, as numbers or as times",
            self.format_name()
        )))
    }

    /// Returns whether the resolved start is after the end.
    fn is_reversed(&self) -> bool {
        let convert = |bound: &Option<Scalar>| match bound.as_ref()? {
            Scalar::Integer(number) => Some(*number as f64),
            Scalar::Float(number) => Some(*number),
            bound => Some(crate::Timestamp::parse(bound.as_str()?)?.get_instant() as f64),
        };
        convert(&self.from).zip(convert(&self.to)).is_some_and(|(from, to)| from > to)
    }
}

impl Buckets {
    pub(crate) fn check(&self) -> Result<()> {
        match self {
            Self::Ranges(ranges) if ranges.is_empty() => {
                Err(Error::invalid_request("`facets` has `ranges` [], but it must have a range"))
            }
            Self::Ranges(ranges) => {
                check_limit("the length of `ranges` of `facets`", ranges.len(), MAX_FACET_RANGES)?;
                ranges.iter().try_for_each(FacetRange::check)
            }
            Self::Histogram { interval, time_zone } => Calendar::new(*interval, time_zone.as_deref()).map(drop),
        }
    }

    /// Returns the buckets without their names, and with a timestamp for each time, as of `unix_time_ms`.
    pub fn resolve_times(&self, unix_time_ms: u64) -> Result<Self> {
        let Self::Ranges(ranges) = self else { return Ok(self.clone()) };
        let resolve_range = |range: &FacetRange| {
            let mut resolved = FacetRange { name: None, from: range.from.clone(), to: range.to.clone() };
            for bound in resolved.from.iter_mut().chain(&mut resolved.to) {
                if let Scalar::String(text) = bound {
                    resolve_time("a bound of `ranges` of `facets`", text, unix_time_ms)?;
                }
            }
            if resolved.is_reversed() {
                let message =
                    format!("`facets` has the range \"{:.64}\", whose `from` is after its `to`", range.format_name());
                return Err(Error::invalid_request(message));
            }
            Ok(resolved)
        };
        ranges.iter().map(resolve_range).collect::<Result<_>>().map(Self::Ranges)
    }

    /// Turns the counts by bucket number into those of the response: every range in order, or the intervals that have
    /// documents in ascending order. A bucket's number is its index, or its [`Calendar::find_start`].
    pub fn label_counts(&self, counts: Vec<(Scalar, u64)>) -> Result<Vec<(Scalar, u64)>> {
        let counts = counts.into_iter().filter_map(|(number, count)| match number {
            Scalar::Integer(number) => Some((number as i64, count)),
            _ => None,
        });
        let counts: std::collections::BTreeMap<_, _> = counts.collect();
        Ok(match self {
            Self::Ranges(ranges) => {
                let get_count = |index| counts.get(&index).copied().unwrap_or(0);
                ranges
                    .iter()
                    .zip(0..)
                    .map(|(range, index)| (Scalar::String(range.format_name()), get_count(index)))
                    .collect()
            }
            Self::Histogram { interval, time_zone } => {
                let calendar = Calendar::new(*interval, time_zone.as_deref())?;
                counts.into_iter().map(|(start, count)| (Scalar::String(calendar.format_time(start)), count)).collect()
            }
        })
    }
}

/// Divides time into the intervals of a time zone. Times are in milliseconds since the Unix epoch.
#[derive(Clone, Debug)]
pub struct Calendar {
    interval: Interval,
    zone: TimeZone,
}

impl Calendar {
    /// Fails if `time_zone` is unknown. The zones are compiled in, so that all nodes agree on them.
    pub fn new(interval: Interval, time_zone: Option<&str>) -> Result<Self> {
        let parse_zone = |name: &str| {
            let zone = jiff::fmt::temporal::DateTimeParser::new().parse_time_zone(name).ok();
            // The parser also accepts POSIX rules, in which `UTC+3` is three hours behind UTC.
            zone.filter(|zone| zone.iana_name().is_some() || name.starts_with(['+', '-'])).ok_or_else(|| {
                Error::invalid_request(format!(
                    "`time_zone` of `facets` is \"{name:.64}\", but it must be a name such as Europe/Berlin or an \
                     offset such as +05:30"
                ))
            })
        };
        Ok(Self { interval, zone: time_zone.map_or(Ok(TimeZone::UTC), parse_zone)? })
    }

    /// Returns the start of the interval that contains `time_ms`.
    pub fn find_start(&self, time_ms: i64) -> i64 {
        if time_ms >= LAST_CYCLE_START_MS {
            return self.find_start(time_ms - CYCLE_MS) + CYCLE_MS;
        }
        let time = convert_time(time_ms);
        let offset = self.zone.to_offset(time);
        let round_down = |length_ms: i64| {
            let time_ms = time.as_millisecond();
            let start = convert_time(time_ms - (time_ms + i64::from(offset.seconds()) * 1000).rem_euclid(length_ms));
            // A change of the offset by a part of the interval starts a new one.
            let transition = (self.zone.to_offset(start) != offset).then(|| self.zone.following(start).next());
            transition.flatten().map_or(start, |transition| transition.timestamp()).as_millisecond()
        };
        let date = offset.to_datetime(time).date();
        let first_date = match self.interval {
            Interval::Minute => return round_down(60_000),
            Interval::Hour => return round_down(3_600_000),
            Interval::Day => date,
            Interval::Week => date.saturating_sub(Span::new().days(date.weekday().to_monday_zero_offset())),
            Interval::Month => date.first_of_month(),
            Interval::Quarter => Date::new(date.year(), (date.month() - 1) / 3 * 3 + 1, 1).unwrap_or(date),
            Interval::Year => date.first_of_year(),
        };
        self.zone.to_timestamp(first_date.into()).unwrap_or(time).as_millisecond()
    }

    /// Returns `time_ms` in RFC 3339, with the offset that the zone has then.
    fn format_time(&self, time_ms: i64) -> String {
        if time_ms >= LAST_CYCLE_START_MS {
            let earlier = self.format_time(time_ms - CYCLE_MS);
            let year = self.zone.to_datetime(convert_time(time_ms - CYCLE_MS)).year() + CYCLE_YEARS;
            return format!("{}{year}{}", if year > 9999 { "+0" } else { "" }, &earlier[4..]);
        }
        let time = convert_time(time_ms);
        match self.zone.to_offset(time) {
            Offset::UTC => time.to_string(),
            offset => time.display_with_offset(offset).to_string(),
        }
    }
}

fn convert_time(time_ms: i64) -> Timestamp {
    Timestamp::from_millisecond(time_ms).unwrap_or(if time_ms < 0 { Timestamp::MIN } else { Timestamp::MAX })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_follow_the_time_zone() {
        for (interval, zone, time, expected) in [
            (Interval::Day, "Europe/Berlin", "2024-03-31T21:59:59Z", "2024-03-31T00:00:00+01:00"),
            (Interval::Day, "europe/berlin", "2024-03-31T22:00:00Z", "2024-04-01T00:00:00+02:00"),
            (Interval::Hour, "Europe/Berlin", "2024-10-27T00:30:00Z", "2024-10-27T02:00:00+02:00"),
            (Interval::Hour, "Europe/Berlin", "2024-10-27T01:30:00Z", "2024-10-27T02:00:00+01:00"),
            (Interval::Day, "America/Sao_Paulo", "2018-11-04T12:00:00Z", "2018-11-04T01:00:00-02:00"),
            (Interval::Hour, "Australia/Lord_Howe", "2024-10-05T15:45:00Z", "2024-10-06T02:30:00+11:00"),
            (Interval::Hour, "Australia/Lord_Howe", "2024-04-06T15:15:00Z", "2024-04-07T01:30:00+10:30"),
            (Interval::Hour, "+05:30", "2024-01-01T00:00:00Z", "2024-01-01T05:00:00+05:30"),
            (Interval::Week, "UTC", "2023-01-01T23:00:00Z", "2022-12-26T00:00:00Z"),
            (Interval::Quarter, "UTC", "1969-12-31T23:59:59Z", "1969-10-01T00:00:00Z"),
            (Interval::Year, "-08:00", "2024-01-01T07:59:00Z", "2023-01-01T00:00:00-08:00"),
        ] {
            let calendar = Calendar::new(interval, Some(zone)).unwrap();
            let start = calendar.find_start(time.parse::<Timestamp>().unwrap().as_millisecond());
            assert_eq!(calendar.format_time(start), expected, "{interval:?} of {time} in {zone}");
        }
    }

    #[test]
    fn the_last_day_of_9999_has_its_own_buckets() {
        let time_ms = (crate::Timestamp::parse("9999-12-31T23:59:59Z").unwrap().get_instant() / 1_000_000) as i64;
        for (zone, expected) in [("UTC", "9999-12-31T00:00:00Z"), ("Europe/Berlin", "+010000-01-01T00:00:00+01:00")] {
            let calendar = Calendar::new(Interval::Day, Some(zone)).unwrap();
            assert_eq!(calendar.format_time(calendar.find_start(time_ms)), expected);
        }
    }

    #[test]
    fn a_posix_rule_is_no_time_zone() {
        for zone in ["UTC+3", "GMT+02:00", "Foo5"] {
            assert!(Calendar::new(Interval::Day, Some(zone)).is_err(), "{zone}");
        }
    }
}
