//! The factor of each row's score, and cheap bounds of it.

use std::cell::Cell;

use raftsearch_blockfile::Corruption;
use raftsearch_columns::{DocumentFilter, OrdinalSteps, RowTimes, TimeKey};
use raftsearch_model::{Boost, BoostTarget, FormatVersion, Timestamp};
use raftsearch_runtime::should_stop;

use crate::bitmap::{get_bit, iterate_word};
use crate::search::document_filter::{retain_matching_rows, select_matching_rows};
use crate::search::scope::{Scope, Scopes};
use crate::{IndexError, Result};

/// The ordinals of a scope's times are divided into at most this many steps, whose rows share their bounds.
const MAX_STEP_COUNT: usize = 256;
/// A scope gets one step for this many rows.
const ROWS_PER_STEP: usize = 8;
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
    steps: OrdinalSteps,
    /// The lower and the upper bound of each step's factors, or zeros until they are needed.
    step_bounds: Vec<Cell<[f32; 2]>>,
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
                    filters.push(FilterBoost { weight, masks: select_matching_rows(scopes, &filter)? });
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

    /// Returns a lower and an upper bound of [`RowBoosts::compute_factor`]. In a large segment it reads no time.
    #[inline]
    pub fn bound_factor(&self, scope: &Scope<'_>, row: u32) -> Result<[f32; 2], Corruption> {
        let factor = self.compute_filter_factor(scope, row);
        let mut bounds = widen_bounds(factor, factor);
        for boost in &self.recencies {
            let [lower, upper] = boost.bound_factor(scope, row)?;
            bounds = [bounds[0] * lower, bounds[1] * upper];
        }
        Ok(bounds)
    }

    /// Clears most rows whose factors are below `min_factor` in the mask of each scope, and no others.
    pub fn retain_rows(&self, scopes: &Scopes<'_>, min_factor: f64, masks: &mut [Vec<u64>]) -> Result<()> {
        // What one boost must contribute if all others are at their maximum.
        let compute_minimum = |weight: f64| min_factor * weight.max(1.0) / f64::from(self.max_factor);
        for boost in self.filters.iter().filter(|boost| compute_minimum(boost.weight) > boost.weight.min(1.0)) {
            let inversion = if boost.weight < 1.0 { u64::MAX } else { 0 };
            for (mask, matches) in masks.iter_mut().zip(&boost.masks) {
                mask.iter_mut().zip(matches).for_each(|(word, matching)| *word &= matching ^ inversion);
            }
        }
        for boost in self.recencies.iter().filter(|boost| boost.weight > 1.0 && compute_minimum(boost.weight) > 1.0) {
            let decay = (compute_minimum(boost.weight) - 1.0) / (boost.weight - 1.0);
            let start_ms = boost.origin_ms as f64 + boost.half_life_ms * libm::log2(decay).min(0.0);
            let filter = DocumentFilter::Columns(boost.key.create_start_filter(start_ms - 1.0));
            retain_matching_rows(scopes, &filter, masks)?;
        }
        if self.filters.len() + self.recencies.len() == 1 && self.recencies.iter().all(|boost| boost.weight > 1.0) {
            return Ok(());
        }
        for (scope, mask) in scopes.scopes.iter().zip(masks) {
            for (first_row, word) in (scope.rows.start..).step_by(64).zip(mask).take_while(|_| !should_stop(500)) {
                for bit in iterate_word(*word) {
                    *word ^= u64::from(f64::from(self.bound_factor(scope, first_row + bit)?[1]) < min_factor) << bit;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the factors take more than a few distinct values.
    pub fn is_continuous(&self) -> bool {
        !self.recencies.is_empty()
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
        let steps = times.divide_ordinals((scope.rows.len() / ROWS_PER_STEP).min(MAX_STEP_COUNT)).unwrap_or_default();
        Ok(Self { times, steps, step_bounds: vec![Cell::default(); steps.count] })
    }
}

/// Returns the smaller and the larger of two factors, with a margin.
#[inline]
fn widen_bounds(first: f64, second: f64) -> [f32; 2] {
    [(first.min(second) / BOUND_MARGIN) as f32, (first.max(second) * BOUND_MARGIN) as f32]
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
    fn bound_factor(&self, scope: &Scope<'_>, row: u32) -> Result<[f32; 2], Corruption> {
        let ScopeTimes { times, steps, step_bounds } = &self.scopes[scope.index as usize];
        let step = steps.find_step(times.get_ordinal(row - scope.rows.start));
        let Some(bounds) = step_bounds.get(step).filter(|_| scope.snapshot.get_parsed_metadata(row).is_none()) else {
            return self.compute_factor(scope, row).map(|factor| widen_bounds(factor, factor));
        };
        if bounds.get()[0] == 0.0 {
            // The factor is monotonic in the time.
            let span = times.read_span(*steps, step..step + 1)?;
            let [first, last] = span.map_or([1.0, self.weight], |span| span.map(|time| self.convert_time(time)));
            bounds.set(widen_bounds(first, last));
        }
        Ok(bounds.get())
    }
}
