//! The routes of restore jobs. A job needs `admin` on each of its collections.

use axum::extract::State;
use raftsearch_model::json::{self, SuccessJson};
use raftsearch_model::{Action, RestoreJobList, RestoreJobStatus, RestorePublication, RestoreRequest, Result};
use raftsearch_node::Node;
use serde::Deserialize;
use utoipa::IntoParams;

use super::idempotency::{IdempotencyHeader, Mutation};
use crate::authorization::{Caller, DESCRIPTION};
use crate::extract::{PathParameters, check_empty_body};
use crate::response::{ApiResult, JsonBody};
use crate::state::SharedState;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct JobPath {
    /// The job's id: up to 32 ASCII letters and digits, which its client chooses at random.
    id: String,
}

/// Lists the unfinished restore jobs whose collections the API key may describe.
#[utoipa::path(get, path = "/v1/restores", tag = "collections",
    responses((status = 200, description = "The jobs.", body = RestoreJobList)))]
pub(super) async fn list_restores(State(state): SharedState, caller: Caller) -> ApiResult {
    caller.check_actions(DESCRIPTION)?;
    let mut restores = state.node.list_restores().await?;
    let other_jobs = restores.extract_if(.., |job| authorize_collections(&caller, DESCRIPTION, job).is_err());
    let is_allowed = |name: &String| caller.authorize_collection(DESCRIPTION, name).is_ok();
    let restrict_job = |mut job: RestoreJobStatus| {
        let source = std::mem::take(&mut job.selection).collection;
        job.collections.retain(|name, _| is_allowed(name));
        (!job.collections.is_empty() || source.as_ref().is_some_and(is_allowed)).then_some(job)
    };
    let partial_restores = other_jobs.filter_map(restrict_job).collect();
    Ok(JsonBody::encode(RestoreJobList { restores, partial_restores }))
}

/// Begins a restore job, and creates its missing collections as hidden. The job writes to each as `{collection}@{id}`.
/// That name is valid for `bulk`, `import_deleted_versions`, setting synonyms, resolving tokens and describing the collection.
#[utoipa::path(put, path = "/v1/restores/{id}", tag = "collections",
    params(JobPath, IdempotencyHeader), request_body = RestoreRequest,
    responses((status = 200, description = "Every new shard accepts writes.", body = SuccessJson)))]
pub(super) async fn begin_restore(
    State(state): SharedState,
    caller: Caller,
    PathParameters(JobPath { id }): PathParameters<JobPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    caller.check_actions(&[Action::Admin])?;
    let request: RestoreRequest = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    request.collections.keys().try_for_each(|name| caller.authorize_collection(&[Action::Admin], name))?;
    if request.collections.values().any(|target| !target.aliases.is_empty()) {
        caller.authorize_cluster(&[Action::Admin])?;
    }
    if let Some(replaced_id) = &request.replaces {
        authorize_job(&caller, &node, replaced_id).await?;
    }
    node.begin_restore(&id, &request).await?;
    Ok(JsonBody::encode_success())
}

/// Makes complete collections of a restore job visible at one instant, with their aliases. After a forced recovery it is
/// a `version_conflict`, and a new job must write them again.
#[utoipa::path(post, path = "/v1/restores/{id}/publish", tag = "collections",
    params(JobPath, IdempotencyHeader), request_body = RestorePublication,
    responses((status = 200, description = "The collections are published. The job ends with its last one.", body = SuccessJson)))]
pub(super) async fn publish_restore(
    State(state): SharedState,
    caller: Caller,
    PathParameters(JobPath { id }): PathParameters<JobPath>,
    Mutation { node, mut body }: Mutation,
) -> ApiResult {
    authorize_job(&caller, &node, &id).await?;
    let RestorePublication { mut collections } = body.parse(&state.bodies, |bytes| json::decode(bytes)).await?;
    collections.sort_unstable();
    collections.dedup();
    node.publish_restore(&id, &collections).await?;
    Ok(JsonBody::encode_success())
}

/// Ends a restore job, and drops its hidden collections. The other collections keep what it wrote.
#[utoipa::path(post, path = "/v1/restores/{id}/cancel", tag = "collections", params(JobPath, IdempotencyHeader),
    responses((status = 200, description = "The job has ended, and none of its writes can apply any more.", body = SuccessJson)))]
pub(super) async fn cancel_restore(
    caller: Caller,
    PathParameters(JobPath { id }): PathParameters<JobPath>,
    Mutation { node, body }: Mutation,
) -> ApiResult {
    authorize_job(&caller, &node, &id).await?;
    check_empty_body(&body)?;
    node.cancel_restore(&id).await?;
    Ok(JsonBody::encode_success())
}

/// To a key with `collections`, a missing job looks like that of another collection, unless the request itself ended it.
async fn authorize_job(caller: &Caller, node: &Node, id: &str) -> Result<()> {
    caller.check_actions(&[Action::Admin])?;
    match node.list_restores().await?.iter().find(|job| job.id == id) {
        Some(job) => authorize_collections(caller, &[Action::Admin], job),
        None if node.is_request_finished() => Ok(()),
        None => caller.authorize_cluster(&[Action::Admin]),
    }
}

fn authorize_collections(caller: &Caller, actions: &[Action], job: &RestoreJobStatus) -> Result<()> {
    job.collections.keys().try_for_each(|name| caller.authorize_collection(actions, name))
}
