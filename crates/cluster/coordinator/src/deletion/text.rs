//! The text of a deletion, which is verified against each candidate's stored text.

use std::sync::Arc;

use raftsearch_model::{Hit, Result, SearchRequest};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::TextSelection;

use crate::CollectionRoutes;
use crate::search::SearchResources;

/// Parses the text of the request of `resources`, if it has one.
pub(super) async fn parse_selection(
    resources: &SearchResources<'_>,
    routes: &CollectionRoutes,
) -> Result<Option<Arc<TextSelection>>> {
    let (analyzer, default_weights) = (routes.analyzer, routes.settings.field_weights.clone());
    let parse = move |(): &mut (), request: &SearchRequest| {
        let Some(text) = &request.text else { return Ok(None) };
        let mut options = request.text_options.clone();
        let mut weights = options.field_weights.take().unwrap_or_else(|| default_weights.clone());
        weights.extend(request.hidden_fields.iterate_text_fields().map(|name| (name.into(), 0.0)));
        Ok(Some(Arc::new(TextSelection::new(analyzer, text, &options, &weights, request.filter.is_some())?)))
    };
    resources.run_step(&mut (), parse).await
}

pub(super) async fn retain_matches(
    resources: &SearchResources<'_>,
    selection: Arc<TextSelection>,
    mut hits: Vec<Hit>,
) -> Result<Vec<Hit>> {
    let verify = move |hits: &mut Vec<Hit>, _: &SearchRequest| {
        let hits = hits.iter().take_while(|_| !should_stop(500));
        Ok(hits.map(|hit| selection.matches(&hit.document.content)).collect::<Vec<_>>())
    };
    let verdicts = resources.run_step(&mut hits, verify).await?;
    Ok(hits.into_iter().zip(verdicts).filter_map(|(hit, is_match)| is_match.then_some(hit)).collect())
}
