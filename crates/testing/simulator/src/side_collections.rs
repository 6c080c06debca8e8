//! Requests to the collections beside the one of the history. Each is repeated until its result is final.

use raftsearch_model::{CollectionRequest, Document, DocumentKey, Error, ErrorCode, Result};
use raftsearch_node::{Node, RequestScope};
use rand::Rng;

use crate::client::ADMINISTRATION_TIMEOUT;
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::faults::Fault;
use crate::{Cluster, Scenario};

pub(crate) fn is_outage(error: &Error) -> bool {
    matches!(error.code.get_http_status(), 429 | 500..)
}

impl Scenario {
    /// Returns whether too few nodes may be left for the replicas of a later collection.
    pub(crate) fn may_remove_nodes(&self) -> bool {
        self.faults.iter().any(|fault| matches!(fault, Fault::Drain | Fault::PermanentFailure))
    }

    /// Returns the settings of a small multi-tenant collection with the replicas and the routing of the main one.
    pub(crate) fn create_side_request(&self) -> CollectionRequest {
        let CollectionRequest { replicas, routing, .. } = self.collection;
        CollectionRequest { shards: Some(2), replicas, routing, multi_tenant: true, ..CollectionRequest::new(1) }
    }
}

impl Cluster {
    /// Repeats `request` under one id until a node gives a final result. An abandoned attempt keeps running.
    pub(crate) async fn repeat_request<A: Clone, T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        argument: A,
        request: impl Fn(Node, A) -> F,
    ) -> Result<Result<T>, String> {
        let runtime = self.simulation.get_runtime();
        let scope = RequestScope { request_id: Some(self.get_generator().random()), ..RequestScope::default() };
        let attempt = async || {
            let member = self.choose_member();
            let call = member.call(PROGRESS_TIMEOUT, |node| request(node.with_scope(scope.clone()), argument.clone()));
            match runtime.timeout_at(runtime.now() + ADMINISTRATION_TIMEOUT, call).await.ok().flatten() {
                Some(result) if !result.as_ref().is_err_and(is_outage) => Ok(result),
                result => {
                    let (name, error) = (std::any::type_name::<F>(), result.and_then(Result::err));
                    Err(format!("the request {name} through node {} gave {error:?}", member.id))
                }
            }
        };
        self.wait_until(PROGRESS_TIMEOUT, attempt).await
    }

    /// Returns false if too few nodes are left for the replicas.
    pub(crate) async fn create_side_collection(
        &self,
        name: &'static str,
        request: CollectionRequest,
    ) -> Result<bool, String> {
        let replica_count = request.replicas.unwrap_or(1) as usize;
        let create = |node: Node, request| async move { node.create_collection(name, request).await };
        let count_remaining_members = || self.list_members().iter().filter(|member| !member.is_leaving.get()).count();
        match self.repeat_request(request, create).await? {
            Ok(_) => Ok(true),
            Err(error) if error.code == ErrorCode::InvalidRequest && count_remaining_members() < replica_count => {
                Ok(false)
            }
            Err(error) => Err(format!("cannot create \"{name}\": {error}")),
        }
    }

    /// Drops the collection `name` if it exists, hidden or not.
    pub(crate) async fn drop_side_collection(&self, name: &'static str) -> Result<(), String> {
        match self.repeat_request(name, |node, name| async move { node.drop_collection(name).await }).await? {
            Err(error) if error.code != ErrorCode::CollectionNotFound => Err(error.to_string()),
            _ => Ok(()),
        }
    }

    pub(crate) async fn read_side_document(
        &self,
        name: &'static str,
        key: &DocumentKey,
    ) -> Result<Option<Document>, String> {
        let read = |node: Node, key| async move { node.get_document(name, key, REQUEST_TIMEOUT).await };
        match self.repeat_request(key.clone(), read).await? {
            Err(error) if error.code == ErrorCode::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| format!("cannot read {key:?} of \"{name}\": {error}")),
        }
    }
}
