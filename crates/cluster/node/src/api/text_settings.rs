//! Keeps a request with a text from using outdated synonyms or field weights.

use raftsearch_auth::Subject;
use raftsearch_model::{Consistency, Error, ErrorCode, FormatVersion, LogIndex, Result, SearchRequest};

use super::Context;

impl Context<'_> {
    /// Runs `search`. If `request` is linearizable and has a text, the result follows every synonym and field weight from
    /// before the call. They rarely change, so they are confirmed beside the search.
    pub(super) async fn search_with_current_settings<T, F: Future<Output = Result<T>>>(
        &self,
        request: &SearchRequest,
        search: impl Fn() -> F,
    ) -> Result<T> {
        if request.text.is_none() || request.consistency != Consistency::Linearizable {
            return search().await;
        }
        Box::pin(async {
            let get_index = || Subject::TextSettings.get_change_index(&self.member.catalog.snapshot.load().state);
            let used_index = get_index();
            let (result, confirmation) = futures::join!(search(), self.confirm_text_settings());
            match confirmation {
                Ok(()) if get_index() != used_index => search().await,
                _ => result.and_then(|response| confirmation.map(|()| response)),
            }
        })
        .await
    }

    /// Fails unless the metadata group, or else a majority of all nodes, confirms the catalog's synonyms and field weights.
    /// Concurrent calls share one confirmation.
    pub(super) async fn confirm_text_settings(&self) -> Result<()> {
        let (member, call_time) = (self.member, self.member.runtime.now());
        if member.catalog.get_cluster_version() < FormatVersion::V4 {
            return Ok(());
        }
        let confirm = async {
            let mut last_attempt = member.text_settings_confirmation.lock().await;
            if let Some((_, is_confirmed)) = last_attempt.filter(|&(start_time, _)| start_time > call_time) {
                return is_confirmed;
            }
            let start_time = member.runtime.now();
            let is_confirmed = member.sync_catalog(start_time + super::OPTIONAL_SYNC_TIMEOUT).await
                || member.key_lease.is_confirmed_by_majority(Subject::TextSettings).await;
            *last_attempt = Some((start_time, is_confirmed));
            is_confirmed
        };
        match member.runtime.timeout_at(self.deadline, confirm).await {
            Ok(true) => Ok(()),
            _ => Err(super::create_unavailable_error(
                self.access,
                "the node cannot confirm that it has the current synonyms and field weights for `text`",
            )),
        }
    }

    /// Returns once [`Context::confirm_text_settings`] fails on every node that lacks a change of the catalog up to `index`.
    pub(super) async fn wait_until_text_settings_hold(&self, index: LogIndex) -> Result<()> {
        let Self { member, deadline, .. } = *self;
        let change_index = index.min(Subject::TextSettings.get_change_index(&member.catalog.get_state()));
        if change_index == 0 || member.catalog.get_cluster_version() < FormatVersion::V4 {
            return Ok(());
        }
        let lost_disks = member.recovery.list_lost_disks();
        Box::pin(member.key_lease.wait_until_text_settings_hold(change_index, &lost_disks, deadline)).await
    }

    /// If `request` has a text, waits until the catalog has the synonyms and field weights from before this node's start.
    /// That needs only the local log.
    pub(super) async fn wait_for_text_settings(&self, request: &SearchRequest) -> Result<()> {
        let Self { member, deadline, .. } = *self;
        if request.text.is_none() || member.catalog.snapshot.load().state.index >= member.replay_index {
            return Ok(());
        }
        let result = member.runtime.timeout_at(deadline, member.catalog.wait_until_applied(member.replay_index)).await;
        let cause = "the node is still replaying its metadata, which has the synonyms and field weights for `text`";
        result.map_err(|_| Error::new(ErrorCode::Overloaded, cause))
    }
}
