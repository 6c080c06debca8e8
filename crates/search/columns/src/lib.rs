//! Metadata columns, and filters, facets and sort keys on them.
//!
//! A document's metadata is flattened into `(column, value)` pairs. A column is a dotted path; a list contributes each
//! of its elements. Values are encoded so that bytewise order is their order, and a [`CompiledFilter`] is therefore a
//! Boolean tree over sets of byte ranges. It is evaluated on a [`ParsedRow`] in a memtable, and on sorted dictionaries
//! and arrays of ordinals ([`ColumnsReader`]) in a segment.
//!
//! Invariants:
//!
//! - Both forms give the same answer for every filter, because they share the encoding and the ranges.
//! - The bytes of a section depend only on its rows and its version, and its size is linear in the size of their metadata.
//! - Sections of both versions give the same answers. Version 2 only adds columns that make some of them faster.
//! - No section, however damaged, causes a panic.

mod buckets;
mod column;
mod document_filter;
mod facet;
mod filter;
mod flatten;
mod format;
mod group;
mod reader;
mod row;
mod row_values;
mod scan;
mod sort;
mod times;
mod timestamps;
mod value;
mod value_counts;
mod version1;
mod writer;

pub use buckets::FacetCounter;
pub use column::find_partition_point;
pub use document_filter::{DocumentFilter, ElementFilter, IdFilter};
pub use facet::{FacetCounts, FacetKey};
pub use filter::CompiledFilter;
pub use group::{GroupKey, RowGroups};
pub use reader::ColumnsReader;
pub use row::ParsedRow;
use row_values::RowValues;
pub use sort::{SortInputs, SortOrder};
pub use times::{OrdinalSteps, RowTimes, TimeKey};
pub use writer::ColumnsWriter;
