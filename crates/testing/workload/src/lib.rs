//! Synthetic corpora, searches and writes as pure functions of a seed and an index.
//!
//! Any number of processes can therefore share one corpus without files, and a checker can recompute any document.
//!
//! ```
//! use raftsearch_workload::{Corpus, CorpusKind, CorpusSpec};
//!
//! let corpus = Corpus::new(CorpusSpec::new(CorpusKind::Helpdesk, 100_000));
//! let index = corpus.get_load_index(0);
//! let (key, content) = (corpus.get_key(index), corpus.generate_content(index));
//! let request = corpus.generate_search(0).request;
//! assert_eq!(content.vector.unwrap().to_f32().len(), 64);
//! assert!(!key.tenant.is_empty() && request.text.is_some());
//! ```
//!
//! Invariants:
//! - The initial documents have the indexes `0..document_count`, and each tenant owns a contiguous range of them.
//! - A document's id is its index in decimal.
//! - The write with index `w` that inserts a document gives it the index `document_count + w`.

mod corpus;
mod embedding;
mod growth;
mod random;
mod topic_model;
mod traffic;
mod vocabulary;

pub use corpus::{Corpus, CorpusKind, CorpusSpec, TenantIndex};
pub use embedding::embed_text;
pub use growth::{TENANT_CLASSES, TenantClass};
pub use random::Random;
pub use traffic::{Search, Write, WriteKind};
