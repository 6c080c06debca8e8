//! Keeps a standby collection equal to its source with ordinary puts and deletes, and promotes it.
//!
//! It reaches both collections through [`CollectionApi`], so the simulator runs it too. `journal/design/standby.md` has the
//! argument.
//!
//! Invariants:
//! - Order: one task owns each shard of the source, and reads it only after its previous write has a result. Each session
//!   begins under a new id, which fences the writes of all earlier ones.
//! - Bounded loss: each document of the standby has a state that it had in the source at or after `replicated_until`.
//! - History: the checkpoint has the token of a page before the page is written, and every read checks it. So the follower
//!   stops if the source has lost anything that the standby may have.

mod api;
mod checkpoint;
mod comparison;
mod pages;
mod progress;
mod promotion;
mod session;
mod settings;
mod takeover;

use std::time::Duration;

use raftsearch_model::{Error, Result, ShardChangesRequest};
use raftsearch_runtime::Runtime;

pub use crate::api::CollectionApi;
pub use crate::checkpoint::{Checkpoint, CheckpointStore};
pub use crate::promotion::{Promotion, promote_with_loss};
use crate::session::{Interruption, Session};

/// How often and how much a follower reads.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The time between two reads of a shard that has no further changes. All other intervals are multiples of it.
    pub poll_interval: Duration,
    /// The most changes, hashes or keys of one shard in a request.
    pub page_limit: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { poll_interval: Duration::from_millis(500), page_limit: 10_000 }
    }
}

/// The follower of one collection, or of one of its tenants.
pub struct Follower<'a, Api, Store> {
    /// The clock and the random numbers.
    pub runtime: &'a Runtime,
    /// The collection that is read.
    pub source: &'a Api,
    /// The collection that is written. It is created if it does not exist.
    pub standby: &'a Api,
    /// The only tenant.
    pub tenant: Option<&'a str>,
    /// Where the checkpoint is saved.
    pub store: &'a Store,
    /// The pace.
    pub pace: Pace,
}

impl<Api: CollectionApi, Store: CheckpointStore> Follower<'_, Api, Store> {
    /// Follows the source from `checkpoint` on, and returns once the standby has been promoted. It outlasts outages, and fails
    /// only if an operator has to decide. The future may be dropped at any time.
    pub async fn run(&self, mut checkpoint: Checkpoint) -> anyhow::Result<()> {
        let mut interruption = None;
        while let Some(id) = self.take_over(&mut checkpoint, interruption.is_none()).await? {
            let session = Session::new(self, id, checkpoint);
            let cause = session.run(interruption == Some(Interruption::Reindex)).await;
            if let Interruption::Divergence(error) = cause {
                session.report_divergence().await;
                anyhow::bail!(
                    "the source has lost writes of which the standby may have the only copy ({error}); promote the standby, or \
                     discard those writes with `demote` and follow again"
                );
            }
            checkpoint = session.into_checkpoint();
            if cause == Interruption::StandbyLoss {
                tracing::warn!("the standby has lost writes, so all documents are compared");
                checkpoint.forget_standby();
            }
            if cause == Interruption::Replacement {
                self.runtime.sleep(self.pace.poll_interval).await;
            }
            interruption = Some(cause);
        }
        self.repeat_last_purge(&mut checkpoint).await
    }

    /// A purge of the source may have returned just before the promotion. The source may also be gone.
    async fn repeat_last_purge(&self, checkpoint: &mut Checkpoint) -> anyhow::Result<()> {
        let purge_index = self.source.get_role(self.tenant).await.ok().and_then(|status| status.last_purge_index);
        if purge_index.is_some() && purge_index != checkpoint.purge_index {
            self.retry_outages("purge the promoted collection", async || self.standby.purge().await).await?;
            checkpoint.purge_index = purge_index;
            self.store.save_checkpoint(checkpoint).await?;
        }
        Ok(())
    }

    fn create_read_request(&self) -> ShardChangesRequest {
        let (tenant, limit) = (self.tenant.map(str::to_owned), self.pace.page_limit);
        ShardChangesRequest { tenant, limit, ..ShardChangesRequest::default() }
    }

    fn generate_id(&self) -> String {
        format!("{:016x}", self.runtime.random.generate_u64())
    }

    /// Logs that the follower cannot do `action`, and waits before the next attempt.
    async fn wait_after_failure(&self, action: &str, error: impl std::fmt::Display) {
        tracing::warn!("cannot {action}: {error}");
        self.runtime.sleep(2 * self.pace.poll_interval).await;
    }

    /// Repeats `attempt`, which does `action`, while it fails for a transient cause.
    async fn retry_outages<T>(&self, action: &str, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        loop {
            match attempt().await {
                Err(error) if is_outage(&error) => self.wait_after_failure(action, error).await,
                result => return result,
            }
        }
    }
}

fn is_outage(error: &Error) -> bool {
    matches!(error.code.get_http_status(), 429 | 500..)
}
