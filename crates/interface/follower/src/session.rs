//! The tasks that run under one follower id. An interruption drops all of them, whatever they are waiting for.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::try_join_all;
use futures::lock::Mutex;
use raftsearch_model::{Error, ErrorCode, ErrorReason, ShardId};

use crate::progress::{Confirmation, SourcePoll};
use crate::{Checkpoint, CheckpointStore, CollectionApi, Follower};

/// The tasks among which the shards of the source are divided. Each has one request in flight.
pub(crate) const LANE_COUNT: ShardId = 8;

/// Why a session has ended.
#[derive(Debug, PartialEq)]
pub(crate) enum Interruption {
    /// A reindex has replaced the shards of the source.
    Reindex,
    /// The standby has lost writes of the follower.
    StandbyLoss,
    /// The standby no longer has the session's id.
    Replacement,
    /// The source may have lost writes that the standby has.
    Divergence(Error),
}

/// Why a step of a session has failed.
pub(crate) enum Failure {
    Interruption(Interruption),
    /// The step is repeated.
    Other(anyhow::Error),
}

pub(crate) type StepResult<T = ()> = Result<T, Failure>;

impl Failure {
    /// Classifies an `error` of the source, or of one of its pages.
    pub fn from_source(error: Error) -> Self {
        match (error.code, error.reason) {
            (_, Some(ErrorReason::Generation)) => Self::Interruption(Interruption::Reindex),
            (ErrorCode::CollectionNotFound, _) | (_, Some(ErrorReason::LostHistory)) => {
                Self::Interruption(Interruption::Divergence(error))
            }
            _ => Self::Other(anyhow::anyhow!("the source has answered `{}`: {error}", error.code)),
        }
    }

    /// Classifies an `error` of the standby.
    pub fn from_standby(error: Error) -> Self {
        match error.code {
            ErrorCode::InvalidToken => Self::Interruption(Interruption::StandbyLoss),
            ErrorCode::CollectionNotFound | ErrorCode::NotPrimary | ErrorCode::VersionConflict => {
                Self::Interruption(Interruption::Replacement)
            }
            _ => Self::Other(anyhow::anyhow!("the standby has answered `{}`: {error}", error.code)),
        }
    }
}

/// What the tasks of a session share. No borrow lasts across an `await`.
#[derive(Default)]
pub(crate) struct SharedState {
    pub checkpoint: Checkpoint,
    /// The last answer about the source's role.
    pub poll: Option<SourcePoll>,
    /// The last complete read of each shard of `checkpoint` that has had one in this session.
    pub confirmations: BTreeMap<ShardId, Confirmation>,
    pub passed_demotion: Option<String>,
    pub report_count: u64,
}

pub(crate) struct Session<'a, Api, Store> {
    pub follower: &'a Follower<'a, Api, Store>,
    pub id: String,
    pub state: RefCell<SharedState>,
    pub settings_lock: Mutex<()>,
    /// The number of calls of [`Session::save_checkpoint`], and the number of those that a finished save has covered.
    requested_save_count: Cell<u64>,
    finished_save_count: Mutex<u64>,
}

impl<'a, Api: CollectionApi, Store: CheckpointStore> Session<'a, Api, Store> {
    pub fn new(follower: &'a Follower<'a, Api, Store>, id: String, checkpoint: Checkpoint) -> Self {
        let state = RefCell::new(SharedState { checkpoint, ..SharedState::default() });
        Self {
            follower,
            id,
            state,
            settings_lock: Mutex::new(()),
            requested_save_count: Cell::new(0),
            finished_save_count: Mutex::new(0),
        }
    }

    pub fn into_checkpoint(self) -> Checkpoint {
        self.state.into_inner().checkpoint
    }

    /// Runs until an interruption. If the source `is_reindexed`, it first replaces the cursors.
    pub async fn run(&self, is_reindexed: bool) -> Interruption {
        let copy_documents = async {
            if is_reindexed {
                self.retry_step("follow the source's reindex", async || self.replace_cursors().await).await?;
            }
            // A standby with a narrower vector type would round the vectors.
            self.retry_step("reindex the standby", async || self.align_standby(true).await).await?;
            let lanes = (0..LANE_COUNT).map(|lane| self.repeat_step("copy changes", move || self.follow_lane(lane)));
            let alignment = self.retry_step("reindex the standby", async || self.align_standby(false).await);
            futures::try_join!(try_join_all(lanes), alignment)
        };
        let Err(interruption) = futures::try_join!(
            copy_documents,
            self.repeat_step("read the source's role", || self.poll_source()),
            self.repeat_step("check the standby", || self.check_standby()),
            self.repeat_step("repeat a purge", || self.repeat_purge()),
            self.repeat_step("report the progress", || self.report_progress()),
        );
        interruption
    }

    /// Repeats `step`, which does `action`, until it succeeds.
    pub async fn retry_step<T>(&self, action: &str, step: impl AsyncFn() -> StepResult<T>) -> Result<T, Interruption> {
        loop {
            match step().await {
                Ok(value) => return Ok(value),
                Err(Failure::Interruption(interruption)) => return Err(interruption),
                Err(Failure::Other(error)) => self.follower.wait_after_failure(action, format_args!("{error:#}")).await,
            }
        }
    }

    async fn repeat_step<F: Future<Output = StepResult>>(
        &self,
        action: &str,
        step: impl Fn() -> F,
    ) -> Result<Infallible, Interruption> {
        loop {
            self.retry_step(action, async || step().await).await?;
        }
    }

    /// Waits for `interval_count` poll intervals, or until `is_due` holds.
    pub async fn wait_until_due(&self, interval_count: u32, is_due: impl Fn(&SharedState) -> bool) {
        let Follower { runtime, pace, .. } = self.follower;
        let end = runtime.now() + pace.poll_interval * interval_count;
        while runtime.now() < end && !is_due(&self.state.borrow()) {
            runtime.clock.sleep_until(end.min(runtime.now() + pace.poll_interval / 10)).await;
        }
    }

    /// Returns once the current checkpoint is saved. Concurrent calls share a save.
    pub async fn save_checkpoint(&self) -> StepResult {
        let number = self.requested_save_count.get() + 1;
        self.requested_save_count.set(number);
        let mut finished_count = self.finished_save_count.lock().await;
        if *finished_count < number {
            let (covered_count, checkpoint) = (self.requested_save_count.get(), self.state.borrow().checkpoint.clone());
            self.follower.store.save_checkpoint(&checkpoint).await.map_err(Failure::Other)?;
            *finished_count = covered_count;
        }
        Ok(())
    }
}
