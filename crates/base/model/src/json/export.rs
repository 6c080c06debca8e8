//! The JSON form of a shard's export.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::JsonChunks;
use super::document::{DocumentJson, split_documents};
use super::parse::{decode, encode};
use crate::{Error, ExportPage, ExportedDocuments, KeyRange, Result};

/// One page of a shard's documents.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ExportPage)]
pub struct ExportPageJson<'a> {
    /// The token of the log position that all pages reflect. A later export passes it as `since`. Release 0.3.0 omits it.
    token: Option<String>,
    /// That position without the id of its leadership. From cluster version 4 on, it is usually ignored as `since`.
    position: String,
    /// The shard's routing keys. Release 0.3.0 omits them.
    range: Option<KeyRange>,
    /// The live documents at that position.
    document_count: u64,
    /// The documents that were written after `since`.
    #[serde(borrow)]
    documents: Vec<DocumentJson<'a>>,
    /// The 16-byte fingerprints of the other documents, concatenated, in base64.
    unchanged: String,
    /// The `cursor` of the next page, or null after the last page.
    next: Option<String>,
    /// True if `since` is of another collection, which this one cannot have replaced by a reindex or a restore.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_since_unrelated: bool,
}

/// Returns the chunks of the response to an export.
pub fn split_export_page(mut page: ExportPage) -> JsonChunks {
    split_documents(
        std::mem::take(&mut page.documents.changed),
        size_of_val(&page.documents.unchanged[..]),
        move || {
            encode(&ExportPageJson {
                token: Some(page.token.to_string()),
                position: page.position.to_string(),
                range: page.range,
                document_count: page.document_count,
                documents: Vec::new(),
                unchanged: STANDARD.encode(page.documents.unchanged.as_flattened()),
                next: page.next,
                is_since_unrelated: page.is_since_unrelated,
            })
        },
    )
}

/// Decodes the response to an export.
pub fn decode_export_page(body: &[u8]) -> Result<ExportPage> {
    let ExportPageJson { token, position, range, document_count, documents, unchanged, next, is_since_unrelated } =
        decode(body)?;
    let bytes = STANDARD.decode(unchanged).ok();
    let Some((unchanged, [])) = bytes.as_deref().map(<[u8]>::as_chunks) else {
        return Err(Error::invalid_request("`unchanged` is not a list of fingerprints in base64"));
    };
    let changed = documents.into_iter().map(DocumentJson::into_document).collect::<Result<_>>()?;
    let documents = ExportedDocuments { changed, unchanged: unchanged.to_vec() };
    let (token, position) = (token.as_ref().unwrap_or(&position).parse()?, position.parse()?);
    Ok(ExportPage { token, position, range, document_count, documents, next, is_since_unrelated })
}
