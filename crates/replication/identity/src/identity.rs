//! What a data directory knows about itself and its cluster.

use std::collections::BTreeMap;

use raftsearch_model::FormatVersion;
use raftsearch_runtime::{FileIdentity, Runtime};
use raftsearch_transport::NodeId;
use raftsearch_wal::Sequence;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::BootstrapRecord;
use crate::adopted_addresses::Adoptions;
use crate::directory_state::AddressHistory;
use crate::history::{BootId, History, Watermark};
use crate::incarnation::Incarnation;

/// How many of a peer's disks keep their watermark, in case an earlier disk returns.
const MAX_DISKS_PER_PEER: usize = 8;

/// The content of the identity files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub node_id: NodeId,
    pub history: History,
    /// The identity file when peers last accepted this disk. Another value shows that the directory is a copy.
    pub file_identity: FileIdentity,
    /// The disk has lost state. The next start quarantines its data.
    pub is_rejected: bool,
    /// False if the directory held data of an unknown cluster.
    pub may_found: bool,
    /// The log contains every record from this sequence on.
    pub released_below: Sequence,
    pub bootstrap_record: Option<BootstrapRecord>,
    /// Every founder has stored `bootstrap record`, so it is final.
    pub is_confirmed: bool,
    /// The other nodes' advertised addresses.
    pub addresses: BTreeMap<NodeId, String>,
    /// For each peer, one watermark per disk, most recently seen last.
    pub watermarks: BTreeMap<NodeId, Vec<Watermark>>,
    /// The version of the identity files, and the highest that the data may have.
    #[serde(skip)]
    pub disk_version: FormatVersion,
    /// A lower bound of the cluster version, and at most `disk_version`.
    #[serde(skip)]
    pub cluster_version: FormatVersion,
    #[serde(skip)]
    pub address_history: AddressHistory,
    #[serde(skip)]
    pub incarnation: Incarnation,
    #[serde(skip)]
    pub adoptions: Adoptions,
    /// See [`crate::NodeIdentity::has_copied_files`]. It is stored from version 6 on.
    #[serde(skip)]
    pub has_copied_files: bool,
}

impl Identity {
    pub fn new(runtime: &Runtime, node_id: NodeId, file_identity: FileIdentity) -> Self {
        Self {
            node_id,
            history: History::new(generate_id(runtime)),
            file_identity,
            is_rejected: false,
            may_found: true,
            released_below: 1,
            bootstrap_record: None,
            is_confirmed: false,
            addresses: BTreeMap::new(),
            watermarks: BTreeMap::new(),
            disk_version: FormatVersion::V1,
            cluster_version: FormatVersion::V1,
            address_history: AddressHistory::default(),
            incarnation: Incarnation::default(),
            adoptions: Adoptions::new(),
            has_copied_files: false,
        }
    }

    /// Returns the value of an identity file of `disk_version`.
    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        let bootstrap_record_version = self
            .bootstrap_record
            .as_ref()
            .map_or(FormatVersion::V1, |bootstrap_record| bootstrap_record.format_version);
        match self.disk_version {
            FormatVersion::V1 => postcard::to_stdvec(self),
            FormatVersion::V2 => postcard::to_stdvec(&(self, self.cluster_version, bootstrap_record_version)),
            FormatVersion::V3 | FormatVersion::V4 => {
                postcard::to_stdvec(&(self, self.cluster_version, bootstrap_record_version, &self.address_history))
            }
            FormatVersion::V5 | FormatVersion::V6 => postcard::to_stdvec(&(
                self,
                self.cluster_version,
                bootstrap_record_version,
                &self.address_history,
                &self.incarnation,
                &self.adoptions,
            ))
            .and_then(|bytes| match self.disk_version {
                FormatVersion::V5 => Ok(bytes),
                _ => postcard::to_extend(&self.has_copied_files, bytes),
            }),
        }
    }

    pub fn decode(disk_version: FormatVersion, value: &[u8]) -> postcard::Result<Self> {
        if disk_version == FormatVersion::V1 {
            return postcard::from_bytes(value);
        }
        let ((identity, cluster_version, format_version), rest) = postcard::take_from_bytes::<(Self, _, _)>(value)?;
        let (address_history, rest) = take_optional(rest)?;
        let (incarnation, rest) = take_optional(rest)?;
        let (adoptions, rest) = take_optional(rest)?;
        let (has_copied_files, _) = take_optional(rest)?;
        let bootstrap_record =
            identity.bootstrap_record.map(|bootstrap_record| BootstrapRecord { format_version, ..bootstrap_record });
        Ok(Self {
            bootstrap_record,
            disk_version,
            cluster_version,
            address_history,
            incarnation,
            adoptions,
            has_copied_files,
            ..identity
        })
    }

    /// Takes a new disk id with an empty log, and keeps what is known about the cluster.
    pub fn replace_disk(&mut self, runtime: &Runtime) {
        self.history = History::new(generate_id(runtime));
        (self.is_rejected, self.has_copied_files) = (false, false);
        self.released_below = 1;
    }

    pub fn get_confirmed_bootstrap_record(&self) -> Option<&BootstrapRecord> {
        self.bootstrap_record.as_ref().filter(|_| self.is_confirmed)
    }

    pub fn get_watermarks(&self, peer: NodeId) -> &[Watermark] {
        self.watermarks.get(&peer).map_or(&[], Vec::as_slice)
    }

    /// Makes `watermark` the newest of `peer`, and returns whether its boot was not the newest already.
    pub fn record_boot(&mut self, peer: NodeId, watermark: Watermark) -> bool {
        let watermarks = self.watermarks.entry(peer).or_default();
        if watermarks.last().is_some_and(|newest| newest.boot_id == watermark.boot_id) {
            return false;
        }
        let same_boot = watermarks.iter().find(|stored| stored.boot_id == watermark.boot_id);
        let sequence = same_boot.map_or(0, |stored| stored.sequence).max(watermark.sequence);
        watermarks.retain(|stored| stored.disk_id != watermark.disk_id);
        if watermarks.len() == MAX_DISKS_PER_PEER {
            watermarks.remove(0);
        }
        watermarks.push(Watermark { sequence, ..watermark });
        true
    }

    /// Raises the watermark of a recorded boot of `peer` to `sequence`, and returns whether it changed.
    pub fn advance_watermark(&mut self, peer: NodeId, boot_id: BootId, sequence: Sequence) -> bool {
        let mut watermarks = self.watermarks.get_mut(&peer).into_iter().flatten();
        let stored = watermarks.find(|stored| stored.boot_id == boot_id && stored.sequence < sequence);
        stored.map(|stored| stored.sequence = sequence).is_some()
    }
}

/// Decodes a value that a later version has appended, or returns its default if `bytes` is empty.
pub(crate) fn take_optional<T: DeserializeOwned + Default>(bytes: &[u8]) -> postcard::Result<(T, &[u8])> {
    if bytes.is_empty() { Ok((T::default(), bytes)) } else { postcard::take_from_bytes(bytes) }
}

/// Returns a random id other than 0.
pub(crate) fn generate_id(runtime: &Runtime) -> u64 {
    runtime.random.generate_u64().max(1)
}
