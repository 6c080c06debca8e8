//! Carries out `--events` while traffic runs.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hyper::Method;
use raftsearch_model::NodeId;
use tokio::runtime::Handle;

use crate::driver::Driver;
use crate::event::{Action, Event, NodeAction};
use crate::http::{Endpoint, Request};
use crate::impairment::ImpairedCluster;
use crate::recorder::Recorder;
use crate::traffic::Rates;

/// How long before a node stops, pauses, drains, is isolated or starves its clients move to other nodes. A request that
/// such a node has accepted would measure the client's timeout, not the cluster. A kill comes without warning.
const CLIENT_MOVE_TIME: Duration = Duration::from_millis(300);
const DRAIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Scenario<'a> {
    pub driver: &'a Arc<Driver>,
    pub runtime: &'a Handle,
    pub recorder: &'a Arc<Recorder>,
    pub rates: &'a Rates,
    pub cluster: Option<&'a mut ImpairedCluster>,
}

impl Scenario<'_> {
    pub fn run_events(&mut self, events: &[Event]) -> Result<()> {
        let _context = self.runtime.enter();
        events.iter().try_for_each(|event| self.run_event(event).with_context(|| format!("event {event} failed")))
    }

    fn run_event(&mut self, event: &Event) -> Result<()> {
        use NodeAction::{Drain, Isolate, Pause, Restart, RollBack, Starve, Stop, Upgrade};
        let delay = event.time.saturating_sub(self.recorder.start.elapsed());
        if let Action::Node(Stop | Restart | Upgrade | RollBack | Pause | Drain | Isolate | Starve, node) = event.action
        {
            thread::sleep(delay.saturating_sub(CLIENT_MOVE_TIME));
            self.get_endpoint(node)?.set_excluded(true);
            thread::sleep(CLIENT_MOVE_TIME);
        } else {
            thread::sleep(delay);
        }
        let start = Instant::now();
        match event.action {
            Action::Node(action, node) => self.control_node(action, node)?,
            Action::Join(count) => (0..count).try_for_each(|_| self.add_node())?,
            Action::Rate(rate) => self.rates.set_search_rate(rate),
            Action::Flood(rate) => self.rates.set_flood_rate(rate),
            Action::Writes(rate) => self.rates.set_extra_write_rate(rate),
            Action::Import(count) => self.runtime.block_on(self.driver.import_documents(count, self.recorder))?,
            Action::Reindex(shard_count) => self.runtime.block_on(self.driver.reindex_collection(shard_count))?,
            Action::Wait => self.runtime.block_on(self.driver.wait_until_replicated(true))?,
        }
        self.recorder.record_event(&event.label, start);
        Ok(())
    }

    fn get_endpoint(&self, node: NodeId) -> Result<Arc<Endpoint>> {
        self.driver
            .endpoints
            .list()
            .into_iter()
            .nth(node as usize - 1)
            .with_context(|| format!("there is no node {node}"))
    }

    fn add_node(&mut self) -> Result<()> {
        let cluster = &mut self.cluster.as_deref_mut().context("the cluster is not local")?.nodes;
        let node = cluster.add_node()?;
        self.driver.endpoints.add(&cluster.get_url(node))
    }

    fn control_node(&mut self, action: NodeAction, node: NodeId) -> Result<()> {
        let endpoint = self.get_endpoint(node)?;
        let impaired = self.cluster.as_deref_mut().context("the cluster is not local")?;
        let cluster = &mut impaired.nodes;
        match action {
            NodeAction::Isolate => return impaired.isolate_node(node),
            NodeAction::Starve => return impaired.starve_node(node),
            NodeAction::SlowDisk => return impaired.slow_down_disk(node),
            NodeAction::Heal => impaired.heal_node(node)?,
            NodeAction::Kill => return cluster.kill_node(node),
            NodeAction::Stop => return cluster.stop_node(node),
            NodeAction::Pause => return cluster.pause_node(node),
            NodeAction::Drain => {
                let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{node}"), DRAIN_REQUEST_TIMEOUT);
                self.runtime.block_on(self.driver.endpoints.send_with_failover(&request, None))?;
                return cluster.wait_until_exited(node);
            }
            NodeAction::Resume => cluster.resume_node(node)?,
            NodeAction::Start => cluster.start_node(node)?,
            NodeAction::Restart => cluster.stop_node(node).and_then(|()| cluster.start_node(node))?,
            NodeAction::Upgrade | NodeAction::RollBack => {
                let binary = (action == NodeAction::Upgrade).then(std::env::current_exe).transpose()?;
                cluster.set_binary(node, binary.as_deref());
                return self.control_node(NodeAction::Restart, node);
            }
            NodeAction::Replace => {
                cluster.kill_node(node)?;
                cluster.wipe_node(node)?;
                cluster.start_node(node)?;
            }
        }
        endpoint.set_excluded(false);
        impaired.nodes.wait_until_ready(node)
    }
}
