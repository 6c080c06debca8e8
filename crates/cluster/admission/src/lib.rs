//! Load control: which work a node starts, delays, duplicates or refuses.
//!
//! - One queue shares the cores between tenants by their CPU time. Clients' requests enter it through [`Admission`], and
//!   the steps of searches and writes through [`SearchExecutor`], which also moves costly searches off the shared workers.
//! - [`PageLimiter`] bounds the memory of the pages of documents that are being read.
//! - [`NodeDelays`] and [`Penalty`] steer calls away from slow peers and unavailable replicas. [`NodeHealth`] limits the hedges.
//!
//! Invariant: a decision changes only when and where a request runs, or refuses it before it has an effect.
//!
//! The crate knows nothing of indexes, Raft or messages.

mod executor;
mod hedging;
mod node_delays;
mod node_health;
mod page_limiter;
mod penalty;
mod queue;
mod requests;
mod tenant_latencies;
mod tuning;
mod write_quotas;

pub use executor::{ExecutionError, SearchExecutor, SearchPermit, StepKind, StepRunner};
pub use hedging::{Hedge, StepProgress};
pub use node_delays::{NodeDelays, NodeLoad, is_far_behind};
pub use node_health::NodeHealth;
pub use page_limiter::PageLimiter;
pub use penalty::Penalty;
pub use requests::{Access, Admission, Bottleneck, Permit};
pub use tenant_latencies::{TenantLatencies, TenantLatency};
pub use tuning::search_cost;
pub use write_quotas::WriteQuotas;
