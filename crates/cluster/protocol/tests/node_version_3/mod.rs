//! The health, upgrade and forced recovery messages that format versions 2 and 3 add.

use raftsearch_fixture::Fixtures;
use raftsearch_model::NodeVersions;
use raftsearch_multiraft::NodeProblems;
use raftsearch_protocol::recovery::{Progress, RecoveryRecord, ReplicaProgress};
use raftsearch_protocol::{UpgradeCall, UpgradeReply, health};
use raftsearch_routing::Lineage;

use super::*;

fn load_fixtures() -> Fixtures {
    Fixtures::parse(include_str!("../../fixtures/node-messages-3.hex"))
}

fn check_message(fixtures: &mut Fixtures, name: &str, message: impl Serialize) {
    fixtures.check_bytes(name, &postcard::to_stdvec(&message).unwrap());
}

#[test]
fn health_messages_keep_their_bytes() {
    let report = NodeReport {
        is_disk_full: true,
        replicas: [].into(),
        is_disk_stalled: false,
        live_peers: Some([11].into()),
        relayed_peers: [12].into(),
    };
    let problems = NodeProblems {
        blocked_snapshot_groups: Vec::new(),
        awaited_nodes: [(1, vec![GroupId(2)])].into(),
        stalled_groups: vec![GroupId(430)],
        failing_checkpoint_groups: vec![GroupId(431)],
        damaged_groups: vec![GroupId(432)],
        disputed_groups: vec![GroupId(433)],
        is_wal_growing: true,
        has_packet_loss: false,
    };
    let mut fixtures = load_fixtures();
    fixtures.check_bytes(
        "health_request",
        &raftsearch_protocol::encode_control(raftsearch_model::FormatVersion::V3, &health::REQUEST),
    );
    fixtures
        .check_bytes("health_reply", &health::encode_reply(raftsearch_model::FormatVersion::V3, &report, &problems));
}

#[test]
fn upgrade_messages_keep_their_bytes() {
    let versions =
        NodeVersions { supported_version: 3, disk_version: 2, held_version: Some(1), outdated_replicas: 434 };
    let mut fixtures = load_fixtures();
    check_message(&mut fixtures, "upgrade_call", UpgradeCall { disk_version: Some(FormatVersion::V3) });
    check_message(&mut fixtures, "upgrade_reply", UpgradeReply { disk: 435, versions });
}

#[test]
fn recovery_messages_keep_their_bytes() {
    let (group, descriptor) = (GroupId(436), Bytes::from_static(b"descriptor"));
    let mut record = RecoveryRecord { replaced_ids: [437].into(), ..RecoveryRecord::default() };
    record.reserve_epoch((11, 438), group, 12);
    let replica = ReplicaProgress {
        commit_index: 439,
        is_confirmed_current: true,
        is_dropped: false,
        is_retired: true,
        document_count: 440,
        descriptor: descriptor.clone(),
        split: None,
    };
    let progress = Progress {
        replicas: [(group, replica)].into(),
        import_indexes: [(group, 441)].into(),
        reindex_sources: vec![442],
        version: FormatVersion::V3,
        first_groups: (443, 444),
        founding_settings: [(445, Arc::new(create_collection("a", Metric::Dot).1.settings.clone()))].into(),
        lineages: [("a".into(), Arc::new(Lineage { import_indexes: vec![446], ..Lineage::default() }))].into(),
        destroyed_groups: [GroupId(447)].into(),
        record: record.clone(),
        removed_groups: None,
        is_disk_full: false,
    };
    let new_replica = Some((descriptor, create_target()));
    let mut fixtures = load_fixtures();
    check_message(&mut fixtures, "get_progress", Call::GetProgress);
    check_message(&mut fixtures, "discard", Call::Discard(group, 13));
    check_message(&mut fixtures, "recover_retired", Call::RecoverRetired { group, epoch: 14, new_replica });
    check_message(&mut fixtures, "extend_record", Call::ExtendRecord(record));
    check_message(&mut fixtures, "progress", Reply::Progress(progress));
}
