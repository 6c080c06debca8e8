//! For every command at every version, a replica that reopens a checkpoint behaves like one that never stopped.

use raftsearch_model::{Document, DocumentChange, Edit, FeedPosition};
use raftsearch_shard::{Fence, Import};

use super::*;

const STEP_COUNT: u64 = 400;

fn generate_operation(random: &mut impl Rng, step: u64, version: FormatVersion) -> Operation {
    // Long ids fill the chunks of the deletion log.
    let id = format!("{:01000}", random.random_range(0..40));
    let content = create_content(Some(&format!("w{}", step % 3)), None, &format!(r#"{{"a":{}}}"#, step % 4));
    let external_version = random.random_range(0..10);
    let change = match random.random_range(0..8) {
        0 => Change::Delete,
        1 => Change::Patch(content),
        _ if version == FormatVersion::V1 => Change::Put(content),
        2 => Change::Edit(Box::new(Edit { appended_text: content.text, ..Edit::default() })),
        3 | 4 => Change::Versioned { external_version, content: None },
        5 => Change::Versioned { external_version, content: Some(Box::new(content)) },
        _ => Change::Put(content),
    };
    create_operation(&id, change, random.random_bool(0.1).then_some(0))
}

fn generate_entry(random: &mut impl Rng, replica: &Replica<'_>, version: FormatVersion) -> Bytes {
    let step = replica.log_index;
    let is_ending = step > STEP_COUNT - 40;
    let command = match random.random_range(0..50) {
        0 => Command::Compact,
        1 => Command::Purge,
        2 if is_ending => Command::Drop,
        3..12 if version == FormatVersion::V1 => Command::Compact,
        3 => Command::SwitchFormat(version),
        4 => Command::RewriteSegment,
        5 => Command::TrimDeletions,
        6 => Command::EraseKeys { last_version: step / 2 },
        7 => Command::SetFence(Fence::Frozen(step)),
        8..11 => Command::SetFence(Fence::Lifted(step)),
        11 if is_ending => Command::SetFence(Fence::Retired),
        kind if version > FormatVersion::V1 && (kind == 12 || step < 20) => {
            let (key, version) = (generate_operation(random, step, version).key, random.random_range(0..=step));
            let changes = vec![DocumentChange::Written(Document { key, version, content: Content::default() })];
            Command::Import(Import { changes, is_bulk: random.random(), ..Import::default() })
        }
        kind => {
            let mut operations =
                Vec::from_iter((0..random.random_range(0..5)).map(|_| generate_operation(random, step, version)));
            // These fill the chunks of the external versions.
            let ids = if kind == 13 && version > FormatVersion::V1 { step * 10..step * 10 + 1500 } else { 0..0 };
            operations.extend(ids.map(|id| set_external_version(create_delete(&id.to_string()), step % 7)));
            let attempt =
                AttemptId { node: 1, session: step / 30, sequence: step + random.random_range(0..30), floor: step + 1 };
            let key =
                random.random_bool(0.3).then(|| Idempotency { key: "k".into(), scope: IdempotencyScope::Document });
            return encode_write(version, attempt, key.as_ref(), &operations);
        }
    };
    command.encode()
}

/// Returns everything that the readers of `replica` can observe.
fn observe_state(replica: &Replica<'_>) -> impl PartialEq + std::fmt::Debug + use<> {
    let (reader, position) = (replica.get_reader(), FeedPosition::after_version(replica.log_index * 2 / 3));
    (
        (reader.get_view().compute_digest().unwrap(), reader.get_view().get_format_version()),
        (reader.get_fence(), reader.is_dropped()),
        reader.read_changes(&feed::create_query(position, None, 1000)).unwrap(),
        reader.list_deleted_versions(0, usize::MAX).unwrap(),
    )
}

#[test]
fn reopening_a_checkpoint_at_any_index_changes_no_later_result() {
    use FormatVersion::{V1, V2, V3};
    let histories = [[V1, V2, V3], [V1, V3, V3], [V2, V2, V2], [V2, V2, V3], [V3, V3, V3]];
    for (seed, versions) in (0..10).zip(histories.iter().cycle()) {
        let simulation = Simulation::new(seed);
        let mut random = simulation.create_generator();
        let [mut steady, mut reopened] = ["a", "b"].map(|name| Replica::with_version(&simulation, name, versions[0]));
        for step in 0..STEP_COUNT {
            steady.host.advance_monotonic_clock(Duration::from_secs(50));
            let entry = generate_entry(&mut random, &steady, versions[(step * 3 / STEP_COUNT) as usize]);
            let entry = steady.stamper.stamp_time(entry.clone()).unwrap_or(entry);
            assert!(steady.apply_entry(&entry) == reopened.apply_entry(&entry), "seed {seed}, step {step}");
            steady.machine.publish(steady.log_index);
            if seed < 5 || random.random_bool(0.05) {
                reopened.restart_from_checkpoint();
                assert_eq!(observe_state(&steady), observe_state(&reopened), "seed {seed}, step {step}");
            }
        }
    }
}

fn assert_repeated_import_indexes_once(format_version: FormatVersion) {
    let simulation = Simulation::new(1);
    let mut replica = Replica::with_version(&simulation, "a", format_version);
    let content = create_content(Some("refund"), None, "{}");
    let document = Document { key: DocumentKey::new("acme", "1"), version: 7, content };
    let command = Command::Import(Import { changes: vec![DocumentChange::Written(document)], ..Import::default() });
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        replica.apply_command(&command).unwrap();
        replica.get_reader().get_view().count_memtable_bytes()
    });
    assert!(replica.get_content("1").is_some());
    assert_eq!(first_bytes, second_bytes, "the document was indexed again");
}

#[test]
fn a_repeated_import_indexes_its_document_once_from_version_3_on() {
    assert_repeated_import_indexes_once(FormatVersion::V3);
}
