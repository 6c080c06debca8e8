//! Slow, full, failing, corrupt, wiped and rolled-back disks.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_blockfile::locate_parts;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{DiskOperation, Generator, Host};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Fault, FaultInjector};
use crate::convergence::PROGRESS_TIMEOUT;
use crate::scenario::choose;
use crate::{SimulatedNode, convert_millis};

/// Flips a bit, zeroes a range or truncates.
fn corrupt_bytes(generator: &mut Generator, bytes: &mut Vec<u8>) {
    // Zeros are mostly padding and unused space.
    let offset = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).choose(generator).unwrap_or(0);
    match generator.random_range(0..8) {
        0 => bytes.iter_mut().skip(offset).take(512).for_each(|byte| *byte = 0),
        1 => bytes.truncate(offset),
        _ => bytes[offset] ^= 1 << generator.random_range(0..8),
    }
}

impl FaultInjector<'_> {
    /// Delays the jobs of one pool: log appends, checkpoints and transfers, searches, or index builds.
    pub(super) async fn slow_disk(&self, member: &SimulatedNode) {
        let pools = [Pool::Log, Pool::Log, Pool::Disk, Pool::Compute, Pool::Bulk, Pool::Background];
        let pool = choose(&mut self.cluster.get_generator(), &pools);
        let latency = choose(&mut self.cluster.get_generator(), &[0..=20, 20..=200, 500..=2000]);
        member.host.set_pool_latency(pool, convert_millis(latency));
        self.sleep_during_fault().await;
        self.reset_pool_latencies(member);
    }

    pub fn reset_pool_latencies(&self, member: &SimulatedNode) {
        for pool in [Pool::Log, Pool::Disk, Pool::Compute, Pool::Bulk, Pool::Background] {
            member.host.set_pool_latency(pool, self.scenario.pool_latency.clone());
        }
    }

    /// Fills the disk of `member`, or all disks.
    pub(super) async fn fill_disks(&self, member: &Rc<SimulatedNode>) {
        let fills_all = !self.scenario.expects_availability && self.cluster.sample_event(0.3);
        let members = if fills_all { self.cluster.list_members() } else { vec![member.clone()] };
        let fill_disk = async |member: &Rc<SimulatedNode>| {
            let available_bytes = choose(&mut self.cluster.get_generator(), &[0, 0, 1000, 20_000]);
            member.host.get_disk().set_available_bytes(Some(available_bytes));
            member.full_disks.count_during(self.sleep_during_fault()).await;
            member.host.get_disk().set_available_bytes(None);
        };
        join_all(members.iter().map(fill_disk)).await;
    }

    /// Makes syncs, writes or reads fail. A replica that cannot be read is rebuilt, so that counts as damage.
    pub(super) async fn fail_disk(&self, member: &SimulatedNode) {
        let operations = [DiskOperation::Sync, DiskOperation::Write, DiskOperation::Read];
        let mut operation = choose(&mut self.cluster.get_generator(), &operations);
        if operation == DiskOperation::Read && !self.mark_damaged(member) {
            operation = DiskOperation::Sync;
        }
        // An error in the WAL stops the process, which hides what the other files' errors do.
        let path_substring = choose(&mut self.cluster.get_generator(), &["", "/groups", "/incoming", "/identity"]);
        self.fail_operation(member, operation, path_substring).await;
    }

    /// Makes reads fail on all nodes at once. No byte changes, so nothing may be lost.
    pub(super) async fn fail_all_reads(&self) {
        let (members, path_substring) =
            (self.cluster.list_members(), choose(&mut self.cluster.get_generator(), &["", "/groups"]));
        join_all(members.iter().map(|member| self.fail_operation(member, DiskOperation::Read, path_substring))).await;
    }

    async fn fail_operation(&self, member: &SimulatedNode, operation: DiskOperation, path_substring: &str) {
        member.host.get_disk().set_failing_paths(path_substring);
        member.host.get_disk().set_failing_operation(Some(operation));
        member.disk_faults.count_during(self.sleep_during_fault()).await;
        member.host.get_disk().set_failing_operation(None);
    }

    /// Returns whether `member` may be damaged. Damage can stay unnoticed, so no other node loses state until the disk
    /// of `member` is wiped.
    fn mark_damaged(&self, member: &SimulatedNode) -> bool {
        // Damage that is noticed during a later fault would make that a second one.
        if !self.scenario.expects_availability && self.can_lose_state(member) {
            self.note_overlap();
            member.is_damaged.set(true);
        }
        member.is_damaged.get()
    }

    /// Damages one or many files, of any kind or of replicas, under a running node or before a restart.
    pub(super) async fn corrupt_files(&self, member: &Rc<SimulatedNode>) -> bool {
        let (directory, file_count) =
            choose(&mut self.cluster.get_generator(), &[("/", 1), ("/node/data/groups", 1), ("/node/data/groups", 20)]);
        let mut files = member.host.get_disk().list_files();
        files.retain(|(path, length)| *length > 0 && path.starts_with(directory));
        if files.is_empty() || !self.mark_damaged(member) {
            return false;
        }
        let files: Vec<_> = files.choose_multiple(&mut self.cluster.get_generator(), file_count).collect();
        for (path, _) in files {
            tracing::info!(node = member.id, ?path, "corrupting a file");
            let corrupt = |bytes: &mut Vec<u8>| corrupt_bytes(&mut self.cluster.get_generator(), bytes);
            member.host.get_disk().modify_file(path, corrupt).expect("the file was just listed");
        }
        if self.cluster.sample_event(0.7) {
            self.stop_member(member, Host::kill).await;
        }
        true
    }

    /// Damages every replica file, or every file, of a running node: it flips bits in one section or in all of them, or
    /// makes a byte unreadable.
    pub(super) fn damage_files_in_use(&self, member: &SimulatedNode) -> bool {
        if !member.host.is_running() || !self.mark_damaged(member) {
            return false;
        }
        let (disk, generator) = (member.host.get_disk(), &mut *self.cluster.get_generator());
        let directory = choose(generator, &["/node/data/groups", "/node/data/groups", "/node/data"]);
        let (part_count, is_unreadable) = choose(generator, &[(1, false), (4, false), (usize::MAX, false), (1, true)]);
        // Most bytes of a small segment are empty slots, which no request depends on.
        let flip_count = choose(generator, &[4, 64, 64]);
        if generator.random_bool(0.8) {
            member.disable_block_cache();
        }
        tracing::info!(node = member.id, directory, part_count, is_unreadable, "damaging files in use");
        for (path, _) in
            disk.list_files().into_iter().filter(|(path, length)| *length > 0 && path.starts_with(directory))
        {
            let content = disk.read_file(&path).expect("the file was just listed");
            let mut parts: Vec<_> = locate_parts(&content).into_iter().map(|(_, range)| range).collect();
            if parts.is_empty() {
                parts.push(0..content.len());
            }
            let parts: Vec<_> = parts.choose_multiple(generator, part_count).collect();
            for part in parts.repeat(flip_count) {
                let (offset, bit) = (generator.random_range(part.clone()), generator.random_range(0..8));
                match is_unreadable {
                    true => disk.set_unreadable_offset(&path, offset as u64),
                    false => disk.modify_file(&path, |bytes| bytes[offset] ^= 1 << bit),
                }
                .expect("the file was just listed");
            }
        }
        true
    }

    pub(super) async fn wipe_disk(&self, member: &Rc<SimulatedNode>) -> bool {
        let is_allowed = self.can_lose_disk(member) && !member.is_leaving.get();
        if is_allowed {
            self.note_state_loss();
            // The image of an intact disk stays, so that a rollback may return the replaced disk.
            if member.is_damaged.take() {
                self.disk_images.borrow_mut().remove(&member.id);
            }
            let wipe = |host: &Host| {
                host.cut_power();
                host.get_disk().wipe();
            };
            member.record_disk_loss();
            self.stop_member(member, wipe).await;
        }
        is_allowed
    }

    /// Wipes two other disks while `member` is cut off, so that it may lack acknowledged writes.
    pub(super) async fn wipe_other_disks(&self, member: &Rc<SimulatedNode>) -> bool {
        let others = self.cluster.list_members().into_iter().filter(|other| other.id != member.id);
        let others = others.choose_multiple(&mut *self.cluster.get_generator(), 2);
        let wipe_disks = async {
            self.cluster.sleep_millis(100..=400).await;
            join_all(others.iter().map(|other| other.faults.count_during(self.wipe_disk(other)))).await.contains(&true)
        };
        futures::join!(self.partition_network(Fault::Isolation, member), wipe_disks).1
    }

    /// Copies a disk and restores the copy later. No protocol can detect that while the peers that know better are
    /// unreachable, so no other fault is in effect until the node has met its peers.
    pub(super) async fn roll_back_disk(&self, member: &SimulatedNode) -> Result<bool, String> {
        if !self.disk_images.borrow().contains_key(&member.id) || self.cluster.sample_event(0.3) {
            self.disk_images.borrow_mut().insert(member.id, member.host.get_disk().create_image());
            self.sleep_during_fault().await;
        }
        let _exclusive = self.exclusion.write().await;
        let check = async || self.cluster.check_redundancy();
        let is_allowed = self.cluster.wait_until(Duration::from_secs(1), check).await.is_ok()
            && self.can_lose_state(member)
            && !member.is_damaged.get()
            && !member.is_leaving.get()
            && !member.is_retired.get();
        let Some(image) = self.disk_images.borrow_mut().remove(&member.id).filter(|_| is_allowed) else {
            return Ok(false);
        };
        let is_block_level = self.cluster.sample_event(0.5);
        self.note_state_loss();
        member.restore_disk(&image, is_block_level);
        if !is_block_level {
            // A copied directory waits for every member, so the operator removes those that never answer. With two
            // replicas no node is destroyed, and the metadata group may need `member` for its majority.
            if self.scenario.collection.replicas >= Some(3) {
                self.cluster.keep_stopped(member, self.drain_destroyed_nodes()).await?;
            }
        }
        self.cluster.keep_stopped(member, self.cluster.sleep_millis(0..=500)).await;
        let restart = self.cluster.simulation.wait_until(PROGRESS_TIMEOUT, || member.is_ready());
        let is_ready = member.disk_faults.count_during(restart).await;
        is_ready.then_some(true).ok_or_else(|| format!("node {} is not ready after a rollback", member.id))
    }
}
