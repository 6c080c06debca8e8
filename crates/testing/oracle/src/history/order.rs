//! The relation between real time and each shard's log indexes.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_model::LogIndex;

use super::classes::KeyClasses;
use super::reads::Read;
use super::searches::Search;
use super::writes::{Outcome, Write};
use super::{History, Verdict, ViolationKind};

/// An event's proof about a log index at a time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Evidence {
    time: Duration,
    pub index: LogIndex,
    pub event: usize,
}

/// Bounds on the commit index of one shard over time.
#[derive(Clone, Debug, Default)]
pub(super) struct ShardOrder {
    /// The index was committed by the time. Both ascend.
    commits: Vec<Evidence>,
    /// The index was not yet proposed at the time. Both ascend.
    proposals: Vec<Evidence>,
    /// The indexes of the known writes, ascending.
    used_indexes: Vec<LogIndex>,
    /// The used indexes that only other classes' writes have, each with the event of such a write.
    sibling_indexes: Vec<(LogIndex, usize)>,
}

impl ShardOrder {
    /// Returns the highest index that a response showed to be committed before `time`.
    pub fn get_floor(&self, time: Duration) -> Evidence {
        let count = self.commits.partition_point(|evidence| evidence.time < time);
        self.commits[..count].last().copied().unwrap_or_default()
    }

    /// Returns the highest index that can have been committed at `time`.
    pub fn get_ceiling(&self, time: Duration) -> LogIndex {
        let count = self.proposals.partition_point(|evidence| evidence.time <= time);
        self.proposals.get(count).map_or(LogIndex::MAX, |evidence| evidence.index.saturating_sub(1))
    }

    /// Returns whether an index above `after`, up to `last`, belongs to no known write.
    pub fn has_unused_index(&self, after: LogIndex, last: LogIndex) -> bool {
        let count_up_to = |bound| self.used_indexes.partition_point(|&index| index <= bound) as u64;
        after < last && count_up_to(last) - count_up_to(after) < last - after
    }

    /// Returns the used indexes that the write `event` may share, because only other lines of its request have them.
    pub fn list_shared_indexes(&self, history: &History, event: usize) -> Vec<LogIndex> {
        let siblings = self.sibling_indexes.iter().filter(|&&(_, other)| history.is_same_request(event, other));
        siblings.map(|&(index, _)| index).collect()
    }

    /// Returns whether a known write has an index above `after`, up to `last`.
    pub fn has_used_index(&self, after: LogIndex, last: LogIndex) -> bool {
        self.used_indexes
            .get(self.used_indexes.partition_point(|&index| index <= after))
            .is_some_and(|&index| index <= last)
    }

    /// Sorts the evidence and drops what other evidence implies.
    fn sort_evidence(&mut self) {
        self.commits.sort_by_key(|evidence| evidence.time);
        self.commits.dedup_by(|later, earlier| later.index <= earlier.index);
        self.proposals.sort_by_key(|evidence| std::cmp::Reverse(evidence.time));
        self.proposals.dedup_by(|earlier, later| earlier.index >= later.index);
        self.proposals.reverse();
    }
}

/// Returns the order of each shard, and checks the log index of each write against it.
pub(super) fn build_orders(
    classes: &KeyClasses<'_>,
    writes: &[Write<'_>],
    reads: &[Read<'_>],
    searches: &[Search<'_>],
    verdict: &mut Verdict,
) -> Vec<ShardOrder> {
    let history = classes.history;
    let mut orders = vec![ShardOrder::default(); classes.count_classes()];
    let create_commit = |event: usize, index| Evidence { time: history.events[event].end, index, event };
    let mut located: Vec<_> = writes.iter().filter_map(|write| Some((write.index?, write))).collect();
    located.sort_by_key(|&(index, write)| (write.shard, index));
    // By class and index, the writes that the log has there.
    let mut entries = BTreeMap::<_, Vec<&Write>>::new();
    for &(index, write) in &located {
        for &class in classes.get_log_classes(write.shard, index) {
            orders[class].proposals.push(Evidence { time: write.start, index, event: write.event });
            if write.outcome != Outcome::Unknown {
                orders[class].commits.push(Evidence { time: write.end, index, event: write.event });
            }
        }
        for class in classes.list_unsplit_classes(write.shard, index) {
            entries.entry((class, index)).or_default().push(write);
        }
    }
    for (&(class, index), writes) in &entries {
        let order = &mut orders[class as usize];
        order.used_indexes.push(index);
        // Writes of different requests at one index are reported below.
        order.sibling_indexes.extend(writes.iter().all(|it| it.shard != class).then_some((index, writes[0].event)));
    }
    for read in reads.iter().filter(|read| read.position.is_none()) {
        let Some(document) = read.document else { continue };
        for &class in classes.get_log_classes(classes.get_class(read.key), document.version) {
            orders[class].commits.push(create_commit(read.event, document.version));
        }
    }
    for search in searches {
        for (order, position) in orders.iter_mut().zip(&search.positions) {
            order.commits.extend(position.map(|index| create_commit(search.event, index)));
        }
    }
    orders.iter_mut().for_each(ShardOrder::sort_evidence);

    for &(index, write) in &located {
        let floor = orders[write.shard as usize].get_floor(write.start);
        // One request has a write for each of the classes that a later split separates.
        let mut earlier = entries[&(write.shard, index)].iter().take_while(|other| !std::ptr::eq(**other, write));
        let cause = match earlier
            .find(|other| other.shard == write.shard || !history.is_same_request(other.event, write.event))
        {
            Some(other) => format!("so has event {}", other.event),
            _ if index <= floor.index => format!("event {} saw index {} before it began", floor.event, floor.index),
            _ => continue,
        };
        let message = format!("the write has index {index} in shard {}, but {cause}", write.shard);
        verdict.report(ViolationKind::WriteOrder, write.event, message);
    }
    orders
}
