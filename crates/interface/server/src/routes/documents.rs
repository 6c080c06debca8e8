//! Routes that write and read documents.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, Request, Uri};
use raftsearch_model::json::{
    self, BulkLineJson, BulkResponseJson, ContentJson, DocumentJson, PatchJson, WriteResultJson,
};
use raftsearch_model::{
    Action, Change, DocumentKey, Error, ErrorCode, ExpectedVersion, FeedCursor, Operation, Result, VectorEncoding,
    WriteOptions, WriteResult,
};
use raftsearch_node::Access;
use serde::Deserialize;
use utoipa::IntoParams;

use super::collections::CollectionPath;
use super::idempotency::IdempotencyHeader;
use crate::authorization::Caller;
use crate::body::{RequestBody, RequestStream};
use crate::extract::{PathParameters, QueryParameters, check_empty_body, describe_path_segment, parse_write_options};
use crate::response::{ApiError, ApiResult, JsonBody};
use crate::state::{ServerState, SharedState};

const DEFAULT_READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct DocumentPath {
    /// The collection's name.
    collection: String,
    /// The document's id, percent-encoded.
    #[param(schema_with = describe_path_segment)]
    id: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadQuery {
    /// Required exactly in a multi-tenant collection.
    tenant: Option<String>,
    /// The deadline in milliseconds; by default 5000.
    timeout_ms: Option<u64>,
    /// Whether the document has a `token`; by default false.
    include_token: Option<bool>,
    /// The form of the returned vectors; by default `array`.
    vector_encoding: Option<VectorEncoding>,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WriteQuery {
    /// Required exactly in a multi-tenant collection.
    tenant: Option<String>,
    /// How long to wait for the commit, in milliseconds; by default 5000.
    timeout_ms: Option<u64>,
    /// The version that the document must have; 0 means that it must not exist. Or the token of a write or a read, since which it must be unchanged.
    #[param(value_type = Option<ExpectedVersion>)]
    if_version: Option<String>,
    /// A put or a delete applies only if this is above the document's external version, also for 7 days after its deletion. A patch refuses it.
    external_version: Option<u64>,
    /// Whether the write also applies if `external_version` equals the document's; by default false.
    allow_equal_version: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BulkQuery {
    /// How long to wait for the commits, in milliseconds; by default 5000.
    timeout_ms: Option<u64>,
    /// Whether a put may have an id or tenant with the path segment `.` or `..`, as a restore needs; by default false.
    allow_dot_segments: Option<bool>,
    /// A cursor of this collection's change feed, after which it was found empty. Lines with `source_version` ignore earlier copies. With the value `body`, the cursor is the first line of the body instead, without quotes.
    empty_at: Option<String>,
    /// A result of `begin_copy` from before the documents were read. Lines with `source_version` conflict with a later one, unless they delete an absent document.
    copy_generation: Option<u64>,
    /// The token that came with `copy_generation`. Generations start over after a restore or a rollback, and the request is then an `invalid_token`.
    copy_token: Option<String>,
}

/// Everything about a single write except its change. Extracting it authorizes the write.
pub(super) struct WriteTarget {
    collection: String,
    key: DocumentKey,
    if_version: Option<ExpectedVersion>,
    external_version: Option<u64>,
    allows_equal_version: bool,
    options: WriteOptions,
    needs_guard: bool,
}

impl FromRequestParts<Arc<ServerState>> for WriteTarget {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        let caller = Caller::from_request_parts(parts, state).await?;
        let PathParameters(path) = PathParameters::from_request_parts(parts, state).await?;
        let QueryParameters(query) = QueryParameters::from_request_parts(parts, state).await?;
        Ok(Self::authorize(&caller, path, query, &parts.headers)?)
    }
}

/// A put or a patch whose URI needs no decoding, and has no parameter but `tenant`. It skips the router, as a plain
/// search does.
pub(crate) struct PlainWrite<'a> {
    collection: &'a str,
    id: &'a str,
    tenant: Option<&'a str>,
    decode: ChangeDecoder,
}

impl<'a> PlainWrite<'a> {
    pub fn match_request(method: &Method, uri: &'a Uri) -> Option<Self> {
        let decode = match *method {
            Method::PUT => json::decode_put,
            Method::PATCH => decode_patch,
            _ => return None,
        };
        let (collection, rest) = uri.path().strip_prefix("/v1/collections/")?.split_once('/')?;
        let id = rest.strip_prefix("documents/")?;
        let tenant = match uri.query() {
            Some(query) => Some(query.strip_prefix("tenant=")?),
            None => None,
        };
        let is_plain = |value: &str| !value.is_empty() && !value.bytes().any(|byte| b"/%&+".contains(&byte));
        [collection, id].into_iter().chain(tenant).all(is_plain).then_some(Self { collection, id, tenant, decode })
    }

    /// Answers exactly as [`put_document`] or [`patch_document`] would.
    pub async fn serve(self, state: &Arc<ServerState>, request: Request<impl RequestStream>) -> ApiResult {
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, state).await?;
        let path = DocumentPath { collection: self.collection.to_owned(), id: self.id.to_owned() };
        let query = WriteQuery { tenant: self.tenant.map(str::to_owned), ..WriteQuery::default() };
        let headers = { parts }.headers;
        let target = WriteTarget::authorize(&caller, path, query, &headers)?;
        target.write_content(state, RequestBody::receive(headers, body, state).await?, self.decode).await
    }
}

/// Returns whether a put without `chunks` must fail on a document that has some. A sender that declares no version may not
/// know that the put would remove them.
fn needs_chunk_guard(headers: &HeaderMap) -> bool {
    !headers.contains_key(raftsearch_model::CLIENT_VERSION_HEADER)
}

/// Takes the arguments of [`json::decode_put`].
type ChangeDecoder = fn(&[u8], bool) -> Result<Change>;

fn decode_patch(bytes: &[u8], _: bool) -> Result<Change> {
    json::decode_patch(bytes)
}

impl WriteTarget {
    fn authorize(caller: &Caller, path: DocumentPath, query: WriteQuery, headers: &HeaderMap) -> Result<Self> {
        let DocumentPath { collection, id } = path;
        let key = DocumentKey::new(json::parse_tenant(query.tenant)?, id);
        caller.authorize_collection(&[Action::Write], &collection)?;
        caller.authorize_tenant(&key.tenant)?;
        let options = parse_write_options(query.timeout_ms, headers)?;
        let if_version = query.if_version.as_deref().map(str::parse).transpose()?;
        let needs_guard = needs_chunk_guard(headers);
        let (external_version, allows_equal_version) =
            (query.external_version, query.allow_equal_version.unwrap_or(false));
        Ok(Self { collection, key, if_version, external_version, allows_equal_version, options, needs_guard })
    }

    async fn write_content(self, state: &ServerState, mut body: RequestBody, decode: ChangeDecoder) -> ApiResult {
        state.node.check_admission(&self.collection, &self.key.tenant, Access::Write)?;
        let needs_guard = self.needs_guard;
        let change = body.parse(&state.bodies, move |bytes| decode(bytes, needs_guard)).await?;
        self.write(state, change).await
    }

    async fn write(self, state: &ServerState, change: Change) -> ApiResult {
        let change = change.with_external_version(self.external_version, self.allows_equal_version)?;
        let operation = Operation { key: self.key, change, if_version: self.if_version };
        state.suspension.check_write()?;
        check_dot_segments(&operation)?;
        let result = state.node.write(&self.collection, operation, self.options).await?;
        Ok(JsonBody::encode(WriteResultJson::from(result)))
    }
}

/// Creates or replaces a whole document.
#[utoipa::path(put, path = "/v1/collections/{collection}/documents/{id}", tag = "documents",
    params(DocumentPath, WriteQuery, IdempotencyHeader), request_body = ContentJson,
    responses((status = 200, description = "The write is committed.", body = WriteResultJson)))]
pub(super) async fn put_document(State(state): SharedState, target: WriteTarget, body: RequestBody) -> ApiResult {
    target.write_content(&state, body, json::decode_put).await
}

/// Merges metadata keys and named text fields into a document, appends to its text, and edits its lists.
///
/// `null` removes a key or a field. A `text` that is a string, and a `vector`, replace the stored ones.
/// The text of a document that has a vector changes only together with `vector` or `remove_vector`. `vector` needs
/// `if_version`, unless the patch supplies the whole text.
#[utoipa::path(patch, path = "/v1/collections/{collection}/documents/{id}", tag = "documents",
    params(DocumentPath, WriteQuery, IdempotencyHeader), request_body = PatchJson,
    responses((status = 200, description = "The write is committed.", body = WriteResultJson)))]
pub(super) async fn patch_document(State(state): SharedState, target: WriteTarget, body: RequestBody) -> ApiResult {
    target.write_content(&state, body, decode_patch).await
}

/// Deletes a document. The result is `deleted` or `not_found`.
#[utoipa::path(delete, path = "/v1/collections/{collection}/documents/{id}", tag = "documents",
    params(DocumentPath, WriteQuery, IdempotencyHeader),
    responses((status = 200, description = "The write is committed.", body = WriteResultJson)))]
pub(super) async fn delete_document(State(state): SharedState, target: WriteTarget, body: RequestBody) -> ApiResult {
    check_empty_body(&body)?;
    target.write(&state, Change::Delete).await
}

/// Returns a document. The read is linearizable.
#[utoipa::path(get, path = "/v1/collections/{collection}/documents/{id}", tag = "documents",
    params(DocumentPath, ReadQuery),
    responses((status = 200, description = "The current version.", body = DocumentJson)))]
pub(super) async fn get_document(
    State(state): SharedState,
    caller: Caller,
    PathParameters(DocumentPath { collection, id }): PathParameters<DocumentPath>,
    QueryParameters(query): QueryParameters<ReadQuery>,
) -> ApiResult {
    caller.authorize_collection(&[Action::Search], &collection)?;
    let key = DocumentKey::new(json::parse_tenant(query.tenant)?, id);
    let timeout = query.timeout_ms.map_or(Ok(DEFAULT_READ_TIMEOUT), json::parse_timeout)?;
    caller.authorize_read(&key.tenant)?;
    let restrict_document = caller.compile_read_restriction(&state.node)?;
    // A document that the key's filter hides looks exactly like an absent one.
    let not_found =
        Error::new(ErrorCode::NotFound, format!("the document with `id` \"{:.64}\" does not exist", key.id));
    let result = match query.include_token {
        Some(true) => state.node.get_document_and_token(&collection, key, timeout).await.map(|it| (it.0, Some(it.1))),
        _ => state.node.get_document(&collection, key, timeout).await.map(|document| (document, None)),
    };
    match result.map(|(mut document, token)| restrict_document(&mut document).then_some((document, token))) {
        Ok(Some((document, token))) => Ok(json::split_document(document, token)
            .with_vector_encoding(query.vector_encoding.unwrap_or_default())
            .into()),
        Err(error) if error.code != ErrorCode::NotFound => Err(error.into()),
        _ => Err(not_found.into()),
    }
}

/// Applies one operation for each line of a JSON Lines body.
///
/// Lines for one shard apply in order. A malformed line fails alone.
#[utoipa::path(post, path = "/v1/collections/{collection}/bulk", tag = "documents",
    params(CollectionPath, BulkQuery, IdempotencyHeader),
    request_body(content = BulkLineJson, content_type = "application/x-ndjson"),
    responses((status = 200, description = "The outcome of each line.", body = BulkResponseJson)))]
pub(super) async fn write_bulk(
    State(state): SharedState,
    caller: Caller,
    PathParameters(CollectionPath { collection }): PathParameters<CollectionPath>,
    QueryParameters(query): QueryParameters<BulkQuery>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult {
    // The timeout also limits the wait for decompression. An error waits for the body, so the connection stays usable.
    let options = parse_write_options(query.timeout_ms, &headers);
    let needs_guard = needs_chunk_guard(&headers);
    let mut body = RequestBody::receive(headers, body, &state).await?;
    caller.authorize_restore_request(&[Action::Write], &collection)?;
    let options = caller.isolate_bulk_options(options?, &state.node);
    let empty_at: Option<FeedCursor> = match query.empty_at.as_deref() {
        // The cursor of hundreds of shards exceeds a proxy's limit for a URL or a header.
        Some("body") => Some(String::from_utf8_lossy(body.take_first_line().trim_ascii()).parse()?),
        text => text.map(str::parse).transpose()?,
    };
    let lines = body.parse_lines(&state.bodies, needs_guard).await?;
    // The cursor of another collection says nothing about the copies in this one.
    let empty_positions = match empty_at {
        Some(cursor) => {
            Box::pin(state.node.find_cursor_shards(&collection, &cursor)).await?.zip(Some(cursor.positions))
        }
        None => None,
    };
    let accept_operation = |operation: &mut Operation| {
        if let (Change::Copied { empty_index, .. }, Some((shard_map, positions))) =
            (operation.change.get_unguarded_mut(), &empty_positions)
        {
            *empty_index = positions[shard_map.find_shard(&operation.key) as usize].version;
        }
        if let Change::Copied { generation, .. } = operation.change.get_unguarded_mut() {
            *generation = query.copy_generation;
        }
        if query.allow_dot_segments != Some(true) {
            check_dot_segments(operation)?;
        }
        caller.authorize_tenant(&operation.key.tenant)
    };
    let mut line_errors: Vec<Option<Box<Error>>> = Vec::with_capacity(lines.len());
    let (mut accepted_numbers, mut operation_count) = (Vec::new(), 0);
    let take_operation = |mut line: Result<Operation>| {
        let error = line.as_mut().map_err(|error| error.clone()).and_then(accept_operation).err();
        accepted_numbers.extend(error.is_none().then_some(operation_count));
        operation_count += usize::from(line.is_ok());
        line_errors.push(error.map(Box::new));
        line.ok()
    };
    // The operations reuse the memory of the lines.
    let operations: Vec<_> = lines.into_iter().filter_map(take_operation).collect();
    state.suspension.check_write()?;
    if let Some(token) = &query.copy_token {
        Box::pin(state.node.check_token(&collection, token.parse()?, options.timeout)).await?;
    }
    let outcomes = state.node.write_lines(&collection, &operations, &accepted_numbers, options).await?;
    if let Some(error) = find_total_conflict(&outcomes) {
        return Err(error.clone().into());
    }
    crate::monitoring::record_committed_lines(outcomes.iter().flatten().count());
    let mut outcomes = outcomes.into_iter();
    let items = line_errors.into_iter().filter_map(|error| error.map(|error| Err(*error)).or_else(|| outcomes.next()));
    let items =
        items.map(|item| item.inspect_err(|error| crate::monitoring::record_line_error(error.code.get_http_status())));
    Ok(json::split_bulk_response(items.collect()).into())
}

/// Refuses to store a document whose later deletion a client or a proxy could send to another route.
fn check_dot_segments(operation: &Operation) -> Result<()> {
    match operation.key.find_dot_segment() {
        Some((field, value)) if operation.change.is_put() => Err(Error::invalid_request(format!(
            "`{field}` is \"{value:.64}\", but it must not have `.` or `..` as a path segment, which clients and proxies \
             resolve in a URL"
        ))),
        _ => Ok(()),
    }
}

/// Returns the conflict if every line failed because the idempotency key was used with another body.
fn find_total_conflict(outcomes: &[Result<WriteResult>]) -> Option<&Error> {
    let is_conflict =
        |outcome: &Result<_>| matches!(outcome, Err(error) if error.code == ErrorCode::IdempotencyConflict);
    outcomes.first()?.as_ref().err().filter(|_| outcomes.iter().all(is_conflict))
}
