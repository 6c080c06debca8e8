//! Turns term frequencies into sums of field weights. Rows count from the start of their scope.

use std::sync::Arc;

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use raftsearch_textquery::TextQuery;

use super::occurrences::{Frequencies, pack_position, unpack_position};
use super::patterns::PatternReader;
use crate::bitmap::{count_bits, create_mask, iterate_bits};
use crate::search::bm25::EXACT_MATCH_FREQUENCY;
use crate::search::bounds::WeightRange;
use crate::search::scope::{Scope, TenantRows};
use crate::segment::field_table::{FieldNames, FieldRun, visit_field_runs};

/// Returns bounds of what one matching occurrence adds to a frequency of `text`.
pub(super) fn compute_weight_range(text: &TextQuery) -> WeightRange {
    let min_weight = text.field_weights.values().copied().filter(|&weight| weight > 0.0).fold(1.0, f64::min);
    WeightRange { min: ((min_weight * f64::from(text.get_frequency_unit())) as u32).max(1), max: text.get_max_weight() }
}

/// The rows between the prefetch of a record and its use. Its location is prefetched twice as early.
const PREFETCH_DISTANCE: usize = 8;

/// The text fields of some rows.
#[derive(Default)]
pub(super) struct RowLayouts {
    /// The packed first position of each run of fields with one name, in ascending order, and the index of that name.
    runs: Vec<(u64, u32)>,
    name_indexes: Arc<FieldNames>,
}

impl RowLayouts {
    pub fn read(scope: &Scope<'_>, mask: &[u64]) -> Result<Self, Corruption> {
        let (snapshot, mut layouts, row_count) = (scope.snapshot, Self::default(), count_bits(mask));
        let pack_run = |row, run: FieldRun| (pack_position(row, run.first_position), run.name_index);
        layouts.runs.reserve(2 * row_count as usize);
        if let TenantRows::Segment(segment, partition) = scope.tenant_rows
            && let Some(table) = segment.load_field_table(partition, row_count)?
        {
            for row in iterate_bits(mask).take_while(|&row| row < partition.row_count && !should_stop(10)) {
                layouts.runs.extend(table.get_runs(row).iter().map(|&run| pack_run(row, run)));
            }
            return Ok(Self { name_indexes: table.names.clone(), ..layouts });
        }
        let iterate_rows = |offset| iterate_bits(mask).skip(offset).map(|row| scope.rows.start + row);
        let (mut next_rows, mut later_rows) = (iterate_rows(PREFETCH_DISTANCE), iterate_rows(2 * PREFETCH_DISTANCE));
        for row in iterate_bits(mask).take_while(|_| !should_stop(1000)) {
            later_rows.next().into_iter().for_each(|row| snapshot.prefetch_id(row));
            next_rows.next().into_iter().for_each(|row| snapshot.prefetch_content(row));
            let layout = snapshot.read_layout(scope.rows.start + row)?;
            visit_field_runs(&layout, Arc::make_mut(&mut layouts.name_indexes), |run| {
                layouts.runs.push(pack_run(row, run))
            });
        }
        Ok(layouts)
    }

    /// Returns the weighted frequencies of `pattern` from its ascending `positions`, and removes those that are no matches.
    pub fn weigh_positions(&self, text: &TextQuery, pattern: usize, positions: &mut Vec<u64>) -> Frequencies {
        let mut weights = vec![0; self.name_indexes.len()];
        for (name, &index) in self.name_indexes.iter().take_while(|_| !positions.is_empty() && !should_stop(50)) {
            weights[index as usize] = text.get_occurrence_weight(&text.patterns[pattern], name);
        }
        let (mut frequencies, mut run_index, mut match_count) = (Frequencies::new(), 0, 0);
        for index in (0..positions.len()).take_while(|_| !should_stop(40)) {
            while self.runs.get(run_index + 1).is_some_and(|&(start, _)| start <= positions[index]) {
                run_index += 1;
            }
            let (row, weight) = (unpack_position(positions[index]).0, weights[self.runs[run_index].1 as usize]);
            match frequencies.last_mut() {
                _ if weight == 0 => continue,
                Some((last_row, frequency)) if *last_row == row => *frequency = frequency.saturating_add(weight),
                _ => frequencies.push((row, weight)),
            }
            positions[match_count] = positions[index];
            match_count += 1;
        }
        positions.truncate(match_count);
        frequencies
    }
}

impl PatternReader<'_> {
    /// Returns whether [`PatternReader::resolve_frequencies`] reads whole position lists.
    pub(in crate::search) fn has_field_weights(&self) -> bool {
        !self.text.field_weights.is_empty()
    }

    /// Replaces the frequencies of postings with those that are scored. `frequencies` has one element per pattern for
    /// each of the ascending `rows`.
    pub(in crate::search) fn resolve_frequencies(
        &self,
        scope: &Scope<'_>,
        rows: &[u32],
        frequencies: &mut [u32],
    ) -> Result<(), Corruption> {
        let (text, pattern_count) = (self.text, self.text.patterns.len());
        let mut copy_frequencies = |pattern: usize, list: &Frequencies| {
            for (row, frequencies) in rows.iter().zip(frequencies.chunks_mut(pattern_count)) {
                if should_stop(50) {
                    return;
                }
                frequencies[pattern] = list.binary_search_by_key(row, |&(row, _)| row).map_or(0, |index| list[index].1);
            }
        };
        for (pattern, list) in &self.derived[scope.index as usize] {
            if text.is_scored[*pattern] {
                copy_frequencies(*pattern, list);
            }
        }
        // The patterns that restrict fields were weighted for their matches. The others wait until here, because
        // weighting reads each row's record.
        let is_unweighted = |(pattern, &is_scored)| is_scored && !text.restricts_fields(pattern);
        let patterns = text.patterns.iter().zip(&text.is_scored).take_while(|_| self.has_field_weights());
        let is_pending: Vec<_> = patterns.map(is_unweighted).collect();
        if is_pending.contains(&true) {
            let mask = create_mask(scope.rows.len(), rows.iter().copied());
            let mut positions = self.load_occurrences(scope)?.read_positions(&is_pending, &mask)?;
            let layouts = RowLayouts::read(scope, &mask)?;
            for (pattern, positions) in positions.iter_mut().enumerate().filter(|&(pattern, _)| is_pending[pattern]) {
                copy_frequencies(pattern, &layouts.weigh_positions(text, pattern, positions));
            }
        }
        for frequencies in frequencies.chunks_mut(pattern_count).take(rows.len()) {
            for &(expanded, exact) in &self.pattern_pairs {
                if frequencies[exact] > 0 && frequencies[expanded] > 0 {
                    frequencies[expanded] = EXACT_MATCH_FREQUENCY;
                }
            }
        }
        Ok(())
    }
}
