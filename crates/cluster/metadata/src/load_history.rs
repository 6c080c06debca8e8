//! What the metadata leader remembers of the shards' loads, and when it acts on them.
//!
//! Four rules keep noise from moving replicas. See `journal/design/placement-by-load.md`.
//! - A shard's CPU use is the median of its last surveys, so a burst does not count. An average would prolong it.
//!   That median is too noisy for the tolerances, so it is replaced by the mean of the recent surveys that are close to it.
//! - Balancing starts only when one node has been beyond a wide tolerance in several consecutive surveys.
//! - It then continues until all nodes are within a narrow tolerance, or no move helps.
//! - A replica that has moved for load stays for [`COOLDOWN_SURVEY_COUNT`] surveys.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use raftsearch_model::{NodeId, Routing};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::HashMap;

use crate::{ClusterState, Collection};

/// The consecutive surveys in which a node must be unbalanced before balancing starts.
const CONFIRMING_SURVEY_COUNT: u32 = 2;
const COOLDOWN_SURVEY_COUNT: u64 = 30;
/// The surveys of which a shard's CPU use is the median, and the fewest on which balancing starts.
const SAMPLE_COUNT: usize = 5;
const MIN_SURVEY_COUNT: u64 = 3;
/// The surveys that refine the median, and the factor within which they must agree with it.
const AVERAGED_SAMPLE_COUNT: usize = 20;
const MAX_SAMPLE_RATIO: f64 = 1.5;

/// Returns whether the shards of `collection` are placed by their loads. Hashed shards are alike, so equal counts balance
/// them exactly, and a measurement would add only noise.
pub fn is_placed_by_load(collection: &Collection) -> bool {
    collection.settings.routing == Routing::Tenant && !collection.is_dropping
}

/// What one shard costs.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ShardLoad {
    /// The CPU time per second, summed over the replicas. Unlike one replica's, it does not depend on the placement.
    pub cores: f64,
    /// The size of one replica.
    pub byte_count: u64,
}

/// The last surveys of one shard.
#[derive(Clone, Debug, Default)]
struct Samples {
    /// The newest first.
    cores: VecDeque<f64>,
    estimate: ShardLoad,
}

impl Samples {
    fn add_sample(&mut self, load: ShardLoad) {
        self.cores.truncate(AVERAGED_SAMPLE_COUNT - 1);
        self.cores.push_front(load.cores);
        let mut newest = Vec::from_iter(self.cores.iter().copied().take(SAMPLE_COUNT));
        let median_index = (newest.len() - 1) / 2;
        let median = *newest.select_nth_unstable_by(median_index, f64::total_cmp).1;
        let range = median / MAX_SAMPLE_RATIO..=median * MAX_SAMPLE_RATIO;
        let close_samples = self.cores.iter().filter(|cores| range.contains(cores));
        let cores = close_samples.clone().sum::<f64>() / close_samples.count().max(1) as f64;
        self.estimate = ShardLoad { cores, ..load };
    }
}

/// The planner's input besides the metadata. Losing it only delays the next move.
#[derive(Clone, Debug, Default)]
pub struct LoadHistory {
    loads: HashMap<GroupId, Samples>,
    survey_count: u64,
    /// The value of `survey_count` at the last review.
    reviewed_survey_count: u64,
    /// For each unbalanced node, the consecutive surveys in which it was so.
    unbalanced_counts: BTreeMap<NodeId, u32>,
    is_balancing: bool,
    /// The `survey_count` at which each recently moved replica may move again.
    cooldown_ends: HashMap<(GroupId, NodeId), u64>,
}

impl LoadHistory {
    /// Adds the `loads` of one survey. A shard of `state` that it lacks keeps its earlier load.
    pub fn record_survey(&mut self, state: &ClusterState, loads: impl IntoIterator<Item = (GroupId, ShardLoad)>) {
        for (group, load) in loads {
            self.loads.entry(group).or_default().add_sample(load);
        }
        let groups = state.collections.values().flat_map(|collection| collection.iter_live_groups());
        self.loads = groups.filter_map(|(group, _)| self.loads.remove_entry(&group)).collect();
        self.survey_count += 1;
        self.cooldown_ends.retain(|_, end| *end > self.survey_count);
    }

    /// Returns the number of surveys so far.
    pub fn get_survey_count(&self) -> u64 {
        self.survey_count
    }

    pub(crate) fn find_load(&self, group: GroupId) -> Option<ShardLoad> {
        self.loads.get(&group).map(|samples| samples.estimate)
    }

    pub(crate) fn is_balancing(&self) -> bool {
        self.is_balancing
    }

    pub(crate) fn needs_review(&self) -> bool {
        self.reviewed_survey_count < self.survey_count
    }

    /// Records for which nodes the last survey shows a useful move. While `has_moving_shards`, those shards may hide one.
    pub(crate) fn record_review(&mut self, unbalanced_nodes: BTreeSet<NodeId>, has_moving_shards: bool) {
        self.reviewed_survey_count = self.survey_count;
        let previous_counts = std::mem::take(&mut self.unbalanced_counts);
        if self.is_balancing {
            self.is_balancing = has_moving_shards || !unbalanced_nodes.is_empty();
        } else {
            let count_surveys = |node| (node, previous_counts.get(&node).map_or(1, |count| count + 1));
            self.unbalanced_counts = unbalanced_nodes.into_iter().map(count_surveys).collect();
            self.is_balancing = self.survey_count >= MIN_SURVEY_COUNT
                && self.unbalanced_counts.values().any(|&count| count >= CONFIRMING_SURVEY_COUNT);
        }
    }

    pub(crate) fn start_cooldown(&mut self, group: GroupId, node: NodeId) {
        self.cooldown_ends.insert((group, node), self.survey_count + COOLDOWN_SURVEY_COUNT);
    }

    pub(crate) fn has_cooldown(&self, group: GroupId, node: NodeId) -> bool {
        self.cooldown_ends.contains_key(&(group, node))
    }
}
