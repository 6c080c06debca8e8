//! Vector storage for segments and memtables, and top-k similarity search over many of them at once.
//!
//! Each vector is stored at three precisions. A search passes a row to the next precision only while the upper bound
//! of its score reaches the threshold, which is a lower bound of the k-th best score among all sources:
//!
//! | Precision | Size | Content | Read for |
//! |---|---|---|---|
//! | code | 2 bits, and again 1 bit, per dimension | the rotated residual | every matching row of a dense range |
//! | byte row | 8 bits per dimension | the rotated residual | a few times k rows, and every scattered row |
//! | vector | 32, 16 or 8 bits per dimension | the vector as written | about k rows |
//!
//! A tenant with thousands of vectors in a segment has inverted lists instead of codes: its rows are clustered, and
//! each is stored as the signs of its offset from its centroid. A search scans the most promising blocks of
//! the lists, as many as the build has found necessary.
//!
//! Where the segments exceed the memory, a [`DocumentRanking`] reads no byte rows. It orders the rows by the estimates
//! from their codes and lists, and reads the vectors of the best.
//!
//! [`TenantVectors`] has the lists and byte rows of one tenant's rows in many segments, in memory.
//!
//! A residual is the vector, normalized under cosine, minus the center of its partition. The rotation is a fixed
//! pseudo-random orthogonal transform, so the quantization error has a known standard deviation for any data.
//! Difficult data therefore costs time instead of recall.
//!
//! Invariants:
//! - Stored bytes, scores and search results are identical on every CPU, and no search affects a later one.
//! - Every returned score is [`VectorSpace::compute_score`] of the query and the vector as written.
//! - A search returns at least min(`limit`, matching rows that have a vector) hits.
//! - Damaged bytes cause an error, never a panic.
//!
//! The crate knows nothing of documents, tenants' names, filters or files.

mod append_buffer;
mod encoding;
mod kernels;
mod lists;
mod memtable;
mod rotation;
mod search;
mod segment;
mod space;
mod stored;
mod tenant;

pub use kernels::InstructionSet;
pub use memtable::MemtableVectors;
pub use search::{
    BatchFilter, DocumentRanking, Estimates, RowEstimate, RowFilter, SearchCounters, SourceCorruption, VectorHit,
    VectorReader, VectorSearch,
};
pub use segment::{SegmentVectors, SegmentVectorsWriter};
pub use space::{MAX_DIMENSIONS, VectorSpace};
pub use tenant::{TenantVectors, TenantVectorsWriter};
