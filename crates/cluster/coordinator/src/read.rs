//! Linearizable reads through a shard's leader.

use std::collections::BTreeSet;

use futures::future::join_all;
use raftsearch_model::limits::{MAX_RESPONSE_BYTES, create_response_size_error};
use raftsearch_model::{Document, DocumentKey, Error, ErrorCode, Result};
use raftsearch_runtime::Instant;

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

pub(crate) fn create_absence_error(key: &DocumentKey) -> Error {
    Error::new(ErrorCode::NotFound, format!("document `id` \"{}\" does not exist", key.id))
}

impl Coordinator {
    /// Returns the current version of a document.
    pub async fn get_document(
        &self,
        routes: &CollectionRoutes,
        key: &DocumentKey,
        deadline: Instant,
    ) -> Result<Document> {
        let shard = key.compute_shard(routes.settings.shards);
        match self.call_leader(routes.get_group(shard), LeaderAction::Get(key.clone()), deadline).await {
            Ok(reply) => reply.document.map(|document| *document).ok_or_else(|| create_absence_error(key)),
            Err(LeaderFailure::Dropped) => Err(routes.create_dropped_error()),
            Err(LeaderFailure::Overloaded) => {
                Err(Error::new(ErrorCode::Overloaded, format!("the leader of shard {shard} is overloaded")))
            }
            Err(_) => Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![shard])),
        }
    }

    /// Returns the current version of each document that exists.
    pub async fn get_documents(
        &self,
        routes: &CollectionRoutes,
        keys: &[DocumentKey],
        deadline: Instant,
    ) -> Result<Vec<Option<Document>>> {
        const MAX_CONCURRENT_READS: usize = 64;
        let (mut documents, mut byte_count, mut shards) = (vec![None; keys.len()], 0, BTreeSet::new());
        // The first reads cover each shard once, so that an error lists all unreachable ones.
        let (first_indexes, later_indexes): (Vec<_>, Vec<_>) = (0..keys.len()).partition(|&index| {
            shards.insert(keys[index].compute_shard(routes.settings.shards)) || keys.len() <= MAX_CONCURRENT_READS
        });
        for indexes in std::iter::once(&first_indexes[..]).chain(later_indexes.chunks(MAX_CONCURRENT_READS)) {
            let results =
                join_all(indexes.iter().map(|&index| self.get_document(routes, &keys[index], deadline))).await;
            let mut unreachable_shards = BTreeSet::new();
            for (&index, result) in indexes.iter().zip(results) {
                match result {
                    Err(error) if error.code == ErrorCode::NotFound => {}
                    Err(error) if error.code == ErrorCode::ShardsUnreachable => {
                        unreachable_shards.extend(error.unreachable_shards)
                    }
                    result => byte_count += documents[index].insert(result?).content.get_byte_count(),
                }
            }
            if !unreachable_shards.is_empty() {
                return Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, Vec::from_iter(unreachable_shards)));
            }
            if byte_count > MAX_RESPONSE_BYTES {
                return Err(create_response_size_error());
            }
        }
        Ok(documents)
    }
}
