//! Keeps a node from accepting an API key whose revocation it has missed.
//!
//! A node trusts its keys for a lease, which it renews through the metadata group or, while that has no majority, through
//! a majority of all nodes. A revocation returns when every node has applied it, or when a majority has and the leases
//! of the others have ended. The options are in `journal/access-control.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Error, ErrorCode, LogIndex, Result};
use raftsearch_protocol::services::REVOCATION_SERVICE;
use raftsearch_runtime::Instant;
use raftsearch_transport::Lane;

use crate::member::Member;

const LEASE: Duration = Duration::from_secs(5);
/// What a revocation adds to [`LEASE`] for clocks that run at different rates.
const LEASE_MARGIN: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node waits for the metadata group, and then for the other nodes.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The instant, in nanoseconds, until which the catalog has every revocation that has returned.
#[derive(Default)]
pub(crate) struct KeyLease(AtomicU64);

impl KeyLease {
    pub fn is_valid(&self, now: Instant) -> bool {
        now.as_nanos() < self.0.load(Ordering::Acquire)
    }
}

pub(crate) fn register_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(REVOCATION_SERVICE, move |request| {
        if let Some(member) = weak_member.upgrade() {
            request.responder.respond(&member.get_revocation_index().to_le_bytes());
        }
    });
}

/// Renews the lease ahead of the requests that need it.
pub(crate) async fn keep_key_lease(member: &Member) -> Infallible {
    loop {
        let next_renewal = member.runtime.sleep(RENEWAL_INTERVAL);
        if !member.catalog.get_state().api_keys.is_empty() {
            member.renew_key_lease().await;
        }
        next_renewal.await;
    }
}

impl Member {
    /// Returns whether the lease was renewed.
    pub async fn renew_key_lease(&self) -> bool {
        let start = self.runtime.now();
        let is_current = self.sync_catalog(start + CALL_TIMEOUT).await || {
            let indexes = self.collect_revocation_indexes().await;
            let own_index = self.get_revocation_index();
            indexes.iter().flatten().all(|&index| index <= own_index)
                && indexes.iter().flatten().count() > indexes.len() / 2
        };
        if is_current {
            self.key_lease.0.fetch_max((start + LEASE).as_nanos(), Ordering::Release);
        }
        is_current
    }

    /// Returns once no node accepts a key whose revocation this node has applied.
    pub async fn wait_until_revocations_hold(&self, deadline: Instant) -> Result<()> {
        let own_index = self.get_revocation_index();
        let mut lease_end = None;
        loop {
            let indexes = self.collect_revocation_indexes().await;
            let applied_count = indexes.iter().flatten().filter(|&&index| index >= own_index).count();
            let now = self.runtime.now();
            if applied_count > indexes.len() / 2 {
                lease_end.get_or_insert(now + LEASE + LEASE_MARGIN);
            }
            if applied_count == indexes.len() || lease_end.is_some_and(|lease_end| now >= lease_end) {
                return Ok(());
            }
            if now >= deadline {
                let message = format!(
                    "the revocation is committed, but only {applied_count} of {} nodes have confirmed it; the others \
                     may accept the key until they reach the metadata group",
                    indexes.len()
                );
                return Err(Error::new(ErrorCode::OutcomeUnknown, message));
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    fn get_revocation_index(&self) -> LogIndex {
        self.catalog.snapshot.load().state.last_revocation_index
    }

    /// Returns the index of each node's latest revocation, or `None` for a node that does not answer.
    async fn collect_revocation_indexes(&self) -> Vec<Option<LogIndex>> {
        let (state, deadline) = (self.catalog.get_state(), self.runtime.now() + CALL_TIMEOUT);
        let calls = state.nodes.keys().map(|&node| async move {
            if node == self.config.id {
                return Some(self.get_revocation_index());
            }
            let call = self.multiraft.get_transport().call(node, Lane::Request, REVOCATION_SERVICE, &[], deadline);
            Some(LogIndex::from_le_bytes(call.await.ok()?[..].try_into().ok()?))
        });
        join_all(calls).await
    }
}
