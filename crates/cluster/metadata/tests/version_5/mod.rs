//! What format versions 4 and 5 add or change, as release 0.5.0 writes it.

use raftsearch_metadata::{RestoreCommand, SplitCommand, SplitDecision, plan_restore};
use raftsearch_model::{Error, FormatVersion, RoutingKey, SplitId};

use super::version_2::create_raise;
use super::*;

const BASE_INDEX: LogIndex = 1 << 50;
const RESTORE_REQUEST: &str = r#"{"backup": "b", "selection": {}, "collections": {"copy": {"source": 1, "content_hash": "h",
    "settings": {"dimensions": 2}}}}"#;

fn create_restore(id: &str, collection_id: u64) -> Command {
    let request = serde_json::from_str(RESTORE_REQUEST).unwrap();
    let state = ClusterState { index: BASE_INDEX, ..create_initial_state() };
    let generation = Collection { id: collection_id, name: "copy".into(), ..create_collection() };
    Command::Restore(plan_restore(&state, id, &request, |_, _, _| Ok(generation.clone())).unwrap())
}

#[test]
fn commands_keep_their_bytes_and_effects() {
    let (collection, parent_group) = (create_collection().id, 1 << EPOCH_SHIFT);
    let begin_split = || Command::Split(SplitCommand::Begin { collection, parent: 0 });
    let cause = Error::new(ErrorCode::DiskFull, "cause");
    let decision = SplitDecision { cut: RoutingKey(1 << 62), split_id: SplitId::from_random(700), epoch: 1 };
    let (address, original_addresses) = ("d:7000".to_owned(), vec!["e:7000".to_owned()]);
    let import_indexes = [(921, vec![701])].into();
    let publish =
        RestoreCommand::Publish { id: "second".into(), names: vec!["copy".into()], is_forced: true, import_indexes };
    let request = create_initial_state().create_request_command([1; 16], Ok(None), 702, None);
    let commands = [
        ("raise", create_raise(FormatVersion::V5)),
        (
            "register_node",
            Command::RegisterUnadoptedNode { node: 4, address, zone: None, disk: 40, original_addresses },
        ),
        ("finish_recovery", Command::FinishRecovery),
        ("create_key", Command::CreateKey { key: create_key(), base_index: BASE_INDEX }),
        ("create_collection", Command::CreateCollection { collection: create_collection(), base_index: BASE_INDEX }),
        ("request", request),
        ("begin_aborted_split", begin_split()),
        ("abort_split", Command::Split(SplitCommand::Abort { first_group: parent_group + 1, cause })),
        ("begin_split", begin_split()),
        ("decide_split", Command::Split(SplitCommand::Decide { first_group: parent_group + 3, decision })),
        ("route_split", Command::Split(SplitCommand::Route(collection))),
        ("release_parent", Command::Split(SplitCommand::Release(GroupId(parent_group)))),
        ("begin_cancelled_restore", create_restore("first", 920)),
        ("cancel_restore", Command::Restore(RestoreCommand::Cancel("first".into()))),
        ("begin_restore", create_restore("second", 921)),
        ("publish_restore", Command::Restore(publish)),
        ("mark_lost_nodes", Command::MarkLostNodes(vec![4])),
    ];
    let log = commands.map(|(name, command)| (name, command, Ok(Outcome::Done)));
    check_log(Fixtures::parse(include_str!("../fixtures/version-5.txt")), log.into());
}
