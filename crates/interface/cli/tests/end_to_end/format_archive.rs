//! For each released format version, an archive that its release wrote, with every file type and that release's responses.
//!
//! Its node has a segment with compressed text and vector lists, checkpoints with deletions and patches, an idempotency
//! chunk, API keys, an alias, and a log tail. Its backup location has a full and an incremental backup.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use raftsearch_model::FeedCursor;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

const RELEASED_VERSIONS: [u64; 3] = [1, 2, 3];
const TICKETS: &str = "/v1/collections/tickets";
const ARTICLES: &str = "/v1/collections/articles";
const TICKET_COUNT: usize = 4400;
const DIMENSIONS: usize = 16;

fn get_archive_path(version: u64) -> String {
    format!("{}/tests/fixtures/format-{version}/complete.tar.gz", env!("CARGO_MANIFEST_DIR"))
}

/// One node with credentials, and the directory of the archive's content.
struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
    binary: PathBuf,
    admin_key: String,
    /// Whether the node stays at version 3, the last one with the recorded scores.
    is_held: bool,
}

impl Fixture {
    fn start_empty(binary: &str) -> Self {
        Self::start_with_hold(binary, false)
    }

    fn start_with_hold(binary: &str, is_held: bool) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let credentials = format!("{}/credentials", directory.path().display());
        run_command(&["create-credentials", &credentials]).unwrap();
        let cluster = TestCluster::start_with(1, |config| {
            config.binary = binary.into();
            config.node_arguments = vec![format!("--credentials={credentials}/node"), "--allow-plain-http".into()];
            config.node_arguments.extend(is_held.then(|| "--hold-cluster-version=3".into()));
        });
        let admin_key = fs::read_to_string(format!("{credentials}/node/admin-key")).unwrap().trim().to_owned();
        Self { cluster, directory, binary: binary.into(), admin_key, is_held }
    }

    fn open_archive(version: u64) -> Self {
        Self::open_with_hold(version, false)
    }

    fn open_with_hold(version: u64, is_held: bool) -> Self {
        let mut fixture = Self::start_with_hold(BINARY, is_held);
        fixture.run_program("tar".as_ref(), &["-xzf", &get_archive_path(version)]);
        fixture.cluster.kill_node(1).unwrap();
        fixture.cluster.wipe_node(1).unwrap();
        copy_directory(&fixture.directory.path().join("node"), &fixture.cluster.get_data_directory(1));
        fixture.cluster.start_all().unwrap();
        fixture
    }

    fn run_program(&self, program: &Path, arguments: &[&str]) {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&self.directory).env("RAFTSEARCH_API_KEY", &self.admin_key);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    fn run_subcommand(&self, arguments: &[&str]) {
        self.run_program(&self.binary, &[arguments, &["--url", &self.cluster.get_url(1)]].concat());
    }

    /// Sends `{"method", "path", "body", "api_key", "idempotency_key"}`, and returns the response without its timing.
    fn send_request(&self, request: &Value) -> Value {
        let mut reply = wait_for("a status below 500", || {
            let method = request["method"].as_str().unwrap().parse().unwrap();
            let mut builder = self.cluster.connect(1).build_request(method, request["path"].as_str().unwrap());
            builder = builder.bearer_auth(request["api_key"].as_str().unwrap_or(&self.admin_key));
            if let Some(key) = request["idempotency_key"].as_str() {
                builder = builder.header("Idempotency-Key", key);
            }
            builder = match &request["body"] {
                Value::Null => builder,
                Value::Array(lines) => builder.body(format_lines(lines.iter().cloned())),
                body => builder.body(body.to_string()),
            };
            Some(send(builder)).filter(|reply| reply.status < 500 && reply.status != 429)
        });
        reply.body.as_object_mut().unwrap().remove("took_ms");
        if reply.status == 200 { reply.body } else { reply.body["error"]["code"].take() }
    }

    fn send_as_admin(&self, method: &str, path: &str, body: Value) -> Value {
        let response = self.send_request(&json!({"method": method, "path": path, "body": body}));
        assert!(response.is_object() && response["errors"] != true, "{method} {path}: {:.500}", response.to_string());
        response
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.directory.path().join(name)).unwrap()).unwrap()
    }

    /// Returns every document of both collections, without versions.
    fn read_documents(&self) -> Value {
        let scopes = [(TICKETS, json!("acme")), (TICKETS, json!("globex")), (ARTICLES, Value::Null)];
        let read_scope = |(collection, tenant): (&str, Value)| {
            let request = json!({"tenant": tenant, "limit": 10_000, "include_vector": true, "timeout_ms": 60_000});
            let mut documents =
                self.send_as_admin("POST", &format!("{collection}/scroll"), request)["documents"].take();
            for document in documents.as_array_mut().unwrap() {
                document.as_object_mut().unwrap().remove("version");
            }
            documents
        };
        scopes.into_iter().map(read_scope).collect()
    }

    /// Releases before version 3 score a key's search as one that has the key's filter in its body. Returns the response
    /// to that one, after checking that the key finds the same documents.
    fn search_with_key_filter(&self, request: &Value) -> Value {
        let mut filtered = request.clone();
        filtered["api_key"].take();
        filtered["body"]["filter"] = self.send_as_admin("GET", "/v1/keys", Value::Null)["keys"][0]["filter"].take();
        let [actual, expected] = [request.clone(), filtered.clone()].map(|mut request| {
            request["body"]["sort"] = json!([{"score": "asc"}]);
            request["body"]["track_total_hits"] = json!(true);
            self.send_request(&request)
        });
        assert!(actual["hits"].is_array() && actual == expected, "{request}");
        let [actual, expected] = [request.clone(), filtered.clone()].map(|mut request| {
            request["body"]["limit"] = expected["total_hits"].clone();
            let mut hits = self.send_request(&request)["hits"].as_array().unwrap().clone();
            hits.iter_mut().for_each(|hit| hit.as_object_mut().unwrap().retain(|name, _| !name.ends_with("score")));
            hits.sort_by_cached_key(|hit| hit["id"].to_string());
            hits
        });
        assert!(actual == expected, "{request}");
        self.send_request(&filtered)
    }

    fn check_recorded_responses(&self, version: u64, is_purged: bool) {
        for exchange in self.read_json("exchanges.json").as_array().unwrap() {
            let (request, expected) = (&exchange["request"], &exchange["response"]);
            let mut actual = self.send_request(request);
            // A purge expires a feed cursor only for a reader that lacks a deletion and asks for it.
            if is_purged && expected["changes"][0]["op"] == "delete" {
                assert_eq!(actual, "cursor_expired");
                let path = format!("{}&include_deletions=false", request["path"].as_str().unwrap());
                assert_eq!(self.send_as_admin("GET", &path, Value::Null)["changes"], json!([]));
                continue;
            }
            if version < 3 && request["api_key"].is_string() && expected["hits"].is_array() {
                actual = self.search_with_key_filter(request);
            }
            if let Some(fields) = actual.as_object_mut().filter(|_| expected.is_object()) {
                // Later releases may add fields to a response.
                fields.retain(|name, _| expected.get(name).is_some());
            }
            // Feed cursors have the same positions, but the histories of a longer log. Both must continue the feed.
            let feed_cursor = actual["cursor"].as_str().and_then(|cursor| cursor.parse::<FeedCursor>().ok());
            if let Some(cursor) = feed_cursor.filter(|_| actual["cursor"] != expected["cursor"]) {
                let (path, _) = request["path"].as_str().unwrap().split_once("cursor=").unwrap();
                let [changes, recorded_changes] = [&actual, expected].map(|page| {
                    let path = format!("{path}cursor={}", page["cursor"].as_str().unwrap());
                    self.send_as_admin("GET", &path, Value::Null)["changes"].take()
                });
                assert_eq!(changes, recorded_changes);
                let FeedCursor { last_entries, version_3_hashes, .. } =
                    expected["cursor"].as_str().unwrap().parse().unwrap();
                actual["cursor"] = FeedCursor { last_entries, version_3_hashes, ..cursor }.to_string().into();
            }
            // A cursor is opaque, so the recorded one and the new one must both continue the recorded page.
            for (index, hit) in actual.get_mut("hits").and_then(Value::as_array_mut).into_iter().flatten().enumerate() {
                let recorded = &expected["hits"][index]["cursor"];
                if let Some(cursor) = hit.get_mut("cursor").filter(|cursor| *cursor != recorded) {
                    let [recorded_page, page] = [recorded, cursor].map(|cursor| {
                        let mut request = request.clone();
                        request["body"]["search_after"] = cursor.clone();
                        self.send_request(&request)
                    });
                    assert!(page == recorded_page, "{request} after {recorded}");
                    let (recorded_ids, ids) = (get_ids(expected), get_ids(&page));
                    let (earlier_ids, later_ids) = recorded_ids.split_at(index + 1);
                    let is_continuation = ids.starts_with(later_ids) && !ids.iter().any(|id| earlier_ids.contains(id));
                    assert!(is_continuation, "{ids:?} follow hit {index} of {recorded_ids:?}");
                    *cursor = recorded.clone();
                }
            }
            let has_new_scores = !self.is_held && request["body"]["text"].is_string() && expected["hits"].is_array();
            let [expected, actual] = [expected.clone(), actual].map(|mut response| {
                if has_new_scores {
                    response["cursor"].take();
                    crate::format::remove_ranks(response)
                } else {
                    response
                }
            });
            let [request, expected, actual] = [request, &expected, &actual].map(Value::to_string);
            assert!(actual == expected, "{request:.500}\nexpected {expected:.3000}\nactual {actual:.3000}");
        }
        assert!(self.read_documents() == self.read_json("documents.json"));
    }
}

fn generate_vector(seed: usize) -> Vec<i64> {
    let hash = |index: usize| (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(3) >> 57;
    (0..DIMENSIONS).map(|dimension| hash(seed * DIMENSIONS + dimension) as i64 - 64).collect()
}

#[test]
fn node_gives_the_recorded_responses_before_and_after_a_rewrite() {
    for (version, is_held) in RELEASED_VERSIONS.into_iter().flat_map(|version| [(version, true), (version, false)]) {
        let mut fixture = Fixture::open_with_hold(version, is_held);
        fixture.check_recorded_responses(version, false);
        for collection in [TICKETS, ARTICLES] {
            fixture.send_as_admin("POST", &format!("{collection}/purge"), json!({}));
        }
        fixture.cluster.kill_node(1).unwrap();
        fixture.cluster.start_all().unwrap();
        fixture.check_recorded_responses(version, true);
    }
}

#[test]
fn approximate_search_finds_the_neighbors_in_vector_lists() {
    for fixture in RELEASED_VERSIONS.map(Fixture::open_archive) {
        let count_found = |seed| {
            let [exact, approximate] = [true, false].map(|is_exact| {
                let body = json!({"tenant": "acme", "vector": generate_vector(seed), "exact": is_exact});
                get_ids(&fixture.send_as_admin("POST", &format!("{TICKETS}/search"), body))
            });
            exact.iter().filter(|id| approximate.contains(id)).count()
        };
        let found_count: usize = (10_000..10_020).map(count_found).sum();
        assert!(found_count >= 190, "{found_count} of 200");
    }
}

#[test]
fn backup_restores_and_takes_an_increment() {
    for source in RELEASED_VERSIONS.map(Fixture::open_archive) {
        source.run_subcommand(&["backup", "backup"]);
        let location = source.directory.path().join("backup");
        for number in ["--backup=2", "--backup=3"] {
            let target = Fixture::start_empty(BINARY);
            target.run_subcommand(&["restore", location.to_str().unwrap(), number]);
            assert!(target.read_documents() == source.read_json("documents.json"), "{number}");
        }
    }
}

/// Fills chunks of deletions and external versions, stores synonyms and reindexes. Returns requests that show the results.
fn use_version_2_features(fixture: &Fixture) -> [Value; 4] {
    let feed_path = format!("{TICKETS}/changes?tenant=initech&limit=20&cursor=");
    let cursor = fixture.send_as_admin("GET", &format!("{feed_path}now"), Value::Null)["cursor"].take();
    for (operation, version) in [("put", 1), ("delete", 9)] {
        let create_line =
            |id: u32| json!({"op": operation, "tenant": "initech", "id": id.to_string(), "external_version": version});
        fixture.send_as_admin("POST", &format!("{TICKETS}/bulk"), (0..10_000).map(create_line).collect());
    }
    fixture.send_as_admin("PUT", &format!("{ARTICLES}/synonyms"), json!({"rules": [{"terms": ["bill", "invoice"]}]}));
    let write = fixture.send_as_admin("PUT", &format!("{ARTICLES}/documents/late"), json!({"text": "invoice"}));
    fixture.run_subcommand(&["reindex", "articles", "--shards=3"]);
    let create_put = |id| json!({"method": "PUT", "path": format!("{TICKETS}/documents/{id}?tenant=initech&external_version=5"), "body": {}});
    [
        json!({"method": "GET", "path": feed_path + cursor.as_str().unwrap()}),
        create_put(0),
        create_put(9999),
        json!({"method": "POST", "path": format!("{ARTICLES}/search"), "body": {"text": "bill", "tokens": [write["token"]]}}),
    ]
}

#[test]
#[ignore = "records the archive of the release in RAFTSEARCH_PREVIOUS_BINARY"]
fn record_archive() {
    let mut fixture = Fixture::start_empty(&std::env::var("RAFTSEARCH_PREVIOUS_BINARY").unwrap());
    let status = fixture.send_request(&json!({"method": "GET", "path": "/v1/cluster/upgrade"}));
    let version = status["cluster_version"].as_u64().unwrap_or(1);
    let settings = json!({"dimensions": DIMENSIONS, "shards": 1, "multi_tenant": true});
    fixture.send_as_admin("PUT", TICKETS, settings);
    let settings =
        json!({"dimensions": 2, "shards": 2, "metric": "l2", "analyzer": "english", "field_weights": {"title": 2}});
    fixture.send_as_admin("PUT", ARTICLES, settings);
    fixture.send_as_admin("PUT", "/v1/aliases/live", json!({"collection": "tickets"}));
    let grant = json!({"name": "portal", "actions": ["search"], "collections": ["live"], "tenants": ["acme"],
        "filter": {"status": "open", "priority": {"$gte": 2}}, "expires_at": 32_503_680_000u64});
    let key = fixture.send_as_admin("POST", "/v1/keys", grant);
    let revoked_key = fixture.send_as_admin("POST", "/v1/keys", json!({"actions": ["search"]}));
    fixture.send_as_admin("DELETE", &format!("/v1/keys/{}", revoked_key["id"].as_str().unwrap()), Value::Null);

    let words = ["refund", "printer", "invoice", "login", "parcel", "返金", "café", "dana.reyes@northwind.example"];
    let create_ticket = |number: usize| {
        let body = format!("{} {} word{} ", words[number % 8], words[number % 7], number % 100).repeat(80 + number % 9);
        let metadata = json!({"status": if number.is_multiple_of(5) { "open" } else { "closed" }, "priority": number % 4,
            "score": number as f64 / 8.0, "tags": [words[number % 3], "mail"], "customer": {"vip": number.is_multiple_of(9)},
            "created": format!("2024-03-{:02}T10:00:00Z", 1 + number % 28)});
        json!({"tenant": if number % 100 == 99 { "globex" } else { "acme" }, "id": number.to_string(), "metadata": metadata,
            "text": {"subject": format!("Ticket {number}"), "body": body}, "vector": generate_vector(number)})
    };
    let create_changes = |first: usize| {
        json!([create_ticket(first), create_ticket(TICKET_COUNT + first), {"tenant": "acme", "id": format!("empty-{first}")},
            {"op": "delete", "tenant": "acme", "id": (first + 1).to_string()},
            {"op": "patch", "tenant": "acme", "id": (first + 2).to_string(), "metadata": {"status": "open", "tags": null}}])
    };
    let bulk_path = format!("{TICKETS}/bulk?timeout_ms=60000");
    for first in (0..TICKET_COUNT).step_by(1100) {
        fixture.send_as_admin("POST", &bulk_path, (first..first + 1100).map(create_ticket).collect());
    }
    let create_article = |number: usize| {
        let text = json!({"title": format!("Installing the {}s", words[number % 5]), "body": "It was not received. ".repeat(number)});
        json!({"id": number.to_string(), "text": text, "vector": [number, 1]})
    };
    fixture.send_as_admin("POST", &format!("{ARTICLES}/bulk"), (0..20).map(create_article).collect());
    fixture.send_as_admin("POST", &bulk_path, create_changes(0));
    fixture.send_as_admin("POST", &format!("{TICKETS}/purge"), json!({}));
    fixture.run_subcommand(&["backup", "backup"]);

    // The outputs of these requests fill an idempotency chunk.
    let missing: Value =
        (0..10_000).map(|_| json!({"op": "patch", "tenant": "acme", "id": "none", "metadata": {"a": 1}})).collect();
    let mut requests = vec![
        json!({"method": "POST", "path": bulk_path, "body": create_changes(10), "idempotency_key": "in-chunk"}),
        json!({"method": "PATCH", "path": format!("{TICKETS}/documents/empty-0?tenant=acme"), "idempotency_key": "patch",
            "body": {"text": {"subject": "Patched"}}}),
    ];
    requests.iter().for_each(|request| drop(fixture.send_request(request)));
    for number in 0..30 {
        let key = number.to_string();
        fixture.send_request(&json!({"method": "POST", "path": bulk_path, "body": missing, "idempotency_key": key}));
    }
    if version >= 2 {
        requests.extend(use_version_2_features(&fixture));
    }
    // A purge truncates the shared WAL, which checkpoints the other collection too. Later writes stay in the log.
    fixture.send_as_admin("POST", &format!("{ARTICLES}/purge"), json!({}));
    let tokens = fixture.send_as_admin("POST", &bulk_path, create_changes(20))["tokens"].take();

    let create_search = |collection: &str, body: Value| json!({"method": "POST", "path": format!("/v1/collections/{collection}/search"), "body": body});
    let with_key = |key: &Value| {
        let mut request = create_search("live", json!({"tenant": "acme", "text": "word10 word30"}));
        request["api_key"] = key["secret"].clone();
        request
    };
    let document_path = format!("{TICKETS}/documents/keyed?tenant=acme");
    requests.extend([
        json!({"method": "PUT", "path": document_path, "body": {"text": "refund sent"}, "idempotency_key": "in-log"}),
        json!({"method": "PUT", "path": document_path, "body": {"text": "another body"}, "idempotency_key": "in-log"}),
        json!({"method": "GET", "path": TICKETS}),
        json!({"method": "GET", "path": ARTICLES}),
        json!({"method": "GET", "path": "/v1/keys"}),
        json!({"method": "GET", "path": format!("{TICKETS}/documents/11?tenant=acme")}),
        json!({"method": "GET", "path": format!("{TICKETS}/documents/12?tenant=acme")}),
        with_key(&key),
        with_key(&revoked_key),
        create_search("articles", json!({"text": "installation printer received"})),
        create_search("articles", json!({"vector": [3.2, 0], "exact": true})),
    ]);
    let ticket_searches = [
        json!({"text": "refund word12 返金 cafe", "tokens": tokens, "limit": 20}),
        json!({"text": "dana.reyes"}),
        json!({"text": "reyes"}),
        json!({"text": "invoice word7", "vector": generate_vector(7), "exact": true, "filter": {"status": "open"}}),
        json!({"text": "\"printer login\" -word1", "syntax": "simple", "track_total_hits": true}),
        json!({"text": "word1", "prefix": true, "facets": ["status", "tags"]}),
        json!({"filter": {"customer.vip": true, "score": {"$lt": 20.5}}, "sort": [{"created": "desc"}]}),
        json!({"filter": {"tags": {"$exists": false}}}),
    ];
    requests.extend(ticket_searches.map(|mut body| {
        body["tenant"] = json!("acme");
        create_search("live", body)
    }));
    let exchanges: Value =
        requests.iter().map(|request| json!({"request": request, "response": fixture.send_request(request)})).collect();
    fixture.run_subcommand(&["backup", "backup"]);
    fs::write(fixture.directory.path().join("exchanges.json"), exchanges.to_string()).unwrap();
    fs::write(fixture.directory.path().join("documents.json"), fixture.read_documents().to_string()).unwrap();
    fixture.cluster.kill_node(1).unwrap();
    copy_directory(&fixture.cluster.get_data_directory(1), &fixture.directory.path().join("node"));
    fixture.run_program(
        "tar".as_ref(),
        &[
            "--exclude=reserve",
            "-czf",
            &get_archive_path(version),
            "node",
            "backup",
            "exchanges.json",
            "documents.json",
        ],
    );
}
