//! Documents, filters, tokens, requests and errors.
//!
//! The `serde` implementations of these types define their binary form in the log and between nodes, unless a type
//! says that it is JSON. The [`json`] module has the forms of the HTTP interface, and [`limits`] has its size limits.

mod access;
mod boost;
mod buckets;
mod chunk;
mod cluster;
mod collection;
mod content_encoding;
mod deletion;
mod document;
mod edit;
mod error;
mod expected_version;
mod export;
mod extended_flag;
mod feed;
mod filter;
mod filter_resolution;
mod format;
mod hidden_fields;
mod history;
mod indexed_list;
pub mod json;
mod json_tree;
pub mod limits;
mod metadata_editor;
mod page_cursor;
mod period;
mod profile;
mod recovery;
mod reindex;
mod relative_time;
mod resource;
mod restore;
mod role;
mod routing;
mod search;
mod search_options;
mod shard_feed;
mod shared_tenant;
mod synonyms;
pub mod tagged;
mod text_condition;
mod timestamp;
mod token;
mod upgrade;
mod validation;
mod validation_options;
mod vector;
mod vector_encoding;
mod write;

pub use access::*;
pub use boost::*;
pub use buckets::*;
pub use chunk::{Chunk, ChunkedSize, DEFAULT_CHUNK_FIELD, IncludedChunks, merge_chunks};
pub use cluster::*;
pub use collection::*;
pub use deletion::*;
pub use document::*;
pub use edit::*;
pub use error::*;
pub use expected_version::ExpectedVersion;
pub use export::*;
pub use extended_flag::ExtendedFlag;
pub use feed::*;
pub use filter::*;
pub use format::*;
pub use hidden_fields::HiddenFields;
pub use history::*;
pub use json_tree::{JsonObject, JsonTree, WideIntegers};
pub use metadata_editor::{EditRefusal, MetadataEditor};
pub use page_cursor::{IdHash, hash_hit_id};
pub use period::Period;
pub use profile::*;
pub use recovery::*;
pub use reindex::*;
pub use resource::get_resource_kind;
pub use restore::*;
pub use role::*;
pub use routing::{KeyRange, Routing, RoutingKey, SplitId, SplitResult};
pub use search::*;
pub use search_options::*;
pub use shard_feed::*;
pub use shared_tenant::*;
pub use synonyms::{SynonymPage, SynonymRule, SynonymSet, TenantSynonyms};
pub use text_condition::TextCondition;
pub use timestamp::Timestamp;
pub use token::*;
pub use upgrade::*;
pub use validation::check_collection_name;
pub use vector::*;
pub use vector_encoding::{EncodedVector, VectorEncoding};
pub use write::*;

/// A node's id, as the operator gave it.
pub type NodeId = u64;
/// A shard's id within one generation of its collection. It is never reused.
pub type ShardId = u32;
/// A collection's unique id. A collection that is dropped and created again has a new one.
pub type CollectionId = u64;
/// A position in a shard's log. A document's version is the log index of its last write.
pub type LogIndex = u64;
