//! The lengths of documents without the fields that a search must not see.

use std::sync::Arc;

use raftsearch_blockfile::Corruption;
use raftsearch_model::PLAIN_TEXT_FIELD;
use raftsearch_runtime::should_stop;
use xxhash_rust::xxh3::xxh3_128;

use crate::bitmap::{get_bit, iterate_bits};
use crate::length_sum::LengthSum;
use crate::search::scope::{Scope, Scopes, TenantRows};

pub(super) struct VisibleLengths {
    /// By scope and by row from its start. An interruption leaves some at 0.
    lengths: Vec<Arc<[u32]>>,
    /// The sum over the live rows.
    pub total_length: LengthSum,
}

impl VisibleLengths {
    /// Finds the length of every live row, because the average length depends on all of them.
    pub fn read(scopes: &Scopes<'_>, hidden_fields: &[String]) -> Result<Self, Corruption> {
        let fields_hash = xxh3_128(&postcard::to_stdvec(hidden_fields).expect("strings have a known length"));
        let (mut all_lengths, mut total_length) = (Vec::new(), LengthSum::default());
        for scope in &scopes.scopes {
            let live_mask = scopes.get_mask(scope, scope.live_mask);
            let lengths = match scope.tenant_rows {
                TenantRows::Memtable(..) => read_lengths(scope, live_mask, hidden_fields)?,
                TenantRows::Segment(segment, partition) => {
                    let (cache, key) = (&segment.visible_lengths, (partition.index, fields_hash));
                    let cached = cache.find_lengths(key);
                    let lengths = cached.clone().map_or_else(|| read_lengths(scope, None, hidden_fields), Ok)?;
                    if !should_stop(lengths.len()) && cached.is_none() {
                        cache.insert_lengths(key, &lengths, segment.get_row_count());
                    }
                    lengths
                }
            };
            total_length += match live_mask {
                Some(mask) => iterate_bits(mask).map(|offset| lengths[offset as usize]).sum(),
                None => lengths.iter().copied().sum(),
            };
            all_lengths.push(lengths);
        }
        Ok(Self { lengths: all_lengths, total_length })
    }

    pub fn get_length(&self, scope: &Scope<'_>, row: u32) -> u32 {
        self.lengths[scope.index as usize][(row - scope.rows.start) as usize]
    }
}

/// Returns the lengths of the rows of `scope`, with 0 for those outside `mask`.
fn read_lengths(scope: &Scope<'_>, mask: Option<&[u64]>, hidden_fields: &[String]) -> Result<Arc<[u32]>, Corruption> {
    let is_hidden = |name: &str| hidden_fields.iter().any(|hidden| hidden == name);
    let read_length = |row: u32| {
        if mask.is_some_and(|mask| !get_bit(mask, row - scope.rows.start)) || should_stop(300) {
            return Ok(0);
        }
        match scope.snapshot.read_layout(row)?.get_fields() {
            Some(fields) => {
                Ok(fields.iter().filter(|field| !is_hidden(&field.name)).map(|field| field.token_count).sum())
            }
            _ if is_hidden(PLAIN_TEXT_FIELD) => Ok(0),
            _ => scope.snapshot.read_length(row),
        }
    };
    scope.rows.clone().map(read_length).collect()
}
