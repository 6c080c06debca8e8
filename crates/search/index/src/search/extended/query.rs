//! The parts of a query and of its answer that a plain search lacks.

use std::collections::BTreeMap;

use compact_str::CompactString;
use raftsearch_columns::FacetCounts;
use raftsearch_model::{Buckets, Cursor, SortField};
use raftsearch_textquery::TextQuery;
use serde::{Deserialize, Serialize};

use crate::Candidate;

/// What a [`crate::Query`] asks for beyond ORed terms and a vector.
///
/// The *matches* of a query are the live documents that satisfy its filter and `text`. Without `text`, they are all that
/// satisfy the filter, or none if the query has a vector ranking.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    /// The parsed text. Its patterns stand for the terms of the keyword ranking, if there is one.
    pub text: Option<TextQuery>,
    /// The id of a document that is in no result.
    pub excluded_id: Option<String>,
    /// Asks for the first matches in a sort order.
    pub sort: Option<SortQuery>,
    /// The metadata keys whose values are counted.
    pub facet_keys: Vec<String>,
    /// The buckets of each facet, with resolved times. It is empty if no facet has any.
    pub facet_buckets: Vec<Option<Buckets>>,
    /// Asks for tenants and their sizes, whatever the rest of the query.
    pub tenants: Option<TenantQuery>,
}

/// A request for the first matches in a sort order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SortQuery {
    /// The order, before ids.
    pub fields: Vec<SortField>,
    /// The position that the matches follow.
    pub after: Option<Cursor>,
    /// The most matches to return.
    pub limit: usize,
}

/// A request for the first tenants in order of name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TenantQuery {
    /// The name that the tenants follow.
    pub after: String,
    /// The most tenants to return.
    pub limit: usize,
}

/// The answer to an [`Extension`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The number of matches.
    pub match_count: u64,
    /// For each facet key, its values among the matches.
    pub facets: Vec<FacetCounts>,
    /// The first matches in the sort order, with their sort keys. Their scores are 0 without a keyword query.
    pub sorted: Vec<(Vec<u8>, Candidate)>,
    /// The vector candidates that are no matches, by id. Only the coordinator knows which of them are in the window.
    pub neighbors: BTreeMap<CompactString, Neighbor>,
    /// The live documents of each listed tenant that has any.
    pub tenants: BTreeMap<String, u64>,
}

/// The metadata of a vector candidate that an [`Extension`] asks about.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Neighbor {
    /// The key in the sort order.
    pub sort_key: Vec<u8>,
    /// For each facet key, the document's values.
    pub facets: Vec<FacetCounts>,
}
