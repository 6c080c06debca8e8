//! Node processes under a memory cap, and what they have used.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::{Process, Stat};
use raftsearch_launcher::{ClusterConfig, LocalCluster, NodeId};
use reqwest::Method;
use reqwest::blocking::{Client, Response};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

use crate::Options;

/// Long enough for a loaded machine. A node that needs longer counts as stalled.
const TIMEOUT: Duration = Duration::from_secs(180);

/// The CPU seconds of one node.
#[derive(Clone, Copy)]
pub(crate) struct CpuTime {
    /// Of the threads that serve requests and apply entries.
    pub foreground: f64,
    /// Of the threads that build segments and write checkpoints.
    pub background: f64,
}

fn compute_cpu_seconds(stat: &Stat) -> f64 {
    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
}

pub(crate) struct Nodes {
    pub cluster: LocalCluster,
    pub http: Client,
    limit_bytes: u64,
    _directory: tempfile::TempDir,
}

impl Nodes {
    pub fn start(options: &Options) -> Result<Self> {
        let (_directory, limit_bytes) = (tempfile::tempdir()?, options.memory_mib << 20);
        let mut config = ClusterConfig::new(&options.binary, _directory.path(), options.nodes);
        let credentials = _directory.path().join("credentials");
        let creation =
            std::process::Command::new(&options.binary).arg("create-credentials").arg(&credentials).output()?;
        ensure!(creation.status.success(), "cannot create credentials: {}", String::from_utf8_lossy(&creation.stderr));
        let authorization = format!("Bearer {}", std::fs::read_to_string(credentials.join("node/admin-key"))?.trim());
        let headers = [(reqwest::header::AUTHORIZATION, authorization.parse()?)].into_iter().collect();
        config.node_arguments = vec![
            "--cores=2".into(),
            format!("--memory-limit={limit_bytes}"),
            format!("--credentials={}/node", credentials.display()),
            "--allow-plain-http".into(),
        ];
        config.timeout = TIMEOUT;
        let http =
            Client::builder().no_proxy().default_headers(headers).pool_max_idle_per_host(0).timeout(TIMEOUT).build()?;
        let nodes = Self { cluster: LocalCluster::start(config)?, http, limit_bytes, _directory };
        nodes.cluster.list_nodes().into_iter().try_for_each(|id| nodes.limit_memory(id))?;
        Ok(nodes)
    }

    fn open_process(&self, id: NodeId) -> Result<Process> {
        Ok(Process::new(self.cluster.get_process_id(id).context("the node is not running")? as i32)?)
    }

    /// An allocation beyond the limit aborts the node.
    fn limit_memory(&self, id: NodeId) -> Result<()> {
        let limit = Rlimit { current: Some(self.limit_bytes), maximum: Some(self.limit_bytes) };
        prlimit(Pid::from_raw(self.open_process(id)?.pid), Resource::Data, limit)?;
        Ok(())
    }

    pub fn restart_node(&mut self, id: NodeId) -> Result<()> {
        self.cluster.kill_node(id)?;
        self.cluster.start_node(id)?;
        self.limit_memory(id)?;
        self.cluster.wait_until_ready(id)
    }

    /// Returns the greatest resident size that any of the running nodes has had.
    pub fn read_peak_mib(&self) -> Result<u64> {
        let mut ids = self.cluster.list_nodes().into_iter();
        ids.try_fold(0, |peak: u64, id| Ok(peak.max(self.open_process(id)?.status()?.vmhwm.unwrap_or(0) >> 10)))
    }

    pub fn read_cpu_times(&self) -> Result<Vec<CpuTime>> {
        let read_time = |id| {
            let process = self.open_process(id)?;
            let threads = process.tasks()?.filter_map(|task| task.ok()?.stat().ok());
            let threads = threads.filter(|thread| matches!(&*thread.comm, "background" | "disk"));
            let background = threads.map(|thread| compute_cpu_seconds(&thread)).sum();
            // The process's time includes that of threads which have exited.
            Ok(CpuTime { foreground: compute_cpu_seconds(&process.stat()?) - background, background })
        };
        self.cluster.list_nodes().into_iter().map(read_time).collect()
    }

    /// Repeats a request without a body until `is_done` accepts the response's JSON.
    pub fn wait_until(&mut self, method: Method, path: &str, is_done: impl Fn(&Value) -> bool) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.cluster.check_processes()?;
            let request = self.http.request(method.clone(), self.cluster.get_url(1) + path);
            let body = request.header("Raftsearch-Resource", "collection").send().and_then(Response::text);
            if body.as_ref().is_ok_and(|body| serde_json::from_str(body).is_ok_and(|json| is_done(&json))) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "after {TIMEOUT:?}, {method} {path} returns {:.1000}",
                format!("{body:?}")
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Waits until the replicas of each shard of the collection at `path` have applied the same entries.
    pub fn wait_until_applied(&mut self, path: &str) -> Result<()> {
        let is_applied = |shard: &Value| {
            let index = &shard["replicas"][0]["applied_index"];
            !index.is_null()
                && shard["replicas"].as_array().into_iter().flatten().all(|replica| replica["applied_index"] == *index)
        };
        self.wait_until(Method::GET, &format!("{path}/shards"), |json| {
            json["shards"].as_array().is_some_and(|shards| shards.iter().all(is_applied))
        })
    }
}
