//! Linearizable reads through a shard's leader.

use futures::future::join_all;
use raftsearch_model::limits::{MAX_RESPONSE_BYTES, create_response_size_error};
use raftsearch_model::{Document, DocumentKey, Error, ErrorCode, Result};
use raftsearch_runtime::Instant;

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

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
            Ok(reply) => reply
                .document
                .map(|document| *document)
                .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("document `id` \"{}\" does not exist", key.id))),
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
        let mut documents = Vec::with_capacity(keys.len());
        let mut byte_count = 0;
        for keys in keys.chunks(MAX_CONCURRENT_READS) {
            for result in join_all(keys.iter().map(|key| self.get_document(routes, key, deadline))).await {
                documents.push(match result {
                    Err(error) if error.code == ErrorCode::NotFound => None,
                    result => Some(result.inspect(|document| byte_count += document.content.get_byte_count())?),
                });
            }
            if byte_count > MAX_RESPONSE_BYTES {
                return Err(create_response_size_error());
            }
        }
        Ok(documents)
    }
}
