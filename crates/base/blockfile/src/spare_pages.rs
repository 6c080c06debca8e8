//! Passes the huge pages of closed files to new ones.
//!
//! Merges replace files all the time. A fresh huge page has to be zeroed, and in a virtual machine that returns free
//! memory to its host, it takes milliseconds of faults.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::format::EXTENT_BYTES;
use crate::region::HugePage;

/// A page is freed after this many maintenance intervals without a use.
const MAX_IDLE_INTERVALS: u32 = 30;

/// Each page with its idle intervals, the most recently freed last. No page is unmapped under the lock.
#[derive(Default)]
pub(crate) struct SparePages(Mutex<VecDeque<(HugePage, u32)>>);

impl SparePages {
    pub fn add_page(&self, page: HugePage) {
        self.0.lock().push_back((page, 0));
    }

    pub fn take_page(&self) -> Option<HugePage> {
        self.0.lock().pop_back().map(|(page, _)| page)
    }

    pub fn get_byte_count(&self) -> u64 {
        (self.0.lock().len() * EXTENT_BYTES) as u64
    }

    /// Frees the oldest pages beyond `max_bytes`.
    pub fn limit_bytes(&self, max_bytes: u64) {
        self.free_oldest_pages(|pages| (pages.len() as u64).saturating_sub(max_bytes / EXTENT_BYTES as u64) as usize);
    }

    /// Counts a maintenance interval, and frees the pages that have been idle for too long.
    pub fn expire_pages(&self) {
        self.free_oldest_pages(|pages| {
            pages.iter_mut().for_each(|(_, interval_count)| *interval_count += 1);
            pages.partition_point(|&(_, interval_count)| interval_count >= MAX_IDLE_INTERVALS)
        });
    }

    fn free_oldest_pages(&self, count_pages: impl FnOnce(&mut VecDeque<(HugePage, u32)>) -> usize) {
        let mut pages = self.0.lock();
        let page_count = count_pages(&mut pages);
        let freed_pages: Vec<_> = pages.drain(..page_count).collect();
        drop((pages, freed_pages));
    }
}
