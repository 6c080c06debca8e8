//! The task that runs one replica's state machine.

use std::future::pending;
use std::io;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use raftsearch_identity::Log;
use raftsearch_model::{FormatVersion, LogIndex};
use raftsearch_runtime::{BoxFuture, Instant, MemoryUse, Pool, Reservation, SpaceLevel};

use crate::driver::Command;
use crate::jump::decode_jump;
use crate::log::LogEntry;
use crate::opening::wait_for_admission;
use crate::record::{StoredCheckpoint, read_entry};
use crate::shared::{GROUPS_DIRECTORY, Shared};
use crate::snapshot::move_received_files;
use crate::terms::TermHistory;
use crate::wire::Position;
use crate::{Configuration, GroupId, Pressure, ReplicaHandle, StateMachine};

/// A batch up to this size is applied on the shared workers, which saves two thread hand-offs.
const MAX_INLINE_BATCH_BYTES: u64 = 32 << 10;
/// The same for the state that its entries read.
const MAX_INLINE_STATE_BYTES: u64 = 128 << 10;
/// A longer backlog is published in several batches.
const MAX_BATCH_BYTES: u64 = 2 << 20;
/// About the most state that a batch reads before it is full.
const MAX_BATCH_STATE_BYTES: u64 = 8 << 20;
/// What applying a batch that leaves the shared workers is expected to allocate, unless its state machine expands it.
const BATCH_MEMORY_BYTES: u64 = 64 << 20;
/// A wait for memory or for builds polls at an eighth of its duration, because hundreds of replicas may wait at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A batch above [`BATCH_MEMORY_BYTES`] waits this long for the next build, so that it does not start between two.
const BUILD_START_TIMEOUT: Duration = Duration::from_millis(500);
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A checkpoint's data must fit into one WAL record.
const MAX_CHECKPOINT_DATA_BYTES: usize = 32 << 20;
/// The space that is taken from the reserve file for the retry of a checkpoint that found the disk full.
const CHECKPOINT_RETRY_BYTES: u64 = 2 << 20;

type Machine = Box<dyn StateMachine>;

/// A failure that is no sign of damaged data, so rebuilding the replica would not help.
#[derive(Debug, thiserror::Error)]
#[error("cannot prepare the replica's directory: {0}")]
struct DirectoryError(io::Error);

struct Applier {
    handle: Arc<ReplicaHandle>,
    shared: Arc<Shared>,
    log: Log,
    applied: Position,
    /// The configuration at `applied`.
    configuration: Arc<Configuration>,
    /// The terms through `applied`.
    term_history: TermHistory,
    /// The target of an applied jump, at which the next checkpoint is.
    jump_target: Option<Position>,
    /// Every checkpoint of this state machine. Its files are kept as long as somebody refers to it.
    checkpoints: Vec<Weak<StoredCheckpoint>>,
    checkpoint_job: Option<BoxFuture<'static, anyhow::Result<StoredCheckpoint>>>,
    has_checkpoint_failed: bool,
    /// Since when the state machine has reported pressure.
    pressure_start: Option<Instant>,
}

/// Opens the state machine at `checkpoint`, and runs it until `handle` is closed or damaged.
pub(crate) async fn run_applier(handle: Arc<ReplicaHandle>, log: Log, checkpoint: Arc<StoredCheckpoint>) {
    let mut applier = Applier {
        shared: handle.shared.clone(),
        handle,
        log,
        applied: Position { index: checkpoint.index, term: checkpoint.term },
        configuration: checkpoint.configuration.clone(),
        term_history: checkpoint.term_history.clone(),
        jump_target: None,
        checkpoints: vec![Arc::downgrade(&checkpoint)],
        checkpoint_job: None,
        has_checkpoint_failed: false,
        pressure_start: None,
    };
    applier.term_history.record_entry(applier.applied);
    if let Err(error) = applier.run(checkpoint).await
        && !applier.handle.is_closed()
    {
        tracing::error!(group = %applier.handle.get_group(), "the state machine failed: {error:#}");
        applier.handle.report_corruption();
    }
    applier.handle.update_tail(|tail| tail.abandon_proposals_above(0));
    // A successor may use the directory only after the checkpoint has stopped writing to it.
    if let Some(job) = applier.checkpoint_job {
        let _ = job.await;
    }
}

impl Applier {
    fn must_stop(&self) -> bool {
        self.handle.is_closed() || self.handle.is_damaged()
    }

    /// Returns whether no request waits for this replica, so that its work should yield to searches.
    fn is_catching_up(&self) -> bool {
        !self.handle.is_ready() && !self.handle.is_leader() && self.handle.get_group() != GroupId::METADATA
    }

    async fn run(&mut self, checkpoint: Arc<StoredCheckpoint>) -> anyhow::Result<()> {
        let (_, opened_last_index) = self.handle.get_last_term_and_index();
        let mut opening_permit = wait_for_admission(&self.handle, &checkpoint).await;
        let Some(mut machine) = self.open(checkpoint).await? else { return Ok(()) };
        while !self.must_stop() {
            if self.checkpoint_job.is_none() {
                if self.handle.is_cleanup_requested.load(Relaxed) {
                    self.handle.is_cleanup_running.store(true, Release);
                    take_flag(&self.handle.is_cleanup_requested);
                    let result;
                    (result, machine) = self.remove_unused_files(machine).await;
                    match result {
                        Ok(()) => self.handle.is_cleanup_running.store(false, Release),
                        // No purge ends before a later cleanup has succeeded.
                        Err(error) => tracing::warn!("cannot remove unused files: {error:#}"),
                    }
                }
                if take_flag(&self.handle.is_checkpoint_requested) {
                    self.begin_checkpoint(&mut machine);
                }
            }
            let mut pressure = machine.get_pressure();
            let mut has_backlog = false;
            // On a full disk, the pressure falls only after deletions. Few writes can precede them.
            if pressure != Pressure::PauseApply || self.shared.disk_budget.get_status().level >= SpaceLevel::Full {
                let (entries, commit_index) = self.load_batch().await?;
                if !entries.is_empty() {
                    machine = self.apply_batch(machine, entries).await?;
                    pressure = machine.get_pressure();
                    has_backlog = self.applied.index < commit_index;
                }
            }
            self.handle.is_under_pressure.store(pressure != Pressure::Normal, Relaxed);
            self.handle.is_apply_paused.store(pressure == Pressure::PauseApply, Relaxed);
            if has_backlog {
                self.handle.work.notify_one();
            }
            if !has_backlog || self.applied.index >= opened_last_index {
                drop(opening_permit.take());
            }
            self.wait_for_work(pressure).await?;
        }
        Ok(())
    }

    /// Returns `None` if the replica was closed first.
    async fn open(&mut self, checkpoint: Arc<StoredCheckpoint>) -> anyhow::Result<Option<Machine>> {
        while !self.must_stop() {
            let (handle, opened) = (self.handle.clone(), checkpoint.clone());
            let pool = if checkpoint.state.is_some() && self.is_catching_up() { Pool::Background } else { Pool::Disk };
            match self.shared.runtime.run_blocking(pool, move || open_state_machine(&handle, &opened)).await {
                Ok(machine) => {
                    self.handle.reader.get_or_init(|| machine.get_reader());
                    self.handle.machine_checkpoint_request.get_or_init(|| machine.get_checkpoint_request());
                    if checkpoint.state.is_some() {
                        self.handle.is_cleanup_requested.store(true, Release);
                    }
                    self.announce_applied(&machine);
                    self.shared.subscribers.notify(&[self.handle.get_group()], false);
                    return Ok(Some(machine));
                }
                Err(error) if is_disk_full(&error) || lacks_descriptor(&error) || error.is::<DirectoryError>() => {
                    tracing::warn!(group = %self.handle.get_group(), "opening the replica will be retried: {error:#}");
                    self.shared.runtime.sleep(OPEN_RETRY_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Returns the next committed entries, and the commit index.
    async fn load_batch(&mut self) -> anyhow::Result<(Vec<LogEntry>, LogIndex)> {
        let (locations, entries, commit_index) = self.handle.update_tail(|tail| {
            (tail.list_evicted(MAX_BATCH_BYTES), tail.copy_committed(MAX_BATCH_BYTES), tail.commit_index)
        });
        if locations.is_empty() {
            return Ok((entries, commit_index));
        }
        let (log, group, indexes) = (self.log.clone(), self.handle.get_group(), self.applied.index + 1..);
        let read_entries = move || -> anyhow::Result<Vec<LogEntry>> {
            indexes.zip(locations).map(|(index, location)| read_entry(&log, group, index, location)).collect()
        };
        let entries = self.shared.runtime.run_blocking(Pool::Disk, read_entries).await;
        // The WAL does not keep the entries of a closed replica.
        Ok((if self.must_stop() { Vec::new() } else { entries? }, commit_index))
    }

    async fn apply_batch(&mut self, mut machine: Machine, mut entries: Vec<LogEntry>) -> anyhow::Result<Machine> {
        let first_index = self.applied.index + 1;
        let entry_bytes: u64 = entries.iter().map(LogEntry::get_size).sum();
        // A cold replica's reads wait for the disk.
        let is_inline = entry_bytes <= MAX_INLINE_BATCH_BYTES
            && !self.handle.is_cold()
            && estimate_state_bytes(&machine, &entries) <= MAX_INLINE_STATE_BYTES;
        let pool = if self.is_catching_up() { Pool::Background } else { Pool::Compute };
        let outputs;
        if is_inline {
            outputs = apply_entries(&mut machine, first_index, &entries);
        } else {
            let factor =
                self.shared.factory.get_expansion_factor(self.handle.get_group(), self.handle.get_descriptor());
            let mut excess_bytes = 0;
            if let Some(factor) = factor {
                let state_bytes;
                let job = move || (estimate_state_bytes(&machine, &entries), machine, entries);
                (state_bytes, machine, entries) = self.shared.runtime.run_blocking(pool, job).await;
                let input_bytes = entry_bytes + state_bytes.min(MAX_BATCH_STATE_BYTES);
                excess_bytes = (input_bytes * factor).saturating_sub(BATCH_MEMORY_BYTES);
            }
            let _memory = self.reserve_batch_memory(excess_bytes).await;
            let job = move || (apply_entries(&mut machine, first_index, &entries), machine, entries);
            (outputs, machine, entries) = self.shared.runtime.run_blocking(pool, job).await;
        }
        let outputs = outputs?;
        for entry in &entries[..outputs.len()] {
            self.applied = Position { index: self.applied.index + 1, term: entry.term };
            self.term_history.record_entry(self.applied);
            if let Some(target) = decode_jump(&entry.data).filter(|_| entry.is_configuration) {
                self.jump_target = Some(target);
            } else if entry.is_configuration {
                self.configuration = Arc::new(Configuration::decode(&entry.data)?);
                machine.set_only_replica(self.configuration.is_only_replica(self.shared.node));
            }
        }
        self.announce_applied(&machine);
        for (sender, result) in self.handle.update_tail(|tail| tail.remove_published(outputs)) {
            let _ = sender.send(result);
        }
        Ok(machine)
    }

    /// Limits how many costly batches a node applies at once. They also wait while the state machines exceed their
    /// share of memory by half and a build is about to free some. `excess_bytes` is what the batch may allocate beyond
    /// [`BATCH_MEMORY_BYTES`].
    async fn reserve_batch_memory(&mut self, excess_bytes: u64) -> Option<Reservation> {
        let (memory, start) = (&self.shared.runtime.memory, self.shared.runtime.now());
        let mut build_time = start;
        while !self.must_stop() && self.handle.get_group() != GroupId::METADATA {
            let used_bytes = memory.get_used_bytes(MemoryUse::Memtables) + memory.get_used_bytes(MemoryUse::Views);
            let is_full =
                used_bytes + excess_bytes.min(used_bytes) > memory.get_share_bytes(MemoryUse::Memtables) / 2 * 3;
            let (now, is_building) = (self.shared.runtime.now(), memory.get_used_bytes(MemoryUse::Builds) > 0);
            if is_building {
                build_time = now;
            }
            let expects_build = is_building || (excess_bytes > 0 && now < build_time + BUILD_START_TIMEOUT);
            if !(is_full && expects_build)
                && let Ok(reservation) = memory.try_reserve(MemoryUse::Entries, BATCH_MEMORY_BYTES + excess_bytes)
            {
                return Some(reservation);
            }
            self.shared.runtime.sleep(self.compute_poll_interval(start)).await;
        }
        None
    }

    fn compute_poll_interval(&self, wait_start: Instant) -> Duration {
        ((self.shared.runtime.now() - wait_start) / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
    }

    fn announce_applied(&self, machine: &Machine) {
        if let Some(index) = machine.get_derivation_index() {
            self.handle.derivation_index.store(index, Release);
        }
        let previous_index = self.handle.applied_index.swap(self.applied.index, AcqRel);

        self.handle.progress.notify(usize::MAX);
        if (previous_index + 1..=self.applied.index).contains(&self.handle.ready_index.load(Acquire)) {
            self.shared.subscribers.notify(&[self.handle.get_group()], false);
        }
    }

    fn begin_checkpoint(&mut self, machine: &mut Machine) {
        let job = machine.begin_checkpoint();
        let (shared, configuration) = (self.shared.clone(), self.configuration.clone());
        // The forced recovery of a halted replica needs a checkpoint at the end of its log.
        let jump_target = self.jump_target.filter(|_| !self.handle.is_halted());
        let Position { index, term } = jump_target.unwrap_or(self.applied);
        let has_term_history = self.log.get_cluster_version() >= FormatVersion::V6;
        let mut term_history = if has_term_history { self.term_history.clone() } else { TermHistory::default() };
        if let Some(target) = jump_target {
            term_history.record_jump(self.applied.index, target);
        }
        // Retries that keep failing would never let the disk count as full.
        let reclamation = (!self.has_checkpoint_failed).then(|| shared.disk_budget.begin_reclamation());
        self.checkpoint_job = Some(Box::pin(async move {
            let _reclamation = reclamation;
            let state = job.await;
            if state.as_ref().is_err_and(is_disk_full) {
                let job_shared = shared.clone();
                let claim_space = move || {
                    let space = job_shared.runtime.disk.get_space(&job_shared.directory);
                    space.map(|space| job_shared.disk_budget.claim_space(CHECKPOINT_RETRY_BYTES, space))
                };
                shared.runtime.run_blocking(Pool::Disk, claim_space).await?;
            }
            let state = state?;
            let data_bytes = state.data.len();
            anyhow::ensure!(data_bytes <= MAX_CHECKPOINT_DATA_BYTES, "the checkpoint has {data_bytes} bytes of data");
            if !state.files.is_empty() {
                // The group's directory was created without a sync.
                let (disk, parent) = (shared.runtime.disk.clone(), shared.directory.join(GROUPS_DIRECTORY));
                shared.runtime.run_blocking(Pool::Disk, move || disk.sync_directory(&parent)).await?;
            }
            Ok(StoredCheckpoint { index, term, configuration, state: Some(state), term_history })
        }));
    }

    async fn remove_unused_files(&mut self, mut machine: Machine) -> (anyhow::Result<()>, Machine) {
        self.checkpoints.retain(|checkpoint| checkpoint.strong_count() > 0);
        let checkpoints = self.checkpoints.iter().filter_map(Weak::upgrade);
        let retained_files: Vec<String> = checkpoints.flat_map(|checkpoint| checkpoint.get_files().to_vec()).collect();
        // The driver closes the handle before it drops its checkpoints, so this check must follow the listing.
        if self.handle.is_closed() {
            return (Ok(()), machine);
        }
        let job = move || (machine.remove_unused_files(&retained_files), machine);
        self.shared.runtime.run_blocking(Pool::Disk, job).await
    }

    /// Fails if a checkpoint finds a file missing or corrupt, which no retry would change.
    async fn wait_for_work(&mut self, pressure: Pressure) -> anyhow::Result<()> {
        self.pressure_start =
            (pressure != Pressure::Normal).then(|| self.pressure_start.unwrap_or_else(|| self.shared.runtime.now()));
        let poll_interval = self.pressure_start.map(|start| self.compute_poll_interval(start));
        let checkpoint = async {
            match &mut self.checkpoint_job {
                Some(job) => job.await,
                None => pending().await,
            }
        };
        let pressure_poll = async {
            match poll_interval {
                None => pending().await,
                Some(interval) => self.shared.runtime.sleep(interval).await,
            }
        };
        let result = tokio::select! {
            biased;
            result = checkpoint => result,
            () = self.handle.work.notified() => return Ok(()),
            () = pressure_poll => return Ok(()),
        };
        self.checkpoint_job = None;
        self.has_checkpoint_failed = result.is_err();
        let damage_kinds = [io::ErrorKind::NotFound, io::ErrorKind::InvalidData];
        if result.as_ref().is_err_and(|error| damage_kinds.iter().any(|&kind| has_io_error(error, kind))) {
            return result.map(drop);
        }
        let checkpoint = result
            .inspect_err(|error| tracing::warn!(group = %self.handle.get_group(), "a checkpoint failed: {error:#}"))
            .ok()
            .map(Arc::new);
        self.checkpoints.extend(checkpoint.as_ref().map(Arc::downgrade));
        self.shared.send(Command::FinishCheckpoint(self.handle.clone(), checkpoint));
        Ok(())
    }
}

/// Clears `flag` and returns its previous value, without a write in the common case.
fn take_flag(flag: &std::sync::atomic::AtomicBool) -> bool {
    flag.load(Relaxed) && flag.swap(false, AcqRel)
}

fn estimate_state_bytes(machine: &Machine, entries: &[LogEntry]) -> u64 {
    entries.iter().filter(|entry| entry.is_command()).map(|entry| machine.estimate_cost(&entry.data)).sum()
}

fn is_disk_full(error: &anyhow::Error) -> bool {
    has_io_error(error, io::ErrorKind::StorageFull)
}

fn lacks_descriptor(error: &anyhow::Error) -> bool {
    has_io_error(error, io::ErrorKind::ResourceBusy)
}

fn has_io_error(error: &anyhow::Error, kind: io::ErrorKind) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| cause.kind() == kind)
}

fn open_state_machine(handle: &ReplicaHandle, checkpoint: &StoredCheckpoint) -> anyhow::Result<Machine> {
    let (shared, group) = (&handle.shared, handle.get_group());
    let directory = shared.get_group_directory(group);
    let result = shared.runtime.disk.create_directory(&directory);
    result.and_then(|()| move_received_files(shared, group, checkpoint.get_files())).map_err(DirectoryError)?;
    let mut machine = shared.factory.open(group, handle.get_descriptor(), &directory, checkpoint.state.as_ref())?;
    machine.set_only_replica(checkpoint.configuration.is_only_replica(shared.node));
    machine.publish(checkpoint.index);
    Ok(machine)
}

/// Applies and publishes the first of `entries`, until the batch is full, and returns one output for each.
fn apply_entries(machine: &mut Machine, first_index: LogIndex, entries: &[LogEntry]) -> anyhow::Result<Vec<Bytes>> {
    let mut outputs = Vec::with_capacity(entries.len());
    for (index, entry) in (first_index..).zip(entries) {
        outputs.push(if entry.is_command() { machine.apply(index, &entry.data)? } else { Bytes::new() });
        if machine.is_batch_full() {
            break;
        }
    }
    machine.publish(first_index + outputs.len() as u64 - 1);
    Ok(outputs)
}
