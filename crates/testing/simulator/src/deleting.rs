//! Deletions by text that race with patches of chunks, in a collection of their own.

use std::time::Duration;

use futures::future::try_join_all;
use raftsearch_model::json::{decode_content, decode_deletion_request, decode_patch};
use raftsearch_model::{Change, CollectionRequest, DocumentKey, ErrorCode, Operation, Result, WriteOptions};
use raftsearch_node::Node;
use rand::Rng;

use crate::convergence::REQUEST_TIMEOUT;
use crate::scenario::choose;
use crate::{Cluster, Scenario};

const NAME: &str = "moderated";
const TENANT: &str = "acme";
const DELETION: &[u8] = br#"{"tenant": "acme", "text": "spam -hold", "syntax": "simple", "timeout_ms": 2000}"#;
const MAX_ROUND_COUNT: usize = 4;
const MAX_SHARD_DOCUMENTS: u32 = 8;

/// A document, its patch, and whether [`DELETION`] selects it before and after the patch.
struct Case {
    content: &'static str,
    patch: &'static str,
    matches: [bool; 2],
}

const SPAM_IN_CHUNK: &str = r#"{"text": "offer", "chunks": [{"id": "a", "text": "spam"}]}"#;
const HOLD_IN_CHUNK: &str = r#"{"text": "spam", "chunks": [{"id": "a", "text": "legal hold"}]}"#;
const METADATA_PATCH: &str = r#"{"metadata": {"priority": 1}}"#;
const CHUNK_REMOVAL: &str = r#"{"remove_chunks": ["a"]}"#;
const CASES: [Case; 6] = [
    Case {
        content: r#"{"text": "spam"}"#,
        patch: r#"{"put_chunks": [{"id": "a", "text": "legal hold"}]}"#,
        matches: [true, false],
    },
    Case {
        content: r#"{"text": "offer"}"#,
        patch: r#"{"put_chunks": [{"id": "a", "text": "spam"}]}"#,
        matches: [false, true],
    },
    Case { content: SPAM_IN_CHUNK, patch: METADATA_PATCH, matches: [true, true] },
    Case { content: SPAM_IN_CHUNK, patch: CHUNK_REMOVAL, matches: [true, false] },
    Case { content: HOLD_IN_CHUNK, patch: METADATA_PATCH, matches: [false, false] },
    Case { content: HOLD_IN_CHUNK, patch: CHUNK_REMOVAL, matches: [false, true] },
];

impl Case {
    /// Returns whether a deletion may leave the document as `exists` says. A patch that is not applied found no document.
    fn allows_result(&self, is_patched: bool, is_patched_first: bool, exists: bool) -> bool {
        match self.matches {
            [matched, _] if !is_patched => matched && !exists,
            [_, false] => exists,
            [matched, true] => !(exists && (matched || is_patched_first)),
        }
    }
}

impl Cluster {
    /// Runs deletions until the virtual time `end`. With splits, the documents that remain make the shards split.
    pub(crate) async fn run_deletions(&self, scenario: &Scenario, end: Duration) -> Result<(), String> {
        let request = CollectionRequest {
            max_shard_documents: scenario.has_splits.then_some(MAX_SHARD_DOCUMENTS),
            ..scenario.create_side_request()
        };
        if !self.create_side_collection(NAME, request).await? {
            return Ok(());
        }
        for round in 0..MAX_ROUND_COUNT {
            self.sleep_millis(0..=1500).await;
            if self.simulation.get_elapsed() < end {
                self.check_deletion(round).await?;
            }
        }
        self.drop_side_collection(NAME).await
    }

    async fn check_deletion(&self, round: usize) -> Result<(), String> {
        let documents = Vec::from_iter(
            CASES
                .iter()
                .chain(&CASES)
                .zip(0..)
                .map(|(case, id)| (DocumentKey::new(TENANT, format!("{round}-{id}")), case)),
        );
        let put_document = async |(key, case): &(DocumentKey, &Case)| {
            let content = decode_content(case.content.as_bytes()).expect("the content is valid");
            self.write_once(key, Change::Put(content)).await?.map_err(|error| format!("a put failed: {error}"))
        };
        try_join_all(documents.iter().map(put_document)).await?;

        let max_delay = Duration::from_millis(choose(&mut self.get_generator(), &[3, 10, 40]));
        let deletion_start = self.simulation.get_elapsed() + max_delay / 3;
        let delete = async {
            self.simulation.sleep(max_delay / 3).await;
            let request = decode_deletion_request(DELETION).expect("the request is valid");
            let delete = |node: Node, request| async move { node.delete_by_query(NAME, request).await };
            self.repeat_request(request, delete).await?.map_err(|error| format!("a deletion failed: {error}"))
        };
        let patch_document = async |(key, case): &(DocumentKey, &Case)| {
            let delay = self.get_generator().random_range(Duration::ZERO..max_delay);
            self.simulation.sleep(delay).await;
            match self.write_once(key, decode_patch(case.patch.as_bytes()).expect("the patch is valid")).await? {
                Ok(()) => Ok(Some(self.simulation.get_elapsed())),
                Err(error) if error.code == ErrorCode::NotFound => Ok(None),
                Err(error) => Err(format!("a patch failed: {error}")),
            }
        };
        let (_, patch_times) = futures::try_join!(delete, try_join_all(documents.iter().map(patch_document)))?;

        for ((key, case), patch_time) in documents.into_iter().zip(patch_times) {
            let exists = self.read_side_document(NAME, &key).await?.is_some();
            if !case.allows_result(patch_time.is_some(), patch_time.is_some_and(|it| it < deletion_start), exists) {
                let Case { content, patch, .. } = case;
                let message = format!(
                    "{key:?} with {content} got {patch} at {patch_time:?}; after the deletion from {deletion_start:?} it \
                     exists: {exists}"
                );
                self.report_violation("deletion", message);
            }
        }
        metrics::counter!("simulator_text_deletions_total").increment(1);
        Ok(())
    }

    /// Repeats a write under one idempotency key until its outcome is known.
    async fn write_once(&self, key: &DocumentKey, change: Change) -> Result<Result<()>, String> {
        let idempotency_key = Some(self.get_generator().random::<u64>().to_string());
        let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key };
        let write =
            |node: Node, (operation, options)| async move { node.write(NAME, operation, options).await.map(drop) };
        self.repeat_request((Operation { key: key.clone(), change, if_version: None }, options), write).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_held_document_and_a_remaining_match_are_rejected() {
        let [held, marked, annotated, _, kept, _] = &CASES;
        assert!(held.allows_result(true, false, true) && !held.allows_result(true, false, false));
        assert!(held.allows_result(false, false, false) && !held.allows_result(false, false, true));
        assert!(marked.allows_result(true, false, true) && !marked.allows_result(true, true, true));
        assert!(annotated.allows_result(true, false, false) && !annotated.allows_result(true, false, true));
        assert!(!kept.allows_result(false, false, false));
    }
}
