//! Reads the vector of the document that a search names in `similar_to`.

use raftsearch_model::{
    Consistency, Document, DocumentKey, Error, ErrorCode, Filter, Predicate, Result, Scalar, SearchRequest,
};
use raftsearch_runtime::Instant;

use crate::read::create_absence_error;
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Asks the shard's leader, and without one reads at the consistency of `request`.
    pub(super) async fn read_similar_vector(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        id: &str,
        deadline: Instant,
    ) -> Result<Vec<f32>> {
        let (key, now) = (DocumentKey::new(request.tenant.as_str(), id), self.runtime.now());
        let leader_deadline = now + (deadline - now) / 4;
        let document = match self.get_document(routes, &key, leader_deadline).await {
            Err(error) if error.code == ErrorCode::ShardsUnreachable => {
                self.search_document(routes, request, &key, deadline).await?
            }
            result => result?,
        };
        document
            .content
            .vector
            .map(|vector| vector.to_f32().into_owned())
            .ok_or_else(|| Error::invalid_request(format!("`similar_to` is \"{id}\", which has no vector")))
    }

    /// Searches every shard of its tenant for `key`, so that an error lists the same shards as that of `request` would.
    async fn search_document(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        key: &DocumentKey,
        deadline: Instant,
    ) -> Result<Document> {
        let request = SearchRequest {
            tenant: key.tenant.clone(),
            filter: Some(Filter::Id(Predicate::In(vec![Scalar::String(key.id.clone())]))),
            include_vector: true,
            tokens: request.tokens.clone(),
            consistency: request.consistency,
            allow_partial: request.allow_partial,
            ..SearchRequest::default()
        };
        let mut response = self.find_candidates(routes, &request, deadline).await?;
        match response.hits.pop() {
            Some(hit) => Ok(hit.document),
            None if response.unreachable_shards.contains(&routes.shard_map.find_shard(key)) => {
                Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, response.unreachable_shards))
            }
            // Only hits are validated, not their absence.
            None if request.consistency == Consistency::Validated => self.get_document(routes, key, deadline).await,
            None => Err(create_absence_error(key)),
        }
    }
}
