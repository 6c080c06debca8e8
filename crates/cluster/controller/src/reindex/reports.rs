//! Sends the progress of all local copiers to the metadata group together.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::MemberContext;
use raftsearch_metadata::{Command, ProgressReport, ReindexCommand};
use raftsearch_model::{CollectionId, ShardId};
use tokio::sync::Notify;

/// After a failure, a shard's next leader repeats this much of the copy.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// On slow disks a commit takes seconds, and a report that is sent again delays the next one.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: Duration = Duration::from_millis(20);

/// The latest unsent report of each shard. A report supersedes its copier's earlier ones.
#[derive(Default)]
pub(super) struct Reports {
    pending: Mutex<BTreeMap<(CollectionId, ShardId), ProgressReport>>,
    submission: Notify,
    urgency: Notify,
}

impl Reports {
    pub fn submit_report(&self, report: ProgressReport, is_urgent: bool) {
        self.pending.lock().insert((report.target, report.shard), report);
        self.submission.notify_one();
        if is_urgent {
            self.urgency.notify_one();
        }
    }

    pub async fn send_reports(&self, member: &MemberContext) -> Infallible {
        let runtime = &member.runtime;
        loop {
            while self.pending.lock().is_empty() {
                self.submission.notified().await;
            }
            runtime.timeout_at(runtime.now() + REPORT_INTERVAL, self.urgency.notified()).await.ok();
            let reports = std::mem::take(&mut *self.pending.lock());
            let command = Command::Reindex(ReindexCommand::Report(reports.values().cloned().collect()));
            if member.propose_command(command, runtime.now() + REPORT_TIMEOUT).await.is_err() {
                for (key, report) in reports {
                    self.pending.lock().entry(key).or_insert(report);
                }
                runtime.sleep(RETRY_BACKOFF).await;
                self.urgency.notify_one();
            }
        }
    }
}
