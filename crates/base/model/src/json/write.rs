//! The JSON forms of bulk lines and of write results.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::JsonChunks;
use super::document_chunk::{ChunkIdJson, ChunkJson};
use super::error::ErrorResponseJson;
use super::parse::{append, decode, format_tenant, parse_tenant, strip_byte_order_mark};
use super::patch::PatchJson;
use super::text::{TextJson, TextSchema};
use super::value::limit_value_count;
use super::vector::{VectorJson, VectorSchema};
use crate::limits::{MAX_BULK_LINES, check_limit};
use crate::{
    Change, DocumentKey, Error, ExpectedVersion, Operation, Result, TokenSet, VectorEncoding, WriteEffect, WriteResult,
};

/// A line with more vector components has them in base64, because arrays could exceed the limits of a request.
const MAX_ARRAY_COMPONENTS: usize = 100_000;

/// The kind of a bulk line.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum OperationKind {
    #[default]
    Put,
    Patch,
    Delete,
}

/// One line of a bulk request.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = BulkLine)]
pub struct BulkLineJson<'a> {
    /// By default `put`.
    op: Option<OperationKind>,
    #[serde(deserialize_with = "super::strings::deserialize_identifier")]
    id: Cow<'a, str>,
    /// Required exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifier")]
    tenant: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    if_version: Option<ExpectedVersion>,
    /// A put or a delete applies only if this is above the document's external version.
    #[serde(skip_serializing_if = "Option::is_none")]
    external_version: Option<u64>,
    /// Whether the write also applies if `external_version` equals the document's; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    allow_equal_version: Option<bool>,
    /// Makes a put or a delete the copy of this version in another collection, which cannot undo the copy of a later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    source_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    text: Option<TextJson<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<VectorSchema>)]
    vector: Option<VectorJson<'a>>,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    metadata: Option<&'a RawValue>,
    /// As in a single put.
    #[serde(skip_serializing_if = "Option::is_none")]
    chunks: Option<Vec<ChunkJson<'a>>>,
    /// As in a single patch.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    append: Option<TextJson<'a>>,
    /// As in a single patch.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    add: Option<&'a RawValue>,
    /// As in a single patch.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    remove: Option<&'a RawValue>,
    /// As in a single patch.
    #[serde(skip_serializing_if = "Option::is_none")]
    remove_vector: Option<bool>,
    /// As in a single patch.
    #[serde(skip_serializing_if = "Option::is_none")]
    put_chunks: Option<Vec<ChunkJson<'a>>>,
    /// As in a single patch.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    remove_chunks: Option<Vec<ChunkIdJson<'a>>>,
}

/// A committed write.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = WriteResult)]
pub struct WriteResultJson {
    /// A search that carries this token reflects the write.
    token: String,
    /// The document's shard.
    shard: u32,
    /// The log index of the write in its shard.
    version: u64,
    result: WriteEffect,
}

impl From<WriteResult> for WriteResultJson {
    fn from(WriteResult { token, effect }: WriteResult) -> Self {
        Self { token: token.to_string(), shard: token.shard, version: token.index, result: effect }
    }
}

impl TryFrom<WriteResultJson> for WriteResult {
    type Error = Error;

    fn try_from(json: WriteResultJson) -> Result<Self> {
        Ok(Self { token: json.token.parse()?, effect: json.result })
    }
}

/// The outcome of one bulk line.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[schema(as = BulkItem)]
enum BulkItemJson {
    Committed(WriteResultJson),
    Failed(ErrorResponseJson),
}

/// The outcome of a bulk request.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = BulkResponse)]
pub struct BulkResponseJson {
    /// Whether any item is an error.
    errors: bool,
    /// One item for each line that is not blank, in order.
    items: Vec<BulkItemJson>,
    /// The newest token of each shard that was written, and more if its leader changed during the request.
    tokens: Vec<String>,
}

/// Appends `operation` to the body of a bulk request.
pub fn encode_bulk_line(operation: &Operation, body: &mut Vec<u8>) {
    encode_bulk_line_as(operation, VectorEncoding::Array, body);
}

/// Like [`encode_bulk_line`], with the vectors in `encoding`, or in base64 if arrays could exceed the limits of a request.
pub fn encode_bulk_line_as(operation: &Operation, encoding: VectorEncoding, body: &mut Vec<u8>) {
    let vectors = operation.change.get_content().into_iter().flat_map(crate::Content::iterate_vectors);
    let component_count: usize = vectors.map(|vector| vector.as_slice().get_dimensions()).sum();
    let encoding = if component_count > MAX_ARRAY_COMPONENTS { VectorEncoding::TypedBase64 } else { encoding };
    encode_file_line(operation, encoding, body);
}

/// Appends `operation` to a file for `import`, as a bulk line that has all vectors in `encoding`, whatever its size.
pub fn encode_file_line(operation: &Operation, encoding: VectorEncoding, body: &mut Vec<u8>) {
    let Operation { key, change, if_version } = operation;
    let op = Some(match change {
        _ if change.is_patch() => OperationKind::Patch,
        _ if change.is_delete() => OperationKind::Delete,
        _ => OperationKind::Put,
    });
    let PatchJson { text, vector, metadata, append, add, remove, remove_vector, mut put_chunks, remove_chunks } =
        PatchJson::new(change, encoding);
    let chunks = put_chunks.take_if(|_| change.is_put());
    let (id, tenant) = (key.id.as_str().into(), format_tenant(&key.tenant));
    let (if_version, external_version) = (*if_version, change.get_external_version());
    let line = BulkLineJson {
        op,
        id,
        tenant,
        if_version,
        external_version,
        allow_equal_version: change.allows_equal_version().then_some(true),
        source_version: if let Change::Copied { source_version, .. } = change.get_unguarded() {
            Some(*source_version)
        } else {
            None
        },
        text,
        vector,
        metadata,
        append,
        add,
        remove,
        remove_vector,
        chunks,
        put_chunks,
        remove_chunks,
    };
    super::parse::append(&line, body);
    body.push(b'\n');
}

/// Decodes one line of a bulk request.
pub fn decode_bulk_line(line: &[u8]) -> Result<Operation> {
    decode_line(line, false)
}

fn decode_line(line: &[u8], needs_guard: bool) -> Result<Operation> {
    limit_value_count(line, crate::limits::MAX_BULK_LINE_VALUES)?;
    let line = &*super::replace_lone_surrogates(line);
    let BulkLineJson {
        op,
        id,
        tenant,
        if_version,
        external_version,
        allow_equal_version,
        source_version,
        text,
        vector,
        metadata,
        append,
        add,
        remove,
        remove_vector,
        chunks,
        put_chunks,
        remove_chunks,
    } = decode(line)?;
    let fields = PatchJson { text, vector, metadata, append, add, remove, remove_vector, put_chunks, remove_chunks };
    let change = match op.unwrap_or_default() {
        OperationKind::Put => fields.into_content_json(chunks)?.into_put(needs_guard)?,
        OperationKind::Patch if chunks.is_some() => {
            return Err(Error::invalid_request("`op` is \"patch\", which takes `put_chunks` instead of `chunks`"));
        }
        OperationKind::Patch => fields.into_change()?,
        OperationKind::Delete if chunks.as_ref().is_some_and(|chunks| !chunks.is_empty()) => {
            return Err(Error::invalid_request("`op` is \"delete\", which takes no `chunks`"));
        }
        OperationKind::Delete if fields.into_content_json(chunks)?.into_content()? == Default::default() => {
            Change::Delete
        }
        OperationKind::Delete => {
            return Err(Error::invalid_request("`op` is \"delete\", which takes no `text`, `vector` or `metadata`"));
        }
    };
    let change = change.with_external_version(external_version, allow_equal_version.unwrap_or(false))?;
    let change = change.with_source_version(source_version)?;
    Ok(Operation { key: DocumentKey::new(parse_tenant(tenant)?, id), change, if_version })
}

/// Returns the lines of `body` that are not blank, with their numbers.
pub(super) fn split_lines(body: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    let (body, mut start) = (strip_byte_order_mark(body), 0);
    let ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    let lines = ends.map(move |end| body[std::mem::replace(&mut start, end + 1)..end].trim_ascii());
    lines.zip(1_usize..).filter(|(line, _)| !line.is_empty())
}

pub(super) fn add_line_number(error: Error, line_number: usize) -> Error {
    Error::new(error.code, format!("line {line_number}: {error}"))
}

/// Decodes a bulk request into one item for each line that is not blank. A malformed line fails alone.
pub fn decode_bulk_request(body: &[u8]) -> Result<Vec<Result<Operation>>> {
    decode_guarded_bulk_request(body, false)
}

/// Like [`decode_bulk_request`]. With `needs_guard`, each put without `chunks` is [`Change::Guarded`].
pub fn decode_guarded_bulk_request(body: &[u8], needs_guard: bool) -> Result<Vec<Result<Operation>>> {
    let line_count = split_lines(body).count();
    check_limit("the line count of the bulk request", line_count, MAX_BULK_LINES)?;
    let mut items = Vec::with_capacity(line_count);
    items.extend(
        split_lines(body)
            .map(|(line, number)| decode_line(line, needs_guard).map_err(|it| add_line_number(it, number))),
    );
    Ok(items)
}

/// Encodes the response to a bulk request from the outcomes of its lines.
pub fn encode_bulk_response(outcomes: Vec<Result<WriteResult>>) -> Vec<u8> {
    split_bulk_response(outcomes).encode_chunk(usize::MAX)
}

/// Returns the chunks of [`encode_bulk_response`].
pub fn split_bulk_response(outcomes: Vec<Result<WriteResult>>) -> JsonChunks {
    let mut newest_tokens = TokenSet::default();
    outcomes.iter().flatten().for_each(|result| newest_tokens.insert(result.token));
    let errors = outcomes.iter().any(Result::is_err);
    let tokens = newest_tokens.iter().map(|token| token.to_string()).collect();
    let append_item = |outcome: Result<WriteResult>, _, output: &mut _| match outcome {
        Ok(result) => append(&BulkItemJson::Committed(result.into()), output),
        Err(error) => append(&BulkItemJson::Failed(error.into()), output),
    };
    let count_bytes =
        |outcome: &Result<_>| size_of_val(outcome) + outcome.as_ref().err().map_or(0, |error| error.message.len());
    let envelope = BulkResponseJson { errors, items: Vec::new(), tokens };
    JsonChunks::from_list(outcomes, count_bytes, append_item, 0, move || super::encode(&envelope))
}

/// Decodes the response to a bulk request into the outcomes of its lines.
pub fn decode_bulk_response(body: &[u8]) -> Result<Vec<Result<WriteResult>>> {
    let items = decode::<BulkResponseJson>(body)?.items.into_iter();
    items
        .map(|item| match item {
            BulkItemJson::Committed(result) => result.try_into().map(Ok),
            BulkItemJson::Failed(error) => Ok(Err(error.into())),
        })
        .collect()
}

/// Decodes the response to a single write.
pub fn decode_write_result(body: &[u8]) -> Result<WriteResult> {
    decode::<WriteResultJson>(body)?.try_into()
}
