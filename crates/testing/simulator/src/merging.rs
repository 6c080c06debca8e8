//! Restore jobs that merge into a live collection, and end while one of their writes is in flight.

use std::time::Duration;

use raftsearch_model::{
    Change, Content, DocumentKey, Error, ErrorCode, Operation, RestoreRequest, RestoreTargetRequest, Result, Text,
    WriteOptions, format_write_name,
};
use raftsearch_node::Node;
use rand::Rng;

use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};
use crate::faults::FaultInjector;
use crate::scenario::choose;
use crate::{Cluster, Scenario};

const NAME: &str = "merged";
const DOCUMENT_COUNT: usize = 6;
/// The frames of a job's write are larger, and those that resolve its name are not.
const MAX_FRAME_BYTES: usize = 1400;
/// It outlasts the longest fault.
const DELAYED_WRITE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum Ending {
    Cancel,
    Finish,
    Publish,
}

fn create_key(number: usize) -> DocumentKey {
    DocumentKey::new(format!("tenant{number}"), "ticket")
}

/// Gives every document the text `text`, through the collection's name or that of a job.
async fn put_documents(node: Node, name: String, text: String, options: WriteOptions) -> Result<()> {
    let change = Change::Put(Content { text: Some(Text::Plain(text)), ..Content::default() });
    let create_put = |number| Operation { key: create_key(number), change: change.clone(), if_version: None };
    let results = node.write_bulk(&name, (0..DOCUMENT_COUNT).map(create_put).collect(), options).await?;
    results.into_iter().try_for_each(|result| result.map(drop))
}

impl Cluster {
    /// Runs one merge after another until the virtual time `end`.
    pub(crate) async fn run_merges(
        &self,
        scenario: &Scenario,
        injector: &FaultInjector<'_>,
        end: Duration,
    ) -> Result<(), String> {
        if !self.create_side_collection(NAME, scenario.create_side_request()).await? {
            return Ok(());
        }
        while self.simulation.get_elapsed() < end {
            self.check_merge(scenario, injector).await?;
            self.sleep_millis(0..=1000).await;
        }
        self.drop_side_collection(NAME).await
    }

    /// Checks that no write of a job reverts one that follows the job's end, even if a split lies between them.
    async fn check_merge(&self, scenario: &Scenario, injector: &FaultInjector<'_>) -> Result<(), String> {
        let id = self.get_generator().random::<u64>().to_string();
        let describe_error = |error: Error| format!("a step of the merge {id} failed: {error}");
        let target = RestoreTargetRequest {
            settings: scenario.create_side_request(),
            source: 0,
            content_hash: String::new(),
            aliases: Vec::new(),
            is_empty: false,
        };
        let request =
            RestoreRequest { collections: [(NAME.to_owned(), target)].into(), may_merge: true, ..Default::default() };
        let begin = |node: Node, (id, request): (String, _)| async move { node.begin_restore(&id, &request).await };
        self.repeat_request((id.clone(), request), begin).await?.map_err(describe_error)?;

        let delayed_member = self.choose_member();
        let write_delayed = async {
            let options = WriteOptions { timeout: DELAYED_WRITE_TIMEOUT, ..WriteOptions::default() };
            let write = |node| put_documents(node, format_write_name(NAME, &id), "!".repeat(MAX_FRAME_BYTES), options);
            futures::join!(
                injector.lose_large_frames(&delayed_member, MAX_FRAME_BYTES),
                delayed_member.call(PROGRESS_TIMEOUT, write)
            );
            Ok(())
        };
        let ending = choose(&mut self.get_generator(), &[Ending::Cancel, Ending::Finish, Ending::Publish]);
        let end_and_edit = async {
            self.sleep_millis(0..=20).await;
            let split = async {
                if scenario.has_splits && self.sample_event(0.5) {
                    self.request_merged_split().await;
                }
            };
            futures::join!(self.end_merge(&id, ending), split).0?.map_err(describe_error)?;
            let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: Some(id.clone()) };
            let edit = |node, (text, options)| put_documents(node, NAME.to_owned(), text, options);
            self.repeat_request((id.clone(), options), edit).await?.map_err(describe_error)
        };
        futures::try_join!(write_delayed, end_and_edit)?;
        for key in (0..DOCUMENT_COUNT).map(create_key) {
            let text = self.read_side_document(NAME, &key).await?.and_then(|document| document.content.text);
            if text != Some(Text::Plain(id.clone())) {
                self.report_violation("restore", format!("{key:?} has {text:?} after {ending:?} and the text {id}"));
            }
        }
        metrics::counter!("simulator_ended_merges_total").increment(1);
        Ok(())
    }

    async fn end_merge(&self, id: &str, ending: Ending) -> Result<Result<()>, String> {
        let end = |node: Node, (id, ending): (String, _)| async move {
            match ending {
                Ending::Cancel => node.cancel_restore(&id).await,
                Ending::Finish => node.finish_restore(NAME).await,
                Ending::Publish => node.publish_restore(&id, &[NAME.to_owned()]).await,
            }
        };
        match self.repeat_request((id.to_owned(), ending), end).await? {
            // The forced recovery of a stopped pair prevents a publication.
            Err(error) if error.code == ErrorCode::VersionConflict && self.has_recovered_pairs.get() => {
                self.repeat_request((id.to_owned(), Ending::Cancel), end).await
            }
            result => Ok(result),
        }
    }

    /// Makes one attempt to split the lowest shard.
    async fn request_merged_split(&self) {
        let split = async |node: Node| node.split_shard(NAME, node.get_shards(NAME, false).await?[0].shard).await;
        let is_split = matches!(self.choose_member().call(REQUEST_TIMEOUT, split).await, Some(Ok(_)));
        metrics::counter!("simulator_splits_during_merges_total").increment(is_split.into());
    }
}
