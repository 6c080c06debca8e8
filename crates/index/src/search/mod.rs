//! One search over all of a node's views.

mod bm25;
mod query;

pub use bm25::Bm25;
pub use query::{Candidate, Candidates, KeywordCandidate, KeywordQuery, Query, Statistics, VectorQuery};
