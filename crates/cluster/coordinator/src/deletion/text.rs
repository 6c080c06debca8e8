//! The text of a deletion, which needs every word, and each identifier whole.

use std::sync::Arc;

use raftsearch_model::{Error, Hit, Operator, Result, SearchRequest};
use raftsearch_runtime::{Instant, should_stop};
use raftsearch_textquery::{Role, SelectionVerifier, TextQuery};

use crate::search::SearchResources;
use crate::{CollectionRoutes, Coordinator};

/// Tests the text of hits for what the terms of an index cannot show.
pub(super) struct HitVerifier(Arc<SelectionVerifier>);

impl HitVerifier {
    pub async fn retain_matches(&self, resources: &SearchResources<'_>, mut hits: Vec<Hit>) -> Result<Vec<Hit>> {
        let verifier = self.0.clone();
        let verify = move |hits: &mut Vec<Hit>, _: &SearchRequest| {
            let hits = hits.iter().take_while(|_| !should_stop(500));
            Ok(hits.map(|hit| verifier.matches(hit.document.content.text.as_ref())).collect::<Vec<_>>())
        };
        let verdicts = resources.run_step(&mut hits, verify).await?;
        Ok(hits.into_iter().zip(verdicts).filter_map(|(hit, is_match)| is_match.then_some(hit)).collect())
    }
}

/// Checks the text of `request` and makes it match strictly. Returns a verifier if the index alone cannot do that.
pub(super) async fn prepare_text(
    coordinator: &Coordinator,
    routes: &CollectionRoutes,
    request: &mut SearchRequest,
    deadline: Instant,
) -> Result<Option<HitVerifier>> {
    let Some(text) = request.text.clone() else { return Ok(None) };
    request.use_synonyms = false;
    if request.text_options.operator == Operator::And {
        request.text_options.operator = Operator::Whole;
    }
    let (analyzer, options, has_filter) = (routes.analyzer, request.text_options.clone(), request.filter.is_some());
    let weights = routes.settings.field_weights.clone();
    let job = move |(): &mut (), _: &SearchRequest| {
        let query = TextQuery::parse(analyzer, &text, &options, &weights)?;
        let reason = if query.clauses.is_empty() {
            "has no searchable word"
        } else if !has_filter && query.clauses.iter().all(|clause| clause.role == Role::Excluded) {
            "only excludes words; to delete all other documents, add the `filter` {}"
        } else if options.operator == Operator::Whole {
            let verifier = SelectionVerifier::new(analyzer, &text, &options, &weights)?;
            return Ok((!verifier.accepts_every_hit()).then_some(verifier));
        } else if options.operator == Operator::Or && !analyzer.to_current_version().list_identifiers(&text).is_empty()
        {
            "has an identifier, whose parts would each match under the `operator` \"or\"; send one deletion for each"
        } else {
            return Ok(None);
        };
        Err(Error::invalid_request(format!("`text` is \"{text:.64}\", which {reason}")))
    };
    let verifier = SearchResources::new(coordinator, routes, request, deadline).run_step(&mut (), job).await?;
    if verifier.is_some() {
        request.include_fields = Some(vec!["text".into()]);
    }
    Ok(verifier.map(|verifier| HitVerifier(Arc::new(verifier))))
}
