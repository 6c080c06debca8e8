//! Keeps the smallest items of a stream.

use std::collections::BinaryHeap;

pub(super) struct Selection<T> {
    limit: usize,
    heap: BinaryHeap<T>,
}

impl<T: Ord> Selection<T> {
    pub fn new(limit: usize) -> Self {
        Self { limit, heap: BinaryHeap::new() }
    }

    /// Returns the item that another must be less than to be kept, once there is one.
    pub fn get_cutoff(&self) -> Option<&T> {
        self.heap.peek().filter(|_| self.heap.len() == self.limit)
    }

    pub fn push_item(&mut self, item: T) {
        if self.heap.len() < self.limit {
            self.heap.push(item);
        } else if let Some(mut largest) = self.heap.peek_mut().filter(|largest| item < **largest) {
            *largest = item;
        }
    }

    pub fn into_sorted_items(self) -> Vec<T> {
        self.heap.into_sorted_vec()
    }
}
