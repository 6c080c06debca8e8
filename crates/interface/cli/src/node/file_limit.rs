//! Compares the limit of open files with the segments in the data directory.

use std::path::Path;
use std::time::Duration;

use raftsearch_node::{DATA_NAME, GROUPS_DIRECTORY, Node, SEGMENT_SUFFIX};
use raftsearch_runtime::system::{compute_required_file_limit, has_lacked_descriptor};
use walkdir::WalkDir;

/// The descriptors of the log, the listeners, the executors and a few clients.
const BASE_DESCRIPTOR_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A node's limit of open files, and its segment files at the start.
pub struct FileUsage {
    file_limit: usize,
    /// It includes replaced segments, which are not opened.
    segment_count: usize,
}

impl FileUsage {
    /// Counts the segments in `data_directory`, and warns if they come close to `file_limit`.
    pub fn measure(data_directory: &Path, file_limit: usize) -> Self {
        // The start reports a directory that cannot be read.
        let files = WalkDir::new(data_directory.join(DATA_NAME).join(GROUPS_DIRECTORY)).into_iter().flatten();
        let segment_count = files.filter(|file| file.file_name().to_string_lossy().ends_with(SEGMENT_SUFFIX)).count();
        let usage = Self { file_limit, segment_count };
        if file_limit < usage.compute_required_limit() {
            tracing::warn!("{}", usage.describe_shortage());
        }
        usage
    }

    /// Returns the descriptors that clients may take before the segments are open.
    pub fn count_spare_descriptors(&self) -> usize {
        self.file_limit.saturating_sub(BASE_DESCRIPTOR_COUNT + self.segment_count)
    }

    /// Returns the reason once the start of `node` has failed to open a file, and its segments alone fill the limit. Neither
    /// condition suffices, because a node that has run under a limit must start under it again.
    pub async fn wait_for_failed_start(&self, node: &Node) -> String {
        while self.segment_count >= self.file_limit && !node.is_ready() {
            if has_lacked_descriptor() {
                return self.describe_shortage();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    fn compute_required_limit(&self) -> usize {
        compute_required_file_limit(BASE_DESCRIPTOR_COUNT + self.segment_count)
    }

    fn describe_shortage(&self) -> String {
        let (Self { file_limit, segment_count }, required_limit) = (self, self.compute_required_limit());
        format!(
            "the hard limit of open files is {file_limit} (`ulimit -Hn`), but a node with {segment_count} segment files \
             needs at least {required_limit}, and more as its data grows"
        )
    }
}
