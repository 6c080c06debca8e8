//! Partitions, and the loss, delay, duplication and reordering of frames.

use std::time::Duration;

use raftsearch_simulation::{Host, LinkConditions};

use super::{Fault, FaultInjector};
use crate::SimulatedNode;
use crate::scenario::choose;

impl FaultInjector<'_> {
    /// Cuts links. Their frames are either held until the partition ends or lost.
    pub(super) async fn partition_network(&self, fault: Fault, member: &SimulatedNode) {
        let network = self.cluster.simulation.get_network();
        // TCP never loses a frame of a connection that stays open, so a request may wait for one until its deadline.
        let are_frames_held = self.scenario.expects_availability || self.cluster.sample_event(0.7);
        let cut_link = |source: &Host, target: &Host| match are_frames_held {
            true => network.block_link(source, target),
            false => {
                let conditions = LinkConditions { loss_probability: 1.0, ..LinkConditions::default() };
                network.set_link_conditions(source, target, conditions);
            }
        };
        let (mut first_side, mut second_side) = (vec![member.host.clone()], Vec::new());
        for other in self.cluster.list_members().iter().filter(|other| other.id != member.id) {
            match fault {
                Fault::Partition if self.cluster.sample_event(0.4) => first_side.push(other.host.clone()),
                Fault::PartialPartition if self.cluster.sample_event(0.5) => {}
                _ => second_side.push(other.host.clone()),
            }
        }
        if self.cluster.sample_event(0.5) {
            std::mem::swap(&mut first_side, &mut second_side);
        }
        for (first, second) in first_side.iter().flat_map(|first| second_side.iter().map(move |second| (first, second)))
        {
            cut_link(first, second);
            if fault != Fault::OneWayPartition {
                cut_link(second, first);
            }
        }
        self.sleep_during_fault().await;
        network.heal();
    }

    /// Cuts the link between `member` and one other node. Every third node still reaches all leaders.
    pub(super) async fn cut_one_link(&self, member: &SimulatedNode) {
        let (network, other) = (self.cluster.simulation.get_network(), self.cluster.choose_member());
        network.partition(std::slice::from_ref(&member.host), std::slice::from_ref(&other.host));
        other.faults.count_during(self.sleep_during_fault()).await;
        network.heal();
    }

    /// Loses the frames of `member` that exceed `max_frame_bytes` for a while, unless the scenario allows only one fault at
    /// a time.
    pub async fn lose_large_frames(&self, member: &SimulatedNode, max_frame_bytes: usize) {
        if self.scenario.expects_availability {
            return;
        }
        let (network, _shared) = (self.cluster.simulation.get_network(), self.exclusion.read().await);
        let conditions =
            LinkConditions { max_frame_bytes: Some(max_frame_bytes), ..self.scenario.link_conditions.clone() };
        for other in self.cluster.list_members().iter().filter(|other| other.id != member.id) {
            network.set_link_conditions(&member.host, &other.host, conditions.clone());
        }
        member.faults.count_during(self.sleep_during_fault()).await;
        network.heal();
    }

    pub(super) async fn degrade_network(&self) {
        let conditions = {
            let generator = &mut *self.cluster.get_generator();
            LinkConditions {
                stalls_after_large_frame: false,
                max_frame_bytes: choose(generator, &[None, None, None, Some(300)]),
                latency: Duration::ZERO..=Duration::from_millis(choose(generator, &[1, 1, 10, 100])),
                bytes_per_second: choose(generator, &[None, None, Some(20_000)]),
                loss_probability: choose(generator, &[0.0, 0.01, 0.1, 0.3]),
                duplication_probability: choose(generator, &[0.0, 0.05, 0.3]),
                reorder_probability: choose(generator, &[0.0, 0.05, 0.3]),
                max_reorder_delay: Duration::from_millis(choose(generator, &[5, 50, 1000])),
            }
        };
        let network = self.cluster.simulation.get_network();
        network.set_conditions(conditions);
        self.sleep_during_fault().await;
        network.set_conditions(self.scenario.link_conditions.clone());
    }
}
