//! Sends searches and writes, and checks every response.

mod closed_loop;
mod open_loop;
mod rate_search;
mod response;
mod search;
mod write;

pub(crate) use open_loop::Rates;
pub(crate) use rate_search::RateSearch;
pub(crate) use write::{Backoff, UNRESOLVED_WRITE};
