//! The optional parts of a search and of its response.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Buckets, Scalar};

/// Weights of named text fields. A field that is not listed has weight 1, and one of weight 0 is not searched.
pub type FieldWeights = BTreeMap<String, f64>;

/// The name under which a text that is one string is weighted, restricted and highlighted.
pub const PLAIN_TEXT_FIELD: &str = "text";

/// How a search's text is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Syntax {
    /// Only words; punctuation has no meaning.
    #[default]
    Plain,
    /// Also `"phrases"`, `-exclusions`, `field:term` and `prefix*`. No input is a syntax error.
    Simple,
    /// Also `AND`, `OR`, `NOT`, parentheses, and tests of metadata such as `status:open` and `priority:>=3`.
    Query,
}

/// How the words of a search's text combine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Operator {
    /// A document needs one of the words.
    #[default]
    Or,
    /// A document needs all of the words.
    And,
    /// A document needs the whole text in one piece. It is the default of deletions, and no search has it.
    #[serde(skip)]
    Whole,
}

/// How many typing errors a word may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fuzziness {
    /// At most this many insertions, deletions, substitutions and transpositions.
    Edits(u8),
    /// None below 3 characters, one below 6, otherwise two.
    Auto,
}

impl Default for Fuzziness {
    fn default() -> Self {
        Self::Edits(0)
    }
}

/// How a search's text is matched. The default ORs its exact terms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TextOptions {
    /// How the text is read.
    pub syntax: Syntax,
    /// How its words combine.
    pub operator: Operator,
    /// Whether the last word also matches the terms that start with it.
    pub prefix: bool,
    /// How many typing errors a word may have.
    pub fuzziness: Fuzziness,
    /// Replaces the collection's field weights. See [`crate::CollectionSettings::add_default_weights`].
    pub field_weights: Option<FieldWeights>,
}

/// What each ranking's contribution to a hybrid score is multiplied by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct FusionWeights {
    /// The weight of the keyword ranking; by default 1.
    pub keyword: f64,
    /// The weight of the vector ranking; by default 1.
    pub vector: f64,
}

impl Default for FusionWeights {
    fn default() -> Self {
        Self { keyword: 1.0, vector: 1.0 }
    }
}

/// The direction of a [`SortField`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum Direction {
    /// The smallest value first. A list sorts by its smallest element.
    #[serde(rename = "asc")]
    Ascending,
    /// The largest value first. A list sorts by its largest element.
    #[serde(rename = "desc")]
    Descending,
}

/// One level of a sort order. Documents without a value, or with null, come last in both directions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortField {
    /// The dotted path of a metadata key, or one of the names of [`SortSource`].
    pub key: String,
    /// The direction.
    pub direction: Direction,
}

/// Where the values of a [`SortField`] come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SortSource {
    /// A metadata key.
    Metadata,
    /// `id` or `_id`: the metadata key of that name, and the id among the documents that lack it.
    MetadataOrId,
    /// `$id`: the document's id.
    Id,
    /// `_score`: the hit's score.
    Score,
}

impl SortField {
    /// Returns what `key` names.
    pub fn get_source(&self) -> SortSource {
        match self.key.as_str() {
            "id" | "_id" => SortSource::MetadataOrId,
            crate::ID_KEY => SortSource::Id,
            "_score" => SortSource::Score,
            _ => SortSource::Metadata,
        }
    }
}

/// A document's position in a sort order. Positions compare in that order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// The encoded values of the sort fields.
    pub sort_key: Vec<u8>,
    /// The document's id, which breaks ties.
    pub id: String,
}

/// A request for the most frequent values of a metadata key, or for its counts in buckets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FacetRequest {
    /// The dotted path of the key.
    pub key: String,
    /// The most values to return. All buckets are returned.
    pub limit: usize,
    /// Replaces `key` in the response.
    pub name: Option<String>,
    /// What is counted instead of distinct values.
    pub buckets: Option<Buckets>,
}

impl FacetRequest {
    /// Returns a request for the `limit` most frequent values of `key`.
    pub fn new(key: impl Into<String>, limit: usize) -> Self {
        Self { key: key.into(), limit, name: None, buckets: None }
    }

    /// Returns a request for the counts of `key` in `buckets`.
    pub fn from_buckets(key: impl Into<String>, buckets: Buckets) -> Self {
        Self { buckets: Some(buckets), ..Self::new(key, usize::MAX) }
    }

    /// Returns the facet's key in the response.
    pub fn get_name(&self) -> &str {
        self.name.as_ref().unwrap_or(&self.key)
    }
}

/// The most frequent values of a metadata key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Facet {
    /// The [`FacetRequest::get_name`].
    pub key: String,
    /// Each value and the documents that have it, by descending count and then by ascending value. For buckets, see
    /// [`Buckets::label_counts`].
    pub counts: Vec<(Scalar, u64)>,
}

/// How the matches in a hit's text are shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct HighlightOptions {
    /// Inserted unescaped before each match; by default `<em>`.
    pub pre_tag: String,
    /// Inserted unescaped after each match; by default `</em>`.
    pub post_tag: String,
    /// The approximate length of a fragment in characters, or 0 for the whole field; by default 150.
    pub fragment_size: usize,
    /// The most fragments per field; by default 3.
    pub max_fragments: usize,
}

impl Default for HighlightOptions {
    fn default() -> Self {
        Self { pre_tag: "<em>".into(), post_tag: "</em>".into(), fragment_size: 150, max_fragments: 3 }
    }
}

/// For each text field with a match, its fragments as HTML, in the order of the text.
pub type Highlights = BTreeMap<String, Vec<String>>;
