//! The HTTP interface of a node: routes, JSON errors, access control, limits, metrics and the OpenAPI document.
//!
//! Invariants:
//! - Every error response to a well-formed HTTP request has the JSON form of [`raftsearch_model::Error`].
//! - A body is parsed as JSON whatever its `Content-Type`. A large one is parsed off the async workers.
//! - The large requests and responses that are in progress have a bounded total size.
//! - No route encodes or sends a large response by itself: `delivery` does, whatever the route.
//! - A request's deadline counts from its arrival, without the time that its client takes to send the body.
//! - Every route under `/v1` authenticates its caller before it reads a large body, and authorizes it before it acts.
//! - Each route is declared once, so the router and the OpenAPI document cannot differ.
//!
//! This crate is not simulated, so it uses Tokio directly.

mod authentication;
mod authorization;
mod body;
mod config;
mod connection;
mod connection_memory;
mod deadline;
mod delivery;
mod extract;
mod idle_connections;
mod monitoring;
mod refusals;
mod request_log;
mod response;
mod routes;
mod slow_search;
mod state;
mod suspension;

pub use authentication::AdminKeys;
pub use config::{Security, ServerConfig};
pub use connection::serve;
pub use monitoring::MetricsRecorder;
pub use routes::generate_openapi;
