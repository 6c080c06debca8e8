//! Starts clusters and sends requests to them.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

use raftsearch_launcher::{ClusterConfig, LocalCluster, NodeId};
use reqwest::Method;
use reqwest::blocking::{Body, Client, RequestBuilder};
use reqwest::header::HeaderMap;
use serde_json::{Value, json};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_raftsearch");
pub const LATEST_VERSION: u8 = raftsearch_model::FormatVersion::LATEST as u8;
/// Long enough for a loaded machine. No test expects it to elapse.
pub const TIMEOUT: Duration = Duration::from_secs(60);

static HTTP: LazyLock<Client> = LazyLock::new(|| {
    // Without pooling, no request is sent on a connection to a process that a test has killed.
    Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(2 * TIMEOUT).build().unwrap()
});

/// Returns the binary of the release of format `version`. Without one, it prints that the caller skips its checks.
///
/// # Panics
///
/// Panics instead if `RAFTSEARCH_FORBID_SKIPS` is set.
pub fn find_release_binary(version: u8) -> Option<PathBuf> {
    if version == LATEST_VERSION {
        return Some(BINARY.into());
    }
    let variable = format!("RAFTSEARCH_VERSION_{version}_BINARY");
    let binary = std::env::var_os(&variable).map(PathBuf::from);
    if binary.is_none() {
        assert!(
            std::env::var_os("RAFTSEARCH_FORBID_SKIPS").is_none(),
            "{variable} is not set, and skips are forbidden"
        );
        eprintln!("skipping the checks that need {variable}");
    }
    binary
}

/// A cluster in a temporary directory.
pub struct TestCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl TestCluster {
    pub fn start(node_count: usize) -> Self {
        Self::start_with(node_count, |_| {})
    }

    pub fn start_with(node_count: usize, configure: impl FnOnce(&mut ClusterConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut config = ClusterConfig::new(BINARY, directory.path(), node_count);
        configure(&mut config);
        Self { cluster: LocalCluster::start(config).unwrap(), _directory: directory }
    }

    /// Starts one node of the release of format `version`, if [`find_release_binary`] finds it.
    pub fn start_release(version: u8) -> Option<Self> {
        find_release_binary(version).map(|binary| Self::start_with(1, |config| config.binary = binary))
    }

    /// Stops all nodes, and starts them with the binary under test.
    pub fn upgrade_all_nodes(&mut self) {
        self.stop_all().unwrap();
        self.list_nodes().into_iter().for_each(|id| self.set_binary(id, Some(BINARY.as_ref())));
        self.start_all().unwrap();
    }

    /// Returns the three-node cluster, with zones `a`, `b` and `c`, that all tests without faults share.
    pub fn get_shared() -> Arc<Self> {
        static SHARED: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
        let mut shared = SHARED.lock().unwrap_or_else(PoisonError::into_inner);
        shared.upgrade().unwrap_or_else(|| {
            let cluster = Arc::new(Self::start_with(3, |config| config.zones = ["a", "b", "c"].map(Into::into).into()));
            *shared = Arc::downgrade(&cluster);
            cluster
        })
    }

    /// Returns the root path of node `id`.
    pub fn connect(&self, id: NodeId) -> Resource {
        Resource { url: self.get_url(id) }
    }

    /// Returns the collection `name` as node `id` serves it.
    pub fn open_collection(&self, id: NodeId, name: &str) -> Resource {
        self.connect(id).join(&format!("/v1/collections/{name}"))
    }

    /// Creates a collection with a new name, and returns it as each node serves it, in order of node id.
    pub fn create_collection(&self, settings: Value) -> Vec<Resource> {
        let name = generate_name();
        self.open_collection(1, &name).put("", settings).expect_success();
        self.list_nodes().into_iter().map(|id| self.open_collection(id, &name)).collect()
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for id in self.list_nodes().into_iter().filter(|_| std::thread::panicking()) {
            eprintln!("the log of node {id} ends with:\n{}", self.read_log_tail(id));
        }
    }
}

/// Returns a collection name that no other test uses.
pub fn generate_name() -> String {
    static NEXT_NUMBER: AtomicUsize = AtomicUsize::new(0);
    format!("collection-{}", NEXT_NUMBER.fetch_add(1, Ordering::Relaxed))
}

/// A URL that paths are appended to: a node or a collection.
pub struct Resource {
    pub url: String,
}

/// Adds the header that a `DELETE` needs.
pub fn build_request(client: &Client, method: Method, url: &str) -> RequestBuilder {
    let request = client.request(method.clone(), url);
    if method == Method::DELETE {
        request.header("Raftsearch-Resource", raftsearch_model::get_resource_kind(url))
    } else {
        request
    }
}

impl Resource {
    pub fn join(&self, path: &str) -> Self {
        Self { url: format!("{}{path}", self.url) }
    }

    pub fn get_name(&self) -> &str {
        self.url.rsplit('/').next().unwrap()
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        build_request(&HTTP, method, &self.join(path).url)
    }

    /// Like [`Resource::build_request`], without any header.
    pub fn build_plain_request(&self, method: Method, path: &str) -> RequestBuilder {
        HTTP.request(method, self.join(path).url)
    }

    pub fn send_raw(&self, method: Method, path: &str, body: impl Into<Body>) -> Reply {
        send(self.build_request(method, path).body(body))
    }

    pub fn send_with_key(&self, method: Method, path: &str, key: &str, body: impl ToString) -> Reply {
        send(self.build_request(method, path).header("Idempotency-Key", key).body(body.to_string()))
    }

    pub fn get(&self, path: &str) -> Reply {
        send(self.build_request(Method::GET, path))
    }

    pub fn delete(&self, path: &str) -> Reply {
        send(self.build_request(Method::DELETE, path))
    }

    pub fn put(&self, path: &str, body: Value) -> Reply {
        self.send_raw(Method::PUT, path, body.to_string())
    }

    pub fn patch(&self, path: &str, body: Value) -> Reply {
        self.send_raw(Method::PATCH, path, body.to_string())
    }

    pub fn post(&self, path: &str, body: Value) -> Reply {
        self.send_raw(Method::POST, path, body.to_string())
    }

    /// Writes `lines` in one bulk request that must succeed entirely, and returns its tokens.
    #[track_caller]
    pub fn load(&self, lines: impl IntoIterator<Item = Value>) -> Value {
        let path = format!("/bulk?timeout_ms={}", TIMEOUT.as_millis());
        let response = self.send_raw(Method::POST, &path, format_lines(lines)).expect_success();
        assert_eq!(response["errors"], false, "{:.2000}", response.to_string());
        response["tokens"].clone()
    }

    /// Sends a search, with a long deadline unless `body` has its own.
    pub fn search(&self, mut body: Value) -> Reply {
        body.as_object_mut().unwrap().entry("timeout_ms").or_insert(json!(TIMEOUT.as_millis()));
        self.post("/search", body)
    }

    /// Returns the ids of the hits of a search that must succeed.
    #[track_caller]
    pub fn search_ids(&self, body: Value) -> Vec<String> {
        get_ids(&self.search(body).expect_success())
    }

    #[track_caller]
    pub fn get_shards(&self) -> Vec<Value> {
        self.get("/shards?digest=true").expect_success()["shards"].as_array().unwrap().clone()
    }

    /// Waits until every shard has a leader and `replica_count` ready replicas at one log index, and checks that
    /// their digests are equal.
    #[track_caller]
    pub fn wait_until_converged(&self, replica_count: usize) -> Vec<Value> {
        let shards = wait_for("all replicas to be ready at one log index", || {
            let shards = self.get("/shards?digest=true").body["shards"].as_array()?.clone();
            let has_converged = |shard: &Value| {
                let replicas = shard["replicas"].as_array().unwrap();
                let is_current = |replica: &Value| {
                    replica["state"] == "ready" && replica["applied_index"] == replicas[0]["applied_index"]
                };
                !shard["leader"].is_null() && replicas.len() == replica_count && replicas.iter().all(is_current)
            };
            shards.iter().all(has_converged).then_some(shards)
        });
        for replicas in shards.iter().map(|shard| shard["replicas"].as_array().unwrap()) {
            let digest = replicas[0]["digest"].as_str().expect("a live replica has a digest");
            assert!(replicas.iter().all(|replica| replica["digest"] == digest), "{replicas:?}");
        }
        shards
    }
}

/// A response. A body that is not JSON is kept as a string.
#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Value,
}

impl Reply {
    #[track_caller]
    pub fn expect_success(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    /// Checks the status and the code, and returns the `error` object.
    #[track_caller]
    pub fn expect_error(self, status: u16, code: &str) -> Value {
        assert_eq!((self.status, self.body["error"]["code"].as_str()), (status, Some(code)), "{}", self.body);
        assert_eq!(self.headers["content-type"], "application/json");
        assert!(self.body["error"]["message"].is_string());
        self.body["error"].clone()
    }

    /// Checks for `invalid_request` with a message that contains `fragment`.
    #[track_caller]
    pub fn expect_invalid(self, fragment: &str) {
        let error = self.expect_error(400, "invalid_request");
        assert!(error["message"].as_str().unwrap().contains(fragment), "{error} lacks {fragment:?}");
    }
}

pub fn send(request: RequestBuilder) -> Reply {
    let response = request.send().unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let text = response.text().unwrap();
    Reply { status, headers, body: serde_json::from_str(&text).unwrap_or(Value::String(text)) }
}

pub fn format_lines(lines: impl IntoIterator<Item = Value>) -> String {
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

pub fn get_ids(response: &Value) -> Vec<String> {
    response["hits"].as_array().unwrap().iter().map(|hit| hit["id"].as_str().unwrap().to_owned()).collect()
}

/// Returns `count` bulk lines with the ids `000`, `001`, ..., the text `ticket`, and distinct vectors of 2 dimensions.
pub fn generate_tickets(count: usize) -> impl Iterator<Item = Value> {
    (0..count).map(|number| json!({"id": format!("{number:03}"), "text": "ticket", "vector": [1, number]}))
}

/// Calls `poll` until it returns a value.
#[track_caller]
pub fn wait_for<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Repeats `request` until it succeeds, and returns the body.
#[track_caller]
pub fn wait_for_success(mut request: impl FnMut() -> Reply) -> Value {
    wait_for("status 200", || Some(request()).filter(|reply| reply.status == 200)).body
}

/// Reindexes `collection`, and returns its description after the switch.
pub fn reindex(collection: &Resource, request: Value) -> Value {
    collection.post("/reindex", request).expect_success();
    wait_for("the end of the reindex", || {
        Some(collection.get("").expect_success()).filter(|body| body["reindex"].is_null())
    })
}

/// Runs the binary to its end. Returns its standard output if it succeeds, and else its standard error.
pub fn run_command(arguments: &[&str]) -> Result<String, String> {
    let output = Command::new(BINARY).args(arguments).output().unwrap();
    let decode = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(decode(output.stdout)) } else { Err(decode(output.stderr)) }
}

/// Copies the directory `source` to `target`, which must not exist.
pub fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-R").args([source, target]).status().unwrap().success());
}

/// Creates an executable with the shell commands `script` at `path`, and returns `path`.
pub fn write_shell_script(path: &std::path::Path, script: &str) -> std::path::PathBuf {
    // A file that this process writes may stay open in another thread's forked child, and then cannot be executed.
    let write = r#"printf '#!/bin/sh\n%s\n' "$1" > "$0" && chmod +x "$0""#;
    assert!(Command::new("sh").args(["-c", write]).arg(path).arg(script).status().unwrap().success());
    path.to_owned()
}
