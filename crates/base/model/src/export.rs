//! Reading a whole shard as of one log position, for backups.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::{Document, LogIndex, Token};

/// The highest epoch that a collection can be created in. Its versions are still exact as 64-bit floats.
pub const MAX_FIRST_EPOCH: u64 = 4095;

/// Identifies one version of one document within a collection.
pub type Fingerprint = [u8; 16];

/// Returns the fingerprint of a document's version. Backups depend on it, so it never changes.
pub fn compute_fingerprint(tenant: &str, id: &str, version: LogIndex) -> Fingerprint {
    xxh3_128_with_seed(id.as_bytes(), xxh3_64_with_seed(tenant.as_bytes(), version)).to_le_bytes()
}

/// Some of the documents of an export.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportedDocuments {
    /// The documents that were written after the export's `since`.
    pub changed: Vec<Document>,
    /// The other documents.
    pub unchanged: Vec<Fingerprint>,
}

/// One page of an export. The pages of one export together list each live document once.
#[derive(Clone, Debug, PartialEq)]
pub struct ExportPage {
    /// The prefix of the shard's log that all pages reflect.
    pub position: Token,
    /// The live documents at `position`.
    pub document_count: u64,
    /// The documents of this page.
    pub documents: ExportedDocuments,
    /// The cursor of the next page, or `None` after the last one.
    pub next: Option<String>,
}
