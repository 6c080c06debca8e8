//! The work and the results of many appends in one entry.

use raftsearch_model::Edit;
use raftsearch_model::limits::MAX_TEXT_BYTES;

use super::*;

const TEXT_CONSTRUCTORS: [fn(String) -> Text; 2] = [Text::Plain, |text| Text::Fields(vec![("body".into(), text)])];

fn create_append(text: Text, metadata: &str) -> Operation {
    let edit = Edit { appended_text: Some(text), content: create_content(None, None, metadata), ..Edit::default() };
    create_operation("1", Change::Edit(Box::new(edit)), None)
}

fn put_text(replica: &mut Replica, text: Text) {
    let content = Content { text: Some(text), ..create_content(None, None, "{}") };
    replica.write_one(None, create_operation("1", Change::Put(content), None)).unwrap();
}

#[test]
fn appends_count_their_document_once_from_version_3_on() {
    for create_text in TEXT_CONSTRUCTORS {
        for (version, expected_count) in [(FormatVersion::V2, 8), (FormatVersion::V3, 1000)] {
            let simulation = Simulation::new(1);
            let mut replica = Replica::with_version(&simulation, "a", version);
            let text = " ".repeat(1_000_000);
            put_text(&mut replica, create_text(text.clone()));
            let lines = vec![create_append(create_text("sent".into()), "{}"); 1000];
            assert_eq!(replica.write_at_version(version, None, &lines).unwrap().len(), expected_count, "{version:?}");
            replica.machine.publish(replica.log_index);
            let expected = create_text(text + &"\nsent".repeat(expected_count));
            assert!(replica.get_content("1").unwrap().text == Some(expected), "{version:?}");
        }
    }
}

#[test]
fn list_edits_count_their_document_once_from_version_5_on() {
    for (version, expected_count) in [(FormatVersion::V4, 15), (FormatVersion::V5, 1000)] {
        let simulation = Simulation::new(1);
        let mut replica = Replica::with_version(&simulation, "a", version);
        let create_list = |numbers| create_content(None, None, &format!(r#"{{"k":{numbers:?}}}"#).replace(' ', ""));
        let put = create_operation("1", Change::Put(create_list(Vec::from_iter(0..100_000))), None);
        replica.write_at_version(version, None, &[put]).unwrap();
        let lines = Vec::from_iter((0..1000).map(|number| {
            let [added_values, removed_values] = [100_000 + number, number].map(|it| create_list(vec![it]).metadata);
            create_operation(
                "1",
                Change::Edit(Box::new(Edit { added_values, removed_values, ..Edit::default() })),
                None,
            )
        }));
        assert_eq!(replica.write_at_version(version, None, &lines).unwrap().len(), expected_count, "{version:?}");
        replica.machine.publish(replica.log_index);
        assert!(
            replica.get_content("1").unwrap() == create_list(Vec::from_iter(expected_count..100_000 + expected_count))
        );
    }
}

#[test]
fn list_edits_of_small_values_do_not_count_the_other_metadata_as_work() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let metadata = format!(r#"{{"large":"{}","null":null}}"#, "x".repeat(MAX_METADATA_BYTES * 3 / 4));
    replica.write_one(None, create_operation("1", Change::Put(create_content(None, None, &metadata)), None)).unwrap();
    let lines = Vec::from_iter((0..1000).map(|index| {
        let added_values = create_content(None, None, &format!(r#"{{"k{}":[{index}]}}"#, index / 2)).metadata;
        let removed_values = create_content(None, None, r#"{"null":[1]}"#).metadata;
        create_operation("1", Change::Edit(Box::new(Edit { added_values, removed_values, ..Edit::default() })), None)
    }));
    assert_eq!(replica.write_at_version(FormatVersion::V5, None, &lines).unwrap().len(), lines.len());
}

#[test]
fn each_refused_list_edit_of_a_large_string_counts_as_work() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let create_string = |length| create_content(None, None, &format!(r#"{{"k":"{}"}}"#, "x".repeat(length)));
    replica.write_one(None, create_operation("1", Change::Put(create_string(MAX_METADATA_BYTES - 20)), None)).unwrap();
    let edit = Edit { added_values: create_string(50).metadata, ..Edit::default() };
    let lines = vec![create_operation("1", Change::Edit(Box::new(edit)), None); 100];
    let results = replica.write_at_version(FormatVersion::V5, None, &lines).unwrap();
    assert!(results.iter().all(Result::is_err));
    assert_eq!(results.len(), 8);
}

#[test]
fn a_refused_append_keeps_the_earlier_appends_of_its_entry() {
    for create_text in TEXT_CONSTRUCTORS {
        let simulation = Simulation::new(1);
        let mut replica = Replica::new(&simulation, "a");
        let text = " ".repeat(MAX_TEXT_BYTES - 4);
        put_text(&mut replica, create_text(text.clone()));
        let large_metadata = format!(r#"{{"k":"{}"}}"#, " ".repeat(MAX_METADATA_BYTES));
        let lines = [("a", "{}"), ("bb", "{}"), ("c", &large_metadata), ("d", "{}"), ("", "{}")]
            .map(|(text, metadata)| create_append(create_text(text.into()), metadata));
        let results = replica.write_at_version(FormatVersion::V3, None, &lines).unwrap();
        replica.machine.publish(replica.log_index);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, false, false, true, false]);
        assert!(replica.get_content("1").unwrap().text == Some(create_text(text + "\na\nd")));
    }
}
