//! Brute-force ranking that search results are checked against.
//!
//! [`Oracle::rank`] computes the answer to a search from the documents that it saw, and [`Oracle::check`] tells whether
//! given hits are a right answer. [`Oracle::evaluate_batch`] does the same for many searches over a stream of documents
//! that need not fit in memory. [`check_history`] checks a record of concurrent requests against the product's promises.
//!
//! Invariant: scoring, filtering and fusion are written here from their definitions, without any index. Only the data
//! model and the analyzer are shared with the product.

mod batch;
mod check;
mod filter;
mod history;
mod ranking;
mod scoring;

pub use batch::{Case, DocumentSource, Oracle};
pub use check::{Evaluation, ExpectedHit, Mismatch};
pub use filter::{SortedDocument, compare_documents, matches_filter};
pub use history::{
    Call, Condition, Event, FeedReader, History, Period, Verdict, Violation, ViolationKind, check_history,
    compute_routing_key, is_read_outage,
};
pub use scoring::compute_vector_score;
