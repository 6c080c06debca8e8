//! The JSON forms of a deletion of many documents.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use super::data::{DEFAULT_DELETION_TIMEOUT, SELECTION_FIELDS, decode_selection};
use super::parse::{decode, encode};
use super::search::SearchRequestJson;
use crate::{Deletion, DeletionPreview, DeletionRequest, Error, Operator, Result, UndecidedDocuments};

const DRY_RUN_FIELD: &str = "dry_run";

/// The fields in which a deletion by query differs from a search. Its schema has all fields of the deletion.
#[derive(Deserialize)]
pub struct DeletionRequestJson {
    dry_run: Option<bool>,
    operator: Option<Operator>,
    syntax: Option<IgnoredAny>,
    text: Option<IgnoredAny>,
    filter: Option<IgnoredAny>,
    #[expect(dead_code, reason = "it makes a repeated field an error")]
    tenant: Option<IgnoredAny>,
}

impl PartialSchema for DeletionRequestJson {
    fn schema() -> RefOr<Schema> {
        let RefOr::T(Schema::Object(mut object)) = SearchRequestJson::schema() else { unreachable!("it is a struct") };
        object.properties.retain(|name, _| SELECTION_FIELDS.contains(&name.as_str()) && name != "fuzziness");
        let describe = |kind: Type, description| ObjectBuilder::new().schema_type(kind).description(Some(description));
        ObjectBuilder::from(object)
            .description(Some(
                "The documents to delete. It needs `text` or `filter`. With `syntax`, `operator` is by default `and`.",
            ))
            .property(
                "text",
                describe(Type::String, "The text that a document must have in one piece and as written. `operator` or `syntax` divides it into words."),
            )
            .property("timeout_ms", describe(Type::Integer, "The deadline in milliseconds; by default 60000."))
            .property(
                DRY_RUN_FIELD,
                describe(Type::Boolean, "Whether the documents are only counted; by default false."),
            )
            .into()
    }
}

impl ToSchema for DeletionRequestJson {
    fn name() -> Cow<'static, str> {
        "DeletionRequest".into()
    }
}

/// Decodes the body of a deletion by query.
pub fn decode_deletion_request(body: &[u8]) -> Result<DeletionRequest> {
    let DeletionRequestJson { dry_run, operator, syntax, text, filter, .. } = decode(body)?;
    let mut fields: BTreeMap<String, &RawValue> = decode(body)?;
    fields.remove(DRY_RUN_FIELD);
    let mut selection = decode_selection(&encode(&fields), &[DRY_RUN_FIELD], 0, DEFAULT_DELETION_TIMEOUT)?;
    selection.text_options.operator = operator.unwrap_or(syntax.map_or(Operator::Whole, |_| Operator::And));
    if text.is_none() && filter.is_none() {
        return Err(Error::invalid_request(
            "`text` and `filter` are both missing; to delete every document, give the `filter` {}",
        ));
    }
    Ok(DeletionRequest { selection, is_dry_run: dry_run.unwrap_or_default() })
}

/// The result of deleting many documents.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Deletion)]
pub struct DeletionJson {
    /// The documents that this request deleted.
    pub deleted: u64,
    /// Only in a dry run: the documents that the request would delete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub matched: Option<u64>,
    /// Only in a dry run: the first 10 of their ids.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample_ids: Option<Vec<String>>,
    /// Only with `text` or `$text`: the documents that are not deleted, but may be meant, as by having its letters and digits in the same sequence.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub undecided: Option<u64>,
    /// Only with `undecided`: the first 1000 of their ids. Read these documents, and delete by id those that are meant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub undecided_ids: Option<Vec<String>>,
    /// A token of each shard. A search that carries them finds none of the deleted documents.
    pub tokens: Vec<String>,
}

impl From<Deletion> for DeletionJson {
    fn from(deletion: Deletion) -> Self {
        let (matched, sample_ids) = deletion.preview.map(|preview| (preview.matched_count, preview.sample_ids)).unzip();
        let tokens = deletion.tokens.iter().map(ToString::to_string).collect();
        let (undecided, undecided_ids) = deletion.undecided.map(|it| (it.count, Vec::from_iter(it.ids))).unzip();
        Self { deleted: deletion.deleted_count, matched, sample_ids, undecided, undecided_ids, tokens }
    }
}

/// Decodes the response to a deletion of many documents.
pub fn decode_deletion(body: &[u8]) -> Result<Deletion> {
    let DeletionJson { deleted, matched, sample_ids, undecided, undecided_ids, tokens } = decode(body)?;
    let undecided =
        undecided.zip(undecided_ids).map(|(count, ids)| UndecidedDocuments { count, ids: ids.into_iter().collect() });
    Ok(Deletion {
        deleted_count: deleted,
        preview: matched.zip(sample_ids).map(|(matched_count, sample_ids)| DeletionPreview {
            matched_count,
            sample_ids,
            undecided: undecided.clone(),
        }),
        undecided,
        tokens: tokens.iter().map(|token| token.parse()).collect::<Result<_>>()?,
    })
}
