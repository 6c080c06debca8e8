//! Passes replies from rounds to a search, and wakes the search only when it can do something with them.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use raftsearch_admission::StepProgress;
use raftsearch_runtime::Instant;

use super::{Caller, HeldRound, OutgoingCall};
use crate::protocol::{Answer, Reply};

/// A larger reply is passed on at once, so that its search reserves memory for it.
const MAX_UNRESERVED_REPLY_BYTES: usize = 64 << 10;

/// What has become of a call.
pub(crate) enum Event {
    Replied {
        call_index: usize,
        reply: Reply,
        /// See [`Reply::estimate_byte_count`].
        byte_count: usize,
        sent_at: Instant,
        received_at: Instant,
        /// Whether the reply completes half of the step's work.
        is_median: bool,
    },
    /// The call at this index is late, and its work should go to other replicas. It may still get a reply.
    Hedged(usize),
}

#[derive(Default)]
struct State {
    /// The events of other steps are dropped.
    step: u32,
    events: VecDeque<Event>,
    progress: StepProgress,
    /// The calls without a reply that are not hedged.
    awaited_count: usize,
    wakes_for_each_reply: bool,
    waker: Option<Waker>,
    /// The round that waits for the search's next calls, from its wake until the end of its next poll.
    held_round: Option<HeldRound>,
}

/// The events of one search.
#[derive(Default)]
pub(crate) struct Mailbox(Mutex<State>);

impl Mailbox {
    /// Starts a step whose calls leave at `start`, and returns its number.
    pub fn begin_step(&self, start: Instant) -> u32 {
        let mut state = self.0.lock();
        (state.progress, state.awaited_count, state.wakes_for_each_reply) = (StepProgress::new(start), 0, false);
        state.step
    }

    pub fn end_step(&self) {
        let mut state = self.0.lock();
        state.step += 1;
        let _unread = (std::mem::take(&mut state.events), state.waker.take());
        drop(state);
    }

    /// States that the step may end without the replies to some of its calls.
    pub fn wake_for_each_reply(&self) {
        self.0.lock().wakes_for_each_reply = true;
    }

    /// Applies `update` to the progress of the current step.
    pub fn update_progress<T>(&self, update: impl FnOnce(&mut StepProgress) -> T) -> T {
        update(&mut self.0.lock().progress)
    }

    /// Counts `calls` as sent, and returns the round that waits for them, if one does.
    pub(super) fn await_calls(&self, calls: &[OutgoingCall]) -> Option<HeldRound> {
        let mut state = self.0.lock();
        state.awaited_count += calls.len();
        calls.iter().for_each(|call| state.progress.record_call(call.caller.weight));
        state.held_round.take()
    }

    /// Returns whether the step of `caller` has stragglers at `now`, or `None` if it has ended.
    pub(super) fn has_stragglers(&self, caller: &Caller, now: Instant) -> Option<bool> {
        let state = self.0.lock();
        (state.step == caller.step).then(|| state.progress.has_stragglers(now))
    }

    pub fn poll_event(&self, context: &Context) -> Poll<Event> {
        let mut state = self.0.lock();
        let event = state.events.pop_front();
        if event.is_none() {
            state.waker = Some(context.waker().clone());
        }
        event.map_or(Poll::Pending, Poll::Ready)
    }

    /// Adds the reply to the call of `caller`. Returns whether the search should be woken.
    pub(super) fn add_reply(
        &self,
        caller: &Caller,
        is_hedged: bool,
        reply: Reply,
        sent_at: Instant,
        received_at: Instant,
    ) -> bool {
        let byte_count = reply.estimate_byte_count();
        let is_usual = match &reply.result {
            Ok(Answer::Search(views, _)) => views.omissions.is_empty(),
            result => result.is_ok(),
        };
        let mut state = self.0.lock();
        if state.step != caller.step {
            return false;
        }
        let (call_index, is_median) = (caller.call_index, state.progress.record_response(caller.weight, received_at));
        let capacity = state.awaited_count;
        state.events.reserve(capacity);
        state.events.push_back(Event::Replied { call_index, reply, byte_count, sent_at, received_at, is_median });
        state.awaited_count -= usize::from(!is_hedged);
        state.wakes_for_each_reply |= is_hedged;
        state.awaited_count == 0 || state.wakes_for_each_reply || !is_usual || byte_count > MAX_UNRESERVED_REPLY_BYTES
    }

    /// Adds an [`Event::Hedged`]. Returns whether the search should be woken.
    pub(super) fn add_hedge(&self, caller: &Caller) -> bool {
        let mut state = self.0.lock();
        let is_current = state.step == caller.step;
        if is_current {
            state.events.push_back(Event::Hedged(caller.call_index));
            state.awaited_count -= 1;
        }
        is_current
    }

    /// Wakes the search if it waits for events. `next_round` then waits for its next calls.
    pub(super) fn wake_search(&self, next_round: Option<&HeldRound>) {
        let mut state = self.0.lock();
        let Some(waker) = state.waker.take() else { return };
        let _previous_round = std::mem::replace(&mut state.held_round, next_round.cloned());
        drop(state);
        waker.wake();
    }

    /// Lets the round leave that waits for this search.
    pub fn release_round(&self) {
        let _round = self.0.lock().held_round.take();
    }

    /// Runs `search`. Whatever it waits for, no round waits for it meanwhile.
    pub async fn run_search<T>(self: Arc<Self>, search: impl Future<Output = T>) -> T {
        let mut search = pin!(search);
        poll_fn(|context| {
            let result = search.as_mut().poll(context);
            self.release_round();
            result
        })
        .await
    }
}
