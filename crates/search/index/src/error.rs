//! Errors.

use raftsearch_blockfile::Corruption;

/// The result of an operation on an index.
pub type Result<T, E = IndexError> = std::result::Result<T, E>;

/// A failed operation on an index.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// Stored data is damaged. The replica must be rebuilt from a peer.
    #[error(transparent)]
    Corruption(#[from] Corruption),
    /// A file operation failed. It is not transparent, so that the chain of sources has the [`std::io::Error`].
    #[error("{0}")]
    Io(#[from] std::io::Error),
    /// An argument does not fit the index. The index is intact.
    #[error("{0}")]
    InvalidArgument(String),
}
