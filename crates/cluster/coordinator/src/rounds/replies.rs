//! Sends a round, passes its replies to their searches, and hedges its late batches.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{SelectAll, StreamExt};
use raftsearch_admission::Hedge;
use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;

use super::{Caller, HeldRound, Mailbox, Rounds, UnsentBatch};
use crate::protocol::{BatchEncoder, Failure, ReplyPart};
use crate::timer::Timer;

/// The searches of a time slot that have their replies wait this long for the others, to share their next round.
const MAX_SHARING_DELAY: Duration = Duration::from_millis(2);
/// So many woken searches are worth waking further workers.
const MIN_BURST_SEARCH_COUNT: usize = 8;

struct AwaitedCall {
    caller: Caller,
    /// It is `None` once the call is hedged.
    late_at: Option<Instant>,
}

struct SentBatch {
    node: NodeId,
    /// By index, the calls without a reply.
    calls: Vec<Option<AwaitedCall>>,
    /// The earliest `late_at` of `calls`.
    late_at: Option<Instant>,
}

impl SentBatch {
    fn update_late_time(&mut self) {
        self.late_at = self.calls.iter().flatten().filter_map(|call| call.late_at).min();
    }
}

struct SentRound<'a> {
    rounds: &'a Arc<Rounds>,
    batches: Vec<SentBatch>,
    sent_at: Instant,
    is_slotted: bool,
    /// The searches that have news.
    ready_searches: Vec<Arc<Mailbox>>,
    /// The next round of the searches that were woken lately, and until when it waits for further ones.
    next_round: Option<(HeldRound, Instant)>,
}

pub(super) async fn run_round(rounds: &Arc<Rounds>, batches: Vec<UnsentBatch>, is_slotted: bool) {
    let Rounds { runtime, cluster, health, .. } = &**rounds;
    let (sent_at, mut encoder, mut parts) = (runtime.now(), BatchEncoder::default(), SelectAll::new());
    rounds.batches.increment(batches.len() as u64);
    let send_batch = |(index, UnsentBatch { node, calls, callers })| {
        rounds.batched_calls.increment(calls.len() as u64);
        health.record_request(node, sent_at + callers.iter().map(|caller| caller.allowance).min().unwrap_or_default());
        // The shards of one late node go to several others, and each of those batches costs as much as the hedge.
        if callers.iter().all(|caller| caller.is_unpaid_hedge) {
            health.charge_hedge();
        }
        parts.push(cluster.send_batch(node, calls, is_slotted, &mut encoder).map(move |part| (index, part)));
        let await_call = |caller: Caller| {
            Some(AwaitedCall { late_at: Some(sent_at + caller.allowance + caller.hedge_delay), caller })
        };
        let mut batch = SentBatch { node, calls: callers.into_iter().map(await_call).collect(), late_at: None };
        batch.update_late_time();
        batch
    };
    let batches = batches.into_iter().enumerate().map(send_batch).collect();
    drop(encoder);
    let mut round = SentRound { rounds, batches, sent_at, is_slotted, ready_searches: Vec::new(), next_round: None };
    let mut timer = Timer::default();
    loop {
        let wake_at = round.get_late_time().into_iter().chain(round.next_round.as_ref().map(|(_, end)| *end)).min();
        tokio::select! {
            biased;
            part = parts.next() => match part {
                Some((index, part)) => round.deliver_part(index, part),
                None => return,
            },
            () = timer.sleep_until(runtime, wake_at.unwrap_or_default()), if wake_at.is_some() => {
                (0..round.batches.len()).for_each(|index| round.hedge_late_calls(index, runtime.now()));
            }
        }
        round.wake_searches();
    }
}

impl SentRound<'_> {
    /// Returns `None` if each call has a reply or is hedged.
    fn get_late_time(&self) -> Option<Instant> {
        self.batches.iter().filter_map(|batch| batch.late_at).min()
    }

    fn deliver_part(&mut self, batch_index: usize, part: ReplyPart) {
        let Rounds { runtime, health, .. } = &**self.rounds;
        let (batch, now) = (&mut self.batches[batch_index], runtime.now());
        let (mut share, mut time_on_node) = (0.0, None);
        for (index, reply) in part.replies {
            let Some(AwaitedCall { caller, late_at }) = batch.calls[index].take() else { continue };
            if !matches!(reply.result, Err(Failure::Lost)) {
                time_on_node = time_on_node.max(Some(reply.durations.queue_time + reply.durations.run_time));
                share += caller.share;
            }
            if caller.mailbox.add_reply(&caller, late_at.is_none(), reply, self.sent_at, now) {
                self.ready_searches.push(caller.mailbox);
            }
        }
        if let Some(time_on_node) = time_on_node {
            health.record_response(batch.node, self.sent_at, now);
            health.record_work(share);
            // The calls' own waits may be for a token, or for their tenant's share.
            if let Some(queue_delay) = part.queue_delay {
                let transit_time = (now - self.sent_at).saturating_sub(time_on_node);
                health.delays.record_batch(batch.node, transit_time + queue_delay, now);
            }
        }
        batch.update_late_time();
    }

    /// Makes one decision on all calls of a batch that are late, and whose searches have got their other replies.
    fn hedge_late_calls(&mut self, batch_index: usize, now: Instant) {
        let Rounds { cluster, health, hedges, .. } = &**self.rounds;
        let batch = &mut self.batches[batch_index];
        if batch.late_at.is_none_or(|late_at| late_at > now) {
            return;
        }
        let (node, is_alive) = (batch.node, cluster.is_node_alive(batch.node));
        let mut exceptions = Vec::new();
        for call in batch.calls.iter_mut().flatten().filter(|call| call.late_at.is_some_and(|it| it <= now)) {
            let Some(has_stragglers) = call.caller.mailbox.has_stragglers(&call.caller, now) else {
                call.late_at = None;
                continue;
            };
            match health.examine_late_call(node, self.sent_at + call.caller.allowance, has_stragglers, now) {
                Hedge::NotBefore(instant) if is_alive => call.late_at = Some(instant),
                _ => exceptions.push(call),
            }
        }
        let hedge = match is_alive && !exceptions.is_empty() {
            true => {
                cluster.probe_node(node);
                health.decide_hedge(node, exceptions.iter().map(|call| call.caller.share).sum(), now)
            }
            false => Hedge::Now,
        };
        for AwaitedCall { caller, late_at } in exceptions {
            *late_at = if let Hedge::NotBefore(instant) = hedge { Some(instant) } else { None };
            if late_at.is_none() && caller.mailbox.add_hedge(caller) {
                hedges.increment(1);
                self.ready_searches.push(caller.mailbox.clone());
            }
        }
        batch.update_late_time();
    }

    fn wake_searches(&mut self) {
        let runtime = &self.rounds.runtime;
        if self.ready_searches.is_empty() && self.next_round.is_none() {
            return;
        }
        let (now, may_wake_more) = (runtime.now(), self.is_slotted && self.get_late_time().is_some());
        if self.next_round.is_none() && (self.ready_searches.len() > 1 || may_wake_more) {
            self.next_round = Some((self.rounds.start_held_round(self.is_slotted), now + MAX_SHARING_DELAY));
        }
        if self.ready_searches.len() >= MIN_BURST_SEARCH_COUNT && self.is_slotted {
            runtime.tasks.expect_bursts();
        }
        for mailbox in self.ready_searches.drain(..) {
            mailbox.wake_search(self.next_round.as_ref().map(|(round, _)| round));
        }
        self.next_round.take_if(|(_, end)| !may_wake_more || *end <= now);
    }
}
