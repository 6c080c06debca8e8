//! A second collection, for the scenarios that lose writes around a split and so cannot be part of the checked history.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use raftsearch_model::{
    CollectionRequest, Consistency, DocumentKey, Operation, Result, Routing, SearchRequest, ShardId, ShardStatus, Token,
};
use raftsearch_node::Node;
use raftsearch_simulator::{SimulatedNode, SplitStep};

use crate::harness::*;

pub const NAME: &str = "split";
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const TENANT_COUNT: usize = 40;

/// Returns the only key of the tenant with the number `id`.
pub fn create_tenant_key(id: usize) -> DocumentKey {
    DocumentKey::new(format!("tenant{id}"), create_key(id).id)
}

pub async fn call_node<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    member: &SimulatedNode,
    request: impl FnOnce(Node) -> F,
) -> Result<T> {
    member.call(TIMEOUT, request).await.expect("the node answers")
}

/// Writes the ticket of each tenant in `ids`, and returns the tokens.
pub async fn put_tickets(member: &SimulatedNode, ids: impl IntoIterator<Item = usize>, status: &str) -> Vec<Token> {
    let lines = ids.into_iter().map(|id| Operation { key: create_tenant_key(id), ..create_put(id, status) }).collect();
    let results = call_node(member, async |node| node.write_bulk(NAME, lines, Default::default()).await).await;
    results.unwrap().into_iter().map(|result| result.unwrap().token).collect()
}

pub async fn split_shard(member: &SimulatedNode, shard: ShardId) -> [ShardId; 2] {
    call_node(member, async move |node| node.split_shard(NAME, shard).await).await.unwrap()
}

pub async fn list_shards(member: &SimulatedNode) -> Vec<ShardStatus> {
    call_node(member, async |node| node.get_shards(NAME, false).await).await.unwrap()
}

/// Searches the tenant `id` for `text`, and returns the number of hits.
pub async fn count_hits(member: &SimulatedNode, id: usize, text: &str, tokens: Vec<Token>) -> Result<usize> {
    let (tenant, text) = (create_tenant_key(id).tenant, Some(text.into()));
    let request = SearchRequest { tenant, text, tokens, ..create_search(Consistency::Linearizable) };
    Ok(call_node(member, async |node| node.search(NAME, request).await).await?.hits.len())
}

impl Harness<'_> {
    /// Creates the collection under `tenant` routing, with an open ticket for each tenant. Returns their tokens.
    pub async fn create_tenant_collection(&self, shard_count: u32, replica_count: u32) -> Vec<Token> {
        let (member, shards, replicas) = (self.cluster.get_member(1), Some(shard_count), Some(replica_count));
        let request = CollectionRequest {
            shards,
            replicas,
            multi_tenant: true,
            routing: Routing::Tenant,
            ..CollectionRequest::new(2)
        };
        call_node(&member, async |node| node.create_collection(NAME, request).await).await.unwrap();
        let tokens = put_tickets(&member, 0..TENANT_COUNT, "open").await;
        self.sleep_millis(3_000).await;
        self.converge().await;
        tokens
    }

    /// Requests the split of `shard` through `member`, and returns as soon as it has reached `step`.
    pub async fn begin_split_until(&self, member: &SimulatedNode, shard: ShardId, step: SplitStep) {
        let request = async {
            member.call(TIMEOUT, async move |node| node.split_shard(NAME, shard).await).await;
            self.sleep_millis(TIMEOUT.as_millis() as u64).await;
        };
        tokio::select! {
            biased;
            _ = self.cluster.wait_for_split_step(step) => {}
            () = request => panic!("the split of shard {shard} has not reached {step:?}"),
        }
    }

    /// Returns those of the tenants `ids` whose ticket has `text`.
    pub async fn list_tenants(&self, member: &SimulatedNode, ids: Range<usize>, text: &str) -> BTreeSet<usize> {
        let mut tenants = BTreeSet::new();
        for id in ids {
            let count = async || count_hits(member, id, text, Vec::new()).await.map_err(|error| error.to_string());
            tenants.extend((self.cluster.wait_until(TIMEOUT, count).await.unwrap() == 1).then_some(id));
        }
        tenants
    }
}
