//! The factor of each row's score, and cheap upper bounds of it.

use std::cell::Cell;

use raftsearch_blockfile::Corruption;
use raftsearch_columns::{DocumentFilter, RowTimes, TimeKey};
use raftsearch_model::{Boost, BoostTarget, FormatVersion, Timestamp};
use raftsearch_runtime::should_stop;

use crate::bitmap::get_bit;
use crate::search::document_filter::select_matching_rows;
use crate::search::scope::{Scope, Scopes};
use crate::{IndexError, Result};

/// The ordinals of a scope's times are divided into at most this many steps, whose rows share one upper bound.
const MAX_STEP_COUNT: usize = 256;
/// A step costs as much as two exact factors, so a scope gets one step for this many rows.
const ROWS_PER_STEP: usize = 64;
/// Covers the rounding errors of factors.
const BOUND_MARGIN: f64 = 1.0 + 1e-6;

struct FilterBoost {
    weight: f64,
    /// By scope, the candidate rows that match.
    masks: Vec<Vec<u64>>,
}

struct RecencyBoost<'a> {
    key: TimeKey,
    weight: f64,
    origin_ms: i64,
    half_life_ms: f64,
    scopes: Vec<ScopeTimes<'a>>,
}

#[derive(Default)]
struct ScopeTimes<'a> {
    times: RowTimes<'a>,
    /// An ordinal, less 1, is shifted by this to get its step.
    step_shift: u32,
    /// The upper bound of each step's factors, or 0 until it is needed.
    step_bounds: Vec<Cell<f32>>,
}

/// The boosts of one search.
pub(in crate::search) struct RowBoosts<'a> {
    filters: Vec<FilterBoost>,
    recencies: Vec<RecencyBoost<'a>>,
    /// An upper bound of all factors.
    pub max_factor: f32,
}

impl<'a> RowBoosts<'a> {
    pub fn new(scopes: &Scopes<'a>, boosts: &[Boost], version: FormatVersion) -> Result<Self> {
        let (mut filters, mut recencies) = (Vec::new(), Vec::new());
        for &Boost { ref target, weight } in boosts {
            match target {
                BoostTarget::Filter(filter) => {
                    let filter = DocumentFilter::new(filter, version);
                    let masks = scopes.scopes.iter().map(|scope| select_matching_rows(scopes, scope, &filter));
                    filters.push(FilterBoost { weight, masks: masks.collect::<Result<_, _>>()? });
                }
                BoostTarget::Recency { key, half_life_seconds, origin } => {
                    let create_error = || IndexError::InvalidArgument(format!("`origin` {origin:?} is no timestamp"));
                    let origin = Timestamp::parse(origin).ok_or_else(create_error)?.get_instant();
                    let key = TimeKey::new(key);
                    recencies.push(RecencyBoost {
                        key,
                        weight,
                        origin_ms: origin.div_euclid(1_000_000) as i64,
                        half_life_ms: half_life_seconds * 1000.0,
                        scopes: scopes
                            .scopes
                            .iter()
                            .map(|scope| ScopeTimes::open(&key, scope))
                            .collect::<Result<_, _>>()?,
                    });
                }
            }
        }
        let max_factor: f64 = boosts.iter().map(|boost| boost.weight.max(1.0)).product();
        Ok(Self { filters, recencies, max_factor: (max_factor * BOUND_MARGIN) as f32 })
    }

    /// Returns the factor of `row`, which is a candidate row of `scope`.
    #[inline]
    pub fn compute_factor(&self, scope: &Scope<'_>, row: u32) -> Result<f64, Corruption> {
        let mut factor = self.compute_filter_factor(scope, row);
        for boost in &self.recencies {
            factor *= boost.compute_factor(scope, row)?;
        }
        Ok(factor)
    }

    /// Returns an upper bound of [`RowBoosts::compute_factor`]. In a large segment it reads no time.
    #[inline]
    pub fn bound_factor(&self, scope: &Scope<'_>, row: u32) -> Result<f32, Corruption> {
        let mut bound = (self.compute_filter_factor(scope, row) * BOUND_MARGIN) as f32;
        for boost in &self.recencies {
            bound *= boost.bound_factor(scope, row)?;
        }
        Ok(bound)
    }

    #[inline]
    fn compute_filter_factor(&self, scope: &Scope<'_>, row: u32) -> f64 {
        let get_factor = |boost: &FilterBoost| {
            [1.0, boost.weight][usize::from(get_bit(&boost.masks[scope.index as usize], row - scope.rows.start))]
        };
        self.filters.iter().map(get_factor).product()
    }
}

impl<'a> ScopeTimes<'a> {
    fn open(key: &TimeKey, scope: &Scope<'a>) -> Result<Self, Corruption> {
        let Some(segment) = scope.snapshot.as_segment() else { return Ok(Self::default()) };
        let times = key.open_times(&segment.columns, scope.rows.clone())?;
        let step_count = (scope.rows.len() / ROWS_PER_STEP).min(MAX_STEP_COUNT) as u32;
        let Some(ordinal_count) = times.count_ordinals().filter(|_| step_count > 1) else {
            return Ok(Self { times, ..Self::default() });
        };
        let step_shift = ordinal_count.div_ceil(step_count).next_power_of_two().ilog2();
        Ok(Self {
            times,
            step_shift,
            step_bounds: vec![Cell::new(0.0); ordinal_count.div_ceil(1 << step_shift) as usize],
        })
    }
}

impl RecencyBoost<'_> {
    #[inline]
    fn convert_time(&self, time_ms: i64) -> f64 {
        let age_ms = (self.origin_ms - time_ms).max(0) as f64;
        1.0 + (self.weight - 1.0) * libm::exp2(-age_ms / self.half_life_ms)
    }

    #[inline]
    fn compute_factor(&self, scope: &Scope<'_>, row: u32) -> Result<f64, Corruption> {
        let time = match scope.snapshot.get_parsed_metadata(row) {
            Some(parsed) if should_stop(parsed.get_heap_bytes()) => None,
            Some(parsed) => self.key.iterate_parsed_times(parsed).max(),
            None => self.scopes[scope.index as usize].times.read_latest(row - scope.rows.start)?,
        };
        Ok(time.map_or(1.0, |time| self.convert_time(time)))
    }

    #[inline]
    fn bound_factor(&self, scope: &Scope<'_>, row: u32) -> Result<f32, Corruption> {
        let times = &self.scopes[scope.index as usize];
        let step = times.times.get_ordinal(row - scope.rows.start).wrapping_sub(1) >> times.step_shift;
        match times.step_bounds.get(step as usize) {
            Some(bound) if scope.snapshot.get_parsed_metadata(row).is_none() => {
                if bound.get() == 0.0 {
                    bound.set(self.bound_step(times, step)?);
                }
                Ok(bound.get())
            }
            _ => Ok((self.compute_factor(scope, row)? * BOUND_MARGIN) as f32),
        }
    }

    /// The factor is monotonic in the time, so it is largest at an end of the step. It is 1 for a row without a time.
    #[cold]
    fn bound_step(&self, ScopeTimes { times, step_shift, .. }: &ScopeTimes<'_>, step: u32) -> Result<f32, Corruption> {
        let last = ((step + 1) << step_shift).min(times.count_ordinals().unwrap_or(0));
        let bound = times
            .read_span((step << step_shift) + 1..=last)?
            .map_or(self.weight.max(1.0), |span| self.convert_time(*span.start()).max(self.convert_time(*span.end())));
        Ok((bound * BOUND_MARGIN) as f32)
    }
}
