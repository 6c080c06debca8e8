//! No id or tenant turns a request into another route's, and no route ignores a parameter or a body.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command};

use raftsearch_client::model::{DocumentKey, ErrorCode};
use raftsearch_client::{Client, ClientOptions};
use reqwest::Method;
use serde_json::json;

use crate::harness::{Resource, TestCluster, format_lines, run_command, send, wait_for};

const RESOURCE_HEADER: &str = "Raftsearch-Resource";

/// Creates a collection with the document `1`, of the tenant `acme` if it has tenants.
fn create_collection(cluster: &TestCluster, is_multi_tenant: bool) -> Resource {
    let settings = json!({"dimensions": 1, "shards": 1, "multi_tenant": is_multi_tenant});
    let collection = cluster.create_collection(settings).remove(0);
    collection.load([json!({"id": "1", "tenant": is_multi_tenant.then_some("acme")})]);
    collection
}

/// Sends `target` unchanged, which a URL library does not. Returns the status.
fn send_verbatim(url: &str, method: &str, target: &str, headers: &str) -> u16 {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let head = format!("{method} {target} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}");
    stream.write_all(format!("{head}Content-Length: 2\r\n\r\n{{}}").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn every_operation_refuses_parameters_and_bodies_that_it_does_not_take() {
    let cluster = TestCluster::get_shared();
    let (root, collection) = (cluster.connect(1), create_collection(&cluster, true));
    let document = root.get("/openapi.json").expect_success();
    for (template, operations) in document["paths"].as_object().unwrap().iter().filter(|path| path.0.contains("/v1/")) {
        let path = template.replace("{collection}", collection.get_name()).replace("{tenant}", "acme");
        let path = path.replace("documents/{id}", "documents/1").replace("{id}", "99").replace(['{', '}'], "");
        for (method, operation) in operations.as_object().unwrap() {
            let mut parameters = operation["parameters"].as_array().into_iter().flatten();
            assert!(
                parameters.all(|parameter| parameter["in"] != "path" || parameter["required"] == true),
                "{template}"
            );
            let method: Method = method.to_uppercase().parse().unwrap();
            root.send_raw(method.clone(), &format!("{path}?dry_run=true"), "").expect_invalid("`dry_run`");
            if operation.get("requestBody").is_none() && method != Method::GET {
                root.send_raw(method, &path, r#"{"dry_run": true}"#).expect_invalid("has a body");
            }
        }
    }
    collection.get("/documents/1?tenant=acme").expect_success();
}

#[test]
fn ids_and_tenants_with_dot_segments_are_stored_only_on_request_and_stay_accessible() {
    let cluster = TestCluster::get_shared();
    let collection = create_collection(&cluster, true);
    for name in [".", "..", "../../other", "a/../b", "a/.", "..\\other"] {
        for (field, tenant, id) in [("`id`", "acme", name), ("`tenant`", name, "2")] {
            let line = json!({"tenant": tenant, "id": id});
            let write_line =
                |path| collection.send_raw(Method::POST, path, format_lines([line.clone()])).expect_success();
            assert!(write_line("/bulk")["items"][0]["error"]["message"].as_str().unwrap().contains(field));
            assert_eq!(write_line("/bulk?allow_dot_segments=true")["errors"], false);
            let read_document = || collection.post("/mget", json!({"tenant": tenant, "ids": [id]})).expect_success();
            assert_eq!(read_document()["documents"][0]["id"], id);
            collection.load([json!({"op": "delete", "tenant": tenant, "id": id})]);
            assert_eq!(read_document()["documents"], json!([null]));
        }
    }
    collection.load(["...", "a..b", ".env", "/a/b", "https://a.example/b/"].map(|id| json!({"tenant": id, "id": id})));
    let target = format!("/v1/collections/{}/documents/%2E%2E?tenant=acme", collection.get_name());
    assert_eq!(["PUT", "DELETE"].map(|method| send_verbatim(&cluster.get_url(1), method, &target, "")), [400, 200]);
}

#[test]
fn a_deletion_whose_path_a_client_has_resolved_deletes_nothing() {
    let cluster = TestCluster::get_shared();
    let collection = create_collection(&cluster, true);
    let delete = |path, name, value| send(collection.build_plain_request(Method::DELETE, path).header(name, value));
    // What clients make of the ids `..`, `.`, the empty string and `../tenants/acme`.
    for path in ["", "/", "/documents", "/documents/", "/tenants/", "/tenants/acme"] {
        assert_ne!(collection.delete(&format!("{path}?tenant=acme")).status, 200, "{path}");
        assert_ne!(delete(path, RESOURCE_HEADER, "document").status, 200, "{path}");
        assert_ne!(send(collection.build_plain_request(Method::DELETE, path)).status, 200, "{path}");
        assert_ne!(delete(path, "X-Forwarded-For", "127.0.0.1").status, 200, "{path}");
    }
    delete("", RESOURCE_HEADER, "tenant").expect_invalid("would delete the collection");
    collection.get("/documents/1?tenant=acme").expect_success();

    let document = cluster.connect(1).get("/openapi.json").expect_success();
    for (template, path) in
        [("/documents/{id}", "/documents/1?tenant=acme"), ("/tenants/{tenant}", "/tenants/acme"), ("", "")]
    {
        let parameters =
            &document["paths"][format!("/v1/collections/{{collection}}{template}")]["delete"]["parameters"];
        let header =
            parameters.as_array().unwrap().iter().find(|parameter| parameter["name"] == RESOURCE_HEADER).unwrap();
        assert_eq!(header["required"], true);
        delete(path, RESOURCE_HEADER, header["schema"]["default"].as_str().unwrap()).expect_success();
    }
}

#[test]
fn a_restore_keeps_ids_and_tenants_with_dot_segments() {
    let cluster = TestCluster::get_shared();
    let (collection, directory) = (create_collection(&cluster, true), tempfile::tempdir().unwrap());
    collection.post("/bulk?allow_dot_segments=true", json!({"tenant": ".", "id": ".."})).expect_success();
    let (location, url) = (directory.path().to_str().unwrap(), cluster.get_url(1));
    run_command(&["backup", location, "--collection", collection.get_name(), "--url", &url]).unwrap();
    collection.delete("").expect_success();
    run_command(&["restore", location, "--collection", collection.get_name(), "--url", &url]).unwrap();
    assert_eq!(
        collection.post("/delete_by_query", json!({"tenant": ".", "filter": {}})).expect_success()["deleted"],
        1
    );
}

struct Nginx {
    process: Child,
    url: String,
    _directory: tempfile::TempDir,
}

impl Nginx {
    /// A `proxy_pass` with a path makes nginx decode `%2F` and resolve `..`.
    fn start(upstream_url: &str, directives: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let paths =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|name| format!("{name}_temp_path {name};"));
        let configuration = format!(
            "user daemon; daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {}
             server {{ listen {address}; location / {{ proxy_pass {upstream_url}/; {directives} }} }} }}",
            paths.concat()
        );
        std::fs::write(directory.path().join("nginx.conf"), configuration).unwrap();
        let mut command = Command::new("nginx");
        let process = command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(directory.path()).spawn().unwrap();
        let nginx = Self { process, url: format!("http://{address}"), _directory: directory };
        wait_for("nginx to listen", || TcpStream::connect(address).ok());
        nginx
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
#[ignore = "needs nginx in PATH"]
fn a_refusal_through_nginx_is_an_unknown_outcome_without_its_server_header() {
    let mut cluster = TestCluster::start(3);
    let collection = create_collection(&cluster, false);
    for node in [2, 3] {
        cluster.kill_node(node).unwrap();
    }
    wait_for("a refusal", || (collection.delete("/documents/1?timeout_ms=200").status == 503).then_some(()));
    let nginx = Nginx::start(&cluster.get_url(1), "proxy_pass_header Server;");
    let codes = [cluster.get_url(1), nginx.url.clone()].map(|url| {
        let options = ClientOptions { retry_timeout: Default::default(), ..ClientOptions::default() };
        let collection = Client::with_options([url], options).unwrap().open_collection(collection.get_name());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(collection.delete(DocumentKey::new("", "1"))).unwrap_err().get_code()
    });
    assert_eq!(codes, [Some(ErrorCode::NoQuorum), Some(ErrorCode::OutcomeUnknown)]);
}

#[test]
#[ignore = "needs nginx in PATH"]
fn a_deletion_whose_path_nginx_has_resolved_deletes_nothing() {
    let cluster = TestCluster::get_shared();
    for (directives, headers) in [
        ("", "Raftsearch-Resource: document\r\n"),
        ("proxy_http_version 1.0;", ""),
        ("proxy_http_version 1.1; proxy_set_header X-Forwarded-For $remote_addr;", ""),
    ] {
        let nginx = Nginx::start(&cluster.get_url(1), directives);
        let (own, other) = (create_collection(&cluster, false), create_collection(&cluster, true));
        let format_target =
            |id: &str| format!("/v1/collections/{}/documents/{}", own.get_name(), id.replace('/', "%2F"));
        let other_id = format!("../../{}", other.get_name());
        assert_eq!(send_verbatim(&nginx.url, "GET", &format_target(&other_id), ""), 200, "nginx resolves the path");
        for id in ["", ".", "..", "%2E%2E", &other_id, &format!("{other_id}/tenants/acme"), "../../../cluster/nodes/99"]
        {
            let expected_status = if id.contains('/') { 400 } else { 404 };
            assert_eq!(send_verbatim(&nginx.url, "DELETE", &format_target(id), headers), expected_status, "{id}");
        }
        own.get("/documents/1").expect_success();
        other.get("/documents/1?tenant=acme").expect_success();
        assert_eq!(send_verbatim(&nginx.url, "DELETE", &format_target("1"), headers), 200);
        let target = format!("/v1/collections/{}", other.get_name());
        assert_eq!(send_verbatim(&nginx.url, "DELETE", &target, "Raftsearch-Resource: collection\r\n"), 200);
    }
}

#[test]
fn a_write_gets_the_same_answer_whether_or_not_it_skips_the_router() {
    let cluster = TestCluster::get_shared();
    let collection = create_collection(&cluster, true);
    // `timeout_ms` makes a request take the router.
    for (method, path, body, expected_status) in [
        (Method::PUT, "/documents/a:b=c?tenant=x=y", r#"{"text": "a"}"#, 200),
        (Method::PATCH, "/documents/a:b=c?tenant=x=y", r#"{"metadata": {"a": 1}}"#, 200),
        (Method::PUT, "/documents/a+b%2Fc?tenant=x+y%26z", "{}", 200),
        (Method::PATCH, "/documents/absent?tenant=acme", r#"{"text": "a"}"#, 404),
        (Method::PUT, "/documents/1?tenant=acme", r#"{"txt": "a"}"#, 400),
        (Method::PUT, "/documents/1?tenant=..", "{}", 400),
        (Method::PUT, "/documents/1?tenant=", "{}", 400),
    ] {
        let replies = [path.to_owned(), format!("{path}&timeout_ms=5000")]
            .map(|path| collection.send_with_key(method.clone(), &path, method.as_str(), body));
        assert_eq!(replies.each_ref().map(|reply| reply.status), [expected_status; 2], "{path}: {replies:?}");
        assert_eq!(replies[0].body, replies[1].body);
    }
}
