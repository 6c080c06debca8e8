//! Reads the documents that a deletion selects, page by page.
//!
//! A filter alone is a search in order of id. A text needs the stored text of every document, which the shards' nodes
//! scan. An earlier release judges by other rules, so while a member runs one, the search returns the texts, and this
//! node compares them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::try_join_all;
use raftsearch_index::{Selector, TextScanPage, TextScanQuery};
use raftsearch_model::limits::{MAX_QUERY_TERMS, MAX_RESULT_WINDOW, check_limit};
use raftsearch_model::{
    Consistency, Content, Cursor, Document, DocumentKey, Error, ErrorCode, Filter, IncludedChunks, LogIndex, Predicate,
    Result, Scalar, SearchRequest, ShardId, TextOptions, UndecidedDocuments,
};
use raftsearch_runtime::{Instant, should_stop};
use raftsearch_textquery::{FieldProbe, TextSelection, Verdict};

use crate::protocol::{Request, Response, TextScanCall};
use crate::search::{SearchResources, TimeResolver};
use crate::{CollectionRoutes, Coordinator};

/// The shards that one deletion scans at a time.
const MAX_CONCURRENT_SCANS: usize = 64;
/// The memory of the copies of the query in those calls, unless one copy takes more.
const MAX_CONCURRENT_QUERY_BYTES: usize = 16 << 20;
/// The changed documents that one search reads again.
const MAX_REREAD_IDS: usize = 1000;

/// One call for a deletion.
#[derive(Clone, Copy)]
pub(super) struct Selection<'a> {
    pub coordinator: &'a Coordinator,
    pub routes: &'a CollectionRoutes,
    pub request: &'a SearchRequest,
    pub resolver: TimeResolver,
    pub deadline: Instant,
}

/// What a scan reads of each document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Parts {
    Key,
    Metadata,
    /// The texts, the chunks and the metadata. A selector with a text misjudges a document that lacks any of them.
    Whole,
}

/// A linearizable read of selected documents.
pub(super) struct Scan<'a> {
    selection: Selection<'a>,
    pub request: SearchRequest,
    parts: Parts,
    /// Classifies each hit of `request`.
    pub verifier: Arc<dyn Fn(&Document) -> Verdict + Send + Sync>,
    /// If it is set, `request` has no hits, and only checks the client's tokens and returns new ones.
    text_query: Option<Arc<TextScanQuery>>,
    /// What the selected and the undecided documents must match.
    filter: Option<Filter>,
    search_after: Option<Cursor>,
    /// The shards whose nodes have not scanned all documents, each with its last scanned id.
    pending_shards: VecDeque<(ShardId, String)>,
    /// The documents of earlier pages that have changed since. The next pages have those that are still selected.
    pub changed_ids: Vec<String>,
    pub undecided: UndecidedDocuments,
    /// The log positions at the start of the last page.
    pub log_indexes: Vec<(ShardId, LogIndex)>,
}

impl<'a> Selection<'a> {
    /// Returns a scan of the tenant's documents that match `filter`.
    pub fn scan_filter(self, filter: Option<Filter>, parts: Parts) -> Scan<'a> {
        let request = SearchRequest {
            text: None,
            text_options: TextOptions::default(),
            filter: filter.clone(),
            limit: MAX_RESULT_WINDOW,
            sort: Some(Vec::new()),
            consistency: Consistency::Linearizable,
            include_positions: true,
            include_fields: match parts {
                Parts::Key => Some(Vec::new()),
                Parts::Metadata => Some(vec!["metadata".into()]),
                Parts::Whole => None,
            },
            include_chunks: if parts == Parts::Whole { IncludedChunks::All } else { IncludedChunks::None },
            ..self.request.clone()
        };
        Scan {
            selection: self,
            request,
            parts,
            verifier: Arc::new(|_| Verdict::Selected),
            text_query: None,
            filter,
            search_after: None,
            pending_shards: VecDeque::new(),
            changed_ids: Vec::new(),
            undecided: UndecidedDocuments::default(),
            log_indexes: Vec::new(),
        }
    }

    /// Returns a scan of the selected documents, and the probes of the field names by which its texts spare documents.
    pub async fn scan_matches(self) -> Result<(Scan<'a>, Vec<FieldProbe>)> {
        let Self { request, resolver, .. } = self;
        let filter = request.filter.as_ref().map(|filter| resolver.resolve_filter(filter)).transpose()?;
        if !request.matches_text() {
            return Ok((self.scan_filter(filter, Parts::Key), Vec::new()));
        }
        let mut selectors = Vec::new();
        if let Some(filter) = &filter {
            selectors.push(self.compile_filter(filter.clone()).await?);
        }
        selectors.extend(self.parse_text().await?.map(|text| Selector::Text(Box::new(text))));
        let (selector, mut probes) = (Selector::And(selectors), BTreeMap::new());
        check_limit("the term count of `text` and all `$text` conditions", selector.count_terms(), MAX_QUERY_TERMS)?;
        selector.collect_field_probes(&mut probes);
        // The index lacks some undecided documents of a text condition.
        let scan = self.scan_texts(filter.filter(|filter| !filter.has_text()), selector)?;
        Ok((scan, probes.into_values().collect()))
    }

    /// Returns a scan of the documents that `selector` selects. It must spare those that do not match `filter`.
    pub fn scan_texts(self, filter: Option<Filter>, selector: Selector) -> Result<Scan<'a>> {
        let Self { routes, request, .. } = self;
        let mut scan = self.scan_filter(filter, Parts::Whole);
        let query = Arc::new(TextScanQuery { tenant: request.tenant.clone(), selector });
        scan.request.filter = Some(Filter::Or(Vec::new()));
        scan.text_query = Some(query.clone());
        let span = routes.find_search_span(&scan.request);
        routes.check_coverage(&span, span.get_shards().iter().copied())?;
        scan.pending_shards = span.get_shards().iter().map(|&shard| (shard, String::new())).collect();
        let analyzer = routes.analyzer;
        scan.verifier = Arc::new(move |document| query.selector.classify_document(analyzer, document));
        Ok(scan)
    }

    /// Compiles the resolved `filter` by the rules of a deletion's text.
    pub async fn compile_filter(self, filter: Filter) -> Result<Selector> {
        let (analyzer, default_weights) = (self.routes.analyzer, self.routes.settings.field_weights.clone());
        let compile = move |(): &mut (), request: &SearchRequest| {
            Selector::from_filter(&filter, false, &|condition, is_negated| {
                TextSelection::from_condition(analyzer, condition, is_negated, request, &default_weights)
            })
        };
        self.create_resources().run_step(&mut (), compile).await
    }

    async fn parse_text(self) -> Result<Option<TextSelection>> {
        let (analyzer, default_weights) = (self.routes.analyzer, self.routes.settings.field_weights.clone());
        let parse = move |(): &mut (), request: &SearchRequest| {
            let Some(text) = &request.text else { return Ok(None) };
            let (options, has_filter) = (&request.text_options, request.filter.is_some());
            TextSelection::new(analyzer, text, options, &default_weights, &request.hidden_fields, has_filter).map(Some)
        };
        self.create_resources().run_step(&mut (), parse).await
    }

    fn create_resources(self) -> SearchResources<'a> {
        SearchResources::new(self.coordinator, self.routes, self.request, self.deadline)
    }

    /// Names the scan's duration as the cause of `error`, if that is a timeout of shards that have their majorities.
    fn describe_timeout(self, error: Error) -> Error {
        let has_majority = |&shard: &ShardId| self.coordinator.has_live_majority(self.routes.get_group(shard));
        if error.code != ErrorCode::ShardsUnreachable || !error.unreachable_shards.iter().all(has_majority) {
            return error;
        }
        let message = "the scan of the stored texts has not finished within `timeout_ms`; repeat the request, which \
                       continues the scan, or raise `timeout_ms`";
        Error { message: message.into(), ..error }
    }

    async fn scan_shard(self, call: TextScanCall) -> Result<TextScanPage> {
        let select_page = |response| match response {
            Response::TextScan(page) => page.map(Ok),
            Response::TooLarge => {
                let message = "comparing `text` with a document exceeds the memory limit of one search";
                Some(Err(Error::new(ErrorCode::TooLarge, message)))
            }
            _ => None,
        };
        let (shard, request) = (call.shard, Request::TextScan(call));
        self.coordinator.call_any_replica(self.routes, shard, request, select_page, self.deadline).await?
    }
}

impl Scan<'_> {
    /// Returns the next documents. They are empty only at the end.
    pub async fn read_page(&mut self) -> Result<Vec<Document>> {
        let documents = self.reread_changed_documents().await?;
        if !documents.is_empty() {
            return Ok(documents);
        }
        let documents = self.search_page().await?;
        match self.text_query.clone() {
            Some(query) => self.scan_shards(query).await,
            None => Ok(documents),
        }
    }

    /// Reads only `changed_ids`, because a frequently written document would change again during the scan of a page.
    async fn reread_changed_documents(&mut self) -> Result<Vec<Document>> {
        let mut selected = Vec::new();
        for ids in std::mem::take(&mut self.changed_ids).chunks(MAX_REREAD_IDS) {
            let id_filter = Filter::Id(Predicate::In(ids.iter().cloned().map(Scalar::String).collect()));
            let filter = Filter::And(self.filter.iter().cloned().chain([id_filter]).collect());
            let mut scan =
                Scan { verifier: self.verifier.clone(), ..self.selection.scan_filter(Some(filter), self.parts) };
            let max_count = selected.len() + ids.len();
            while selected.len() < max_count {
                let page = scan.search_page().await?;
                if page.is_empty() {
                    break;
                }
                selected.extend(page);
            }
            self.undecided.merge(scan.undecided);
        }
        Ok(selected)
    }

    async fn search_page(&mut self) -> Result<Vec<Document>> {
        let Selection { coordinator, routes, deadline, .. } = self.selection;
        let mut selected = Vec::new();
        while selected.is_empty() {
            self.request.search_after = self.search_after.clone();
            let response = coordinator.find_candidates(routes, &self.request, deadline).await;
            if self.request.limit > 1 && response.as_ref().is_err_and(|error| error.code == ErrorCode::TooLarge) {
                self.request.limit = self.request.limit.div_ceil(8);
                continue;
            }
            let response = response?;
            self.log_indexes = response.positions.unwrap_or_default();
            let Some(last_hit) = response.hits.last() else { return Ok(Vec::new()) };
            self.search_after = last_hit.cursor.clone();
            let (mut documents, verifier) =
                (Vec::from_iter(response.hits.into_iter().map(|hit| hit.document)), self.verifier.clone());
            let verify = move |documents: &mut Vec<Document>, _: &SearchRequest| {
                Ok(Vec::from_iter(documents.iter().take_while(|_| !should_stop(500)).map(&*verifier)))
            };
            let verdicts = self.selection.create_resources().run_step(&mut documents, verify).await?;
            for (document, verdict) in documents.into_iter().zip(verdicts) {
                match verdict {
                    Verdict::Selected => selected.push(document),
                    Verdict::Undecided => self.undecided.insert_id(document.key.id),
                    Verdict::Spared => {}
                }
            }
        }
        Ok(selected)
    }

    /// Returns the keys and versions of the next documents that the shards' nodes select.
    async fn scan_shards(&mut self, query: Arc<TextScanQuery>) -> Result<Vec<Document>> {
        let Selection { coordinator, routes, deadline, .. } = self.selection;
        let (pending_shards, undecided, mut selected) = (&mut self.pending_shards, &mut self.undecided, Vec::new());
        let max_call_count = (MAX_CONCURRENT_QUERY_BYTES / query.estimate_byte_count()).clamp(1, MAX_CONCURRENT_SCANS);
        while selected.is_empty() && !pending_shards.is_empty() {
            let call_count = pending_shards.len().min(max_call_count);
            let (shards, last_ids): (Vec<_>, Vec<_>) = pending_shards.drain(..call_count).unzip();
            let has_begun = last_ids.iter().any(|id| !id.is_empty());
            let read_indexes = (coordinator.require_read_indexes(routes, shards.clone(), deadline).await)
                .map_err(|error| if has_begun { self.selection.describe_timeout(error) } else { error })?;
            let calls = read_indexes.into_iter().zip(last_ids).map(|((shard, minimum_index), after)| {
                let (collection, query, limit) = (routes.first_group, query.clone(), MAX_RESULT_WINDOW / call_count);
                self.selection.scan_shard(TextScanCall { collection, shard, minimum_index, query, after, limit })
            });
            let pages = try_join_all(calls).await.map_err(|error| self.selection.describe_timeout(error))?;
            for (shard, page) in shards.into_iter().zip(pages) {
                pending_shards.extend(page.next.map(|last_id| (shard, last_id)));
                undecided.merge(page.undecided);
                selected.extend(page.selected.into_iter().map(|(id, version)| Document {
                    key: DocumentKey::new(&query.tenant, id),
                    version,
                    content: Content::default(),
                }));
            }
        }
        Ok(selected)
    }
}
