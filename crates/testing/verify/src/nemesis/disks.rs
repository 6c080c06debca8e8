//! The faults of one node's disk.

use std::fs;

use anyhow::Result;
use hyper::Method;
use raftsearch_launcher::{Condition, NodeId};
use raftsearch_model::json::SuccessJson;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Fault, Nemesis, Repair, files};
use crate::generator::Generator;
use crate::health::format_collection_path;
use crate::http::Request;

/// The probability that the loss of a disk's writes is aimed at a majority that only it and one other node form.
const AIMED_LOSS_PROBABILITY: f64 = 0.7;

impl Nemesis<'_> {
    /// Restarts a node on an empty or old directory.
    ///
    /// In the aimed form, a writer is first cut off from a laggard, so that its entries commit through the damaged node
    /// alone. The writer is then down while that node returns. If the other two elect a leader, the entries are lost.
    pub(super) fn lose_writes(&mut self, fault: Fault) -> Result<()> {
        let mut members = self.members.clone();
        members.shuffle(&mut self.generator.0);
        let [node, writer, laggard, ..] = members[..] else { unreachable!("a cluster has at least 3 members") };
        let directory = self.nodes.get_data_directory(node);
        let backup = directory.with_extension("backup");
        if fault != Fault::Wipe {
            self.nodes.pause_node(node)?;
            self.sleep_millis(100..101);
            files::copy_directory(&directory, &backup)?;
            self.nodes.resume_node(node)?;
        }
        let mut repairs = Vec::new();
        if self.generator.0.random_bool(AIMED_LOSS_PROBABILITY) && !self.may_leave_one_replica(fault) {
            let directions = vec![(writer, laggard), (laggard, writer)];
            self.sleep_millis(500..1000);
            self.record_fault(Fault::PartialPartition, &directions);
            self.network.set_condition(&directions, Some(Condition::Stalled));
            self.sleep_millis(1000..2000);
            self.check_processes()?;
            self.record_fault(Fault::Kill, writer);
            self.nodes.kill_node(writer)?;
            // A reset discards the entries that the proxy holds.
            self.network.set_condition(&directions, Some(Condition::Reset));
            repairs = vec![Repair::Reconnect(directions), Repair::Start(vec![writer])];
        } else {
            self.sleep_millis(0..2000);
            self.check_processes()?;
        }
        self.nodes.kill_node(node)?;
        self.record_fault(fault, node);
        if fault == Fault::RestoreSnapshot {
            files::remove_subdirectories(&directory, "")?;
            files::copy_directory(&backup, &directory)?;
            fs::remove_dir_all(&backup)?;
        } else {
            self.nodes.wipe_node(node)?;
        }
        if fault == Fault::RestoreCopy {
            fs::rename(&backup, &directory)?;
        }
        self.nodes.start_node(node)?;
        for repair in repairs {
            self.sleep_millis(500..1500);
            self.apply_repair(repair)?;
        }
        // A rollback is detected only while the peers that saw later state are reachable.
        if fault == Fault::Wipe { Ok(()) } else { self.wait_until_responsive(node, "/ready") }
    }

    /// Kills a node, damages its files, and restarts it.
    pub(super) fn corrupt_stopped_node(&mut self, fault: Fault) -> Result<()> {
        let (node, mut generator) = self.choose_target();
        let directory = self.nodes.get_data_directory(node);
        if fault == Fault::CorruptSegments {
            self.write_segments(node)?;
        }
        self.check_processes()?;
        self.nodes.kill_node(node)?;
        let description = match fault {
            Fault::TearWal => files::tear_wal_tail(&directory, &mut generator)?,
            Fault::CorruptWal => files::corrupt_wal(&directory, &mut generator)?,
            Fault::CorruptSegments => files::corrupt_files(&directory, "data/groups", 4, &mut generator)?,
            _ => files::corrupt_files(&directory, "identity", 1, &mut generator)?,
        };
        self.record_fault(fault, (node, description));
        self.sleep_millis(0..1000);
        self.nodes.start_node(node)?;
        // Damage to the end of the log is a rollback, which only reachable peers detect.
        self.wait_until_responsive(node, "/ready")
    }

    pub(super) fn corrupt_running_node(&mut self, fault: Fault) -> Result<()> {
        let (node, mut generator) = self.choose_target();
        self.latently_damaged_nodes.insert(node);
        self.write_segments(node)?;
        // The digests read every block, after which a node may take it as verified.
        self.wait_until_healthy()?;
        let damage_files = match fault {
            Fault::CorruptSections => files::corrupt_sections,
            Fault::TruncateFiles => files::truncate_files,
            _ => files::corrupt_documents,
        };
        let description = damage_files(&self.nodes.get_data_directory(node), &mut generator)?;
        self.record_fault(fault, (node, description));
        Ok(())
    }

    /// Returns a member, and a generator for the damage, whose use of random values depends on the files.
    fn choose_target(&mut self) -> (NodeId, Generator) {
        (self.generator.choose(&self.members), Generator::new(self.generator.0.random(), 0))
    }

    /// Purges the checked collection, which writes its memtables to segments and checkpoints every group.
    pub(super) fn write_segments(&mut self, node: NodeId) -> Result<()> {
        let [name, ..] = self.cluster.list_main_collections();
        let request = Request::new(Method::POST, format!("{}/purge", format_collection_path(&name)), "");
        let url = self.nodes.get_url(node);
        self.wait_until(async |nemesis| nemesis.cluster.http.call::<SuccessJson>(&url, &request).await.map(drop))
    }
}
