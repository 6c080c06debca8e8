//! The files that `raftsearch import` reads, and the values that it must not change.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::*;
use crate::import::{convert_file, run_import};

pub fn convert_text(text: &str, options: &str) -> Result<Vec<Value>, String> {
    convert_file(text.as_bytes(), &Vec::from_iter(options.split_whitespace()))
}

#[track_caller]
pub fn expect_refusal(text: &str, options: &str, fragment: &str) {
    let error = convert_text(text, options).unwrap_err();
    assert!(error.contains(fragment), "{error}");
}

/// Like [`convert_file`], through the standard input.
fn convert_pipe(bytes: &[u8], options: &[&str]) -> Vec<Value> {
    let mut command = Command::new(BINARY);
    command.args(["import", "c", "-", "--dry-run"]).args(options).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || input.write_all(bytes).unwrap());
        child.wait_with_output().unwrap()
    });
    assert!(output.status.success());
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

#[test]
fn jira_export_is_searchable_by_label_comment_and_date() {
    let table = "Summary,Issue key,Issue id,Created,Fix versions,Labels,Labels,Work Ratio,Comment,Comment\r\n\
        Printer jam,IT-1,10001,27/Aug/24 2:15 PM,4.10,office,urgent,0%,\"27/Aug/24 3:00 PM;kim;Tray 2,\r\nagain\",Fixed\r\n\
        Toner,IT-2,10002,16/Sep/24 9:05 AM,4.1,,office,50%,,\r\n";
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let options = ["--url", &cluster.get_url(1), "--id-column", "Issue key", "--text-column", "Summary,Comment"];
    run_import(tempfile::tempdir().unwrap().path(), collection.get_name(), table.as_bytes(), &options).unwrap();
    for (mut search, expected) in [
        (json!({"sort": [{"created": "desc"}]}), &["IT-2", "IT-1"][..]),
        (json!({"filter": {"labels": "office"}}), &["IT-1", "IT-2"]),
        (json!({"filter": {"labels": "urgent", "fix_versions": "4.10"}}), &["IT-1"]),
        (json!({"text": "tray fixed", "operator": "and"}), &["IT-1"]),
    ] {
        search["consistency"] = json!("linearizable");
        assert_eq!(collection.search_ids(search), expected);
    }
}

#[test]
fn zendesk_export_is_read_in_every_layout() {
    let comments = json!([{"id": 7, "body": "Tray 2", "html_body": "<p>"}, {"id": 8, "body": "Fixed"}]);
    let first = json!({"comments": comments, "id": 1, "subject": "Jam", "via": {"channel": "web"}});
    let second = json!({"comments": [], "id": 2, "subject": "Toner"});
    let tickets = json!([first, second]);
    let expected = vec![
        json!({"op": "put", "id": "1", "text": {"subject": "Jam", "comments": "Tray 2\n\nFixed"},
            "metadata": {"comments": [{"id": 7}, {"id": 8}], "via": {"channel": "web"}}}),
        json!({"op": "put", "id": "2", "text": {"subject": "Toner"}, "metadata": {}}),
    ];
    let options = "--text-column subject,comments --ignore-column comments.html_body";
    for text in [
        format!("{first}\n{second}"),
        format!("\n{first:#}\n{second:#}"),
        format!("{first}\r{second}"),
        format!("{tickets}"),
        format!("\u{feff}{tickets:#}\n").replace('\n', "\r\n"),
        format!("{:#}", json!({"count": 2, "groups": [{"id": 5}], "tickets": tickets, "users": [{"id": 3}]})),
        format!("{}\n{}\n{}", json!({"tickets": [first]}), json!({"tickets": [second]}), json!({"tickets": []})),
        json!({"hits": {"hits": tickets}}).to_string(),
    ] {
        assert_eq!(convert_text(&text, options).as_ref(), Ok(&expected), "{text}");
    }
    let two_arrays = json!({"closed": [second], "open": tickets}).to_string();
    expect_refusal(&two_arrays, options, "--rows-key");
    expect_refusal(&two_arrays, "--rows-key opne", "has no array `opne`");
    assert_eq!(convert_text(&two_arrays, &format!("{options} --rows-key open")), Ok(expected));
    expect_refusal(&format!("[{first},\n{second}"), options, "EOF while parsing a list at line 2");
    expect_refusal(&format!("[{first},\n\n{{\"id\":\n1.5}}]"), options, "line 3: `id` is 1.5");
    expect_refusal("{\n\"tickets\": [\n{\"id\": NaN}]}", "", "the JSON is malformed: expected value at line 3");
    expect_refusal(r#"{"id": 1, "text": [{"note": "a"}]}"#, "", "--text-column text.KEY");
}

#[test]
fn wrapped_array_may_exceed_the_size_of_a_row() {
    let rows = Vec::from_iter((0..36).map(|id| json!({"id": id, "text": "a", "padding": "b".repeat(1 << 20)})));
    let text = json!({"tickets": rows}).to_string();
    assert_eq!(convert_pipe(text.as_bytes(), &["--ignore-column", "padding"]).len(), 36);
}

#[test]
fn elasticdump_lines_are_read_through_nested_columns() {
    let line =
        r#"{"_index": "t", "_id": "1", "_source": {"subject": "Jam", "a.b": "Tray", "v": [1], "org": 7, "n": 2}}"#;
    let options = "--id-column _id --text-column _source.subject,_source.a.b --vector-column _source.v \
                   --tenant-column _source.org --ignore-column _index";
    let mut expected = json!({"op": "put", "id": "1", "tenant": "7", "text": {"subject": "Jam", "b": "Tray"},
        "vector": [1.0], "metadata": {"_source": {"n": 2}}});
    assert_eq!(convert_text(line, options), Ok(vec![expected.clone()]));
    expected["metadata"] = json!({"n": 2});
    assert_eq!(convert_text(line, &format!("{options} --metadata-column _source")), Ok(vec![expected]));
}

#[test]
fn parquet_values_keep_their_types_and_digits() {
    let instant = "2024-08-27T14:15:00.123456Z";
    let expected = json!({"op": "put", "id": "1", "text": {"subject": "Printer jam", "comments": "Tray 2\n\nFixed"},
        "vector": [0.1, 2.0], "metadata": {
            "comments": [{"at": null}, {"at": instant}], "created": instant, "updated": null, "due": "1969-12-31",
            "opens": "09:30:00", "price": -1250.5, "iccid": "89014103211118510721", "score": 0.1, "count": u64::MAX,
            "open": true, "fields": {"7": "gold"}, "trace": "00000000-0000-0000-0000-0000000000ff"}});
    let options = ["--text-column=subject,comments", "--type=iccid=string", "--ignore-column=blob"];
    for file in [
        &include_bytes!("../fixtures/parquet/snappy.parquet")[..],
        include_bytes!("../fixtures/parquet/zstd-int96.parquet"),
    ] {
        let lines = convert_file(file, &options).unwrap();
        assert_eq!(lines[0], expected);
        assert_eq!((&lines[1]["metadata"]["updated"], &lines[1]["metadata"]["score"]), (&json!(instant), &Value::Null));
        assert_eq!(convert_pipe(file, &options), lines);
        assert!(convert_file(file, &options[..1]).unwrap_err().contains("89014103211118510721 would be rounded"));
        assert!(convert_file(file, &options[..2]).unwrap_err().contains("`blob` is invalid: it holds binary data"));
    }
}

#[test]
fn last_row_counts_for_the_column_types() {
    let rows: String = (0..30_000).map(|id| format!("{id},a,7,,01/02/2024,1\n")).collect();
    let table = format!("id,text,agent,closed,day,n\n{rows}last,a,007,27/Aug/24 2:15 PM,15/02/2024,\"1,250.50\"\n");
    let lines = convert_pipe(table.as_bytes(), &[]);
    assert_eq!(lines[0]["metadata"], json!({"agent": "7", "day": "2024-02-01", "n": 1}));
    let expected = json!({"agent": "007", "closed": "2024-08-27T14:15:00Z", "day": "2024-02-15", "n": 1250.5});
    assert_eq!(lines[30_000]["metadata"], expected);
    expect_refusal(&table.replace("1,250.50", "4.10"), "", "\"4.10\" on line 30002");
}

#[test]
fn misspelled_columns_are_refused_in_every_format() {
    for text in ["id,text\n1,a\n", r#"{"id": 1, "text": "a"}"#, r#"[{"id": 1, "text": "a"}]"#] {
        for option in [
            "text-column=text,x",
            "vector-column=x",
            "tenant-column=x",
            "ignore-column=x",
            "id-column=x",
            "type=x=list",
        ] {
            expect_refusal(text, &format!("--{option}"), "there is no column `x`, only [\"id\", \"text\"]");
        }
    }
    let late_column = format_lines(generate_tickets(2000).chain([json!({"id": "last", "x": "a"})]));
    assert_eq!(convert_text(&late_column, "--text-column text,x").unwrap()[2000]["text"], json!({"x": "a"}));
}

#[test]
fn stray_quotes_never_merge_rows() {
    expect_refusal("id,text\n1,\"Help\n2,b\n3,27\" screen\n", "", "line 2 is closed in the middle of a cell on line 4");
    expect_refusal("id,text\n1,\"Help\n2,b\n3,\"c, d\"\n", "", "line 2 is closed in the middle of a cell on line 4");
    expect_refusal("id,text\n1,a\n2,\"Help\" he said\n", "", "line 3: a cell continues after its closing quote");
    let valid_table = "id,text\nT-9,\"Help\nT-10,b\nT-11,screen 27\"\n";
    expect_refusal(valid_table, "", "a quote on line 2 joins 3 lines");
    assert_eq!(convert_text(valid_table, "--trust-quotes").unwrap().len(), 1);
    let lines = convert_text("id,text\n1,\"Say \"\"hi\"\"\nThanks, Kim\"\n2,27\" screen\n", "").unwrap();
    assert_eq!([&lines[0]["text"], &lines[1]["text"]], ["Say \"hi\"\nThanks, Kim", "27\" screen"]);
}

#[test]
fn rows_without_ids_get_distinct_and_repeatable_ones() {
    for text in ["Tickets\ntext,language\na,id\na,id\n", "{\"text\": \"a\"}\n{\"text\": \"a\"}"] {
        let lines = convert_text(text, "").unwrap();
        assert_ne!(lines[0]["id"], lines[1]["id"]);
        assert_ne!(convert_text(&text.replace('a', "b"), "").unwrap()[0]["id"], lines[0]["id"]);
        assert_eq!(convert_text(text, ""), Ok(lines));
    }
    expect_refusal("Ticket ID,text\n1,a\n", "", "--id-column \"ticket_id\"");
    assert_eq!(
        convert_text("Ticket ID,text\n1,a\n", "--generate-ids").unwrap()[0]["metadata"],
        json!({"ticket_id": 1})
    );
    expect_refusal("{\"text\": \"a\"}\n{\"id\": 2, \"text\": \"a\"}", "", "line 1: the row has no `id`");
}

#[test]
fn tags_become_a_list() {
    for text in ["id,text,tags\n1,a,\"vip, late\"\n", r#"{"id": 1, "text": ["a"], "tags": "vip, late"}"#] {
        let expected = json!({"op": "put", "id": "1", "text": "a", "metadata": {"tags": ["vip", "late"]}});
        assert_eq!(convert_text(text, "--type tags=list"), Ok(vec![expected]));
    }
}
