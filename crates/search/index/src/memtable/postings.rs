//! A memtable's inverted index: one hash table of chains for all tenants and terms.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytemuck::zeroed_slice_box;
use raftsearch_blockfile::prefetch;

use crate::chunked_array::ChunkedArray;
use crate::hashing::{HashedTenant, get_home_slot};

/// About one chain for each distinct (tenant, term) of a typical document.
const CHAINS_PER_ROW: usize = 64;
const LINK_BITS: u32 = 26;
const ROW_BITS: u32 = 14;
const FREQUENCY_SHIFT: u32 = LINK_BITS + ROW_BITS;

/// Returns the key of a tenant's term. Applied to a key, it returns the term's hash.
#[inline]
pub(crate) fn get_posting_key(tenant: HashedTenant<'_>, term_hash: u64) -> u64 {
    term_hash ^ tenant.hash.rotate_left(17)
}

#[derive(Default)]
struct Node {
    key: AtomicU64,
    /// From the low bits: the link to the next node, the row, the term frequency.
    value: AtomicU64,
}

/// A term's occurrences in one row.
#[derive(Clone, Copy)]
pub(crate) struct ChainedPosting {
    pub key: u64,
    /// The link to the next posting of the chain, which may have another key.
    pub next: u32,
    pub row: u32,
    pub frequency: u32,
}

/// Chains of postings in descending row order. A link is a node's index plus 1, and 0 ends a chain. The frequencies of
/// a row are final once the row is published.
#[repr(C)]
pub(crate) struct PostingChains {
    heads: Box<[AtomicU32]>,
    node_count: AtomicU32,
    nodes: ChunkedArray<Node, 10>,
}

impl PostingChains {
    pub(super) fn new(row_capacity: u32) -> Self {
        Self {
            heads: zeroed_slice_box(row_capacity as usize * CHAINS_PER_ROW),
            node_count: AtomicU32::new(0),
            nodes: ChunkedArray::default(),
        }
    }

    /// Adds `row`, which has one key for each of its tokens.
    pub(super) fn insert_row(&self, row: u32, keys: &mut [u64]) {
        // The chains of a long row would take quadratic time to walk. In sorted order, a repeated key heads its chain.
        let is_sorted = keys.len() > self.heads.len();
        if is_sorted {
            keys.sort_unstable();
        }
        let earlier_node_count = self.node_count.load(Relaxed);
        let mut node_count = earlier_node_count;
        'tokens: for &key in &*keys {
            let head = self.get_head(key);
            let first_link = head.load(Relaxed);
            let mut link = first_link;
            while link > earlier_node_count {
                let node = self.nodes.get(link - 1);
                let value = node.value.load(Relaxed);
                if node.key.load(Relaxed) == key {
                    node.value.store(value + (1 << FREQUENCY_SHIFT), Relaxed);
                    continue 'tokens;
                }
                link = if is_sorted { 0 } else { value as u32 % (1 << LINK_BITS) };
            }
            let node = self.nodes.get(node_count);
            node.key.store(key, Relaxed);
            node.value.store(u64::from(first_link) | u64::from(row) << LINK_BITS | 1 << FREQUENCY_SHIFT, Relaxed);
            node_count += 1;
            head.store(node_count, Release);
        }
        self.node_count.store(node_count, Release);
    }

    pub fn get_posting_count(&self) -> u32 {
        self.node_count.load(Relaxed)
    }

    /// Counts half of the last chunk's spare capacity.
    pub(super) fn get_heap_bytes(&self) -> usize {
        size_of_val(&*self.heads) + self.get_posting_count() as usize * size_of::<Node>() * 3 / 2
    }

    #[inline]
    pub fn prefetch_head(&self, key: u64) {
        prefetch(self.get_head(key));
    }

    /// Returns the link to the first posting of the chain that holds `key`.
    #[inline]
    pub fn get_first_link(&self, key: u64) -> u32 {
        self.get_head(key).load(Acquire)
    }

    /// Starts loading the posting at the nonzero `link`.
    #[inline]
    pub fn prefetch_posting(&self, link: u32) {
        prefetch(self.nodes.get(link - 1));
    }

    /// Returns the posting at the nonzero `link`.
    #[inline]
    pub fn get_posting(&self, link: u32) -> ChainedPosting {
        let node = self.nodes.get(link - 1);
        let value = node.value.load(Relaxed);
        ChainedPosting {
            key: node.key.load(Relaxed),
            next: value as u32 % (1 << LINK_BITS),
            row: (value >> LINK_BITS) as u32 % (1 << ROW_BITS),
            frequency: (value >> FREQUENCY_SHIFT) as u32,
        }
    }

    /// Returns the postings of `key` in descending row order, including those of unpublished rows.
    pub fn iterate_chain(&self, key: u64) -> impl Iterator<Item = ChainedPosting> {
        let follow_link = |link| (link != 0).then(|| self.get_posting(link));
        std::iter::successors(follow_link(self.get_first_link(key)), move |posting| follow_link(posting.next))
            .filter(move |posting| posting.key == key)
    }

    /// Returns all postings, including those of unpublished rows.
    pub fn iterate_all(&self) -> impl Iterator<Item = ChainedPosting> {
        (1..=self.node_count.load(Acquire)).map(|link| self.get_posting(link))
    }

    #[inline]
    fn get_head(&self, key: u64) -> &AtomicU32 {
        &self.heads[get_home_slot(key, self.heads.len())]
    }
}
