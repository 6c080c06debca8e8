//! Stores, finds and revokes API keys.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_columns::DocumentFilter;
use raftsearch_metadata::{ClusterState, Command, is_key_marker};
use raftsearch_model::{ApiKey, ErrorCode, Filter, FormatVersion, Result, UnconfirmedCause};

use super::{ADMINISTRATION_TIMEOUT, Access, RequestProgress};
use crate::Node;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Stores `key`, whose id must be new.
    pub async fn create_key(&self, key: &ApiKey) -> Result<()> {
        key.grant.check()?;
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        if let Some(filter) = &key.grant.filter {
            context.member.coordinator.resolve_filter(filter)?;
        }
        super::capacity::check_key_memory(&context.member.runtime.memory, &context.member.catalog.get_state())?;
        if context.member.catalog.get_state().version < FormatVersion::V4 {
            context.sync_catalog().await?;
            if let Some(marker) = context.member.catalog.get_state().plan_key_marker(&key.id) {
                context.member.propose_command(marker, context.deadline).await?;
            }
        }
        let plan = |state: &ClusterState| {
            Ok((!state.api_keys.contains_key(&key.id)).then(|| Command::create_key(key, state.index)))
        };
        context.commit_request(plan).await
    }

    /// Returns the key `id` from the local metadata. Only an unknown id is checked against the metadata group, so that
    /// a new key works at once on every node, and known keys work while that group has no majority. A
    /// node that may have missed a revocation returns an error.
    pub async fn find_key(&self, id: &str) -> Result<Option<Arc<ApiKey>>> {
        let (runtime, now) = (&self.0.runtime, self.0.runtime.now());
        let progress = RequestProgress::get_current(now);
        // A body that is not read yet may have any `timeout_ms`, so such a request does not wait for the node's start-up.
        let may_wait = progress.timeout.is_some() || self.0.member.initialized();
        let deadline = progress.compute_deadline().min(if may_wait { now + LOOKUP_TIMEOUT } else { now });
        let context = self.create_context(Access::Read, deadline).await?.check_metadata_undisputed()?;
        let find_locally = || context.member.catalog.snapshot.load().state.api_keys.get(id).cloned();
        // The lease is read first, so that the key comes from a catalog that is as new as the lease.
        let has_lease = context.member.key_lease.is_valid(context.member.runtime.now());
        if context.member.catalog.snapshot.load().state.is_key_unconfirmed(id) {
            // A confirmation then works at once on every node. Without a metadata leader, the key stays refused.
            context.sync_catalog().await.ok();
        }
        match find_locally() {
            Some(key) if has_lease => return Ok(Some(key)),
            Some(_) if runtime.timeout_at(deadline, context.member.key_lease.renew_key_lease()).await == Ok(true) => {}
            Some(_) => return Err(context.create_metadata_error()),
            None => context.sync_catalog().await?,
        }
        Ok(find_locally())
    }

    /// Returns whether [`Node::find_key`] would find the key `id` without waiting.
    pub fn has_current_key(&self, id: &str) -> bool {
        self.0.member.get().is_some_and(|member| {
            let state = &member.catalog.snapshot.load().state;
            member.key_lease.is_valid(member.runtime.now())
                && state.api_keys.contains_key(id)
                && !state.is_key_unconfirmed(id)
        })
    }

    /// Returns the version whose rules apply to `key`, which may just have been revoked.
    pub fn get_key_version(&self, key: &ApiKey) -> FormatVersion {
        self.0.member.get().map(|member| member.catalog.get_state()).map_or(FormatVersion::V1, |state| {
            state.api_keys.get(&key.id).map_or(key, Arc::as_ref).grant.earlier_version.unwrap_or(state.version)
        })
    }

    /// Compiles the filter of a key as a search would now evaluate it.
    pub fn compile_filter(&self, filter: &Filter) -> Result<DocumentFilter> {
        let create_error = || super::create_unavailable_error(Access::Read, super::NOT_JOINED_CAUSE);
        let coordinator = &self.0.member.get().ok_or_else(create_error)?.coordinator;
        Ok(DocumentFilter::new(&coordinator.resolve_filter(filter)?, coordinator.get_cluster_version()))
    }

    /// Fails unless the key `id`, which [`Node::find_key`] has returned, is valid now.
    pub fn check_key(&self, id: &str) -> Result<()> {
        let now = self.0.runtime.clock.get_unix_time_ms();
        self.0.member.get().map_or(Ok(()), |member| member.catalog.snapshot.load().state.check_key(id, now))
    }

    /// Returns all keys in ascending order of id, each with the causes for which it is unconfirmed.
    pub async fn list_keys(&self) -> Result<Vec<(Arc<ApiKey>, Vec<UnconfirmedCause>)>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let state = context.member.catalog.get_state();
        let keys = state.api_keys.iter().filter(|(id, _)| !is_key_marker(id));
        Ok(keys.map(|(id, key)| (key.clone(), state.list_unconfirmed_causes(id))).collect())
    }

    /// Lets the key `id` work again. It changes nothing if the key is not unconfirmed.
    pub async fn confirm_key(&self, id: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| {
            state.check_key_exists(id)?;
            Ok(state.is_key_unconfirmed(id).then(|| state.plan_key_confirmation(id)))
        };
        context.commit_request(plan).await
    }

    /// Deletes the key `id`. Returns once no node accepts it, which takes seconds if a node is unreachable.
    pub async fn revoke_key(&self, id: &str) -> Result<()> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| state.check_key_exists(id).map(|()| Some(Command::RevokeKey(id.to_owned())));
        let result = context.commit_request(plan).await;
        // A key that does not exist may be one whose revocation has not returned.
        if result.as_ref().err().is_none_or(|error| error.code == ErrorCode::NotFound) {
            if let Some(removal) = context.member.catalog.get_state().plan_key_marker_removal(id) {
                // A marker that remains only counts toward the limit of keys.
                context.member.propose_command(removal, context.deadline).await.ok();
            }
            context.member.key_lease.wait_until_revocations_hold(context.deadline).await?;
        }
        result
    }
}
