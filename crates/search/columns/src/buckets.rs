//! Counts the rows that have a value in each range or calendar interval of a key.

use std::ops::Range;

use raftsearch_blockfile::Corruption;
use raftsearch_model::{Buckets, Calendar, FacetRange, Scalar, Timestamp};
use raftsearch_runtime::{HashMap, should_stop};
use smallvec::SmallVec;

use crate::column::iterate_set_bits;
use crate::filter::Node;
use crate::times::decode_time;
use crate::value::{ColumnKey, Tag, encode_instant, encode_integer, encode_scalar, encode_to_vec};
use crate::{ColumnsReader, CompiledFilter, FacetCounts, FacetKey, OrdinalSteps, ParsedRow, RowTimes, TimeKey};

/// The time to read one time and to find its interval.
const TIME_COST_NS: usize = 200;
/// A histogram divides the ordinals into one step for this many counted rows, up to a limit.
const ROWS_PER_STEP: usize = 8;
const MAX_STEP_COUNT: usize = 4096;

/// Counts one facet. The counted value of a bucket is its number, as [`Buckets::label_counts`] takes it.
#[derive(Clone, Debug)]
pub enum FacetCounter {
    /// Counts distinct values.
    Values(FacetKey),
    /// Counts the rows that match each filter.
    Ranges(Vec<CompiledFilter>),
    /// Counts calendar intervals.
    Histogram(TimeKey, Calendar),
}

impl FacetCounter {
    /// Compiles the facet of the dotted `path`. The times of `buckets` are resolved.
    pub fn new(path: &str, buckets: Option<&Buckets>) -> raftsearch_model::Result<Self> {
        Ok(match buckets {
            None => Self::Values(FacetKey::new(path)),
            Some(Buckets::Ranges(ranges)) => {
                let column = ColumnKey::ROOT.join_path(path);
                Self::Ranges(ranges.iter().map(|range| compile_range(column, range)).collect())
            }
            Some(Buckets::Histogram { interval, time_zone }) => {
                Self::Histogram(TimeKey::new(path), Calendar::new(*interval, time_zone.as_deref())?)
            }
        })
    }

    /// Counts `row`.
    pub fn add_parsed_row(&self, row: &ParsedRow, counts: &mut FacetCounts) {
        match self {
            Self::Values(key) => counts.add_parsed_row(*key, row),
            Self::Ranges(filters) if !should_stop(filters.len() * row.get_heap_bytes()) => {
                let matching = filters.iter().zip(0..).filter(|(filter, _)| row.matches(filter));
                matching.for_each(|(_, index)| add_bucket(counts, index, 1));
            }
            Self::Histogram(key, calendar) if !should_stop(row.get_heap_bytes()) => {
                add_times(counts, calendar, key.iterate_parsed_times(row));
            }
            _ => {}
        }
    }

    /// Counts each row `rows.start + i` for which bit `i` of `mask` is set.
    pub fn add_rows(
        &self,
        reader: &ColumnsReader,
        rows: Range<u32>,
        mask: &[u64],
        counts: &mut FacetCounts,
    ) -> Result<(), Corruption> {
        match self {
            Self::Values(key) => counts.add_rows(*key, reader, rows, mask),
            _ if mask.iter().all(|&word| word == 0) => Ok(()),
            Self::Ranges(filters) => {
                let mut matches = vec![0; mask.len()];
                for (filter, index) in filters.iter().zip(0..).take_while(|_| !should_stop(500 + rows.len() / 4)) {
                    reader.evaluate(filter, rows.clone(), &mut matches)?;
                    let count = matches.iter().zip(mask).map(|(left, right)| u64::from((left & right).count_ones()));
                    add_bucket(counts, index, count.sum());
                }
                Ok(())
            }
            Self::Histogram(key, calendar) => count_intervals(&key.open_times(reader, rows)?, calendar, mask, counts),
        }
    }
}

/// One value must satisfy both bounds, unlike in a filter with `$gte` and `$lt`.
fn compile_range(column: ColumnKey, range: &FacetRange) -> CompiledFilter {
    let encode_bound = |bound: &Scalar| match bound.as_str().and_then(Timestamp::parse) {
        Some(timestamp) => encode_to_vec(|output| encode_instant(timestamp.get_instant(), output)),
        None => encode_scalar(bound),
    };
    let has_times = range.from.iter().chain(&range.to).any(|bound| bound.as_str().is_some());
    let tag = if has_times { Tag::Instant } else { Tag::Number } as u8;
    let (start, end) = (range.from.as_ref().map(encode_bound), range.to.as_ref().map(encode_bound));
    let (start, end) = (start.unwrap_or_else(|| vec![tag]), end.unwrap_or_else(|| vec![tag + 1]));
    let values = (start.clone()..end.max(start)).into();
    CompiledFilter::new(if has_times {
        Node::from_instants(column, values)
    } else {
        Node::Condition { column, values }
    })
}

fn add_bucket(counts: &mut FacetCounts, number: i64, count: u64) {
    counts.add_value(&encode_to_vec(|output| encode_integer(number.into(), output)), count);
}

/// Counts one row, which has `times`.
fn add_times(counts: &mut FacetCounts, calendar: &Calendar, times: impl Iterator<Item = i64>) {
    let mut starts: SmallVec<[i64; 4]> =
        times.take_while(|_| !should_stop(TIME_COST_NS)).map(|time| calendar.find_start(time)).collect();
    starts.sort_unstable();
    starts.dedup();
    starts.into_iter().for_each(|start| add_bucket(counts, start, 1));
}

fn count_intervals(
    times: &RowTimes<'_>,
    calendar: &Calendar,
    mask: &[u64],
    counts: &mut FacetCounts,
) -> Result<(), Corruption> {
    let Some((column, entries)) = times.0.get_dense_column() else {
        let mut row_times = Vec::new();
        for offset in iterate_set_bits(mask).take_while(|_| !should_stop(TIME_COST_NS)) {
            times.0.visit_values(offset as u32, |value| row_times.extend(decode_time(value)))?;
            add_times(counts, calendar, row_times.drain(..));
        }
        return Ok(());
    };
    let (mut ordinals, mut interval_counts) = (Vec::new(), HashMap::default());
    entries.visit_selected(0, mask, |ordinal| ordinals.push(ordinal));
    let mut add_rows = |start: i64, count: u64| *interval_counts.entry(start).or_insert(0) += count;
    if let Some(steps) = times.divide_ordinals((ordinals.len() / ROWS_PER_STEP).min(MAX_STEP_COUNT)) {
        let mut starts = vec![None; steps.count];
        find_step_intervals(times, calendar, steps, 0, &mut starts)?;
        let mut step_counts = vec![0; steps.count];
        ordinals.retain(|&ordinal| {
            let step = steps.find_step(ordinal).min(steps.count - 1);
            step_counts[step] += 1;
            starts[step].is_none()
        });
        let counted_steps = starts.into_iter().zip(step_counts).filter(|&(_, count)| count > 0);
        counted_steps.for_each(|(start, count)| start.into_iter().for_each(|start| add_rows(start, count)));
    }
    column.visit_values(&ordinals, |value| {
        decode_time(value).into_iter().for_each(|time| add_rows(calendar.find_start(time), 1))
    })?;
    let interval_counts = interval_counts.into_iter().take_while(|_| !should_stop(TIME_COST_NS));
    interval_counts.for_each(|(start, count)| add_bucket(counts, start, count));
    Ok(())
}

/// Sets the start of each step from `first_step` on whose times all lie in one interval. Its rows need no reading then.
fn find_step_intervals(
    times: &RowTimes<'_>,
    calendar: &Calendar,
    steps: OrdinalSteps,
    first_step: usize,
    starts: &mut [Option<i64>],
) -> Result<(), Corruption> {
    let span = times.read_span(steps, first_step..first_step + starts.len())?;
    match span.map(|span| span.map(|time| calendar.find_start(time))) {
        Some([start, other]) if start == other => starts.fill(Some(start)),
        _ if starts.len() == 1 || should_stop(2 * TIME_COST_NS) => {}
        _ => {
            let (earlier, later) = starts.split_at_mut(starts.len().next_power_of_two() / 2);
            find_step_intervals(times, calendar, steps, first_step, earlier)?;
            find_step_intervals(times, calendar, steps, first_step + earlier.len(), later)?;
        }
    }
    Ok(())
}
