//! What was checked, and what was wrong.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Merge;

const MAX_EXAMPLES: usize = 5;
const MIN_VECTOR_RECALL: f64 = 0.95;
/// With fewer samples, the mean recall is reported but too uncertain to fail a run.
const MIN_RECALL_SAMPLES: u64 = 20;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checks {
    /// How many things of each kind were checked.
    pub counts: BTreeMap<String, u64>,
    /// For each ranking and tenant size class, the recall@10 of the samples.
    pub recall: BTreeMap<String, BTreeMap<u64, Recall>>,
    pub violations: BTreeMap<String, Violations>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recall {
    pub sum: f64,
    pub count: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Recall {
    pub fn add(&mut self, recall: f64) {
        self.merge_from(&Self { sum: recall, count: 1 });
    }

    pub fn get_mean(&self) -> f64 {
        self.sum / self.count as f64
    }
}

impl Violations {
    pub fn add(&mut self, example: String) {
        self.merge_from(&Self { count: 1, examples: vec![example] });
    }
}

impl Checks {
    pub fn count(&mut self, name: &str, count: u64) {
        match self.counts.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.counts.insert(name.to_owned(), count)),
        }
    }

    pub fn add_recall(&mut self, ranking: &str, size_class: u64, recall: f64) {
        self.count("samples", 1);
        let by_size = self.recall.entry(ranking.to_owned()).or_default();
        by_size.entry(size_class).or_default().add(recall);
    }

    /// Returns the recall of `ranking` over all tenant sizes.
    pub fn sum_recall(&self, ranking: &str) -> Recall {
        let mut total = Recall::default();
        self.recall.get(ranking).into_iter().flat_map(BTreeMap::values).for_each(|recall| total.merge_from(recall));
        total
    }

    /// Returns the reasons why the answers of the run were not right.
    pub fn list_failures(&self) -> Vec<String> {
        let mut failures: Vec<_> =
            self.violations.iter().map(|(name, found)| format!("{} {name}", found.count)).collect();
        let recall = self.sum_recall("vector");
        if recall.count >= MIN_RECALL_SAMPLES && recall.get_mean() < MIN_VECTOR_RECALL {
            failures.push(format!("vector recall {:.3} is below {MIN_VECTOR_RECALL}", recall.get_mean()));
        }
        failures
    }
}

impl Merge for Recall {
    fn merge_from(&mut self, other: &Self) {
        self.sum += other.sum;
        self.count += other.count;
    }
}

impl Merge for Violations {
    fn merge_from(&mut self, other: &Self) {
        self.count += other.count;
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(MAX_EXAMPLES);
    }
}

impl Merge for Checks {
    fn merge_from(&mut self, other: &Self) {
        self.counts.merge_from(&other.counts);
        self.recall.merge_from(&other.recall);
        self.violations.merge_from(&other.violations);
    }
}
