//! The lengths of documents without the fields that a search must not see.

use raftsearch_blockfile::Corruption;
use raftsearch_model::PLAIN_TEXT_FIELD;
use raftsearch_runtime::should_stop;

use crate::bitmap::get_bit;
use crate::search::scope::{Scope, Scopes};
use crate::text::TextLayout;

pub(super) struct VisibleLengths {
    /// By scope and by row from its start. Rows that are not live have 0.
    lengths: Vec<Vec<u32>>,
    pub total_length: u64,
}

impl VisibleLengths {
    /// Reads the layout of every live row, because the average length depends on all of them.
    pub fn read(scopes: &Scopes<'_>, hidden_fields: &[String]) -> Result<Self, Corruption> {
        let is_hidden = |name: &str| hidden_fields.iter().any(|hidden| hidden == name);
        let mut lengths: Vec<_> = scopes.scopes.iter().map(|scope| vec![0; scope.rows.len()]).collect();
        let mut total_length = 0;
        for (scope, lengths) in scopes.scopes.iter().zip(&mut lengths) {
            let live_mask = scopes.get_mask(scope, scope.live_mask);
            let live_rows =
                (0..).zip(lengths).filter(|(offset, _)| live_mask.is_none_or(|mask| get_bit(mask, *offset)));
            for (offset, length) in live_rows.take_while(|_| !should_stop(300)) {
                let row = scope.rows.start + offset;
                *length = match &*scope.snapshot.read_layout(row)? {
                    TextLayout::Fields(fields) => {
                        fields.iter().filter(|field| !is_hidden(&field.name)).map(|field| field.token_count).sum()
                    }
                    _ if is_hidden(PLAIN_TEXT_FIELD) => 0,
                    _ => scope.snapshot.read_length(row)?,
                };
                total_length += u64::from(*length);
            }
        }
        Ok(Self { lengths, total_length })
    }

    pub fn get_length(&self, scope: &Scope<'_>, row: u32) -> u32 {
        self.lengths[scope.index as usize][(row - scope.rows.start) as usize]
    }
}
