//! Reads the documents that a deletion selects, page by page in order of id.

use std::sync::Arc;

use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_model::{Consistency, Document, ErrorCode, Filter, Result, SearchRequest, Token};
use raftsearch_runtime::{Instant, should_stop};
use raftsearch_textquery::{TextQuery, TextSelection};

use crate::search::{SearchResources, TimeResolver};
use crate::{CollectionRoutes, Coordinator};

/// One call for a deletion.
#[derive(Clone, Copy)]
pub(super) struct Selection<'a> {
    pub coordinator: &'a Coordinator,
    pub routes: &'a CollectionRoutes,
    pub request: &'a SearchRequest,
    pub resolver: TimeResolver,
    pub deadline: Instant,
}

/// A linearizable search for candidates, each of which is then verified on this node.
pub(super) struct Scan<'a> {
    selection: Selection<'a>,
    pub request: SearchRequest,
    text: Option<TextQuery>,
    pub verifier: Arc<dyn Fn(&Document) -> bool + Send + Sync>,
    /// The positions of the last page.
    pub tokens: Vec<Token>,
}

impl<'a> Selection<'a> {
    /// Returns a scan of the tenant's documents that match `filter`, with the parts `include_fields`.
    pub fn scan_filter(self, filter: Option<Filter>, include_fields: &[&str]) -> Scan<'a> {
        let request = SearchRequest {
            text: None,
            filter,
            limit: MAX_RESULT_WINDOW,
            sort: Some(Vec::new()),
            consistency: Consistency::Linearizable,
            include_positions: true,
            include_fields: Some(include_fields.iter().map(|&field| field.into()).collect()),
            ..self.request.clone()
        };
        Scan { selection: self, request, text: None, verifier: Arc::new(|_| true), tokens: Vec::new() }
    }

    /// Returns a scan of the selected documents.
    pub async fn scan_matches(self) -> Result<Scan<'a>> {
        let Self { request, resolver, .. } = self;
        let filter = request.filter.as_ref().map(|filter| resolver.resolve_filter(filter)).transpose()?;
        let mut text = self.parse_text().await?;
        let include_fields = if text.is_some() { vec!["text", "metadata.language"] } else { Vec::new() };
        Ok(Scan {
            text: text.as_mut().and_then(|text| text.candidate_query.take()),
            verifier: Arc::new(move |document| text.as_ref().is_none_or(|text| text.matches(&document.content))),
            ..self.scan_filter(filter, &include_fields)
        })
    }

    async fn parse_text(self) -> Result<Option<TextSelection>> {
        let (analyzer, default_weights) = (self.routes.analyzer, self.routes.settings.field_weights.clone());
        let parse = move |(): &mut (), request: &SearchRequest| {
            let Some(text) = &request.text else { return Ok(None) };
            let hidden_fields = Vec::from_iter(request.hidden_fields.iterate_text_fields());
            let (options, has_filter) = (&request.text_options, request.filter.is_some());
            TextSelection::new(analyzer, text, options, &default_weights, &hidden_fields, has_filter).map(Some)
        };
        self.create_resources().run_step(&mut (), parse).await
    }

    fn create_resources(self) -> SearchResources<'a> {
        SearchResources::new(self.coordinator, self.routes, self.request, self.deadline)
    }
}

impl Scan<'_> {
    /// Returns the next documents. They are empty only at the end.
    pub async fn read_page(&mut self) -> Result<Vec<Document>> {
        let Selection { coordinator, routes, deadline, .. } = self.selection;
        loop {
            let response = coordinator.find_candidates(routes, &self.request, self.text.clone(), deadline).await;
            if self.request.limit > 1 && response.as_ref().is_err_and(|error| error.code == ErrorCode::TooLarge) {
                self.request.limit = self.request.limit.div_ceil(8);
                continue;
            }
            let response = response?;
            let positions = response.positions.into_iter().flatten();
            self.tokens = positions.map(|(shard, index)| Token { collection: routes.id, shard, index }).collect();
            let Some(last_hit) = response.hits.last() else { return Ok(Vec::new()) };
            self.request.search_after = last_hit.cursor.clone();
            let (mut documents, verifier) =
                (Vec::from_iter(response.hits.into_iter().map(|hit| hit.document)), self.verifier.clone());
            let verify = move |documents: &mut Vec<Document>, _: &SearchRequest| {
                Ok(Vec::from_iter(documents.iter().take_while(|_| !should_stop(500)).map(&*verifier)))
            };
            let mut verdicts = self.selection.create_resources().run_step(&mut documents, verify).await?.into_iter();
            documents.retain(|_| verdicts.next() == Some(true));
            if !documents.is_empty() {
                return Ok(documents);
            }
        }
    }
}
