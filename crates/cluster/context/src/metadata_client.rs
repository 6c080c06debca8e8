//! Reads and changes the metadata through its leader.

use raftsearch_coordinator::protocol::LeaderAction;
use raftsearch_metadata::{Command, Outcome, decode_outcome};
use raftsearch_model::{CollectionId, Error, ErrorCode, LogIndex, Result};
use raftsearch_runtime::Instant;

use crate::MemberContext;

impl MemberContext {
    /// Brings the catalog up to every change that was committed before this call. Returns whether it did by `deadline`.
    pub async fn sync_catalog(&self, deadline: Instant) -> bool {
        let reply = self.coordinator.call_leader(&self.metadata_route, LeaderAction::ReadIndex, deadline).await;
        self.reach_read_index(reply.ok().map(|reply| reply.index), deadline).await
    }

    /// Like [`MemberContext::sync_catalog`] for frequent callers, which share calls and may wait one more round trip.
    pub async fn join_catalog_sync(&self, deadline: Instant) -> bool {
        let index = self.coordinator.get_metadata_read_index(&self.metadata_route, deadline).await;
        self.reach_read_index(index.ok(), deadline).await
    }

    async fn reach_read_index(&self, index: Option<LogIndex>, deadline: Instant) -> bool {
        let Some(index) = index else { return false };
        self.runtime.timeout_at(deadline, self.catalog.wait_until_applied(index)).await.is_ok()
    }

    /// Returns once the catalog is past `index`, or at `deadline`.
    pub async fn wait_for_metadata_change(&self, index: LogIndex, deadline: Instant) {
        self.runtime.timeout_at(deadline, self.catalog.wait_until_applied(index + 1)).await.ok();
    }

    /// Commits `command`, and waits until the catalog reflects it.
    pub async fn propose_command(&self, command: Command, deadline: Instant) -> Result<Outcome> {
        self.propose_tracked_command(command, &mut false, deadline).await?
    }

    /// Like [`MemberContext::propose_command`], with the entry's output as the inner result. It sets `is_unresolved` if an
    /// attempt got no answer, so that the output may be that of a duplicate.
    pub async fn propose_tracked_command(
        &self,
        command: Command,
        is_unresolved: &mut bool,
        deadline: Instant,
    ) -> Result<Result<Outcome>> {
        let state = self.catalog.get_state();
        if state.is_recovering() && command.allocates_groups() {
            let message = "a forced recovery of the metadata group has not finished, so no shard can be created; repeat \
                           `raftsearch recover` if it was interrupted";
            return Err(Error::new(ErrorCode::NoQuorum, message));
        }
        let entry = command.encode_at(state.version);
        let (route, action) = (&self.metadata_route, LeaderAction::Propose(entry));
        let reply = self.coordinator.call_leader_with_callback(route, action, deadline, || *is_unresolved = true).await;
        let reply = reply.map_err(|failure| failure.into_error("the metadata group"))?;
        let create_error =
            |cause: String| Error::new(ErrorCode::OutcomeUnknown, format!("the change was committed, but {cause}"));
        let outcome = decode_outcome(&reply.output).map_err(|error| create_error(format!("{error:#}")))?;
        match self.runtime.timeout_at(deadline, self.catalog.wait_until_applied(reply.index)).await {
            Ok(()) => Ok(outcome),
            Err(_) => Err(create_error("this node has not applied it by the deadline".to_owned())),
        }
    }

    /// Commits the final entry in each shard of a dropping collection, then removes the collection.
    pub async fn finish_drop(&self, id: CollectionId, deadline: Instant) -> Result<()> {
        let routes = self.catalog.snapshot.load().find_by_id(id).map(|entry| entry.routes.clone());
        let Some(routes) = routes else { return Ok(()) };
        let state = self.catalog.get_state();
        let is_retained = state.find_generation(id).is_some_and(|generation| state.is_retained(generation));
        if let Err(error) = self.coordinator.drop_shards(&routes, is_retained, deadline).await {
            // The shards stop answering once another node has finished the drop.
            let is_finished = self.sync_catalog(deadline).await
                && self.catalog.get_state().find_generation(id).is_none_or(|it| !it.is_dropping);
            return if is_finished { Ok(()) } else { Err(error) };
        }
        self.propose_command(Command::FinishDrop(id), deadline).await.map(drop)
    }

    /// Finishes the drop of every generation of the collection `name` that is dropping.
    pub async fn finish_drops(&self, name: &str, deadline: Instant) -> Result<()> {
        let state = self.catalog.get_state();
        for generation in state.collections.values().filter(|found| found.is_dropping && found.name == name) {
            self.finish_drop(generation.id, deadline).await?;
        }
        Ok(())
    }
}
