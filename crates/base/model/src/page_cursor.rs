//! The cursor of a search that is ordered by relevance.
//!
//! Writes and approximate vector rankings change that order between two requests, so no position in it is stable. The
//! cursor instead lists the hits that earlier pages returned, as hashes in `sort_key`. Its `id` is empty, unlike that of
//! any document.

use xxhash_rust::xxh3::xxh3_64;

use crate::{Cursor, SearchRequest};

/// The hash of an id in a cursor.
pub type IdHash = [u8; 8];

/// Returns the hash by which a cursor lists the hit `id`.
pub fn hash_hit_id(id: &str) -> IdHash {
    xxh3_64(id.as_bytes()).to_le_bytes()
}

impl Cursor {
    /// Returns whether this is the cursor of a search by relevance, and not a position in a sort order.
    pub fn is_ranked(&self) -> bool {
        self.id.is_empty() && self.sort_key.len().is_multiple_of(size_of::<IdHash>())
    }
}

impl SearchRequest {
    /// Returns the hits that earlier pages of a search by relevance returned.
    pub fn get_returned_hits(&self) -> &[IdHash] {
        let cursor = self.search_after.as_ref().filter(|cursor| cursor.is_ranked());
        cursor.map_or(&[], |cursor| cursor.sort_key.as_chunks().0)
    }

    /// Returns the length of the prefix of the search's order that contains its page.
    pub fn get_page_end(&self) -> usize {
        self.offset.saturating_add(self.limit).saturating_add(self.get_returned_hits().len())
    }

    /// Returns the cursor that follows the page of `hits`. A sorted search, a search with an `offset` and a page that is
    /// not full have none.
    pub fn create_next_cursor(&self, hits: impl ExactSizeIterator<Item = IdHash>) -> Option<Cursor> {
        (!self.is_sorted() && self.offset == 0 && hits.len() == self.limit && self.limit > 0).then(|| {
            let hashes: Vec<_> = self.get_returned_hits().iter().copied().chain(hits).collect();
            Cursor { sort_key: hashes.into_flattened(), id: String::new() }
        })
    }
}
