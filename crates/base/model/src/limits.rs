//! The size limits of the public interface. A request past one of them fails with [`ErrorCode::TooLarge`].

use std::fmt::Display;

use crate::{Error, ErrorCode, Result};

/// The size of a request body.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// The array elements and object entries of a request body, which bound the memory of its parsed form.
pub const MAX_JSON_VALUES: usize = 200_000;
/// Those of a bulk line. Every document that patches can build has fewer, so it can be restored.
pub const MAX_BULK_LINE_VALUES: usize = 750_000;
/// The size of the documents in one response.
pub const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// The non-blank lines of a bulk request.
pub const MAX_BULK_LINES: usize = 1_000_000;
/// The size of a document's text, summed over its fields and chunks, and of a search's text.
pub const MAX_TEXT_BYTES: usize = 4 << 20;
/// The named fields of a document's text.
pub const MAX_TEXT_FIELDS: usize = 64;
/// The chunks of a document.
pub const MAX_CHUNKS: usize = 1000;
/// In a document with chunks, the sum of the chunks' vector components and the bytes of all texts, chunk ids and chunk
/// fields. Each takes at most 6 bytes as JSON, so every document that patches can build fits a request and can be restored.
pub const MAX_CHUNKED_ELEMENTS: usize = 5 << 20;
/// The size of a chunk's id.
pub const MAX_CHUNK_ID_BYTES: usize = 256;
/// The size of a text field's name.
pub const MAX_FIELD_NAME_BYTES: usize = 256;
/// The size of a document's metadata as JSON.
pub const MAX_METADATA_BYTES: usize = 1 << 20;
/// The size of a filter as JSON.
pub const MAX_FILTER_BYTES: usize = 1 << 20;
/// The conditions of a filter. An `$in` list is one condition.
pub const MAX_FILTER_CONDITIONS: usize = 1024;
/// The `$elemMatch` conditions of a filter, each of which parses the metadata of its candidates.
pub const MAX_ELEMENT_MATCHES: usize = 64;
/// The size of a filter's keys, counted once for each condition and with the path of any enclosing `$elemMatch`.
pub const MAX_FILTER_KEY_BYTES: usize = 4 << 20;
/// The nesting depth of objects and arrays in metadata and filters.
pub const MAX_NESTING_DEPTH: usize = 64;
/// The size of a document id.
pub const MAX_ID_BYTES: usize = 1024;
/// The size of a tenant's name.
pub const MAX_TENANT_BYTES: usize = 256;
/// The size of a collection's name.
pub const MAX_COLLECTION_NAME_BYTES: usize = 128;
/// The size of an idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
/// The API keys of a cluster.
pub const MAX_KEYS: usize = 50_000;
/// The size of an API key's name, scope and filter.
pub const MAX_KEY_BYTES: usize = 4096;
/// The length of a vector.
pub const MAX_DIMENSIONS: usize = 4096;
/// The shards of a collection.
pub const MAX_SHARDS: usize = 4096;
/// The shard numbers of a collection. A split takes two and adds one shard, so it never reaches this limit before [`MAX_SHARDS`].
pub const MAX_SHARD_IDS: usize = 2 * MAX_SHARDS;
/// The tokens of a search: enough for one per shard.
pub const MAX_TOKENS: usize = MAX_SHARDS;
/// The distinct terms of a search's text.
pub const MAX_QUERY_TERMS: usize = 4096;
/// The nesting depth of parentheses and negations in a text of the `query` syntax.
pub const MAX_QUERY_DEPTH: usize = 32;
/// A search's `offset + limit`, and its `rank_window`.
pub const MAX_RESULT_WINDOW: usize = 10_000;
/// The words of a search's text that are matched by prefix or with typing errors.
pub const MAX_EXPANDED_WORDS: usize = 32;
/// The size of a word or phrase in a synonym rule.
pub const MAX_SYNONYM_BYTES: usize = 256;
/// The size of one tenant's synonyms, with 24 bytes more for each word or phrase.
pub const MAX_SYNONYM_SET_BYTES: usize = 512 << 10;
/// The size of all synonyms of a cluster.
pub const MAX_CLUSTER_SYNONYM_BYTES: usize = 16 << 20;
/// The weight of a text field.
pub const MAX_FIELD_WEIGHT: f64 = 1000.0;
/// The weight of a ranking in a fusion.
pub const MAX_FUSION_WEIGHT: f64 = 1e6;
/// The fields of a sort order.
pub const MAX_SORT_FIELDS: usize = 8;
/// The facets of a search.
pub const MAX_FACETS: usize = 32;
/// The distinct values of a facet's key among the counted documents.
pub const MAX_FACET_VALUES: usize = 100_000;
/// The total size of those values.
pub const MAX_FACET_BYTES: usize = 4 << 20;
/// The ranges of a facet.
pub const MAX_FACET_RANGES: usize = 256;
/// The boosts of a search.
pub const MAX_BOOSTS: usize = 16;
/// The smallest weight of a boost.
pub const MIN_BOOST_WEIGHT: f64 = 0.001;
/// The largest weight of a boost.
pub const MAX_BOOST_WEIGHT: f64 = 1000.0;
/// The ratio of the largest to the smallest product of a search's boosts.
pub const MAX_BOOST_RATIO: f64 = 1e6;
/// The size of a highlight tag.
pub const MAX_HIGHLIGHT_TAG_BYTES: usize = 128;
/// The entries of a search's `include_fields`.
pub const MAX_INCLUDED_FIELDS: usize = 1024;
/// A request's `timeout_ms`.
pub const MAX_TIMEOUT_MS: usize = 3_600_000;

/// Returns about the greatest memory of a document in a collection whose vectors have `dimensions`.
pub fn compute_max_document_bytes(dimensions: usize) -> usize {
    let vector_bytes = size_of::<f32>() * (MAX_CHUNKS + 1) * dimensions;
    MAX_TEXT_BYTES + MAX_METADATA_BYTES + vector_bytes
}

/// Fails with [`ErrorCode::TooLarge`] if `value` exceeds `limit`. `quantity` is the subject of the message, such as
/// "the byte length of `id`".
pub fn check_limit(quantity: impl Display, value: usize, limit: usize) -> Result<()> {
    if value <= limit {
        return Ok(());
    }
    Err(Error::new(ErrorCode::TooLarge, format!("{quantity} is {value}, which exceeds the limit of {limit}")))
}

/// Returns the error of a read whose documents exceed [`MAX_RESPONSE_BYTES`].
pub fn create_response_size_error() -> Error {
    let message =
        format!("the documents exceed the limit of {MAX_RESPONSE_BYTES} bytes; use a smaller `limit` or fewer `ids`");
    Error::new(ErrorCode::TooLarge, message)
}
