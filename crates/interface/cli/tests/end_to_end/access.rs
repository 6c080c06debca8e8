//! TLS, API keys, and the protection of a node without credentials.

use std::time::{SystemTime, UNIX_EPOCH};

use reqwest::blocking::{Client, RequestBuilder};
use reqwest::{Certificate, Method};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

pub const TICKETS: &str = "/v1/collections/tickets";

/// A cluster with credentials and the multi-tenant collection `tickets`.
pub struct SecureCluster {
    pub cluster: TestCluster,
    credentials: TempDir,
    https: Client,
    admin_key: String,
}

impl SecureCluster {
    fn start(node_count: usize) -> Self {
        Self::start_with_arguments(node_count, &[])
    }

    pub fn start_with_arguments(node_count: usize, node_arguments: &[&str]) -> Self {
        Self::start_binary(BINARY.into(), node_count, node_arguments)
    }

    pub fn start_binary(binary: std::path::PathBuf, node_count: usize, node_arguments: &[&str]) -> Self {
        let credentials = tempfile::tempdir().unwrap();
        let directory = credentials.path().to_str().unwrap();
        run_command(&["create-credentials", directory]).unwrap();
        let read_file = |name| std::fs::read_to_string(format!("{directory}/node/{name}")).unwrap();
        let authority = Certificate::from_pem(read_file("ca.pem").as_bytes()).unwrap();
        let cluster = Self {
            cluster: TestCluster::start_with(node_count, |config| {
                config.binary = binary;
                config.node_arguments = vec![format!("--credentials={directory}/node")];
                config.node_arguments.extend(node_arguments.iter().map(ToString::to_string));
                config.environment = vec![("RUST_LOG".into(), "info,raftsearch_server=debug".into())];
            }),
            https: Client::builder().no_proxy().timeout(TIMEOUT).add_root_certificate(authority).build().unwrap(),
            admin_key: read_file("admin-key").trim().to_owned(),
            credentials,
        };
        cluster.send_as_admin(Method::PUT, TICKETS, json!({"dimensions": 2, "shards": 1, "multi_tenant": true}));
        cluster
    }

    fn get_url(&self, node: u64) -> String {
        format!("https://{}", self.cluster.get_http_address(node))
    }

    /// Sends a request to the last node.
    pub fn send(&self, key: &str, method: Method, path: &str, body: impl ToString) -> Reply {
        let url = self.get_url(self.cluster.list_nodes().len() as u64) + path;
        send(self.build_request(method, url).bearer_auth(key).header("Idempotency-Key", "key").body(body.to_string()))
    }

    fn build_request(&self, method: Method, url: String) -> RequestBuilder {
        build_request(&self.https, method, &url)
    }

    /// Sends a request that must succeed to the first node.
    #[track_caller]
    pub fn send_as_admin(&self, method: Method, path: &str, body: impl ToString) -> Value {
        let request = self.build_request(method, self.get_url(1) + path);
        send(request.bearer_auth(&self.admin_key).body(body.to_string())).expect_success()
    }

    pub fn create_key(&self, grant: Value) -> String {
        self.send_as_admin(Method::POST, "/v1/keys", grant)["secret"].as_str().unwrap().to_owned()
    }

    fn load_tickets(&self) {
        let tickets = [("acme", "1", "public"), ("acme", "2", "internal"), ("globex", "3", "public")];
        let lines = tickets.map(|(tenant, id, visibility)| {
            json!({"tenant": tenant, "id": id, "text": "ticket", "vector": [1, 0], "metadata": {"visibility": visibility}})
        });
        assert_eq!(self.send_as_admin(Method::POST, &format!("{TICKETS}/bulk"), format_lines(lines))["errors"], false);
    }

    /// Returns the method and a path of each route that is not public, with `tenant` wherever the URL takes one.
    fn list_routes(&self, tenant: &str) -> Vec<(Method, String)> {
        let document = self.send("", Method::GET, "/openapi.json", "").expect_success();
        let mut routes = Vec::new();
        for (template, operations) in document["paths"].as_object().unwrap() {
            let path = template.replace("{collection}", "tickets").replace("{tenant}", tenant).replace("{id}", "3");
            let query = if path.contains("/documents/") || path.ends_with("/delete_tenant") {
                format!("?tenant={tenant}")
            } else {
                String::new()
            };
            let methods = operations.as_object().unwrap().keys().map(|method| method.to_uppercase().parse().unwrap());
            routes.extend(methods.map(|method| (method, path.replace(['{', '}'], "") + &query)));
        }
        routes.retain(|(_, path)| !["/health", "/ready", "/openapi.json"].contains(&path.as_str()));
        routes
    }
}

#[test]
fn every_route_needs_tls_and_a_key_that_allows_it() {
    let cluster = SecureCluster::start(1);
    let other_collection = json!({"actions": ["search", "write", "monitor", "admin"], "collections": ["articles"]});
    let foreign_key = cluster.create_key(other_collection);
    let target = json!({"settings": {"dimensions": 2}, "source": 1, "content_hash": ""});
    let restore_request =
        json!({"backup": "1", "selection": {}, "collections": {"tickets": target}, "may_merge": true});
    let wrong_secret = format!("{}x", &foreign_key[..foreign_key.len() - 1]);
    for (method, path) in cluster.list_routes("acme") {
        for key in ["", "rsk_unknown_key", &wrong_secret] {
            cluster.send(key, method.clone(), &path, "{}").expect_error(401, "unauthenticated");
        }
        let plain_request = cluster.cluster.connect(1).build_request(method.clone(), &path);
        send(plain_request.bearer_auth(&cluster.admin_key)).expect_error(401, "unauthenticated");
        // That request names its collections in the body.
        let body = if path == "/v1/restores/3" { restore_request.clone() } else { json!({}) };
        let reply = cluster.send(&foreign_key, method, &path, body);
        let is_empty_list = [json!({"collections": []}), json!({"restores": []})].contains(&reply.body);
        assert!(reply.status == 403 || is_empty_list, "{path} gave {reply:?}");
    }

    let directory = cluster.credentials.path().join("node").display().to_string();
    let options = [format!("--url={}", cluster.get_url(1)), format!("--api-key-file={directory}/admin-key")];
    let status = ["status", &options[0], &options[1], &format!("--ca-file={directory}/ca.pem")];
    assert!(run_command(&status).unwrap().contains("tickets"));
    assert!(run_command(&status[..3]).unwrap_err().contains("certificate"));
}

#[test]
fn tenant_key_reaches_no_other_tenant() {
    let cluster = SecureCluster::start(1);
    cluster.load_tickets();
    let [acme, globex] = ["acme", "globex"]
        .map(|tenant| cluster.create_key(json!({"actions": ["search", "write"], "tenants": [tenant]})));
    for (method, path) in cluster.list_routes("globex") {
        let body = match path.rsplit('/').next().unwrap() {
            "bulk" => json!({"tenant": "globex", "id": "3"}),
            "mget" => json!({"tenant": "globex", "ids": ["3"]}),
            "changes" | "export_deleted_versions" | "begin_copy" => json!({"tenant": "globex"}),
            // It takes no tenant, and returns only tokens.
            "resolve_tokens" => continue,
            _ => json!({"tenant": "globex", "text": "ticket"}),
        };
        let reply = cluster.send(&acme, method, &path, body);
        let is_refused = reply.status == 403 || reply.body["items"][0]["error"]["code"] == "forbidden";
        assert!(is_refused || reply.body == json!({"collections": []}), "{path} gave {reply:?}");
    }

    let search = |body: Value| cluster.send(&acme, Method::POST, &format!("{TICKETS}/search"), body);
    assert_eq!(get_ids(&search(json!({"tenant": "acme", "text": "ticket"})).expect_success()), ["1", "2"]);
    search(json!({"tenant": "acme", "text": "ticket", "include_positions": true})).expect_error(403, "forbidden");
    let page = cluster.send(&acme, Method::GET, &format!("{TICKETS}/changes?tenant=acme"), "").expect_success();
    assert_eq!(page["changes"].as_array().unwrap().len(), 2);
    // Both requests have the same idempotency key and go to the same shard.
    for (key, tenant) in [(&acme, "acme"), (&globex, "globex")] {
        let reply = cluster.send(key, Method::POST, &format!("{TICKETS}/bulk"), json!({"tenant": tenant, "id": "4"}));
        assert_eq!(reply.expect_success()["items"][0]["result"], "created");
    }
}

#[test]
fn filter_of_a_key_hides_documents() {
    let cluster = SecureCluster::start(1);
    cluster.load_tickets();
    let key = cluster.create_key(json!({"actions": ["search"], "filter": {"visibility": "public"}}));
    let post = |route: &str, mut body: Value| {
        body["tenant"] = json!("acme");
        cluster.send(&key, Method::POST, &format!("{TICKETS}/{route}"), body)
    };
    assert_eq!(get_ids(&post("search", json!({"text": "ticket", "vector": [1, 0]})).expect_success()), ["1"]);
    assert!(get_ids(&post("search", json!({"text": "ticket", "filter": {"visibility": "internal"}})).body).is_empty());

    assert_eq!(post("count", json!({})).expect_success()["count"], 1);
    assert_eq!(post("scroll", json!({})).expect_success()["documents"].as_array().unwrap().len(), 1);
    assert_eq!(post("mget", json!({"ids": ["2"]})).expect_success()["documents"], json!([null]));
    let facets = &post("search", json!({"facets": ["visibility"]})).expect_success()["facets"];
    assert_eq!(facets["visibility"], json!([{"value": "public", "count": 1}]));
    post("search", json!({"similar_to": "2"})).expect_error(403, "forbidden");
    post("changes", json!({})).expect_error(403, "forbidden");
    let changes = &post("changes", json!({"include_deletions": false})).expect_success()["changes"];
    assert_eq!((changes.as_array().unwrap().len(), &changes[0]["id"]), (1, &json!("1")));

    let path = format!("{TICKETS}/documents/2?tenant=acme");
    cluster.send(&key, Method::GET, &path.replace("/2", "/1"), "").expect_success();
    cluster.send(&key, Method::DELETE, &path, "").expect_error(403, "forbidden");
    let hidden = cluster.send(&key, Method::GET, &path, "").expect_error(404, "not_found");
    cluster.send_as_admin(Method::DELETE, &path, "");
    assert_eq!(cluster.send(&key, Method::GET, &path, "").expect_error(404, "not_found"), hidden);

    let writer = json!({"actions": ["write"], "filter": {"visibility": "public"}});
    cluster.send(&cluster.admin_key, Method::POST, "/v1/keys", writer).expect_invalid("`filter`");
}

#[test]
fn filter_of_a_key_applies_relative_times_and_ids_to_every_read() {
    let cluster = SecureCluster::start(1);
    let lines = [("1", "2020-01-01"), ("2", "2999-01-01"), ("3", "2020-01-01")]
        .map(|(id, published)| json!({"tenant": "acme", "id": id, "metadata": {"published": published}}));
    cluster.send_as_admin(Method::POST, &format!("{TICKETS}/bulk"), format_lines(lines));
    let filter = json!({"published": {"$lte": "now"}, "$id": {"$ne": "3"}});
    let key = cluster.create_key(json!({"actions": ["search"], "filter": filter}));
    let get_status = |id| cluster.send(&key, Method::GET, &format!("{TICKETS}/documents/{id}?tenant=acme"), "").status;
    assert_eq!([1, 2, 3].map(get_status), [200, 404, 404]);
    let count = cluster.send(&key, Method::POST, &format!("{TICKETS}/count"), json!({"tenant": "acme"}));
    assert_eq!(count.expect_success()["count"], 1);
}

#[test]
fn keys_work_on_every_node_until_they_expire_or_are_revoked() {
    let mut cluster = SecureCluster::start(3);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    let expiring_key = cluster.create_key(json!({"actions": ["monitor"], "expires_at": now + 10}));
    let key = cluster.send_as_admin(Method::POST, "/v1/keys", json!({"name": "prometheus", "actions": ["monitor"]}));
    let secret = key["secret"].as_str().unwrap();
    cluster.send(secret, Method::GET, "/metrics", "").expect_success();
    cluster.send(secret, Method::DELETE, TICKETS, "").expect_error(403, "forbidden");

    cluster.cluster.stop_all().unwrap();
    cluster.cluster.start_all().unwrap();
    cluster.send(secret, Method::GET, "/v1/cluster", "").expect_success();
    let listing = cluster.send_as_admin(Method::GET, "/v1/keys", "").to_string();
    assert!(listing.contains("prometheus") && !listing.contains(secret), "{listing}");
    cluster.send_as_admin(Method::DELETE, &format!("/v1/keys/{}", key["id"].as_str().unwrap()), "");
    for _ in 0..3 {
        cluster.send(secret, Method::GET, "/metrics", "").expect_error(401, "unauthenticated");
    }
    wait_for("the key to expire", || {
        (cluster.send(&expiring_key, Method::GET, "/metrics", "").status == 401).then_some(())
    });

    cluster.send(&cluster.admin_key, Method::DELETE, &format!("/v1/keys/{secret}"), "").expect_error(404, "not_found");
    let mut search_files = std::process::Command::new("grep");
    search_files
        .args(["-rqF", "-e", secret, "-e", &cluster.admin_key])
        .arg(cluster.cluster.get_data_directory(1).join(".."));
    assert_eq!(search_files.status().unwrap().code(), Some(1), "a data directory or a log holds a secret");
}

#[test]
fn change_feed_omits_hidden_fields() {
    let cluster = SecureCluster::start(1);
    let ticket = json!({"text": {"subject": "a", "notes": "b"}, "metadata": {"risk": 1, "status": "open"}});
    cluster.send_as_admin(Method::PUT, &format!("{TICKETS}/documents/1?tenant=acme"), ticket);
    let key = cluster.create_key(json!({"actions": ["search"], "hidden_fields": ["text.notes", "metadata.risk"]}));
    let change = &cluster.send(&key, Method::GET, &format!("{TICKETS}/changes"), "").expect_success()["changes"][0];
    assert_eq!((&change["text"], &change["metadata"]), (&json!({"subject": "a"}), &json!({"status": "open"})));
}

#[test]
fn backup_key_takes_a_whole_backup_and_changes_nothing() {
    let cluster = SecureCluster::start(1);
    let grant = json!({"actions": ["backup"]});
    let tenant_grant = json!({"actions": ["backup"], "tenants": ["acme"]});
    cluster.send(&cluster.admin_key, Method::POST, "/v1/keys", tenant_grant).expect_invalid("`tenants`");
    let key = cluster.create_key(grant);
    cluster.load_tickets();
    cluster.send_as_admin(Method::PUT, "/v1/aliases/current", json!({"collection": "tickets"}));
    for (method, path) in cluster.list_routes("acme") {
        let is_allowed = method == Method::GET
            && (["/v1/collections", "/v1/aliases", "/v1/restores", TICKETS].contains(&path.as_str())
                || path.ends_with("/role")
                || path.ends_with("/export"))
            || path.ends_with("/shard_changes")
            || path.ends_with("/export_deleted_versions")
            || path.ends_with("/resolve_tokens");
        assert_eq!(cluster.send(&key, method, &path, "{}").status != 403, is_allowed, "{path}");
    }

    let directory = cluster.credentials.path().display();
    std::fs::write(format!("{directory}/backup-key"), key).unwrap();
    let run_with_key = |command, key_file| {
        let options = [format!("--ca-file={directory}/node/ca.pem"), format!("--api-key-file={directory}/{key_file}")];
        run_command(&[command, &format!("{directory}/backups"), "--url", &cluster.get_url(1), &options[0], &options[1]])
    };
    run_with_key("backup", "backup-key").unwrap();
    cluster.send_as_admin(Method::DELETE, TICKETS, "");
    assert!(run_with_key("restore", "backup-key").unwrap_err().contains("does not allow"));
    assert!(run_with_key("restore", "node/admin-key").unwrap().contains("Restored 3 documents"));
    assert_eq!(cluster.send_as_admin(Method::GET, "/v1/aliases", "")["aliases"]["current"], "tickets");
}

#[test]
fn admin_key_rotates_without_a_restart_or_a_refused_request() {
    let cluster = SecureCluster::start(1);
    let directory = cluster.credentials.path().to_str().unwrap();
    let is_accepted = |key: &str| cluster.send(key, Method::GET, "/v1/keys", "").status == 200;
    assert!(run_command(&["rotate-admin-key", directory, "--finish"]).unwrap_err().contains("no rotation has begun"));
    let begin_rotation = || {
        let output = run_command(&["rotate-admin-key", directory]).unwrap();
        let key = std::fs::read_to_string(format!("{directory}/node/admin-key.next")).unwrap().trim().to_owned();
        assert!(!output.contains(&key));
        key
    };
    let new_key = begin_rotation();
    assert_eq!(begin_rotation(), new_key);
    wait_for("the new key to be accepted", || {
        assert!(is_accepted(&cluster.admin_key));
        is_accepted(&new_key).then_some(())
    });

    // A copy first truncates the file.
    std::fs::write(format!("{directory}/node/admin-key"), "").unwrap();
    wait_for("a warning", || cluster.cluster.read_log_tail(1).contains("stays as it was").then_some(()));
    std::fs::rename(format!("{directory}/node"), format!("{directory}/moved")).unwrap();
    wait_for("a second warning", || cluster.cluster.read_log_tail(1).contains("as it was: cannot read").then_some(()));
    assert!(is_accepted(&new_key));
    std::fs::rename(format!("{directory}/moved"), format!("{directory}/node")).unwrap();
    assert!(is_accepted(&cluster.admin_key) && !is_accepted(""));
    run_command(&["rotate-admin-key", directory, "--finish"]).unwrap();
    wait_for("the old key to be refused", || {
        assert!(is_accepted(&new_key));
        (!is_accepted(&cluster.admin_key)).then_some(())
    });
}

#[test]
fn web_pages_of_other_origins_are_refused_without_credentials() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let write = |name, value: &str| {
        send(collection.build_request(Method::POST, "/bulk").header(name, value).body(r#"{"id": "1"}"#))
    };
    for (name, value) in [
        ("Origin", "https://example.com"),
        ("Origin", "http://127.0.0.1:1"),
        ("Origin", "null"),
        ("Sec-Fetch-Site", "cross-site"),
        ("Host", "rebound.example.com:7701"),
        ("Host", "127.0.0.1.example.com"),
    ] {
        write(name, value).expect_error(403, "forbidden");
    }
    collection.get("/documents/1").expect_error(404, "not_found");
    for (name, value) in [("Origin", &*cluster.get_url(1)), ("Host", "localhost:7701"), ("Host", "[::1]:7701")] {
        write(name, value).expect_success();
    }
    cluster.connect(1).post("/v1/keys", json!({"actions": ["search"]})).expect_invalid("--credentials");
}

#[test]
fn metrics_report_the_expiry_of_the_http_certificate() {
    let metrics = SecureCluster::start(1).send_as_admin(Method::GET, "/metrics", "");
    let prefix = "raftsearch_certificate_expiry_timestamp_seconds{file=\"http.pem\"} ";
    let expiry: f64 =
        metrics.as_str().unwrap().lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap();
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    assert_eq!(((expiry - now) / 86_400.0).round(), 823.0);
}

#[test]
fn keys_beyond_32_mib_survive_checkpoints_and_snapshots() {
    let mut secure = SecureCluster::start(3);
    secure.load_tickets();
    let tenants: Vec<_> = (0..39).map(|number| format!("long-tenant-{number:088}")).chain(["acme".into()]).collect();
    let grant = json!({"actions": ["search"], "tenants": tenants});
    let first_key = secure.create_key(grant.clone());
    let create_more = || (0..540).for_each(|_| drop(secure.create_key(grant.clone())));
    std::thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(create_more))));
    let last_key = secure.create_key(grant.clone());

    // A purge returns once every group has a checkpoint and the WAL before it is gone.
    secure.send_as_admin(Method::POST, &format!("{TICKETS}/purge"), "");
    let files = std::fs::read_dir(secure.cluster.get_data_directory(1).join("data/groups/0")).unwrap();
    assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).any(|length| length > 32 << 20));
    secure.cluster.stop_all().unwrap();
    secure.cluster.wipe_node(3).unwrap();
    secure.cluster.start_all().unwrap();
    for key in [first_key, last_key] {
        let search = || {
            secure.send(&key, Method::POST, &format!("{TICKETS}/search"), json!({"tenant": "acme", "text": "ticket"}))
        };
        assert_eq!(get_ids(&wait_for_success(search)), ["1", "2"]);
    }
}

#[test]
fn a_resolved_path_without_any_header_deletes_nothing_on_a_node_with_credentials() {
    let cluster = SecureCluster::start(1);
    cluster.load_tickets();
    let key = cluster.send_as_admin(Method::POST, "/v1/keys", json!({"actions": ["monitor"]}));
    let key_id = format!("../../../keys/{}", key["id"].as_str().unwrap());
    // The URL library resolves the dot segments.
    for id in ["../../tickets", "../tenants/acme", "../../../aliases/a", "../../../cluster/nodes/1", &key_id] {
        let request = cluster.https.delete(format!("{}{TICKETS}/documents/{id}", cluster.get_url(1)));
        send(request.bearer_auth(&cluster.admin_key)).expect_invalid("lacks the header `Raftsearch-Resource");
    }
    assert_eq!(cluster.send_as_admin(Method::GET, TICKETS, "")["document_count"], 3);
    cluster.send_as_admin(Method::DELETE, TICKETS, "");
}

#[test]
fn hidden_fields_do_not_exist_for_their_key() {
    let cluster = SecureCluster::start(1);
    let key = cluster.create_key(json!({"actions": ["search"], "hidden_fields": ["text.notes", "metadata.risk"]}));
    let create_line = |number: usize, has_secrets: bool| {
        let body =
            ["late refund", "printer jam again", "refund refund please", "hello"][number % 4].repeat(1 + number % 3);
        let mut line = json!({"tenant": "acme", "id": number.to_string(), "text": {"body": body, "subject": "refund ".repeat(number % 2)},
            "vector": [50, number], "metadata": {"riskless": number % 3}});
        if has_secrets {
            line["text"]["notes"] = format!("ORD-77{number:03} {}", "refund fraud ".repeat(number % 13)).into();
            (line["metadata"]["risk"], line["metadata"]["risk.level"]) = (json!({"score": number}), json!(1));
        }
        line
    };
    for shard_count in [1, 512] {
        // The second collection is the first one without the hidden fields.
        let paths = [true, false].map(|has_secrets| {
            let path = format!("/v1/collections/tickets-{shard_count}-{has_secrets}");
            let settings =
                json!({"dimensions": 2, "shards": if has_secrets { shard_count } else { 1 }, "multi_tenant": true});
            cluster.send_as_admin(Method::PUT, &path, settings);
            for step in [1, 40, 30] {
                // The purge writes segments, and the last documents replace some of theirs.
                if step == 30 {
                    cluster.send_as_admin(Method::POST, &format!("{path}/purge"), "");
                }
                let lines = format_lines((0..2500).step_by(step).map(|number| create_line(number, has_secrets)));
                assert_eq!(
                    cluster.send_as_admin(Method::POST, &format!("{path}/bulk?timeout_ms=60000"), lines)["errors"],
                    false
                );
            }
            path
        });
        let requests = [
            ("search", json!({"text": "refund fraud", "highlight": true, "track_total_hits": true, "limit": 50})),
            ("search", json!({"text": "refund", "field_weights": {"notes": 5, "subject": 2}, "limit": 50})),
            ("search", json!({"text": "printer ORD-77012", "vector": [1, 0], "exact": true})),
            ("search", json!({"text": "fra", "prefix": true, "fuzziness": 1})),
            ("search", json!({"text": "NOTES:refund", "syntax": "simple"})),
            ("search", json!({"text": "refund -fraud -\"refund fraud\"", "syntax": "simple", "facets": ["riskless"]})),
            ("search", json!({"text": "refund", "sort": [{"riskless": "asc"}, {"_score": "desc"}]})),
            ("search", json!({"text": "hello", "include_fields": ["text.notes", "metadata.risk"]})),
            ("count", json!({"text": "fraud"})),
            ("scroll", json!({"limit": 5})),
            ("mget", json!({"ids": ["1", "2"]})),
        ];
        for (route, mut body) in requests {
            (body["tenant"], body["timeout_ms"]) = (json!("acme"), json!(60_000));
            let [actual, expected] = [(&key, &paths[0]), (&cluster.admin_key, &paths[1])].map(|(key, path)| {
                normalize_response(cluster.send(key, Method::POST, &format!("{path}/{route}"), &body).expect_success())
            });
            assert_eq!(actual, expected, "{body}");
        }
        for route in ["documents/7?tenant=acme", "changes?tenant=acme"] {
            let read = |key: &str| {
                cluster.send(key, Method::GET, &format!("{}/{route}", paths[0]), "").expect_success().to_string()
            };
            let has_secret =
                |text: String| [text.contains("\"body\""), text.contains("ORD-77"), text.contains("\"risk\"")];
            assert_eq!(
                [has_secret(read(&key)), has_secret(read(&cluster.admin_key))],
                [[true, false, false], [true; 3]]
            );
        }
    }
    for (option, value) in [
        ("filter", json!({"$or": [{"a": 1}, {"risk.score": {"$not": {"$gt": 1}}}]})),
        ("filter", json!({"risk": {"$elemMatch": {"score": 1}}})),
        ("sort", json!([{"risk.score": "asc"}])),
        ("facets", json!(["risk"])),
        ("group_by", json!("risk.score")),
        ("boosts", json!([{"filter": {"risk.score": 1}, "weight": 2}])),
    ] {
        let body = json!({"tenant": "acme", "text": "refund", option: value});
        cluster.send(&key, Method::POST, &format!("{TICKETS}/search"), body).expect_error(403, "forbidden");
    }
    cluster.send(&key, Method::GET, &format!("{TICKETS}/shards/0/export"), "").expect_error(403, "forbidden");
    for (action, path) in [("write", "text.notes"), ("search", "notes"), ("search", "metadata.risk.score")] {
        let grant = json!({"actions": [action], "hidden_fields": [path]});
        cluster.send(&cluster.admin_key, Method::POST, "/v1/keys", grant).expect_invalid("`hidden_fields`");
    }
}

/// Rounds the scores, and removes what differs between two collections with the same documents.
fn normalize_response(value: Value) -> Value {
    match value {
        Value::Array(elements) => elements.into_iter().map(normalize_response).collect(),
        Value::Object(mut object) => {
            object.retain(|key, _| !["version", "took_ms", "total_shards", "cursor"].contains(&key.as_str()));
            object.into_iter().map(|(key, value)| (key, normalize_response(value))).collect()
        }
        Value::Number(number) if number.is_f64() => format!("{:.9}", number.as_f64().unwrap()).into(),
        value => value,
    }
}

#[test]
fn a_shared_tenant_can_be_read_but_not_written() {
    let cluster = SecureCluster::start(1);
    cluster.load_tickets();
    let create_grant =
        |tenants: Value| json!({"actions": ["search", "write"], "tenants": tenants, "shared_tenants": ["globex"]});
    for tenants in [Value::Null, json!(["globex"])] {
        cluster
            .send(&cluster.admin_key, Method::POST, "/v1/keys", create_grant(tenants))
            .expect_invalid("`shared_tenants`");
    }
    let key = cluster.create_key(create_grant(json!(["acme"])));
    assert_eq!(cluster.send_as_admin(Method::GET, "/v1/keys", "")["keys"][0]["shared_tenants"], json!(["globex"]));
    let mut allowed_routes = Vec::new();
    for (method, path) in cluster.list_routes("globex") {
        let name = path.rsplit('/').next().unwrap();
        let body = match name {
            "bulk" => json!({"tenant": "globex", "id": "3"}),
            "mget" => json!({"tenant": "globex", "ids": ["3"]}),
            "changes" | "export_deleted_versions" | "begin_copy" => json!({"tenant": "globex"}),
            "resolve_tokens" => continue,
            _ => json!({"tenant": "globex", "text": "ticket"}),
        };
        let query =
            if name == "synonyms" || name == "changes" && method == Method::GET { "?tenant=globex" } else { "" };
        let reply = cluster.send(&key, method.clone(), &format!("{path}{query}"), body);
        if reply.status != 403 && reply.body["items"][0]["error"]["code"] != "forbidden" {
            assert_eq!(reply.status, 200, "{method} {path}");
            allowed_routes.push(format!("{method} {name}"));
        }
    }
    allowed_routes.sort();
    assert_eq!(
        allowed_routes,
        ["GET 3?tenant=globex", "GET collections", "POST count", "POST mget", "POST scroll", "POST search"]
    );

    let search = |key: &str, shared_tenant: &str| {
        let body =
            json!({"tenant": "acme", "shared_tenant": shared_tenant, "text": "ticket", "track_total_hits": true});
        cluster.send(key, Method::POST, &format!("{TICKETS}/search"), body)
    };
    assert_eq!(get_ids(&search(&key, "globex").expect_success()), ["1", "2", "3"]);
    search(&key, "initech").expect_error(403, "forbidden");
    search(&cluster.create_key(json!({"actions": ["search"], "tenants": ["acme"]})), "globex")
        .expect_error(403, "forbidden");
    let filtered = json!({"actions": ["search"], "tenants": ["acme"], "shared_tenants": ["globex"], "filter": {"visibility": "internal"}});
    assert_eq!(search(&cluster.create_key(filtered), "globex").expect_success()["total_hits"], 1);
}

#[test]
fn hidden_language_decides_no_match() {
    let cluster = SecureCluster::start(1);
    let key = cluster.create_key(json!({"actions": ["search"], "hidden_fields": ["metadata.language"]}));
    for (analyzer, expected_status) in [("english", 200), ("multilingual", 403)] {
        let path = format!("/v1/collections/{analyzer}");
        cluster.send_as_admin(Method::PUT, &path, json!({"dimensions": 2, "shards": 1, "analyzer": analyzer}));
        let get_status = |body: Value| cluster.send(&key, Method::POST, &format!("{path}/search"), body).status;
        assert_eq!([json!({"text": "run"}), json!({"vector": [1, 0]})].map(get_status), [expected_status, 200]);
    }
}

#[test]
fn client_lists_confirms_and_revokes_keys() {
    let cluster = SecureCluster::start(1);
    cluster.send_as_admin(Method::POST, "/v1/keys", json!({"actions": ["search"], "filter": {"team": "a"}}));
    let (api_key, ca_file) = (Some(cluster.admin_key.clone()), Some(cluster.credentials.path().join("node/ca.pem")));
    let options = raftsearch_client::ClientOptions { api_key, ca_file, ..Default::default() };
    let client = raftsearch_client::Client::with_options([cluster.get_url(1)], options).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let key = client.list_keys().await.unwrap().remove(0);
        assert!(key.unconfirmed.is_empty() && key.filter.unwrap().get().contains("team"));
        client.confirm_key(&key.id).await.unwrap();
        client.revoke_key(&key.id).await.unwrap();
        assert!(client.confirm_key(&key.id).await.unwrap_err().to_string().contains("does not exist"));
    });
}
