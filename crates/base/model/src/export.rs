//! Reading a whole shard as of one log position, for backups.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::{Document, KeyRange, LogIndex, Token};

/// The highest epoch that a collection can be created in. Its versions are still exact as 64-bit floats.
pub const MAX_FIRST_EPOCH: u64 = 4095;

/// Identifies one version of one document within a tenant. Equal ids of two tenants with short, similar names can have one
/// fingerprint. See `journal/bugs/equal-backup-fingerprints.md`.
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
    /// `position` with the id of its leadership.
    pub token: Token,
    /// The prefix of the shard's log that all pages reflect.
    pub position: Token,
    /// The shard's routing keys. Release 0.3.0 omits them.
    pub range: Option<KeyRange>,
    /// The live documents at `position`.
    pub document_count: u64,
    /// The documents of this page.
    pub documents: ExportedDocuments,
    /// The cursor of the next page, or `None` after the last one.
    pub next: Option<String>,
    /// Whether the earlier position is of another collection, which this one cannot have replaced by a reindex or a restore.
    pub is_since_unrelated: bool,
}

/// The most versions of one import. A page of an export exceeds it only to complete a log entry.
pub const MAX_IMPORTED_VERSIONS: usize = 1024;

/// Returns the first 8 bytes of the SHA-256 of `tenant`. Stored data depends on it, so it never changes.
pub fn compute_tenant_digest(tenant: &str) -> u64 {
    let digest = ring::digest::digest(&ring::digest::SHA256, tenant.as_bytes());
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("a SHA-256 has 32 bytes"))
}

/// The external version of a deleted document, which only hashes identify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportedVersion {
    /// The hash of the tenant and the id.
    pub key_hash: u64,
    /// An independent hash of them.
    pub second_hash: u64,
    /// The first 8 bytes of the tenant's SHA-256. Null for a deletion before cluster version 3.
    pub tenant_digest: Option<u64>,
    /// The external version.
    pub external_version: u64,
    /// The log index of the deletion. An import ignores it.
    pub log_index: u64,
}

impl ExportedVersion {
    /// Returns false if the document is known to have another tenant than `tenant`.
    pub fn may_belong_to(&self, tenant: Option<&str>) -> bool {
        self.tenant_digest.zip(tenant).is_none_or(|(digest, tenant)| digest == compute_tenant_digest(tenant))
    }
}

/// A request for a page of the external versions of deleted documents.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VersionExportRequest {
    /// The `cursor` of the previous page.
    pub cursor: Option<String>,
    /// Omits the versions of other tenants. It must be the same on every page.
    pub tenant: Option<String>,
}

/// A page of the external versions of deleted documents.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct VersionPage {
    /// The versions. A document may have several.
    pub versions: Vec<ExportedVersion>,
    /// Continues after this page, also with later deletions.
    pub cursor: String,
    /// If false, the pages cover every deletion that was acknowledged before the request.
    pub has_more: bool,
}

/// External versions for a collection to keep like those of its own deletions.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VersionImport {
    /// At most 1,024 versions of an export.
    pub versions: Vec<ExportedVersion>,
}

/// The start of a copy of all documents of another collection.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CopyRequest {
    /// The only tenant that is copied.
    pub tenant: Option<String>,
}

/// A copy that has begun.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct CopyResponse {
    /// The `copy_generation` of its bulk requests.
    pub copy_generation: u64,
    /// The `copy_token` of its bulk requests, from cluster version 4 on.
    pub copy_token: Option<String>,
}

/// The request header by which a client shows that it knows chunks, so that its puts may remove them.
pub const CLIENT_VERSION_HEADER: &str = "raftsearch-client-version";
