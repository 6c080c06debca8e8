//! Backups and restores.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::*;

const TENANTS: [&str; 3] = ["acme", "globex", "initech"];

/// Runs a command with the URLs of `cluster`.
fn run_on(cluster: &TestCluster, arguments: &[&str]) -> Result<String, String> {
    run_command(&[arguments, &[&format!("--url={}", cluster.list_urls().join(","))]].concat())
}

fn create_ticket(number: usize, revision: usize) -> Value {
    json!({
        "tenant": TENANTS[number % 3],
        "id": format!("{number}"),
        "text": {"subject": format!("ticket {number} 返金\n\"{revision}\""), "body": format!("{number:x} ").repeat(300)},
        "vector": [0.1 + number as f32, 1e-30, revision],
        "metadata": {"number": number, "large": i64::MAX, "tags": ["a", revision]},
    })
}

fn create_tickets(cluster: &TestCluster, shard_count: u32, ticket_count: usize) -> Resource {
    let settings =
        json!({"dimensions": 3, "shards": shard_count, "multi_tenant": true, "field_weights": {"subject": 2}});
    let collection = cluster.create_collection(settings).remove(0);
    collection.load((0..ticket_count).map(|number| create_ticket(number, 0)));
    collection
}

/// Returns every document without its version, by id.
fn read_documents(collection: &Resource) -> BTreeMap<String, Value> {
    let read_tenant = |tenant| {
        let request = json!({"tenant": tenant, "limit": 10_000, "include_vector": true, "timeout_ms": 60_000});
        collection.post("/scroll", request).expect_success()["documents"].as_array().unwrap().clone()
    };
    let documents = TENANTS.into_iter().flat_map(read_tenant).map(|mut document| {
        document.as_object_mut().unwrap().remove("version").unwrap();
        (document["id"].as_str().unwrap().to_owned(), document)
    });
    documents.collect()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn count_object_bytes(repository: &Path) -> u64 {
    list_files(&repository.join("objects")).iter().map(|path| path.metadata().unwrap().len()).sum()
}

/// Takes two backups to `location`, and restores each to a cluster of another size.
fn check_incremental_round_trip(location: &str, after_backup: impl Fn()) {
    let source = TestCluster::get_shared();
    let collection = create_tickets(&source, 4, 3_000);
    let name = collection.get_name();
    let back_up = || {
        run_on(&source, &["backup", location, "--collection", name, "--keep=2", "--grace-hours=0"]).unwrap();
        after_backup();
        read_documents(&collection)
    };
    let first_documents = back_up();
    let old_tokens = collection.load([
        create_ticket(0, 1),
        create_ticket(5_000, 1),
        json!({"op": "delete", "tenant": "globex", "id": "1"}),
        json!({"op": "patch", "tenant": "initech", "id": "2", "metadata": {"number": null, "closed": true}}),
        json!({"op": "delete", "tenant": "acme", "id": "3"}),
        json!({"tenant": "acme", "id": "3"}),
    ]);
    let second_documents = back_up();
    assert!(run_command(&["check-backup", location]).unwrap().contains("3000 documents"));

    let target = TestCluster::start(1);
    run_on(&target, &["restore", location, "--backup=1", "--collection", name, "--as=first"]).unwrap();
    assert!(read_documents(&target.open_collection(1, "first")) == first_documents);
    // The third backup deletes the first, whose chunks the later ones still need.
    back_up();
    assert!(run_command(&["check-backup", location, "--backup=1"]).unwrap_err().contains("has no backup 1"));
    assert_eq!(run_command(&["list-backups", location]).unwrap().matches(name).count(), 2);
    run_on(&target, &["restore", location, "--shards=7"]).unwrap();
    let restored = target.open_collection(1, name);
    assert!(read_documents(&restored) == second_documents);
    let settings = restored.get("").expect_success();
    assert_eq!((&settings["shards"], &settings["field_weights"]["subject"]), (&json!(7), &json!(2.0)));

    let search = json!({"tenant": "acme", "text": "ticket", "tokens": old_tokens});
    restored.search(search).expect_error(400, "invalid_token");
    let get_version =
        |collection: &Resource| collection.get("/documents/0?tenant=acme").expect_success()["version"].as_u64();
    assert!(get_version(&restored) > get_version(&collection));
}

#[test]
fn incremental_backups_restore_to_a_cluster_of_another_size() {
    let directory = tempfile::tempdir().unwrap();
    let repository = directory.path().join("new");
    let sizes = std::cell::RefCell::new(Vec::new());
    check_incremental_round_trip(repository.to_str().unwrap(), || {
        sizes.borrow_mut().push(count_object_bytes(&repository))
    });
    let sizes = sizes.into_inner();
    // The second backup adds at most 16 bytes per document and the changed documents.
    assert!(sizes[1] - sizes[0] < 3_000 * 16 + 2_000 && sizes[2] < sizes[1], "{sizes:?}");
}

#[test]
fn restores_and_reindexes_in_one_epoch_share_no_version() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let (collection, location) = (create_tickets(&cluster, 1, 1), directory.path().to_str().unwrap());
    run_on(&cluster, &["backup", location]).unwrap();
    run_on(&cluster, &["reindex", collection.get_name(), "--shards=2"]).unwrap();
    for name in ["first", "second"] {
        run_on(&cluster, &["restore", location, "--collection", collection.get_name(), "--as", name]).unwrap();
    }
    let mut versions = [collection.get_name(), "first", "second"].map(|name| {
        let reply = cluster.open_collection(1, name).put("/documents/0?tenant=acme", json!({}));
        reply.expect_success()["version"].as_u64().unwrap()
    });
    versions.sort_unstable();
    assert_eq!(versions.map(raftsearch_model::get_epoch), [1; 3]);
    assert!(versions.windows(2).all(|pair| pair[1] - pair[0] > 1000), "{versions:?}");
}

#[test]
fn restore_keeps_the_deleted_versions_of_its_tenants() {
    const ID_COUNT: usize = 1500;
    let (cluster, directory) = (TestCluster::start(3), tempfile::tempdir().unwrap());
    let settings = json!({"dimensions": 3, "shards": 3, "replicas": 1, "multi_tenant": true});
    let (collection, location) = (cluster.create_collection(settings).remove(0), directory.path().to_str().unwrap());
    let create_lines = |op: &'static str, tenant: &'static str, version: u64| {
        (0..ID_COUNT).map(move |id| json!({"op": op, "tenant": tenant, "id": id, "external_version": version}))
    };
    for tenant in TENANTS {
        collection.load(create_lines("delete", tenant, 5).chain([json!({"tenant": tenant, "id": "live"})]));
    }
    run_on(&cluster, &["reindex", collection.get_name(), "--shards=2"]).unwrap();
    run_on(&cluster, &["backup", location, "--keep=1", "--grace-hours=0"]).unwrap();
    run_command(&["exclude-tenant", location, "initech"]).unwrap();
    for (name, option, expected) in
        [("all", "--shards=5", [ID_COUNT, ID_COUNT, 0]), ("one", "--tenant=acme", [ID_COUNT, 0, 0])]
    {
        run_on(&cluster, &["restore", location, "--collection", collection.get_name(), "--as", name, option]).unwrap();
        let restored = cluster.open_collection(1, name);
        let conflict_counts = TENANTS.map(|tenant| {
            let reply = restored
                .send_raw(reqwest::Method::POST, "/bulk?timeout_ms=60000", format_lines(create_lines("put", tenant, 5)))
                .expect_success();
            reply["items"].as_array().unwrap().iter().filter(|item| item["error"]["code"] == "version_conflict").count()
        });
        assert_eq!(conflict_counts, expected);
        restored.load(create_lines("put", "acme", 6));
    }
}

/// Returns a new prefix in the bucket that `scripts/with-s3` serves, as `BUCKET/PREFIX`.
fn generate_s3_path() -> String {
    format!("{}/{:x}", std::env::var("RAFTSEARCH_TEST_BUCKET").unwrap(), rand::random::<u64>())
}

#[test]
#[ignore = "needs an S3 server: run it through scripts/with-s3"]
fn s3_holds_incremental_backups() {
    check_incremental_round_trip(&format!("s3://{}", generate_s3_path()), || {});
}

#[test]
#[ignore = "needs an S3 server: run it through scripts/with-s3"]
fn s3_backup_is_found_under_a_literal_prefix_and_under_the_encoded_prefix_of_version_1() {
    let (cluster, directory) = (TestCluster::get_shared(), tempfile::tempdir().unwrap());
    let collection = create_tickets(&cluster, 1, 30);
    run_on(&cluster, &["backup", directory.path().to_str().unwrap(), "--collection", collection.get_name()]).unwrap();
    let server = Resource { url: std::env::var("AWS_ENDPOINT").unwrap() };
    for prefix_in_url in ["copi%C3%A9", "copi%25C3%25A9"] {
        let s3_path = generate_s3_path();
        for path in ["manifests", "objects"].iter().flat_map(|name| list_files(&directory.path().join(name))) {
            let name = path.strip_prefix(&directory).unwrap().display();
            let url_path = format!("/{s3_path}/{prefix_in_url}/{name}");
            server.send_raw(reqwest::Method::PUT, &url_path, fs::read(&path).unwrap()).expect_success();
        }
        assert!(run_command(&["check-backup", &format!("s3://{s3_path}/copié/")]).unwrap().contains("30 documents"));
    }
}

#[test]
#[ignore = "needs an S3 server: run it through scripts/with-s3"]
fn s3_upload_may_outlast_the_timeout_of_an_export() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", proxy.local_addr().unwrap());
    std::thread::spawn(move || {
        static DELAY: Once = Once::new();
        for mut client in proxy.incoming().flatten() {
            let mut server = TcpStream::connect(std::env::var("AWS_ENDPOINT").unwrap().replace("http://", "")).unwrap();
            let (mut client_writer, mut server_reader) = (client.try_clone().unwrap(), server.try_clone().unwrap());
            std::thread::spawn(move || {
                io::copy(&mut server_reader, &mut client_writer).ok();
                client_writer.shutdown(Shutdown::Both)
            });
            std::thread::spawn(move || {
                if io::copy(&mut (&client).take(20_000), &mut server)? == 20_000 {
                    DELAY.call_once(|| {
                        for _ in 0..130 {
                            io::copy(&mut (&client).take(100), &mut server).unwrap();
                            std::thread::sleep(Duration::from_secs(1));
                        }
                    });
                }
                io::copy(&mut client, &mut server)
            });
        }
    });
    let cluster = TestCluster::start(1);
    create_tickets(&cluster, 1, 10_000);
    let location = format!("s3://{}", generate_s3_path());
    let mut command = Command::new(BINARY);
    command.args(["backup", &location, "--url", &cluster.get_url(1)]).env("AWS_ENDPOINT", endpoint);
    assert!(command.status().unwrap().success());
    assert!(run_command(&["check-backup", &location]).unwrap().contains("10000 documents"));
    let metrics = cluster.connect(1).get("/metrics").expect_success();
    assert!(!metrics.as_str().unwrap().contains("status=\"404\""), "the export has expired");
}

#[test]
fn retention_applies_to_each_collection_that_was_backed_up() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let location = directory.path().to_str().unwrap();
    let (first, second) = (create_tickets(&cluster, 1, 20), create_tickets(&cluster, 1, 30));
    let count_backups = || {
        let listing = run_command(&["list-backups", location]).unwrap();
        [&first, &second]
            .map(|collection| listing.split([' ', ',']).filter(|&word| word == collection.get_name()).count())
    };
    run_on(&cluster, &["backup", location]).unwrap();
    run_on(&cluster, &["backup", location, "--collection", first.get_name()]).unwrap();
    run_on(&cluster, &["backup", location, "--collection", second.get_name(), "--keep=1", "--grace-hours=0"]).unwrap();
    assert_eq!(count_backups(), [2, 1]);
    let expected = read_documents(&first);
    first.delete("").expect_success();
    run_on(&cluster, &["backup", location, "--keep=1", "--grace-hours=0"]).unwrap();
    assert_eq!(count_backups(), [2, 1]);
    assert!(run_command(&["check-backup", location, "--backup=1"]).unwrap().contains("20 documents"));
    run_on(&cluster, &["restore", location, "--collection", first.get_name()]).unwrap();
    assert_eq!(read_documents(&first), expected);
}

#[test]
fn restore_recreates_unused_aliases_and_refuses_settings_that_it_cannot_apply() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let location = directory.path().to_str().unwrap();
    let (collection, other, node) =
        (create_tickets(&cluster, 2, 30), create_tickets(&cluster, 1, 1), cluster.connect(1));
    for alias in ["live", "moved"] {
        node.put(&format!("/v1/aliases/{alias}"), json!({"collection": collection.get_name()})).expect_success();
    }
    run_on(&cluster, &["backup", location, "--collection", collection.get_name()]).unwrap();
    let error = run_on(&cluster, &["restore", location, "--merge", "--shards=48"]).unwrap_err();
    assert!(error.contains("2 shards, which --shards 48 cannot change"), "{error}");
    node.put("/v1/aliases/moved", json!({"collection": other.get_name()})).expect_success();
    collection.delete("").expect_success();
    assert!(run_on(&cluster, &["restore", location]).unwrap().contains("\"moved\" was not restored"));
    let expected = json!({"live": collection.get_name(), "moved": other.get_name()});
    assert_eq!(node.get("/v1/aliases").expect_success()["aliases"], expected);
}

#[test]
fn backup_under_writes_holds_a_prefix_of_the_shard() {
    let (cluster, directory) = (TestCluster::get_shared(), tempfile::tempdir().unwrap());
    let location = directory.path().to_str().unwrap();
    let collection = create_tickets(&cluster, 1, 6_000);
    let (acknowledged_revision, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    // Revision `r` rewrites two tickets far apart in one entry, so a view that moves between pages shows a gap.
    let get_numbers = |revision: usize| [revision % 3_000, 5_999 - revision % 3_000];
    let minimum_revisions: Vec<u64> = std::thread::scope(|scope| {
        scope.spawn(|| {
            for revision in (1..).take_while(|_| !is_done.load(Ordering::SeqCst)) {
                collection.load(get_numbers(revision).map(|number| create_ticket(number, revision)));
                acknowledged_revision.store(revision as u64, Ordering::SeqCst);
            }
        });
        let back_up = |_| {
            let revision = acknowledged_revision.load(Ordering::SeqCst);
            run_on(&cluster, &["backup", location, "--collection", collection.get_name()]).map(|_| revision)
        };
        let results: Result<_, _> = (0..3).map(back_up).collect();
        is_done.store(true, Ordering::SeqCst);
        results.unwrap()
    });
    for (number, minimum_revision) in (1..).zip(minimum_revisions) {
        let name = generate_name();
        let selection = format!("--backup={number}");
        run_on(&cluster, &["restore", location, &selection, "--collection", collection.get_name(), "--as", &name])
            .unwrap();
        let restored = cluster.open_collection(2, &name);
        let mut actual = vec![u64::MAX; 6_000];
        for (id, document) in read_documents(&restored) {
            actual[id.parse::<usize>().unwrap()] = document["metadata"]["tags"][1].as_u64().unwrap();
        }
        let last_revision = *actual.iter().max().unwrap();
        assert!((minimum_revision..=acknowledged_revision.load(Ordering::SeqCst)).contains(&last_revision));
        let mut expected = vec![0; 6_000];
        for revision in 1..=last_revision {
            get_numbers(revision as usize).into_iter().for_each(|number| expected[number] = revision);
        }
        assert!(actual == expected, "backup {number} is no prefix of the writes");
        restored.wait_until_converged(3);
    }
}

#[test]
fn one_tenant_is_restored_beside_the_others() {
    let (cluster, directory) = (TestCluster::get_shared(), tempfile::tempdir().unwrap());
    let location = directory.path().to_str().unwrap();
    let collection = create_tickets(&cluster, 2, 30);
    run_on(&cluster, &["backup", location, "--collection", collection.get_name()]).unwrap();
    collection.load([create_ticket(0, 1)]);
    let expected = read_documents(&collection);
    collection.delete("/tenants/globex").expect_success();
    let restore = ["restore", location, "--collection", collection.get_name(), "--tenant=globex", "--merge"];
    assert!(run_on(&cluster, &restore[..5]).unwrap_err().contains("--merge"));
    assert!(run_on(&cluster, &restore).unwrap().contains("Restored 10 documents"));
    assert_eq!(read_documents(&collection), expected);
    let unknown_tenant = [&restore[..4], &["--tenant=hooli", "--merge"]].concat();
    assert!(run_on(&cluster, &unknown_tenant).unwrap_err().contains("no document of tenant \"hooli\""));
}

#[test]
fn damage_to_any_file_is_detected_and_a_new_backup_does_not_inherit_a_missing_one() {
    // The failed restores would leave the shared cluster yellow.
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let location = directory.path().to_str().unwrap();
    let collection = create_tickets(&cluster, 2, 30);
    let backup = ["backup", location, "--collection", collection.get_name()];
    run_on(&cluster, &backup).unwrap();
    let objects = list_files(&directory.path().join("objects"));
    for path in list_files(&directory.path().join("manifests")).iter().chain(&objects) {
        let content = fs::read(path).unwrap();
        let mut damaged = content.clone();
        damaged[content.len() / 2] ^= 1;
        for damaged in [&damaged, &content[..content.len() - 1]] {
            fs::write(path, damaged).unwrap();
            assert!(run_command(&["check-backup", location]).unwrap_err().contains("damaged"), "{path:?}");
        }
        let restore = ["restore", location, "--collection", collection.get_name(), "--as", &generate_name()];
        assert!(run_on(&cluster, &restore).unwrap_err().contains("damaged"), "{path:?}");
        fs::write(path, content).unwrap();
    }
    objects.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(run_command(&["check-backup", location]).unwrap_err().contains("is missing"));
    run_on(&cluster, &backup).unwrap();
    assert!(run_command(&["check-backup", location]).unwrap().contains("30 documents"));
}

#[test]
fn export_refuses_wrong_arguments_and_ends_with_its_node() {
    let mut cluster = TestCluster::start(3);
    let collection = create_tickets(&cluster, 1, 3_000);
    let other = create_tickets(&cluster, 1, 1);
    collection.get("/shards/1/export").expect_invalid("`shard` is 1");
    collection.get("/shards/0/export?cursor=1-2").expect_invalid("`cursor`");
    let next_page =
        format!("/shards/0/export?cursor={}", collection.get("/shards/0/export").body["next"].as_str().unwrap());
    other.get(&next_page).expect_error(404, "not_found");
    let through_peer = cluster.open_collection(2, collection.get_name());
    assert_eq!(through_peer.get(&next_page).expect_success(), collection.get(&next_page).expect_success());
    cluster.kill_node(1).unwrap();
    through_peer.get(&next_page).expect_error(404, "not_found");
    let directory = tempfile::tempdir().unwrap();
    assert!(run_on(&cluster, &["backup", directory.path().to_str().unwrap()]).unwrap().contains("3001"));
}

#[test]
fn a_restore_leaves_out_excluded_tenants() {
    let (cluster, directory) = (TestCluster::get_shared(), tempfile::tempdir().unwrap());
    let (collection, location) = (create_tickets(&cluster, 2, 30), directory.path().to_str().unwrap());
    let name = collection.get_name();
    assert!(run_command(&["exclude-tenant", location, "acme"]).unwrap_err().contains("has no backup"));
    run_on(&cluster, &["backup", location, "--collection", name]).unwrap();
    run_command(&["exclude-tenant", location, "acme"]).unwrap();
    run_on(&cluster, &["backup", location, "--collection", name, "--keep=1", "--grace-hours=0"]).unwrap();
    let restore_tenants = |options: &[&str]| {
        let new_name = generate_name();
        let output =
            run_on(&cluster, &[&["restore", location, "--collection", name, "--as", &new_name], options].concat())?;
        let tenants = cluster.open_collection(1, &new_name).get("/tenants").expect_success()["tenants"].take();
        Ok::<_, String>((
            tenants.as_array().unwrap().iter().map(|entry| entry["tenant"].clone()).collect::<Value>(),
            output,
        ))
    };
    assert_eq!(restore_tenants(&[]).unwrap().0, json!(["globex", "initech"]));
    let (tenants, output) = restore_tenants(&["--exclude-tenant=initech"]).unwrap();
    assert!(
        tenants == json!(["globex"]) && output.contains("Restored 10 ") && output.contains("Left out 20 "),
        "{output}"
    );
    assert!(restore_tenants(&["--tenant=acme"]).unwrap_err().contains("is excluded"));
    run_command(&["exclude-tenant", location, "acme", "--undo"]).unwrap();
    assert!(run_command(&["exclude-tenant", location, "acme", "--undo"]).unwrap_err().contains("is not excluded"));
    assert_eq!(restore_tenants(&[]).unwrap().0, json!(TENANTS));
}

#[test]
fn synonyms_of_all_restored_tenants_come_back_after_a_prune() {
    let (cluster, repository) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let (collection, location) = (create_tickets(&cluster, 2, 3), repository.path().to_str().unwrap());
    let create_rules = |tenant: &str| {
        let terms = Vec::from_iter((0..1000).map(|number| format!("{tenant}x{number}")));
        json!({"rules": Vec::from_iter(terms.chunks(2).map(|terms| json!({"terms": terms, "also_finds": ["ticket"]})))})
    };
    // They fill several pages of the export.
    let tenants =
        Vec::from_iter(TENANTS.map(String::from).into_iter().chain((0..50).map(|number| format!("t{number}"))));
    let format_path = |tenant: &str| format!("/synonyms?tenant={tenant}");
    tenants.iter().for_each(|tenant| drop(collection.put(&format_path(tenant), create_rules(tenant)).expect_success()));
    assert!(collection.get("/synonyms/export").expect_success()["next"].is_string());
    for _ in 0..2 {
        run_on(&cluster, &["backup", location, "--keep=1", "--grace-hours=0"]).unwrap();
    }
    run_command(&["check-backup", location]).unwrap();
    for (option, is_restored) in [
        ("--exclude-tenant=globex", (|tenant| tenant != "globex") as fn(&str) -> bool),
        ("--tenant=acme", |tenant| tenant == "acme"),
    ] {
        collection.delete("").expect_success();
        run_on(&cluster, &["restore", location, "--collection", collection.get_name(), option]).unwrap();
        for tenant in &tenants {
            let expected = if is_restored(tenant) { create_rules(tenant) } else { json!({"rules": []}) };
            assert_eq!(collection.get(&format_path(tenant)).expect_success(), expected, "{tenant}");
        }
        assert_eq!(
            collection.search_ids(json!({"tenant": "acme", "text": "acmex7", "consistency": "linearizable"})),
            ["0"]
        );
    }
}
