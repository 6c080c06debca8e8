//! Reads the vector of the document that a search names in `similar_to`.

use raftsearch_model::{
    Consistency, Content, Document, DocumentKey, Error, ErrorCode, Filter, IncludedChunks, Metric, Predicate, Result,
    Scalar, SearchRequest,
};
use raftsearch_runtime::Instant;

use super::query::list_unsearched_fields;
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
        select_query_vector(document.content, &list_unsearched_fields(routes, request), routes.settings.metric)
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
            include_chunks: IncludedChunks::All,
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

/// Returns the document's own vector, or else the mean of the vectors of its chunks outside `unsearched_fields`.
fn select_query_vector(mut content: Content, unsearched_fields: &[String], metric: Metric) -> Option<Vec<f32>> {
    if let Some(vector) = &content.vector {
        return Some(vector.to_f32().into_owned());
    }
    content.chunks.retain(|chunk| !unsearched_fields.contains(&chunk.field));
    let (vector_count, mut mean) = (content.iterate_vectors().count() as f64, Vec::new());
    for vector in content.iterate_vectors().map(|vector| vector.to_f32()) {
        let compute_norm = || vector.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>().sqrt();
        let divisor = vector_count * if metric == Metric::Cosine { compute_norm() } else { 1.0 };
        mean.resize(vector.len(), 0.0);
        mean.iter_mut().zip(&*vector).for_each(|(sum, &value)| *sum += f64::from(value) / divisor);
    }
    let mean = Vec::from_iter(mean.into_iter().map(|value| value as f32));
    // Opposite vectors may cancel, and the cosine needs a direction.
    let is_usable = metric != Metric::Cosine || mean.iter().any(|&value| value != 0.0);
    let first_vector = content.iterate_vectors().next()?;
    Some(if is_usable { mean } else { first_vector.to_f32().into_owned() })
}
