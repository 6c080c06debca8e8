//! A client that follows the change feed of the checked collection.

use std::time::Duration;

use raftsearch_model::{ChangesRequest, DocumentKey};
use raftsearch_oracle::FeedReader;
use rand::Rng;

use crate::generator::Generator;
use crate::workload::Workload;

const TIMEOUT: Duration = Duration::from_secs(2);
/// The keys of the copy that are checked after each last page, besides those that the page has.
const CHECKED_KEY_COUNT: usize = 16;

impl Workload {
    /// Reads pages through random nodes until the cluster's clients are stopped.
    pub async fn follow_changes(&self, reader: &mut FeedReader, mut generator: Generator) {
        let cluster = &self.recorder.cluster;
        while cluster.is_running() {
            let keys: Vec<_> = (0..CHECKED_KEY_COUNT).map(|_| generator.sample_key(self.get_newest_tenant())).collect();
            self.read_page(reader, &keys, &mut generator).await;
            tokio::time::sleep(Duration::from_millis(generator.0.random_range(0..200))).await;
        }
    }

    /// Reads one page. Returns whether it was the last one, after which the copy's `keys` are recorded as reads.
    pub async fn read_page(&self, reader: &mut FeedReader, keys: &[DocumentKey], generator: &mut Generator) -> bool {
        let request =
            ChangesRequest { limit: generator.choose(&[3, 50, 1000]), timeout: TIMEOUT, ..reader.create_request() };
        let url = generator.choose(&self.recorder.cluster.list_urls());
        self.recorder.read_changes(&url, &request, reader, keys).await
    }
}
