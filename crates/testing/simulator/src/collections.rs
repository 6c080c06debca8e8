//! Creation and removal of collections while faults strike.

use std::future::Future;
use std::time::Duration;

use raftsearch_model::{
    Change, CollectionRequest, Content, DocumentKey, ErrorCode, Operation, Result, SearchRequest, Text, Token,
    WriteOptions,
};
use raftsearch_node::Node;

use crate::Cluster;
use crate::client::ADMINISTRATION_TIMEOUT;
use crate::convergence::PROGRESS_TIMEOUT;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);

/// Checks that, once the call has returned, no node denies a created collection or serves a dropped one.
pub(crate) struct CollectionChurn<'a> {
    cluster: &'a Cluster,
    request: CollectionRequest,
    /// Part of the name. It changes after a call whose outcome was unknown, because that call may still take effect.
    generation: u32,
    /// A token of an earlier collection.
    old_token: Option<Token>,
}

impl<'a> CollectionChurn<'a> {
    pub fn new(cluster: &'a Cluster, main_request: &CollectionRequest) -> Self {
        let request =
            CollectionRequest { shards: Some(2), replicas: main_request.replicas, ..CollectionRequest::new(1) };
        Self { cluster, request, generation: 0, old_token: None }
    }

    /// Creates a collection, uses it and drops it.
    pub async fn run_cycle(&mut self) -> Result<(), String> {
        let name = format!("temporary-{}", self.generation);
        let request = self.request.clone();
        let create = |node: Node, name: String| {
            let request = request.clone();
            async move { node.create_collection(&name, request).await.map(drop) }
        };
        let is_creation_settled = self.repeat_until_done(&name, create, None).await?;

        self.check_search(&name, Vec::new(), |result| match result {
            Ok(hit_count) => hit_count == 0,
            Err(code) => code != ErrorCode::CollectionNotFound,
        })
        .await;
        if let Some(token) = self.old_token {
            self.check_search(&name, vec![token], |result| result.is_err()).await;
        }
        let token = self.check_write(&name, |result| result != Err(ErrorCode::CollectionNotFound)).await;
        self.old_token = token.or(self.old_token);

        let remove = |node: Node, name: String| async move { node.drop_collection(&name).await };
        let is_drop_settled = self.repeat_until_done(&name, remove, Some(ErrorCode::CollectionNotFound)).await?;
        if is_creation_settled {
            self.check_search(&name, Vec::new(), |result| result.is_err()).await;
            self.check_write(&name, |result| result.is_err()).await;
        }
        self.generation += u32::from(!is_creation_settled || !is_drop_settled);
        Ok(())
    }

    /// Repeats `request` until it succeeds, or fails with `repeated_code` after an attempt that failed otherwise.
    /// Returns whether the first attempt succeeded.
    async fn repeat_until_done<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        name: &str,
        request: impl Fn(Node, String) -> F,
        repeated_code: Option<ErrorCode>,
    ) -> Result<bool, String> {
        let mut attempt_count = 0;
        let attempt = async || {
            attempt_count += 1;
            match self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, |node| request(node, name.to_owned())).await
            {
                Some(Ok(())) => Ok(attempt_count == 1),
                Some(Err(error)) if Some(error.code) == repeated_code && attempt_count > 1 => Ok(false),
                other => Err(format!("collection {name}: {other:?}")),
            }
        };
        self.cluster.wait_until(PROGRESS_TIMEOUT, attempt).await
    }

    /// Searches through every node, and checks the hit count or the error.
    async fn check_search(&self, name: &str, tokens: Vec<Token>, is_expected: fn(Result<usize, ErrorCode>) -> bool) {
        let request =
            SearchRequest { text: Some("word".into()), tokens, timeout: REQUEST_TIMEOUT, ..Default::default() };
        for member in self.cluster.list_members() {
            let (sent_name, sent) = (name.to_owned(), request.clone());
            let call = |node: Node| async move { node.search(&sent_name, sent).await };
            if let Some(result) = member.call(ADMINISTRATION_TIMEOUT, call).await
                && !is_expected(result.as_ref().map(|response| response.hits.len()).map_err(|error| error.code))
            {
                let message = format!("node {} answered {request:?} on collection {name} with {result:?}", member.id);
                self.cluster.report_violation("collection", message);
            }
        }
    }

    /// Writes through one node, checks the result and returns the token.
    async fn check_write(&self, name: &str, is_expected: fn(Result<(), ErrorCode>) -> bool) -> Option<Token> {
        let content = Content { text: Some(Text::Plain("word".into())), ..Content::default() };
        let operation = Operation { key: DocumentKey::new("", "1"), change: Change::Put(content), if_version: None };
        let (sent_name, options) = (name.to_owned(), WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: None });
        let member = self.cluster.choose_member();
        let call = |node: Node| async move { node.write(&sent_name, operation, options).await };
        let result = member.call(ADMINISTRATION_TIMEOUT, call).await?;
        if !is_expected(result.as_ref().map(drop).map_err(|error| error.code)) {
            let message = format!("node {} answered a write to collection {name} with {result:?}", member.id);
            self.cluster.report_violation("collection", message);
        }
        result.ok().map(|result| result.token)
    }
}
