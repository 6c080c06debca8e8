//! Counts the votes on one shard's hits.

use raftsearch_model::{LogIndex, NodeId};
use smallvec::SmallVec;

use crate::protocol::{Check, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The votes so far decide nothing.
    Open,
    /// A majority of one configuration knows no later write, so none was committed when the search began.
    Current,
    /// A later write is committed at or before this index.
    Stale(LogIndex),
    /// Only the leader can tell.
    Undecided,
}

pub(super) struct Tally {
    pub check: Check,
    /// The nodes that were sent the check. Each is asked once, so no vote counts twice.
    pub asked_nodes: SmallVec<[NodeId; 4]>,
    pub verdict: Verdict,
    /// The configuration index of each `Current` vote.
    configuration_indexes: SmallVec<[LogIndex; 4]>,
}

impl Tally {
    pub fn new(check: Check) -> Self {
        Self { check, asked_nodes: SmallVec::new(), verdict: Verdict::Open, configuration_indexes: SmallVec::new() }
    }

    pub fn add_vote(&mut self, vote: Vote) {
        if self.verdict != Verdict::Open {
            return;
        }
        match vote {
            Vote::Current { configuration_index, voter_count } => {
                self.configuration_indexes.push(configuration_index);
                let vote_count =
                    self.configuration_indexes.iter().filter(|&&index| index == configuration_index).count();
                if vote_count * 2 > voter_count as usize {
                    self.verdict = Verdict::Current;
                }
            }
            Vote::Stale { applied_index } => self.verdict = Verdict::Stale(applied_index),
            Vote::Undecided => self.verdict = Verdict::Undecided,
            Vote::Abstain => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_votes(votes: &[Vote]) -> Verdict {
        let mut tally = Tally::new(Check { shard: 0, position: 5, ids: SmallVec::new() });
        votes.iter().for_each(|&vote| tally.add_vote(vote));
        tally.verdict
    }

    #[test]
    fn five_voters_need_three_votes() {
        let vote = Vote::Current { configuration_index: 1, voter_count: 5 };
        assert_eq!(count_votes(&[vote, Vote::Abstain, vote]), Verdict::Open);
        assert_eq!(count_votes(&[vote, vote, vote]), Verdict::Current);
    }

    #[test]
    fn votes_of_different_configurations_form_no_majority() {
        let votes = [1, 9].map(|configuration_index| Vote::Current { configuration_index, voter_count: 3 });
        assert_eq!(count_votes(&votes), Verdict::Open);
    }

    #[test]
    fn one_conflict_outweighs_a_minority() {
        let vote = Vote::Current { configuration_index: 1, voter_count: 3 };
        assert_eq!(count_votes(&[vote, Vote::Stale { applied_index: 8 }, vote]), Verdict::Stale(8));
        assert_eq!(count_votes(&[vote, Vote::Undecided, vote]), Verdict::Undecided);
    }
}
