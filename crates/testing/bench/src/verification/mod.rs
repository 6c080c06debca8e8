//! The checks that follow the last phase.

mod digests;
mod read_back;
mod samples;

use std::sync::Arc;

use anyhow::Result;
use raftsearch_model::{CollectionSettings, FormatVersion};
use tokio::runtime::Handle;

use crate::arguments::Phase;
use crate::driver::Driver;
pub(crate) use samples::Sample;

impl Driver {
    /// Adds the results of all checks to `checks`. An error means that a check could not be made.
    pub fn verify_run(
        self: &Arc<Self>,
        settings: &CollectionSettings,
        first_version: FormatVersion,
        thread_count: usize,
    ) -> Result<()> {
        let share = self.options.traffic.share;
        if share.count > 1 && self.options.phases == [Phase::Load] {
            return Ok(());
        }
        let versions = [Handle::current().block_on(self.fetch_cluster_version()), first_version];
        let stored_data_result = Handle::current().block_on(self.check_stored_data());
        // Brute force comes last, because it takes minutes for a large tenant and does not need the cluster.
        eprintln!("Comparing {} searches with brute force", self.samples.lock().len());
        let thread_pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        thread_pool.install(|| self.check_samples(settings, versions)).and(stored_data_result)
    }

    async fn check_stored_data(self: &Arc<Self>) -> Result<()> {
        let share = self.options.traffic.share;
        eprintln!("Reading back the written documents");
        self.read_back_documents().await?;
        if share.index == 0 && !self.options.skip_digests {
            eprintln!("Comparing the replicas");
            self.compare_digests().await?;
        }
        if share.count == 1 {
            self.check_document_count().await?;
        }
        Ok(())
    }
}
