//! Keeps a request with a text or a vector from using outdated synonyms or field weights.

use raftsearch_model::{Consistency, Error, ErrorCode, LogIndex, Result, SearchRequest, SearchResponse};

use super::Context;
use crate::text_settings::{RequiredShards, fetch_required_index, get_change_index, wait_until_change_holds};

/// Returns how many shards can confirm the settings that `request` depends on, or `None` if it depends on none. The default
/// field weights decide which chunks a vector matches.
fn find_required_shards(request: &SearchRequest) -> Option<RequiredShards> {
    if request.matches_text() {
        return Some(RequiredShards::All);
    }
    request.has_vector_ranking().then_some(RequiredShards::One)
}

impl Context<'_> {
    /// Runs `search`. If `request` is linearizable, its result follows every synonym and field weight from
    /// before the call, also if it is partial. They rarely change, so they are confirmed beside the search.
    pub(super) async fn search_with_current_settings<F: Future<Output = Result<SearchResponse>>>(
        &self,
        name: &str,
        request: &SearchRequest,
        search: impl Fn() -> F,
    ) -> Result<SearchResponse> {
        if request.consistency != Consistency::Linearizable || find_required_shards(request).is_none() {
            return search().await;
        }
        Box::pin(async {
            let get_index = || get_change_index(&self.member.catalog.snapshot.load().state);
            let used_index = get_index();
            let (mut first_search, mut confirmation) =
                (Box::pin(search()), Box::pin(self.confirm_text_settings(name, request)));
            // Only such a response is the same under any settings.
            let covers_no_shard = |it: &SearchResponse| it.unreachable_shards.len() == it.total_shards as usize;
            let (response, confirmation) = tokio::select! {
                biased;
                response = &mut first_search => match response? {
                    response if covers_no_shard(&response) => return Ok(response),
                    response => (response, confirmation.await),
                },
                confirmation = &mut confirmation => (first_search.await?, confirmation),
            };
            match confirmation {
                _ if covers_no_shard(&response) => Ok(response),
                Ok(()) if get_index() != used_index => search().await,
                Ok(()) => Ok(response),
                Err(error) => Err(Error { unreachable_shards: response.unreachable_shards, ..error }),
            }
        })
        .await
    }

    /// Waits until the catalog has every returned change of the synonyms or field weights of the collection `name` that
    /// `request` depends on.
    pub(super) async fn confirm_text_settings(&self, name: &str, request: &SearchRequest) -> Result<()> {
        let Some(required_shards) = find_required_shards(request) else { return Ok(()) };
        let Self { member, deadline, .. } = *self;
        let fetch = Box::pin(fetch_required_index(member, name, required_shards, deadline));
        let Ok(index) = member.runtime.timeout_at(deadline, fetch).await else {
            let alternative = match required_shards {
                RequiredShards::All => "every shard, to confirm the synonyms and field weights for `text`",
                RequiredShards::One => "any shard, to confirm the default `field_weights`",
            };
            return Err(self.describe_metadata_failure(&format!(", or of {alternative}")));
        };
        self.wait_for_catalog(index).await
    }

    /// Returns once [`Context::confirm_text_settings`] finds the changes up to `index` for the collection `name` on any node.
    pub(super) async fn wait_until_text_settings_hold(
        &self,
        name: &str,
        index: LogIndex,
        required_shards: RequiredShards,
    ) -> Result<()> {
        let (catalog, state) = (&self.member.catalog, self.member.catalog.get_state());
        match catalog.find_by_name_or_alias(name).and_then(|entry| state.find_generation(entry.routes.id)) {
            Some(collection) => {
                Box::pin(wait_until_change_holds(self.member, collection, index, required_shards, self.deadline)).await
            }
            None => Ok(()),
        }
    }

    /// If `request` depends on synonyms or field weights, waits until the catalog has those from before this node's start.
    /// That needs only the local log.
    pub(super) async fn wait_for_text_settings(&self, request: &SearchRequest) -> Result<()> {
        if find_required_shards(request).is_none()
            || self.member.catalog.snapshot.load().state.index >= self.member.replay_index
        {
            return Ok(());
        }
        self.wait_for_catalog(self.member.replay_index).await
    }

    async fn wait_for_catalog(&self, required_index: LogIndex) -> Result<()> {
        let wait = self.member.catalog.wait_until_applied(required_index);
        let cause = "the node is still replaying its metadata, which has the synonyms and field weights for `text` and `vector`";
        self.member.runtime.timeout_at(self.deadline, wait).await.map_err(|_| Error::new(ErrorCode::Overloaded, cause))
    }
}
