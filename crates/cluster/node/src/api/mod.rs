//! The operations of the public interface.

mod aliases;
mod capacity;
mod cluster;
mod collections;
mod data;
mod documents;
mod keys;
mod synonyms;
mod upgrade;

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_admission::{Access, Permit};
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_runtime::Instant;

use crate::Node;
use crate::catalog::CollectionEntry;
use crate::member::Member;

/// The timeout of a request that changes or describes collections or nodes.
const ADMINISTRATION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request that has an answer already waits for newer metadata.
const OPTIONAL_SYNC_TIMEOUT: Duration = Duration::from_millis(500);

fn create_unavailable_error(access: Access, cause: &str) -> Error {
    match access {
        Access::Read => Error::new(ErrorCode::ShardsUnreachable, cause),
        Access::Write => Error::new(ErrorCode::NoQuorum, format!("{cause}; the write was not applied")),
    }
}

/// A request in progress on a node that has joined its cluster.
#[derive(Clone, Copy)]
struct Context<'a> {
    member: &'a Member,
    access: Access,
    deadline: Instant,
}

impl Node {
    /// Waits until the node has joined its cluster. The deadline leaves time for the response to go out in `timeout`.
    async fn begin_request(&self, access: Access, timeout: Duration) -> Result<Context<'_>> {
        const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(20);
        let runtime = &self.0.runtime;
        let deadline = runtime.now() + (timeout - (timeout / 10).min(MAX_RESPONSE_MARGIN));
        match runtime.timeout_at(deadline, self.0.member.wait()).await {
            Ok(member) => Ok(Context { member, access, deadline }),
            Err(_) => Err(create_unavailable_error(access, "the node has not joined its cluster yet")),
        }
    }
}

impl<'a> Context<'a> {
    async fn admit_request(&self, collection: &str, tenant: &str) -> Result<Permit<'a>> {
        self.member.admission.admit_request(collection, tenant, self.access, self.deadline).await
    }

    /// Brings the catalog up to date, or fails.
    async fn sync_catalog(&self) -> Result<()> {
        let is_synced = self.member.sync_catalog(self.deadline).await;
        is_synced.then_some(()).ok_or_else(|| self.create_metadata_error())
    }

    /// Brings the catalog up to date if that is quick. Returns whether it was.
    async fn try_sync_catalog(&self) -> bool {
        self.member.sync_catalog(self.deadline.min(self.member.runtime.now() + OPTIONAL_SYNC_TIMEOUT)).await
    }

    fn create_metadata_error(&self) -> Error {
        create_unavailable_error(self.access, "the node cannot reach a majority of the metadata group")
    }

    /// Runs `action` on the collection called `name`. The catalog may be out of date, so an unknown name, or a result
    /// that `may_be_outdated`, is checked against the metadata group, and `action` runs again if the name has moved on.
    /// An alias is resolved only after that check.
    async fn run_on_collection<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        may_be_outdated: impl Fn(&T) -> bool,
        action: impl Fn(Arc<CollectionEntry>) -> F,
    ) -> Result<T> {
        let catalog = &self.member.catalog;
        let version = catalog.get_cluster_version();
        let first_attempt = match catalog.find_by_name(name) {
            Some(entry) => {
                let id = entry.routes.id;
                let result = action(entry).await;
                if !result.as_ref().map_or_else(depends_on_collection, &may_be_outdated) {
                    return result;
                }
                let is_dropped = result
                    .as_ref()
                    .is_err_and(|error| matches!(error.code, ErrorCode::CollectionNotFound | ErrorCode::CursorExpired));
                if !self.try_sync_catalog().await {
                    return if is_dropped { Err(self.create_metadata_error()) } else { result };
                }
                Some((id, result))
            }
            None => {
                self.sync_catalog().await?;
                None
            }
        };
        let was_refused_by_version = |result: &Result<T>| result.is_err() && version < catalog.get_cluster_version();
        match (catalog.find_by_name_or_alias(name), first_attempt) {
            (Some(entry), Some((id, result))) if entry.routes.id == id && !was_refused_by_version(&result) => result,
            (Some(entry), _) => action(entry).await,
            (None, _) => Err(create_not_found_error(name)),
        }
    }
}

/// Whether a request that failed with `error` had no effect, and might succeed on a newer collection of its name.
fn depends_on_collection(error: &Error) -> bool {
    matches!(
        error.code,
        ErrorCode::InvalidRequest | ErrorCode::InvalidToken | ErrorCode::CollectionNotFound | ErrorCode::CursorExpired
    )
}

fn create_not_found_error(name: &str) -> Error {
    Error::new(ErrorCode::CollectionNotFound, format!("collection \"{name:.128}\" does not exist"))
}
