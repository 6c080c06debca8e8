//! `raftsearch import`.

use std::io::Write;
use std::path::Path;

use flate2::write::GzEncoder;
use serde_json::{Value, json};

use crate::harness::*;

const TABLE: &str =
    "id,text,vector,due date,priority\n1,\"Café; \"\"late\"\", again\",[1 0.5],2024-01-31,3\n2,Refund,,,4\n";

/// Imports `bytes` from a file in `directory`.
pub fn run_import(directory: &Path, collection: &str, bytes: &[u8], options: &[&str]) -> Result<String, String> {
    let [file, rejects] = ["input", "rejects"].map(|name| directory.join(name).to_str().unwrap().to_owned());
    if std::fs::read(&file).ok().as_deref() != Some(bytes) {
        std::fs::write(&file, bytes).unwrap();
    }
    run_command(&[&["import", collection, &file, "--rejects", &rejects], options].concat())
}

pub fn convert_file(bytes: &[u8], options: &[&str]) -> Result<Vec<Value>, String> {
    let output = run_import(tempfile::tempdir().unwrap().path(), "c", bytes, &[options, &["--dry-run"]].concat())?;
    Ok(output.lines().map(|line| line.parse().unwrap()).collect())
}

#[test]
fn files_as_people_save_them_give_the_same_documents() {
    let expected = vec![
        json!({"op": "put", "id": "1", "text": "Café; \"late\", again", "vector": [1.0, 0.5], "metadata": {"due_date": "2024-01-31", "priority": 3}}),
        json!({"op": "put", "id": "2", "text": "Refund", "metadata": {"priority": 4}}),
    ];
    let mut gzipped = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzipped.write_all(TABLE.as_bytes()).unwrap();
    let spreadsheet = "\u{feff}Tickets, all;;\r\n\r\n ID ;Text;Vector;Due Date;PRIORITY;\r\n\
        1;\"Café; \"\"late\"\", again\";\"[1, 0.5]\";2024-01-31;3;\r\n;;;;;\r\n2;Refund;;N/A;4;";
    let files = [
        TABLE.as_bytes().to_vec(),
        gzipped.finish().unwrap(),
        spreadsheet.as_bytes().to_vec(),
        format!("\u{feff}{TABLE}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        format!("\u{feff}{}\r\n\r\n{{\"ID\": 2, \"text\": \"Refund\", \"priority\": 4}}", expected[0]).into_bytes(),
    ];
    for (index, file) in files.iter().enumerate() {
        assert_eq!(convert_file(file, &[]).as_ref(), Ok(&expected), "file {index}");
    }
    let latin_1: Vec<u8> = TABLE.chars().map(|character| character as u8).collect();
    assert!(convert_file(&latin_1, &[]).unwrap_err().contains("--encoding"));
    assert_eq!(convert_file(&latin_1, &["--encoding", "latin1"]), Ok(expected));
}

#[test]
fn columns_can_be_mapped() {
    let table = b"Number,Company,Subject,Body,Secret,Day\n7,acme,Refund,Not received,x,01/02/2024\n";
    let options = "--id-column number --tenant-column company --text-column subject,body --ignore-column secret";
    let options: Vec<_> = options.split(' ').collect();
    assert!(convert_file(table, &options).unwrap_err().contains("\"01/02/2024\" on line 2"));
    let expected = json!({
        "op": "put", "id": "7", "tenant": "acme", "text": {"subject": "Refund", "body": "Not received"},
        "metadata": {"day": "2024-02-01"},
    });
    assert_eq!(convert_file(table, &[&options[..], &["--type", "day=date:%d/%m/%Y"]].concat()), Ok(vec![expected]));
}

#[test]
fn unusable_files_name_the_cause() {
    for (file, fragment) in [
        ("key,text\n1,a\n", "--id-column"),
        ("id,text\n1.0,a\n", "saved as a float"),
        ("id,text,price\n1,a,5\nTotal,,5\n", "is a total"),
        ("id,body\n1,a\n", "--text-column"),
        ("{\"id\": 1, \"body\": \"a\"}", "--text-column"),
        ("id,text\n1,\"a\n2,b\n", "line 2 is never closed"),
        ("id,text\r\n1,a\r\n\r\n2,b,c\r\n", "line 4: the row has 3 cells"),
    ] {
        let error = convert_file(file.as_bytes(), &[]).unwrap_err();
        assert!(error.contains(fragment), "{error}");
    }
}

#[test]
fn import_rejects_bad_rows_resumes_and_keeps_the_order() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2}))[0];
    let directory = tempfile::tempdir().unwrap();
    let (url, checkpoint) = (cluster.list_urls().join(","), directory.path().join("checkpoint"));
    let rewrites = (0..30).map(|number| json!({"id": "099", "text": format!("rewrite {number}")}));
    let file = format!(
        "{{\"id\": \"a\", \"vector\": [1]}}\n\n{{\"id\":\n{}",
        format_lines(generate_tickets(100).chain(rewrites))
    );
    let import = |options: &[&str]| {
        let common = ["--url", &url, "--batch-size", "5", "--checkpoint", checkpoint.to_str().unwrap()];
        run_import(directory.path(), collection.get_name(), file.as_bytes(), &[&common, options].concat())
    };

    assert!(import(&["--max-rejects", "1", "--concurrency", "1"]).unwrap_err().contains("resumes it"));
    collection.put("/documents/000", json!({"text": "live edit"})).expect_success();
    assert!(import(&[]).unwrap_err().contains("2 rows were rejected"));
    assert!(!checkpoint.exists());
    assert_eq!(collection.get("").expect_success()["document_count"], 100);
    assert_eq!(collection.get("/documents/000").expect_success()["text"], "live edit");
    assert_eq!(collection.get("/documents/099").expect_success()["text"], "rewrite 29");
    let rejects = std::fs::read_to_string(directory.path().join("rejects")).unwrap();
    let rejects: Vec<Value> = rejects.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(rejects.iter().map(|reject| &reject["line"]).collect::<Vec<_>>(), [1, 3]);
    assert!(rejects[0]["reason"].as_str().unwrap().contains("1 dimensions") && rejects[1]["row"] == "{\"id\":");

    let backfill = format_lines(generate_tickets(101));
    let output =
        run_import(directory.path(), collection.get_name(), backfill.as_bytes(), &["--url", &url, "--no-overwrite"]);
    assert!(output.unwrap().starts_with("1 rows imported, 100 skipped, 0 rejected"));
    assert_eq!(collection.get("/documents/000").expect_success()["text"], "live edit");
}

#[test]
fn export_round_trips_through_import() {
    let cluster = TestCluster::get_shared();
    let url = format!("--url={}", cluster.get_url(2));
    for tenants in [json!([null]), json!(["acme", "a/b é"])] {
        let settings = |shards| json!({"dimensions": 2, "shards": shards, "multi_tenant": !tenants[0].is_null()});
        let [source, target] = [3, 1].map(|shards| cluster.create_collection(settings(shards)).remove(0));
        let mut lines = Vec::new();
        for tenant in tenants.as_array().unwrap() {
            let create_line = |number| json!({"tenant": tenant, "id": format!("{number}"), "vector": [0.1, number]});
            lines.extend((0..120).map(create_line));
            lines.push(json!({"tenant": tenant, "id": " empty "}));
            let metadata = json!({"Id": u64::MAX, "list": [null, 1.5]});
            lines
                .push(json!({"tenant": tenant, "id": "a\nb", "text": {"Subject": " \"x\"\r\n"}, "metadata": metadata}));
        }
        lines.push(json!({"tenant": tenants[0], "id": "escapes", "text": "\0".repeat(4 << 20), "external_version": 7}));
        source.load(lines.clone());

        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("documents.jsonl.gz").display().to_string();
        run_command(&["export", source.get_name(), &file, &url]).unwrap();
        run_command(&["import", target.get_name(), &file, &url]).unwrap();
        let [original, copy] =
            [&source, &target].map(|collection| run_command(&["export", collection.get_name(), &url]).unwrap());
        assert_eq!((original.lines().count(), &original), (lines.len(), &copy));
        let filtered = run_command(&["export", target.get_name(), r#"--filter={"list": 1.5}"#, &url]).unwrap();
        let last_line: Value = filtered.lines().last().unwrap().parse().unwrap();
        assert_eq!(
            ["text", "metadata"].map(|field| &last_line[field]),
            ["text", "metadata"].map(|field| &lines[121][field])
        );
    }
}
