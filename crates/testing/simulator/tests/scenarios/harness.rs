//! The set-up and the requests that the scenarios share.

use std::ops::{Deref, Range};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_model::{
    Change, CollectionRequest, Consistency, Content, DocumentKey, Hit, Metadata, Operation, SearchRequest, Text, Token,
    WriteOptions,
};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_node::Tuning;
use raftsearch_simulation::{Simulation, initialize_logging};
use raftsearch_simulator::{Client, Cluster, Counters, SimulatedNode};
use serde_json::json;

/// A client of a converged cluster.
pub struct Harness<'a> {
    client: Client<'a>,
    counters: &'a Counters,
}

impl<'a> Deref for Harness<'a> {
    type Target = Client<'a>;

    fn deref(&self) -> &Self::Target {
        &self.client
    }
}

/// Runs `scenario` once for each of `seeds`, on a collection of `shard_count` shards with `replica_count` replicas.
/// The cluster has 3 nodes.
pub fn run_scenario(seeds: Range<u64>, collection: (u32, u32), scenario: impl AsyncFn(&Harness)) {
    run_scenario_on(
        seeds,
        |simulation| Cluster::new(simulation, 3, 0, Tuning::create_for_simulation()),
        collection,
        scenario,
    );
}

/// Like [`run_scenario`], on any cluster.
pub fn run_scenario_on(
    seeds: Range<u64>,
    create_cluster: impl Fn(Simulation) -> Cluster,
    (shard_count, replica_count): (u32, u32),
    scenario: impl AsyncFn(&Harness),
) {
    let (shards, replicas) = (Some(shard_count), Some(replica_count));
    let request = CollectionRequest { shards, replicas, ..CollectionRequest::new(2) };
    run_scenario_with(seeds, create_cluster, &request, scenario);
}

/// Like [`run_scenario_on`], with any collection.
pub fn run_scenario_with(
    seeds: Range<u64>,
    create_cluster: impl Fn(Simulation) -> Cluster,
    request: &CollectionRequest,
    scenario: impl AsyncFn(&Harness),
) {
    initialize_logging();
    for seed in read_seed_override().unwrap_or(seeds) {
        // The test runner shows this line only for a failed test.
        println!("seed {seed}");
        let counters = Counters::default();
        let _recorder = metrics::set_default_local_recorder(&counters);
        let cluster = create_cluster(Simulation::new(seed));
        cluster.run(async {
            let client = Client::create_collection(&cluster, request).await.unwrap();
            let harness = Harness { client, counters: &counters };
            harness.converge().await;
            scenario(&harness).await;
            harness.converge().await;
            harness.check_history();
        });
        assert_eq!(cluster.list_violations(), []);
    }
}

/// Returns the range of `SCENARIO_SEEDS`, such as `1000..1500`, which replaces the seeds of every scenario.
fn read_seed_override() -> Option<Range<u64>> {
    let value = std::env::var("SCENARIO_SEEDS").ok()?;
    let range = value.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    Some(range.unwrap_or_else(|| panic!("SCENARIO_SEEDS is {value:?}, expected a range such as 1000..1500")))
}

pub fn create_key(id: usize) -> DocumentKey {
    DocumentKey::new("", format!("{id:03}"))
}

/// Returns a put of a ticket whose text, vector and metadata all show `status`, which is "open" or "closed".
pub fn create_put(id: usize, status: &str) -> Operation {
    let content = Content {
        text: Some(Text::Plain(format!("ticket {status}"))),
        vector: Some(vec![1.0, if status == "open" { 1.0 } else { -1.0 }].into()),
        metadata: Metadata::from_object(json!({"status": status}).as_object().unwrap()),
        chunks: Vec::new(),
    };
    Operation { key: create_key(id), change: Change::Put(content), if_version: None }
}

pub fn create_delete(id: usize) -> Operation {
    Operation { key: create_key(id), change: Change::Delete, if_version: None }
}

/// Returns a search that finds every ticket.
pub fn create_search(consistency: Consistency) -> SearchRequest {
    SearchRequest { text: Some("ticket".into()), limit: 1000, rank_window: 1000, consistency, ..Default::default() }
}

pub fn get_metadata_replica(member: &SimulatedNode) -> Arc<ReplicaHandle> {
    member.get_node().unwrap().get_multiraft().unwrap().get_replica(GroupId::METADATA).unwrap()
}

pub fn list_ids(hits: &[Hit]) -> Vec<usize> {
    hits.iter().map(|hit| hit.document.key.id.parse().unwrap()).collect()
}

impl Harness<'_> {
    pub async fn converge(&self) {
        if let Err(problem) = self.wait_until_converged().await {
            panic!("{problem}\n{}", self.cluster.describe());
        }
    }

    pub async fn sleep_millis(&self, milliseconds: u64) {
        self.cluster.simulation.sleep(Duration::from_millis(milliseconds)).await;
    }

    /// Cuts the links between the node `id` and all others.
    pub fn isolate_node(&self, id: usize) {
        let mut others = self.cluster.list_hosts();
        self.cluster.simulation.get_network().partition(&[others.remove(id - 1)], &others);
    }

    /// Returns the sum of the counters whose names start with `prefix`.
    pub fn get_counter(&self, prefix: &str) -> u64 {
        self.counters.get_values().iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, value)| value).sum()
    }

    /// Returns the leader of shard 0 and the two other nodes.
    pub async fn list_roles(&self) -> [Rc<SimulatedNode>; 3] {
        let find_leader = async || self.get_shards(&self.cluster.get_member(1)).await?[0].leader.ok_or("none".into());
        let leader = self.cluster.wait_until(Duration::from_secs(1), find_leader).await.unwrap();
        [0, 1, 2].map(|offset| self.cluster.get_member((leader + offset - 1) % 3 + 1))
    }

    /// Returns the leader of the metadata group and the two other nodes.
    pub fn list_metadata_roles(&self) -> [Rc<SimulatedNode>; 3] {
        let leader = get_metadata_replica(&self.cluster.get_member(1)).get_leader().unwrap();
        [0, 1, 2].map(|offset| self.cluster.get_member((leader + offset - 1) % 3 + 1))
    }

    /// Commits each of `operations` through `member`, and returns the last token.
    pub async fn commit(&self, member: &SimulatedNode, operations: impl IntoIterator<Item = Operation>) -> Token {
        let mut token = None;
        for operation in operations {
            token = Some(self.write(member, operation, WriteOptions::default()).await.unwrap().unwrap().token);
        }
        token.unwrap()
    }

    pub async fn find_hits(&self, member: &SimulatedNode, request: SearchRequest) -> Vec<Hit> {
        self.search(member, request).await.unwrap().unwrap().hits
    }

    /// Waits for convergence, and asserts that each node's own replicas hold exactly the tickets `expected_ids`.
    pub async fn assert_tickets(&self, expected_ids: Range<usize>) {
        self.converge().await;
        for member in self.cluster.list_members() {
            let hits = self.find_hits(&member, create_search(Consistency::Local)).await;
            assert_eq!(list_ids(&hits), Vec::from_iter(expected_ids.clone()), "node {}", member.id);
        }
    }
}
