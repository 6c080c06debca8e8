//! Deduplicates the attempts of coordinators.

use std::collections::BTreeMap;

use bytes::Bytes;
use raftsearch_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::AttemptId;

/// A session is forgotten once this many other sessions of its node have written since it last did. Its process ended
/// that many restarts ago, so no attempt of it is still in flight.
const SESSIONS_PER_NODE: usize = 8;

/// The outputs that coordinators may still ask for. Its size follows the number of writes in flight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttemptTable {
    /// Each node's sessions, the most recently used last.
    nodes: BTreeMap<NodeId, Vec<Session>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Session {
    id: u64,
    floor: u64,
    /// The outputs of the applied sequence numbers from `floor` up.
    outputs: BTreeMap<u64, Bytes>,
}

/// What a session knows about a sequence number.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum AttemptState {
    New,
    Applied(Bytes),
    /// It is below the floor, so it may have been applied and forgotten.
    Abandoned,
}

impl AttemptTable {
    /// Returns what the table knows about `attempt`, without changing it.
    pub(crate) fn get_state(&self, attempt: &AttemptId) -> AttemptState {
        let session = self.nodes.get(&attempt.node).into_iter().flatten().find(|session| session.id == attempt.session);
        session.map_or(AttemptState::New, |session| session.get_state(attempt.sequence))
    }

    /// Returns the session of `attempt`, after raising its floor.
    pub(crate) fn open_session(&mut self, attempt: &AttemptId) -> &mut Session {
        let sessions = self.nodes.entry(attempt.node).or_default();
        let mut session = match sessions.iter().rposition(|session| session.id == attempt.session) {
            Some(index) => sessions.remove(index),
            None => Session { id: attempt.session, floor: 0, outputs: BTreeMap::new() },
        };
        session.floor = session.floor.max(attempt.floor);
        while let Some(oldest) = session.outputs.first_entry().filter(|oldest| *oldest.key() < session.floor) {
            oldest.remove();
        }
        if sessions.len() == SESSIONS_PER_NODE {
            sessions.remove(0);
        }
        sessions.push_mut(session)
    }
}

impl Session {
    pub(crate) fn get_state(&self, sequence: u64) -> AttemptState {
        match self.outputs.get(&sequence) {
            Some(output) => AttemptState::Applied(output.clone()),
            None if sequence < self.floor => AttemptState::Abandoned,
            None => AttemptState::New,
        }
    }

    pub(crate) fn record_output(&mut self, sequence: u64, output: Bytes) {
        self.outputs.insert(sequence, output);
    }
}
