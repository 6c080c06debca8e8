//! The return of all disks to a copy, after which log indexes repeat.

use std::rc::Rc;

use raftsearch_model::{
    Change, ChangesRequest, DocumentKey, ErrorCode, ExpectedVersion, FeedCursor, FeedStart, Operation, ReindexRequest,
    SearchRequest, Token, WriteOptions,
};
use raftsearch_node::Node;
use raftsearch_simulation::Host;

use crate::SimulatedNode;
use crate::client::{ADMINISTRATION_TIMEOUT, COLLECTION_NAME};
use crate::convergence::PROGRESS_TIMEOUT;
use crate::scenario::choose;
use crate::workload::Workload;

/// What a client holds after a write to every shard.
struct Positions {
    tokens: Vec<(DocumentKey, Token)>,
    cursor: FeedCursor,
}

impl Workload<'_> {
    /// Copies all disks during a write or a split, returns them to that copy after further writes, and writes until the logs are as
    /// long as before. Checks that exactly the positions from after the copy are refused, also by a reindex's new shards.
    pub async fn check_cluster_rollback(&self) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        let kept = self.collect_positions().await?;
        client.wait_until_converged().await?;
        // After an adoption, the lost logs could jump too far for any writes to catch up.
        let may_jump = |member: &Rc<SimulatedNode>| {
            cluster.get_multiraft(member.id).is_none_or(|multiraft| multiraft.get_identity().has_copied_files())
        };
        let has_settled = || !cluster.list_members().iter().any(may_jump);
        if cluster.has_damaged_member() || !cluster.simulation.wait_until(PROGRESS_TIMEOUT, has_settled).await {
            return Ok(());
        }
        let member = cluster.choose_member();
        let (shards, earlier_splits) = (client.list_shards(), client.history.borrow().splits.clone());
        let has_split = self.has_splits && cluster.sample_event(0.8);
        let [parent, other_parent] = [(); 2].map(|()| choose(&mut cluster.get_generator(), &shards));
        let max_delay_ms = if has_split { choose(&mut cluster.get_generator(), &[0, 0, 5, 30]) } else { 3 };
        let copy_disks = async {
            if max_delay_ms > 0 {
                cluster.sleep_millis(0..=max_delay_ms).await;
            }
            Vec::from_iter(cluster.list_hosts().iter().map(|host| host.get_disk().create_image()))
        };
        let change_shard = async {
            if has_split {
                return client.split_shard(parent, PROGRESS_TIMEOUT).await.map(drop);
            }
            self.write_to_shard(&member, client.get_first_shard()).await;
            Ok(())
        };
        let (images, result) = futures::join!(copy_disks, change_shard);
        result?;
        // Without a restart, the lost writes continue leaderships that the copy has.
        if cluster.sample_event(0.5) {
            cluster.list_hosts().iter().for_each(Host::kill);
        }
        let lost = self.collect_positions().await?;
        let is_block_level = cluster.sample_event(0.5);
        cluster
            .list_members()
            .iter()
            .zip(&images)
            .for_each(|(member, image)| member.restore_disk(image, is_block_level));
        if has_split {
            // The children of another shard take the numbers of the lost ones, unless the copy has begun the split.
            client.history.borrow_mut().splits = earlier_splits;
            client.split_shard(if max_delay_ms == 0 { other_parent } else { parent }, PROGRESS_TIMEOUT).await?;
            metrics::counter!("simulator_rollbacks_during_splits_total").increment(1);
        }
        for (key, token) in &lost.tokens {
            let owner = client.history.borrow().find_shard(key, u64::MAX);
            for shard in client.list_shards().into_iter().filter(|&it| it == token.shard || Some(it) == owner) {
                let first_index = self.write_until_acknowledged(&member, shard).await?.index;
                if !is_block_level && first_index <= token.index {
                    cluster.report_violation("rollback", format!("copied files repeat the version {first_index}"));
                }
                while self.write_until_acknowledged(&member, shard).await?.index < token.index {}
            }
        }
        let later = self.collect_positions().await?;

        let expectations = [(kept, true), (lost, false), (later, true)];
        for (Positions { tokens, cursor }, is_valid) in &expectations {
            if self.read_cursor(FeedStart::Cursor(cursor.clone())).await?.is_some() != *is_valid {
                cluster.report_violation("rollback", format!("{cursor:?} has expired: {is_valid}"));
            }
            self.check_tokens(tokens, *is_valid).await?;
        }
        let settings = client.get_settings();
        if cluster.sample_event(0.5) && settings.replicas as usize <= cluster.list_members().len() {
            let request = ReindexRequest {
                shards: Some(self.client.list_shards().len() as u32 % 4 + 1),
                ..ReindexRequest::default()
            };
            client.begin_reindex(&request).await?;
            client.finish_reindex(&request, PROGRESS_TIMEOUT).await?;
            for (Positions { tokens, .. }, is_valid) in &expectations {
                self.check_tokens(tokens, *is_valid).await?;
            }
        }
        let kind = if is_block_level { "in_place" } else { "copied_files" };
        metrics::counter!("simulator_cluster_rollbacks_total", "kind" => kind).increment(1);
        Ok(())
    }

    async fn collect_positions(&self) -> Result<Positions, String> {
        let tokens = self.write_to_every_shard(&self.client.cluster.choose_member()).await?;
        let tokens = tokens.into_iter().map(|token| (self.find_key(token.shard), token)).collect();
        Ok(Positions { tokens, cursor: self.read_cursor(FeedStart::Now).await?.ok_or("a new cursor has expired")? })
    }

    /// Returns the cursor after the page at `start`, unless that has expired.
    async fn read_cursor(&self, start: FeedStart) -> Result<Option<FeedCursor>, String> {
        let request = ChangesRequest { start, ..ChangesRequest::default() };
        self.call_until_decided(|node| async move { Ok(node.read_changes(COLLECTION_NAME, request).await?.cursor) })
            .await
    }

    /// Checks a random one of `tokens`, and with splits also that of the newest shard.
    async fn check_tokens(&self, tokens: &[(DocumentKey, Token)], is_valid: bool) -> Result<(), String> {
        let random_token = choose(&mut self.client.cluster.get_generator(), tokens);
        for (key, token) in tokens.last().filter(|_| self.has_splits).cloned().into_iter().chain([random_token]) {
            self.check_token(key, token, is_valid).await?;
        }
        Ok(())
    }

    /// Sends `token` in each kind of request that takes one.
    async fn check_token(&self, key: DocumentKey, token: Token, is_valid: bool) -> Result<(), String> {
        let request = SearchRequest { tokens: vec![token], ..self.create_covering_search(&key) };
        let search = |node: Node| async move { node.search(COLLECTION_NAME, request).await };
        let resolve = move |node: Node| async move { node.resolve_tokens(COLLECTION_NAME, vec![token]).await };
        let change = Change::Put(self.create_content());
        let operation = Operation { key, change, if_version: Some(ExpectedVersion::Token(token)) };
        let write = |node: Node| async move {
            match node.write(COLLECTION_NAME, operation, WriteOptions::default()).await {
                Err(error) if error.code != ErrorCode::VersionConflict => Err(error),
                _ => Ok(()),
            }
        };
        let results = [
            self.call_until_decided(search).await?.is_some(),
            self.call_until_decided(resolve).await?.is_some(),
            self.call_until_decided(write).await?.is_some(),
        ];
        if results != [is_valid; 3] {
            let message = format!("search, resolution and write accept {token:?}: {results:?}, expected {is_valid}");
            self.client.cluster.report_violation("rollback", message);
        }
        Ok(())
    }

    /// Repeats `call` through random nodes until it succeeds, or refuses its position and so yields `None`.
    async fn call_until_decided<T, F>(&self, call: impl FnOnce(Node) -> F + Clone) -> Result<Option<T>, String>
    where
        T: Send + 'static,
        F: Future<Output = raftsearch_model::Result<T>> + Send + 'static,
    {
        let cluster = self.client.cluster;
        let attempt = async || match cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call.clone()).await {
            Some(Err(error)) if matches!(error.code, ErrorCode::InvalidToken | ErrorCode::CursorExpired) => Ok(None),
            result => crate::client::require_success(result).map(Some),
        };
        cluster.wait_until(PROGRESS_TIMEOUT, attempt).await
    }
}
