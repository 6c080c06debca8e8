//! What replicas compare of a segment.

use raftsearch_blockfile::Corruption;
use serde::{Deserialize, Serialize};

use super::Segment;
use super::format::section;

/// The hashes of a deterministic computation. Two replicas have diverged if equal inputs gave them different outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaChecksum {
    /// That of a log prefix, or of a segment's documents.
    pub input_hash: u64,
    /// That of the prefix's results, or of the whole segment.
    pub output_hash: u64,
}

impl Segment {
    /// Returns the checksums of the build. The first call reads two blocks per 1,024 rows.
    pub fn load_checksums(&self) -> Result<ReplicaChecksum, Corruption> {
        let compute_checksums = || {
            let mut names = [section::HEADER, section::SYMBOLS, section::RECORDS, section::ROWS].into_iter();
            let hash = names.try_fold(0, |hash, name| self.blocks.get_section(name)?.compute_hash(hash))?;
            let hash = self.chunk_vectors.as_ref().map_or(Ok(hash), |chunks| chunks.vectors.hash_vectors(hash))?;
            let hash = self.get_sparse_slots().map_or(Ok(hash), |table| table.rows.compute_hash(hash))?;
            Ok(ReplicaChecksum {
                // Around the rise to version 5, replicas may build the same rows with and without the copy.
                input_hash: self.vectors.hash_vectors(hash)? ^ u64::from(self.blocks.has_directory_copy()),
                output_hash: self.blocks.get_content_hash() as u64,
            })
        };
        self.checksums.get_or_init(compute_checksums).clone()
    }
}
