//! Checks that a purge leaves no replaced or deleted document in any file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use raftsearch_model::Operation;
use raftsearch_oracle::Call;
use raftsearch_simulation::SimulatedDisk;

use crate::convergence::PROGRESS_TIMEOUT;
use crate::workload::Workload;

const MARKER_PREFIX: &str = "write-";

/// Returns the value of the metadata field `write`. Its check digits keep damage and parity blocks from turning it into
/// another write's. It is a string, so that the metadata columns hold it as text too.
pub(crate) fn format_marker(number: u64) -> String {
    format!("{MARKER_PREFIX}{number:06}{:06}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) % 1_000_000)
}

/// Returns the number of each marker in `text`.
fn iterate_write_numbers(text: &str) -> impl Iterator<Item = u64> {
    text.match_indices(MARKER_PREFIX).filter_map(|(offset, _)| {
        let number = text[offset + MARKER_PREFIX.len()..].get(..6)?.parse().ok()?;
        text[offset..].starts_with(&format_marker(number)).then_some(number)
    })
}

/// Returns a file of `disk` for each marker on it.
fn scan_disk(disk: &SimulatedDisk) -> BTreeMap<u64, PathBuf> {
    let mut paths = BTreeMap::new();
    for (path, _) in disk.list_files() {
        let bytes = disk.read_file(&path).expect("the file was just listed");
        paths.extend(iterate_write_numbers(&String::from_utf8_lossy(&bytes)).map(|number| (number, path.clone())));
    }
    paths
}

impl Workload<'_> {
    /// Purges, and scans all files for the metadata of acknowledged writes that were replaced or deleted before.
    pub async fn check_purge(&self) -> Result<(), String> {
        let cluster = self.client.cluster;
        let documents = self.read_documents().await?;
        let mut live_numbers: BTreeSet<_> =
            documents.iter().flat_map(|document| iterate_write_numbers(document.content.metadata.as_json())).collect();
        let purged_numbers = &self.list_acknowledged_numbers() - &live_numbers;
        let purge = async || {
            let result = cluster.purge_collection(&cluster.choose_member()).await;
            if result.as_ref().is_err_and(|problem| problem.contains("quarantine-")) {
                cluster.list_members().iter().for_each(|member| member.remove_quarantines());
            }
            result
        };
        let split = async {
            if !self.has_splits {
                return Ok(());
            }
            cluster.sleep_millis(0..=if cluster.sample_event(0.5) { 5 } else { 200 }).await;
            self.client.split_random_shard(cluster.simulation.get_elapsed()).await
        };
        futures::try_join!(cluster.wait_until(PROGRESS_TIMEOUT, purge), split)?;
        for member in cluster.list_members() {
            for (number, path) in scan_disk(member.host.get_disk()) {
                live_numbers.remove(&number);
                if purged_numbers.contains(&number) {
                    cluster.report_violation("purge", format!("{path:?} of node {} holds write {number}", member.id));
                }
            }
        }
        // A scan that misses live documents would miss purged ones too.
        if !live_numbers.is_empty() {
            cluster.report_violation("purge", format!("no file holds the live writes {live_numbers:?}"));
        }
        Ok(())
    }

    /// Returns the numbers of the acknowledged puts and patches of the clients' keys.
    fn list_acknowledged_numbers(&self) -> BTreeSet<u64> {
        let mut numbers = BTreeSet::new();
        for event in &self.client.history.borrow().events {
            let Call::Write { operations, result: Some(Ok(results)), .. } = &event.call else { continue };
            for (Operation { key, change, .. }, result) in operations.iter().zip(results) {
                if let Some(content) = change.get_content().filter(|_| result.is_ok() && self.keys.contains(key)) {
                    numbers.extend(iterate_write_numbers(content.metadata.as_json()));
                }
            }
        }
        numbers
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::{Change, CollectionRequest, WriteOptions};
    use raftsearch_node::Tuning;
    use raftsearch_simulation::Simulation;

    use super::*;
    use crate::{Client, Cluster, Scenario};

    #[test]
    fn a_truncated_copy_of_a_replaced_document_is_a_violation() {
        let cluster = Cluster::new(Simulation::new(0), 1, 0, Tuning::create_for_simulation());
        cluster.run(async {
            let client = Client::create_collection(&cluster, &CollectionRequest::new(1)).await.unwrap();
            let workload = Workload::new(&client, &Scenario::sample(&mut cluster.simulation.create_generator()));
            let (member, contents) = (cluster.get_member(1), [workload.create_content(), workload.create_content()]);
            for content in contents.clone() {
                let put = Operation { key: workload.keys[0].clone(), change: Change::Put(content), if_version: None };
                client.write(&member, put, WriteOptions::default()).await.unwrap().unwrap();
            }
            workload.check_purge().await.unwrap();
            assert_eq!(cluster.list_violations(), []);
            let file = member.get_node().unwrap().get_runtime().disk.create_file("/copy".as_ref()).unwrap();
            file.write_all_at(contents[0].metadata.as_json().trim_end_matches('}').as_bytes(), 0).unwrap();
            workload.check_purge().await.unwrap();
        });
        let messages = Vec::from_iter(cluster.list_violations().into_iter().map(|violation| violation.message));
        assert_eq!(messages, ["\"/copy\" of node 1 holds write 1"]);
    }
}
