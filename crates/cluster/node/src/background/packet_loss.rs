//! Decides whether this node is the cause of packet loss. See `journal/bugs/lossy-node-keeps-leaderships.md`.
//!
//! A node sees only the loss of the packets that it sends, and a lossy link does not show which of its ends is at fault. So
//! the ends tell each other of the loss, and each blames the other if its own remaining links are mostly intact. When the
//! whole network loses packets, no node is blamed, and all keep their leaderships.

use std::collections::BTreeMap;

use raftsearch_model::NodeId;
use raftsearch_multiraft::PacketLoss;
use raftsearch_protocol::health::LossNotice;
use raftsearch_runtime::LinkStatistics;

/// The factor on a link's counts in each round.
const DECAY: f64 = 0.9;
/// A link is lossy if this fraction of its packets is retransmitted, spread over this many of the last 16 rounds. The burst
/// of one outage is shorter.
const MIN_LOSS_RATIO: f64 = 0.015;
const MIN_LOSSY_ROUNDS: u32 = 5;
/// A link is intact if it has lately carried this many packets, and retransmitted less than this fraction.
const MIN_INTACT_PACKETS: f64 = 50.0;
const MAX_INTACT_RATIO: f64 = 0.003;
/// The rounds for which a notice counts, and those for which the node stays lossy after the last evidence.
const NOTICE_ROUNDS: u64 = 3;
const HOLD_ROUNDS: u64 = 15;
/// One peer's blame may be due to their link alone.
const MIN_BLAMING_PEERS: usize = 2;
/// The notices of one round, so that a lossy network gets little further traffic.
const MAX_NOTICES: usize = 16;

#[derive(Default)]
struct Link {
    sent_count: f64,
    retransmitted_count: f64,
    /// One bit for each recent round, set if it had a retransmission.
    lossy_rounds: u16,
    /// The rounds at which the peer's last report of loss, and its last blame, expire.
    report_end_round: u64,
    blame_end_round: u64,
    /// The round at which this node stops blaming the peer.
    own_blame_end_round: u64,
}

impl Link {
    fn has_measured_loss(&self) -> bool {
        self.lossy_rounds.count_ones() >= MIN_LOSSY_ROUNDS
            && self.retransmitted_count >= MIN_LOSS_RATIO * self.sent_count
    }

    fn is_lossy(&self, round: u64) -> bool {
        self.has_measured_loss() || round < self.report_end_round
    }

    fn is_intact(&self, round: u64) -> bool {
        !self.is_lossy(round)
            && self.sent_count >= MIN_INTACT_PACKETS
            && self.retransmitted_count < MAX_INTACT_RATIO * self.sent_count
    }
}

#[derive(Default)]
pub(super) struct LossDetector {
    links: BTreeMap<NodeId, Link>,
    round: u64,
    /// The round at which this node stops counting as lossy.
    loss_end_round: u64,
}

impl LossDetector {
    pub fn record_notice(&mut self, peer: NodeId, notice: LossNotice) {
        let (link, end_round) = (self.links.entry(peer).or_default(), self.round + 1 + NOTICE_ROUNDS);
        link.report_end_round = if notice.is_measured { end_round } else { 0 };
        link.blame_end_round = if notice.blames_recipient { end_round } else { 0 };
    }

    /// Adds one round's `statistics` of all connected peers. Returns the verdict, and the notices to send.
    pub fn finish_round(
        &mut self,
        statistics: &BTreeMap<NodeId, LinkStatistics>,
    ) -> (PacketLoss, Vec<(NodeId, LossNotice)>) {
        self.round += 1;
        self.links.retain(|peer, _| statistics.contains_key(peer));
        for (&peer, counts) in statistics {
            let link = self.links.entry(peer).or_default();
            link.sent_count = link.sent_count * DECAY + f64::from(counts.sent_count);
            link.retransmitted_count = link.retransmitted_count * DECAY + f64::from(counts.retransmitted_count);
            link.lossy_rounds = link.lossy_rounds << 1 | u16::from(counts.retransmitted_count > 0);
        }
        let lossy_links = Vec::from_iter(self.links.iter().filter(|(_, link)| link.is_lossy(self.round)));
        let intact_count = self.links.values().filter(|link| link.is_intact(self.round)).count();
        let blame_count = self.links.values().filter(|link| self.round < link.blame_end_round).count();
        let is_mostly_intact = intact_count >= lossy_links.len();
        if blame_count >= MIN_BLAMING_PEERS && !is_mostly_intact {
            self.loss_end_round = self.round + HOLD_ROUNDS;
        }
        let notices = lossy_links.into_iter().take(MAX_NOTICES).map(|(&peer, link)| {
            (peer, LossNotice { is_measured: link.has_measured_loss(), blames_recipient: is_mostly_intact })
        });
        let notices = Vec::from_iter(notices);
        for (peer, _) in notices.iter().filter(|(_, notice)| notice.blames_recipient) {
            self.links.entry(*peer).or_default().own_blame_end_round = self.round + HOLD_ROUNDS;
        }
        let list_peers = |get_end_round: fn(&Link) -> u64| {
            self.links.iter().filter(|(_, link)| self.round < get_end_round(link)).map(|(&peer, _)| peer).collect()
        };
        let is_local = self.round < self.loss_end_round;
        let successors = if is_local { list_peers(|link| link.blame_end_round) } else { Default::default() };
        (PacketLoss { is_local, successors, blamed_peers: list_peers(|link| link.own_blame_end_round) }, notices)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the nodes that ever count as lossy if, in each of the first `round_count` rounds, the links for which
    /// `is_lossy` holds lose 5 of their 100 packets.
    fn list_lossy_nodes(node_count: u64, round_count: u32, is_lossy: fn(NodeId, NodeId) -> bool) -> Vec<NodeId> {
        let mut detectors = Vec::from_iter((0..node_count).map(|_| LossDetector::default()));
        let mut nodes = std::collections::BTreeSet::new();
        for (round, node) in (0..round_count + 40).flat_map(|round| (0..node_count).map(move |node| (round, node))) {
            let statistics = (0..node_count).filter(|&peer| peer != node).map(|peer| {
                let retransmitted_count = if round < round_count && is_lossy(node, peer) { 5 } else { 0 };
                (peer, LinkStatistics { sent_count: 100, retransmitted_count })
            });
            let (PacketLoss { is_local: has_loss, .. }, notices) =
                detectors[node as usize].finish_round(&statistics.collect());
            notices.into_iter().for_each(|(peer, notice)| detectors[peer as usize].record_notice(node, notice));
            assert!(!has_loss || round < round_count + 35);
            nodes.extend(has_loss.then_some(node));
        }
        Vec::from_iter(nodes)
    }

    #[test]
    fn node_is_lossy_in_either_direction() {
        for node_count in [3, 40] {
            assert_eq!(list_lossy_nodes(node_count, 10, |source, _| source == 1), [1]);
            assert_eq!(list_lossy_nodes(node_count, 10, |_, target| target == 1), [1]);
        }
        assert_eq!(list_lossy_nodes(6, 10, |source, target| source.min(target) < 2), [0, 1]);
    }

    #[test]
    fn no_node_is_lossy_for_a_burst_a_single_link_or_the_whole_network() {
        assert!(list_lossy_nodes(3, 4, |source, target| source == 1 || target == 1).is_empty());
        assert!(list_lossy_nodes(3, 30, |source, target| source + target == 1).is_empty());
        assert!(list_lossy_nodes(5, 30, |_, _| true).is_empty());
    }
}
