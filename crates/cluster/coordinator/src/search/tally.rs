//! Counts the votes on one shard's hits.

use raftsearch_model::{LogIndex, NodeId};
use smallvec::SmallVec;

use crate::protocol::Vote;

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
    pub verdict: Verdict,
    /// The node and the configuration index of each `Current` vote.
    votes: SmallVec<[(NodeId, LogIndex); 2]>,
}

impl Tally {
    pub fn new(verdict: Verdict) -> Self {
        Self { verdict, votes: SmallVec::new() }
    }

    /// Returns the nodes that found the hits current.
    pub fn list_voters(&self) -> impl Iterator<Item = NodeId> {
        self.votes.iter().map(|&(node, _)| node)
    }

    /// Counts the vote of `node`, unless that has found the hits current before.
    pub fn add_vote(&mut self, node: NodeId, vote: Vote) {
        if self.verdict != Verdict::Open || self.list_voters().any(|voter| voter == node) {
            return;
        }
        match vote {
            Vote::Current { configuration_index, voter_count } => {
                self.votes.push((node, configuration_index));
                let vote_count = self.votes.iter().filter(|&&(_, index)| index == configuration_index).count();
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
        let mut tally = Tally::new(Verdict::Open);
        (1..).zip(votes).for_each(|(node, &vote)| tally.add_vote(node, vote));
        tally.verdict
    }

    #[test]
    fn second_vote_of_a_node_does_not_count() {
        let (mut tally, vote) = (Tally::new(Verdict::Open), Vote::Current { configuration_index: 1, voter_count: 3 });
        tally.add_vote(7, vote);
        tally.add_vote(7, vote);
        assert_eq!(tally.verdict, Verdict::Open);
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
