//! The text of a deletion, which needs every word, and each identifier whole.

use std::sync::Arc;

use raftsearch_model::{Error, Hit, Operator, Result, SearchRequest};
use raftsearch_runtime::{Pool, Runtime};
use raftsearch_textquery::{Role, SelectionVerifier, TextQuery};

use crate::CollectionRoutes;

/// Tests the hits of an index of analyzer version 1, which has terms neither for stop words nor for whole identifiers.
pub(super) struct HitVerifier(Arc<SelectionVerifier>);

impl HitVerifier {
    pub async fn retain_matches(&self, runtime: &Runtime, mut hits: Vec<Hit>) -> Vec<Hit> {
        let verifier = self.0.clone();
        let job = move || {
            hits.retain_mut(|hit| verifier.matches(hit.document.content.text.take().as_ref()));
            hits
        };
        runtime.run_blocking(Pool::Bulk, job).await
    }
}

/// Checks the text of `request` and makes it match strictly. Returns a verifier if the index alone cannot do that.
pub(super) async fn prepare_text(
    runtime: &Runtime,
    routes: &CollectionRoutes,
    request: &mut SearchRequest,
) -> Result<Option<HitVerifier>> {
    let Some(text) = request.text.clone() else { return Ok(None) };
    if request.text_options.operator == Operator::And {
        request.text_options.operator = Operator::Whole;
    }
    let (analyzer, options, has_filter) = (routes.analyzer, request.text_options.clone(), request.filter.is_some());
    let weights = routes.settings.field_weights.clone();
    let job = move || {
        let query = TextQuery::parse(analyzer, &text, &options, &weights)?;
        let reason = if query.clauses.is_empty() {
            "has no searchable word"
        } else if !has_filter && query.clauses.iter().all(|clause| clause.role == Role::Excluded) {
            "only excludes words; to delete all other documents, add the `filter` {}"
        } else if options.operator == Operator::Whole && analyzer.get_version() == 1 {
            return SelectionVerifier::new(analyzer, &text, &options, &weights).map(Some);
        } else if options.operator == Operator::Or && !analyzer.to_current_version().list_identifiers(&text).is_empty()
        {
            "has an identifier, whose parts would each match under the `operator` \"or\"; send one deletion for each"
        } else {
            return Ok(None);
        };
        Err(Error::invalid_request(format!("`text` is \"{text:.64}\", which {reason}")))
    };
    let verifier = runtime.run_blocking(Pool::Bulk, job).await?;
    if verifier.is_some() {
        request.include_fields = Some(vec!["text".into()]);
    }
    Ok(verifier.map(|verifier| HitVerifier(Arc::new(verifier))))
}
