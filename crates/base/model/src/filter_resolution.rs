//! Replaces the relative times, months and years of a filter with timestamps, so that all shards use the same bounds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::period::{USUAL_YEAR_PREFIXES, has_usual_year};
use crate::relative_time::{is_relative_time, resolve_relative_time};
use crate::{Error, Filter, FormatVersion, Period, Predicate, Result, Scalar, Timestamp};

impl Filter {
    /// Replaces each relative time, month and year with timestamps, as of `unix_time_ms`. A second call changes nothing.
    /// Fails for a bound that is meant as a time but is not one, which would otherwise match no timestamp.
    pub fn resolve_times(&mut self, unix_time_ms: u64) -> Result<()> {
        self.resolve_versioned_times(unix_time_ms, FormatVersion::LATEST)
    }

    fn resolve_versioned_times(&mut self, unix_time_ms: u64, version: FormatVersion) -> Result<()> {
        match self {
            Self::Or(filters) if filters.len() == 2 && is_expanded_period(filters, version) => {}
            Self::And(filters) | Self::Or(filters) => {
                filters.iter_mut().try_for_each(|filter| filter.resolve_versioned_times(unix_time_ms, version))?;
            }
            Self::Not(filter) | Self::Restriction(filter) | Self::ElementMatch { filter, .. } => {
                filter.resolve_versioned_times(unix_time_ms, version)?
            }
            Self::Condition { key, predicate } => match expand_period(key, predicate, version) {
                Some(alternatives) => *self = Self::Or(alternatives.into()),
                None => resolve_predicate(key, predicate, unix_time_ms, version)?,
            },
            Self::Id(_) | Self::Text(_) | Self::Versioned(FormatVersion::V1, _) => {}
            Self::Versioned(version, filter) => filter.resolve_versioned_times(unix_time_ms, *version)?,
        }
        Ok(())
    }

    /// A bound such as "2024" may be a year or a postcode, and compares bytewise with other strings. This makes each one
    /// of a resolved filter compare only with years and months, from format version 3 on, and adds its key to `keys`.
    pub fn read_bounds_as_years(&mut self, keys: &mut BTreeSet<String>) {
        match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter_mut().for_each(|filter| filter.read_bounds_as_years(keys))
            }
            Self::Not(filter) | Self::ElementMatch { filter, .. } => filter.read_bounds_as_years(keys),
            Self::Condition { key, predicate } => {
                if let Some((bound, uses_period_end)) = get_bound(predicate)
                    && has_usual_year(bound)
                    && Period::parse(bound).is_some_and(|period| !period.is_usual_month())
                {
                    bound.push_str(if uses_period_end { "-12" } else { "-01" });
                    keys.insert(key.clone());
                }
            }
            Self::Id(_) | Self::Text(_) | Self::Versioned(..) | Self::Restriction(_) => {}
        }
    }

    /// Replaces each integer beyond 64 bits with its nearest float, and adds that to `floats` under its key. If
    /// `is_inclusive` is given, it decides whether a range with such a bound includes the float.
    pub fn round_wide_integers(&mut self, is_inclusive: Option<bool>, floats: &mut BTreeMap<String, Vec<Scalar>>) {
        match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter_mut().for_each(|filter| filter.round_wide_integers(is_inclusive, floats))
            }
            Self::Not(filter) | Self::ElementMatch { filter, .. } => filter.round_wide_integers(is_inclusive, floats),
            Self::Condition { key, predicate } => {
                let operands = match predicate {
                    Predicate::Exists | Predicate::Prefix(_) => return,
                    Predicate::In(operands) => operands,
                    Predicate::Greater(bound)
                    | Predicate::GreaterOrEqual(bound)
                    | Predicate::Less(bound)
                    | Predicate::LessOrEqual(bound) => std::slice::from_mut(bound),
                };
                let is_inclusive = is_inclusive.filter(|_| operands.iter().any(|it| it.round_wide_integer().is_some()));
                for operand in operands {
                    if let Some(float) = operand.round_wide_integer() {
                        floats.entry(key.clone()).or_default().push(float.clone());
                        *operand = float;
                    }
                }
                *predicate = match (&*predicate, is_inclusive) {
                    (Predicate::Greater(bound), Some(true)) => Predicate::GreaterOrEqual(bound.clone()),
                    (Predicate::Less(bound), Some(true)) => Predicate::LessOrEqual(bound.clone()),
                    (Predicate::GreaterOrEqual(bound), Some(false)) => Predicate::Greater(bound.clone()),
                    (Predicate::LessOrEqual(bound), Some(false)) => Predicate::Less(bound.clone()),
                    _ => return,
                };
            }
            Self::Id(_) | Self::Text(_) | Self::Versioned(..) | Self::Restriction(_) => {}
        }
    }
}

/// Returns the string bound of a range, and whether a period stands for its end there.
fn get_bound(predicate: &mut Predicate) -> Option<(&mut String, bool)> {
    match predicate {
        Predicate::Greater(Scalar::String(bound)) | Predicate::LessOrEqual(Scalar::String(bound)) => {
            Some((bound, true))
        }
        Predicate::GreaterOrEqual(Scalar::String(bound)) | Predicate::Less(Scalar::String(bound)) => {
            Some((bound, false))
        }
        _ => None,
    }
}

/// If the bound of `predicate` is a month or a year, returns its condition on timestamps and that on other strings,
/// because a stored month or year is a string. Before format version 3 a month compares bytewise, so the string must
/// also begin like one.
fn expand_period(key: &str, predicate: &Predicate, version: FormatVersion) -> Option<[Filter; 2]> {
    let mut on_timestamps = (!matches!(predicate, Predicate::In(_))).then(|| predicate.clone())?;
    let (bound, uses_period_end) = get_bound(&mut on_timestamps)?;
    let period = Period::parse(bound).filter(|_| version >= FormatVersion::V3 || has_year_prefix(bound, version))?;
    *bound = format_bound(period.get_instants(), uses_period_end)?;
    let create_condition = |predicate| Filter::Condition { key: key.to_owned(), predicate };
    let mut on_strings = vec![create_condition(predicate.clone())];
    if period.is_usual_month() {
        on_strings.push(Filter::Or(
            get_year_prefixes(version)
                .iter()
                .map(|&prefix| create_condition(Predicate::Prefix(prefix.into())))
                .collect(),
        ));
    }
    Some([create_condition(on_timestamps), Filter::And(on_strings)])
}

/// Replaces `text`, the value of `field`, with the timestamp of its start if it is a relative time, a month or a year.
/// Fails unless it is a timestamp then.
pub(crate) fn resolve_time(field: &str, text: &mut String, unix_time_ms: u64) -> Result<()> {
    let period = resolve_period(text, unix_time_ms).or_else(|| Period::parse(text).map(Period::get_instants));
    if let Some(start) = period.and_then(|period| format_bound(period, false)) {
        *text = start;
    }
    Timestamp::parse(text).map(drop).ok_or_else(|| {
        Error::invalid_request(format!(
            "{field} is \"{text:.64}\", but it must be a time such as 2024-03-15, 2024-03-15T10:00:00Z or now-30d"
        ))
    })
}

fn get_year_prefixes(version: FormatVersion) -> &'static [&'static str] {
    if version >= FormatVersion::V3 { &USUAL_YEAR_PREFIXES } else { &["19", "20"] }
}

fn has_year_prefix(text: &str, version: FormatVersion) -> bool {
    get_year_prefixes(version).iter().any(|prefix| text.starts_with(prefix))
}

fn is_expanded_period(filters: &[Filter], version: FormatVersion) -> bool {
    matches!(&filters[1], Filter::And(on_strings) if matches!(on_strings.first(),
        Some(Filter::Condition { key, predicate }) if expand_period(key, predicate, version).is_some_and(|expanded| expanded == filters)))
}

fn format_bound(period: RangeInclusive<OffsetDateTime>, uses_period_end: bool) -> Option<String> {
    if uses_period_end { period.end() } else { period.start() }.format(&Rfc3339).ok()
}

fn resolve_predicate(key: &str, predicate: &mut Predicate, unix_time_ms: u64, version: FormatVersion) -> Result<()> {
    let create_error = |operand: &str, reason: &str| {
        Error::invalid_request(format!("in `filter`, `{key:.64}` has the operand \"{operand:.64}\", which {reason}"))
    };
    if let Predicate::In(operands) = predicate {
        let mut texts = operands.iter().filter_map(Scalar::as_str);
        // The word `now` alone is an ordinary value.
        let relative = texts.find(|text| text.len() > 4 && resolve_period(text, unix_time_ms).is_some());
        return relative.map_or(Ok(()), |text| {
            Err(create_error(text, "is a relative time; only `$gt`, `$gte`, `$lt` and `$lte` take one"))
        });
    }
    let Some((bound, uses_period_end)) = get_bound(predicate) else { return Ok(()) };
    let period = if is_relative_time(bound) {
        resolve_period(bound, unix_time_ms)
    } else if resembles_timestamp(bound, version) && Timestamp::parse(bound).is_none() {
        return Err(create_error(bound, "is not a valid timestamp such as 2024-03-15 or 2024-03-15T10:00:00Z"));
    } else {
        return Ok(());
    };
    *bound = period.and_then(|period| format_bound(period, uses_period_end)).ok_or_else(|| {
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

/// Returns whether `text` is numbers like those of a month or a date, alone or before `T` or a space.
fn resembles_timestamp(text: &str, version: FormatVersion) -> bool {
    let numbers: Vec<_> = text.split(['T', ' ']).next().unwrap_or_default().splitn(3, ['-', '/']).collect();
    let has_date_lengths = match numbers.iter().map(|number| number.len()).collect::<Vec<_>>()[..] {
        [4, 1 | 2] => version >= FormatVersion::V3,
        [4, 1 | 2, 1 | 2] => true,
        _ => false,
    };
    has_year_prefix(text, version) && has_date_lengths && numbers.concat().bytes().all(|byte| byte.is_ascii_digit())
}
