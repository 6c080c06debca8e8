//! Creation and removal of collections, aliases and API keys while faults strike.

use std::future::Future;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{
    Action, ApiKey, Change, CollectionRequest, Content, DocumentKey, Error, ErrorCode, Grant, Operation, Result,
    SearchRequest, Text, Token, WriteOptions, WriteResult,
};
use raftsearch_node::{Node, RequestScope};
use rand::Rng;

use crate::client::ADMINISTRATION_TIMEOUT;
use crate::convergence::PROGRESS_TIMEOUT;
use crate::{Cluster, SimulatedNode};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
/// It outlasts the key lease of an unreachable node, which a revocation waits for.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(15);
const NAME: &str = "temporary";
const ALIAS: &str = "alias";

/// Checks that, once the call has returned, no node denies a created collection, alias or API key, or serves a removed
/// one. An attempt that the client has abandoned keeps running, as it does behind a proxy.
pub(crate) struct CollectionChurn<'a> {
    cluster: &'a Cluster,
    request: CollectionRequest,
    cycle_count: u32,
    /// A token of an earlier collection.
    old_token: Option<Token>,
    /// The text of the write that returned `old_token`. No later collection may have it.
    old_word: String,
    /// The cycle of the last acknowledged write through the alias, and its result.
    alias_write: Option<(u32, WriteResult)>,
}

/// Returns whether `result` is `expected`, or an error that a fault may cause.
fn is_expected_or_outage<T: PartialEq>(result: Result<T, &Error>, expected: Result<T, ErrorCode>) -> bool {
    let result = result.map_err(|error| error.code);
    result == expected || result.is_err_and(|code| matches!(code.get_http_status(), 429 | 500..))
}

impl<'a> CollectionChurn<'a> {
    pub fn new(cluster: &'a Cluster, main_request: &CollectionRequest) -> Self {
        let request =
            CollectionRequest { shards: Some(2), replicas: main_request.replicas, ..CollectionRequest::new(1) };
        Self { cluster, request, cycle_count: 0, old_token: None, old_word: String::new(), alias_write: None }
    }

    /// Creates a collection with an alias and an API key, uses them and removes them.
    pub async fn run_cycle(&mut self) -> Result<(), String> {
        self.cycle_count += 1;
        let request = self.request.clone();
        let create = |node: Node, name: String| {
            let request = request.clone();
            async move { node.create_collection(&name, request).await.map(drop) }
        };
        self.repeat_until_done(NAME, create).await?;

        self.check_search(NAME, Vec::new(), Ok(0)).await;
        if let Some(token) = self.old_token {
            self.check_search(NAME, vec![token], Err(ErrorCode::InvalidToken)).await;
        }
        if let Some(token) = self.check_write(NAME, &self.format_word(), Ok(())).await {
            self.check_search(NAME, vec![token], Ok(1)).await;
            (self.old_token, self.old_word) = (Some(token), self.format_word());
        }
        self.run_alias_and_key_cycle().await?;

        self.repeat_until_done(NAME, |node, name| async move { node.drop_collection(&name).await }).await?;
        self.check_search(NAME, Vec::new(), Err(ErrorCode::CollectionNotFound)).await;
        self.check_write(NAME, "dropped", Err(ErrorCode::CollectionNotFound)).await;
        Ok(())
    }

    async fn run_alias_and_key_cycle(&mut self) -> Result<(), String> {
        let key_id = self.cycle_count.to_string();
        let create_key = |node: Node, id| async move {
            let grant = Grant { actions: vec![Action::Search], ..Grant::default() };
            node.create_key(&ApiKey { id, secret_hash: [0; 32], grant }).await
        };
        self.repeat_until_done(&key_id, create_key).await?;
        self.repeat_until_done(ALIAS, |node, alias| async move { node.set_alias(&alias, NAME).await }).await?;
        self.check_existence(true).await;
        self.check_alias_retry().await;
        self.repeat_until_done(ALIAS, |node, alias| async move { node.remove_alias(&alias).await }).await?;
        self.repeat_with_timeout(&key_id, REVOCATION_TIMEOUT, |node, id| async move { node.revoke_key(&id).await })
            .await?;
        self.check_existence(false).await;
        metrics::counter!("simulator_revocations_total").increment(1);
        Ok(())
    }

    /// Checks that a keyed write to a dropped collection of the alias keeps its result, and sends the next one.
    async fn check_alias_retry(&mut self) {
        let write = async |cycle: u32| {
            let key = DocumentKey::new("", cycle.to_string());
            let operation = Operation { key, change: Change::Put(Content::default()), if_version: None };
            let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: Some("key".to_owned()) };
            let call = |node: Node| async move { node.write(ALIAS, operation, options).await };
            self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await
        };
        if let Some((cycle, expected)) = self.alias_write
            && let Some(result) = write(cycle).await
        {
            metrics::counter!("simulator_alias_retries_total").increment(result.is_ok().into());
            if !is_expected_or_outage(result.as_ref(), Ok(&expected)) {
                let message = format!("the retry of {expected:?} through an alias gave {result:?}");
                self.cluster.report_violation("collection", message);
            }
        }
        if let Some(Ok(result)) = write(self.cycle_count).await {
            self.alias_write = Some((self.cycle_count, result));
        }
    }

    /// Checks that no abandoned attempt has restored what the last cycle removed.
    pub async fn check_removals(&self) {
        self.check_existence(false).await;
        self.check_search(NAME, Vec::new(), Err(ErrorCode::CollectionNotFound)).await;
    }

    /// Checks through every node whether the alias and the newest API key exist.
    async fn check_existence(&self, expected: bool) {
        let check_member = async |member: Rc<SimulatedNode>| {
            let key_id = self.cycle_count.to_string();
            let has_key = |node: Node| async move { node.find_key(&key_id).await.map(|key| key.is_some()) };
            let has_alias =
                |node: Node| async move { node.list_aliases().await.map(|aliases| aliases.contains_key(ALIAS)) };
            let (key, alias) =
                futures::join!(member.call(REQUEST_TIMEOUT, has_key), member.call(REQUEST_TIMEOUT, has_alias));
            if [&key, &alias].contains(&&Some(Ok(!expected))) {
                let message =
                    format!("node {} has the key: {key:?}, and the alias: {alias:?}; expected {expected}", member.id);
                self.cluster.report_violation("metadata", message);
            }
        };
        join_all(self.cluster.list_members().into_iter().map(check_member)).await;
    }

    /// Repeats `request` under one id until it succeeds.
    async fn repeat_until_done<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        name: &str,
        request: impl Fn(Node, String) -> F,
    ) -> Result<(), String> {
        self.repeat_with_timeout(name, ADMINISTRATION_TIMEOUT, request).await
    }

    /// Like [`Self::repeat_until_done`], but waits for `retry_timeout` in each attempt after the first.
    async fn repeat_with_timeout<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        name: &str,
        retry_timeout: Duration,
        request: impl Fn(Node, String) -> F,
    ) -> Result<(), String> {
        let (cluster, runtime) = (self.cluster, self.cluster.simulation.get_runtime());
        let create_scope = || RequestScope { request_id: Some(cluster.get_generator().random()), api_key_id: None };
        let (mut scope, mut attempt_count) = (create_scope(), 0);
        let attempt = async || {
            attempt_count += 1;
            let member = cluster.choose_member();
            let timeout = if attempt_count == 1 { REQUEST_TIMEOUT } else { retry_timeout };
            let call = member.call(PROGRESS_TIMEOUT, |node| request(node.with_scope(scope.clone()), name.to_owned()));
            let result = runtime.timeout_at(runtime.now() + timeout, call).await.ok().flatten();
            match result.as_ref().map(|result| result.as_ref().map_err(|error| error.code)) {
                Some(Ok(())) => return Ok(()),
                // The cluster has too few nodes, and has recorded that refusal.
                Some(Err(ErrorCode::InvalidRequest)) => scope = create_scope(),
                _ => {}
            }
            Err(format!("attempt {attempt_count} to change \"{name}\" through node {} gave {result:?}", member.id))
        };
        cluster.wait_until(PROGRESS_TIMEOUT, attempt).await
    }

    /// Returns a word that no delayed write of an earlier cycle has.
    fn format_word(&self) -> String {
        format!("word{}", self.cycle_count)
    }

    /// Searches through every node, and checks the hit count or the error.
    async fn check_search(&self, name: &str, tokens: Vec<Token>, expected: Result<usize, ErrorCode>) {
        let text = Some(format!("{} {}", self.format_word(), self.old_word));
        let request = SearchRequest { text, tokens, timeout: REQUEST_TIMEOUT, ..Default::default() };
        for member in self.cluster.list_members() {
            let (sent_name, sent) = (name.to_owned(), request.clone());
            let call = |node: Node| async move { node.search(&sent_name, sent).await };
            if let Some(result) = member.call(ADMINISTRATION_TIMEOUT, call).await
                && !is_expected_or_outage(result.as_ref().map(|response| response.hits.len()), expected)
            {
                let message = format!("node {} answered {request:?} on collection {name} with {result:?}", member.id);
                self.cluster.report_violation("collection", message);
            }
        }
    }

    /// Writes through one node, checks the result and returns the token.
    async fn check_write(&self, name: &str, word: &str, expected: Result<(), ErrorCode>) -> Option<Token> {
        let content = Content { text: Some(Text::Plain(word.to_owned())), ..Content::default() };
        let operation = Operation { key: DocumentKey::new("", word), change: Change::Put(content), if_version: None };
        let (sent_name, options) = (name.to_owned(), WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: None });
        let member = self.cluster.choose_member();
        let call = |node: Node| async move { node.write(&sent_name, operation, options).await };
        let result = member.call(ADMINISTRATION_TIMEOUT, call).await?;
        if !is_expected_or_outage(result.as_ref().map(drop), expected) {
            let message = format!("node {} answered a write to collection {name} with {result:?}", member.id);
            self.cluster.report_violation("collection", message);
        }
        result.ok().map(|result| result.token)
    }
}
