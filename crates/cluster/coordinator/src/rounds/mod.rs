//! Collects the calls of concurrent searches into one batch per node. See `journal/design/search-batches.md`.
//!
//! A *round* is the batches that leave together. It leaves
//!
//! - at the end of a time slot, if it has the first calls of that slot's searches;
//! - when the searches that one reply has woken have been polled, if it has their next calls;
//! - otherwise when the tasks that were ready have run.
//!
//! Invariant: a call joins only a round that has not been sent, so its node acts later than its search began.

mod mailbox;
mod replies;

use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_admission::NodeHealth;
use raftsearch_model::NodeId;
use raftsearch_runtime::{HashMap, Instant, Runtime};
use tokio::sync::oneshot;

pub(crate) use self::mailbox::{Event, Mailbox};
use crate::Cluster;
use crate::protocol::BatchCall;

/// A round leaves after this time even if a woken search has not been polled.
const MAX_HOLD_TIME: Duration = Duration::from_millis(10);
/// A search joins a round that leaves at most this much later than it would itself.
const MAX_JOINING_DELAY: Duration = Duration::from_millis(2);

/// A round awaits its replies for as long as one of its searches holds this.
pub(crate) type Interest = Arc<oneshot::Sender<()>>;

/// What a round knows of the search that awaits a call.
pub(crate) struct Caller {
    pub mailbox: Arc<Mailbox>,
    /// The search's step, and the call's index in it.
    pub step: u32,
    pub call_index: usize,
    /// See [`raftsearch_admission::StepProgress`].
    pub weight: f32,
    /// The fraction of the collection that the call searches.
    pub share: f64,
    /// How much later than a usual call it may answer, and how long after that it is late.
    pub allowance: Duration,
    pub hedge_delay: Duration,
    /// Whether it is a call of a hedge, beyond the one that the hedge has paid for.
    pub is_unpaid_hedge: bool,
}

/// A call for another node.
pub(crate) struct OutgoingCall {
    pub node: NodeId,
    pub call: BatchCall,
    pub caller: Caller,
}

struct UnsentBatch {
    node: NodeId,
    calls: Vec<BatchCall>,
    callers: Vec<Caller>,
}

/// The calls of a round that has not been sent.
struct Outbox {
    batches: Vec<UnsentBatch>,
    batch_indexes: HashMap<NodeId, usize>,
    interest: Interest,
}

struct Round(Mutex<Option<Outbox>>);

impl Round {
    /// Moves `calls` into the round, unless it has been sent.
    fn add_calls(&self, calls: &mut Vec<OutgoingCall>) -> Option<Interest> {
        let mut outbox = self.0.lock();
        let Outbox { batches, batch_indexes, interest } = outbox.as_mut()?;
        for OutgoingCall { node, call, caller } in calls.drain(..) {
            let index = *batch_indexes.entry(node).or_insert_with(|| {
                batches.push(UnsentBatch { node, calls: Vec::new(), callers: Vec::new() });
                batches.len() - 1
            });
            batches[index].calls.push(call);
            batches[index].callers.push(caller);
        }
        Some(interest.clone())
    }
}

/// A round, and when it leaves.
type ScheduledRound = (Arc<Round>, Instant);

/// A round that waits until this and its clones are dropped.
#[derive(Clone)]
struct HeldRound {
    round: Arc<Round>,
    _hold: Arc<oneshot::Sender<()>>,
}

/// Starts the rounds of one coordinator.
pub(crate) struct Rounds {
    runtime: Runtime,
    cluster: Arc<dyn Cluster>,
    health: Arc<NodeHealth>,
    /// The latest round that waits for no timer, and the latest one that waits for the end of a slot.
    latest_rounds: [Mutex<Option<ScheduledRound>>; 2],
    batches: Counter,
    batched_calls: Counter,
    pub hedges: Counter,
}

impl Rounds {
    pub fn new(runtime: Runtime, cluster: Arc<dyn Cluster>, health: Arc<NodeHealth>) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            cluster,
            health,
            latest_rounds: Default::default(),
            batches: counter!("raftsearch_search_batches_total"),
            batched_calls: counter!("raftsearch_search_batched_calls_total"),
            hedges: counter!("raftsearch_search_hedges_total"),
        })
    }

    /// Moves the `calls` of the search of `mailbox` into a round. A `send_time` is that of the search's time slot.
    pub fn submit_calls(
        self: &Arc<Self>,
        mailbox: &Mailbox,
        calls: &mut Vec<OutgoingCall>,
        send_time: Option<Instant>,
    ) -> Interest {
        if let Some(interest) = mailbox.await_calls(calls).and_then(|held| held.round.add_calls(calls)) {
            return interest;
        }
        let mut latest_round = self.latest_rounds[usize::from(send_time.is_some())].lock();
        let own_time = send_time.unwrap_or_default();
        let timely_round = latest_round.as_ref().filter(|(_, time)| *time <= own_time + MAX_JOINING_DELAY);
        if let Some(interest) = timely_round.and_then(|(round, _)| round.add_calls(calls)) {
            return interest;
        }
        let timer = send_time.map(|send_time| self.runtime.clock.sleep_until(send_time));
        let (round, task) = self.create_round(send_time.is_some(), futures::future::OptionFuture::from(timer));
        let interest = latest_round.insert((round, own_time)).0.add_calls(calls).expect("only its task sends a round");
        drop(latest_round);
        self.runtime.spawn(task);
        interest
    }

    fn start_held_round(self: &Arc<Self>, is_slotted: bool) -> HeldRound {
        let ((hold, release), runtime) = (oneshot::channel::<()>(), self.runtime.clone());
        let wait_for_release = async move { runtime.timeout_at(runtime.now() + MAX_HOLD_TIME, release).await };
        let (round, task) = self.create_round(is_slotted, wait_for_release);
        self.runtime.spawn(task);
        HeldRound { round, _hold: Arc::new(hold) }
    }

    /// Returns a round, and the task that sends it after `trigger`. It `is_slotted` if its searches share a time slot.
    fn create_round<F: Future + Send + 'static>(
        self: &Arc<Self>,
        is_slotted: bool,
        trigger: F,
    ) -> (Arc<Round>, impl Future<Output = ()> + Send + use<F>) {
        let (interest, abandonment) = oneshot::channel();
        let outbox = Outbox { batches: Vec::new(), batch_indexes: HashMap::default(), interest: Arc::new(interest) };
        let (rounds, round) = (self.clone(), Arc::new(Round(Mutex::new(Some(outbox)))));
        (round.clone(), async move {
            trigger.await;
            let batches = round.0.lock().take().map(|outbox| outbox.batches).unwrap_or_default();
            tokio::select! {
                biased;
                _ = abandonment => {}
                () = replies::run_round(&rounds, batches, is_slotted) => {}
            }
        })
    }
}
