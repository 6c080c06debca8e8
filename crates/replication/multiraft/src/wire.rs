//! The messages between replicas, and their encoding.
//!
//! A frame is the sender's watermark, a version byte, a status byte and any number of `postcard` envelopes. From cluster
//! version 5 on, the version byte has one more status bit. No byte from the network
//! reaches the protobuf parser of `raft-rs`.

use anyhow::{Context, ensure};
use bytes::Bytes;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Message, MessageType};
use raftsearch_identity::WATERMARK_BYTES;
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_transport::ServiceId;
use serde::{Deserialize, Serialize};

use crate::jump::decode_jump;
use crate::log::LogEntry;
use crate::{Configuration, GroupId, ReplicaId};

pub(crate) const FRAME_SERVICE: ServiceId = 1;
pub(crate) const SNAPSHOT_SERVICE: ServiceId = 2;
pub(crate) const WIRE_VERSION: u8 = 1;
const HUNG_DISK_BIT: u8 = 128;
pub(crate) const FRAME_HEADER_BYTES: usize = WATERMARK_BYTES + 2;

/// Indexes and terms stay below this, so that arithmetic on received values cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;

/// The health that a node reports in each frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReportedHealth {
    /// The node is stopping, or its disk is slow or full.
    pub declines_leadership: bool,
    pub is_disk_full: bool,
    /// The node must checkpoint or merge before it has space for more bulk writes. Version 1 ignores this bit.
    pub delays_bulk_writes: bool,
    /// An append or a read has not ended for so long that writes must not wait for it. It is sent from cluster version 5 on.
    pub is_disk_hung: bool,
}

/// The start of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameHeader {
    pub watermark: [u8; WATERMARK_BYTES],
    pub health: ReportedHealth,
    /// Whether the sender's next frame may take the idle interval instead of one tick.
    pub is_idle: bool,
    /// Whether the sender has lately received no frame from the recipient.
    pub is_receiving_no_frames: bool,
    /// Whether the recipient must answer with a frame at once, even if it is idle.
    pub is_probe: bool,
    /// Whether reads wait for the sender's cores. Version 1 ignores this bit.
    pub has_read_backlog: bool,
    /// Whether the frame completes the entries of the sender's new round. It is set from cluster version 4 on.
    pub announces_round: bool,
}

impl FrameHeader {
    /// Overwrites the first [`FRAME_HEADER_BYTES`] of `frame`.
    pub fn encode_into(&self, frame: &mut [u8]) {
        frame[..WATERMARK_BYTES].copy_from_slice(&self.watermark);
        frame[WATERMARK_BYTES] = WIRE_VERSION | if self.health.is_disk_hung { HUNG_DISK_BIT } else { 0 };
        frame[WATERMARK_BYTES + 1] = u8::from(self.health.declines_leadership)
            | u8::from(self.health.is_disk_full) << 1
            | u8::from(self.is_idle) << 2
            | u8::from(self.is_receiving_no_frames) << 3
            | u8::from(self.is_probe) << 4
            | u8::from(self.health.delays_bulk_writes) << 5
            | u8::from(self.has_read_backlog) << 6
            | u8::from(self.announces_round) << 7;
    }

    /// Returns the header and the encoded envelopes.
    pub fn decode(frame: &[u8]) -> anyhow::Result<(Self, &[u8])> {
        let (&watermark, rest) = frame.split_first_chunk().context("the frame is shorter than a watermark")?;
        let (&[version, status], envelopes) = rest.split_first_chunk().context("the frame has no version")?;
        let (version, is_disk_hung) = (version & !HUNG_DISK_BIT, version & HUNG_DISK_BIT != 0);
        ensure!(version == WIRE_VERSION, "the frame has version {version}, expected {WIRE_VERSION}");
        let health = ReportedHealth {
            declines_leadership: status & 1 != 0,
            is_disk_full: status & 2 != 0,
            delays_bulk_writes: status & 32 != 0,
            is_disk_hung,
        };
        let [is_idle, is_receiving_no_frames, is_probe, has_read_backlog, announces_round] =
            [4, 8, 16, 64, 128].map(|bit| status & bit != 0);
        Ok((
            Self { watermark, health, is_idle, is_receiving_no_frames, is_probe, has_read_backlog, announces_round },
            envelopes,
        ))
    }
}

/// The index and term of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub index: LogIndex,
    pub term: u64,
}

impl Position {
    pub fn is_valid(self) -> bool {
        self.index < MAX_COUNTER && self.term < MAX_COUNTER && (self.index == 0) == (self.term == 0)
    }
}

/// Where a follower gets a snapshot. A leader adds it to the heartbeats for a follower that may not exist yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotAdvice {
    /// The lowest checkpoint index from which the leader's log continues.
    pub min_index: LogIndex,
    /// A node with an up-to-date replica.
    pub source: NodeId,
    /// Whether an existing follower needs the snapshot too, because the leader's log begins after its end.
    pub is_required: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Append {
        previous: Position,
        commit_index: LogIndex,
        entries: Vec<LogEntry>,
    },
    AppendAccepted {
        index: LogIndex,
        commit_index: LogIndex,
    },
    AppendRejected {
        index: LogIndex,
        commit_index: LogIndex,
        hint: Position,
    },
    VoteRequest {
        is_pre_vote: bool,
        is_transfer: bool,
        last: Position,
        commit: Position,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        commit: Position,
    },
    TimeoutNow,
    /// Confirms the leadership for a ReadIndex request.
    ReadProbe {
        context: u64,
    },
    ReadProbeResponse {
        context: u64,
    },
    /// Sent in each tick of the group.
    Heartbeat {
        commit: Position,
        snapshot: Option<SnapshotAdvice>,
    },
    /// A heartbeat that needs no response, sent whenever the commit index advances.
    CommitNotice {
        commit: Position,
    },
    HeartbeatResponse {
        commit: Position,
        is_ready: bool,
    },
    /// Asks whichever replica leads the group whether the sender was removed.
    RemovalInquiry,
    Removed,
    /// The group's replicas have committed different entries at one index.
    Halt,
    /// Answers a pre-vote request for a replica that the node does not have.
    ReplicaAbsent,
    /// It replaces the [`Self::VoteResponse`] that grants a pre-vote.
    PreVoteGrant {
        commit: Position,
        /// The other voters that may still answer the sender, although they may not answer the candidate.
        running_voters: Vec<ReplicaId>,
    },
    /// It replaces the [`Self::VoteResponse`] with which a replica on copied files grants a vote. It needs version 6.
    CopyVoteGrant {
        commit: Position,
    },
}

/// One message between two replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub group: GroupId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub body: Body,
}

impl Envelope {
    pub fn encode_into(&self, frame: &mut Vec<u8>) {
        postcard::to_io(self, frame).expect("writing to a vector cannot fail");
    }

    /// Removes the first envelope from `input`.
    pub fn decode(input: &mut &[u8]) -> anyhow::Result<Self> {
        let (envelope, rest): (Self, _) = postcard::take_from_bytes(input)?;
        *input = rest;
        ensure!(envelope.is_valid(), "a message of group {} has an impossible term or index", envelope.group);
        Ok(envelope)
    }

    /// Checks what `raft-rs` assumes without checking.
    fn is_valid(&self) -> bool {
        let is_body_valid = match &self.body {
            Body::Append { previous, entries, .. } => {
                let terms = || entries.iter().map(|entry| entry.term);
                previous.is_valid()
                    && [previous.term.max(1)].into_iter().chain(terms()).chain([self.term]).is_sorted()
                    && entries.iter().all(|entry| {
                        !entry.is_configuration
                            || Configuration::decode(&entry.data).is_ok()
                            || decode_jump(&entry.data).is_some()
                    })
            }
            Body::AppendAccepted { index, .. } => *index < MAX_COUNTER,
            Body::AppendRejected { index, hint, .. } => *index < MAX_COUNTER && hint.index < MAX_COUNTER,
            Body::VoteRequest { last, commit, .. } => last.is_valid() && commit.is_valid(),
            Body::VoteResponse { commit, .. }
            | Body::PreVoteGrant { commit, .. }
            | Body::CopyVoteGrant { commit }
            | Body::Heartbeat { commit, .. }
            | Body::CommitNotice { commit }
            | Body::HeartbeatResponse { commit, .. } => commit.is_valid(),
            Body::TimeoutNow | Body::ReadProbe { .. } | Body::ReadProbeResponse { .. } => true,
            Body::RemovalInquiry | Body::Removed | Body::Halt | Body::ReplicaAbsent => return self.from != 0,
        };
        is_body_valid && self.from != 0 && self.from != self.to && (1..MAX_COUNTER).contains(&self.term)
    }

    /// Converts an outgoing message of `raft-rs`. Returns `None` for a kind that is never sent.
    pub fn from_raft(group: GroupId, message: &Message) -> Option<Self> {
        let position = Position { index: message.index, term: message.log_term };
        let commit = Position { index: message.commit, term: message.commit_term };
        let (index, commit_index) = (message.index, message.commit);
        let body = match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.iter().map(LogEntry::from_raft).collect();
                Body::Append { previous: position, commit_index, entries }
            }
            MessageType::MsgAppendResponse if message.reject => {
                let hint = Position { index: message.reject_hint, term: message.log_term };
                Body::AppendRejected { index, commit_index, hint }
            }
            MessageType::MsgAppendResponse => Body::AppendAccepted { index, commit_index },
            kind @ (MessageType::MsgRequestVote | MessageType::MsgRequestPreVote) => Body::VoteRequest {
                is_pre_vote: kind == MessageType::MsgRequestPreVote,
                is_transfer: message.context == CAMPAIGN_TRANSFER,
                last: position,
                commit,
            },
            kind @ (MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse) => {
                let is_pre_vote = kind == MessageType::MsgRequestPreVoteResponse;
                Body::VoteResponse { is_pre_vote, is_granted: !message.reject, commit }
            }
            MessageType::MsgTimeoutNow => Body::TimeoutNow,
            MessageType::MsgHeartbeat => Body::ReadProbe { context: decode_read_context(&message.context)? },
            MessageType::MsgHeartbeatResponse => {
                Body::ReadProbeResponse { context: decode_read_context(&message.context)? }
            }
            _ => return None,
        };
        Some(Self { group, from: message.from, to: message.to, term: message.term, body })
    }

    /// Converts to a message for `raft-rs`. Returns `None` for a kind that the group handles itself.
    pub fn into_raft(self) -> Option<Message> {
        let mut message = Message { from: self.from, to: self.to, term: self.term, ..Message::default() };
        message.msg_type = match self.body {
            Body::Append { previous, commit_index, entries } => {
                (message.index, message.log_term, message.commit) = (previous.index, previous.term, commit_index);
                message.entries = entries
                    .into_iter()
                    .zip(previous.index + 1..)
                    .map(|(entry, index)| entry.into_raft(index))
                    .collect();
                MessageType::MsgAppend
            }
            Body::AppendAccepted { index, commit_index } => {
                (message.index, message.commit) = (index, commit_index);
                MessageType::MsgAppendResponse
            }
            Body::AppendRejected { index, commit_index, hint } => {
                (message.index, message.commit, message.reject) = (index, commit_index, true);
                (message.reject_hint, message.log_term) = (hint.index, hint.term);
                MessageType::MsgAppendResponse
            }
            Body::VoteRequest { is_pre_vote, is_transfer, last, commit } => {
                (message.index, message.log_term) = (last.index, last.term);
                (message.commit, message.commit_term) = (commit.index, commit.term);
                if is_transfer {
                    message.context = Bytes::from_static(CAMPAIGN_TRANSFER);
                }
                if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Body::VoteResponse { is_pre_vote, is_granted, commit } => {
                (message.commit, message.commit_term, message.reject) = (commit.index, commit.term, !is_granted);
                if is_pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            Body::PreVoteGrant { commit, .. } => {
                (message.commit, message.commit_term) = (commit.index, commit.term);
                MessageType::MsgRequestPreVoteResponse
            }
            Body::CopyVoteGrant { commit } => {
                (message.commit, message.commit_term) = (commit.index, commit.term);
                MessageType::MsgRequestVoteResponse
            }
            Body::TimeoutNow => MessageType::MsgTimeoutNow,
            // The commit index stays 0: `raft-rs` panics on a heartbeat that commits past the end of the log.
            Body::ReadProbe { context } => {
                message.context = encode_read_context(context);
                MessageType::MsgHeartbeat
            }
            Body::ReadProbeResponse { context } => {
                message.context = encode_read_context(context);
                MessageType::MsgHeartbeatResponse
            }
            Body::Heartbeat { .. }
            | Body::CommitNotice { .. }
            | Body::HeartbeatResponse { .. }
            | Body::RemovalInquiry
            | Body::Removed
            | Body::Halt
            | Body::ReplicaAbsent => return None,
        };
        Some(message)
    }
}

pub(crate) fn encode_read_context(context: u64) -> Bytes {
    Bytes::copy_from_slice(&context.to_le_bytes())
}

pub(crate) fn decode_read_context(context: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(context.try_into().ok()?))
}
