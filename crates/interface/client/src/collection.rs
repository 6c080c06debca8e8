//! Writes, reads and searches of one collection's documents.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use parking_lot::Mutex;
use raftsearch_model::{
    Change, Content, Document, DocumentKey, Edit, ErrorCode, ExportPage, Operation, SearchRequest, SearchResponse,
    ShardId, Token, VectorEncoding, WriteOptions, WriteResult, json,
};

use crate::client::escape;
use crate::path::is_path_safe;
use crate::retry::{Outcomes, generate_idempotency_key, send_idempotent, send_write};
use crate::session::SessionTokens;
use crate::transport::{DecodeBody, Request, Transport};
use crate::{ClientError, Result};

const EXPORT_TIMEOUT: Duration = Duration::from_secs(30);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A handle for the documents of a collection. Cloning is cheap, and clones of a session share its tokens.
#[derive(Clone)]
pub struct Collection {
    pub(crate) transport: Arc<Transport>,
    pub(crate) pin: Option<Token>,
    pub(crate) path: String,
    /// Only a session has them.
    pub(crate) session_tokens: Option<Arc<Mutex<SessionTokens>>>,
    allows_dot_segments: bool,
}

impl Collection {
    pub(crate) fn new(transport: Arc<Transport>, pin: Option<Token>, path: String) -> Self {
        Self { transport, pin, path, session_tokens: None, allows_dot_segments: false }
    }

    /// Returns a new session: a handle whose searches reflect all writes that were made through it.
    pub fn start_session(&self) -> Self {
        Self { session_tokens: Some(Arc::default()), ..self.clone() }
    }

    /// Returns a handle whose bulk writes may put ids and tenants that have the path segment `.` or `..`.
    pub fn allow_dot_segments(&self) -> Self {
        Self { allows_dot_segments: true, ..self.clone() }
    }

    /// Returns the form in which vectors are sent and requested: arrays, until a response has shown that the cluster
    /// accepts base64. Each vector names its own type, so it stays right if an alias moves to a collection of another.
    pub fn get_vector_encoding(&self) -> VectorEncoding {
        self.transport.get_vector_encoding()
    }

    /// Creates or replaces a document.
    pub async fn put(&self, key: DocumentKey, content: Content) -> Result<WriteResult> {
        self.apply_change(key, Change::Put(content)).await
    }

    /// Merges `content` into a document, as [`Change::Patch`] describes.
    pub async fn patch(&self, key: DocumentKey, content: Content) -> Result<WriteResult> {
        self.apply_change(key, Change::Patch(content)).await
    }

    /// Appends to a document's text and edits its lists, without reading it.
    pub async fn edit(&self, key: DocumentKey, edit: Edit) -> Result<WriteResult> {
        self.apply_change(key, Change::Edit(Box::new(edit))).await
    }

    /// Deletes a document.
    pub async fn delete(&self, key: DocumentKey) -> Result<WriteResult> {
        self.apply_change(key, Change::Delete).await
    }

    /// Applies `operation` at most once. A random idempotency key is used unless `options` has one.
    pub async fn write(&self, operation: &Operation, options: &WriteOptions) -> Result<WriteResult> {
        if !is_path_safe(&operation.key.id) {
            // A bulk request's key is scoped to the shard, and a single write's to the document.
            let scope_key =
                |key| format!("{:016x}{:016x}", operation.key.compute_hash(), DocumentKey::hash_parts("", key));
            let options =
                WriteOptions { idempotency_key: options.idempotency_key.as_deref().map(scope_key), ..options.clone() };
            return self
                .write_bulk(std::slice::from_ref(operation), &options)
                .await?
                .remove(0)
                .map_err(ClientError::Api);
        }
        let method = match &operation.change {
            change if change.is_patch() => Method::PATCH,
            change if change.is_delete() => Method::DELETE,
            _ => Method::PUT,
        };
        let body = json::encode_change_as(&operation.change, self.get_vector_encoding());
        let mut target = self.format_document_target(&operation.key, options.timeout);
        if let Some(version) = operation.if_version {
            target += &format!("&if_version={version}");
        }
        target.extend(operation.change.get_external_version().map(|version| format!("&external_version={version}")));
        target.extend(operation.change.allows_equal_version().then_some("&allow_equal_version=true"));
        let request = Request::new(method, target, body, options.timeout);
        let mut outcomes =
            self.send_write(request, options, |body| Ok(vec![Ok(json::decode_write_result(body)?)])).await?;
        outcomes.remove(0).map_err(ClientError::Api)
    }

    /// Applies each of `operations` at most once, in one request, and returns their outcomes in order.
    pub async fn write_bulk(
        &self,
        operations: &[Operation],
        options: &WriteOptions,
    ) -> Result<Vec<raftsearch_model::Result<WriteResult>>> {
        let mut body = Vec::new();
        operations
            .iter()
            .for_each(|operation| json::encode_bulk_line_as(operation, self.get_vector_encoding(), &mut body));
        self.write_bulk_lines(body.into(), options).await
    }

    /// Like [`Collection::write_bulk`], for operations that are already encoded as JSON Lines.
    pub async fn write_bulk_lines(
        &self,
        lines: Bytes,
        options: &WriteOptions,
    ) -> Result<Vec<raftsearch_model::Result<WriteResult>>> {
        let permission = if self.allows_dot_segments { "&allow_dot_segments=true" } else { "" };
        let target = format!("{}/bulk?timeout_ms={}{permission}", self.path, options.timeout.as_millis());
        let request = Request::new(Method::POST, target, lines, options.timeout);
        self.send_write(request, options, json::decode_bulk_response).await
    }

    /// Returns the current version of a document, or `None` if it does not exist. The read is linearizable.
    pub async fn get(&self, key: &DocumentKey) -> Result<Option<Document>> {
        if !is_path_safe(&key.id) {
            return Ok(self.get_many(&key.tenant, &[&key.id]).await?.pop().flatten());
        }
        let target = self.format_read_target(key);
        let request = Request::new(Method::GET, target, Bytes::new(), READ_TIMEOUT);
        match send_idempotent(&self.transport, &request, json::decode_document).await {
            Err(crate::ClientError::Api(error))
                if error.code == ErrorCode::NotFound
                    && error.reason != Some(raftsearch_model::ErrorReason::UnknownRoute) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Like [`Self::get`], and also returns a token that a write can pass as `if_version`. An absent document is an error.
    pub async fn get_with_token(&self, key: &DocumentKey) -> Result<(Document, Token)> {
        if !is_path_safe(&key.id) {
            let message =
                format!("`include_token` needs an `id` that fits into a URL's path, but `id` is {:?}", key.id);
            return Err(crate::ClientError::Api(raftsearch_model::Error::invalid_request(message)));
        }
        let target = self.format_read_target(key) + "&include_token=true";
        let request = Request::new(Method::GET, target, Bytes::new(), READ_TIMEOUT);
        send_idempotent(&self.transport, &request, json::decode_document_and_token).await
    }

    /// Runs a search. A session adds its tokens to those of `search`.
    pub async fn search(&self, mut search: SearchRequest) -> Result<SearchResponse> {
        search.vector_encoding = self.get_vector_encoding();
        let send = |search: &SearchRequest| {
            let body = json::encode_search_request(search);
            let request = Request::new(Method::POST, format!("{}/search", self.path), body, search.timeout);
            async move { send_idempotent(&self.transport, &request, json::decode_search_response).await }
        };
        self.send_with_tokens(search, send, |response| Some(&response.unchecked_shards)).await
    }

    /// Returns the page at `cursor` of a shard's documents, or else the first page of a new export. Documents that have
    /// not changed since the export at position `since` are only fingerprinted. An expired cursor gives `not_found`.
    pub async fn export_shard(&self, shard: ShardId, since: Option<Token>, cursor: Option<&str>) -> Result<ExportPage> {
        let parameters = [
            since.map(|token| format!("since={token}")),
            cursor.map(|cursor| format!("cursor={}", escape(cursor))),
            self.format_encoding_parameter(),
        ];
        let query = parameters.into_iter().flatten().collect::<Vec<_>>().join("&");
        let target = format!("{}/shards/{shard}/export?{query}", self.path);
        let request = Request::new(Method::GET, target, Bytes::new(), EXPORT_TIMEOUT);
        send_idempotent(&self.transport, &request, json::decode_export_page).await
    }

    async fn apply_change(&self, key: DocumentKey, change: Change) -> Result<WriteResult> {
        self.write(&Operation { key, change, if_version: None }, &WriteOptions::default()).await
    }

    async fn send_write(
        &self,
        mut request: Request,
        options: &WriteOptions,
        decode_body: DecodeBody<Outcomes>,
    ) -> Result<Outcomes> {
        request.idempotency_key = Some(options.idempotency_key.clone().unwrap_or_else(generate_idempotency_key));
        let outcomes = send_write(&self.transport, &request, decode_body).await?;
        self.add_tokens(outcomes.iter().flatten().map(|result| result.token));
        Ok(outcomes)
    }

    fn format_encoding_parameter(&self) -> Option<String> {
        self.get_vector_encoding().to_request_field().map(|_| "vector_encoding=typed_base64".to_owned())
    }

    fn format_read_target(&self, key: &DocumentKey) -> String {
        let parameters = self.format_encoding_parameter().into_iter();
        parameters.fold(self.format_document_target(key, READ_TIMEOUT), |target, parameter| target + "&" + &parameter)
    }

    fn format_document_target(&self, key: &DocumentKey, timeout: Duration) -> String {
        let tenant = if key.tenant.is_empty() { String::new() } else { format!("&tenant={}", escape(&key.tenant)) };
        format!("{}/documents/{}?timeout_ms={}{tenant}", self.path, escape(&key.id), timeout.as_millis())
    }
}
