//! Latency and recall by class of tenants and by minute, for a corpus that has such classes.

use std::collections::BTreeMap;
use std::fmt;

use raftsearch_workload::TENANT_CLASSES;
use serde::{Deserialize, Serialize};

use super::checks::Recall;
use super::phase::Outcomes;
use super::table::{format_recall, write_table};
use super::{Merge, Report};

/// The keys of [`ClassMinute::recall`], and their titles.
const RANKINGS: [(&str, &str); 5] = [
    ("vector", "Vector recall"),
    ("filtered vector", "Filtered"),
    ("hybrid", "Hybrid"),
    ("filtered hybrid", "Filtered"),
    ("keyword", "Keyword"),
];

/// When and for which class a search was due.
#[derive(Clone, Copy)]
pub(crate) struct ClassSlot {
    /// The index among the phases of the run.
    pub phase: usize,
    /// The index in [`TENANT_CLASSES`].
    pub class: usize,
    /// Counted from 0 in each phase.
    pub minute: usize,
}

/// The searches of one [`ClassSlot`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClassMinute {
    pub searches: Outcomes,
    /// The recall@10 of the samples, by ranking.
    pub recall: BTreeMap<String, Recall>,
}

/// By phase, by the name of the class, and by minute.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClassMinutes(BTreeMap<usize, BTreeMap<String, BTreeMap<usize, ClassMinute>>>);

impl ClassMinutes {
    pub fn get_minute(&mut self, ClassSlot { phase, class, minute }: ClassSlot) -> &mut ClassMinute {
        let classes = self.0.entry(phase).or_default();
        classes.entry(TENANT_CLASSES[class].name.to_owned()).or_default().entry(minute).or_default()
    }
}

impl ClassMinute {
    /// Returns the latency at `quantile`. A failed search counts as infinitely slow.
    fn compute_quantile_ms(&self, quantile: f64) -> f64 {
        let [succeeded, failed] = [&self.searches.succeeded, &self.searches.failed].map(|it| it.get_count() as f64);
        let quantile = quantile * (succeeded + failed) / succeeded;
        if quantile <= 1.0 { self.searches.succeeded.get_quantile_ms(quantile) } else { f64::INFINITY }
    }

    fn format_row(&self, labels: [String; 3]) -> Vec<String> {
        let failed_count = self.searches.failed.get_count();
        let counts = [self.searches.succeeded.get_count() + failed_count, failed_count].map(|count| count.to_string());
        let latencies = [0.5, 0.99, 1.0].map(|quantile| format!("{:.1}", self.compute_quantile_ms(quantile)));
        let recalls = RANKINGS.map(|(ranking, _)| format_recall(self.recall.get(ranking)));
        labels.into_iter().chain(counts).chain(latencies).chain(recalls).collect()
    }
}

impl Merge for ClassMinute {
    fn merge_from(&mut self, other: &Self) {
        self.searches.merge_from(&other.searches);
        self.recall.merge_from(&other.recall);
    }
}

impl Merge for ClassMinutes {
    fn merge_from(&mut self, other: &Self) {
        self.0.merge_from(&other.0);
    }
}

impl Report {
    pub(super) fn write_classes(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut rows, mut worst_p99_lines) = (Vec::new(), Vec::new());
        for (phase, classes) in self.classes.0.iter().filter_map(|(&index, it)| Some((self.phases.get(index)?, it))) {
            let mut worst_p99_ms = 0f64;
            for (name, minutes) in TENANT_CLASSES.iter().rev().filter_map(|class| classes.get_key_value(class.name)) {
                let mut total = ClassMinute::default();
                for (minute, searches) in minutes {
                    total.merge_from(searches);
                    worst_p99_ms = worst_p99_ms.max(searches.compute_quantile_ms(0.99));
                    if minutes.len() > 1 {
                        rows.push(searches.format_row([phase.format_title(), name.clone(), (minute + 1).to_string()]));
                    }
                }
                rows.push(total.format_row([phase.format_title(), name.clone(), "all".to_owned()]));
            }
            worst_p99_lines
                .push(format!("{}: p99 {worst_p99_ms:.1} ms in the worst minute and class", phase.format_title()));
        }
        let header = ["Phase", "Tenants", "Minute", "Searches", "Failed", "p50 ms", "p99", "Max"];
        write_table(formatter, &Vec::from_iter(header.into_iter().chain(RANKINGS.map(|(_, title)| title))), rows)?;
        worst_p99_lines.iter().try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_failed_search_counts_as_infinitely_slow() {
        let mut minute = ClassMinute::default();
        (1..=98).for_each(|milliseconds| minute.searches.record(Duration::from_millis(milliseconds), None));
        (0..2).for_each(|_| minute.searches.record(Duration::ZERO, Some("overloaded".to_owned())));
        assert_eq!([0.495, 0.99].map(|quantile| minute.compute_quantile_ms(quantile).round()), [50.0, f64::INFINITY]);
    }
}
