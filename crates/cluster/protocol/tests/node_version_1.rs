//! Pins the bytes of the health and forced recovery services of format version 1.

mod node_version_3;

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_metadata::{ClusterState, Collection, NodeRecord, ShardPlacement};
use raftsearch_model::{Action, ApiKey, CollectionSettings, Filter, FormatVersion, Grant, Metric, Predicate};
use raftsearch_multiraft::{Configuration, GroupId, GroupMember, Target};
use raftsearch_protocol::health::{NodeReport, ReplicaHealth};
use raftsearch_protocol::recovery::{Call, Inventory, ReplicaInventory, Reply};
use raftsearch_protocol::services::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn assert_messages<T: Serialize + DeserializeOwned>(set_name: &str, values: impl IntoIterator<Item = T>) {
    let fixtures = include_str!("../fixtures/node-messages-1.hex");
    let encode = |value: &T| postcard::to_stdvec(value).unwrap();
    raftsearch_fixture::assert_encodings(fixtures, set_name, values, encode, |bytes| {
        postcard::from_bytes(bytes).unwrap()
    });
}

fn create_target() -> Target {
    Target { version: 401, voters: vec![11, 12], learners: vec![13], preferred_leader: Some(12) }
}

fn create_configuration() -> Arc<Configuration> {
    let create_members = |replica| vec![GroupMember { replica, node: replica + 20, disk: replica + 2_000 }];
    let [voters, outgoing_voters, learners] = [1, 2, 3].map(create_members);
    Arc::new(Configuration { index: 402, voters, outgoing_voters, learners, target: create_target(), next_replica: 4 })
}

fn create_collection(name: &str, metric: Metric) -> (String, Arc<Collection>) {
    let settings = CollectionSettings {
        dimensions: 384,
        vector_type: Default::default(),
        metric,
        shards: 5,
        replicas: 3,
        multi_tenant: true,
        routing: Default::default(),
        analyzer: "english".into(),
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: [("title".into(), 2.5)].into(),
    };
    let shards = vec![ShardPlacement {
        initial_members: vec![(11, 403)],
        target: create_target(),
        current_nodes: vec![11, 14],
        configuration_index: 404,
        learner_nodes: Vec::new(),
    }];
    let collection = Collection {
        initial_shard_count: None,
        last_merge_index: None,
        id: 405,
        name: name.into(),
        settings,
        first_group: 406,
        shard_map: raftsearch_routing::ShardMap::default().with_first_group(406).into(),
        first_epoch: 6,
        is_dropping: true,
        shards,
    };
    (name.into(), Arc::new(collection))
}

fn create_state() -> ClusterState {
    let record = NodeRecord {
        address: "node11:7701".into(),
        zone: Some("east".into()),
        disk: 407,
        placement_group: 2,
        is_registered: true,
        is_draining: false,
    };
    let grant = Grant {
        earlier_version: None,
        extension: Default::default(),
        name: "support".into(),
        actions: vec![Action::Search, Action::Write, Action::Monitor, Action::Admin],
        collections: Some(vec!["a".into()]),
        tenants: Some(vec!["acme".into()]),
        filter: Some(Filter::Condition { key: "public".into(), predicate: Predicate::Exists }),
        expires_at: Some(1_900_000_000),
    };
    let key = ApiKey { id: "key".into(), secret_hash: std::array::from_fn(|index| index as u8), grant };
    ClusterState {
        index: 408,
        nodes: [(11, record)].into(),
        removed_nodes: [(15, 409)].into(),
        collections: [
            create_collection("a", Metric::Cosine),
            create_collection("b", Metric::Dot),
            create_collection("c", Metric::L2),
        ]
        .into(),
        aliases: [("alias".into(), "a".into())].into(),
        last_alias_index: 410,
        next_group: 411,
        last_drop_index: 412,
        api_keys: Arc::new([("key".into(), Arc::new(key))].into()),
        last_revocation_index: 413,
        metadata_target: create_target(),
        ..ClusterState::default()
    }
}

#[test]
fn services_keep_their_ids() {
    let ids = [COORDINATOR_SERVICE, REGISTRATION_SERVICE, RECOVERY_SERVICE, HEALTH_SERVICE, REVOCATION_SERVICE];
    assert_eq!(ids, [18, 17, 24, 25, 26]);
}

#[test]
fn health_reports_keep_their_bytes() {
    let leader =
        ReplicaHealth { replica: 7, is_ready: true, is_halted: false, led_configuration: Some(create_configuration()) };
    let halted = ReplicaHealth { replica: 8, is_ready: false, is_halted: true, led_configuration: None };
    let replicas = [(GroupId(414), leader), (GroupId(415), halted)].into();
    assert_messages(
        "health_report",
        [NodeReport {
            is_disk_full: true,
            replicas,
            is_disk_stalled: false,
            live_peers: None,
            relayed_peers: [].into(),
        }],
    );
}

#[test]
fn recovery_messages_keep_their_bytes() {
    let (group, descriptor) = (GroupId(416), Bytes::from_static(b"descriptor"));
    let calls = [
        Call::GetInventory,
        Call::Recover { group, epoch: 9 },
        Call::Recreate { group, epoch: 10, descriptor, target: create_target() },
    ];
    assert_messages("recovery_call", calls);
    let replica = ReplicaInventory {
        replica: 7,
        configuration: create_configuration(),
        last_term: 417,
        last_index: 418,
        is_halted: true,
        is_damaged: false,
    };
    let inventory = Inventory {
        disk: 419,
        state: Arc::new(create_state()),
        replicas: [(group, replica)].into(),
        tombstones: [].into(),
    };
    assert_messages(
        "recovery_reply",
        [Reply::Inventory(inventory), Reply::Recovered(Ok(420)), Reply::Recovered(Err("cause".into()))],
    );
}
