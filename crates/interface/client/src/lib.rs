//! Rust client with failover, idempotent retries and sessions.
//!
//! ```no_run
//! use raftsearch_client::Client;
//! use raftsearch_client::model::{CollectionRequest, Content, DocumentKey, SearchRequest, Text};
//!
//! # async fn run() -> raftsearch_client::Result<()> {
//! let client = Client::new(["http://127.0.0.1:7701", "http://127.0.0.1:7702"])?;
//! client.create_collection("tickets", &CollectionRequest::new(64)).await?;
//! let session = client.open_collection("tickets").start_session();
//! let content = Content { text: Some(Text::Plain("refund not received".into())), ..Content::default() };
//! session.put(DocumentKey::new("", "42"), content).await?;
//! let response = session.search(SearchRequest { text: Some("refund".into()), ..SearchRequest::default() }).await?;
//! assert_eq!(response.hits[0].document.key.id, "42");
//! # Ok(())
//! # }
//! ```
//!
//! Invariants:
//! - All attempts of one write carry the same `Idempotency-Key`, so the write is applied at most once.
//! - A write is reported as refused only if no attempt can have been applied. Otherwise it is `outcome_unknown`.

mod client;
mod collection;
mod connector;
mod error;
mod path;
mod retry;
mod roles;
mod selection;
mod session;
mod tcp;
mod transport;

pub use client::{Client, ClientOptions};
pub use collection::Collection;
pub use connector::{Connector, create_connector};
pub use error::{ClientError, Result};
pub use raftsearch_model as model;
pub use selection::ScrollPage;
