//! A node's memory budget.
//!
//! The budget counts what its users declare, not what the allocator holds, so it is deterministic in the simulator.
//! Each use has a fixed share of the limit, so none can starve another, and work that frees memory can always start.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A request whose reservation is at most its share divided by the first may exceed that share by the share divided by
/// the second, so that a few large requests do not get all ordinary ones refused.
const SMALL_RESERVATION_DIVISOR: u64 = 256;
const HEADROOM_DIVISOR: u64 = 8;
/// A connection with more memory is receiving a large request, and leaves the headroom within the share to the others.
const SMALL_CONNECTION_BYTES: u64 = 256 << 10;

/// What memory is reserved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryUse {
    /// Request bodies and what is parsed from them.
    Requests,
    /// The working memory and the unsent responses of searches and reads.
    Searches,
    /// Replaced memtables and patches that a search, an export, a build or a checkpoint still holds, and the verdicts of
    /// deletions' scans.
    Views,
    /// Rows and patches that no segment holds yet.
    Memtables,
    /// Log entries while they are applied.
    Entries,
    /// Seals, merges and checkpoints.
    Builds,
    /// What each replica needs even when it is nearly empty.
    Replicas,
    /// The indexes of each tenant over many segments, which only make searches faster.
    TenantIndexes,
    /// The buffers of client connections, and their small requests and responses.
    Connections,
    /// What shards remember of writes with an `Idempotency-Key`.
    IdempotencyKeys,
}

impl MemoryUse {
    /// Every use.
    pub const ALL: [Self; 10] = [
        Self::Requests,
        Self::Searches,
        Self::Views,
        Self::Memtables,
        Self::Entries,
        Self::Builds,
        Self::Replicas,
        Self::TenantIndexes,
        Self::Connections,
        Self::IdempotencyKeys,
    ];

    /// Returns the name in metrics and error messages.
    pub fn get_name(self) -> &'static str {
        [
            "requests",
            "searches",
            "views",
            "memtables",
            "entries",
            "builds",
            "replicas",
            "tenant_indexes",
            "connections",
            "idempotency_keys",
        ][self as usize]
    }

    /// The shares leave a sixteenth of the limit to the logs, thread stacks and the allocator's free blocks. That of
    /// the tenant indexes overlaps the others, and is given up if [`MemoryBudget::is_nearly_exhausted`].
    /// A weight is in units of 1/32.
    fn get_share_weight(self) -> u64 {
        match self {
            Self::Connections | Self::IdempotencyKeys => 1,
            Self::Views | Self::Entries => 2,
            Self::Requests | Self::Searches | Self::Memtables | Self::Replicas => 4,
            Self::Builds | Self::TenantIndexes => 6,
        }
    }
}

/// A refused reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node's memory for {} is exhausted: its share of `--memory-limit` is {share_bytes} bytes", memory_use.get_name())]
pub struct MemoryError {
    memory_use: MemoryUse,
    share_bytes: u64,
}

/// The alignment keeps writes and searches out of each other's cache lines.
#[derive(Debug, Default)]
#[repr(align(64))]
struct Account {
    used_bytes: AtomicU64,
    refusal_count: AtomicU64,
}

/// The memory of one process. Clones share it.
#[derive(Clone, Debug)]
pub struct MemoryBudget {
    limit_bytes: u64,
    accounts: Arc<[Account; MemoryUse::ALL.len()]>,
}

impl MemoryBudget {
    /// Creates the budget of a process that may use `limit_bytes`.
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, accounts: Arc::default() }
    }

    /// Returns the memory that the process may use.
    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Returns the part of the limit that belongs to `memory_use`.
    pub fn get_share_bytes(&self, memory_use: MemoryUse) -> u64 {
        self.limit_bytes / 32 * memory_use.get_share_weight()
    }

    /// Returns the sum of the reservations of `memory_use`.
    pub fn get_used_bytes(&self, memory_use: MemoryUse) -> u64 {
        self.get_account(memory_use).used_bytes.load(Relaxed)
    }

    /// Returns whether the reservations of `memory_use` exceed its share.
    pub fn is_exceeded(&self, memory_use: MemoryUse) -> bool {
        self.get_used_bytes(memory_use) > self.get_share_bytes(memory_use)
    }

    /// Returns whether the reservations of all uses together exceed three quarters of the limit.
    pub fn is_nearly_exhausted(&self) -> bool {
        self.sum_used_bytes() > self.limit_bytes / 4 * 3
    }

    /// Returns how often work of `memory_use` was refused or had to wait.
    pub fn get_refusal_count(&self, memory_use: MemoryUse) -> u64 {
        self.get_account(memory_use).refusal_count.load(Relaxed)
    }

    /// Returns what an evictable cache may hold now: five eighths of the limit, less all reservations.
    pub fn get_cache_bytes(&self) -> u64 {
        (self.limit_bytes / 8 * 5).saturating_sub(self.sum_used_bytes())
    }

    /// Reserves `byte_count` bytes as [`Reservation::try_resize`] does.
    pub fn try_reserve(&self, memory_use: MemoryUse, byte_count: u64) -> Result<Reservation, MemoryError> {
        let mut reservation = Reservation { budget: self.clone(), memory_use, byte_count: 0 };
        reservation.try_resize(byte_count).map(|()| reservation)
    }

    /// Reserves `byte_count` bytes that cannot be refused, such as those of a committed entry.
    pub fn charge(&self, memory_use: MemoryUse, byte_count: u64) -> Reservation {
        let mut reservation = Reservation { budget: self.clone(), memory_use, byte_count: 0 };
        reservation.resize(byte_count);
        reservation
    }

    fn sum_used_bytes(&self) -> u64 {
        MemoryUse::ALL.into_iter().map(|memory_use| self.get_used_bytes(memory_use)).sum()
    }

    fn get_account(&self, memory_use: MemoryUse) -> &Account {
        &self.accounts[memory_use as usize]
    }
}

/// Bytes of a [`MemoryBudget`]. Dropping it frees them.
#[derive(Debug)]
pub struct Reservation {
    budget: MemoryBudget,
    memory_use: MemoryUse,
    byte_count: u64,
}

impl Reservation {
    /// Returns the reserved bytes.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Sets the size to `byte_count`, even beyond the share.
    pub fn resize(&mut self, byte_count: u64) {
        let difference = byte_count.wrapping_sub(std::mem::replace(&mut self.byte_count, byte_count));
        if difference != 0 {
            self.budget.get_account(self.memory_use).used_bytes.fetch_add(difference, Relaxed);
        }
    }

    /// Sets the size to `byte_count`, unless that grows the use beyond its share. The only reservation of a use may have
    /// any size, so work within the documented limits never fails on an idle node.
    pub fn try_resize(&mut self, byte_count: u64) -> Result<(), MemoryError> {
        self.resize_or_fall_back(byte_count, self.byte_count)
    }

    /// Like [`Reservation::try_resize`], but a refusal frees the reservation in the same step. Of several growing
    /// reservations, at least one therefore succeeds.
    pub fn resize_or_release(&mut self, byte_count: u64) -> Result<(), MemoryError> {
        self.resize_or_fall_back(byte_count, 0)
    }

    fn resize_or_fall_back(&mut self, byte_count: u64, refused_byte_count: u64) -> Result<(), MemoryError> {
        let (memory_use, account) = (self.memory_use, self.budget.get_account(self.memory_use));
        let (share_bytes, own_bytes) = (self.budget.get_share_bytes(memory_use), self.byte_count);
        let max_bytes = match memory_use {
            MemoryUse::Requests | MemoryUse::Searches if byte_count <= share_bytes / SMALL_RESERVATION_DIVISOR => {
                share_bytes + share_bytes / HEADROOM_DIVISOR
            }
            MemoryUse::Connections if byte_count > SMALL_CONNECTION_BYTES => {
                share_bytes - share_bytes / HEADROOM_DIVISOR
            }
            _ => share_bytes,
        };
        // At most one read is this large. The replies that it receives are other reservations, which must not refuse it.
        let is_largest = memory_use == MemoryUse::Searches && own_bytes > share_bytes / 2;
        let fits = |used_bytes: u64| {
            is_largest
                || used_bytes == own_bytes
                || (used_bytes - own_bytes).saturating_add(byte_count) <= max_bytes.max(used_bytes)
        };
        let select_size = |used_bytes| if fits(used_bytes) { byte_count } else { refused_byte_count };
        let used_bytes =
            account.used_bytes.update(Relaxed, Relaxed, |used_bytes| used_bytes - own_bytes + select_size(used_bytes));
        self.byte_count = select_size(used_bytes);
        if !fits(used_bytes) {
            account.refusal_count.fetch_add(1, Relaxed);
            return Err(MemoryError { memory_use, share_bytes });
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::MemoryUse::{Builds, Requests};
    use super::*;

    #[test]
    fn a_use_is_refused_beyond_its_share_unless_it_is_idle() {
        let budget = MemoryBudget::new(1600);
        let mut first = budget.try_reserve(Requests, 500).unwrap();
        assert!(budget.try_reserve(Requests, 1).is_err() && budget.try_reserve(Builds, 1).is_ok());
        first.try_resize(150).unwrap();
        let mut second = budget.try_reserve(Requests, 50).unwrap();
        assert!(second.try_resize(51).is_err());
        let third = budget.charge(Requests, 100);
        second.try_resize(40).unwrap();
        assert_eq!((budget.get_used_bytes(Requests), budget.get_refusal_count(Requests)), (290, 2));
        drop(third);
        assert!(first.resize_or_release(900).is_err() && second.resize_or_release(900).is_ok());
        drop((first, second));
        assert_eq!((budget.get_used_bytes(Requests), budget.get_cache_bytes()), (0, 1000));
    }
}
