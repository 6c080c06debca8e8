//! The JSON forms of the HTTP interface, shared by the server and the client.
//!
//! Each `*Json` type defines one form and its OpenAPI schema. The `encode_*` and `decode_*` functions convert between
//! bytes and the types of this crate, and borrow instead of copying where they can. A request with an unknown field is
//! refused; a response with one is accepted. In a request, `null` means the same as an absent field.

mod access;
mod boost;
mod chunks;
mod cluster;
mod data;
mod deletion;
mod document;
mod document_chunk;
mod error;
mod export;
mod facet_request;
mod feed;
mod filter;
mod filter_format;
mod key_copies;
mod packed;
mod parse;
mod patch;
mod search;
mod search_options;
mod search_response;
mod shard_feed;
mod strict;
mod strings;
mod text;
mod tokens;
mod value;
mod vector;
mod write;

pub use access::*;
pub use chunks::*;
pub use cluster::*;
pub use data::*;
pub use deletion::*;
pub use document::*;
pub use error::*;
pub use export::*;
pub use feed::*;
pub use filter::*;
pub use filter_format::format_filter;
pub use key_copies::*;
pub use parse::*;
pub use patch::*;
pub use search::*;
pub use search_response::*;
pub use shard_feed::*;
pub use strings::replace_lone_surrogates;
pub use text::TextSchema;
pub use tokens::*;
pub use value::check_value_count;
pub use vector::{VectorSchema, round_component};
pub use write::*;
