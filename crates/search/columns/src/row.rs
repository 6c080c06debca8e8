//! The metadata of one row of a memtable.

use std::iter::from_fn;

use raftsearch_model::{FormatVersion, Metadata};
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::CompiledFilter;
use crate::filter::{Node, ValueSet, is_period_within};
use crate::flatten::flatten_json;
use crate::value::{ColumnKey, convert_to_instant};

/// The version whose rules flatten a row. Segments of version 3 and later are written from parsed rows, so a later version
/// that changes those rules has to pass its shard's version instead.
const PARSED_VERSION: FormatVersion = FormatVersion::V5;
/// A length byte of this value is followed by the length as a `u32`.
const LONG_LENGTH: u8 = u8::MAX;
/// One condition on a row of this size is so quick that the caller's checks for an interruption suffice.
const MAX_UNCHECKED_BYTES: usize = 512;

/// One row's metadata in the form that filters evaluate.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ParsedRow {
    /// A Bloom filter of the row's `(column, value)` pairs. It rejects most rows without reading `entries`.
    signature: u64,
    /// For each value: its column key, its length and its bytes.
    entries: Box<[u8]>,
}

impl ParsedRow {
    /// Parses `metadata`.
    pub fn new(metadata: &Metadata) -> Self {
        Self::from_json(ColumnKey::ROOT, metadata.as_json())
    }

    /// Parses metadata that has only the value `json`, at the path `root`.
    pub(crate) fn from_json(root: ColumnKey, json: &str) -> Self {
        let mut signature = 0;
        let mut entries = SmallVec::<[u8; 256]>::new();
        flatten_json(root, json, PARSED_VERSION, &mut Vec::with_capacity(64), |column, value| {
            signature |= compute_signature(column, value);
            entries.extend_from_slice(&column.hash.to_le_bytes());
            if value.len() < usize::from(LONG_LENGTH) {
                entries.push(value.len() as u8);
            } else {
                entries.push(LONG_LENGTH);
                entries.extend_from_slice(&(value.len() as u32).to_le_bytes());
            }
            entries.extend_from_slice(value);
        });
        Self { signature, entries: entries.as_slice().into() }
    }

    /// Returns whether the row satisfies `filter`.
    #[inline]
    pub fn matches(&self, filter: &CompiledFilter) -> bool {
        filter.may_match(self.signature) && self.matches_node(&filter.root)
    }

    /// Starts loading what [`Self::matches`] reads after the signature.
    #[inline]
    pub fn prefetch_values(&self) {
        raftsearch_blockfile::prefetch_slice(&self.entries[..self.entries.len().min(MAX_UNCHECKED_BYTES)]);
    }

    /// Returns the argument of [`CompiledFilter::may_match`], for callers that keep signatures in a dense array.
    pub fn get_signature(&self) -> u64 {
        self.signature
    }

    /// Iterates over the hash of each value's column.
    pub fn iterate_column_hashes(&self) -> impl Iterator<Item = u64> {
        self.iterate_entries().map(|(hash, _)| hash)
    }

    /// Returns the bytes that the row holds on the heap.
    pub fn get_heap_bytes(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    fn matches_node(&self, node: &Node) -> bool {
        match node {
            _ if self.entries.len() > MAX_UNCHECKED_BYTES && should_stop(self.entries.len()) => false,
            Node::Condition { column, values } => self.has_value(*column, values),
            _ => self.matches_compound_node(node),
        }
    }

    fn has_value(&self, column: ColumnKey, values: &ValueSet) -> bool {
        self.iterate_entries().any(|(hash, value)| hash == column.hash && values.contains(value))
    }

    #[inline(never)]
    fn matches_compound_node(&self, node: &Node) -> bool {
        match node {
            Node::And(nodes) | Node::Or(nodes) if should_stop(nodes.len() * MAX_UNCHECKED_BYTES / 4) => false,
            Node::And(nodes) => nodes.iter().all(|node| self.matches_node(node)),
            Node::Or(nodes) => nodes.iter().any(|node| self.matches_node(node)),
            Node::Not(node) => !self.matches_node(node),
            Node::Condition { column, values } => self.has_value(*column, values),
            Node::Instants { instant_columns, values, .. } => {
                let hashes = instant_columns.map(|column| column.hash);
                self.iterate_entries().any(|(hash, value)| hashes.contains(&hash) && values.contains(value))
            }
            Node::Periods { column, days } => {
                self.iterate_entries().any(|(hash, value)| hash == column.hash && is_period_within(value, days))
            }
            Node::Strings { column, values } => self.iterate_entries().any(|(hash, value)| {
                hash == column.hash && values.contains(value) && convert_to_instant(value).is_none()
            }),
        }
    }

    /// Returns each value with its column's [`ColumnKey::hash`].
    pub(crate) fn iterate_entries(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut remaining = &self.entries[..];
        from_fn(move || {
            let (key, rest) = remaining.split_first_chunk()?;
            let (length, rest) = match rest.split_first()? {
                (&LONG_LENGTH, rest) => {
                    rest.split_first_chunk().map(|(bytes, rest)| (u32::from_le_bytes(*bytes), rest))?
                }
                (&length, rest) => (length.into(), rest),
            };
            let (value, rest) = rest.split_at(length as usize);
            remaining = rest;
            Some((u64::from_le_bytes(*key), value))
        })
    }
}

/// Returns the bits that `value` of `column` sets in a row's signature.
pub(crate) fn compute_signature(column: ColumnKey, value: &[u8]) -> u64 {
    let hash = xxh3_64_with_seed(value, column.hash);
    1 << (hash % 64) | 1 << (hash / 64 % 64) | 1 << (hash / 4096 % 64)
}
