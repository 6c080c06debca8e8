//! The kinds of faults, and how each begins.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use hyper::Method;
use raftsearch_launcher::{Condition, Direction, NodeId};
use raftsearch_model::json::SuccessJson;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Nemesis, Repair};
use crate::http::Request;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// SIGKILL of one node.
    Kill,
    /// SIGKILL of one node, and again while it starts.
    KillDuringStart,
    /// SIGKILL of all nodes.
    KillAll,
    /// SIGTERM of one node, which must exit with status 0.
    Terminate,
    /// SIGSTOP of one node.
    Pause,
    /// One node neither sends nor receives.
    Isolate,
    /// The nodes form two sides.
    Split,
    /// One node only sends, or only receives.
    OneWayPartition,
    /// Two nodes cannot reach each other, but reach all others.
    PartialPartition,
    /// The connections of one node are closed, and new ones too.
    Reset,
    /// One node receives everything late.
    Delay,
    /// One node restarts on an empty directory.
    Wipe,
    /// One node restarts on an old copy of its directory.
    RestoreCopy,
    /// One node restarts on old content in the same inodes, as after the restore of a disk snapshot.
    RestoreSnapshot,
    /// The end of one node's log is overwritten.
    TearWal,
    /// A bit of one node's log is flipped.
    CorruptWal,
    /// Bits of one node's segment and checkpoint files are flipped.
    CorruptSegments,
    /// Stored documents change in the segment files of one node, while it runs.
    CorruptWhileRunning,
    /// Bits flip in every section of every replica file of one node, while it runs.
    CorruptSections,
    /// The replica files of one node are cut off while it runs, so that reads fail.
    TruncateFiles,
    /// A bit of one of a node's identity files is flipped.
    CorruptIdentity,
    /// A new node joins.
    Join,
    /// A node is drained, and must exit with status 0. If the cluster is at its initial size, a node joins first.
    Drain,
}

impl Fault {
    /// Returns whether the fault changes disks or members, so that it must begin in a healthy cluster.
    pub(super) fn is_lasting(self) -> bool {
        self as u8 >= Self::Wipe as u8
    }

    /// Returns whether the fault is transient and ends a process.
    pub(super) fn is_restart(self) -> bool {
        matches!(self, Self::Kill | Self::KillDuringStart | Self::KillAll | Self::Terminate)
    }

    pub(super) fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }
}

impl Nemesis<'_> {
    /// Returns whether `fault` may destroy one of two replicas. Their shard stops if the other restarts before the repair.
    pub(super) fn may_leave_one_replica(&self, fault: Fault) -> bool {
        use Fault::{CorruptWal, RestoreCopy, RestoreSnapshot, TearWal, Wipe};
        self.arguments.replicas == Some(2)
            && matches!(fault, Wipe | RestoreCopy | RestoreSnapshot | TearWal | CorruptWal)
    }

    /// Begins a fault that is not lasting, and returns what ends it. Does nothing if no node can be its target.
    pub(super) fn begin_transient_fault(&mut self, fault: Fault) -> Result<Option<Repair>> {
        let running = self.list_running_nodes();
        if running.is_empty() {
            return Ok(None);
        }
        let node = self.generator.choose(&running);
        let repair = match fault {
            Fault::Kill | Fault::KillDuringStart | Fault::Terminate => Repair::Start(vec![node]),
            Fault::KillAll => Repair::Start(running),
            Fault::Pause => Repair::Resume(node),
            _ => return Ok(Some(self.begin_network_fault(fault))),
        };
        self.record_fault(fault, &repair);
        match (fault, &repair) {
            (Fault::Pause, _) => {
                self.nodes.pause_node(node)?;
                self.paused_nodes.push(node);
            }
            (Fault::Terminate, _) => {
                // Until the node answers, it may not have installed its signal handler.
                self.wait_until_responsive(node, "/health")?;
                self.nodes.stop_node(node)?;
            }
            (Fault::KillDuringStart, _) => {
                self.nodes.kill_node(node)?;
                self.nodes.start_node(node)?;
                self.sleep_millis(0..400);
                self.check_processes()?;
                self.nodes.kill_node(node)?;
            }
            (_, Repair::Start(nodes)) => {
                // Stopping them first leaves no node the time to react to the death of another.
                nodes.iter().try_for_each(|&node| self.nodes.pause_node(node))?;
                nodes.iter().try_for_each(|&node| self.nodes.kill_node(node))?;
            }
            _ => {}
        }
        Ok(Some(repair))
    }

    fn begin_network_fault(&mut self, fault: Fault) -> Repair {
        let mut initial_members: Vec<_> = (1..=self.initial_member_count).collect();
        initial_members.shuffle(&mut self.generator.0);
        let (one, others) = initial_members.split_at(if fault == Fault::Split { initial_members.len() / 2 } else { 1 });
        let others = if fault == Fault::PartialPartition { &others[..1] } else { others };
        let list_directions = |senders: &[NodeId], receivers: &[NodeId]| -> Vec<Direction> {
            senders.iter().flat_map(|&sender| receivers.iter().map(move |&receiver| (sender, receiver))).collect()
        };
        let (outgoing, incoming) = (list_directions(one, others), list_directions(others, one));
        let delay = Duration::from_millis(self.generator.choose(&[10, 50, 200]));
        let (directions, condition) = match fault {
            Fault::OneWayPartition => (self.generator.choose(&[outgoing, incoming]), Condition::Stalled),
            Fault::Delay => (incoming, Condition::Delayed(delay)),
            Fault::Reset => ([outgoing, incoming].concat(), Condition::Reset),
            _ => ([outgoing, incoming].concat(), Condition::Stalled),
        };
        self.record_fault(fault, (condition, &directions));
        self.network.set_condition(&directions, Some(condition));
        Repair::Reconnect(directions)
    }

    /// Begins a lasting fault in a healthy cluster. The cluster repairs it by itself.
    pub(super) fn begin_lasting_fault(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Join if self.members.len() as u64 <= self.initial_member_count => self.join_node(),
            Fault::Join | Fault::Drain => self.drain_node(),
            Fault::CorruptWhileRunning | Fault::CorruptSections | Fault::TruncateFiles => {
                self.corrupt_running_node(fault)
            }
            Fault::Wipe | Fault::RestoreCopy | Fault::RestoreSnapshot => self.lose_writes(fault),
            _ => self.corrupt_stopped_node(fault),
        }
    }

    fn join_node(&mut self) -> Result<()> {
        let node = self.nodes.add_node()?;
        self.record_fault(Fault::Join, node);
        self.members.push(node);
        self.publish_members();
        Ok(())
    }

    fn drain_node(&mut self) -> Result<()> {
        if self.members.len() as u64 <= self.initial_member_count {
            self.join_node()?;
            self.wait_until_healthy()?;
        }
        // Only the links between founders have proxies, so most drains are of the newest node.
        let newest = self.members[self.members.len() - 1];
        let node = if self.generator.0.random_bool(0.7) { newest } else { self.generator.choose(&self.members) };
        self.record_fault(Fault::Drain, node);
        self.draining_node = Some(node);
        let others: Vec<_> = self.members.iter().copied().filter(|&member| member != node).collect();
        let url = self.nodes.get_url(self.generator.choose(&others));
        let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{node}"), "");
        let drain = async || self.cluster.http.call::<SuccessJson>(&url, &request).await.map(drop);
        self.runtime.block_on(self.cluster.wait_until(drain))
    }
}
