//! What format version 2 adds, and that the checkpoint of each version holds the whole state.

use proptest::prelude::*;
use raftsearch_metadata::{Phase, ProgressReport, ReindexCommand, ShardProgress, SynonymChange};
use raftsearch_model::{
    FeedPosition, FormatVersion, GrantExtension, HiddenFields, SettingsUpdate, SynonymRule, SynonymSet,
};

use super::*;

pub fn create_raise(version: FormatVersion) -> Command {
    Command::RaiseVersion { version, prepared_nodes: (1..=4).map(|node| (node, node * 10)).collect() }
}

pub fn create_version_2_log() -> Log {
    let base_index = 1 << 50;
    let set =
        Arc::new(SynonymSet { rules: vec![SynonymRule { terms: vec!["a".into()], also_finds: vec!["b".into()] }] });
    let extension =
        GrantExtension { hidden_fields: HiddenFields(vec!["text.note".into()]), shared_tenants: vec!["kb".into()] };
    let update = SettingsUpdate {
        replicas: Some(2),
        max_shard_documents: None,
        field_weights: Some([("body".into(), 0.5)].into()),
    };
    let begin = |id| {
        let target = Collection { id, ..create_collection() };
        Command::Reindex(ReindexCommand::Begin { source: 900, target, max_documents_per_second: Some(7), base_index })
    };
    let report = |phase| {
        let progress = ShardProgress {
            start_index: 11,
            cursor: FeedPosition { version: 12, key_hash: Some(13), start: 14 },
            deleted_versions_index: 15,
            total_count: 17,
            copied_count: 16,
            finished_phase: Some(phase),
        };
        let import_indexes = vec![(0, (2 << EPOCH_SHIFT) + 18)];
        Command::Reindex(ReindexCommand::Report(vec![ProgressReport {
            history: Default::default(),
            is_keyless: false,
            target: 902,
            shard: 0,
            progress: Some(progress),
            import_indexes,
        }]))
    };
    let commands = [
        ("raise_version", create_raise(FormatVersion::V2)),
        ("create_collection", Command::CreateCollection { collection: create_collection(), base_index }),
        (
            "set_synonyms",
            Command::SetSynonyms(SynonymChange { collection: 900, tenant: String::new(), set, base_index }),
        ),
        ("update_settings", Command::UpdateSettings { collection: 900, update, base_index }),
        ("begin", begin(901)),
        ("cancel", Command::Reindex(ReindexCommand::Cancel(901))),
        ("begin_again", begin(902)),
        ("report_copy", report(Phase::Copying { round: FIRST_INDEX + 6 })),
        ("freeze", Command::Reindex(ReindexCommand::Freeze(902))),
        ("abort_switch", Command::Reindex(ReindexCommand::AbortSwitch(902, FIRST_INDEX + 8))),
        ("set_rate", Command::Reindex(ReindexCommand::SetRate(902, Some(8)))),
        ("report_copy_again", report(Phase::Copying { round: FIRST_INDEX + 9 })),
        ("freeze_again", Command::Reindex(ReindexCommand::Freeze(902))),
        ("switch", report(Phase::Freezing { attempt: FIRST_INDEX + 12 })),
        ("retire", report(Phase::Retiring)),
        ("drop_ancestor", Command::Reindex(ReindexCommand::DropAncestor(900))),
        ("create_extended_key", Command::CreateExtendedKey { key: create_key(), extension, base_index }),
        ("begin_drop", Command::BeginDrop(900)),
    ];
    commands.map(|(name, command)| (name, command, Ok(Outcome::Done))).into()
}

#[test]
fn commands_keep_their_bytes_and_effects() {
    check_log(Fixtures::parse(include_str!("../fixtures/version-2.txt")), create_version_2_log());
}

proptest! {
    /// The log of version 2 runs in order, with any commands of any version between its entries.
    #[test]
    fn reopening_a_checkpoint_at_any_index_gives_the_same_state(insertions: Vec<[prop::sample::Index; 2]>) {
        let list_commands = |log: Log| log.into_iter().map(|(_, command, _)| command);
        let mut commands = Vec::from_iter(list_commands(create_version_2_log()));
        let choices = Vec::from_iter(list_commands(create_log()).chain(commands.clone()).chain([create_raise(FormatVersion::LATEST)]));
        for [position, choice] in insertions {
            commands.insert(position.index(commands.len()), choice.get(&choices).clone());
        }
        let mut state = create_initial_state();
        for (index, mut command) in (FIRST_INDEX..).zip(commands) {
            if let (Command::Reindex(ReindexCommand::Report(reports)), Some(reindex)) = (&mut command, state.find_reindex(902)) {
                reports[0].progress.as_mut().unwrap().finished_phase = Some(reindex.phase);
            }
            Command::decode(&command.encode(), state.version).and_then(|command| state.apply_command(index, command)).ok();
            prop_assert_eq!(&ClusterState::decode(&state.encode()).unwrap(), &state);
        }
    }
}
