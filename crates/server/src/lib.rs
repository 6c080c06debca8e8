//! The HTTP interface of a node: routes, JSON errors, limits, metrics and the OpenAPI document.
//!
//! Invariants:
//! - Every error response to a well-formed HTTP request has the JSON form of [`raftsearch_model::Error`].
//! - A body is parsed as JSON whatever its `Content-Type`. A large one is parsed off the async workers.
//! - The bodies that are in progress have a bounded total size.
//! - Each route is declared once, so the router and the OpenAPI document cannot differ.
//!
//! This crate is not simulated, so it uses Tokio directly.

mod body;
mod connection;
mod extract;
mod monitoring;
mod response;
mod routes;
mod state;

pub use connection::{bind_listener, serve};
pub use monitoring::MetricsRecorder;
pub use routes::generate_openapi;
