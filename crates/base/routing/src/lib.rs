//! The map from documents and tenants to shards and Raft groups.
//!
//! A [`KeyLayout`] gives each document a routing key, and each shard of a [`ShardMap`] owns one range of those keys. A
//! tenant's [`Span`] is the keys that its documents can have, with the shards that own them.
//!
//! Invariants:
//! - A shard's id, range and group never change, and ids are never reused. Groups ascend with the ids.
//! - A shard is *live* unless it is the parent of another. The ranges of the live shards partition the keys, so their
//!   ids may be sparse. A table by shard has [`ShardMap::get_id_limit`] rows.
//! - The routing key of a document never changes within a layout, because stored data depends on it.

mod boundaries;
mod layout;
mod lineage;
mod shard_map;
mod shard_range;
mod span;
mod split;
mod stale_route;

pub use boundaries::TenantSizes;
pub use layout::KeyLayout;
pub use lineage::{Lineage, ReplacedGeneration, TokenTranslator};
pub use shard_map::{InvalidShardMap, ShardEntry, ShardMap, TenantRouter};
pub use shard_range::is_key_in_range;
pub use span::Span;
pub use split::choose_cut;
pub use stale_route::StaleRoute;
