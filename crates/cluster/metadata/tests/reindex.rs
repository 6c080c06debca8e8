//! The steps of a reindex, with late and repeated commands.

use raftsearch_metadata::*;
use raftsearch_model::{CollectionRequest, CollectionSettings, EPOCH_SHIFT, FeedPosition, FormatVersion, ShardId};

const SOURCE: u64 = 1;

fn apply(state: &mut ClusterState, command: Command) -> Outcome {
    state.index += 1;
    let command = Command::decode(&command.encode(), state.version).unwrap();
    let outcome = state.apply_command(state.index, command).unwrap();
    assert_eq!(ClusterState::decode(&state.encode()).unwrap(), *state);
    outcome
}

/// Returns a state whose collection of 2 shards is being reindexed to the generation 2, and the command that began that.
fn begin_reindex() -> (ClusterState, Command) {
    let mut state =
        ClusterState { version: FormatVersion::V2, ..ClusterState::create_initial([(1, String::new(), 1)]) };
    let request = CollectionRequest { shards: Some(2), ..CollectionRequest::new(1) };
    let collection = plan_collection(&state, SOURCE, "tickets", request, 1, |_| true).unwrap();
    apply(&mut state, Command::CreateCollection { collection, base_index: 0 });
    let begin = plan_begin(&state, 2);
    assert_eq!(apply(&mut state, begin.clone()), Outcome::Done);
    (state, begin)
}

fn plan_begin(state: &ClusterState, id: u64) -> Command {
    let source = state.find_generation(SOURCE).unwrap();
    let settings = CollectionSettings { shards: 3, ..source.settings.clone() };
    let target =
        plan_reindex(state, source, id, settings, raftsearch_routing::ShardMap::create_hashed(3).into(), |_| true)
            .unwrap();
    Command::Reindex(ReindexCommand::Begin {
        source: SOURCE,
        target,
        max_documents_per_second: None,
        base_index: state.index,
    })
}

fn get_phase(state: &ClusterState) -> Phase {
    state.reindexes["tickets"].phase
}

fn report(state: &mut ClusterState, shards: &[ShardId], start_index: u64, phase: Phase) {
    let progress = ShardProgress {
        start_index,
        cursor: FeedPosition::default(),
        deleted_versions_index: 0,
        total_count: 0,
        copied_count: 0,
        finished_phase: Some(phase),
    };
    let create_report = |&shard| ProgressReport {
        target: 2,
        shard,
        progress: Some(progress.clone()),
        import_indexes: Vec::new(),
        history: Default::default(),
        is_keyless: false,
    };
    apply(state, Command::Reindex(ReindexCommand::Report(shards.iter().map(create_report).collect())));
}

fn freeze(state: &mut ClusterState) -> Phase {
    report(state, &[0, 1], 5, get_phase(state));
    apply(state, Command::Reindex(ReindexCommand::Freeze(2)));
    assert_eq!(get_phase(state), Phase::Freezing { attempt: state.index });
    get_phase(state)
}

fn get_current_id(state: &ClusterState) -> u64 {
    state.find_live_collection("tickets").unwrap().id
}

#[test]
fn only_the_reports_of_the_current_attempt_and_feed_switch() {
    let (mut state, begin) = begin_reindex();
    let aborted = freeze(&mut state);
    let abort = Command::Reindex(ReindexCommand::AbortSwitch(2, state.index));
    report(&mut state, &[0], 5, aborted);
    apply(&mut state, abort.clone());
    report(&mut state, &[1], 5, aborted);
    let attempt = freeze(&mut state);
    apply(&mut state, abort);
    report(&mut state, &[0], 5, attempt);
    report(&mut state, &[0, 1], 5, aborted);
    report(&mut state, &[1], 6, attempt);
    assert_eq!((get_current_id(&state), get_phase(&state)), (SOURCE, attempt));

    report(&mut state, &[1], 5, attempt);
    for command in [ReindexCommand::Cancel(2), ReindexCommand::DropAncestor(SOURCE), ReindexCommand::DropAncestor(2)] {
        apply(&mut state, Command::Reindex(command));
    }
    assert_eq!((get_current_id(&state), get_phase(&state)), (2, Phase::Retiring));
    assert!(state.collections.values().all(|generation| !generation.is_dropping));
    report(&mut state, &[0, 1], 5, Phase::Retiring);
    assert_eq!((apply(&mut state, begin), state.get_reindex_status("tickets")), (Outcome::Outdated, None));

    // The drop was planned before the switch.
    apply(&mut state, Command::BeginDrop(SOURCE));
    assert_eq!(state.collections.values().filter(|generation| generation.is_dropping).count(), 2);
}

#[test]
fn a_late_duplicate_does_not_begin_a_cancelled_reindex_again() {
    let (mut state, begin) = begin_reindex();
    apply(&mut state, Command::Reindex(ReindexCommand::Cancel(2)));
    assert_eq!((apply(&mut state, begin), state.get_reindex_status("tickets")), (Outcome::Outdated, None));
}

#[test]
fn a_forced_recovery_of_either_generation_restarts_the_reindex_in_a_later_epoch() {
    for (id, expected_epoch) in [(SOURCE, 3), (2, 1)] {
        let (mut state, _) = begin_reindex();
        let attempt = freeze(&mut state);
        let (group, _) = state.find_generation(id).unwrap().iter_groups().next().unwrap();
        let recovery = ConfigurationReport::from_voters(group, 2 << EPOCH_SHIFT, vec![1]);
        apply(&mut state, Command::ReportConfigurations(vec![recovery]));
        report(&mut state, &[0, 1], 5, attempt);
        let restart = plan_begin(&state, 3);
        assert_eq!((apply(&mut state, restart), get_current_id(&state)), (Outcome::Done, SOURCE));
        assert!(state.find_generation(2).unwrap().is_dropping);
        assert_eq!(state.find_generation(3).unwrap().first_epoch, expected_epoch);
    }
}

#[test]
fn a_restart_that_was_planned_before_a_cancellation_or_a_new_rate_is_outdated() {
    for command in [ReindexCommand::Cancel(2), ReindexCommand::SetRate(2, Some(1))] {
        let (mut state, _) = begin_reindex();
        state.version = FormatVersion::V3;
        let expiry = ProgressReport {
            target: 2,
            shard: 0,
            progress: None,
            import_indexes: Vec::new(),
            history: Default::default(),
            is_keyless: false,
        };
        apply(&mut state, Command::Reindex(ReindexCommand::Report(vec![expiry])));
        let commands = [plan_begin(&state, 3), Command::Reindex(command)];
        for order in [[0, 1], [1, 0]] {
            let mut state = state.clone();
            assert_eq!(
                order.map(|index| apply(&mut state, commands[index].clone())),
                [Outcome::Done, Outcome::Outdated]
            );
        }
    }
}
