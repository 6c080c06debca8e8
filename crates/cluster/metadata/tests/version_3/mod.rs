//! What format version 3 adds or changes.

use raftsearch_metadata::ReindexCommand;
use raftsearch_model::{FormatVersion, RestoreStatus};

use super::version_2::{create_raise, create_version_2_log};
use super::*;

const BASE_INDEX: LogIndex = 1 << 50;

fn create_generation(id: u64) -> Collection {
    Collection { id, name: "articles".into(), ..create_collection() }
}

/// Returns a log that fills every field that version 3 adds to the state.
fn create_version_3_log() -> Log {
    let restore = RestoreStatus {
        source: 900,
        backup: Some("backup".into()),
        is_single_collection: true,
        tenant: Some("acme".into()),
        excluded_digests: vec![600],
        is_finished: false,
    };
    let register = |disk| Command::RegisterNode { node: 4, address: "d:7000".into(), zone: None, disk };
    let set_alias = |collection| Command::SetAlias { alias: "current".into(), collection, base_index: BASE_INDEX };
    let begin = |id| {
        let (target, base_index) = (create_generation(id), BASE_INDEX);
        Command::Reindex(ReindexCommand::Begin { source: 910, target, max_documents_per_second: None, base_index })
    };
    let request = |id, plan, name| create_initial_state().create_request_command([id; 16], plan, 601, name);
    let mut restored_generation = create_generation(913);
    restored_generation.assign_groups(1 << 52);
    let commands = [
        ("create_earlier_key", Command::CreateKey { key: create_key(), base_index: BASE_INDEX }),
        ("raise_with_key", create_raise(FormatVersion::V3)),
        (
            "begin_restore",
            Command::BeginRestore { collection: create_generation(910), base_index: BASE_INDEX, restore },
        ),
        ("finish_restore", Command::FinishRestore(910)),
        ("record_feed_reader", Command::RecordFeedReader(910)),
        ("request", request(1, Ok(Some(set_alias(Some(910)))), Some("articles"))),
        ("request_without_command", request(2, Ok(None), None)),
        ("move_alias", set_alias(None)),
        ("expire_alias_moves", Command::ExpireRecords(BASE_INDEX)),
        ("register_node", register(40)),
        ("drain_node", Command::DrainNode(4)),
        ("remove_node", Command::RemoveNode(4)),
        ("register_node_again", register(41)),
        ("drain_node_again", Command::DrainNode(4)),
        ("remove_node_again", Command::RemoveNode(4)),
        ("clear_member_lists", Command::ClearMemberLists { base_version: 5, unconfirmed_nodes: Vec::new() }),
        ("begin_failing_reindex", begin(911)),
        ("fail_reindex", Command::Reindex(ReindexCommand::Fail(911, "cause".into()))),
        ("begin_recovered_reindex", begin(912)),
        (
            "repeat_switch",
            Command::Reindex(ReindexCommand::RepeatSwitch {
                target: 912,
                import_indexes: vec![602],
                source_histories: Default::default(),
            }),
        ),
        (
            "restore_generation",
            Command::Reindex(ReindexCommand::RestoreGeneration { source: 912, target: restored_generation }),
        ),
    ];
    commands.map(|(name, command)| (name, command, Ok(Outcome::Done))).into()
}

fn load_fixtures() -> Fixtures {
    Fixtures::parse(include_str!("../fixtures/version-3.txt"))
}

#[test]
fn commands_keep_their_bytes_and_effects() {
    check_log(load_fixtures(), create_version_3_log());
}

#[test]
fn commands_of_version_2_keep_their_effects() {
    let mut log = create_version_2_log();
    log[0].1 = create_raise(FormatVersion::V3);
    check_log(load_fixtures(), log);
}
