//! The budget of a node's disk, which the log, the indexes and snapshot transfers share.
//!
//! ```text
//! headroom = free space - what accepted writes will still take - the largest rewrite or checkpoint - 3 margins
//! ```
//!
//! The last two terms are the reserve, with which a node can always log deletions, truncate its log, and rewrite a
//! segment without the deleted documents. See `journal/design/disk-budget.md`.

mod commitment;
mod reserve_file;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;

use self::reserve_file::ReserveFile;
use crate::{DiskSpace, Instant, Runtime};

/// The margin, in which all thresholds are counted, is the capacity divided by this.
const MARGIN_DIVISOR: u64 = 64;
/// Most of a large file system may hold the data of others.
const MAX_MARGIN_BYTES: u64 = 64 << 20;
const FILE_DIVISOR: u64 = 12;
/// A disk without headroom is full once nothing has been freeing enough space for this long.
const FULL_DELAY: Duration = Duration::from_secs(2);
/// The same while only checkpoints and small builds run, which a few single writes cause without end.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A build is small below the margin divided by this.
const SMALL_BUILD_DIVISOR: u64 = 8;
/// What no other file takes from the log, unless the disk is tiny.
const MIN_LOG_SPACE_BYTES: u64 = 256 << 10;
/// By then, the writes in flight have arrived, and the checkpoints that could free space have run.
const IDLE_DELAY: Duration = Duration::from_millis(500);
/// The reserve file holds the node's stored bytes times this, so that it soon covers the writes in flight.
const RESERVE_FILE_FACTOR: u64 = 4;
const MIN_RESERVE_FILE_BYTES: u64 = 1 << 20;

/// How short of space a node is. Each level includes the measures of the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceLevel {
    /// Nothing is restricted.
    #[default]
    Ample,
    /// Replaced files and deleted documents are removed early.
    Low,
    /// No headroom is left, so bulk writes wait while space is freed.
    Throttled,
    /// Waiting frees no space, so only deletions are accepted.
    Full,
    /// Writes that other nodes accept have begun to use up the reserve, so followers stop storing them.
    Exhausted,
}

/// The result of the last measurement.
#[derive(Clone, Copy, Debug)]
pub struct SpaceStatus {
    /// The measures that apply.
    pub level: SpaceLevel,
    /// The free bytes, including those of the reserve file.
    pub free_bytes: u64,
    /// The bytes that further writes may take.
    pub headroom_bytes: i64,
    /// The bytes that return once the running merges and the checkpoints after them have ended.
    pub transient_bytes: u64,
    /// A small share of the capacity.
    pub margin_bytes: u64,
    /// Whether further writes would take the space of the builds and the checkpoint that free the log and the state files.
    pub lacks_checkpoint_space: bool,
}

impl Default for SpaceStatus {
    /// A disk of unknown size restricts nothing.
    fn default() -> Self {
        Self {
            level: SpaceLevel::Ample,
            free_bytes: 1 << 60,
            headroom_bytes: 1 << 60,
            transient_bytes: 0,
            margin_bytes: MAX_MARGIN_BYTES,
            lacks_checkpoint_space: false,
        }
    }
}

impl SpaceStatus {
    /// Returns the bytes that can be written before the level becomes [`SpaceLevel::Low`].
    pub fn get_spare_bytes(&self) -> u64 {
        (self.headroom_bytes.max(0) as u64).saturating_sub(2 * self.margin_bytes)
    }

    /// Returns whether a full disk would accept writes again once `freed_bytes` were free.
    pub fn has_headroom_without(&self, freed_bytes: u64) -> bool {
        self.headroom_bytes + freed_bytes as i64 >= self.margin_bytes as i64 / 2
    }

    /// Returns whether space stays low unless segments are rewritten without their deleted documents.
    pub fn needs_rewrites(&self) -> bool {
        self.level >= SpaceLevel::Full
            || self.headroom_bytes + (self.transient_bytes as i64) < 2 * self.margin_bytes as i64
    }
}

/// What one index or the log has on the disk, and expects to write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpaceUsage {
    /// The bytes of its files.
    pub stored_bytes: u64,
    /// The bytes that accepted writes will add.
    pub pending_bytes: u64,
    /// The bytes that the rewrites of a split will add before they free any. Only builds may use them.
    pub committed_bytes: u64,
    /// The bytes that rewrites or truncation can free.
    pub garbage_bytes: u64,
    /// The bytes that the next checkpoint frees.
    pub obsolete_bytes: u64,
    /// The bytes that the running checkpoint frees.
    pub expiring_bytes: u64,
    /// The largest file that a merge or a rewrite may have to write before it frees any space.
    pub rewrite_bytes: u64,
    /// The file that the next checkpoint has to write before the log can be truncated. Builds make it smaller.
    pub checkpoint_bytes: u64,
}

/// What a build needs of the disk until its inputs are freed.
#[derive(Clone, Copy, Debug, Default)]
pub struct BuildCost {
    /// The file that it writes.
    pub file_bytes: u64,
    /// What it removes from the state file of its index.
    pub memtable_bytes: u64,
    /// The state file of the checkpoint that then frees its inputs.
    pub checkpoint_bytes: u64,
}

#[derive(Default)]
struct BudgetState {
    /// Each account's usage, and the flag that asks its owner for a checkpoint.
    accounts: BTreeMap<u64, (SpaceUsage, Arc<AtomicBool>)>,
    next_account_id: u64,
    reservation_count: usize,
    reserved_bytes: u64,
    /// Whether a reservation has ended since the last measurement.
    has_finished_work: bool,
    last_work_time: Instant,
    /// Whether no job has run for [`IDLE_DELAY`].
    is_idle: bool,
    shortage_start: Option<Instant>,
    /// Since when there has been neither headroom nor a large build.
    throttle_start: Option<Instant>,
    has_refused_reservation: bool,
    has_blocked_replica: bool,
    /// What the writes since the last measurement have reserved of its headroom.
    write_bytes: u64,
    status: SpaceStatus,
}

impl BudgetState {
    fn request_checkpoints(&self, is_full: bool) {
        let accounts = self
            .accounts
            .values()
            .filter(|(usage, _)| usage.obsolete_bytes > if is_full { 0 } else { usage.stored_bytes / MARGIN_DIVISOR });
        accounts.for_each(|(_, checkpoint_request)| checkpoint_request.store(true, Relaxed));
    }

    fn sum_obsolete_bytes(&self) -> u64 {
        self.sum_usages(|usage| usage.obsolete_bytes + usage.expiring_bytes)
    }

    fn sum_usages(&self, get_bytes: fn(&SpaceUsage) -> u64) -> u64 {
        self.iterate_usages().map(get_bytes).sum()
    }

    fn iterate_usages(&self) -> impl Iterator<Item = &SpaceUsage> {
        self.accounts.values().map(|(usage, _)| usage)
    }
}

/// What the log needs of the reserve file.
#[derive(Default)]
struct LogRequest {
    byte_count: AtomicU64,
    /// Set when the file cannot grow for another reason than space, which must not stop writes.
    is_waived: AtomicBool,
    notify: tokio::sync::Notify,
}

/// Accounts for the space of one node's disk. Clones share the accounts.
#[derive(Clone, Default)]
pub struct DiskBudget {
    state: Arc<Mutex<BudgetState>>,
    reserve_file: Arc<ReserveFile>,
    queued_log_bytes: Arc<AtomicU64>,
    log_request: Arc<LogRequest>,
    /// Zero until the first measurement.
    capacity_bytes: Arc<AtomicU64>,
}

impl fmt::Debug for DiskBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_status().fmt(formatter)
    }
}

fn compute_margin(space: DiskSpace) -> u64 {
    (space.total_bytes / MARGIN_DIVISOR).min(MAX_MARGIN_BYTES)
}

impl DiskBudget {
    /// Returns the result of the last [`Self::record_space`].
    pub fn get_status(&self) -> SpaceStatus {
        self.state.lock().status
    }

    /// Returns the size above which a merge writes several files, so that the reserve stays a small share of the disk.
    pub fn get_max_file_bytes(&self) -> u64 {
        match self.capacity_bytes.load(Relaxed) {
            0 => u64::MAX,
            capacity_bytes => capacity_bytes / FILE_DIVISOR,
        }
    }

    /// Takes only the capacity from a measurement of the disk.
    pub fn record_capacity(&self, space: DiskSpace) {
        self.capacity_bytes.store(space.total_bytes, Relaxed);
    }

    /// Takes a measurement of the disk, and returns the new status.
    pub fn record_space(&self, space: DiskSpace, now: Instant) -> SpaceStatus {
        self.record_capacity(space);
        let mut state = self.state.lock();
        let (free_bytes, margin_bytes) = (self.count_free_bytes(space), compute_margin(space));
        let pending_bytes = state.sum_usages(|usage| usage.pending_bytes + usage.committed_bytes);
        let rewrite_bytes =
            state.iterate_usages().map(|usage| usage.rewrite_bytes).fold(state.reserved_bytes, u64::max);
        let transient_bytes = state.reserved_bytes + state.sum_obsolete_bytes();
        let checkpoint_bytes = state.iterate_usages().map(|usage| usage.checkpoint_bytes).max().unwrap_or(0);
        let file_bytes = checkpoint_bytes.max(rewrite_bytes);
        let lacks_checkpoint_space = free_bytes + state.reserved_bytes
            < state.sum_usages(|usage| usage.pending_bytes) + checkpoint_bytes + margin_bytes;
        let headroom_bytes = free_bytes as i64 - (pending_bytes + file_bytes + 3 * margin_bytes) as i64;
        let returning_bytes = transient_bytes + file_bytes - rewrite_bytes;
        let final_headroom_bytes =
            headroom_bytes + (returning_bytes + state.sum_usages(|usage| usage.garbage_bytes)) as i64;

        let is_working = std::mem::take(&mut state.has_finished_work) || state.reservation_count > 0;
        if is_working {
            state.last_work_time = now;
        }
        state.is_idle = now >= state.last_work_time + IDLE_DELAY;
        let is_short = final_headroom_bytes < 0 || (headroom_bytes < 0 && !is_working);
        state.shortage_start = is_short.then(|| state.shortage_start.unwrap_or(now));
        let is_throttled = headroom_bytes < 0 && state.reserved_bytes <= margin_bytes / SMALL_BUILD_DIVISOR;
        state.throttle_start = is_throttled.then(|| state.throttle_start.unwrap_or(now));
        let is_full = state.shortage_start.is_some_and(|start| now >= start + FULL_DELAY)
            || state.throttle_start.is_some_and(|start| now > start + THROTTLE_TIMEOUT)
            || (final_headroom_bytes < 0 && free_bytes + state.reserved_bytes < margin_bytes)
            || (state.status.level >= SpaceLevel::Full && headroom_bytes < margin_bytes as i64 / 2);
        let mut status = SpaceStatus {
            level: SpaceLevel::Ample,
            free_bytes,
            headroom_bytes,
            transient_bytes,
            margin_bytes,
            lacks_checkpoint_space,
        };
        let uses_reserve = headroom_bytes + ((returning_bytes + margin_bytes) as i64) < 0;
        if is_full && (uses_reserve || state.status.level == SpaceLevel::Exhausted) {
            status.level = SpaceLevel::Exhausted;
        } else if is_full || (state.status.level >= SpaceLevel::Full && state.has_blocked_replica) {
            status.level = SpaceLevel::Full;
        } else if headroom_bytes < 0 {
            status.level = SpaceLevel::Throttled;
        } else if status.get_spare_bytes() == 0 {
            status.level = SpaceLevel::Low;
        }
        if status.level >= SpaceLevel::Low {
            state.request_checkpoints(is_full);
        }
        (state.status, state.write_bytes) = (status, 0);
        status
    }

    /// Reserves `byte_count` bytes of the headroom for entries and files that the last measurement has not seen. Returns whether any
    /// remains for further writes. When it runs out, it asks for the next measurement.
    pub fn reserve_writes(&self, byte_count: u64) -> bool {
        let mut state = self.state.lock();
        let has_headroom = |state: &BudgetState| state.write_bytes as i64 <= state.status.headroom_bytes;
        let had_headroom = has_headroom(&state);
        state.write_bytes += byte_count;
        if had_headroom && !has_headroom(&state) {
            self.log_request.notify.notify_one();
        }
        has_headroom(&state)
    }

    /// Sets whether a lagging replica has no space for its snapshot. A full disk then stays at [`SpaceLevel::Full`], because
    /// its headroom does not count the writes that the replica has yet to store.
    pub fn set_has_blocked_replica(&self, has_blocked_replica: bool) {
        self.state.lock().has_blocked_replica = has_blocked_replica;
    }

    /// Asks for the checkpoints that remove replaced files, as at [`SpaceLevel::Low`].
    pub fn request_checkpoints(&self) {
        self.state.lock().request_checkpoints(false);
    }

    /// Opens an account. `checkpoint_request` is set when space is low and the account has obsolete bytes.
    pub fn open_account(&self, checkpoint_request: Arc<AtomicBool>) -> SpaceAccount {
        let mut state = self.state.lock();
        let id = state.next_account_id;
        state.next_account_id += 1;
        state.accounts.insert(id, (SpaceUsage::default(), checkpoint_request));
        SpaceAccount { budget: self.clone(), id, usage: SpaceUsage::default() }
    }

    /// Like [`Self::reserve_build`], for files that replace no memtable and bring their own checkpoint.
    pub fn reserve_space(&self, byte_count: u64, space: DiskSpace) -> Option<SpaceReservation> {
        self.reserve_build(BuildCost { file_bytes: byte_count, ..BuildCost::default() }, space)
    }

    /// Reserves the file of a build, if that leaves two margins of `space` to the log, and room for the checkpoints.
    /// Once nothing else frees space, one job at a time may take most of the margins too.
    pub fn reserve_build(&self, cost: BuildCost, space: DiskSpace) -> Option<SpaceReservation> {
        let mut state = self.state.lock();
        let is_idle = state.is_idle && !state.has_finished_work && state.reservation_count == 0;
        // The checkpoint that removes the last job's inputs needs space too, so it goes first.
        let awaits_checkpoint = state.sum_obsolete_bytes() > 0;
        let is_last_resort = match state.status.level {
            SpaceLevel::Ample | SpaceLevel::Low => false,
            SpaceLevel::Throttled => is_idle,
            SpaceLevel::Full | SpaceLevel::Exhausted => is_idle || (state.reserved_bytes == 0 && !awaits_checkpoint),
        };
        let needed_bytes = state.reserved_bytes + cost.file_bytes;
        // Replaced files are freed only by a checkpoint, so no build may take the space of its state file.
        let due_usages = state.iterate_usages().filter(|usage| usage.obsolete_bytes + usage.expiring_bytes > 0);
        let state_files = due_usages.map(|usage| usage.checkpoint_bytes);
        let fits = if is_last_resort {
            let fitting_files = state_files.filter(|&byte_count| self.leaves_log_space(byte_count, space));
            // A state file that does not fit shrinks only through the builds of its memtables, which may take several.
            let own_bytes = if cost.memtable_bytes > 0 { 0 } else { cost.checkpoint_bytes };
            self.leaves_log_space(needed_bytes + fitting_files.fold(own_bytes, u64::max), space)
        } else {
            let due_bytes = state_files.sum::<u64>().saturating_sub(cost.memtable_bytes);
            let pending_bytes = state.sum_usages(|usage| usage.pending_bytes).saturating_sub(cost.file_bytes);
            // The state files that truncate the log take about half as much space as the segments of their documents.
            let checkpoint_bytes = cost.checkpoint_bytes.max(due_bytes).max(pending_bytes / 2);
            // Replaced files occupy the room for a rewrite. Builds beside them leave the whole reserve of the writes.
            let margin_count = if awaits_checkpoint { 3 } else { 2 };
            needed_bytes + checkpoint_bytes + margin_count * compute_margin(space) <= self.count_free_bytes(space)
        };
        if !fits {
            state.has_refused_reservation = true;
            state.request_checkpoints(true);
            return None;
        }
        let reservation = self.add_reservation(&mut state, cost.file_bytes);
        drop(state);
        self.reserve_writes(cost.file_bytes);
        self.claim_space(needed_bytes, space);
        Some(reservation)
    }

    /// Like [`Self::reserve_space`], for files that add `growth_bytes` for good. They must leave a headroom of
    /// `margin_count` margins, so that the node can still rewrite its segments.
    pub fn reserve_headroom(
        &self,
        byte_count: u64,
        growth_bytes: u64,
        margin_count: i64,
        space: DiskSpace,
    ) -> Option<SpaceReservation> {
        let reservation = self.reserve_space(byte_count, space)?;
        let mut state = self.state.lock();
        let own_rewrite_bytes = growth_bytes.min(self.get_max_file_bytes());
        let rewrite_bytes = state.iterate_usages().map(|usage| usage.rewrite_bytes).fold(own_rewrite_bytes, u64::max);
        let needed_bytes = state.sum_usages(|usage| usage.pending_bytes + usage.committed_bytes)
            + rewrite_bytes
            + state.reserved_bytes
            - byte_count
            + growth_bytes;
        let fits = needed_bytes as i64 + (3 + margin_count) * compute_margin(space) as i64
            <= self.count_free_bytes(space) as i64;
        state.has_refused_reservation |= !fits;
        drop(state);
        fits.then_some(reservation)
    }

    /// Returns whether the disk is full and no build runs, so that the pending ones do not fit.
    pub fn are_builds_blocked(&self) -> bool {
        let state = self.state.lock();
        state.status.level >= SpaceLevel::Full && state.reserved_bytes == 0
    }

    /// Returns whether a build runs, or replaced files wait for their checkpoint.
    pub fn is_freeing_space(&self) -> bool {
        let state = self.state.lock();
        state.reserved_bytes + state.sum_obsolete_bytes() > 0
    }

    /// Returns whether no headroom is left, or a reservation was refused since the last call.
    pub fn take_shortage(&self) -> bool {
        let mut state = self.state.lock();
        std::mem::take(&mut state.has_refused_reservation) || state.status.level >= SpaceLevel::Throttled
    }

    /// Like [`Self::claim_space`], for a checkpoint that lets its owner remove `freed_bytes`. One that frees less than it
    /// takes leaves a margin to those that free more.
    pub fn claim_checkpoint_space(&self, byte_count: u64, freed_bytes: u64, space: DiskSpace) -> bool {
        let margin_bytes = compute_margin(space);
        let must_yield = byte_count > freed_bytes
            && byte_count + margin_bytes > self.count_free_bytes(space)
            && self.state.lock().sum_obsolete_bytes() > freed_bytes + margin_bytes;
        !must_yield && self.claim_space(byte_count, space)
    }

    /// Returns whether `byte_count` bytes leave enough of `space` to log deletions and drops. If so, it takes what is
    /// missing from the reserve file. It blocks.
    pub fn claim_space(&self, byte_count: u64, space: DiskSpace) -> bool {
        let fits = self.leaves_log_space(byte_count, space);
        if fits {
            // `byte_count` is an estimate.
            let slack_bytes = (byte_count / 4).min((self.count_free_bytes(space).saturating_sub(byte_count)) / 2);
            self.release_reserve_file((byte_count + slack_bytes).saturating_sub(space.available_bytes));
        }
        fits
    }

    fn leaves_log_space(&self, byte_count: u64, space: DiskSpace) -> bool {
        let free_bytes = self.count_free_bytes(space);
        byte_count + (free_bytes / 4).max(MIN_LOG_SPACE_BYTES).min(compute_margin(space) / 4) <= free_bytes
    }

    fn count_free_bytes(&self, space: DiskSpace) -> u64 {
        (space.available_bytes + self.reserve_file.get_length()).saturating_sub(self.queued_log_bytes.load(Relaxed))
    }

    /// Counts the log's unwritten records as used space. A checkpoint frees nothing until the records before its own are
    /// written, so no other file may take their space.
    pub fn set_queued_log_bytes(&self, byte_count: u64) {
        self.queued_log_bytes.store(byte_count, Relaxed);
    }

    /// Notes, until the result is dropped, that a job runs which is going to free space.
    pub fn begin_reclamation(&self) -> SpaceReservation {
        self.add_reservation(&mut self.state.lock(), 0)
    }

    fn add_reservation(&self, state: &mut BudgetState, byte_count: u64) -> SpaceReservation {
        state.reservation_count += 1;
        state.reserved_bytes += byte_count;
        SpaceReservation { budget: self.clone(), byte_count }
    }

    /// Takes over the reserve file that an earlier process has left at `path`. It blocks.
    pub fn open_reserve_file(&self, runtime: &Runtime, path: &Path) -> io::Result<()> {
        self.reserve_file.open_file(runtime, path)
    }

    /// Grows the reserve file at `path` toward its share of the stored bytes, up to `max_bytes`, and at once to the length
    /// that [`Self::request_log_space`] has asked for. It blocks.
    pub fn extend_reserve_file(&self, runtime: &Runtime, path: &Path, max_bytes: u64) -> io::Result<()> {
        let requested_bytes = self.log_request.byte_count.swap(0, Relaxed);
        while self.reserve_file.get_length() < requested_bytes {
            let result = self.reserve_file.extend_file(runtime, path, requested_bytes);
            let is_unwritable = result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::StorageFull);
            self.log_request.is_waived.store(is_unwritable, Relaxed);
            result?;
        }
        let stored_bytes = self.state.lock().sum_usages(|usage| usage.stored_bytes);
        let status = self.get_status();
        if status.level > SpaceLevel::Low {
            let needed_bytes = requested_bytes.max(self.queued_log_bytes.load(Relaxed)).max(2 * status.margin_bytes);
            self.release_reserve_file(self.reserve_file.get_length().saturating_sub(needed_bytes));
            return Ok(());
        }
        let length = (stored_bytes * RESERVE_FILE_FACTOR + 1).next_multiple_of(MIN_RESERVE_FILE_BYTES);
        self.reserve_file.extend_file(runtime, path, length.min(max_bytes).min(2 * status.margin_bytes))
    }

    /// Returns whether the log may queue `byte_count` bytes, because the reserve file would yield their space if another
    /// program filled the disk. If not, the file is asked to grow, and the caller repeats the call.
    pub fn request_log_space(&self, byte_count: u64) -> bool {
        let is_granted =
            byte_count <= self.reserve_file.get_length() || self.log_request.is_waived.swap(false, Relaxed);
        self.log_request.byte_count.fetch_max(byte_count, Relaxed);
        if !is_granted {
            self.log_request.notify.notify_one();
        }
        is_granted
    }

    /// Returns the present length of the reserve file.
    pub fn get_reserve_file_bytes(&self) -> u64 {
        self.reserve_file.get_length()
    }

    /// Completes when [`Self::request_log_space`] or [`Self::reserve_writes`] needs a measurement.
    pub async fn wait_for_log_request(&self) {
        self.log_request.notify.notified().await;
    }

    /// Frees up to `byte_count` bytes of the reserve file. The rest stays out of reach of other programs. It blocks.
    pub fn release_reserve_file(&self, byte_count: u64) {
        self.reserve_file.release_space(byte_count);
    }
}

/// One user of a [`DiskBudget`]. Dropping it removes its usage.
pub struct SpaceAccount {
    budget: DiskBudget,
    id: u64,
    usage: SpaceUsage,
}

impl SpaceAccount {
    /// Replaces the usage. It takes no lock if `usage` is unchanged.
    pub fn set_usage(&mut self, usage: SpaceUsage) {
        if std::mem::replace(&mut self.usage, usage) != usage {
            self.budget.state.lock().accounts.entry(self.id).and_modify(|account| account.0 = usage);
        }
    }
}

impl Drop for SpaceAccount {
    fn drop(&mut self) {
        self.budget.state.lock().accounts.remove(&self.id);
    }
}

/// The space of one running job.
pub struct SpaceReservation {
    budget: DiskBudget,
    byte_count: u64,
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        state.reservation_count -= 1;
        state.reserved_bytes -= self.byte_count;
        state.has_finished_work |= self.byte_count > 0;
    }
}

#[cfg(test)]
mod tests {
    use super::SpaceLevel::*;
    use super::*;

    /// The margin is 100.
    fn create_space(available_bytes: u64) -> DiskSpace {
        DiskSpace { available_bytes, total_bytes: 6400 }
    }

    #[test]
    fn disk_is_full_only_once_nothing_frees_space() {
        let (budget, checkpoint_request) = (DiskBudget::default(), Arc::<AtomicBool>::default());
        let mut account = budget.open_account(checkpoint_request.clone());
        account.set_usage(SpaceUsage {
            pending_bytes: 200,
            rewrite_bytes: 500,
            obsolete_bytes: 50,
            ..SpaceUsage::default()
        });
        let measure_level = |available_bytes, second| {
            budget.record_space(create_space(available_bytes), Instant::default() + Duration::from_secs(second)).level
        };
        assert_eq!((measure_level(1201, 0), checkpoint_request.load(Relaxed)), (Ample, false));
        assert_eq!((measure_level(1000, 0), checkpoint_request.load(Relaxed)), (Low, true));
        let checkpoint = budget.begin_reclamation();
        assert_eq!([measure_level(999, 1), measure_level(999, 10)], [Throttled, Throttled]);
        drop(checkpoint);
        assert_eq!([measure_level(999, 11), measure_level(999, 13)], [Throttled, Full]);
        assert_eq!([850, 849, 1049, 1050].map(|bytes| measure_level(bytes, 14)), [Full, Exhausted, Exhausted, Low]);
    }

    #[test]
    fn checkpoints_that_free_too_little_do_not_keep_a_disk_throttled() {
        let budget = DiskBudget::default();
        let mut account = budget.open_account(Arc::default());
        account.set_usage(SpaceUsage { garbage_bytes: 50, ..SpaceUsage::default() });
        let measure_level =
            |second| budget.record_space(create_space(299), Instant::default() + Duration::from_secs(second)).level;
        let (_checkpoint, build) = (budget.begin_reclamation(), budget.reserve_space(20, create_space(299)));
        assert_eq!([0, 30].map(measure_level), [Throttled, Throttled]);
        drop(build);
        assert_eq!([31, 40, 42].map(measure_level), [Throttled, Throttled, Full]);
    }

    #[test]
    fn next_checkpoint_throttles_writes_but_fills_no_disk_while_builds_run() {
        let budget = DiskBudget::default();
        let mut account = budget.open_account(Arc::default());
        account.set_usage(SpaceUsage { rewrite_bytes: 100, checkpoint_bytes: 900, ..SpaceUsage::default() });
        let measure_space =
            |second| budget.record_space(create_space(1000), Instant::default() + Duration::from_secs(second));
        let _build = budget.reserve_space(20, create_space(1000));
        assert_eq!([0, 30].map(measure_space).map(|it| (it.level, it.headroom_bytes)), [(Throttled, -200); 2]);
    }

    #[test]
    fn writes_may_take_the_room_for_a_rewrite_but_not_that_for_memtables() {
        let budget = DiskBudget::default();
        let mut account = budget.open_account(Arc::default());
        let usage =
            SpaceUsage { pending_bytes: 200, rewrite_bytes: 500, checkpoint_bytes: 300, ..SpaceUsage::default() };
        account.set_usage(usage);
        let statuses = [600, 599].map(|bytes| budget.record_space(create_space(bytes), Instant::default()));
        assert_eq!(statuses.map(|it| (it.level, it.lacks_checkpoint_space)), [(Throttled, false), (Throttled, true)]);
    }

    #[test]
    fn one_job_gets_the_margins_once_nothing_else_frees_space() {
        let (budget, space) = (DiskBudget::default(), create_space(300));
        let first = budget.reserve_space(60, space).unwrap();
        assert!(budget.reserve_space(41, space).is_none() && budget.reserve_space(40, space).is_some());
        drop(first);
        budget.record_space(create_space(299), Instant::default());
        assert!(budget.reserve_space(250, space).is_none());
        assert_eq!(budget.record_space(create_space(299), Instant::default() + IDLE_DELAY).level, Throttled);
        let _second = budget.reserve_space(250, space).unwrap();
        assert!(budget.reserve_space(1, space).is_none());
    }

    #[test]
    fn build_leaves_the_space_of_the_checkpoints_that_free_replaced_files() {
        let (budget, space, checkpoint_request) =
            (DiskBudget::default(), create_space(500), Arc::<AtomicBool>::default());
        let mut account = budget.open_account(checkpoint_request.clone());
        account.set_usage(SpaceUsage { obsolete_bytes: 900, checkpoint_bytes: 150, ..SpaceUsage::default() });
        assert!(budget.reserve_space(51, space).is_none() && checkpoint_request.load(Relaxed));
        assert!(
            budget
                .reserve_build(BuildCost { file_bytes: 60, memtable_bytes: 10, checkpoint_bytes: 0 }, space)
                .is_some()
        );
        let space = create_space(400);
        budget.record_space(space, Instant::default());
        assert_eq!(budget.record_space(space, Instant::default() + IDLE_DELAY).level, Throttled);
        assert!(budget.reserve_space(226, space).is_none());
        assert!(
            budget
                .reserve_build(BuildCost { file_bytes: 100, memtable_bytes: 0, checkpoint_bytes: 276 }, space)
                .is_none()
        );
        assert!(budget.reserve_space(225, space).is_some());
    }

    #[test]
    fn build_of_a_memtable_runs_although_the_state_file_does_not_fit_after_it() {
        let (budget, space) = (DiskBudget::default(), create_space(299));
        assert_eq!(budget.record_space(space, Instant::default() + IDLE_DELAY).level, Throttled);
        let cost = BuildCost { file_bytes: 100, memtable_bytes: 200, checkpoint_bytes: 400 };
        assert!(budget.reserve_build(cost, space).is_some());
    }

    #[test]
    fn writes_reserve_the_headroom_until_the_next_measurement() {
        let budget = DiskBudget::default();
        assert_eq!(budget.record_space(create_space(1000), Instant::default()).headroom_bytes, 700);
        assert_eq!([400, 300, 1, 0].map(|byte_count| budget.reserve_writes(byte_count)), [true, true, false, false]);
        budget.record_space(create_space(900), Instant::default());
        assert!(budget.reserve_writes(600));
    }

    #[test]
    fn large_file_system_that_is_nearly_full_admits_a_build() {
        let space = DiskSpace { available_bytes: 4 << 30, total_bytes: 1 << 40 };
        assert!(DiskBudget::default().reserve_space(1 << 30, space).is_some());
    }
}
