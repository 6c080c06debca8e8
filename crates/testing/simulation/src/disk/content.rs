//! The bytes of one file, and which of them a power loss may take back.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;

use super::Survival;
use crate::Generator;

/// The unit in which unsynced writes reach the disk, in any order.
const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Content {
    /// What a read returns.
    pub(super) bytes: Vec<u8>,
    synced_length: usize,
    /// The synced bytes of each changed sector below `synced_length`, by offset. Zeros are implied above it.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
    /// What the disk holds of each sector that a failed sync has left in the page cache alone, by offset. No later sync
    /// stores such a sector unless it is written again.
    unwritten_sectors: BTreeMap<usize, Vec<u8>>,
}

impl Content {
    pub(super) fn from_synced_bytes(bytes: Vec<u8>) -> Self {
        Self { synced_length: bytes.len(), bytes, ..Self::default() }
    }

    /// Records the synced bytes of `range` before they change.
    fn save_sectors(&mut self, range: Range<usize>) {
        let first_offset = range.start - range.start % SECTOR_BYTES;
        for offset in (first_offset..range.end.min(self.synced_length)).step_by(SECTOR_BYTES) {
            let end = (offset + SECTOR_BYTES).min(self.synced_length);
            let synced = self.synced_sectors.entry(offset).or_insert_with(|| self.bytes[offset..end].to_vec());
            if let Some(stored) = self.unwritten_sectors.remove(&offset) {
                synced[..stored.len()].copy_from_slice(&stored);
            }
        }
    }

    pub(super) fn write(&mut self, data: &[u8], offset: usize) {
        let end = offset + data.len();
        self.save_sectors(offset..end);
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[offset..end].copy_from_slice(data);
    }

    pub(super) fn set_length(&mut self, length: usize) {
        self.save_sectors(length..self.bytes.len());
        self.bytes.resize(length, 0);
    }

    pub(super) fn sync(&mut self) {
        self.synced_length = self.bytes.len();
        self.synced_sectors.clear();
    }

    /// Stores a random part of the changes since the last sync. In half of all cases the others stay readable, as on ext4.
    pub(super) fn fail_sync(&mut self, generator: &mut Generator) {
        let cached = self.bytes.clone();
        self.lose_unsynced_writes(generator);
        if generator.random() {
            self.bytes.resize(cached.len(), 0);
            let sectors = (0..).step_by(SECTOR_BYTES).zip(self.bytes.chunks(SECTOR_BYTES));
            let lost_sectors = sectors.filter(|(offset, stored)| !cached[*offset..].starts_with(stored));
            self.unwritten_sectors = lost_sectors.map(|(offset, stored)| (offset, stored.to_vec())).collect();
            self.bytes = cached;
            self.sync();
        }
    }

    /// Drops the clean pages of the cache, so that reads show what failed syncs have lost.
    pub(super) fn release_cache(&mut self) {
        for (offset, stored) in std::mem::take(&mut self.unwritten_sectors) {
            self.bytes[offset..][..stored.len()].copy_from_slice(&stored);
        }
    }

    /// Reverts a random part of the changes since the last sync. What remains counts as synced.
    pub(super) fn lose_unsynced_writes(&mut self, generator: &mut Generator) {
        self.release_cache();
        let (length, synced_length) = (self.bytes.len(), self.synced_length);
        if length == synced_length && self.synced_sectors.is_empty() {
            return;
        }
        let mut sectors: Vec<_> = std::mem::take(&mut self.synced_sectors).into_iter().collect();
        let mut offset = synced_length;
        while offset < length {
            let end = (offset + 1).next_multiple_of(SECTOR_BYTES).min(length);
            sectors.push((offset, vec![0; end - offset]));
            offset = end;
        }
        self.bytes.resize(length.max(synced_length), 0);
        let survival = Survival::sample(generator, sectors.len());
        for (index, (offset, synced)) in sectors.iter().enumerate() {
            if !survival.includes(index, generator) {
                // The first sector after a prefix is torn at any byte.
                let is_torn = survival == Survival::Prefix(index);
                let kept_bytes = if is_torn { generator.random_range(0..synced.len()) } else { 0 };
                self.bytes[offset + kept_bytes..offset + synced.len()].copy_from_slice(&synced[kept_bytes..]);
            }
        }
        self.bytes.truncate(match survival {
            Survival::Nothing => synced_length,
            Survival::Everything => length,
            _ if generator.random() => length,
            _ => generator.random_range(length.min(synced_length)..=length.max(synced_length)),
        });
        self.sync();
    }
}
