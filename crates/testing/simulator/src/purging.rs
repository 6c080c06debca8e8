//! Checks that a purge leaves no replaced or deleted document in any file.

use std::collections::BTreeSet;

use raftsearch_model::Operation;
use raftsearch_oracle::Call;

use crate::convergence::PROGRESS_TIMEOUT;
use crate::workload::Workload;

/// Returns each value of the metadata field `write` in `text`.
fn iterate_write_numbers(text: &str) -> impl Iterator<Item = u64> {
    // A parity block can turn a live 180 into 080, which is no JSON number.
    text.split("\"write\":").skip(1).filter_map(|rest| serde_json::from_str(rest.split_once('}')?.0).ok())
}

impl Workload<'_> {
    /// Purges, and scans all files for the metadata of acknowledged writes that were replaced or deleted before.
    pub async fn check_purge(&self) -> Result<(), String> {
        let cluster = self.client.cluster;
        let mut purged_numbers = self.list_acknowledged_numbers();
        for document in self.read_documents().await? {
            iterate_write_numbers(document.content.metadata.as_json())
                .for_each(|live| _ = purged_numbers.remove(&live));
        }
        cluster.list_members().iter().for_each(|member| member.remove_quarantines());
        cluster.wait_until(PROGRESS_TIMEOUT, async || cluster.purge_collection(&cluster.choose_member()).await).await?;
        // A flipped bit can turn one number into another.
        for member in cluster.list_members().iter().filter(|member| !member.is_damaged.get()) {
            let disk = member.host.get_disk();
            for (path, _) in disk.list_files() {
                let bytes = disk.read_file(&path).expect("the file was just listed");
                let text = String::from_utf8_lossy(&bytes);
                if let Some(number) = iterate_write_numbers(&text).find(|number| purged_numbers.contains(number)) {
                    cluster.report_violation("purge", format!("{path:?} of node {} holds write {number}", member.id));
                }
            }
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
