//! Samples the nodes' metrics once a second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hyper::Method;

use crate::driver::Driver;
use crate::http::Request;
use crate::report::{NodeMetrics, STANDARD_METRICS};

const SCRAPE_TIMEOUT: Duration = Duration::from_millis(900);

pub(crate) struct Monitor {
    driver: Arc<Driver>,
    previous: NodeMetrics,
}

impl Monitor {
    pub async fn start(driver: Arc<Driver>) -> Self {
        let mut monitor = Self { driver, previous: NodeMetrics::new() };
        monitor.sample().await;
        monitor
    }

    /// Returns each responding node's gauges, and the increase of its counters since its last response.
    pub async fn sample(&mut self) -> NodeMetrics {
        let request = Request::new(Method::GET, "/metrics", SCRAPE_TIMEOUT);
        let endpoints = self.driver.endpoints.list();
        let responses = join_all(endpoints.iter().map(|endpoint| endpoint.send(&request))).await;
        let mut sample = NodeMetrics::new();
        for (endpoint, body) in endpoints.iter().zip(responses) {
            let (node, Ok(body)) = (endpoint.authority.to_string(), body) else { continue };
            let mut values = sum_metrics(&String::from_utf8_lossy(&body), &self.driver.options.metrics);
            let previous = self.previous.insert(node.clone(), values.clone()).unwrap_or_default();
            // Any counter that fell shows that the process has restarted, and so that all started from 0.
            if !values.iter().any(|(name, value)| is_counter(name) && previous.get(name) > Some(value)) {
                for (name, value) in values.iter_mut().filter(|(name, _)| is_counter(name)) {
                    *value -= previous.get(name).unwrap_or(&0.0);
                }
            }
            sample.insert(node, values);
        }
        sample
    }
}

fn is_counter(name: &str) -> bool {
    ["_total", "_count", "_sum"].iter().any(|suffix| name.ends_with(suffix))
}

/// Sums the standard metrics and each of `names` over their label sets in the Prometheus `text`.
fn sum_metrics(text: &str, names: &[String]) -> BTreeMap<String, f64> {
    let mut sums = BTreeMap::new();
    for (series, value) in text.lines().filter_map(|line| line.rsplit_once(' ')) {
        let name = series.split('{').next().unwrap_or(series);
        if let Ok(value) = value.parse::<f64>()
            && value.is_finite()
            && (STANDARD_METRICS.contains(&name) || names.iter().any(|selected| selected == name))
        {
            *sums.entry(name.to_owned()).or_default() += value;
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::CPU_METRIC;

    #[test]
    fn selected_metrics_are_summed_over_labels() {
        let text =
            "# TYPE a_total counter\na_total{k=\"x y\"} 2\na_total{k=\"z\"} 3\nb 1\nprocess_cpu_seconds_total 1.5\n";
        let expected = [("a_total".to_owned(), 5.0), (CPU_METRIC.to_owned(), 1.5)];
        assert_eq!(sum_metrics(text, &["a_total".to_owned()]), expected.into());
    }
}
