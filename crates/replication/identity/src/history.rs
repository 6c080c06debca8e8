//! A disk's boots, and the watermarks that peers keep of them.

use raftsearch_wal::Sequence;
use serde::{Deserialize, Serialize};

use crate::DiskId;

/// A watermark from before this many boots can no longer be checked, and passes.
const MAX_BOOT_COUNT: usize = 1024;

/// The random id of one start of a process on a disk.
pub(crate) type BootId = u64;

/// How far a disk's log had got in one boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub disk_id: DiskId,
    /// Counts the disk's boots from 1. An old copy repeats numbers, but with other ids.
    pub boot_number: u64,
    pub boot_id: BootId,
    pub sequence: Sequence,
}

/// The boots of one disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct History {
    /// The id and the last sequence of each earlier boot, oldest first.
    earlier_boots: Vec<(BootId, Sequence)>,
    /// The newest boot. Its sequence is a lower bound.
    pub current: Watermark,
}

impl History {
    /// Returns the history of a disk that has not been booted.
    pub fn new(disk_id: DiskId) -> Self {
        Self { earlier_boots: Vec::new(), current: Watermark { disk_id, ..Watermark::default() } }
    }

    /// Ends the newest boot at `sequence`, the last record that the log replayed, and begins another.
    pub fn begin_boot(&mut self, boot_id: BootId, sequence: Sequence) {
        if self.earlier_boots.len() == MAX_BOOT_COUNT {
            self.earlier_boots.remove(0);
        }
        self.earlier_boots.push((self.current.boot_id, sequence));
        self.current = Watermark { boot_number: self.current.boot_number + 1, boot_id, sequence, ..self.current };
    }

    /// Returns whether `watermark` proves that this disk has lost state.
    pub fn is_contradicted_by(&self, watermark: &Watermark) -> bool {
        if watermark.disk_id != self.current.disk_id {
            return false;
        }
        match self.current.boot_number.checked_sub(watermark.boot_number) {
            None => true,
            // A running process cannot have been rolled back, and its sequence may have advanced meanwhile.
            Some(0) => watermark.boot_id != self.current.boot_id,
            Some(age) => {
                let boot = self.earlier_boots.iter().rev().nth((age - 1).try_into().unwrap_or(usize::MAX));
                boot.is_some_and(|&(id, last_sequence)| id != watermark.boot_id || last_sequence < watermark.sequence)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn boot_copy(history: &History, boot_id: BootId, sequence: Sequence) -> History {
        let mut copy = history.clone();
        copy.begin_boot(boot_id, sequence);
        copy
    }

    #[test]
    fn copy_from_the_same_boot_is_contradicted_by_a_later_sequence() {
        let first = boot_copy(&History::new(7), 100, 0);
        let restored = boot_copy(&first, 101, 40);
        assert!(!restored.is_contradicted_by(&Watermark { sequence: 40, ..first.current }));
        assert!(restored.is_contradicted_by(&Watermark { sequence: 41, ..first.current }));
        assert!(!restored.is_contradicted_by(&Watermark { disk_id: 8, sequence: 41, ..first.current }));
    }

    #[test]
    fn restarts_of_an_old_copy_do_not_overtake_the_evidence() {
        let first = boot_copy(&History::new(7), 100, 0);
        let evidence = boot_copy(&boot_copy(&first, 101, 10), 102, 10).current;
        let mut restored = first;
        for boot_id in 200..300 {
            restored.begin_boot(boot_id, 1_000);
            assert!(restored.is_contradicted_by(&evidence), "boot {boot_id}");
        }
    }

    #[test]
    fn own_watermarks_pass_after_the_history_is_trimmed() {
        let mut history = History::new(7);
        let mut watermarks = Vec::new();
        for boot_id in 1..=2 * MAX_BOOT_COUNT as u64 {
            history.begin_boot(boot_id, boot_id * 10);
            watermarks.push(Watermark { sequence: boot_id * 10 + 10, ..history.current });
        }
        assert_eq!(history.earlier_boots.len(), MAX_BOOT_COUNT);
        assert!(!watermarks.iter().any(|watermark| history.is_contradicted_by(watermark)));
    }
}
