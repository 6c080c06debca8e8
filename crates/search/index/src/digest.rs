//! A hash over a view's documents and indexes.

use raftsearch_blockfile::{Corruption, ReadScope};
use raftsearch_model::FormatVersion;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::hashing::HashedTenant;
use crate::memtable::get_posting_key;
use crate::source::{Snapshot, Source};
use crate::{ReplicaChecksum, Result, View};

impl View {
    /// Returns the checksums of each segment's build. It may block.
    ///
    /// Segments of version 1 have none, because the first release builds other vector sections from the same rows.
    ///
    /// It omits segments whose parity differs from `has_parity`: around a change of that, replicas may build either form.
    pub fn list_segment_checksums(&self, has_parity: bool) -> Result<Vec<ReplicaChecksum>> {
        let segments = self.snapshots.iter().filter_map(Snapshot::as_segment);
        segments
            .filter(|segment| segment.format_version > FormatVersion::V1 && segment.blocks.has_parity() == has_parity)
            .map(|segment| Ok(segment.load_checksums()?))
            .collect()
    }

    /// Returns a hash of every live document: its key, version, text and metadata, its vector as the vector index holds
    /// it, and its length and postings as the keyword index holds them.
    ///
    /// The hash is a sum over documents, so it does not depend on which builds have finished. Damage of a
    /// segment is an error, never another hash.
    pub fn compute_digest(&self) -> Result<u128> {
        self.compute_cancellable_digest(&|| false).map(|digest| digest.expect("the digest was not cancelled"))
    }

    /// Like [`View::compute_digest`], but returns `None` once `is_cancelled` has returned true, which it must then go on to do.
    pub fn compute_cancellable_digest(&self, is_cancelled: &dyn Fn() -> bool) -> Result<Option<u128>> {
        let mut digest = 0u128;
        let mut buffer = Vec::new();
        for snapshot in &self.snapshots {
            let posting_hashes = hash_postings(snapshot, is_cancelled)?;
            for (row, _) in (0..).zip(snapshot.list_live_flags()).filter(|&(_, is_live)| is_live) {
                if is_cancelled() {
                    return Ok(None);
                }
                let _scope = ReadScope::enter();
                let document = snapshot.read_document(row, true)?;
                let length = snapshot.read_id_and_length(row)?.1;
                buffer.clear();
                buffer = postcard::to_extend(&(document, length, posting_hashes[row as usize]), buffer)
                    .expect("a document serializes");
                digest = digest.wrapping_add(xxh3_128(&buffer));
            }
        }
        for file in self.iterate_files().take_while(|_| !is_cancelled()) {
            file.verify_all_blocks()?;
        }
        Ok((!is_cancelled()).then_some(digest))
    }
}

/// Returns for each row the sum of the hashes of its postings. The sums are incomplete once `is_cancelled` returns true.
fn hash_postings(snapshot: &Snapshot, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u64>, Corruption> {
    let mut sums = vec![0u64; snapshot.counts.rows as usize];
    let mut add_posting = |row: u32, term_hash: u64, frequency: u32| {
        if let Some(sum) = sums.get_mut(row as usize) {
            *sum = sum.wrapping_add(xxh3_64(bytemuck::bytes_of(&[term_hash, frequency.into()])));
        }
    };
    match &snapshot.source {
        Source::Memtable(memtable) => {
            for posting in memtable.rows.postings.iterate_all().take_while(|posting| posting.row < snapshot.counts.rows)
            {
                let tenant = HashedTenant::new(snapshot.read_tenant(posting.row)?);
                add_posting(posting.row, get_posting_key(tenant, posting.key), posting.frequency);
            }
        }
        Source::Segment(segment) => {
            let segment = &segment.rows;
            for index in 0..segment.get_partition_count() {
                let _scope = ReadScope::enter();
                let partition = segment.read_partition(index)?;
                for entry in segment.get_dictionary(partition).iterate_entries()?.take_while(|_| !is_cancelled()) {
                    let term_hash = segment.vocabulary.read_hash(entry.ordinal)?;
                    segment.read_list(partition, entry)?.visit_positions(
                        |_| true,
                        |row, frequency, _| {
                            add_posting(partition.first_row + row, term_hash, frequency);
                        },
                    )?;
                }
            }
        }
    }
    Ok(sums)
}
