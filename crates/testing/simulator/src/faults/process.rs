//! Crashes, pauses and clock jumps.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_node::Node;
use raftsearch_simulation::{Exit, Host};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::FaultInjector;
use crate::SimulatedNode;
use crate::convergence::PROGRESS_TIMEOUT;
use crate::scenario::choose;

impl FaultInjector<'_> {
    /// Stops `members` at one instant. Each stays down for a time of its own.
    pub(super) async fn stop_members(&self, members: &[Rc<SimulatedNode>], stop: fn(&Host)) {
        members.iter().for_each(|member| stop(&member.host));
        join_all(members.iter().map(|member| self.cluster.keep_stopped(member, self.sleep_during_fault()))).await;
    }

    pub(super) async fn stop_member(&self, member: &Rc<SimulatedNode>, stop: fn(&Host)) {
        self.stop_members(std::slice::from_ref(member), stop).await;
    }

    /// Restarts a node before its peers' timers and its own last frames have expired.
    pub(super) fn restart_instantly(&self, member: &SimulatedNode) -> bool {
        let is_running = member.host.is_running();
        if is_running {
            choose(&mut self.cluster.get_generator(), &[Host::kill, Host::cut_power])(&member.host);
            member.start();
        }
        is_running
    }

    pub(super) async fn restart_gracefully(&self, member: &Rc<SimulatedNode>) {
        member.call(PROGRESS_TIMEOUT, |node: Node| async move { node.shutdown().await }).await;
        self.stop_member(member, Host::kill).await;
    }

    /// Crashes the process inside a WAL append, a build, a checkpoint, a snapshot installation or a start.
    pub(super) async fn crash_at_disk_operation(&self, member: &SimulatedNode) -> bool {
        let (operation_count, path_substring, exit) = {
            let generator = &mut *self.cluster.get_generator();
            let path_substring = choose(generator, &["", "/wal", "/identity", "/groups", "/groups", "/groups"]);
            (generator.random_range(0..30), path_substring, choose(generator, &[Exit::Killed, Exit::PowerLoss]))
        };
        member.host.get_disk().schedule_crash(operation_count, path_substring, exit);
        let has_crashed =
            self.cluster.simulation.wait_until(Duration::from_secs(1), || !member.host.is_running()).await;
        !member.host.get_disk().cancel_crash() && has_crashed
    }

    pub(super) async fn pause_process(&self, member: &SimulatedNode) {
        member.host.pause();
        self.stall_member(member, || member.host.resume()).await;
    }

    /// Pauses one dedicated thread while the rest of the process runs.
    pub(super) async fn pause_thread(&self, member: &SimulatedNode) -> bool {
        let Some(name) = member.host.list_thread_names().choose(&mut self.cluster.get_generator()).cloned() else {
            return false;
        };
        member.host.set_thread_paused(&name, true);
        self.sleep_during_fault().await;
        member.host.set_thread_paused(&name, false);
        true
    }

    pub(super) async fn starve_process(&self, member: &SimulatedNode) {
        let (probability, max_delay_ms) =
            choose(&mut self.cluster.get_generator(), &[(0.5, 2), (0.2, 20), (0.02, 400)]);
        let max_delay = Duration::from_millis(max_delay_ms);
        member.host.set_task_delay(probability, max_delay);
        self.stall_member(member, || member.host.set_task_delay(0.0, Duration::ZERO)).await;
        // Tasks that were delayed last are still waiting.
        member.stalls.count_during(self.cluster.simulation.sleep(max_delay)).await;
    }

    /// Moves the wall clock by up to a day in either direction, and the monotonic clock forward by up to 3 seconds.
    pub(super) async fn move_clocks(&self, member: &SimulatedNode) {
        const DAY_MS: i64 = 86_400_000;
        member.host.set_wall_clock_offset_ms(self.cluster.get_generator().random_range(-DAY_MS..=DAY_MS));
        member
            .stalls
            .count_during(async { member.host.advance_monotonic_clock(self.cluster.sample_millis(0..=3000)) })
            .await;
    }

    async fn stall_member(&self, member: &SimulatedNode, end_stall: impl FnOnce()) {
        member.stalls.count_during(self.sleep_during_fault()).await;
        end_stall();
    }
}
