//! Load control: which work a node starts, delays, duplicates or refuses.
//!
//! - [`Admission`] limits the requests in progress that a node coordinates, fairly by tenant, and holds back a burst
//!   of writes while searches wait for the cores.
//! - [`Throttle`] delays bulk writes and flooding tenants while they raise the latency of searches.
//! - [`SearchExecutor`] shares the cores between tenants, and moves costly searches off the shared workers.
//! - [`PageLimiter`] bounds the memory of the pages of documents that are being read.
//! - [`NodeDelays`] and [`Penalty`] steer calls away from slow peers and unavailable replicas. [`NodeHealth`] limits the hedges.
//!
//! Invariant: a decision changes only when and where a request runs, or refuses it before it has an effect.
//!
//! The crate knows nothing of indexes, Raft or messages.

mod budget;
mod controller;
mod executor;
mod hedging;
mod node_delays;
mod node_health;
mod page_limiter;
mod penalty;
mod reduced_limit;
mod requests;
mod scheduler;
mod tenant_latencies;
mod throttle;
mod tuning;
mod write_limiter;
mod write_quotas;

pub use controller::{Access, Bottleneck};
pub use executor::{ExecutionError, SearchExecutor, StepKind, StepRunner};
pub use hedging::{Hedge, StepProgress};
pub use node_delays::{NodeDelays, NodeLoad, is_far_behind};
pub use node_health::NodeHealth;
pub use page_limiter::PageLimiter;
pub use penalty::Penalty;
pub use requests::{Admission, Permit};
pub use scheduler::SearchPermit;
pub use tenant_latencies::{TenantLatencies, TenantLatency};
pub use throttle::{Throttle, ThrottlePermit};
pub use tuning::search_cost;
pub use write_quotas::WriteQuotas;
