//! Tells the timestamps of a column from its other strings.
//!
//! The text of a timestamp that is not in RFC 3339 is stored like any other string. A section of version 2 also has its
//! instant. In one of version 1, each evaluation parses the text. See journal/design/timestamps.md.

use std::ops::Range;

use raftsearch_blockfile::Corruption;
use raftsearch_model::FormatVersion;

use crate::ColumnsReader;
use crate::filter::ValueSet;
use crate::value::{ColumnKey, Tag, convert_to_instant};

impl ColumnsReader {
    /// Evaluates a [`crate::filter::Node::Instants`] into the zeroed `mask`.
    #[inline(never)]
    pub(crate) fn mark_instants(
        &self,
        text_column: ColumnKey,
        instant_columns: &[ColumnKey; 2],
        instants: &ValueSet,
        rows: &Range<u32>,
        mask: &mut [u64],
    ) -> Result<(), Corruption> {
        for &column in instant_columns {
            self.find_column(column)?.map_or(Ok(()), |column| column.mark_rows(instants, rows, mask))?;
        }
        if self.version == FormatVersion::V1
            && let Some(column) = self.find_column(text_column)?
        {
            let is_selected = |value: &[u8]| convert_to_instant(value).is_some_and(|value| instants.contains(&value));
            column.mark_tested_rows(&select_tag(Tag::String), is_selected, rows, mask)?;
        }
        Ok(())
    }

    /// Evaluates a [`crate::filter::Node::Strings`] into the zeroed `mask`.
    #[inline(never)]
    pub(crate) fn mark_strings(
        &self,
        key: ColumnKey,
        strings: &ValueSet,
        rows: &Range<u32>,
        mask: &mut [u64],
    ) -> Result<(), Corruption> {
        let Some(column) = self.find_column(key)? else { return Ok(()) };
        let instants = self.find_column(key.to_instant_column(false))?;
        if self.version == FormatVersion::V1 || (instants.is_some() && !column.is_dense()) {
            return column.mark_tested_rows(strings, |value| convert_to_instant(value).is_none(), rows, mask);
        }
        column.mark_rows(strings, rows, mask)?;
        if let Some(instants) = instants {
            let mut timestamp_rows = vec![0; mask.len()];
            instants.mark_rows(&select_tag(Tag::Instant), rows, &mut timestamp_rows)?;
            mask.iter_mut().zip(timestamp_rows).for_each(|(word, timestamps)| *word &= !timestamps);
        }
        Ok(())
    }
}

pub(crate) fn select_tag(tag: Tag) -> ValueSet {
    (vec![tag as u8]..vec![tag as u8 + 1]).into()
}
