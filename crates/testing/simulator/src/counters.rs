//! Collects the product's counters, which show how often the runs reach each code path.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;

/// A metrics recorder that sums counters over all nodes and runs. It ignores gauges and histograms.
#[derive(Default)]
pub struct Counters(Mutex<BTreeMap<Key, Arc<AtomicU64>>>);

impl Counters {
    /// Returns each counter's value by its name, with the values of its labels in braces. Labels that name a node or a
    /// collection are left out.
    pub fn get_values(&self) -> BTreeMap<String, u64> {
        let mut values = BTreeMap::new();
        for (key, value) in self.0.lock().iter() {
            let labels = key.labels().filter(|label| !matches!(label.key(), "peer" | "node" | "collection"));
            let labels: String = labels.map(|label| format!("{{{}}}", label.value())).collect();
            *values.entry(format!("{}{labels}", key.name())).or_default() += value.load(Ordering::Relaxed);
        }
        values
    }
}

impl Recorder for Counters {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        Counter::from_arc(self.0.lock().entry(key.clone()).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
