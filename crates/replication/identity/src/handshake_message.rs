//! The message of the handshake. The request and the response have the same form.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use raftsearch_transport::NodeId;
use serde::{Deserialize, Serialize};

use crate::adopted_addresses::Adoptions;
use crate::history::{BootId, History, Watermark};
use crate::identity::take_optional;
use crate::incarnation::Incarnation;
use crate::version::VersionRange;
use crate::{BootstrapRecord, ClusterId};

/// How far a node has got in founding or joining a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClusterStatus {
    /// It has no final bootstrap record. `founders` is empty on a node that can only join.
    Forming { initial_members: Vec<NodeId>, proposal: Option<BootstrapRecord> },
    /// It belongs to this cluster for good.
    Member(ClusterId),
}

/// What a member tells a node that asks for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterDescription {
    pub bootstrap_record: BootstrapRecord,
    /// Every node that the sender knows, but itself.
    pub addresses: BTreeMap<NodeId, String>,
    /// The nodes that the sender knows to have left the cluster.
    pub departed_peers: BTreeSet<NodeId>,
}

/// The part of a handshake message that is sent from cluster version 5 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HandshakeExtension {
    pub incarnation: Incarnation,
    /// The cluster's addresses before it moved as a whole.
    pub original_addresses: BTreeSet<String>,
    /// The operator has adopted the sender's directory at its address.
    pub is_adopted: bool,
    pub adoptions: Adoptions,
}

/// What a node says about itself and about the recipient. Everything in it is durable when it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HandshakeMessage {
    pub sender: NodeId,
    pub address: String,
    pub history: History,
    pub status: ClusterStatus,
    pub needs_description: bool,
    pub description: Option<ClusterDescription>,
    /// `None` in a request to a seed address.
    pub recipient: Option<NodeId>,
    /// What the sender has stored of the recipient's disks.
    pub recipient_watermarks: Vec<Watermark>,
    /// The recipient's boot whose Raft frames the sender accepts.
    pub verified_boot: Option<BootId>,
    /// `None` from a release of version 1.
    #[serde(skip)]
    pub versions: Option<VersionRange>,
    /// The addresses that the sender knows nodes to have left. It is sent from cluster version 4 on.
    #[serde(skip)]
    pub former_addresses: BTreeSet<String>,
    #[serde(skip)]
    pub extension: HandshakeExtension,
}

impl HandshakeMessage {
    /// Returns whether the sender runs on a copied or moved directory that not every member has checked yet.
    pub fn is_from_waiting_copy(&self) -> bool {
        self.needs_description && matches!(self.status, ClusterStatus::Member(_))
    }

    /// Returns whether the reply needs the description. An adopted directory learns from it which members it waits for.
    pub fn requests_description(&self) -> bool {
        self.needs_description || self.extension.is_adopted
    }

    pub fn encode(&self) -> Bytes {
        match self.versions {
            Some(versions) if self.extension != HandshakeExtension::default() => {
                postcard::to_stdvec(&(self, versions, &self.former_addresses, &self.extension))
            }
            Some(versions) if self.former_addresses.is_empty() => postcard::to_stdvec(&(self, versions)),
            Some(versions) => postcard::to_stdvec(&(self, versions, &self.former_addresses)),
            None => postcard::to_stdvec(self),
        }
        .expect("a handshake message has no value that postcard refuses")
        .into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut message, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        if !rest.is_empty() {
            let (versions, rest) = postcard::take_from_bytes(rest).ok()?;
            message.versions = Some(versions);
            let (former_addresses, rest) = take_optional(rest).ok()?;
            (message.former_addresses, message.extension) = (former_addresses, take_optional(rest).ok()?.0);
        }
        let format_version = message.get_founding_version();
        if let ClusterStatus::Forming { proposal: Some(bootstrap_record), .. } = &mut message.status {
            bootstrap_record.format_version = format_version;
        }
        if let Some(description) = &mut message.description {
            description.bootstrap_record.format_version = format_version;
        }
        Some(message)
    }
}
