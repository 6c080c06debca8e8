//! Checks that no replica takes back a durable vote.
//!
//! A forgotten vote elects two leaders only if a second candidate of the same term asks after the restart. That is too
//! rare to wait for, so the votes themselves are compared.

use std::collections::BTreeMap;

use raftsearch_multiraft::{GroupId, ReplicaId};

use crate::Cluster;

/// The last observed term and vote of each replica on one disk.
pub(crate) type Votes = BTreeMap<(GroupId, ReplicaId), (u64, ReplicaId)>;

impl Cluster {
    /// Reports each replica whose term has fallen, or whose vote has changed within a term.
    pub(crate) fn check_votes(&self) {
        for member in self.list_members() {
            let mut votes = member.votes.borrow_mut();
            // A damaged WAL may have lost its end, which the node learns only from its peers.
            if member.is_damaged.get() {
                votes.clear();
            }
            for replica in self.list_replicas(&member) {
                let (group, (term, vote)) = (replica.get_group(), replica.get_durable_vote());
                if term > 0
                    && let Some((old_term, old_vote)) = votes.insert((group, replica.get_replica_id()), (term, vote))
                    && (term < old_term || (term == old_term && old_vote != 0 && vote != old_vote))
                {
                    let change = format!("from {old_vote} in term {old_term} to {vote} in term {term}");
                    self.report_violation(
                        "vote",
                        format!("node {} changed its vote in group {group} {change}", member.id),
                    );
                }
            }
        }
    }
}
