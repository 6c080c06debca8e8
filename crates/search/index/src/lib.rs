//! One replica's documents and its keyword, vector and metadata indexes.
//!
//! An [`Index`] is a memtable and a few immutable segments. One row holds a document's text, metadata and
//! vector, and refers to the vectors of its chunks. Deletions and metadata patches are logs beside the rows. The single writer publishes immutable [`View`]s,
//! and a [`SearchPlan`] searches any number of views under one threshold. A [`CombinedIndex`] makes that faster for many
//! small shards.
//!
//! Invariants:
//!
//! - Seals and merges depend on the log alone, and a segment's bytes on its documents alone. Only the moment at which a
//!   background build finishes differs between replicas, and neither keyword results nor the digest show it.
//! - A view never changes, and neither readers nor the writer wait for each other.
//! - BM25 statistics count exactly the tenant's live documents, and the keyword ranking is exact. A term is identified
//!   by a 64-bit hash; tenants and ids are compared in full.
//! - Segments are read through a [`BlockCache`], which verifies each block whenever it loads it. Every read is inside a
//!   `ReadScope`, and no public function returns a borrow of a segment. No stored bytes cause a panic.
//!
//! The crate knows nothing of Raft or the network.

mod best_chunks;
mod bitmap;
mod build;
mod changes;
mod chunk_vectors;
mod chunked_array;
mod combined;
mod digest;
mod error;
mod export;
mod feed;
mod fetch;
mod files;
mod hashing;
mod history;
mod length_sum;
mod live_counts;
mod memory;
mod memtable;
mod open_files;
mod posting;
mod retention;
mod routing_keys;
mod row_sizes;
mod search;
mod segment;
mod selector;
mod source;
mod tenant_index;
mod text;
mod text_scan;
mod verdict_cache;
mod view;
mod writer;

pub use best_chunks::ChunkSelection;
pub use combined::{CombinedIndex, Suspension};
pub use error::{IndexError, Result};
pub use fetch::{DocumentParts, HitLocation, prefetch_hits};
pub use files::{SEGMENT_SUFFIX, STATE_SUFFIX, verify_file};
pub use open_files::OpenFiles;
pub use raftsearch_blockfile::BlockCache;
pub use routing_keys::{RoutingKeyCache, SegmentRoutingKeys};
pub use search::{
    Bm25, Candidate, Candidates, Extension, HitDetails, HitIdentity, KeywordCandidate, KeywordQuery, Neighbor, Query,
    RankingOptions, SearchPlan, SortQuery, Statistics, Summary, TenantQuery, VectorQuery, compute_node_limit,
    find_tie_end,
};
pub use segment::replica_checksum::ReplicaChecksum;
pub use selector::Selector;
pub use text_scan::{TextScanPage, TextScanQuery};
pub use verdict_cache::VerdictCache;
pub use view::{IndexReader, RowAddress, StorageSummary, View};
pub use writer::{Backlog, BuildLimiter, Checkpoint, CheckpointJob, Index, IndexOptions};
