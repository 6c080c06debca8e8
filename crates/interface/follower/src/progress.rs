//! Derives from the reads of all shards what the standby is known to have, and acts on that.

use std::collections::HashSet;

use raftsearch_model::{FollowerProgress, FollowerState, TokenSet};

use crate::session::{Failure, Session, SharedState, StepResult};
use crate::{CheckpointStore, CollectionApi};

/// The poll intervals between two checks of the standby.
const CHECK_INTERVAL_COUNT: u32 = 20;

/// What the metadata of the source has shown.
#[derive(Clone)]
pub(crate) struct SourcePoll {
    /// Ascends within a session.
    number: u64,
    /// The Unix time before the request.
    start_time: u64,
    /// The `change_id` of a demotion after which no shard applies a write.
    pub demotion: Option<String>,
    purge_index: Option<u64>,
}

/// A read that has reached the end of its shard while no comparison was pending, and that the standby has applied.
#[derive(Clone)]
pub(crate) struct Confirmation {
    /// The Unix time before the request.
    pub start_time: u64,
    /// A poll that had returned by then.
    pub poll: Option<SourcePoll>,
}

impl SharedState {
    /// Returns the confirmations of all shards, or none.
    fn iter_confirmations(&self) -> impl Iterator<Item = &Confirmation> {
        self.confirmations.values().filter(|_| self.confirmations.len() == self.checkpoint.shards.len())
    }

    /// Returns the last poll of which the standby has every earlier write.
    fn find_passed_poll(&self) -> Option<&SourcePoll> {
        self.iter_confirmations().map(|it| it.poll.as_ref()).min_by_key(|poll| poll.map(|poll| poll.number))?
    }

    fn find_new_demotion(&self) -> Option<String> {
        self.find_passed_poll()?.demotion.clone().filter(|demotion| Some(demotion) != self.passed_demotion.as_ref())
    }
}

impl<Api: CollectionApi, Store: CheckpointStore> Session<'_, Api, Store> {
    pub async fn poll_source(&self) -> StepResult {
        let start_time = self.follower.runtime.clock.get_unix_time_ms();
        let status = self.follower.source.get_role(self.follower.tenant).await.map_err(Failure::from_source)?;
        // The follower of a source that is a standby itself goes on writing to it.
        let demotion = status.change_id.filter(|_| status.is_fenced && status.follower.is_none());
        let number = self.state.borrow().poll.as_ref().map_or(0, |poll| poll.number + 1);
        self.state.borrow_mut().poll =
            Some(SourcePoll { number, start_time, demotion, purge_index: status.last_purge_index });
        self.wait_until_due(1, |_| false).await;
        Ok(())
    }

    /// Checks that the standby has lost no write, and copies the settings. A demotion counts as passed only after that.
    pub async fn check_standby(&self) -> StepResult {
        let (demotion, tokens) = {
            let state = self.state.borrow();
            (state.find_new_demotion(), Vec::from(state.checkpoint.standby_tokens.clone()))
        };
        let resolved_tokens = self.follower.standby.resolve_tokens(&tokens).await.map_err(Failure::from_standby)?;
        {
            let (checkpoint, checked_tokens) =
                (&mut self.state.borrow_mut().checkpoint, HashSet::<_>::from_iter(tokens));
            let new_tokens = checkpoint.standby_tokens.iter().filter(|token| !checked_tokens.contains(token));
            checkpoint.standby_tokens = TokenSet::from(Vec::from_iter(new_tokens.chain(resolved_tokens)));
        }
        self.copy_settings().await?;
        if demotion.is_some() {
            self.state.borrow_mut().passed_demotion = demotion;
        }
        self.wait_until_due(CHECK_INTERVAL_COUNT, |state| state.find_new_demotion().is_some()).await;
        Ok(())
    }

    /// Purges the standby once it has all deletions from before a new purge of the source.
    pub async fn repeat_purge(&self) -> StepResult {
        self.wait_until_due(1, |_| false).await;
        let Some(poll) = self.state.borrow().find_passed_poll().cloned() else { return Ok(()) };
        if poll.purge_index != self.state.borrow().checkpoint.purge_index {
            // The deletion of a tenant also removes its synonyms.
            self.copy_settings().await?;
            self.follower.standby.purge().await.map_err(Failure::from_standby)?;
            tracing::info!("the standby has repeated a purge");
        }
        let checkpoint = &mut self.state.borrow_mut().checkpoint;
        (checkpoint.purge_index, checkpoint.purged_until) = (poll.purge_index, Some(poll.start_time));
        Ok(())
    }

    pub async fn report_progress(&self) -> StepResult {
        let progress = self.update_progress();
        let reported_demotion = progress.passed_demotion.clone();
        // A restart without the source reports the checkpoint's times, which must not be earlier than these.
        self.save_checkpoint().await?;
        self.follower.standby.report_progress(progress).await.map_err(Failure::from_standby)?;
        self.wait_until_due(1, |state| state.passed_demotion != reported_demotion).await;
        Ok(())
    }

    /// A standby that cannot store the report shows the divergence by its growing lag.
    pub async fn report_divergence(&self) {
        let progress =
            FollowerProgress { state: FollowerState::Diverged, passed_demotion: None, ..self.update_progress() };
        let report = async || self.follower.standby.report_progress(progress.clone()).await;
        self.follower.retry_outages("report the divergence", report).await.ok();
    }

    fn update_progress(&self) -> FollowerProgress {
        let state = &mut *self.state.borrow_mut();
        let confirmed_time = state.iter_confirmations().map(|confirmation| confirmation.start_time).min();
        state.report_count += 1;
        let checkpoint = &mut state.checkpoint;
        checkpoint.replicated_until = confirmed_time.or(checkpoint.replicated_until);
        FollowerProgress {
            follower: self.id.clone(),
            sequence: state.report_count,
            state: match checkpoint.replicated_until {
                None => FollowerState::Copying,
                Some(_) if checkpoint.shards.values().any(|shard| shard.needs_comparison) => FollowerState::Comparing,
                Some(_) => FollowerState::Following,
            },
            replicated_until: checkpoint.replicated_until,
            purged_until: checkpoint.purged_until,
            repair_count: checkpoint.repair_count,
            passed_demotion: state.passed_demotion.clone(),
        }
    }
}
