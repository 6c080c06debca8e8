//! Turns term frequencies into sums of field weights. Rows count from the start of their scope.

use raftsearch_blockfile::Corruption;
use raftsearch_model::PLAIN_TEXT_FIELD;
use raftsearch_runtime::should_stop;
use raftsearch_textquery::TextQuery;

use super::occurrences::{Frequencies, unpack_position};
use super::patterns::PatternReader;
use crate::bitmap::{create_mask, iterate_bits};
use crate::search::bm25::EXACT_MATCH_FREQUENCY;
use crate::search::bounds::WeightRange;
use crate::search::scope::Scope;
use crate::text::TextLayout;

/// Returns bounds of what one matching occurrence adds to a frequency of `text`.
pub(super) fn compute_weight_range(text: &TextQuery) -> WeightRange {
    let min_weight = text.field_weights.values().copied().filter(|&weight| weight > 0.0).fold(1.0, f64::min);
    WeightRange { min: ((min_weight * f64::from(text.get_frequency_unit())) as u32).max(1), max: text.get_max_weight() }
}

/// The text fields of some rows, in ascending order of row.
pub(super) struct RowLayouts<'a>(Vec<(u32, std::borrow::Cow<'a, TextLayout>)>);

impl<'a> RowLayouts<'a> {
    pub fn read(scope: &Scope<'a>, mask: &[u64]) -> Result<Self, Corruption> {
        let read_layout = |row: u32| Ok((row, scope.snapshot.read_layout(scope.rows.start + row)?));
        iterate_bits(mask).take_while(|_| !should_stop(1000)).map(read_layout).collect::<Result<_, _>>().map(Self)
    }

    /// Returns the weighted frequencies of `pattern` from its `positions`, and removes those that are no matches.
    pub fn weigh_positions(&self, text: &TextQuery, pattern: usize, positions: &mut Vec<u64>) -> Frequencies {
        let (mut frequencies, mut layouts, mut match_count) = (Frequencies::new(), self.0.as_slice(), 0);
        for index in (0..positions.len()).take_while(|_| !should_stop(40)) {
            let (row, position) = unpack_position(positions[index]);
            layouts = &layouts[layouts.partition_point(|(other, _)| *other < row)..];
            let weight = text.get_occurrence_weight(&text.patterns[pattern], find_field(&layouts[0].1, position));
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

/// Returns the name of the field that holds `position`.
fn find_field(layout: &TextLayout, position: u32) -> &str {
    let Some(fields) = layout.get_fields() else { return PLAIN_TEXT_FIELD };
    let end = fields.partition_point(|field| field.first_position <= position);
    fields[..end].last().map_or(PLAIN_TEXT_FIELD, |field| &field.name)
}
